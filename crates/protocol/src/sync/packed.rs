//! The form in which a [`Parcel`] is sent.
//!
//! Each distinct cell is listed once a message, and written out only if the session has not lately
//! carried it. A run then takes one byte, which holds its length and says which cell it has, unless
//! it is long or its cell is not among the last few.

use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::parcel::Parcel;
use crate::ledger::copies::PackCell;
use crate::ledger::runs::{Lattice, Runs, Shared};
use crate::ledger::task::TaskCell;
use crate::ledger::{Shard, ShardKey};
use crate::limits::SizeLimits;

/// More than a full parcel and one more shard can have.
const MOST_RUNS: usize = 4 * SizeLimits::REAL.parcel_bytes;

/// A code's high three bits are a rank among the recent cells, or one of the next three.
const RECENT: usize = 5;
const NEW_CELL: u8 = 5;
const LISTED_CELL: u8 = 6;
const GAP: u8 = 7;
/// Its low five bits are the length, or 0 if that is listed.
const LENGTH_BITS: u32 = 5;

/// How many cells of each kind a session remembers. Four times as many would save 4% of the bytes.
const SLOTS: usize = 1 << u8::BITS;

/// What one end of a session remembers of the cells that it has carried. Both ends change it alike.
pub struct Cells<T, P> {
    tasks: Slots<T>,
    packs: Slots<P>,
}

/// The sender needs only their digests.
pub type SentCells = Cells<u64, u64>;
pub type ReceivedCells = Cells<Shared<TaskCell>, Shared<PackCell>>;

impl<T, P> Default for Cells<T, P> {
    fn default() -> Self {
        Self { tasks: Slots(Vec::new()), packs: Slots(Vec::new()) }
    }
}

/// Each cell with the index at which its last run ended. A node works through a lot in order, so
/// that is where the next one mostly begins.
struct Slots<C>(Vec<Option<(C, u32)>>);

impl<C> Slots<C> {
    fn of<T>(&mut self, cell: &Shared<T>) -> &mut Option<(C, u32)> {
        self.0.resize_with(SLOTS, || None);
        &mut self.0[usize::from(slot_of(cell))]
    }
}

fn slot_of<T>(cell: &Shared<T>) -> u8 {
    cell.digest() as u8
}

#[derive(Default, Serialize, Deserialize)]
pub struct Packed {
    keys: Vec<ShardKey>,
    tasks: Option<Table<TaskCell>>,
    packs: Option<Table<PackCell>>,
    others: Vec<Shard>,
}

/// The runs of several shards.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound(deserialize = "C: Lattice + Deserialize<'de>"))]
struct Table<C> {
    /// In the order of first use.
    cells: Vec<Listed<C>>,
    /// How many codes each shard has.
    counts: Vec<u16>,
    /// Short and long runs tend to alternate, so the codes that follow a run of one are kept apart
    /// from the others, and each list compresses better.
    codes: (Vec<u8>, Vec<u8>),
    lengths: Vec<u16>,
    places: Vec<u16>,
}

/// In plain bits and bytes, which is how the codec writes it most briefly.
#[derive(Serialize, Deserialize)]
#[serde(bound(deserialize = "C: Lattice + Deserialize<'de>"))]
struct Listed<C> {
    known: Option<Known>,
    new: Option<Shared<C>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Known {
    slot: u8,
    /// Its run begins where the slot's last one ended, so no gap is coded before it.
    resumes: bool,
}

/// What the writer and the reader of a table both track.
#[derive(Default)]
struct Context {
    /// The places of the last cells used, latest first.
    recent: [u16; RECENT],
    after_single: bool,
}

impl Context {
    fn used(&mut self, place: u16) {
        let rank = self.recent.iter().position(|&recent| recent == place).unwrap_or(RECENT - 1);
        self.recent.copy_within(..rank, 1);
        self.recent[0] = place;
    }
}

#[derive(Default)]
struct Writer<C> {
    table: Table<C>,
    context: Context,
    places: FxHashMap<u64, u16>,
}

impl<C: Lattice> Writer<C> {
    fn shard(&mut self, runs: &Runs<C>, mut at: u32, slots: &mut Slots<u64>) {
        let mut count = 0;
        for (range, cell) in runs.iter() {
            let before = slots.of(cell).replace((cell.digest(), range.end));
            let last_end = before.filter(|&(known, _)| known == cell.digest()).map(|(_, end)| end);
            let known =
                last_end.map(|end| Known { slot: slot_of(cell), resumes: end == range.start });
            let choice = self.cell(cell, known);
            if range.start > at && !(choice == NEW_CELL && last_end == Some(range.start)) {
                self.code(GAP, range.start - at);
                count += 1;
            }
            self.code(choice, range.end - range.start);
            (at, count) = (range.end, count + 1);
        }
        self.table.counts.push(count);
    }

    fn cell(&mut self, cell: &Shared<C>, known: Option<Known>) -> u8 {
        let fresh = self.table.cells.len().try_into().expect("a parcel has few cells");
        let place = *self.places.entry(cell.digest()).or_insert(fresh);
        let rank = self.context.recent.iter().position(|&recent| recent == place);
        self.context.used(place);
        if place == fresh {
            self.table.cells.push(Listed { known, new: known.is_none().then(|| cell.clone()) });
            NEW_CELL
        } else if let Some(rank) = rank {
            rank as u8
        } else {
            self.table.places.push(place);
            LISTED_CELL
        }
    }

