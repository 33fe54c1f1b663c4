//! Inputs that no task makes, though they look as if one should.
//!
//! Any name may yet be put as raw data or be made by a later plan, so these are warned of and not refused.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::ops::Range;

use rustc_hash::FxHashMap;

use super::Plan;
use super::ranges::{Ranges, outline_of_numbers};
use crate::ids::ranges_of;

/// Of a template's names, these and the last show whether the rest need a look.
const SAMPLES: usize = 64;
/// Past these, the names are more likely hashes than words.
const MOST_WORDS: usize = 512;
const MOST_FORMS: usize = 4096;
const MOST_FOUND: usize = 8;
/// Shorter words that differ by a letter are seldom meant to be the same.
const LEAST_LETTERS: usize = 4;

/// Inputs that differ only in their numbers, and that nothing makes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Misspelling {
    /// The first of them.
    pub input: String,
    /// An output that is like it.
    pub meant: String,
    /// The tasks that wait for them, however indirectly, as sorted ranges.
    pub waiting: Vec<Range<u32>>,
}

impl std::fmt::Display for Misspelling {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { input, meant, .. } = self;
        write!(
            f,
            "no task makes the input {input:?}, though one makes {meant:?}; correct the name, or \
             its readers wait until somebody puts it"
        )
    }
}

fn words(name: &str) -> impl Iterator<Item = &str> {
    name.split(|it: char| !it.is_alphabetic()).filter(|it| !it.is_empty())
}

/// What the names of some plans' outputs are like.
struct Outputs<'p> {
    plans: &'p [&'p Plan],
    words: BTreeSet<String>,
    ranges: Vec<(Ranges, String)>,
}

impl<'p> Outputs<'p> {
    fn of(plans: &'p [&'p Plan]) -> Self {
        let mut all = Self { plans, words: BTreeSet::new(), ranges: Vec::new() };
        for (plan, block) in plans.iter().flat_map(|it| it.blocks.iter().map(move |b| (it, b))) {
            let tasks = block.tasks.clone().take(SAMPLES).chain([block.tasks.end - 1]);
            let names = Vec::from_iter(tasks.map(|task| plan.name(task)));
            let room = MOST_WORDS - all.words.len();
            let new = BTreeSet::from_iter(names.iter().flat_map(|name| words(name)));
            all.words.extend(new.into_iter().take(room).map(String::from));
            let ranges = Ranges::of(&names);
            if !ranges.is_empty() && all.ranges.len() < MOST_WORDS {
                all.ranges.push((ranges, plan.name(block.tasks.end - 1)));
            }
        }
        all
    }

    /// The name has a wrong output of a task with several, a word that is nearly right, or a number that is out of range.
    fn like(&self, input: &str) -> Option<String> {
        let sibling = || {
            let (process, _) = input.rsplit_once('/')?;
            let names = self
                .plans
                .iter()
                .flat_map(|plan| plan.outputs_of(process).into_iter().map(|task| plan.name(task)));
            names.min_by_key(|name| strsim::osa_distance(name, input))
        };
        let respelt = || {
            words(input).find_map(|word| {
                let is_near = |it: &&String| {
                    it.len().max(word.len()) >= LEAST_LETTERS
                        && strsim::osa_distance(&it.to_lowercase(), &word.to_lowercase()) <= 1
                };
                let mut names = self.words.iter().filter(is_near).map(|it| input.replace(word, it));
                names.find(|name| is_made(self.plans, name))
            })
        };
        let in_range = || self.ranges.iter().find(|it| it.0.fit(input)).map(|it| it.1.clone());
        sibling().or_else(respelt).or_else(in_range)
    }
}

fn is_made(plans: &[&Plan], name: &str) -> bool {
    plans.iter().any(|plan| plan.producer(name).is_some())
}

impl Plan {
    /// Those of its inputs that are like its own outputs, or like those of the `others`.
    pub fn misspellings(&self, others: &[&Plan]) -> Vec<Misspelling> {
        let plans = [&[self], others].concat();
        let outputs = LazyCell::new(|| Outputs::of(&plans));
        let (mut found, mut places) = (Vec::<Misspelling>::new(), FxHashMap::default());
        let mut note = |input: &str| {
            let form = outline_of_numbers(input);
            let place = match places.get(&form) {
                Some(None) => return false,
                _ if is_made(&plans, input) => return false,
                Some(&place) => place,
                None if places.len() == MOST_FORMS || found.len() == MOST_FOUND => None,
                None => {
                    let meant = outputs.like(input).filter(|it| !self.is_built_on(it, input));
                    let new = |meant| Misspelling { input: input.into(), meant, waiting: vec![] };
                    let place = meant.is_some().then_some(found.len());
                    found.extend(meant.map(new));
                    *places.entry(form).or_insert(place)
                }
            };
            let Some(place) = place else { return false };
            self.consumers(input, |tasks, _| found[place].waiting.push(tasks));
            true
        };
        if let Some(table) = &self.table {
            let mut last = None;
            table
                .input_texts()
                .all()
                .filter(|&it| last.replace(it) != Some(it))
                .for_each(|it| _ = note(it));
        }
        for (block, templates) in self.blocks.iter().zip(&self.templates) {
            for (first, input) in &templates.inputs {
                let last = self.written_input(block.tasks.end - 1, first + input.variants() - 1);
                if input.all().take(SAMPLES).chain([last]).any(|name| note(&name)) {
                    input.all().for_each(|name| _ = note(&name));
                }
            }
        }
        for it in &mut found {
            it.waiting = self.with_all_behind(std::mem::take(&mut it.waiting));
        }
        found
    }

    /// A task cannot have meant to read what is made of its own result, as with raw `scan/1` and `scans/1`.
    fn is_built_on(&self, output: &str, input: &str) -> bool {
        let Some(task) = self.producer(output) else { return false };
        let mut readers = Vec::new();
        self.consumers(input, |tasks, _| readers.push(tasks));
        self.with_dependents(readers.into_iter().flatten()).is_ok_and(|it| it.contains(&task))
    }

    /// These tasks, and those that are built on them unless that is too many.
    fn with_all_behind(&self, mut runs: Vec<Range<u32>>) -> Vec<Range<u32>> {
        runs.sort_unstable_by_key(|it| (it.start, it.end));
        runs.dedup();
        let tasks = BTreeSet::from_iter(runs.into_iter().flatten());
        ranges_of(self.with_dependents(tasks.iter().copied()).unwrap_or(tasks))
    }
}
