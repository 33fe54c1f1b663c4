//! The form in which nodes keep a plan that was written a row a task.
//!
//! A block with its templates costs about a kilobyte, which suits a block of many tasks. A table
//! holds each task's strings end to end, and one block for all the neighbours that share the rest.

mod texts;

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

use self::texts::Order;
pub(super) use self::texts::Texts;
use super::rows::{END, Rows, Urgency};
use super::weight::TABLE_STRING_BYTES;
use super::{Block, MAX_OUTPUT_BYTES, MAX_SPAN};
use crate::ids::NodeId;

impl Block {
    fn is_within_limits(&self) -> bool {
        self.runtime.max(self.deadline).max(self.urgent_deadline) <= MAX_SPAN
            && self.output_bytes <= MAX_OUTPUT_BYTES
            && self.lead < self.input_count.max(1)
    }
}

/// [`Rows`], indexed. Strings are numbered in the order of the text.
#[derive(Debug)]
pub(super) struct Table {
    pub rows: Rows,
    /// Where each string starts, and then the text's length.
    starts: Vec<u32>,
    layouts: Vec<Layout>,
    /// The numbers of the strings that are names, and inputs, sorted by the strings' hashes.
    names: Vec<(u32, u32)>,
    inputs: Vec<(u32, u32)>,
    orders: [Order; 2],
}

/// Where a block's strings lie.
#[derive(Clone, Copy, Debug)]
struct Layout {
    first_task: u32,
    first_string: u32,
    inputs: u32,
    /// Strings a task.
    width: u32,
}

fn hash(text: &str) -> u32 {
    xxh3_64(text.as_bytes()) as u32
}

/// Lays the blocks over this many strings. `None` if they do not fit.
fn lay_out(rows: &Rows, blocks: &[Block], strings: usize) -> Option<Vec<Layout>> {
    let (mut layouts, mut first_task, mut first_string) = (Vec::new(), 0, 0u32);
    for (block, share) in blocks.iter().zip(&rows.shares) {
        if block.tasks.start != first_task || block.tasks.is_empty() || !block.is_within_limits() {
            return None;
        }
        let width = block.input_count.checked_add(share.args)?.checked_add(1)?;
        layouts.push(Layout { first_task, first_string, inputs: block.input_count, width });
        first_string = first_string.checked_add(width.checked_mul(block.tasks.len() as u32)?)?;
        first_task = block.tasks.end;
    }
    (layouts.len() == blocks.len() && first_string as usize == strings).then_some(layouts)
}

impl Table {
    /// `None` if the blocks do not fit the rows.
    pub fn new(mut rows: Rows, blocks: &[Block]) -> Option<Self> {
        rows.text.shrink_to_fit();
        let ends = rows.text.match_indices(END).map(|(at, _)| at as u32 + 1);
        let mut starts: Vec<u32> = [0].into_iter().chain(ends).collect();
        starts.shrink_to_fit();
        let layouts = lay_out(&rows, blocks, starts.len() - 1)?;
        let tasks = 0..blocks.last().map_or(0, |block| block.tasks.end);
        let (names, inputs, orders) = Default::default();
        let mut table = Self { rows, starts, layouts, names, inputs, orders };
        table.names = table.index(tasks.clone().map(|task| table.strings_of(task).0));
        table.inputs = table.index(tasks.flat_map(|task| table.strings_of(task).1));
        Some(table)
    }

    /// The memory of its strings.
    pub fn bytes(&self) -> usize {
        self.rows.text.len() + TABLE_STRING_BYTES * self.starts.len()
    }

    /// Applies [`Rows::cut_by_urgency`].
    pub fn set_urgencies(
        &mut self,
        blocks: &mut Vec<Block>,
        changes: impl Iterator<Item = (u32, Urgency)>,
    ) {
        *blocks = self.rows.cut_by_urgency(std::mem::take(blocks), changes);
        self.layouts = lay_out(&self.rows, blocks, self.starts.len() - 1)
            .expect("cutting blocks moves no string");
    }

    /// The first task whose name another has too.
    pub fn repeated_name(&self) -> Option<u32> {
        let alike = self.names.chunk_by(|a, b| a.0 == b.0).filter(|alike| alike.len() > 1);
        let repeated =
            alike.flatten().filter(|&&(_, k)| self.producers(self.string(k)).nth(1).is_some());
        repeated.map(|&(_, k)| k).min().map(|k| self.owner(k).0)
    }

    /// Each task that uses the output of another, with that other. Names must not be repeated.
    pub fn needs(&self) -> impl Iterator<Item = [u32; 2]> {
        self.makers(self, &self.inputs).map(|strings| strings.map(|k| self.owner(k).0))
    }

