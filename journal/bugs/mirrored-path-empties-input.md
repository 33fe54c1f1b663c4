# A copy under an input's path was the input itself

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/mirrored-path-empties-input/README) tells how it showed.

**Cause.** Folders that a program made along a given path were taken for a join. The next try had the link, so the program wrote its copy over its input.

**Fix.** A file of the program's own at an input's path shows a copy, and the task gets no link. If only the folders are seen, the try has the link, and the task fails if it then alters an input.

**Option that lost.** To take any file there for a copy would mislead a program that joins, and writes an index beside its input.

**Test.** `habits::a_copy_under_the_path_of_an_input_is_not_that_input`, which failed before.

**Cost.** A program that does join, makes its input's folder and alters an input cannot be told from one that copies. It fails, or has its write taken for a copy, as by hand with an absolute path.

**A wrong guess.** A copy whose whole tree is gone before a check was expected to spoil its input still. It gave the right bytes, in memory and with the sandbox off.
