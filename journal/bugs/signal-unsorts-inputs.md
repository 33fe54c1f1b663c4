# A signal left large inputs unsorted

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/signal-unsorts-inputs/README) tells how it showed.

**Cause.** [An interrupted call was taken for a move of an input](signal-hides-move-of-input.md), and the try on plain files counted, though those list in the disk's order.

**Fix.** That try counts only if the inputs show a move. If they are untouched, another follows on sorted inputs, with no moves held up. If they were only written to or beside, a move may or may not have done that, so the run gives no result.

**Test.** `habits::no_signal_takes_the_sorted_inputs_away`, which failed before.

**Cost.** One more try, and no result in that last case.

**What is left.** A program that moves an input only when its listing is sorted would be refused that unseen. This was argued, and not tested.
