//! A folder as one canonical tar archive, so that equal trees have equal hashes on every node.
//!
//! The archive holds names and bytes only. Entries are in depth-first order, sorted by the bytes
//! of their names, with GNU headers, mode 644 (755 for folders), and no owner or time.

mod check;
mod differences;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read, Seek, Write};
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use tar::{Archive, Builder, EntryType, Header};

pub use check::check;
pub use differences::differences;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0:?} is a link or a special file; a dataset holds only files and folders")]
    Special(PathBuf),
    #[error("{0:?} is stored without its holes; make the archive without --sparse")]
    Sparse(PathBuf),
    #[error("the archive names {0:?}, which is outside its folder")]
    Escapes(PathBuf),
    #[error("{0:?} does not have the size recorded for it")]
    WrongSize(PathBuf),
    #[error("the archive is damaged: {0}")]
    Damaged(io::Error),
    #[error("{path:?}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
}

fn at(path: &Path) -> impl Fn(io::Error) -> Error {
    |cause| Error::Io { path: path.to_owned(), cause }
}

/// Writes the archive of everything in `folder`.
pub fn pack(folder: &Path, archive: impl Write) -> Result<(), Error> {
    pack_entries(folder, entries(folder)?, archive)
}

/// A file or folder that is to be packed. It can be even after it has been deleted.
#[derive(Clone)]
pub struct Entry {
    pub name: PathBuf,
    /// With what it was like at its opening. `None` for a folder.
    pub file: Option<(Arc<File>, fs::Metadata)>,
}

/// Opens the entries of a folder one by one, in the order of its archive.
pub fn entries(folder: &Path) -> Result<impl Iterator<Item = Result<Entry, Error>>, Error> {
    let mut pending = sorted_last_first(folder, Path::new(""))?;
    let open = move |name: PathBuf, pending: &mut Vec<PathBuf>| {
        let path = folder.join(&name);
        let metadata = fs::symlink_metadata(&path).map_err(at(&path))?;
        if metadata.is_dir() {
            pending.extend(sorted_last_first(&path, &name)?);
            Ok(Entry { name, file: None })
        } else if metadata.is_file() {
            Ok(Entry { name, file: Some((File::open(&path).map_err(at(&path))?.into(), metadata)) })
        } else {
            Err(Error::Special(name))
        }
    };
    Ok(std::iter::from_fn(move || Some(open(pending.pop()?, &mut pending))))
}

/// The size of a file, and when it was last written.
pub type Stamp = (u64, Option<SystemTime>);

pub fn stamp(file: fs::Metadata) -> Stamp {
    (file.len(), file.modified().ok())
}

/// Those of `path` and of all that can be found under it.
pub fn stamps(path: &Path) -> Vec<Stamp> {
    let inside = |path: &Path| sorted_last_first(path, path).unwrap_or_default();
    let (mut found, mut pending) = (Vec::from_iter(path.metadata().map(stamp)), inside(path));
    while let Some(path) = pending.pop() {
        let Ok(file) = path.symlink_metadata() else { continue };
        if file.is_dir() {
            pending.extend(inside(&path));
        }
        found.push(stamp(file));
    }
    found
}

/// Writes the archive of all the [`entries`] of `folder`.
pub fn pack_entries(
    folder: &Path,
    entries: impl Iterator<Item = Result<Entry, Error>>,
    archive: impl Write,
) -> Result<(), Error> {
    let mut builder = Builder::new(archive);
    for entry in entries {
        let Entry { name, file } = entry?;
        let path = folder.join(&name);
        if let Some((file, metadata)) = file {
            let header = header(EntryType::Regular, 0o644, metadata.len());
            let mut bytes = file.take(metadata.len());
            append(&mut builder, header, &name, &mut bytes).map_err(at(&path))?;
            if bytes.limit() > 0 || bytes.get_mut().read(&mut [0]).map_err(at(&path))? > 0 {
                return Err(Error::WrongSize(name));
            }
        } else {
            let header = header(EntryType::Directory, 0o755, 0);
            append(&mut builder, header, &name, io::empty()).map_err(at(&path))?;
        }
    }
    builder.into_inner().and_then(|mut archive| archive.flush()).map_err(at(folder))
}

