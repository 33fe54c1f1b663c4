# put-deletes-last-copy-while-plan-arrives

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [last-copy-deleted-while-plan-arrives](last-copy-deleted-while-plan-arrives.md). The code before that fix lost the copy too.

**How it showed.** A full lander kept the last copy of a released frame while it pulled a plan's definition. One put deleted it, and the plan's task waited for good.

**Cause.** That fix filed such packs with the released results that only wait to be read, and those make way for raw data.

**Wrong guess.** That new raw data should always outrank released data. The manual says that a keeper deletes nothing meanwhile, and a refused put is seen and can be repeated.

**Fix.** The pack is simply kept.

**Test.** `a_put_does_not_take_the_room_of_that_copy` in crates/core/tests/nodes/pins.rs failed before.

**Cost.** A full keeper refuses raw data until the definition has come, which is for good if [it was lost in a wipe](wiped-homes-plan-blocks-all-releases.md) and nobody submits the file again.
