# What a small item wears

## The problem

With an item of 100 kB each second, a model that measured real sizes found 2.8 bytes on the device for each byte kept, and ten flushes an item on each node. The aim was 1.5.
**It is not met: 2.4 became 2.0,** by `bench/run bytes`, which gives a rover and two landers an ext4 each. The first figure had another set-up. [A quiet machine](../runs/costs-at-real-size.md) gave the same.

## What each flush is for

From `strace`, for one item. The blocks of 4 KiB are computed from that trace and from what ext4 journals, and the item itself is 24.4.

| Sync | Needed by | Blocks before | Now |
| --- | --- | --: | --: |
| The item | The answer, or the receipt | 25.4, and 5 of the journal | The same |
| The commit that claims it | The same | 4 to 8, and 3 of the journal | 4 to 8 |
| On the rover, the list of sent packs | A seal after a wipe | 1 | 1 |
| On the rover, the commit of the first receipt | Telling that it is saved | 3, and 3 | 3 |
| Commits for passing copy tokens on: one on the rover, two on a lander | Nothing leaves before it is durable | 3 to 5 each, and 3 | 3 to 5 |
| The backup of its manifest | Damage that comes with a power cut | 1, and 3 | 1 |
| The count of commits | A log that was lost | 1 | 1 |

A sync that commits the journal flushes twice. All but the commits for passing tokens on come to at least 1.65 on the rover and 1.5 on a lander. That is **the floor** with ext4 and SQLite's pages.
So the guessed floor of 1.2 was wrong: the item and its journal alone are 1.25.

## Options

Release builds. Each cell has the rover and then a lander. The first and third rows were run three times and differed by 0.03 at most, or by 2 kB. The others are one run.

| | 100 kB a second: bytes a byte | Flushes | Five of 1 kB a second: kB an item | Flushes |
| --- | --- | --- | --- | --- |
| Before | 2.38; 2.40 | 11.0; 9.8 | 124; 121 | 9.8; 7.8 |
| **SQLite calls `fdatasync`** | 2.11; 2.19 | 9.1; 8.0 | 88; 93 | 7.1; 6.1 |
| **And the shared file is padded to a whole block** | 1.97; 2.02 | 8.1; 7.0 | 70; 75 | 6.0; 5.0 |
| Those two, and 4 MiB allocated ahead | 1.85; 1.95 | 8.1; 7.0 | 67; 72 | 6.0; 5.0 |
| Those two, and pages of 1 KiB | 1.72; 2.11 | 8.0; 8.6 | 47; 57 | 6.0; 5.4 |

- **`fdatasync`.** The bundled SQLite calls `fsync` unless it is told that the other exists, so every commit also made its log's time of writing durable. Only a flag of its build changes that, which is why there is a `.cargo/config.toml`.
  The gain begins once the log has its full 2 MiB after a start.
- **Padding.** A sync of a file that has grown commits the journal. A backup or a tiny item now mostly falls within the length that the last sync left. The zeros are appended, since a write at an offset could hit what another thread had just written.
  The price is that a file's length tells of missing bytes only to the block. A restored file is found by its times, and then read.
  At first that reading left out open packs, which only the length had guarded, so a start said nothing of their lost items. It also missed [a plain `cp` within 2 s of a killed node's last commit](../bugs/a-restore-just-after-a-kill.md).
- **Allocating ahead** spares the bitmap and the group's descriptor. It takes room that the node would have to count, for a twentieth.
- **Small pages** gain most for tiny items. But one bad sector would take the tables' roots along with the first page, which now costs no record. The landers' figure for 100 kB is probably worse because their logs were still growing.

[The patch](what-a-small-item-wears.patch) has the last two, and the losers of [the next page](what-a-large-item-costs.md), as switches on 5731810b.

A tester that is a model cut the power of a real node 12 times each on ext4, XFS and Btrfs, during puts of 10 B to 300 kB to a store that 0.6.0 had begun. All 9,782 confirmed items read back.

## What stands in the way

These were argued, and not built.

| Option | Gain | Why not |
| --- | --- | --- |
| Copy tokens wait to be passed on until a commit is due anyway | One commit on the rover and two on a lander: about 0.15 and 0.35 | Every hop would delay agreement by up to a second, and it saves all three only if items come faster than that. It changes the barrier that the simulator shares |
| The commit syncs the item and its backup together | One flush | Votes would wait for other datasets' bytes |
| Backups and the count are synced less often | Two flushes and 0.08 | A confirmed item would be open for longer to damage with a power cut |
| A log of our own in front of SQLite | One block a commit, so about 0.4 | Repair, `fsck` and every lookup would have a second source |

What this does to agreement among 63 processes on one disk was not measured.
