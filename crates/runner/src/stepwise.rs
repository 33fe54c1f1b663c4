//! Writing a large file so that no sync of it is long. The node's commits share the disk, and wait behind one.

use std::io::{self, Write};

/// As much as the store writes between two syncs.
const STEP_BYTES: usize = 4 << 20;

pub struct Stepwise<W, S> {
    to: W,
    sync: S,
    unsynced: usize,
}

impl<W: Write, S: FnMut(&mut W) -> io::Result<()>> Stepwise<W, S> {
    pub fn new(to: W, sync: S) -> Self {
        Self { to, sync, unsynced: 0 }
    }
}

impl<W: Write, S: FnMut(&mut W) -> io::Result<()>> Write for Stepwise<W, S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unsynced == STEP_BYTES {
            (self.sync)(&mut self.to)?;
            self.unsynced = 0;
        }
        let written = self.to.write(&bytes[..bytes.len().min(STEP_BYTES - self.unsynced)])?;
        self.unsynced += written;
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.to.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_sync_covers_more_than_a_step_however_the_bytes_come() {
        let bytes = Vec::from_iter((0..3 * STEP_BYTES + 5).map(|it| (it % 251) as u8));
        for piece in [8_191, bytes.len()] {
            let (mut file, mut synced) = (Vec::new(), Vec::new());
            let mut writer = Stepwise::new(&mut file, |it| {
                synced.push(it.len());
                Ok(())
            });
            bytes.chunks(piece).try_for_each(|it| writer.write_all(it)).unwrap();
            assert_eq!(synced, [1, 2, 3].map(|it| it * STEP_BYTES));
            assert!(file == bytes);
        }
    }
}
