# `ls --unsaved` left out accepted results

Found by a tester, a model that attacked custody. Another model saw it in the console (W4).

**How it showed.** After a keeper was retired, an accepted result with one copy was counted by `/v1/unsaved`, and not listed.

**Cause.** The list kept rows whose state was `local`, and `accepted` hides the number of copies.

**Fix.** A dataset has `unsaved` beside its state, from the rule that the count uses. An acceptance is never taken back, so the state stays. Another run's saved copy of the same bytes counts. It costs nothing.

**Test.** `keeping::all_that_a_retired_lander_kept_is_unsaved_also_if_it_is_stowed_or_accepted`.
