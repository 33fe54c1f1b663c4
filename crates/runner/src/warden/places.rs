//! The places outside its own memory to which a run writes, or tries to.
//!
//! A write that one of them refuses would be refused in a second run too, so it must be seen. That takes
//! holding up calls, which a signal can then interrupt. If one has, the try serves only as a [`Survey`].
//! No try counts that was refused: one that asks for a closed folder starts again with a stand-in.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::io::Errno;

use super::Fault;
use super::family::Process;
use super::openings::Held;
use super::refusals::Refusals;
use super::room::{Counter, Room};
use super::sandbox::Granted;
use super::semaphores::{self, Semaphores};
use super::shared::{SharedFolders, needed_by};
use crate::protocol::Order;

/// Every Java program tries to make this folder for its statistics, and does the same without it.
const JAVA_STATISTICS: &[u8] = b"hsperfdata_";
/// Room for the semaphores that a run is making at any moment.
const SEMAPHORE_BYTES: u64 = 1 << 20;

/// What the tries of a run have shown of its writes.
#[derive(Default)]
pub struct Survey {
    /// By the device of each further file system: a folder on it, and the most that the run may keep there.
    disks: BTreeMap<u64, (PathBuf, Counter, u64)>,
    was_interrupted: bool,
    is_over: bool,
    has_semaphores: bool,
    /// The closed folder that a try has written to.
    asked_for: Option<PathBuf>,
    /// Whether every opening is to be held up, so that `refusals` has all.
    pub inquires: bool,
    pub refusals: Refusals,
}

impl Survey {
    pub fn begin_inquiry(&mut self) {
        (self.inquires, self.is_over) = (true, false);
    }

    /// Whether the last try must be made again, with no openings held up but those like a semaphore's.
    pub fn end_if_intrusive(&mut self) -> bool {
        self.was_interrupted && !std::mem::replace(&mut self.is_over, true)
    }
}

pub struct Places<'a> {
    survey: &'a mut Survey,
    /// `None` if the sandbox is off.
    granted: Option<&'a Granted>,
    /// Its slot, and what it reads. The folders that lead there are the same in a `/tmp` of its own.
    needed: Vec<PathBuf>,
    semaphores: Semaphores,
    /// By the device of each file system, with the most that the run may keep there.
    rooms: BTreeMap<u64, (Room, u64)>,
    /// Those of `/tmp` and `/dev/shm` that are not the run's own, as they would be on another node.
    closed: Vec<PathBuf>,
    /// Whether the run can write anywhere.
    is_unconfined: bool,
    held: Held,
    is_unheard: bool,
}

impl<'a> Places<'a> {
    /// Call it before the task starts. A counter says that its files are on the slot's disk.
    pub fn of(
        order: &Order,
        slot: &Path,
        counter: Option<Counter>,
        shared: &SharedFolders,
        granted: Option<&'a Granted>,
        survey: &'a mut Survey,
    ) -> io::Result<Self> {
        let (mut rooms, mut held) = (BTreeMap::new(), Held::default());
        let is_unconfined = !order.checks_writes && order.access.is_none();
        let is_confined = !order.checks_writes && order.access.is_some();
        if let Some(counter) = counter {
            let (room, most) = (Room::measure(slot, counter), order.limits.output_bytes);
            held.reservations = !order.checks_writes && !room.holds(most);
            rooms.insert(slot.metadata()?.dev(), (room, most));
        }
        let closed = shared.uncovered().filter(|_| is_confined).flat_map(Path::canonicalize);
        let closed = Vec::from_iter(closed);
        held.paths = survey.asked_for.is_some();
        held.entries = !closed.is_empty() && (held.paths || !survey.is_over);
        held.openings = held.entries || is_unconfined && !survey.is_over;
        held.reservations |= is_unconfined;
        held.inquiry = survey.inquires && granted.is_some() && !survey.is_over;
        held.connections =
            held.inquiry || order.limits.patrol && granted.is_some_and(|it| it.sockets.judged);
        held.semaphores = is_confined
            && !held.paths
            && shared.uncovered().any(|it| it == semaphores::FOLDER)
            && (survey.has_semaphores || !survey.is_over);
        for (&disk, (folder, counter, most)) in &survey.disks {
            rooms.insert(disk, (Room::measure(folder, *counter), *most));
        }
        let needed = held.entries.then(|| needed_by(order)).into_iter().flatten();
        let needed = needed.flat_map(|it| it.canonicalize()).chain([slot.to_owned()]).collect();
        let semaphores = Semaphores::default();
        Ok(Self {
            survey,
            granted,
            needed,
            semaphores,
            rooms,
            closed,
            is_unconfined,
            held,
            is_unheard: false,
        })
    }

    /// The calls of which it must be told.
    pub fn held(&self) -> Held {
        self.held
    }

    /// No call can be held up. Tells whether the run must then end at one that it could be refused.
    pub fn go_unheard(&mut self) -> bool {
        self.is_unheard = self.held.openings || self.held.reservations || self.held.semaphores;
        self.is_unheard
    }

    pub fn is_unheard(&self) -> bool {
        self.is_unheard
    }

    pub fn closed(&self) -> &[PathBuf] {
        &self.closed
    }

