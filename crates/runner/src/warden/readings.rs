//! The files of `/proc` that the warden reads in every run. It keeps them open, since the kernel makes
//! their text anew for each reading, and takes longer to find them than to do that.

use std::fs::File;
use std::path::Path;

use crate::machine;

#[derive(Default)]
pub struct Readings {
    pub load: Reading,
    pub cgroups: Reading,
    pub children: Reading,
    /// The last process id that was given out in the warden's namespace.
    pub last_id: Reading,
}

#[derive(Default)]
pub struct Reading(Option<File>);

impl Readings {
    /// Call it in the process that stays the warden, once that has its last `/proc`.
    pub fn open(machine: &Path) -> Self {
        let open = |root: &Path, name| Reading(File::open(root.join(name)).ok());
        Self {
            load: open(machine, "proc/loadavg"),
            cgroups: open(machine, "proc/self/cgroup"),
            children: open("/".as_ref(), "proc/thread-self/children"),
            last_id: open("/".as_ref(), "proc/sys/kernel/ns_last_pid"),
        }
    }
}

impl Reading {
    pub fn now(&self) -> Option<String> {
        machine::first_page(self.0.as_ref()?)
    }
}
