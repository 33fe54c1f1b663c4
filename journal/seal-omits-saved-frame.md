# seal-omits-saved-frame

**It is open.** A tester that is a model found it on real nodes, in a trial of the fix for [seal-lists-rotted-frame](seal-lists-rotted-frame.md), which caused it.

**How it showed.** A lander had stored a frame, but its acknowledgment was lost, and the rover's copy then rotted. The seal left the frame out. The gather was accepted short, and then flagged.

**Why the fix stays.** The rover cannot tell this from a frame that nobody has, for which a gather would wait for ever after one fault. This takes two, and the result is refused once the frame turns up.
I weighed refusing such a seal until it is `--partial`, which would stop a script for good, against the promise that a node in touch grants one.

**Test.** `a_seal_lists_a_rotted_frame_whose_acknowledgment_was_lost` in crates/core/tests/nodes/seals.rs is expected to fail.
