# The report called a destroyed home's finished tasks late, and blamed full links (W8, K25)

**Found by.** Two testers that are models, one on the command line and one in Chromium.

**How it showed.** With lander-1 of examples/faults destroyed at 9m, 150 tasks were late for `link_full`. The lander had
announced 149 of them in time.

**Cause.** The audit forgets a destroyed home's figures, so as to count the plan at the next one. It then looked for a
cause in what was left.

**Fix.** The audit notes how each task stands when its home is destroyed. One that was on time there is
`on_time_at_lost_home`, which is shown apart and not as late. One that was late already keeps its cause. The others are
`home_lost` if they ran in time or no node took over. Adding the first kind to `on_time` was weighed and dropped: that
field is documented to count at a surviving home, and the tests of takeovers rest on it. It costs one pass over the
tasks for each destroyed home.

**Test.** `the_loss_of_a_home_is_not_blamed_on_anything_else` in crates/audit/tests/checks.rs.

The same case in `sim` now gives 148 on time at a lost home, 110 `home_lost`, and no `link_full`.

**Reported again** as a report that counts no task as on time if the home is destroyed after the deadline. With
lander-1 destroyed at 170m and deadlines of 20m, `sim` gives `on_time` 0, and "not counted 264 on time at a lost home".
That is the field's definition since 0.3.0: a plan counts at a surviving home, whenever the first was lost. No task is
called late for it, so nothing was changed.
