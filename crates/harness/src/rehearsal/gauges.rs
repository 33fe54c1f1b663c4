//! Notes what the nodes and their links have cost so far.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use corvid_daemon::clock::host_ns;
use tokio::task::block_in_place;

use super::notes::{Gauges, Note};
use super::stage::Stage;
use crate::error::Result;

const PERIOD: Duration = Duration::from_secs(5);

pub async fn watch(stage: Arc<Stage>) -> Result<()> {
    loop {
        tokio::time::sleep(PERIOD).await;
        block_in_place(|| read(&stage));
    }
}

pub fn read(stage: &Stage) {
    let (host_ns, emulator) = (host_ns(), stage.fleet.emulator());
    let (contacts, mut metadata_bytes) = (emulator.contacts(), HashMap::new());
    for contact in &contacts {
        for node in [contact.a, contact.b] {
            *metadata_bytes.entry(node).or_default() += contact.traffic.metadata_bytes;
        }
    }
    let footprints = stage.fleet.nodes().iter().map(|node| (node.id(), node.footprint())).collect();
    let traffic = contacts.iter().map(|contact| contact.traffic).sum();

    let (stalls, mut counts) = (emulator.stalls(), stage.counts.lock());
    for stall in stalls.into_iter().skip(counts.link_stalls) {
        stage.note(Note::LinkStall(stall));
        counts.link_stalls += 1;
    }
    stage.note(Note::Gauges(Gauges {
        host_ns,
        footprints,
        traffic,
        metadata_bytes,
        unread_results: counts.unread_results,
        missed_feed_events: counts.missed_feed_events,
    }));
}
