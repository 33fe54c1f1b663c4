# A team beside full landers reports a runway while a plan is ahead

**Open.** A model saw it in the simulator, as it restored [an eased check](four-eased-checks.md). It was not traced, and no fix has been tried.

Full landers are meant to put no work off. With a second plan that begins after 70 hours, the team reports a runway from round 43 on, which is its sign for putting work off.
Whether that plan then runs was not looked at.

`runway::known_issue_nor_do_they_if_a_plan_begins_late` shows it.
