//! A table's names or inputs by how they begin. Each seal of a folder asks for those in it.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering};

use super::Table;

/// To sort them costs about as much as to go through them this often, and four bytes each.
const SCANS_A_SORT: u32 = 16;

#[derive(Debug, Default)]
pub(super) struct Order {
    scans: AtomicU32,
    /// The numbers of the strings, sorted by their texts.
    sorted: OnceLock<Box<[u32]>>,
}

#[derive(Clone, Copy)]
pub struct Texts<'t> {
    pub(super) table: &'t Table,
    pub(super) strings: &'t [(u32, u32)],
    pub(super) order: &'t Order,
}

impl<'t> Texts<'t> {
    pub fn all(self) -> impl Iterator<Item = &'t str> {
        self.strings.iter().map(|&(_, k)| self.table.string(k))
    }

    /// Every text that begins with one of the prefixes is among these. They are all that it has, until
    /// it has been asked often.
    pub fn near<'p>(
        self,
        prefixes: impl Iterator<Item = &'p str>,
    ) -> impl Iterator<Item = &'t str> {
        let (mut prefixes, text) = (prefixes.peekable(), |&k: &u32| self.table.string(k));
        let is_asked = prefixes.peek().is_some();
        let sorted = is_asked.then(|| self.sorted()).flatten();
        let under = prefixes.map_while(move |prefix| {
            let from = &sorted?[sorted?.partition_point(|k| text(k) < prefix)..];
            Some(from.iter().map(text).take_while(move |it| it.starts_with(prefix)))
        });
        under.flatten().chain(self.all().take_while(move |_| is_asked && sorted.is_none()))
    }

    pub fn under(self, prefix: &str) -> impl Iterator<Item = String> {
        self.near([prefix].into_iter()).filter(move |it| it.starts_with(prefix)).map(str::to_owned)
    }

    fn sorted(self) -> Option<&'t [u32]> {
        let Order { scans, sorted } = self.order;
        let sort = || {
            let mut numbers = Box::from_iter(self.strings.iter().map(|&(_, k)| k));
            // Rows mostly come in some order, which is quicker to sort than that of their hashes.
            numbers.sort_unstable();
            numbers.sort_by_key(|&k| self.table.string(k));
            numbers
        };
        let is_worth_it =
            sorted.get().is_some() || scans.fetch_add(1, Ordering::Relaxed) >= SCANS_A_SORT;
        is_worth_it.then(|| &**sorted.get_or_init(sort))
    }
}

#[cfg(test)]
mod tests {
    use super::super::{END, Rows};
    use super::*;
    use crate::ids::Hash;
    use crate::plan::Block;
    use crate::plan::rows::Share;

    fn table(folders: u32) -> Table {
        let names = (0..10 * folders).map(|it| format!("raw/{}/{it}{END}", it % folders));
        let rows = Rows {
            name: "rows".into(),
            witnesses: Vec::new(),
            content_hash: Hash::of(b""),
            shares: vec![Share { args: 0, near: None, deliver: Vec::new() }],
            text: names.collect(),
        };
        let block = Block {
            tasks: 0..10 * folders,
            kind: String::new(),
            kind_version: String::new(),
            runtime: 1,
            output_bytes: 1,
            deadline: 1,
            priority: 1,
            urgent_deadline: 1,
            urgent_priority: 1,
            verify: false,
            gather: false,
            input_count: 0,
            lead: 0,
            keys: Default::default(),
        };
        Table::new(rows, &[block]).unwrap()
    }

    #[test]
    fn asking_for_each_folder_in_turn_goes_through_the_names_only_a_few_times() {
        let looked_at = |folders: u32| -> usize {
            let table = table(folders);
            let look = |folder| {
                let prefix = format!("raw/{folder}/");
                assert_eq!(table.names().under(&prefix).count(), 10);
                table.names().near([&*prefix].into_iter()).count()
            };
            (0..folders).map(look).sum()
        };
        let [small, large] = [30, 300].map(looked_at);
        assert!(large <= 12 * small, "{small} and {large}");
    }
}
