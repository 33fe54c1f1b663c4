# Old releases froze a submission

Found by a tester, a model that attacked the clients.

**How it showed.** After 6,000 prefixes had been released, a CSV plan of 200,000 rows kept the node from answering for 42 to 76 seconds.

**Cause.** To decide on a warning, `Releases::warning` searched all the plan's inputs once for each prefix ever released.

**Fix.** `Plan::folder_read` goes through the inputs once, and looks their folders up among the prefixes. It stops at the first. `Plan::inputs_in` would have done for tables, but renders every
matching name of a template. I left it on the node's thread, since it is now one pass like the check of names beside it.

**Cost.** A sorted copy of the released prefixes. The warning names the first that an input meets, and not the lowest.

**Test.** `definitions::the_time_to_submit_does_not_follow_the_number_of_releases` in `crates/core` compares one prefix with 30,000.
