//! Copies every machine's evidence while a scenario is played, and audits it afterwards.
//!
//! It only reads, and the machines do not depend on it. Copying as they go keeps the evidence of a
//! machine that is destroyed, and measuring their clocks as they go lets it be put in order.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use corvid_core::ids::{Hash, NodeId};
use corvid_daemon::settings::Timestamp;
use corvid_deploy::Hosts;
use corvid_formats::Scenario;
use parking_lot::Mutex;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::sleep;

use super::Outcome;
use super::clocks::{Sounding, TrueTime};
use super::notes::{Folder, read_log};
use super::part::{Run, refuse};
use super::serving::{Listing, Remote};
use super::testimony::{self, Source};
use crate::error::{At, Error, Result};
use crate::programs::Programs;

const COPY_PERIOD: Duration = Duration::from_millis(250);
const SOUNDING_PERIOD: Duration = Duration::from_millis(100);
/// An answer that takes longer says nothing of a clock, and must not hold up the next.
const SOUNDING_PATIENCE: Duration = Duration::from_secs(1);

// In the copy of a start's folder, and of a machine's.
const SOUNDINGS: &str = "soundings.log";
const COMPLETE: &str = "complete";

pub struct Collector {
    scenario: Scenario,
    hosts: Hosts,
    dir: PathBuf,
    digest: Hash,
    /// Known once a machine has answered.
    run: Mutex<Option<Run>>,
    /// The wall clock at one moment. It is not read again, since it may be set.
    anchor: (Timestamp, Instant),
}

impl Collector {
    /// `dir` is new, or holds what has been copied of the same run. Nothing is changed yet.
    pub fn check(scenario: Scenario, hosts: Hosts, dir: &Path) -> Result<Self> {
        let (digest, run) = (Run::digest(&scenario, &hosts), Run::of_folder(dir)?);
        if run.as_ref().is_some_and(|run| run.digest != digest) {
            return refuse(dir, "it is of another scenario or hosts file");
        }
        let anchor = (Timestamp::now(), Instant::now());
        Ok(Self { scenario, hosts, dir: dir.into(), digest, run: Mutex::new(run), anchor })
    }

    /// A machine is given up once the scenario is over and it has been silent for `patience`.
    /// It needs tokio's multi-threaded runtime.
    pub async fn audit(self, patience: Duration, tell: fn(&str)) -> Result<Outcome> {
        let (this, mut machines) = (Arc::new(self), JoinSet::new());
        for (host, nodes) in this.hosts.machines() {
            let copy = Mirror {
                remote: Remote::new(this.hosts.of(nodes[0]).evidence()),
                dir: this.dir_of(host),
                host: host.into(),
                nodes,
                collector: this.clone(),
            };
            machines.spawn(async move {
                tokio::select! {
                    ended = copy.follow(patience, tell) => ended,
                    Err(error) = copy.sound() => Err(error),
                }
            });
        }
        while let Some(ended) = machines.join_next().await {
            ended.expect("a copy neither panics nor is cancelled")?;
        }
        tell("Auditing");
        this.merge(tell).await
    }

    fn dir_of(&self, host: &str) -> PathBuf {
        self.dir.join(format!("machine-{host}"))
    }

    fn now_ns(&self) -> i64 {
        (self.anchor.0 + self.anchor.1.elapsed()).as_nanosecond() as i64
    }

    async fn merge(&self, tell: fn(&str)) -> Result<Outcome> {
        let Some(run) = self.run.lock().clone() else {
            return Err(Error::Links(io::Error::other("no machine has answered")));
        };
        let (time_scale, data_scale) = (run.time_scale, run.data_scale);
        let mut scenario = self.scenario.clone();
        (scenario.time_scale, scenario.data_scale) = (time_scale, data_scale);
        let epoch_ns = run.epoch.as_nanosecond() as i64;
        let measure = |folder: Folder| {
            let time = TrueTime::measured(&read_log(&folder.0.join(SOUNDINGS))?, epoch_ns);
            Ok((folder, time))
        };
        let source = |(host, nodes): (&str, _)| {
            let starts = Folder::all(&self.dir_of(host)).into_iter().map(measure);
            Ok(Source { host: Some(host.into()), nodes, starts: starts.collect::<Result<_>>()? })
        };
        let sources = self.hosts.machines().into_iter().map(source).collect::<Result<_>>()?;
        let scratch = tempfile::tempdir_in(&self.dir).at(&self.dir)?;
        let programs = block_in_place(|| Programs::deploy(&scenario, scratch.path()))?;
        let programs = programs.as_ref().map(|programs| (programs, scratch.path()));
        let mut outcome = testimony::audit(&scenario, sources, programs, tell).await?;
        outcome.rehearsal.real_s = (self.now_ns() - epoch_ns) as f64 / 1e9;
        Ok(outcome)
    }

