//! What the [trees](crate::tree) say of a stowed pack's items, and the searches that they answer.

use std::ops::Range;

use corvid_protocol::ids::PackId;
use corvid_protocol::pack::Manifest;
use corvid_protocol::time::{Millis, SECOND};
use corvid_protocol::vault::{Clue, Entry, Share};

use crate::table::encode;
use crate::tree::{Line, Met, Step, Tree};
use crate::vault::Lookups;

/// A start looks under every released prefix, and most have no name left.
const FIRST_ENTRIES: usize = 4;
const FURTHER_ENTRIES: usize = 128;

pub fn lines_of(manifest: &Manifest, mut take: impl FnMut(Tree, Line)) {
    let line = |key: &[u8]| Line { key: key.into(), pack: manifest.id, ..Line::default() };
    for item in &manifest.items {
        let (name, made) = (item.name.as_bytes(), item.made.map(|it| (it.time() / SECOND) as u32));
        take(Tree::Names, Line { bytes: item.blob.size, made, ..line(name) });
        for attribute in item.attributes() {
            take(Tree::Attributes, line(&[&encode(&attribute), name].concat()));
        }
    }
}

fn name(key: &[u8]) -> &str {
    str::from_utf8(key).expect("it was a name, and its row has a checksum")
}

fn overlaps(span: &Range<Millis>, (first, last): (u32, u32)) -> bool {
    Millis::from(first) * SECOND < span.end && span.start <= Millis::from(last) * SECOND
}

impl Lookups {
    /// Goes through the keys that begin with `prefix`, from `from` on.
    fn walk(&self, tree: Tree, prefix: &[u8], from: &[u8], mut visit: impl FnMut(Met) -> Step) {
        let mut within = |met: Met| {
            let key = match met {
                Met::Line(line) => &line.key,
                Met::Child(child, _) => &child.first,
            };
            if key.starts_with(prefix) { visit(met) } else { Step::Stop }
        };
        let mut next = Some(prefix.max(from).to_vec());
        while let Some(from) = next {
            next = self.walk_a_while(tree, &from, &mut within);
        }
    }

    pub fn entries(&self, (first, pack): (&str, Option<PackId>)) -> Vec<Entry> {
        let most = if pack.is_none() { FIRST_ENTRIES } else { FURTHER_ENTRIES };
        let mut entries = Vec::<Entry>::new();
        self.walk(Tree::Names, &[], first.as_bytes(), |met| {
            let last = entries.last().map_or((first, pack), |(name, pack)| (name, Some(*pack)));
            match met {
                Met::Line(line) if (name(&line.key), Some(line.pack)) > last => {
                    entries.push((name(&line.key).into(), line.pack));
                }
                _ => {}
            }
            if entries.len() < most { Step::On } else { Step::Stop }
        });
        entries
    }

    pub fn seek(&self, prefix: &str, first: &str, clue: Clue) -> Option<Box<str>> {
        let (tree, head) = match clue {
            Clue::Attribute(key, value) => (Tree::Attributes, encode(&(key, value))),
            Clue::Made(_) => (Tree::Names, Vec::new()),
        };
        let fits = |made: Option<_>| match clue {
            Clue::Attribute(..) => true,
            Clue::Made(span) => made.is_some_and(|it| overlaps(span, it)),
        };
        let [prefix, first] = [prefix, first].map(|it| [&head, it.as_bytes()].concat());
        let mut found = None;
        self.walk(tree, &prefix, &first, |met| match met {
            Met::Line(line) if fits(line.made.zip(line.made)) => {
                found = Some(name(&line.key[head.len()..]).into());
                Step::Stop
            }
            Met::Child(child, _) if !fits(child.sum.made) => Step::Over,
            _ => Step::On,
        });
        found
    }

    pub fn add_up(&self, prefix: &str, take: &mut dyn FnMut(Share) -> bool) {
        self.walk(Tree::Names, prefix.as_bytes(), &[], |met| {
            let is_taken = match met {
                Met::Line(Line { key, pack, bytes, .. }) => {
                    take(Share::Copy { name: name(key), pack: *pack, bytes: *bytes })
                }
                Met::Child(child, end) => {
                    let (names, sum) = (name(&child.first)..name(end), child.sum);
                    let (count, bytes, depth) = (sum.keys, sum.bytes, sum.depth);
                    end.starts_with(prefix.as_bytes())
                        && take(Share::Stretch { names, count, bytes, depth })
                }
            };
            if is_taken { Step::Over } else { Step::On }
        });
    }
}
