//! A fleet gets its fourth lander, and from then on compares raw data by its stems.

use std::sync::Arc;

use corvid_core::Node;
use corvid_core::fleet::{Fleet, Role};
use corvid_core::ids::{NameKey, NodeId, PackId, StartId};
use corvid_core::io::Boot;
use corvid_core::ledger::rolls::Audience;
use corvid_core::node::inspect::Unreadable;
use corvid_core::pack::SharedManifest;
use corvid_core::record::Record;
use corvid_core::time::SECOND;
use corvid_core::vault::{Entry, Inventory, Vault};

use super::{pass, read, release};
use crate::bench::{Bench, NODES};

const OLD_ROVER: usize = 2;
const NEW_ROVER: usize = 5;

#[derive(Debug)]
struct Stowed(Vec<SharedManifest>);

impl Vault for Stowed {
    fn inventory(&self) -> Inventory {
        let mut inventory = Inventory::default();
        for pack in &self.0 {
            inventory.add(pack);
        }
        inventory
    }

    fn has(&self, pack: PackId) -> bool {
        self.manifest(pack).is_some()
    }

    fn manifest(&self, pack: PackId) -> Option<SharedManifest> {
        self.0.iter().find(|it| it.id == pack).cloned()
    }

    fn find(&self, name: NameKey) -> Vec<PackId> {
        let entries = self.entries(("", None)).into_iter();
        entries.filter(|it| NameKey::of(&it.0) == name).map(|it| it.1).collect()
    }

    fn entries(&self, after: (&str, Option<PackId>)) -> Vec<Entry> {
        let all = self.0.iter().flat_map(|it| it.raw().map(|item| (item.name.clone(), it.id)));
        let mut later = Vec::from_iter(all.filter(|(name, pack)| (&**name, Some(*pack)) > after));
        later.sort_unstable();
        later
    }
}

fn grown(bench: &Bench) -> Arc<Fleet> {
    let mut fleet = Fleet::clone(&bench.fleet);
    for node in 3..5 {
        fleet.nodes[node].role = Role::Lander;
    }
    Arc::new(fleet)
}

/// The new landers form a second basin with the new rover.
fn grow(bench: &mut Bench) {
    bench.fleet = grown(bench);
    for node in 0..NODES {
        bench.restart(node, bench.hosts[node].disk.clone());
    }
    bench.link_among(3..6);
}

/// A start of the first lander that finds all its packs stowed.
fn start_stowed(bench: &Bench) -> (Node, Vec<SharedManifest>) {
    let (mut packs, mut records) = (Vec::new(), Vec::new());
    for record in bench.hosts[0].disk.values().cloned() {
        match record {
            Record::Pack(manifest) => packs.push(manifest),
            other => records.push(other),
        }
    }
    let boot = Boot {
        fleet: grown(bench),
        forecast: Arc::default(),
        start: StartId { node: NodeId(0), nonce: [0; 6] },
        wall: bench.now,
        data_scale: 1,
        vault: Arc::new(Stowed(packs.clone())),
        limits: Default::default(),
    };
    let policy = corvid_policy::by_name(corvid_policy::DEFAULT).unwrap();
    (Node::start(boot, policy, records), packs)
}

#[test]
fn what_was_stowed_before_the_fleet_grew_is_compared() {
    let mut bench = Bench::new();
    bench.link_among(0..3);
    // The last is past what one turn goes through, and the two makers share its stem.
    for k in 0..6_000 {
        bench.put(OLD_ROVER, &format!("frames/{k}"), "frame");
    }
    pass(&mut bench, 1);
    for (maker, name) in [(OLD_ROVER, "maps/dem"), (1, "maps/sun")] {
        bench.put(maker, name, name);
        pass(&mut bench, 1);
    }
    let (mut node, packs) = start_stowed(&bench);
    let mut now = 0;
    while now < 10 * SECOND {
        now = node.poll(now).wake_at;
    }
    let stems =
        node.ledger().stems(NodeId(OLD_ROVER as u16)).map(|it| Vec::from_iter(it.0.clone()));
    assert_eq!(stems.unwrap_or_default(), ["frames/".into(), "maps/".into()]);
    for pack in packs {
        let is_shared = pack.items[0].name.starts_with("maps/");
        assert_eq!(node.ledger().roll(pack.id, Audience::Keepers).is_some(), is_shared);
    }
}

#[test]
fn what_was_released_before_the_fleet_grew_is_compared() {
    let mut bench = Bench::new();
    bench.link_among(0..3);
    bench.put(OLD_ROVER, "maps/dem", "first");
    pass(&mut bench, 1);
    release(&mut bench, "maps/dem", 3);
    grow(&mut bench);
    bench.put(NEW_ROVER, "maps/dem", "other");
    pass(&mut bench, 1);
    bench.link(0, 3);
    pass(&mut bench, 2);
    assert_eq!(read(&bench, NEW_ROVER, "maps/dem"), Err(Unreadable::Ambiguous));
}
