//! The names of raw data that was put on this node and has moved on. A seal must still list it,
//! and a put must not bind it again. Another node's names are here only if this one has moved them to a
//! pack of its own, and then with that node's pack.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

use crate::ids::{Hash, NodeId, PackId, StartId};
use crate::io::Write;
use crate::ledger::decrees::SEALED_NAMES;
use crate::packed;
use crate::record::{Record, RecordKey};

/// How many names a node remembers at least.
const KEPT_NAMES: usize = 2 * SEALED_NAMES;
/// Data that was put together leaves together. So once names are being forgotten, a prefix that
/// has one among this many of the oldest has probably lost others.
const FADING_NAMES: usize = KEPT_NAMES / 4;
/// So many are compressed together, to a few bytes each.
const BUNDLE_NAMES: usize = 1_000;

/// No name can hold it.
const SEPARATOR: char = '\0';

/// Each is an [`entry`], or up to disk format 1.4 one without a pack, or up to 1.2 a bare name.
type Entries = Vec<Box<str>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EarlierBytes {
    Same,
    Other,
    Unknown,
}

/// A name, enough of its hash to tell other bytes from it, and the pack that it left in.
pub fn entry(name: &str, hash: Hash, PackId { start, seq }: PackId) -> Box<str> {
    let nonce = start.nonce.iter().fold(0, |number, &byte| number << 8 | u64::from(byte));
    let (hash, node) = (digits(hash), start.node.0);
    format!("{name}{SEPARATOR}{hash}{SEPARATOR}{node:x} {nonce:x} {seq:x}").into()
}

fn digits(Hash([a, b, c, d, ..]): Hash) -> String {
    format!("{:08x}", u32::from_be_bytes([a, b, c, d]))
}

fn hash_in(entry: &str) -> Option<&str> {
    entry.split(SEPARATOR).nth(1)
}

fn pack_in(entry: &str) -> Option<PackId> {
    let mut numbers = entry.split(SEPARATOR).nth(2)?.split(' ');
    let mut next = || u64::from_str_radix(numbers.next()?, 16).ok();
    let (node, [_, _, nonce @ ..], seq) = (next()?, next()?.to_be_bytes(), next()?);
    Some(PackId { start: StartId { node: NodeId(node as u16), nonce }, seq: seq as u32 })
}

fn name_in(entry: &str) -> &str {
    entry.split_once(SEPARATOR).map_or(entry, |(name, _)| name)
}

/// Records by number, oldest first. All bundles are older than all loose ones.
#[derive(Debug, Default)]
pub struct Departed {
    /// Each with how many names it holds.
    bundles: BTreeMap<u32, (u32, Vec<u8>)>,
    loose: BTreeMap<u32, Entries>,
    /// For each bundle, short hashes of its names, sorted.
    hints: BTreeMap<u32, Box<[u32]>>,
}

fn unpack(bundle: &[u8]) -> Entries {
    packed::unpack(bundle, u32::MAX as usize).expect("this node packed them")
}

fn hint(name: &str) -> u32 {
    xxh3_64(name.as_bytes()) as u32
}

impl Departed {
    pub fn load(&mut self, number: u32, names: Entries) {
        self.loose.insert(number, names);
    }

    pub fn load_bundle(&mut self, number: u32, count: u32, names: Vec<u8>) {
        let mut hints: Box<[_]> = unpack(&names).iter().map(|entry| hint(name_in(entry))).collect();
        hints.sort_unstable();
        self.hints.insert(number, hints);
        self.bundles.insert(number, (count, names));
    }

    /// Whether the name was used for these bytes. `None` if it is not known to have been used.
    pub fn had(&self, name: &str, hash: Hash) -> Option<EarlierBytes> {
        Some(match hash_in(self.entries_of(name).first()?) {
            Some(known) if known == digits(hash) => EarlierBytes::Same,
            Some(_) => EarlierBytes::Other,
            None => EarlierBytes::Unknown,
        })
    }

    /// The packs in which the name has left, oldest first, each with the start of its hash.
    pub fn packs_of(&self, name: &str) -> Vec<(String, PackId)> {
        let entries = self.entries_of(name);
        entries.iter().filter_map(|it| Some((hash_in(it)?.into(), pack_in(it)?))).collect()
    }

    fn entries_of(&self, name: &str) -> Entries {
        let hint = hint(name);
        let hinted = self.hints.iter().filter(|(_, hints)| hints.binary_search(&hint).is_ok());
        let bundled: Entries =
            hinted.flat_map(|(number, _)| unpack(&self.bundles[number].1)).collect();
        let entries = bundled.iter().chain(self.loose.values().flatten());
        entries.filter(|entry| entry.starts_with(name) && name_in(entry) == name).cloned().collect()
    }

    /// Oldest first.
    pub fn names(&self) -> impl Iterator<Item = Box<str>> {
        self.entries().map(|entry| name_in(&entry).into())
    }

