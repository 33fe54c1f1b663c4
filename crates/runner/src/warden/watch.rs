//! Holds a running task to its limits, and suspends it when the node says so.

use std::fs::File;
use std::io::{self, BufReader, ErrorKind, PipeReader, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::ExitStatus;
use std::time::{Duration, Instant};
use std::{mem, slice};

use libc::{SIGHUP, SIGKILL, SIGSYS, SIGTERM};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, ioctl_fionbio};
use rustix::process::{Pid, PidfdFlags, WaitId, WaitIdOptions, pidfd_open, waitid};

use super::folder::Folder;
use super::inputs::Inputs;
use super::keeper::{Keeper, STANDSTILL};
use super::listener::Listener;
use super::log::Log;
use super::outsiders::{Outsiders, PAUSED};
use super::places::Places;
use super::processors::Processors;
use super::progress::Progress;
use super::read_only::ReadOnly;
use super::sandbox::Granted;
use super::shared::SharedFolders;
use super::stdout::Stdout;
use super::{Fault, Try, family, folder, memory, open, openings};
use crate::Doubt;
use crate::machine::{self, Kills, RefusedForks};
use crate::protocol::{Limits, PROGRESSED, RESUME, SUSPEND};

/// How the reason begins if a program has chosen to fail.
pub const EXITED: &str = "ended with exit status";
const PATROL_GAP: Duration = Duration::from_millis(100);
/// Memory is checked sooner if a task that fills this many bytes a second could pass its limit by then.
const FILL_RATE: f64 = 2e9;
const LEAST_MEMORY_GAP: Duration = Duration::from_millis(5);
/// Each kind of check is spaced to take at most one part in this many of a core.
const PATROL_SHARE: u32 = 50;
const LEFTOVER_GAP: Duration = Duration::from_millis(5);
const MAX_PROCESSES: usize = 1_000;
/// Only the end of a log is kept, but a task that prints this much is taken to be stuck.
const MAX_PRINTED_BYTES: u64 = 256_000_000;
/// Files of this size may be why the machine ran out of memory.
const HEAVY_FILE_BYTES: u64 = 16 << 20;
const OUT_OF_MEMORY: &str =
    "the machine ran out of memory, and the kernel may have killed one of the task's processes";
const OUT_OF_PROCESSES: &str = "the node's cgroup refused a new process, which may have been the task's; raise its pids.max or TasksMax";
const FOREIGN: &str = ": the sandbox ends so a program for another processor, such as a 32-bit one \
    on anything but x86-64 and ARM; build it for this one";
const UNHEARD: &str = "the program forks or opens a file to write, and this node could refuse that \
    unseen; allow the node a seccomp listener, or give the kind `checks_writes = true`";
const LEFT_A_WRITER: &str = ": the program ended, but left a process that may still write its \
    output; have it wait for its background processes, or kill them";
const UNWATCHED: &str = "this user has no inotify instance or watch left, by which to tell whether a \
    process that the program left may still write its output";

pub struct Watch<'a, 'o> {
    pub leader: Pid,
    pub printed: PipeReader,
    pub stdout: Option<Stdout<'a>>,
    /// Where the task's calls arrive, if they are held up.
    pub listener: Option<Listener>,
    pub places: Places<'a>,
    /// `None` for the synthetic program.
    pub processors: Option<Processors<'a>>,
    pub folder: &'a Folder,
    pub inputs: &'a Inputs,
    pub kills: &'a Kills,
    /// With their count at the start. `None` if the program would notice one itself.
    pub forks: Option<(&'a RefusedForks, u64)>,
    /// The folder that holds `proc` and `sys`.
    pub machine: &'a Path,
    pub node: &'a mut BufReader<File>,
    pub limits: &'a Limits,
    pub shared: &'a SharedFolders,
    pub read_only: &'a ReadOnly,
    /// `None` if the sandbox is off, or the task is not patrolled.
    pub granted: Option<&'a Granted>,
    pub log: &'a mut Log,
    /// `None` for the synthetic program.
    pub outsiders: Option<Outsiders<'a>>,
    /// What the machine's threads must stay under, as [`machine::most_threads`] gives it.
    pub most_threads: u64,
    /// What the checks have found that only a program which checks its writes would notice.
    pub doubt: Option<Doubt>,
    /// Set if the task ended by a signal that a machine sends to every process as it shuts down.
    pub may_be_shut_down: &'a mut bool,
    /// `None` if the task bears a pause.
    pub keeper: Option<&'a Keeper>,
    pub progress: Option<&'a mut Progress<'o>>,
}

impl Watch<'_, '_> {
    /// Returns when every process of the task is gone, with `Ok` if it ended well within its limits.
    pub fn until_over(mut self) -> Result<Try, Fault> {
        let mut watched = self.watch();
        if matches!(watched, Ok(()) | Err(Fault::Task(_))) {
            watched = self.check_undisturbed(&[]).and(watched);
        }
        self.listener.as_mut().map(Listener::dismiss_teller);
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
        let is_whole =
            || !self.places.has_disk() && status.success() && family::was_alone(self.leader);
        if self.limits.patrol && !is_whole() {
            self.check_machine(&[])?;
        }
        // A shell passes the signal on in its exit status.
        let ended_by =
            |signal| status.signal() == Some(signal) || status.code() == Some(128 + signal);
        *self.may_be_shut_down = [SIGTERM, SIGHUP, SIGKILL].into_iter().any(ended_by);
        let cause = if ended_by(SIGSYS) { FOREIGN } else { "" };
        refuse_if(!status.success(), || format!("ended with {status}{cause}"))?;
        let another = self.stdout.as_mut().map_or(Ok(None), Stdout::finish)?;
        Ok(another.map_or(Try::Last(self.doubt_so_far()?), Try::Another))
    }

