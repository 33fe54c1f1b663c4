//! The ranges of numbers that a plan reads, and the names that would have continued them.
//!
//! Ranges are found from names and not from templates, so rows of a table and lists of numbers have them too.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};

use rustc_hash::{FxHashMap, FxHashSet};

use super::Plan;

/// Stands for a number. No name can hold it.
const OPEN: char = '\0';

/// Calls `number(place, digits, out)` for each run of digits, and copies the rest.
fn rewrite(mut name: &str, mut number: impl FnMut(usize, &str, &mut String)) -> String {
    let (mut out, mut place) = (String::with_capacity(name.len()), 0);
    while let Some(start) = name.find(|it: char| it.is_ascii_digit()) {
        let end = start + name[start..].bytes().take_while(u8::is_ascii_digit).count();
        out.push_str(&name[..start]);
        number(place, &name[start..end], &mut out);
        (name, place) = (&name[end..], place + 1);
    }
    out + name
}

fn with_open(name: &str, is_open: impl Fn(usize) -> bool) -> String {
    rewrite(name, |place, digits, out| match is_open(place) {
        true => out.push(OPEN),
        false => out.push_str(digits),
    })
}

/// What names have in common that differ only in their numbers.
pub(super) fn outline_of_numbers(name: &str) -> String {
    with_open(name, |_| true)
}

/// Names that belong together. For each text between their numbers, it has the first name's numbers, and
/// `None` where another's differ.
#[derive(Default)]
struct Family(FxHashMap<String, Vec<Option<String>>>);

impl Family {
    fn add(&mut self, name: &str) {
        let mut numbers = Vec::new();
        let text = rewrite(name, |_, digits, out| {
            numbers.push(Some(digits.to_owned()));
            out.push(OPEN);
        });
        let first = self.0.entry(text).or_insert_with(|| numbers.clone());
        for (first, own) in first.iter_mut().zip(numbers) {
            first.take_if(|first| Some(&*first) != own.as_ref());
        }
    }
}

/// Names in which the numbers that vary are left open.
#[derive(Debug, Default)]
pub struct Ranges {
    /// For each text between numbers, the ways in which those are open.
    openings: FxHashMap<String, BTreeSet<Vec<bool>>>,
    patterns: FxHashSet<String>,
}

impl Ranges {
    pub(super) fn of(names: &[String]) -> Self {
        let (mut ranges, mut family) = (Self::default(), Family::default());
        for name in names {
            family.add(name);
        }
        ranges.add(family);
        ranges
    }

    fn add(&mut self, family: Family) {
        for (text, numbers) in family.0.into_iter().filter(|it| it.1.contains(&None)) {
            let mut pattern = String::new();
            for (piece, number) in text.split(OPEN).zip(numbers.iter().chain([&Some("".into())])) {
                pattern.push_str(piece);
                pattern.push_str(number.as_deref().unwrap_or(OPEN.encode_utf8(&mut [0])));
            }
            self.patterns.insert(pattern);
            let open = numbers.iter().map(Option::is_none).collect();
            self.openings.entry(text).or_default().insert(open);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.patterns.is_empty()
    }

    /// Whether the name is in one of them, or would be if that had no ends and no gaps.
    pub fn fit(&self, name: &str) -> bool {
        let mut openings = self.openings.get(&outline_of_numbers(name)).into_iter().flatten();
        openings.any(|open| self.patterns.contains(&with_open(name, |place| open[place])))
    }
}

/// Some tasks of some plans, which stand for one plan and its revisions.
type Tasks<'p> = [(&'p Plan, &'p [Range<u32>])];

/// The ranges that the tasks read under those of these prefixes that hold any input, and those prefixes.
/// A template is a range by itself, and all names together are one for each kind of task.
pub fn ranges_under<'f>(
    tasks: &Tasks,
    folders: &'f BTreeSet<String>,
) -> (Ranges, BTreeSet<&'f str>) {
    let (mut ranges, mut read) = (Ranges::default(), BTreeSet::new());
    let mut by_kind = BTreeMap::<&str, Family>::new();
    let mut note = |family: &mut Family, name: &str| {
        let ends = name.match_indices('/').map(|(at, _)| &name[..=at]);
        for folder in ends.filter_map(|it| folders.get(it)) {
            read.insert(folder.as_str());
            family.add(name);
        }
    };
    for &(plan, own) in tasks.iter().take_while(|_| !folders.is_empty()) {
        let mut seen = BTreeSet::new();
        for (tasks, block) in own.iter().flat_map(|it| plan.by_block(it.clone())) {
            let of_kind = by_kind.entry(&block.kind).or_default();
            if let Some(table) = &plan.table {
                tasks.flat_map(|it| table.inputs(it)).for_each(|name| note(of_kind, name));
            } else if seen.insert(block.tasks.start) {
                for (_, input) in &plan.locate(tasks.start).0.inputs {
                    let mut own = Family::default();
                    for folder in input.folders_around(folders) {
                        let _ = input.starting_with(folder, &mut |name| {
                            note(of_kind, name);
                            if !input.holes.is_empty() {
                                own.add(name);
                            }
                            ControlFlow::<()>::Continue(())
                        });
                    }
                    ranges.add(own);
                }
            }
        }
    }
    for family in by_kind.into_values() {
        ranges.add(family);
    }
    (ranges, read)
}

/// The folders of which the tasks read a range of files, each with its ranges of paths.
pub fn ranges_in_folders(tasks: &Tasks) -> BTreeMap<String, Ranges> {
    let mut families = FxHashMap::<(String, &str), Family>::default();
    for &(plan, own) in tasks {
        let blocks = own.iter().flat_map(|it| plan.by_block(it.clone()));
        for (tasks, block) in blocks.filter(|it| !it.1.file_groups().is_empty()) {
            for task in tasks {
                for (position, path) in plan.files(task) {
                    let folder = plan.input(task, position);
                    families.entry((folder, &block.kind)).or_default().add(&path);
                }
            }
        }
    }
    let mut folders = BTreeMap::<String, Ranges>::new();
    for ((folder, _), family) in families {
        folders.entry(folder).or_default().add(family);
    }
    folders.retain(|_, ranges| !ranges.is_empty());
    folders
}

impl Plan {
    /// Whether any of these tasks reads the name. They must be sorted.
    pub fn is_input_of(&self, among: &[Range<u32>], name: &str) -> bool {
        let mut is_input = false;
        self.consumers(name, |tasks, _| is_input |= within(among, tasks).next().is_some());
        is_input
    }

    /// The paths that they name in that folder.
    pub fn files_read_in(&self, among: &[Range<u32>], folder: &str) -> FxHashSet<String> {
        let mut paths = FxHashSet::default();
        self.consumers(folder, |tasks, position| {
            paths.extend(within(among, tasks).filter_map(|task| self.file(task, position)));
        });
        paths
    }
}

fn within(sorted: &[Range<u32>], tasks: Range<u32>) -> impl Iterator<Item = u32> {
    let rest = &sorted[sorted.partition_point(|it| it.end <= tasks.start)..];
    let meeting = rest.iter().take_while(move |it| it.start < tasks.end);
    meeting.flat_map(move |it| it.start.max(tasks.start)..it.end.min(tasks.end))
}
