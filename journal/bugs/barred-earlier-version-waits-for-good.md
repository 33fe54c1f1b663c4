# Tasks of a version that no node runs waited for good

A tester that is a model found it on real nodes. [Its script](../../tests/bugs/barred-earlier-version-waits-for-good/README) shows it.

**Cause.** Nodes [bar a kind](output-in-environment-empties-result.md) that has `{output}` only in `environment`, but `init` kept it among a bundle's earlier versions.

**Fix.** `init` leaves it out, so its open tasks fail as those of any dropped version do.

**Test.** The script, and `a_version_that_no_node_runs_is_not_kept`.

**Cost.** If 0.5.0 signed such an earlier version, its tasks wait until the next `init`.
