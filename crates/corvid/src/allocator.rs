//! The C library's allocator for a node, and mimalloc for a simulation.
//!
//! A simulation keeps a whole fleet in one heap, and mimalloc with huge pages saves a fifth of its
//! time. A node would save half as much, and a rover has no megabytes to spare for it. See
//! journal/decisions/protocol-cost.md.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: Either = Either;
/// Once set, it stays set. A thread can only be given a block of mimalloc's through something that
/// synchronises with the thread that saw it set, so relaxed order is enough.
static PREFERS_SPEED: AtomicBool = AtomicBool::new(false);

/// Takes all new memory from mimalloc, from now on.
pub fn prefer_speed() {
    // Memory that is given back is soon wanted again, and the kernel must then clear it.
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
    PREFERS_SPEED.store(true, Relaxed);
}

struct Either;

fn is_mimallocs(block: *mut u8) -> bool {
    // SAFETY: it looks the address up in a table, and accepts any.
    PREFERS_SPEED.load(Relaxed) && unsafe { mimalloc::sys::mi_any_heap_contains(block.cast()) }
}

/// Makes the same call of one allocator or the other.
macro_rules! either {
    ($is_mimalloc:expr, $($call:tt)*) => {
        if $is_mimalloc { unsafe { MiMalloc.$($call)* } } else { unsafe { System.$($call)* } }
    };
}

// SAFETY: every call is passed on as it is, and a block goes back to the allocator that made it.
unsafe impl GlobalAlloc for Either {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        either!(PREFERS_SPEED.load(Relaxed), alloc(layout))
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        either!(PREFERS_SPEED.load(Relaxed), alloc_zeroed(layout))
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        either!(is_mimallocs(block), dealloc(block, layout))
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        either!(is_mimallocs(block), realloc(block, layout, size))
    }
}
