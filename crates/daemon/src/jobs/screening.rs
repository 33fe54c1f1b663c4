//! Reading findings, and settling whether a job's program starts at all.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::path::Path;

use corvid_core::ids::Hash;
use corvid_core::io::Job;
use corvid_core::io::screen::{Finding, Missing, Question, Screen};
use corvid_core::pack::Extent;
use corvid_core::plan::{INTO_FOLDER, MAX_FINDING_BYTES};
use corvid_formats::finding::{drawn, is_open, priority};
use corvid_store::{Reader, Store};

use super::JobError;

pub enum Verdict {
    /// With the inputs that are left.
    Run(Box<Job>),
    Empty,
    Failed(String),
}

/// About how many bytes [`screen`] reads.
pub fn bytes_to_read(job: &Job, screen: &Screen) -> u64 {
    let findings = screen.gate.iter().map(|it| &it.0).chain(screen.rating.iter().map(|it| &it.0));
    let folders = job.files.keys().filter(|_| screen.missing.is_some()).map(|&at| job.inputs[at].1);
    findings.map(|finding| finding.extent).chain(folders).map(|extent| extent.blob.size).sum()
}

pub fn screen(store: &Store, mut job: Job) -> Result<Verdict, JobError> {
    let Screen { is_empty, gate, rating, missing, tags } = *job.screen.take().unwrap_or_default();
    job.take_off(&tags);
    if is_empty {
        return Ok(Verdict::Empty);
    }
    let is_missing = |finding: &Finding| match &finding.file {
        Some(file) if missing.is_some() => lacks(store, finding.extent, file),
        _ => Ok(false),
    };
    if let Some((finding, gate)) = gate {
        if is_missing(&finding)? {
            return Ok(Verdict::Empty);
        }
        match consult(
            store,
            &finding,
            |json| is_open(&gate, json),
            |hash| drawn::is_open(&gate, hash),
        )? {
            Ok(true) => {}
            Ok(false) => return Ok(Verdict::Empty),
            Err(cause) => return Ok(Verdict::Failed(format!("`when` cannot be settled: {cause}"))),
        }
    }
    if let Some((finding, rating)) = rating
        && !is_missing(&finding)?
        && let Err(cause) =
            consult(store, &finding, |json| priority(&rating, json), |_| rating.least)?
    {
        return Ok(Verdict::Failed(format!("`priority` cannot be settled: {cause}")));
    }
    let (mut folders, mut absent) = (BTreeMap::<_, (Vec<usize>, Vec<&Path>)>::new(), Vec::new());
    for (&place, file) in job.files.iter().filter(|_| missing.is_some()) {
        let blob = job.inputs[place].1.blob;
        folders.entry(blob.hash).or_default().extend(blob.tree.then_some((place, Path::new(file))));
    }
    for (places, files) in folders.into_values().filter(|it| !it.0.is_empty()) {
        let lacking =
            search(store, job.inputs[places[0]].1, |it| corvid_tree::lacking(it, &files))?;
        absent.extend(lacking.into_iter().map(|at| places[at]));
    }
    absent.sort_unstable();
    job.leave_out(|place, _| absent.binary_search(&place).is_ok());
    if !absent.is_empty() && (missing == Some(Missing::Empties) || job.inputs.is_empty()) {
        return Ok(Verdict::Empty);
    }
    Ok(Verdict::Run(job.into()))
}

pub fn rate(store: &Store, Question { finding, rating, .. }: &Question) -> Option<u8> {
    consult(store, finding, |json| priority(rating, json), |hash| drawn::priority(rating, hash))
        .ok()?
        .ok()
}

/// The outer error is this node's fault, and the inner one the finding's.
fn consult<T>(
    store: &Store,
    Finding { name, extent, file, is_synthetic }: &Finding,
    understand: impl Fn(&[u8]) -> Result<T, String>,
    draw: impl Fn(Hash) -> T,
) -> Result<Result<T, String>, JobError> {
    let mut json = Head::default();
    let is_there = match (file, extent.blob.tree) {
        (Some(file), true) => {
            search(store, *extent, |it| corvid_tree::extract(it, Path::new(file), &mut json))?
        }
        (None, false) => {
            io::copy(&mut store.read(*extent)?.take(MAX_FINDING_BYTES + 1), &mut json)?;
            if *is_synthetic {
                return Ok(Ok(understand(&json.0).unwrap_or_else(|_| draw(extent.blob.hash))));
            }
            true
        }
        (None, true) => {
            return Ok(Err(format!(
                "{name} is a folder; name a file in it, as {name}{INTO_FOLDER}PATH"
            )));
        }
        (Some(_), false) if *is_synthetic => return Ok(Ok(draw(extent.blob.hash))),
        (Some(_), false) => return Ok(Err(format!("{name} is not a folder"))),
    };
    let answer = match json.0.len() as u64 {
        _ if !is_there => Err("does not exist".into()),
        ..=MAX_FINDING_BYTES => understand(&json.0),
        _ => Err(format!("has more than {MAX_FINDING_BYTES} bytes")),
    };
    let path = file.as_ref().map(|file| format!("{INTO_FOLDER}{file}")).unwrap_or_default();
    Ok(answer.map_err(|cause| format!("{name}{path} {cause}")))
}

/// Whether the dataset is a folder without that file.
fn lacks(store: &Store, extent: Extent, file: &str) -> Result<bool, JobError> {
    Ok(extent.blob.tree && !search(store, extent, |it| corvid_tree::has(it, Path::new(file)))?)
}

fn search<T>(
    store: &Store,
    folder: Extent,
    find: impl FnOnce(&mut Reader) -> Result<T, corvid_tree::Error>,
) -> Result<T, JobError> {
    let mut archive = store.read(folder)?;
    let found = find(&mut archive);
    // Only a read to the end checks the hash.
    io::copy(&mut archive, &mut io::sink())?;
    Ok(found.map_err(io::Error::other)?)
}

/// Keeps just enough of what is written to it to tell that a finding is too large.
#[derive(Default)]
struct Head(Vec<u8>);

impl io::Write for Head {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let room = MAX_FINDING_BYTES as usize + 1 - self.0.len();
        self.0.extend_from_slice(&bytes[..bytes.len().min(room)]);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
