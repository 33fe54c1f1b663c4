# skip-overtakes-pin, and cancel-waits-behind-seals

**Found by** a tester that is a model, on real nodes, in a trial of the first fix for [pins-delay-token-agreement](pins-delay-token-agreement.md), which caused both.

**How it showed.** A task held released data back. A cut-off rover pinned the data, and then gave a seal that skipped the task. A contact of 8 s brought only the skip, and both landers deleted the data.
And a cancel took 85 s to cross, behind 2.6 MB of seals.

**Cause.** Tokens went ahead of pins unless they had a cancel. But a skip, an acceptance and a retirement let data go as well. A batch with a cancel was sorted behind all other shards, and not just behind pins.

**Wrong guess.** That the facts which let data go can be listed. The list had been short three times before.

**Fix.** The facts that hold data back are listed instead: plans, pins and retries. A contact carries those first, and no push leaves before them. Nothing asks any more whether a shard has a cancel.

**Tests.** `nothing_that_lets_data_go_gets_ahead_of_an_earlier_pin` and `a_cancel_waits_for_no_seal` in crates/core/tests/nodes/pins.rs failed before.

**Cost.** A change in the first round trip of a contact is pushed at its end. All tokens wait behind new pins.
