//! Shows a task a machine of the size of its share, in the files from which programs learn that.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::mount::mount_bind;

use super::{namespaces, sys};
use crate::protocol::Limits;

/// A number of processors, and bytes of memory.
type Share = (u32, u64);
/// From the machine's own text.
type Rewrite = fn(&str, Share) -> String;

const FILES: [(&str, Rewrite); 4] = [
    ("/sys/devices/system/cpu/online", online),
    ("/proc/cpuinfo", cpuinfo),
    ("/proc/stat", stat),
    ("/proc/meminfo", meminfo),
];

#[derive(Default)]
pub struct Size {
    /// What is mounted on each file, and the text that it hides.
    covers: Vec<(File, String, Rewrite)>,
    shown: Option<Share>,
}

impl Size {
    /// Needs mounts of its own, and its last `/proc`. A file that the machine lacks stays missing.
    pub fn show(&mut self, limits: &Limits, slot: &Path) -> io::Result<()> {
        let share = (limits.processors, limits.memory_bytes);
        if self.shown.is_none() {
            self.cover(slot)?;
        }
        if self.shown.replace(share) != Some(share) {
            for (file, real, rewrite) in &self.covers {
                file.set_len(0)?;
                file.write_all_at(rewrite(real, share).as_bytes(), 0)?;
            }
        }
        Ok(())
    }

    fn cover(&mut self, slot: &Path) -> io::Result<()> {
        let scratch = tempfile::tempdir_in(slot)?;
        namespaces::mount_memory(scratch.path())?;
        for (number, (path, rewrite)) in FILES.into_iter().enumerate() {
            let Ok(real) = fs::read_to_string(path) else { continue };
            let cover = scratch.path().join(number.to_string());
            self.covers.push((File::create_new(&cover)?, real, rewrite));
            mount_bind(cover, path)?;
            sys::set_read_only(Path::new(path), true)?;
        }
        namespaces::unmount(scratch.path())
    }
}

fn online(_: &str, (processors, _): Share) -> String {
    if processors > 1 { format!("0-{}\n", processors - 1) } else { "0\n".into() }
}

fn cpuinfo(real: &str, (processors, _): Share) -> String {
    first(real.split_inclusive("\n\n"), processors, |it| it.starts_with("processor"))
}

fn stat(real: &str, (processors, _): Share) -> String {
    let is_processor = |line: &str| line.starts_with("cpu") && !line.starts_with("cpu ");
    first(real.split_inclusive('\n'), processors, is_processor)
}

/// Leaves out the parts for further processors.
fn first<'a>(
    parts: impl Iterator<Item = &'a str>,
    processors: u32,
    is_processor: impl Fn(&str) -> bool,
) -> String {
    let mut left = 0..processors;
    parts.filter(|it| !is_processor(it) || left.next().is_some()).collect()
}

/// All of it is free.
fn meminfo(real: &str, (_, bytes): Share) -> String {
    let line = |line: &str| match line.split_once(':') {
        Some((key @ ("MemTotal" | "MemFree" | "MemAvailable"), _)) => {
            format!("{key}: {} kB\n", bytes >> 10)
        }
        Some((key, _)) if !key.starts_with("Huge") => format!("{key}: 0 kB\n"),
        _ => format!("{line}\n"),
    };
    real.lines().map(line).collect()
}
