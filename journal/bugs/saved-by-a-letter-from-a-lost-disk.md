# A letter from a disk that is lost reads as saved

**Found by** swarm seed 3002100114, at 4d964518.

A rover made a pack at 3,301 s, and posted it. At 3,507 s its disk was rolled back, so the pack lived only in the letter. The post held that for 22 hours.
The receiver then stored it, counted the writer's token beside its own, and said "saved". Only one disk had the bytes.

The audit allows for news of a copy that a fault has since taken, but only until the next calm has ended, by when all should be repaired. This letter outlasted the calm. The check was left as it is.

A session has the same race for a moment, and a letter for all its way. The writer retracts its token once it hears of the pack, and the copy is made again.

**Fix of the avoidable part.** The receiver may already have heard of a later start of the writer, and then knows that the token may be void. If the pack was never saved, it now retracts that token.
The pack reads as having one copy, and the repair begins at once. A writer that only restarted takes a new token when it hears of that.

`nor_does_one_that_comes_after_news_of_the_writers_next_start` failed before, and also covers a plain restart.

**Cost.** Such a pack is saved one round trip later, and may be posted back in vain. That takes a letter which later news has overtaken, so a rover that is off at night still saves by letter.
To wait for the writer's answer in every case would gain nothing, since that answer can be as old.

**Why no rule ends it.** Take any moment at which the receiver first says "saved" on the writer's word. The same letters reach it if the writer's disk was lost just after the last of them left.
So it is wrong in that history, unless it never counts the writer, and then a pair of nodes could save nothing. The data has outlived the loss of one node, which is what two copies are for.

In crates/sim/tests/sim/letters.rs, `a_letter_whose_writer_has_since_lost_its_disk_does_not_read_as_saved` is expected to fail, and `a_writer_gets_back_what_survived_only_in_its_letter` shows the repair.
