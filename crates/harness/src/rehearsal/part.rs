//! One machine's part of a scenario that several play.
//!
//! All begin at the epoch that their nodes were given. None commands another, and none waits for
//! another: each plays its own nodes, and serves the evidence to whoever asks.

use std::collections::HashMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::net::TcpListener;
use std::path::{self, Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use corvid_core::ids::Hash;
use corvid_daemon::Settings;
use corvid_daemon::settings::Timestamp;
use corvid_deploy::{Hosts, Share};
use corvid_emulator::{Config, Emulator};
use corvid_formats::Scenario;
use serde::{Deserialize, Serialize};

use super::notes::{Done, Folder};
use super::serving::{Remote, Served, serve};
use super::stage::Stage;
use super::{Progress, play};
use crate::clock::MissionClock;
use crate::error::{At, Error, Result};
use crate::fleet::{LocalFleet, Options};
use crate::node::LocalNode;
use crate::process::allow_many_files;
use crate::setup;

/// In a folder of evidence, the file that says which run it is of.
const RUN: &str = "run";

/// Tells one run from another, so that evidence of two is never mixed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub epoch: Timestamp,
    pub time_scale: f64,
    pub data_scale: u64,
    /// Of the scenario and the hosts file.
    pub digest: Hash,
}

impl Run {
    pub fn digest(scenario: &Scenario, hosts: &Hosts) -> Hash {
        let Scenario { fleet, contacts, duration, seed, faults, requests, .. } = scenario;
        let plans = Vec::from_iter(scenario.submissions.iter().map(|it| it.source.text()));
        let requests = Vec::from_iter(requests.iter().map(|it| (it.at, it.node)));
        let all = (&fleet.nodes, contacts, duration, seed, faults, requests, plans, hosts);
        Hash::of(format!("{all:?}").as_bytes())
    }

    pub fn end(&self, scenario: &Scenario) -> Timestamp {
        self.epoch + Duration::from_millis(scenario.duration).div_f64(self.time_scale)
    }

    /// The run whose evidence is in the folder, or `None` if that is new or empty.
    pub fn of_folder(dir: &Path) -> Result<Option<Self>> {
        let run = fs::read(dir.join(RUN)).ok().and_then(|run| postcard::from_bytes(&run).ok());
        match fs::read_dir(dir).map(|mut entries| entries.next()) {
            Ok(Some(_)) if run.is_none() => refuse(dir, "it holds other things than evidence"),
            Err(cause) if cause.kind() != ErrorKind::NotFound => Err(cause).at(dir),
            _ => Ok(run),
        }
    }

    /// It is synced, since without it the folder would be refused after a power cut.
    pub fn mark(&self, dir: &Path) -> Result<()> {
        let (path, bytes) = (dir.join(RUN), postcard::to_stdvec(self).expect("it is plain data"));
        fs::create_dir_all(dir).and_then(|()| fs::write(&path, bytes)).at(&path)?;
        fs::File::open(&path).and_then(|file| file.sync_all()).at(&path)
    }
}

pub(super) fn refuse<T>(dir: &Path, cause: &str) -> Result<T> {
    Err(io::Error::other(format!("{cause}; name a new or empty folder"))).at(dir)
}

/// A part whose input has been checked. Nothing has been changed yet.
pub struct Part {
    scenario: Scenario,
    share: Share,
    evidence: PathBuf,
    run: Run,
    earlier: Vec<Folder>,
}

