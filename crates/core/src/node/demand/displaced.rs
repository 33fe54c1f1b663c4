//! The inputs that other fetches have driven off a full disk, and whose turn it is to ask for them again.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use crate::ids::{NameKey, PackId, TaskId};
use crate::node::context::Context;
use crate::time::Millis;

/// When there are too many names to ask for at once, each share is asked for this many beats.
pub const TURN_BEATS: u64 = 90;

#[derive(Debug, Default)]
pub struct Displaced {
    pub names: FxHashMap<NameKey, (Box<str>, PackId, u64)>,
    /// The tasks whose own inputs do not fit together, with the room that they would take.
    pub unfit: BTreeMap<TaskId, u64>,
    pub turn: Turn,
    /// When to forget the names that no task here reads any more.
    pub next_pruning: Millis,
}

/// An input may be out of reach, so the tasks take turns.
#[derive(Debug, Default)]
pub struct Turn {
    pub first: Option<TaskId>,
    /// The first task that it leaves out.
    pub next: Option<TaskId>,
    pub ends: Millis,
    /// Nothing tells how long a request takes to be met, so it doubles with each round of turns.
    length: Millis,
    /// Something has been asked for in this round.
    pub has_asked: bool,
}

impl Turn {
    pub fn pass(&mut self, cx: &Context) {
        let ends_round = self.first.is_some() && self.next.is_none();
        if ends_round && std::mem::take(&mut self.has_asked) {
            self.length = cx.fleet.silence.min(2 * self.length);
        }
        self.length = self.length.max(TURN_BEATS * cx.pace.tempo());
        (self.first, self.ends) = (self.next.take(), cx.now + self.length);
    }
}

impl Displaced {
    /// The pack that had the name, and its size.
    pub fn pack_of(&self, name: NameKey) -> Option<(PackId, u64)> {
        self.names.get(&name).map(|&(_, pack, bytes)| (pack, bytes))
    }

    pub fn arrived(&mut self, name: NameKey) {
        self.names.remove(&name);
    }
}
