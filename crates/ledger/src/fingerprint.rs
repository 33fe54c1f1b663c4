//! What stands for a dataset's bytes where they are not at hand.

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ids::{Hash, digest_of};
use crate::pack::Blob;

/// Compare two with [`Self::matches`]. The first three are all that disk formats up to 1.5 kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Fingerprint {
    Unknown,
    /// The first bytes of the hash.
    Start([u8; 4]),
    /// A digest of the hash.
    Short([u8; 8]),
    /// A file's or a folder's.
    Whole(Hash),
    File(Hash),
    Folder(Hash),
}

impl Fingerprint {
    pub fn of(hash: Hash) -> Self {
        Self::Whole(hash)
    }

    pub fn of_blob(blob: Blob) -> Self {
        if blob.tree { Self::Folder(blob.hash) } else { Self::File(blob.hash) }
    }

    pub fn short(hash: Hash) -> Self {
        Self::Short(digest_of(&hash).to_le_bytes())
    }

    fn hash(self) -> Option<Hash> {
        match self {
            Self::Whole(hash) | Self::File(hash) | Self::Folder(hash) => Some(hash),
            Self::Unknown | Self::Start(_) | Self::Short(_) => None,
        }
    }

    /// Whether the two agree in all that both of them tell.
    pub fn matches(self, other: Self) -> bool {
        let (less, more) = (self.min(other), self.max(other));
        match (less, more, more.hash()) {
            (Self::File(_), Self::Folder(_), _) => false,
            (Self::Unknown, ..) | (Self::Start(_), Self::Short(_), _) => true,
            (Self::Start(start), _, Some(hash)) => hash.0.starts_with(&start),
            (Self::Short(_), _, Some(hash)) => less == Self::short(hash),
            (_, _, Some(hash)) => less.hash() == Some(hash),
            (_, _, None) => less == more,
        }
    }

    /// Whether it says enough to be put in a roll.
    pub fn may_travel(self) -> bool {
        !matches!(self, Self::Unknown | Self::Start(_))
    }

    /// As much of the hash as is known, in hex.
    pub fn digits(self) -> Option<String> {
        match self {
            Self::Start(start) => Some(format!("{:08x}", u32::from_be_bytes(start))),
            _ => self.hash().map(|hash| hash.to_string()),
        }
    }
}

/// A short one is its eight bytes alone, as the ledgers of earlier formats have it. Any other
/// follows these.
const NOT_SHORT: [u8; 8] = [0xff; 8];

#[derive(Serialize, Deserialize)]
struct Tagged(#[serde(with = "Fingerprint")] Fingerprint);

impl Serialize for Fingerprint {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match *self {
            Self::Short(digest) if digest != NOT_SHORT => (digest,).serialize(serializer),
            other => (NOT_SHORT, Tagged(other)).serialize(serializer),
        }
    }
}

struct Reader;

impl<'de> Visitor<'de> for Reader {
    type Value = Fingerprint;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a fingerprint")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Fingerprint, A::Error> {
        let fingerprint = match parts.next_element()? {
            Some(NOT_SHORT) => parts.next_element()?.map(|Tagged(it)| it),
            short => short.map(Fingerprint::Short),
        };
        fingerprint.ok_or_else(|| A::Error::invalid_length(0, &self))
    }
}

impl<'de> Deserialize<'de> for Fingerprint {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, Reader)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn forms(hash: Hash) -> [Fingerprint; 5] {
        let start = Fingerprint::Start(*hash.0.first_chunk().unwrap());
        let [file, folder] = [Fingerprint::File(hash), Fingerprint::Folder(hash)];
        [start, Fingerprint::short(hash), Fingerprint::of(hash), file, folder]
    }

    #[test]
    fn two_match_unless_what_both_tell_differs() {
        let (ours, theirs) = (forms(Hash::of(b"a")), forms(Hash::of(b"b")));
        for (i, j) in (0..5).flat_map(|i| (0..5).map(move |j| (i, j))) {
            let pair = (i.min(j), i.max(j));
            assert_eq!(ours[i].matches(ours[j]), pair != (3, 4), "{pair:?}");
            assert_eq!(ours[i].matches(theirs[j]), pair == (0, 1), "{pair:?}");
        }
    }

    #[test]
    fn every_bit_of_the_hash_counts() {
        for bit in 0..256 {
            let mut other = Hash::VOID;
            other.0[bit / 8] ^= 1 << (bit % 8);
            assert!(!Fingerprint::of(Hash::VOID).matches(Fingerprint::of(other)));
        }
    }

    #[test]
    fn all_forms_and_the_eight_bytes_of_earlier_formats_are_read_back() {
        let all = (forms(Hash::of(b"a")), Fingerprint::Unknown, Fingerprint::Short(NOT_SHORT));
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&all).unwrap()), Ok(all));
        assert_eq!(postcard::from_bytes(&[7; 9]), Ok((Fingerprint::Short([7; 8]), 7_u8)));
    }
}
