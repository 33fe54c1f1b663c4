//! Tells this machine's processor from those on which a sound program may give other bytes.

use std::collections::BTreeSet;

/// The lines of `/proc/cpuinfo` that name the make, on x86, ARM and RISC-V.
const MAKE: [&str; 6] =
    ["vendor_id", "model name", "CPU implementer", "CPU part", "mvendorid", "marchid"];
/// Those that list features. Most are the kernel's own, and change with its version and options.
const FEATURES: [&str; 3] = ["flags", "Features", "isa"];
/// The instruction sets by which libraries choose code that rounds differently.
const INSTRUCTIONS: &str = "sse2 pni ssse3 sse4_1 sse4_2 avx avx2 fma fma4 f16c avx512f avx512dq \
    avx512bw avx512vl neon vfpv3 vfpv4 asimd asimdhp asimddp sve sve2 rv64imafdc rv64imafdcv";

pub fn number() -> u32 {
    number_of(&std::fs::read_to_string("/proc/cpuinfo").unwrap_or_default())
}

/// Under another release, a sound program may give other bytes too.
pub fn release() -> u32 {
    digest(env!("CARGO_PKG_VERSION"))
}

fn number_of(cpuinfo: &str) -> u32 {
    let mut facts = BTreeSet::new();
    for (key, value) in cpuinfo.lines().filter_map(|line| line.split_once(':')) {
        if MAKE.contains(&key.trim()) {
            facts.insert(value.trim());
        } else if FEATURES.contains(&key.trim()) {
            let words = value.split_whitespace();
            let sets = words.map(|it| {
                if it.starts_with("rv") { it.split('_').next().unwrap_or(it) } else { it }
            });
            facts.extend(sets.filter(|set| INSTRUCTIONS.split_whitespace().any(|it| it == *set)));
        }
    }
    digest(&format!("{facts:?}"))
}

fn digest(text: &str) -> u32 {
    u32::from_le_bytes(
        *blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("it is longer"),
    )
}

#[test]
fn the_model_and_its_instructions_count_and_the_kernel_does_not() {
    let core = |flags, mhz| format!("model name\t: Z1\ncpu MHz\t\t: {mhz}\nflags\t\t: {flags}\n\n");
    let plain = number_of(&core("sse2", 800));
    assert_eq!(plain, number_of(&core("sse2", 3100)));
    assert_eq!(plain, number_of(&core("ibpb_exit_to_user sse2", 800)));
    assert_eq!(plain, number_of(&core("sse2", 800).repeat(2)));
    assert_ne!(plain, number_of(&core("sse2 fma", 800)));
    assert_ne!(plain, number_of(&core("sse2", 800).replace("Z1", "Z2")));
}
