//! Editions: what a gather gives from the inputs that have come so far.
//!
//! An edition is an ordinary plan, with names of its own and a fixed list of inputs. So no name ever
//! has two lists, and the gather itself still runs when all has come.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::check::Written;
use super::deriving::{MOST_PLAIN_BYTES, tag};
use super::{Block, BlockKey, Draft, Plan, PlanDef, PlanError, PlanKey, Series};
use crate::fleet::Fleet;
use crate::ids::PlanId;
use crate::time::{HOUR, Millis};

/// The most times that one block lists.
pub const MAX_EDITIONS: usize = 24;
/// A node makes an edition within one step. So the gathers, all that is built on them, and the
/// inputs of both come to no more than this.
const MOST_NAMES: u64 = 500_000;
/// An edition is due at most this long after it could have run, or it would wait behind the very
/// backlog for which it is made.
const LONGEST_WAIT: Millis = HOUR;

/// When a block's gathers have editions.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Editions {
    /// From when the plan begins, rising.
    pub at: Vec<Millis>,
    /// None is made with a smaller share of the inputs, or without any.
    pub least_percent: u8,
}

/// What makes a plan an edition of another.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Edition {
    pub of: PlanId,
    /// When its inputs were listed, in mission time.
    pub as_of: Millis,
    /// Follows each task's name in the other plan, to give its name in this one.
    pub tag: String,
    /// Those that the names have already, if the other plan is a revision.
    pub source_tags: BTreeSet<String>,
}

/// How an input stands when an edition is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Supply {
    Here,
    Lacking,
    /// The gather itself will run without it.
    Void,
}

/// The moment for which an edition is made.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Occasion {
    pub of: PlanId,
    /// In its [`Series`].
    pub number: u32,
    pub as_of: Millis,
    /// How long before that the plan began.
    pub age: Millis,
}

/// What a task of an edition was built on, apart from the edition's own tasks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    pub has: BTreeSet<String>,
    pub lacks: BTreeSet<String>,
}

impl Block {
    pub fn editions(&self) -> Option<&Editions> {
        self.keys.iter().find_map(|key| match key {
            BlockKey::Editions(editions) => Some(editions),
            _ => None,
        })
    }
}

impl PlanDef {
    pub fn edition(&self) -> Option<&Edition> {
        self.keys.iter().find_map(|key| match key {
            PlanKey::Edition(edition) => Some(edition),
            _ => None,
        })
    }
}

impl Plan {
    /// An edition of these gathers, and of what is built on them as far as its inputs allow. It leaves
    /// out the tasks that are not `wanted`, and is `None` if that leaves none.
    pub fn edition(
        &self,
        gathers: impl Iterator<Item = u32>,
        occasion: Occasion,
        wanted: impl Fn(u32) -> bool,
        supply: impl Fn(u32, u32, &str) -> Supply,
        fleet: &Fleet,
    ) -> Result<Option<Self>, PlanError> {
        let gathers = self.with_gathers_below(gathers.filter(|&task| wanted(task)).collect());
        let mut made = BTreeMap::<u32, Vec<Option<String>>>::new();
        for task in self.makers_first(self.with_dependents(gathers.iter().copied())?) {
            if !wanted(task) || self.name(task).len() > MOST_PLAIN_BYTES {
                continue;
            }
            let (mut inputs, mut lacking, mut is_built_on_one) = (Vec::new(), 0, false);
            for (position, name) in (0..).zip(self.inputs(task)) {
                let is_made = self.producer(&name).is_some_and(|maker| made.contains_key(&maker));
                let supply = if is_made { Supply::Here } else { supply(task, position, &name) };
                is_built_on_one |= is_made;
                lacking += usize::from(supply == Supply::Lacking);
                inputs.push((supply == Supply::Here).then_some(name));
            }
            let telling = &inputs[..self.block(task).telling_inputs() as usize];
            let (shown, findings) = telling.split_at(self.block(task).shown_inputs() as usize);
            if findings.contains(&None) {
                continue;
            }
            let (here, is_asked) = (shown.iter().flatten().count(), gathers.contains(&task));
            let least = match self.block(task).editions() {
                Some(editions) => editions.least_percent.into(),
                None if is_asked => 0,
                None => 100,
            };
            if (is_asked || is_built_on_one) && here > 0 && here * 100 >= least * (here + lacking) {
                made.insert(task, inputs);
            }
        }
        if made.is_empty() {
            return Ok(None);
        }
        self.spell_out_edition(&made, occasion, fleet).map(Some)
    }

    /// These, and the gathers with editions that they read.
    fn with_gathers_below(&self, mut open: Vec<u32>) -> BTreeSet<u32> {
        let mut found = BTreeSet::new();
        while let Some(task) = open.pop() {
            if found.insert(task) {
                let makers = self.inputs(task).into_iter().filter_map(|it| self.producer(&it));
                open.extend(makers.filter(|&maker| self.block(maker).editions().is_some()));
            }
        }
        found
    }

