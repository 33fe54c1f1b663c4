//! The two ends of one direction of a session.
//!
//! Most messages are short, and much like the ones before them, so both ends remember what the
//! session has carried. Messages must therefore be decoded in the order in which they were encoded.
//! Those that [may overtake](Message::may_overtake) need only keep their order among themselves.

use serde::{Deserialize, Serialize};

use super::codec::{LONGEST_IN_ROWS, Memory};
use super::{Malformed, Message};
use crate::sync::{Packed, ReceivedCells, SentCells, SyncMessage};

/// The bit of a message's first byte that says that it may overtake.
const OVERTAKES: u8 = 2;

#[derive(Serialize, Deserialize)]
enum Sent<M> {
    Facts { parcel: Packed, level: Option<u64> },
    Compare(Packed),
    Other(M),
}

#[derive(Default)]
pub struct Encoder {
    /// For the messages that keep their turn, and for those that may overtake.
    memories: [Memory; 2],
    cells: SentCells,
}

impl Encoder {
    pub fn encode(&mut self, message: &Message) -> Vec<u8> {
        let sent = match message {
            Message::Sync(SyncMessage::Facts { parcel, level }) => {
                Sent::Facts { parcel: parcel.pack(&mut self.cells), level: *level }
            }
            Message::Sync(SyncMessage::Compare(parcel)) => {
                Sent::Compare(parcel.pack(&mut self.cells))
            }
            other => Sent::Other(other),
        };
        // A manifest is nearly all hashes, which zstd cannot shorten and the session may know.
        let is_manifest = matches!(message, Message::Consign { .. } | Message::Piece(_));
        let longest = if is_manifest { usize::MAX } else { LONGEST_IN_ROWS };
        let overtakes = message.may_overtake();
        let first_byte = if overtakes { OVERTAKES } else { 0 };
        self.memories[usize::from(overtakes)].encode(&sent, first_byte, longest)
    }
}

/// After an error it is out of step with the encoder, so the session must end.
#[derive(Default)]
pub struct Decoder {
    memories: [Memory; 2],
    cells: ReceivedCells,
}

impl Decoder {
    pub fn decode(&mut self, bytes: &[u8]) -> Result<Message, Malformed> {
        let overtakes = bytes.first().is_some_and(|first| first & OVERTAKES != 0);
        let mut unpack = |parcel: Packed| {
            let parcel = parcel.unpack(&mut self.cells);
            parcel.ok_or_else(|| Malformed::because("its runs do not fit its shards"))
        };
        Ok(match self.memories[usize::from(overtakes)].decode(bytes)? {
            Sent::Facts { parcel, level } => {
                Message::Sync(SyncMessage::Facts { parcel: unpack(parcel)?, level })
            }
            Sent::Compare(parcel) => Message::Sync(SyncMessage::Compare(unpack(parcel)?)),
            Sent::Other(message) => message,
        })
    }
}
