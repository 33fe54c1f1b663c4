# An amended deadline hid a released result from doubt

**Found by** a tester that is a model, with [a script](../../tests/bugs/amended-deadline-hides-doubt/README).

**How it showed.** A distrusted rover's wrong result was released and never flagged, nor was the map that was built on it.

**Cause.** A result that was not stored, and was on time, was taken to be no later than its plan's first deadline.

**Fix.** A deadline proves age only if it was never amended, since an amendment can be shortened again. [The design](../decisions/doubts.md) has the rest.

**Test.** `later_results_are_flagged_and_earlier_ones_are_not_under_any_twists`, in crates/sim/tests/sim/distrusts.rs, with `Amended` and `Released`.

**Cost.** An older result of an amended task is flagged if it was released before the fault was known.