/// A long name goes in an entry of its own, and `tar` repeats as much of it as is UTF-8 in the
/// header. It fails if that is nothing, so such a header gets a fixed name here.
fn append(
    builder: &mut Builder<impl Write>,
    mut entry: Header,
    name: &Path,
    bytes: impl Read,
) -> io::Result<()> {
    let long = name.as_os_str().as_encoded_bytes();
    if long.len() <= entry.as_old().name.len()
        || long.utf8_chunks().next().is_some_and(|start| !start.valid().is_empty())
    {
        return builder.append_data(&mut entry, name, bytes);
    }
    const LABEL: &[u8] = b"././@LongLink";
    let mut label = header(EntryType::GNULongName, 0o644, long.len() as u64 + 1);
    label.as_old_mut().name[..LABEL.len()].copy_from_slice(LABEL);
    label.set_cksum();
    builder.append(&label, long.chain(&[0][..]))?;
    builder.append_data(&mut entry, "_", bytes)
}

fn sorted_last_first(folder: &Path, prefix: &Path) -> Result<Vec<PathBuf>, Error> {
    let mut names = fs::read_dir(folder)
        .and_then(|entries| {
            entries.map(|entry| Ok(prefix.join(entry?.file_name()))).collect::<io::Result<Vec<_>>>()
        })
        .map_err(at(folder))?;
    names.sort_unstable_by(|a, b| b.cmp(a));
    Ok(names)
}

fn header(kind: EntryType, mode: u32, size: u64) -> Header {
    let mut header = Header::new_gnu();
    header.set_entry_type(kind);
    header.set_mode(mode);
    header.set_size(size);
    header.set_uid(0);
    header.set_gid(0);
    header.set_mtime(0);
    header
}

/// `tar` reads a sparse file of the pax format as a plain one, without its holes.
fn refuse_holes(entry: &mut tar::Entry<impl Read>, name: &Path) -> Result<(), Error> {
    let records = entry.pax_extensions().map_err(Error::Damaged)?.into_iter().flatten();
    match records.flatten().any(|record| record.key_bytes().starts_with(b"GNU.sparse.")) {
        true => Err(Error::Sparse(name.to_owned())),
        false => Ok(()),
    }
}

/// Copies the file at `name` in the archive to `sink`, and tells whether there is one.
pub fn extract(archive: impl Read, name: &Path, sink: &mut impl Write) -> Result<bool, Error> {
    let mut sink = Some(sink);
    let open = |_| sink.take().ok_or(io::ErrorKind::AlreadyExists.into());
    Ok(extract_all(archive, &[name], open)?.is_empty())
}

/// Copies each of these files, which must differ, to what `open` gives for its place among them.
/// Gives the places of those that the archive lacks.
pub fn extract_all<W: Write>(
    archive: impl Read,
    names: &[&Path],
    mut open: impl FnMut(usize) -> io::Result<W>,
) -> Result<Vec<usize>, Error> {
    let mut wanted = BTreeMap::from_iter(names.iter().map(|it| plain(it)).zip(0..));
    for entry in Archive::new(archive).entries().map_err(Error::Damaged)? {
        let mut entry = entry.map_err(Error::Damaged)?;
        if entry.header().entry_type() == EntryType::Regular
            && let Some(place) = wanted.remove(&plain(&entry.path().map_err(Error::Damaged)?))
        {
            let name = names[place];
            refuse_holes(&mut entry, name)?;
            let copied = open(place).and_then(|mut sink| io::copy(&mut entry, &mut sink));
            if copied.map_err(at(name))? != entry.size() {
                return Err(Error::WrongSize(name.to_owned()));
            }
            if wanted.is_empty() {
                break;
            }
        }
    }
    Ok(wanted.into_values().collect())
}

/// Whether the archive has a file or a folder at `name`.
pub fn has(archive: impl Read, name: &Path) -> Result<bool, Error> {
    Ok(lacking(archive, &[name])?.is_empty())
}

