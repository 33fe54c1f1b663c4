//! Streaming a file, a folder or standard input to a node.

pub mod writers;

use std::fs::File;
use std::io::{self, BufWriter, Read, Seek, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, ensure};
use corvid_api::{Body, Bytes, Client, NewDataset, Stored};
use corvid_tree::{Stamp, stamp, stamps};
use rustix::fs::{FileType, OFlags, Stat, fcntl_getfl, fstat, stat};
use rustix::stdio::dup2_stdin;
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;
use walkdir::WalkDir;

use self::writers::Rest;
use super::output;
use crate::exit::OrBadInput;

const CHUNK_BYTES: usize = 256 << 10;
const UNREAD: &str = "the node stopped reading";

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

/// Whether the path leads to standard input, by any spelling. That must be closed. The null device in
/// its place would pass for `/dev/null`, so it is replaced by a file that no other path leads to.
fn leads_to_closed_stdin(path: &Path) -> io::Result<bool> {
    dup2_stdin(io::pipe()?.1)?;
    let stdin = fstat(io::stdin())?;
    Ok(stat(path).is_ok_and(|file| (file.st_dev, file.st_ino) == (stdin.st_dev, stdin.st_ino)))
}

pub enum Source {
    Stdin,
    File(PathBuf, Rest),
    Folder(PathBuf),
}

impl Source {
    pub fn at(path: &Path) -> Self {
        match path {
            _ if path == "-" => Self::Stdin,
            _ if path.is_dir() => Self::Folder(path.to_owned()),
            _ => Self::File(path.to_owned(), Rest::NAMED),
        }
    }

    fn size(&self) -> Option<u64> {
        let Self::File(path, _) = self else { return None };
        path.metadata().ok().filter(|file| file.is_file()).map(|file| file.len())
    }

    /// A pipe tells nothing, and a folder's archive takes more than its files.
    fn least_size(&self) -> u64 {
        let left = |stdin: Redirected| stdin.file.metadata().ok()?.len().checked_sub(stdin.offset);
        match self {
            Self::Stdin => Redirected::stdin().and_then(left).unwrap_or(0),
            Self::File(..) => self.size().unwrap_or(0),
            Self::Folder(path) => {
                let entries = WalkDir::new(path).into_iter().flatten().flat_map(|it| it.metadata());
                entries
                    .filter(|it| it.is_file())
                    .map(|file| file.len())
                    .fold(0, u64::saturating_add)
            }
        }
    }

    fn check_is_open(&self) -> anyhow::Result<()> {
        let is_closed = match self {
            Self::Stdin => is_stdin_closed(),
            Self::File(path, _) => is_stdin_closed() && leads_to_closed_stdin(path)?,
            Self::Folder(_) => false,
        };
        ensure!(
            !is_closed,
            "standard input is closed; to store empty data, give /dev/null as the path"
        );
        let is_at_end = matches!(self, Self::Stdin)
            && Redirected::stdin().is_some_and(|it| it.offset > 0 && self.least_size() == 0);
        ensure!(!is_at_end, "standard input stands at the end of its file; go back to the start");
        Ok(())
    }

    fn is_read_once(&self) -> bool {
        match self {
            Self::Stdin => Redirected::stdin().is_none(),
            Self::File(path, _) => path.metadata().is_ok_and(|file| !file.is_file()),
            Self::Folder(_) => false,
        }
    }

    /// Writes the bytes as they were at one moment when they were finished, or fails. Gives their hash.
    ///
    /// Times miss a write that is under way or goes through a mapping, so the source is read twice.
    /// That misses a writer which adds a little and pauses, so times count too.
    pub fn write_steady(&self, sink: &mut impl Write) -> anyhow::Result<blake3::Hash> {
        if self.is_read_once() {
            return self.write_hashed(sink);
        }
        let stamp = self.stamp();
        self.check_is_finished()?;
        let before = (stamp, self.write_hashed(&mut Withheld(&mut *sink))?);
        let hash = self.write_hashed(sink)?;
        let name = match self {
            Self::Stdin => Path::new("standard input"),
            Self::File(path, _) | Self::Folder(path) => path,
        };
        ensure!(
            before == (self.stamp(), hash),
            "{} changed while it was read; put it once it is whole",
            name.display()
        );
        Ok(hash)
    }

    fn check_is_finished(&self) -> anyhow::Result<()> {
        let is_read_only = || fcntl_getfl(io::stdin()).is_ok_and(|it| !it.contains(OFlags::RDWR));
        let (paths, rest) = match self {
            Self::Stdin => {
                (Vec::from_iter(is_read_only().then(|| "/dev/stdin".into())), Rest::NAMED)
            }
            Self::File(path, rest) => (vec![path.clone()], *rest),
            Self::Folder(path) => {
                let entries = WalkDir::new(path)
                    .into_iter()
                    .flatten()
                    .filter(|it| !it.file_type().is_symlink());
                (entries.map(|it| it.into_path()).collect(), Rest::FOUND)
            }
        };
        let entries =
            Vec::from_iter(paths.iter().filter_map(|it| Some((&**it, writers::stamp_of(it)?))));
        for ((path, _), is_finished) in entries.iter().zip(writers::are_finished(&entries, rest)) {
            ensure!(
                is_finished,
                "{} is still being written; put it once it is whole and closed",
                path.display()
            );
        }
        Ok(())
    }

