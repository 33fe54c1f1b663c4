# Bursts of loss stopped long letters

It was found by reading, and shown only in the simulator: 320 kB of state did not cross in 12 hours.

**Cause.** Parity follows the forecast or the `loss` setting, so datagrams that are lost in bursts can spoil every long letter while short ones arrive.
The writer then repeated the same contents in letters of the same length.

**Fix.** A report names the last letters that were read. Once three are lost that are over twice as long as any that arrived, the writer makes them a quarter as long, down to 5 kB.
Every six hours it tries twice the length. Loss that strikes all lengths alike shortens nothing for long, since a length that has arrived is always allowed.

**Test.** `a_route_that_loses_every_long_letter_carries_long_news_in_short_ones` was expected to fail before.

**Cost and limits.** A few bytes in each bulletin. A restart forgets the length, and a one-way route never learns it. If a few long letters get through, the others stay as long.
