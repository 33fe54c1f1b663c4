# A node without its disk runs on a spare store, and brings it along

[A later page](which-store-a-node-runs-on.md) replaces how the disk is judged, and what becomes of a store that is left over.

**The problem.** A node that starts before its data disk is mounted finds an empty folder, as after a wipe. What it confirms there is hidden once the disk comes.
A tester that is a model lost 10 of 11 confirmed puts when a bind mount dropped out, which the node did not take for a mount.

Two harms pull against each other. A confirmed put must never be hidden. But an instrument's frames cannot be had again, and a rover whose disk has died has nobody to restart it.

| Option | Verdict |
| --- | --- |
| Note the mount point, and wait for ever (f27bca62) | It hides nothing on a known disk. But a rover with a dead disk refuses all data for good, and a first mount still hides. It was undone for the first reason, and because a test of the second failed in a way that nobody traced. |
| Wait, and then use the bare folder | It only moves the loss to a later mount. |
| `RequiresMountsFor` on the data folder | systemd never starts the node if that mount fails, and stops it for good if the mount goes. The shipped unit requires the node's own folder, and only *wants* the data disk. |
| Use a store beside the mount point, and later put its data and submit its plans again | It loses orders, pins and seals, and the copies that a lander has acknowledged meanwhile. |
| Keep hard links to every file beside the mount point | Deleting `data/` would no longer wipe a node. |
| **Use a store beside the mount point, and merge the two** | Chosen. |

**The design.** `keys/mount` names the disk. While that is away, the node refuses calls for 90 s, and then runs on `spare-data`, beside the keys. When any disk is mounted there, it starts again and takes the spare store in.
Packs keep their ids, since no two starts share any. The ledger merges by union, so the other's facts are stored as records of news. To the fleet this is a wipe and then a restore, which the protocol allows for.

The same merge covers a mount that nobody expected. A running node still holds the covered folder open, and moves its files to `spare-data`. At a start, a node that is root looks beneath the mount with `open_tree`.

**Why wait at all.** The spare store loses nothing, but its node takes back its copy tokens, and the fleet then repairs them. A slow boot should not cost that. 90 s is systemd's limit for a device. Ten minutes were proposed, which refuses more frames and saves only the rare disk that is slower. Neither was measured.

**Wrong guesses.**

- I meant to read the covered store in place, through `/proc/self/fd`. SQLite resolves links in a path, and would have opened the store on top (read, not tried).
- A mount point is no proof of a disk. A container or `ReadWritePaths` binds the bare folder. So the note also says whether the disk was another file system than that of the keys.
- A store in the bare folder may be a stale one, or one that the operator has put there. Only one that was made after the note counts as the second. Any other is moved to `spare-data`, where it is served and is safe.
- The tests first could not look beneath a mount. The root of a user namespace may not look beneath mounts that were made outside it.

**What a second tester found.** It is a model too, and each of these showed on a real node or store.

| Fault | Rule |
| --- | --- |
| A folder that is bound to itself, as by `ReadWritePaths`, or that lies beneath an overlay, was moved out and merged back at each start. | A store that shows through the mount stays. A probe file tells, since an overlay has other device numbers. |
| The disk had been filled with `cp -al`. The merge punched holes in the shared files, and a confirmed put was lost. | Only a file with one name, and behind no symbolic link, is linked. Others are copied. |
| `records.db.bak` and `bytes.old` passed for the store's files, and were deleted. So was anything in `spare-data`. | Only the store's exact names go. A spare folder with other files is renamed `spare-data.kept-N`. |
| Another fleet's store with the same names was moved to `spare-data`, and then kept the node from starting without its disk. | It is set aside in the same way. It cannot be judged before the move, since SQLite cannot open it beneath the mount. |
| The disk dropped out during a merge, and the start made an empty store in the bare folder. The next process took that for the operator's, and merged into it. | The mount is checked around each opening, and each start dates the note anew. |
| A sound pack was dropped for a copy on the disk that had rotted unseen. | That copy is read first. |
| A merge that failed, other than for room, waited for a restart by hand. | It is tried again after 90 s times the cube of its failures. |
| A seal on the spare store listed 1 of 2 datasets, since the other had never left the disk. | It is refused. After a wipe such data is gone, but here it comes back. |

Mounts that flapped under load, with kills and power cuts, lost none of some 4,900 puts, nor a plan or a pin, before or after these rules.

**Costs.**

- A stale copy beneath the disk is merged once, and removed. Packs that were deleted since come back, as after a restore.
- The disk needs room for both stores. What does not fit stays in `spare-data`, unseen, and the node starts again in a later hour in which it has more room.
- While the disk is away, the node knows as little as after a wipe. A name can get a second content. A seal needs its count, or `--partial`, for as long as `spare-data` exists.
- The spare store fills the file system of the keys, up to the node's `storage`.

**What is left.** A node that is not root cannot see beneath a mount. If a disk that it has never used is mounted while it is down, what it had confirmed stays there until the node next runs without the disk. The log warns of it once.
Until that mount it sees just what a node sees that will never get a disk, so no earlier rule can help. Afterwards it sees what it would if the operator had emptied the folder first, and then it must carry on.
Only a store that never lay in `data/` would avoid that, and then to copy or delete `data/` would no longer move or wipe a node. It is the operator's replacing of a disk, and the shipped unit waits for one that `fstab` lists.
A second model judged that a choice, and no limit. So the shipped unit now gives the node that sight, and only a node that is started otherwise, and not as root, still lacks it.

| Option | Verdict |
| --- | --- |
| A mark beside the keys, such as a hard link to `FORMAT` | It tells a covered store from a deleted one, but leads to no data. The node could only warn, as it does, or refuse frames |
| `ExecStartPre=+` runs the rescue as root | Root would move files along paths that the node's user can change |
| **`BindPaths` with `norbind` shows the node's folder a second time, without its mounts** | Chosen. No code of Corvid runs as root, and the rescue is the same |

The view lies under `/run`. Inside the node's folder, a task that may read that folder would reach the keys through it. The test makes the same mount by hand, and takes `CAP_SYS_ADMIN` from the node. It was not run under systemd itself.

Nor can a node that is not root see a stale copy of the node's whole folder beneath its disk.

**Tests.** crates/corvid/tests/mounts.rs has each kind of mount on real nodes, and crates/store/tests/store/joining.rs has rot and a full disk during the merge.
