# Repeated puts kept a rover full until Earth answered

A tester that is a model found it on real nodes of 0.7.0, with [a script](../../tests/bugs/repeated-put-waits-for-earth/README). With steady links to two landers, it refused 24 of 24 new frames.

**Cause.** A standby goes only once both keepers confirm, and one of them had only letters. Standbys could fill the disk, and never travelled.

**Fix.** Repeats leave the reserve, and a standby travels once room has been short for ten minutes in contact. See [standbys](../decisions/one-ladder.md#repeats).

**Test.** `a_repeat_that_one_keeper_cannot_confirm_travels_once_its_room_is_needed` in crates/core/tests/nodes/puts/standbys.rs, and `repeated_puts_in_a_cut_leave_two_days_for_raw_data` in crates/sim/tests/sim/reserve.rs, which failed before.

**Cost.** Such a standby is a second copy on the landers.
