//! Keeps a task to as many processors as it has cores, since most runtimes count those that they may use.
//!
//! The kernel can then no longer move it to an idle one, so the warden does. And the machine's wardens
//! tell each other which they have taken: each locks a byte, its seat, for each of its processors.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

use super::family::Process;
use super::sys;

/// A tick of `/proc/stat`.
const TICK: Duration = Duration::from_millis(10);
const LEAST_GAP: Duration = Duration::from_millis(500);
/// Every user may lock it, and no program has a reason to.
const SEATS: &str = "dev/full";
/// Past so many tasks on each processor, chance spreads them well enough.
const SEATS_EACH: usize = 16;

pub struct Processors {
    seats: PathBuf,
    /// Holds the locks.
    seated: Option<File>,
    allowed: CpuSet,
    pub is_joined: bool,
    own: Vec<usize>,
    /// The rest of the node's.
    others: Vec<usize>,
    looked: (Instant, BTreeMap<usize, u64>),
}

impl Processors {
    /// Takes those with the fewest tasks. Of equals, it begins with the one on which the kernel has woken
    /// the warden, which is often idle.
    pub fn choose(count: u32, machine: &Path) -> io::Result<Self> {
        let (allowed, here) = (sched_getaffinity(None)?, sched_getcpu());
        let all = (here..CpuSet::MAX_CPU).chain(0..here);
        let mut own = Vec::from_iter(all.filter(|&it| allowed.is_set(it)));
        let (count, seats) = (own.len().min(count as usize), machine.join(SEATS));
        let seated = take_seats(&seats, &mut own, count);
        let others = own.split_off(count);
        let looked = (Instant::now(), BTreeMap::new());
        Ok(Self { seats, seated, allowed, is_joined: false, own, others, looked })
    }

    /// Moves the warden onto them. A child is then born where the caches are warm, and ends there.
    pub fn join(&mut self) {
        // A container may not allow it.
        self.is_joined = sched_setaffinity(None, &self.set()).is_ok();
    }

    /// Or the warden's checks would wait for a busy task.
    pub fn leave(&mut self) {
        if std::mem::take(&mut self.is_joined) {
            _ = sched_setaffinity(None, &self.allowed);
        }
    }

    pub fn set(&self) -> CpuSet {
        let mut set = CpuSet::new();
        self.own.iter().for_each(|&it| set.set(it));
        set
    }

    /// Trades the task's busiest processor for one that has mostly been idle. The count stays the same.
    /// It takes the machine's `/proc/stat`.
    pub fn spread(&mut self, family: &[Process], counts: Option<&File>) {
        let passed = self.looked.0.elapsed();
        if passed < LEAST_GAP {
            return;
        }
        let before = std::mem::replace(&mut self.looked, (Instant::now(), idle_ticks(counts))).1;
        let idle_percent = |it: &usize| {
            let ticks = self.looked.1.get(it)?.saturating_sub(*before.get(it)?);
            Some(u128::from(ticks) * TICK.as_nanos() * 100 / passed.as_nanos())
        };
        // Left to chance, or two tasks that share a processor would move together.
        let draw = passed.as_micros() as usize;
        let mut idle =
            Vec::from_iter(self.others.iter_mut().filter(|it| idle_percent(it) > Some(50)));
        let busy = self.own.iter_mut().find(|it| idle_percent(it).is_some_and(|it| it < 5));
        let place = draw % (idle.len() + 1);
        let (Some(busy), Some(idle)) = (busy, idle.get_mut(place)) else { return };
        std::mem::swap(busy, *idle);
        drop(self.seated.take());
        self.seated = take_seats(&self.seats, &mut self.own, usize::MAX);
        let (set, folders) = (self.set(), family.iter().map(|it| it.folder().join("task")));
        for thread in folders.flat_map(fs::read_dir).flatten().flatten() {
            let id = thread.file_name().to_str().and_then(|it| Pid::from_raw(it.parse().ok()?));
            // It may have ended.
            _ = id.map(|id| sched_setaffinity(Some(id), &set));
        }
    }
}

impl Drop for Processors {
    fn drop(&mut self) {
        self.leave();
    }
}

/// Takes the lowest free seats, on up to `count` of the processors, and moves those to the front.
fn take_seats(seats: &Path, processors: &mut [usize], count: usize) -> Option<File> {
    let (file, mut taken) = (File::options().write(true).open(seats).ok()?, 0);
    for row in 0..SEATS_EACH {
        let rest = taken..processors.len();
        for at in rest {
            if taken < count && sys::lock_byte(file.as_fd(), row * CpuSet::MAX_CPU + processors[at])
            {
                processors.swap(taken, at);
                taken += 1;
            }
        }
    }
    Some(file)
}

fn idle_ticks(counts: Option<&File>) -> BTreeMap<usize, u64> {
    let mut text = String::new();
    _ = counts.map(|mut file| file.rewind().and_then(|()| file.read_to_string(&mut text)));
    let count = |line: &str| {
        let mut words = line.strip_prefix("cpu")?.split(' ');
        Some((words.next()?.parse().ok()?, words.nth(3)?.parse().ok()?))
    };
    text.lines().filter_map(count).collect()
}
