# One failed `stat` had a node set its own spare store aside

**Found by.** A tester that is a model, on real nodes, before 0.8.0 was released.

**How it showed.** One `statx` of `spare-data/` gave `EIO`. The node renamed the store as a stranger's, and reported no trouble.

**Cause.** `Path::is_dir` and `Path::exists` give false for any error.

**Fix.** `look_up` says that nothing is there only if the file system does, and `may_exist` counts an error as something. A search found the same mistake in these places:

| A failed read of | Led to |
| --- | --- |
| A side store's folder | No merge and no report, until the next start |
| Either folder, when a cut move is looked for | Deleting a store that both paths lead to, or merging one with its own hard links |
| A fellow node's `FORMAT`, the first of two times | Setting that node's store aside |
| Two folders that are compared | Taking them for one, and forgetting the covered store |
| `keys/` or `keys/mount` | Forgetting the disk, and the covered store. Such an error must now last 20 s |
| The marks of a doubt and of an unfinished repair | Skipping the check or the repair |

**Tests.** Those named `no_failed_read_…` in crates/daemon/src/mount/tests fail each read of a spare or covered store in turn, by a seccomp listener. Every put must be served or reported, and served after the next start.
`no_failed_read_hides_a_spare_store` failed at the 14th read before, and the one for a covered store at the 33rd. The rows on the fellow, the comparison and the keys are by reading.

**A wrong guess.** The first test also failed each read of the store that takes the other in. That took four minutes on a busy machine.

**Cost.** A spare folder that can never be looked at counts as a store that is left over. Two failed reads in one start were not tried.
