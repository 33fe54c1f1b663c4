//! Tells whether a task has looked in its working folder for a name that was not there.
//!
//! The kernel caches failed lookups, and `openat2` can ask that cache without adding to it. The cache
//! drops its oldest entries first. So the warden keeps an older one of its own there, the *canary*.
//! While that lasts, nothing of the task's has been dropped.

use std::cell::Cell;
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
use rustix::io::Errno;

/// A long run would otherwise outlast the cache.
const RENEWAL: Duration = Duration::from_secs(10);
/// A change of mounts anywhere on the machine can spoil a question, and such changes come in bursts.
const ASKINGS: usize = 32;

/// Whether the file is there, if the cache knows.
pub fn cached(path: &Path) -> Option<bool> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    (0..ASKINGS).find_map(|_| {
        match openat2(CWD, path, flags, Mode::empty(), ResolveFlags::CACHED) {
            Ok(_) => Some(true),
            Err(Errno::NOENT) => Some(false),
            Err(_) => None,
        }
    })
}

#[derive(Default)]
pub struct Misses {
    canary: Cell<u64>,
    planted: Cell<Option<Instant>>,
}

impl Misses {
    /// Forgets any lookup of this name, which must be free. Tells whether this file system keeps them.
    pub fn begin(&self, name: &Path) -> io::Result<bool> {
        if !is_alive(self.canary.get()) && !is_alive(self.plant()) {
            return Ok(false);
        }
        if cached(name).is_some() {
            // A file that is still open leaves nothing in the cache.
            let _open = File::create_new(name)?;
            fs::remove_file(name)?;
            return Ok(cached(name).is_none());
        }
        Ok(true)
    }

    /// Gives the answers, and whether they cover all the time since the last call.
    pub fn ask<T>(&self, questions: impl FnOnce() -> T) -> (T, bool) {
        let last = self.canary.get();
        if self.planted.get().is_none_or(|it| it.elapsed() > RENEWAL) {
            self.plant();
        }
        (questions(), is_alive(last))
    }

    fn plant(&self) -> u64 {
        self.canary.update(|it| it + 1);
        self.planted.set(Some(Instant::now()));
        _ = fs::symlink_metadata(name_of(self.canary.get()));
        self.canary.get()
    }
}

fn name_of(canary: u64) -> String {
    format!("canary{canary}forcorvid")
}

fn is_alive(canary: u64) -> bool {
    cached(name_of(canary).as_ref()) == Some(false)
}
