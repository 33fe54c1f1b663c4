# A list in an input hid unread data

**Found by** a tester that is a model, with [a script](../../tests/bugs/wait-misses-unread-behind-list/README).

**How it showed.** Rows read `raw/0/{left,right}.png` to `raw/2/{left,right}.png`. `wait` exited 0, though five pairs were sealed.

**Cause.** An input with any hole was a family of its own, so a number that varies from row to row was never seen to vary.

**Fix.** All names of a kind of task form one family, beside that of each template.

**Test.** `a_number_varies_between_rows_that_also_have_a_list_and_json_tells_of_it`.

**Cost.** Each name of a template is taken apart twice. A plan that reads bands 1 and 2 of each frame now hears of a sealed band 3, as it did with the names spelt out.

**What is left.** A number that varies only between tasks of different kinds is still not seen to vary.