    /// The first of its names that the other table has too.
    pub fn shared_name(&self, other: &Self) -> Option<&str> {
        other.makers(self, &self.names).map(|[own, _]| own).min().map(|k| self.string(k))
    }

    /// Whether any of its inputs is a name in the other table.
    pub fn reads_from(&self, other: &Self) -> bool {
        other.makers(self, &self.inputs).next().is_some()
    }

    /// The strings in an index of `other` that are names here, each with that name. Both are sorted
    /// by hash, so one pass joins them.
    fn makers(&self, other: &Self, index: &[(u32, u32)]) -> impl Iterator<Item = [u32; 2]> {
        let mut names = &self.names[..];
        index.iter().filter_map(move |&(hash, string)| {
            names = &names[names.iter().take_while(|name| name.0 < hash).count()..];
            let mut alike = names.iter().take_while(|name| name.0 == hash);
            alike
                .find(|name| self.string(name.1) == other.string(string))
                .map(|name| [string, name.1])
        })
    }

    fn index(&self, strings: impl Iterator<Item = u32>) -> Vec<(u32, u32)> {
        let mut index: Vec<_> = strings.map(|k| (hash(self.string(k)), k)).collect();
        index.sort_unstable();
        index.shrink_to_fit();
        index
    }

    fn string(&self, number: u32) -> &str {
        let [start, next] = [0, 1].map(|k| self.starts[number as usize + k] as usize);
        &self.rows.text[start..next - 1]
    }

    fn block_of(&self, task: u32) -> usize {
        self.layouts.partition_point(|layout| layout.first_task <= task) - 1
    }

    /// The numbers of a task's name, inputs and arguments.
    fn strings_of(&self, task: u32) -> (u32, Range<u32>, Range<u32>) {
        let Layout { first_task, first_string, inputs, width } = self.layouts[self.block_of(task)];
        let name = first_string + (task - first_task) * width;
        (name, name + 1..name + 1 + inputs, name + 1 + inputs..name + width)
    }

    /// The task that a string belongs to, and its place among that task's strings.
    fn owner(&self, string: u32) -> (u32, u32) {
        let layout = self.layouts[self.layouts.partition_point(|l| l.first_string <= string) - 1];
        let offset = string - layout.first_string;
        (layout.first_task + offset / layout.width, offset % layout.width)
    }

    /// The owners of the strings in an index that equal `text`, in the order of their tasks.
    fn find(&self, index: &[(u32, u32)], text: &str) -> impl Iterator<Item = (u32, u32)> {
        let wanted = hash(text);
        let from = index[index.partition_point(|&(hash, _)| hash < wanted)..].iter();
        let strings = from.take_while(move |&&(hash, _)| hash == wanted).map(|&(_, k)| k);
        strings.filter(move |&k| self.string(k) == text).map(|k| self.owner(k))
    }

    pub fn name(&self, task: u32) -> &str {
        self.string(self.strings_of(task).0)
    }

    pub fn input(&self, task: u32, position: u32) -> &str {
        self.string(self.strings_of(task).1.start + position)
    }

    pub fn inputs(&self, task: u32) -> impl Iterator<Item = &str> {
        self.strings_of(task).1.map(|k| self.string(k))
    }

    pub fn args(&self, task: u32) -> impl Iterator<Item = &str> {
        self.strings_of(task).2.map(|k| self.string(k))
    }

    pub fn near(&self, task: u32) -> Option<NodeId> {
        self.rows.shares[self.block_of(task)].near
    }

    pub fn deliver(&self, task: u32) -> &[NodeId] {
        &self.rows.shares[self.block_of(task)].deliver
    }

    pub fn producers(&self, name: &str) -> impl Iterator<Item = u32> {
        self.find(&self.names, name).map(|(task, _)| task)
    }

    /// Neighbours in one block that have the name at the same position come as one range.
    pub fn consumers(&self, name: &str, mut found: impl FnMut(Range<u32>, u32)) {
        let mut uses = self.find(&self.inputs, name).peekable();
        while let Some((first, place)) = uses.next() {
            let next_block = self.layouts.get(self.block_of(first) + 1);
            let limit = next_block.map_or(u32::MAX, |layout| layout.first_task);
            let mut end = first + 1;
            while end < limit && uses.next_if_eq(&(end, place)).is_some() {
                end += 1;
            }
            found(first..end, place - 1);
        }
    }

    pub fn has_more_readers(&self, name: &str, than: usize) -> bool {
        self.find(&self.inputs, name).nth(than).is_some()
    }

    pub fn names(&self) -> Texts<'_> {
        Texts { table: self, strings: &self.names, order: &self.orders[0] }
    }

    pub fn input_texts(&self) -> Texts<'_> {
        Texts { table: self, strings: &self.inputs, order: &self.orders[1] }
    }
}
