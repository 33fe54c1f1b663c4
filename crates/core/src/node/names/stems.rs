//! Finding the few names that two nodes may both have put, without listing all.
//!
//! Where raw data can come to rest on nodes that have none of it in common, its keepers publish
//! each maker's [`Stems`]. Two nodes that put one name both have a stem of it. The packs of the one
//! with the shorter stem get a [roll](super::rolls), which the other's keepers compare with theirs.
//!
//! In a fleet with few keepers, only data that fails to drain to them gets stems. Whatever else lies
//! under those then has the shorter stem, or none.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use smallvec::SmallVec;

use super::NamesMut;
use crate::book::Part;
use crate::fleet::{Fleet, Role};
use crate::ids::{NodeId, PackId};
use crate::ledger::rolls::{Audience, Stems};
use crate::ledger::runs::Shared;
use crate::ledger::{Shard, ShardKey};
use crate::time::{HOUR, Millis, SECOND};

/// A stem is a whole name, or ends with one of these, or is empty.
const JOINTS: [char; 4] = ['/', '-', '_', '.'];
/// A stem is cut back by `n` joints to where a maker's others branch this many to the `n`th ways.
/// The further back, the more likely that it covers other makers' names.
const BRANCHES: usize = 4;
/// A maker that has this many stems has the rest cut as short as they can be.
const AMPLE_STEMS: usize = 1_000;
/// Among so few nodes, any two pairs of keepers have one in common.
const FEW_KEEPERS: usize = 3;
const TURN_GAP: Millis = SECOND;
/// A pack that is undrained at two looks this far apart may stay where it is.
const LOOK_GAP: Millis = 2 * HOUR;

/// Who has each stem.
#[derive(Debug)]
pub struct StemIndex {
    /// Whether all raw data on this node gets stems, also what has drained.
    covers_all: bool,
    makers: BTreeMap<Box<str>, SmallVec<[NodeId; 1]>>,
    /// The stowed name from which this start has yet to check, and when it will.
    unchecked: Option<(Box<str>, Millis)>,
    /// The packs that were undrained at the last look, each with whether it was at the one before.
    undrained: BTreeMap<PackId, bool>,
    next_look: Millis,
}

impl StemIndex {
    pub fn new(fleet: &Fleet, me: NodeId) -> Self {
        let carriers = fleet.ids().filter(|&node| fleet.role(node) != Role::Rover).count();
        let covers_all = match carriers {
            0 => fleet.nodes.len() > FEW_KEEPERS,
            _ => carriers > FEW_KEEPERS && fleet.role(me) != Role::Rover,
        };
        let (makers, undrained) = Default::default();
        let unchecked = covers_all.then(Default::default);
        Self { covers_all, makers, unchecked, undrained, next_look: 0 }
    }

    fn of(&self, stem: &str) -> &[NodeId] {
        self.makers.get(stem).map_or(&[], |makers| makers)
    }

    /// Those who have the longest stem of the name that anyone has.
    fn nearest(&self, name: &str) -> Option<&[NodeId]> {
        stems_of(name).map(|stem| self.of(stem)).find(|makers| !makers.is_empty())
    }
}

/// Those that a name could have, longest first.
fn stems_of(name: &str) -> impl Iterator<Item = &str> {
    let joints = name.rmatch_indices(JOINTS).map(|(at, _)| &name[..=at]);
    [name].into_iter().chain(joints.filter(move |stem| stem.len() < name.len())).chain([""])
}

/// The stem to add for a name that has none. Most names say whose they are, and then end it there.
fn choose<'a>(name: &'a str, maker: &str, known: &Stems) -> &'a str {
    let is_signed = |stem: &&str| stem.trim_end_matches(JOINTS).ends_with(maker);
    let under = |root: &'a str| {
        let after = known.0.range::<str, _>((Bound::Excluded(root), Bound::Unbounded));
        after.map_while(move |stem| stem.strip_prefix(root))
    };
    if known.0.len() >= AMPLE_STEMS {
        let shortest = stems_of(name).filter(|stem| !stem.is_empty()).last();
        return shortest.filter(|root| under(root).next().is_some()).unwrap_or("");
    }
    let is_crowded = |&(root, height): &(&'a str, u32)| {
        let branches: BTreeSet<_> = under(root).map(|rest| rest.split(JOINTS).next()).collect();
        branches.len() >= BRANCHES.saturating_pow(height)
    };
    let first = stems_of(name).nth(1).filter(|stem| !stem.is_empty()).unwrap_or(name);
    let crowded = || Some(stems_of(first).zip(0..).skip(1).find(is_crowded)?.0);
    stems_of(name).filter(is_signed).last().or_else(crowded).unwrap_or(first)
}

