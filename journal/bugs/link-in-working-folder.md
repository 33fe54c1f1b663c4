# `*` in the working folder matches a folder that the program did not make

**Fixed, but for three rare cases.** It came with [the absolute path of the output](../decisions/the-outputs-name.md), whose page has the options.

**Cause.** The manual of 0.6.0 told scripts to write `out=$PWD/$1`. With an absolute `$1`, that leads somewhere only if the working folder has an entry named like the path's
first part. So it held `proc/self/fd/997`, a link. `cat *` then failed, and `tar c *` packed four entries more.

**Fix.** Only a program that joins paths gets the link, and no try counts that has listed it. `commands::the_working_folder_lists_only_what_the_program_made` shows that.

**Open.**

- A program that joins in other words, hides the error and ends well leaves no trace, so what it wrote there is lost. The kernel reports no failed lookup.
- One that joins and lists gets a path that begins with `/..`. SQLite 3.40 opens no such file, and [a cut at a dot](climbing-path-leaves-scratch-folder.md) leaves the root.
- One that joins finds the name `proc` taken, and may overlook that.

**The cure** is to stop serving `$PWD/$1` in some release. To answer listings in the warden [was worse](../decisions/the-outputs-name.md#a-link-that-no-listing-shows).

In `known_issues`, `a_joined_path_fails_unseen_if_nothing_tells_of_it`, `a_program_that_joins_and_lists_gets_a_path_with_dots` and `a_program_that_joins_is_refused_the_name_proc_unseen` show them.
