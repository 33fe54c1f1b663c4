# A script fails if it enters a scratch folder and names a draft after its output

A tester that is a model found it on real nodes. [Its script](../../tests/bugs/scratch-after-cd-fails-task/README) tells how it showed.

**Cause.** A script that enters a folder and writes a draft under the output's name makes the same calls as one that loses a part of its output there. So the run fails, as a failure is better than a wrong result.
That holds in `/tmp` too, where such a loss once went unseen.

It is a case of [the scratch file with the output's name](scratch-with-outputs-name-fails-task.md), whose page has the attempt and the test.

**Fix.** [The output's path now leads to one place from every folder](../decisions/the-outputs-name.md), and the search for stray files is gone.