impl Part {
    /// `evidence` is new, or is where this machine began the same run, which then goes on.
    pub fn check(mut scenario: Scenario, share: Share, evidence: &Path) -> Result<Self> {
        let settings = share.nodes.iter().map(|(_, dir)| Settings::load(dir));
        let settings = settings.collect::<std::result::Result<Vec<_>, _>>()?;
        let first = &settings[0];
        let (time_scale, data_scale) = (first.time_scale(), first.data_scale());
        (scenario.time_scale, scenario.data_scale) = (time_scale, data_scale);
        scenario.production.check_data_scale(data_scale).map_err(Error::Unplayable)?;
        let digest = Run::digest(&scenario, &share.hosts);
        let run = Run { epoch: first.mission_epoch, time_scale, data_scale, digest };
        let unfit = |settings: &Settings, cause: String| {
            Err(Error::Node { node: settings.name.clone(), cause })
        };
        match (Run::of_folder(evidence)?, settings.iter().find(|node| node.data.exists())) {
            (Some(begun), _) if begun != run => refuse(evidence, "it is of another run"),
            (None, Some(used)) => {
                unfit(used, "it has run before, and the audit must see all that it does".into())
            }
            (None, None) if run.end(&scenario) < Timestamp::now() => {
                unfit(first, format!("by its epoch {}, the scenario is already over", run.epoch))
            }
            _ => {
                let evidence = path::absolute(evidence).at(evidence)?;
                Ok(Self { scenario, share, earlier: Folder::all(&evidence), evidence, run })
            }
        }
    }

    /// Plays what is left of the part, calls `over`, and serves the evidence until it is dropped.
    /// That kills every node. It needs tokio's multi-threaded runtime.
    pub async fn play(
        self,
        links: Config,
        program: PathBuf,
        policy: Option<String>,
        show: impl FnMut(Progress),
        over: impl FnOnce(),
    ) -> Result<()> {
        let Self { scenario, share, evidence, run, earlier } = self;
        let here = share.hosts.of(share.nodes[0].0);
        // Holding the port also keeps a second process out of the folders.
        let listener = TcpListener::bind(here.evidence())
            .and_then(|listener| listener.set_nonblocking(true).map(|()| listener))
            .and_then(tokio::net::TcpListener::from_std);
        let listener = listener.at(Path::new(&here.evidence()))?;
        allow_many_files();
        let emulator = Emulator::start(links).map_err(Error::Links)?;
        if earlier.is_empty() {
            run.mark(&evidence)?;
        }

        let folder = Folder::of_start(&evidence, earlier.len());
        let options = super::options(&scenario, program, policy);
        let fleet = lay_out(&share, &folder, &run, emulator, &options)?;
        let mut machines = share.hosts.machines();
        let own = machines.remove(here.host.as_str()).expect("a share has nodes");
        let mut elsewhere = HashMap::new();
        for nodes in machines.values() {
            let remote = Remote::new(share.hosts.of(nodes[0]).evidence());
            elsewhere.extend(nodes.iter().map(|&node| (node, remote.clone())));
        }
        let done = Done::read(&earlier)?;
        let stage = Arc::new(Stage::new(scenario, fleet, &folder, elsewhere, done)?);
        let files = earlier.iter().chain([&folder]).map(|it| it.files(&share.fleet, &own));
        let served = Served { stage: stage.clone(), run, files: files.collect() };
        // On a task of its own, so that it answers while the disks are being read.
        let mut server = tokio::task::JoinSet::new();
        server.spawn(serve(listener, served));
        play(&stage, show, std::future::pending()).await?;
        over();
        server.join_all().await.into_iter().try_for_each(|ended| ended.map_err(Error::Links))
    }
}

/// Sets the machine's nodes up as those of a run on one machine are, and leaves them down.
fn lay_out(
    share: &Share,
    folder: &Folder,
    run: &Run,
    emulator: Emulator,
    options: &Options,
) -> Result<LocalFleet> {
    let world = folder.world();
    fs::create_dir_all(&world).at(&world)?;
    let forecast = setup::write_forecast(&folder.0, &share.fleet, &options.forecast)?;
    let node = |(id, dir): &(_, PathBuf)| {
        let mut settings = Settings::load(dir)?;
        let events = folder.events(&settings.name);
        fs::create_dir_all(events.with_file_name("")).at(&events)?;
        setup::write_settings(dir, &mut settings, forecast.clone(), events, options)?;
        LocalNode::new(*id, dir.clone(), &options.program, &world)
    };
    let nodes = share.nodes.iter().map(node).collect::<Result<_>>()?;
    let clock = MissionClock::starting_at(run.epoch, run.time_scale);
    Ok(LocalFleet::of(share.fleet.clone(), nodes, Some(emulator), clock, world))
}
