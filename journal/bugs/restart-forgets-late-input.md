# A restart forgets who needs a late input

**Found by** a tester that is a model, with [a script](../../tests/bugs/restart-forgets-late-input/README). It is open, and is what [a fix](late-input-waits-behind-absent-ones.md) leaves.

**How it showed.** Tables were put on landers while their reader was away, with 10,000 other inputs absent. The landers restarted. After an hour of contact, 3 of 10 tasks had run.

**Cause.** Who needs a pack is worked out as it arrives, and kept in memory.

**Not fixed.** No fix was tried. Going through the packs in memory after a start would pass the script, but miss those that are stowed. The lasting way is to go through the reader's unrun tasks in turns, and look their inputs up.

**Test.** The script, which is expected to fail.
