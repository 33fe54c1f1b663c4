# The console misread a deadline, showed another plan's bytes, and passed over flagged raw data

**Found by** testers that are models, in Chromium.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `90m` in Amend gave 90 hours | A field for numbers drops other keys without a word | The fields take any text, and refuse all but a plain number. So does that for the priority |
| The page of a failed task showed an output | Datasets were found by name, and another plan had made it | A dataset in the API has the `plans` that made it. A task with no result shows only its own plan's bytes. Elsewhere those of another are titled so, and their lineage is left out |
| Flagged raw data raised no alert | The tile summed the plans' counts | It also reads the first page of flags |

**Tests.** These failed before: "an amendment takes no figure but the one that was typed" and "a failed task's page does
not show another plan's bytes" in crates/console/browser/orders.test.js, and "a node asks for its credential, and says
what it cannot know" in console.test.js. The last had asserted the tile's note that raw data is not counted.

**Cost.** The first page makes one more call, and each dataset in an answer has one more field.
