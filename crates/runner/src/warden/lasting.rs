//! One listener for try after try, where the kernel leaves it to the warden to judge each `connect`.
//!
//! A new filter and its teller cost more than a tiny task. So the warden puts the filter on itself, and
//! tasks inherit it. A process can have only one listener, so this is closed for a try that holds up more.
//! That try's own filter then gets its connections too, since the kernel prefers the newest.

use rustix::thread::CpuSet;

use super::listener::Listener;
use super::openings::{self, Held};
use super::sys;

#[derive(Default)]
pub struct Lasting {
    idle: Option<Listener>,
    /// None can be taken off the warden again, so each is put off for twice as many tries as the last.
    filters: u32,
    /// Those that one could have served, since the last.
    tries: u64,
}

impl Lasting {
    /// Gives it for a try on these processors, with no trace of the last. Otherwise the try needs its own.
    pub fn lend(&mut self, held: Held, processors: Option<CpuSet>) -> Option<Listener> {
        let idle = self.idle.take();
        if held != (Held { connections: true, ..Held::default() }) {
            return None;
        }
        let begin = |mut it: Listener| it.begin_again(processors).then_some(it);
        idle.and_then(begin).or_else(|| self.install(held))
    }

    fn install(&mut self, held: Held) -> Option<Listener> {
        self.tries += 1;
        if self.tries < 1 << self.filters {
            return None;
        }
        (self.filters, self.tries) = (self.filters + 1, 0);
        sys::listen_for_good(&openings::filter(held).ok()?).ok()
    }

    /// Call it once no process of the try is left.
    pub fn take_back(&mut self, listener: Listener) {
        self.idle = Some(listener);
    }
}
