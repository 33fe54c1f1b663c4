# A restart sent repeated puts again

A tester that is a model found it on real nodes of 0.7.0, with [a script](../../tests/bugs/restart-sends-repeated-put-again/README). Each lander then stored each frame twice.

**Cause.** No record said that an open pack was a standby, so a start closed it like any other.

**Fix.** `Record::Standby` names its first pack. A start gives it a new id, as an old disk requires, and leaves it open. If damage has taken the renewal, it is closed as before.

**Test.** `a_repeat_sends_no_second_copy_however_often_its_node_restarts` in crates/core/tests/nodes/puts/standbys.rs, which failed before.

**Cost.** A new record in disk format 1.9. Each start writes a standby's items again.
