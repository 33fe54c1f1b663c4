//! Makes files of the bytes that the node sends.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use super::Fault;
use super::folder::blame;
use crate::protocol::{InputFile, InputForm, Kept};
use crate::shelf::{Sum, sum_of};

const WRITE_BYTES: u64 = 256 << 10;
pub const RUNNER_FOLDER: &str = "../../..";

/// Puts each input in the folder, or on the shelf with a link to it. With `sums`, it gives the sum of each
/// that has a name there, by its position. One on the shelf always gets its sum.
pub fn unpack(
    inputs: &mut [InputFile],
    bytes: &mut impl Read,
    folder: &Path,
    sums: bool,
) -> Result<Vec<(usize, u32)>, Fault> {
    let (mut followers, mut summed) = (HashMap::<usize, Vec<usize>>::new(), Vec::new());
    for (position, input) in inputs.iter().enumerate() {
        input.comes_with().inspect(|&first| followers.entry(first).or_default().push(position));
    }
    for position in 0..inputs.len() {
        let (input, name) = (&inputs[position], folder.join(inputs[position].place()));
        let size = if input.is_sent() { input.size } else { 0 };
        let mut bytes =
            Summing(bytes.by_ref().take(size), (sums || input.kept.is_some()).then(Sum::default));
        if input.path.is_some() {
            fs::create_dir_all(name.parent().unwrap_or(folder))?;
        }
        let is_given_twice = input.path.is_some() && name.symlink_metadata().is_ok();
        let kept = input.kept.as_ref().map(path_of);
        kept.iter().filter(|_| !is_given_twice).try_for_each(|it| symlink(it, &name))?;
        let path = kept.unwrap_or(name);
        match &input.form {
            _ if !input.is_sent() || is_given_twice && input.kept.is_none() => {}
            InputForm::File => write_file(&mut bytes, &path)?,
            InputForm::Folder => corvid_tree::unpack(&mut bytes, &path)
                .map_err(|error| blame(&format!("input {}", input.name), error))?,
            InputForm::FileOf { .. } => {
                let others = followers.remove(&position).unwrap_or_default();
                let files = Vec::from_iter(others.into_iter().map(|it| &inputs[it]).chain([input]));
                extract(&mut bytes, &files, folder)?;
            }
        }
        io::copy(&mut bytes, &mut io::sink())?;
        let sent = bytes.1.map(|it| it.0.finalize());
        let input = &mut inputs[position];
        match (&mut input.kept, &input.form) {
            (Some(kept), _) => {
                kept.sum = kept.sum.or(sent);
                summed.extend(kept.sum.filter(|_| !is_given_twice).map(|sum| (position, sum)));
            }
            (None, _) if !sums => {}
            (None, InputForm::FileOf { .. }) => summed.push((position, sum_of(&path)?)),
            (None, _) => summed.extend(sent.map(|sum| (position, sum))),
        }
    }
    Ok(summed)
}

/// Makes plain inputs under their names, so that each folder lists them sorted. Gives all that it has made.
pub fn write_in_order(
    inputs: &[InputFile],
    bytes: &mut impl Read,
    folder: &Path,
    newest_first: bool,
) -> io::Result<Vec<PathBuf>> {
    // Paths sort by their parts. A folder has no bytes.
    let mut all = BTreeMap::new();
    for input in inputs {
        let (place, mut content) = (Path::new(input.place()), vec![0; input.size as usize]);
        bytes.read_exact(&mut content)?;
        all.entry(place).or_insert(Some(content));
        all.extend(place.ancestors().skip(1).filter(|it| *it != "").map(|it| (it, None)));
    }
    let mut all = Vec::from_iter(all);
    if newest_first {
        all.reverse();
    }
    all.sort_by_cached_key(|(place, _)| place.components().count());
    let make = |(place, content): (&Path, Option<Vec<u8>>)| {
        let path = folder.join(place);
        match content {
            Some(content) => File::create_new(&path)?.write_all(&content)?,
            None => fs::create_dir(&path)?,
        }
        Ok(path)
    };
    all.into_iter().map(make).collect()
}

pub fn path_of(kept: &Kept) -> PathBuf {
    Path::new(RUNNER_FOLDER).join(&kept.path)
}

/// Takes these files from one reading of their folder's archive.
fn extract(archive: impl Read, files: &[&InputFile], folder: &Path) -> Result<(), Fault> {
    let (datasets, names): (Vec<_>, Vec<_>) = files.iter().filter_map(|it| it.file_of()).unzip();
    let create = |at: usize| {
        let path = folder.join(files[at].place());
        fs::create_dir_all(path.parent().unwrap_or(folder)).and_then(|()| File::create_new(path))
    };
    let missing = match corvid_tree::extract_all(archive, &names, create) {
        Ok(missing) => missing,
        Err(corvid_tree::Error::Damaged(_)) => vec![0],
        Err(error) => return Err(blame(&format!("input {}", datasets[0]), error)),
    };
    missing.first().map_or(Ok(()), |&at| {
        Err(Fault::Task(format!("the input {} holds no file {:?}", datasets[at], names[at])))
    })
}

/// Linux caches a file in parts as large as its writes, and large parts are quicker to fill and to read.
fn write_file(bytes: &mut impl Read, path: &Path) -> io::Result<()> {
    let (mut file, mut part) = (File::create_new(path)?, Vec::new());
    while bytes.by_ref().take(WRITE_BYTES).read_to_end(&mut part)? > 0 {
        file.write_all(&part)?;
        part.clear();
    }
    Ok(())
}

struct Summing<R>(R, Option<Sum>);

impl<R: Read> Read for Summing<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.0.read(buffer)?;
        self.1.iter_mut().for_each(|sum| sum.0.update(&buffer[..length]));
        Ok(length)
    }
}
