//! One node's process and disk, and what can happen to them.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use corvid_api::Client;
use corvid_audit::costs::Footprint;
use corvid_core::ids::NodeId;
use corvid_core::pack::SharedManifest;
use corvid_daemon::Settings;
use corvid_daemon::event_log::{self, Entry};
use corvid_daemon::settings::ClockFault;
use parking_lot::Mutex;
use rand::Rng;

use crate::disk::{self, Rotted, Snapshot};
use crate::error::{At, Error, Result};
use crate::process::Process;
use crate::setup::{ADDRESS, CLOCK, EVENTS, LOG};

/// Generous, because a thousand nodes may be making their stores at once.
const START_PATIENCE: Duration = Duration::from_secs(180);
const START_POLL: Duration = Duration::from_millis(5);
const LOG_TAIL_LINES: usize = 10;

pub struct LocalNode {
    id: NodeId,
    dir: PathBuf,
    settings: Settings,
    program: PathBuf,
    world: PathBuf,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    life: Option<Life>,
    clock: ClockFault,
    peak_rss_bytes: u64,
    /// Of the processes that were killed.
    cpu_ms: u64,
    snapshots: u32,
}

/// One process of the node.
struct Life {
    process: Process,
    paused: bool,
    /// It has been sent SIGKILL from here, so its end is not its own doing.
    doomed: bool,
    /// Set once it has answered.
    client: Option<Client>,
}

impl LocalNode {
    pub(crate) fn new(id: NodeId, dir: PathBuf, program: &Path, world: &Path) -> Result<Self> {
        let settings = Settings::load(&dir)?;
        let (program, world) = (program.into(), world.into());
        Ok(Self { id, dir, settings, program, world, state: Mutex::default() })
    }

    pub fn id(&self) -> NodeId {
        self.id
    }

    pub fn name(&self) -> &str {
        &self.settings.name
    }

    /// The folder with `node.toml`, as the commands' `--node` takes it.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// As they were when the fleet was made, with absolute paths.
    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// `None` while it is down.
    pub fn pid(&self) -> Option<u32> {
        self.state.lock().life.as_ref().map(|life| life.process.id())
    }

    /// Starts the process unless there is one, and waits until it answers.
    pub async fn start(&self) -> Result<Client> {
        self.spawn()?;
        self.client().await
    }

    pub(crate) fn spawn(&self) -> Result<()> {
        let mut state = self.state.lock();
        if state.life.is_some() {
            return Ok(());
        }
        // The last process's port may be someone else's by now.
        let (address, log) = (self.dir.join(ADDRESS), self.dir.join(LOG));
        if address.exists() {
            fs::remove_file(&address).at(&address)?;
        }
        let output = File::options().create(true).append(true).open(&log).at(&log)?;
        let mut command = Command::new(&self.program);
        command.arg("node").arg(&self.dir).env("CORVID_WORLD", &self.world);
        command.stdin(Stdio::null()).stdout(output.try_clone().at(&log)?).stderr(output);
        let process = Process::spawn(command).at(&self.program)?;
        state.life = Some(Life { process, paused: false, doomed: false, client: None });
        Ok(())
    }

    /// A client for the present process, once it answers. Each start listens on a new port.
    pub async fn client(&self) -> Result<Client> {
        let began = Instant::now();
        loop {
            if let Some(status) = self.exited() {
                return Err(self.error(format!("it ended with {status}\n{}", self.log_tail())));
            }
            match &self.state.lock().life {
                None => return Err(self.error("it is down")),
                Some(Life { client: Some(client), .. }) => return Ok(client.clone()),
                Some(_) => {}
            }
            match tokio::time::timeout(START_PATIENCE, self.knock()).await {
                Ok(Some(client)) => {
                    if let Some(l) = &mut self.state.lock().life {
                        l.client = Some(client.clone());
                    }
                    return Ok(client);
                }
                _ if began.elapsed() > START_PATIENCE => {
                    return Err(self.error(format!("it never answered\n{}", self.log_tail())));
                }
                _ => tokio::time::sleep(START_POLL + began.elapsed() / 50).await,
            }
        }
    }

    async fn knock(&self) -> Option<Client> {
        let address = self.settings.api_address().ok()?;
        let credential = fs::read_to_string(&self.settings.api.credential).ok()?;
        let client = Client::new(address, &credential).ok()?;
        client.health().await.ok().map(|_| client)
    }

    /// How the process ended, if it did so by itself since the last call. The node is then down.
    pub fn exited(&self) -> Option<ExitStatus> {
        let mut state = self.state.lock();
        let status =
            state.life.as_mut().filter(|life| !life.doomed)?.process.exit_status().ok()??;
        state.life = None;
        Some(status)
    }

    /// Sends SIGKILL, and returns when the process is gone. Its tasks die with it.
    pub fn kill(&self) {
        self.doom();
        let mut state = self.state.lock();
        let life = state.life.take();
        state.cpu_ms += life.and_then(|life| life.process.cpu_ms()).unwrap_or(0);
    }

