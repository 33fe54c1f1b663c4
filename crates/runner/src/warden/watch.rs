//! Holds a running task to its limits, and suspends it when the node says so.

use std::cell::LazyCell;
use std::io::{self, ErrorKind, PipeReader, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::time::{Duration, Instant};
use std::{mem, slice};

use libc::{SIGHUP, SIGKILL, SIGSYS, SIGTERM};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, ioctl_fionbio};
use rustix::process::{Pid, PidfdFlags, WaitId, WaitIdOptions, pidfd_open, waitid};

use super::family::{Census, Process};
use super::joins::{Joins, Witness};
use super::keeper::{Keeper, STANDSTILL};
use super::lessons::{Habits, Lessons};
use super::listener::Listener;
use super::log::Log;
use super::outsiders::{Outsiders, PAUSED};
use super::places::Places;
use super::processors::Processors;
use super::progress::Progress;
use super::sandbox::{self, Granted};
use super::stdout::Stdout;
use super::{Fault, Try, Warden, family, folder, heaps, memory, open, openings, output};
use crate::Doubt;
use crate::machine;
use crate::protocol::{Order, PROGRESSED, RESUME, SUSPEND};

/// How the reason begins if a program has chosen to fail.
pub const EXITED: &str = "ended with exit status";
const PATROL_GAP: Duration = Duration::from_millis(100);
/// Memory is checked sooner if a task that fills this many bytes a second could pass its limit by then.
const FILL_RATE: f64 = 2e9;
const LEAST_MEMORY_GAP: Duration = Duration::from_millis(5);
/// Each kind of check is spaced to take at most one part in this many of a core.
const PATROL_SHARE: u32 = 50;
/// For so long the warden stays on the task's processors.
const JOINED_TIME: Duration = Duration::from_millis(10);
const LEFTOVER_GAP: Duration = Duration::from_millis(5);
/// So many readings empty the largest pipe that a user may have by default.
const PIPE_READINGS: usize = 64;
const MAX_PROCESSES: usize = 1_000;
/// Only the end of a log is kept, but a task that prints this much is taken to be stuck.
const MAX_PRINTED_BYTES: u64 = 256_000_000;
/// Files of this size may be why the machine ran out of memory.
const HEAVY_FILE_BYTES: u64 = 16 << 20;
const OUT_OF_MEMORY: &str =
    "the machine ran out of memory, and the kernel may have killed one of the task's processes";
const OUT_OF_PROCESSES: &str = "the node's cgroup refused a new process, which may have been the task's; raise its pids.max or TasksMax";
const HELPER_KILLED: &str = "something killed the warden's helper";
const FOREIGN: &str = ": the sandbox ends so a program for another processor, such as a 32-bit one \
    on anything but x86-64 and ARM; build it for this one";
const UNHEARD: &str = "the program forks or opens a file to write, and this node could refuse that \
    unseen; allow the node a seccomp listener, or give the kind `checks_writes = true`";
const LEFT_A_WRITER: &str = ": the program ended, but left a process that may still write its \
    output; have it wait for its background processes, or kill them";
const COPIED: &str = "the program makes an input's path in its working folder and alters an input, \
    which it may have taken for its copy; have it put copies under another folder";
const UNWATCHED: &str = "this user has no inotify instance or watch left, by which to tell whether a \
    process that the program left may still write its output";

pub(super) struct Watch<'a, 'o> {
    pub warden: &'a Warden,
    pub order: &'a Order,
    pub habits: &'a mut Habits,
    pub witness: Witness<'a>,
    pub leader: Pid,
    pub printed: &'a PipeReader,
    pub stdout: Option<Stdout<'a>>,
    /// Where the task's calls arrive, if they are held up.
    pub listener: Option<&'a mut Listener>,
    /// Whether that is to serve further tries.
    pub is_lent: bool,
    /// Whether its first process is known to have ended and left no other.
    pub is_gone: bool,
    pub places: Places<'a>,
    /// `None` for the synthetic program.
    pub processors: Option<&'a mut Processors>,
    /// The count of refused ones at the start. `None` if the program would notice one itself.
    pub forks: Option<u64>,
    pub log: &'a mut Log,
    /// `None` for the synthetic program.
    pub outsiders: Option<Outsiders<'a>>,
    /// What the checks have found that only a program which checks its writes would notice.
    pub doubt: Option<Doubt>,
    /// `None` if the task bears a pause.
    pub keeper: Option<&'a Keeper>,
    pub progress: Option<&'a mut Progress<'o>>,
}

