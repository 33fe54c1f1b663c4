# No team mate could get a repeated put

A tester that is a model found it on real nodes of 0.7.0, with [a script](../../tests/bugs/repeated-put-hidden-from-team/README). In a cut, `get` on the mate exited 3, and a task there waited for its input.

**Cause.** A standby is an open pack, which no peer is offered, and a request closed every open pack but those.

**Fix.** A standby closes once another node asks for one of its names, unless a keeper is in session.

**Test.** `a_team_mate_can_fetch_a_repeat_in_a_cut` in crates/core/tests/nodes/puts/standbys.rs, which failed before.

**Cost.** It then travels as a second copy. A repeat that nobody asks for still reads `local` until a keeper answers, since closing them all would send a whole folder again in every cut.
