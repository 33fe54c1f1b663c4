//! The compressed form of large values: plans, forecasts and sealed lists.

use std::fmt;
use std::io::Read;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The first byte of what [`pack`] gives.
const ENCODING_VERSION: u8 = 1;

pub fn pack(value: &impl Serialize) -> Vec<u8> {
    compress(&postcard::to_stdvec(value).expect("packed values are plain data"))
}

pub fn compress(plain: &[u8]) -> Vec<u8> {
    let mut bytes = vec![ENCODING_VERSION];
    zstd::stream::copy_encode(plain, &mut bytes, 3).expect("compressing into memory cannot fail");
    bytes
}

/// Reads what [`pack`] wrote, unpacking at most `most_bytes`. The error says what is wrong.
pub fn unpack<T: DeserializeOwned>(bytes: &[u8], most_bytes: usize) -> Result<T, String> {
    decode(&decompress(bytes, most_bytes)?)
}

pub fn decompress(bytes: &[u8], most_bytes: usize) -> Result<Vec<u8>, String> {
    let Some((&ENCODING_VERSION, packed)) = bytes.split_first() else {
        return Err("unknown encoding".into());
    };
    let mut plain = Vec::new();
    zstd::Decoder::with_buffer(packed)
        .and_then(|reader| reader.take(most_bytes as u64 + 1).read_to_end(&mut plain))
        .map_err(|error| error.to_string())?;
    if plain.len() > most_bytes {
        return Err(format!("it unpacks to more than {most_bytes} bytes"));
    }
    Ok(plain)
}

/// Reads a value that takes up all of the bytes.
pub fn decode<T: DeserializeOwned>(plain: &[u8]) -> Result<T, String> {
    match postcard::take_from_bytes(plain) {
        Ok((value, [])) => Ok(value),
        Ok(_) => Err("bytes follow its end".into()),
        Err(error) => Err(error.to_string()),
    }
}

/// Bytes that a trace shows only the number of.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bytes(#[serde(with = "serde_bytes")] pub Vec<u8>);

impl fmt::Debug for Bytes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}
