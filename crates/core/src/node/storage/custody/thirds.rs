//! Third copies: a pack that rests on two landers or archives is also cached on a third.
//!
//! Such a copy takes no token, so it goes whenever its room is needed, and no rule for deleting counts
//! on it. Its holder takes a token once a keeper is overdue, like any node that has the bytes.
//!
//! The ledger does not tell of cache. So each of these *stations* gives its [word](words) of what it caches
//! to those that it meets or writes to, and a keeper passes that on to the other keeper. A kept pack of
//! which no word holds is *bare*.

mod ageing;
mod lots;
mod words;

use std::collections::{BTreeMap, BTreeSet};

use self::ageing::{Ageing, patience};
use self::lots::Lot;
use self::words::{Word, Words, losses_figure};
use crate::figures::ThirdsHindrance as Hindrance;
use crate::fleet::{Fleet, Role};
use crate::ids::{NodeId, PackId};
use crate::ledger::copies::{Arrived, PackCell};
use crate::ledger::runs::digest_of;
use crate::ledger::shard::SERIES_PACKS;
use crate::node::context::Context;
use crate::node::neighbours::Neighbours;
use crate::node::shelf::Tally;
use crate::node::storage::stowing::TURN_GAP;
use crate::node::storage::{Storage, StorageMut, Tenant};
use crate::policy::{Figure, Figures};
use crate::record::Bare;
use crate::time::{MINUTE, Millis, SECOND};
use crate::vault::PackSet;
use crate::wire::{Message, Vouch};

/// A review works on whole sets, so it rests for this long for each entry in them.
const REST_AN_ENTRY: Millis = SECOND;
const LEAST_REST: Millis = 5 * SECOND;
const LONGEST_REST: Millis = 20 * MINUTE;
/// A station with room for under one part in this many of its disk tells of none.
const SLIVER_SHARE: u64 = 256;

/// Which copies make way first, of those that may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Worth {
    Cache,
    ThirdOfResults,
    ThirdOfRaw,
}

#[derive(Debug, Default)]
pub struct Thirds {
    are_made: bool,
    /// The packs that rest on this node and another station, by that one.
    kept: BTreeMap<NodeId, PackSet>,
    cached: PackSet,
    /// How many packs of those have left the shelf in this start.
    losses: u32,
    /// As many as its profile has, and when that may next be renewed for more.
    published: (u32, Millis),
    words: Words,
    /// The stations with which this start has had a session.
    neighbours: BTreeMap<NodeId, Neighbour>,
    /// Any of that has changed since the last review, from which all the rest stems.
    is_stale: bool,
    next_review: Millis,
    bare: PackSet,
    /// Those that were bare at that time, and those that the stations around have all spoken since.
    doubtful: (PackSet, Millis),
    surely_bare: PackSet,
    ageing: Ageing,
    /// For each other keeper, the stations that should take third copies now.
    takers: BTreeMap<NodeId, Vec<NodeId>>,
    /// It has heard from every station that it usually meets, or has waited long enough.
    is_informed: bool,
    hindrance: Option<Hindrance>,
    /// The bare packs that this node counts, so that only one keeper does.
    counted: Tally,
    bare_bytes: Option<u64>,
    /// That was zero, and other nodes must hear that it no longer is.
    is_news: bool,
    room: Option<u64>,
}

#[derive(Debug, Default)]
struct Neighbour {
    is_full: bool,
    heard_at: Millis,
    lot: Lot,
}

/// Of the stations that could have a pack's third copy, the highest should. It is the same for a whole
/// series, which keeps the sets small.
fn claim(pack: PackId, node: NodeId) -> u64 {
    digest_of(&(pack.start, pack.seq / SERIES_PACKS, node))
}

/// Only one keeper counts a bare pack. An archive is the likelier to hear late.
fn counts_for_both(cx: &Context, other: NodeId) -> bool {
    let rank = |node| (cx.fleet.role(node) == Role::Archive, node);
    rank(cx.me) < rank(other)
}

impl Thirds {
    pub fn new(fleet: &Fleet) -> Self {
        Self { are_made: fleet.makes_third_copies(), ..Self::default() }
    }

    fn is_on(&self, cx: &Context) -> bool {
        self.are_made && cx.fleet.is_station(cx.me)
    }

