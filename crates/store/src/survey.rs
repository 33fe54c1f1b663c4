//! What counts as damage to the records, for a start and for `corvid fsck` alike.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use rusqlite::Connection;

use crate::census::Census;
use crate::directory::{self, DATABASE, Owner};
use crate::error::{At, Damage, Result, is_unreadable};
use crate::table::Contents;
use crate::{log, mend, old_index, salvage, skim, tally};

/// How every `records.db` begins: pages of 4 KiB with no spare bytes, and a write-ahead log.
const HEADER: &[u8; 24] = b"SQLite format 3\0\x10\0\x02\x02\0\x40\x20\x20";
/// How long the records may be unreadable before they are taken for damaged.
const PATIENCE: Duration = Duration::from_secs(20);

/// A file that is there from when damage is found until it is repaired.
pub fn repair_marker(dir: &Path) -> PathBuf {
    directory::with_suffix(&dir.join(DATABASE), ".repair")
}

/// A file that is there from when a read or a commit has failed until all of the database has been checked.
pub fn doubt_marker(dir: &Path) -> PathBuf {
    directory::with_suffix(&dir.join(DATABASE), ".damaged")
}

pub struct Survey {
    pub database: PathBuf,
    /// The disk refuses the database's first page, and gives all the others.
    pub lacks_first_page: bool,
    /// How many commits the database must have.
    pub commits: u64,
    pub damage: Vec<Damage>,
}

impl Survey {
    /// Looks for the signs that SQLite would wipe out or overlook, so it comes before any connection.
    /// Unless it `is_thorough`, a passing error can be taken for damage.
    pub fn begin(
        dir: &Path,
        owner: Option<&Owner>,
        has_bytes: bool,
        is_thorough: bool,
    ) -> Result<Self> {
        let database = directory::database(dir);
        if is_thorough {
            wait_until_readable(&database);
        }
        let mut damage = Vec::from_iter(log::check(&database)?);
        let lacks_first_page = lacks_only_first_page(&database);
        if database.metadata().map_or(0, |file| file.len()) == 0 {
            let lost = Damage::Database("the file is missing or empty".into());
            if has_bytes {
                damage.push(lost);
            }
        } else if lacks_first_page {
            damage.push(Damage::Database("its first page cannot be read".into()));
        } else if has_wrong_header(&database)? {
            damage.push(Damage::Database("its header is wrong".into()));
        }
        if damage.is_empty() && directory::look_up(&repair_marker(dir))?.is_some() {
            damage.push(Damage::Database("an earlier repair did not finish".into()));
        }
        let commits = tally::read(dir);
        if commits.is_none() && owner.is_some_and(|owner| !owner.is_old) {
            damage.push(Damage::Tally);
        }
        Ok(Self { database, lacks_first_page, commits: commits.unwrap_or(0), damage })
    }

    /// Reads every row that can be read.
    pub fn read(&mut self, connection: &Connection, census: Census) -> Result<Contents> {
        let contents = salvage::read(connection, &self.database, census, &mut self.damage)?;
        self.check(&contents);
        Ok(contents)
    }

    /// Finds what is missing from contents that are sound in themselves.
    pub fn check(&mut self, contents: &Contents) {
        if self.damage.is_empty() && contents.commits < self.commits {
            self.damage.push(Damage::LostCommits(self.commits - contents.commits));
        } else if self.damage.is_empty() && !contents.census.tallies() {
            self.damage.push(Damage::Stowed);
        }
    }

    /// As [`Self::read`], leaving out the rows of stowed packs.
    pub fn read_unstowed(
        &mut self,
        connection: &Connection,
        files: &BTreeMap<u64, u64>,
    ) -> Result<Contents> {
        let mut census = Census::new(files);
        census.unconverted = old_index::packs(connection);
        let skimmed = || skim::read(connection, &self.database, files, true);
        let Some(contents) = census.unconverted.is_empty().then(skimmed).flatten() else {
            return self.read(connection, census);
        };
        self.check(&contents);
        Ok(contents)
    }

    /// Begins again, on the database that a repair has written.
    pub fn after_repair(&self) -> Self {
        Self {
            database: self.database.clone(),
            lacks_first_page: false,
            commits: 0,
            damage: Vec::new(),
        }
    }
}

/// A repair gives up what it cannot read, so an error must last before it counts as damage.
pub fn wait_until_readable(database: &Path) {
    let is_refused = |suffix| {
        let file = File::open(directory::with_suffix(database, suffix));
        let read = file.and_then(|mut file| io::copy(&mut file, &mut io::sink()));
        read.is_err_and(|error| is_unreadable(&error))
    };
    let began = Instant::now();
    while ["", "-wal"].into_iter().any(is_refused) && began.elapsed() < PATIENCE {
        thread::sleep(PATIENCE / 100);
    }
}

fn lacks_only_first_page(database: &Path) -> bool {
    let read = File::open(database).and_then(|file| file.read_at(&mut [0], 0));
    read.is_err_and(|error| is_unreadable(&error))
        && mend::copy_later_pages(database, &mut io::sink()).is_ok_and(|bytes| bytes > 0)
}

/// A header that cannot be read is left for SQLite to judge.
fn has_wrong_header(database: &Path) -> Result<bool> {
    let mut header = [0; HEADER.len()];
    match File::open(database) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        file => Ok(file.at(database)?.read_exact_at(&mut header, 0).is_ok() && header != *HEADER),
    }
}

/// Puts a wrong header right, so that the rows behind it can be read.
pub fn mend_header(database: &Path) -> Result<()> {
    if has_wrong_header(database)? {
        let file = File::options().write(true).open(database).at(database)?;
        file.write_all_at(HEADER, 0).at(database)?;
    }
    Ok(())
}
