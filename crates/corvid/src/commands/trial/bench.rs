//! Runs tasks as a node would, and keeps their bytes in a scratch folder.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{anyhow, bail};
use corvid_core::fleet::{Device, Fleet};
use corvid_core::io::Job;
use corvid_core::pack::Blob;
use corvid_core::plan::Plan;
use corvid_formats::Source;
use corvid_runner::{Bundle, Content, Input, Installed, Outcome, Runner, Settings};

use crate::exit::{Exit, OrBadInput};
use crate::planner::output::{Output, printable};

/// A file in the scratch folder, with what it holds.
pub type Stored = (Blob, PathBuf);

/// A task's first run.
pub struct Run {
    pub job: Job,
    /// By their positions among the task's.
    inputs: BTreeMap<u32, Stored>,
    devices: Vec<Device>,
    pub made: Stored,
    pub began: Instant,
    pub took: Duration,
}

pub struct Bench<'a> {
    source: Source,
    fleet: Fleet,
    /// Of each kind that has been made ready.
    bundles: BTreeMap<String, Option<Bundle>>,
    pub output: Output,
    scratch: &'a Path,
    paths: u64,
}

impl<'a> Bench<'a> {
    pub fn new(source: Source, fleet: Fleet, output: Output, scratch: &'a Path) -> Self {
        Self { source, fleet, bundles: BTreeMap::new(), output, scratch, paths: 0 }
    }

    pub fn new_path(&mut self) -> PathBuf {
        self.paths += 1;
        self.scratch.join(self.paths.to_string())
    }

    pub fn has_program(&self, kind: &str) -> bool {
        self.fleet.kinds[kind].command.is_some()
    }

    pub fn prepare(&mut self, kind: &str) -> anyhow::Result<()> {
        if !self.has_program(kind) {
            return Err(Exit::BadInput.because(anyhow!("kind {kind} has no program to try")));
        }
        if !self.bundles.contains_key(kind) {
            let Self { source, fleet, scratch, .. } = self;
            let bundle = corvid_daemon::bundles::try_out(source, fleet, kind, scratch);
            let (bundle, sharers) = bundle.or_bad_input()?.unzip();
            for name in sharers.unwrap_or_else(|| vec![kind.to_owned()]) {
                self.bundles.insert(name, bundle.clone());
            }
        }
        Ok(())
    }

    pub async fn run(
        &mut self,
        plan: &Plan,
        task: u32,
        inputs: BTreeMap<u32, Stored>,
    ) -> anyhow::Result<Run> {
        let blobs = inputs.iter().map(|(&position, it)| (position, it.0)).collect();
        let job = corvid_runner::trial_job(plan, task, &self.fleet, &blobs);
        self.prepare(&job.kind)?;
        let host = plan.block(task).demand(&self.fleet).hosts().next();
        let devices = host.map(|it| self.fleet.node(it).devices.clone()).unwrap_or_default();
        let paths = self.fleet.kinds[&job.kind].device_paths(&devices);
        if let Some(path) = paths.iter().find(|it| !it.exists()) {
            self.output.note(format!(
                "{} runs without {}, which nodes have.",
                job.name,
                path.display()
            ));
        }
        let began = Instant::now();
        let made = self.execute(&job, &inputs, &devices, false).await?;
        for output in plan.outputs_with(task).into_iter().filter_map(|it| plan.block(it).output()) {
            if !holds(&made, &output.file)? {
                bail!("{} ended well but wrote no {{output}}/{}", job.name, output.file);
            }
        }
        Ok(Run { job, inputs, devices, made, began, took: began.elapsed() })
    }

    /// This time it tells what the program logged, and was refused.
    pub async fn run_again(&mut self, run: &Run) -> anyhow::Result<Stored> {
        self.execute(&run.job, &run.inputs, &run.devices, true).await
    }

    async fn execute(
        &mut self,
        job: &Job,
        inputs: &BTreeMap<u32, Stored>,
        devices: &[Device],
        inquires: bool,
    ) -> anyhow::Result<Stored> {
        let readers = inputs.values().map(|(_, path)| Input::file(path.clone())).collect();
        let settings =
            Settings { inquires, devices: devices.to_vec(), ..Settings::new(self.new_path()) };
        let (runner, path) = (Runner::new(settings.for_slots(1))?, self.new_path());
        let program = Installed {
            kind: &self.fleet.kinds[&job.kind],
            bundle: self.bundles[&job.kind].clone(),
        };
        let tell = |log: &str| log.lines().for_each(|line| self.output.note(printable(line)));
        let made = match runner.run(job, program, readers, std::future::pending()).await {
            Outcome::Finished(made) => made,
            Outcome::Failed(log) => {
                tell(&log);
                bail!(
                    "{} failed in its {} run",
                    job.name,
                    if inquires { "second" } else { "first" }
                )
            }
            Outcome::Aborted(error) => return Err(error.into()),
            Outcome::Stopped => unreachable!("nothing stops it"),
        };
        if inquires && (!made.log.is_empty() || made.refusals.is_some()) {
            tell(&format!("== {}\n{}", job.name, made.log));
            made.refusals.iter().for_each(|it| tell(it));
        }
        match made.content {
            Content::Bytes(bytes) => fs::write(&path, bytes)?,
            Content::File(spooled) => spooled.persist(&path)?,
        }
        Ok((made.blob, path))
    }
}

/// Whether it is a folder that has this path.
pub fn holds((blob, archive): &Stored, path: &str) -> anyhow::Result<bool> {
    let archive = BufReader::new(File::open(archive)?);
    Ok(blob.tree && corvid_tree::cut(archive, Path::new(path), io::sink())?.is_some())
}