    /// Takes in the tokens of a stored pack. One that only waits to be deleted is `done`.
    pub fn note(&mut self, cx: &Context, pack: PackId, cell: Option<&PackCell>, is_done: bool) {
        if !self.is_on(cx) {
            return;
        }
        let cell = cell.filter(|cell| !is_done && !cell.is_released_or_spent() && !cell.released);
        let set = cell.and_then(|cell| {
            if !cell.kept_by(cx.me) {
                return Some(None);
            }
            cell.keepers().find(|&it| it != cx.me && cx.fleet.is_station(it)).map(Some)
        });
        match set {
            Some(set) if self.set_of(set).contains(pack) => {}
            _ => {
                self.unfile(pack);
                self.is_stale |= set.is_some_and(|set| self.set_of(set).insert(pack));
            }
        }
    }

    /// Counts a pack that has just come to rest, since the next review may be long off.
    pub fn note_new(&mut self, cx: &Context, pack: PackId, cell: &PackCell, bytes: u64) {
        let is_filed = |other| self.kept.get(&other).is_some_and(|it| it.contains(pack));
        if self.bare_bytes.is_some()
            && cell.keepers().any(|other| counts_for_both(cx, other) && is_filed(other))
            && self.words.holders_of(pack).all(|it| cell.kept_by(it))
        {
            self.counted.add(pack, bytes);
            self.take_count();
        }
    }

    fn take_count(&mut self) {
        let bytes = self.counted.bytes();
        self.is_news |= self.bare_bytes.replace(bytes) == Some(0) && bytes > 0;
    }

