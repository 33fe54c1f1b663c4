//! Finds a task's inputs: in a folder, on the node, or by running the tasks that make them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use corvid_api::{Code, Error, GetQuery};
use corvid_core::pack::Blob;
use corvid_core::plan::{Gate, MAX_FINDING_BYTES, Plan};
use corvid_formats::finding::is_open;
use corvid_tree::Part;

use super::Args;
use super::bench::{Bench, Run, Stored, holds};
use crate::exit::{Exit, OrBadInput};
use crate::planner::download;

/// A gather can lack thousands.
const MOST_NAMED: usize = 5;

/// What is known of a name.
#[derive(Clone)]
enum Found {
    Bytes(Stored),
    /// The fleet would have an empty result too.
    Empty,
    /// It was not waited for, or rests on one that was not. So it may well exist.
    NotAtHand,
}

/// A task whose inputs are being found.
struct Pending {
    task: u32,
    position: u32,
    paths: BTreeMap<u32, String>,
    inputs: BTreeMap<u32, Stored>,
    lacked: Vec<String>,
    /// One of those may well exist.
    is_short: bool,
    /// A task downstream can do without it.
    is_spare: bool,
    /// Its `when` has yet to be judged.
    is_gated: bool,
}

impl Pending {
    fn new(plan: &Plan, task: u32, is_spare: bool) -> Self {
        let (inputs, lacked, position, is_short) = Default::default();
        let (paths, is_gated) = (plan.files(task), plan.block(task).gate().is_some());
        Self { task, position, paths, inputs, lacked, is_short, is_spare, is_gated }
    }
}

/// The runs in their order. The task's own is the last, and is missing if its result would be empty.
pub async fn run_up_to(
    args: &Args,
    plan: &Plan,
    task: u32,
    bench: &mut Bench<'_>,
) -> anyhow::Result<Vec<Run>> {
    bench.prepare(&plan.block(task).kind)?;
    let mut known = BTreeMap::<String, Found>::new();
    let mut stack = vec![Pending { is_gated: false, ..Pending::new(plan, task, false) }];
    let (mut runs, mut blocks_not_run, output) = (Vec::new(), BTreeSet::new(), bench.output);
    while let Some(mut top) = stack.pop() {
        let (block, own_name) = (plan.block(top.task), plan.name(top.task));
        if !top.is_gated && top.position == block.shown_inputs() {
            if top.inputs.is_empty() && !top.lacked.is_empty() && !top.is_short {
                output.note(format!("All inputs of {own_name} are empty, so it would be empty."));
                known.extend(results(plan, top.task, &Found::Empty, bench)?);
                continue;
            } else if !top.lacked.is_empty() {
                let more = top.lacked.split_off(MOST_NAMED.min(top.lacked.len())).len();
                let more = if more > 0 { format!(" and {more} more") } else { String::new() };
                output.note(format!("{own_name} runs without {}{more}.", top.lacked.join(", ")));
            }
            let run = bench.run(plan, top.task, top.inputs).await?;
            known.extend(results(plan, top.task, &Found::Bytes(run.made.clone()), bench)?);
            runs.push(run);
            continue;
        }
        let position = if top.is_gated { block.shown_inputs() } else { top.position };
        let name = plan.input(top.task, position);
        let is_spare = top.is_spare || block.gather || top.is_gated;
        if known.get(&name).is_none_or(|it| !is_spare && matches!(it, Found::NotAtHand)) {
            let maker = plan.producer(&name).filter(|&it| bench.has_program(&plan.block(it).kind));
            let found = find(args, &name, is_spare || maker.is_some(), bench.new_path()).await;
            let found = found.with_context(|| format!("the input {name}"))?;
            if let Some(maker) = maker.filter(|_| matches!(found, Found::NotAtHand)) {
                stack.extend([top, Pending::new(plan, maker, is_spare)]);
                continue;
            }
            if maker.is_some_and(|it| blocks_not_run.insert(plan.block(it).tasks.start)) {
                output.note(format!(
                    "{name} is at hand and is not made again, so a change to its task is not tried."
                ));
            }
            known.insert(name.clone(), found);
        }
        let path = top.paths.get(&position);
        let (name, found) = match (&known[&name], path.filter(|_| block.is_optional())) {
            (Found::Bytes(it), Some(path)) if it.0.tree && !holds(it, path)? => {
                (format!("{name}//{path}"), Found::Empty)
            }
            (found, _) => (name, found.clone()),
        };
        if let Some(gate) = block.gate().filter(|_| std::mem::take(&mut top.is_gated)) {
            match judge(gate, &found, path) {
                Ok(true) => {}
                Ok(false) => {
                    if !top.is_spare {
                        output.note(format!("The `when` of {own_name} makes it empty."));
                    }
                    known.extend(results(plan, top.task, &Found::Empty, bench)?);
                    continue;
                }
                Err(cause) => output
                    .note(format!("{own_name} is tried whatever its `when` says: {name} {cause}.")),
            }
            stack.push(top);
            continue;
        }
        match found {
            Found::Bytes(it) => _ = top.inputs.insert(position, it),
            _ if block.gather => {
                top.is_short |= matches!(found, Found::NotAtHand);
                top.lacked.push(name);
            }
            _ => {
                if !top.is_spare {
                    output.note(format!("There is no {name}, so {own_name} would be empty."));
                }
                known.extend(results(plan, top.task, &found, bench)?);
                continue;
            }
        }
        top.position += 1;
        stack.push(top);
    }
    Ok(runs)
}

