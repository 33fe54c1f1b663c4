# Passes of under about 16 kB carry almost nothing

A tester that is a model found it on real nodes, with [this script](../../tests/bugs/short-pass-carries-no-letter/README). In 25 passes of 11 kB each, neither a frame of 40 kB nor a later plan arrived.

**Cause.** A letter was filled to at least 16 kB, so the end of each pass cut it. Datagrams and radios also asked for the next letter when the last had only begun to leave.

**Fix.** On a slow link a letter has at most half of what is left of the pass, and a consignment that would not fit goes as leaves, once. Carriers ask for the next letter three seconds before the last has left.

**Test.** `passes_of_eleven_kilobytes_bring_a_large_item_or_many_small_ones`, which failed before.

**Cost and limits.** Short letters spend more on envelopes and parity. Leaves and pieces still have 4 kB, so a pass of under about 10 kB carries only small news.
`so_do_passes_of_four_kilobytes` is expected to fail. Passes of 7 kB did bring an item of 40 kB in the simulator.
