# An upgrade during a cut undid a cancel and an unpin

A tester that is a model found it on real nodes.

**How it showed.** A rover missed an unpin and a cancel under 0.4.0. After the upgrade it brought the pin back, and the task ran.

**Cause.** The [migration](../decisions/one-migration.md) dropped unpins, and let no cancel undo a retry, on purpose.

**Fix.** The orders that 0.4.0 took keep the order that it gave them. For cancels, see [the other bug](upgrade-undoes-heard-cancel.md). An unpin that had taken a pin's place becomes a page of its own, which ends the pins of 0.4.0 with earlier dates. It ends no pin of a later release.

**Test.** `a_dated_unpin_that_had_ended_a_pin_keeps_its_rank_among_dated_pins` in crates/core/tests/nodes/pins.rs failed before the fix. So did the divided fleet in crates/corvid/tests/format.rs, which used to expect the pin back.

**Cost.** A pin or retry that a cut-off node took under 0.4.0 loses to an unpin or cancel with a later date, also if its clock was slow. It would have lost without the upgrade too. Unpins that 0.5.0 has already dropped cannot be brought back.
Such a store is the same as one that never had the unpin, where the pin must hold. `so_does_one_that_an_earlier_upgrade_has_dropped` is expected to fail.
