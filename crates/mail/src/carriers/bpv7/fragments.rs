//! Joining the bundles that an agent on the way has cut up (RFC 9171, section 5.9).
//!
//! Fragments may overlap, and come in any order. They are kept only in memory, since a letter may be lost.

use std::collections::VecDeque;

use hardy_bpv7::bundle::{FragmentInfo, Id};
use rangemap::RangeSet;

use crate::envelope::MAX_LETTER_BYTES;

/// Past this, the letter that began longest ago is given up. It holds 256 of those that nodes send.
const MOST_BYTES: usize = 16 << 20;
/// What a letter is taken to cost besides its bytes.
const OVERHEAD: usize = 1024;

#[derive(Default)]
pub struct Fragments(VecDeque<Begun>);

struct Begun {
    id: Id,
    bytes: Vec<u8>,
    here: RangeSet<usize>,
}

impl Fragments {
    /// Gives the letter once it is whole. A fragment that fits no letter is passed on as it is, to be refused.
    pub fn join(&mut self, mut id: Id, payload: Vec<u8>) -> Option<Vec<u8>> {
        let fits = |it: &FragmentInfo| {
            let end = it.offset.saturating_add(payload.len() as u64);
            it.offset < end
                && end <= it.total_adu_length
                && it.total_adu_length <= MAX_LETTER_BYTES as u64
        };
        let Some(place) = id.fragment_info.take().filter(fits) else { return Some(payload) };
        let (offset, length) = (place.offset as usize, place.total_adu_length as usize);
        let at = self.0.iter().position(|it| it.id == id && it.bytes.len() == length);
        let at = at.unwrap_or_else(|| self.begin(id, length));
        let (begun, range) = (&mut self.0[at], offset..offset + payload.len());
        begun.bytes[range.clone()].copy_from_slice(&payload);
        begun.here.insert(range);
        let is_whole = begun.here.get(&0) == Some(&(0..length));
        Some(is_whole.then(|| self.0.remove(at))??.bytes)
    }

    /// Gives its place.
    fn begin(&mut self, id: Id, length: usize) -> usize {
        self.0.push_back(Begun { id, bytes: vec![0; length], here: RangeSet::new() });
        while self.0.iter().map(|it| it.bytes.len() + OVERHEAD).sum::<usize>() > MOST_BYTES {
            self.0.pop_front();
        }
        self.0.len() - 1
    }
}