    /// Whether some of the run's own files lie in the real folder.
    pub fn needs_part_of(&self, closed: &Path) -> bool {
        self.needed.iter().any(|it| it.starts_with(closed))
    }

    pub fn has_disk(&self) -> bool {
        !self.rooms.is_empty()
    }

    pub fn semaphores(&mut self) -> &mut Semaphores {
        self.survey.has_semaphores = true;
        &mut self.semaphores
    }

    /// A signal has interrupted a call that was held up. Tells whether the try can still count.
    pub fn note_interruption(&mut self) -> Result<bool, Fault> {
        if let Some(asked) = &self.survey.asked_for {
            return Err(Fault::Disturbed(lack_of(asked).to_string()));
        }
        let can_hold_fewer = self.held.openings || self.held.inquiry;
        self.survey.was_interrupted |= can_hold_fewer;
        if self.held.semaphores && !can_hold_fewer {
            return Err(Fault::Disturbed(lack_of(Path::new(semaphores::FOLDER)).to_string()));
        }
        Ok(!can_hold_fewer)
    }

    pub fn note_opening(&mut self, path: &Path, flags: i32) {
        if let Some(granted) = self.granted {
            self.survey.refusals.note_opening(granted, path, flags);
        }
    }

    pub fn judge_connection(&mut self, process: &Path, address: &[u8]) -> Option<Errno> {
        self.survey.refusals.judge_connection(self.granted?, process, address)
    }

    /// The run is about to make or write what lies at this path.
    pub fn note_write(&mut self, path: &Path) -> Result<(), Fault> {
        let folder = path.parent().and_then(|it| it.canonicalize().ok());
        let Some((folder, name)) = folder.zip(path.file_name()) else { return Ok(()) };
        let path = folder.join(name);
        if let Some(closed) = self.closed.iter().find(|it| self.is_open_elsewhere(it, &path)) {
            // A stand-in would hide what the run may read there.
            if self.held.paths || self.needed.iter().any(|it| closed.starts_with(it)) {
                return Err(lack_of(closed).into());
            }
            self.survey.asked_for = Some(closed.clone());
            return Err(Fault::Disturbed(lack_of(closed).to_string()));
        }
        if self.is_unconfined && !path.metadata().is_ok_and(|it| !it.is_file()) {
            self.watch_disk(
                &folder,
                semaphores::name_of(&path).map_or(u64::MAX, |_| SEMAPHORE_BYTES),
            );
        }
        Ok(())
    }

    /// Whether the run could write to this path if it had such a folder of its own, and that matters.
    pub fn is_open_elsewhere(&self, closed: &Path, path: &Path) -> bool {
        let Some(name) = path.strip_prefix(closed).ok().and_then(|it| it.iter().next()) else {
            return false;
        };
        let entry = closed.join(name);
        let is_needed =
            |it: &PathBuf| it.starts_with(&entry) || entry != path && entry.starts_with(it);
        !name.as_encoded_bytes().starts_with(JAVA_STATISTICS) && !self.needed.iter().any(is_needed)
    }

    fn watch_disk(&mut self, folder: &Path, most_bytes: u64) {
        let device = |path: &Path| path.metadata().ok().map(|it| it.dev());
        let Some(disk) = device(folder) else { return };
        let (_, most) = self.rooms.entry(disk).or_insert_with(|| {
            // The run may remove any folder below that.
            let top = folder.ancestors().take_while(|it| device(it) == Some(disk)).last();
            let (top, counter) = (top.unwrap_or(folder), Counter::find(folder));
            self.survey.disks.insert(disk, (top.to_owned(), counter, 0));
            (Room::measure(top, counter), 0)
        });
        // The slot's disk keeps the output limit.
        if let Some((.., surveyed)) = self.survey.disks.get_mut(&disk) {
            *most = most_bytes.max(*most);
            *surveyed = *most;
        }
    }

    /// The run is about to reserve room for this file. If that failed, it would leave no trace.
    pub fn note_reservation(&self, file: &Path, offset: u64, length: u64) -> io::Result<()> {
        let Ok(file) = file.metadata() else { return Ok(()) };
        let allotted = file.blocks() * 512;
        let end = offset.saturating_add(length);
        // Nothing tells where the holes of a file are.
        let wanted =
            if allotted < file.len() { length } else { length.min(end.saturating_sub(allotted)) };
        if self.rooms.get(&file.dev()).is_some_and(|(room, _)| !room.holds(wanted)) {
            let cause =
                format!("the disk has no room for the {wanted} bytes that the task reserves");
            return Err(io::Error::new(ErrorKind::StorageFull, cause));
        }
        Ok(())
    }

    pub fn check(&mut self, family: &[Process]) -> io::Result<()> {
        if self.semaphores.has_other_file() {
            return Err(lack_of(Path::new(semaphores::FOLDER)));
        }
        self.rooms.values_mut().try_for_each(|(room, most)| room.check(family, *most))
    }
}

pub fn lack_of(folder: &Path) -> io::Error {
    io::Error::other(format!(
        "the program writes to {folder:?}, and this node cannot give it one of its own; \
         have it use $TMPDIR, or let the node make namespaces"
    ))
}
