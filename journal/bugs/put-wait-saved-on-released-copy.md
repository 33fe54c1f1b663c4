# `put --wait` said "saved" of a released copy

Found by a tester, a model that attacked custody.

**How it showed.** Released data was put again on a rover with no link. `put --wait` exited 0 at once, and `ls --unsaved` left it out.

**Cause.** A pack with two tokens counted as saved even if it was released, and the firmest copy spoke for the name.

**Fix.** `Context::is_saved` and `live_keepers` are the one rule: a released pack has no keepers. Of several raw copies, one that was put here and has yet to be saved speaks for the
name, then those that no release covers, and then the rest. The tester's fix, to leave out covered copies, is not enough where the node has not heard of the release.

**Cost.** Saved data that is put again reads `local` on that node until the new copy is saved.

**Test.** `keeping::data_that_is_put_again_is_not_saved_by_its_released_copies`.
