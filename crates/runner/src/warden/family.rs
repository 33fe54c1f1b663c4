//! Finds, suspends and ends a task's descendants.
//!
//! The warden is a subreaper, so a process whose parent dies becomes the warden's child, whatever
//! session or group it has moved to. The task is therefore gone exactly when the warden has no
//! children. Only children are killed: their ids cannot be reused until the warden reaps them.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::os::fd::BorrowedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, WaitOptions, WaitStatus, getpid, kill_process,
    kill_process_group, wait, waitid, waitpid,
};

use super::readings::Readings;
use super::sys;

thread_local! {
    /// The warden's own helpers, which are no part of the task.
    static LEFT_OUT: RefCell<Vec<Pid>> = const { RefCell::new(Vec::new()) };
}

pub fn leave_out(helper: Pid) {
    LEFT_OUT.with_borrow_mut(|all| all.push(helper));
}

/// Waits for the end of one that was left out.
pub fn reap_helper(helper: Pid) {
    LEFT_OUT.with_borrow_mut(|all| all.retain(|&it| it != helper));
    wake(helper);
    let _ = waitpid(Some(helper), WaitOptions::from_bits_retain(libc::__WALL as u32));
}

/// Waits until a helper has answered or ended.
pub fn await_helper(helper: Pid, socket: BorrowedFd) {
    let gap = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };
    while poll(&mut [PollFd::new(&socket, PollFlags::IN)], Some(&gap)) == Ok(0) {
        wake(helper);
    }
}

/// Somebody may have stopped it.
fn wake(helper: Pid) {
    let _ = kill_process(helper, Signal::CONT);
}

pub struct Process {
    pub pid: Pid,
    pub parent: Pid,
}

impl Process {
    /// Where `/proc` shows its memory and files. If its first thread has ended, only the folders of
    /// the others do.
    pub fn folder(&self) -> PathBuf {
        let first = PathBuf::from(format!("/proc/{}", self.pid));
        let is_live = |thread: &PathBuf| fs::read_link(thread.join("exe")).is_ok();
        if is_live(&first) {
            return first;
        }
        let threads = fs::read_dir(first.join("task")).into_iter().flatten().flatten();
        threads.map(|thread| thread.path()).find(is_live).unwrap_or(first)
    }

    /// Whether it is the system's `sleep`. That file may hold other commands too, hence the name.
    fn is_timer(&self) -> bool {
        let file = |path: &Path| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
        let folder = self.folder();
        fs::read(folder.join("comm")).is_ok_and(|name| name == b"sleep\n")
            && file(&folder.join("exe")).is_some_and(|it| file("/bin/sleep".as_ref()) == Some(it))
    }
}

/// The task's processes, kept up to date for next to nothing while they all sleep.
#[derive(Default)]
pub struct Census {
    pub all: Vec<Process>,
    /// The processor time of each that was known, just before the last search.
    times: Option<Vec<(Pid, Option<Duration>)>>,
}

impl Census {
    /// Tells whether one has run since the last call. If none has, the task has changed nothing.
    pub fn renew(&mut self) -> io::Result<bool> {
        let times = self.all.iter().map(|it| (it.pid, sys::processor_time(it.pid))).collect();
        let has_run = self.times.replace(times) != self.times;
        if has_run {
            self.all = descendants()?;
        }
        Ok(has_run)
    }
}

/// Whether the task's first process, which has ended, is known to have left no other.
pub fn has_left_nothing(leader: Pid, readings: &Readings) -> bool {
    // Its children have become the warden's.
    let listed = readings.children.now();
    let is_helper = |it: &Pid| LEFT_OUT.with_borrow(|helpers| helpers.contains(it));
    listed.is_some_and(|children| {
        children
            .split_ascii_whitespace()
            .filter_map(parse_pid)
            .filter(|it| !is_helper(it))
            .eq([leader])
    })
}

/// Whether the task, which is over, is known never to have had another process or thread.
pub fn was_alone(leader: Pid, readings: &Readings) -> bool {
    let last = || readings.last_id.now();
    getpid().is_init() && last().is_some_and(|last| parse_pid(last.trim_end()) == Some(leader))
}

/// All that descend from the warden, parents first.
pub fn descendants() -> io::Result<Vec<Process>> {
    // Not every kernel lists children, and the others make us read about every process there is.
    let listed = Path::new("/proc/thread-self/children").exists();
    let mut by_parent = if listed { HashMap::new() } else { all_by_parent()? };
    let mut children_of = |parent| {
        let children = if listed { listed_children(parent) } else { by_parent.remove(&parent) };
        children.into_iter().flatten().map(move |pid| Process { pid, parent })
    };
    let mut found: Vec<_> = children_of(getpid()).collect();
    LEFT_OUT.with_borrow(|helpers| found.retain(|child| !helpers.contains(&child.pid)));
    let mut next = 0;
    while let Some(process) = found.get(next) {
        found.extend(children_of(process.pid));
        next += 1;
    }
    Ok(found)
}

fn listed_children(parent: Pid) -> Option<Vec<Pid>> {
    let threads = fs::read_dir(format!("/proc/{parent}/task")).ok()?.flatten();
    let lists: String =
        threads.flat_map(|thread| fs::read_to_string(thread.path().join("children"))).collect();
    Some(lists.split_ascii_whitespace().filter_map(parse_pid).collect())
}

