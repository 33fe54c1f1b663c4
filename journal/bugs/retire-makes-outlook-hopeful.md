# Retiring a witness made the outlook hopeful

**Found by** a tester that is a model, with [a script](../../tests/bugs/retire-makes-outlook-hopeful/README).

**How it showed.** A plan lacked a witness. Once that was retired, the outlook went from none on time to all. When the results were saved, it blamed missing inputs.

**Cause.** It counted the absent witnesses that may return, and took none for "none is needed". And it counts every stuck task that has not failed as one that lacks inputs.

**Fix.** The first is fixed: if no number of absentees is enough and one is retired, a witness is needed who never comes. **The second is open,** and no fix was tried.

**Test.** The script, which is expected to fail for the second. Nothing guards the first until that passes.
