//! Bundles: the folders that a kind's program needs, signed, and carried over the fleet's own links.
//!
//! A bundle is kept as *parts*, each named by its hash. One part is the *recipe*, which says how the
//! others give the folders, and its hash is in the charter. So a part may come from anywhere.

mod bytecode;
mod cutting;
pub(crate) mod lookout;
mod room;
mod tending;

use std::collections::BTreeSet;
use std::fs::{self, File, Permissions};
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{self, Path, PathBuf};
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use corvid_core::fleet::{Fleet, Kind};
use corvid_core::ids::Hash;
use corvid_core::packed;
use corvid_formats::{BUNDLE, Source, bundled_folders};
use corvid_link::write_program;
use corvid_runner::{Bundle, INPUT_TIME};
use serde::{Deserialize, Serialize};

pub use self::cutting::Cut;
use self::cutting::hash_of;
pub(crate) use self::tending::Tending;

/// Beside a fleet file.
pub const FOLDER: &str = "bundles";
const PARTS: &str = "parts";
/// Where a bundle lies while it is being unpacked.
const DRAFT: &str = "draft";
/// A copy of the recipe in an unpacked bundle, without which that is not whole.
const MARK: &str = ".recipe";
/// A contact that ends within a part has carried that much in vain, at worst.
const PART_BYTES: usize = 1 << 20;
const MOST_RECIPE_BYTES: usize = 64 << 20;
/// An archive has no modes, so every file may be run and none written.
const FILE_MODE: u32 = 0o555;
const LOCKED: &str =
    "the node cannot write to its folder `bundles`; give that to the node's user with `chown -R`";
/// A disk serves them faster together.
const SYNCS_AT_ONCE: usize = 16;

#[derive(Debug, Default, Serialize, Deserialize)]
struct Recipe(Vec<Folder>);

