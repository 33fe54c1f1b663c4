# Four checks that had been eased

A reviewer that is a model found them in the history. No restored check has found a fault of the product so far.

| What was eased | Commits | Now |
| --- | --- | --- |
| The swarm gave no plain `retire` in a fleet of three with a later plan | 06ec4014 | It does again. If a plan is then refused for its retired witness, the planner vouches that the disk is gone, as the manual says, and the plan must be taken. That refusal still fails a larger fleet |
| Ten seeds with several outputs left the tests | 6155a771, 7ff436ef | Eight are back. 2300000009 and 2300000010 pass, but take 328 and 166 CPU-seconds in a test build, so they stay out |
| The audit judged only last copies, and ignored the holds of editions and revisions | 1d746def | Keepers' copies were already judged again. An edition or revision now holds its inputs from its first tokens on, like any plan |
| A test tried 40 seeds to find an accepted edition | 4c5c06ff | It takes the suite's own seeds again, of which ten have editions |
| The test of full landers got a lighter load | a772903c | The old one was wrong: its tasks read frames of round 70, and the full rovers refuse frames from round 40 on. By round 70 they would exceed all four disks together. Its 75 rounds and default `silence` are back, with the frames of round 38, and every round is checked |

Only 9 of the first 12,000 wide seeds have such a retirement, and none of those meets the refusal. So `two_of_three_need_that_vouch_if_they_never_met_the_third` stages it.
