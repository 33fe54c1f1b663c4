# A pinned last copy was evicted

Found by a tester, a model that attacked custody.

**How it showed.** A dataset was pinned on a cut-off rover, and released on the landers, which deleted it. After the cut the rover kept its copy, called it saved, and
later evicted it on the two tokens that a released pack keeps.

**Cause.** The mark on a released pack overrides all else, so the pack is never sent or kept again. The pin only delayed its deletion.

**Fix.** A node that holds a marked pack with an item that is pinned anywhere gives its bytes a new id (`reissue`, which a start already did for open packs). The new pack
drains like any other. That is a rename, so it needs no room. Until then a marked pack that is pinned here is not evicted.

My first version acted five seconds after the mark came. But a rover that returns may hear the mark before the `unpin` that allowed it, and would revive the data.
It now holds the pack until its sessions are level.

**Options that lost.** Copying out only the pinned item needs room and a new request to the driver. Releasing the new pack again at once would keep the planner's order alive, but new keepers
could hear of that before the pin.

**Cost.** The whole pack lives on, and must be released again. Several holders each make a pack. A rover that fills up in the very cut in which the pin was given still evicts on the old
acknowledgments: it cannot know, and raw data goes before pins.

**Test.** `keeping::a_pin_that_the_keepers_hear_of_too_late_gets_keepers_again`, with the pin on the holder and on another node.
