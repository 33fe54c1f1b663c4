# A put was refused beside stowed cache

Found by a tester, a model that attacked custody.

**How it showed.** A lander of 100 MB with 80 MB of stowed cache refused a put of 30 MB.

**Cause.** The node would have woken and evicted that cache, but the API first held the size against a figure that counts stowed packs as stuck.

**Fix.** `room_to_put` is told the size, and adds up spare stowed packs until they suffice. A running count, as the tester suggested, needs every spare manifest to be read at each start, and whenever a keeper
goes or returns.

**Cost.** Such a put reads those manifests twice. The refusal of a put that is larger than all stowed and free room together names that sum, which can be more than could be freed. The room that a
lander tells its peers of is unchanged, so a single pack of over about a thirteenth of its disk is still not offered while it is full of stowed cache.

**Test.** `keeping::stowed_cache_is_room_for_a_put`.
