//! A run's `{checkpoint}` folder.
//!
//! The program declares a checkpoint by renaming a folder to `complete-N` in it. That is one step, so
//! there is no moment at which half of one has the name, and the program need wait for nothing.
//!
//! The task is never paused for one, since that would cut its blocked writes short. A helper process copies
//! the folder while the warden goes on with its checks, and drops the copy if the folder has changed. It opens
//! all the files first, so the program may delete them once it has declared the next.

use std::fs;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use corvid_tree::Entry;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};

use super::inputs::Inputs;
use super::{Fault, Lessons, family, folder, sys};
use crate::Doubt;
use crate::checkpoints::{Header, Locker};
use crate::protocol::{self, CHECKPOINT};

const COMPLETE: &str = "complete-";
/// Checkpoints are being copied for at most one part in this many of a task's time.
const COPYING_SHARE: u32 = 20;

pub struct Progress<'a> {
    locker: &'a Locker,
    /// Where the node's checkpoints are.
    kept_in: PathBuf,
    /// The number of the last one that was resumed or dealt with.
    last: Option<u64>,
    pub ran_before: Duration,
    /// What makes this run unsure so far, or made one that it goes on from.
    pub doubt: Option<Doubt>,
    /// Those of the try that it goes on from.
    pub lessons: Option<Lessons>,
    /// There was one, but settings have changed since that the task may have read.
    pub was_outdated: bool,
    copier: Option<Copier>,
    rests_until: Instant,
}

struct Copier {
    pid: Pid,
    /// It sends a [`Copied`] and ends.
    socket: UnixStream,
    number: u64,
    began: Instant,
}

#[derive(Serialize, Deserialize)]
enum Copied {
    Durable,
    /// The disk did not take it, and the run can go on without.
    PassedOver,
    Changed,
    /// The task fails for this reason.
    Bad(String),
}

fn path_of(number: u64) -> PathBuf {
    Path::new(CHECKPOINT).join(format!("{COMPLETE}{number}"))
}

impl<'a> Progress<'a> {
    /// Makes the folder, with the task's checkpoint in it if there is a sound one.
    pub fn resume(locker: &'a Locker, kept_in: PathBuf, doubt: Option<Doubt>) -> io::Result<Self> {
        fs::create_dir(CHECKPOINT)?;
        let mut progress = Self {
            locker,
            kept_in,
            last: None,
            ran_before: Duration::ZERO,
            doubt,
            lessons: None,
            was_outdated: false,
            copier: None,
            rests_until: Instant::now(),
        };
        if let Ok((header, archive)) = locker.open(&progress.kept_in) {
            let opened = header.lessons.survey.opened.as_ref();
            if !header.settings.agrees_with(&locker.settings, opened) {
                return Ok(Self { was_outdated: true, lessons: Some(header.lessons), ..progress });
            }
            corvid_tree::unpack(archive, &path_of(header.number)).map_err(io::Error::other)?;
            (progress.last, progress.ran_before) = (Some(header.number), header.ran);
            (progress.doubt, progress.lessons) = (header.doubt.or(doubt), Some(header.lessons));
        }
        Ok(progress)
    }

    /// The highest number that the program has declared, if that is new.
    pub fn declared(&self) -> Result<Option<u64>, Fault> {
        let mut highest = None;
        for entry in fs::read_dir(CHECKPOINT).into_iter().flatten().flatten() {
            let name = entry.file_name();
            let Some(digits) = name.to_str().and_then(|it| it.strip_prefix(COMPLETE)) else {
                continue;
            };
            let number = digits.parse::<u64>().ok().filter(|number| number.to_string() == digits);
            if number.is_none() || entry.file_type().is_ok_and(|it| !it.is_dir()) {
                return Err(Fault::Task(format!(
                    "bad checkpoint: {name:?} must be a folder, and end in a number without leading zeros"
                )));
            }
            highest = highest.max(number);
        }
        Ok(highest.filter(|_| highest > self.last))
    }

    pub fn is_rested(&self) -> bool {
        self.copier.is_none() && Instant::now() >= self.rests_until
    }

    /// Begins to copy a checkpoint to the disk. One for which no process can be had is tried again.
    pub fn begin_copy(
        &mut self,
        number: u64,
        ran: Duration,
        lessons: Lessons,
        inputs: &Inputs,
    ) -> io::Result<()> {
        assert!(self.copier.is_none(), "an older checkpoint could replace a newer one");
        let (socket, theirs) = UnixStream::pair()?;
        let (ran, settings) = (self.ran_before + ran, self.locker.settings.clone());
        let mut header = Header { number, ran, doubt: self.doubt, lessons, settings };
        let this = &*self;
        let started = sys::assist(theirs, move |mut warden| {
            let copied = this.copy(&mut header, inputs);
            let answer = postcard::to_extend(&(copied, header.doubt), Vec::new());
            warden.write_all(&answer.map_err(io::Error::other)?)
        });
        if let Ok(pid) = started {
            family::leave_out(pid);
            self.copier = Some(Copier { pid, socket, number, began: Instant::now() });
        }
        Ok(())
    }

