//! Keeping what a node confirms from being hidden by a mount.
//!
//! A node never runs on the bare mount point of a disk that it has used. It waits a little, and then runs
//! on a *spare* store beside its keys. A store that a mount has covered all the same is moved there too.
//! The next start on the data folder [takes in](crate::opening) whatever the spare one holds.

pub mod paths;

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rustix::fs::{Access, access};
use serde::{Deserialize, Serialize};

use self::paths::{
    Beneath, device, identity, is_mount_point, mount_point, real, shows_through, through,
};
use crate::mail::SPOOL;
use crate::settings::{Settings, SettingsError, WORK, read_toml, replace_file};
use crate::setup::Setup;

/// The file in the folder of keys that names the data disk for the next process.
const NOTE: &str = "mount";
const SPARE: &str = "spare-data";
/// In mission time. It is what systemd gives a disk. Puts are refused meanwhile, but after it the fleet takes the disk for lost.
const PATIENCE: Duration = Duration::from_secs(90);
const POLL: Duration = Duration::from_millis(100);

/// Where the data folder's disk was last seen.
#[derive(PartialEq, Serialize, Deserialize)]
struct Disk {
    point: PathBuf,
    /// It is not the file system of the keys. That shows a bare mount point which has been bound there.
    is_apart: bool,
}

pub struct Mount {
    data: PathBuf,
    keys: PathBuf,
    spare: PathBuf,
    owner: String,
    patience: Duration,
    failed_merges: u32,
    disk: Option<Disk>,
    /// The folder of the running store, and where that was when it was opened.
    in_use: Option<(File, PathBuf)>,
}

