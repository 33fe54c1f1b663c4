# `*` in the working folder matches a folder that the program did not make

**Fixed.** It came with [the absolute path of the output](../decisions/the-outputs-name.md), whose page has the options.

**Cause.** The manual of 0.6.0 told scripts to write `out=$PWD/$1`. With an absolute `$1`, that leads somewhere only if the working folder has an entry named like the path's
first part. So it held `proc/self/fd/997`, a link. `cat *` then failed, and `tar c *` packed four entries more.

**Fix.** The entry is always there, and listings leave it out. `commands::the_working_folder_lists_only_what_the_program_made` shows that.

The first fix gave the link only to a script whose text had `$PWD/$1`, or whose log named such a path. One that joined in other words and hid the error lost what it wrote there.
One that joined and listed got a path that began with `/..`, which SQLite 3.40 refuses and [a cut at a dot](climbing-path-leaves-scratch-folder.md) spoils.
