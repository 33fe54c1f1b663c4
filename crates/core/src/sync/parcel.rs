//! The shards that travel in one message, and their packed form.
//!
//! Each distinct cell is written once a message. A run then takes one byte, which holds its length
//! and says which cell it has, unless it is long or its cell is not among the last few.

use std::ops::Range;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ledger::copies::PackCell;
use crate::ledger::runs::{Lattice, Runs, Shared};
use crate::ledger::task::TaskCell;
use crate::ledger::{Shard, ShardKey};

/// A cut loses the message that it interrupts, but a longer message spreads its cells over more
/// runs. This many bytes take 5 s at 250 kbit/s.
const PARCEL_BYTES: usize = 160_000;
/// Estimates of encoded sizes.
const RUN_BYTES: usize = 1;
const CELL_BYTES: usize = 10;
const OTHER_SHARD_BYTES: usize = 200;
/// More than a full parcel and one more shard can have.
const MOST_RUNS: usize = 4 * PARCEL_BYTES;

/// A code's high three bits are a rank among the recent cells, or one of the next three.
const RECENT: usize = 5;
const NEW_CELL: u8 = 5;
const LISTED_CELL: u8 = 6;
const GAP: u8 = 7;
/// Its low five bits are the length, or 0 if that is listed.
const LENGTH_BITS: u32 = 5;

#[derive(Clone, Debug, Default)]
pub struct Parcel(Vec<(ShardKey, Shard)>);

impl Parcel {
    /// Cuts shards, each of which fits its key, into parcels.
    pub fn cut(shards: Vec<(ShardKey, Shard)>) -> impl Iterator<Item = Self> {
        let few = shards.iter().map(|(_, shard)| most_bytes(shard)).sum::<usize>() <= PARCEL_BYTES;
        let mut rest = shards;
        std::iter::from_fn(move || {
            let count = if few { rest.len() } else { count_that_fit(&rest) };
            let after = rest.split_off(count);
            (count > 0).then(|| Self(std::mem::replace(&mut rest, after)))
        })
    }

    pub fn shards(&self) -> &[(ShardKey, Shard)] {
        &self.0
    }
}

/// As if no two runs shared a cell.
fn most_bytes(shard: &Shard) -> usize {
    match shard {
        Shard::Tasks(runs) => runs.len() * (RUN_BYTES + CELL_BYTES),
        Shard::Packs(runs) => runs.len() * (RUN_BYTES + CELL_BYTES),
        Shard::Roll(roll) => roll.names().map(|name| name.len() + CELL_BYTES).sum(),
        Shard::Stems(stems) => stems.0.iter().map(|stem| stem.len() + 1).sum(),
        Shard::Seal(seal) => OTHER_SHARD_BYTES + seal.packed_bytes(),
        Shard::Release(release) => OTHER_SHARD_BYTES + release.most_bytes(),
        Shard::ExactRelease(release) => OTHER_SHARD_BYTES + release.most_bytes(),
        Shard::Sequel(sequel) => OTHER_SHARD_BYTES + sequel.release.most_bytes(),
        Shard::Terms(terms) => OTHER_SHARD_BYTES + terms.most_bytes(),
        Shard::Answer(answer) => OTHER_SHARD_BYTES + answer.most_bytes(),
        _ => OTHER_SHARD_BYTES,
    }
}

fn count_that_fit(shards: &[(ShardKey, Shard)]) -> usize {
    fn shared<C: Lattice>(runs: &Runs<C>, seen: &mut FxHashSet<u64>) -> usize {
        runs.iter().filter(|(_, cell)| !seen.insert(cell.digest())).count()
    }
    let (mut seen, mut bytes) = (FxHashSet::default(), 0);
    let fills = |(_, shard): &(ShardKey, Shard)| {
        let repeats = match shard {
            Shard::Tasks(runs) => shared(runs, &mut seen),
            Shard::Packs(runs) => shared(runs, &mut seen),
            _ => 0,
        };
        bytes += most_bytes(shard) - repeats * CELL_BYTES;
        bytes >= PARCEL_BYTES
    };
    shards.iter().position(fills).map_or(shards.len(), |last| last + 1)
}

