//! Choosing the store to run on, so that no mount and no failing disk hides what a node has confirmed.
//!
//! A node runs in its data folder, unless a disk that it has used there is away or keeps failing. It then
//! waits a little, and runs on a *spare* store beside its keys. A store that a mount has covered is moved
//! there too, or onto the new disk. Each start in the data folder [takes in](crate::opening) what these
//! *side stores* hold. Whatever stays out of reach is a [`StoreTrouble`], which the whole fleet is told.

mod beneath;
mod note;
mod probe;
mod table;
#[cfg(test)]
mod tests;

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use corvid_core::figures::StoreTrouble;
use corvid_store::{Tenant, may_exist};
use rustix::fs::{Access, access};

use self::beneath::{Covered, is_same, through};
use self::note::Note;
use self::probe::Probe;
use self::table::Table;
use crate::error::Error;
use crate::leftover::{Leftover, Rest};
use crate::mail::SPOOL;
use crate::settings::{SettingsError, WORK};
use crate::setup::Setup;

const SPARE: &str = "spare-data";
/// In the data folder, for a covered store that has no place beside the keys.
const BROUGHT: &str = "covered-data";
/// In mission time. It is what systemd gives a disk. Puts are refused meanwhile, but after it the fleet takes the disk for lost.
const PATIENCE: Duration = Duration::from_secs(90);
/// No disk is given up after fewer failed starts in a row.
const TRIES: u32 = 3;
/// A start that fails later than this begins a new row.
const SOUND_RUN: Duration = Duration::from_secs(10);
/// A retry that takes a new start waits no more than so many times the patience, which is a day.
const LONGEST_PAUSE: u32 = 960;
/// The node cannot have run in a folder that gives these.
const NO_STORE: [ErrorKind; 3] =
    [ErrorKind::NotFound, ErrorKind::PermissionDenied, ErrorKind::NotADirectory];
const POLL: Duration = Duration::from_millis(100);

pub struct Mount {
    data: PathBuf,
    keys: PathBuf,
    spare: PathBuf,
    name: String,
    fleet: String,
    owner: String,
    patience: Duration,
    note: Note,
    /// The stores beneath the data folder that have yet to be moved.
    covered: Vec<Covered>,
    /// The folder of the latest start, and when its store was open.
    chosen: (PathBuf, Option<Instant>),
    /// The data folder while the node runs there, and where that was when it was opened.
    in_use: Option<(File, PathBuf)>,
    /// When starts in the data folder began to fail, and how many have.
    failures: Option<(Instant, u32)>,
    setbacks: u32,
    /// A side store that the next start is to run on, though the disk works.
    visit: Option<PathBuf>,
}

/// An absolute path without links. It need not exist, as a link to a disk that is away does not.
pub fn real(path: &Path) -> PathBuf {
    Table::read().real(path)
}

/// The second is for a node whose keys lie beside those of another, which has taken the first.
pub fn spare_folders(keys: &Path, node: &str) -> [PathBuf; 2] {
    [SPARE.into(), format!("{SPARE}.{node}")].map(|it| keys.with_file_name(it))
}

/// Deletes what a node keeps in a data folder besides its store.
pub fn remove_scratch(folder: &Path) {
    for scratch in [WORK, SPOOL] {
        _ = fs::remove_dir_all(folder.join(scratch));
    }
}

impl Mount {
    pub fn recall(setup: &Setup) -> Result<Self, SettingsError> {
        let (data, keys) = (setup.settings.data.clone(), setup.settings.keys.clone());
        let (table, spare) = (Table::read(), keys.with_file_name(SPARE));
        if table.real(&data).starts_with(table.real(&spare)) {
            let cause = "the node needs this folder for itself; give the data folder another name";
            return Err(SettingsError::new(&spare, cause));
        }
        let mut mount = Self {
            note: Note::recall(&table, &data, &keys),
            name: setup.settings.name.clone(),
            fleet: setup.fleet.name.clone(),
            owner: setup.store_owner(),
            patience: PATIENCE.div_f64(setup.settings.time_scale()),
            covered: Vec::new(),
            chosen: (data.clone(), None),
            in_use: None,
            failures: None,
            setbacks: 0,
            visit: None,
            data,
            keys,
            spare,
        };
        mount.claim_spare();
        Ok(mount)
    }

