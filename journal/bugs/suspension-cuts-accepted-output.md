# suspension-cuts-accepted-output

What stayed open here is closed by [runs write to memory](../decisions/runs-write-to-memory.md).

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
| A write cannot fail unseen. | The warden keeps 1 MiB allocated past the end. See also [the check of room](own-scratch-hides-full-disk.md). |

**Options that lost, and where else I looked.** Stopping a thread only outside `write` leaves the program's own signals. A listener for
every run would let a signal interrupt the openings of every program. A pipe for the second try would keep all five bugs for those
programs. A lease on the file shows an opening too, but not every file system has them.

**What stays open.** If others fill and free the disk between two checks, a program that ignores the error is accepted cut. That holds for `{output}`,
scratch files, and standard output that outruns its 1 MiB. `a_disk_that_others_fill_between_two_checks_cuts_standard_output` and
`a_disk_that_others_fill_between_two_checks_cuts_a_file_of_the_program` in `known_issues.rs` show it.

**A larger reserve, undone.** Each run set aside twice its estimate, at least 32 MiB and at most an eighth of what was free. A try that filled this room
was made again, with room for all that it printed. That kept standard output whole, but a tester that is a model found two bugs in it that took only plain use:

| Find | Cause | Test in `disks.rs` |
| --- | --- | --- |
| stdout-reserve-refuses-raw-data: eight idle runs took 231 of 363 MB, and a put of 150 MB was refused. | The cap held for each run, and the node cannot take the room back. | `a_run_that_has_printed_nothing_leaves_the_disk_to_others` |
| stdout-reserve-counted-twice: a task that printed a scratch file of 60 MB was never accepted with 171 MB free. | The check of room charged bytes that landed in the reserve a second time. | `an_output_that_fits_beside_its_scratch_file_is_kept` |

Both tests failed with the reserve. The second find has a small cure. The first needs a way for the node to take room from a running task, which then loses what the reserve was for.
Refused raw data is lost for good, and the cut is rarer and stays open for `{output}` anyway, so the 1 MiB is back. Repeating a try that outruns
1 MiB would run most programs twice, and the second try would hold all of its output's room from the start. A check of room that falls within a write still counts
that write twice, whatever the file, so a sound run can be given up on a disk with less than twice its largest write free.
`known_issues::a_write_whose_room_was_taken_before_a_check_is_counted_twice` shows that. Crediting the run with room that went between the earlier checks would mend it,
but others may have taken that room, and a cut output would then be accepted.

| Attempt | Why it lost |
| --- | --- |
| Set room aside in the program's files | Tried: a truncation, which nearly every opening asks for, gives it back. Scratch files have no known names. |
| Trace the writes | Tried with `strace -f --seccomp-bpf`. It sees `ENOSPC`. But a sound program built with `-fsanitize=address` then exits 1, and a loop of `echo` took 3.2 s for 0.4 s. |
| Work on a tmpfs | Not built. Output and scratch files would have to fit in memory, which 0.3.0 did not ask. |
| Run in a private tmpfs whenever the disk is short | Tried in a build that was not kept. It caused four new bugs, and may be why no node ran tasks on one host. |
| Check more often | Not built. It narrows the gap and does not close it, since a disk can fill and empty within one write. |
| A disk image or a quota for each run | Not built. Both need root. |

[A signal can interrupt an opening](signal-interrupts-held-opening.md) in the second try.

**Test.** In `crates/runner/tests/tasks/outputs.rs`: `no_signal_cuts_a_write_short`, `opening_standard_output_again_goes_on_where_it_was`,
`a_helper_without_standard_output_is_not_awaited`, `a_program_that_cannot_be_given_its_output_again_is_told_the_way_out`, and three more cases
in `a_program_that_takes_standard_output_for_a_file_gives_the_bytes_of_one`. A program that both seeks and opens `/dev/stdout` had to fail,
and now has to give the right bytes.

**Cost.** A program that opens `/dev/stdout` starts twice, where one that seeks did. Each warden that has
had such output keeps one inotify instance; without one, it uses the listener from the start. One `fallocate` for each run and patrol, and one copy
of the bytes less; not measured.
