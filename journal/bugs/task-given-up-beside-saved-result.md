# A task is given up beside its saved result (open)

**Found by** `corvid swarm --seeds 2535150054`, which fails on the same task in 0.7.0 and in five later builds.

**How it shows.** `first/1/1/3/3` has a saved result from lander-1. Nine other runs of it were lost on lander-2, each in another start. Six witnesses have voted to give it up in its second round, and none for the result. So it is never accepted.

**Cause.** That is only what its last state shows, and it was not traced. It may be what [the fix for a result that is crossing](known-task-fails-beside-sound-result.md) left: witnesses that hear of the failures first.

**Test.** `known_issue_a_task_with_a_saved_result_is_not_given_up` plays that seed, and is expected to fail.