    /// While a copy is being made: what can be read once it is over.
    pub fn copying(&self) -> Option<BorrowedFd<'_>> {
        self.copier.as_ref().map(|it| it.socket.as_fd())
    }

    /// Waits for the copy, if one was begun. Tells whether it is durable.
    pub fn end_copy(&mut self) -> Result<bool, Fault> {
        let Some(Copier { pid, mut socket, number, began }) = self.copier.take() else {
            return Ok(false);
        };
        family::await_helper(pid, socket.as_fd());
        let mut answer = Vec::new();
        let copied = socket.read_to_end(&mut answer).and_then(|_| protocol::decode(&answer));
        family::reap_helper(pid);
        self.rests_until = began + began.elapsed() * COPYING_SHARE;
        let copied = copied.map(|(copied, doubt): (Copied, Option<Doubt>)| {
            self.doubt = self.doubt.or(doubt);
            copied
        });
        match copied {
            Ok(Copied::Bad(reason)) => Err(Fault::Task(reason)),
            Ok(Copied::Changed) | Err(_) => Ok(false),
            Ok(dealt_with) => {
                self.last = Some(number);
                Ok(matches!(dealt_with, Copied::Durable))
            }
        }
    }

    fn copy(&self, header: &mut Header, inputs: &Inputs) -> Copied {
        let path = path_of(header.number);
        let (before, bytes) = (folder::state_of(&path), folder::size(&path));
        let mut entries = corvid_tree::entries(&path);
        let opened = Vec::from_iter(entries.iter_mut().flatten().take(spare_descriptors()));
        let is_all_open = opened.len() < spare_descriptors();
        let is_in_place = || folder::state_of(&path) == before && path.exists();
        // The program may be half way through deleting one that it has superseded.
        if !is_in_place() || !self.declared().is_ok_and(|highest| highest == Some(header.number)) {
            return Copied::Changed;
        }
        // This reads them, so it comes after the files are open.
        header.doubt = header.doubt.or_else(|| inputs.doubt());
        let is_superseded = || self.declared().is_ok_and(|highest| highest > Some(header.number));
        let files = Vec::from_iter(opened.iter().flatten().cloned());
        let is_only_deleted = || is_all_open && files.iter().all(|it| is_unwritten(&path, it));
        let most = self.locker.allowance.bytes;
        if bytes > most {
            return Copied::Bad(format!("exceeded the checkpoint limit of {most} bytes"));
        }
        let (mut fault, mut has_changed) = (None, false);
        let pack = |archive: &mut dyn io::Write| {
            let all = entries.map(|rest| opened.into_iter().chain(rest));
            let packed = all.and_then(|all| corvid_tree::pack_entries(&path, all, archive));
            has_changed =
                !(is_in_place() || packed.is_ok() && is_superseded() && is_only_deleted());
            fault = packed.err().map(|error| folder::blame("bad checkpoint", error));
            if has_changed || fault.is_some() { Err(ErrorKind::InvalidData.into()) } else { Ok(()) }
        };
        if self.leaves_room(bytes) && self.locker.keep(&self.kept_in, header, pack).is_ok() {
            return Copied::Durable;
        }
        match fault {
            _ if has_changed => Copied::Changed,
            Some(Fault::Task(reason)) => Copied::Bad(reason),
            _ => Copied::PassedOver,
        }
    }

    /// Raw data cannot be made again, so a checkpoint takes at most half of what is free.
    fn leaves_room(&self, bytes: u64) -> bool {
        let disk = self.kept_in.parent().and_then(|folder| rustix::fs::statvfs(folder).ok());
        disk.is_none_or(|it| {
            it.f_blocks == 0 || bytes <= it.f_bavail.saturating_mul(it.f_frsize) / 2
        })
    }
}

/// Whether it is as it was at its opening, and has either its name or none. Under another it may be in use again.
fn is_unwritten(folder: &Path, Entry { name, file }: &Entry) -> bool {
    let Some((file, then)) = file else { return true };
    let state = |it: &fs::Metadata| (it.ino(), it.len(), it.modified().ok());
    let has_name = folder.join(name).symlink_metadata().is_ok_and(|it| it.ino() == then.ino());
    file.metadata().is_ok_and(|now| state(&now) == state(then) && (has_name || now.nlink() == 0))
}

/// Raises this process's limit on open files as far as it goes.
fn spare_descriptors() -> usize {
    let most = getrlimit(Resource::Nofile).maximum;
    let raised = setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most });
    raised.ok().and(most).map_or(0, |most| most as usize / 2)
}
