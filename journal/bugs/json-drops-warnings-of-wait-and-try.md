# `--json` dropped warnings

**Found by** a tester that is a model, with [a script](../../tests/bugs/json-drops-warnings-of-wait-and-try/README).

**How it showed.** `wait` exited 0 without saying that it could not check a folder, and 1 without a cause. `try` left out what a gather lacked and a failed run's log, and printed nothing for an empty task.

**Cause.** `Output::note` dropped every note under `--json`, on the assumption that the answer holds it.

**Fix.** Notes always go to standard error, as the manual says. Only the closing line of a view is left out, which is `as_of`. `wait` has `unread`, as `status` has, and `try` prints `{"empty":true}`.

**Test.** `a_number_varies_between_rows_that_also_have_a_list_and_json_tells_of_it`, and `a_trial_gives_what_the_fleet_gives_behind_a_gate`.

**Cost.** A script that mixes standard error into the JSON breaks more often.
