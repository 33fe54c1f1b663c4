# A copy that pauses

**The problem.** A node [vouched by itself](../decisions/programs-are-vouched-for.md) for a kind's first program, once the file had stood still for two seconds. A tester that is a
model wrote half a script and paused. The half was run and accepted, and the whole was then held back. A copy over a link of 90 seconds does just that.

| Option | Verdict |
| --- | --- |
| Wait longer | A cut lasts 30 hours. |
| Wait until nobody has the file open for writing | A copy that is cut off closes it. And a node cannot look into root's processes. Kept as a second guard. |
| Never vouch unasked | Exact, but no fleet file with an absolute path would work without a command, not even `/bin/sh`. |
| **Take only what is there when a command first names the path** | Chosen. Starting a node or signing a file is somebody's act, and a file that appears is not. |

The vouch lists the paths that had no file, so that a restart is no second first sight. `corvid installed` refuses a file that is being written.

**Cost.** A program that is installed after its fleet file needs `corvid installed`, or one `init --installed` for all nodes.

**What that left.** If the first start or the signed file comes while a cut copy lies there, or while another user is writing it, the part is vouched for.
Nothing on the node tells it from a whole file. A script that is cut after a line is itself a script. One operator installs it on purpose, and another's copy
of the longer one is cut there: both nodes hold the same bytes and hear the same commands. Any rule that runs the first runs the second. Only a signed hash tells them apart, which `init` gives to the programs that it copies.

Two more rules were argued later. `init` could sign the hash of the file at that path on its own machine, or nodes could compare theirs. Both refuse a fleet whose
machines have different builds, which is what an absolute path is for. A bundle now gives a signed hash to a program of any size.

**Tried: no vouch at first sight,** but for files in `/bin` and `/usr/bin` ([the patch](a-copy-that-pauses.patch)). Deleting `is_first` alone left the bug, since a new node also vouches for the kinds of the file that it was issued.
With both gone the cut copy does not run, but neither does any whole one: 19 of the 22 tests of vouches fail, most at a node's first start. Every unsigned fleet and every installed program would need a command first.
And the usual command, `init --installed`, vouches for whatever is there when the file arrives, which is the same cut copy. So it was not taken.

**It is a choice, and no limit,** as a second model judged. To refuse in both histories costs one command and no answer. `corvid installed` on the node is somebody's word that this copy is whole, which a start or a signed file is not.
A hash beside the path in the fleet file would also do, where all machines have one build.

## The authority's copy is a sample

The two refusals above have a middle. `init` signs the hash of each such file that its own machine has. A node still vouches by itself for a file that matches, and for those in `/bin` and `/usr/bin`.
Any other takes `corvid installed`, or `init --installed`. So a fleet with one build needs no command, one with several is not refused, and no cut copy runs on nobody's word.

One file that is unknown ends the kind's whole vouch. To leave only that file out would not do: a path inside a script counts only if it has a hash, so the file would have run unchecked.

**Cost.** If the authority lacks the program, or has another build, each node's first installation takes the command. Whoever installs by hand has a shell there, and `init` names the command. Nodes keep the vouches that they have.
A rehearsal's fleet has no authority, and still takes what is on the operator's machine.

**Tests.** `no_part_of_a_first_copy_runs_however_long_it_pauses` and `a_cut_copy_does_not_run_though_it_is_there_before_its_kind`, in crates/deploy/tests/programs.rs.
The second replaces a test in which the authority's own file was the cut one, which no rule can tell from a whole one.

## A binary says how long it is

That left programs on `PATH`, and in `/bin` and `/usr/bin`. They take no vouch, so that `sh` and `python3` need no command and an update of the system stops nothing.
The test for those two folders also went by a path's first letters, so `/usr/bin/../../tmp/x` passed.

| Option | Verdict |
| --- | --- |
| Hash them under the vouch | Argued. Each update of `sh` would stop every script. |
| Ask the package manager | Argued. It takes a reader for each one's database, and an image that was built without one has none. |
| Believe a file whose time was set back, as installers do when they end | Argued. It is a guess from times, as were [the rules that vouches replaced](../decisions/programs-are-vouched-for.md). |
| **An ELF file must end just where its last part does. Any other must be as the authority's, or have been vouched for** | Chosen. All 696 binaries in one Debian machine's `/usr/bin`, `/usr/local/bin` and Cargo's folder pass. |

The node judges the file whenever it changes, so a second copy that is cut does not run either. It lists the hashes that it knows to be whole in `keys/programs.whole`.
A new field among the vouches would have cost a node all of them if its upgrade backed out. An upgrade lists what is there.

**Cost.** If the command's first word is a script, as 262 of those 958 programs are, an update of it stops the kind until `corvid installed`, or an `init` on a machine that has the same update.

**Whole binaries that failed this rule** were looked at later. patchelf 0.17 leaves one zero after the last part, and in conda-forge's Go programs also nonsense in the reserved first section. Both are now allowed, and `so_does_one_that_was_patched` failed before.
Such a file ends in a segment, so its last kilobyte must not be all zeros. One with data appended still takes a vouch, and must: the same bytes may be the cut copy of a longer one. `a_binary_on_the_path_runs_on_nobodys_word_exactly_if_it_is_whole` shows that.

Four tests in crates/deploy/tests/programs.rs failed before. `nor_does_one_among_the_systems_programs` was written afterwards.

## What is left

- **A file that is cut alike on the authority's machine.** `known_issue_nor_if_the_authority_has_the_same_cut_copy` shows it. No system can avoid this.
  One operator signs a short script on purpose. Another signs a longer one that is cut after the same line, and copies that to the nodes. Every machine has the same bytes and gets the same commands in both histories.
  To ask for one more command would not part them, since both operators believe their file whole and would give it. The same holds for a bundle, and for any vouch that is given for a cut copy.
- **A file that the command does not name,** such as a library, or a step that a script finds on `PATH`. No hash covers it, and a bundle is the cure. `known_issue_nor_if_it_is_a_step_that_a_script_finds_on_the_path` shows it.
  It could be avoided, if the warden judged each file that a task opens. That was not built, since it would hold up every opening, and most such files are as mute about their length as a script.
- A binary that is copied out of order can have its end before its middle.
