//! Whether a program that was found on `PATH`, or is among the system's, is whole.
//!
//! Those run on nobody's word, so that an update of the system stops nothing. But a copy can be cut. A
//! binary says how long it is. A script does not, so a node lists those that it knows to be whole.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use elf::ElfStream;
use elf::abi::{SHT_NOBITS, SHT_NULL};
use elf::endian::AnyEndian;

use super::Signed;
use crate::charter::Charter;
use crate::programs::{self, hash};
use crate::settings::Settings;

/// A binary that ends in so many zeros is taken for unfilled.
const TAIL_BYTES: u64 = 1024;

/// The hashes of files that were as the authority's, or that somebody has vouched for.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Wholes(BTreeSet<String>);

impl Wholes {
    /// A file of its own, since a release that an upgrade backs out to would refuse a new field.
    pub fn path(settings: &Settings) -> PathBuf {
        settings.keys.join("programs.whole")
    }

    pub fn stored(settings: &Settings) -> Option<Self> {
        let text = fs::read(Self::path(settings)).ok()?;
        Some(Self(String::from_utf8_lossy(&text).lines().map(str::to_owned).collect()))
    }

    /// A node that has vouches and no list comes from an earlier release, and keeps what that ran.
    pub fn load(settings: &Settings, charter: &Charter) -> Self {
        let mut all = Self::stored(settings).unwrap_or_default();
        if super::path(settings).exists() && !Self::path(settings).exists() {
            charter.fleet.kinds.keys().for_each(|name| all.learn(charter, name, true));
        }
        all
    }

    pub fn text(&self) -> String {
        self.0.iter().flat_map(|it| [it, "\n"]).collect()
    }

    /// Adds the kind's files that are as the authority's, or all if it `has_word` of them.
    pub fn learn(&mut self, charter: &Charter, name: &str, has_word: bool) {
        let kind = charter.fleet.kinds.get(name).filter(|it| programs::answers(it));
        for path in kind.iter().flat_map(|kind| Signed::of(charter, name).taken_as_found(kind)) {
            let is_sampled = |hash: &String| charter.clauses.samples.values().any(|it| it == hash);
            let is_whole =
                |hash: &String| is_sampled(hash) || has_word && !programs::is_being_written(&path);
            self.0.extend(self.unknown_hash(&path).filter(is_whole));
        }
    }

    /// The file's hash, unless it is known to be whole. One that cannot be read can only be a binary.
    pub fn unknown_hash(&self, path: &Path) -> Option<String> {
        let is_doubtful = path.is_file() && !is_whole_binary(path);
        is_doubtful.then(|| hash(path)).flatten().filter(|it| !self.0.contains(it))
    }
}

/// Whether it is an ELF file that ends just where its last part does. One with an archive appended
/// does not say how long that is.
pub(super) fn is_whole_binary(path: &Path) -> bool {
    let Ok(file) = File::open(path) else { return false };
    let Ok(binary) = ElfStream::<AnyEndian, _>::open_stream(&file) else { return false };
    let (head, sections) = (&binary.ehdr, binary.section_headers());
    let table = (head.e_shoff, u64::from(head.e_shentsize) * sections.len() as u64);
    // The first entry is reserved, and patchelf can leave nonsense there.
    let stored = sections.iter().skip(1).filter(|it| it.sh_type != SHT_NOBITS);
    let segments = binary.segments().iter().map(|it| (it.p_offset, it.p_filesz));
    let parts = stored.map(|it| (it.sh_offset, it.sh_size)).chain(segments).chain([table]);
    let end = parts.map(|(start, bytes)| start.saturating_add(bytes)).max().unwrap_or(0);
    // One byte more is asked for than patchelf adds, which is a zero.
    let (start, mut tail) = (end.saturating_sub(TAIL_BYTES), Vec::new());
    let read = (&file)
        .seek(SeekFrom::Start(start))
        .and_then(|_| (&file).take(TAIL_BYTES + 2).read_to_end(&mut tail));
    let Some((last, padding)) = tail.split_at_checked((end - start) as usize) else { return false };
    // A copy may be given its length first, and end in zeros until it is filled.
    read.is_ok()
        && matches!(padding, [] | [0])
        && sections.last().is_none_or(|it| it.sh_type != SHT_NULL)
        && last.iter().any(|&it| it != 0)
}
