//! Finds a task's inputs: in a folder, on the node, or by running the tasks that make them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use corvid_api::{Code, Error, GetQuery};
use corvid_core::pack::Blob;
use corvid_core::plan::Plan;
use corvid_tree::Part;

use super::Args;
use super::bench::{Bench, Run, Stored, holds};
use crate::exit::{Exit, OrBadInput};
use crate::planner::download;

/// A gather can lack thousands.
const MOST_NAMED: usize = 5;

/// A task whose inputs are being found.
struct Pending {
    task: u32,
    position: u32,
    paths: BTreeMap<u32, String>,
    inputs: BTreeMap<u32, Stored>,
    lacked: Vec<String>,
    /// A gather downstream can do without it.
    is_spare: bool,
}

impl Pending {
    fn new(plan: &Plan, task: u32, is_spare: bool) -> Self {
        let (inputs, lacked) = Default::default();
        Self { task, position: 0, paths: plan.files(task), inputs, lacked, is_spare }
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
    // By name, what has been looked for or made, and what cannot be had.
    let mut known = BTreeMap::<String, Option<Stored>>::new();
    let (mut runs, mut stack) = (Vec::new(), vec![Pending::new(plan, task, false)]);
    let mut blocks_not_run = BTreeSet::new();
    while let Some(mut top) = stack.pop() {
        let block = plan.block(top.task);
        if top.position == block.shown_inputs() {
            if !top.lacked.is_empty() {
                let more = top.lacked.split_off(MOST_NAMED.min(top.lacked.len())).len();
                let more = if more > 0 { format!(" and {more} more") } else { String::new() };
                bench.output.note(format!(
                    "{} runs without {}{more}.",
                    plan.name(top.task),
                    top.lacked.join(", ")
                ));
            }
            let run = bench.run(plan, top.task, top.inputs).await?;
            known.extend(results(plan, top.task, Some(&run.made), bench)?);
            runs.push(run);
            continue;
        }
        let (name, is_spare) = (plan.input(top.task, top.position), top.is_spare || block.gather);
        if !known.contains_key(&name) {
            let maker = plan.producer(&name).filter(|&it| bench.has_program(&plan.block(it).kind));
            let found = find(args, &name, is_spare || maker.is_some(), bench.new_path()).await;
            let found = found.with_context(|| format!("the input {name}"))?;
            if let Some(maker) = maker.filter(|_| found.is_none()) {
                stack.extend([top, Pending::new(plan, maker, is_spare)]);
                continue;
            }
            if maker.is_some_and(|it| blocks_not_run.insert(plan.block(it).tasks.start)) {
                bench.output.note(format!(
                    "{name} is at hand and is not made again, so a change to its task is not tried."
                ));
            }
            known.insert(name.clone(), found);
        }
        let (found, path) = (&known[&name], top.paths.get(&top.position));
        let lacked = match (found, path.filter(|_| block.is_optional())) {
            (None, _) => Some(name),
            (Some(it), Some(path)) if it.0.tree && !holds(it, path)? => {
                Some(format!("{name}//{path}"))
            }
            (Some(it), _) => top.inputs.insert(top.position, it.clone()).and(None),
        };
        if let Some(name) = lacked.as_ref().filter(|_| !block.gather) {
            if !top.is_spare {
                bench.output.note(format!(
                    "There is no {name}, so {} would be empty.",
                    plan.name(top.task)
                ));
            }
            known.extend(results(plan, top.task, None, bench)?);
            continue;
        }
        top.lacked.extend(lacked);
        top.position += 1;
        stack.push(top);
    }
    Ok(runs)
}

/// What a process gives under each of its names.
fn results(
    plan: &Plan,
    task: u32,
    made: Option<&Stored>,
    bench: &mut Bench,
) -> anyhow::Result<Vec<(String, Option<Stored>)>> {
    if plan.block(task).output().is_none() {
        return Ok(vec![(plan.name(task), made.cloned())]);
    }
    let cut = |task| {
        let Some(((_, archive), output)) = made.zip(plan.block(task).output()) else {
            return Ok((plan.name(task), None));
        };
        let (archive, path) = (BufReader::new(File::open(archive)?), bench.new_path());
        let part = corvid_tree::cut(archive, Path::new(&output.file), File::create(&path)?)?;
        Ok((plan.name(task), Some(describe(path, matches!(part, Some(Part::Folder)))?)))
    };
    plan.outputs_with(task).into_iter().map(cut).collect()
}

/// Copies it to `to`. One that `may_lack` is not waited for.
async fn find(
    args: &Args,
    name: &str,
    may_lack: bool,
    to: PathBuf,
) -> anyhow::Result<Option<Stored>> {
    if let Some(path) =
        args.inputs.as_ref().map(|folder| folder.join(name)).filter(|it| it.exists())
    {
        let mut copy = File::create(&to)?;
        match path.is_dir() {
            true => corvid_tree::pack(&path, &mut copy).or_bad_input()?,
            false => _ = io::copy(&mut File::open(&path).or_bad_input()?, &mut copy)?,
        }
        return describe(to, path.is_dir()).map(Some);
    }
    let client = match args.connection.client() {
        Err(_) if may_lack => return Ok(None),
        client => client.context("it is in no --inputs folder")?,
    };
    let (query, timeout) = (GetQuery::named(name), if may_lack { 0 } else { args.timeout });
    let reading = args.connection.attend(async {
        let download = download::open(&client, &query, timeout, None).await?;
        let content = download.content.clone();
        download::drain(download, &mut File::create(&to)?).await.map(|()| content)
    });
    match reading.await {
        Ok(content) if !content.empty => describe(to, content.tree).map(Some),
        Ok(_) if may_lack => Ok(None),
        Ok(_) => Err(Exit::BadInput.because(anyhow!("it is empty, so no program would start"))),
        Err(error)
            if may_lack && error.downcast_ref().and_then(Error::code) == Some(Code::NotHere) =>
        {
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

fn describe(path: PathBuf, tree: bool) -> anyhow::Result<Stored> {
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(File::open(&path)?)?;
    Ok((Blob { hash: hasher.finalize().into(), size: hasher.count(), tree }, path))
}
