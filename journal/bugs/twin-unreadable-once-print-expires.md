# twin-unreadable-once-print-expires

**Found by** a tester that is a model, on real nodes, before the release of 0.4.0.

**How it showed.** A result was accepted over four sols after its twin was released, and no node served it.

**Cause.** The fingerprint was forgotten, though another plan that makes the name was known and open.

**Fix.** A fingerprint is kept until each known twin has been compared with it.

**Test.** `a_fingerprint_is_kept_for_a_twin_that_has_yet_to_run` in crates/core/tests/nodes/names/sources.rs.

**Cost.** The fingerprints of a pack stay for good if a twin is never accepted. A twin whose plan is first heard of
after they are gone is still read only by its hash.
