//! Ends the processes of a task whose warden and keeper were both killed, where no PID namespace has done so.
//!
//! They have no ancestor left to be known by. But a filter keeps each from closing the descriptor of its run's folder.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::mounts;
use crate::names::{DESCRIPTOR, FIXED};

/// Kills those of every slot in this folder, and any that they start meanwhile.
pub fn end_under(folder: &Path) {
    let Ok(folder) = folder.canonicalize() else { return };
    let is_stray = |id: &Pid| {
        let is_ours = |run: PathBuf| {
            run.starts_with(&folder) || run == Path::new(FIXED) && is_mirror_in(id, &folder)
        };
        fs::read_link(format!("/proc/{id}/fd/{DESCRIPTOR}")).is_ok_and(is_ours)
            && fs::read(format!("/proc/{id}/comm")).is_ok_and(|it| it != b"corvid-warden\n")
    };
    let (mut killed, mut before) = (HashSet::new(), None);
    while before.replace(killed.len()) != Some(killed.len()) {
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        let ids = entries.filter_map(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?));
        for id in ids.filter(is_stray).filter(|&it| killed.insert(it)) {
            // Its id may have passed to another process before it was opened.
            let process = pidfd_open(id, PidfdFlags::empty()).ok().filter(|_| is_stray(&id));
            _ = process.map(|it| pidfd_send_signal(it, Signal::KILL));
        }
    }
}

/// Whether what the process has at [`FIXED`] is a run's folder in this one.
fn is_mirror_in(id: &Pid, folder: &Path) -> bool {
    let list = fs::read(format!("/proc/{id}/mountinfo")).unwrap_or_default();
    let mounts = list.split(|&it| it == b'\n').filter_map(|line| {
        let mut fields = line.split(|&it| it == b' ').skip(3).map(mounts::unescape);
        fields.next().zip(fields.next())
    });
    let mounts = Vec::from_iter(mounts);
    let Some((run, _)) = mounts.iter().find(|it| it.1 == Path::new(FIXED)) else { return false };
    // The runner's folder is mounted on itself.
    mounts.iter().any(|(source, point)| {
        run.strip_prefix(source)
            .is_ok_and(|rest| rest.iter().count() == 2 && point.join(rest).starts_with(folder))
    })
}
