//! What a calm must have done for acceptance, before the next loss.

use corvid_core::Node;
use corvid_core::ledger::terms::PanelId;

use crate::Simulation;

/// A term cannot do with fewer members, so a smaller fleet leaves a destroyed node its seat.
const LEAST_MEMBERS: usize = 4;

/// In every panel, all living nodes hold one open term. It seats no earlier start of theirs, and no
/// destroyed node that another could replace.
pub fn check_terms(world: &Simulation) -> Result<(), String> {
    let fleet = &world.scenario().fleet;
    let living = Vec::from_iter(fleet.ids().filter_map(|id| world.node(id)));
    // A relay can have no seat.
    let eligible = living.iter().filter(|node| !fleet.is_relay(node.start_id().node)).count();
    for (plan, header) in living.iter().flat_map(|node| node.inspect(0).headers()) {
        let terms_at = |node: &Node| node.ledger().terms(PanelId::of(&header.witnesses)).cloned();
        let terms = terms_at(living[0]);
        let open = terms.as_ref().filter(|it| it.proposed.is_empty()).and_then(|it| it.opened());
        let is_sound = open.is_some_and(|term| {
            term.seats.iter().all(|&seat| match world.node(seat.node) {
                Some(node) => node.start_id() == seat,
                None => eligible < LEAST_MEMBERS,
            })
        });
        // Two survivors of three may have to wait for an operator.
        let may_wait = eligible < 3 && living.len() < fleet.nodes.len();
        if !(is_sound && living.iter().all(|node| terms_at(node) == terms) || may_wait) {
            let live = terms.iter().flat_map(|terms| terms.live());
            let seats = live.map(|term| Vec::from_iter(term.seats.iter().map(|it| it.to_string())));
            let (seats, witnesses) = (Vec::from_iter(seats), &header.witnesses);
            let starts = Vec::from_iter(living.iter().map(|node| node.start_id().to_string()));
            let agree = living.iter().filter(|node| terms_at(node) == terms).count();
            return Err(format!(
                "after the calm, plan {plan} with witnesses {witnesses:?} has terms of {seats:?} \
                 on {agree} of the starts {starts:?}"
            ));
        }
    }
    Ok(())
}
