# Reading the code against what it relies on

The code was first reviewed from memory of its libraries and formats. This is the reading against
their documents and sources, with each mismatch and what became of it.

## Storage

Read: the source and comments of the bundled SQLite 3.55.0, `fsync(2)`, `fallocate(2)`, and the abstract
of Rebello et al., "Can Applications Recover from fsync Failures?" (USENIX ATC 2020).

| The document says | The code | Outcome |
| --- | --- | --- |
| A log frame is valid if its salts match and so does a running checksum | Checked the salts only. One flipped bit dropped every later commit unnamed, and the start then freed those packs | **Fixed** |
| `EIO` on a read gives `SQLITE_IOERR_CORRUPTFS`. A comment says that callers see `SQLITE_CORRUPT`, but only a running statement converts it | An unreadable sector in the schema or the log stopped every start | **Fixed**; tested with injected errors only |
| A checkpoint syncs the log, copies it, then syncs the database. With no new frames it syncs nothing | Each start checkpoints before it speaks | Holds |
| An automatic checkpoint's error is dropped, and its frames are copied again next time | Relies on the log alone until then | Holds |
| SQLite syncs the folder of a new log, and ignores a failure of that | Syncs the folder itself at each start | Holds |
| `SQLITE_FULL` may or may not roll a transaction back | Drops the transaction, and repeats all of it | Holds |
| A failed sync is `SQLITE_IOERR_FSYNC`, even for lack of room | Never repeats it | Holds |
| Syncing a file does not sync its name | Syncs `bytes` after a new file, and the folder after each rename | Holds |
| A write-back error goes to the descriptors that were open then, and the pages are marked clean | Keeps the writing descriptor until its sync, and fails all later commits | Holds |
| Punching zeroes partial blocks | Punches whole free blocks only | Holds |

The reading left one gap, which a test then showed to be real. Ext4 on a loop device fails just its data writes
if its free blocks are holes in an image on a full tmpfs. After a failed sync of the log, and a failed checkpoint on
closing, the next start read that commit from the page cache: it reported 400 records, of which a power cut left 100.
A repair likewise restored a pack whose bytes were only in the cache. Syncing again does not help, since the pages
are clean.

The first fix dropped the log from the cache, and was worse. The blocks that had failed then gave `EIO`, SQLite would
not open, and the repair began from no records at all. Any unreadable sector in the log had that effect. So a start now
writes the log over itself, and cuts it where it cannot be read. A repair does drop the files that it restores from,
since an item that cannot be read is just left out.

## Clocks

`clock_gettime(2)`: `CLOCK_BOOTTIME` cannot be set, and counts through a suspend. But it is
`CLOCK_MONOTONIC` otherwise, so NTP changes its rate, which the docs did not say. A slew past
`max_drift_ppm` costs a duplicate run and no wrong result, so the clock stays and the docs now say it.
`CLOCK_MONOTONIC_RAW` is not slewed, but stops in a suspend.

## TLS

Read: the sources and manual of rustls 0.23.49, and the defaults of rcgen 0.14. No mismatch.

- Both ends take the time for a certificate from the configured provider, which is fixed in 2038.
  rcgen's certificates run from 1975 to 4096. So no step of the wall clock can cut a node off.
- A server admits a client with no certificate only after `allow_unauthenticated`, which is not
  called. The caller's name is checked after the handshake, since the verifier checks only the chain.
- With no tickets there is no resumption, so revocation is checked on every connection.
- A close with no `close_notify` is an `UnexpectedEof`, and is harmless where messages carry their
  length. They do, and pack bytes are checked against their hashes.

## Processes

Read: `prctl(2)`, `close_range(2)` and `landlock(7)`. No mismatch with [the docs](../../crates/runner/README.md).

- The parent-death signal follows the parent *thread*, and a fork clears it. The warden has one
  thread, and ends descendants as their subreaper. The signal matters only if the warden gets SIGKILL.
- Landlock does not cover `chmod`, `utime` or `stat`, which the docs state. The sandbox requires the
  version that covers `truncate`.

## Contact plans

| Format | Read | Mismatch | Outcome |
| --- | --- | --- | --- |
| ION | `ionrc(5)` | `d contact` takes `-1` and `0` as a start; both were errors | **Fixed** |
| | | A scheduled contact needs a confidence above 0; one with 0 gave a link | **Fixed** |
| | | Scheduled contacts may not overlap | Kept: the fastest holds, as in every format |
| | | A range from a higher number to a lower says nothing of the way back | Kept: a link has one delay |
| HDTN | `router.cpp` | A contact with neither rate key is unlimited; it was an error | **Fixed** |
| | | A missing node or time is 0 | Kept as an error, since it is a slip |
| ONE | `StandardEventsReader.java` | An id's prefix is any non-digits; only letters and `_` were taken | **Fixed** |
| CCSDS | The scenarios' README | It does not describe the columns, which were read from the files' own header | Not checked further |
