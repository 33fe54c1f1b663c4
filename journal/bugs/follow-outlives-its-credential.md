# A follower went on with a revoked credential

**Found by** a tester that is a model, with [a script](../../tests/bugs/follow-outlives-its-credential/README).

**How it showed.** After the credential was replaced, `put --each --follow --json` stored nothing, printed nothing and did not end.

**Cause.** A refused credential has the exit code of an outage, and outages are tried again without end.

**Fix.** It exits 4. Outages are [told under `--json` too](json-drops-warnings-of-wait-and-try.md).

**Test.** `a_follower_ends_once_its_credential_is_refused`.

**Cost.** A supervisor has to start it again, which reads the new credential.
