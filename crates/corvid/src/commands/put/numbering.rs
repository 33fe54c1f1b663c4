//! Numbers for files whose names no plan can know ahead.
//!
//! A name is bound for good, so a file must get the same number in every run, also after older files
//! have been removed. So each is written to a list, and that is synced, before its put.

use std::collections::HashMap;
use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;

use anyhow::{Context, ensure};

/// The list has a line for each number, from 0: the path of its files without their extension. Blank lines
/// and the spaces around a line do not count, so a path that has such spaces stands between slashes.
pub struct Numbering {
    list: File,
    numbers: HashMap<String, usize>,
    unwritten: String,
}

impl Numbering {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let mut list = File::options().read(true).append(true).create(true).open(path)?;
        list.try_lock().context("another put is using it")?;
        let folder = path.canonicalize()?.parent().map(File::open).transpose()?;
        folder.as_ref().map(File::sync_all).transpose()?;
        let mut text = String::new();
        list.read_to_string(&mut text)?;
        let mut numbers = HashMap::new();
        let lines = text.trim_start_matches('\u{feff}').split(['\n', '\r']).map(str::trim);
        for (number, stem) in lines.filter(|it| !it.is_empty()).enumerate() {
            ensure!(numbers.insert(stem.to_owned(), number).is_none(), "it has {stem:?} twice");
        }
        let is_ended = text.is_empty() || text.ends_with('\n');
        Ok(Self { list, numbers, unwritten: if is_ended { "" } else { "\n" }.into() })
    }

    /// The file's number and extension. Files that differ only in that, as a frame and its label, share one.
    pub fn name(&mut self, file: &str) -> String {
        let length = Path::new(file).extension().map_or(0, |it| it.len() + 1);
        let ((stem, extension), next) = (file.split_at(file.len() - length), self.numbers.len());
        let line = if stem.trim() == stem { stem.to_owned() } else { format!("/{stem}/") };
        let number = self.numbers.entry(line).or_insert_with_key(|line| {
            self.unwritten.extend([line, "\n"]);
            next
        });
        format!("{number}{extension}")
    }

    pub fn sync(&mut self) -> std::io::Result<()> {
        let length = self.list.metadata()?.len();
        if let Err(error) = self.list.write_all(std::mem::take(&mut self.unwritten).as_bytes()) {
            // A part of a line would take a number.
            self.list.set_len(length)?;
            return Err(error);
        }
        self.list.sync_data()
    }
}
