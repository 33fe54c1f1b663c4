use std::io::Write;
use std::net::ToSocketAddrs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use corvid_core::time::Millis;
use corvid_daemon::settings::Timestamp;
use corvid_deploy::Hosts;
use corvid_emulator::{Config, Emulator, Traffic};
use corvid_formats::{Scenario, Source};

use crate::exit::{Exit, OrBadInput, Outcome};
use crate::interrupt::unless_interrupted;
use crate::print::Stdout;

/// Replay a scenario's contacts for the nodes on this machine.
///
/// Start one on every machine of the hosts file, for nodes made by `corvid init --radio`. Each
/// shapes and counts what its own nodes send. It stops at the scenario's end, or on Ctrl-C.
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  corvid emulate scenario.toml --hosts hosts.txt --host 10.0.0.4 --epoch 2027-03-01T12:00:00Z")]
pub struct Args {
    /// The scenario whose contacts and scales to use.
    scenario: PathBuf,
    /// The hosts file that `corvid init` was given. The default is loopback for all.
    #[arg(long, value_name = "FILE", requires = "host")]
    hosts: Option<PathBuf>,
    /// This machine, as the hosts file writes it.
    #[arg(long, requires = "hosts")]
    host: Option<String>,
    /// When the mission starts: the same on all machines, and as given to `corvid init`.
    #[arg(long, value_name = "TIME")]
    epoch: Timestamp,
    /// Mission seconds in a real second, in place of the scenario's.
    #[arg(long, value_name = "N")]
    time_scale: Option<f64>,
    /// How many bytes each byte of a dataset stands for, in place of the scenario's.
    #[arg(long, value_name = "N")]
    data_scale: Option<u64>,
    /// Write the bytes of every contact, and the host's stalls, to this file as JSON.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

pub fn run(args: Args) -> Outcome {
    let scenario = Scenario::read(&args.scenario).or_bad_input()?;
    for warning in &scenario.warnings {
        note!("warning: {warning}");
    }
    let config = configure(&args, &scenario).or_bad_input()?;
    let replay = Replay::start(config, args.epoch, scenario.duration)?;
    unless_interrupted(replay.over())?;
    replay.report(args.report.as_deref())
}

fn configure(args: &Args, scenario: &Scenario) -> anyhow::Result<Config> {
    let hosts = match &args.hosts {
        Some(path) => Hosts::parse(&Source::read(path)?, &scenario.fleet)?,
        None => Hosts::loopback(&scenario.fleet),
    };
    Ok(Config {
        time_scale: args.time_scale.unwrap_or(scenario.time_scale),
        data_scale: args.data_scale.unwrap_or(scenario.data_scale),
        ..links_of(scenario, &hosts, args.host.as_deref())?
    })
}

/// The links of the nodes on `host`, or of all nodes, in real time and at full size.
pub fn links_of(scenario: &Scenario, hosts: &Hosts, host: Option<&str>) -> anyhow::Result<Config> {
    let fleet = &scenario.fleet;
    let (here, elsewhere): (Vec<_>, Vec<_>) =
        fleet.ids().partition(|&id| host.is_none_or(|host| host == hosts.of(id).host));
    let radio =
        hosts.of(*here.first().context("the hosts file has no node on that --host")?).radio();
    let listen = radio.to_socket_addrs().with_context(|| radio.clone())?.next();
    Ok(Config {
        seed: scenario.seed,
        listen: listen.ok_or_else(|| anyhow!("{radio} has no address"))?,
        elsewhere: elsewhere.into_iter().map(|id| (id, hosts.of(id).radio())).collect(),
        ..Config::of(fleet, scenario.contacts.clone())
    })
}

/// An emulator that keeps time with those of other machines, by the wall clock.
pub struct Replay {
    emulator: Emulator,
    end: Instant,
}

impl Replay {
    pub fn start(config: Config, epoch: Timestamp, duration: Millis) -> anyhow::Result<Self> {
        let (listen, time_scale) = (config.listen, config.time_scale);
        let emulator =
            Emulator::start(config).with_context(|| format!("cannot emulate on {listen}"))?;
        let wait = epoch.duration_since(Timestamp::now());
        let origin = match wait.is_negative() {
            true => Instant::now().checked_sub(wait.unsigned_abs()),
            false => Instant::now().checked_add(wait.unsigned_abs()),
        };
        let length = Duration::from_millis(duration).div_f64(time_scale);
        let origin = origin.filter(|origin| origin.elapsed() < length);
        let over = || format!("by the epoch {epoch}, the scenario is already over");
        let origin = origin.with_context(over).or_bad_input()?;
        emulator.begin(origin);
        note!("Emulating links on {listen}, from {epoch} for {length:.0?}");
        Ok(Self { emulator, end: origin + length })
    }

    pub async fn over(&self) {
        tokio::time::sleep_until(self.end.into()).await;
    }

    pub fn report(&self, path: Option<&Path>) -> Outcome {
        let Traffic { payload_bytes, metadata_bytes } = self.emulator.traffic();
        writeln!(Stdout, "payload {payload_bytes} bytes, metadata {metadata_bytes} bytes")?;
        if let Some(path) = path {
            let report = serde_json::json!({
                "payload_bytes": payload_bytes,
                "metadata_bytes": metadata_bytes,
                "contacts": self.emulator.contacts(),
                "stalls": self.emulator.stalls(),
            });
            let written = std::fs::write(path, format!("{report}\n"));
            written.with_context(|| path.display().to_string())?;
        }
        Ok(Exit::Done)
    }
}
