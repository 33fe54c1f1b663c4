# Results took a rover's two days of room

A tester that is a model found it on real nodes of 0.7.0, with [a script](../../tests/bugs/results-take-rovers-two-days/README). Beside one team mate, a rover refused raw data after 14 hours' worth. Logs of failed runs did the same.

**Cause.** Outputs could take three quarters of the reserve, and one that a peer has been offered cannot be deleted again.

**Fix.** An output must fit beside the two days, or in the twentieth of the disk that is kept for results. Slight results may overdraw that by an eighth of it.

**Test.** `results_that_a_team_mate_has_seen_leave_two_days_for_raw_data` in crates/sim/tests/sim/reserve.rs. The rover took 480 MB before, and takes its 1,600 now.

**Cost.** A rover that is short of room stops computing sooner.

**Wrong guesses.** The rule had no exceptions at first, and two older tests showed that it needs both:

- An output of 9.5 GB could never be made on an empty rover of 10 GB. So the rule lapses while at most a twentieth of the disk is taken by what cannot be deleted. One such output can then take the reserve.
- Alerts of 1 kB stopped once bulky results had used the share. A limit by size alone has no bound on the sum, hence the overdraft. Each result may take a sixteenth of what is left of it.

What comes from other nodes [has the same limit](mates-result-takes-two-days.md).
