# rekey-leaves-mismatched-pair

**Found by** a tester that is a model, as a lead from reading `Credentials::save`. I reproduced it by making one write fail.

**How it showed.** An interrupted `init --rekey` left the new certificate beside the old key. A plain `init` then reported
success and mended nothing. An earlier interruption left a node with a key that the signed file revokes.

**Cause.** "A folder that has a key is complete" held only for the first save. And only the option, not the state of the
folder, led to a new key.

**Fix.** `save` removes the old key first. `init` replaces every key that is missing or revoked, and `--rekey` needs only the
old certificate.

**Options that lost, and where else I looked.** One file for both would change the layout that operators copy. The
authority's pair is never replaced. The lead that `init` overwrites each node's `revoked.txt` was
[already fixed](local-bar-retires-everywhere.md), and `a_bar_in_one_node_s_folder_stays_there` shows it.

**Test.** In `crates/deploy/tests/init.rs`: `any_later_run_completes_an_interrupted_rekey`,
`a_revoked_key_that_a_rekey_did_not_reach_is_replaced`.

**Cost.** A fingerprint that is added by hand to the deployment's `revoked.txt` now also gives that node's folder a new key.