impl Watch<'_, '_> {
    /// Returns when every process of the task is gone, with `Ok` if it ended well within its limits.
    pub fn until_over(mut self) -> Result<Try, Fault> {
        let ended = self.conclude();
        if matches!(ended, Ok(_) | Err(Fault::Task(_))) && !self.warden.may_be_shut_down.get() {
            self.check_conduct(true)?;
        }
        match ended? {
            Try::Last(doubt) => Ok(Try::Last(doubt.or(self.witness.doubt()))),
            another => Ok(another),
        }
    }

    fn conclude(&mut self) -> Result<Try, Fault> {
        let mut watched = self.watch();
        if matches!(watched, Ok(()) | Err(Fault::Task(_))) {
            watched = self.check_undisturbed(&[]).and(watched);
        }
        self.listener.as_deref_mut().filter(|_| !self.is_lent).map(Listener::dismiss_teller);
        let copied = self.outwait_copy();
        let status = ExitStatus::from_raw(family::end(self.leader)?.as_raw());
        match watched {
            // Another try would only pass the limit again.
            Err(Fault::Outgrown) => self.check_folder(&[])?,
            // Or run the machine out of memory again.
            Err(Fault::Disturbed(_)) => self.check_machine(&[])?,
            _ => {}
        }
        watched.and(copied)?;
        while self.read_log()? {}
        if self.places.is_unheard() && status.signal() == Some(SIGSYS) {
            return Err(io::Error::other(UNHEARD).into());
        }
        self.stdout.as_mut().map_or(Ok(()), Stdout::take_events)?;
        self.check_folder(&[])?;
        self.check_memory(self.shared_bytes()?)?;
        // A lone process that ended well was not killed, which spares the costly count of kills.
        let is_whole = || {
            !self.places.has_disk()
                && status.success()
                && family::was_alone(self.leader, &self.warden.readings)
        };
        if self.order.limits.patrol && !is_whole() {
            self.check_machine(&[])?;
        }
        // A shell passes the signal on in its exit status.
        let ended_by =
            |signal| status.signal() == Some(signal) || status.code() == Some(128 + signal);
        self.warden.may_be_shut_down.set([SIGTERM, SIGHUP, SIGKILL].into_iter().any(ended_by));
        let cause = if ended_by(SIGSYS) { FOREIGN } else { "" };
        refuse_if(!status.success(), || format!("ended with {status}{cause}"))?;
        let another = self.stdout.as_mut().map_or(Ok(None), Stdout::finish)?;
        Ok(another.map_or(Try::Last(self.doubt_so_far()?), Try::Another))
    }

    /// With that of the checkpoint from which the try goes on.
    fn doubt_so_far(&self) -> io::Result<Option<Doubt>> {
        let of_outsiders = self.outsiders.as_ref().map_or(Ok(None), Outsiders::doubt)?;
        let inherited = self.progress.as_ref().and_then(|it| it.doubt);
        let of_ways = self.warden.sandbox.granted().and_then(|it| it.ways.doubt());
        Ok(inherited.or(of_ways).or(of_outsiders).or(self.doubt.filter(|_| self.forks.is_some())))
    }

