# put-wait-of-pipe-exits-4

**Found by** a tester that is a model, on real nodes.

**How it showed.** The node died while `camera | corvid put raw - --wait` waited for a second copy. It exited 4, and the repeat on another node
saved 0 bytes.

**Cause.** The command forgot that the pipe was spent as soon as the put was answered.

**Fix.** A pipe stays spent, so the command exits 1.

**Test.** One more case in `a_repeated_put_of_standard_input_stores_all_of_it_or_is_not_invited`, in `crates/corvid/tests/planner/scripts.rs`.

**Cost.** None.
