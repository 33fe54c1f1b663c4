# A release deleted the inputs of a standing plan's later repeats

Found by a tester, a model that attacked custody.

**How it showed.** Maps for six sols were put ahead, and a standing plan read one each sol. Releasing `maps/` deleted those of sols 3 to 6.

**Cause.** Only repeats that had been made held data back, and they are made two days ahead.

**Fix.** `is_open_input` also asks each standing plan that goes on (`plan/later.rs`). A name either spells the number of the repeat that reads it, or all repeats read
it. So the numbers in the name that follow the text before `{sol}` are candidates, with the next repeat to be made. One input template is compiled for each that is
still to come, by the same `Chain::next_to_make` that the home makes repeats by. `--dry-run` asks the same of its names and prefixes, and names the standing plan.

**Options that lost.** Compiling the input once with the variable as a range fails: a plan without `last` has four billion values, and an axis at most `MAX_TASKS`.
Holding all under the input's fixed head would never free `raw/sol-N/`, which is the usual release.

**Cost.** A later repeat of which only some tasks are cancelled holds all its inputs until it is made.

**Test.** `keeping::a_release_spares_what_the_later_repeats_of_a_standing_plan_read`: numbered and shared inputs, a number past `last`, cancelled repeats, and the end of
the plan.
