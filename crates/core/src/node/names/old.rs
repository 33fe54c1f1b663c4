//! Filling the book from the three kinds of record in which disk formats up to 1.5 kept names.

use std::collections::BTreeMap;

use super::NamesMut;
use crate::book::{Accepted, Fact, Line};
use crate::ids::{NodeId, PackId, PlanId, StartId, TaskId};
use crate::io::Write;
use crate::ledger::rolls::Fingerprint;
use crate::packed;
use crate::record::{Prints, Record, Remains};

const SEPARATOR: char = '\0';
/// Data that was put together left together. So once names were being forgotten, a prefix that has
/// one among this many of the oldest has probably lost others.
const FADING_NAMES: usize = 10_000;
/// In place of a start's nonce, for names whose pack was not kept, and for those that were fading.
const NO_PACK: [u8; 6] = [0; 6];
const FADING: [u8; 6] = [0, 0, 0, 0, 0, 1];

/// Whether the page has names beside which others had been forgotten.
pub(super) fn is_fading(page: PackId) -> bool {
    page.start.nonce == FADING
}

/// Reads a name, since 1.3 the start of its hash, and since 1.5 the pack that it left in.
fn parse(entry: &str) -> (Line, Option<PackId>) {
    let mut fields = entry.split(SEPARATOR);
    let name = fields.next().unwrap_or_default().into();
    let start = fields.next().and_then(|digits| u32::from_str_radix(digits, 16).ok());
    let bytes = start.map_or(Fingerprint::Unknown, |it| Fingerprint::Start(it.to_be_bytes()));
    let pack = fields.next().and_then(|numbers| {
        let mut numbers = numbers.split(' ');
        let mut next = || u64::from_str_radix(numbers.next()?, 16).ok();
        let (node, [_, _, nonce @ ..], seq) = (next()?, next()?.to_be_bytes(), next()?);
        Some(PackId { start: StartId { node: NodeId(node as u16), nonce }, seq: seq as u32 })
    });
    (Line { name, fact: Fact::Raw(bytes) }, pack)
}

impl NamesMut<'_> {
    /// Takes the records in the order of their keys, once the plans are known.
    pub fn refile_names(&mut self, records: Vec<Record>) {
        let mut departed = Vec::new();
        for record in records {
            let key = record.key();
            match record {
                Record::Departed(number, entries) => departed.push((number, entries)),
                Record::DepartedCompressed(number, _, compressed) => {
                    let entries = packed::unpack(&compressed, u32::MAX as usize);
                    departed.push((number, entries.expect("this node packed them")));
                }
                Record::Remains(pack, Remains { names, bytes }) => {
                    let line =
                        |(name, it): (&str, _)| Line { name: name.into(), fact: Fact::Raw(it) };
                    self.enter(pack, names.split(SEPARATOR).zip(bytes).map(line).collect());
                }
                // The names are in the plan, so without it the record waits for a later start.
                Record::Prints((_, plan, _), _) if !self.plans.contains_key(&plan) => continue,
                Record::Prints((_, plan, pack), prints) => self.refile_prints(plan, pack, prints),
                _ => continue,
            }
            self.cx.write(Write::Delete(key));
        }
        self.refile_departed(departed);
    }

    fn refile_prints(&mut self, plan: PlanId, pack: PackId, prints: Prints) {
        let mut lines = Vec::new();
        for (index, print) in prints.results {
            let task = TaskId { plan, index };
            let Some(known) = self.plans.plan_of(task) else { continue };
            let voids = prints.voids.iter().filter(|it| it.0 == index).flat_map(|it| &it.1);
            let voids = voids.map(|it| (it.start, it.end)).collect();
            let fact = Fact::Accepted(Box::new(Accepted { task, print, voids }));
            lines.push(Line { name: known.plan.name(index).into(), fact });
        }
        self.enter(pack, lines);
    }

    fn refile_departed(&mut self, records: Vec<(u32, Vec<Box<str>>)>) {
        let has_forgotten = records.first().is_some_and(|&(number, _)| number > 0);
        let mut fading = if has_forgotten { FADING_NAMES } else { 0 };
        let (me, mut pages) = (self.cx.me, BTreeMap::<_, Vec<_>>::new());
        // A name under another node's pack had been moved to one of this node's.
        let mut births = BTreeMap::new();
        for (seq, entries) in records {
            let stand_in = |nonce| PackId { start: StartId { node: me, nonce }, seq };
            for (line, pack) in entries.iter().map(|entry| parse(entry)) {
                if fading > 0 {
                    fading -= 1;
                    pages.entry(stand_in(FADING)).or_default().push(line.clone());
                }
                let pack = pack.unwrap_or(stand_in(NO_PACK));
                let page = pages.entry(pack).or_default();
                if pack.start.node != me {
                    births.insert(line.name.clone(), pack);
                } else if let Some(&born) = births.get(&line.name) {
                    page.push(Line { name: line.name.clone(), fact: Fact::Born(born) });
                }
                page.push(line);
            }
        }
        for (pack, lines) in pages {
            // Remains say more.
            if self.cx.book.page(pack).is_none_or(|page| page.raw().next().is_none()) {
                self.enter(pack, lines);
            }
        }
    }
}
