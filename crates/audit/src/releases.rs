//! The packs that planners have let the fleet delete: those that were whole before a release of
//! each of their items was answered.

use std::ops::Range;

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
    /// Each prefix that the scenario releases, with its place in `spans`. A name counts as a prefix.
    places: FxHashMap<String, u32>,
    /// From when each release of each was asked for until it was answered, or else for ever.
    spans: Vec<SmallVec<[Range<Millis>; 1]>>,
    /// The releases that a node has been asked for, and has yet to answer, by place in `spans`.
    asked: Vec<(NodeId, u32, usize)>,
    /// The packs of which every item has such a prefix, with when each was first whole.
    packs: FxHashMap<PackId, (Millis, Vec<Matches>)>,
}

impl Releases {
    pub fn of(scenario: &Scenario) -> Self {
        let mut releases = Self::default();
        for request in &scenario.requests {
            if let Ask::Release { prefixes } = &request.ask {
                releases.expect(prefixes);
            }
        }
        releases
    }

    /// Only packs that come after this are matched against these prefixes.
    pub fn expect(&mut self, prefixes: &[String]) {
        for prefix in prefixes {
            let next = self.places.len() as u32;
            self.places.entry(prefix.clone()).or_insert(next);
        }
        self.spans.resize(self.places.len(), SmallVec::new());
    }

    pub fn ask(&mut self, at: Millis, node: NodeId, prefixes: &[String]) {
        for &place in prefixes.iter().filter_map(|prefix| self.places.get(prefix)) {
            let spans = &mut self.spans[place as usize];
            self.asked.push((node, place, spans.len()));
            spans.push(at..Millis::MAX);
        }
    }

    /// The releases that match the name, each with its prefix, and when it was asked and answered.
    pub fn of_name(&self, name: &str) -> impl Iterator<Item = (&str, &Range<Millis>)> {
        self.matching(name).flat_map(|(prefix, &place)| {
            self.spans[place as usize].iter().map(move |span| (prefix.as_str(), span))
        })
    }

    fn matching(&self, name: &str) -> impl Iterator<Item = (&String, &u32)> {
        let prefixes = (1..=name.len()).filter_map(|length| name.get(..length));
        prefixes.filter_map(|prefix| self.places.get_key_value(prefix))
    }

    /// The node has answered, or never will. Either way, what it was asked may be on its disk.
    pub fn end_asking(&mut self, at: Millis, node: NodeId) {
        for (_, place, nth) in self.asked.extract_if(.., |(asked, ..)| *asked == node) {
            self.spans[place as usize][nth].end = at;
        }
    }

    pub fn learn(&mut self, at: Millis, manifest: &Manifest) {
        let matches = |item: &Item| {
            let name = logged_task(&item.name).unwrap_or(&item.name);
            let places: Matches = self.matching(name).map(|(_, &place)| place).collect();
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
                self.spans[place as usize]
                    .iter()
                    .any(|it| *whole_at <= it.end.saturating_add(slack))
            };
            items.iter().all(|places| places.iter().any(came_after))
        })
    }
}
