# `--rekey` revoked the wrong key

**Found by.** A tester that is a model, on the real programs.

**How it showed.** The operator kept no `node.key` of a rover. A plain `init` issued a new pair, and a later `--rekey`
revoked only that one. The leaked key went on linking.

**Cause.** `--rekey` knew only the certificate that was in the node's folder at the time.

**Fix.** `deployment.toml` records each certificate before it is written to a folder, and each that a run finds in
one. `--rekey` revokes them all. If a node from 0.3.0 has no certificate in its folder, that is recorded, and
`--rekey` refuses until its `node.pem` is back.

**Options that lost, and where else I looked.** Recording only what is replaced would miss a folder that was moved out
whole. A certificate that 0.3.0's `init` overwrote has left no trace. Copying the node's own `node.pem` into its
folder before `--rekey` revokes it too.

**Test.** `a_rekey_revokes_every_certificate_that_the_node_was_given` and
`a_rekey_is_refused_until_a_certificate_that_was_never_recorded_is_back` in `deploy/tests/init.rs`.

**Cost.** `deployment.toml` has a new table, which the `init` of 0.3.0 refuses.
