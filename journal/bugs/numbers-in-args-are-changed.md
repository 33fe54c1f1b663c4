# Numbers in a plan reached the program with other digits

**Found by.** A tester that is a model, on real nodes.

**How it showed.** A JSON plan said `--seed 12345678901234567891`, and the program was given
`1.2345678901234567e19`. Likewise `1.10` became `1.1`, in `args`, in lists of `each` and in JSON lists in CSV
cells.

**Cause.** serde gives a number's value, as `i64` or `f64`, and `Word` printed that anew.

**Fix.** `formats/src/numbers.rs` makes a string of each number that would not print back as written, before
serde sees it: in JSON's text, and in TOML's parsed tree. A number that does print back takes the old path, so
such plans keep their ids, and a list of `10.0, 20.0` is still refused as ambiguous.

**Options that lost, and where else I looked.** Refusing such numbers would refuse what Python's `json` writes,
such as `1e-05`. `RawValue` works only with JSON's deserializer, and the block type is shared with TOML. `1_000`
and `0x1f` stay 1000 and 31, which is what TOML says they are. The fleet file has the same flaw in `version =
1.10` and in `environment`. It is left: a node parses its signed fleet file at each start, so a new reading
would change a program's version under open plans, and a refusal would keep the node from starting. Quoting the
value avoids it, and [`init` now insists on that](fleet-numbers-lose-digits.md).

**Test.** `a_number_stands_for_its_own_text` in `formats/tests/as_written.rs`, for all three formats.

**Cost.** One more pass over a JSON plan's text. Stored plans keep their ids, but a file with such a number is
now another plan than it was.
