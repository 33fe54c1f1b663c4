# A kill lost all of a pack's spooled pieces

**Found by** a tester that is a model, as a lead: 60 MB were sent again by letter. No data was lost.

**Cause.** A piece that a kill had cut short did not end on a grain, and a start then deleted the pack's other pieces too.
Pieces that were set apart to be joined had a name that a start took for litter, and what had moved into the store was not recorded.

**Fix.** A start keeps the whole grains of each piece, and takes back the folders that were set apart. Joining records its progress after each 4 MB, and a start counts that as spooled.

**Tests.** [The script](../../tests/bugs/kill-loses-spooled-pieces/README), and `so_do_those_that_were_yet_to_be_read` in crates/mail/tests/mail/spool.rs.

The script's 120 MB took 274 and 156 MB of letters before, and take 122 MB.

**Wrong guess.** Noting the progress was not enough, since no commit came in the moment that joining takes. Each step now waits for one.

**What is left.** A kill between the reading of the last piece and the next commit still has the pack sent again. So does a piece that a power cut has garbled.