    /// Afterwards the spare folder is absent or the node's own. A fellow node's store is left where it is.
    fn claim_spare(&mut self) {
        let [shared, own] = spare_folders(&self.keys, &self.name);
        let is_fellow =
            |owner: &str| owner != self.owner && owner.ends_with(&format!(" of {}", self.fleet));
        let mut tenant = Tenant::of(&shared);
        let is_taken = matches!(&tenant, Ok(Tenant::Node(it)) if is_fellow(it));
        self.spare = shared;
        if is_taken || own.exists() {
            (tenant, self.spare) = (Tenant::of(&own), own);
        }
        if tenant.is_ok_and(|it| !it.admits(&self.owner)) {
            match corvid_store::set_aside(&self.spare) {
                Ok(to) => {
                    tracing::error!(to = %to.display(), "set aside what is not this node's store")
                }
                Err(error) => {
                    tracing::error!(%error, "cannot set aside what is not this node's store")
                }
            }
        }
    }

    /// Where side stores may lie.
    pub fn sides(&self) -> [PathBuf; 2] {
        [self.spare.clone(), self.data.join(BROUGHT)]
    }

    pub fn is_data(&self, folder: &Path) -> bool {
        folder == self.data
    }

    pub fn has_more_in_reach(&self) -> bool {
        !self.covered.is_empty() || self.sides_left().next().is_some()
    }

    /// It does not rest on the choice of a spare folder, which a failed read can mislead.
    fn sides_left(&self) -> impl Iterator<Item = PathBuf> {
        let [_, own] = spare_folders(&self.keys, &self.name);
        self.sides().into_iter().chain([own]).filter(|it| may_exist(it))
    }

    /// What the running store may lack of all that the node has confirmed.
    pub fn trouble(&self, leftover: Option<&Leftover>) -> Option<StoreTrouble> {
        if !self.is_data(&self.chosen.0) {
            Some(StoreTrouble::OffDisk)
        } else if self.note.has_covered_store() || !self.covered.is_empty() {
            Some(StoreTrouble::Covered)
        } else if let Some(Leftover::NoRoom(Rest { side, are_facts_in: true, .. })) = leftover
            && self.sides_left().all(|it| it == *side)
        {
            Some(StoreTrouble::PacksLeft)
        } else {
            (leftover.is_some() || self.has_more_in_reach()).then_some(StoreTrouble::Leftover)
        }
    }

    /// How long to run before something that has failed is tried again. That takes a new start, so it grows.
    pub fn next_pause(&mut self) -> Duration {
        self.setbacks += 1;
        self.patience * self.setbacks.saturating_pow(3).min(LONGEST_PAUSE)
    }

    pub fn visit(&mut self, side: &Path) {
        self.visit = Some(side.into());
    }

    /// The mount point that the data folder is on, if that lacks its disk.
    pub fn missing(&self) -> Option<PathBuf> {
        self.note.missing(&Table::read(), &self.data, &self.keys)
    }

    /// Whether the node could run without the disk at this mount point.
    fn has_spare_place(&self, point: &Path) -> bool {
        let folder = self.spare.with_file_name("");
        !real(&self.keys).starts_with(point) && access(folder, Access::WRITE_OK).is_ok()
    }

    /// A node that has never had another place fails in its data folder, and tells why.
    fn may_leave_data(&self) -> bool {
        self.spare.exists()
            || self.note.point(&real(&self.data)).is_some_and(|it| self.has_spare_place(it))
    }

    /// A node that has a spare store already has nothing to gain by waiting.
    fn has_waited(&self, since: Instant) -> bool {
        self.spare.exists() || since.elapsed() >= self.patience
    }

