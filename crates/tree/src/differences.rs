//! Where the outputs of two runs differ.

use std::cmp::Ordering;
use std::io::{self, BufRead, BufReader, Read};
use std::path::PathBuf;

use tar::{Archive, Entries, Entry};

/// One cause can change every file of a folder.
const MOST: usize = 20;

/// Compares two files, or two archives that [`pack`](crate::pack) made, in one pass and in flat memory.
pub fn differences(
    first: impl Read,
    second: impl Read,
    are_folders: bool,
) -> io::Result<Vec<String>> {
    if !are_folders {
        let offset = first_difference(first, second)?;
        return Ok(Vec::from_iter(offset.map(|at| format!("the output differs at byte {at}"))));
    }
    let mut archives = (Archive::new(BufReader::new(first)), Archive::new(BufReader::new(second)));
    let (mut first, mut second) = (archives.0.entries()?, archives.1.entries()?);
    let (mut one, mut other, mut found) = (next(&mut first)?, next(&mut second)?, Vec::new());
    while found.len() < MOST {
        let order = match (&one, &other) {
            (Some(one), Some(other)) => one.0.cmp(&other.0),
            _ => other.is_some().cmp(&one.is_some()),
        };
        let (name, how) = match (one.take_if(|_| order.is_le()), other.take_if(|_| order.is_ge())) {
            (Some((name, one)), Some((_, other))) => (name, compare(one, other)?),
            (Some((name, _)), None) => (name, Some("is only in the first".into())),
            (None, Some((name, _))) => (name, Some("is only in the second".into())),
            (None, None) => break,
        };
        found.extend(how.map(|how| format!("{} {how}", name.display())));
        if order != Ordering::Greater {
            one = next(&mut first)?;
        }
        if order != Ordering::Less {
            other = next(&mut second)?;
        }
    }
    Ok(found)
}

fn next<'a, R: Read>(entries: &mut Entries<'a, R>) -> io::Result<Option<(PathBuf, Entry<'a, R>)>> {
    entries.next().transpose()?.map(|it| Ok((crate::plain(&it.path()?), it))).transpose()
}

fn compare(one: Entry<impl Read>, other: Entry<impl Read>) -> io::Result<Option<String>> {
    if one.header().entry_type() != other.header().entry_type() {
        return Ok(Some("is a folder in only one".into()));
    }
    Ok(first_difference(one, other)?.map(|at| format!("differs at byte {at}")))
}

/// Counted from 0.
fn first_difference(one: impl Read, other: impl Read) -> io::Result<Option<u64>> {
    let (mut one, mut other, mut offset) = (BufReader::new(one), BufReader::new(other), 0);
    loop {
        let (this, that) = (one.fill_buf()?, other.fill_buf()?);
        let alike = this.iter().zip(that).take_while(|(this, that)| this == that).count();
        if alike == 0 {
            return Ok((!this.is_empty() || !that.is_empty()).then_some(offset));
        }
        offset += alike as u64;
        one.consume(alike);
        other.consume(alike);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Names that end in `/` are folders.
    fn archive(entries: &[(&str, &str)]) -> Vec<u8> {
        let folder = tempfile::tempdir().unwrap();
        for (name, text) in entries {
            match name.ends_with('/') {
                true => std::fs::create_dir(folder.path().join(name)).unwrap(),
                false => std::fs::write(folder.path().join(name), text).unwrap(),
            }
        }
        let mut bytes = Vec::new();
        crate::pack(folder.path(), &mut bytes).unwrap();
        bytes
    }

    #[test]
    fn folders_are_compared_file_by_file() {
        let first = [("a/", ""), ("a/b", "12"), ("a.txt", "same"), ("c", "1"), ("d", "123")];
        let second = [("a/", ""), ("a.txt", "same"), ("c/", ""), ("d", "12"), ("e", "")];
        let [first, second] = [first, second].map(|it| archive(&it));
        let expected = [
            "a/b is only in the first",
            "c is a folder in only one",
            "d differs at byte 2",
            "e is only in the second",
        ];
        assert_eq!(differences(&first[..], &second[..], true).unwrap(), expected);
        assert!(differences(&first[..], &first[..], true).unwrap().is_empty());
    }

    #[test]
    fn a_difference_is_found_beyond_the_first_buffer() {
        let (first, mut second) = (vec![7; 100_000], vec![7; 100_000]);
        assert!(differences(&first[..], &second[..], false).unwrap().is_empty());
        second[99_000] = 6;
        let found = differences(&first[..], &second[..], false).unwrap();
        assert_eq!(found, ["the output differs at byte 99000"]);
    }
}
