//! Holds a running task to its limits, and suspends it when the node says so.

use std::fs::File;
use std::io::{self, BufReader, ErrorKind, PipeReader, Read};
use std::os::fd::AsFd;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, ioctl_fionbio};
use rustix::process::{Pid, PidfdFlags, WaitId, WaitIdOptions, pidfd_open, waitid};

use super::log::Log;
use super::shared::SharedMemory;
use super::stdout::Stdout;
use super::{Fault, family, folder, memory, open};
use crate::protocol::{Limits, OUTPUT, RESUME, SUSPEND};

const PATROL_GAP: Duration = Duration::from_millis(100);
/// Memory is checked sooner if a task that fills this many bytes a second could pass its limit by then.
const FILL_RATE: f64 = 2e9;
const LEAST_MEMORY_GAP: Duration = Duration::from_millis(5);
/// Each kind of check is spaced to take at most one part in this many of a core.
const PATROL_SHARE: u32 = 50;
/// Processes that outlive the first are killed once none has had the output open for this long.
const GRACE: Duration = Duration::from_secs(1);
const LEFTOVER_GAP: Duration = Duration::from_millis(5);
const MAX_PROCESSES: usize = 1_000;
/// Only the end of a log is kept, but a task that prints this much is taken to be stuck.
const MAX_PRINTED_BYTES: u64 = 256_000_000;

pub struct Watch<'a> {
    pub leader: Pid,
    pub printed: PipeReader,
    pub stdout: Option<Stdout>,
    /// The working folder, as `/proc` names it.
    pub work: &'a Path,
    pub node: &'a mut BufReader<File>,
    pub limits: &'a Limits,
    pub shared: &'a SharedMemory,
    pub log: &'a mut Log,
}