    /// Those that were put on another node than this.
    pub fn rescued_by(&self, me: NodeId) -> impl Iterator<Item = Box<str>> {
        let is_rescued = move |entry: &str| pack_in(entry).is_some_and(|it| it.start.node != me);
        self.entries().filter(move |entry| is_rescued(entry)).map(|entry| name_in(&entry).into())
    }

    fn entries(&self) -> impl Iterator<Item = Box<str>> {
        let bundled = self.bundles.values().flat_map(|(_, names)| unpack(names));
        bundled.chain(self.loose.values().flatten().cloned())
    }

    fn numbers(&self) -> impl DoubleEndedIterator<Item = u32> {
        self.bundles.keys().chain(self.loose.keys()).copied()
    }

    pub fn may_have_forgotten(&self, prefix: &str) -> bool {
        self.numbers().next().is_some_and(|first| first > 0)
            && self.names().take(FADING_NAMES).any(|name| name.starts_with(prefix))
    }

    pub fn add(&mut self, names: Entries, writes: &mut Vec<Write>) {
        let number = self.numbers().next_back().map_or(0, |last| last + 1);
        writes.push(Write::Put(Record::Departed(number, names.clone())));
        self.loose.insert(number, names);
        while self.loose.values().map(Vec::len).sum::<usize>() >= BUNDLE_NAMES {
            self.bundle(writes);
        }
        let mut count: usize = self.bundles.values().map(|&(count, _)| count as usize).sum();
        while let Some(oldest) = self.bundles.first_entry() {
            count -= oldest.get().0 as usize;
            if count < KEPT_NAMES {
                break;
            }
            self.hints.remove(oldest.key());
            writes.push(Write::Delete(RecordKey::Departed(oldest.remove_entry().0)));
        }
    }

    /// Makes one record of the oldest loose ones, under the number of the first.
    fn bundle(&mut self, writes: &mut Vec<Write>) {
        let Some((first, mut names)) = self.loose.pop_first() else { return };
        while names.len() < BUNDLE_NAMES
            && let Some((number, more)) = self.loose.pop_first()
        {
            names.extend(more);
            writes.push(Write::Delete(RecordKey::Departed(number)));
        }
        let (count, mut names) = (names.len() as u32, packed::pack(&names));
        names.shrink_to_fit();
        writes.push(Write::Put(Record::DepartedBundle(first, count, names.clone())));
        self.load_bundle(first, count, names);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_names_survive_a_restart_in_a_few_bytes_each() {
        let name = |k: usize| format!("raw/rover-7/sol-{}/{}/{}", k / 2_000, k / 10 % 200, k % 10);
        let hash = |k: usize| Hash::of(&k.to_le_bytes());
        let start = StartId { node: NodeId(700), nonce: [0, 201, 3, 44, 5, 66] };
        let pack = |k: usize| PackId { start, seq: k as u32 / 8 };
        let (mut departed, mut writes) = (Departed::default(), Vec::new());
        for first in (0..60_000).step_by(8) {
            assert_eq!(departed.may_have_forgotten("raw/"), first >= KEPT_NAMES + BUNDLE_NAMES);
            departed.add(
                (first..first + 8).map(|k| entry(&name(k), hash(k), pack(k))).collect(),
                &mut writes,
            );
        }
        let mut disk = BTreeMap::new();
        for write in writes {
            match write {
                Write::Put(record) => disk.insert(record.key(), record),
                Write::Delete(key) => disk.remove(&key),
                other => panic!("{other:?}"),
            };
        }
        assert!(postcard::to_stdvec(&disk).unwrap().len() < 12 * KEPT_NAMES);
        let mut restarted = Departed::default();
        for record in disk.into_values() {
            match record {
                Record::Departed(number, names) => restarted.load(number, names),
                Record::DepartedBundle(number, count, names) => {
                    restarted.load_bundle(number, count, names)
                }
                other => panic!("{other:?}"),
            }
        }
        assert!(restarted.names().map(String::from).eq((20_000..60_000).map(name)));
        let uses = [(20_000, 20_000), (20_000, 1), (19_999, 19_999)];
        let uses = uses.map(|(k, bytes)| restarted.had(&name(k), hash(bytes)));
        assert_eq!(uses, [Some(EarlierBytes::Same), Some(EarlierBytes::Other), None]);
        assert_eq!(restarted.packs_of(&name(20_000)), [(digits(hash(20_000)), pack(20_000))]);
        let of_1_4 = format!("of-1.4\0{}", digits(hash(0)));
        restarted.load(u32::MAX, vec!["of-1.2".into(), of_1_4.into()]);
        assert_eq!(restarted.had("of-1.4", hash(0)), Some(EarlierBytes::Same));
        assert_eq!(restarted.had("of-1.2", hash(0)), Some(EarlierBytes::Unknown));
        assert!(!restarted.may_have_forgotten("raw/rover-7/sol-29/"));
    }
}
