//! Putting each finished file of a folder as its own dataset.

use std::collections::{HashMap, HashSet};
use std::fs::Metadata;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use corvid_api::{Binding, Client, Code, Lookup, NewDataset, Problem, PutOutcome, State, limits};
use corvid_core::plan::check_name;
use corvid_tree::{Stamp, stamp};

use super::Report;
use super::numbering::Numbering;
use crate::exit::OrBadInput;
use crate::planner::upload::writers::{Rest, are_finished, stamp_of};
use crate::planner::upload::{Source, upload};
use crate::planner::{self, output};

/// A larger file is streamed on its own.
const SMALL_FILE_BYTES: u64 = 256 << 10;
/// The attribute that has a numbered file's own name.
const OWN_NAME: &str = "file";

pub struct Folder {
    path: PathBuf,
    /// Its name is the prefix.
    template: NewDataset,
    numbering: Option<Numbering>,
    /// The list of numbers is no data, wherever it lies.
    list: Option<PathBuf>,
    /// The files that need no further put while they stay so.
    done: HashMap<String, Stamp>,
    /// Why the last pass could not put some files, which need not be told again.
    flaws: HashSet<String>,
}

#[derive(Clone)]
struct Found {
    /// Its path within the folder.
    inner: String,
    path: PathBuf,
    stamp: Stamp,
}

impl Folder {
    pub fn open(
        path: &Path,
        mut template: NewDataset,
        list: Option<&Path>,
    ) -> anyhow::Result<Self> {
        ensure!(path.is_dir(), "--each needs a folder, and {} is not one", path.display());
        ensure!(
            list.is_none() || !template.attributes.contains_key(OWN_NAME),
            "--number sets the attribute {OWN_NAME} itself"
        );
        template.name.truncate(template.name.trim_end_matches('/').len());
        check_name(&format!("{}/0", template.name))?;
        let open = |list| Numbering::open(list).with_context(|| format!("the list {list:?}"));
        let numbering = list.map(open).transpose()?;
        let list = list.map(Path::canonicalize).transpose()?;
        let (done, flaws) = Default::default();
        Ok(Self { path: path.to_owned(), template, numbering, list, done, flaws })
    }

    /// Puts the files that earlier passes have not, and names those that are unfinished. An entry that can be
    /// no dataset stops it before anything is stored, unless the folder `is_followed`.
    pub async fn pass(
        &mut self,
        client: &Client,
        report: &mut Report,
        is_followed: bool,
    ) -> anyhow::Result<()> {
        let (files, odd) = self.new_files().or_bad_input()?;
        let told = std::mem::take(&mut self.flaws);
        for flaw in odd {
            if !is_followed {
                return Err(flaw).or_bad_input();
            }
            self.note_flaw(&flaw, &told, report);
        }
        let mut puts = Vec::new();
        for (file, is_finished) in files.iter().zip(finished(files.clone()).await?) {
            match is_finished {
                true => puts.push((file, self.dataset(&file.inner))),
                false => report.unfinished.push(file.inner.clone()),
            }
        }
        self.numbering.as_mut().map(Numbering::sync).transpose().context("the list of numbers")?;
        // Repeats take room until their keepers answer, and new data must not wait behind them.
        let saved = saved_among(client, &puts).await;
        puts.sort_by_key(|(_, new)| saved.contains(&new.name));
        let repeats = puts.iter().filter(|(_, new)| saved.contains(&new.name));
        let repeats = Vec::from_iter(repeats.map(|(file, _)| (file.inner.clone(), file.stamp)));
        let bar = output::count_bar(puts.len() as u64);
        let (mut batched, mut batch, mut batch_bytes, count) = (vec![], vec![], 0, puts.len());
        for (position, (file, new)) in puts.into_iter().enumerate() {
            let (source, mut bytes) = (Source::File(file.path.clone(), Rest::NONE), Vec::new());
            let outcome = match file.stamp.0 {
                // It may have been taken up again while the others were put.
                _ if stamp_of(&file.path) != Some(file.stamp) => Err(anyhow::anyhow!("it changed")),
                ..=SMALL_FILE_BYTES => source.write_steady(&mut bytes).map(|_| None),
                _ => upload(client, &new, source).await.map(Some),
            };
            match outcome {
                Ok(Some(stored)) => self.note(file, PutOutcome::Stored(stored), report),
                Ok(None) => {
                    batch_bytes += bytes.len() + serde_json::to_vec(&new)?.len();
                    batch.push((new, bytes));
                    batched.push(file);
                }
                Err(error) if planner::is_outage(&error) => return Err(error),
                Err(error) => match error.downcast() {
                    Ok(corvid_api::Error::Refused(no)) => {
                        self.note(file, PutOutcome::Refused(no), report)
                    }
                    Ok(other) => return Err(other.into()),
                    Err(_) if finished(vec![file.clone()]).await? == [false] => {
                        report.unfinished.push(file.inner.clone());
                    }
                    Err(error) => self.note_flaw(&error, &told, report),
                },
            }
            let full = batch.len() == limits::ITEMS || batch_bytes > limits::BATCH_BYTES / 2;
            if full || position + 1 == count {
                let outcomes = client.put_batch(&std::mem::take(&mut batch)).await?;
                for (file, outcome) in batched.drain(..).zip(outcomes) {
                    self.note(file, outcome, report);
                }
                batch_bytes = 0;
            }
            bar.inc(1);
        }
        // Those that found no room would otherwise be uploaded again in every pass.
        self.done.extend(repeats);
        Ok(())
    }