#[derive(Default, Serialize, Deserialize)]
struct Packed {
    keys: Vec<ShardKey>,
    tasks: Option<Table<TaskCell>>,
    packs: Option<Table<PackCell>>,
    others: Vec<Shard>,
}

/// The runs of several shards.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound(deserialize = "C: Serialize + Deserialize<'de>"))]
struct Table<C> {
    /// In the order of first use.
    cells: Vec<Shared<C>>,
    /// How many codes each shard has.
    counts: Vec<u16>,
    /// Short and long runs tend to alternate, so the codes that follow a run of one are kept apart
    /// from the others, and each list compresses better.
    codes: (Vec<u8>, Vec<u8>),
    lengths: Vec<u16>,
    places: Vec<u16>,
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
    fn shard(&mut self, runs: &Runs<C>, mut at: u32) {
        let mut count = 0;
        for (range, cell) in runs.iter() {
            if range.start > at {
                self.code(GAP, range.start - at);
                count += 1;
            }
            let choice = self.cell(cell);
            self.code(choice, range.end - range.start);
            (at, count) = (range.end, count + 1);
        }
        self.table.counts.push(count);
    }

    fn cell(&mut self, cell: &Shared<C>) -> u8 {
        let fresh = self.table.cells.len().try_into().expect("a parcel has few cells");
        let place = *self.places.entry(cell.digest()).or_insert(fresh);
        let rank = self.context.recent.iter().position(|&recent| recent == place);
        self.context.used(place);
        if place == fresh {
            self.table.cells.push(cell.clone());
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
    cells: &'a [Shared<C>],
    cells_used: u16,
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
            cells,
            cells_used: 0,
            counts,
            codes: (single, other),
            lengths,
            places,
            context: Context::default(),
        })
    }

    fn shard(&mut self, Range { start: mut at, end }: Range<u32>) -> Option<Arc<Runs<C>>> {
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
            let range = at..at.checked_add(length).filter(|&next| next <= end)?;
            at = range.end;
            let place = match code >> LENGTH_BITS {
                GAP => continue,
                NEW_CELL => {
                    self.cells_used = self.cells_used.checked_add(1)?;
                    self.cells_used - 1
                }
                LISTED_CELL => *self.places.split_off_first()?,
                rank => self.context.recent[usize::from(rank)],
            };
            self.context.used(place);
            runs.push(range, self.cells.get(usize::from(place))?.clone());
        }
        Some(Arc::new(runs))
    }
}

impl Serialize for Parcel {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (mut tasks, mut packs) = (None::<Writer<_>>, None::<Writer<_>>);
        let mut packed = Packed::default();
        for (key, shard) in &self.0 {
            packed.keys.push(*key);
            match (key, shard) {
                (ShardKey::Tasks(batch), Shard::Tasks(runs)) => {
                    tasks.get_or_insert_default().shard(runs, batch.tasks().start);
                }
                (ShardKey::Packs(series), Shard::Packs(runs)) => {
                    packs.get_or_insert_default().shard(runs, series.packs().start);
                }
                _ => packed.others.push(shard.clone()),
            }
        }
        packed.tasks = tasks.map(|writer| writer.table);
        packed.packs = packs.map(|writer| writer.table);
        packed.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Parcel {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Packed { keys, tasks, packs, others } = Packed::deserialize(deserializer)?;
        let mut tasks = tasks.as_ref().and_then(Reader::new);
        let mut packs = packs.as_ref().and_then(Reader::new);
        let mut others = others.into_iter();
        let unpack = |key: ShardKey| {
            let shard = match key {
                ShardKey::Tasks(batch) => Shard::Tasks(tasks.as_mut()?.shard(batch.tasks())?),
                ShardKey::Packs(series) => Shard::Packs(packs.as_mut()?.shard(series.packs())?),
                _ => others.next()?,
            };
            Some((key, shard))
        };
        let shards = (keys.len() <= MOST_RUNS).then(|| keys.into_iter().map(unpack).collect());
        shards.flatten().map(Self).ok_or_else(|| D::Error::custom("its runs do not fit its shards"))
    }
}
