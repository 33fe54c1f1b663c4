//! Keeping each node's basin and team the same from one fleet file to the next.
//!
//! A plan's id covers the witnesses that follow from them, so nodes whose files disagreed would make
//! two plans of one.

use std::collections::BTreeMap;

use corvid_core::fleet::{Escrow, Fleet, Place, Since};
use serde::{Deserialize, Serialize};

/// A fleet's [`Escrow`], as a charter has it. It holds the places that were worked out from a
/// forecast too, which the operator's own file lacks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Places {
    since: Since,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    group: Vec<Group>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Group {
    #[serde(flatten)]
    place: Place,
    nodes: Vec<String>,
}

/// That of a fleet whose files say nothing of places.
pub fn none() -> Escrow {
    Escrow { since: Since::Never, ..Escrow::default() }
}

impl Places {
    pub fn of(fleet: &Fleet) -> Option<Self> {
        let mut groups = BTreeMap::<&Place, Vec<String>>::new();
        for (&node, place) in &fleet.escrow.places {
            groups.entry(place).or_default().push(fleet.node(node).name.clone());
        }
        let group = groups.into_iter().map(|(place, nodes)| Group { place: place.clone(), nodes });
        (fleet.escrow != none()).then(|| Self { since: fleet.escrow.since, group: group.collect() })
    }
}

/// Gives a fleet that was just read what the lines below its file say.
pub(crate) fn apply(places: Option<&Places>, fleet: &mut Fleet) {
    let Some(Places { since, group }) = places else {
        if fleet.escrow.places.is_empty() {
            fleet.escrow = none();
        }
        return;
    };
    fleet.escrow.since = *since;
    let ids = BTreeMap::from_iter(fleet.nodes.iter().map(|node| &node.name).zip(fleet.ids()));
    for Group { place, nodes } in group {
        let listed = nodes.iter().filter_map(|name| ids.get(name));
        fleet.escrow.places.extend(listed.map(|&node| (node, place.clone())));
    }
}

/// Whether `new` gives places to nodes of a fleet that has none.
pub fn are_gained(old: &Fleet, new: &Fleet) -> bool {
    old.escrow.places.is_empty() && new.escrow.places.keys().any(|&node| old.contains(node))
}

/// Why a signed file cannot take the place of `old`. One that was signed from an old copy of the
/// authority's folder, or by an earlier release, knows nothing of the places.
pub(crate) fn conflict(old: &Fleet, new: &Fleet) -> Option<String> {
    if are_gained(old, new) && new.escrow.since == Since::Handover {
        return None;
    }
    if old.escrow.since == Since::FoundingBySix && new.escrow.since != old.escrow.since {
        return Some("it lets other nodes open the first terms of teams".into());
    }
    let mut kept = old.ids().zip(&new.nodes).filter(|(node, it)| old.node(*node).name == it.name);
    let (_, moved) = kept.find(|&(node, _)| old.place(node) != new.place(node))?;
    Some(format!("it gives {} another basin or team", moved.name))
}

/// Gives `new` the founders and places of `old`, or says why it cannot follow that.
pub fn carry_over(old: &Fleet, new: &mut Fleet) -> Result<(), String> {
    if are_gained(old, new) {
        return Err("only `corvid init` can give a running fleet its basins and teams".into());
    }
    (new.founders, new.escrow.since) = (old.founders, old.escrow.since);
    for node in old.ids().take(new.nodes.len()) {
        let place = old.place(node);
        if new.escrow.places.get(&node).is_some_and(|written| written != place) {
            let key = |key, name: &Option<String>| match name {
                Some(name) => format!("{key} = {name:?}"),
                None => format!("no {key}"),
            };
            return Err(format!(
                "{} must keep {} and {}, since the ids of plans rest on them",
                old.node(node).name,
                key("basin", &place.basin),
                key("team", &place.team),
            ));
        } else if *place != Place::default() {
            new.escrow.places.insert(node, place.clone());
        }
    }
    check_roles(old, new)
}

/// Refuses roles in `new` that would change any default panel of `old`.
pub fn check_roles(old: &Fleet, new: &Fleet) -> Result<(), String> {
    let shared = old.nodes.len().min(new.nodes.len());
    let mut one_each = BTreeMap::new();
    for node in old.ids().take(shared) {
        one_each.entry(old.place(node)).or_insert(node);
    }
    let mut recast = old.clone();
    recast.nodes[..shared].clone_from_slice(&new.nodes[..shared]);
    recast.relays.nodes.retain(|&node| !new.contains(node));
    recast.relays.nodes.extend(new.relays.nodes.iter().filter(|&&node| old.contains(node)));
    match one_each.into_values().find(|&node| old.panels_of(node) != recast.panels_of(node)) {
        Some(node) => Err(format!(
            "these roles would change the first witnesses of plans near {}; keep the roles",
            old.node(node).name
        )),
        None => Ok(()),
    }
}
