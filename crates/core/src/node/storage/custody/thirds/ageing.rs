//! Finding the packs that have long been bare, over all of a node's starts.

use crate::io::Write;
use crate::node::context::Context;
use crate::record::{Bare, Record};
use crate::time::Millis;
use crate::vault::PackSet;

/// A pack is *late* once it has been bare for one to two of these shares of the `silence`.
const PATIENCE_SHARE: u64 = 4;

pub fn patience(cx: &Context) -> Millis {
    cx.fleet.silence / PATIENCE_SHARE
}

#[derive(Debug, Default)]
pub struct Ageing(Bare);

impl Ageing {
    pub fn resume(cx: &mut Context, earlier: Bare) -> Self {
        let began = cx.mission_time().saturating_sub(cx.now);
        // A wall clock may be set back by every restart.
        let passed = began.saturating_sub(earlier.began).max(cx.clocks.last_uptime());
        let next_ageing = earlier.next_ageing.saturating_sub(passed).min(patience(cx));
        let resumed = Bare { began, next_ageing, ..earlier };
        cx.write(Write::Put(Record::Bare(resumed.clone())));
        Self(resumed)
    }

    pub fn late(&self) -> &PackSet {
        &self.0.late
    }

    pub fn is_due(&self, cx: &Context) -> bool {
        self.0.next_ageing <= cx.now
    }

    pub fn review(&mut self, cx: &mut Context, bare: &PackSet) {
        let Bare { aged, late, next_ageing, .. } = &self.0;
        let (aged, late, next_ageing) = match self.is_due(cx) {
            true => (bare.clone(), aged.within(bare), cx.now + patience(cx)),
            false => (aged.within(bare), late.within(bare), *next_ageing),
        };
        if (&aged, &late, next_ageing) != (&self.0.aged, &self.0.late, self.0.next_ageing) {
            let began = cx.mission_time().saturating_sub(cx.now);
            self.0 = Bare { aged, late, began, next_ageing };
            cx.write(Write::Put(Record::Bare(self.0.clone())));
        }
    }
}
