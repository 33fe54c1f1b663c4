//! Large inputs, laid out once and kept on the disk for later runs.
//!
//! A run has its copy to itself, so it may do with it what it likes. The warden takes away the files that
//! it has changed, and the next run's check then fails as it does after rot.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use corvid_protocol::io::Job;
use corvid_protocol::pack::Blob;
use tempfile::TempDir;
use tokio::task::spawn_blocking;

use crate::lock;
use crate::protocol::{InputFile, InputForm, Kept, MEMORY_INPUT_BYTES};

const FOLDER: &str = "inputs";
const NAME: &str = "input";
/// Smaller inputs are too many to keep each apart.
const LEAST_BYTES: u64 = 1 << 20;
const BUFFER_BYTES: usize = 256 << 10;

pub struct Copy {
    of: (Blob, InputForm),
    folder: TempDir,
    /// Of the verified bytes from which it was made.
    pub sum: Sum,
}

/// It guards against rot, which needs no slower hash.
#[derive(Default)]
pub struct Sum(pub crc32fast::Hasher);

impl Write for Sum {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Copy {
    fn sum(&self) -> u32 {
        self.sum.0.clone().finalize()
    }

    fn is_sound(&self) -> bool {
        sum_of(&self.folder.path().join(NAME)).is_ok_and(|it| it == self.sum())
    }
}

/// Of a file, or of a folder's archive.
pub fn sum_of(path: &Path) -> io::Result<u32> {
    let (mut sum, file) = (Sum::default(), path.metadata()?);
    if file.is_dir() {
        let sink = BufWriter::with_capacity(BUFFER_BYTES, &mut sum);
        corvid_tree::pack(path, sink).map_err(io::Error::other)?;
    } else {
        let bytes = BUFFER_BYTES.min(file.len() as usize + 1);
        io::copy(&mut BufReader::with_capacity(bytes, File::open(path)?), &mut sum)?;
    }
    Ok(sum.0.finalize())
}

pub struct Shelf {
    dir: PathBuf,
    most_bytes: u64,
    /// Those that no run has, the last used first.
    idle: Mutex<VecDeque<Copy>>,
    /// Of those that are being deleted.
    doomed_bytes: Arc<AtomicU64>,
}

impl Shelf {
    pub fn new(dir: &Path, most_bytes: u64) -> Self {
        Self {
            dir: dir.join(FOLDER),
            most_bytes,
            idle: Mutex::default(),
            doomed_bytes: Arc::default(),
        }
    }

    /// Gives the largest inputs a place, until the others fit in memory. Each comes by its position.
    pub async fn lend(&self, job: &Job, files: &mut [InputFile]) -> io::Result<Vec<(usize, Copy)>> {
        let (mut rest, mut room) =
            (files.iter().map(InputFile::bytes).sum::<u64>(), self.most_bytes);
        let is_whole = |it: &InputFile| !matches!(it.form, InputForm::FileOf { .. });
        let mut large = Vec::from_iter(files.iter_mut().enumerate());
        large.retain(|(_, it)| it.size >= LEAST_BYTES && is_whole(it));
        large.sort_by_key(|(_, it)| !it.size);
        let mut lent = Vec::new();
        for (position, file) in large {
            if rest <= MEMORY_INPUT_BYTES || file.size > room {
                continue;
            }
            (rest, room) = (rest - file.size, room - file.size);
            let of = (job.inputs[position].1.blob, file.form.clone());
            let (copy, is_there) = match self.take(&of).await? {
                Some(copy) => (copy, true),
                None => {
                    // Its parent is never made again, since another disk may be mounted above by now.
                    _ = fs::create_dir(&self.dir);
                    let folder = TempDir::new_in(&self.dir)?;
                    (Copy { of, folder, sum: Sum::default() }, false)
                }
            };
            let name = copy.folder.path().file_name().unwrap_or_default();
            file.kept = Some(Kept {
                path: Path::new(FOLDER).join(name).join(NAME),
                sum: is_there.then(|| copy.sum()),
            });
            lent.push((position, copy));
        }
        Ok(lent)
    }

    async fn take(&self, of: &(Blob, InputForm)) -> io::Result<Option<Copy>> {
        let found = {
            let mut idle = lock(&self.idle);
            idle.iter().position(|it| it.of == *of).and_then(|at| idle.remove(at))
        };
        let Some(copy) = found else { return Ok(None) };
        Ok(spawn_blocking(move || copy.is_sound().then_some(copy)).await?)
    }

    pub fn put_back(&self, lent: Vec<(usize, Copy)>) {
        for (_, copy) in lent {
            lock(&self.idle).push_front(copy);
        }
        self.trim(self.most_bytes);
    }

    /// Deletes those that have been idle longest, until the others take no more than this.
    pub fn trim(&self, mut room: u64) {
        let mut idle = lock(&self.idle);
        let fits = |it: &&Copy| room.checked_sub(it.of.0.size).map(|left| room = left).is_some();
        let fitting = idle.iter().take_while(fits).count();
        if fitting < idle.len() {
            let (rest, doomed) = (idle.split_off(fitting), self.doomed_bytes.clone());
            let bytes = bytes_of(&rest);
            doomed.fetch_add(bytes, SeqCst);
            spawn_blocking(move || (drop(rest), doomed.fetch_sub(bytes, SeqCst)));
        }
    }

    pub fn bytes(&self) -> u64 {
        let idle = lock(&self.idle);
        bytes_of(&idle) + self.doomed_bytes.load(SeqCst)
    }
}

fn bytes_of(copies: &VecDeque<Copy>) -> u64 {
    copies.iter().map(|it| it.of.0.size).sum()
}
