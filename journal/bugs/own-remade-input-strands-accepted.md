# A revision that made a deleted input again also replaced that plan's accepted results of it, even by tasks that could not run

A model found it, and [its script](../../tests/bugs/own-remade-input-strands-accepted/README) showed it on real nodes.

**Cause.** The guard in `gone_of` covered only other plans' inputs. 0.5.0 did it too.

**Fix.** A revision first follows the file's own changes. Then `drafting/sparing` runs a sound task again only if no accepted result that cannot be made again is built on it.
If a changed task needs such an input, the revision is refused before anything changes. The refusal says to make the input under a new name.

**Options that lost.** Widening the old guard would leave the changed task waiting for good. Keeping the old readers beside a new run of their input would mix two runs with no flag.

**Test.** `a_plans_own_input_is_not_made_again_at_the_cost_of_an_accepted_result`. The script now follows the refusal's advice, and also needs the changed task to run.

**Cost.** Such a file must be edited. Once anything is released, a revision looks at every input of the plans that it concerns.