    fn spell_out_edition(
        &self,
        made: &BTreeMap<u32, Vec<Option<String>>>,
        occasion: Occasion,
        fleet: &Fleet,
    ) -> Result<Self, PlanError> {
        let tag = tag(&(occasion, made));
        let renamed = |name: &String| match self.producer(name) {
            Some(maker) if made.contains_key(&maker) => format!("{name}{tag}"),
            _ => name.clone(),
        };
        let (mut draft, mut named, mut tagged) = (Draft::default(), Vec::new(), Vec::new());
        for (index, (&task, inputs)) in (0..).zip(made) {
            for (position, (old, _)) in (0..).zip((0..).zip(inputs).filter(|it| it.1.is_some())) {
                match self.is_named(task, old) {
                    Some(true) => named.push([index, position]),
                    Some(false) => tagged.push([index, position]),
                    None => {}
                }
            }
            let inputs = Vec::from_iter(inputs.iter().map(|input| input.as_ref().map(renamed)));
            let mut block = self.spell_out(task, &renamed(&self.name(task)), &inputs, fleet);
            block.keys.retain(|key| !matches!(key, BlockKey::Editions(_)));
            if inputs.last() == Some(&None) {
                block.keys.retain(|key| !matches!(key, BlockKey::PriorityFrom(_)));
            }
            // The inputs are on the node that makes the edition, wherever the planner expected them.
            block.near = None;
            block.kind_version.clone_from(&self.block(task).kind_version);
            let left = block.deadline.saturating_sub(occasion.age);
            let latest = block.runtime + LONGEST_WAIT;
            block.deadline = if left > block.runtime { left.min(latest) } else { latest };
            draft.push(&block);
            draft.check_size()?;
        }
        let Occasion { of, number, as_of, .. } = occasion;
        let keys = self.def.home().map(PlanKey::Home).into_iter();
        let keys = keys
            .chain([PlanKey::Edition(Edition { of, as_of, tag, source_tags: self.tags() })])
            .chain((!named.is_empty()).then_some(PlanKey::Named(named)))
            .chain((!tagged.is_empty()).then_some(PlanKey::Tagged(tagged)))
            .collect();
        let name = Series::Editions.name(&self.def.name, number);
        draft.with_keys(keys).into_compact(name, self.def.witnesses.clone(), fleet)
    }

    /// That of a task of this edition of `source`.
    pub fn coverage(&self, task: u32, source: &Self) -> Coverage {
        let tag = self.def.edition().map_or("", |edition| &edition.tag);
        let own = |name: &str| self.producer(&format!("{name}{tag}"));
        let full = self.name(task).strip_suffix(tag).and_then(|name| source.producer(name));
        let (mut coverage, mut seen) = (Coverage::default(), BTreeSet::new());
        let mut open = Vec::from_iter(full);
        while let Some(full) = open.pop() {
            if !seen.insert(full) {
                continue;
            }
            let read = own(&source.name(full)).into_iter().flat_map(|task| self.inputs(task));
            let read = BTreeSet::from_iter(read);
            for (position, input) in (0..).zip(source.inputs(full)) {
                if read.contains(&input) {
                    if position < source.block(full).shown_inputs() {
                        coverage.has.insert(input);
                    }
                } else if let Some(maker) = source.producer(&input)
                    && (source.block(maker).editions().is_some() || own(&input).is_some())
                {
                    open.push(maker);
                } else if position < source.block(full).telling_inputs() {
                    coverage.lacks.insert(input);
                }
            }
        }
        coverage
    }

    /// The gathers with editions, and all that is built on them.
    pub(super) fn with_editions(&self) -> Result<BTreeSet<u32>, PlanError> {
        let blocks = self.blocks.iter().filter(|block| block.editions().is_some());
        self.with_dependents(blocks.flat_map(|block| block.tasks.clone()))
    }

    /// Refuses a plan whose editions could not be made when their time comes.
    pub(super) fn check_editions(&self, written: &impl Written) -> Result<(), PlanError> {
        let Some(first) = self.blocks.iter().find(|it| it.editions().is_some()) else {
            return Ok(());
        };
        let flaw =
            |task, key, cause| Err(PlanError::of_key(key, cause).in_block(written.block_of(task)));
        let names = |task: &u32| 1 + u64::from(self.block(*task).input_count);
        let tasks = self.with_editions().ok();
        let Some(tasks) = tasks.filter(|it| it.iter().map(names).sum::<u64>() <= MOST_NAMES) else {
            let cause = format!(
                "the gathers with editions and what is built on them come to more than {MOST_NAMES} \
                 tasks and inputs"
            );
            return flaw(first.tasks.start, "editions", cause);
        };
        match tasks.into_iter().find(|&task| self.name(task).len() > MOST_PLAIN_BYTES) {
            Some(task) => flaw(
                task,
                "name",
                format!("a name with editions has at most {MOST_PLAIN_BYTES} bytes"),
            ),
            None => Ok(()),
        }
    }
}
