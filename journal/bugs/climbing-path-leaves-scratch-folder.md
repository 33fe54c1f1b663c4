# A script's scratch folder led outside the task under a climbing path

A tester that is a model found it on real nodes. [Its script](../../tests/bugs/climbing-path-leaves-scratch-folder/README) tells how it showed, and is its test.

**Cause.** A further try gave `{output}` as `../../(past the root)/...`. Cut at a dot, that is empty or the root. The fix had assumed that a try whose result does not count alone can do no harm.

**Fix.** That try is gone again.

**Cost.** [A scratch file with the output's name](scratch-with-outputs-name-fails-task.md) fails the task.
