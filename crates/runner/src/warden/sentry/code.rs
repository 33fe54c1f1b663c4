//! Writes BPF instructions, so that building Corvid needs no compiler for them.
//!
//! The encoding is that of RFC 9669.

use std::os::fd::{AsRawFd, OwnedFd};

pub type Register = u8;
/// A call leaves its result in the first, and spoils the next five.
pub const RESULT: Register = 0;
pub const SCRATCH: Register = 1;
const EVENT: Register = 6;
pub const TASK: Register = 7;
const COUNT: Register = 8;
const SHARED: Register = 9;
const STACK: Register = 10;

const GET_CURRENT_TASK: i32 = 35;
const PROBE_READ_KERNEL: i32 = 113;

/// Two registers are compared whole and unsigned. With a number, the lower half is compared signed.
#[derive(Clone, Copy)]
pub enum Is {
    Equal = 0x10,
    Unequal = 0x50,
    Above = 0x60,
    NotBelow = 0x30,
}

pub struct Code(Vec<u64>);

/// A jump forward, which [`Code::land`] completes.
#[must_use]
pub struct Jump(usize);

impl Code {
    /// For a program that shares the bytes of this map.
    pub fn new(shared: &OwnedFd) -> Self {
        let mut code = Self(Vec::new());
        code.copy(EVENT, 1);
        code.step(0x18, SHARED, 2, 0, shared.as_raw_fd());
        code.0.push(0);
        code
    }

    pub fn finish(mut self) -> Vec<u64> {
        self.end();
        self.0
    }

    fn step(&mut self, operation: u8, to: Register, from: Register, offset: i16, number: i32) {
        let head = u16::from_le_bytes([operation, from << 4 | to]);
        self.0.push(u64::from(head) | u64::from(offset as u16) << 16 | (number as u64) << 32);
    }

    pub fn end(&mut self) {
        self.set(RESULT, 0);
        self.step(0x95, 0, 0, 0, 0);
    }

    pub fn set(&mut self, to: Register, number: i32) {
        self.step(0xb7, to, 0, 0, number);
    }

    pub fn set_wide(&mut self, to: Register, number: u64) {
        self.step(0x18, to, 0, 0, number as i32);
        self.step(0, 0, 0, 0, (number >> 32) as i32);
    }

    pub fn copy(&mut self, to: Register, from: Register) {
        self.step(0xbf, to, from, 0, 0);
    }

    pub fn add(&mut self, to: Register, number: i32) {
        self.step(0x07, to, 0, 0, number);
    }

    pub fn argument(&mut self, to: Register, index: i16) {
        self.step(0x79, to, EVENT, 8 * index, 0);
    }

    pub fn current_task(&mut self, to: Register) {
        self.step(0x85, 0, 0, 0, GET_CURRENT_TASK);
        self.copy(to, RESULT);
    }

    /// Reads a word of the kernel's into [`RESULT`].
    pub fn read(&mut self, base: Register, offset: i32) {
        self.copy(3, base);
        self.add(3, offset);
        self.set(2, 8);
        self.copy(1, STACK);
        self.add(1, -8);
        self.step(0x85, 0, 0, 0, PROBE_READ_KERNEL);
        self.step(0x79, RESULT, STACK, -8, 0);
    }

    pub fn load_shared(&mut self, to: Register, at: usize) {
        self.step(0x79, to, SHARED, at as i16, 0);
    }

    pub fn store_shared(&mut self, at: usize, from: Register) {
        self.step(0x7b, SHARED, from, at as i16, 0);
    }

    /// Moves the start of the shared bytes on by the lowest seven bits of a register.
    pub fn index_shared(&mut self, by: Register) {
        self.step(0x57, by, 0, 0, 0x7f);
        self.step(0x0f, SHARED, by, 0, 0);
    }

    /// Sets a shared byte, and ends.
    pub fn report(&mut self, at: usize) {
        self.step(0x72, SHARED, 0, at as i16, 1);
        self.end();
    }

    pub fn jump_if(&mut self, left: Register, is: Is, number: i32) -> Jump {
        self.step(0x06 | is as u8, left, 0, 0, number);
        Jump(self.0.len())
    }

    pub fn jump_by(&mut self, left: Register, is: Is, right: Register) -> Jump {
        self.step(0x0d | is as u8, left, right, 0, 0);
        Jump(self.0.len())
    }

    pub fn land(&mut self, jumps: impl IntoIterator<Item = Jump>) {
        for Jump(from) in jumps {
            self.0[from - 1] |= ((self.0.len() - from) as u64) << 16;
        }
    }

    /// Runs the steps of `body` so many times, unless one jumps out.
    pub fn repeat<T>(&mut self, times: i32, body: impl FnOnce(&mut Self) -> T) -> T {
        self.set(COUNT, 0);
        let top = self.0.len() as i16;
        let jumps = body(self);
        self.add(COUNT, 1);
        self.step(0x55, COUNT, 0, top - self.0.len() as i16 - 1, times);
        jumps
    }
}
