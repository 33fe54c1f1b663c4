//! A planner's word that a result is wrong.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Withdrawal {
    /// The reason and the successor are those of the highest.
    pub revision: u32,
    pub reason: String,
    pub successor: Option<String>,
    /// It holds for the task's copies in the rivals and revisions that were submitted from this
    /// second of mission time on.
    pub copies_from: u32,
}

impl Withdrawal {
    pub const ALL_COPIES: u32 = 0;
    pub const NO_COPIES: u32 = u32::MAX;

    /// Up to disk format 1.7 none said what its node knew. It cannot have known of a later plan.
    pub fn dated(revision: u32, reason: String, successor: Option<String>) -> Self {
        Self { revision, reason, successor, copies_from: revision.saturating_add(1) }
    }

    /// The later one's words, which hold for all that either was meant for.
    pub fn joined(self, other: Self) -> Self {
        let copies_from = self.copies_from.min(other.copies_from);
        let later = std::cmp::max_by(self, other, |a, b| {
            (a.revision, &a.reason, &a.successor).cmp(&(b.revision, &b.reason, &b.successor))
        });
        Self { copies_from, ..later }
    }
}

/// The first two variants have the bytes of the `Option` of disk format 1.7.
#[derive(Serialize, Deserialize)]
enum Stored<S> {
    No,
    Dated(u32, S, Option<S>),
    WithCopiesFrom(u32, S, Option<S>, u32),
}

/// For `#[serde(with)]`.
pub(super) mod stored {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{Stored, Withdrawal};

    pub fn serialize<S: Serializer>(given: &Option<Withdrawal>, to: S) -> Result<S::Ok, S::Error> {
        let stored = given.as_ref().map_or(Stored::No, |it| {
            let (reason, successor) = (&it.reason, it.successor.as_ref());
            if it.copies_from == it.revision.saturating_add(1) {
                Stored::Dated(it.revision, reason, successor)
            } else {
                Stored::WithCopiesFrom(it.revision, reason, successor, it.copies_from)
            }
        });
        stored.serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Withdrawal>, D::Error> {
        Ok(match Stored::deserialize(from)? {
            Stored::No => None,
            Stored::Dated(revision, reason, successor) => {
                Some(Withdrawal::dated(revision, reason, successor))
            }
            Stored::WithCopiesFrom(revision, reason, successor, copies_from) => {
                Some(Withdrawal { revision, reason, successor, copies_from })
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Field(#[serde(with = "stored")] Option<Withdrawal>);

    #[test]
    fn one_of_disk_format_1_7_keeps_its_bytes_and_a_new_one_its_reach() {
        let dated = Withdrawal::dated(900, "dust".into(), Some("q".into()));
        for (old, read) in [(None, None), (Some((900u32, "dust", Some("q"))), Some(dated.clone()))]
        {
            let (bytes, read) = (postcard::to_stdvec(&old).unwrap(), Field(read));
            assert_eq!(postcard::to_stdvec(&read).unwrap(), bytes);
            assert_eq!(postcard::from_bytes(&bytes), Ok(read));
        }
        for copies_from in [Withdrawal::ALL_COPIES, 900, Withdrawal::NO_COPIES] {
            let new = Field(Some(Withdrawal { copies_from, ..dated.clone() }));
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&new).unwrap()), Ok(new));
        }
    }
}
