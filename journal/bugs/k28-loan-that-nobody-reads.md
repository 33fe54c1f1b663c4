# K28: `get --plan` on a full home stalls behind a loan that nobody reads

**Found by** one failure under load of `results_that_outgrow_their_home_are_read_at_once_and_the_announced_ones_stay`. Its output is lost, so the cause below is one that fails that test, and not surely the one that did.

**How it showed.** Load alone did not do it: 50 runs passed, at loads of 30 to 150, some on one core beside up to 50 busy loops. Stopping the link emulator for 20 s failed it twice in nine runs, as `get` reached its limit of 40 s. At `time_scale` 1 the pattern stood out. With processes stopped now and then, a run took 20 s or so, or else whole minutes more.

**Cause.** `get` finds a result absent, and asks for it again. If the result came on loan between the two calls, the new request stood until the node next published its wants. By then the client had read the loan and the pack was gone, so the node fetched it again. Nobody read that loan, and it held up all others for a minute, which is 6 s of the test's 40. Load widens the gap between the calls, and each meeting costs another minute.

**Fix.** A request for a dataset that is already here, and final, is not noted. That is the rule by which its arrival would have ended it.

**Wrong guesses.** That peers do not offer their packs again after a cut: real nodes finished within 2.2 s of the end of each of twelve cuts. And that only the test's limits were at fault. The test is unchanged.

**Rerun.** At `time_scale` 1 with processes stopped for up to 20 s, six of eight runs had lost a minute or more. With the rule in place for clients' requests, none of 19 took over 28 s.

**What is left.** A host that stands still for 40 s still fails the test.

**Test.** `a_request_that_crosses_with_its_result_does_not_have_it_lent_twice` in crates/core/tests/nodes/packs/loans.rs.

**Cost.** None.
