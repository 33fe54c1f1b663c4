//! `corvid try`

mod differences;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, Seek, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail};
use corvid_api::{Code, Content, Error, GetQuery};
use corvid_core::fleet::Fleet;
use corvid_core::ids::{JobId, PackId, PlanId, RunId, StartId, TaskId};
use corvid_core::io::Job;
use corvid_core::ledger::estimates::Estimate;
use corvid_core::pack::{Blob, Extent};
use corvid_core::plan::Plan;
use corvid_core::time::Millis;
use corvid_formats::values::{show_duration, show_size};
use corvid_formats::{Source, parse_fleet, read_plan};
use corvid_runner::{Input, Runner, Settings};
use serde::Serialize;

use crate::exit::{Exit, OrBadInput, Outcome};
use crate::interrupt::unless_interrupted;
use crate::planner::drafts::Drafts;
use crate::planner::output::{Output, printable};
use crate::planner::{self, Connection, download};

/// A zip archive tells the time to within this.
const RUNS_APART: Duration = Duration::from_secs(2);

/// Run one task of a plan's file here, in the sandbox that nodes use
///
/// Nothing is submitted, so no name is spent. The program and its bundle are taken from beside the fleet
/// file, as `init` would. It starts whatever the task's `when` says. Exits 1, with its log, if it fails.
/// It runs twice, and tells where the outputs differ, and what the sandbox refused the program.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid try sol-3.toml class/rover-7/0 --inputs samples/ -o class.json
  corvid try sol-3.toml mesh/rover-7/0 --fleet next/fleet.toml --node basin/nodes/lander-1")]