    /// Ends once the node has a place to run.
    pub async fn wait(&self) {
        let (since, place) = (Instant::now(), real(&self.data));
        let mut probe = Probe::after(Duration::ZERO, &Table::read(), &place);
        while self
            .missing()
            .is_some_and(|it| !(self.has_waited(since) && self.has_spare_place(&it)))
        {
            self.poll(&mut probe);
            tokio::time::sleep(POLL).await;
        }
    }

    /// Whether the data folder has just shown that it is on a disk which works.
    fn poll(&self, probe: &mut Probe) -> bool {
        let table = Table::read();
        let (place, is_there) =
            (table.real(&self.data), self.note.missing(&table, &self.data, &self.keys).is_none());
        if !is_there && table.automount(&place).is_none() {
            *probe = Probe::after(Duration::ZERO, &table, &place);
            return false;
        }
        probe.poll(&table, &place, self.patience) && is_there
    }

    /// Ends once a node that runs on its spare store can try its disk.
    pub async fn await_disk(&mut self) {
        let (table, failures) = (Table::read(), self.failures);
        let place = table.real(&self.data);
        let pause = match failures {
            Some(_) => self.next_pause(),
            None => table.automount(&place).map_or(Duration::ZERO, |_| self.patience),
        };
        let mut probe = Probe::after(pause, &table, &place);
        while !self.poll(&mut probe) {
            tokio::time::sleep(POLL).await;
        }
        self.failures = None;
    }

    /// Notes how a start has ended, and says whether another could do better.
    pub fn may_recover(&mut self, error: Option<&Error>) -> bool {
        use corvid_store::Error::{Io, NotAStore, Owner};
        let may_pass = matches!(error, Some(Error::Store(it)) if it.may_pass());
        let is_unfit = matches!(
            error,
            Some(Error::Store(Io { .. } | NotAStore(_) | Owner { .. }) | Error::OtherFleet(_))
        );
        let (folder, opened) = &self.chosen;
        if !self.is_data(folder) || !(may_pass || is_unfit) {
            self.failures.take_if(|_| error.is_some() || *folder == self.data);
            return may_pass;
        }
        let row = self.failures.filter(|_| opened.is_none_or(|it| it.elapsed() < SOUND_RUN));
        let (since, count) = row.unwrap_or((Instant::now(), 0));
        self.failures = Some((since, count + 1));
        may_pass || self.may_leave_data()
    }

    /// The folder for the next start's store.
    pub fn choose(&mut self) -> corvid_store::Result<PathBuf> {
        self.claim_spare();
        self.chosen = (self.data.clone(), None);
        let (table, spare) = (Table::read(), self.spare.display().to_string());
        let place = table.real(&self.data);
        if let Some(point) = self.missing() {
            if !self.has_spare_place(&point) {
                self.require()?;
            }
            if table.automount(&place).is_none() && self.bring(&self.data, &self.spare) {
                self.note.clear(table.layers(&place).len().saturating_sub(1));
            }
            (self.chosen.0, self.failures, self.visit) = (self.spare.clone(), None, None);
            let mount = point.display();
            tracing::error!(%mount, spare, "the data disk is not mounted; going on with a spare store until it is");
            return Ok(self.spare.clone());
        }
        self.look_beneath(&table, &place);
        let has_failed =
            self.failures.is_some_and(|(since, count)| count >= TRIES && self.has_waited(since));
        if let Some(side) = self.visit.take().filter(|it| it.exists()) {
            tracing::warn!(store = %side.display(), "sending what the data disk has no room for");
            self.chosen.0 = side;
        } else if has_failed && self.may_leave_data() {
            tracing::error!(
                spare,
                "the data disk fails; going on with a spare store until it works"
            );
            self.chosen.0 = self.spare.clone();
        } else {
            if self.note.point(&place).is_some() {
                // A link may lead to a folder that a new disk lacks.
                _ = fs::create_dir_all(&place);
            }
            for side in self.sides() {
                corvid_store::drop_draft(&side);
                corvid_store::finish_move(&self.data, &side, remove_scratch)?;
            }
        }
        Ok(self.chosen.0.clone())
    }

