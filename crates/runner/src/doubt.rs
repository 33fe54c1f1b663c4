//! Why a run could have been disturbed unseen.

use serde::{Deserialize, Serialize};

/// Where one holds for every run on a node, its text says how to end that. Checkpoints store these, so add new ones last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Doubt {
    #[error("tasks can write anywhere; remove `sandbox = false` from the node's settings")]
    NoSandbox,
    #[error("tasks must write to the disk; let the node make user and mount namespaces")]
    NoNamespace,
    #[error("this kernel can refuse a write to memory; set vm.overcommit_memory to 0 or 1")]
    StrictMemory,
    #[error("/proc/vmstat does not count the processes killed for lack of memory; let it be read")]
    UncountedKills,
    #[error("its files did not fit in its memory, so it wrote to the disk")]
    OnDisk,
    #[error(
        "the node cannot see who signals a task; run it as root, or with \
         `AmbientCapabilities=CAP_BPF CAP_PERFMON` as the shipped unit does"
    )]
    Signals,
    #[error("one of its steps can have been paused unseen")]
    Pauses,
    #[error(
        "this kernel cannot tell who signals a task; use one with CONFIG_BPF_EVENTS and \
         CONFIG_DEBUG_INFO_BTF, and without lockdown=confidentiality"
    )]
    NoTracepoints,
    #[error("the kernel could not report an event that may have been the task's")]
    LostEvent,
    #[error("one of its processes was moved to another cgroup")]
    Moved,
    #[error("one of its processes had a limit lowered, as by ulimit or prlimit")]
    LoweredLimit,
    #[error(
        "the kernel may refuse a task a new process; raise `ulimit -u`, kernel.threads-max or \
         kernel.pid_max"
    )]
    FewProcesses,
    #[error("a signal interrupted a call that the node held up")]
    Interrupted,
    #[error("a debugger was attached to one of its processes")]
    Traced,
    #[error("an input on the disk could not be read, or had other bytes, after it was used")]
    Inputs,
    #[error(
        "a path that it may read, or a folder on the way, had its times, mode or links changed"
    )]
    Ways,
    #[error("the kernel did not keep which files it had looked for in its working folder")]
    Lookups,
}

impl Doubt {
    /// The first that holds.
    pub(crate) fn first_of(all: impl IntoIterator<Item = (bool, Self)>) -> Option<Self> {
        all.into_iter().find_map(|(holds, doubt)| holds.then_some(doubt))
    }
}
