# `--json` printed two values, half a value or none

**Found by.** A tester that is a model, on real nodes.

**How it showed.** `get --prefix` printed a report and then an error, a bad option printed nothing, and a
listing whose node died was left unclosed.

**Cause.** Each printed before it knew how it would end, and clap exits by itself.

**Fix.** `get` decides first. A listing in JSON is printed only once it is whole. `main` prints clap's errors as
JSON too. The errors of `check` gain `code`, `exit` and `message`.

**Options that lost, and where else I looked.** Closing the list and adding an `error` key would let `jq
.answer` pass part of a listing for all of it.

**Test.** The tables in `corvid/tests/planner/scripts.rs` parse each command's output, and
`a_node_that_dies_amid_a_listing_or_a_folder_gives_one_error` cuts a listing.

**Cost.** A JSON listing takes up to 64 MiB of memory, and a temporary file beyond that.
