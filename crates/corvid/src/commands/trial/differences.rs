//! Where the outputs of two runs differ.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};

use corvid_core::pack::Blob;

/// One cause can change every file of a folder.
const MOST: usize = 20;

/// Each output is in a file, beside which a folder's archive is unpacked.
pub fn between(first: &(Blob, PathBuf), second: &(Blob, PathBuf)) -> anyhow::Result<Vec<String>> {
    if first.0 == second.0 {
        return Ok(Vec::new());
    }
    if !(first.0.tree && second.0.tree) {
        let offset = first_difference(&first.1, &second.1)?.unwrap_or(0);
        return Ok(vec![format!("the output differs at byte {offset}")]);
    }
    let mut names = BTreeSet::new();
    let folders = [first, second].map(|it| it.1.with_extension("unpacked"));
    for (archive, folder) in [&first.1, &second.1].into_iter().zip(&folders) {
        corvid_tree::unpack(BufReader::new(File::open(archive)?), folder)?;
        for entry in corvid_tree::entries(folder)? {
            names.insert(entry?.name);
        }
    }
    let describe = |name: PathBuf| {
        let [one, other] = folders.each_ref().map(|it| it.join(&name));
        let how = match (one.is_file(), other.is_file()) {
            (true, true) => {
                first_difference(&one, &other)?.map(|at| format!("differs at byte {at}"))
            }
            _ if one.is_dir() && other.is_dir() => None,
            _ if !other.exists() => Some("is only in the first".into()),
            _ if !one.exists() => Some("is only in the second".into()),
            _ => Some("is a folder in only one".into()),
        };
        Ok(how.map(|how| format!("{} {how}", name.display())))
    };
    names.into_iter().map(describe).filter_map(Result::transpose).take(MOST).collect()
}

/// Counted from 0.
fn first_difference(one: &Path, other: &Path) -> io::Result<Option<u64>> {
    let bytes = |path| File::open(path).map(|it| BufReader::new(it).bytes());
    let (mut one, mut other, mut offset) = (bytes(one)?, bytes(other)?, 0);
    loop {
        match (one.next().transpose()?, other.next().transpose()?) {
            (None, None) => return Ok(None),
            (this, that) if this != that => return Ok(Some(offset)),
            _ => offset += 1,
        }
    }
}
