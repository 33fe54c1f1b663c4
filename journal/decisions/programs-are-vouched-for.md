# A program is what somebody vouched for

**The problem.** A fleet file that raises a kind's version reaches a node before or after the program does. For programs
that `init` does not copy there is no signed hash, and 0.4.0 guessed the version from sums of modification times. The
guess took over a dozen fixes, and four faults were still open: after a rollback the later program ran as the earlier
version, and three kinds of sound program were held back until a `touch`.

**The cause** is that no property of a file says which version it is. Two histories give the same files and times.

## Options

| Option | Why it won or lost |
| --- | --- |
| More rules on times | Each of the last ones caused the next bug. |
| The signed file lists the allowed hashes, and other kinds are not tracked | The authority often does not have the builds, and an untracked kind brings the first bug back. |
| A line on the node for each kind and version, so that a rollback finds its own | Wrong for a program on `PATH`, which has no hashed file: the old line would vouch for the new bytes. |
| **One vouch for each kind** | A rollback costs one command. Chosen. |

## The rule

`daemon/src/vouches.rs` keeps, for each kind, one version and the hash of each file that the command names. The node gives
the first vouch itself. Later ones come from `corvid installed`, or once from `init --installed`. That one yields to a vouch
given on the node for a version still to come, or a late file would name the next version's bytes.

A signed program is replaced from the fleet if it has the hash that was there when the charter called for another. That
was a time stamp too.

An unsigned fleet file used to vouch for every program. It no longer does: an operator who edits one line by hand has
said nothing about a version that arrived the day before.

**What is left.** A node believes its first sight of a file under a vouch. If version 2 is installed on a node that has
only ever had version 1 of the kind, and never its program, it runs as version 1. Only a command at every first
installation would end that, and then no fleet file would work without one. [A later rule](../bugs/a-copy-that-pauses.md) ends it.

**The upgrade** vouches for what the notes of 0.4.0 say that the node ran at its last start. It reads no file's time.
A kind that 0.3.0 ever marked as outdated is held back.

## What a model tester broke

Each of these ran one version as another. All came from believing a first sight that was not the first.

| History | Now |
| --- | --- |
| The node's folder is moved, or reached by a link, so `./job` has a new path and passes for a new file. | Files in the fleet file's folder are named from there. The folder is known by its inode, since a command may spell it too. |
| The vouches are lost, as with a new `keys/`. An old `init --installed` counts again, for the next version's bytes. | Without a vouch, it counts only if it is later than every file that the node has run on. |
| A node upgrades straight onto the next version, and goes back later. The old vouch had no hashes yet. | The upgrade vouches for no version that the fleet file has left. |

The random histories changed only the script, so nothing showed that the program's own bytes count. They now change either.

## Deleted

`Seen::stamp`, `look`, `note_start`, `carry_over`, `carry_over_by_hand`, `is_left_behind`, `adopt_notes`, `doubt_unsigned`
and `Terms::superseded`.

## Tests

Ten tests in `deploy/tests/init.rs` each pinned one history under the old rule. `deploy/tests/programs.rs` replaces them
with random histories, in which all files have one time. After any of them the node must run the kind exactly if the
installed, vouched and signed versions are the same. The old tests asked for less in one direction, since they let a changed
command or a `touch` stand for an installation. Two tests on real nodes gained the new command.
