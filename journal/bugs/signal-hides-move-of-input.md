# A signal hid that a program moves its input

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/signal-hides-move-of-input/README) tells how it showed.

**Cause.** A signal interrupted a held `unlink`, and the program ended there. The next try held up nothing, and [its move of an input](inputs-cannot-be-moved.md) failed unseen.

**Fix.** After such an interruption the task starts again on plain files, where nothing need be held up for that.

**Test.** `habits::no_signal_hides_that_an_input_is_moved`, which failed before.

**Cost.** That run is on the disk, and so needs a second, even if the program moves no input.
