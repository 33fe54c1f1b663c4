//! Model checks of the rules that carry the promises.
//!
//! Each model supplies the world (faults, delays and who acts next) and calls the ledger's own
//! functions for every decision. A `Flaw` weakens one rule on the model's side, and its test shows
//! that the check then fails. `CORVID_DEEP=1` raises the bounds; use it with `--release`.

mod copies;
mod explore;
mod leases;
mod sweeps;
mod terms;

use corvid_core::ids::{NodeId, StartId};

fn node(index: usize) -> NodeId {
    NodeId(index as u16)
}

fn start(index: usize, life: u8) -> StartId {
    StartId { node: node(index), nonce: [life; 6] }
}
