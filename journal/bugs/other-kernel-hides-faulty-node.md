# Another kernel hid a faulty node

**Found by** a tester that is a model, with [a script](../../tests/bugs/other-kernel-hides-faulty-node/README).

**How it showed.** A rover whose /proc/cpuinfo had one more flag, or one thread less, spoilt 818 results and was never blamed.

**Cause.** Likeness hashed all flags and the count of threads, and a node with no like is not blamed.

**Fix.** It hashes the make, the model, and a fixed list of instruction sets. [The design](../decisions/doubts.md) has the rest.

**Test.** `the_model_and_its_instructions_count_and_the_kernel_does_not`, in crates/daemon/src/processor.rs.

**Cost.** A program whose bytes follow the machine's count of threads, and not its task's `cores`, now varies among likes. Where one node alone has another count, that looks like a stuck bit.
