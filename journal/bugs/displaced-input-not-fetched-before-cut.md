# A displaced input was not fetched again before a cut

**Found by** a tester that is a model, on real nodes. The fix of [inputs-drive-each-other-out](inputs-drive-each-other-out.md) caused it.

**How it showed.** A rover had fetched the map that a task would read with a later frame. One `get` of a large file drove the map out. The rover then idled in contact for an hour,
was cut off and took the frame. The task waited for the map until the next contact.

**Cause.** A displaced input was asked for only by a task that lacked nothing else, however much room there was by then.

**Fix.** Other tasks ask for theirs too, as far as those fit together without driving out a copy that the node has a use for or still asks for. So each such fetch uses up
spare room, and they come to an end.

**The option that lost.** Ending the mark once the input fits. The same room would be promised again at each look, until the first input arrived.

**Tests.** `a_displaced_input_is_fetched_ahead_again_once_there_is_room` in crates/sim/tests/sim/cramped.rs failed without the fix. The test after it checks that the fetching ends.

**Cost.** While such an input is missing, the node goes through its shelf each time that it works out its requests.

**What was left, and is now [closed](../decisions/inputs-take-turns-on-a-small-node.md).** A displaced input that is out of reach keeps its share of the spare room from those of later tasks, until they lack nothing else.
`known_issues::an_input_that_is_out_of_reach_holds_up_none_of_a_later_task`, in the same file, shows it. Taking turns was not built, since each turn would drive out what the last one fetched.
