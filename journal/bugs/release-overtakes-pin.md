# release-overtakes-pin

**Found by** a tester that is a model, on real nodes with no fault, in a trial of the fix for [pin-lags-behind-later-release](pin-lags-behind-later-release.md).

**How it showed.** A cut-off rover took pins. A few seconds into its next contact, a release was given on the same rover. Both landers deleted the pinned dataset.

**Cause.** While a contact opens, new facts are pushed at once, and older ones are still owed. Releases went last only within one batch.

**Fix.** Releases are withheld until the opening has been sent, as terms and answers already were. One function now says what comes last, in both places.

**Test.** `a_release_in_the_opening_of_a_contact_follows_the_pins_before_it` in crates/core/tests/nodes/pins.rs failed before.

**Cost.** A release that is given in the opening of a contact waits for its end.
