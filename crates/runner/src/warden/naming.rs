//! What a try that has ended well did with the name of its output.

use std::env;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use super::{Fault, folder};
use crate::protocol::{CHECKPOINT, OUTPUT, PLAIN_OUTPUT};

/// The first place that a process was seen to take for `{output}` after it had changed folder.
/// Not every such write shows it, so this can fail a run but never excuse a stray file.
#[derive(Default)]
pub struct Misaims(Option<PathBuf>);

impl Misaims {
    /// The thread with this folder in `/proc` is about to make or write a file at this path.
    pub fn note(&mut self, thread: &Path, path: &Path) {
        let link = thread.join("cwd");
        let Ok(folder) = link.read_link() else { return };
        let start = PathBuf::from_iter(path.iter().take_while(|&part| part != OUTPUT));
        if start != path
            && start.canonicalize().is_ok_and(|it| it == folder)
            && env::current_dir().is_ok_and(|work| !is_in_place(&folder, &work) && work != folder)
        {
            self.0.get_or_insert(folder.join(OUTPUT));
        }
    }

    pub fn find_lost(&self) -> Option<PathBuf> {
        self.0.clone().filter(|_| is_output_empty())
    }
}

/// A file that may have been meant for the output. Nothing tells it from a scratch file.
pub fn find_stray<'a>(shared: impl Iterator<Item = &'a Path>) -> Option<PathBuf> {
    let work = Path::new(".");
    shared.chain([work]).flat_map(folder::files).find(|file| {
        file.iter().any(|part| part == OUTPUT) && !is_in_place(file, work) && differs(file)
    })
}

fn is_in_place(path: &Path, work: &Path) -> bool {
    [OUTPUT, CHECKPOINT].iter().any(|name| path.starts_with(work.join(name)))
}

pub fn is_output_empty() -> bool {
    fs::read_dir(OUTPUT).is_ok_and(|mut all| all.next().is_none())
}

/// Whether the output lacks an equal copy of a file that has its name in its path.
fn differs(file: &Path) -> bool {
    hash_of(file) != hash_of(&PathBuf::from_iter(file.iter().skip_while(|&part| part != OUTPUT)))
}

/// Fails for this file, or for one in the folder that `{output}` once was, if the output has none.
pub fn refuse(stray: Option<PathBuf>) -> Result<(), Fault> {
    let under_plain_name =
        || is_output_empty().then(|| folder::files(Path::new(PLAIN_OUTPUT)).next())?;
    let Some(stray) = stray.or_else(under_plain_name) else { return Ok(()) };
    let stray = stray.strip_prefix(env::current_dir()?).unwrap_or(&stray);
    Err(Fault::Task(format!(
        "the program left output at {stray:?}, and not at {{output}}; \
         that path is relative, so make it absolute before any change of folder"
    )))
}

fn hash_of(path: &Path) -> Option<blake3::Hash> {
    let file = path.is_file().then(|| File::open(path))?.ok()?;
    Some(blake3::Hasher::new().update_reader(file).ok()?.finalize())
}

/// Whether the output holds its own name, and the program has no other use for the plain one.
pub fn needs_plain_name() -> bool {
    let (mut seeker, path) = (Seeker::default(), Path::new(OUTPUT));
    // Any error comes again when the output is collected.
    match path.symlink_metadata() {
        Ok(it) if it.is_dir() => _ = corvid_tree::pack(path, &mut seeker),
        Ok(it) if it.is_file() => _ = File::open(path).map(|mut it| io::copy(&mut it, &mut seeker)),
        _ => {}
    }
    seeker.has_found && fs::symlink_metadata(PLAIN_OUTPUT).is_err()
}

/// Puts the output of a try under the plain name where any other is.
pub fn adopt_plain_output() -> io::Result<()> {
    fs::rename(PLAIN_OUTPUT, OUTPUT).or_else(folder::ignore_missing)
}

/// As much of the start of [`OUTPUT`] as no other word has, also in UTF-16. A header may cut it short.
const SIGNS: [&[u8]; 2] = [b"outputforcor", b"o\0u\0t\0p\0u\0t\0f\0o\0r\0c\0o\0r"];

#[derive(Default)]
struct Seeker {
    /// Begins with the end of the last write, since the name can span two.
    window: Vec<u8>,
    has_found: bool,
}

impl Write for Seeker {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.window.drain(..self.window.len().saturating_sub(2 * OUTPUT.len()));
        self.window.extend(bytes.iter().map(u8::to_ascii_lowercase));
        self.has_found |= SIGNS.iter().any(|it| memchr::memmem::find(&self.window, it).is_some());
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
