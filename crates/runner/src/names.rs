//! The paths that a task is given. Programs write them into their output, so they depend on nothing but
//! the kind and the task. journal/decisions/the-outputs-name.md tells why they have this form.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

use corvid_protocol::fleet::Kind;
use corvid_protocol::io::Job;
use corvid_protocol::placeholders::expand;

use crate::protocol::{CHECKPOINT, InputFile, InputForm, OutputForm};

/// Above those that programs choose for themselves, and below the usual limit.
pub const DESCRIPTOR: i32 = 997;
/// The run's folder, which holds the folders below. `/proc/self` would lead nowhere once the first thread has ended.
pub const ANCHOR: &str = "/proc/thread-self/fd/997";
/// Where that leads, on a node with namespaces. Every `/proc` has this folder, and no task has a use for it.
pub const FIXED: &str = "/proc/fs";
pub const WORK: &str = "work";
/// A link to the folder that the bundle lies in.
pub const BUNDLE: &str = "bundle";
/// The inputs under their own names.
pub const DATA: &str = "data";
/// The output, and nothing else.
pub const MADE: &str = "made";

const OUTPUT: &str = "{output}";
const OUTPUT_STEM: &str = "output";
const PART_BYTES: usize = 255;
/// Leaves room for the position in an entry of the listing.
const TAIL_BYTES: usize = 200;

/// What a command says of its output.
pub struct Output {
    pub form: OutputForm,
    /// What it puts straight after `{output}`, such as an extension.
    ending: String,
}

impl Output {
    /// A script can name several, as when it renames a draft. The bare one counts, or else the last.
    pub fn of(kind: &Kind) -> Self {
        let is_in_name = |it: char| it.is_alphanumeric() || "._-".contains(it);
        let mut mentions = Vec::new();
        for word in kind.command.iter().flatten() {
            for rest in expand(word, OUTPUT, "\0").split('\0').skip(1) {
                let after = rest.trim_start_matches(is_in_name);
                mentions
                    .push((rest[..rest.len() - after.len()].to_owned(), after.starts_with('/')));
            }
        }
        let named = mentions.iter().find(|it| it.0.is_empty()).or(mentions.last());
        let ending = named.map(|it| it.0.clone()).unwrap_or_default();
        let form = match named {
            None if kind.command.is_some() => OutputForm::Stdout,
            _ if mentions.contains(&(ending.clone(), true)) => OutputForm::Folder,
            _ => OutputForm::Path,
        };
        Self { form, ending }
    }

    pub fn name(&self) -> String {
        format!("{OUTPUT_STEM}{}", self.ending)
    }
}

/// Programs cut a path at a dot to name other files, so none but an extension has one.
pub fn fill(template: &[String], inputs: &[InputFile], args: &[String]) -> Vec<String> {
    let output = format!("{ANCHOR}/{MADE}/{OUTPUT_STEM}");
    let checkpoint = format!("{ANCHOR}/{WORK}/{CHECKPOINT}");
    let paths = inputs.iter().flat_map(|it| &it.path).map(|path| format!("{ANCHOR}/{DATA}/{path}"));
    let mut command = Vec::new();
    for word in template {
        match word.as_str() {
            "{inputs}" => command.extend(paths.clone()),
            "{args}" => command.extend_from_slice(args),
            _ => command.push(expand(&expand(word, OUTPUT, &output), "{checkpoint}", &checkpoint)),
        }
    }
    command
}

/// The path by which a task knows the bundle in this folder. It must not end in a link, which `find` and
/// its like would not follow.
pub fn of_bundle(folder: &Path) -> PathBuf {
    Path::new(ANCHOR).join(BUNDLE).join(folder.file_name().unwrap_or_default())
}

/// Each input is one entry of the listing, where its position keeps names apart and in order.
pub fn input_files(job: &Job, kind: &Kind) -> Vec<InputFile> {
    let digits = job.inputs.len().saturating_sub(1).to_string().len();
    let mut trees = kind.mentions("{inputs}").then(Trees::default);
    let (mut firsts, mut taken) = (HashMap::new(), HashSet::new());
    let files = job.inputs.iter().enumerate().map(|(position, (dataset, extent))| {
        // The synthetic program needs a tree's bytes as they were hashed.
        let inner = job.files.get(&position).filter(|_| kind.command.is_some());
        let form = match inner {
            Some(path) => {
                let first = *firsts.entry(extent.blob.hash).or_insert(position);
                let name = PathBuf::from_iter(Path::new(path).iter().filter(|it| *it != "."));
                let comes_with = (taken.insert((first, name)) && first < position).then_some(first);
                InputForm::FileOf { dataset: dataset.clone(), path: path.clone(), comes_with }
            }
            None if extent.blob.tree && kind.command.is_some() => InputForm::Folder,
            None => InputForm::File,
        };
        let within = |name: &str| inner.map_or(name.to_owned(), |path| format!("{name}/{path}"));
        let path = trees.as_mut().map(|it| it.place(&within(dataset), job, position));
        let tail = tail(&within(dataset), TAIL_BYTES)
            .replace(|c: char| !c.is_alphanumeric() && !"-.".contains(c), "_");
        InputFile {
            name: format!("{position:0digits$}-{tail}"),
            path,
            size: extent.blob.size,
            form,
            kept: None,
        }
    });
    files.collect()
}

fn tail(name: &str, most_bytes: usize) -> &str {
    &name[name.ceil_char_boundary(name.len().saturating_sub(most_bytes))..]
}

/// Numbered folders of inputs. Each has, by its path, the position of every input in it, and `None` for
/// every folder on the way to one.
#[derive(Default)]
struct Trees(Vec<HashMap<String, Option<usize>>>);

impl Trees {
    /// Gives the input its own name in the first tree where that is free. It is not if another version
    /// has it, or if it lies inside another input or around one.
    fn place(&mut self, name: &str, job: &Job, position: usize) -> String {
        let parts = name.split('/').map(|part| match part {
            "" | "." | ".." => "_".to_owned(),
            _ => tail(part, PART_BYTES).replace('\0', "_"),
        });
        let path = Vec::from_iter(parts).join("/");
        let folders = || path.match_indices('/').map(|(at, _)| &path[..at]);
        let content = |position: usize| (job.inputs[position].1.blob, job.files.get(&position));
        let fits = |tree: &HashMap<String, Option<usize>>| match tree.get(&path) {
            Some(other) => other.map(content) == Some(content(position)),
            None => folders().all(|it| tree.get(it).is_none_or(Option::is_none)),
        };
        let number = self.0.iter().position(fits).unwrap_or(self.0.len());
        self.0.resize_with(self.0.len().max(number + 1), HashMap::new);
        self.0[number].extend(folders().map(|it| (it.to_owned(), None)));
        self.0[number].insert(path.clone(), Some(position));
        format!("{number}/{path}")
    }
}