    /// Whether this is the run that the folder is for. The first machine to answer decides.
    fn admit(&self, run: &Run) -> Result<bool> {
        let mut known = self.run.lock();
        if known.is_none() && run.digest == self.digest {
            run.mark(&self.dir)?;
            *known = Some(run.clone());
        }
        Ok(known.as_ref() == Some(run))
    }
}

/// The copy of one machine's evidence.
struct Mirror {
    collector: Arc<Collector>,
    host: String,
    nodes: Vec<NodeId>,
    remote: Remote,
    dir: PathBuf,
}

impl Mirror {
    async fn follow(&self, patience: Duration, tell: fn(&str)) -> Result<()> {
        let (host, complete) = (&self.host, self.dir.join(COMPLETE));
        let (mut last_heard, mut was_heard) = (Instant::now(), None);
        while !complete.exists() {
            let heard = match self.remote.listing().await {
                Ok(listing) => self.catch_up(&listing).await?.then_some(listing.complete),
                Err(_) => None,
            };
            if was_heard.replace(heard.is_some()) != Some(heard.is_some()) {
                tell(&format!("{host} {}", heard.map_or("does not answer", |_| "answers")));
            }
            match heard {
                Some(true) => {
                    append(&complete, &[])?;
                    tell(&format!("{host} has ended its part, and all its evidence is here"));
                }
                Some(false) => last_heard = Instant::now(),
                None if last_heard.elapsed() > patience && self.is_over() => break,
                None => {}
            }
            sleep(COPY_PERIOD).await;
        }
        Ok(())
    }

    fn is_over(&self) -> bool {
        let Collector { run, scenario, .. } = &*self.collector;
        run.lock().as_ref().is_some_and(|run| run.end(scenario) < Timestamp::now())
    }

    /// Returns whether the machine gave all that it had listed.
    async fn catch_up(&self, listing: &Listing) -> Result<bool> {
        if !self.collector.admit(&listing.run)? {
            let cause =
                "it plays another scenario, hosts file, epoch or scale than this audit is of";
            return Err(Error::Node { node: self.host.clone(), cause: cause.into() });
        }
        for (start, lengths) in listing.lengths.iter().enumerate() {
            let folder = Folder::of_start(&self.dir, start);
            fs::create_dir_all(&folder.0).at(&folder.0)?;
            let files = folder.files(&self.collector.scenario.fleet, &self.nodes);
            for (file, (path, &length)) in files.iter().zip(lengths).enumerate() {
                // After a power cut the copy may be the longer one.
                while let held = fs::metadata(path).map_or(0, |copy| copy.len())
                    && held < length
                {
                    match self.remote.file(start, file, held).await {
                        Ok(bytes) if !bytes.is_empty() => block_in_place(|| append(path, &bytes))?,
                        _ => return Ok(false),
                    }
                }
            }
        }
        Ok(true)
    }

    async fn sound(&self) -> Result<Infallible> {
        loop {
            sleep(SOUNDING_PERIOD).await;
            let asked_ns = self.collector.now_ns();
            let answer = tokio::time::timeout(SOUNDING_PATIENCE, self.remote.clock()).await;
            let answered_ns = self.collector.now_ns();
            let Ok(Ok(reading)) = answer else { continue };
            // The folder is there once the machine is known to play this run.
            let folder = Folder::of_start(&self.dir, reading.start).0;
            if folder.exists() {
                let sounding = Sounding { host_ns: reading.host_ns, asked_ns, answered_ns };
                let frame = postcard::to_stdvec_cobs(&sounding).expect("it is plain data");
                append(&folder.join(SOUNDINGS), &frame)?;
            }
        }
    }
}

fn append(path: &Path, bytes: &[u8]) -> Result<()> {
    fs::create_dir_all(path.with_file_name("")).at(path)?;
    File::options().create(true).append(true).open(path).at(path)?.write_all(bytes).at(path)
}
