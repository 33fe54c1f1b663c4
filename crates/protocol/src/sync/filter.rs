//! A Bloom filter: a set that is sure only of what it lacks, in a byte or two for each member.

use serde::{Deserialize, Serialize};

use crate::ledger::dossier::mix;
use crate::packed::Bytes;

/// With so many, one in 2,000 of all others passes for a member.
const BITS_EACH: usize = 16;
const MOST_PROBES: u8 = 11;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Filter {
    pub members: u64,
    /// With another, others pass.
    salt: u64,
    probes: u8,
    bits: Bytes,
}

impl Filter {
    pub fn of(members: &[u64], salt: u64, most_bytes: usize) -> Self {
        let bytes = (members.len() * BITS_EACH / 8).min(most_bytes);
        let best = bytes * 8 * usize::from(MOST_PROBES) / BITS_EACH / members.len().max(1);
        let (probes, bits) = (best.max(1) as u8, Bytes(vec![0; bytes]));
        let mut filter = Self { members: members.len() as u64, salt, probes, bits };
        for &member in members {
            for (byte, bit) in filter.places(member) {
                filter.bits.0[byte] |= bit;
            }
        }
        filter
    }

    pub fn of_all() -> Self {
        Self { members: 0, salt: 0, probes: 0, bits: Bytes(vec![0]) }
    }

    pub fn may_have(&self, member: u64) -> bool {
        !self.bits.0.is_empty()
            && self.places(member).all(|(byte, bit)| self.bits.0[byte] & bit != 0)
    }

    fn places(&self, member: u64) -> impl Iterator<Item = (usize, u8)> + use<> {
        let (bits, salted) = (8 * self.bits.0.len() as u64, mix(member, self.salt));
        let places = (0..self.probes.min(MOST_PROBES)).map(move |k| mix(salted, k.into()) % bits);
        places.map(|place| ((place / 8) as usize, 1 << (place % 8)))
    }
}
