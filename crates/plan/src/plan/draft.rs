//! Takes a plan a block at a time, and gives it checked, in the form that nodes keep.
//!
//! A block with its templates costs about two kilobytes while it is checked, and its encoding under
//! a hundred bytes. So a plan of one row a task is held encoded, each block is spelled out into a
//! table in turn, and the checks that span blocks are made on the table.

use std::cmp::Reverse;

use super::check::{Written, check_size};
use super::compile::Compiler;
use super::graph::Needs;
use super::keys::{self, PlanKeys, Tail};
use super::rows::Rows;
use super::table::Table;
use super::weight::{TABLE_STRING_BYTES, check_memory};
use super::{BlockDef, MAX_PLAN_MEMORY, Plan, PlanDef, PlanError, PlanKey, Repeat};
use crate::fleet::Fleet;
use crate::ids::{Hash, NodeId};

/// A plan with fewer blocks is small either way.
const FEWEST_BLOCKS: usize = 512;
/// With more strings to a block than this on average, its templates save more than they cost.
const MOST_STRINGS_A_BLOCK: usize = 24;
/// Templates that take more memory than this give way to any table that takes less.
const MOST_TEMPLATE_BYTES: usize = 16 << 20;
/// A definition with a shorter encoding has too few strings to fill the memory.
const FEWEST_STORED_BYTES: usize = 1 << 20;

/// The blocks of a plan, not yet checked.
#[derive(Debug, Default)]
pub struct Draft {
    /// The blocks end to end, as a [`PlanDef`] encodes them.
    encoded: Vec<u8>,
    ends: Vec<usize>,
    tail: Tail,
    /// The memory that the blocks would take as templates.
    template_bytes: usize,
}

impl Draft {
    /// A draft that has become too large is sure to be refused, so it only counts further blocks.
    pub fn push(&mut self, block: &BlockDef) {
        let block = if self.check_size().is_ok() { block } else { &BlockDef::default() };
        self.template_bytes += block.bytes_as_templates();
        let encoded = postcard::to_extend(block, std::mem::take(&mut self.encoded));
        self.encoded = encoded.expect("every field of a plan has an encoding");
        self.tail.push(self.ends.len(), &block.keys);
        self.ends.push(self.encoded.len());
    }

    pub(super) fn check_size(&self) -> Result<(), PlanError> {
        check_size(self.encoded.len())
    }

    /// Indexes a stored definition. One that an earlier release made of very many strings becomes a
    /// table, with the same hash.
    pub(super) fn open(bytes: &[u8], fleet: &Fleet) -> Result<Plan, PlanError> {
        let plain = keys::unpacked(bytes)?;
        if plain.len() < FEWEST_STORED_BYTES {
            return Plan::new(PlanDef::decode(&plain)?, fleet);
        }
        let ((name, witnesses, count), blocks) = keys::take::<(String, Vec<_>, usize)>(&plain)?;
        let (mut draft, mut rest) = (Self::default(), blocks);
        for _ in 0..count {
            let block: BlockDef;
            (block, rest) = keys::take(rest)?;
            draft.template_bytes += block.bytes_as_templates();
            draft.ends.push(blocks.len() - rest.len());
        }
        ((), draft.tail) = Tail::read(rest)?;
        let (start, end) = (plain.len() - blocks.len(), plain.len() - rest.len());
        draft.encoded = plain;
        draft.encoded.truncate(end);
        draft.encoded.drain(..start);
        draft.encoded.shrink_to_fit();
        if draft.template_bytes > MOST_TEMPLATE_BYTES && !draft.repeats() {
            let empty =
                Plan::empty(name.clone(), witnesses.clone(), draft.tail.plan.clone(), fleet);
            if let Some(table) = draft.table(empty, draft.template_bytes, None)? {
                return Ok(table);
            }
        }
        Plan::new(draft.into_def(name, witnesses), fleet)
    }

    /// The next repeat is made from a repeat's templates.
    fn repeats(&self) -> bool {
        self.tail.plan.iter().any(|key| matches!(key, PlanKey::Repeat(_)))
    }

