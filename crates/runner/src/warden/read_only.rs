//! Shows tasks the machine's files through read-only mounts.
//!
//! Landlock does not govern modes, times or attributes, so without this a task could close the
//! node's store, or open its keys to others. It needs the warden's own mount namespace.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{env, io};

use rustix::mount::mount_bind_recursive;

use super::sys;

#[derive(Default)]
pub struct ReadOnly {
    /// Empty until the mounts are read-only.
    writable: BTreeSet<PathBuf>,
}

impl ReadOnly {
    /// Makes everything read-only but the runner's folder, which holds `work`, and the `others`.
    pub fn all_but(&mut self, work: &Path, others: &[PathBuf]) -> io::Result<()> {
        let runner = work.ancestors().nth(2).ok_or(io::ErrorKind::NotFound)?;
        if self.writable.is_empty() {
            sys::set_read_only(Path::new("/"), true)?;
        }
        for path in [runner].into_iter().chain(others.iter().map(PathBuf::as_path)) {
            if !self.writable.contains(path) && path.exists() {
                mount_bind_recursive(path, path)?;
                sys::set_read_only(path, false)?;
                env::set_current_dir(work)?;
                self.writable.insert(path.to_owned());
            }
        }
        Ok(())
    }
}
