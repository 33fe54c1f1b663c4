# Which store a node runs on

**The problem.** [The spare store](a-spare-store.md) guessed from paths. A mount meant a working disk, a folder's name meant a spare store, and a failure was only logged.
Testers that are models showed 19 bugs with that, of which most hid confirmed data.

**The rule.** A node runs in its data folder unless a disk that it has used there is away or keeps failing. Whatever it cannot serve, it tells the fleet, and until its facts are in one store it counts as absent for votes and sweeps.

| Question | Who answers |
| --- | --- |
| Which file systems does a path cross? | `mount/table.rs`, from the kernel's list, without entering any |
| Is the disk there? | `Note::missing` |
| Does it work? | Three starts to leave it, and a trial write to come back |
| Whose is a folder? | `Tenant::of` |
| What is not served? | `Mount::trouble`, which goes into the node's profile as a figure |

## How to know a store

| Option | Verdict |
| --- | --- |
| A random id in the store, noted beside the keys | The review's proposal. A stale copy beneath the disk has the same id, and that is the case to tell apart |
| An id that changes at each start | It needs a write to two disks at each start, either of which may be full. A copy of a stopped store still has it |
| **The folder's inode and time of birth, and the layer of mounts that it is in** | Chosen. A bind keeps both, and no copy does. The format does not change. Without times of birth the mounts alone decide |

## A disk without room for the spare store

| Option | Verdict |
| --- | --- |
| Stay on the spare store until its data fits or is saved | It hides the disk's unsaved data for as long, and a cut-off node never returns |
| Link the spare store's files into the heap | All would be served at once. But the node would exceed its `storage`, and backups would have dangling links |
| Take turns by the clock | Contacts that come at the same hour could always find the same store |
| **Take turns when a store has nothing unsaved, or after a day** | Chosen |

## A store that the node cannot see

A node that is not root cannot look beneath a mount, and the kernel means that: mounts are locked in a user namespace for this reason.
It can know of the store, since its note names the layer in which it ran. A hard link beside the keys tells a store that was deleted or moved from one that is covered.

| Option | Verdict |
| --- | --- |
| Refuse to start until an operator acts | Nothing more is hidden, but an unattended rover refuses frames for good, while the covered bytes are safe |
| **Run, report it, and count as absent for votes, sweeps and seals** | Chosen. Unmounting the disk once brings the store along |

So that put is still not served, and `known_issue_also_if_the_node_may_not_look_beneath_it` is still expected to fail.

**A wrong guess.** I first did without the link. Every test that wiped a node and then gave it a disk raised the alarm, and so would such an operator.
I also held the alarm right for one who only copies the store, and forgot nodes that move: [both were false alarms](../bugs/moved-node-abstains-for-good.md).

**Tests.** crates/corvid/tests/mounts/states.rs crosses five states of the disk with five of the spare store.
