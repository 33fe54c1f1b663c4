//! A letter as datagrams, of which any large enough share gives it back (Reed-Solomon).

use std::collections::{BTreeMap, HashMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::envelope::{MAX_LETTER_BYTES, encode};

/// With its header and check, a datagram fits the smallest packet that IPv6 allows.
pub const SHARD_BYTES: usize = 1200;
const LEAST_SHARD_BYTES: usize = 64;
/// Shards are small only in a letter of no more than this many.
const SMALL_SHARDS: usize = 256;
const MOST_SHARDS: usize = MAX_LETTER_BYTES.div_ceil(SHARD_BYTES);
/// A damaged datagram would spoil its letter, where a lost one is made up for.
const CHECK_BYTES: usize = 4;
pub const MOST_LOSS: f32 = 0.9;
/// Parity covers this many standard deviations of loss, so about one letter in 1,000 is lost.
const DEVIATIONS: f64 = 3.0;

/// What unfinished letters may take of the memory, with each counted as a little more.
const HELD_BYTES: usize = 32 << 20;
const ENTRY_BYTES: usize = 128;
/// How many letters are remembered, finished or not.
const HELD_LETTERS: usize = 4096;

/// The same in all of a letter's datagrams.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Shape {
    id: [u8; 8],
    length: u32,
    shard_bytes: u16,
    parity: u16,
}

impl Shape {
    fn needed(self) -> usize {
        (self.length as usize).div_ceil(self.shard_bytes.into())
    }

    /// It also bounds the work that a few forged datagrams can cause.
    fn is_possible(self) -> bool {
        (LEAST_SHARD_BYTES..=SHARD_BYTES).contains(&self.shard_bytes.into())
            && (1..=MOST_SHARDS).contains(&self.needed())
            && usize::from(self.parity) <= parity_for(self.needed(), MOST_LOSS)
    }
}

fn parity_for(needed: usize, loss: f32) -> usize {
    let (shards, loss) = (needed as f64, f64::from(loss.min(MOST_LOSS)));
    if loss <= 0.0 {
        return 0;
    }
    // Two more, since the loss among a few datagrams is far from normal.
    ((shards + DEVIATIONS * (shards * loss).sqrt() + 2.0) / (1.0 - loss)).ceil() as usize - needed
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Coded {
    pub datagrams: Vec<Vec<u8>>,
    /// Any so many of them will do.
    pub needed: usize,
}

/// With scaled data, shards shrink, so that a letter has about as many as it would at full size.
pub fn code(letter: &[u8], loss: f32, data_scale: u64) -> Coded {
    assert!((1..=MAX_LETTER_BYTES).contains(&letter.len()), "only sealed letters are coded");
    let scaled = (SHARD_BYTES / data_scale as usize).max(letter.len().div_ceil(SMALL_SHARDS));
    let even = letter.len().div_ceil(letter.len().div_ceil(scaled.min(SHARD_BYTES)));
    let shard_bytes = even.next_multiple_of(2).max(LEAST_SHARD_BYTES);
    let mut shards: Vec<_> = letter.chunks(shard_bytes).map(<[u8]>::to_vec).collect();
    let needed = shards.len();
    shards[needed - 1].resize(shard_bytes, 0);
    let parity = parity_for(needed, loss);
    if parity > 0 {
        let more = reed_solomon_simd::encode(needed, parity, &shards);
        shards.extend(more.expect("the counts are within the code's, and the shards even"));
    }
    let shape = Shape {
        id: rand::random(),
        length: letter.len() as u32,
        shard_bytes: shard_bytes as u16,
        parity: parity as u16,
    };
    let datagram = |(index, shard): (u16, Vec<u8>)| {
        let body = [encode(&(shape, index)), shard].concat();
        [&check(&body)[..], &body].concat()
    };
    Coded { datagrams: (0..).zip(shards).map(datagram).collect(), needed }
}

fn check(body: &[u8]) -> [u8; CHECK_BYTES] {
    *blake3::hash(body).as_bytes().first_chunk().expect("a hash is longer")
}

fn parse(datagram: &[u8]) -> Option<(Shape, usize, &[u8])> {
    let (sum, body) = datagram.split_first_chunk()?;
    let ((shape, index), shard) = postcard::take_from_bytes::<(Shape, u16)>(body).ok()?;
    let is_sound = *sum == check(body)
        && shape.is_possible()
        && shard.len() == usize::from(shape.shard_bytes)
        && usize::from(index) < shape.needed() + usize::from(shape.parity);
    is_sound.then_some((shape, index.into(), shard))
}

type Shards = BTreeMap<usize, Vec<u8>>;

/// Puts letters together in bounded memory. The oldest are given up first.
#[derive(Default)]
pub struct Assembler {
    /// `None` for one that is finished, whose other datagrams are still to come.
    letters: HashMap<Shape, Option<Shards>>,
    oldest_first: VecDeque<Shape>,
    held_bytes: usize,
}

impl Assembler {
    /// Gives the letter that this datagram completes. Nothing says yet who wrote it.
    pub fn add(&mut self, datagram: &[u8]) -> Option<Vec<u8>> {
        let (shape, index, shard) = parse(datagram)?;
        while self.held_bytes > HELD_BYTES || self.letters.len() > HELD_LETTERS {
            let oldest = self.oldest_first.pop_front()?;
            self.take(oldest);
            self.letters.remove(&oldest);
        }
        let entry = self.letters.entry(shape).or_insert_with(|| {
            self.oldest_first.push_back(shape);
            Some(Shards::new())
        });
        let shards = entry.as_mut()?;
        if shards.insert(index, shard.to_vec()).is_none() {
            self.held_bytes += shard.len() + ENTRY_BYTES;
        }
        if shards.len() < shape.needed() {
            return None;
        }
        decode(shape, self.take(shape)?)
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    fn take(&mut self, shape: Shape) -> Option<Shards> {
        let shards = self.letters.get_mut(&shape)?.take()?;
        self.held_bytes -= shards.len() * (usize::from(shape.shard_bytes) + ENTRY_BYTES);
        Some(shards)
    }
}

fn decode(shape: Shape, mut shards: Shards) -> Option<Vec<u8>> {
    let needed = shape.needed();
    let parity = shards.split_off(&needed);
    if !parity.is_empty() {
        let kept = shards.iter().map(|(&index, shard)| (index, shard));
        let parity = parity.iter().map(|(index, shard)| (index - needed, shard));
        let restored = reed_solomon_simd::decode(needed, shape.parity.into(), kept, parity).ok()?;
        shards.extend(restored);
    }
    let mut letter = shards.into_values().collect::<Vec<_>>().concat();
    letter.truncate(shape.length as usize);
    Some(letter)
}
