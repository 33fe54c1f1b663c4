//! `corvid host`

use std::env;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::builder::PossibleValuesParser;
use corvid_core::fleet::Fleet;
use corvid_deploy::{Hosts, Share};
use corvid_emulator::Config;
use corvid_formats::Scenario;
use corvid_harness::Machine;
use corvid_harness::rehearsal::Part;
use corvid_kinds::synthetic::World;

use super::emulate::{Replay, links_of};
use super::run::progress;
use crate::exit::{Exit, OrBadInput, Outcome};
use crate::interrupt::unless_interrupted;

/// Run this machine's share of a fleet: its nodes, and the emulator of their links
///
/// Start it on every machine of the hosts file that `corvid init` was given. It starts a node that
/// ends again. It stops with its nodes at the scenario's end, or on SIGTERM or Ctrl-C.
///
/// With --play it also plays its nodes' puts, requests and faults, as `run` does, and serves the
/// evidence to `corvid audit` until it is stopped. After a power cut, give the same command again.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  corvid host basin --address 10.0.0.4                            nodes that dial each other
  corvid host basin --address 10.0.0.4 --scenario scenario.toml   nodes made with `init --radio`
  corvid host basin --address 10.0.0.4 --scenario scenario.toml --play evidence")]
pub struct Args {
    /// The folder that `corvid init` made. Of its nodes' folders, only this machine's are needed
    dir: PathBuf,
    /// This machine, as the hosts file writes it
    #[arg(long, value_name = "HOST")]
    address: String,
    /// Replay this scenario's contacts, at the epoch and scales that `corvid init` was given
    #[arg(long, value_name = "FILE")]
    scenario: Option<PathBuf>,
    /// Write the bytes of every contact, and the host's stalls, to this file as JSON
    #[arg(long, value_name = "FILE", requires = "scenario")]
    report: Option<PathBuf>,
    /// Play this machine's part of the whole scenario, and keep the evidence in this folder
    #[arg(long, value_name = "DIR", requires = "scenario", conflicts_with = "report")]
    play: Option<PathBuf>,
    /// How the played nodes choose what to run, move and claim
    #[arg(long, value_name = "NAME", requires = "play",
          value_parser = PossibleValuesParser::new(corvid_policy::NAMES))]
    policy: Option<String>,
}

pub fn run(args: Args) -> Outcome {
    let share = Share::read(&args.dir, &args.address).or_bad_input()?;
    let machine =
        Machine::of(&args.dir, share.nodes.clone(), &env::current_exe()?).or_bad_input()?;
    let (mut world, mut replay) = (World::default(), None);
    if let Some(path) = &args.scenario {
        let scenario = read_scenario(path, &share.fleet).or_bad_input()?;
        let config = links(&scenario, &share.hosts, &args.address, &machine).or_bad_input()?;
        if let Some(evidence) = &args.play {
            return play(scenario, share, config, evidence, args.policy);
        }
        let epoch = machine.nodes()[0].settings().mission_epoch;
        replay = Some(Replay::start(config, epoch, scenario.duration)?);
        (world.seed, world.runtime_noise) = (scenario.seed, scenario.runtime_noise);
        world.bias = scenario.bias;
    }
    machine.start(&world)?;
    let (count, address) = (machine.nodes().len(), &args.address);
    note!("Running {count} nodes as {address}. Each logs to the node.log in its folder.");

    let ended = unless_interrupted(async {
        let over = async {
            match &replay {
                Some(replay) => replay.over().await,
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            () = over => Ok(()),
            Err(error) = machine.keep_up(|mishap| note!("{mishap}")) => Err(error),
        }
    });
    drop(machine);
    ended?.transpose()?;
    replay.map_or(Ok(Exit::Done), |replay| replay.report(args.report.as_deref()))
}

fn play(
    scenario: Scenario,
    share: Share,
    links: Config,
    evidence: &Path,
    policy: Option<String>,
) -> Outcome {
    let (count, show) = (share.nodes.len(), progress(scenario.duration)?);
    let part = Part::check(scenario, share, evidence).or_bad_input()?;
    note!("Playing {count} nodes. Each logs to the node.log in its folder.");
    let over = || note!("The part is over. Stop this once `corvid audit` has its evidence.");
    unless_interrupted(part.play(links, env::current_exe()?, policy, show, over))?.transpose()?;
    Ok(Exit::Done)
}

fn read_scenario(path: &Path, fleet: &Fleet) -> anyhow::Result<Scenario> {
    let scenario = Scenario::read(path)?;
    for warning in &scenario.warnings {
        note!("warning: {warning}");
    }
    let names = |fleet: &Fleet| fleet.nodes.iter().map(|n| n.name.clone()).collect::<Vec<_>>();
    let same = names(&scenario.fleet) == names(fleet);
    ensure!(same, "{} has other nodes than the fleet, or another order of them", path.display());
    Ok(scenario)
}

fn links(
    scenario: &Scenario,
    hosts: &Hosts,
    address: &str,
    machine: &Machine,
) -> anyhow::Result<Config> {
    let first = machine.nodes().first().context("a share has nodes")?;
    let settings = first.settings();
    ensure!(
        settings.radios.contains(&hosts.of(first.id()).radio()),
        "{} would bypass the emulator; give `corvid init` --radio",
        first.name()
    );
    Ok(Config {
        time_scale: settings.time_scale(),
        data_scale: settings.data_scale(),
        ..links_of(scenario, hosts, Some(address))?
    })
}
