//! Tells this machine's processor from those on which a sound program may give other bytes.

use std::collections::BTreeSet;

/// The lines of `/proc/cpuinfo` by which libraries choose their code, on x86, ARM and RISC-V.
const TELLING: [&str; 7] =
    ["vendor_id", "model name", "flags", "CPU implementer", "CPU part", "Features", "isa"];

pub fn number() -> u32 {
    number_of(&std::fs::read_to_string("/proc/cpuinfo").unwrap_or_default())
}

/// Each hardware thread has such lines, so their count is part of it.
fn number_of(cpuinfo: &str) -> u32 {
    let is_telling =
        |line: &&str| line.split(':').next().is_some_and(|it| TELLING.contains(&it.trim()));
    let lines = cpuinfo.lines().filter(is_telling);
    let text = format!("{} {:?}", lines.clone().count(), BTreeSet::from_iter(lines));
    u32::from_le_bytes(
        *blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("it is longer"),
    )
}

#[test]
fn features_and_threads_count_and_the_clock_rate_does_not() {
    let core = |flags, mhz| format!("model name\t: Z1\ncpu MHz\t\t: {mhz}\nflags\t\t: {flags}\n\n");
    let plain = number_of(&core("sse2", 800));
    assert_eq!(plain, number_of(&core("sse2", 3100)));
    assert_ne!(plain, number_of(&core("sse2 fma", 800)));
    assert_ne!(plain, number_of(&core("sse2", 800).repeat(2)));
}