    /// Whether some data is bare, after none was.
    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.is_news)
    }

    fn set_of(&mut self, other_keeper: Option<NodeId>) -> &mut PackSet {
        other_keeper.map_or(&mut self.cached, |node| self.kept.entry(node).or_default())
    }

    /// Tells whether it was filed.
    fn unfile(&mut self, pack: PackId) -> bool {
        let was_filed = self.kept.values_mut().chain([&mut self.cached]).any(|it| it.remove(pack));
        self.is_stale |= was_filed;
        was_filed
    }

    /// The pack has left the shelf. An earlier word may speak of it even if it was kept here since.
    pub fn forget(&mut self, pack: PackId, bytes: u64) {
        if self.unfile(pack) {
            self.losses = self.losses.saturating_add(1);
        }
        self.counted.forget(pack, bytes);
    }

    pub fn resume(&mut self, cx: &mut Context, earlier: Bare) {
        self.ageing = Ageing::resume(cx, earlier);
    }

    /// Call now and then, since clocks and profiles may have voided a word.
    pub fn review_words(&mut self, cx: &Context) {
        self.is_stale |= self.words.review(cx) || self.has_losses_to_publish(cx);
    }

    fn has_losses_to_publish(&self, cx: &Context) -> bool {
        self.published.0 != self.losses && self.published.1 <= cx.now
    }

    /// Packs were stowed, or some node has gone missing or come back.
    pub fn doubt(&mut self) {
        self.is_stale = true;
    }

    /// Adds what planners are told, and the stations that this one does not meet.
    pub fn report(&self, figures: Figures) -> Figures {
        let figures = figures.with(Figure::BareBytes, self.bare_bytes);
        let figures = figures.with(Figure::RoomForThirds, self.room);
        figures.with(Figure::ThirdsHindrance, self.hindrance.map(|it| it as u64))
    }

    /// The same, with what other stations read in its profile.
    pub fn profile(&self, cx: &Context, neighbours: &Neighbours) -> Figures {
        let lost = (self.losses > 0).then(|| losses_figure(cx.start, self.losses));
        let by_letter = self.by_letter(cx, neighbours).into_iter().map(|node| node.0.into());
        let figures = self.report(Figures::default()).with(Figure::ThirdsLost, lost);
        figures.with_all(Figure::ByLetter, by_letter)
    }

    /// The stations that have only letters to this one, which carry no third copies.
    fn by_letter(&self, cx: &Context, neighbours: &Neighbours) -> BTreeSet<NodeId> {
        let writers = neighbours.correspondents.keys().copied().filter(|_| self.is_on(cx));
        writers.filter(|it| cx.fleet.is_station(*it) && !self.neighbours.contains_key(it)).collect()
    }

    /// Of a copy that this node does not keep. Where two stations cache a pack, both agree that one has
    /// the third copy: one that has it anyway, as a destination does, or else by their claims.
    pub fn worth(&self, cx: &Context, pack: PackId, cell: &PackCell, is_results: bool) -> Worth {
        let standing = |node| (cell.arrival(node) == Some(Arrived::Here), claim(pack, node));
        let has_third = |node| !cell.kept_by(node) && standing(node) > standing(cx.me);
        match is_results {
            _ if !self.cached.contains(pack) || self.words.holders_of(pack).any(has_third) => {
                Worth::Cache
            }
            true => Worth::ThirdOfResults,
            false => Worth::ThirdOfRaw,
        }
    }

    pub fn hear(&mut self, cx: &Context, from: NodeId, vouch: Vouch, by_letter: bool) {
        let holder = vouch.holder.node;
        let is_station =
            |node| node != cx.me && cx.fleet.contains(node) && cx.fleet.is_station(node);
        if !self.is_on(cx) || !is_station(from) || !is_station(holder) {
            return;
        } else if !by_letter {
            self.neighbours.entry(from).or_default();
        }
        // A contact may be short, and must not be spent on what was last heard.
        let begins_session = !by_letter && vouch.gone.is_none();
        if self.words.hear(from, vouch) || begins_session {
            self.next_review = 0;
        }
        self.is_stale = true;
    }

    /// This node's own word, and those that it has heard of the packs which it keeps with that station.
    fn words_for(&self, cx: &Context, to: NodeId) -> Vec<Word> {
        if !self.is_on(cx) || !cx.fleet.is_station(to) {
            return Vec::new();
        }
        let own = Word { holder: cx.start, losses: self.losses, packs: self.cached.clone() };
        let others = self.words.at_first_hand().filter(|it| it.holder.node != to);
        let others = others.filter_map(|it| {
            let packs = it.packs.within(self.kept.get(&to)?);
            (!packs.is_empty()).then_some(Word { packs, ..*it })
        });
        [own].into_iter().chain(others).collect()
    }

    /// All that a station should know, for a letter.
    pub fn vouches_for(&self, cx: &Context, to: NodeId) -> Vec<Vouch> {
        self.words_for(cx, to).iter().map(|word| word.since(None)).collect()
    }

    fn tell(&mut self, cx: &mut Context, peer: NodeId) {
        let words = self.words_for(cx, peer);
        for vouch in self.words.tell(peer, words) {
            cx.send(peer, Message::Vouch(vouch));
        }
    }

    pub fn hear_room(&mut self, from: NodeId, figures: &Figures, now: Millis) {
        if let Some(neighbour) = self.neighbours.get_mut(&from) {
            let is_full = figures.get(Figure::RoomForThirds).is_none();
            self.is_stale |= std::mem::replace(&mut neighbour.is_full, is_full) != is_full;
            // Time settles doubts, and the profiles of stations beyond this one may have changed.
            self.is_stale |= !self.bare.is_empty();
            neighbour.heard_at = now;
        }
    }

    /// The stations that the node meets, and that are not missed.
    fn stations_around(&self, cx: &Context, node: NodeId) -> BTreeSet<NodeId> {
        let met = cx.ledger.profile(node).into_iter().flat_map(|it| &it.value.neighbours);
        let met = met.filter(|&&(_, minutes)| Millis::from(minutes) * MINUTE <= cx.fleet.silence);
        let heard = self.neighbours.keys().filter(|_| node == cx.me);
        let nodes = met.map(|(node, _)| node).chain(heard).copied();
        nodes.filter(|&it| cx.fleet.is_station(it) && !cx.suspects.is_suspect(it)).collect()
    }

    /// Those that should take third copies of what rests here and on the `other` keeper. This node has
    /// sessions with the `speakers`.
    fn takers_beside(
        &self,
        cx: &Context,
        speakers: &BTreeSet<NodeId>,
        other: NodeId,
    ) -> Result<Vec<NodeId>, Hindrance> {
        let theirs = cx.ledger.profile(other).map(|it| &it.value.figures);
        let mut takers = self.stations_around(cx, other);
        for node in theirs.into_iter().flat_map(|it| it.all(Figure::ByLetter)) {
            takers.retain(|it| u64::from(it.0) != node);
        }
        takers.extend(speakers);
        takers.retain(|&node| node != cx.me && node != other);
        if takers.is_empty() {
            return Err(Hindrance::Nodes);
        }
        takers.retain(|&node| match (self.neighbours.get(&node), cx.ledger.profile(node)) {
            (Some(neighbour), _) => !neighbour.is_full,
            (None, told) => {
                told.is_none_or(|it| it.value.figures.get(Figure::RoomForThirds).is_some())
            }
        });
        // A node follows the tokens of every pack that it has, and one of this basin does so anyway.
        let basin = |node| &cx.fleet.place(node).basin;
        let is_local = |node: &NodeId| [cx.me, other].map(basin).contains(&basin(*node));
        if takers.iter().any(is_local) {
            takers.retain(is_local);
        }
        if takers.is_empty() { Err(Hindrance::Room) } else { Ok(Vec::from_iter(takers)) }
    }

    /// Finds the bare packs, and who should take them. Gives those that this node counts.
    fn survey(&mut self, cx: &Context, speakers: &BTreeSet<NodeId>) -> PackSet {
        let (mut all_bare, mut counted) = (PackSet::default(), PackSet::default());
        (self.takers, self.hindrance) = Default::default();
        self.kept.retain(|_, kept| !kept.is_empty());
        for (&other, kept) in &self.kept {
            let is_missed = cx.suspects.is_suspect(other);
            let thirds = self.words.current().filter(|&(node, _)| node != other && !is_missed);
            let bare = thirds.fold(kept.clone(), |bare, (_, packs)| bare.without(packs));
            let counts = is_missed || counts_for_both(cx, other);
            match self.takers_beside(cx, speakers, other) {
                _ if bare.is_empty() => continue,
                Ok(takers) if !is_missed => _ = self.takers.insert(other, takers),
                Err(hindrance) if counts => self.hindrance = self.hindrance.max(Some(hindrance)),
                _ => {}
            }
            if counts {
                counted = counted.with(&bare);
            }
            all_bare = all_bare.with(&bare);
        }
        self.bare = all_bare;
        counted
    }

    /// A former keeper still has the pack, and says so only at its next review. Nor does a start know
    /// of any copy until it is told.
    fn settle_doubts(&mut self, cx: &Context, speakers: &BTreeSet<NodeId>) {
        let (doubtful, since) = &self.doubtful;
        let matters = |node| self.takers.iter().any(|it| it.0 == node || it.1.contains(node));
        let has_spoken =
            |node| self.neighbours.get(node).is_some_and(|it| it.heard_at > since + LONGEST_REST);
        let mut surely_bare = self.surely_bare.within(&self.bare);
        let doubtful = doubtful.within(&self.bare);
        self.doubtful =
            if doubtful.is_empty() || speakers.iter().all(|it| !matters(it) || has_spoken(it)) {
                surely_bare = surely_bare.with(&doubtful);
                (self.bare.without(&surely_bare), cx.now)
            } else {
                (doubtful, *since)
            };
        self.surely_bare = surely_bare;
    }

    /// A start knows of no copy until it is told. Letters are slow, so it waits for those only if it has
    /// no sessions.
    fn inform(&mut self, cx: &Context, speakers: &BTreeSet<NodeId>, counted: &PackSet) {
        let has_heard = |nodes: &BTreeSet<_>| nodes.iter().all(|&it| self.words.has_heard(it));
        let has_all = match speakers.is_empty() {
            true => counted.is_empty() || has_heard(&self.stations_around(cx, cx.me)),
            false => has_heard(speakers),
        };
        self.is_informed |= has_all || patience(cx) <= cx.now;
        let is_late = !self.ageing.late().within(counted).is_empty();
        let hindrance = self.hindrance.max(is_late.then_some(Hindrance::Links));
        self.hindrance = hindrance.filter(|_| self.is_informed);
    }
}

