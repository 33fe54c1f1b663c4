# A cut file or cell can equal a whole one

Testers that are models found both. In each, Corvid is given the same bytes in two histories that call for opposite acts. A second model has checked both arguments, so they stand among [the limits](../../docs/promises.md#what-no-system-can-avoid).

## A bare comma before `notes`

Under the header `args,notes`, the row `--bands red,green` is what a spreadsheet saves for the note `green`. It is also what a planner types who means both bands and leaves the last cell out.
A reader that refuses the second refuses a sound file, which its owner cannot make a spreadsheet quote.

That holds only while every row has all its cells. A spreadsheet leaves none out, so one short row shows a typed file. There any unquoted note after a list is now refused, and quotes are the cure.
In the other files, only a note that looks like an argument or a name is.

## A writer that pauses unseen

A writer that has closed its file and will append later leaves the same file, times and descriptors as one that has finished. `put` must bind the second after some time, and the first can pause for longer.

A file that is still open looks the same if it is another user's or another machine's. The kernel gives a lease only to the owner or with `CAP_LEASE`, and `/proc` hides other users' descriptors.
Only the writer can tell, by renaming the file when it is whole.
