//! Gives the audit the right answers of real programs, by running each again after the rehearsal.
//!
//! It starts from the scenario's raw data and takes no byte from a node, so it also shows a result
//! that was made from the wrong inputs.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};

use corvid_audit::evidence::Question;
use corvid_core::ids::Hash;
use corvid_core::pack::Blob;
use corvid_core::plan::Plan;
use corvid_formats::Scenario;
use corvid_kinds::synthetic::{answer, raw_item, stored_size};
use corvid_runner::{Content, Input, Outcome, Runner, Settings};
use corvid_tree::Part;
use futures_util::stream::{self, StreamExt};
use parking_lot::Mutex;
use serde::Serialize;

use crate::error::{At, Result};
use crate::programs::Programs;

/// A task's name, and the inputs that its program sees.
pub type Key = (String, Vec<Hash>);

/// A [`Question`] about an accepted task.
pub struct Asked {
    key: Key,
    given: Vec<Option<Hash>>,
}

impl From<Question<'_>> for Asked {
    fn from(Question { name, inputs, given, .. }: Question<'_>) -> Self {
        Self { key: (name.to_owned(), inputs.to_vec()), given: given.to_vec() }
    }
}

/// The crate's README gives each field's meaning.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Reruns {
    pub failed: usize,
    pub first_failure: Option<String>,
}

/// One run of a program.
struct Process<'a> {
    plan: &'a Plan,
    task: u32,
    /// By their positions among the task's.
    inputs: BTreeMap<u32, Hash>,
    /// The tasks that were asked about, which are several if it has several outputs.
    results: Vec<(u32, Key)>,
}

/// The hash of each result, or of none if an input is not at hand. Or else the program's log.
type Ended = std::result::Result<Vec<Hash>, String>;

/// Where the bytes with a hash are.
#[derive(Clone)]
enum Place {
    File(PathBuf),
    /// Raw data that is drawn from this name.
    Drawn(String),
}

struct Bench<'a> {
    scenario: &'a Scenario,
    programs: &'a Programs,
    scratch: &'a Path,
    /// By the devices that they have.
    runners: HashMap<Option<&'a String>, Runner>,
    wanted: HashSet<Hash>,
    at_hand: Mutex<HashMap<Hash, (Blob, Place)>>,
}

/// `asked` has each task after those that make its inputs. A task that was built on a wrong result
/// gets no answer, since its input cannot be had.
pub async fn answers(
    scenario: &Scenario,
    programs: &Programs,
    asked: Vec<Asked>,
    scratch: &Path,
) -> Result<(HashMap<Key, Hash>, Reruns)> {
    let waves = waves(scenario, asked);
    let wanted = waves.iter().flatten().flat_map(|it| it.inputs.values().copied()).collect();
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let slots = scenario.fleet.nodes.iter().map(|node| node.slots as usize).sum();
    let at_once = cores.min(slots).max(1);
    let mut runners = HashMap::new();
    for device in programs.fleet().kinds.values().map(|kind| kind.device.as_ref()) {
        let all = programs.fleet().nodes.iter().flat_map(|node| &node.devices);
        let devices = Vec::from_iter(all.filter(|it| Some(&it.name) == device).take(1).cloned());
        if !runners.contains_key(&device) {
            let dir = scratch.join(format!("work-{}", runners.len()));
            let settings = Settings { devices, world: None, ..Settings::new(dir) };
            runners.insert(device, Runner::new(settings.for_slots(at_once as u32))?);
        }
    }
    let bench = Bench { scenario, programs, scratch, runners, wanted, at_hand: Mutex::default() };
    tokio::task::block_in_place(|| bench.find_raw_data());

    let (mut answers, mut reruns) = (HashMap::new(), Reruns::default());
    for wave in waves {
        let runs = stream::iter(&wave).map(async |it| (it, bench.run(it).await));
        let mut runs = runs.buffer_unordered(at_once);
        while let Some((process, ended)) = runs.next().await {
            match ended.at(scratch)? {
                Ok(hashes) => {
                    answers.extend(process.results.iter().map(|it| it.1.clone()).zip(hashes));
                }
                Err(log) => {
                    reruns.failed += process.results.len();
                    let (_, (name, _)) = &process.results[0];
                    reruns.first_failure.get_or_insert_with(|| format!("{name}: {log}"));
                }
            }
        }
    }
    Ok((answers, reruns))
}

/// Each wave reads only what earlier ones make.
fn waves(scenario: &Scenario, asked: Vec<Asked>) -> Vec<Vec<Process<'_>>> {
    let (mut waves, mut depths) = (Vec::<BTreeMap<_, Process>>::new(), HashMap::new());
    for Asked { key, given } in asked {
        let Some((submission, task)) = scenario.producer(&key.0) else { continue };
        let plan = &*scenario.submissions[submission].plan;
        let shown = (0..plan.block(task).shown_inputs()).zip(given);
        let inputs = shown.filter_map(|(position, hash)| Some((position, hash?)));
        let inputs = BTreeMap::from_iter(inputs.filter(|it| it.1 != Blob::empty_result().hash));
        let makers = inputs.keys().filter_map(|&at| depths.get(&plan.input(task, at)));
        let depth = makers.max().map_or(0, |depth| depth + 1);
        depths.insert(key.0.clone(), depth);
        waves.resize_with(waves.len().max(depth + 1), BTreeMap::new);
        let first = plan.outputs_with(task).first().copied().unwrap_or(task);
        let process = waves[depth].entry((submission, first, inputs.clone()));
        process
            .or_insert(Process { plan, task, inputs, results: vec![] })
            .results
            .push((task, key));
    }
    waves.into_iter().map(|wave| wave.into_values().collect()).collect()
}

