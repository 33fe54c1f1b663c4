//! Whether anything outside a task has disturbed one try of it.
//!
//! With a [`Sentry`], the warden knows. Without one it is told only of the first process's pauses, and
//! finds those of the others if they last until a check.

use std::io;
use std::time::{Duration, Instant};

use rustix::process::Pid;

use super::family::{self, Process, Stat};
use super::places::Places;
use super::sentry::Sentry;
use super::{Fault, inherited, sys};
use crate::Doubt;
use crate::protocol::Order;

pub const PAUSED: &str = "the run was paused, as by a frozen container, a suspended machine or SIGSTOP, \
    which may have cut its output; if no pause can, give the kind `suspendable = true`";
/// A later try could be lost to the node's sleep, after which a new warden would begin the same way.
const CHEAP_TO_REPEAT: Duration = Duration::from_secs(600);

pub struct Outsiders<'a> {
    /// Or why there is none.
    sentry: Result<&'a Sentry, Doubt>,
    order: &'a Order,
    began: Instant,
    had_steps: bool,
}

impl<'a> Outsiders<'a> {
    /// Call it before the task starts.
    pub fn begin(sentry: Result<&'a Sentry, Doubt>, order: &'a Order) -> io::Result<Self> {
        match sentry {
            Ok(sentry) => sentry.begin()?,
            Err(_) => _ = sys::take_stopped_child(),
        }
        Ok(Self { sentry, order, began: Instant::now(), had_steps: false })
    }

    /// Call it before the first process is reaped.
    pub fn check(
        &mut self,
        family: &[Process],
        leader: Pid,
        places: &mut Places,
    ) -> Result<(), Fault> {
        if let Ok(sentry) = self.sentry {
            if let Some(number) = sentry.signal(self.order.suspendable)? {
                let cause = format!("something outside the task sent it signal {number}");
                return Err(Fault::Disturbed(cause));
            }
            if family.iter().any(|step| inherited::is_lowered(step.pid)) {
                sentry.note_lowered_limit();
            }
            // Only another try tells an outsider's `prlimit` from the program's own habit, which is a doubt.
            // A checkpoint could carry the harm into that.
            let can_repeat =
                self.order.checkpoint.is_none() && self.began.elapsed() < CHEAP_TO_REPEAT;
            if can_repeat && sentry.is_newly_altered(self.order.program.name())? {
                let cause = "a step had a limit or its cgroup changed, or a debugger attached";
                return Err(Fault::Disturbed(cause.into()));
            }
            return Ok(());
        }
        if self.order.suspendable {
            return Ok(());
        }
        self.had_steps |= family.len() > 1 || Stat::of(leader).is_none_or(|it| it.has_reaped);
        if family::has_stopped(leader) || sys::take_stopped_child() == Some(leader) {
            places.note_stop(leader)?;
        }
        let mut stopped =
            family.iter().filter(|it| Stat::of(it.pid).is_some_and(|it| it.is_stopped));
        stopped.try_for_each(|step| places.note_stop(step.pid))
    }

    /// Why the try so far can have been disturbed although it passed its checks.
    pub fn doubt(&self) -> io::Result<Option<Doubt>> {
        match self.sentry {
            Ok(sentry) => sentry.doubt(self.order.checks_writes),
            Err(_) if self.order.checks_writes => Ok(self.had_steps.then_some(Doubt::Pauses)),
            Err(doubt) => Ok(Some(doubt)),
        }
    }
}
