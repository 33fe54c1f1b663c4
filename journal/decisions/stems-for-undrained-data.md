# Stems for data that does not drain

**Problem.** A fleet of up to three landers made no stems, since any two pairs of its landers have one in common. That holds only for data that
reaches two landers. Where only rovers link them, a pack can rest on one lander and a rover. A name that was put twice then read as sound on
both sides, with other bytes. [The swarm](swarm-sees-deletions.md) showed it in seed 2000000001, and its check had been narrowed to let it pass.
Rovers whose landers were all retired had the same gap.

| Option | Verdict |
| --- | --- |
| Stems for all data, in every fleet with two landers | The simplest. But a small fleet has no scopes, so its rovers too would keep every name that two nodes could have used. Not built |
| A roll for every pack that stays undrained | It costs every name that is put during a long cut, on every node and for good, even if the name tells its rover. Not built |
| **Stems for a pack that stays undrained** | Chosen. A fleet whose data drains pays nothing, and names that tell their rover cost one stem each |

**Rule.** Every two hours a lander notes which of its packs are undrained, if it has news of another lander. One that is so at two looks gets stems.
The other side needs none: a name with no stem counts as having the shortest, so its pack gets the roll. Once every lander is retired, rovers do the same.

**Tests.** crates/core/tests/nodes/names/apart.rs has four, which all fail without the looks, as does that seed. The swarm's check is whole again.

**A wrong guess.** Two of those tests first passed without the fix. In a row of six nodes the packs moved on after some hours, and met on a rover.
The tests now pass only messages once the packs have come to rest.

**Cost.** A flag comes two to four hours late, and a restart begins the wait again. If rovers share a flat folder, one long cut between the landers gives
a roll to every pack under it, old and new, as a fourth lander would. Each new stem costs a read of the index under it. Neither was measured.

**Data that reaches no lander.** A rover gives stems to a pack that has waited for a `silence` with no keeper above the rovers. `data_that_never_reaches_a_lander_is_compared_too` failed without that.
The rule was first set aside, since it shifted seed 3000000905 into the stall of [witnesses that restart faster than letters travel](../bugs/seeds-that-still-fail.md).
On later code that seed passes with the rule, so there was nothing to trace. The rule does not touch that stall.

## The swarm's other excuses, read again

| Excuse | Verdict |
| --- | --- |
| A flaky task with votes to give up may stay failed or disputed | It follows from the rule that such votes bind |
| A flaky task with only unsure results need not be accepted | Deleted. It would have hidden a second run that never comes, and the excuse above covers one that fails |
| A repeat that is cancelled whole need not be made | The manual says so. But it also covers a repeat that was retried in time, so the swarm would not see that go unmade |
| A seal may leave out a frame that rotted unsaved | It covered any unsaved frame of a node that had some rot. Now no disk may still have the frame |

Seed 2000100105 gave a plain `retire` in a fleet of three, and then a plan, which was rightly refused. The swarm now vouches for the disk in such a case.

Of 1,300 new wide seeds, six failed. Four are [still open](../bugs/open-without-a-test.md). Seed 2000100966 read as lost data, but its client had ended an order in parts before it began it,
which the daemon never does. A restart three hours later finished that cancel, over a retry.
