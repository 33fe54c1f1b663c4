# No vouch covers the files in a list of paths

**Found by** a tester that is a model, on real nodes. [Its script](../../tests/bugs/vouch-misses-path-inside-word/README) tells how it showed.

**Cause.** A whole word, or all that follows its first `=/`, was taken for one path.

**Fix.** `paths_in` also splits a word at spaces, quotes and the signs of lists and shells. Every path of a list counts. In a script or after an option's letter, one counts if it lies under the kind's `readable`,
`/opt` or `/usr/local`. To count all would take `-F/`, a pattern or a scratch file in `/tmp` for a part of the program.

**A wrong guess.** At first such a path counted even if its file came after the vouch. An existing test, whose script waits for a file in a readable folder, then lost its kind.
So it now counts only if a file was there at the vouch.

**Test.** `a_path_inside_a_word_is_vouched_for_too`, which failed before.

**Cost.** Such files now need a vouch when they change. A script's path that only a node's own `readable` opens, and one that the script puts together, are still not covered. `known_issue_so_does_a_file_whose_path_a_script_puts_together` shows the last.

**Files in `environment`** are now recorded too, if they lie under the same folders. They take no vouch at first sight, since `init` of 0.7.0 signed no sample of them, and an upgrade would have stopped the kind.
So a first copy that is cut still runs, and so does an old file under a new version until it is replaced. `a_file_that_the_environment_names_keeps_its_bytes_for_as_long_as_the_version` failed before. They are hashed with the program, which costs time for a large one.
