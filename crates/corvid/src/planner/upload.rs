//! Streaming a file, a folder or standard input to a node.

use std::fs::File;
use std::io::{self, BufWriter, Read, Seek, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, ensure};
use corvid_api::{Body, Bytes, Client, NewDataset, Stored};
use rustix::fs::{FileType, OFlags, Stat, fcntl_getfl, fstat, stat};
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;

use super::output;
use crate::exit::OrBadInput;

const CHUNK_BYTES: usize = 256 << 10;

static SPENT: AtomicBool = AtomicBool::new(false);

/// Whether bytes may have been taken from a pipe. A repeat of the command would then bind the name
/// to the rest.
pub fn has_spent_input() -> bool {
    SPENT.load(Ordering::Relaxed)
}

/// Standard input, if it is a file. Reading leaves its position alone, however the command ends,
/// so a repeat gets the same bytes.
struct Redirected {
    file: File,
    offset: u64,
}

impl Redirected {
    fn stdin() -> Option<Self> {
        let mut file = File::from(io::stdin().as_fd().try_clone_to_owned().ok()?);
        let offset = file.stream_position().ok()?;
        file.metadata().ok()?.is_file().then_some(Self { file, offset })
    }
}

impl Read for Redirected {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(buffer, self.offset).inspect(|&length| self.offset += length as u64)
    }
}

/// Rust reads a closed standard input as empty, and so one that is open only for writing. In place of
/// the first it has opened the null device both ways.
fn is_stdin_closed() -> bool {
    let device = |file: Stat| (FileType::from_raw_mode(file.st_mode), file.st_rdev);
    let is_null =
        || stat("/dev/null").is_ok_and(|null| fstat(io::stdin()).map(device) == Ok(device(null)));
    match fcntl_getfl(io::stdin()).map(|flags| flags & OFlags::RWMODE) {
        Ok(OFlags::RDONLY) => false,
        Ok(OFlags::RDWR) => is_null(),
        _ => true,
    }
}

pub enum Source {
    Stdin,
    File(PathBuf),
    Folder(PathBuf),
}

impl Source {
    pub fn at(path: &Path) -> Self {
        match path {
            _ if path == "-" => Self::Stdin,
            _ if path.is_dir() => Self::Folder(path.to_owned()),
            _ => Self::File(path.to_owned()),
        }
    }

    fn size(&self) -> Option<u64> {
        let Self::File(path) = self else { return None };
        path.metadata().ok().filter(|file| file.is_file()).map(|file| file.len())
    }

    fn check_is_open(&self) -> anyhow::Result<()> {
        let is_stdin = match self {
            Self::Stdin => true,
            Self::File(path) => path == "/dev/stdin",
            Self::Folder(_) => false,
        };
        ensure!(
            !(is_stdin && is_stdin_closed()),
            "standard input is closed; to store empty data, give /dev/null as the path"
        );
        Ok(())
    }

    fn is_read_once(&self) -> bool {
        match self {
            Self::Stdin => Redirected::stdin().is_none(),
            Self::File(path) => path.metadata().is_ok_and(|file| !file.is_file()),
            Self::Folder(_) => false,
        }
    }

    /// Writes the bytes of the dataset that this source stands for.
    pub fn write_to(&self, sink: &mut impl Write) -> anyhow::Result<()> {
        match self {
            Self::Stdin => {
                let copied = match Redirected::stdin() {
                    Some(mut file) => io::copy(&mut file, sink),
                    None => io::copy(&mut io::stdin().lock(), sink),
                };
                copied.context("standard input")?;
            }
            Self::File(path) => {
                let copied = File::open(path).and_then(|mut file| io::copy(&mut file, sink));
                copied.with_context(|| format!("cannot read {}", path.display()))?;
            }
            Self::Folder(path) => corvid_tree::pack(path, sink)?,
        }
        Ok(())
    }
}

/// Hashes what is written, and passes it to the request.
struct Pipe {
    chunks: mpsc::Sender<io::Result<Bytes>>,
    hasher: blake3::Hasher,
}

impl Write for Pipe {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.hasher.update(bytes);
        let sent = self.chunks.blocking_send(Ok(Bytes::copy_from_slice(bytes)));
        sent.map(|()| bytes.len()).map_err(|_| io::Error::other("the node stopped reading"))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub async fn upload(client: &Client, new: &NewDataset, source: Source) -> anyhow::Result<Stored> {
    source.check_is_open().or_bad_input()?;
    if source.is_read_once() {
        // A node that is simply down must not cost the input.
        client.health().await?;
        SPENT.store(true, Ordering::Relaxed);
    }
    let tree = matches!(source, Source::Folder(_));
    let bar = output::byte_bar(source.size());
    let (chunks, body) = mpsc::channel(4);
    let (report, mut read) = tokio::sync::oneshot::channel();
    tokio::task::spawn_blocking(move || {
        let mut pipe = Pipe { chunks, hasher: blake3::Hasher::new() };
        let mut sink = BufWriter::with_capacity(CHUNK_BYTES, bar.wrap_write(&mut pipe));
        let outcome = source.write_to(&mut sink).and_then(|()| Ok(sink.flush()?));
        drop(sink);
        // If the request ended first, its own error is the one that says why.
        let failed = outcome.is_err();
        if !pipe.chunks.is_closed() {
            _ = report.send(outcome.map(|()| pipe.hasher.finalize()));
        }
        if failed {
            // Ending the body quietly would bind the name, for good, to part of the bytes.
            _ = pipe.chunks.blocking_send(Err(io::Error::other("the source failed")));
        }
    });
    let stored = client.put(new, tree, Body::wrap_stream(ReceiverStream::new(body))).await;
    let hash = read.try_recv().ok().transpose().or_bad_input()?;
    let stored = stored?;
    let intact = hash.is_some_and(|hash| hash.to_hex().as_str() == stored.hash);
    ensure!(intact, "{} was stored with other bytes than were sent", stored.name);
    Ok(stored)
}
