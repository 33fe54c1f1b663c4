//! A scenario's real programs, deployed as `corvid init` would.

use std::collections::BTreeSet;
use std::fs;
use std::path::{self, Path, PathBuf};

use corvid_core::fleet::Fleet;
use corvid_daemon::bundles::Depot;
use corvid_daemon::charter::Charter;
use corvid_daemon::{Settings, Setup};
use corvid_deploy::{Request, node_dir};
use corvid_formats::Scenario;
use corvid_runner::{Bundle, Installed};
use rayon::prelude::*;

use crate::error::{At, Error, Result};
use crate::setup::{self, NODES};

/// In a rehearsal's folder.
pub const DEPLOYMENT: &str = "deployment";
const FLEET: &str = "fleet.toml";

/// Copies, which an edit during the rehearsal leaves alone.
pub struct Programs {
    dir: PathBuf,
    charter: Charter,
    pub warnings: Vec<String>,
}

/// The kinds with a program that the scenario's plans use.
pub fn kinds_in_use(scenario: &Scenario) -> BTreeSet<&str> {
    let kinds = scenario.all_tasks().blocks().iter().map(|block| block.kind.as_str());
    kinds.filter(|&kind| scenario.fleet.kinds[kind].command.is_some()).collect()
}

impl Programs {
    /// Signs the fleet file in `dir`, with a folder for each node. `None` if all tasks are synthetic.
    pub fn deploy(scenario: &Scenario, dir: &Path) -> Result<Option<Self>> {
        if kinds_in_use(scenario).is_empty() {
            return Ok(None);
        }
        let forecast = setup::write_forecast(dir, &scenario.fleet, &scenario.forecast)?;
        let dir = path::absolute(dir.join(DEPLOYMENT)).at(dir)?;
        let request = Request { forecast, radio: true, ..Request::default() };
        let warnings = corvid_deploy::init(&scenario.fleet_path, &dir, &request)?.warnings;
        let programs = Self { charter: Charter::read(&dir.join(FLEET))?, dir, warnings };
        programs.unpack(&programs.dir).map(|()| Some(programs))
    }

    /// Moves the nodes' folders into `dir`, ready to run their tasks from the mission's first moment.
    /// It refuses a kind that no node can run.
    pub fn hand_out(&self, scenario: &Scenario, dir: &Path) -> Result<()> {
        fs::rename(self.dir.join(NODES), dir.join(NODES)).at(dir)?;
        let nodes = scenario.fleet.nodes.iter().filter(|node| node.slots > 0);
        let workers = Vec::from_iter(nodes.map(|node| node_dir(dir, &node.name)));
        workers.par_iter().try_for_each(|node| self.unpack(node))?;
        let (mut lacked, mut refusal) = (kinds_in_use(scenario), None);
        for node in &workers {
            let setup = Setup::read(Settings::load(node)?)?;
            refusal = None;
            lacked.retain(|kind| {
                let cause = setup.lack(kind).map(|it| format!("no node can run kind {kind}: {it}"));
                cause.map(|cause| refusal = Some(cause)).is_some()
            });
            if lacked.is_empty() {
                break;
            }
        }
        refusal.map_or(Ok(()), |cause| Err(Error::Unplayable(cause)))
    }

    /// The same programs, once the folder that they were deployed in has been moved to `dir`.
    pub fn moved_to(self, dir: &Path) -> Result<Self> {
        let dir = path::absolute(dir.join(DEPLOYMENT)).at(dir)?;
        Ok(Self { charter: Charter::read(&dir.join(FLEET))?, dir, ..self })
    }

    fn unpack(&self, dir: &Path) -> Result<()> {
        let depot = Depot::beside(&dir.join(FLEET));
        let bundles = BTreeSet::from_iter(self.charter.clauses.bundles.values());
        bundles.into_iter().try_for_each(|bundle| depot.unpack(bundle).at(dir))
    }

    pub(crate) fn fleet(&self) -> &Fleet {
        &self.charter.fleet
    }

    pub(crate) fn installed(&self, kind: &str) -> Installed<'_> {
        let folder = |hash| self.dir.join(corvid_daemon::bundles::FOLDER).join(hash);
        let bundle = self.charter.clauses.bundles.get(kind);
        let bundle = bundle.map(|hash| Bundle { folder: folder(hash), state: 0 });
        Installed { kind: &self.fleet().kinds[kind], bundle }
    }
}
