# What 0.5.0 deleted, and what it added

The aim was that its redesigns would leave fewer mechanisms than they found. **That was missed.** Several families of special cases gave way to one rule each,
but the code grew by 37%, and the core by 47%.

These are lines of Rust with comments, from 484379f to e27e5ca7. Tests are counted apart, also those inside a source file.

| | 0.4.0 | Now |
| --- | --: | --: |
| `core` | 36,154 | 53,067 |
| `daemon` | 8,103 | 11,704 |
| `sim` and `audit` | 9,163 | 12,323 |
| `policy` | 5,577 | 6,374 |
| `store` | 4,323 | 5,393 |
| `runner` | 2,964 | 5,226 |
| All crates | 92,832 | 126,850 |
| Tests | 33,906 | 47,949 |

Only six source files went altogether, with 592 lines.

## Replaced

The third column is the replacing commit's change under `crates/*/src`, with inline tests. The fourth is the present size of the new files, sorted by
their names. It leaves out what a mechanism added to older files.

| Deleted | In its place | Commit | New files |
| --- | --- | --: | --: |
| Abridging, with recall, renewal and parting | [Filing](../decisions/filing.md) | −618, +1,560 | 1,711 |
| Three stores of deleted names, and their expiry | [The book of names](../decisions/book-of-names.md) | −762, +1,872 | 1,718 |
| Lingering copies, the rule of the second lander, and several answers to what holds a pack | [Sweeps](../decisions/sweeps.md), and one list of holds (two commits) | −420, +1,139 | 1,129 |
| Pardons, doubted tasks, and two excuses of the swarm | [A vote to give up](../decisions/failure-is-voted-on.md) | −290, +578 | 187 |
| Pages of unpins, and dated pins and cancels | [An undoing that names its order](../decisions/undoing-names-what-it-undoes.md) | −372, +723 | 124 |
| Old formats in live types, and a `match` for each property of a shard | [One table and one migration](../decisions/one-migration.md) | −415, +822 | 869 |
| Advice on witnesses at each submission | [Panels for teams and basins](../decisions/escrow-of-acceptance.md) | −257, +710 | 547 |
| Guessing a program's version from its file's time | [Vouching](../decisions/programs-are-vouched-for.md) | −404, +481 | 242 |
| Running a program again until its output is sure, and the bound on `/dev/shm` | [Writing to memory](../decisions/runs-write-to-memory.md), and [unsure runs](../decisions/confirming-unsure-runs.md) | −487, +1,162 | 1,209 |

None of the nine is smaller than what it replaced. A review had expected its four steps of redesign to remove about 1,060 lines. It had proposed to delete abridging and put nothing in its place,
but memory has to stay level for a Mars year.

## Meant to go, and still there

- Sweeps were to make the order of sending irrelevant to deletion. A full keeper deletes before they end, so shards still have ranks, and [holds are announced](../decisions/holds-are-announced.md).
  That is three mechanisms where there was one.
- The runner still traps `open`, so that `/dev/stdout` keeps working.
- State still leaves memory in four ways.

## Added, with nothing deleted

| Mechanism | New files |
| --- | --: |
| [Letters](../decisions/letters.md), their carriers and the spool | 4,755 |
| [Several outputs](../decisions/several-outputs.md), [editions](../decisions/editions.md), [revisions](../decisions/revisions.md) and [gates](../decisions/gates.md) | 3,567 |
| [Sleep, energy](../decisions/sleep-and-energy.md) and checkpoints | 939 |
| [Bundles](../decisions/bundles.md) | 748 |
| [Runways](../decisions/a-teams-runway.md), and the flow of a backlog | 440 |
| [Saying what is lost](../decisions/saying-that-raw-data-is-lost.md) | 408 |
| [Whole chains](../decisions/whole-chains.md), and work across relays | 405 |

The two tables account for 19,000 of the 34,000 new lines. The rest are in older files, the simulator, the audit and smaller features.
