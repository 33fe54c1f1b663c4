# Layers in the core, and guards on what cannot be taken back

A model's review found that half of the core lay in one import circle, and that the core had one `assert!`.

## Layers

A circle here is a strongly connected set of files, without tests, with each import followed to the file that defines the item.
The review counted 92 files at 0.4.0 by a method of its own.

| | Files | Largest circle | It spans |
| --- | --: | --: | --- |
| 0.4.0 | 236 | 118 | 9 modules |
| Before this change | 335 | 157 | 12 modules, from `ledger` to `node` |
| After | 335 | 80 | `node` alone, whose components borrow each other through `access` |

Circles remain inside layers: 34 files around `ledger`, 33 around `plan` and `fleet`, and 15 in `sync` and `wire`.
`crates/core/tests/layers.rs` keeps the order. It reads `crate::` paths, and would miss a climb by `super::`.

The review proposed to move `Write` into `record`, below the ledger. That cannot work, since a `Record` holds shards, bookmarks of `sync` and
postmarks of `wire`. So the ledger names its own eight `Edit`s, and `io` makes a `Write` of each. The rest were moves. Those that a driver needs
are still exported from `io`.

## Guards

A node that stops on a peer's message would stop again after each restart, and so would every node that the message reaches. So a guard
holds an act only against the facts from which the node chose it, and never judges the facts. It catches a wrong edit of a rule or of its caller.
It cannot catch a rule that is wrong in both places, or stale knowledge. Those are for the models and the audit.

| Act | What is asserted | New |
| --- | --- | --- |
| Evicting a copy | Two live tokens are not this node's | yes |
| Deleting a released pack | A release covers it, and a rover has two acknowledgments for raw data | no |
| | It is closed, and no job reads it | yes |
| Dropping a repeated put | Its pack is open, so no peer knows of it | yes |
| Voting | The vote is this node's, in the highest term. If it binds, this start has a seat, the task is open, and no other result has its vote | yes |
| Accepting, or giving up | A majority of the open term's seats voted for that | yes |
| Claiming | Every known lease is over, the new token outranks the old, and its lease is on this start's clock | yes |
| Handing a token on | This node holds it, and neither epoch nor leases change | yes |

These have no assert:

| Act | Why |
| --- | --- |
| Dropping a partial pack | It must not also be on the shelf, but a damaged store could have both records. The swarm's `check_invariants` now tests it |
| Dropping a rotten pack, or an open one with no whole item | Both are answers to damage |
| Opening a term | A peer's term with the same id could trip a check of its proposer |
| Minting, taking a copy token, taking a plan over | One too many breaks no promise |

Two stronger forms were ruled out: that the two keepers differ, and that all of a start's votes agree. A cell from a peer is not checked for its form,
so a malformed one would trip either. `tests/properties/guards.rs` gives the rules 1,000 such cells of each kind, and shows that each guard
of `ledger/guards` stops a wrong act. A guard stands aside for a planted bug, which must still reach the audit.

## Files and loops

Seven files were split by job: the API's views, `plan`, its templates, the sending of packs, failures, releases, and `get`.
`transport/peers` and the ledger's small values were left, at 300 and 150 lines.

About 680 uses of `for_each` and `extend(….then_some(…))` became `for` and `if`, for some 1,350 more lines.

`api::Limit` still repeats the variants of the core's `Limit`. The API must not expose the core's types, and one `match` converts them.

## How we know that nothing changed

The layers, the guards with the splits, and the loops were each built with and without the change, and run on 29 swarm seeds from nine ranges: those of 80 that took under 10 s to trace. The traces of all nodes
(about 630 MB) and the step hashes of their scenarios were equal. They do not reach the API, the daemon, the store, the runner or the commands.
