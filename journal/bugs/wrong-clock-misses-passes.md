# A wrong wall clock sends datagrams while nobody listens

**Open.** A developer that is a model [read it](../decisions/letters-carriers.md#left-open) in the code. It was not shown on real nodes.

**Cause.** Carriers look up the node's mission time in the forecast. Neighbours correct that time, and a node that hears nobody has only its wall clock.
It cannot tell a clock that is three hours ahead from a stop of three hours. It could send outside its passes once those go unanswered, which was not tried.

**Workaround.** Give the peer a `rate`, which keeps its route open.

**Test.** `a_node_that_hears_nobody_keeps_the_time_of_its_passes` is expected to fail. It checks the time that carriers are given, and sends no datagram.
