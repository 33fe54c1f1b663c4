# A short manual

**The problem.** Nine guides had grown to 25,300 words, and the glossary to 102 rows. Fixes had added their exceptions to the guides, so a planner
who wanted to release data met 830 words, most of them on keepers, transfers and broken contacts. A model's review found that 61% of the README was known issues.

## The options

| Option | Why not, or why |
| --- | --- |
| Delete the exceptions | They are limits and conditions of promises, and a user who meets one has nowhere else to look |
| Put them at the end of each guide | The guides would stay as long, and a subject such as seals would still lie on three pages |
| Move them to the crates' READMEs | Those are for developers, and use the code's words |
| **Short guides, and one page of exact conditions** | A guide says what to do and why, and links to a table for the rest |

A fact stayed in a guide if it changes what a reader types, such as "give `--count`" or "pin before you release". What held only for earlier releases went to the changelog.
The planner's guide now begins with [submitting ahead](submitting-ahead.md), which brings more tasks in on time for one line of a plan.

## The counts

These are words with code blocks, and without the bars of tables.

| Page | Before | After |
| --- | --: | --: |
| `quickstart.md` | 690 | 440 |
| `concepts.md` | 3,630 | 1,220 |
| `planning.md` | 4,870 | 2,410 |
| `tasks.md` | 4,690 | 1,180 |
| `operating.md` | 5,760 | 2,230 |
| `earth.md` | 1,190 | 800 |
| `power.md` | 1,420 | 510 |
| `letters.md` | 1,300 | 530 |
| `rehearsing.md` | 1,770 | 990 |
| **The guides** | **25,330** | **10,290** |
| `reference.md` | 0 | 12,870 |
| The README | 900 | 650 |
| Rows of the glossary | 102 | 25 |

**The manual as a whole is hardly shorter.** What a reader goes through fell by three fifths, but most of the rest moved. Some 2,500 of the reference's words came from the page of commands.
The review had said that the product's size is its rules. To shorten the reference, remove rules from the product.

## How the facts were kept

The writer, a model, went through each old page, and gave each fact a place. A script then listed each number and each piece of code in the old prose that no page of the manual had.
It found names in examples, the rules of two bounds, and one figure. That was the gain from submitting ahead, "5 to 11%", for which this journal has no run at the upper end. The guide now gives the 6% that it does have.

Shortening changed the meaning in at least four places, which a second reading against the old text or the program's help found:

- An ION plan's `+SECONDS` were said to count from the epoch, and not from the moment of publishing.
- A clean stop was said to spare a seal its wait after a restore of `keys/`. It does so only after a `chmod` or `chown`.
- One node was allowed to settle a mismatch without the condition on fleet files.
- The README's fifth promise spoke of tasks and copies in place of tokens, which promises more.

No test compares the reference with the program, and nobody but its writer has compared it with the old pages, so there may be more.
`tools/test_manual.py` types five of the guides into a shell. The examples of a bundle, a checkpointing script and a scenario were run once.