    pub(crate) fn doom(&self) {
        self.peak_rss_bytes();
        if let Some(life) = &mut self.state.lock().life {
            life.doomed = true;
            life.process.doom();
        }
    }

    /// Freezes the process. Tasks that it started run on, and their results wait for it.
    pub fn pause(&self) -> Result<()> {
        self.signal(|life| life.process.freeze().map(|()| life.paused = true))
    }

    pub fn resume(&self) -> Result<()> {
        self.signal(|life| life.process.thaw().map(|()| life.paused = false))
    }

    /// Changes how its clocks are wrong, now and after restarts.
    pub fn skew_clock(&self, change: impl FnOnce(&mut ClockFault)) -> Result<()> {
        let path = self.dir.join(CLOCK);
        {
            let mut state = self.state.lock();
            change(&mut state.clock);
            state.clock.write(&path).at(&path)?;
        }
        self.signal(|life| life.process.hang_up())
    }

    /// Kills the node, and empties its disk.
    pub fn wipe(&self) -> Result<()> {
        self.kill();
        // Its tasks' wardens clean up in there as they die, so the folder is moved away first.
        let (data, old) = (&self.settings.data, self.dir.join("wiped"));
        disk::remove(&old)?;
        if data.exists() {
            fs::rename(data, &old).at(data)?;
        }
        // What this leaves goes with the next wipe, or with the fleet's folder.
        let _ = disk::remove(&old);
        Ok(())
    }

    /// Copies its disk. A running node is frozen meanwhile.
    pub fn snapshot(&self) -> Result<Snapshot> {
        let snapshot = self.next_snapshot();
        self.frozen(|| disk::copy(&self.settings.data, &snapshot.dir))?;
        Ok(snapshot)
    }

    /// Copies nothing. Snapshots are numbered, so this finds those of an earlier harness in turn.
    pub(crate) fn next_snapshot(&self) -> Snapshot {
        let mut state = self.state.lock();
        state.snapshots += 1;
        Snapshot { dir: self.dir.join(format!("snapshot-{}", state.snapshots)) }
    }

    /// Kills the node, and puts its old disk back.
    pub fn roll_back(&self, snapshot: &Snapshot) -> Result<()> {
        self.wipe()?;
        disk::copy(&snapshot.dir, &self.settings.data)
    }

    /// Flips a bit in that share of its stored datasets. A running node is frozen meanwhile.
    pub fn rot(&self, share: f64, rng: &mut impl Rng) -> Result<Vec<Rotted>> {
        self.frozen(|| disk::rot(&self.settings.data, share, rng))
    }

    /// Reads every pack on its disk, and lists the sound ones. A running node is frozen meanwhile.
    pub fn intact_packs(&self) -> Result<Vec<SharedManifest>> {
        self.frozen(|| disk::intact_packs(&self.settings.data))
    }

    /// Its event log, over all its starts.
    pub fn events(&self) -> Result<Vec<Entry>> {
        let path = self.dir.join(EVENTS);
        if path.exists() { event_log::read(&path).at(&path) } else { Ok(Vec::new()) }
    }

    /// The last lines that it printed.
    pub fn log_tail(&self) -> String {
        let log = fs::read(self.dir.join(LOG)).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")
    }

    /// The most memory that any of its processes has had resident, tasks aside.
    pub fn peak_rss_bytes(&self) -> u64 {
        let mut state = self.state.lock();
        let present = state.life.as_ref().and_then(|life| life.process.peak_rss_bytes());
        state.peak_rss_bytes = state.peak_rss_bytes.max(present.unwrap_or(0));
        state.peak_rss_bytes
    }

    /// What it took of the machine so far.
    pub fn footprint(&self) -> Footprint {
        let records = fs::metadata(self.settings.data.join(corvid_store::DATABASE));
        let records_bytes = records.map_or(0, |file| file.len());
        let (peak_rss_bytes, state) = (self.peak_rss_bytes(), self.state.lock());
        let present = state.life.as_ref().and_then(|life| life.process.cpu_ms());
        let cpu_ms = state.cpu_ms + present.unwrap_or(0);
        Footprint { peak_rss_bytes, cpu_ms, records_bytes }
    }

    fn frozen<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        if self.state.lock().life.as_ref().is_none_or(|life| life.paused) {
            return work();
        }
        self.pause()?;
        let result = work();
        self.resume()?;
        result
    }

    /// Does nothing to a node that is down.
    fn signal(&self, send: impl FnOnce(&mut Life) -> io::Result<()>) -> Result<()> {
        self.state.lock().life.as_mut().map_or(Ok(()), send).map_err(|cause| self.error(cause))
    }

    pub(crate) fn error(&self, cause: impl ToString) -> Error {
        Error::Node { node: self.name().into(), cause: cause.to_string() }
    }
}
