# `try` made an input that the fleet leaves empty

**Found by** a tester that is a model, with [a script](../../tests/bugs/try-remakes-empty-input/README).

**How it showed.** `try` of a gather ran a task that its gate had made empty, and gave another hash than the fleet had accepted.

**Cause.** One value stood for an empty result and an absent one, and no gate was judged.

**Fix.** A name has bytes, is empty, or is not at hand. An empty result is not made again. The gate of each task upstream is judged, by the function that nodes use, and a note says so if it cannot be. A gather of only empty inputs is empty.

**Test.** `a_trial_gives_what_the_fleet_gives_behind_a_gate`, before and after the plan is submitted.

**Cost.** The task that makes a gate's input is run too. A task behind a closed gate is tried only by its own name.
