# fleet-numbers-lose-digits

**Found by** the search for other cases of [numbers that change in plans](numbers-in-args-are-changed.md).

**How it showed.** `version = 1.10` was read as `1.1`, so raising 1.1 to 1.10 raised nothing. A value in `environment` lost its
digits likewise, and a scenario's `each = { i = [1.10] }` named its data `1.1` where a plan names it `1.10`.

**Cause.** serde gives a number's value, and `Word` printed that anew.

**Fix.** A scenario's lists keep their digits. `init` and a scenario refuse such a number in a fleet file, with its line and
both ways to write it (`parse_new_fleet`).

**Options that lost, and where else I looked.** A node reads its signed file at each start. A new reading would change a
version under open plans, and a refusal would keep the node from starting. So nodes read as before, which also holds for an
unsigned file that is put in place by hand.

**Test.** `a_number_that_nodes_would_read_with_other_digits_is_not_signed` in `crates/deploy/tests/init.rs`, and
`a_number_in_a_scenario_s_list_keeps_its_digits` in `crates/formats/tests/formats.rs`.

**Cost.** Such a fleet file needs quotes before it is signed again.
