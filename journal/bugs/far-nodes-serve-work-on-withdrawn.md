# Far nodes served work that was built on a withdrawn or flagged name

A tester that is a model (power cuts, large fleets and clients) found it on real nodes: 130 nodes, ten landers in a row, all links up. With 128 nodes it does not show.

**How it showed.** In basin 1, `hazard` was built on `mesh`, which was withdrawn, and `minerals` on raw data that was put twice.
The home refused both. A lander and a rover of basin 10 fetched them and served them as accepted, with no note.

**Cause.** Only the cause carries a mark, in the tokens of its own plan, and `Taint` follows definitions from there. A fetch took
only the result's plan. A scope withheld the upstream tokens, and from a rover the definitions too. The comment on `Scope` said
that withholding facts can cost only liveness. That is false wherever a fact makes a node refuse.

**Fix.** One rule for this and the four other `far-` bugs: a node follows whatever its answers depend on.

- Every node has every definition, as landers already did (`Scope::names`).
- A batch with a withdrawn or flagged task is sent to every node unasked (`Scope::covers`), which then takes the plan.
- A node takes the plans that supply its own, and those that rival a copy that it has (`plans/producers.rs`).

**Options that lost.** Taking a result's upstream plans when it is fetched leaves a gap in which the bytes are here and the mark
is not, so every read would need a new "not yet level for these plans" state. A shard of marks alone would be smaller, but is a
second stored copy of a fact, and a rover would still need the definitions to follow it. Having a lander choose definitions for its
rovers fails for a seal or a put, whose names the lander does not know beforehand.

**Where else I looked.** Seals, late names, public rolls, releases and retirements reached every node already. `ground` takes the
plans of provisional inputs. A rover used to lack definitions for good, so `is_complete` never held there; now it does.

**Tests.** In `sim/tests/sim/basins.rs`, `far_nodes_know_of_a_withdrawal_before_they_have_what_was_built_on_it` and
`a_far_rover_knows_what_was_built_on_raw_data_that_clashes`. Both failed before. A test in `sync/tests.rs` asserted that a scoped
node gets no definition of a far plan. It now asserts that it gets the definition and nothing else.

**Cost.** `corvid gen --rovers 360 --sols 1 --groups 10 --seed 41` (378 nodes), with each basin's witnesses named in its plan,
simulated once: metadata rose from 538 to 581 MB, payload from 1,991 to 2,029 GB, and the same 58,704 tasks were on time. That is
against a728b13, so it includes other fixes of the same day, and it predates the change in
[far-seal-skips-readers-of-results](far-seal-skips-readers-of-results.md). A rover's memory now grows with all plans of the fleet,
and its pace follows the most urgent of them, as a lander's does. One flag or withdrawal makes the whole fleet follow that plan's
tokens for good. I measured neither of these, nor 1,000 nodes.
