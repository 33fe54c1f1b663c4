//! Makes the C library's allocator give freed memory back.

use std::time::Duration;

use crate::Handle;

const TRIM_GAP: Duration = Duration::from_secs(10);

/// By default, each large buffer that is freed raises the size up to which glibc serves buffers from
/// its per-thread heaps, which seldom shrink. A node that had read a few large plans kept twice the
/// memory that it used. Setting the thresholds stops that.
#[cfg(target_env = "gnu")]
#[allow(unsafe_code)]
pub fn fix_thresholds() {
    /// Above the chunks in which data moves, which would otherwise be mapped afresh each time.
    const LARGE_BYTES: libc::c_int = 1 << 20;
    // SAFETY: the calls take two numbers each, and only change how later requests are served.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, LARGE_BYTES);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 2 * LARGE_BYTES);
    }
}

#[cfg(not(target_env = "gnu"))]
pub fn fix_thresholds() {}

/// By itself glibc shrinks a thread's heap only from its end, so each stays at its own peak. That
/// was a quarter of a lander's memory.
pub async fn trim_now_and_then(handle: Handle) {
    loop {
        handle.0.lull.rest(TRIM_GAP).await;
        #[cfg(target_env = "gnu")]
        #[allow(unsafe_code)]
        // SAFETY: it takes a number, locks each heap in turn, and touches only free pages.
        unsafe {
            libc::malloc_trim(0);
        }
    }
}
