# The state machine is four crates

The core was one crate of 61,000 lines. A test that read `crate::` paths kept [its layers](layers-and-guards.md), and would have missed a climb by
`super::`. Every crate depended on all of it, so an edit in `node` rebuilt the store, the runner and the file readers, none of which uses a node.

A model's review proposed the split, and made it. It took one moved block, one moved test, and 43 items made `pub`.

| Crate | Lines | Crates that need nothing above it |
| --- | --: | --- |
| `plan` | 7,800 | `kinds` |
| `ledger` | 10,000 | `policy` |
| `protocol` | 8,100 | `store`, `runner`, `link`, `mail`, `formats`, `emulator` |
| `core` | 35,500 | `daemon`, `sim`, `audit` |

By the review's runs, `corvid sim --step-hash` was unchanged in four regimes. Cargo now keeps the layers, so the test is gone.

## Options

- **A crate for each of the node's six components.** They use each other in 25 of 30 directions, so this must wait until their three shared tables
  lie below them. Even then one crate is simpler, since [`access`](splitting-the-node.md) already has the compiler check who may change what.
- **No re-exports.** Each crate exports the modules of those below it, so `corvid_core::ledger` still works. Without that, nearly every file's imports
  would have changed in the same commit as its path, and git could not have carried unmerged trials across.
- **Calling `core` `node`.** That says better what is left in it. It changes the imports of about 380 files, so it is best done together with the
  node's own layers, when no other work is open.
