# A mate's result takes a rover's two days (open)

**How it shows.** A tester that is a model had a rover take the second copy of a mate's large result. It then had room for 18 hours of raw data, and not 48. 0.7.0 has it too.

**Cause** (read). [The limit on results](results-take-rovers-two-days.md) in `room_for` covers a rover's own outputs, and not guests.

**A likely fix,** which was not tried: give guests the same limit. Large results would then stay unsaved in full teams, so compare the drills.

**Test.** [The script](../../tests/bugs/mates-result-takes-two-days/README) is expected to fail.
