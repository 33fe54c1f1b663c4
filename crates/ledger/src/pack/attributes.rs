//! A dataset's attributes, in about as much memory as their text.

use std::cmp::Ordering;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Pairs of a key and a value, encoded end to end. It is stored, sent and ordered as a list of them.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Attributes(Box<[u8]>);

impl Attributes {
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> + Clone {
        let mut rest = &*self.0;
        std::iter::from_fn(move || {
            let pair;
            (pair, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(pair)
        })
    }

    pub fn contains(&self, key: &str, value: &str) -> bool {
        self.iter().any(|pair| pair == (key, value))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }
}

impl FromIterator<(String, String)> for Attributes {
    fn from_iter<I: IntoIterator<Item = (String, String)>>(pairs: I) -> Self {
        let add = |bytes, pair| postcard::to_extend(&pair, bytes).expect("text always encodes");
        Self(pairs.into_iter().fold(Vec::new(), add).as_slice().into())
    }
}

impl<const N: usize> From<[(String, String); N]> for Attributes {
    fn from(pairs: [(String, String); N]) -> Self {
        Self::from_iter(pairs)
    }
}

impl Serialize for Attributes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(self.iter()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Attributes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from_iter)
    }
}

impl Ord for Attributes {
    fn cmp(&self, other: &Self) -> Ordering {
        self.iter().cmp(other.iter())
    }
}

impl PartialOrd for Attributes {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Debug for Attributes {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

#[test]
fn they_encode_and_compare_as_lists_of_pairs_and_take_no_more_memory() {
    let long = "é".repeat(200);
    let lists: [&[_]; 5] =
        [&[], &[("", "")], &[("b", "1")], &[("aa", &long)], &[("b", "1"), ("a", "")]];
    let packed = |list: &[(&str, &str)]| {
        Attributes::from_iter(list.iter().map(|&(key, value)| (key.into(), value.into())))
    };
    for list in lists {
        let (attributes, encoded) = (packed(list), postcard::to_stdvec(list).unwrap());
        assert_eq!(postcard::to_stdvec(&attributes).unwrap(), encoded);
        assert_eq!(postcard::from_bytes::<Attributes>(&encoded).unwrap(), attributes);
        assert!(attributes.bytes() < encoded.len());
        assert!(lists.iter().all(|other| attributes.cmp(&packed(other)) == list.cmp(other)));
    }
}
