//! Opening a store, whatever state a crash, a full disk or damage left it in.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::mem::take;
use std::path::Path;
use std::sync::Arc;

use corvid_core::ids::PackId;
use corvid_core::record::Record;
use parking_lot::Mutex;

use crate::census::Census;
use crate::commit::Committer;
use crate::directory::{self, DATABASE, HEAP, RESERVE};
use crate::error::{At, Damage, Error, Result};
use crate::heap::{self, Heap};
use crate::layout::Layout;
use crate::reserve::Reserve;
use crate::restore::{claim, missing_packs, restore_packs};
use crate::store::{Pack, Shared, State, Store};
use crate::table::{Contents, Table, undecodable};
use crate::vault::Lookups;
use crate::{log, rebuild, salvage};

pub struct Options {
    /// Who the store is for. A store that was made for another is refused.
    pub owner: String,
    /// Room held in a file for the records. Packs leave as much again free.
    pub reserve_bytes: u64,
    /// The size at which the database's log starts over. A smaller one costs more fsyncs.
    pub log_bytes: u64,
    /// Called by the reader that finds a stored pack's bytes missing or wrong.
    pub on_rot: Box<dyn Fn(PackId) + Send + Sync>,
}

pub struct Opened {
    pub store: Store,
    pub committer: Committer,
    /// Every record that verified, but for those of stowed packs.
    pub records: Vec<Record>,
    pub damage: Vec<Damage>,
    /// Packs whose records were lost to damage, and restored from their backups.
    pub salvaged: Vec<PackId>,
}

/// Opens the store in `dir`, or makes one if `dir` is absent or empty.
pub fn open(dir: &Path, options: Options) -> Result<Opened> {
    let lock = directory::lock(dir)?;
    let mut damage = Vec::new();
    let (database, heap_dir) = (dir.join(DATABASE), dir.join(HEAP));
    let owner = directory::read_owner(dir)?;
    match &owner {
        Some(found) if found.name != options.owner => {
            let (found, expected) = (found.name.clone(), options.owner);
            return Err(Error::Owner { path: dir.into(), found, expected });
        }
        None if database.exists() => damage.push(Damage::FormatFile),
        None if directory::has_foreign_files(dir)? => return Err(Error::NotAStore(dir.into())),
        _ => {}
    }
    let mut reserve = Reserve::open(&dir.join(RESERVE), options.reserve_bytes)?;
    if owner.is_none_or(|owner| owner.is_old) {
        reserve.spend_on(|| directory::write_owner(dir, &options.owner))?;
    }
    reserve.spend_on(|| directory::create(&heap_dir))?;
    let files = heap::list(&heap_dir)?;

    let mut lost = Vec::from_iter(log::check(&database)?);
    if !files.is_empty() && database.metadata().map_or(0, |file| file.len()) == 0 {
        lost.push(Damage::Database("the file is missing or empty".into()));
    }
    // SQLite wipes out those two signs as it opens, so a repair that is cut short needs another.
    let repairing = directory::with_suffix(&database, ".repair");
    if !lost.is_empty() {
        reserve.spend_on(|| File::create(&repairing).at(&repairing))?;
        directory::sync(dir)?;
    } else if repairing.exists() {
        lost.push(Damage::Database("an earlier repair did not finish".into()));
    }
    reserve.spend_on(|| log::rewrite(&database))?;
    let (table, mut contents) = reserve.spend_on(|| load(&database, &files, &mut lost))?;
    let mut salvaged = Vec::new();
    let table = match table {
        Some(table) if lost.is_empty() => table,
        damaged => {
            let (old, mut kept) = (damaged.as_ref().map(Table::connection), take(&mut contents));
            if let Some(old) = old.filter(|_| !kept.census.is_empty()) {
                drop(kept);
                kept = rebuild::read(old, &database, &files)?;
            }
            salvaged = restore_packs(&heap_dir, &files, &mut kept)?;
            reserve.spend_on(|| rebuild::draft(old, &database, &kept))?;
            drop((damaged, kept));
            rebuild::replace(&database)?;
            directory::remove_if_present(&repairing)?;
            let table = reserve.spend_on(|| Table::open(&database))?;
            let mut again = Vec::new();
            contents = read(&table, &database, &files, &mut again)?;
            again.pop().map_or(Ok(table), |harm| Err(undecodable(harm))).at(&database)?
        }
    };
    table.limit_log(options.log_bytes)?;
    // This writes again the pages of any checkpoint that failed, before anyone hears what they hold.
    reserve.spend_on(|| table.checkpoint())?;
    directory::sync(dir)?;
    damage.append(&mut lost);
    damage.extend(missing_packs(&contents, &files).into_iter().map(Damage::Missing));

    let Census { stowed, spans, .. } = contents.census;
    let claimed = contents.layouts.values().flat_map(Layout::spans).chain(spans);
    let heap = Arc::new(Heap::new(heap_dir, options.reserve_bytes, &files, claimed));
    let mut state = index(&contents.records, contents.layouts);
    state.stowed = stowed;
    let (state, lookups) = (Mutex::new(state), Lookups::new(&database));
    let (failed_sync, on_rot) = (Mutex::default(), options.on_rot);
    let store = Store(Arc::new(Shared { heap, state, lookups, failed_sync, on_rot, _lock: lock }));
    match reserve.refill() {
        Ok(()) | Err(Error::Full(_)) => {}
        Err(error) => return Err(error),
    }
    let committer = Committer::new(store.clone(), table, reserve);
    Ok(Opened { store, committer, records: contents.records, damage, salvaged })
}

/// Gives no table if the database is too damaged to open.
fn load(
    database: &Path,
    files: &BTreeMap<u64, u64>,
    damage: &mut Vec<Damage>,
) -> Result<(Option<Table>, Contents)> {
    match Table::open(database) {
        Ok(table) => {
            let contents = read(&table, database, files, damage)?;
            Ok((Some(table), contents))
        }
        Err(Error::Database { cause, .. }) if salvage::is_damage(&cause) => {
            damage.push(Damage::Database(cause.to_string()));
            Ok((None, Contents::default()))
        }
        Err(error) => Err(error),
    }
}

fn read(
    table: &Table,
    database: &Path,
    files: &BTreeMap<u64, u64>,
    damage: &mut Vec<Damage>,
) -> Result<Contents> {
    let census = Census::begin(table.connection(), files);
    let contents = salvage::read(table.connection(), database, census, damage)?;
    if damage.is_empty() && !contents.census.tallies() {
        damage.push(Damage::Stowed);
    }
    Ok(contents)
}

/// The packs of which no record speaks are dropped by the first commit.
fn index(records: &[Record], layouts: BTreeMap<PackId, Layout>) -> State {
    let mut state = State::default();
    let mut orphans: BTreeSet<_> = layouts.keys().copied().collect();
    state.packs =
        layouts.into_iter().map(|(id, layout)| (id, Pack { layout, ..Pack::default() })).collect();
    for record in records {
        if let Some((pack, _)) = claim(record) {
            orphans.remove(&pack);
        }
        state.note(record);
    }
    orphans.into_iter().for_each(|pack| state.drop_pack(pack));
    state
}
