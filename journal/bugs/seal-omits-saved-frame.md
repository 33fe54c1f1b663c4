# seal-omits-saved-frame

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [seal-lists-rotted-frame](seal-lists-rotted-frame.md), which caused it.

**How it showed.** A lander had stored a frame, but its acknowledgment was lost, and the rover's copy then rotted. The seal left the frame out. The gather was accepted short, and then flagged.

**Fix.** That fix is undone. I first meant to keep it, as this takes two faults and the other bug one. The swarm then failed a seed for it.

**Test.** `a_seal_lists_a_rotted_frame_whose_acknowledgment_was_lost` in crates/core/tests/nodes/seals.rs failed before.

**Cost.** The other bug is open again.
