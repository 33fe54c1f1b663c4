# A bare comma before `notes` cut a cell

**Found by** a tester that is a model.

**How it showed.** Under the header `args,notes`, the row `--bands red,green` ran with `--bands red`, if every row had all its cells.

**Cause.** A spreadsheet saves the same bytes for the note `green`. So the reader guessed, by the other rows and by the look of the note.

**Fix.** It no longer guesses. In a file with commas, a note that directly follows a list is refused, unless one of the two is quoted. The message names the cures.

**Test.** `any_bare_note_after_a_comma_may_be_the_rest_of_a_list`.

**Cost.** A sound sheet with `notes` directly after a list is refused, and its owner must move the column.

**The wrong guess.** This stood among the limits that no system can avoid, since a spreadsheet cannot be made to quote a cell. But its column can be moved, and a refusal costs a minute where a cut argument costs a sol's results.
