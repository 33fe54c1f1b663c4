# A copy into a folder above a readable one threw away every run

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/copy-beside-readable-stops-tasks/README) tells how it showed.

**Cause.** [The check of the way to a granted path](readable-gap-cuts-accepted-run.md) took any new time of change, without one of modification, for a move or a closure. `cp -a`, `rsync -a` and `tar x` leave just that.

**Fix.** A run is lost if the folder is another, has another mode or owner, or changed together with its parent's entries, as in a move. Any other such trace makes the run unsure, so a second must agree.

**Options that lost.** To overlook the trace would accept a run to which the folder was closed for a moment. No call tells that from a copy: `cp -a` sets the mode too.

**Test.** `grants::a_run_gives_no_result_if_a_granted_path_was_away_for_a_moment` has the copies. Its case of a mode that is put back now expects an unsure run, where it expected none. It failed before at that case.

**Cost.** Tasks beside such a timer run twice.

**What is left.** A mode that is put back, or a move within a busy parent, is caught only by the second run. If both runs lose the same files so, they agree.