    fn into_def(self, name: String, witnesses: Vec<NodeId>) -> PlanDef {
        let blocks = (0..self.block_count()).map(|position| self.block(position)).collect();
        PlanDef { name, witnesses, blocks, keys: self.tail.plan }
    }

    /// Sets the keys of the whole plan.
    pub fn with_keys(mut self, keys: PlanKeys) -> Self {
        self.tail.plan = keys;
        self
    }

    /// Covers the blocks and their keys.
    pub(super) fn digest(&self) -> [Hash; 2] {
        [Hash::of(&self.encoded), Hash::of(&self.tail.encode())]
    }

    pub fn block_count(&self) -> usize {
        self.ends.len()
    }

    /// The blocks at these positions, in this order.
    pub fn reordered(&self, positions: &[usize]) -> Self {
        let mut encoded = Vec::with_capacity(self.encoded.len());
        let copy = |&position: &usize| {
            encoded.extend_from_slice(self.encoding(position));
            encoded.len()
        };
        let mut tail = Tail::of(&self.tail.plan, [].into_iter());
        for (k, &old) in positions.iter().enumerate() {
            tail.push(k, &self.tail.block(old));
        }
        Self { ends: positions.iter().map(copy).collect(), encoded, tail, ..*self }
    }

    /// Makes all the checks of [`Plan::check`], and keeps the blocks as they were written.
    pub fn into_templates(
        self,
        name: String,
        witnesses: Vec<NodeId>,
        fleet: &Fleet,
    ) -> Result<Plan, PlanError> {
        self.check_size()?;
        let plan = Plan::new(self.into_def(name, witnesses), fleet)?;
        plan.check(fleet)?;
        plan.check_repeats(fleet).map(|()| plan)
    }

    /// The same for the first repeat of a standing plan with that schedule.
    pub fn into_standing(
        self,
        name: String,
        witnesses: Vec<NodeId>,
        repeat: Repeat,
        fleet: &Fleet,
    ) -> Result<Plan, PlanError> {
        self.check_size().and_then(|()| check_memory(self.template_bytes))?;
        let def = self.into_def(name, witnesses).into_standing(repeat);
        let draft = Self::from_iter(def.blocks).with_keys(def.keys);
        draft.into_templates(def.name, def.witnesses, fleet)
    }

    /// Makes the same checks, and gives a table if that is smaller. Every task keeps its index and
    /// all that can be asked about it, but blocks may be merged, and the definition has none.
    pub fn into_compact(
        self,
        name: String,
        witnesses: Vec<NodeId>,
        fleet: &Fleet,
    ) -> Result<Plan, PlanError> {
        self.check_size()?;
        if (self.block_count() >= FEWEST_BLOCKS || self.template_bytes > MOST_TEMPLATE_BYTES)
            && !self.repeats()
            && let Some(table) = self.table(
                Plan::empty(name.clone(), witnesses.clone(), self.tail.plan.clone(), fleet),
                self.template_bytes.clamp(MOST_TEMPLATE_BYTES, MAX_PLAN_MEMORY),
                Some(fleet),
            )?
        {
            return Ok(table);
        }
        check_memory(self.template_bytes)?;
        self.into_templates(name, witnesses, fleet)
    }

