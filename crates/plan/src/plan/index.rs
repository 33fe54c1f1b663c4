//! Finds the few templates that a name could come from, by the literal text at their two ends.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::template::Template;

#[derive(Debug)]
pub(super) struct Index<T> {
    /// Keyed by a hash of a template's head and tail, or of all its text if it has no holes.
    /// A collision only adds a candidate.
    entries: FxHashMap<u64, SmallVec<[T; 1]>>,
    /// The distinct lengths of head and tail among templates with holes. Plans have a handful.
    shapes: Vec<(usize, usize)>,
    /// How all the templates begin, which rules out most names of other plans.
    stem: Box<[u8]>,
}

impl<T: Copy> Index<T> {
    pub fn new<'t>(templates: impl Iterator<Item = (&'t Template, T)>) -> Self {
        let mut entries: FxHashMap<u64, SmallVec<[T; 1]>> = FxHashMap::default();
        entries.reserve(templates.size_hint().0);
        let (mut shapes, mut stem) = (Vec::new(), None::<&[u8]>);
        for (template, value) in templates {
            let (head, tail) = (template.head.as_bytes(), template.tail().as_bytes());
            let shared = head.iter().zip(stem.unwrap_or(head)).take_while(|(a, b)| a == b).count();
            stem = Some(&head[..shared]);
            let key = if template.holes.is_empty() {
                xxh3_64(head)
            } else {
                shapes.push((head.len(), tail.len()));
                key_of_ends(head, tail)
            };
            entries.entry(key).or_default().push(value);
        }
        shapes.sort_unstable();
        shapes.dedup();
        shapes.shrink_to_fit();
        Self { entries, shapes, stem: stem.unwrap_or_default().into() }
    }

    /// Every template that matches the name is among these, once.
    pub fn candidates(&self, name: &str) -> impl Iterator<Item = T> {
        let name = name.as_bytes();
        // For why an empty stem is not compared, see `same_version`.
        let may_match = self.stem.is_empty() || name.starts_with(&self.stem);
        let shapes = if may_match { &self.shapes[..] } else { &[] };
        let fitting = shapes.iter().filter(|(head, tail)| head + tail <= name.len());
        fitting
            .map(|&(head, tail)| key_of_ends(&name[..head], &name[name.len() - tail..]))
            .chain(may_match.then(|| xxh3_64(name)))
            .filter_map(|key| self.entries.get(&key))
            .flatten()
            .copied()
    }
}

fn key_of_ends(head: &[u8], tail: &[u8]) -> u64 {
    xxh3_64_with_seed(tail, xxh3_64(head))
}

/// Templates with holes, sorted by head, for finding those that another template could overlap.
pub(super) struct ByHead<'t> {
    sorted: Vec<(&'t Template, u32)>,
}

impl<'t> ByHead<'t> {
    pub fn new(templates: impl Iterator<Item = &'t Template>) -> Self {
        let mut sorted: Vec<_> = templates.zip(0..).filter(|(t, _)| !t.holes.is_empty()).collect();
        sorted.sort_by_key(|&(template, _)| &template.head);
        Self { sorted }
    }

    /// Those whose head starts with this text, or is its start, with their positions as given.
    pub fn candidates(&self, head: &str) -> impl Iterator<Item = (&'t Template, u32)> {
        let head = head.as_bytes();
        (0..=head.len()).flat_map(move |length| {
            let start = &head[..length];
            let first = self.sorted.partition_point(|(t, _)| t.head.as_bytes() < start);
            self.sorted[first..].iter().copied().take_while(move |(t, _)| {
                t.head.as_bytes().starts_with(start)
                    && (length == head.len() || t.head.len() == length)
            })
        })
    }
}