pub struct Args {
    /// The plan: TOML, JSON or CSV
    plan: PathBuf,
    /// The task's name
    task: String,
    /// The fleet file that you give to `init`
    #[arg(long, value_name = "FILE", default_value = "fleet.toml")]
    fleet: PathBuf,
    /// A folder that has inputs at their names. The others are read from the node
    #[arg(long, value_name = "FOLDER")]
    inputs: Option<PathBuf>,
    /// Where to write the output, in place of any file that is there
    #[arg(short, long, value_name = "PATH")]
    out: Option<PathBuf>,
    /// How long to wait for an input that is on other nodes. A gather does without those
    #[arg(long, default_value = "30s", value_parser = planner::duration)]
    timeout: Millis,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct Report {
    hash: String,
    size: u64,
    runtime_s: f64,
    /// Where the second run gave other bytes.
    differences: Vec<String>,
}

/// An input at its position among the task's, ready to be read.
struct Opened {
    position: u32,
    blob: Blob,
    file: File,
}

pub fn run(args: Args) -> Outcome {
    let output = Output::new(args.connection.json);
    let scratch = tempfile::Builder::new().prefix("corvid-try-").tempdir()?;
    let ended = unless_interrupted(try_task(&args, output, scratch.path()))?;
    ended.unwrap_or(Ok(Exit::Interrupted)).map_err(|error| output.failure(error))
}

async fn try_task(args: &Args, output: Output, scratch: &Path) -> Outcome {
    let source = Source::read(&args.fleet).or_bad_input()?;
    let mut fleet = parse_fleet(&source).or_bad_input()?;
    let plan = read_plan(&args.plan, &fleet).or_bad_input()?;
    let task = plan.producer(&args.task).or(plan.outputs_of(&args.task).first().copied());
    let task =
        task.with_context(|| format!("the plan has no task {:?}", args.task)).or_bad_input()?;
    let block = plan.block(task);
    if fleet.kinds[&block.kind].command.is_none() {
        return Err(Exit::BadInput.because(anyhow!("kind {} has no program to try", block.kind)));
    }
    let bundle = corvid_daemon::bundles::try_out(&source, &mut fleet, &block.kind, scratch)
        .or_bad_input()?;

    let (mut inputs, paths) = (Vec::new(), plan.files(task));
    for position in 0..block.shown_inputs() {
        let name = plan.input(task, position);
        match open(args, &name, block.gather).await.with_context(|| format!("the input {name}"))? {
            Some((blob, file))
                if let Some(path) =
                    paths.get(&position).filter(|_| block.is_optional() && blob.tree)
                    && !holds(&file, path)? =>
            {
                if !block.gather {
                    output.note(format!("{name} has no {path}, so the result would be empty."));
                    return Ok(Exit::Done);
                }
                output.note(format!("It runs without {name}//{path}."));
            }
            Some((blob, file)) => inputs.push(Opened { position, blob, file }),
            None => output.note(format!("It runs without {name}.")),
        }
    }
    let (job, began) = (job(&plan, task, &fleet, &inputs), Instant::now());
    let run = async |name: &str, inquires| {
        let mut readers = Vec::new();
        for Opened { file, .. } in &inputs {
            (&*file).rewind()?;
            readers.push(Input::Reader(Box::new(file.try_clone()?)));
        }
        let settings = Settings { inquires, ..Settings::new(scratch.join(name).join("work")) };
        let (runner, kind) = (Runner::new(settings.for_slots(1))?, &fleet.kinds[&block.kind]);
        let program = corvid_runner::Installed { kind, bundle: bundle.clone() };
        let made = match runner.run(&job, program, readers, std::future::pending()).await {
            corvid_runner::Outcome::Finished(made) => made,
            corvid_runner::Outcome::Failed(log) => {
                for line in log.lines() {
                    output.note(printable(line));
                }
                bail!("{} failed in its {name} run", args.task)
            }
            corvid_runner::Outcome::Aborted(error) => return Err(error.into()),
            corvid_runner::Outcome::Stopped => unreachable!("nothing stops it"),
        };
        made.refusals.iter().filter(|_| inquires).for_each(|it| output.note(printable(it)));
        let path = scratch.join(name).join("output");
        match made.content {
            corvid_runner::Content::Bytes(bytes) => fs::write(&path, bytes)?,
            corvid_runner::Content::File(spooled) => spooled.persist(&path)?,
        }
        Ok((made.blob, path))
    };
    let (first, runtime_s) = (run("first", false).await?, began.elapsed().as_secs_f64());
    keep(args, &plan, task, first.0, &first.1)?;
    tokio::time::sleep(RUNS_APART.saturating_sub(began.elapsed())).await;
    let differences = differences::between(&first, &run("second", true).await?)?;
    if !differences.is_empty() {
        output.note("A second run gave other bytes, for which nodes would flag the task:");
        for it in &differences {
            output.note(format!("  {}", printable(it)));
        }
    }
    let Blob { hash, size, .. } = first.0;
    output.show(&Report { hash: hash.to_string(), size, runtime_s, differences }, |text| {
        text.field(
            "runtime",
            format!("{runtime_s:.2}s; estimated {}", show_duration(block.runtime)),
        );
        text.field(
            "output",
            format!("{}; estimated {}", show_size(size), show_size(job.output_bytes)),
        );
        text.field("hash", hash);
    })
}

/// `None` for an input that a gather does without.
async fn open(args: &Args, name: &str, gathers: bool) -> anyhow::Result<Option<(Blob, File)>> {
    let mut copy = tempfile::tempfile()?;
    if let Some(path) =
        args.inputs.as_ref().map(|folder| folder.join(name)).filter(|it| it.exists())
    {
        match path.is_dir() {
            true => corvid_tree::pack(&path, &mut copy).or_bad_input()?,
            false => _ = io::copy(&mut File::open(&path).or_bad_input()?, &mut copy)?,
        }
        return describe(copy, path.is_dir()).map(Some);
    }
    let client = match args.connection.client() {
        Err(_) if gathers && args.inputs.is_some() => return Ok(None),
        client => client.context("it is in no --inputs folder")?,
    };
    let (query, timeout) = (GetQuery::named(name), if gathers { 0 } else { args.timeout });
    let reading = args.connection.attend(async {
        let download = download::open(&client, &query, timeout, None).await?;
        let content = download.content.clone();
        download::drain(download, &mut copy).await.map(|()| content)
    });
    match reading.await {
        Ok(content) if !content.empty => describe(copy, content.tree).map(Some),
        Ok(_) if gathers => Ok(None),
        Ok(_) => Err(Exit::BadInput.because(anyhow!("it is empty, so no program would start"))),
        Err(error)
            if gathers && error.downcast_ref().and_then(Error::code) == Some(Code::NotHere) =>
        {
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

fn holds(mut archive: &File, path: &str) -> anyhow::Result<bool> {
    let found = corvid_tree::cut(BufReader::new(archive), Path::new(path), io::sink())?;
    archive.rewind()?;
    Ok(found.is_some())
}

fn describe(mut file: File, tree: bool) -> anyhow::Result<(Blob, File)> {
    let mut hasher = blake3::Hasher::new();
    file.rewind()?;
    hasher.update_reader(&file)?;
    file.rewind()?;
    Ok((Blob { hash: hasher.finalize().into(), size: hasher.count(), tree }, file))
}

/// With the memory that the first node which may run the task would give it.
fn job(plan: &Plan, task: u32, fleet: &Fleet, inputs: &[Opened]) -> Job {
    let (block, start) = (plan.block(task), StartId::default());
    let (mut paths, demand) = (plan.files(task), block.demand(fleet));
    let (mut extents, mut files) = (Vec::new(), BTreeMap::new());
    for &Opened { position, blob, .. } in inputs {
        files.extend(paths.remove(&position).map(|path| (extents.len(), path)));
        let extent = Extent { pack: PackId { start, seq: 0 }, offset: 0, blob };
        extents.push((plan.input(task, position), extent));
    }
    let output_bytes = plan.outputs_with(task).iter().map(|&it| plan.block(it).output_bytes).sum();
    let mut name = plan.name(task);
    if block.output().is_some() {
        name.truncate(name.rfind('/').unwrap_or(name.len()));
    }
    Job {
        id: JobId(0),
        task: TaskId { plan: PlanId([0; 8]), index: task },
        run: RunId { start, attempt: 0 },
        name,
        kind: block.kind.clone(),
        args: plan.args(task),
        inputs: extents,
        files,
        outputs: [].into(),
        runtime: block.runtime,
        output_bytes,
        learned: Estimate { runtime: block.runtime, output_bytes },
        verify: false,
        share: demand.hosts().next().map(|host| demand.share_of(host)).unwrap_or_default(),
        ahead: false,
        after_sync: false,
        screen: None,
    }
}

/// Checks that each of several outputs is there, and writes the whole to `--out`.
fn keep(
    args: &Args,
    plan: &Plan,
    task: u32,
    Blob { hash, size, tree }: Blob,
    path: &Path,
) -> anyhow::Result<()> {
    for output in plan.outputs_with(task).into_iter().filter_map(|it| plan.block(it).output()) {
        let (archive, file) = (BufReader::new(File::open(path)?), Path::new(&output.file));
        if !tree || corvid_tree::cut(archive, file, io::sink())?.is_none() {
            bail!("the program ended well but wrote no {{output}}/{}", output.file);
        }
    }
    let Some(out) = &args.out else { return Ok(()) };
    let mut drafts = Drafts::default();
    let mut draft = drafts.begin(out)?;
    io::copy(&mut File::open(path)?, &mut draft.file)?;
    draft.file.flush()?;
    let content = Content {
        hash: hash.to_string(),
        size,
        tree,
        state: corvid_api::State::Local,
        empty: false,
        provisional: true,
        withdrawn: false,
        flagged: false,
        uncompared: false,
        revised: false,
        outdated: false,
    };
    drafts.finish(draft, &content, true)?;
    drafts.publish()
}
