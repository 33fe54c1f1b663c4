# `*` in the working folder matches a folder that the program did not make

**Open.** It came with [the absolute path of the output](../decisions/the-outputs-name.md), whose page has the options.

**Cause.** The manual of 0.6.0 told scripts to write `out=$PWD/$1`. With an absolute `$1`, that leads somewhere only if the working folder has an entry named like the path's
first part. So it holds `proc/self/fd/997`, a link, if the command has `{output}`. `cat *` then fails, and `tar c *` packs four entries more.

**An attempt that was undone.** The path began with `/..`, so that the link could lie beside the working folder. SQLite 3.40 then opened no such file, and
[a script that cuts the path at its first dot](climbing-path-leaves-scratch-folder.md) was left with the root.

**The cure** is to drop the link in a release that no longer serves `$PWD/$1`.

`known_issues::the_link_for_joined_paths_shows_in_the_working_folder` shows it.
