//! Backing out of an upgrade that does not fit.
//!
//! A start raises the format, and its first commit converts the records. If that finds no room, the new
//! program cannot even delete. So the format is put back, and the earlier program can go on.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use corvid_core::record::RecordKey;

use crate::directory::{self, FORMAT};
use crate::table::{Changes, encode};

/// Merely opening an earlier format than this writes a row that its program cannot read.
const UNTOUCHED_BY_OPENING: &str = "corvid store 1.5\n";
/// What SQLite takes for a row besides its value: the key twice, and the checksum.
const ROW_BYTES: usize = 100;

pub struct Upgrade {
    path: PathBuf,
    earlier: String,
}

impl Upgrade {
    /// Call before the format is raised. `None` if there will be no way back.
    pub fn begin(dir: &Path) -> Option<Self> {
        let path = directory::small_file(dir, FORMAT);
        let earlier = std::fs::read_to_string(&path).ok()?;
        earlier.starts_with(UNTOUCHED_BY_OPENING).then_some(Self { path, earlier })
    }

    /// Tells whether it did. Both texts are of one length, so this takes no room.
    pub fn undo(self) -> bool {
        let write = |file: File| file.write_all_at(self.earlier.as_bytes(), 0).and(file.sync_all());
        File::options().write(true).open(&self.path).and_then(write).is_ok()
    }
}

/// Whether these replace records of an earlier format.
pub fn converts(changes: &Changes) -> bool {
    changes.records.keys().any(|key| matches!(key, RecordKey::OldShard(_)))
}

/// Free bytes that are enough. Rows go to the log and then to the database, in pages that may be half empty.
pub fn room_for(changes: &Changes) -> u64 {
    let rows = changes.records.values().map(|record| encode(record).len() + ROW_BYTES);
    4 * rows.sum::<usize>() as u64
}
