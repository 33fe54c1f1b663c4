# Every script, after the work on the known losses

CI runs only the open bugs' scripts. So a model that had written none of the fixes ran all 429 of `tests/bugs`, twice. They ran as root, 16 at a time,
without `--control`, on 32 cores with a load of 50 to 80. Each pass took 8 or 9 minutes. **No script showed a regression of the product.**

| Commit | Fixed, and does not show | Open, and shows | Not as expected |
| --- | --- | --- | --- |
| 8e0c3de4 | 422 | 3 | 4 |
| 1c5f4ec7 | 425 | 4 | 0 |

## What did not end as expected

| Script | At 8e0c3de4 | Cause | Change |
| --- | --- | --- | --- |
| `get-deletes-folder-that-gather-equals` | No set-up, 2 of 2. It passes on 0.6.0 | Its program cut an input's name at `_`, and inputs now have their own names | It cuts at `/` too |
| `follow-deletes-written-results` | **It passed, and tested nothing** | The same. The gather failed, and the verdict excuses a `get` that fails | The same, and it exits 2 unless the plan finishes |
| `rerun-skips-smaller-output` | No set-up, 2 of 2, and 1 of 2 on 0.6.0 | The meta file had a few bytes, and could cross together with the preview | The file has 12 MB, and still states 1 kB. The verdict compares first lines |
| `known-short-gather-accepted` | No set-up | It needs a second run, and scripts now run once under root | Its nodes have no sandbox |
| `outlook-ignores-second-runs`, which is open | It did not show | The same | The same |

The first three, as changed, show their bugs on d5aee4c0, and their controls pass. The last two had been mended meanwhile, and were not tried on an old build.

## Passes that test nothing

The second script above was found by a search for the first one's idiom. To find more, the first 213 scripts of `groups.toml` were started on 0.6.0 with its own kit,
and their last lines compared with those at 8e0c3de4. No other had stopped reaching its case, as far as that line tells. The rest were not compared.

`repeat-made-twice` always passed, but in 3 of 10 runs the losing twin's task stayed `saved` and was not cancelled. 0.6.0 did the same in 2 of 5. The cause was not looked for.

## The stand-in for `/tmp`

42 scripts ran on three real nodes with namespaces, and on three without. 30 gave the same bytes, and 10 had no result after 100 seconds.
Two had other bytes accepted, which [is fixed](../decisions/a-stand-in-for-tmp.md). Four of the 42 tried to reach a file outside the sandbox, by `..`, by links and by `mv`.
None read or changed it, and nothing was left in the machine's `/tmp` or `/dev/shm`. Races against the warden were not tried.

## A second reading of the runner's `refusals.rs`

| Case | Change | Verdict |
| --- | --- | --- |
| A closed `/tmp` | 13 scripts must give the right bytes, and 7 those or no result | Stricter. Each hides its errors, and prints something else if it is refused |
| A subfolder of `/dev/shm` | The right bytes or no result, where it was no result | As strict about wrong bytes, and it checks the real folder too. Its `ln` now only shows the error that every node gives |
| `sem.a` | It must give its bytes, where it gave no result | Stricter |
| No listener | `echo 5 > {output}` need not work without `checks_writes` | **Eased**, with the design. The manual states the limit, and 0.6.0 had it too. The case had been dropped, and now asserts that there is no result |
