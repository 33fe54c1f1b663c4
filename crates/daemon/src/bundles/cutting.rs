//! Cutting folders into parts, of which as many as can be are the last version's.
//!
//! An archive is cut where its own bytes say, so an edit changes only the chunks around it.

use std::collections::HashMap;
use std::fs;
use std::io::{self, BufWriter, PipeReader, Read};
use std::ops::Range;
use std::path::{self, Path, PathBuf};
use std::thread;

use corvid_core::fleet::Kind;
use corvid_core::ids::Hash;
use corvid_core::packed;
use fastcdc::v2020::StreamCDC;

use super::{Archive, Depot, Folder, PART_BYTES, Piece, Recipe, bytecode, remove_folder};

/// A bundle that has yet to be written.
pub struct Cut {
    /// The hash of its recipe.
    pub bundle: String,
    /// The same for equal folders, whichever parts they are made of and whichever Python compiled them.
    pub content: Hash,
    pub new_parts: Vec<Vec<u8>>,
    /// Why its Python modules have no bytecode, which makes each run slower.
    pub uncompiled: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Part {
    Old(Hash),
    New(usize),
}

type Place = (Part, Range<usize>);

#[derive(Default)]
struct Cutter {
    /// The last version's chunks, by their hash and by where they start.
    chunks: HashMap<Hash, Place>,
    starts: HashMap<(Part, usize), Hash>,
    /// Compressed.
    closed: Vec<Vec<u8>>,
    open: Vec<u8>,
}

/// An edit touches its own chunk and that of its file's header. Even four of the largest are under 100 kB.
fn chunks(archive: impl Read) -> impl Iterator<Item = io::Result<Vec<u8>>> {
    StreamCDC::new(archive, 2 << 10, 8 << 10, 16 << 10).map(|chunk| Ok(chunk?.data))
}

pub(super) fn hash_of(folder: &Path) -> io::Result<Hash> {
    let mut hasher = blake3::Hasher::new();
    // The hash is several times slower on the archive's small and uneven pieces.
    let buffered = BufWriter::with_capacity(256 << 10, &mut hasher);
    corvid_tree::pack(folder, buffered).map_err(io::Error::other)?;
    Ok(hasher.finalize().into())
}

fn read_archive(folder: &Path, read: impl FnOnce(PipeReader) -> io::Result<()>) -> io::Result<()> {
    let (archive, sink) = io::pipe()?;
    thread::scope(|scope| {
        let packing = scope.spawn(|| corvid_tree::pack(folder, BufWriter::new(sink)));
        read(archive)?;
        packing.join().expect("packing does not panic").map_err(io::Error::other)
    })
}

/// Takes the folders as they all were at one moment, or fails. Like a put, it reads twice and compares times.
/// `take` gets a folder's number, and gives the hash of what it has read.
fn at_one_moment<T>(
    folders: &[PathBuf],
    take: impl FnMut(usize) -> io::Result<(Hash, T)>,
) -> io::Result<Vec<(Hash, T)>> {
    let stamps = Vec::from_iter(folders.iter().map(|it| corvid_tree::stamps(it)));
    let first = folders.iter().map(|it| hash_of(it)).collect::<io::Result<Vec<_>>>()?;
    let taken = (0..folders.len()).map(take).collect::<io::Result<Vec<_>>>()?;
    for (k, folder) in folders.iter().enumerate() {
        if first[k] != taken[k].0 || stamps[k] != corvid_tree::stamps(folder) {
            let cause = "changed while it was read; try again once it is whole";
            return Err(io::Error::other(format!("{} {cause}", folder.display())));
        }
    }
    Ok(taken)
}

/// Gives the hash of each copy, which has no bytecode that could be stale.
fn copy_modules(sources: &[PathBuf], copies: &[PathBuf]) -> io::Result<Vec<Hash>> {
    at_one_moment(sources, |k| {
        fs::create_dir_all(copies[k].with_file_name(""))?;
        read_archive(&sources[k], |mut archive| {
            corvid_tree::unpack(&mut archive, &copies[k]).map_err(io::Error::other)?;
            io::copy(&mut archive, &mut io::sink()).map(drop)
        })?;
        Ok((hash_of(&copies[k])?, ()))
    })?;
    copies.iter().map(|it| bytecode::remove_unchecked(it).and_then(|()| hash_of(it))).collect()
}

impl Cutter {
    fn learn(&mut self, depot: &Depot, pieces: &[Piece]) -> io::Result<()> {
        let mut rest = pieces.iter().cloned();
        let mut piece = rest.next();
        for chunk in chunks(Archive { depot, pieces: pieces.iter(), part: None, left: 0..0 }) {
            let chunk = chunk?;
            // A chunk runs over the end of a piece only if another release cut that.
            let Some(Piece { part, bytes }) =
                piece.as_mut().filter(|it| chunk.len() <= it.bytes.len())
            else {
                break;
            };
            let hash = Hash::of(&chunk);
            self.chunks.insert(hash, (Part::Old(*part), bytes.start..bytes.start + chunk.len()));
            self.starts.insert((Part::Old(*part), bytes.start), hash);
            bytes.start += chunk.len();
            if bytes.start == bytes.end {
                piece = rest.next();
            }
        }
        Ok(())
    }

