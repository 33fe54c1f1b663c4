//! Finding a kind's program, and saying why a script cannot start.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

use super::sandbox;
use crate::protocol::{Access, OWN_EXECUTABLE};

/// The kernel reads this much of a script's first line.
const FIRST_LINE_BYTES: u64 = 256;

/// `corvid` always means the node's own executable, wherever that is installed.
pub fn find(name: &str, search_path: &str) -> Option<PathBuf> {
    if name == "corvid" {
        return Some(OWN_EXECUTABLE.into());
    }
    if name.starts_with('/') {
        return Some(name.into());
    }
    let runs = |path: &PathBuf| rustix::fs::access(path, rustix::fs::Access::EXEC_OK).is_ok();
    let mut candidates = search_path.split(':').map(|folder| Path::new(folder).join(name));
    candidates.find(|path| path.is_file() && runs(path))
}

/// What is wrong with the interpreter of a script that failed, if anything. The kernel's error names
/// only the script, and an interpreter that is cut off from its own files fails in ways of its own.
pub fn interpreter_fault(
    script: &Path,
    search_path: &str,
    access: Option<&Access>,
) -> Option<String> {
    let mut head = Vec::new();
    File::open(script).ok()?.take(FIRST_LINE_BYTES).read_to_end(&mut head).ok()?;
    let line = head.strip_prefix(b"#!")?.split(|&byte| byte == b'\n').next()?;
    let mut words = str::from_utf8(line).ok()?.split([' ', '\t']).filter(|word| !word.is_empty());
    let mut name = words.next()?;
    if name.ends_with("/env") {
        name = words.find(|word| !word.starts_with('-') && !word.contains('='))?;
    }
    let found =
        find(name, search_path).and_then(|path| Some((fs::canonicalize(&path).ok()?, path)));
    let Some((target, path)) = found else {
        return Some(format!(
            "its interpreter {name:?} is not installed, or not on the kind's PATH"
        ));
    };
    // That of a virtual environment is a link, and reads the files around both of its ends.
    let link = fs::canonicalize(path.parent()?).ok()?.join(path.file_name()?);
    let closed = [target, link].into_iter().find(|path| !sandbox::can_read(path, access))?;
    Some(format!(
        "its interpreter {closed:?} is not readable in the sandbox; add the folder that it is \
         installed in to the kind's `readable` in the fleet file"
    ))
}
