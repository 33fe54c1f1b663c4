//! The run-length map against a plain array with one cell for each index.

use std::ops::Range;

use corvid_core::ledger::runs::{Lattice, Runs, Shared};
use corvid_core::ledger::task::TaskCell;
use proptest::collection::vec;
use proptest::prelude::*;

use crate::cells::task_fact;

const INDICES: u32 = 24;

type Naive = Vec<Option<TaskCell>>;

fn range() -> impl Strategy<Value = Range<u32>> {
    (0..INDICES, 1..=INDICES / 2).prop_map(|(start, length)| start..INDICES.min(start + length))
}

fn facts() -> impl Strategy<Value = Vec<(Range<u32>, TaskCell)>> {
    vec((range(), task_fact()), 0..8)
}

fn merged(runs: &Runs<TaskCell>, other: &Runs<TaskCell>) -> Runs<TaskCell> {
    let mut merged = runs.clone();
    merged.overlay(&runs.news_in(other));
    merged
}

fn compact(facts: &[(Range<u32>, TaskCell)]) -> Runs<TaskCell> {
    let singles = facts.iter().map(|(range, fact)| Runs::single(range.clone(), fact.clone()));
    singles.fold(Runs::default(), |runs, single| merged(&runs, &single))
}

fn naive(facts: &[(Range<u32>, TaskCell)]) -> Naive {
    let mut cells: Naive = vec![None; INDICES as usize];
    for (range, fact) in facts {
        for index in range.clone() {
            cells[index as usize].get_or_insert_default().join(fact);
        }
    }
    cells
}

fn spelled_out(runs: &Runs<TaskCell>) -> Naive {
    (0..INDICES).map(|index| runs.get(index).map(|cell| TaskCell::clone(cell))).collect()
}

fn keeping(cells: Naive, keep: impl Fn(usize) -> bool) -> Naive {
    cells.into_iter().enumerate().map(|(index, cell)| cell.filter(|_| keep(index))).collect()
}

proptest! {
    #![proptest_config(crate::seeded())]

    #[test]
    fn a_search_of_many_runs_finds_what_a_scan_does(shape in vec((0..3u32, 1..4u32), 0..700)) {
        let mut runs = Runs::default();
        for ((gap, length), mismatches) in shape.into_iter().zip([1, 2].into_iter().cycle()) {
            let start = runs.span().end + gap;
            runs.push(start..start + length, Shared::new(TaskCell { mismatches, ..TaskCell::default() }));
        }
        let mut scan = runs.iter().peekable();
        for index in 0..=runs.span().end {
            scan.next_if(|(range, _)| range.end <= index);
            let found = scan.peek().filter(|(range, _)| range.contains(&index));
            prop_assert_eq!(runs.get(index), found.map(|(_, cell)| *cell));
        }
    }

    #[test]
    fn merging_joins_each_index_and_reports_just_those_that_changed(a in facts(), b in facts()) {
        let (before, after) = (naive(&a), naive(&[a.clone(), b.clone()].concat()));
        prop_assert_eq!(&spelled_out(&merged(&compact(&a), &compact(&b))), &after);
        let changed = keeping(after.clone(), |index| before[index] != after[index]);
        prop_assert_eq!(spelled_out(&compact(&a).news_in(&compact(&b))), changed);
    }

    #[test]
    fn digests_are_equal_exactly_when_contents_are(a in facts(), b in facts()) {
        let mut rebuilt = Runs::default();
        for (index, cell) in (0..).zip(naive(&a)) {
            if let Some(cell) = cell {
                rebuilt.push(index..index + 1, Shared::new(cell));
            }
        }
        prop_assert_eq!(compact(&a).digest(), rebuilt.digest());
        let more = merged(&rebuilt, &compact(&b));
        prop_assert_eq!(more.digest() == rebuilt.digest(), spelled_out(&more) == naive(&a));
    }

    #[test]
    fn a_slice_holds_just_its_range(facts in facts(), range in range()) {
        let expected = keeping(naive(&facts), |index| range.contains(&(index as u32)));
        prop_assert_eq!(spelled_out(&compact(&facts).slice([range])), expected);
    }

    #[test]
    fn encoding_loses_nothing(facts in facts()) {
        let bytes = postcard::to_stdvec(&compact(&facts)).unwrap();
        prop_assert_eq!(spelled_out(&postcard::from_bytes(&bytes).unwrap()), naive(&facts));
    }
}
