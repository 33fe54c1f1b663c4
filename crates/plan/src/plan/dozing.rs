//! A plan that takes next to no memory while nothing concerns it.
//!
//! No plan can be forgotten: a name stays bound to its task, and an input may turn up after any
//! time. But indexed, a sol's plan is 200 times the size of its packed bytes.

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::{Deref, Range};
use std::sync::Arc;

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::template::Template;
use super::{Block, Plan};
use crate::fleet::Fleet;

/// A plan that needs more marks than this stays awake.
const MOST_MARKS: usize = 16;
/// A plan with more blocks than this is woken for them.
const MOST_BLOCKS: usize = 256;
const RESTLESS: u8 = 3;
/// No name can hold it.
const HOLE: &str = "\0";

/// Any use but the methods here wakes the plan.
#[derive(Debug)]
pub struct Dozing {
    awake: OnceCell<Arc<Plan>>,
    /// Made when it first dozes. `None` inside if it cannot.
    packed: OnceCell<Option<Packed>>,
    tasks: u32,
    memory_bytes: usize,
    /// In a row, when it was to doze.
    times_found_awake: u8,
}

#[derive(Debug)]
struct Packed {
    bytes: Box<[u8]>,
    fleet: Arc<Fleet>,
    blocks: Option<Box<[Block]>>,
    /// For the names that the plan makes. Every sol's plan reads the same maps, and asking who makes
    /// a map must not wake them all.
    outputs: Sieve,
    /// For those that it reads.
    inputs: Sieve,
}

/// Lets certain names through, and few others.
#[derive(Debug)]
enum Sieve {
    /// Each name has one of these between its slashes.
    Marks(Vec<String>),
    /// Sorted. Rows need have nothing in common, and a table is too slow to wake for another's name.
    Hashes(Box<[u64]>),
}

impl Sieve {
    fn of_names<'n>(names: impl Iterator<Item = &'n str>) -> Self {
        let mut hashes = Vec::from_iter(names.map(|name| xxh3_64(name.as_bytes())));
        hashes.sort_unstable();
        hashes.dedup();
        Self::Hashes(hashes.into())
    }

    fn passes(&self, name: &str) -> bool {
        match self {
            Self::Marks(marks) => marks.iter().any(|mark| has(name, mark)),
            Self::Hashes(hashes) => hashes.binary_search(&xxh3_64(name.as_bytes())).is_ok(),
        }
    }
}

impl Dozing {
    pub fn new(plan: Arc<Plan>) -> Self {
        Self {
            tasks: plan.task_count(),
            memory_bytes: plan.memory_bytes(),
            awake: plan.into(),
            packed: OnceCell::new(),
            times_found_awake: 0,
        }
    }

    /// Readies it to doze, if that has not been done. `encodings` gives those to choose from.
    pub fn pack(&self, fleet: &Arc<Fleet>, encodings: impl FnOnce() -> Vec<Vec<u8>>) {
        self.packed.get_or_init(|| {
            let [outputs, inputs] = sieves(self)?;
            let bytes = encodings().into_iter().find(|it| Plan::from_bytes(it, fleet).is_ok())?;
            let blocks = (self.blocks().len() <= MOST_BLOCKS).then(|| self.blocks().into());
            Some(Packed { bytes: bytes.into(), fleet: fleet.clone(), blocks, outputs, inputs })
        });
    }

    pub fn doze(&mut self, fleet: &Arc<Fleet>) {
        self.pack(fleet, || vec![self.to_bytes()]);
        if self.packed.get().is_some_and(Option::is_some) {
            self.times_found_awake =
                self.awake.take().map_or(0, |_| self.times_found_awake.saturating_add(1));
        }
    }

    /// Chores ask this about every open task, also one whose input will never come.
    pub fn block(&self, task: u32) -> &Block {
        match self.packed.get() {
            Some(Some(Packed { blocks: Some(blocks), .. })) => {
                &blocks[blocks.partition_point(|it| it.tasks.end <= task)]
            }
            _ => Plan::block(self, task),
        }
    }

    pub fn by_block(&self, tasks: Range<u32>) -> impl Iterator<Item = (Range<u32>, &Block)> {
        super::cut_by_block(tasks.start..tasks.end.min(self.tasks), |task| self.block(task))
    }

