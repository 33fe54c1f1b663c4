# final-event-for-unreadable-twin

**Found by** a tester that is a model (record), on real nodes at a728b13.

**How it showed.** The feed gave `delivered` and `final` for a result, and a read of its name answered `not_here`, because another plan had accepted that name too.

**Cause.** A result was announced by its own task alone, and read by all the tasks that make its name.

**Fix.** Both events wait until a read would give the result, or would say that it is flagged.

**Elsewhere.** `delivered` also came for a duplicate run of a task that was accepted with another, which a read refuses until they are compared. Another tester that is a model saw one such event, without
twins. It waits by the same rule now, but that alarm was not reproduced.

**Test.** `a_result_is_announced_only_once_its_name_can_be_read` in crates/core/tests/nodes/names/verdicts.rs.

**Cost.** A team that has heard of another plan's acceptance, and has neither its bytes nor a comparison, gets no event for its own until it does.
