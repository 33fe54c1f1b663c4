# Alarms of the history check (K27)

These were only read against [history-check.md](../decisions/history-check.md) and the code. None was run again, and there is no new test.

| Alarm | What is known |
| --- | --- |
| A put refused beside a spare copy | The recorded ones were on rovers, which stow nothing, so [put-refused-beside-stowed-cache](put-refused-beside-stowed-cache.md) does not explain them. Most were larger than all that could be freed. The rest came once a cut had lasted the `silence`, when the node of that time deleted nothing. A lone rover now does, and [so does a team](cut-off-team-cannot-evict.md) |
| `retired` for 4,463 items | Probably polls that the check dropped. Its record is gone |
| Two heirs of one plan | A turn was too short, and has lasted 3 minutes since 5969a99. No promise rests on there being one home |
| A dropped pin, seed 7117 | The disk was full, and `nodes` left the records out of its use (K22) |