    pub fn awake(&self) -> Option<&Plan> {
        self.awake.get().map(|plan| &**plan)
    }

    /// Whether it was to doze, and cannot.
    pub fn is_sleepless(&self) -> bool {
        self.packed.get().is_some_and(Option::is_none)
    }

    /// Whether something wakes it whenever it dozes.
    pub fn is_restless(&self) -> bool {
        self.awake().is_some() && self.times_found_awake >= RESTLESS
    }

    /// A plan of one row a task takes as long to wake as to read.
    pub fn is_slow_to_wake(&self) -> bool {
        self.awake().is_some_and(|plan| plan.table.is_some())
    }

    pub fn task_count(&self) -> u32 {
        self.tasks
    }

    /// While it is awake.
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn producer(&self, name: &str) -> Option<u32> {
        self.may_name(name, |packed| &packed.outputs).then(|| Plan::producer(self, name))?
    }

    pub fn consumers(&self, name: &str, found: impl FnMut(Range<u32>, u32)) {
        if self.may_name(name, |packed| &packed.inputs) {
            Plan::consumers(self, name, found);
        }
    }

    fn may_name(&self, name: &str, sieve: impl Fn(&Packed) -> &Sieve) -> bool {
        let packed = self.packed.get().and_then(Option::as_ref);
        packed.is_none_or(|packed| sieve(packed).passes(name))
    }
}

impl Deref for Dozing {
    type Target = Arc<Plan>;

    fn deref(&self) -> &Arc<Plan> {
        self.awake.get_or_init(|| {
            let packed =
                self.packed.get().and_then(Option::as_ref).expect("it dozed, so it packed");
            Arc::new(Plan::from_bytes(&packed.bytes, &packed.fleet).expect("it was read once"))
        })
    }
}

/// A template's text, with a [`HOLE`] for each of its holes.
fn outline(template: &Template) -> String {
    let tails = template.holes.iter().map(|hole| hole.tail.as_str());
    [template.head.as_str()].into_iter().chain(tails).collect::<Vec<_>>().join(HOLE)
}

/// Every name meets every old plan here, and splitting bytes is quicker than splitting text.
fn has(name: &str, mark: &str) -> bool {
    name.as_bytes().split(|&byte| byte == b'/').any(|part| part == mark.as_bytes())
}

/// For the plan's outputs, and for its inputs.
fn sieves(plan: &Plan) -> Option<[Sieve; 2]> {
    if let Some(table) = &plan.table {
        return Some([table.names(), table.input_texts()].map(|it| Sieve::of_names(it.all())));
    }
    let (blocks, inputs) = (plan.templates.iter(), plan.input_templates());
    let outlines: [Vec<_>; 2] =
        [inputs.map(outline).collect(), blocks.map(|block| outline(&block.name)).collect()];
    let [inputs, outputs] =
        outlines.each_ref().map(|it| Vec::from_iter(it.iter().map(String::as_str)));
    let marks = cover([&inputs[..], &outputs].concat())?;
    let first_mark = |name: &&str| marks.iter().find(|mark| has(name, mark));
    let needed: BTreeSet<_> = outputs.iter().filter_map(first_mark).collect();
    let output_marks = needed.into_iter().cloned().collect();
    Some([output_marks, marks].map(Sieve::Marks))
}

/// Takes the commonest fixed parts between slashes, such as `sol-3`, until every name has one.
fn cover(mut unmarked: Vec<&str>) -> Option<Vec<String>> {
    let mut marks = Vec::new();
    while !unmarked.is_empty() && marks.len() < MOST_MARKS {
        let mut counts = FxHashMap::<_, usize>::default();
        let parts = unmarked.iter().flat_map(|name| name.split('/'));
        for p in parts.filter(|part| !part.contains(HOLE)) {
            *counts.entry(p).or_default() += 1;
        }
        let (mark, _) = counts.into_iter().min_by_key(|&(part, count)| (Reverse(count), part))?;
        unmarked.retain(|name| !has(name, mark));
        marks.push(mark.to_owned());
    }
    unmarked.is_empty().then_some(marks)
}
