# repeated-put-wait-loops-again

**Found by** a tester that is a model, on real nodes with no fault, in a trial of the standby of [repeated-put-wait-never-saved](repeated-put-wait-never-saved.md), which caused it.

**How it showed.** A script repeated `put --wait --timeout 10s` on a link with a round trip of 4 s. For some sizes of file it never ended, and the lander got a new copy every 20 s.

**Cause.** A repeat in the round trip before the acknowledgment must be stored anew. That copy left a fixed time later and took a fixed time, so its acknowledgment just missed a later repeat too.

**Fix.** Such a copy leaves after up to two more round trips, by a hash of its id. That breaks the lock step.

**The option that lost.** Asking the peer whether it knows of a release. It may have told a third node that the pack is saved, and that one may have released it.

**Test.** `a_loop_of_puts_ends_on_a_steady_link_however_long_a_copy_takes` in crates/core/tests/nodes/puts.rs failed before. Its first form did not, since it tried only one phase of the loop.

**Cost.** Those seconds, for bytes that two nodes already have. A loop may still send a few needless copies.

[Renewals](../decisions/renewing-a-put.md) have since replaced this fix.