/// While it exists, the running store may lack something that the node has confirmed.
pub fn spare_folder(settings: &Settings) -> PathBuf {
    settings.keys.with_file_name(SPARE)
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
        let spare = spare_folder(&setup.settings);
        if real(&data).starts_with(real(&spare)) {
            let cause = "the node needs this folder for itself; give the data folder another name";
            return Err(SettingsError::new(&spare, cause));
        }
        let note = keys.join(NOTE);
        // An operator who has since put a store there wants it used.
        let born = data.join(corvid_store::FORMAT).metadata().and_then(|it| it.created()).ok();
        let is_current = note.metadata().and_then(|it| it.modified()).ok() > born;
        Ok(Self {
            disk: read_toml(&note).ok().filter(|_| is_current),
            spare,
            owner: setup.store_owner(),
            patience: PATIENCE.div_f64(setup.settings.time_scale()),
            failed_merges: 0,
            in_use: None,
            data,
            keys,
        })
    }

    pub fn spare(&self) -> &Path {
        &self.spare
    }

    /// How long to run before a merge that has failed is tried again. That takes a new start, so it grows.
    pub fn next_pause(&mut self) -> Duration {
        self.failed_merges += 1;
        self.patience * self.failed_merges.saturating_pow(3)
    }

    /// The bare mount point, if the data folder is on one.
    pub fn missing(&self) -> Option<&Path> {
        let Disk { point, is_apart } = self.disk.as_ref()?;
        let is_bare = !is_mount_point(point) || *is_apart && device(point) == device(&self.keys);
        (is_bare && real(&self.data).starts_with(point)).then_some(point)
    }

    /// There is no note if the keys are on the data disk, and then the spare folder would be hidden too.
    fn has_spare_place(&self) -> bool {
        let folder = self.spare.with_file_name("");
        self.keys.join(NOTE).exists() && access(folder, Access::WRITE_OK).is_ok()
    }

    /// Ends once the node has a place to run.
    pub async fn wait(&self) {
        let since = std::time::Instant::now();
        let is_over = || self.spare.exists() || since.elapsed() >= self.patience;
        while self.missing().is_some() && !(is_over() && self.has_spare_place()) {
            tokio::time::sleep(POLL).await;
        }
    }

    /// Ends once a node that runs in this folder can move to its disk.
    pub async fn await_return(&self, folder: &Path) {
        if folder != self.spare {
            return std::future::pending().await;
        }
        while self.missing().is_some() {
            tokio::time::sleep(POLL).await;
        }
    }

    /// The folder for the next start's store.
    pub fn choose(&self) -> corvid_store::Result<PathBuf> {
        let Some(point) = self.missing() else {
            self.look_beneath();
            return Ok(self.data.clone());
        };
        if !self.has_spare_place() {
            self.require()?;
        }
        self.rescue(&self.data, &self.spare);
        tracing::error!(
            mount = %point.display(),
            spare = %self.spare.display(),
            "the data disk is not mounted; going on with a spare store until it is"
        );
        Ok(self.spare.clone())
    }

    fn require(&self) -> corvid_store::Result<()> {
        let cause = io::Error::other("the data disk is no longer mounted here");
        self.missing().map_or(Ok(()), |it| Err(corvid_store::Error::Io { path: it.into(), cause }))
    }

    /// Call once the store is open, and before anything is confirmed or merged. The disk may have come or gone meanwhile.
    pub fn enter(&mut self, folder: &Path) -> corvid_store::Result<()> {
        // A start whose disk drops out can leave a store in the bare folder, which must not pass for an operator's.
        _ = File::open(self.keys.join(NOTE)).and_then(|it| it.set_modified(SystemTime::now()));
        if folder == self.spare {
            return Ok(());
        }
        self.require()?;
        if let Some((open, _)) = &self.in_use {
            let cause = io::Error::other("the folder was mounted over during the start");
            let is_same = identity(&through(open)) == identity(folder);
            return is_same
                .then_some(())
                .ok_or(corvid_store::Error::Io { path: folder.into(), cause });
        }
        let place = real(folder);
        self.disk = mount_point(&place)
            .map(|it| Disk { point: it.into(), is_apart: device(it) != device(&self.keys) });
        self.in_use = File::open(folder).ok().map(|file| (file, place));
        if let Err(error) = self.write_note() {
            tracing::warn!(%error, "cannot note where the data disk is mounted");
        }
        Ok(())
    }

    /// Writes nothing if the note is right and current, since the disk may be full.
    fn write_note(&self) -> io::Result<()> {
        let note = self.keys.join(NOTE);
        let Some(disk) = self.disk.as_ref().filter(|it| !real(&self.keys).starts_with(&it.point))
        else {
            return if note.exists() { fs::remove_file(note) } else { Ok(()) };
        };
        if read_toml(&note).is_ok_and(|noted: Disk| noted == *disk) {
            return Ok(());
        }
        replace_file(&note, &toml::to_string(disk).map_err(io::Error::other)?)
    }

    /// Call once the store is closed. If it has been mounted over, this is the last way to it.
    pub fn leave(&mut self) {
        let Some((folder, place)) = self.in_use.take() else { return };
        let hidden = through(&folder);
        // One that was unmounted, moved or deleted goes by another name.
        if hidden.read_link().is_ok_and(|it| it == place) && !shows_through(&hidden, &place) {
            self.rescue(&hidden, &self.spare);
        }
    }

    /// For a disk that was mounted while the node was down.
    fn look_beneath(&self) {
        let (data, spare) = (real(&self.data), real(&self.spare));
        let Some(point) = mount_point(&data) else { return };
        let Some(beneath) = Beneath::of(point) else {
            let is_new = !self.keys.join(NOTE).exists() && !real(&self.keys).starts_with(point);
            if is_new && !self.spare.exists() && self.keys.join(corvid_store::SENT).exists() {
                tracing::warn!(
                    mount = %point.display(),
                    "if the node has run without this disk, that store is hidden: unmount the disk while the node runs, and mount it again once the log names a spare store"
                );
            }
            return;
        };
        // Within the one view, files are linked and not copied.
        let near = beneath.find(&spare).filter(|_| beneath.shares(&spare));
        if let Some(hidden) = beneath.find(&data).filter(|it| !shows_through(it, &data)) {
            self.rescue(&hidden, &near.unwrap_or(spare));
        }
    }

    fn rescue(&self, from: &Path, spare: &Path) {
        if spare.exists() {
            return;
        }
        match corvid_store::relocate(from, spare, &self.owner) {
            Ok(false) => {}
            Ok(true) => {
                remove_scratch(from);
                tracing::warn!(to = %self.spare.display(), "moved a store from beneath the data disk");
            }
            Err(error) => tracing::error!(%error, "cannot move a store from beneath the data disk"),
        }
    }
}