    fn note(&mut self, file: &Found, outcome: PutOutcome, report: &mut Report) {
        let is_final = match &outcome {
            PutOutcome::Stored(_) => true,
            PutOutcome::Refused(no) => matches!(no.code, Code::NameTaken | Code::Invalid),
        };
        if is_final {
            self.done.insert(file.inner.clone(), file.stamp);
        }
        match outcome {
            PutOutcome::Stored(stored) => report.stored.push(stored),
            PutOutcome::Refused(problem) => report.refused.push(problem),
        }
    }

    fn note_flaw(&mut self, flaw: &anyhow::Error, told: &HashSet<String>, report: &mut Report) {
        let message = format!("{flaw:#}");
        if !told.contains(&message) {
            report.refused.push(Problem { code: Code::Invalid, message: message.clone() });
        }
        self.flaws.insert(message);
    }

    fn dataset(&mut self, inner: &str) -> NewDataset {
        let mut new = self.template.clone();
        let number = self.numbering.as_mut().map(|it| it.name(inner));
        new.name.extend(["/", number.as_deref().unwrap_or(inner)]);
        new.attributes.extend(number.map(|_| (OWN_NAME.into(), inner.into())));
        new
    }

    /// The path within the folder, if the entry can be a dataset.
    fn inner(&self, path: &Path, metadata: &Metadata) -> anyhow::Result<String> {
        ensure!(metadata.is_file(), "{path:?} is a link or a special file");
        let inner = path.strip_prefix(&self.path)?.to_str();
        let inner = inner.with_context(|| format!("{path:?} is not UTF-8"))?;
        match self.numbering {
            None => check_name(&format!("{}/{inner}", self.template.name))?,
            Some(_) => ensure!(!inner.contains(['\n', '\r']), "{path:?} has a line break"),
        }
        Ok(inner.to_owned())
    }

    /// In the order of their names, and what is wrong with each entry that can be no dataset.
    fn new_files(&mut self) -> anyhow::Result<(Vec<Found>, Vec<anyhow::Error>)> {
        let (mut files, mut odd, mut done) = (Vec::new(), Vec::new(), HashMap::new());
        for entry in walkdir::WalkDir::new(&self.path).min_depth(1).sort_by_file_name() {
            let found = entry
                .map_err(io::Error::from)
                .and_then(|entry| Ok((entry.path().symlink_metadata()?, entry.into_path())));
            let (metadata, path) = match found {
                // Its writer has renamed or removed it.
                Err(error) if error.kind() == ErrorKind::NotFound && self.path.is_dir() => continue,
                Err(error) if self.path.read_dir().is_ok() => {
                    odd.push(error.into());
                    continue;
                }
                other => other?,
            };
            let is_list = |list: &PathBuf| {
                list.file_name() == path.file_name()
                    && path.canonicalize().is_ok_and(|it| it == *list)
            };
            if metadata.is_dir() || self.list.as_ref().is_some_and(is_list) {
                continue;
            }
            match (self.inner(&path, &metadata), stamp(metadata)) {
                (Err(flaw), _) => odd.push(flaw),
                (Ok(inner), stamp) if self.done.get(&inner) == Some(&stamp) => {
                    done.insert(inner, stamp);
                }
                (Ok(inner), stamp) => files.push(Found { inner, path, stamp }),
            }
        }
        self.done = done;
        Ok((files, odd))
    }
}

/// The names that the node knows to be saved. If it will not tell, the puts themselves say why.
async fn saved_among(client: &Client, puts: &[(&Found, NewDataset)]) -> HashSet<String> {
    let mut saved = HashSet::new();
    for puts in puts.chunks(limits::ITEMS) {
        let names = puts.iter().map(|(_, new)| new.name.clone()).collect();
        let Ok(found) = client.lookup(&Lookup { names, stale: true }).await else { break };
        let is_saved = |it: &Binding| {
            it.datasets.iter().any(|it| it.state >= State::Saved)
                || it.elsewhere.as_ref().is_some_and(|it| it.saved.is_some() && !it.may_be_gone)
        };
        saved.extend(found.answer.into_iter().filter(is_saved).map(|it| it.name));
    }
    saved
}

async fn finished(files: Vec<Found>) -> anyhow::Result<Vec<bool>> {
    let judge = move || {
        are_finished(&Vec::from_iter(files.iter().map(|it| (&*it.path, it.stamp))), Rest::FOUND)
    };
    Ok(tokio::task::spawn_blocking(judge).await?)
}
