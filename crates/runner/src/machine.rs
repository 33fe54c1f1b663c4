//! What the kernel tells of this machine's memory and processes.
//!
//! Each function takes the folder that holds `proc` and `sys`.

use std::cell::Cell;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, process};

use rustix::process::{Resource, getrlimit};

/// For so long a count serves the runs that start. An old one can only cost a sound run.
const FRESH: Duration = Duration::from_millis(10);
const SPARE_THREADS: u64 = 1_000;

/// The most that the node and its tasks can have: all that there is, or what their cgroups allow.
pub fn memory_bytes(root: &Path) -> Option<u64> {
    let installed = figure(&root.join("proc/meminfo"), "MemTotal:").map(|kb| kb << 10);
    let allowed = own_groups(root, "memory").into_iter().flat_map(|group| {
        ["memory.max", "memory.limit_in_bytes"].map(|file| figure(&group.join(file), ""))
    });
    allowed.chain([installed]).flatten().min()
}

/// Whether the kernel refuses memory that it could not find later. Files in memory count, so a write
/// to one can fail.
pub fn refuses_memory(root: &Path) -> bool {
    figure(&root.join("proc/sys/vm/overcommit_memory"), "") == Some(2)
}

/// How many processes the kernel has killed for lack of memory. It kills one and not a whole task, so
/// a script can go on without a step, and nothing but these counts tells of it.
#[derive(Default)]
pub struct Kills {
    on_machine: Option<u64>,
    /// The nearest cgroup that keeps a count, and that count. It leaves out other containers.
    in_group: Option<(PathBuf, u64)>,
    noted_at: Cell<Option<Instant>>,
}

impl Kills {
    /// Call it before a run starts.
    pub fn note(&mut self, root: &Path) {
        if self.noted_at.get().is_some_and(|at| at.elapsed() < FRESH) {
            return;
        }
        self.noted_at.set(Some(Instant::now()));
        let on_machine = kills_on_machine(root);
        if on_machine != self.on_machine {
            (self.on_machine, self.in_group) = (on_machine, kills_in_group(root));
        }
    }

    pub fn are_counted(&self) -> bool {
        self.on_machine.is_some()
    }

    /// Whether one since may have hit the run.
    pub fn have_risen(&self, root: &Path) -> bool {
        if kills_on_machine(root) == self.on_machine {
            return false;
        }
        self.noted_at.set(None);
        self.in_group.is_none() || kills_in_group(root) != self.in_group
    }
}

/// How often a cgroup's limit, such as systemd's `TasksMax`, has refused a new process or thread.
#[derive(Default)]
pub struct RefusedForks {
    /// The text of `/proc/self/cgroup` for which the groups were found.
    membership: Option<String>,
    groups: Vec<PathBuf>,
}

impl RefusedForks {
    /// Gives the count before a try, since which the node may have been moved.
    pub fn note(&mut self, root: &Path, membership: Option<String>) -> u64 {
        if self.membership != membership {
            (self.membership, self.groups) = (membership, own_groups(root, "pids"));
        }
        self.count()
    }

    /// Some kernels count that in the group that asked, and others in the one with the limit, which any
    /// group above can get at any time. Those add it to the groups above that too, but not to the local count.
    pub fn count(&self) -> u64 {
        let count = |group: &PathBuf| {
            ["pids.events.local", "pids.events"]
                .iter()
                .find_map(|it| figure(&group.join(it), "max "))
        };
        self.groups.iter().filter_map(count).sum()
    }
}

/// With fewer threads on the machine, only a cgroup can refuse a task a new one. Nothing counts the
/// other refusals. Call it outside a PID namespace, which has a limit of its own.
pub fn most_threads(root: &Path) -> u64 {
    let limits =
        ["threads-max", "pid_max"].map(|it| figure(&root.join("proc/sys/kernel").join(it), ""));
    limits
        .into_iter()
        .chain([getrlimit(Resource::Nproc).current])
        .flatten()
        .min()
        .unwrap_or(u64::MAX)
}

/// Whether the threads of all users, in every namespace, could reach that number between two checks.
/// It takes the text of `/proc/loadavg`.
pub fn is_near(most_threads: u64, load: Option<String>) -> bool {
    let count = |line: &str| line.split_once('/')?.1.split(' ').next()?.parse::<u64>().ok();
    let threads = load.and_then(|it| count(&it));
    threads.unwrap_or(0) + SPARE_THREADS > most_threads
}

fn kills_on_machine(root: &Path) -> Option<u64> {
    figure(&root.join("proc/vmstat"), "oom_kill ")
}

fn kills_in_group(root: &Path) -> Option<(PathBuf, u64)> {
    own_groups(root, "memory").into_iter().find_map(|group| {
        let count = |file| figure(&group.join(file), "oom_kill ");
        count("memory.events").or_else(|| count("memory.oom_control")).map(|it| (group, it))
    })
}

/// Whether a cgroup's freezer holds this process.
pub fn is_frozen(root: &Path, process: u32) -> bool {
    let lines = fs::read_to_string(root.join(format!("proc/{process}/cgroup"))).unwrap_or_default();
    let says = |mount: &str, group: &str, file: &str, state: &str| {
        let folder = root.join("sys/fs/cgroup").join(mount).join(group.trim_start_matches('/'));
        fs::read_to_string(folder.join(file)).is_ok_and(|it| it.lines().any(|it| it == state))
    };
    lines.lines().filter_map(|it| it.split_once(':')?.1.split_once(':')).any(|it| match it {
        ("", group) => {
            ["", "unified"].iter().any(|it| says(it, group, "cgroup.events", "frozen 1"))
        }
        ("freezer", group) => says("freezer", group, "freezer.state", "FROZEN"),
        _ => false,
    })
}

/// The folders of this process's cgroup for a controller and of those above it, nearest first.
fn own_groups(root: &Path, controller: &str) -> Vec<PathBuf> {
    let lines = fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
    let mounts = root.join("sys/fs/cgroup");
    for (controllers, mount) in [(controller, mounts.join(controller)), ("", mounts)] {
        let path = lines.lines().find_map(|line| {
            let (listed, path) = line.split_once(':')?.1.split_once(':')?;
            (listed == controllers).then_some(path.trim_start_matches('/'))
        });
        let Some(path) = path else { continue };
        // A container may be shown only its own part of the tree.
        let Some(own) = [mount.join(path), mount.clone()].into_iter().find(|it| holds_us(it))
        else {
            continue;
        };
        return own.ancestors().take_while(|it| it.starts_with(&mount)).map(Into::into).collect();
    }
    Vec::new()
}

fn holds_us(group: &Path) -> bool {
    let id = process::id().to_string();
    fs::read_to_string(group.join("cgroup.procs")).is_ok_and(|ids| ids.lines().any(|it| it == id))
}

/// The start of a file of the kernel's, which makes its text anew for each call that reads it.
pub fn first_page(file: &fs::File) -> Option<String> {
    let mut page = [0; 4 << 10];
    let length = file.read_at(&mut page, 0).ok()?;
    Some(String::from_utf8_lossy(&page[..length]).into_owned())
}

/// The number after `key`, on the first line that starts with that.
fn figure(file: &Path, key: &str) -> Option<u64> {
    let find = |text: &str| {
        text.lines().find_map(|it| it.strip_prefix(key))?.split_whitespace().next()?.parse().ok()
    };
    // The page may end within a line.
    let page = first_page(&fs::File::open(file).ok()?)?;
    let early = page.rsplit_once('\n').and_then(|(lines, _)| find(lines));
    early.or_else(|| find(&fs::read_to_string(file).ok()?))
}
