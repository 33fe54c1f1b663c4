# Earth counted third copies as missing

A tester that is a model found it on real nodes of 0.7.0, with [a script](../../tests/bugs/earth-counts-third-copies-as-missing/README). With Earth first in the fleet file, every node said for good that its data had no third copy.

**Cause.** The keeper with the lesser number counted, and letters carried no word of third copies.

**Fix.** A lander counts before an archive, and bulletins carry [the holder's word](../decisions/a-holders-own-word.md). Only the keeper that counts gives a warning.

**Test.** `archives_that_have_only_letters_do_not_count_third_copies_as_missing` in crates/sim/tests/sim/third_copies/words.rs, which failed before.

**Cost.** At most a 128th of a link of letters. Word that would take over a quarter of a letter is left out, and two archives then count too much.
