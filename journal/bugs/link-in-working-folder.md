# A path that is joined to the working folder leads nowhere

**Fixed, but for programs with several rare habits.** It came with [the absolute path of the output](../decisions/the-outputs-name.md), whose page has the options. Testers that are models found each form.

**Cause.** The manual of 0.6.0 told scripts to write `out=$PWD/$1`. With an absolute `$1`, that leads somewhere only if the working folder has an entry named like the path's
first part. A link for all spoilt `cat *` and `tar c *`. A link on need went by the script's text and log, so a program that joined in other words and hid the error had a short result accepted.

**Fix.** [The kernel's cache of failed lookups](../decisions/the-outputs-name.md#asking-the-cache-of-failed-lookups) tells who needs the link. A program that joins and also wants the name `proc` gets paths that climb instead.

**Tests.** The four of `habits` on cutting and joining, in crates/runner/tests/tasks, and `tries::programs_give_what_they_do_by_hand_with_a_shutdown_at_each_checkpoint`. All failed before.

**Open.**

- One that joins and lists, or joins and takes the name `proc`, gets a path that begins with dots. SQLite 3.40 opens none that begins with `/..`, and [a cut at a dot](climbing-path-leaves-scratch-folder.md) spoils it.
  `known_issues::a_program_that_joins_and_lists_gets_a_path_with_dots` shows it. No path serves such a program: without dots, it needs an entry, which the listing shows.
- A try in which the name `proc` is made and removed between two checks [leaves no trace on an overlay](scratch-proc-hides-join.md), even if it was looked up before.
- One that looks for `proc` and lists the folder gets dots too, since the listing may have ended it before a join.
- Where the disk keeps no failed lookups (tmpfs and FUSE, for a run that is not in memory), a program that joins and takes the name `proc` either finds that taken or misses the file. If that disk keeps no times of access either, any that joins does, in a run that is unsure.
  `known_issues::on_a_forgetful_disk_a_program_that_takes_the_name_proc_and_joins_misses_its_file` shows the first.
