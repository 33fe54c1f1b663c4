//! Getting a database that SQLite cannot open at all into a state in which its rows can be read.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::directory::{self, DATABASE, SPARE, with_suffix};
use crate::error::{At, Result};
use crate::rebuild;
use crate::table::PAGE_BYTES;

/// Where SQLite's header has the number of pages. With 0 there, it goes by the size of the file.
const PAGE_COUNT_OFFSET: u64 = 28;

/// Copies all but the first page, and tells how many bytes that was.
pub fn copy_later_pages(database: &Path, to: &mut impl Write) -> io::Result<u64> {
    let mut file = File::open(database)?;
    file.seek(SeekFrom::Start(PAGE_BYTES))?;
    io::copy(&mut file, to)
}

/// Replaces the database with a copy that has the first page of a new one. That page holds the
/// tables' definitions and no row, so nothing is given up. The log still applies.
pub fn replace_first_page(database: &Path) -> Result<()> {
    let draft = rebuild::draft_path(database);
    rebuild::empty_draft(database)?.empty_log()?;
    let copy = || {
        let mut file = File::options().write(true).open(&draft)?;
        file.set_len(PAGE_BYTES)?;
        file.write_all_at(&[0; 4], PAGE_COUNT_OFFSET)?;
        file.seek(SeekFrom::End(0))?;
        copy_later_pages(database, &mut file)?;
        file.sync_all()?;
        fs::rename(&draft, database)
    };
    copy().at(database)?;
    directory::sync(&database.with_file_name("."))
}

/// Gives the database a name beside which a log and its index can be kept, and tells which.
///
/// A file whose inode is damaged can be neither removed nor replaced, and SQLite chooses the names of
/// those two. The database has its usual name back once they are mended. The log moves with it, unless
/// it `is_lost`.
pub fn avoid_bad_inodes(dir: &Path, is_lost: bool) -> Result<PathBuf> {
    let beside = |database: &Path| ["-wal", "-shm"].map(|suffix| with_suffix(database, suffix));
    let (from, usual) = (directory::database(dir), dir.join(DATABASE));
    let is_blocked = beside(&usual).iter().any(|file| directory::has_bad_inode(file));
    let to = if is_blocked { with_suffix(&usual, SPARE) } else { usual };
    if from == to {
        return Ok(to);
    }
    let if_present = |moved: io::Result<()>| match moved {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        other => other.at(&from),
    };
    let (old, new) = (beside(&from), beside(&to));
    new.iter().try_for_each(|file| directory::remove_if_present(file))?;
    if !(is_lost && directory::has_bad_inode(&old[0])) {
        // It has both names for a while, so that a crash leaves it beside the database.
        if_present(fs::hard_link(&old[0], &new[0]))?;
    }
    directory::sync(dir)?;
    if_present(fs::rename(&from, &to))?;
    directory::sync(dir)?;
    for file in old {
        _ = fs::remove_file(file);
    }
    Ok(to)
}