/// Whether the finding, or the file at `path` in it, opens the gate.
fn judge(gate: &Gate, finding: &Found, path: Option<&String>) -> anyhow::Result<bool> {
    let mut json = Vec::new();
    match (finding, path) {
        (Found::Empty, _) => return Ok(false),
        (Found::NotAtHand, _) => bail!("is not at hand"),
        (Found::Bytes((_, file)), None) => {
            File::open(file)?.take(MAX_FINDING_BYTES + 1).read_to_end(&mut json)?;
        }
        (Found::Bytes((_, archive)), Some(path)) => {
            let archive = BufReader::new(File::open(archive)?);
            ensure!(corvid_tree::extract(archive, Path::new(path), &mut json)?, "has no {path}");
        }
    }
    ensure!(json.len() as u64 <= MAX_FINDING_BYTES, "has more than {MAX_FINDING_BYTES} bytes");
    is_open(gate, &json).map_err(|cause| anyhow!(cause))
}

/// What a process gives under each of its names.
fn results(
    plan: &Plan,
    task: u32,
    made: &Found,
    bench: &mut Bench,
) -> anyhow::Result<Vec<(String, Found)>> {
    if plan.block(task).output().is_none() {
        return Ok(vec![(plan.name(task), made.clone())]);
    }
    let cut = |task| {
        let (Found::Bytes((_, archive)), Some(output)) = (made, plan.block(task).output()) else {
            return Ok((plan.name(task), made.clone()));
        };
        let (archive, path) = (BufReader::new(File::open(archive)?), bench.new_path());
        let part = corvid_tree::cut(archive, Path::new(&output.file), File::create(&path)?)?;
        Ok((plan.name(task), describe(path, matches!(part, Some(Part::Folder)))?))
    };
    plan.outputs_with(task).into_iter().map(cut).collect()
}

/// Copies it to `to`. One that `may_lack` is not waited for.
async fn find(args: &Args, name: &str, may_lack: bool, to: PathBuf) -> anyhow::Result<Found> {
    if let Some(path) =
        args.inputs.as_ref().map(|folder| folder.join(name)).filter(|it| it.exists())
    {
        let mut copy = File::create(&to)?;
        match path.is_dir() {
            true => corvid_tree::pack(&path, &mut copy).or_bad_input()?,
            false => _ = io::copy(&mut File::open(&path).or_bad_input()?, &mut copy)?,
        }
        return describe(to, path.is_dir());
    }
    if may_lack && !args.connection.names_a_node() {
        return Ok(Found::NotAtHand);
    }
    let client = args.connection.client().context("it is in no --inputs folder")?;
    let (query, timeout) = (GetQuery::named(name), if may_lack { 0 } else { args.timeout });
    let reading = args.connection.attend(async {
        let download = download::open(&client, &query, timeout, None).await?;
        let content = download.content.clone();
        download::drain(download, &mut File::create(&to)?).await.map(|()| content)
    });
    match reading.await {
        Ok(content) if !content.empty => describe(to, content.tree),
        Ok(_) if may_lack => Ok(Found::Empty),
        Ok(_) => Err(Exit::BadInput.because(anyhow!("it is empty, so no program would start"))),
        Err(error)
            if may_lack && error.downcast_ref().and_then(Error::code) == Some(Code::NotHere) =>
        {
            Ok(Found::NotAtHand)
        }
        Err(error) => Err(error),
    }
}

fn describe(path: PathBuf, tree: bool) -> anyhow::Result<Found> {
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(File::open(&path)?)?;
    Ok(Found::Bytes((Blob { hash: hasher.finalize().into(), size: hasher.count(), tree }, path)))
}
