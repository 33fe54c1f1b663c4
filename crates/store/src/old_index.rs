//! Up to format 1.7, stowed packs lay among the other rows, and a table of their names told which they were.

use corvid_protocol::ids::PackId;
use corvid_protocol::pack::Manifest;
use corvid_protocol::record::RecordKey;
use rusqlite::{Connection, params};

use crate::blocks::PackBits;
use crate::error::{At, Error, Result};
use crate::reserve::Reserve;
use crate::salvage::verdict;
use crate::stowage::manifest_of;
use crate::table::{self, Changes, ENTRY, Key, Table, blob, encode};

pub const SETUP: &str = "
    CREATE TABLE IF NOT EXISTS stowed (
        name BLOB NOT NULL,
        pack BLOB NOT NULL,
        key BLOB NOT NULL,
        PRIMARY KEY (name, pack)
    ) WITHOUT ROWID;
    CREATE INDEX IF NOT EXISTS stowed_by_key ON stowed (key);";
const HAS: &str = "SELECT 1 FROM stowed WHERE name = ?1 AND pack = ?2";
/// Each batch writes the top of the trie of keys again, so they are large.
const BATCH_ITEMS: usize = 100_000;

/// The packs that it names, as far as it can be read.
pub fn packs(db: &Connection) -> PackBits {
    let mut packs = PackBits::default();
    _ = db.prepare("SELECT pack FROM stowed").and_then(|mut statement| {
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            if let Some(pack) = blob(row, 0).and_then(|it| postcard::from_bytes(it).ok()) {
                packs.insert(pack);
            }
        }
        Ok(())
    });
    packs
}

/// Goes by one item, since a pack's names were all added and removed in one commit.
pub fn has(db: &Connection, pack: &Manifest) -> bool {
    let Some(item) = pack.items.first() else { return false };
    let values = params![item.name.as_bytes(), encode(&pack.id)];
    db.prepare_cached(HAS).and_then(|mut it| it.exists(values)).unwrap_or(false)
}

/// Moves the packs of a sound database to the stowage, and drops the old index. It may be cut short and
/// done again. Packs for which there is no room stay among the records, and the node stows them later.
pub fn convert(table: &mut Table, reserve: &mut Reserve) -> Result<()> {
    let (db, packs) = (table.connection(), packs(table.connection()));
    if packs.is_empty()
        || !table::has_sound_schema(db).at(table.path())?
        || verdict(db, "integrity_check(1)").at(table.path())? != "ok"
    {
        return Ok(());
    }
    // The new index takes the pages that this frees.
    reserve.spend_on(|| table.execute("DROP INDEX IF EXISTS stowed_by_key"))?;
    let (mut left, mut most) = (Vec::from_iter(packs.to_set().iter()), BATCH_ITEMS);
    while !left.is_empty() && most > 0 {
        let (batch, count) = batch(table.connection(), &left, most).at(table.path())?;
        match table.write(&batch) {
            Err(Error::Full(_)) => most = table.empty_log().map_or(0, |()| most / 4),
            outcome => outcome.map(|()| drop(left.drain(..count)))?,
        }
    }
    reserve.spend_on(|| table.execute("DROP TABLE stowed"))?;
    reserve.spend_on(|| table.empty_log())
}

/// Stows the first few packs, and tells how many it has dealt with.
fn batch(db: &Connection, packs: &[PackId], most: usize) -> rusqlite::Result<(Changes, usize)> {
    let (mut batch, mut items, mut count) = (Changes::default(), 0, 0);
    while let Some(&pack) = packs.get(count).filter(|_| items < most) {
        count += 1;
        match table::get_in(db, ENTRY, &Key::Record(RecordKey::Pack(pack))).map(manifest_of) {
            Ok(Some(manifest)) => {
                items += manifest.items.len();
                batch.stowed.insert(pack, (manifest, true));
            }
            Ok(None) | Err(rusqlite::Error::QueryReturnedNoRows) => {}
            Err(error) => return Err(error),
        }
    }
    Ok((batch, count))
}
