//! The places outside its own memory to which a run writes, or tries to.
//!
//! A write that one of them refuses would be refused in a second run too, so it must be seen. That takes
//! holding up calls, which a signal can then interrupt. If one has, the try serves only as a [`Survey`].

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::io::Errno;
use rustix::process::{Pid, getpid};
use serde::{Deserialize, Serialize};

use super::family::Process;
use super::folder::Folder;
use super::inputs::Inputs;
use super::openings::Held;
use super::outsiders::PAUSED;
use super::refusals::Refusals;
use super::room::{Counter, Room};
use super::sandbox::Granted;
use super::semaphores::is_semaphore;
use super::settings::Opened;
use super::shared::{SharedFolders, needed_by};
use super::stand_ins::{self, Need, StandIns};
use super::{Fault, guards, joins, moves};
use crate::protocol::Order;

/// Room for the semaphores that a run is making at any moment.
const SEMAPHORE_BYTES: u64 = 1 << 20;

const GUARDED: &str = "the program tries to change files or processes that are not its own, and its \
    signals interrupt the calls that this node must therefore judge; let the node make namespaces";

const UNSURE: &str = "the program writes among its large inputs, and its signals interrupt the calls \
    that tell whether it moves them; have it write in its working folder";

/// Whether the program links, renames or removes an input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
enum Moves {
    #[default]
    Unseen,
    Seen,
    /// A signal may have hidden that. The try is on plain files, which list unsorted, and counts only if it does.
    Suspected,
    /// A whole try on plain files has left them alone.
    Never,
}

/// What the tries of a run have shown of its writes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Survey {
    /// By the device of each further file system: a folder on it, and the most that the run may keep there.
    disks: BTreeMap<u64, (PathBuf, Counter, u64)>,
    was_interrupted: bool,
    is_over: bool,
    need: Need,
    has_stopped_step: bool,
    moves: Moves,
    /// It has been refused a change to another's file or process, so those calls stay held up.
    pub needs_guards: bool,
    /// Noted only once a setting has changed under the task, since it takes holding up every opening.
    pub opened: Option<Opened>,
    /// Whether every opening is to be held up, so that `refusals` has all.
    #[serde(skip)]
    pub inquires: bool,
    #[serde(skip)]
    pub refusals: Refusals,
}

impl Survey {
    /// Whether the inputs must lie plainly beside the working folder.
    pub fn moves_inputs(&self) -> bool {
        matches!(self.moves, Moves::Seen | Moves::Suspected)
    }

    /// Call it before each checkpoint, and at the end.
    pub(super) fn note_inputs(&mut self, inputs: &Inputs) -> io::Result<()> {
        if self.moves == Moves::Suspected && inputs.are_touched() {
            if !inputs.are_moved() {
                return Err(io::Error::other(UNSURE));
            }
            self.moves = Moves::Seen;
        }
        Ok(())
    }

    /// Whether the last try must be made again, because it had plain files for no reason.
    pub fn end_suspicion(&mut self) -> bool {
        let was_in_vain = self.moves == Moves::Suspected;
        if was_in_vain {
            self.moves = Moves::Never;
        }
        was_in_vain
    }

    pub fn begin_inquiry(&mut self) {
        (self.inquires, self.is_over) = (true, false);
    }

    /// The task must then begin afresh.
    pub fn begin_noting_settings(&mut self) {
        (self.opened, self.was_interrupted, self.is_over) = (Some(Opened::default()), false, false);
    }

    /// Whether the last try must be made again, with only the calls held up that it needs.
    pub fn end_if_intrusive(&mut self) -> bool {
        self.was_interrupted && !std::mem::replace(&mut self.is_over, true)
    }
}

pub struct Places<'a> {
    pub survey: &'a mut Survey,
    /// `None` if the sandbox is off.
    granted: Option<&'a Granted>,
    pub stand_ins: StandIns,
    /// The real path of the run's folder.
    run: PathBuf,
    /// By the device of each file system, with the most that the run may keep there.
    rooms: BTreeMap<u64, (Room, u64)>,
    /// Whether the run can write anywhere.
    is_unconfined: bool,
    held: Held,
    is_unheard: bool,
    /// The processes that the task has told to stop, as `kill` takes them.
    pub stopped: BTreeSet<i32>,
    /// Known only if its lookups are held up.
    pub has_joined: bool,
}

