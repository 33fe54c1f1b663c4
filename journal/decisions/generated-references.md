# The references for commands and calls are generated

**The problem.** Both pages were written by hand, beside help texts and an OpenAPI document that said much the same. A test checked only that each call was named.
The two had drifted: the help of `withdraw` and `redo` offered ranges of repeats, which both refuse, and the page had none of the operator's commands.

| Option | Result |
| --- | --- |
| A library that turns clap's definitions into Markdown (argued) | It would repeat the six shared options under each command that talks to a node. The calls would need a second tool. |
| A script that reads `--help` (argued) | It must parse text that is laid out for terminals, and start a node for the OpenAPI document. |
| Paste every `--help` (measured) | 8,700 words. |
| A test that walks the definitions, with every subcommand and value (built) | 6,700 words, with shared options once and no examples. |
| **The same, with six tools in brief** | **5,100 words,** from about 100 lines. It takes under a second, and needs no node. |

The old page had 4,300 words, and listed no options.

**A wrong guess.** All of the old page was expected to fit into help texts. Most of it was rules that span commands, such as what a revision runs.
Those went to [the reference](../../docs/reference.md), and only facts about one command went into its help.

**Still written by hand.** The API's refusal codes and the outlook's limits, since utoipa leaves the comments of a plain enum's values out of the document.
No test notices a new value that the page lacks.