    /// With that of the checkpoint from which the try goes on.
    fn doubt_so_far(&self) -> io::Result<Option<Doubt>> {
        let of_outsiders = self.outsiders.as_ref().map_or(Ok(None), Outsiders::doubt)?;
        let inherited = self.progress.as_ref().and_then(|it| it.doubt);
        Ok(inherited.or(of_outsiders).or(self.doubt.filter(|_| self.forks.is_some())))
    }

    fn watch(&mut self) -> Result<(), Fault> {
        ioctl_fionbio(&self.printed, true)?;
        let exit = pidfd_open(self.leader, PidfdFlags::empty())?;
        let (limits, mut started) = (self.limits, Instant::now());
        let ran_before = self.progress.as_ref().map_or(Duration::ZERO, |it| it.ran_before);
        let time_left = limits.time.saturating_sub(ran_before);
        let first = |gap| if limits.patrol { gap } else { Duration::MAX };
        let (mut folder_at, mut memory_at) = (first(PATROL_GAP), first(self.memory_gap(0, 0)));
        let (mut has_ended, mut leftovers_at, mut machine_at) = (false, Duration::MAX, folder_at);
        let mut checkpoint_at = if self.progress.is_some() { PATROL_GAP } else { Duration::MAX };
        let mut woken = (Instant::now(), processor_time());
        loop {
            let told = !self.node.buffer().is_empty();
            let due = time_left.min(folder_at).min(machine_at).min(memory_at).min(leftovers_at);
            let next = if told { Duration::ZERO } else { due.min(checkpoint_at) };
            let rest = next.saturating_sub(started.elapsed());
            let timeout = Timespec::try_from(rest).ok();
            let sources = [
                Some(self.node.get_ref().as_fd()),
                (!has_ended).then(|| exit.as_fd()),
                Some(self.printed.as_fd()),
                self.stdout.as_ref().and_then(Stdout::events),
                self.progress.as_ref().and_then(|it| it.copying()),
                self.listener.as_ref().map(AsFd::as_fd),
            ];
            let mut events: Vec<_> =
                sources.iter().flatten().map(|it| PollFd::new(it, PollFlags::IN)).collect();
            events.extend(
                self.read_only.changes().map(|it| PollFd::from_borrowed_fd(it, PollFlags::PRI)),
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
                self.read_only.renew()?;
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
                if !limits.patrol
                    || status.and_then(|it| it.exit_status()) != Some(0)
                    || family::has_left_nothing(self.leader)
                {
                    return Ok(());
                }
                has_ended = true;
            }
            let now = started.elapsed();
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
            if told || spoke {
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
            when_due(started, &mut folder_at, || {
                self.check_folder(&family::descendants()?).map(|()| PATROL_GAP)
            })?;
            // A walk of many files or pages is spaced out, and this must not be.
            when_due(started, &mut machine_at, || {
                let family = family::descendants()?;
                self.check_outsiders(&family)?;
                self.processors.iter_mut().for_each(|it| it.spread(&family));
                self.give_up_if_paused(self.keeper.is_some_and(Keeper::has_told_of_pause))?;
                self.check_machine(&family).map(|()| PATROL_GAP)
            })?;
            when_due(started, &mut memory_at, || self.check_processes())?;
            when_due(started, &mut checkpoint_at, || {
                if self.progress.as_ref().is_some_and(|it| it.is_rested()) {
                    self.begin_copy(now)?;
                }
                Ok(PATROL_GAP)
            })?;
        }
    }

    /// For a checkpoint that the program has newly declared, if its run could still give a result.
    fn begin_copy(&mut self, ran: Duration) -> Result<(), Fault> {
        // The number comes first, so that the checks cover all that led to it.
        let declared = self.progress.as_ref().map(|it| it.declared()).transpose()?;
        let Some(number) = declared.flatten() else { return Ok(()) };
        let family = family::descendants()?;
        self.check_machine(&family)?;
        let counts = self.check_undisturbed(&family)?;
        let doubt = self.doubt_so_far()?;
        let Some(progress) = self.progress.as_mut().filter(|_| counts) else { return Ok(()) };
        progress.doubt = doubt;
        Ok(progress.begin_copy(number, ran)?)
    }

    /// Waits for the helpers' word, so that the answer covers all that the task has done so far.
    /// Gives `false` if the try goes on only as a survey.
    fn check_undisturbed(&mut self, family: &[family::Process]) -> Result<bool, Fault> {
        self.give_up_if_paused(self.keeper.is_some_and(Keeper::was_paused))?;
        self.check_outsiders(family)?;
        self.granted.map_or(Ok(()), Granted::check)?;
        let Some(listener) = &mut self.listener else { return Ok(true) };
        listener.settle(|it| openings::answer(it, self.stdout.as_mut(), &mut self.places))?;
        if !listener.has_missed {
            return Ok(true);
        }
        self.doubt = Some(Doubt::Interrupted);
        self.places.note_interruption()
    }

    fn check_outsiders(&mut self, family: &[family::Process]) -> Result<(), Fault> {
        let Some(outsiders) = &mut self.outsiders else { return Ok(()) };
        // Such a refusal takes no process id, so it can be that of a task that seems to have been alone.
        if machine::is_near(self.most_threads, self.machine) {
            self.doubt = Some(Doubt::FewProcesses);
        }
        outsiders.check(family, self.leader)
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
            let _ = self.node.get_mut().write_all(&PROGRESSED);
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
            return Err(Fault::Disturbed("something killed the warden's helper".to_owned()));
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
        self.node.bytes().next().and_then(Result::ok).ok_or(Fault::Dismissed)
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

    /// Returns how soon to check again.
    fn check_processes(&mut self) -> Result<Duration, Fault> {
        let family = family::descendants()?;
        family::reap_orphans(&family, self.leader);
        refuse_if(family.len() > MAX_PROCESSES, || format!("ran over {MAX_PROCESSES} processes"))?;
        let (file_bytes, shared_bytes) = (self.folder.bytes_in_memory()?, self.shared_bytes()?);
        let measure = |written_bytes, input_bytes| {
            let files = memory::Files { written_bytes, input_bytes };
            memory::used_bytes(&family, files, self.limits.memory_bytes)
        };
        let used_bytes = measure(file_bytes + shared_bytes, self.inputs.bytes_in_memory());
        let is_over = used_bytes > self.limits.memory_bytes || file_bytes > self.limits.file_bytes;
        if is_over && self.folder.is_in_memory() {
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
        Ok(self.shared.used_bytes()? + self.inputs.added_bytes_in_memory()?)
    }

    fn check_memory(&self, used_bytes: u64) -> Result<(), Fault> {
        let most = self.limits.memory_bytes;
        refuse_if(used_bytes > most, || format!("exceeded the memory limit of {most} bytes"))
    }

    fn memory_gap(&self, used_bytes: u64, file_bytes: u64) -> Duration {
        let mut free_bytes = self.limits.memory_bytes.saturating_sub(used_bytes);
        if self.folder.is_in_memory() {
            free_bytes = free_bytes.min(self.limits.file_bytes.saturating_sub(file_bytes));
        }
        Duration::from_secs_f64(free_bytes as f64 / FILL_RATE).clamp(LEAST_MEMORY_GAP, PATROL_GAP)
    }

    fn check_folder(&self, family: &[family::Process]) -> Result<(), Fault> {
        let unnamed = open::unnamed(family, self.folder.root().as_os_str().as_encoded_bytes());
        let printed = self.stdout.as_ref().map(Stdout::bytes).transpose()?;
        let most = self.limits.output_bytes;
        let added = self.limits.patrol.then(|| self.inputs.additions()).into_iter().flatten();
        let others = unnamed.map(|file| file.len()).chain(printed).chain(added);
        let is_exceeded = folder::exceeds(most, others)?;
        refuse_if(is_exceeded, || format!("exceeded the output limit of {most} bytes"))
    }

    /// Gives the run up if the kernel may have killed a part of it, or its disk may have been full.
    fn check_machine(&mut self, family: &[family::Process]) -> Result<(), Fault> {
        if self.kills.have_risen(self.machine) {
            if self.folder.bytes_in_memory()? > HEAVY_FILE_BYTES {
                return Err(Fault::Outgrown);
            }
            return Err(io::Error::new(ErrorKind::OutOfMemory, OUT_OF_MEMORY).into());
        }
        if self.forks.is_some_and(|(forks, before)| forks.count() > before) {
            return Err(io::Error::other(OUT_OF_PROCESSES).into());
        }
        Ok(self.places.check(family)?)
    }
}

/// Makes a check if the task has run until `at`, and moves that on by the gap that the check gives.
fn when_due(
    started: Instant,
    at: &mut Duration,
    check: impl FnOnce() -> Result<Duration, Fault>,
) -> Result<(), Fault> {
    let now = started.elapsed();
    if now >= *at {
        // On a busy machine a check can wait long for a core, which is no reason to skip the next.
        let before = processor_time();
        *at = now + check()?.max((processor_time() - before) * PATROL_SHARE);
    }
    Ok(())
}

fn processor_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.try_into().unwrap_or_default()
}

fn refuse_if(broken: bool, reason: impl FnOnce() -> String) -> Result<(), Fault> {
    if broken { Err(Fault::Task(reason())) } else { Ok(()) }
}
