# Adding keys to plans

A plan's id is the hash of its positional encoding. Tasks need new keys (cores, memory, nodes), and
one more field in `BlockDef` would have changed every id and made every stored plan unreadable. A
resubmitted file would then no longer be recognised as the plan that the fleet already runs.

| option | why not, or why |
| --- | --- |
| A second version of `BlockDef`, with a migration | Each new key needs another struct, and the id of a plan must still come from the oldest version that can hold it. |
| A self-describing encoding for everything | It changes every id once, and a plan of 200,000 rows pays for its field names. |
| Widening the last `bool` of a block into an enum | The bytes stay alike, but it needs a hand-written codec on the hot path of rows, and has no place for a key of the whole plan. |
| **A tail of enum variants after the fixed fields** | A plan without later keys has no tail, so its bytes and id are as before. A key is one appended variant. |

Keys are a sorted set, so their order in a file cannot change the id. The old decoder refused bytes
after the end, so no stored plan can be misread as having a tail.

`crates/formats/tests/stored_plans.rs` pins the ids and the stored bytes that 3942560 gave to a plan
of templates and to a table.
