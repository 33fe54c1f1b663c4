//! What a session's message channel carries. The links agree on `WIRE_VERSION`, which covers this too.

use corvid_core::ids::PackId;
use corvid_store::CHUNK_BYTES;
use serde::{Deserialize, Serialize};

#[derive(Debug, PartialEq, Eq)]
pub enum Frame<'a> {
    /// An encoded message of the core.
    Core(&'a [u8]),
    Transfer(Control),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Control {
    Request(Request),
    Chunk(Chunk),
    /// The receiver has no use for the rest of this request, counted from 1 in each session.
    Cancel {
        request: u64,
    },
    /// The oldest chunk that asked for this has arrived.
    Confirm,
}

/// Asks for a pack's bytes from an offset to the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub pack: PackId,
    pub from: u64,
    /// A lower one overtakes.
    pub rank: u64,
}

/// The next `len` bytes of the payload channel answer a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    pub request: u64,
    pub len: u32,
    /// It closes the request, whether or not the pack is complete.
    pub last: bool,
    /// The receiver answers with [`Control::Confirm`].
    pub confirm: bool,
}

const CORE: u8 = 0;
const TRANSFER: u8 = 1;

impl<'a> Frame<'a> {
    pub fn encode(&self) -> Vec<u8> {
        match self {
            Self::Core(message) => [&[CORE], *message].concat(),
            Self::Transfer(control) => {
                postcard::to_extend(control, vec![TRANSFER]).expect("a control always encodes")
            }
        }
    }

    /// Allocates nothing.
    pub fn decode(bytes: &'a [u8]) -> Result<Self, &'static str> {
        match bytes {
            [CORE, message @ ..] => Ok(Self::Core(message)),
            [TRANSFER, control @ ..] => match postcard::take_from_bytes(control) {
                Ok((Control::Chunk(chunk), _)) if chunk.len as usize > CHUNK_BYTES => {
                    Err("it announced too long a chunk")
                }
                Ok((control, [])) => Ok(Self::Transfer(control)),
                _ => Err("it sent a malformed transfer message"),
            },
            _ => Err("it sent a frame of no known kind"),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn samples() -> [Control; 3] {
        let pack = PackId { start: Default::default(), seq: u32::MAX };
        [
            Control::Request(Request { pack, from: u64::MAX, rank: 3 }),
            Control::Chunk(Chunk {
                request: 7,
                len: CHUNK_BYTES as u32,
                last: true,
                confirm: true,
            }),
            Control::Cancel { request: 7 },
        ]
    }

    #[test]
    fn a_frame_decodes_whole_or_not_at_all() {
        for control in samples() {
            let bytes = Frame::Transfer(control).encode();
            assert_eq!(Frame::decode(&bytes), Ok(Frame::Transfer(control)));
            assert!((0..bytes.len()).all(|len| Frame::decode(&bytes[..len]).is_err()));
            assert!(Frame::decode(&[&bytes[..], &[0]].concat()).is_err());
        }
    }

    #[test]
    fn mangled_frames_never_panic_or_announce_an_oversized_chunk() {
        let mut random = StdRng::seed_from_u64(1);
        for round in 0..200_000 {
            let mut bytes = Frame::Transfer(samples()[round % 3]).encode();
            for _ in 0..random.random_range(1..4) {
                let at = random.random_range(0..bytes.len());
                if random.random() { bytes[at] = random.random() } else { bytes.insert(at, 0xff) }
            }
            if let Ok(Frame::Transfer(Control::Chunk(chunk))) = Frame::decode(&bytes) {
                assert!(chunk.len as usize <= CHUNK_BYTES);
            }
        }
    }
}
