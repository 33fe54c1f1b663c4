//! The released packs that nothing holds, in the order in which they go.
//!
//! Their room counts as free. This is only an index: each is judged again before it is deleted.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use crate::ids::PackId;
use crate::ledger::SeriesId;
use crate::ledger::shard::SERIES_PACKS;
use crate::recount::{Outcome, agrees};
use crate::sync::sweeps::Ticket;
use crate::vault::PackSet;

/// What it costs to delete a pack for its room, the least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// It is marked, or can be. The number is the rank of its release, or of the end of its last hold, so
    /// that the oldest goes first.
    Done(u32),
    /// A rover may keep it too, and can delete its copy only once two landers have had it.
    Undrained,
    /// Clients still have time to read it, so only raw data may displace it.
    Announced,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub class: Class,
    /// At full scale.
    pub bytes: u64,
    /// Taken when it was first found that nothing holds it.
    pub ticket: Option<Ticket>,
    /// It goes once that has passed, and not only for its room.
    pub awaits_only_sweeps: bool,
}

/// While a lost node holds up the sweeps, this has every pack that was released since. So it is kept by
/// series, in which most packs differ only in size.
#[derive(Debug, Default)]
pub struct Reclaimable {
    series: FxHashMap<SeriesId, Series>,
    by_class: BTreeSet<(Class, SeriesId)>,
    by_ticket: BTreeSet<(Ticket, SeriesId)>,
    /// Those that await only sweeps, and have been judged since it was last asked whether they are spent.
    unspent: PackSet,
    bytes: Bytes,
}

#[derive(Debug, Default)]
struct Series {
    groups: Vec<Group>,
    /// Of each pack in any group, in the order of their ids.
    sizes: Vec<u64>,
}

/// Packs of one series with the same entry, but for its bytes.
#[derive(Clone, Copy, Debug)]
struct Group {
    entry: Entry,
    /// A [`bit`] for each.
    members: u128,
}

const _: () = assert!(SERIES_PACKS == u128::BITS);

fn bit(pack: PackId) -> u128 {
    1 << (pack.seq % SERIES_PACKS)
}

impl Series {
    fn members(&self, test: impl Fn(&Entry) -> bool) -> u128 {
        self.groups.iter().filter(|it| test(&it.entry)).fold(0, |all, it| all | it.members)
    }

