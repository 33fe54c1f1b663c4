//! Gives the audit the right answers of real programs, by running each again after the rehearsal.
//!
//! It starts from the scenario's raw data and takes no byte from a node, so it also shows a result
//! that was made from the wrong inputs.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};
use std::time::Duration;

use corvid_audit::evidence::Question;
use corvid_core::ids::Hash;
use corvid_core::pack::Blob;
use corvid_core::plan::{Gate, Plan};
use corvid_formats::Scenario;
use corvid_formats::finding::{drawn, is_open};
use corvid_kinds::synthetic::{answer, raw_item, stored_size};
use corvid_runner::{Content, Input, Outcome, Runner, Settings};
use corvid_tree::Part;
use futures_util::stream::{self, StreamExt};
use parking_lot::Mutex;
use serde::Serialize;

use crate::error::{At, Result};
use crate::programs::Programs;

/// What a program that never ended gets beyond its task's runtime, in real time.
const GRACE: Duration = Duration::from_secs(10);

/// A task's name, and the inputs that its program sees.
pub type Key = (String, Vec<Hash>);

/// A [`Question`] about a task that is accepted, or whose program was begun and never ended.
pub struct Asked {
    key: Key,
    given: Vec<Option<Hash>>,
    pub is_accepted: bool,
}

impl Asked {
    pub fn name(&self) -> &str {
        &self.key.0
    }
}

impl From<Question<'_>> for Asked {
    fn from(Question { name, inputs, given, is_accepted, .. }: Question<'_>) -> Self {
        Self { key: (name.to_owned(), inputs.to_vec()), given: given.to_vec(), is_accepted }
    }
}

/// The crate's README gives each field's meaning.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Reruns {
    pub failed: usize,
    pub first_failure: Option<String>,
    pub never_ends: Option<String>,
}

/// One run of a program.
struct Process<'a> {
    plan: &'a Plan,
    task: u32,
    /// By their positions among the task's. That of its gate follows those that its program sees.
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
    tell: fn(&str),
) -> Result<(HashMap<Key, Hash>, Reruns)> {
    let (accepted, mut unended): (Vec<_>, _) = asked.into_iter().partition(|it| it.is_accepted);
    // A gather that was begun had inputs which are not all known here.
    unended.retain(|it| it.given.iter().all(Option::is_some));
    let [waves, unended] = [accepted, unended].map(|asked| waves(scenario, asked));
    let all = waves.iter().chain(&unended).flatten();
    let wanted = all.flat_map(|it| it.inputs.values().copied()).collect();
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
        let runs = stream::iter(&wave).map(async |it| (it, bench.run(it, None).await));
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
    if !unended.is_empty() {
        tell("Running the programs that were begun and never ended, to see that they can");
    }
    let runs = stream::iter(unended.iter().flatten()).map(async |it| {
        let runtime = Duration::from_millis(it.plan.block(it.task).runtime);
        (it, bench.run(it, Some(runtime + GRACE)).await)
    });
    let mut runs = runs.buffer_unordered(at_once);
    while reruns.never_ends.is_none()
        && let Some((process, ended)) = runs.next().await
    {
        let (_, (name, _)) = &process.results[0];
        reruns.never_ends = ended.at(scratch)?.err().map(|log| format!("{name}: {log}"));
    }
    Ok((answers, reruns))
}