impl Watch<'_> {
    /// Returns when every process of the task is gone, with `Ok` if it ended well within its limits.
    pub fn until_over(mut self) -> Result<(), Fault> {
        let watched = self.watch();
        let status = ExitStatus::from_raw(family::end(self.leader)?.as_raw());
        watched?;
        while self.read_log()? {}
        self.check_folder(&[])?;
        if !status.success() {
            self.check_memory(self.shared.used_bytes())?;
        }
        refuse_if(!status.success(), || format!("ended with {status}"))
    }

    fn watch(&mut self) -> Result<(), Fault> {
        ioctl_fionbio(&self.printed, true)?;
        let exit = pidfd_open(self.leader, PidfdFlags::empty())?;
        let (limits, mut started) = (self.limits, Instant::now());
        let first = |gap| if limits.patrol { gap } else { Duration::MAX };
        let (mut folder_at, mut memory_at) = (first(PATROL_GAP), first(self.memory_gap(0)));
        // Once the first process has ended well: when the task was last seen to write its output.
        let (mut wrote_at, mut leftovers_at) = (None, Duration::MAX);
        loop {
            let told = !self.node.buffer().is_empty();
            let due = limits.time.min(folder_at).min(memory_at).min(leftovers_at);
            let next = if told { Duration::ZERO } else { due };
            let timeout = Timespec::try_from(next.saturating_sub(started.elapsed())).ok();
            let sources = [
                Some(self.node.get_ref().as_fd()),
                wrote_at.is_none().then(|| exit.as_fd()),
                Some(self.printed.as_fd()),
                self.stdout.as_ref().and_then(Stdout::pipe).map(AsFd::as_fd),
            ];
            let mut events: Vec<_> =
                sources.iter().flatten().map(|it| PollFd::new(it, PollFlags::IN)).collect();
            match poll(&mut events, timeout.as_ref()) {
                Ok(_) | Err(Errno::INTR) => {}
                Err(errno) => return Err(errno.into()),
            }
            let mut ready = events.iter().map(|event| !event.revents().is_empty());
            let [spoke, exited, has_printed, has_output] =
                sources.map(|source| source.is_some() && ready.next() == Some(true));
            if let Some(stdout) = self.stdout.as_mut().filter(|_| has_output) {
                stdout.copy_some()?;
                let bytes = stdout.bytes();
                self.check_output(bytes > limits.output_bytes)?;
            }
            if exited {
                let peek = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
                let status = waitid(WaitId::Pid(self.leader), peek)?;
                if !limits.patrol || status.and_then(|it| it.exit_status()) != Some(0) {
                    return Ok(());
                }
                wrote_at = Some(started.elapsed());
            }
            let is_late = started.elapsed() >= limits.time;
            if let Some(wrote_at) = &mut wrote_at {
                let now = started.elapsed();
                if let Some(stdout) = &self.stdout {
                    if stdout.pipe().is_none() {
                        return Ok(());
                    }
                } else if exited || is_late || now >= leftovers_at {
                    let family = family::descendants()?;
                    if family.len() == 1 {
                        return Ok(());
                    } else if open::has_writer(&family, &self.work.join(OUTPUT)) {
                        *wrote_at = now;
                    } else if is_late || now >= *wrote_at + GRACE {
                        return Ok(());
                    }
                    family::reap_orphans(&family, self.leader);
                    leftovers_at =
                        now + LEFTOVER_GAP.max((started.elapsed() - now) * 10).min(PATROL_GAP);
                }
            }
            if told || spoke {
                started += self.obey()?;
            }
            if has_printed && self.read_log()? {
                let most = MAX_PRINTED_BYTES.max(limits.log_bytes);
                let printed = self.log.printed_bytes();
                refuse_if(printed > most, || format!("printed more than {most} bytes"))?;
            }
            refuse_if(is_late, || {
                let cause = ": the program ended, but left a process that has its output open";
                let cause = wrote_at.map_or("", |_| cause);
                format!("exceeded the time limit of {:?}{cause}", limits.time)
            })?;
            when_due(started, &mut folder_at, || {
                self.check_folder(&family::descendants()?).map(|()| PATROL_GAP)
            })?;
            when_due(started, &mut memory_at, || self.check_processes())?;
        }
    }

    /// Does what the node has said, and returns for how long that kept the task suspended.
    fn obey(&mut self) -> Result<Duration, Fault> {
        if self.hear()? != SUSPEND {
            return Ok(Duration::ZERO);
        }
        let since = Instant::now();
        family::suspend(self.leader)?;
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
    fn check_processes(&self) -> Result<Duration, Fault> {
        let family = family::descendants()?;
        family::reap_orphans(&family, self.leader);
        refuse_if(family.len() > MAX_PROCESSES, || format!("ran over {MAX_PROCESSES} processes"))?;
        let used_bytes = memory::used_bytes(&family, self.shared, self.limits.memory_bytes);
        self.check_memory(used_bytes).map(|()| self.memory_gap(used_bytes))
    }

    fn check_memory(&self, used_bytes: u64) -> Result<(), Fault> {
        let most = self.limits.memory_bytes;
        refuse_if(used_bytes > most, || format!("exceeded the memory limit of {most} bytes"))
    }

    fn memory_gap(&self, used_bytes: u64) -> Duration {
        let free_bytes = self.limits.memory_bytes.saturating_sub(used_bytes);
        Duration::from_secs_f64(free_bytes as f64 / FILL_RATE).clamp(LEAST_MEMORY_GAP, PATROL_GAP)
    }

    /// A program need not notice a failed write, so no run counts during which the disk was full.
    fn check_folder(&self, family: &[family::Process]) -> Result<(), Fault> {
        let unnamed = open::unnamed(family, self.work.as_os_str().as_encoded_bytes());
        let others = unnamed.map(|file| file.len()).chain(self.stdout.as_ref().map(Stdout::bytes));
        self.check_output(folder::exceeds(self.limits.output_bytes, others)?)?;
        if self.limits.patrol && folder::disk_is_full() {
            return Err(io::Error::new(ErrorKind::StorageFull, "the disk is full").into());
        }
        Ok(())
    }

    fn check_output(&self, is_exceeded: bool) -> Result<(), Fault> {
        let most = self.limits.output_bytes;
        refuse_if(is_exceeded, || format!("exceeded the output limit of {most} bytes"))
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
