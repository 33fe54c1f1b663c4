# Lesser faults of the console

A tester that is a model found these in Chromium. Three tests in crates/console/browser/results.test.js cover them, and each failed before the fix.
The test of the first two gives the page a fixed outlook, since a real one moves with the clock. The fixes cost nothing.

| Fault | Cause | Fix |
| --- | --- | --- |
| The demo's outlook said "Will miss 61 tasks", and all were on time | Every expected loss was worded as certain. This one was a guess at when a silent rover returns | Losses that depend on an absent node read "May miss" |
| The list of plans and a plan's page counted misses differently | The list subtracted totals, left out stopped tasks, and said nothing if all could be on time. The page listed every loss | The list adds up the page's lines. Stopped tasks count apart in both |
| Skipped and cancelled tasks showed a deadline or a holder | Each of five places had its own test, or none | One `isOpen` |
| An edition's download broke its extension | The tag follows the whole name | The file's name has the tag before the extension |

**Left open.** The estimate itself is still too gloomy there. Sampled once a second through one demo, it said "181 of 241 tasks on time (between 181 and 187)"
while the lost rover's leases ran, and all 241 were on time. That has [its own page](outlook-gives-up-on-lost-rover.md).
