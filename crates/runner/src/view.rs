//! What a task is shown of the machine's files. A node's readiness, its sandboxes and a trial all go by this.

use std::io;
use std::path::{Path, PathBuf};

use corvid_protocol::fleet::Kind;
use rustix::fs::{Access, AtFlags, CWD, accessat};
use rustix::thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities};

/// Each run has its own.
pub const SCRATCH_FOLDERS: [&str; 2] = ["/dev/shm", "/tmp"];

/// They mean one thing to the node and another to its task, which needs no grant for its own.
const OWN: [&str; 6] =
    ["/dev/stdin", "/dev/stdout", "/dev/stderr", "/dev/fd", "/proc/self", "/proc/thread-self"];
/// Most machines close it to ordinary users, and many patterns begin with it, as in `sed /root/d`.
const ROOTS_HOME: &str = "/root";

/// The words of the command that may be paths outside its `readable` folders. It looks at no file.
pub fn words_like_paths(kind: &Kind) -> impl Iterator<Item = PathBuf> {
    let words = kind.command.iter().flatten().skip(1).map(PathBuf::from);
    let open = || kind.readable.iter().map(PathBuf::as_path).chain(OWN.map(Path::new));
    words.filter(move |it| it.is_absolute() && !open().any(|open| it.starts_with(open)))
}

/// Whether such a word grants what it names. One that leads to `/` is a separator, and one that leads to a
/// scratch folder, or to nothing in one, means the run's own.
pub fn is_granted(word: &Path) -> bool {
    if word.starts_with(ROOTS_HOME) && ask(ROOTS_HOME.as_ref(), Access::EXEC_OK).is_err() {
        return false;
    }
    let mut scratch = SCRATCH_FOLDERS.iter().map(Path::new);
    match word.canonicalize() {
        Ok(real) => !scratch.any(|it| it.canonicalize().unwrap_or(it.into()).starts_with(&real)),
        // Something may be there, which a node with more rights would find.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => true,
        Err(_) => !scratch.any(|it| word.starts_with(it)),
    }
}

/// Fails if the modes keep a task from reading what is there, or from listing and entering it.
pub fn probe(path: &Path) -> io::Result<()> {
    let enter = if path.is_dir() { Access::EXEC_OK } else { Access::empty() };
    ask(path, Access::READ_OK | enter)
}

/// The same for a device, which a task also writes to.
pub fn probe_device(path: &Path) -> io::Result<()> {
    ask(path, Access::READ_OK | Access::WRITE_OK)
}

fn ask(path: &Path, rights: Access) -> io::Result<()> {
    // Without the flag, the kernel would give root its capabilities back.
    Ok(as_task(|| accessat(CWD, path, rights, AtFlags::EACCESS))??)
}

/// Does it without this thread's capabilities, which override the modes of files, and which no task has.
pub fn as_task<T>(work: impl FnOnce() -> T) -> io::Result<T> {
    let own = capabilities(None)?;
    if own.effective.is_empty() {
        return Ok(work());
    }
    set_capabilities(None, CapabilitySets { effective: CapabilitySet::empty(), ..own })?;
    let done = work();
    set_capabilities(None, own)?;
    Ok(done)
}