    /// Fills an empty plan. `None` if the table would take more memory than `most_bytes`, or be too
    /// large to send. Given the `submitter`'s fleet, it makes the checks of a submission.
    fn table(
        &self,
        mut plan: Plan,
        most_bytes: usize,
        submitter: Option<&Fleet>,
    ) -> Result<Option<Plan>, PlanError> {
        let PlanDef { name, witnesses, .. } = &plan.def;
        let head = keys::encode(&(name, witnesses, self.block_count()));
        let tail = self.tail.encode();
        submitter.map_or(Ok(()), |fleet| plan.check_header(fleet))?;
        check_size(head.len() + self.encoded.len() + tail.len())?;
        let content_hash = Hash::from(
            blake3::Hasher::new().update(&head).update(&self.encoded).update(&tail).finalize(),
        );

        let (mut rows, mut compiler) = (Rows::new(&plan.def, content_hash), Compiler::default());
        let mut firsts = Vec::with_capacity(self.block_count());
        let most_strings = match self.template_bytes > MOST_TEMPLATE_BYTES {
            true => usize::MAX,
            false => MOST_STRINGS_A_BLOCK * self.block_count(),
        };
        let (mut strings, mut block_bytes) = (0, 0);
        for position in 0..self.block_count() {
            let (def, in_block) = (self.block(position), |e: PlanError| e.in_block(position));
            let (block, templates) = compiler.compile(&def).map_err(in_block)?;
            if let Some(fleet) = submitter {
                plan.check_block(&def, &templates, fleet).map_err(in_block)?;
            }
            firsts.push(block.tasks.start);
            strings += block.tasks.len() * (1 + block.input_count as usize + def.args.len());
            let most_text = most_bytes.saturating_sub(block_bytes + TABLE_STRING_BYTES * strings);
            let before = plan.blocks.len();
            if strings > most_strings
                || !rows.spell_out(&block, &templates, &plan.nodes, &mut plan.blocks, most_text)
            {
                return Ok(None);
            }
            block_bytes += (plan.blocks.len() - before) * block.bytes_in_table();
        }
        let Some(mut table) = Table::new(rows, &plan.blocks) else { return Ok(None) };

        let written = Drafted { draft: self, firsts };
        let needs =
            Needs::among(table.needs().map(|pair| pair.map(|task| written.block_of(task) as u32)));
        let repeated = table.repeated_name();
        // The checks ask the plan, which answers from its table.
        plan.table = Some(table);
        if submitter.is_some() {
            plan.check_width(&written)?;
            repeated.map_or(Ok(()), |task| plan.check_sole_producer(task, &written))?;
            plan.check_acyclic(&needs.looping(self.block_count()), &written)?;
            plan.check_editions(&written)?;
            plan.check_inputs_outside(&written)?;
        }

        let own = || written.firsts.iter().map(|&task| plan.block(task));
        let deadlines = needs.least_downstream(own().map(|block| block.deadline));
        let ranks = needs.least_downstream(own().map(|block| Reverse(block.priority)));
        let urgencies = deadlines.into_iter().zip(ranks).map(|(deadline, rank)| (deadline, rank.0));
        table = plan.table.take().expect("it was just set");
        table.set_urgencies(&mut plan.blocks, written.firsts.into_iter().zip(urgencies));
        let fits = table.rows.fit_with(&plan.blocks, &plan.table_tail());
        // The blocks have been cut, so where they ended before must be forgotten.
        let plan = Plan {
            table: Some(table),
            ends: Default::default(),
            aligned: Default::default(),
            ..plan
        };
        Ok((fits && plan.memory_bytes() <= most_bytes).then_some(plan))
    }

    fn encoding(&self, position: usize) -> &[u8] {
        let start = position.checked_sub(1).map_or(0, |before| self.ends[before]);
        &self.encoded[start..self.ends[position]]
    }

    fn block(&self, position: usize) -> BlockDef {
        let fixed = postcard::from_bytes(self.encoding(position));
        BlockDef { keys: self.tail.block(position), ..fixed.expect("a draft reads what it wrote") }
    }
}

impl FromIterator<BlockDef> for Draft {
    fn from_iter<I: IntoIterator<Item = BlockDef>>(blocks: I) -> Self {
        let mut draft = Self::default();
        for block in blocks {
            draft.push(&block);
        }
        draft
    }
}

/// A draft, and the first task of each of its blocks.
struct Drafted<'d> {
    draft: &'d Draft,
    firsts: Vec<u32>,
}

impl Written for Drafted<'_> {
    fn block_of(&self, task: u32) -> usize {
        // Unless a name before it has a range, a row's task has the row's own number.
        let own = task as usize;
        match self.firsts.get(own) == Some(&task) {
            true => own,
            false => self.firsts.partition_point(|&first| first <= task) - 1,
        }
    }

    fn name_of(&self, block: usize) -> String {
        self.draft.block(block).name
    }
}
