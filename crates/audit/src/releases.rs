//! The packs that planners have let the fleet delete: those that were whole before a release of
//! each of their items was answered.

use corvid_core::ids::{NodeId, PackId};
use corvid_core::node::logged_task;
use corvid_core::pack::{Item, Manifest};
use corvid_core::time::Millis;
use corvid_formats::Scenario;
use corvid_formats::scenario::Ask;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// The places of the prefixes that match one name.
type Matches = SmallVec<[u32; 2]>;

#[derive(Debug, Default)]
pub struct Releases {
    /// Each prefix that the scenario releases, with its place in `answered`.
    places: FxHashMap<String, u32>,
    /// When a release of each was last answered.
    answered: Vec<Option<Millis>>,
    /// The releases that a node has been asked for, and has yet to answer.
    asked: Vec<(NodeId, u32)>,
    /// The packs of which every item has such a prefix, with when each was first whole.
    packs: FxHashMap<PackId, (Millis, Vec<Matches>)>,
}

impl Releases {
    pub fn of(scenario: &Scenario) -> Self {
        let mut places = FxHashMap::default();
        for request in &scenario.requests {
            let Ask::Release { prefixes } = &request.ask else { continue };
            for prefix in prefixes {
                let next = places.len() as u32;
                places.entry(prefix.clone()).or_insert(next);
            }
        }
        Self { answered: vec![None; places.len()], places, ..Self::default() }
    }

    pub fn ask(&mut self, node: NodeId, prefixes: &[String]) {
        let places = prefixes.iter().filter_map(|prefix| self.places.get(prefix));
        self.asked.extend(places.map(|&place| (node, place)));
    }

    /// The node has answered, or never will. Either way, what it was asked may be on its disk.
    pub fn end_asking(&mut self, at: Millis, node: NodeId) {
        for (_, place) in self.asked.extract_if(.., |(asked, _)| *asked == node) {
            self.answered[place as usize] = Some(at);
        }
    }

    pub fn learn(&mut self, at: Millis, manifest: &Manifest) {
        let matches = |item: &Item| {
            let name = logged_task(&item.name).unwrap_or(&item.name);
            let prefixes = (1..=name.len()).filter_map(|length| name.get(..length));
            let places: Matches = prefixes.filter_map(|it| self.places.get(it).copied()).collect();
            (!places.is_empty()).then_some(places)
        };
        if let Some(mut items) = manifest.items.iter().map(matches).collect::<Option<Vec<_>>>() {
            items.dedup();
            items.shrink_to_fit();
            self.packs.insert(manifest.id, (at, items));
        }
    }

    /// `slack` is the largest error in the evidence's times.
    pub fn covers(&self, pack: PackId, slack: Millis) -> bool {
        self.packs.get(&pack).is_some_and(|(whole_at, items)| {
            let came_after = |&place: &u32| {
                self.answered[place as usize].is_some_and(|at| *whole_at <= at + slack)
                    || self.asked.iter().any(|&(_, asked)| asked == place)
            };
            items.iter().all(|places| places.iter().any(came_after))
        })
    }
}
