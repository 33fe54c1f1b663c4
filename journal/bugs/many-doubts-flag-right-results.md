# Slow checks had right results flagged

**Found by** a tester that is a model, with [a script](../../tests/bugs/many-doubts-flag-right-results/README).

**How it showed.** Of 24,000 right results in doubt, 17,600 were flagged while the lander's slots were 1.4% busy.

**Cause.** Each look went through all of them, rested 10 ms for each, and took 16 checks a slot.

**Fix.** Looks follow the tasks that change, and fill a queue that drains as slots come free. A result that is overdue as it comes waits while checks settle others, for up to 12 hours. [The design](../decisions/doubts.md) has the rest.

**Test.** `no_right_result_is_flagged_while_a_slot_could_check_it`, in crates/sim/tests/sim/distrusts.rs.

**Cost.** About 150 bytes of memory for each result in doubt. Checks take all slots that no urgent work needs.

**Wrong guess.** Counting a check's five minutes of patience from when it left the queue gave two checks in six minutes on a busy fleet, and 321 flags for 39 wrong results.

**The script needs 220 checks a real second.** A debug build on a machine with three times more work than cores made about 120, and 13,299 were flagged.
With the script's clock at 150 times real speed in place of 400, the same build had checked all after nine hours, and flagged none. Checks are not handed to the driver ahead, as brief jobs are.
