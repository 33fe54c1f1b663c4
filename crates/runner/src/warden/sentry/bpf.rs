//! The few commands of bpf(2) that the sentry needs. Each takes a part of `union bpf_attr`, here as words.
#![allow(unsafe_code)]

use std::ffi::CStr;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

const MAP_CREATE: i32 = 0;
const MAP_LOOKUP_ELEM: i32 = 1;
const MAP_UPDATE_ELEM: i32 = 2;
const PROG_LOAD: i32 = 5;
const PROG_TEST_RUN: i32 = 10;
const OBJ_GET_INFO_BY_FD: i32 = 15;
const RAW_TRACEPOINT_OPEN: i32 = 17;
const MAP_TYPE_ARRAY: u32 = 2;
const PROG_TYPE_RAW_TRACEPOINT: u32 = 17;
/// The word of `struct bpf_prog_info`.
const RECURSION_MISSES: usize = 26;
/// The kernel lets only a program under such a licence read its structures.
const LICENCE: &CStr = c"Dual MIT/GPL";

/// # Safety
/// Each address among the words must be valid for what the command does with it.
unsafe fn call<const N: usize>(command: i32, mut words: [u64; N]) -> io::Result<i32> {
    // SAFETY: the kernel keeps within the size that it is given, and the caller vouches for the rest.
    let result = unsafe { libc::syscall(libc::SYS_bpf, command, words.as_mut_ptr(), 8 * N) };
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result as i32) }
}

/// # Safety
/// As for [`call`], with a command that gives a new descriptor.
unsafe fn open<const N: usize>(command: i32, words: [u64; N]) -> io::Result<OwnedFd> {
    // SAFETY: the descriptor has no other owner.
    unsafe { call(command, words).map(|it| OwnedFd::from_raw_fd(it)) }
}

/// Two fields of 32 bits, on a little-endian processor.
fn pair(first: u32, second: usize) -> u64 {
    u64::from(first) | (second as u64) << 32
}

/// Bytes that programs share with this process.
pub struct Shared<const N: usize>(pub OwnedFd);

impl<const N: usize> Shared<N> {
    pub fn new() -> io::Result<Self> {
        // SAFETY: there is no address.
        unsafe { open(MAP_CREATE, [pair(MAP_TYPE_ARRAY, 4), pair(N as u32, 1)]) }.map(Self)
    }

    pub fn read(&self) -> io::Result<[u8; N]> {
        let mut bytes = [0; N];
        self.access(MAP_LOOKUP_ELEM, &mut bytes).map(|()| bytes)
    }

    pub fn write(&self, mut bytes: [u8; N]) -> io::Result<()> {
        self.access(MAP_UPDATE_ELEM, &mut bytes)
    }

    fn access(&self, command: i32, bytes: &mut [u8; N]) -> io::Result<()> {
        let (map, key) = (self.0.as_raw_fd() as u64, 0u32);
        // SAFETY: the key and the value have the sizes with which the map was made.
        unsafe { call(command, [map, &raw const key as u64, bytes.as_mut_ptr() as u64]) }.map(drop)
    }
}

pub struct Program(OwnedFd);

impl Program {
    pub fn load(steps: &[u64]) -> io::Result<Self> {
        let kind = pair(PROG_TYPE_RAW_TRACEPOINT, steps.len());
        // SAFETY: the kernel reads that many steps, and a string.
        unsafe { open(PROG_LOAD, [kind, steps.as_ptr() as u64, LICENCE.as_ptr() as u64]) }.map(Self)
    }

    /// It runs at each such event until the descriptor is closed. This needs no tracefs.
    pub fn attach(&self, tracepoint: &CStr) -> io::Result<OwnedFd> {
        // SAFETY: the kernel reads a string.
        unsafe { open(RAW_TRACEPOINT_OPEN, [tracepoint.as_ptr() as u64, self.number().into()]) }
    }

    /// Runs it once, in this process.
    pub fn run(&self) -> io::Result<()> {
        // SAFETY: there is no address. The kernel puts the program's result in the same word.
        unsafe { call(PROG_TEST_RUN, [self.number().into()]) }.map(drop)
    }

    /// How many events it was not run for, because it was in the middle of another on that processor.
    pub fn misses(&self) -> io::Result<u64> {
        let mut info = [0u64; RECURSION_MISSES + 1];
        let words = [pair(self.number(), size_of_val(&info)), info.as_mut_ptr() as u64];
        // SAFETY: the kernel fills that many bytes, whose own addresses and lengths are all zero.
        unsafe { call(OBJ_GET_INFO_BY_FD, words) }.map(|_| info[RECURSION_MISSES])
    }

    fn number(&self) -> u32 {
        self.0.as_raw_fd() as u32
    }
}