impl Storage {
    pub fn thirds(&self) -> &Thirds {
        &self.custody.thirds
    }

    pub fn thirds_mut(&mut self) -> &mut Thirds {
        &mut self.custody.thirds
    }

    /// The room that no other copy has, down to well above where stowed cache begins to go.
    pub fn room_for_thirds(&self, cx: &Context) -> u64 {
        let caching = self.incoming.totals().caching;
        let margins = self.room_margin(cx) * 3 / 2 + self.file_system_margin(cx).unwrap_or(0);
        let taken = [self.custody.spare_bytes, self.reclaimable_bytes(), caching, margins];
        taken.into_iter().fold(self.room_at_hand(cx, Tenant::Guest), u64::saturating_sub)
    }

    fn ample_room_for_thirds(&self, cx: &Context) -> Option<u64> {
        Some(self.room_for_thirds(cx)).filter(|&room| room >= self.capacity(cx) / SLIVER_SHARE)
    }

    /// What this node tells a peer of third copies with its load.
    pub fn tell_of_thirds(&self, cx: &Context, peer: NodeId, figures: Figures) -> Figures {
        let takes = self.thirds().is_on(cx) && cx.fleet.is_station(peer);
        let room = takes.then(|| self.ample_room_for_thirds(cx)).flatten();
        self.thirds().report(figures).with(Figure::RoomForThirds, room)
    }
}

