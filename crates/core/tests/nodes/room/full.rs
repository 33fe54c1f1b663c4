//! Disks that are full, so that keepers delete released data though some nodes have not signed.

use corvid_core::io::Event;
use corvid_core::time::{HOUR, MINUTE};

use crate::bench::{Bench, NODES};

impl Bench {
    pub fn reclaimable_bytes(&self, node: usize) -> u64 {
        self.hosts[node].node.inspect(0).reclaimable_bytes()
    }

    /// Has the node's records grow until it has room for just this many bytes of packs.
    pub fn limit_room(&mut self, node: usize, bytes: u64) {
        let storage = self.fleet.nodes[node].storage_bytes;
        let metadata_bytes = storage - storage / 200 - bytes;
        self.handle(node, Event::Disk { metadata_bytes, free_bytes: u64::MAX / 2 });
    }

    /// Leaves the node no room for its reclaimable packs, for a moment.
    pub fn squeeze(&mut self, node: usize) {
        if self.reclaimable_bytes(node) > 0 {
            let inspector = self.hosts[node].node.inspect(0);
            let used = inspector.report(inspector.knowledge().me).used_bytes.unwrap();
            self.limit_room(node, used);
            self.handle(node, Event::Disk { metadata_bytes: 0, free_bytes: u64::MAX / 2 });
        }
    }

    /// As [`Self::run_until`], with every keeper in need of its reclaimable room.
    pub fn run_until_full(&mut self, done: impl Fn(&Self) -> bool) -> bool {
        let end = self.now + 48 * HOUR;
        while !done(self) && self.now < end {
            self.wait(5 * MINUTE);
            self.drain();
            for node in 0..NODES {
                self.squeeze(node);
            }
            self.drain();
        }
        done(self)
    }
}