    fn code(&mut self, choice: u8, length: u32) {
        let short = if length >> LENGTH_BITS == 0 { length as u8 } else { 0 };
        if short == 0 {
            self.table.lengths.push(length.try_into().expect("a shard is short"));
        }
        let (single, other) = &mut self.table.codes;
        let after_single = std::mem::replace(&mut self.context.after_single, length == 1);
        if after_single { single } else { other }.push(choice << LENGTH_BITS | short);
    }
}

struct Reader<'a, C> {
    listed: &'a [Listed<C>],
    /// Those that have been used so far.
    cells: Vec<Shared<C>>,
    counts: &'a [u16],
    codes: (&'a [u8], &'a [u8]),
    lengths: &'a [u16],
    places: &'a [u16],
    context: Context,
}

impl<'a, C: Lattice> Reader<'a, C> {
    fn new(table: &'a Table<C>) -> Option<Self> {
        let Table { cells, counts, codes: (single, other), lengths, places } = table;
        (single.len() + other.len() <= MOST_RUNS).then(|| Self {
            listed: cells,
            cells: Vec::with_capacity(cells.len()),
            counts,
            codes: (single, other),
            lengths,
            places,
            context: Context::default(),
        })
    }

    fn shard(
        &mut self,
        Range { start: mut at, end }: Range<u32>,
        slots: &mut Slots<Shared<C>>,
    ) -> Option<Arc<Runs<C>>> {
        let count = usize::from(*self.counts.split_off_first()?);
        let mut runs = Runs::with_capacity(count.min(self.codes.0.len() + self.codes.1.len()));
        for _ in 0..count {
            let (single, other) = &mut self.codes;
            let code = *if self.context.after_single { single } else { other }.split_off_first()?;
            let length = match code & ((1 << LENGTH_BITS) - 1) {
                0 => u32::from(*self.lengths.split_off_first()?),
                short => short.into(),
            };
            self.context.after_single = length == 1;
            let place = match code >> LENGTH_BITS {
                GAP => {
                    at = at.checked_add(length)?;
                    continue;
                }
                NEW_CELL => self.take_up_cell(&mut at, slots)?,
                LISTED_CELL => *self.places.split_off_first()?,
                rank => self.context.recent[usize::from(rank)],
            };
            self.context.used(place);
            let range = at..at.checked_add(length).filter(|&next| next <= end)?;
            let cell = self.cells.get(usize::from(place))?;
            at = range.end;
            *slots.of(cell) = Some((cell.clone(), at));
            runs.push(range, cell.clone());
        }
        Some(Arc::new(runs))
    }

    /// Gives the place of the next listed cell, and moves on to where its run resumes, if it does.
    fn take_up_cell(&mut self, at: &mut u32, slots: &Slots<Shared<C>>) -> Option<u16> {
        let listed = self.listed.split_off_first()?;
        let place = self.cells.len().try_into().ok()?;
        self.cells.push(match listed.known {
            None => listed.new.clone()?,
            Some(known) => {
                let (cell, end) = slots.0.get(usize::from(known.slot))?.clone()?;
                if known.resumes {
                    *at = Some(end).filter(|end| end >= at)?;
                }
                cell
            }
        });
        Some(place)
    }
}

impl Parcel {
    pub fn pack(&self, sent: &mut SentCells) -> Packed {
        let (mut tasks, mut packs) = (None::<Writer<_>>, None::<Writer<_>>);
        let mut packed = Packed { keys: Vec::with_capacity(self.0.len()), ..Packed::default() };
        for (key, shard) in &self.0 {
            packed.keys.push(*key);
            match (key, shard) {
                (ShardKey::Tasks(batch), Shard::Tasks(runs)) => {
                    tasks.get_or_insert_default().shard(runs, batch.tasks().start, &mut sent.tasks);
                }
                (ShardKey::Packs(series), Shard::Packs(runs)) => {
                    packs.get_or_insert_default().shard(
                        runs,
                        series.packs().start,
                        &mut sent.packs,
                    );
                }
                _ => packed.others.push(shard.clone()),
            }
        }
        packed.tasks = tasks.map(|writer| writer.table);
        packed.packs = packs.map(|writer| writer.table);
        packed
    }
}

impl Packed {
    /// Gives `None` if its runs do not fit its shards.
    pub fn unpack(self, received: &mut ReceivedCells) -> Option<Parcel> {
        let Self { keys, tasks, packs, others } = self;
        let mut tasks = tasks.as_ref().and_then(Reader::new);
        let mut packs = packs.as_ref().and_then(Reader::new);
        let mut others = others.into_iter();
        let unpack = |key: ShardKey| {
            let shard = match key {
                ShardKey::Tasks(batch) => {
                    Shard::Tasks(tasks.as_mut()?.shard(batch.tasks(), &mut received.tasks)?)
                }
                ShardKey::Packs(series) => {
                    Shard::Packs(packs.as_mut()?.shard(series.packs(), &mut received.packs)?)
                }
                _ => others.next()?,
            };
            Some((key, shard))
        };
        let shards = (keys.len() <= MOST_RUNS).then(|| keys.into_iter().map(unpack).collect());
        shards.flatten().map(Parcel)
    }
}

/// As the first parcel of a session.
impl Serialize for Parcel {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.pack(&mut SentCells::default()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Parcel {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let parcel = Packed::deserialize(deserializer)?.unpack(&mut ReceivedCells::default());
        parcel.ok_or_else(|| D::Error::custom("its runs do not fit its shards"))
    }
}
