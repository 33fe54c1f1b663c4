//! What the run cost a node of each role, which shows whether that grows with the fleet.

use std::collections::BTreeMap;

use corvid_core::fleet::{Fleet, Role};
use serde::{Deserialize, Serialize};

/// What the run cost one node, or the mean of several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Cost {
    /// On its links, both ways.
    pub metadata_bytes: u64,
    /// `None` in a simulation.
    #[serde(flatten)]
    pub process: Option<Footprint>,
}

/// What a node's processes took of their machine, tasks aside.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Footprint {
    pub peak_rss_bytes: u64,
    pub cpu_ms: u64,
    /// Its records' database at the end.
    pub records_bytes: u64,
}

/// The mean cost of each role that the fleet has, from each node's.
pub fn mean_by_role(fleet: &Fleet, costs: &[Cost]) -> BTreeMap<Role, Cost> {
    let means = by_role(fleet, costs).into_iter().map(|(role, costs)| {
        let count = costs.len() as u64;
        let processes: Option<Vec<_>> = costs.iter().map(|cost| cost.process).collect();
        let process = processes.map(|all| {
            let mean = |field: fn(&Footprint) -> u64| all.iter().map(field).sum::<u64>() / count;
            Footprint {
                peak_rss_bytes: mean(|it| it.peak_rss_bytes),
                cpu_ms: mean(|it| it.cpu_ms),
                records_bytes: mean(|it| it.records_bytes),
            }
        });
        let metadata_bytes = costs.iter().map(|cost| cost.metadata_bytes).sum::<u64>() / count;
        (role, Cost { metadata_bytes, process })
    });
    means.collect()
}

pub fn max_rss_by_role(fleet: &Fleet, costs: &[Cost]) -> BTreeMap<Role, u64> {
    let largest = |(role, costs): (_, Vec<Cost>)| {
        Some((role, costs.iter().filter_map(|cost| Some(cost.process?.peak_rss_bytes)).max()?))
    };
    by_role(fleet, costs).into_iter().filter_map(largest).collect()
}

fn by_role(fleet: &Fleet, costs: &[Cost]) -> BTreeMap<Role, Vec<Cost>> {
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (node, &cost) in fleet.nodes.iter().zip(costs) {
        groups.entry(node.role).or_default().push(cost);
    }
    groups
}
