# A power cut soon after a restore in place that keeps no times can lose what was restored, though a put has confirmed it since

**Open.** A model found it, and [its script](../../tests/bugs/power-cut-after-restore-without-times/README) shows it on real nodes. No fix has been tried.

**Cause,** by reading. `handling` in store/src/tally.rs sees no restore, so nothing is synced. 0.5.0 does it too.
