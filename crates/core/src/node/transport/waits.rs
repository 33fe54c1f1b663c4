//! Publishing and saving how long this node waits for each neighbour.

use super::TransportMut;
use crate::ids::NodeId;
use crate::io::Write;
use crate::record::{Gaps, Record};
use crate::time::{HOUR, MINUTE, Millis};

/// Only what is published outlasts a start. So after a restart that is done at each of these ages,
/// until the usual renewals begin.
const EARLY_PROFILES: [Millis; 5] = [5 * MINUTE, 15 * MINUTE, 30 * MINUTE, HOUR, 3 * HOUR / 2];

/// A link stands once it has been up for this long, which few passes are.
const STANDING_AGE: Millis = 30 * MINUTE;

impl TransportMut<'_> {
    pub(super) fn standing_peers(&self) -> impl Iterator<Item = u64> {
        let peers = self.neighbours.peers.iter();
        let standing = peers.filter(|(_, peer)| self.cx.now - peer.since >= STANDING_AGE);
        standing.map(|(node, _)| u64::from(node.0))
    }

    pub fn publish_waits_in_time(&mut self) {
        let contacts = &mut self.neighbours.contacts;
        let past = EARLY_PROFILES.partition_point(|&age| age <= self.cx.now);
        if std::mem::replace(&mut contacts.early_profiles, past) < past
            && contacts.earlier.is_some()
        {
            self.publish_profile(true);
            self.save_gaps();
        }
    }

    pub fn save_gaps(&mut self) {
        let contacts = &self.neighbours.contacts;
        let now = contacts.watch.read(self.cx.now);
        let gaps =
            contacts.neighbours().into_iter().map(|it| (it, contacts.gaps(it, now))).collect();
        self.cx.write(Write::Put(Record::Gaps(gaps)));
    }

    pub fn load_gaps(&mut self, gaps: Vec<(NodeId, Gaps)>) {
        self.neighbours.contacts.earlier_gaps = gaps.into_iter().collect();
    }
}
