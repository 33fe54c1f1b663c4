# A few wide gathers filled their node's memory, at every start

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/wide-gathers-fill-nodes-memory/README) tells how it showed.

**Cause.** A job opened a reader of over 2 kB for each input at once, and nothing bounded the inputs of all jobs together.

**Fix.** A job keeps each of its packs readable, and opens a reader only while it sends that input. A node's slots share 400,000 inputs, so a task takes as many slots as its part of those.

**Wrong guess.** Lazy readers alone only move the limit, since names and places still take about 700 bytes for each input, in each slot.

**Test.** `jobs::the_jobs_of_a_node_have_a_bounded_number_of_inputs_however_many_its_slots` in crates/core/tests/nodes, which failed before. With 33 slots and 33 such gathers, the most that a plan may have, a node capped at 1 GB peaked at 321 MB. On a busy machine, 12 had ended when that run was stopped after 330 s.

**Cost.** A gather of 200,000 inputs takes half of its node's slots. An input keeps the bytes between it and the job's other inputs in the same pack from being freed.