/// The places of the names at which it has neither.
pub fn lacking(archive: impl Read, names: &[&Path]) -> Result<Vec<usize>, Error> {
    let mut wanted = BTreeSet::from_iter(names.iter().map(|it| plain(it)));
    for entry in Archive::new(archive).entries().map_err(Error::Damaged)? {
        let path = plain(&entry.map_err(Error::Damaged)?.path().map_err(Error::Damaged)?);
        for held in path.ancestors() {
            wanted.remove(held);
        }
        if wanted.is_empty() {
            break;
        }
    }
    Ok((0..names.len()).filter(|&it| wanted.contains(&plain(names[it]))).collect())
}

/// The path of each file and folder in the archive. It skips their bytes.
pub fn paths(archive: impl Read + Seek) -> Result<Vec<String>, Error> {
    let mut archive = Archive::new(archive);
    let path = |entry: io::Result<tar::Entry<_>>| Ok(plain(&entry?.path()?).display().to_string());
    archive.entries_with_seek().and_then(|all| all.map(path).collect()).map_err(Error::Damaged)
}

/// The size of each file and folder in the archive.
pub fn sizes(archive: impl Read) -> Result<Vec<u64>, Error> {
    let mut archive = Archive::new(archive);
    let entries = archive.entries().map_err(Error::Damaged)?;
    entries.map(|entry| Ok(entry.map_err(Error::Damaged)?.size())).collect()
}

fn plain(path: &Path) -> PathBuf {
    path.iter().filter(|part| *part != ".").collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    File,
    Folder,
}

/// Writes what is at `name` in an archive that [`pack`] made: a file's bytes, or a folder's own archive.
pub fn cut(
    archive: impl Read + Seek,
    name: &Path,
    mut sink: impl Write,
) -> Result<Option<Part>, Error> {
    let mut archive = Archive::new(archive);
    let mut entries = archive.entries_with_seek().map_err(Error::Damaged)?;
    let mut top = loop {
        let Some(entry) = entries.next().transpose().map_err(Error::Damaged)? else {
            return Ok(None);
        };
        if entry.path().map_err(Error::Damaged)? == name {
            break entry;
        }
    };
    if top.header().entry_type() == EntryType::Regular {
        if io::copy(&mut top, &mut sink).map_err(at(name))? != top.size() {
            return Err(Error::WrongSize(name.to_owned()));
        }
        return sink.flush().map(|()| Some(Part::File)).map_err(at(name));
    }
    let mut builder = Builder::new(sink);
    for entry in entries {
        let mut entry = entry.map_err(Error::Damaged)?;
        let path = entry.path().map_err(Error::Damaged)?.into_owned();
        let Ok(inner) = path.strip_prefix(name) else { break };
        let mode = entry.header().mode().map_err(Error::Damaged)?;
        let header = header(entry.header().entry_type(), mode, entry.size());
        append(&mut builder, header, inner, &mut entry).map_err(at(&path))?;
    }
    builder.into_inner().and_then(|mut sink| sink.flush()).map_err(at(name))?;
    Ok(Some(Part::Folder))
}

/// Creates `folder`, which must not exist, and fills it from the archive.
///
/// Whatever the archive says, nothing is written elsewhere: the folder starts empty, and links are
/// refused, so no name can lead out of it.
pub fn unpack(archive: impl Read, folder: &Path) -> Result<(), Error> {
    fs::create_dir(folder).map_err(at(folder))?;
    for entry in Archive::new(archive).entries().map_err(Error::Damaged)? {
        let mut entry = entry.map_err(Error::Damaged)?;
        let name = entry.path().map_err(Error::Damaged)?.into_owned();
        if !name.components().all(|part| matches!(part, Component::Normal(_) | Component::CurDir)) {
            return Err(Error::Escapes(name));
        }
        let path = folder.join(&name);
        match entry.header().entry_type() {
            EntryType::Directory => fs::create_dir_all(&path).map_err(at(&path))?,
            EntryType::Regular => {
                refuse_holes(&mut entry, &name)?;
                let mut file = File::create_new(&path).map_err(at(&path))?;
                if io::copy(&mut entry, &mut file).map_err(at(&path))? != entry.size() {
                    return Err(Error::WrongSize(name));
                }
            }
            _ => return Err(Error::Special(name)),
        }
    }
    Ok(())
}
