//! The limits that tasks would inherit from the node. At each, the kernel fails one call or kills one
//! step, and would do so at the same place in a second run.

use std::{fs, io};

use rustix::process::{Pid, Resource, Rlimit, getrlimit, setrlimit};

const UNLIMITED: u64 = u64::MAX;

macro_rules! advice {
    ($what:literal, $option:literal) => {
        concat!(
            "the node has a hard limit ",
            $what,
            ", which would cut every run alike; lift `ulimit ",
            $option,
            "`, or give the kind `checks_writes = true`"
        )
    };
}

/// The least that a program may count on, and what to say if the node may not give it.
const LEAST: [(Resource, u64, &str); 7] = [
    (Resource::Fsize, UNLIMITED, advice!("on file size", "-f")),
    (Resource::Cpu, UNLIMITED, advice!("on processor time", "-t")),
    (Resource::Data, UNLIMITED, advice!("on data", "-d")),
    (Resource::As, UNLIMITED, advice!("on addresses", "-v")),
    (Resource::Stack, 8 << 20, advice!("of under 8 MiB of stack", "-s")),
    (Resource::Nofile, 1_024, advice!("of under 1,024 open files", "-n")),
    (Resource::Nproc, 512, advice!("of under 512 processes", "-u")),
];

pub fn lift() -> io::Result<()> {
    for (resource, least, _) in LEAST {
        // That limit counts all of the user's processes, so no figure is enough.
        let wanted = if resource == Resource::Nproc { UNLIMITED } else { least };
        let Rlimit { current, maximum } = getrlimit(resource);
        let current = current.unwrap_or(UNLIMITED).max(wanted).min(maximum.unwrap_or(UNLIMITED));
        setrlimit(
            resource,
            Rlimit { current: Some(current).filter(|&it| it < UNLIMITED), maximum },
        )?;
    }
    Ok(())
}

/// The soft limits below which no process of a task has one, unless somebody lowers it.
pub fn assured() -> [(Resource, u64); LEAST.len()] {
    LEAST.map(|(it, least, _)| (it, least.min(getrlimit(it).current.unwrap_or(UNLIMITED))))
}

/// Whether the process has a soft limit below those.
pub fn is_lowered(pid: Pid) -> bool {
    // After a heading, a line for each resource in turn: its name in 26 columns, then the soft limit.
    let table = fs::read_to_string(format!("/proc/{pid}/limits")).unwrap_or_default();
    let soft = |resource: Resource| {
        let line = table.lines().nth(1 + resource as usize)?;
        line.get(26..)?.split(' ').next()?.parse::<u64>().ok()
    };
    assured().into_iter().any(|(resource, least)| soft(resource).is_some_and(|it| it < least))
}

/// Why this machine must not run a program that does not check its writes. No second run would help.
pub fn bar_to_unchecked_programs() -> Option<&'static str> {
    let is_short = |resource, least| getrlimit(resource).maximum.is_some_and(|it| it < least);
    LEAST
        .into_iter()
        .find_map(|(resource, least, advice)| is_short(resource, least).then_some(advice))
}
