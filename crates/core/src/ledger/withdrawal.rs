//! A planner's word that a result is wrong, and how a task's orders encode it.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The higher revision wins.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Withdrawal {
    pub revision: u32,
    pub reason: String,
    pub successor: Option<String>,
}

/// Up to disk format 1.4 this was an `Option`, which encodes as the first two variants do.
#[derive(Serialize, Deserialize)]
enum Encoded<W> {
    None,
    Undated { reason: String, successor: Option<String> },
    Dated(W),
}

pub fn serialize<S: Serializer>(value: &Option<Withdrawal>, to: S) -> Result<S::Ok, S::Error> {
    value.as_ref().map_or(Encoded::None, Encoded::Dated).serialize(to)
}

pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Withdrawal>, D::Error> {
    Ok(match Encoded::deserialize(from)? {
        Encoded::None => None,
        Encoded::Undated { reason, successor } => {
            Some(Withdrawal { revision: 0, reason, successor })
        }
        Encoded::Dated(withdrawal) => Some(withdrawal),
    })
}

#[cfg(test)]
mod tests {
    use crate::ledger::task::Orders;

    #[test]
    fn one_of_format_1_4_is_read() {
        let old = ([None::<u8>; 3], Some(("wrong", Some("redo"))), 1u32);
        let orders: Orders = postcard::from_bytes(&postcard::to_stdvec(&old).unwrap()).unwrap();
        let withdrawal = orders.withdrawn.unwrap();
        assert_eq!((&*withdrawal.reason, withdrawal.successor.as_deref()), ("wrong", Some("redo")));
        assert_eq!(orders.skip, crate::ledger::task::Skip::FIRST);
    }
}