    fn place(&mut self, chunk: &[u8], before: Option<&Place>) -> Place {
        let hash = Hash::of(chunk);
        if let Some(&(part, Range { end, .. })) = before
            && self.starts.get(&(part, end)) == Some(&hash)
        {
            return (part, end..end + chunk.len());
        }
        if let Some(known) = self.chunks.get(&hash) {
            return known.clone();
        }
        if self.open.len() + chunk.len() > PART_BYTES {
            self.close();
        }
        // New chunks are not shared among themselves: each reuse would add a line to every later recipe.
        self.open.extend_from_slice(chunk);
        (Part::New(self.closed.len()), self.open.len() - chunk.len()..self.open.len())
    }

    fn close(&mut self) {
        if !self.open.is_empty() {
            self.closed.push(packed::compress(&std::mem::take(&mut self.open)));
        }
    }

    fn take_all(&mut self, folders: &[PathBuf]) -> io::Result<Vec<(Hash, Vec<Place>)>> {
        at_one_moment(folders, |k| self.take(&folders[k]))
    }

    fn take(&mut self, folder: &Path) -> io::Result<(Hash, Vec<Place>)> {
        let (mut hasher, mut places) = (blake3::Hasher::new(), Vec::<Place>::new());
        read_archive(folder, |archive| {
            for chunk in chunks(archive) {
                let chunk = chunk?;
                hasher.update(&chunk);
                let (part, bytes) = self.place(&chunk, places.last());
                match places.last_mut() {
                    Some((last, before)) if (*last, before.end) == (part, bytes.start) => {
                        before.end = bytes.end
                    }
                    _ => places.push((part, bytes)),
                }
            }
            Ok(())
        })?;
        Ok((hasher.finalize().into(), places))
    }
}

impl Depot {
    /// Takes a kind's folders from beside `fleet_file`. If they are as in the bundle `last`, it gives that one.
    /// It compiles Python in a copy, under `scratch`. If `last` comes with `true`, other bytecode is no cause for another.
    pub fn cut(
        &self,
        fleet_file: &Path,
        (kind, folders): (&Kind, &[PathBuf]),
        last: Option<(&str, bool)>,
        scratch: &Path,
    ) -> io::Result<Cut> {
        let mut cutter = Cutter::default();
        let mut old = last.and_then(|last| self.recipe(last.0).ok()).unwrap_or_default().0;
        // What is missing or damaged here is cut anew.
        old.retain(|folder| cutter.learn(self, &folder.pieces).is_ok());
        let mut sources = Vec::from_iter(folders.iter().map(|it| fleet_file.with_file_name(it)));
        let (root, mut written, mut uncompiled) = (scratch.join("compiled"), None, None);
        if sources.iter().any(|it| bytecode::has_modules(it)) {
            let copies = Vec::from_iter(folders.iter().map(|it| root.join(it)));
            let hashes = written.insert(copy_modules(&sources, &copies)?);
            if let Some((bundle, true)) = last
                && self.was_made_of(&old, (folders, hashes), &root, scratch)?
            {
                remove_folder(&root)?;
                let (bundle, content) = (bundle.to_owned(), content_of(folders, hashes)?);
                return Ok(Cut { bundle, content, new_parts: Vec::new(), uncompiled });
            }
            for Folder { path, pieces, .. } in &old {
                let last = scratch.join("last");
                corvid_tree::unpack(self.archive(pieces), &last).map_err(io::Error::other)?;
                bytecode::remove_unchecked(&last)?;
                bytecode::inherit(&last, &root.join(path))?;
                remove_folder(&last)?;
            }
            let origin = path::absolute(fleet_file)?.with_file_name("");
            (sources, uncompiled) = (copies, bytecode::compile(&root, kind, &origin).err());
        }
        let taken = cutter.take_all(&sources)?;
        remove_folder(&root)?;
        let written = written.unwrap_or_else(|| taken.iter().map(|it| it.0).collect());
        cutter.close();
        let hashes = Vec::from_iter(cutter.closed.iter().map(|part| Hash::of(part)));
        let piece = |(part, bytes)| match part {
            Part::Old(part) => Piece { part, bytes },
            Part::New(number) => Piece { part: hashes[number], bytes },
        };
        let mut recipe = Recipe::default();
        for (path, (hash, places)) in folders.iter().cloned().zip(taken) {
            let same = old.iter().find(|it| it.hash == hash).map(|it| it.pieces.clone());
            let pieces = same.unwrap_or_else(|| places.into_iter().map(piece).collect());
            recipe.0.push(Folder { path, hash, pieces });
        }
        let content = content_of(folders, &written)?;
        let (recipe, mut new_parts) = (packed::pack(&recipe), cutter.closed);
        let bundle = Hash::of(&recipe).to_string();
        new_parts.push(recipe);
        Ok(Cut { bundle, content, new_parts, uncompiled })
    }

