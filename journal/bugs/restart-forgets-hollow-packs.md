# A restart soon after a restore forgot the copy's hollow packs

A model read this in the code, and a test of the store showed it. It was not seen on real nodes.

**Cause.** The first commit of any bytes ended a store's being a copy, even if its flawed packs were still there. The next start read nothing, so they counted until the scrub.

**Fix.** A store stays a copy until commits have dropped every flawed pack.

**Test.** `a_copy_is_read_at_each_start_until_all_its_flawed_packs_are_gone` failed before.

**Cost.** While a node keeps such a pack, each start reads the whole store. So does one more start if the pack was mended in place.
