//! Tells libraries and runtimes a task's share, by the variables that they read.
//!
//! Each would size its threads, heap or cache by the machine. Sums then differ between nodes, and a
//! collector lets garbage grow past the memory limit.

use corvid_protocol::fleet::Kind;

use crate::names::ANCHOR;
use crate::protocol::Limits;

/// OpenBLAS, MKL, BLIS, PyTorch and `nproc` follow the first too. Their own would overrule a kind that sets it.
const THREADS: [&str; 10] = [
    "OMP_NUM_THREADS",
    "DOTNET_PROCESSOR_COUNT",
    "GOMAXPROCS",
    "ITK_GLOBAL_DEFAULT_NUMBER_OF_THREADS",
    "JULIA_CPU_THREADS",
    "NUMBA_NUM_THREADS",
    "OPENCV_FOR_THREADS_NUM",
    "ORT_INTRA_OP_NUM_THREADS",
    "PYTHON_CPU_COUNT",
    "RAYON_NUM_THREADS",
];
/// The rest is for a runtime's code, stacks and buffers.
const HEAP_PERCENT: u64 = 70;
/// So far above the memory limit, a bound refuses not even the largest array.
const OUT_OF_REACH_BYTES: u64 = 17 << 30;
/// In the run's folder: the file that a runtime leaves if it meets its bound.
pub const HEAP_SIGN: &str = "data/.heap";
/// In the run's folder: what has Node.js leave that file for a worker too.
pub const HEAP_HOOK: &str = "heap.cjs";
/// A kind's own value follows the node's, and so overrules only the options that it has.
pub const OPTIONS: [&str; 2] = ["JAVA_TOOL_OPTIONS", "NODE_OPTIONS"];
/// What joblib takes for enough room in `/dev/shm`.
const JOBLIB_BYTES: u64 = 2_000_000_000;

/// The task's cores, unless its kind asks a library for more threads, which would else be cut down to those.
pub fn processors(cores: u32, kind: &Kind) -> u32 {
    let is_count = |key: &str| THREADS.contains(&key) || key.ends_with("_NUM_THREADS");
    let stated = kind.environment.iter().filter(|(key, _)| is_count(key));
    stated.flat_map(|(_, value)| value.parse()).fold(cores, u32::max)
}

pub fn variables(cores: u32, limits: &Limits, work: &str) -> Vec<(&'static str, String)> {
    let bytes = limits.memory_bytes;
    let heap_bytes = bytes / 100 * HEAP_PERCENT;
    let mut all = Vec::from(THREADS.map(|key| (key, cores.to_string())));
    all.extend(options(cores, limits, true));
    all.extend([
        // In megabytes, and the part of the memory that GDAL takes by itself.
        ("GDAL_CACHEMAX", ((bytes / 20) >> 20).clamp(1, 99_999).to_string()),
        ("GOMEMLIMIT", heap_bytes.to_string()),
        ("JULIA_HEAP_SIZE_HINT", heap_bytes.to_string()),
        ("MAGICK_MEMORY_LIMIT", heap_bytes.to_string()),
    ]);
    // It copies its arrays to `/dev/shm` if that seems to have room, which it always does. There they
    // would count against a small memory limit for good.
    all.extend((bytes <= JOBLIB_BYTES).then(|| ("JOBLIB_TEMP_FOLDER", work.to_owned())));
    all
}

/// A bound on a heap makes the collector keep within the limit, but it can also end a step. So only a runtime
/// that can tell of that gets one, and only while `is_bounded`.
pub fn options(
    cores: u32,
    limits: &Limits,
    is_bounded: bool,
) -> impl Iterator<Item = (&'static str, String)> {
    let bytes = limits.memory_bytes;
    let heap_bytes = bytes / 100 * HEAP_PERCENT;
    let (far, sign) =
        (bytes.saturating_add(OUT_OF_REACH_BYTES) >> 20, format!("{ANCHOR}/{HEAP_SIGN}"));
    let java = format!(
        "-XX:ActiveProcessorCount={cores} -XX:MaxRAM={bytes} -XX:MaxDirectMemorySize={far}m"
    );
    let node = format!("--report-on-fatalerror --report-filename={sign} {}", hook_option());
    let options = match is_bounded {
        true => [
            // A program's own file replaces the node's, but its own command only follows.
            format!(
                "{java} -XX:MaxRAMPercentage={HEAP_PERCENT} -XX:+CrashOnOutOfMemoryError \
                -XX:ErrorFile={sign} -XX:OnOutOfMemoryError=:>{sign}"
            ),
            format!("--max-old-space-size={} {node}", (heap_bytes >> 20).max(1)),
        ],
        false => [format!("{java} -Xmx{far}m"), format!("--max-old-space-size={far} {node}")],
    };
    OPTIONS.into_iter().zip(options)
}

pub fn hook_option() -> String {
    format!("--require={ANCHOR}/{HEAP_HOOK}")
}
