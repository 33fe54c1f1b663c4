# pins-delay-token-agreement, pins-delay-agreement and wide-release-delays-agreement

**Found by** two testers that are models, on real nodes in real time. The fix for [cancel-overtakes-plan](cancel-overtakes-plan.md) caused the first two. **They are lessened, and still open.**

**How it showed.** Two rovers met at 250 kbit/s. One had a cancel and 180,000 pins that the other had not heard of. The cancel took 75 s, against promise 5's 60.
A release that spells out 200,000 names, given during a contact, held up a cancel just as long, as it did in 0.3.0.

**Cause.** All pins went ahead of all tokens, at 13 bytes each. And what is given during a contact joins one ordered stream at once.

**Fix.** Tokens go ahead of pins again. Only a batch that has a cancel follows them.

**What is left.** A cancel lets released data go, so it must not arrive before an earlier pin. With over 140,000 such pins, that and promise 5 conflict, and keeping data comes first.
Tokens that are queued behind such a cancel, or behind an order for so many names, wait too.

**Options that lost.**
- Sending only the pins that are dated before the cancel. A pin's revision can be ahead of its date, and a wrong guess deletes data.
- Sending the cancel at once, and a second fact last that alone lets data go. That would meet both rules. But it needs a new shard and a default for older cancels,
  and a node that is lost between the two facts holds the data for good. It was not built.
- Pulling wide releases as a plan's parts are. That was not built either.

**Tests.** `tokens_with_no_cancel_go_ahead_of_pins` in crates/core/tests/nodes/pins.rs failed before. `known_issues::a_cancel_crosses_in_the_first_contact_however_many_pins_there_are` shows what is left.

**Cost.** None is known.