    fn require(&self) -> corvid_store::Result<()> {
        let cause = io::Error::other("the data disk is no longer mounted here");
        self.missing().map_or(Ok(()), |path| Err(corvid_store::Error::Io { path, cause }))
    }

    /// Call once the store is open, and before anything is confirmed or merged. The disk may have come or gone meanwhile.
    pub fn enter(&mut self) -> corvid_store::Result<()> {
        self.chosen.1 = Some(Instant::now());
        self.save_note();
        if !self.is_data(&self.chosen.0) {
            return Ok(());
        }
        self.require()?;
        if let Some((open, _)) = &self.in_use {
            let cause = io::Error::other("the folder was mounted over during the start");
            return is_same(&through(open), &self.data)
                .then_some(())
                .ok_or(corvid_store::Error::Io { path: self.data.clone(), cause });
        }
        let table = Table::read();
        self.note.enter(&table, &self.data, &self.keys);
        self.in_use = File::open(&self.data).ok().map(|file| (file, table.real(&self.data)));
        self.save_note();
        Ok(())
    }

    fn save_note(&self) {
        if let Err(error) = self.note.save(&self.keys) {
            tracing::warn!(%error, "cannot note where the data disk is mounted");
        }
    }

    /// Call once the store is closed. If it has been mounted over, this may be the last way to it.
    pub fn leave(&mut self) {
        let Some((folder, place)) = self.in_use.take() else { return };
        let left = Covered::held(folder, self.note.depth());
        // One that was unmounted, moved or deleted goes by another name.
        let is_there = left.path.read_link().is_ok_and(|it| it == place);
        if !is_there || Table::read().automount(&place).is_some() {
            return;
        }
        if left.shows_through(&place) {
            self.note.leave(&left.path);
        } else {
            self.covered.push(left);
            self.uncover(&self.spare.clone());
        }
    }

    /// For a disk that was mounted while the node was down.
    fn look_beneath(&mut self, table: &Table, place: &Path) {
        let found = Covered::all(table, place, &table.real(&self.spare));
        let is_blind = found.len() + 1 < table.layers(place).len();
        if is_blind && !Note::exists(&self.keys) && self.keys.join(corvid_store::SENT).exists() {
            tracing::warn!(
                "if the node has run without its data disk, that store is hidden beneath it"
            );
        }
        for it in found {
            if it.shows_through(place) {
                self.note.clear(it.depth);
            } else if self.covered.iter().all(|known| !is_same(&known.path, &it.path)) {
                self.covered.push(it);
            }
        }
        self.uncover(&self.spare.clone());
    }

    /// Moves a covered store to this side, if that is free.
    pub fn uncover(&mut self, side: &Path) {
        for it in std::mem::take(&mut self.covered) {
            if self
                .bring(&it.path, it.spare.as_deref().filter(|_| side == self.spare).unwrap_or(side))
            {
                self.note.clear(it.depth);
            } else {
                self.covered.push(it);
            }
        }
        if Note::exists(&self.keys) {
            self.save_note();
        }
    }

    /// Says whether `from` is rid of the node's store.
    fn bring(&self, from: &Path, to: &Path) -> bool {
        let bring = || {
            if from.read_dir().is_err_and(|it| NO_STORE.contains(&it.kind())) {
                return Ok(true);
            }
            for side in self.sides() {
                corvid_store::finish_move(from, &side, remove_scratch)?;
            }
            let is_own = Tenant::of(from)?.may_be(&self.owner);
            if is_own && !may_exist(to) {
                remove_scratch(from);
                corvid_store::relocate(from, to, &self.owner)?;
                tracing::warn!(to = %to.display(), "moved a store from beneath the data disk");
                return Ok(true);
            }
            corvid_store::Result::Ok(!is_own)
        };
        let failed = |error: corvid_store::Error| tracing::error!(%error, "cannot move a store from beneath the data disk");
        bring().map_err(failed).unwrap_or(false)
    }
}
