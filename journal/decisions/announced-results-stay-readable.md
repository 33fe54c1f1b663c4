# What was announced stays readable

**The problem.** Two faults had one cause. A rover [announced its run, and then heard](../bugs/delivered-result-unreadable-after-duplicate.md) that another was accepted. Or a home announced a final result, and then heard that a second plan had accepted
one under the same name. Either way a read by name gave `not_here` until the two were compared, though the API promises ten minutes.

| Option | Why not, or why |
| --- | --- |
| Hold `final` until every other plan that makes the name has decided | The other plan may be unknown, or never decide |
| Put a hash in every acceptance | Lots could no longer share a cell |
| Always serve an uncompared run as provisional | A script that waits for the task and then gets it could read bytes that lost, hours later |
| **Serve it for ten minutes after its event, and otherwise only if asked** | News that says nothing against a result takes back no promise |

A run that is refused or flagged is still withheld at once. `get --provisional` reads an uncompared run at any time, which is what a cut-off team needs.

**Cost.** For those ten minutes, a reader on a `deliver` node can get a run that proves to differ from the accepted one. It is marked provisional, as it was when it was announced.
