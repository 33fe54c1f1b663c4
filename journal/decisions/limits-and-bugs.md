# Which open rows are limits, and which are bugs

The README of 0.6.0 listed 33 losses and wrong answers. A reader could not tell those that no system avoids from those that nobody had fixed yet.
One model sorted them. A row became [a limit](../../docs/promises.md#what-no-system-can-avoid) only if a second model agreed with its argument.

The test: name two histories in which the node sees the same, and in which opposite acts are right. "A fix would be costly" does not pass.

| Row | First reader | Second reader |
| --- | --- | --- |
| A full keeper deletes what an unheard pin needs | Limit | Agreed, for a keeper with no room. One with room has no such choice, and waits. |
| One copy after a keeper's wipe, or after a letter from a lost disk | Limit | Agreed. Nothing is lost, and the brief lets a rover delete on two acknowledgments. |
| A pin that survives only in a letter | Limit | Agreed. Any finite wait fails for a later letter, and an endless one never frees room. |
| A wiped lander fills before its repair | Limit | Agreed, by the same argument. |
| A relay's reserve | No loss | Agreed that some reserve is needed. Its size is a choice, and the manual says so. |
| A short seal after a snapshot | Limit | Agreed without a count. With one, the node knows more, so `seal --count` was built. |
| An unpin that 0.5.0 dropped | Limit | Agreed. The fact is erased, and the error keeps data. |
| A large fleet runs cancelled tasks | No wrong answer | The bytes are right, but it is no limit: every cancel could go to every node. It stays a bug. |
| An outsider kills a step in both runs | No wrong answer | Not agreed. [The kernel can tell](the-kernel-reports-signals.md). It stays a bug on nodes that may not ask. |
| Rovers refuse raw data early | Bug | Agreed. The flow bound needs no refusal in those runs. |

The limits keep their expected-failure tests, which now show where each promise ends.
