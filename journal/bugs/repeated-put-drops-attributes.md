# repeated-put-drops-attributes

**Found by** a tester that is a model, on a build that was not kept. A test on a real node showed it here too.

**How it showed.** The same bytes were put again with `-a site=crater`. The put exited 0, and `ls -a site=crater` did not find them.

**Cause.** A repeat is discarded, or [stored with the first put's attributes](put-after-unheard-release.md).

**Fix.** It is refused with `name_taken` unless a copy on the node has every attribute that it gives. A repeat with the same attributes, or with none, is as safe as before.

**The option that lost.** Storing a second copy with the new attributes. Copies of one name stand in for each other, so either could be the one that is kept.

**Test.** `a_repeated_put_is_refused_if_its_attributes_would_be_dropped` in crates/corvid/tests/planner/data.rs failed before.

**Cost.** A script that puts the time of each try into an attribute now gets exit code 2 from a repeat.
