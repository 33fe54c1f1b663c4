# Datasets with long labels filled a node's memory

**Found by.** A tester that is a model, on real nodes. 0.7.0 has it too.

**How it showed.** After 78,000 to 120,000 tiny datasets with 100 attributes each, nodes of 1 GB aborted, and often again at each start.

**Cause.** A label of 1,300 bytes took 14 kB, as 200 strings. And every bound on the shelf counted items.

**Fix.** Attributes stay encoded, in one allocation. What is stored and sent is as before.
An item has a *weight*: one, and one more for each 512 bytes of its name, attributes or lineage. Stowing, waking and a rover's cache go by that.
A crowded lander keeps a pack for 30 s, so its memory follows its intake. That time is now divided by the mean weight. Nothing changes for items of weight one.

**A wrong guess.** At first a rover's turn at stowing was bounded by weight too. It then stowed less than came, and held more heavy items than plain ones.

**Tests.** `items_with_long_labels_leave_memory_sooner` in crates/sim/tests/sim/waking.rs failed before. `they_encode_and_compare_as_lists_of_pairs_and_take_no_more_memory` guards the encoding.

**Measured.** One run each of the script, with a test build on a busy machine. With 160,000 puts on the rover, it peaked at 231 MB and took over ten minutes. With them on a lander, that peaked at 247 MB. The control stays under 100 MB.

**Cost.** Heavy items are stowed sooner, and each attribute is a line of the index, so a long run of such puts is slow. Results of about 15 inputs or more are heavy too.

**What is left.** No put waits for a lander that cannot stow, as when it has no second keeper. That holds for plain items too. It is by reading.