impl<'a> Places<'a> {
    /// Call it before the task starts. A counter says that its files are on the slot's disk.
    pub fn of(
        order: &Order,
        (folder, inputs): (&Folder, &Inputs),
        counter: Option<Counter>,
        shared: &SharedFolders,
        granted: Option<&'a Granted>,
        survey: &'a mut Survey,
    ) -> io::Result<Self> {
        let (mut rooms, mut held, slot) = (BTreeMap::new(), Held::default(), folder.root());
        let is_unconfined = !order.checks_writes && order.access.is_none();
        let is_confined = !order.checks_writes && order.access.is_some();
        if let Some(counter) = counter {
            let (room, most) = (Room::measure(slot, counter), order.limits.output_bytes);
            held.reservations = !order.checks_writes && !room.holds(most);
            rooms.insert(slot.metadata()?.dev(), (room, most));
        }
        let named = order.access.as_ref().map_or(&[][..], |it| &it.named);
        let needed = || needed_by(order).into_iter().chain(named.to_vec()).chain([slot.to_owned()]);
        let stand_ins = StandIns::of(shared.uncovered().filter(|_| is_confined), needed, named);
        held.paths = stand_ins.are_any() && (!survey.is_over || survey.need == Need::Folder);
        held.semaphores = !held.paths && survey.need == Need::Semaphores;
        held.openings = is_unconfined && !survey.is_over;
        held.reservations |= is_unconfined;
        held.stops = survey.has_stopped_step;
        held.moves = inputs.are_apart()
            && !order.inputs.is_empty()
            && survey.moves != Moves::Never
            && (!survey.is_over || survey.moves_inputs());
        let is_guarded = order.limits.patrol && (!survey.is_over || survey.needs_guards);
        if let Some(access) = order.access.as_ref().filter(|_| is_guarded) {
            (held.changes, held.scheduling) = (!folder.has_mounts(), !getpid().is_init());
            held.writes_to_processes = held.scheduling && !access.device.is_empty();
        }
        let inquires = survey.inquires && granted.is_some();
        held.inquiry = (inquires || survey.opened.is_some()) && !survey.is_over;
        held.connections = held.inquiry && inquires
            || order.limits.patrol && granted.is_some_and(|it| it.sockets.judged);
        for (&disk, (folder, counter, most)) in &survey.disks {
            rooms.insert(disk, (Room::measure(folder, *counter), *most));
        }
        Ok(Self {
            survey,
            granted,
            stand_ins,
            run: folder.run_as_seen(),
            rooms,
            is_unconfined,
            held,
            is_unheard: false,
            stopped: BTreeSet::new(),
            has_joined: false,
        })
    }

    /// For a try that does not count.
    pub fn trace_lookups(&mut self) {
        self.held.lookups = true;
    }

    /// The calls of which it must be told.
    pub fn held(&self) -> Held {
        self.held
    }

    /// No call can be held up. Tells whether the run must then end at one that it could be refused.
    pub fn go_unheard(&mut self) -> bool {
        self.is_unheard = self.held.paths || self.held.reservations;
        self.is_unheard
    }

    pub fn is_unheard(&self) -> bool {
        self.is_unheard
    }

    pub fn has_disk(&self) -> bool {
        !self.rooms.is_empty()
    }

    /// Call it after each call that may have been served.
    pub fn note_need(&mut self) -> Result<(), Fault> {
        self.survey.need = self.survey.need.max(self.stand_ins.need);
        if self.survey.need == Need::Folder && !self.held.paths {
            return Err(Fault::Disturbed(stand_ins::LACK.into()));
        }
        Ok(())
    }

    /// A signal has interrupted a call that was held up. If another try could hold up fewer, this
    /// one goes on only as a survey, and so does any that resumes it.
    pub fn note_interruption(&mut self) -> Result<(), Fault> {
        if self.held.lookups {
            return Ok(());
        }
        // The call may have been about an input, or have ended the try before one that is.
        if self.held.moves {
            if self.survey.moves == Moves::Unseen {
                self.survey.moves = Moves::Suspected;
            }
            return Err(Fault::Outgrown);
        }
        if self.survey.need == Need::Folder || self.held.semaphores {
            return Err(Fault::Disturbed(stand_ins::LACK.into()));
        }
        let is_guarded = self.held.changes || self.held.scheduling;
        if is_guarded && self.survey.is_over {
            return Err(Fault::Disturbed(GUARDED.into()));
        }
        let can_hold_fewer =
            self.held.paths || self.held.openings || self.held.inquiry || is_guarded;
        self.survey.was_interrupted |= can_hold_fewer;
        Ok(())
    }

    /// This process has stopped, and no sentry tells for whom. A try that holds up the task's own stops does.
    pub fn note_stop(&mut self, process: Pid) -> Result<(), Fault> {
        if self.stopped.iter().any(|&it| it <= 0 || it == process.as_raw_pid()) {
            Ok(())
        } else if std::mem::replace(&mut self.survey.has_stopped_step, true) {
            Err(io::Error::other(PAUSED).into())
        } else {
            Err(Fault::Disturbed(PAUSED.into()))
        }
    }

    /// The error for a call that must not be made.
    pub fn judge_call(
        &mut self,
        call: &libc::seccomp_data,
        process: &Path,
    ) -> Result<Option<Errno>, Fault> {
        self.has_joined |=
            self.held.lookups && stand_ins::paths_of(call, process).any(|it| joins::is_joined(&it));
        if self.held.moves && moves::is_hindered(call, process, &self.run) {
            self.survey.moves = Moves::Seen;
            return Err(Fault::Outgrown);
        }
        let of_files = self.held.changes.then(|| guards::judge_change(call, process, &self.run));
        let of_threads = self.held.scheduling.then(|| guards::judge_scheduling(call));
        let refusal = of_files.flatten().or(of_threads.flatten());
        self.survey.needs_guards |= refusal.is_some();
        Ok(refusal)
    }

    pub fn note_opening(&mut self, path: &Path, flags: i32) {
        self.survey.opened.iter_mut().for_each(|it| it.note(path));
        if let Some(granted) = self.granted.filter(|_| self.survey.inquires) {
            self.survey.refusals.note_opening(granted, path, flags);
        }
    }

    pub fn judge_connection(&mut self, process: &Path, address: &[u8]) -> Option<Errno> {
        self.survey.refusals.judge_connection(self.granted?, process, address)
    }

    /// The run is about to write to the file at this path.
    pub fn note_write(&mut self, path: &Path) {
        if self.is_unconfined
            && !path.metadata().is_ok_and(|it| !it.is_file())
            && let Some(folder) = path.parent().and_then(|it| it.canonicalize().ok())
        {
            self.watch_disk(&folder, if is_semaphore(path) { SEMAPHORE_BYTES } else { u64::MAX });
        }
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
        self.rooms.values_mut().try_for_each(|(room, most)| room.check(family, *most))
    }
}
