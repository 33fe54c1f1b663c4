//! A run's `{checkpoint}` folder.
//!
//! The program declares a checkpoint by renaming a folder to `complete-N` in it. That is one step, so
//! there is no moment at which half of one has the name, and the program need wait for nothing.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::{Fault, folder};
use crate::Doubt;
use crate::checkpoints::{Header, Locker};
use crate::protocol::CHECKPOINT;

const COMPLETE: &str = "complete-";

pub struct Progress<'a> {
    locker: &'a Locker,
    /// Where the node's checkpoints are.
    kept_in: PathBuf,
    /// The number of the last one that was resumed or dealt with.
    last: Option<u64>,
    pub ran_before: Duration,
    /// What makes this run unsure so far, or made one that it goes on from.
    pub doubt: Option<Doubt>,
}

fn path_of(number: u64) -> PathBuf {
    Path::new(CHECKPOINT).join(format!("{COMPLETE}{number}"))
}

impl<'a> Progress<'a> {
    /// Makes the folder, with the task's checkpoint in it if there is a sound one.
    pub fn resume(locker: &'a Locker, kept_in: PathBuf, doubt: Option<Doubt>) -> io::Result<Self> {
        fs::create_dir(CHECKPOINT)?;
        let Ok((header, archive)) = locker.open(&kept_in) else {
            return Ok(Self { locker, kept_in, last: None, ran_before: Duration::ZERO, doubt });
        };
        corvid_tree::unpack(archive, &path_of(header.number)).map_err(io::Error::other)?;
        Ok(Self {
            locker,
            kept_in,
            last: Some(header.number),
            ran_before: header.ran,
            doubt: doubt.or(header.doubt),
        })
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

    /// Call it while the task stands still. Tells whether the disk took the checkpoint. If not, the run
    /// can go on without.
    pub fn keep(&mut self, ran: Duration) -> Result<bool, Fault> {
        let Some(number) = self.declared()? else { return Ok(false) };
        let path = path_of(number);
        let (before, bytes) = (folder::state_of(&path), folder::size(&path));
        let most = self.locker.allowance.bytes;
        if bytes > most {
            return Err(Fault::Task(format!("exceeded the checkpoint limit of {most} bytes")));
        }
        let (mut fault, mut has_changed) = (None, false);
        let pack = |archive: &mut dyn io::Write| {
            let packed = corvid_tree::pack(&path, archive);
            // A process stops only once its call has ended, and that call may have been a removal.
            has_changed = folder::state_of(&path) != before
                || !self.declared().is_ok_and(|highest| highest == Some(number));
            fault = packed.err().map(|error| folder::blame("bad checkpoint", error));
            if has_changed || fault.is_some() { Err(ErrorKind::InvalidData.into()) } else { Ok(()) }
        };
        let header = Header { number, ran: self.ran_before + ran, doubt: self.doubt };
        let is_kept =
            self.leaves_room(bytes) && self.locker.keep(&self.kept_in, header, pack).is_ok();
        match fault {
            _ if has_changed => {}
            Some(fault @ Fault::Task(_)) => return Err(fault),
            _ => self.last = Some(number),
        }
        Ok(is_kept)
    }

    /// Raw data cannot be made again, so a checkpoint takes at most half of what is free.
    fn leaves_room(&self, bytes: u64) -> bool {
        let disk = self.kept_in.parent().and_then(|folder| rustix::fs::statvfs(folder).ok());
        disk.is_none_or(|it| {
            it.f_blocks == 0 || bytes <= it.f_bavail.saturating_mul(it.f_frsize) / 2
        })
    }
}
