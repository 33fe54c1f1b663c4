//! A compact serde format for messages.
//!
//! Like postcard it writes no field names. Beyond that it uses what the ledger's values have in
//! common, and needs nothing of them but `derive`:
//!
//! - A number is written as its difference from the last one in the same [field](fields).
//! - An id that recurs is spelled out once, and then [predicted or named](ids).
//! - A short message is written row by row, which is quick. A value that was predicted takes one
//!   bit, and [strings and hashes](recent) build on earlier ones. Predictions carry over from one
//!   such message to the next.
//! - A long one is written as a column for each field, and compressed with a table for each column,
//!   which is small. Both ends then forget all that they remembered.

mod columns;
mod decoder;
mod encoder;
mod fields;
mod ids;
mod recent;

use serde::Serialize;
use serde::de::DeserializeOwned;

use self::decoder::Decoder;
use self::encoder::{Encoder, Stop};
use self::fields::Fields;
use self::ids::Ids;
use self::recent::{Hashes, Texts};
use super::Malformed;

/// The low bit of a message's first byte. The other bits are the caller's.
const COLUMNS: u8 = 1;

/// Below this, columns and zstd save less than their own headers take.
pub const LONGEST_IN_ROWS: usize = 3000;

/// What one end remembers of the messages so far. The other must read just those that this one
/// writes, in the same order.
#[derive(Default)]
pub struct Memory {
    fields: Fields,
    ids: Ids,
    texts: Texts,
    hashes: Hashes,
}

impl Memory {
    /// `first_byte` must be even. A value of over `longest` bytes is written in columns.
    pub fn encode(&mut self, value: &impl Serialize, first_byte: u8, longest: usize) -> Vec<u8> {
        self.forget_if_full();
        let mut encoder = Encoder::rows(self, first_byte, longest);
        match value.serialize(&mut encoder) {
            Ok(()) => return encoder.into_rows(),
            Err(Stop::TooLong) => *self = Self::default(),
            Err(cause) => panic!("a message has no encoding: {cause}"),
        }
        let memory = &mut Self::default();
        let mut encoder = Encoder::columns(memory);
        value.serialize(&mut encoder).expect("every message has an encoding");
        columns::pack(first_byte | COLUMNS, &encoder.into_columns())
    }

    pub fn decode<T: DeserializeOwned>(&mut self, bytes: &[u8]) -> Result<T, Malformed> {
        self.forget_if_full();
        let (first_byte, rest) = bytes.split_first().ok_or_else(Malformed::cut_short)?;
        if first_byte & COLUMNS == 0 {
            return Decoder::rows(self, rest).whole();
        }
        *self = Self::default();
        let unpacked = columns::unpack(rest)?;
        Decoder::columns(&mut Self::default(), columns::split(&unpacked)?).whole()
    }

    fn forget_if_full(&mut self) {
        if self.ids.is_full() {
            *self = Self::default();
        }
    }
}
