//! How much memory a task really uses.
//!
//! That is its processes' anonymous pages, resident or swapped out, and its shared memory. A page
//! that several processes share counts once. Addresses that were reserved and never touched, such
//! as most of a thread's stack, cost the machine nothing, and neither do mapped files, whose pages
//! the kernel can drop. No limit that an unprivileged process can set counts like this.

use std::fs;
use std::os::unix::fs::MetadataExt;

use super::family::Process;
use super::open;

/// What is in the folders of a task that lie in memory.
pub struct Files {
    pub written_bytes: u64,
    /// Inputs do not count, even if they are mapped.
    pub input_bytes: u64,
}

/// The use in bytes. It is exact if it is over `limit_bytes`, and may otherwise be too high.
pub fn used_bytes(family: &[Process], named: Files, limit_bytes: u64) -> u64 {
    // The kernel keeps these counters, while shares take it a walk through every page.
    let (own, mapped) = sum(family, "status", ["RssAnon:", "VmSwap:", "RssShmem:"]);
    let files = || {
        let unnamed = open::unnamed(family, b"/memfd:").map(|file| file.blocks() * 512);
        named.written_bytes + unnamed.sum::<u64>()
    };
    let most = own + mapped + files();
    if most <= limit_bytes {
        return most;
    }
    let exact = || {
        let (own, mapped) = sum(family, "smaps_rollup", ["Pss_Anon:", "SwapPss:", "Pss_Shmem:"]);
        // A file in memory counts whether or not it is mapped, and only once.
        own + mapped.saturating_sub(named.input_bytes).max(files())
    };
    // The shares of processes rise when one ends, which can make a single pass count a page twice.
    match exact() {
        used if used > limit_bytes => exact(),
        used => used,
    }
}

/// Adds up the processes' own memory, which is under the first two keys, and their shared memory.
fn sum(family: &[Process], file: &str, keys: [&str; 3]) -> (u64, u64) {
    let read = |process: &Process| {
        // One that has ended since uses nothing.
        let bytes = fs::read(process.folder().join(file)).unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes);
        keys.map(|key| {
            let value = text.lines().find_map(|line| line.strip_prefix(key)).unwrap_or_default();
            value.trim_end_matches("kB").trim().parse().unwrap_or(0u64) * 1024
        })
    };
    let add = |(own, shared), [resident, swapped, mapped]: [u64; 3]| {
        (own + resident + swapped, shared + mapped)
    };
    family.iter().map(read).fold((0, 0), add)
}
