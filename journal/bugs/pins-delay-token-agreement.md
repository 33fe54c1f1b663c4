# pins-delay-token-agreement, pins-delay-agreement and wide-release-delays-agreement

[Sweeps](../decisions/sweeps.md) have since closed this.

**Found by** two testers that are models, on real nodes in real time. The fix for [cancel-overtakes-plan](cancel-overtakes-plan.md) caused the first two. **They are open.**

**How it showed.** Two rovers met at 250 kbit/s. One had a cancel and 180,000 pins that the other had not heard of. The cancel took 75 s, against promise 5's 60.
A release that spells out 200,000 names, given during a contact, held up a cancel just as long, as it did in 0.3.0.

**Cause.** All pins went ahead of all tokens, at 13 bytes each. And what is given during a contact joins one ordered stream at once.

**What I tried, and undid.** Tokens went ahead of pins, and only a batch with a cancel followed them. The next tester [lost pinned data](skip-overtakes-pin.md) with one pin and a skip.

Any token can let released data go, so none may arrive before an earlier pin. With over 140,000 such pins, that and promise 5 conflict, and keeping data comes first.

**Options that lost.**
- Sending only the pins that are dated before the cancel. A pin's revision can be ahead of its date, and a wrong guess deletes data.
- Sending tokens at once, and a second fact last that alone lets data go. That would meet both rules. But it needs a date on every skip and acceptance, which breaks up the lots,
  and a node that is lost between the two facts holds the data for good. It was not built.
- Pulling wide releases as a plan's parts are. That was not built either.

**Test.** `known_issues::an_order_crosses_in_the_first_contact_however_many_pins_there_are` in crates/core/tests/nodes/pins.rs.
