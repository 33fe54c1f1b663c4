# An unsealed frame is never called lost if the home never had it

A developer that is a model read it, in [work that cannot finish](../decisions/work-that-cannot-finish.md).

**How it shows.** A rover's frame drains to two landers, and both are retired. A task that reads it is stuck if that rover is its plan's home. With another home it still counts as waiting two days later.

**Cause.** Only a home begins a search, and only for raw data that it knows to have existed. Here only the rover's book has the name.

**Fix.** A node that knows of a lost pack goes through the inputs of all its open plans. It seeks only the raw names that its own book shows to be lost.

**Test.** `an_unsealed_frame_is_called_lost_though_the_home_never_had_it` in crates/core/tests/nodes/names/lost.rs failed before.

**Cost.** Once a node is retired, every node counts its lost packs each half hour. While there are any, it looks at up to 1,024 inputs every ten seconds. Neither was timed.
