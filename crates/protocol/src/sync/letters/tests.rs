use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::Leaf;
use super::reading::MOST_EARLY_BYTES;
use super::*;
use crate::ids::{Hash, NodeId, StartId};
use crate::packed::Bytes;
use crate::wire::Message;

const WRITER: StartId = StartId { node: NodeId(0), nonce: [0; 6] };

/// Stands for the fact of this number, with about so many bytes that do not compress.
fn fact(number: u64, bytes: u64) -> Message {
    let noise = |k: u64| u64::from_le_bytes(*Hash::of(&k.to_le_bytes()).0.first_chunk().unwrap());
    Message::Hello { start: WRITER, wall: number, kinds: (0..bytes / 8).map(noise).collect() }
}

/// A writer, a reader, and a post that keeps every letter and report for good.
#[derive(Default)]
struct Pair {
    facts: Vec<Message>,
    deltas: Deltas,
    reading: Reading,
    /// How many facts the reader has, and that with its bookmarks at earlier times.
    merged: u64,
    disks: Vec<(u64, Vec<(StartId, Bookmark)>)>,
    letters: Vec<Vec<Leaf>>,
    reports: Vec<Report>,
}

impl Pair {
    fn since(&self, (_, Mark(had)): (u64, Mark)) -> (Vec<Message>, Mark) {
        let mark = Mark(self.facts.len() as u64);
        (self.facts[had as usize..].into(), mark)
    }

    fn cut(&mut self) {
        let (messages, mark) = self.since(self.deltas.latest());
        self.deltas.add(&messages, mark);
    }

    fn compact(&mut self) {
        let (messages, mark) = self.since(self.deltas.confirmed());
        self.deltas.compact(&messages, mark);
    }

    fn post(&mut self) -> usize {
        let serial = self.letters.len() as u64 + 1;
        self.letters.push(std::iter::from_fn(|| self.deltas.next(serial)).take(6).collect());
        self.letters.len() - 1
    }

    fn read(&mut self, letter: usize) {
        if self.reading.open(WRITER, letter as u64 + 1, 0) {
            for bytes in self.reading.read(WRITER, self.letters[letter].clone()) {
                let Ok(Message::Hello { wall, .. }) = Message::decode(&bytes.0) else { panic!() };
                assert!(wall <= self.merged, "fact {wall} came before fact {}", self.merged);
                self.merged = self.merged.max(wall + 1);
            }
            self.reading.take_bulletin(WRITER, letter as u64 + 1);
        }
        self.disks.push((self.merged, self.reading.bookmarks()));
        self.reports.extend(self.reading.reports().into_iter().map(|(_, report)| report));
    }
}

#[test]
fn facts_come_in_order_and_in_the_end_whatever_befalls_letters_reports_and_the_readers_disk() {
    for seed in 0..40 {
        let (rng, mut pair) = (&mut StdRng::seed_from_u64(seed), Pair::default());
        let first = pair.post();
        pair.read(first);
        for _ in 0..300 {
            let back = [1, 3, 1000][rng.random_range(0..3)];
            let (action, size) =
                (rng.random_range(0..20), [0, 0, 0, 50_000][rng.random_range(0..4)]);
            let mut any = |count: usize| rng.random_range(count.saturating_sub(back)..count);
            match action {
                0 => pair.facts.push(fact(pair.facts.len() as u64, size)),
                1..3 => pair.cut(),
                3 => pair.compact(),
                4 => pair.deltas.repeat(20_000),
                5..10 => _ = pair.post(),
                10..17 => pair.read(any(pair.letters.len())),
                17..19 => pair.deltas.hear(&pair.reports[any(pair.reports.len())]),
                _ => {
                    let (merged, bookmarks) = pair.disks[any(pair.disks.len())].clone();
                    (pair.merged, pair.reading) = (merged, Reading::resume(bookmarks));
                }
            }
        }
        for _ in 0..100 {
            if !pair.deltas.has_unsent() {
                pair.cut();
            }
            let letter = pair.post();
            pair.read(letter);
            pair.deltas.hear(pair.reports.last().unwrap());
        }
        assert_eq!(pair.merged, pair.facts.len() as u64, "seed {seed}");
    }
}

#[test]
fn a_reader_that_never_answers_leaves_a_backlog_of_the_size_of_the_state() {
    let (mut deltas, state) = (Deltas::default(), [fact(0, 10_000)]);
    for _ in 0..1000 {
        deltas.add(&state, Mark::default());
        if deltas.is_bloated() {
            deltas.compact(&state, Mark::default());
        }
        assert!(deltas.backlog_bytes() < 50_000);
    }
}

#[test]
fn leaves_behind_a_gap_take_bounded_memory_and_keep_no_later_delta_out() {
    let mut reading = Reading::default();
    let leaf = |number, base, bytes| {
        let (base, bytes) = (Some(base), Bytes(bytes));
        Leaf {
            number,
            first: number,
            last: number,
            base,
            inherits: None,
            ends_edition: true,
            bytes,
        }
    };
    let starts = (0..=40).rev().map(|life| StartId { nonce: [life; 6], ..WRITER });
    for (number, writer) in (2..100).zip(starts.chain(std::iter::repeat(WRITER))) {
        reading.open(writer, number, number);
        assert_eq!(reading.read(writer, vec![leaf(number, number - 1, vec![0; 1_000_000])]), []);
        assert!(reading.early_bytes() <= MOST_EARLY_BYTES && reading.bookmarks().len() <= 16);
    }
    reading.read(WRITER, vec![leaf(100, 0, vec![0])]);
    assert_eq!((reading.level(WRITER), reading.early_bytes()), (100, 0));
}