    fn watch(&mut self) -> Result<(), Fault> {
        ioctl_fionbio(self.printed, true)?;
        let exit = pidfd_open(self.leader, PidfdFlags::empty())?;
        let (limits, mut started) = (&self.order.limits, Instant::now());
        let ran_before = self.progress.as_ref().map_or(Duration::ZERO, |it| it.ran_before);
        let time_left = limits.time.saturating_sub(ran_before);
        let (mut has_ended, mut leftovers_at) = (false, Duration::MAX);
        let (mut census, mut patrols) = (Census::default(), Vec::new());
        if limits.patrol {
            patrols.extend([
                Patrol::new(Check::Machine, PATROL_GAP),
                Patrol::new(Check::Memory, self.memory_gap(0, 0)),
                Patrol::new(Check::Folder, PATROL_GAP),
            ]);
        }
        patrols.extend(self.progress.as_ref().map(|_| Patrol::new(Check::Checkpoint, PATROL_GAP)));
        let mut woken = (Instant::now(), processor_time());
        loop {
            let patrol_at = patrols.iter().map(|it| it.at).min().unwrap_or(Duration::MAX);
            let is_joined = self.processors.as_ref().is_some_and(|it| it.is_joined);
            let due = time_left.min(patrol_at).min(leftovers_at);
            let due = if is_joined { due.min(JOINED_TIME) } else { due };
            let rest = due.saturating_sub(started.elapsed());
            let timeout = Timespec::try_from(rest).ok();
            let sources = [
                Some(self.warden.node.as_fd()),
                (!has_ended).then(|| exit.as_fd()),
                Some(self.printed.as_fd()),
                self.stdout.as_ref().and_then(Stdout::events),
                self.progress.as_ref().and_then(|it| it.copying()),
                self.listener.as_ref().map(AsFd::as_fd),
            ];
            let mut events: Vec<_> =
                sources.iter().flatten().map(|it| PollFd::new(it, PollFlags::IN)).collect();
            events.extend(
                self.warden
                    .read_only
                    .changes()
                    .map(|it| PollFd::from_borrowed_fd(it, PollFlags::PRI)),
            );
            match poll(&mut events, timeout.as_ref()) {
                Ok(_) | Err(Errno::INTR) => {}
                Err(errno) => return Err(errno.into()),
            }
            // From one waking to the next, since a standstill can fall within a check too.
            let (then, used) = mem::replace(&mut woken, (Instant::now(), processor_time()));
            let stood = (woken.0 - then).saturating_sub(rest.saturating_add(woken.1 - used));
            let mut ready = events.iter().map(PollFd::revents);
            let [others @ .., called] = sources
                .map(|source| source.and_then(|_| ready.next()).unwrap_or(PollFlags::empty()));
            let [spoke, exited, has_printed, has_events, has_copied] =
                others.map(|it| !it.is_empty());
            if ready.any(|it| !it.is_empty()) {
                self.warden.read_only.renew()?;
                self.warden.sandbox.granted().map_or(Ok(()), |it| it.ways.check())?;
            }
            self.give_up_if_paused(stood > STANDSTILL)?;
            if stood > STANDSTILL {
                started += stood;
            }
            self.answer_call(called)?;
            if let Some(stdout) = self.stdout.as_mut().filter(|_| has_events) {
                stdout.take_events()?;
            }
            if exited {
                let peek = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
                let status = waitid(WaitId::Pid(self.leader), peek)?;
                if !limits.patrol || status.and_then(|it| it.exit_status()) != Some(0) {
                    return Ok(());
                }
                self.is_gone = family::has_left_nothing(self.leader, &self.warden.readings);
                if self.is_gone {
                    return Ok(());
                }
                has_ended = true;
            }
            let now = started.elapsed();
            self.processors.as_deref_mut().filter(|_| now >= JOINED_TIME).map(Processors::leave);
            let is_late = now >= time_left;
            if has_ended && self.stdout.as_ref().is_some_and(Stdout::is_closed) {
                return Ok(());
            }
            // Otherwise any process may yet open the output, so only the end of all will do.
            if has_ended && (exited || is_late || now >= leftovers_at) {
                family::reap_orphans(&family::descendants()?, self.leader);
                let family = family::descendants()?;
                if family.len() == 1 {
                    return Ok(());
                }
                if let Some(stdout) = &mut self.stdout {
                    stdout.let_go_unless_held(&family)?;
                    if is_late && stdout.events().is_none() {
                        return Err(io::Error::other(UNWATCHED).into());
                    }
                }
                let output = self.stdout.as_ref().map(Stdout::metadata).transpose()?;
                family::end_idle_timers(&family, self.leader, |it| {
                    output.as_ref().is_none_or(|file| open::is_held(slice::from_ref(it), file))
                });
                leftovers_at =
                    now + ((started.elapsed() - now) * 10).clamp(LEFTOVER_GAP, PATROL_GAP);
            }
            if has_copied {
                self.end_copy()?;
            }
            if spoke {
                let suspended = self.obey(now)?;
                (started, woken.0) = (started + suspended, woken.0 + suspended);
            }
            if has_printed && self.read_log()? {
                let most = MAX_PRINTED_BYTES.max(limits.log_bytes);
                let printed = self.log.printed_bytes();
                refuse_if(printed > most, || format!("printed more than {most} bytes"))?;
            }
            refuse_if(is_late, || {
                let cause = if has_ended { LEFT_A_WRITER } else { "" };
                format!("exceeded the time limit of {:?}{cause}", limits.time)
            })?;
            if now >= patrol_at {
                self.patrol(&mut patrols, &mut census, now)?;
            }
        }
    }

