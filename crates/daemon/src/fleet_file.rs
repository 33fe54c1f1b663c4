//! A node's fleet file, and what is kept beside it. The file itself can be overwritten at any time,
//! also while the node is down.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use corvid_formats::{Error, Source};
use corvid_link::{Credentials, write_private};

use crate::charter::Charter;
use crate::settings::{Settings, Timestamp};

/// The charter that the node last started on, with its notes.
pub(crate) fn held_path(settings: &Settings) -> PathBuf {
    settings.fleet.with_added_extension("held")
}

/// The charter that `init` put in the node's folder.
pub fn issued_path(fleet_file: &Path) -> PathBuf {
    fleet_file.with_added_extension("issued")
}

/// The time of the latest signed charter that the node has run on.
pub(crate) fn latest_path(settings: &Settings) -> PathBuf {
    settings.fleet.with_added_extension("latest")
}

pub(crate) fn read_latest(settings: &Settings) -> Option<Timestamp> {
    fs::read_to_string(latest_path(settings)).ok()?.trim().parse().ok()
}

/// The [`stamp`] that the fleet file had when it last verified.
fn intact_path(settings: &Settings) -> PathBuf {
    settings.fleet.with_added_extension("intact")
}

/// Changes with every write to the fleet file, and not with rot.
pub(crate) fn stamp(settings: &Settings) -> Option<String> {
    let file = settings.fleet.metadata().ok()?;
    Some(format!("{} {}\n", file.ctime(), file.ctime_nsec()))
}

fn was_intact_at(settings: &Settings, stamp: &str) -> bool {
    fs::read_to_string(intact_path(settings)).is_ok_and(|kept| kept == stamp)
}

/// `stamp` must be from before the file was read and found to verify.
pub(crate) fn remember_intact(settings: &Settings, stamp: &str) {
    if !was_intact_at(settings, stamp)
        && let Err(error) = write_private(&intact_path(settings), stamp)
    {
        tracing::warn!(%error, "cannot write beside the fleet file, so rot in it may pass for an edit");
    }
}

/// Whoever copied the file here may not have, and the node is about to act on it.
fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()?;
    File::open(path.with_file_name("."))?.sync_all()
}

/// The file as the authority or an operator wrote it. One that is cut short or has rotted is an
/// error, though it may parse.
pub(crate) fn read(settings: &Settings, credentials: &Credentials) -> Result<Charter, Error> {
    let source = Source::read(&settings.fleet)?;
    let charter = Charter::parse(&source)?;
    if let Err(error) = sync(&settings.fleet) {
        tracing::warn!(%error, "cannot sync the fleet file, so a power cut may undo a change to it");
    }
    let cause = if charter.verifies(credentials) {
        return Ok(charter);
    } else if Charter::is_cut(source.text()) {
        "it begins as a signed file, and is cut short"
    } else if stamp(settings).is_some_and(|stamp| was_intact_at(settings, &stamp)) {
        "it no longer verifies though nothing wrote to it, so it has rotted or the keys have changed"
    } else {
        return Ok(charter);
    };
    Err(Error { file: settings.fleet.display().to_string(), line: None, cause: cause.into() })
}
