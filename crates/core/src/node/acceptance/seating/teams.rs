//! How the seats are shared in a team of which only two or three rovers are together.
//!
//! With one seat each, a restart among those would stop them until others come. Uneven seats leave
//! the votes with the team, and the term still bears a destroyed member and restarts of all the rest.

use std::collections::BTreeMap;
use std::iter::repeat_n;

use super::{Attendance, Choosing, LEAST_MEMBERS, Sighting};
use crate::ids::{NodeId, StartId};
use crate::ledger::terms::Terms;
use crate::time::{MINUTE, Millis};

/// A mate is left behind after this silence, if two others have been linked throughout. News by way
/// of another mate can take half as long.
const CONVOY_GAP: Millis = 10 * MINUTE;

pub(super) fn left_behind(mates: &[NodeId], nodes: &BTreeMap<NodeId, Sighting>) -> Vec<NodeId> {
    let mates = || mates.iter().filter_map(|&node| Some((node, nodes.get(&node)?)));
    let is_convoy = mates().filter(|(_, seen)| seen.linked_for >= CONVOY_GAP).count() >= 2;
    mates().filter(|(_, seen)| is_convoy && seen.silence >= CONVOY_GAP).map(|it| it.0).collect()
}

impl Attendance {
    /// `None` if the members should have the usual seats.
    pub(super) fn seats_of_few(
        &self,
        members: &[StartId],
        terms: &Terms,
        choosing: &Choosing,
    ) -> Option<Vec<StartId>> {
        let circle = choosing.circle?;
        let together = self.together(&circle.mates, terms, choosing.term_age);
        let (few, rest): (Vec<StartId>, Vec<StartId>) =
            members.iter().partition(|it| together.contains(&it.node));
        let each = |starts: &[StartId], seats| {
            Vec::from_iter(starts.iter().flat_map(|&start| repeat_n(start, seats)))
        };
        match few.len() {
            // Any two of them have half, and so meet every majority. One other makes it a majority.
            3 if members.len() > LEAST_MEMBERS => Some([each(&few, rest.len()), rest].concat()),
            // The two have half, so a mate that is back can join them whatever its disk holds. Either
            // has a majority with both outsiders.
            2 => {
                let mut outsiders = rest.into_iter().filter(|it| !circle.mates.contains(&it.node));
                let away = circle.awaited.iter().filter(|node| !together.contains(node));
                let away = away.filter_map(|node| self.nodes.get(node));
                let latest = away.filter(|it| it.start.is_some()).min_by_key(|it| it.silence)?;
                let others = [latest.start?, outsiders.next()?, outsiders.next()?];
                Some([each(&few, 3), each(&others, 2)].concat())
            }
            _ => None,
        }
    }

    fn together(&self, mates: &[NodeId], terms: &Terms, term_age: Millis) -> Vec<NodeId> {
        let mates = || mates.iter().filter_map(|&node| Some((node, self.nodes.get(&node)?)));
        let seats = |node| {
            let seats = terms.highest().into_iter().flat_map(|term| &term.seats);
            seats.filter(|seat| seat.node == node).count()
        };
        // The home may have more than any other.
        let mut counts = Vec::from_iter(mates().map(|(node, _)| seats(node)));
        counts.sort_unstable();
        let full = counts.into_iter().nth_back(1).unwrap_or(0);
        let is_together = |&(node, seen): &(NodeId, &Sighting)| {
            // One that was left behind stays so until it is heard of, whatever becomes of the links.
            let is_back = seen.is_linked || seen.silence < term_age;
            self.is_present(seen)
                && !self.behind.contains(&node)
                && (seats(node) >= full || is_back)
        };
        mates().filter(is_together).map(|(node, _)| node).collect()
    }
}