impl Recipe {
    /// Checks what no folder's hash covers: the modes and times, and that nothing lies beside the folders.
    fn has_shape_of(&self, root: &Path) -> io::Result<bool> {
        let folders = Vec::from_iter(self.0.iter().map(|it| root.join(&it.path)));
        Ok(entries(root)?.iter().all(|(path, entry)| {
            let rights = if entry.is_dir() { 0o500 } else { FILE_MODE };
            let belongs = |it: &PathBuf| {
                path.starts_with(it) && path != it || entry.is_dir() && it.starts_with(path)
            };
            entry.permissions().mode() & rights == rights
                && (folders.iter().any(belongs) && entry.mtime() == INPUT_TIME
                    || *path == root.join(MARK))
        }))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Folder {
    path: PathBuf,
    /// That of its archive, which is the pieces end to end.
    hash: Hash,
    pieces: Vec<Piece>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Piece {
    part: Hash,
    /// Of the part when it is decompressed.
    bytes: Range<usize>,
}

/// The parts and the unpacked bundles that lie beside one fleet file.
#[derive(Clone, Debug)]
pub struct Depot(PathBuf);

impl Depot {
    pub fn beside(fleet_file: &Path) -> Self {
        let folder = fleet_file.with_file_name(FOLDER);
        Self(path::absolute(&folder).unwrap_or(folder))
    }

    /// Makes its folders before an operator copies any, since the node could not write to root's.
    pub(crate) fn prepare(&self) {
        // A node that cannot write here can still run other kinds.
        _ = fs::create_dir_all(self.0.join(PARTS));
    }

    pub fn part(&self, hash: &str) -> PathBuf {
        self.0.join(PARTS).join(hash)
    }

    /// The file that is there for as long as the bundle is unpacked.
    pub(crate) fn mark(&self, bundle: &str) -> PathBuf {
        self.0.join(bundle).join(MARK)
    }

    /// Points the kind at where its bundle is unpacked.
    pub(crate) fn resolve(&self, kind: &mut Kind, bundle: &str) {
        let folder = self.0.join(bundle);
        for word in kind.command.iter_mut().flatten().chain(kind.environment.values_mut()) {
            *word = word.replace(BUNDLE, &folder.to_string_lossy());
        }
        kind.readable.push(folder);
        // Without the sandbox, Python would write into the bundle, and so spoil every run.
        kind.environment.entry("PYTHONDONTWRITEBYTECODE".into()).or_insert("1".into());
    }

    /// One that is cut short may be being copied, so a damaged one stays until it is written anew.
    fn read(&self, hash: &str) -> io::Result<Vec<u8>> {
        let bytes = fs::read(self.part(hash))?;
        if Hash::of(&bytes).to_string() != hash {
            return Err(io::Error::other(format!("the part {hash} is damaged")));
        }
        Ok(bytes)
    }

    fn read_plain(&self, part: Hash) -> io::Result<Vec<u8>> {
        packed::decompress(&self.read(&part.to_string())?, PART_BYTES).map_err(io::Error::other)
    }

    pub fn write(&self, bytes: &[u8]) -> io::Result<()> {
        write_program(&self.part(&Hash::of(bytes).to_string()), bytes).map_err(io::Error::other)
    }

    fn recipe(&self, bundle: &str) -> io::Result<Recipe> {
        packed::unpack(&self.read(bundle)?, MOST_RECIPE_BYTES).map_err(io::Error::other)
    }

    /// The bundle's recipe and, once that is here, its other parts.
    pub fn parts_of(&self, bundle: &str) -> BTreeSet<String> {
        let pieces = self.recipe(bundle).unwrap_or_default().0.into_iter().flat_map(|it| it.pieces);
        pieces.map(|piece| piece.part.to_string()).chain([bundle.to_owned()]).collect()
    }

    fn archive<'a>(&'a self, pieces: &'a [Piece]) -> Archive<'a> {
        Archive { depot: self, pieces: pieces.iter(), part: None, left: 0..0 }
    }

    /// A folder that has never had parts may be an operator's own.
    fn remove_draft(&self) -> io::Result<()> {
        if self.0.join(PARTS).exists() { remove_folder(&self.0.join(DRAFT)) } else { Ok(()) }
    }

    pub fn unpack(&self, bundle: &str) -> io::Result<()> {
        self.remove_draft()?;
        self.unpack_by_draft(bundle).inspect_err(|_| _ = self.remove_draft())
    }

    /// All is on the disk before the folder gets its name.
    fn unpack_by_draft(&self, bundle: &str) -> io::Result<()> {
        let (draft, whole) = (self.0.join(DRAFT), self.0.join(bundle));
        for Folder { path, pieces, .. } in self.recipe(bundle)?.0 {
            let folder = draft.join(path);
            fs::create_dir_all(folder.with_file_name(""))?;
            corvid_tree::unpack(self.archive(&pieces), &folder).map_err(io::Error::other)?;
        }
        fs::write(draft.join(MARK), self.read(bundle)?)?;
        settle(&draft)?;
        self.remove_unpacked(bundle)?;
        fs::rename(draft, whole)?;
        File::open(&self.0)?.sync_all()
    }

    fn remove_unpacked(&self, bundle: &str) -> io::Result<()> {
        // A run that is under way is then given up, and does not fail for a missing file.
        fs::remove_file(self.mark(bundle)).ok();
        remove_folder(&self.0.join(bundle))
    }

    /// Why the bundle cannot be used, if it cannot. One that has changed is left to be unpacked again.
    pub(crate) fn examine(&self, bundle: &str) -> Option<&'static str> {
        let Ok(mark) = fs::read(self.mark(bundle)) else {
            return Some(if self.is_locked() { LOCKED } else { "its bundle has not all arrived" });
        };
        let is_intact = |folder: &Folder| {
            hash_of(&self.0.join(bundle).join(&folder.path)).is_ok_and(|it| it == folder.hash)
        };
        let recipe = packed::unpack::<Recipe>(&mark, MOST_RECIPE_BYTES);
        if Hash::of(&mark).to_string() == bundle
            && recipe.is_ok_and(|it| {
                it.0.iter().all(is_intact) && it.has_shape_of(&self.0.join(bundle)).unwrap_or(false)
            })
        {
            return None;
        }
        fs::remove_file(self.mark(bundle)).ok();
        Some("its bundle was changed on this disk, and is being unpacked again")
    }
}

/// Makes the kind's bundle in `scratch` from the folders beside the fleet file, as a node would get it.
/// It comes with the kinds that share it, and now lead to it. Nothing is done to a kind that has none.
pub fn try_out(
    source: &Source,
    fleet: &mut Fleet,
    kind: &str,
    scratch: &Path,
) -> io::Result<Option<(Bundle, Vec<String>)>> {
    let all = bundled_folders(source).map_err(io::Error::other)?;
    let Some((folders, kind)) = all.get(kind).zip(fleet.kinds.get(kind).cloned()) else {
        return Ok(None);
    };
    let depot = Depot::beside(&scratch.join(FOLDER));
    let cut = depot.cut(source.path(), (&kind, folders), None, scratch)?;
    cut.new_parts.iter().try_for_each(|part| depot.write(part))?;
    depot.unpack(&cut.bundle)?;
    let mut sharers = Vec::new();
    for (name, other) in &mut fleet.kinds {
        if all.get(name) == Some(folders) && compiler(other) == compiler(&kind) {
            depot.resolve(other, &cut.bundle);
            sharers.push(name.clone());
        }
    }
    Ok(Some((Bundle { folder: depot.0.join(cut.bundle), state: 0 }, sharers)))
}

/// What decides which Python compiles the kind's bundle.
pub fn compiler(kind: &Kind) -> [Option<&String>; 2] {
    [kind.command.iter().flatten().next(), kind.environment.get("PATH")]
}

fn remove_folder(folder: &Path) -> io::Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

/// The folder and all that is in it.
pub(crate) fn entries(folder: &Path) -> io::Result<Vec<(PathBuf, fs::Metadata)>> {
    let (mut all, mut next) = (vec![(folder.to_owned(), folder.metadata()?)], 0);
    while let Some((path, entry)) = all.get(next) {
        if entry.is_dir() {
            for entry in fs::read_dir(path)? {
                all.push(entry.and_then(|it| Ok((it.path(), it.metadata()?)))?);
            }
        }
        next += 1;
    }
    Ok(all)
}

fn settle(folder: &Path) -> io::Result<()> {
    let mut paths = Vec::new();
    for (path, entry) in entries(folder)? {
        let mode = if entry.is_dir() { 0o755 } else { FILE_MODE };
        fs::set_permissions(&path, Permissions::from_mode(mode))?;
        // Programs put a file's time into archives and headers.
        File::open(&path)?.set_modified(UNIX_EPOCH + Duration::from_secs(INPUT_TIME as u64))?;
        paths.push(path);
    }
    let sync = |paths: &[PathBuf]| paths.iter().try_for_each(|it| File::open(it)?.sync_all());
    thread::scope(|scope| {
        let mut syncers = Vec::new();
        for share in paths.chunks(paths.len().div_ceil(SYNCS_AT_ONCE)) {
            syncers.push(thread::Builder::new().spawn_scoped(scope, move || sync(share))?);
        }
        syncers.into_iter().try_for_each(|it| it.join().expect("a sync does not panic"))
    })
}

/// Reads pieces end to end, with one part in memory.
struct Archive<'a> {
    depot: &'a Depot,
    pieces: std::slice::Iter<'a, Piece>,
    part: Option<(Hash, Vec<u8>)>,
    left: Range<usize>,
}

impl Read for Archive<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.left.is_empty() {
            let Some(piece) = self.pieces.next() else { return Ok(0) };
            if self.part.as_ref().is_none_or(|(hash, _)| *hash != piece.part) {
                self.part = Some((piece.part, self.depot.read_plain(piece.part)?));
            }
            self.left = piece.bytes.clone();
        }
        let bytes = self.part.as_ref().and_then(|(_, bytes)| bytes.get(self.left.clone()));
        let count = bytes.ok_or(io::ErrorKind::InvalidData)?.read(buffer)?;
        self.left.start += count;
        Ok(count)
    }
}
