# One word for one thing

A model's review of the code found a private vocabulary, and words with two meanings. The features that followed it added more:
planners got *editions*, *gates*, *findings* and *bundles*, and the code used each of those words for something else.

**The rule:** where two meanings clash, the one that users see keeps the word. Commands, keys, the API, messages and metrics are unchanged.
Every name that `--trace` prints stays too, so equal traces show that no behaviour changed.

Older pages of this journal use the old words.

| Old | New | Why |
| --- | --- | --- |
| edition, of the ledger in letters | delta | A planner's edition is an early result of a gather |
| bundles, the carrier | `Bpv7Bundles`, `carriers/bpv7` | A bundle is a kind's files. Users see both words, so this one is only qualified |
| `Record::DepartedBundle` | `DepartedCompressed` | The same |
| gate, before the disk | barrier | A planner's gate decides whether a task runs |
| sweep, of a node's packs for a peer | scan | A sweep goes round the fleet before released data is deleted |
| `Terms` of a signed fleet file | `Clauses` | A term is a set of starts that may vote |
| standing runs, votes and panels | live runs, binding votes, default panels | A standing plan is one that repeats |
| `Limits` on messages and turns | `SizeLimits` | A kind's `Limits` bound a task |
| `Reach` of an eviction | `EvictionLevel` | A shard's reach is the nodes that take it, and a peer is in reach |
| legacy, of a correspondent | resume point | It read as code for an old format |
| `node/routing`; `courier/dispatch` | `node/dispatch`; `send_queue/sending` | It passes signals on, in a product that routes packs |
| `ledger/late` | `ledger/timing` | A late name is one that a seal left out |
| `ledger/cards` | `ledger/values` | A card is a volume's entry for a dossier |
| courier | send queue | The usual word |
| waybill | transfer record | The same |
| lore | link statistics, `LinkStats` | The same |
| `node/collapse` | `node/compaction` | The same |
| `node/rot` | `node/salvage` | It is about saving what is left |
| stir | recheck | It lines a stowed pack up to be checked again |
| `Headway` | `SavedSweeps` | It stands beside `SavedTickets` |
| `dated_revision` | `hybrid_timestamp` | It reads a hybrid logical clock |

## Renames that were declined

| Word (proposed) | Why it stays |
| --- | --- |
| A term's finding (precedent), `Runs` (run-length map), a forecast's `Edition`, `Message::Standing`, the field `ends_edition` | `--trace` prints these names. They still clash, and should be the next to go |
| start (incarnation) | "Start" is also a verb and the beginning of every range, so no script can tell them apart in comments. The codec knows `StartId` by its name, so a slip would change the wire |
| warden, `corvid-keeper` (supervisor, reaper) | Operators see both as names of processes. The clash with a pack's keeper remains |
| The `Terms` of a pass | The protocol for radios is documented with that word |
| `Quorum::notes` (votes) | `notes=` is a setting of a policy |
| stow, doze, fold (page out, lazy plan, compact) | With *file* they are four ways out of memory, and each proposed word would fit several |
| vault, shelf (pack index, pack table) | The vault now also holds volumes and the book of names. The proposed pair is harder to tell apart |
| `news_in`, parcel (delta, delta batch) | Delta now names what letters carry |
| level (in sync), chores, tenant, twins, roll, stem, posts, grounded, excuse, trouble, appetite | Short words, each defined where it is declared. The proposed ones are phrases, which would be repeated in every comment |
| tempo (tick interval) | Nothing ticks at it. Each kind of chatter has its own multiple |
| consign, entrust (custody transfer) | Both also move copies without custody |
| decrees (orders) | An order is a cancel, retry or withdrawal. Releases, seals and forecasts are not |
| charter (signed fleet file) | One word for a type that is named 230 times |
| departed, remains, prints (tombstones) | The [book of names](book-of-names.md) has replaced those three stores |

Some private types still share a name, such as five called `Fate` and five called `Entry`.
