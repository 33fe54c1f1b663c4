//! Joins columns into one zstd frame, and splits them again.

use std::cell::RefCell;
use std::io::{self, Write};

use zstd::bulk::Decompressor;
use zstd::stream::write::Encoder;
use zstd::zstd_safe::{CCtx, CParameter, ResetDirective};

use crate::wire::{MAX_MESSAGE_BYTES, Malformed};

const LEVEL: i32 = 1;
/// A column this long earns a block, and so an entropy table, of its own.
const BLOCK_BYTES: usize = 256;

thread_local! {
    // Making a context costs more than compressing a typical message. They keep no state from one
    // message to the next.
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(CCtx::create());
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Writes `layout`, then a frame that holds the columns' lengths and the columns, short ones first.
pub fn pack(layout: u8, columns: &[Vec<u8>]) -> Vec<u8> {
    let lengths: Vec<usize> = columns.iter().map(Vec::len).collect();
    let header = postcard::to_stdvec(&lengths).expect("numbers always encode");
    let total = header.len() + lengths.iter().sum::<usize>();
    let compress = |context: &mut CCtx<'static>| -> io::Result<Vec<u8>> {
        context.reset(ResetDirective::SessionOnly).map_err(|_| io::ErrorKind::Other)?;
        let mut frame = Encoder::with_context(vec![layout], context);
        frame.set_parameter(CParameter::CompressionLevel(LEVEL))?;
        frame.set_pledged_src_size(Some(total as u64))?;
        frame.write_all(&header)?;
        for index in short_first(&lengths) {
            if lengths[index] >= BLOCK_BYTES {
                frame.flush()?;
            }
            frame.write_all(&columns[index])?;
        }
        frame.finish()
    };
    COMPRESSOR.with_borrow_mut(compress).expect("compressing into memory cannot fail")
}

pub fn unpack(frame: &[u8]) -> Result<Vec<u8>, Malformed> {
    let length = zstd::zstd_safe::get_frame_content_size(frame).ok().flatten();
    let length = length
        .filter(|&length| length <= MAX_MESSAGE_BYTES as u64)
        .ok_or_else(|| Malformed::because("its unpacked length is missing or too great"))?;
    let mut unpacked = Vec::with_capacity(length as usize);
    DECOMPRESSOR
        .with_borrow_mut(|context| context.decompress_to_buffer(frame, &mut unpacked))
        .map_err(Malformed::because)?;
    Ok(unpacked)
}

pub fn split(unpacked: &[u8]) -> Result<Vec<&[u8]>, Malformed> {
    /// Far more than any message's type has.
    const MOST_COLUMNS: usize = 1 << 14;
    let take = |bytes| postcard::take_from_bytes::<usize>(bytes).map_err(Malformed::because);
    if take(unpacked)?.0 > MOST_COLUMNS {
        return Err(Malformed::because("it has too many columns"));
    }
    let (lengths, mut rest): (Vec<usize>, _) =
        postcard::take_from_bytes(unpacked).map_err(Malformed::because)?;
    let mut columns = vec![&[][..]; lengths.len()];
    for index in short_first(&lengths) {
        columns[index] = rest.split_off(..lengths[index]).ok_or_else(Malformed::cut_short)?;
    }
    if rest.is_empty() { Ok(columns) } else { Err(Malformed::too_long()) }
}

fn short_first(lengths: &[usize]) -> impl Iterator<Item = usize> {
    let those = |long| (0..lengths.len()).filter(move |&k| (lengths[k] >= BLOCK_BYTES) == long);
    those(false).chain(those(true))
}