    /// Makes the checks that are due, but for those that would find what they did the last time.
    fn patrol(
        &mut self,
        all: &mut [Patrol],
        census: &mut Census,
        now: Duration,
    ) -> Result<(), Fault> {
        let began = processor_time();
        let (has_run, search) = (census.renew()?, processor_time() - began);
        for Patrol { check, at, gap, is_owed } in all {
            // Others change the disk, and a checkpoint may wait for its turn.
            *is_owed |= has_run
                || *check == Check::Checkpoint
                || *check == Check::Machine && self.places.has_disk();
            if now < *at {
                continue;
            }
            if mem::take(is_owed) {
                // On a busy machine a check can wait long for a core, which is no reason to skip the next.
                let began = processor_time() - search;
                let wanted = self.check(*check, &census.all, now)?;
                *gap = wanted.max((processor_time() - began) * PATROL_SHARE);
            }
            *at = now + *gap;
        }
        Ok(())
    }

    /// Returns how soon to check again.
    fn check(
        &mut self,
        check: Check,
        family: &[Process],
        now: Duration,
    ) -> Result<Duration, Fault> {
        match check {
            Check::Machine => {
                self.check_outsiders(family)?;
                self.witness.look();
                self.processors
                    .iter_mut()
                    .for_each(|it| it.spread(family, self.warden.counts.as_ref()));
                self.give_up_if_paused(self.keeper.is_some_and(Keeper::was_paused))?;
                self.check_machine(family)?;
            }
            Check::Memory => return self.check_processes(family),
            Check::Folder => self.check_folder(family)?,
            Check::Checkpoint if self.progress.as_ref().is_some_and(|it| it.is_rested()) => {
                self.begin_copy(now)?;
            }
            Check::Checkpoint => {}
        }
        Ok(PATROL_GAP)
    }

    /// For a checkpoint that the program has newly declared, if its run could still give a result.
    fn begin_copy(&mut self, ran: Duration) -> Result<(), Fault> {
        // The number comes first, so that the checks cover all that led to it.
        let declared = self.progress.as_ref().map(|it| it.declared()).transpose()?;
        let Some(number) = declared.flatten() else { return Ok(()) };
        let family = family::descendants()?;
        self.check_machine(&family)?;
        self.check_undisturbed(&family)?;
        self.check_conduct(false)?;
        let doubt = self.doubt_so_far()?.or(self.witness.doubt());
        let Some(progress) = &mut self.progress else { return Ok(()) };
        progress.doubt = doubt;
        let lessons =
            Lessons { habits: *self.habits, survey: self.places.survey.clone(), are_own: true };
        Ok(progress.begin_copy(number, ran, lessons, &self.warden.inputs)?)
    }

    /// Whether the way in which the program was started has suited what it has done so far. Like
    /// [`Self::check_undisturbed`], it comes before each checkpoint and at the end.
    fn check_conduct(&mut self, is_over: bool) -> Result<(), Fault> {
        if !self.order.limits.patrol {
            return Ok(());
        }
        for _ in 0..PIPE_READINGS {
            if !self.read_log()? {
                break;
            }
        }
        let was_full = heaps::one_was_full(self.log, !self.habits.fills_heap);
        refuse_if(was_full && self.habits.fills_heap, || heaps::FULL.into())?;
        let was_denied = !self.habits.shuns_hook && heaps::was_denied(self.log);
        let is_whole = is_over && !was_full && !was_denied;
        let joins = self.witness.judge(&mut self.habits.joins, is_whole, self.places.has_joined);
        if was_full || was_denied || joins.is_some() {
            return Err(Fault::Misled(Habits {
                joins: joins.unwrap_or(self.habits.joins),
                fills_heap: self.habits.fills_heap || was_full,
                shuns_hook: self.habits.shuns_hook || was_denied,
            }));
        }
        let inputs = &self.warden.inputs;
        refuse_if(self.habits.joins == Joins::Rebuilt && inputs.are_altered(), || COPIED.into())?;
        self.places.survey.note_inputs(inputs)?;
        // Only a try on the disk has the room there watched.
        let is_unwatched = self.warden.folder.is_in_memory() && !self.order.checks_writes;
        if is_unwatched && self.warden.inputs.are_written() { Err(Fault::Outgrown) } else { Ok(()) }
    }