impl NamesMut<'_> {
    /// Takes a turn at finding the packs that left memory before the fleet was large enough for stems.
    pub(super) fn check_stems_in_time(&mut self) {
        let due = |(_, at): &mut (_, Millis)| self.cx.is_due(*at);
        let Some((first, _)) = self.names.stems.unchecked.take_if(due) else { return };
        let (ledger, stems, rolls) = (&self.cx.ledger, &self.names.stems, &mut self.names.rolls);
        let is_neglected = |name: &str, pack: PackId| {
            stems.nearest(name) != Some(&[pack.start.node])
                && ledger.roll(pack, Audience::Keepers).is_none()
                && ledger.roll(pack, Audience::Fleet).is_none()
        };
        let mut packs = BTreeSet::new();
        // Each is followed up to the name where the slower stopped.
        let stowed = self.storage.shelf().stowed.vault.under("", &first);
        let booked = self.cx.book.under(Part::Raw, "", &first);
        let sources: [Box<dyn Iterator<Item = _>>; 2] = [Box::new(stowed), Box::new(booked)];
        let mut ends = Vec::new();
        for mut entries in sources {
            for (name, pack) in entries.by_ref().take(self.cx.limits.turn_names) {
                if ledger.pack(pack).is_none_or(|it| !it.has_destination())
                    && is_neglected(&name, pack)
                {
                    packs.insert(pack);
                }
            }
            ends.extend(entries.next().map(|(name, _)| name));
        }
        for pack in packs {
            rolls.review(pack);
        }
        let next = self.cx.now + TURN_GAP;
        if let Some(name) = ends.into_iter().min() {
            self.names.stems.unchecked = Some((name, next));
            self.cx.wake_at(next);
        }
    }

    /// Whether raw data comes to rest on that node: it is a lander or an archive, or none is left.
    fn is_last_stop(&self, node: NodeId) -> bool {
        self.cx.fleet.role(node) > Role::Rover
            || self.storage.custody().highest_role() == Role::Rover
    }

    fn compares_stems(&self) -> bool {
        self.is_last_stop(self.cx.me) || !self.names.stems.undrained.is_empty()
    }

    /// Finds the raw data that stays undrained while another node may keep a rival, as where only
    /// rovers link two landers. It asks for no poll, since a node that has a link gets them anyway.
    pub(super) fn look_for_undrained(&mut self) {
        if self.names.stems.covers_all || self.cx.now < self.names.stems.next_look {
            return;
        }
        self.names.stems.next_look = self.cx.now + LOOK_GAP;
        let earlier = std::mem::take(&mut self.names.stems.undrained);
        let (cx, me) = (&self.cx, self.cx.me);
        let is_stop = self.is_last_stop(me);
        let is_other_stop =
            |it| it != me && (self.is_last_stop(it) || !is_stop) && !cx.suspects.is_silent(it);
        if !cx.fleet.ids().any(is_other_stop) {
            return;
        }
        let may_rest_apart = |&(pack, waited): &(PackId, Millis)| {
            let Some(cell) = cx.ledger.pack(pack) else { return is_stop };
            let mut live = cell.keepers().filter(|&it| it == me || !cx.suspects.is_silent(it));
            if is_stop {
                return cx.fleet.nodes.len() > FEW_KEEPERS || live.count() < 2;
            }
            // On a rover, only what has outlasted any ordinary cut and is on no live lander.
            waited > cx.fleet.silence && live.all(|it| cx.fleet.role(it) == Role::Rover)
        };
        let shelf = self.storage.shelf();
        let in_memory =
            shelf.packs().filter(|it| it.undrained).map(|it| (it.manifest.id, it.waited(cx.now)));
        // A rover stows only what it keeps, and counts the wait for that from its start. Each is read
        // at its second look, so a few join at a time.
        let stowed =
            shelf.stowed.inventory.packs.iter().take_while(|_| cx.spec().role == Role::Rover);
        let (known, new): (Vec<_>, Vec<_>) =
            (stowed.map(|pack| (pack, cx.now)).filter(may_rest_apart))
                .partition(|(pack, _)| earlier.contains_key(pack));
        let stowed = known.into_iter().chain(new.into_iter().take(cx.limits.backlog_packs));
        for (pack, _) in in_memory.filter(may_rest_apart).chain(stowed) {
            self.names.stems.undrained.insert(pack, earlier.contains_key(&pack));
            if earlier.get(&pack) == Some(&false) {
                self.names.rolls.review(pack);
            }
        }
    }

    /// Gives each of these names of the pack a stem, if it needs them.
    pub(super) fn add_stems<'n>(&mut self, pack: PackId, names: impl Iterator<Item = &'n str>) {
        let maker = pack.start.node;
        let StemIndex { covers_all, undrained, .. } = &self.names.stems;
        if !(*covers_all || undrained.get(&pack) == Some(&true)) || !self.cx.fleet.contains(maker) {
            return;
        }
        for name in names {
            if !stems_of(name).any(|stem| self.names.stems.of(stem).contains(&maker)) {
                let (signature, none) = (&self.cx.fleet.node(maker).name, Stems::default());
                let stem =
                    choose(name, signature, self.cx.ledger.stems(maker).map_or(&none, |s| s));
                let stems = Shard::Stems(Shared::new(Stems([stem.into()].into())));
                self.cx.ledger.add(ShardKey::Stems(maker), stems);
                // The next name may have the same stem.
                self.stems_changed(maker);
            }
        }
    }

    pub fn stems_changed(&mut self, maker: NodeId) {
        let known = self.cx.ledger.stems(maker).cloned();
        for stem in known.iter().flat_map(|stems| &stems.0) {
            if !self.names.stems.of(stem).contains(&maker) {
                self.names.stems.makers.entry(stem.clone()).or_default().push(maker);
                let stems = &self.names.stems;
                if stems.covers_all {
                    if stems_of(stem).flat_map(|stem| stems.of(stem)).any(|&it| it != maker) {
                        self.review_under(stem, None);
                    }
                } else if self.compares_stems() {
                    // Other makers' names may lie here without a stem. The maker's own were reviewed
                    // when another's stem first covered them.
                    self.review_under(stem, Some(maker));
                }
            }
        }
    }

    /// Whether another node has a stem of this name that is as long as any of its maker's.
    pub(super) fn may_be_shared(&self, name: &str, maker: NodeId) -> bool {
        let stems = &self.names.stems;
        !stems.makers.is_empty()
            && self.compares_stems()
            && stems.nearest(name).is_some_and(|makers| makers != [maker])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stems(names: impl Iterator<Item = String>) -> Vec<Box<str>> {
        let mut known = Stems::default();
        for name in names {
            if !stems_of(&name).any(|stem| known.0.contains(stem)) {
                known.0.insert(choose(&name, "rover-7", &known).into());
            }
        }
        known.0.into_iter().collect()
    }

    #[test]
    fn stems_stay_few_and_keep_what_tells_the_maker() {
        let named = |name: fn(u32, u32) -> String| {
            stems((0..30).flat_map(|sol| (0..200).map(move |frame| name(sol, frame))))
        };
        assert_eq!(named(|sol, k| format!("raw/rover-7/sol-{sol}/{k}/0")), ["raw/rover-7/".into()]);
        let stems = named(|sol, k| format!("cam7/sol-{sol}/{k}/left.png"));
        assert!(stems.len() < 30 * 20 && stems.iter().all(|stem| stem.starts_with("cam7/")));
        let stems = named(|sol, k| format!("img/{sol}/r7_{k}.png"));
        assert!(stems.len() < 30 * 20 && stems.iter().all(|stem| stem.contains("/r7_")));
        let stems = named(|sol, k| format!("cam7/2027-03-{sol}T{}-{}-00_a-b-c.png", k / 9, k % 9));
        assert!(stems.len() <= AMPLE_STEMS + 1 && stems.iter().all(|s| s.starts_with("cam7/")));
    }
}
