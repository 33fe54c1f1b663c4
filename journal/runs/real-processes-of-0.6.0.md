# The main job of 0.6.0 on real processes

Each run played one sol's 200,000 tasks on 63 processes with `corvid run`, on a host of 32 cores that was also building. The runs had a raised priority. The product's code was that of 57b6a27f.

| Scenario | Seed | Time scale | Tasks on time | Windows of promise 5 that were checked | Audit |
| --- | --: | --: | --: | --: | --- |
| The survey's reference | 7101 | 200 | 197,621 of 200,010 | 2,343 of 4,692 | Clean |
| `reference` | 71 | 60 | 183,690 of 200,010 | All 4,387 | Clean |
| `cut-off-teams` | 71 | 60 | 181,325 of 199,930 | All 4,126 | Clean |
| `rich-chains` | 71 | 60 | 183,747 of 200,010 | All 4,387 | Clean |
| `orbiter-only` | 71 | 60 | 174,793 of 200,010 | All 3,134 | Clean |

No window was excused by a stall. The first run kept its files on a disk. The other four ran at once on a tmpfs, so they leave out the time that syncing takes.

Those four regimes had [missed promise 5](targets-of-0.5.0.md#on-real-processes) in 14 to 175 contacts each, when they ran at once at 200 times the speed (J15).
That none does at 60 fits the guess that the host could not keep up. It is no proof, since the code and the file system differ too.
