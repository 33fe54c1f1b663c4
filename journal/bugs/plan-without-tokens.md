# A plan came without its tokens

**Found by** the swarm, in seeds 3002000035, 3001100445, 3001100460 and 3001100520. It broke promise 4.

**How it showed.** A group had a plan's definition and its inputs, and ran none of it while every node that knew its tokens stayed away.

**Cause.** A claim needs a token, and only a submission mints any. Definitions are sent ahead of tokens, so a lost letter can part the two.
So can a session that is cut between two parcels, and a large fleet sends definitions to nodes that do not follow the plan.

**Wrong guess.** That only letters can do this. The first test cuts a session.

| Option | Verdict |
| --- | --- |
| Send tokens first, or with the definition | Tokens without a definition cannot run either, and 200,000 tasks fit in no parcel. It does nothing for a large fleet |
| Mint again after a wait | The unseen leases may still run |
| Work the leases out from the definition | They also follow from the minter's estimates and, for a plan with a `start`, from its wall clock |
| Put the longest lease's length in the header, and time it from its arrival | To outlast a restart it must be written as a lease, which would then prolong the real ones |
| **Put the minter's last lease in the header** | Chosen. No node knows a plan without its header |

The options that lost were argued, and not built.

**Fix.** Once every lease in the header is over by the margin, a node writes a *presumed* token for each task that has none. The minter holds it, and any real
token wins over it. The group is then where it would be with tokens that had lapsed, so claims and the audit of leases are unchanged. A node first lacks the
tokens for five minutes, and presumes none while a peer is still telling what it knows. It keeps the minter's clock meanwhile, even if that start has ended.

In a large fleet, a node that does not follow a plan takes it up if it has a lead input, and the minter is retired or has been unheard of for the fleet's `silence`.
Taking it up at the lease's end would have an archive follow every basin's plans.

**Cost.** About 10 bytes in each header. Urgent tasks wait for the plan's longest lease. A node that is cut off in its first exchange may run finished tasks
again, as one with an old disk may.

**What is left.** A plan that 0.4.0 or earlier took has no lease in its header, so it still needs its tokens. If all nodes had dropped the minter's clock before
any needed it, that clock is timed from zero, and the wait is longer by the minter's uptime.

**Tests.** crates/core/tests/nodes/definitions/tokenless.rs. All three fail without the rule, and the first also fails if the clock is not kept. The four seeds pass.

## A question made a distant lander presume

A model that tested this on real nodes of a large fleet asked a cut-off lander for the `status` of another basin's plan. A question makes a lander follow the plan, and following was enough to presume.
So 20 tasks that had been accepted, or in another run cancelled, went from `unknown` to `waiting` and "will miss", and after 16 hours that basin ran all the cancelled ones.

A node now presumes only if it minted the plan, has a lead input, or would follow the plan anyway for its homes or witnesses.
A distant plan whose tasks have no inputs therefore still waits for its own basin, even if a plan here reads its results.

## Why a plan of 0.4.0 stays open

Its header names neither a lease nor the clock that one was written on. A lease covers its lot at the holder's speed, and a later `start` adds to it, so no length that a node could presume is sure to outlast the real ones.
Any such rule could reassign a token before its lease has ended, which promise 4 forbids. It was argued, and not built.