/// Each wave reads only what earlier ones make.
fn waves(scenario: &Scenario, asked: Vec<Asked>) -> Vec<Vec<Process<'_>>> {
    let (mut waves, mut depths) = (Vec::<BTreeMap<_, Process>>::new(), HashMap::new());
    for Asked { key, given, .. } in asked {
        let Some((submission, task)) = scenario.producer(&key.0) else { continue };
        let plan = &*scenario.submissions[submission].plan;
        let shown = (0..plan.block(task).telling_inputs()).zip(given);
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

    async fn run(&self, process: &Process<'_>, patience: Option<Duration>) -> io::Result<Ended> {
        let &Process { plan, task, .. } = process;
        let Scenario { bias, data_scale, production, .. } = self.scenario;
        let is_synthetic = self.is_synthetic(plan, task);
        let mut given = BTreeMap::new();
        // A synthetic answer needs no more than the hashes.
        let needs_bytes = !is_synthetic || plan.block(task).may_be_empty();
        for (&position, hash) in process.inputs.iter().filter(|_| needs_bytes) {
            let Some(found) = self.at_hand.lock().get(hash).cloned() else {
                return Ok(match production.file(&plan.input(task, position)) {
                    Some(path) => Err(format!("{} is not the file that was put", path.display())),
                    None => Ok(Vec::new()),
                });
            };
            given.insert(position, found);
        }
        match self.settle(plan, task, &mut given) {
            Ok(true) => {}
            Ok(false) => return Ok(Ok(vec![Blob::empty_result().hash; process.results.len()])),
            Err(cause) => return Ok(Err(cause.to_string())),
        }
        if is_synthetic {
            let left = Vec::from_iter(given.values().map(|(blob, _)| blob.hash));
            let draw = |(task, (name, inputs)): &(u32, Key)| {
                let size = bias.output_bytes(plan.block(*task).output_bytes);
                let inputs = if needs_bytes { &left } else { inputs };
                let bytes = answer(name, inputs, stored_size(size, *data_scale));
                self.keep(blob_of(&bytes), Content::Bytes(bytes))
            };
            return process.results.iter().map(draw).collect::<io::Result<_>>().map(Ok);
        }
        let blobs = given.iter().map(|(&position, (blob, _))| (position, *blob)).collect();
        let inputs = Vec::from_iter(given.into_values().map(|(blob, place)| match place {
            Place::File(path) => Input::file(path),
            Place::Drawn(name) => Input::Bytes(raw_item(&name, blob.size)),
        }));
        let job = corvid_runner::trial_job(plan, task, self.programs.fleet(), &blobs);
        let program = self.programs.installed(&job.kind);
        let runner = &self.runners[&program.kind.device.as_ref()];
        let patience = patience.unwrap_or(Duration::MAX);
        let made = match runner.run(&job, program, inputs, tokio::time::sleep(patience)).await {
            Outcome::Finished(made) => made,
            Outcome::Failed(log) => return Ok(Err(log)),
            Outcome::Aborted(error) => return Ok(Err(error.to_string())),
            Outcome::Stopped => {
                return Ok(Err(format!(
                    "it still ran {GRACE:?} after its whole runtime, in real time"
                )));
            }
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

    fn is_synthetic(&self, plan: &Plan, task: u32) -> bool {
        self.scenario.fleet.kinds[&plan.block(task).kind].command.is_none()
    }

    /// Whether the task's `when` and `optional` let it run. Leaves the inputs that its program sees.
    fn settle(
        &self,
        plan: &Plan,
        task: u32,
        given: &mut BTreeMap<u32, (Blob, Place)>,
    ) -> io::Result<bool> {
        let (block, files) = (plan.block(task), plan.files(task));
        let shown = block.shown_inputs();
        // The gate comes first, since behind a closed one nothing else is looked at.
        for (position, (blob, place)) in given.clone().into_iter().rev() {
            let file = files.get(&position).map(Path::new);
            let is_lacking = match file.filter(|_| block.is_optional() && blob.tree) {
                Some(file) => {
                    !corvid_tree::has(place.open(blob)?, file).map_err(io::Error::other)?
                }
                None => false,
            };
            if is_lacking && (!block.gather || position == shown) {
                return Ok(false);
            } else if let Some(gate) = block.gate().filter(|_| position == shown) {
                let maker = self.scenario.producer(&plan.input(task, position));
                let maker = maker.map(|(at, task)| (&*self.scenario.submissions[at].plan, task));
                let (plan, maker) = maker.unwrap_or((plan, task));
                match read_gate(gate, blob, &place, file) {
                    Ok(true) => {}
                    Err(_) if self.is_synthetic(plan, maker) && drawn::is_open(gate, blob.hash) => {
                    }
                    Err(cause) if !self.is_synthetic(plan, maker) => return Err(cause),
                    _ => return Ok(false),
                }
            }
            if is_lacking || position == shown {
                given.remove(&position);
            }
        }
        Ok(!(block.is_optional() && shown > 0 && given.is_empty()))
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

impl Place {
    fn open(&self, blob: Blob) -> io::Result<Box<dyn io::Read>> {
        Ok(match self {
            Self::File(path) => Box::new(BufReader::new(File::open(path)?)),
            Self::Drawn(name) => Box::new(io::Cursor::new(raw_item(name, blob.size))),
        })
    }
}

fn read_gate(gate: &Gate, blob: Blob, place: &Place, file: Option<&Path>) -> io::Result<bool> {
    let (mut bytes, mut json) = (place.open(blob)?, Vec::new());
    match file {
        Some(file) => _ = corvid_tree::extract(bytes, file, &mut json).map_err(io::Error::other)?,
        None => _ = io::copy(&mut bytes, &mut json)?,
    }
    is_open(gate, &json).map_err(|cause| io::Error::other(format!("the input of `when` {cause}")))
}

fn blob_of(bytes: &[u8]) -> Blob {
    Blob { hash: Hash::of(bytes), size: bytes.len() as u64, tree: false }
}

fn describe(path: &Path, tree: bool) -> io::Result<Blob> {
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(File::open(path)?)?;
    Ok(Blob { hash: hasher.finalize().into(), size: hasher.count(), tree })
}