    fn stamp(&self) -> Vec<Stamp> {
        match self {
            Self::Stdin => Vec::from_iter(
                Redirected::stdin().and_then(|stdin| stdin.file.metadata().ok()).map(stamp),
            ),
            Self::File(path, _) | Self::Folder(path) => stamps(path),
        }
    }

    fn write_hashed(&self, sink: &mut impl Write) -> anyhow::Result<blake3::Hash> {
        let mut hashing = Hashing { sink, hasher: blake3::Hasher::new() };
        let mut buffered = BufWriter::with_capacity(CHUNK_BYTES, &mut hashing);
        self.write_to(&mut buffered)?;
        buffered.into_inner().map_err(|error| error.into_error())?;
        Ok(hashing.hasher.finalize())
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
            Self::File(path, _) => {
                let copied = File::open(path).and_then(|mut file| io::copy(&mut file, sink));
                copied.with_context(|| format!("cannot read {}", path.display()))?;
            }
            Self::Folder(path) => corvid_tree::pack(path, sink)?,
        }
        Ok(())
    }
}

struct Hashing<W> {
    sink: W,
    hasher: blake3::Hasher,
}

impl<W: Write> Write for Hashing<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.hasher.update(bytes);
        self.sink.write_all(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.sink.flush()
    }
}

/// Passes nothing on, but fails once the sink would.
struct Withheld<W>(W);

impl<W: Write> Write for Withheld<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.flush().map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// Passes what is written to the request.
struct Pipe {
    chunks: mpsc::Sender<io::Result<Bytes>>,
}

impl Write for Pipe {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let sent = self.chunks.blocking_send(Ok(Bytes::copy_from_slice(bytes)));
        sent.map(|()| bytes.len()).map_err(|_| io::Error::other(UNREAD))
    }

    fn flush(&mut self) -> io::Result<()> {
        if self.chunks.is_closed() { Err(io::Error::other(UNREAD)) } else { Ok(()) }
    }
}

pub async fn upload(client: &Client, new: &NewDataset, source: Source) -> anyhow::Result<Stored> {
    source.check_is_open().or_bad_input()?;
    if source.is_read_once() {
        // A node that is simply down must not cost the input.
        client.health().await?;
        SPENT.store(true, Ordering::Relaxed);
    }
    let (tree, size) = (matches!(source, Source::Folder(_)), source.least_size());
    let bar = output::byte_bar(source.size());
    let (chunks, body) = mpsc::channel(4);
    let (report, mut read) = tokio::sync::oneshot::channel();
    tokio::task::spawn_blocking(move || {
        let mut pipe = Pipe { chunks };
        let outcome = source.write_steady(&mut bar.wrap_write(&mut pipe));
        // If the request ended first, its own error is the one that says why.
        let failed = outcome.is_err();
        if !pipe.chunks.is_closed() {
            _ = report.send(outcome);
        }
        if failed {
            // Ending the body quietly would bind the name, for good, to part of the bytes.
            _ = pipe.chunks.blocking_send(Err(io::Error::other("the source failed")));
        }
    });
    let stored =
        client.put_at_least(new, tree, size, Body::wrap_stream(ReceiverStream::new(body))).await;
    let hash = read.try_recv().ok().transpose().or_bad_input()?;
    let stored = stored?;
    let intact = hash.is_some_and(|hash| hash.to_hex().as_str() == stored.hash);
    ensure!(intact, "{} was stored with other bytes than were sent", stored.name);
    Ok(stored)
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use std::fs;

    use super::*;

    /// Changes the source once the first of its bytes have left.
    struct Meddler<F>(Option<F>);

    impl<F: FnOnce()> Write for Meddler<F> {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            if let Some(change) = self.0.take() {
                change();
            }
            Ok(bytes.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn a_file_or_folder_that_changes_while_it_is_read_fails() {
        const SIZE: u64 = 4 * CHUNK_BYTES as u64;
        let changes: [fn(&File); 4] = [
            |file| file.set_len(SIZE / 2).unwrap(),
            |file| file.set_len(SIZE * 2).unwrap(),
            |file| file.write_all_at(b"behind", 0).unwrap(),
            |file| {
                file.write_all_at(b"ahead, as through a mapping", SIZE / 2).unwrap();
                file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
            },
        ];
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("frame");
        for source in [Source::File(path.clone(), Rest::NAMED), Source::Folder(dir.path().into())] {
            for (number, change) in changes.into_iter().enumerate() {
                fs::write(&path, vec![1; SIZE as usize]).unwrap();
                let file = || File::options().write(true).open(&path).unwrap();
                file().set_modified(SystemTime::UNIX_EPOCH).unwrap();
                assert!(source.write_steady(&mut io::sink()).is_ok());
                let outcome = source.write_steady(&mut Meddler(Some(|| change(&file()))));
                assert!(outcome.is_err(), "change {number}");
            }
        }
    }
}