    /// Whether these are the folders in `root`, which have those hashes, with or without bytecode.
    fn was_made_of(
        &self,
        old: &[Folder],
        (folders, hashes): (&[PathBuf], &[Hash]),
        root: &Path,
        scratch: &Path,
    ) -> io::Result<bool> {
        let (last, mut is_same) = (scratch.join("last"), old.iter().map(|it| &it.path).eq(folders));
        for (Folder { path, pieces, .. }, hash) in old.iter().zip(hashes) {
            if is_same {
                corvid_tree::unpack(self.archive(pieces), &last).map_err(io::Error::other)?;
                bytecode::remove_added(&last, &root.join(path))?;
                is_same = hash_of(&last)? == *hash;
                remove_folder(&last)?;
            }
        }
        Ok(is_same)
    }
}

fn content_of(folders: &[PathBuf], hashes: &[Hash]) -> io::Result<Hash> {
    let contents = Vec::from_iter(folders.iter().zip(hashes));
    Ok(Hash::of(&postcard::to_stdvec(&contents).map_err(io::Error::other)?))
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::unix::fs::FileExt;
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_folder_that_is_being_written_is_never_taken_torn() {
        assert_never_torn([0, 0, 0]);
    }

    #[test]
    fn nor_are_several_folders_taken_at_different_moments() {
        assert_never_torn([0, 1, 2]);
    }

    /// Three files lie in the folders of these numbers.
    fn assert_never_torn(homes: [usize; 3]) {
        let dirs = Vec::from_iter((0..=homes[2]).map(|_| tempfile::tempdir().unwrap()));
        let folders = Vec::from_iter(dirs.iter().map(|it| it.path().to_owned()));
        let [early, filler, late] = [(0, "a"), (1, "b"), (2, "c")]
            .map(|(k, it)| File::create(folders[homes[k]].join(it)).unwrap());
        filler.set_len(PART_BYTES as u64 / 2).unwrap();
        // At no moment is the later file ahead of the earlier.
        let write = |count: u64| {
            [&early, &late].map(|it| it.write_all_at(&count.to_be_bytes(), 0).unwrap())
        };
        let is_torn = || {
            let mut cutter = Cutter::default();
            let taken = cutter.take_all(&folders).ok()?;
            let [early, late] = [(homes[0], "a"), (homes[2], "c")].map(|(home, name)| {
                let (_, places) = &taken[home];
                let archive = &cutter.open[places[0].1.start..];
                let mut bytes = Vec::new();
                assert!(corvid_tree::extract(archive, name.as_ref(), &mut bytes).unwrap());
                bytes
            });
            Some(late > early)
        };
        write(0);
        thread::scope(|scope| {
            let taking = scope.spawn(|| (0..20).for_each(|_| assert_ne!(is_torn(), Some(true))));
            for count in (1..).take_while(|_| !taking.is_finished()) {
                write(count);
                // Each small folder is then at rest for as long as it takes to read it.
                thread::sleep(Duration::from_millis(5 * homes[2] as u64));
            }
        });
        assert_eq!(is_torn(), Some(false));
    }
}
