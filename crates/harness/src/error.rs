//! Why a fleet could not be run.

use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Format(#[from] corvid_formats::Error),
    #[error(transparent)]
    Keys(#[from] corvid_link::KeyError),
    #[error(transparent)]
    Store(#[from] corvid_store::Error),
    #[error(transparent)]
    Settings(#[from] corvid_daemon::settings::SettingsError),
    #[error(transparent)]
    Deploy(#[from] corvid_deploy::Error),
    #[error(transparent)]
    Setup(#[from] corvid_daemon::Error),
    #[error(transparent)]
    Runner(#[from] corvid_runner::Error),
    #[error("{0}")]
    Unplayable(String),
    #[error("cannot set up the links: {0}")]
    Links(io::Error),
    #[error("{node}: {cause}")]
    Node { node: String, cause: String },
}

pub(crate) type Result<T> = std::result::Result<T, Error>;

/// Names the file that an operation failed on.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T> {
        self.map_err(|cause| Error::File { path: path.into(), cause })
    }
}
