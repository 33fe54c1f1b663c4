# A repeat that was made again lost its editions

**Found by** a tester that is a model, on real nodes. After a redo, `get --best` gave an edition with 1 of 10 inputs in place of one with 9. [Its report](../../tests/bugs/remade-repeat-hides-its-edition/README) has the details.

**Cause.** An edition names the round that it was made from, and only those of the present round were looked for. So its time also seemed to be due again.

**Fix.** The series of editions covers all rounds, and each is counted against its own. See [what a round keeps](../decisions/rounds-are-one-class.md#what-a-round-keeps).

**Tests.** The script, the model planners' stories in crates/wishes/src/redos.rs, and `an_edition_stays_the_fullest_until_one_has_the_redo` in crates/core/tests/nodes/standing/renewals/latest/kept.rs.
