//! A shortage of room that lasts for a moment, for tests that need released data to be gone.

use corvid_core::ids::NodeId;

use super::World;

impl World {
    /// The node's records seem to take all the room that is free or reclaimable.
    pub fn squeeze(&mut self, id: NodeId) {
        let storage = self.setting.scenario.fleet.node(id).storage_bytes;
        let used = self.process(id).node.inspect(0).report(id).used_bytes.unwrap_or(0);
        let bloated = storage - storage / 200 - used;
        for metadata_bytes in [bloated, self.hosts[id].disk.measure_metadata()] {
            self.report_disk(id, metadata_bytes);
        }
    }
}
