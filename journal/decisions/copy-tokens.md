# Copy tokens

A rover must delete data to keep working, and must never delete one of the last two copies. It has to
decide alone, on old news, while other rovers decide the same about the same pack. The rules are in
`crates/ledger/src/ledger/copies.rs`.

## Options

| Rule | How it fails |
| --- | --- |
| Delete when two other nodes are known to have a copy | Of three holders, two each count the other and delete. The model shows it in 3 steps |
| Two slots that a giver hands off | Both givers hand theirs to the same node. No fault is needed |
| Rank a token by the holder's role when it is taken | After one false suspicion a rover outranks a lander for ever, and can never free its disk (found on a prototype before the build) |
| Totally ordered tokens, and delete only under two higher ones | Chosen |

The receiver verifies and fsyncs a pack, then takes a token numbered above all that it knows
([or just high enough](collapse.md#packs), where copies come to rest). The
holders of the two highest tokens ever taken cannot know of two higher ones, so they never delete.
That holds however stale anyone's view is.

## Only the top two are remembered

Every decision reads only the two highest tokens of different nodes, and keeping the top two of a
union is itself a merge that works in any order. So a pack's state has a fixed size, and neighbouring
packs mostly share one run-length cell.

The price is paid on retraction. When a top holder finds its bytes gone, the third token is not there
to move up. Instead every node that has the bytes and hears of it takes a new token, and until then
nobody deletes. That errs towards more copies.

Roles do not enter the order. A lander that sees a rover's token above its own takes a new one. It
never outbids its own role, which is what ends the bidding: with that weakened, the model finds nodes
that take tokens for ever.

## Why room is escrowed ahead, and a token is taken on receipt

The two answer different questions. Room is a promise about the future: a rover's instrument will
write during a 30-hour cut, when nobody can be asked, so that room is set aside before any guest gets
it. Setting aside too much only costs capacity.

A copy token is a statement about the past: these bytes are on this disk. Others delete on its
strength. Handed out in advance, it would name a copy that may never arrive, or one that the receiver
evicts as cache while the handoff is on its way. So only the node that has the bytes writes it.

## The model check

`crates/core/tests/models/copies.rs` calls the real rules. A node may hear any token ever written just
before it acts, and may suspect any keeper. Faults are rot, a wiped disk and a rolled-back disk. Every
state must have two copies, or one between a fault and its repair. From every state, full contact
must also come to rest with the duty on the two highest roles that have the bytes.

| Nodes | Tokens taken or retracted | Faults | States, all visited |
| --- | --- | --- | --- |
| 2 rovers, 2 landers | 7 | 0 | 199,245 |
| 2 rovers, 2 landers | 6 | 1 | 1,304,988 |
| rover, 2 landers, archive | 6 | 1 | 1,280,010 |
| 3 rovers | 7 | 2 | 808,990 |

Six nodes with 20 tokens and four faults were sampled by 20,000 random walks. Counts are from
`CORVID_DEEP=1 cargo test --release -p corvid-core --test models -- --nocapture`. The real rules did
not fail, and five weakened ones each fail in a named test. The model has one pack and no disk sizes,
so it says nothing about room.

## Limits

- A wiped or rolled-back node does not know what it promised. Its token stands until it hears of it
  and retracts, or is silent for 48 hours. Others may delete on that token meanwhile, which leaves one
  copy. A second fault before the repair can lose the pack.
- Retaking ends only once suspicion does. Two keepers that hear each other's tokens, yet find each
  other silent, outbid each other once for each exchange. That costs metadata and no copy.
