//! Telling which links are [steady](crate::ledger::steadiness), and which of those have broken.

use super::TransportMut;
use crate::figures::{Figure, Figures};
use crate::ids::NodeId;
use crate::time::{MINUTE, Millis};

/// A link is steady once it has been up for this long, and for this many times its longest gap.
const LEAST_AGE: Millis = 30 * MINUTE;
const GAPS: u64 = 32;
/// A link that breaks within this time of its forecast end has ended as foreseen.
const FORESEEN: Millis = 5 * MINUTE;
/// Links that break within this time have a common cause.
const TOGETHER: Millis = 5 * MINUTE;

impl TransportMut<'_> {
    /// Call when a session of this age has ended.
    pub(super) fn note_break(&mut self, peer: NodeId, age: Millis) {
        let (cx, contacts) = (&*self.cx, &mut self.neighbours.contacts);
        let is_surprise = self.plans.open().next().is_some()
            && cx.ledger.steady_peers(peer).any(|it| it == cx.me)
            && contacts.links.likely_left(peer, age, cx.mission_time()) > FORESEEN;
        contacts.meetings.entry(peer).or_default().word_of_loss =
            cx.ledger.word_of_loss(peer).filter(|_| is_surprise);
        // A node that loses most of its links at once is in a storm, or is itself cut off.
        let peers = &self.neighbours.peers;
        let broken = contacts.meetings.iter_mut().filter(|(node, meetings)| {
            !peers.contains_key(node) && meetings.parted.is_some_and(|at| cx.now - at < TOGETHER)
        });
        let broken = Vec::from_iter(broken);
        if broken.len() > peers.len() {
            for (_, meetings) in broken {
                meetings.word_of_loss = None;
            }
        }
        self.tell_steadiness();
    }

    /// Only claims need this. So with no plan open it waits for the next profile, unless a loss is to be taken back.
    pub fn tell_steadiness(&mut self) {
        if self.plans.open().next().is_none()
            && self.cx.ledger.lost_peers(self.cx.me).next().is_none()
        {
            return;
        }
        let Some(told) = self.cx.ledger.profile(self.cx.me) else { return };
        let (told, now) = (&told.value.figures, self.with_steadiness(Figures::default()));
        if [Figure::SteadyPeer, Figure::LostPeer].iter().any(|&it| told.all(it).ne(now.all(it))) {
            self.publish_profile(true);
        }
    }

    pub(super) fn with_steadiness(&self, figures: Figures) -> Figures {
        let (contacts, now) = (&self.neighbours.contacts, self.cx.now);
        let least_age = |node| contacts.longest_gap(node, now).saturating_mul(GAPS).max(LEAST_AGE);
        let peers = self.neighbours.peers.iter();
        let steady = peers.filter(|&(&node, peer)| now - peer.since >= least_age(node));
        let mut steady = Vec::from_iter(steady.map(|(node, _)| u64::from(node.0)));
        // A rover that has parked beside another for a while is no more likely to stay for that.
        if 2 * steady.len() <= contacts.neighbours().len() {
            steady.clear();
        }
        let lost = contacts.meetings.iter().filter_map(|(&node, meetings)| {
            meetings.word_of_loss.filter(|&it| Some(it) == self.cx.ledger.word_of_loss(node))
        });
        figures.with_all(Figure::SteadyPeer, steady).with_all(Figure::LostPeer, lost)
    }
}