fn all_by_parent() -> io::Result<HashMap<Pid, Vec<Pid>>> {
    let mut by_parent: HashMap<Pid, Vec<Pid>> = HashMap::new();
    for entry in fs::read_dir("/proc")? {
        let pid = entry?.file_name().to_str().and_then(parse_pid);
        if let Some((pid, parent)) = pid.zip(pid.and_then(|pid| Stat::of(pid)?.parent)) {
            by_parent.entry(parent).or_default().push(pid);
        }
    }
    Ok(by_parent)
}

/// Some fields of proc_pid_stat(5). A tick is a hundredth of a second.
pub struct Stat {
    pub parent: Option<Pid>,
    /// By a signal, and not for a tracer.
    pub is_stopped: bool,
    /// Whether it has waited for a child.
    pub has_reaped: bool,
    /// With those of the children that it has reaped.
    pub kernel_ticks: u64,
}

impl Stat {
    pub fn of(pid: Pid) -> Option<Self> {
        let stat = fs::read(format!("/proc/{pid}/stat")).ok()?;
        // The fields from the third on. The name before them can hold any bytes.
        let after_name = str::from_utf8(stat.rsplit(|&byte| byte == b')').next()?).ok()?;
        let fields = Vec::from_iter(after_name.split_ascii_whitespace());
        let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
        Some(Self {
            parent: Pid::from_raw(field(4)? as i32),
            is_stopped: fields[0] == "T",
            has_reaped: field(11)? > 0,
            kernel_ticks: field(15)? + field(17)?,
        })
    }
}

fn parse_pid(text: &str) -> Option<Pid> {
    Pid::from_raw(text.parse().ok()?)
}

/// Stops every process of the task, including those that are forked meanwhile.
pub fn suspend(leader: Pid) -> io::Result<()> {
    let _ = kill_process_group(leader, Signal::STOP);
    let mut stopped = HashSet::new();
    loop {
        let before = stopped.len();
        for process in descendants()?.iter().filter(|process| stopped.insert(process.pid)) {
            // It may be gone already.
            let _ = kill_process(process.pid, Signal::STOP);
        }
        if stopped.len() == before {
            return Ok(());
        }
    }
}

/// Whether a child of the warden has been stopped, or has gone on after that, since it was last asked about.
pub fn has_stopped(child: Pid) -> bool {
    let changes = WaitIdOptions::STOPPED | WaitIdOptions::CONTINUED;
    waitid(WaitId::Pid(child), changes | WaitIdOptions::NOHANG).is_ok_and(|it| it.is_some())
}

/// Wakes children before their parents, so that no shell takes a job for stopped.
pub fn resume() -> io::Result<()> {
    for process in descendants()?.iter().rev() {
        _ = kill_process(process.pid, Signal::CONT);
    }
    Ok(())
}

/// Reaps the orphans that have ended, so that a long task does not pile them up.
pub fn reap_orphans(family: &[Process], leader: Pid) {
    for orphan in children(family).filter(|&pid| pid != leader) {
        let _ = waitpid(Some(orphan), WaitOptions::NOHANG);
    }
}

/// Kills each orphan that is a `sleep`, as a watchdog leaves, once nothing else `may_write` the output.
/// Nothing follows on their end, and they write nothing. Any children of theirs become orphans in turn.
pub fn end_idle_timers(family: &[Process], leader: Pid, may_write: impl Fn(&Process) -> bool) {
    let warden = getpid();
    let (mut timers, mut under_timers) = (Vec::new(), HashSet::new());
    for process in family.iter().filter(|it| it.pid != leader) {
        if process.parent == warden && process.is_timer() {
            timers.push(process.pid);
        } else if timers.contains(&process.parent) || under_timers.contains(&process.parent) {
            under_timers.insert(process.pid);
        } else if may_write(process) {
            return;
        }
    }
    for timer in timers {
        let _ = kill_process(timer, Signal::KILL);
    }
}

/// Kills whatever is left of the task, and returns how its first process ended.
pub fn end(leader: Pid) -> io::Result<WaitStatus> {
    kill(leader);
    let (_, status) = waitpid(Some(leader), WaitOptions::empty())?.ok_or(Errno::CHILD)?;
    loop {
        match wait(WaitOptions::NOHANG) {
            Err(Errno::CHILD) => return Ok(status),
            Err(errno) => return Err(errno.into()),
            Ok(Some(_)) => {}
            Ok(None) => {
                let family = descendants()?;
                children(&family).for_each(kill);
                for child in children(&family) {
                    waitpid(Some(child), WaitOptions::empty())?;
                }
            }
        }
    }
}

fn children(family: &[Process]) -> impl Iterator<Item = Pid> {
    let warden = getpid();
    family.iter().filter(move |process| process.parent == warden).map(|process| process.pid)
}

/// Kills a child, and in one stroke the group that it founded, which no fork can outrun.
fn kill(child: Pid) {
    // Either may be gone already.
    let _ = kill_process_group(child, Signal::KILL);
    let _ = kill_process(child, Signal::KILL);
}
