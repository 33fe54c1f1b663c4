//! The table of stowed packs, which a start does not have to read.
//!
//! Stowing moves a pack's record and layout there unchanged. The [index](crate::index) and the
//! [summary](crate::summary) only repeat those rows, and follow them here, within the transaction.

use std::collections::BTreeSet;

use corvid_protocol::ids::PackId;
use corvid_protocol::pack::SharedManifest;
use corvid_protocol::record::{Record, RecordKey};
use rusqlite::{Connection, OptionalExtension, Result};

use crate::index::lines_of;
use crate::keys;
use crate::layout::Layout;
use crate::summary::{self, Draft};
use crate::table::{self, Changes, ENTRY, Key, STOWAGE, encode};
use crate::tree::{Editor, Edits};

fn keys_of(pack: PackId) -> [Key; 2] {
    [Key::Record(RecordKey::Pack(pack)), Key::Layout(pack)]
}

pub fn manifest_of(record: Record) -> Option<SharedManifest> {
    if let Record::Pack(manifest) = record { Some(manifest) } else { None }
}

struct Rows {
    manifest: Option<SharedManifest>,
    layout: Option<Layout>,
}

impl Rows {
    fn read(db: &Connection, table: &str, pack: PackId) -> Result<Self> {
        let [record, layout] = keys_of(pack);
        let manifest = table::get_in(db, table, &record).optional()?.and_then(manifest_of);
        Ok(Self { manifest, layout: table::get_in(db, table, &layout).optional()? })
    }

    fn after(&self, changes: &Changes, pack: PackId) -> Self {
        let record = changes.records.get(&RecordKey::Pack(pack));
        Self {
            manifest: record.map_or(self.manifest.clone(), |it| it.clone().and_then(manifest_of)),
            layout: changes.layouts.get(&pack).unwrap_or(&self.layout).clone(),
        }
    }

    fn encode(&self) -> [Option<Vec<u8>>; 2] {
        [
            self.manifest.clone().map(|it| encode(&Record::Pack(it))),
            self.layout.as_ref().map(encode),
        ]
    }

    fn count(&self, db: &Connection, pack: PackId, draft: &mut Draft, adds: bool) -> Result<()> {
        draft.read(db, pack, self.layout.as_ref())?;
        self.manifest.iter().for_each(|manifest| draft.count_manifest(manifest, adds));
        self.layout.iter().for_each(|layout| draft.count_layout(pack, layout, adds));
        Ok(())
    }
}

/// Writes the changes to the packs that are stowed before or after them, and gives those packs.
pub fn write(db: &Connection, changes: &Changes) -> Result<BTreeSet<PackId>> {
    let whole = |key: &RecordKey| if let RecordKey::Pack(pack) = *key { Some(pack) } else { None };
    let others = changes.layouts.keys().chain(changes.stowed.keys()).copied();
    let changed = BTreeSet::from_iter(changes.records.keys().filter_map(whole).chain(others));
    let (mut draft, mut edits) = (Draft::default(), <[Edits; 2]>::default());
    let mut keys = Vec::new();
    let (mut packs, mut stowed) = (BTreeSet::new(), Vec::new());
    for pack in changed {
        let was_stowed = summary::has(db, pack)?;
        let is_wanted = changes.stowed.get(&pack).map_or(was_stowed, |&(_, is_stowed)| is_stowed);
        if !was_stowed && !is_wanted {
            continue;
        } else if packs.is_empty() && !table::exists(db, STOWAGE)? {
            db.execute_batch(&table::setup(STOWAGE))?;
            Editor::plant(db)?;
            keys::plant(db)?;
        }
        packs.insert(pack);
        let from = if was_stowed { STOWAGE } else { ENTRY };
        let old = Rows::read(db, from, pack)?;
        let new = old.after(changes, pack);
        let is_stowed = is_wanted && new.manifest.is_some();
        let to = if is_stowed { STOWAGE } else { ENTRY };
        for (key, row) in keys_of(pack).iter().zip(new.encode()) {
            if from != to {
                table::put(db, from, key, None)?;
            }
            table::put(db, to, key, row.as_deref())?;
        }
        if was_stowed {
            // The summary has it, so a row that is not found has been lost.
            old.manifest.as_ref().ok_or(rusqlite::Error::QueryReturnedNoRows)?;
            old.count(db, pack, &mut draft, false)?;
        }
        let out = old.manifest.as_deref().filter(|_| was_stowed);
        let into = new.manifest.as_deref().filter(|_| is_stowed);
        if out != into {
            out.inspect(|it| lines_of(it, |tree, line| edits[tree as usize].out.push(line)));
            into.inspect(|it| lines_of(it, |tree, line| edits[tree as usize].into.push(line)));
            keys.extend(out.into_iter().flat_map(|it| keys::lines_of(it, -1)));
            keys.extend(into.into_iter().flat_map(|it| keys::lines_of(it, 1)));
        }
        stowed.extend(is_stowed.then_some((pack, new)));
    }
    // Only now, since a place can pass from one pack to another.
    for (pack, rows) in stowed {
        rows.count(db, pack, &mut draft, true)?;
    }
    if !packs.is_empty() {
        Editor::edit(db, edits)?;
        keys::add(db, &keys)?;
    }
    draft.write(db).map(|()| packs)
}
