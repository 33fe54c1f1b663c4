//! The last few strings and hashes of a session, which both of its ends remember alike.

use smallvec::SmallVec;

const TEXTS: usize = 8;
/// Only so much of a string is remembered.
const TEXT_BYTES: usize = 128;
/// 16 kB, once a session carries a manifest.
const HASHES: usize = 512;

pub type HashBytes = [u8; 32];

/// Names in a manifest come from a few templates, and mostly differ from an earlier one in their
/// last digits.
#[derive(Default)]
pub struct Texts {
    slots: [SmallVec<[u8; 48]>; TEXTS],
    next: usize,
}

impl Texts {
    /// The slot whose string begins most like this one, and how many bytes they share.
    pub fn nearest(&self, text: &[u8]) -> (u8, usize) {
        let shared = self.slots.iter().map(|known| shared_bytes(known, text));
        (0..).zip(shared).max_by_key(|&(_, bytes)| bytes).unwrap_or((0, 0))
    }

    pub fn beginning(&self, slot: u8, bytes: usize) -> Option<&[u8]> {
        self.slots.get(usize::from(slot))?.get(..bytes)
    }

    /// A string takes the place of the one that it is mostly like, or else of each in turn.
    pub fn remember(&mut self, text: &[u8], (slot, shared): (u8, usize)) {
        let mut slot = usize::from(slot);
        if 2 * shared < text.len() {
            (slot, self.next) = (self.next, (self.next + 1) % TEXTS);
        }
        self.slots[slot].clear();
        self.slots[slot].extend_from_slice(&text[..text.len().min(TEXT_BYTES)]);
    }
}

/// How many bytes two strings begin with alike.
fn shared_bytes(a: &[u8], b: &[u8]) -> usize {
    let words = a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0);
    let whole = 8 * words.take_while(|(a, b)| a == b).count();
    whole + a[whole..].iter().zip(&b[whole..]).take_while(|(a, b)| a == b).count()
}

/// Many tasks read the same map, and a result often follows the results that it was built on.
#[derive(Default)]
pub struct Hashes(Vec<HashBytes>);

impl Hashes {
    /// Remembers a hash, and gives its slot if it was there already.
    pub fn remember(&mut self, hash: &HashBytes) -> Option<[u8; 2]> {
        self.0.resize(HASHES, HashBytes::default());
        let slot = u16::from_le_bytes([hash[0], hash[1]]) % HASHES as u16;
        let before = std::mem::replace(&mut self.0[usize::from(slot)], *hash);
        (before == *hash).then_some(slot.to_le_bytes())
    }

    /// Every slot begins with the hash of zeros, which a session's first manifest can refer to.
    pub fn get(&mut self, slot: [u8; 2]) -> Option<HashBytes> {
        self.0.resize(HASHES, HashBytes::default());
        self.0.get(usize::from(u16::from_le_bytes(slot))).copied()
    }
}