    /// Where the pack's size is, or belongs.
    fn place(&self, pack: PackId) -> usize {
        (self.members(|_| true) & (bit(pack) - 1)).count_ones() as usize
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bytes {
    pub done: u64,
    pub undrained: u64,
    pub announced: u64,
}

impl Bytes {
    fn of(&mut self, class: Class) -> &mut u64 {
        match class {
            Class::Done(_) => &mut self.done,
            Class::Undrained => &mut self.undrained,
            Class::Announced => &mut self.announced,
        }
    }
}

impl Entry {
    fn due(&self) -> Option<Ticket> {
        self.ticket.filter(|_| self.awaits_only_sweeps)
    }
}

impl Reclaimable {
    pub fn bytes(&self) -> Bytes {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.series.is_empty()
    }

    pub fn get(&self, pack: PackId) -> Option<Entry> {
        let series = self.series.get(&SeriesId::of(pack))?;
        let group = series.groups.iter().find(|it| it.members & bit(pack) != 0)?;
        Some(Entry { bytes: series.sizes[series.place(pack)], ..group.entry })
    }

    pub fn contains(&self, pack: PackId) -> bool {
        self.series.get(&SeriesId::of(pack)).is_some_and(|it| it.members(|_| true) & bit(pack) != 0)
    }

    pub fn insert(&mut self, pack: PackId, entry: Entry) {
        self.remove(pack);
        let (id, shared) = (SeriesId::of(pack), Entry { bytes: 0, ..entry });
        let series = self.series.entry(id).or_default();
        series.sizes.reserve_exact(1);
        series.sizes.insert(series.place(pack), entry.bytes);
        if let Some(group) = series.groups.iter_mut().find(|it| it.entry == shared) {
            group.members |= bit(pack);
        } else {
            series.groups.reserve_exact(1);
            series.groups.push(Group { entry: shared, members: bit(pack) });
            self.by_class.insert((entry.class, id));
            self.by_ticket.extend(entry.due().map(|ticket| (ticket, id)));
        }
        self.unspent.extend(entry.due().map(|_| pack));
        *self.bytes.of(entry.class) += entry.bytes;
    }

    /// Tells whether it was there.
    pub fn remove(&mut self, pack: PackId) -> bool {
        let (Some(entry), id) = (self.get(pack), SeriesId::of(pack)) else { return false };
        let series = self.series.get_mut(&id).expect("it has the pack");
        series.sizes.remove(series.place(pack));
        for group in &mut series.groups {
            group.members &= !bit(pack);
        }
        series.groups.retain(|group| group.members != 0);
        if series.members(|it| it.class == entry.class) == 0 {
            self.by_class.remove(&(entry.class, id));
        }
        if let Some(ticket) =
            entry.due().filter(|_| series.members(|it| it.due() == entry.due()) == 0)
        {
            self.by_ticket.remove(&(ticket, id));
        }
        if series.groups.is_empty() {
            self.series.remove(&id);
        }
        self.unspent.remove(pack);
        *self.bytes.of(entry.class) -= entry.bytes;
        true
    }

    fn packs_in(
        &self,
        id: SeriesId,
        test: impl Fn(&Entry) -> bool,
    ) -> impl Iterator<Item = PackId> {
        let members = self.series[&id].members(test);
        let packs =
            (0..SERIES_PACKS).map(move |k| PackId { start: id.start, seq: id.packs().start + k });
        packs.filter(move |&pack| members & bit(pack) != 0)
    }

    fn packs_from(&self, first: Class) -> impl Iterator<Item = (Class, PackId)> {
        self.by_class.range((first, SeriesId::of(PackId::default()))..).flat_map(|&(class, id)| {
            self.packs_in(id, move |it| it.class == class).map(move |pack| (class, pack))
        })
    }

    /// In the order in which they go for room.
    pub fn packs(&self) -> impl Iterator<Item = (Class, PackId)> {
        self.packs_from(Class::Done(0))
    }

    /// The sizes of the undrained packs with a lower id, in the order in which they go.
    pub fn undrained_before(&self, pack: PackId) -> impl Iterator<Item = u64> {
        let before =
            self.packs_from(Class::Undrained).take_while(move |&it| it < (Class::Undrained, pack));
        before.filter_map(|(_, pack)| Some(self.get(pack)?.bytes))
    }

    /// The pack that the sweeps let go first.
    pub fn next_due(&self) -> Option<(Ticket, PackId)> {
        let &(ticket, id) = self.by_ticket.first()?;
        Some((ticket, self.packs_in(id, |it| it.due() == Some(ticket)).next()?))
    }

    pub fn next_unspent(&self) -> Option<PackId> {
        self.unspent.iter().next()
    }

    /// It comes up again once it has been judged again.
    pub fn pass_over(&mut self, pack: PackId) {
        self.unspent.remove(pack);
    }

    pub fn check_invariants(&self) -> Outcome {
        let (mut bytes, mut by_ticket, mut count) = (Bytes::default(), BTreeSet::new(), 0);
        for (class, pack) in self.packs() {
            let entry = self.get(pack).ok_or("lists a reclaimable pack that has no entry")?;
            *bytes.of(class) += entry.bytes;
            by_ticket.extend(entry.due().map(|ticket| (ticket, SeriesId::of(pack))));
            count += 1;
        }
        agrees("its reclaimable bytes", self.bytes, bytes)?;
        agrees(
            "its reclaimable packs",
            count,
            self.series.values().map(|it| it.sizes.len()).sum(),
        )?;
        agrees("its packs that await sweeps", &self.by_ticket, &by_ticket)
    }
}
