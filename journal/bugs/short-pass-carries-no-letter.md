# Passes of under about 16 kB carry almost nothing

A tester that is a model found it on real nodes, with [this script](../../tests/bugs/short-pass-carries-no-letter/README). In 25 passes of 11 kB each, neither a frame of 40 kB nor a later plan arrived.

**Cause.** A letter was filled to at least 16 kB, so the end of each pass cut it. Datagrams and radios also asked for the next letter when the last had only begun to leave.

**Fix.** On a slow link a letter has at most half of what is left of the pass, and a consignment that would not fit goes as leaves, once. Carriers ask for the next letter three seconds before the last has left.

**Test.** `passes_of_eleven_kilobytes_bring_a_large_item_or_many_small_ones`, which failed before.

**Second fix.** Leaves and pieces still had 4 kB, so a pass of 4 kB carried no data. Leaves are now cut to half of the pass's first letter, down to 500 bytes, and packs at multiples of 512 bytes.
That was not enough, since a pass that no forecast tells of was taken to last 90 s. It is now taken to be like the last.
`so_do_passes_of_four_kilobytes` was expected to fail before.

**Cost and limits.** Short letters spend more on envelopes and parity, and each piece takes a whole block of the spool's disk. Leaves that were cut for a long pass stay long.