    /// Waits for the helpers' word, so that the answer covers all that the task has done so far.
    fn check_undisturbed(&mut self, family: &[Process]) -> Result<(), Fault> {
        self.give_up_if_paused(self.keeper.is_some_and(Keeper::was_paused))?;
        self.check_outsiders(family)?;
        let granted = self.warden.sandbox.granted().filter(|_| self.order.limits.patrol);
        let replaced = granted.map(Granted::check).transpose()?;
        self.settle_calls()?;
        for setting in replaced.into_iter().flatten() {
            match &self.places.survey.opened {
                Some(opened) if !opened.has(setting) => {}
                None if *self.warden.can_hold_calls => return Err(Fault::SettingReplaced),
                _ => return Err(sandbox::replaced(setting).into()),
            }
        }
        Ok(())
    }

    fn settle_calls(&mut self) -> Result<(), Fault> {
        let Some(listener) = &mut self.listener else { return Ok(()) };
        listener.settle(|it| openings::answer(it, self.stdout.as_mut(), &mut self.places))?;
        listener.has_heard_all = self.is_gone;
        if self.is_lent && listener.has_lost_teller() {
            return Err(Fault::Disturbed(HELPER_KILLED.to_owned()));
        }
        if !listener.has_missed {
            return Ok(());
        }
        self.doubt = Some(Doubt::Interrupted);
        self.places.note_interruption()
    }

    fn check_outsiders(&mut self, family: &[Process]) -> Result<(), Fault> {
        let Some(outsiders) = &mut self.outsiders else { return Ok(()) };
        // Such a refusal takes no process id, so it can be that of a task that seems to have been alone.
        if machine::is_near(self.warden.most_threads, self.warden.readings.load.now()) {
            self.doubt = Some(Doubt::FewProcesses);
        }
        outsiders.check(family, self.leader, &mut self.places)
    }

    /// A pause cuts blocked writes short and lets timers run out. It would do so alike in a second run.
    fn give_up_if_paused(&self, was_paused: bool) -> Result<(), Fault> {
        if self.keeper.is_some() && was_paused {
            return Err(io::Error::other(PAUSED).into());
        }
        Ok(())
    }

    fn end_copy(&mut self) -> Result<(), Fault> {
        if self.progress.as_mut().map_or(Ok(false), |it| it.end_copy())? {
            // If the node has gone, the next reading shows it.
            let _ = (&self.warden.node).write_all(&PROGRESSED);
        }
        Ok(())
    }

    /// For a task that is over. Its end would take the copier with it, and leave a draft on the disk.
    fn outwait_copy(&mut self) -> Result<(), Fault> {
        if self.progress.as_ref().is_none_or(|it| it.copying().is_none()) {
            return Ok(());
        }
        let suspended = family::suspend(self.leader);
        self.end_copy()?;
        Ok(suspended?)
    }

    fn answer_call(&mut self, called: PollFlags) -> Result<(), Fault> {
        let Some(listener) = &mut self.listener else { return Ok(()) };
        if called.contains(PollFlags::IN) {
            openings::answer(listener, self.stdout.as_mut(), &mut self.places)?;
        }
        if called.contains(PollFlags::HUP) {
            return Err(Fault::Disturbed(HELPER_KILLED.to_owned()));
        }
        Ok(())
    }

    /// Does what the node has said, and returns for how long that kept the task suspended.
    fn obey(&mut self, ran: Duration) -> Result<Duration, Fault> {
        if self.hear().is_ok_and(|word| word != SUSPEND) {
            return Ok(Duration::ZERO);
        }
        let since = Instant::now();
        family::suspend(self.leader)?;
        // The node has gone, or may go before it resumes the task.
        self.end_copy()?;
        self.begin_copy(ran)?;
        self.end_copy()?;
        while self.hear()? != RESUME {}
        family::resume()?;
        Ok(since.elapsed())
    }

    fn hear(&mut self) -> Result<u8, Fault> {
        let mut word = [0];
        (&self.warden.node).read_exact(&mut word).map(|()| word[0]).map_err(|_| Fault::Dismissed)
    }

