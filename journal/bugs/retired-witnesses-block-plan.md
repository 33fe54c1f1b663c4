# A plan that named two retired witnesses was taken, and never accepted

A tester that is a model found it on real nodes.

**How it showed.** Two rovers were lost and retired. A file that still named both among four `witnesses` was taken with no warning.
Its result was never accepted, and the plan that `redo` made was stuck in the same way.

**Cause.** A first term needs three of four. Only the standing panel was tested for that, and `redo` copied the named witnesses.

**Fix.** One test, `can_open_term`, for named and default witnesses alike. A plan that fails it is refused, with a `witnesses` line
that works. Witnesses that opened a term before the losses pass. `redo` keeps the old plan's witnesses if they pass, and otherwise
takes the fleet's, or else those that the node advises.

**The option that lost.** Replacing the retired ones in silence, as the standing panel did, makes the id depend on which
retirements a node has heard of, which is [K10](k10-one-file-two-plans.md).

**Tests.** `witnesses_that_can_never_open_a_term_are_refused_with_a_line_that_works` in `sim/tests/sim/first_witnesses.rs` failed
before. `witnesses_that_have_opened_a_term_outlast_the_retirement_of_two` guards against refusing too much. For `redo`, only the
choice of witnesses is tested, and not the request.

**Cost.** If two of the fleet's first four are retired before they ever opened a term, every plan must name its witnesses. A rover
of a large fleet does not know far witnesses' terms, so it refuses a plan once two of them are retired, where a lander takes it.
