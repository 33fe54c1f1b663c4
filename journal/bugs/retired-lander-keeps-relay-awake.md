# A relay waited for a retired lander to take its packs

A model read it, and the simulator showed it. With one of two landers retired, the packs on the other and a relay never counted as drained, so the relay kept them all in memory. No copy was lost.

**Cause.** `is_drained` counted retired nodes among the places where a pack could rest.

**Fix.** It counts those that still serve.

**Test.** `packs_come_to_rest_on_a_relay_once_the_second_lander_is_retired` failed before.

`calls_on` also counts a retired archive. That only keeps a lander from taking a relay's token unasked, and the relay asks, as `must_move_on` leaves retired archives out.
