# Other processes' mounts spoil the search for joins

**Found by** the full run of the tests, in which `a_copy_under_the_path_of_an_input_is_not_that_input` got an empty result once.

**How it showed.** With 40 at once, that test failed in 4 runs of 120. Once that was mended, two other tests of `habits` had short results in 2 runs of 742. All were wrong bytes that would be accepted.

**Cause,** as read. The warden [asks the kernel's cache](link-in-working-folder.md) whether the task has looked for `proc`. Any change of mounts on the machine spoils such a question, and the answer is the same as for "never looked". It asked three times, and tasks that start together change mounts in bursts.

**Fix.** It asks 32 times, and a listing settles whether `proc/thread-self` is there. The listing alone gave 500 good runs of 500 of the first test. With both, 822 of 822 runs of `habits` passed, 36 at once. So few do not prove the second change.

**Open.** More questions only make it rarer. A run should be unsure if the mounts changed while it was asked, which a poll of the mount table could tell. No test shows that, since none can yet hold the kernel in that state.

**A wrong guess.** We first took it for a check that lands in the middle of `mkdir -p`. But a try is judged only at a checkpoint and at its end.

**Cost.** Up to 29 more system calls at each check. Tiny tasks were timed before this change.
