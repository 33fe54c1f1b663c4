# suspension-cuts-accepted-output

**Found by** a tester that is a model, on real nodes. It had four more finds with this cause: own-signal-cuts-accepted-output,
sendfile-to-stdout-wrong-output, held-ftell-interrupted and seeking-program-waits-for-helper. None showed at a728b13.

**How it showed.** Unbuffered Python printed 200 MB, was suspended meanwhile, and 2 to 12 MB were accepted. A timer or `SIGCHLD` did the
same to Python, Perl and C. Java's `transferTo` gave 65,536 bytes. `ftell` gave -1 now and then.

**Cause.** Standard output had been [made a pipe](stdout-file-in-work-folder.md), and [a listener](seeking-stdout-now-fails.md) made it
pass for a file, call by call. But any signal cuts a blocked write short, and can interrupt a call that is held up.

**Fix.** Standard output is a file again, outside the working folder (`warden/stdout.rs`). The pipe, the copying and the imitation of
a file are gone. That also ends the failed seek through a copy of the descriptor. What the pipe was for is done thus:

| Need | Now |
| --- | --- |
| A late writer is awaited. | inotify tells when the last process has closed the file. |
| `/dev/stdout` does not truncate it. | inotify tells of the opening, and the run starts again under a listener that answers each such opening with a copy of the descriptor (`warden/openings.rs`). |
| A write cannot fail unseen. | The warden keeps 1 MiB allocated past the end, and a failure of that ends the run. See also [the check of room](own-scratch-hides-full-disk.md). |

**Options that lost, and where else I looked.** Stopping a thread only outside `write` leaves the program's own signals. A listener for
every run would let a signal interrupt the openings of every program. A pipe for the second try would keep all five bugs for those
programs. A lease on the file shows an opening too, but not every file system has them.

**What stays open.** A write is lost unseen if the program prints over 1 MiB between two patrols, others fill the disk and free it again
within the same 100 ms, and the program ignores the error. The pipe caught that; `{output}` never did.
`known_issues::a_disk_that_others_fill_between_two_checks_goes_unnoticed` shows it. Allocating the whole output limit would close it, but refuse
runs on small disks. In the second try, a handler
without `SA_RESTART` can make an opening for writing return `EINTR`, until the warden has received the call.

**Test.** In `crates/runner/tests/tasks/outputs.rs`: `no_signal_cuts_a_write_short`, `opening_standard_output_again_goes_on_where_it_was`,
`a_helper_without_standard_output_is_not_awaited`, `a_program_that_cannot_be_given_its_output_again_is_told_the_way_out`, and three more cases
in `a_program_that_takes_standard_output_for_a_file_gives_the_bytes_of_one`. A program that both seeks and opens `/dev/stdout` had to fail,
and now has to give the right bytes.

**Cost.** A program that opens `/dev/stdout` starts twice, where one that seeks did, and its run waits for all its processes. Each warden that has
had such output keeps one inotify instance; without one, it uses the listener from the start. One `fallocate` for each run and patrol, and one copy
of the bytes less; not measured.
