//! The names that this node has been asked to fetch. A request outlasts a restart.

use std::collections::BTreeMap;

use crate::ids::NameKey;
use crate::io::Write;
use crate::node::context::Context;
use crate::record::{Record, RecordKey};
use crate::time::{HOUR, Millis};

/// A request that is renewed stands this much longer, so that not every renewal takes a write.
const LEEWAY: Millis = HOUR;

#[derive(Debug, Default)]
pub struct Fetches {
    /// Until when each stands, on the local clock.
    until: BTreeMap<NameKey, Millis>,
    /// Those that no record has for as long as they stand.
    unwritten: Vec<NameKey>,
    /// The end of each record, and its names. It is deleted then, or once none of them stands.
    written: BTreeMap<u64, (Millis, Vec<NameKey>)>,
}

impl Fetches {
    pub fn until(&self, name: NameKey) -> Option<Millis> {
        self.until.get(&name).copied()
    }

    pub fn names(&self) -> impl Iterator<Item = NameKey> {
        self.until.keys().copied()
    }

    /// Tells whether the name is new.
    pub fn add(&mut self, name: NameKey, until: Millis) -> bool {
        let known = self.until(name);
        if known < Some(until) {
            self.until.insert(name, until + known.map_or(0, |_| LEEWAY));
            self.unwritten.push(name);
        }
        known.is_none()
    }

    pub fn remove(&mut self, name: NameKey) {
        self.until.remove(&name);
    }

    /// Takes in a record whose requests stand until then on the local clock.
    pub fn load(&mut self, number: u64, until: Millis, names: Vec<NameKey>) {
        for &name in &names {
            self.until.insert(name, self.until(name).unwrap_or(0).max(until));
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
        self.until.retain(|_, until| cx.now < *until);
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
