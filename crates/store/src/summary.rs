//! All that a start must know of the stowed packs: which they are, their totals, and the places that they take.
//!
//! It is kept in small rows beside the records, by the commit that changes a stowed pack's own rows.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use corvid_protocol::ids::PackId;
use corvid_protocol::pack::Manifest;
use corvid_protocol::vault::{Inventory, PRIORITIES};
use rangemap::RangeSet;
use rusqlite::{Connection, OptionalExtension, Result};
use serde::{Deserialize, Serialize};

use crate::heap::{Place, Span};
use crate::layout::Layout;
use crate::table::{self, ENTRY, Key, encode};

/// A row has the spans that begin in one such part of so many files. So large packs, which have a file
/// each, share rows, and the many small ones of a shared file do not make one row large.
const ZONE_BYTES: u64 = 1 << 20;
const ZONE_FILES: u64 = 64;

/// Of 128 neighbouring packs, those that are stowed.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// A bit for each, by priority.
    packs: [u128; PRIORITIES],
    items: u64,
    bytes: u64,
    backups: u64,
    backup_bytes: u64,
}

impl Block {
    fn all(&self) -> u128 {
        self.packs.iter().fold(0, |all, packs| all | packs)
    }
}

pub type Zone = (u64, u64);

fn block_of(pack: PackId) -> (PackId, u128) {
    (PackId { seq: pack.seq - pack.seq % u128::BITS, ..pack }, 1 << (pack.seq % u128::BITS))
}

fn zone_of(span: Span) -> Zone {
    (span.file / ZONE_FILES, span.offset / ZONE_BYTES)
}

#[derive(Default, PartialEq, Eq)]
pub struct Summary {
    pub blocks: BTreeMap<PackId, Block>,
    /// Each in order, with neighbours joined.
    pub zones: BTreeMap<Zone, Vec<Span>>,
}

impl Summary {
    pub fn inventory(&self) -> Inventory {
        let mut all = Inventory::default();
        for (&first, block) in &self.blocks {
            let ids = |packs: u128| {
                let bits = (0..u128::BITS - packs.leading_zeros())
                    .filter(move |bit| packs >> bit & 1 == 1);
                bits.map(|bit| PackId { seq: first.seq + bit, ..first })
            };
            all.packs.extend(ids(block.all()));
            for (level, packs) in all.by_priority.iter_mut().zip(block.packs) {
                level.extend(ids(packs));
            }
            (all.items, all.bytes) = (all.items + block.items, all.bytes + block.bytes);
        }
        all
    }

    pub fn backup_bytes(&self) -> u64 {
        self.blocks.values().map(|block| block.backup_bytes).sum()
    }

    pub fn spans(&self) -> impl Iterator<Item = Span> {
        self.zones.values().flatten().copied()
    }

    /// Whether it agrees with itself, and the files hold every pack and a backup of each.
    pub fn lacks_nothing(&self, files: &BTreeMap<u64, u64>) -> bool {
        let bytes = self.blocks.values().map(|it| it.bytes + it.backup_bytes).sum::<u64>();
        self.blocks.values().all(|it| it.backups == u64::from(it.all().count_ones()))
            && self.spans().all(|span| span.is_in(files))
            && self.spans().map(|span| span.len).sum::<u64>() == bytes
    }
}

/// Rows of a summary that are being changed.
#[derive(Default)]
pub struct Draft {
    blocks: BTreeMap<PackId, Block>,
    zones: BTreeMap<Zone, RangeSet<Place>>,
}

fn change(total: &mut u64, by: u64, is_added: bool) {
    *total = if is_added { total.wrapping_add(by) } else { total.wrapping_sub(by) };
}

pub fn has(db: &Connection, pack: PackId) -> Result<bool> {
    let (first, bit) = block_of(pack);
    let block: Option<Block> = table::get_in(db, ENTRY, &Key::Block(first)).optional()?;
    Ok(block.is_some_and(|block| block.all() & bit != 0))
}

impl Draft {
    /// Reads the rows that speak of this pack and these places, or would.
    pub fn read(&mut self, db: &Connection, pack: PackId, layout: Option<&Layout>) -> Result<()> {
        let (first, _) = block_of(pack);
        if let Entry::Vacant(row) = self.blocks.entry(first) {
            let block = table::get_in(db, ENTRY, &Key::Block(first)).optional()?;
            row.insert(block.unwrap_or_default());
        }
        for zone in layout.into_iter().flat_map(Layout::spans).map(zone_of) {
            if let Entry::Vacant(row) = self.zones.entry(zone) {
                let spans: Option<Vec<_>> =
                    table::get_in(db, ENTRY, &Key::Zone(zone)).optional()?;
                row.insert(spans.iter().flatten().map(Span::places).collect());
            }
        }
        Ok(())
    }

    pub fn count_manifest(&mut self, manifest: &Manifest, is_added: bool) {
        let (first, bit) = block_of(manifest.id);
        let block = self.blocks.entry(first).or_default();
        let packs = &mut block.packs[Inventory::level(manifest)];
        *packs = if is_added { *packs | bit } else { *packs & !bit };
        change(&mut block.items, manifest.items.len() as u64, is_added);
        change(&mut block.bytes, manifest.size(), is_added);
    }

    pub fn count_layout(&mut self, pack: PackId, layout: &Layout, is_added: bool) {
        let block = self.blocks.entry(block_of(pack).0).or_default();
        change(&mut block.backups, layout.backup.is_some().into(), is_added);
        change(&mut block.backup_bytes, layout.backup_bytes(), is_added);
        for span in layout.spans().filter(|span| span.len > 0) {
            let places = self.zones.entry(zone_of(span)).or_default();
            if is_added { places.insert(span.places()) } else { places.remove(span.places()) }
        }
    }

    pub fn finish(self) -> Summary {
        let spans = |places: RangeSet<_>| places.into_iter().map(Span::from).collect();
        let zones = self.zones.into_iter().map(|(zone, places)| (zone, spans(places)));
        Summary { blocks: self.blocks, zones: zones.collect() }
    }

    pub fn write(self, db: &Connection) -> Result<()> {
        let Summary { blocks, zones } = self.finish();
        for (first, block) in blocks {
            let row = (block != Block::default()).then(|| encode(&block));
            table::put(db, ENTRY, &Key::Block(first), row.as_deref())?;
        }
        for (zone, spans) in zones {
            let row = (!spans.is_empty()).then(|| encode(&spans));
            table::put(db, ENTRY, &Key::Zone(zone), row.as_deref())?;
        }
        Ok(())
    }
}
