//! What a rover leaves undone in a long cut, so that its results take no room from raw data.

use corvid_ledger::fleet::Role;
use corvid_ledger::policy::{Urgency, View, may_be_put_off};
use corvid_ledger::time::SOL;

/// A cut that has outlasted the `silence` may last this long, as a storm does.
const STORM: u64 = 7 * SOL;

/// Whether this work waits for the end of a cut that the rover's disk may not outlast. Its results
/// could neither go home nor be deleted, and unlike raw data they can be made later.
pub fn waits_out_cut(view: &View<'_>, urgency: Urgency) -> bool {
    let fleet = view.fleet;
    if !may_be_put_off(fleet, view.now, urgency, false)
        || view.silence(urgency.home) <= fleet.silence
    {
        return false;
    }
    let ways_out = fleet.ids().filter(|&node| fleet.role(node) > Role::Rover);
    let cut = ways_out.map(|node| view.silence(node)).min().unwrap_or(0);
    let left = STORM.saturating_sub(cut).max(fleet.silence);
    let to_come = fleet.node(view.me).produces_bytes as f64 * left as f64 / SOL as f64;
    cut > fleet.silence && (view.load.raw_room_bytes as f64) < to_come
}
