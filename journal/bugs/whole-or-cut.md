# A cut file or cell can equal a whole one

Testers that are models found this. Corvid is given the same bytes in two histories that call for opposite acts. A second model has checked the argument, so it stands among [the limits](../../docs/promises.md#what-no-system-can-avoid).
A bare comma before `notes` was once taken for such a case, and [is now refused](comma-before-notes-cuts-cell.md).

## A writer that pauses unseen

A writer that has closed its file and will append later leaves the same file, times and descriptors as one that has finished. `put` must bind the second after some time, and the first can pause for longer.

A file that is still open looks the same if it is another user's or another machine's. The kernel gives a lease only to the owner or with `CAP_LEASE`, and `/proc` hides other users' descriptors.
Only the writer can tell, by renaming the file when it is whole.
