# Data never left rovers whose wall clocks each restart set back

A model read it, and the simulator showed it. Three rovers in a chain restarted every 90 minutes, each time at the same reading of their wall clocks. After 18 hours their data had not reached the lander.

**Cause.** Some ways out open only to a pack that has waited for hours. A start measured that wait by its wall clock, before any neighbour could correct it.

**Fix.** The record holds the waits themselves. A start adds what its wall clock says has passed, and at least the last start's running time.

**Test.** `it_does_so_though_each_restart_sets_their_wall_clocks_back` failed before.

**Cost.** A new record replaces the old one, which is still read. A clock that jumps ahead still opens those ways early.