impl Bench<'_> {
    /// A file that has changed since it was put has another hash now, and so is not used.
    fn find_raw_data(&self) {
        let Scenario { fleet, production, data_scale, .. } = self.scenario;
        let mut read = HashSet::new();
        for item in fleet.ids().flat_map(|node| production.items(node)) {
            match production.file(&item.name) {
                Some(path) if read.insert(path) => {
                    _ = describe(path, false).map(|blob| self.note(blob, Place::File(path.into())));
                }
                Some(_) => {}
                None => {
                    let bytes = raw_item(&item.name, stored_size(item.size, *data_scale));
                    self.note(blob_of(&bytes), Place::Drawn(item.name));
                }
            }
        }
    }

    fn note(&self, blob: Blob, place: Place) {
        if self.wanted.contains(&blob.hash) {
            self.at_hand.lock().insert(blob.hash, (blob, place));
        }
    }

    async fn run(&self, process: &Process<'_>) -> io::Result<Ended> {
        let &Process { plan, task, .. } = process;
        let Scenario { fleet, bias, data_scale, .. } = self.scenario;
        if fleet.kinds[&plan.block(task).kind].command.is_none() {
            let draw = |(task, (name, inputs)): &(u32, Key)| {
                let size = bias.output_bytes(plan.block(*task).output_bytes);
                let bytes = answer(name, inputs, stored_size(size, *data_scale));
                self.keep(blob_of(&bytes), Content::Bytes(bytes))
            };
            return process.results.iter().map(draw).collect::<io::Result<_>>().map(Ok);
        }
        let (mut blobs, mut inputs) = (BTreeMap::new(), Vec::new());
        for (&position, hash) in &process.inputs {
            let Some((blob, place)) = self.at_hand.lock().get(hash).cloned() else {
                return Ok(Ok(Vec::new()));
            };
            blobs.insert(position, blob);
            inputs.push(match place {
                Place::File(path) => Input::Reader(Box::new(Unopened(path, None))),
                Place::Drawn(name) => Input::Bytes(raw_item(&name, blob.size)),
            });
        }
        let job = corvid_runner::trial_job(plan, task, self.programs.fleet(), &blobs);
        let program = self.programs.installed(&job.kind);
        let runner = &self.runners[&program.kind.device.as_ref()];
        let made = match runner.run(&job, program, inputs, std::future::pending()).await {
            Outcome::Finished(made) => made,
            Outcome::Failed(log) => return Ok(Err(log)),
            Outcome::Aborted(error) => return Ok(Err(error.to_string())),
            Outcome::Stopped => unreachable!("nothing stops it"),
        };
        if plan.block(task).output().is_none() {
            return Ok(Ok(vec![self.keep(made.blob, made.content)?]));
        }
        let (folder, mut hashes) = (self.spool(made.content)?, Vec::new());
        for output in process.results.iter().filter_map(|(task, _)| plan.block(*task).output()) {
            let (file, path) = tempfile::NamedTempFile::new_in(self.scratch)?.into_parts();
            let archive = BufReader::new(File::open(&folder)?);
            let Ok(Some(part)) = corvid_tree::cut(archive, Path::new(&output.file), file) else {
                return Ok(Err(format!("it wrote no {{output}}/{}", output.file)));
            };
            hashes.push(self.keep(describe(&path, part == Part::Folder)?, Content::File(path))?);
        }
        Ok(Ok(hashes))
    }

    /// Keeps a result if another task reads it.
    fn keep(&self, blob: Blob, content: Content) -> io::Result<Hash> {
        if self.wanted.contains(&blob.hash) {
            let path = self.scratch.join(blob.hash.to_string());
            self.spool(content)?.persist(&path)?;
            self.note(blob, Place::File(path));
        }
        Ok(blob.hash)
    }

    fn spool(&self, content: Content) -> io::Result<tempfile::TempPath> {
        match content {
            Content::File(path) => Ok(path),
            Content::Bytes(bytes) => {
                let path = tempfile::NamedTempFile::new_in(self.scratch)?.into_temp_path();
                fs::write(&path, bytes).map(|()| path)
            }
        }
    }
}

/// Opened at its first read, since a gather can have more inputs than a process may have files.
struct Unopened(PathBuf, Option<File>);

impl io::Read for Unopened {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match &mut self.1 {
            Some(file) => file.read(buffer),
            none => none.insert(File::open(&self.0)?).read(buffer),
        }
    }
}

fn blob_of(bytes: &[u8]) -> Blob {
    Blob { hash: Hash::of(bytes), size: bytes.len() as u64, tree: false }
}

fn describe(path: &Path, tree: bool) -> io::Result<Blob> {
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(File::open(path)?)?;
    Ok(Blob { hash: hasher.finalize().into(), size: hasher.count(), tree })
}
