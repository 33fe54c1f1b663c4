//! Tells libraries and runtimes a task's share, by the variables that they read.
//!
//! Each would size its threads, heap or cache by the machine. Sums then differ between nodes, and a
//! collector lets garbage grow past the memory limit.

use corvid_protocol::fleet::Kind;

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
    all.extend([
        ("DOTNET_GCHeapHardLimit", format!("{heap_bytes:#x}")),
        // In megabytes, and the part of the memory that GDAL takes by itself.
        ("GDAL_CACHEMAX", ((bytes / 20) >> 20).clamp(1, 99_999).to_string()),
        ("GOMEMLIMIT", heap_bytes.to_string()),
        (
            "JAVA_TOOL_OPTIONS",
            format!(
                "-XX:ActiveProcessorCount={cores} -XX:MaxRAM={bytes} -XX:MaxRAMPercentage={HEAP_PERCENT}"
            ),
        ),
        ("JULIA_HEAP_SIZE_HINT", heap_bytes.to_string()),
        ("MAGICK_MEMORY_LIMIT", heap_bytes.to_string()),
        ("NODE_OPTIONS", format!("--max-old-space-size={}", (heap_bytes >> 20).max(1))),
    ]);
    // It copies its arrays to `/dev/shm` if that seems to have room, which it always does. There they
    // would count against a small memory limit for good.
    all.extend((bytes <= JOBLIB_BYTES).then(|| ("JOBLIB_TEMP_FOLDER", work.to_owned())));
    all
}