impl StorageMut<'_> {
    /// Tells a station all that this node vouches for, once their session is level. Only changes follow.
    pub fn vouch_to(&mut self, peer: NodeId) {
        self.storage.thirds_mut().words.begin_session(peer);
        self.storage.thirds_mut().tell(self.cx, peer);
    }

    /// Tells whether the [`Hindrance`] has changed, copies were lost, or the room has run out or come back.
    pub fn review_thirds_in_time(&mut self) -> bool {
        let Storage { custody, shelf, stowing, .. } = &mut *self.storage;
        let (thirds, cx) = (&mut custody.thirds, &mut *self.cx);
        let is_wanted = thirds.is_on(cx) && (thirds.is_stale || thirds.ageing.is_due(cx));
        if !is_wanted || !cx.is_due(thirds.next_review) {
            return false;
        }
        let earlier = thirds.hindrance;
        let speakers = &thirds.stations_around(cx, cx.me) - &thirds.by_letter(cx, self.neighbours);
        thirds.words.review(cx);
        let counted = thirds.survey(cx, &speakers);
        thirds.settle_doubts(cx, &speakers);
        thirds.ageing.review(cx, &thirds.bare);
        thirds.inform(cx, &speakers, &counted);
        for (&id, peer) in &self.neighbours.peers {
            if peer.level && cx.fleet.is_station(id) {
                thirds.tell(cx, id);
            }
        }

        let mut stowed_cache = std::mem::take(&mut shelf.stowed.cache);
        let (size, most) = (|pack| shelf.size(pack), cx.limits.turn_items);
        let is_counted = !thirds.is_informed || thirds.counted.approach(&counted, size, most);
        if thirds.is_informed && is_counted {
            thirds.take_count();
        }
        let deletable = stowing.cached.within(&shelf.stowed.inventory.packs);
        thirds.is_stale = !(stowed_cache.approach(&deletable, size, most) && is_counted);
        shelf.stowed.cache = stowed_cache;

        let entries: usize =
            thirds.kept.values().chain([&thirds.cached]).map(PackSet::entries).sum();
        let rest = (entries as Millis * REST_AN_ENTRY).clamp(LEAST_REST, LONGEST_REST);
        thirds.next_review = cx.now + if thirds.is_stale { TURN_GAP } else { rest };
        if thirds.is_stale {
            cx.wake_at(thirds.next_review);
        }
        for neighbour in thirds.neighbours.values_mut() {
            neighbour.lot.end_rest();
        }
        let has_lost = thirds.has_losses_to_publish(cx);
        if has_lost {
            thirds.published = (thirds.losses, cx.now + LONGEST_REST);
        }
        let has_changed = thirds.hindrance != earlier || has_lost;
        self.evict_fourth_copies();
        let room = self.storage.ample_room_for_thirds(self.cx);
        let had_room = std::mem::replace(&mut self.storage.thirds_mut().room, room).is_some();
        has_changed || had_room != room.is_some()
    }
}
