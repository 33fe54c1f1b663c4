//! Cutting the folder that a program wrote into the several outputs of its task.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Cursor, Read, Seek, Write};
use std::path::Path;

use corvid_core::ids::Hash;
use corvid_core::io::JobOutput;
use corvid_runner::{Content, Output};
use corvid_store::{CHUNK_BYTES, StagedBytes, Stager, Store};

use super::JobError;

/// An output's bytes, or the log of why it has none.
pub type Cut = Result<StagedBytes, StagedBytes>;

pub fn stage(store: &Store, folder: Output, outputs: &[JobOutput]) -> Result<Vec<Cut>, JobError> {
    if !folder.blob.tree {
        let log = "the task has several outputs, so its program must make {output} a folder";
        return all_alike(store, Err(log), outputs);
    }
    let path = match folder.content {
        Content::Bytes(bytes) => return cut(store, Cursor::new(bytes), outputs),
        Content::File(path) => path,
    };
    let all = cut(store, BufReader::new(File::open(&path)?), outputs)?;
    let hash = blake3::Hasher::new().update_reader(File::open(&path)?)?.finalize();
    if Hash::from(hash) != folder.blob.hash {
        return Err(io::Error::other("it changed after the task ended").into());
    }
    Ok(all)
}

/// The same bytes or the same log for each.
pub fn all_alike(
    store: &Store,
    end: Result<&[u8], &str>,
    outputs: &[JobOutput],
) -> Result<Vec<Cut>, JobError> {
    let cut = |_| match end {
        Ok(bytes) => Ok(Ok(store.stage(bytes, false)?)),
        Err(log) => Ok(Err(store.stage(log.as_bytes(), false)?)),
    };
    outputs.iter().map(cut).collect()
}

fn cut(
    store: &Store,
    mut archive: impl Read + Seek,
    outputs: &[JobOutput],
) -> Result<Vec<Cut>, JobError> {
    let mut all = Vec::new();
    for JobOutput { file, .. } in outputs {
        archive.rewind()?;
        let mut sink = Sink { stager: store.stager(), error: None };
        let buffered = BufWriter::with_capacity(CHUNK_BYTES, &mut sink);
        let found = corvid_tree::cut(&mut archive, Path::new(file), buffered);
        if let Some(error) = sink.error {
            return Err(error.into());
        }
        all.push(match found.map_err(io::Error::other)? {
            Some(part) => Ok(sink.stager.finish(part == corvid_tree::Part::Folder)?),
            None => {
                let log = format!("the program ended well but wrote no {{output}}/{file}");
                Err(store.stage(log.as_bytes(), false)?)
            }
        });
    }
    Ok(all)
}

/// Keeps the store's own error, by which a full disk is told from other faults.
struct Sink {
    stager: Stager,
    error: Option<corvid_store::Error>,
}

impl Write for Sink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.error.is_none() {
            self.error = self.stager.write(bytes).err();
        }
        if self.error.is_some() { Err(io::ErrorKind::Other.into()) } else { Ok(bytes.len()) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
