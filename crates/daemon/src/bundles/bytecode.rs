//! Compiles the Python modules of a bundle's copy, which every run would otherwise do again.
//!
//! A bundle holds only bytecode that Python checks against the hash of its source (PEP 552). The usual
//! kind is checked against a time and a size, and all files of a bundle have one time.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use corvid_core::fleet::Kind;
use corvid_formats::BUNDLE;

use super::entries;

const CACHE: &str = "__pycache__";
/// The second word of the header.
const CHECKED_HASH: [u8; 4] = [3, 0, 0, 0];

fn files(folder: &Path, extension: &str) -> io::Result<Vec<PathBuf>> {
    let files = entries(folder)?.into_iter().filter(|(_, entry)| entry.is_file());
    Ok(files.map(|it| it.0).filter(|it| it.extension().is_some_and(|it| it == extension)).collect())
}

/// Each cached file, with its module's source.
fn caches(folder: &Path) -> io::Result<impl Iterator<Item = (PathBuf, PathBuf)>> {
    Ok(files(folder, "pyc")?.into_iter().filter_map(|file| {
        let cache = file.parent().filter(|it| it.ends_with(CACHE))?;
        let source = cache.with_file_name(file.file_prefix()?).with_added_extension("py");
        Some((file, source))
    }))
}

pub fn has_modules(folder: &Path) -> bool {
    files(folder, "py").is_ok_and(|it| !it.is_empty())
}

/// Removes what pip or a run by hand has left.
pub fn remove_unchecked(folder: &Path) -> io::Result<()> {
    remove_caches(folder, |file| Ok(!is_checked(file)?))
}

/// Removes the checked bytecode that `written` lacks, which leaves a bundle's folder as it was before it was compiled.
pub fn remove_added(folder: &Path, written: &Path) -> io::Result<()> {
    remove_caches(folder, |file| {
        let name = file.strip_prefix(folder).expect("it was found there");
        Ok(is_checked(file)? && !written.join(name).exists())
    })
}

fn is_checked(file: &Path) -> io::Result<bool> {
    let mut header = Vec::new();
    File::open(file)?.take(8).read_to_end(&mut header)?;
    Ok(header.get(4..) == Some(&CHECKED_HASH))
}

fn remove_caches(folder: &Path, goes: impl Fn(&Path) -> io::Result<bool>) -> io::Result<()> {
    for (file, _) in caches(folder)? {
        if goes(&file)? {
            fs::remove_file(&file)?;
            // It stays if anything else is in it.
            _ = fs::remove_dir(file.with_file_name(""));
        }
    }
    Ok(())
}

/// Takes over the bytecode of unchanged modules. Compiling it again need not give the same bytes.
pub fn inherit(last: &Path, folder: &Path) -> io::Result<()> {
    for (file, source) in caches(last)? {
        let [heir, new_source] = [&file, &source]
            .map(|it| folder.join(it.strip_prefix(last).expect("it was found there")));
        let texts = fs::read(&source).ok().zip(fs::read(new_source).ok());
        if texts.is_some_and(|(old, new)| old == new) && !heir.exists() {
            fs::create_dir_all(heir.with_file_name(""))?;
            fs::rename(file, heir)?;
        }
    }
    Ok(())
}

/// The Python that the kind starts, or else the `python3` that its scripts would find.
/// `origin` stands for the bundle.
fn interpreter(kind: &Kind, origin: &Path) -> Option<PathBuf> {
    let fill = |word: &String| word.replace(BUNDLE, &origin.to_string_lossy());
    let is_python = |word: &&String| {
        let name = word.rsplit('/').next().and_then(|it| it.strip_prefix("python"));
        name.is_some_and(|version| version.chars().all(|it| it.is_ascii_digit() || it == '.'))
    };
    let program = kind.command.iter().flatten().next().filter(is_python);
    corvid_runner::find_program(&Kind {
        command: Some(vec![program.map_or("python3".into(), fill)]),
        environment: kind.environment.iter().map(|(key, it)| (key.clone(), fill(it))).collect(),
        ..kind.clone()
    })
}

pub fn compile(root: &Path, kind: &Kind, origin: &Path) -> Result<(), String> {
    let python = interpreter(kind, origin).ok_or("its Python is not installed here")?;
    let ran = Command::new(&python)
        // It imports nothing from the bundle or the user's environment, and writes only under `root`.
        .args(["-I", "-S", "-B", "-W", "ignore", "-c", include_str!("compile.py")])
        .current_dir(root)
        .stdin(Stdio::null())
        .output()
        .map_err(|cause| format!("{}: {cause}", python.display()))?;
    if ran.status.success() {
        return Ok(());
    }
    let said = String::from_utf8_lossy(&ran.stderr);
    Err(format!("{}: {}", python.display(), said.lines().last().unwrap_or("it failed")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_changed_module_inherits_no_bytecode() {
        let [last, next] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let cache = |name| format!("{CACHE}/{name}.cpython-311.pyc");
        fs::create_dir(last.path().join(CACHE)).unwrap();
        for (name, text) in [("same", "old"), ("changed", "new")] {
            fs::write(last.path().join(cache(name)), "").unwrap();
            fs::write(last.path().join(format!("{name}.py")), "old").unwrap();
            fs::write(next.path().join(format!("{name}.py")), text).unwrap();
        }
        inherit(last.path(), next.path()).unwrap();
        assert_eq!(files(next.path(), "pyc").unwrap(), [next.path().join(cache("same"))]);
    }
}
