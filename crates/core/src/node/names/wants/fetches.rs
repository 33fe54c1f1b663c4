//! The names that this node has been asked to fetch. A request outlasts a restart.

use std::collections::BTreeMap;

use crate::ids::NameKey;
use crate::io::Write;
use crate::node::context::Context;
use crate::record::{Record, RecordKey};
use crate::time::Millis;

#[derive(Debug, Default)]
pub struct Fetches {
    /// Until when each stands, on the local clock.
    until: BTreeMap<NameKey, Millis>,
    /// Those that are in no record yet.
    unwritten: Vec<NameKey>,
    /// The names in each record. It is deleted once none of them stands.
    written: BTreeMap<u64, Vec<NameKey>>,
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
        let known = self.until.insert(name, self.until(name).unwrap_or(0).max(until));
        self.unwritten.extend(known.is_none().then_some(name));
        known.is_none()
    }

    pub fn remove(&mut self, name: NameKey) {
        self.until.remove(&name);
    }

    /// Takes in a record whose requests stand until then on the local clock.
    pub fn load(&mut self, number: u64, until: Millis, names: Vec<NameKey>) {
        self.until.extend(names.iter().map(|&name| (name, until)));
        self.written.insert(number, names);
    }

    pub fn write_new(&mut self, cx: &mut Context) {
        let names = std::mem::take(&mut self.unwritten);
        let Some(last) = names.iter().filter_map(|&name| self.until(name)).max() else { return };
        let number = self.written.last_key_value().map_or(0, |(last, _)| last + 1);
        let until = cx.mission_time() + last.saturating_sub(cx.now);
        cx.write(Write::Put(Record::Fetches(number, until, names.clone())));
        self.written.insert(number, names);
    }

    /// Ends the requests whose time is over.
    pub fn expire(&mut self, cx: &mut Context) {
        self.until.retain(|_, until| cx.now < *until);
        let is_spent =
            |_: &u64, names: &mut Vec<NameKey>| !names.iter().any(|it| self.until.contains_key(it));
        for (number, _) in self.written.extract_if(.., is_spent) {
            cx.write(Write::Delete(RecordKey::Fetches(number)));
        }
    }
}
