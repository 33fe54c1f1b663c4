//! Checking, as a store is opened, that the index of stowed names agrees with the manifests.

use std::collections::BTreeMap;

use corvid_core::ids::{NameKey, PackId};
use corvid_core::record::Record;
use corvid_core::vault::PackSet;
use rusqlite::Connection;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::heap::Span;
use crate::layout::Layout;
use crate::table::encode;
use crate::vault::Stowed;

const ALL: &str = "SELECT name, pack, key FROM stowed";

/// Takes the rows of stowed packs as a store is opened, and checks them against the index.
#[derive(Default)]
pub struct Census {
    indexed: PackSet,
    pub stowed: Stowed,
    pub spans: Vec<Span>,
    /// The size of the stowed packs' backups, and the packs that lack one.
    pub backup_bytes: u64,
    pub unbacked: Vec<PackId>,
    /// It only checks the rows, and takes none.
    pub leaves_rows: bool,
    /// The length of each heap file.
    files: BTreeMap<u64, u64>,
    /// The sum of the hashes of the index's rows, less that of the rows that it should have.
    surplus: u64,
    /// The bytes that the layouts place in the files.
    bytes: u64,
}

impl Census {
    /// Reads the index. If that fails, the census will not tally.
    pub fn begin(connection: &Connection, files: &BTreeMap<u64, u64>) -> Self {
        let mut census = Self::default();
        if census.read_index(connection).is_err() {
            return Self { surplus: 1, ..Self::default() };
        } else if !census.indexed.is_empty() {
            census.files = files.clone();
        }
        census
    }

    fn read_index(&mut self, connection: &Connection) -> rusqlite::Result<()> {
        let tables = "SELECT 1 FROM sqlite_schema WHERE name = 'stowed'";
        if !connection.prepare(tables)?.exists([])? {
            return Ok(());
        }
        let mut statement = connection.prepare(ALL)?;
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            let (name, pack) = (row.get_ref(0)?.as_blob()?, row.get_ref(1)?.as_blob()?);
            self.surplus = self.surplus.wrapping_add(row_hash(name, pack, NameKey(row.get(2)?)));
            self.indexed.extend(postcard::from_bytes::<PackId>(pack));
        }
        Ok(())
    }

    /// Tells whether the record is of a stowed pack.
    pub fn takes_record(&mut self, record: &Record) -> bool {
        let Record::Pack(manifest) = record else { return false };
        let is_stowed = self.indexed.contains(manifest.id);
        if is_stowed {
            self.stowed.add(manifest);
            let mut names: Vec<_> = manifest.items.iter().map(|item| &*item.name).collect();
            names.sort_unstable();
            names.dedup();
            let pack = encode(&manifest.id);
            for name in names {
                let hash = row_hash(name.as_bytes(), &pack, NameKey::of(name));
                self.surplus = self.surplus.wrapping_sub(hash);
            }
        }
        is_stowed && !self.leaves_rows
    }

    /// Tells whether the layout is of a stowed pack.
    pub fn takes_layout(&mut self, pack: PackId, layout: &Layout) -> bool {
        let is_stowed = self.indexed.contains(pack);
        if is_stowed && layout.covers(0..layout.end(), &self.files) {
            self.bytes += layout.end();
            self.spans.extend(layout.spans());
            self.backup_bytes += layout.backup_bytes();
            self.unbacked.extend((!layout.has_backup(&self.files)).then_some(pack));
        }
        is_stowed && !self.leaves_rows
    }

    /// Whether the index is right, and the files hold every stowed byte.
    pub fn tallies(&self) -> bool {
        self.surplus == 0 && self.bytes == self.stowed.inventory.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.indexed.is_empty() && self.tallies()
    }
}

fn row_hash(name: &[u8], pack: &[u8], key: NameKey) -> u64 {
    xxh3_64_with_seed(name, xxh3_64_with_seed(pack, xxh3_64(&key.0)))
}