    /// Returns whether there was anything to read.
    fn read_log(&mut self) -> io::Result<bool> {
        let mut buffer = [0; 16 << 10];
        let length = match self.printed.read(&mut buffer) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            result => result?,
        };
        self.log.push(&buffer[..length]);
        Ok(length > 0)
    }

    fn check_processes(&mut self, family: &[Process]) -> Result<Duration, Fault> {
        family::reap_orphans(family, self.leader);
        refuse_if(family.len() > MAX_PROCESSES, || format!("ran over {MAX_PROCESSES} processes"))?;
        let (file_bytes, shared_bytes) =
            (self.warden.folder.bytes_in_memory()?, self.shared_bytes()?);
        let measure = |written_bytes, input_bytes| {
            let files = memory::Files { written_bytes, input_bytes };
            memory::used_bytes(family, files, self.order.limits.memory_bytes)
        };
        let used_bytes = measure(file_bytes + shared_bytes, self.warden.inputs.bytes_in_memory());
        let is_over = used_bytes > self.order.limits.memory_bytes
            || file_bytes > self.order.limits.file_bytes;
        if is_over && self.warden.folder.is_in_memory() {
            // Any mapping may be of a file that has grown since it was measured. On the disk, those
            // can be told from shared memory.
            self.check_memory(measure(shared_bytes, u64::MAX))?;
            return Err(Fault::Outgrown);
        }
        self.check_memory(used_bytes)?;
        Ok(self.memory_gap(used_bytes, file_bytes))
    }

    /// Its files that are in memory even if it runs on the disk.
    fn shared_bytes(&self) -> io::Result<u64> {
        Ok(self.warden.shared.used_bytes()? + self.warden.inputs.added_bytes_in_memory()?)
    }

    fn check_memory(&self, used_bytes: u64) -> Result<(), Fault> {
        let most = self.order.limits.memory_bytes;
        refuse_if(used_bytes > most, || format!("exceeded the memory limit of {most} bytes"))
    }

    fn memory_gap(&self, used_bytes: u64, file_bytes: u64) -> Duration {
        let mut free_bytes = self.order.limits.memory_bytes.saturating_sub(used_bytes);
        if self.warden.folder.is_in_memory() {
            free_bytes = free_bytes.min(self.order.limits.file_bytes.saturating_sub(file_bytes));
        }
        Duration::from_secs_f64(free_bytes as f64 / FILL_RATE).clamp(LEAST_MEMORY_GAP, PATROL_GAP)
    }

    fn check_folder(&self, family: &[Process]) -> Result<(), Fault> {
        let run = self.warden.folder.run_as_seen();
        let unnamed = open::unnamed(family, run.as_os_str().as_encoded_bytes());
        let printed = self.stdout.as_ref().map(Stdout::bytes).transpose()?;
        let most = self.order.limits.output_bytes;
        let added =
            self.order.limits.patrol.then(|| self.warden.inputs.additions()).into_iter().flatten();
        let lone = self.warden.folder.lone_size(&output::path(self.order));
        let movable = LazyCell::new(|| self.warden.inputs.movable_sizes());
        let given = |inode| movable.get(&inode).copied().unwrap_or(0);
        let known = unnamed
            .map(|file| file.len().saturating_sub(given(file.ino())))
            .chain(printed.or(lone))
            .chain(added);
        let list = || folder::sizes_of_made(self.warden.inputs.movable_sizes());
        let listed = lone.is_none().then(list).into_iter().flatten();
        let is_exceeded = folder::exceeds(most, known.map(Some).chain(listed))?;
        refuse_if(is_exceeded, || format!("exceeded the output limit of {most} bytes"))
    }

    /// Gives the run up if the kernel may have killed a part of it, or its disk may have been full.
    fn check_machine(&mut self, family: &[Process]) -> Result<(), Fault> {
        if self.warden.kills.have_risen(&self.order.machine) {
            if self.warden.folder.bytes_in_memory()? > HEAVY_FILE_BYTES {
                return Err(Fault::Outgrown);
            }
            return Err(io::Error::new(ErrorKind::OutOfMemory, OUT_OF_MEMORY).into());
        }
        if self.forks.is_some_and(|then| self.warden.forks.count() > then) {
            return Err(io::Error::other(OUT_OF_PROCESSES).into());
        }
        Ok(self.places.check(family)?)
    }
}

/// Each has its own pace, since a walk of many files or pages is spaced out and the others must not be.
#[derive(Clone, Copy, PartialEq)]
enum Check {
    Machine,
    Memory,
    Folder,
    Checkpoint,
}

struct Patrol {
    check: Check,
    /// In the task's time.
    at: Duration,
    gap: Duration,
    is_owed: bool,
}

impl Patrol {
    fn new(check: Check, gap: Duration) -> Self {
        Self { check, at: gap, gap, is_owed: true }
    }
}

fn processor_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.try_into().unwrap_or_default()
}

fn refuse_if(broken: bool, reason: impl FnOnce() -> String) -> Result<(), Fault> {
    if broken { Err(Fault::Task(reason())) } else { Ok(()) }
}
