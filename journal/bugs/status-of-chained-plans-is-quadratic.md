# `status` behind a chain of plans was quadratic

**Found by** a tester that is a model, with [a script](../../tests/bugs/status-of-chained-plans-is-quadratic/README).

**How it showed.** Behind 2,500 open plans that each read the one before, `status` took 34 CPU seconds.

**Cause.** The search for cycles asked about every pair of plans, and struck out one in each pass. Each stuck task also went through all plans for its makers and readers.

**Fix.** A trace indexes its plans by their outlines, and strikes them out with a queue.

**Test.** `a_chain_of_plans_takes_one_question_for_each`, in crates/core/src/node/inspect/stuck/places.rs, and the script.

**Cost.** Each trace builds that index.

**Left open.** Plans of over 4,096 names that all begin with the same text have the same outline, and are still compared in pairs.
