//! The names that this node has been asked to fetch. A request outlasts a restart.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::ids::NameKey;
use crate::io::Write;
use crate::node::context::Context;
use crate::record::{Record, RecordKey};
use crate::time::{HOUR, Millis};

/// A request that is renewed stands this much longer, so that not every renewal takes a write.
const LEEWAY: Millis = HOUR;

/// The names that were asked for together are a group of the window, and the latest go first.
pub type Call = Reverse<u64>;

#[derive(Debug, Default)]
pub struct Fetches {
    /// Until when each stands, on the local clock.
    until: BTreeMap<NameKey, (Millis, Call)>,
    /// The latest call, and until when that asked.
    latest: (Millis, Call),
    /// Those that no record has for as long as they stand.
    unwritten: Vec<NameKey>,
    /// The end of each record, and its names. It is deleted then, or once none of them stands.
    written: BTreeMap<u64, (Millis, Vec<NameKey>)>,
}

impl Fetches {
    pub fn until(&self, name: NameKey) -> Option<Millis> {
        self.until.get(&name).map(|&(until, _)| until)
    }

    pub fn names(&self) -> impl Iterator<Item = (NameKey, Call)> {
        self.until.iter().map(|(&name, &(_, call))| (name, call))
    }

    /// Tells whether the name is new.
    pub fn add(&mut self, name: NameKey, until: Millis) -> bool {
        let (known, call) = (self.until(name), self.call(until));
        if known < Some(until) {
            self.until.entry(name).or_insert((0, call)).0 = until + known.map_or(0, |_| LEEWAY);
            self.unwritten.push(name);
        }
        known.is_none()
    }

    /// The names of one call all stand equally long.
    fn call(&mut self, until: Millis) -> Call {
        let (end, Reverse(number)) = self.latest;
        self.latest = (until, Reverse(number + u64::from(until != end)));
        self.latest.1
    }

    /// Has the name count as one of the latest call.
    pub fn bring_forward(&mut self, name: NameKey) {
        self.until.entry(name).and_modify(|(_, call)| *call = self.latest.1);
    }

    pub fn remove(&mut self, name: NameKey) {
        self.until.remove(&name);
    }

    /// Takes in a record whose requests stand until then on the local clock.
    pub fn load(&mut self, number: u64, until: Millis, names: Vec<NameKey>) {
        let call = self.call(until);
        for &name in &names {
            self.until.insert(name, (self.until(name).unwrap_or(0).max(until), call));
        }
        self.written.insert(number, (until, names));
    }

    pub fn write_new(&mut self, cx: &mut Context) {
        let names = std::mem::take(&mut self.unwritten);
        let Some(last) = names.iter().filter_map(|&name| self.until(name)).max() else { return };
        let number = self.written.last_key_value().map_or(0, |(last, _)| last + 1);
        write(cx, number, last, &names);
        self.written.insert(number, (last, names));
    }

    /// Call when mission time has stepped.
    pub fn write_again(&self, cx: &mut Context) {
        for (&number, (end, names)) in &self.written {
            write(cx, number, *end, names);
        }
    }

    /// Ends the requests whose time is over.
    pub fn expire(&mut self, cx: &mut Context) {
        self.until.retain(|_, (until, _)| cx.now < *until);
        let is_spent = |_: &u64, (end, names): &mut (Millis, Vec<NameKey>)| {
            *end <= cx.now || !names.iter().any(|it| self.until.contains_key(it))
        };
        for (number, _) in Vec::from_iter(self.written.extract_if(.., is_spent)) {
            cx.write(Write::Delete(RecordKey::Fetches(number)));
        }
    }
}

fn write(cx: &mut Context, number: u64, end: Millis, names: &[NameKey]) {
    let until = cx.mission_time() + end.saturating_sub(cx.now);
    cx.write(Write::Put(Record::Fetches(number, until, names.to_vec())));
}
