# `heard` left out the time for which all were off

**Found by** a tester that is a model, with [a script](../../tests/bugs/heard-leaves-out-time-off/README).

**How it showed.** Every node that knew a dead rover was off for 40 hours. `nodes` and the metric then said that it was heard 18 minutes ago.

**Cause.** A clock's age counts a stop only as far as another node's clock has timed it.

**Fix.** A start's generation is the minute at which it began, so with a reading it dates the news. That is stored and passed on already, and so holds over any number of stops.
`heard` uses that date for a start that was on this node's disk and that it has not met since. The node's profile, whose time neighbours have corrected, shows up a wall clock that was behind.

**Test.** `news_ages_while_all_that_have_it_are_off_time_and_again`.

**Cost.** A node whose own wall clock has jumped ahead overstates these ages until it meets another. One that is behind by under 4 hours can seem that much longer unheard.

**What lost.** Letting two wall clocks prove a stop would also age the silences on which takeovers and repairs rest, so a fleet that wakes would begin by giving up on its members. Only answers and metrics change. The age of the profile alone is up to 3 hours too great after each restart.
