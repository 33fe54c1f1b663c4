//! Everything that a node reads from outside its data folder.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use corvid_core::fleet::{Fleet, Forecast, Since};
use corvid_core::ids::NodeId;
use corvid_core::packed;
use corvid_formats::{TraceOptions, read_trace};
use corvid_link::{Credentials, Revoked, Roster};

use crate::charter::{Charter, Clauses};
use crate::error::Error;
use crate::fleet_file::{self, held_path, issued_path, read_latest};
use crate::handle::Kinds;
use crate::mail;
use crate::places::{self, Places};
use crate::programs::Guard;
use crate::revocations;
use crate::settings::{ClockFault, Settings, SettingsError, read_toml};
use crate::vouches::Vouches;

/// Beside each run, two may be suspended, and the task of another may have gone to a peer.
const CHECKPOINTS_A_SLOT: usize = 4;
/// Checkpoints take at most one part in this many of a node's `storage`.
const CHECKPOINT_SHARE: u64 = 20;

/// Enough for the commits that delete packs and exchange acknowledgments on a full disk.
const RESERVE_BYTES: u64 = 16 << 20;
const LEAST_RESERVE_BYTES: u64 = 1 << 20;
const LOG_BYTES: u64 = 2 << 20;
const LEAST_LOG_BYTES: u64 = 128 << 10;

/// The files that a node's settings name, read and checked.
#[derive(Clone)]
pub struct Setup {
    pub settings: Settings,
    pub me: NodeId,
    pub charter: Arc<Charter>,
    /// Whether the charter is as the authority signed it.
    pub is_signed: bool,
    pub(crate) programs: Arc<Guard>,
    /// The charter's, with the kinds marked that this node cannot run.
    pub fleet: Arc<Fleet>,
    pub forecast: Arc<Forecast>,
    pub links: corvid_link::Config,
    pub mail: mail::Config,
    pub clock_fault: ClockFault,
}

/// The name under which a node opens its store.
pub fn store_owner(fleet: &Fleet, node: &str) -> String {
    format!("{node} of {}", fleet.name)
}

impl Setup {
    pub fn read(settings: Settings) -> Result<Self, Error> {
        let (held, credentials) = (held_path(&settings), Credentials::load(&settings.keys)?);
        let mut charter = match fleet_file::read(&settings, &credentials) {
            Ok(charter) => charter,
            // A copy may have been cut short. The running node says so in its log.
            Err(error) => return Self::on(Charter::read(&held).or(Err(error))?, settings),
        };
        let warn = |error: &_| tracing::warn!(%error, "cannot read the last fleet file");
        let held = held.exists().then(|| Charter::read(&held).inspect_err(warn).ok()).flatten();
        let is_signed = charter.verifies(&credentials);
        let knows = |it: &&Charter| it.notes.founders.is_some() || it.verifies(&credentials);
        if !is_signed {
            let issued = Charter::read(&issued_path(&settings.fleet)).ok();
            if let Some(earlier) = held.iter().chain(&issued).find(knows) {
                earlier
                    .check_roles_of(&charter.fleet)
                    .and_then(|()| places::carry_over(&earlier.fleet, &mut charter.fleet))
                    .map_err(|cause| SettingsError::new(&settings.fleet, cause))?;
                charter.notes.founders = Some(charter.fleet.founders);
                charter.notes.places = Places::of(&charter.fleet);
            }
        }
        if let Some(held) = held
            && is_signed
            && (held.verifies(&credentials) && held.rank() > charter.rank()
                || knows(&&held) && charter.conflict_with(&held.fleet).is_some())
        {
            let revoked = revocations::gather(&settings, &credentials, [&charter]);
            let mut setup = Self::on(held, settings)?;
            setup.links.roster.revoked.extend(revoked);
            return Ok(setup);
        }
        Self::on(charter, settings)
    }

    /// Whether the fleet's first witnesses are surely those that other nodes take. They are not if the
    /// fleet has a signed file, and this node has kept nothing of it but its time.
    pub(crate) fn knows_first_witnesses(&self) -> bool {
        self.is_signed
            || self.charter.notes.founders.is_some()
            || read_latest(&self.settings).is_none()
    }

    /// Why this node cannot run the kind, if it cannot.
    pub fn lack(&self, kind: &str) -> Option<String> {
        self.programs.lack(kind, &self.programs.identities(kind))
    }

    pub(crate) fn kinds(&self) -> Kinds {
        Kinds { fleet: self.fleet.clone(), programs: self.programs.clone() }
    }

    /// Whether a running node can take up the `next` without a new start.
    pub(crate) fn differs_only_in_kinds(&self, next: &Self) -> bool {
        let rest = |setup: &Self| {
            let (at, programs, samples, installed, bundles, earlier, kinds) = Default::default();
            (
                Clauses {
                    at,
                    programs,
                    samples,
                    installed,
                    bundles,
                    earlier,
                    ..setup.charter.clauses.clone()
                },
                Fleet { kinds, ..Fleet::clone(&setup.fleet) },
                (setup.forecast.clone(), setup.mail.keys.clone(), setup.knows_first_witnesses()),
            )
        };
        rest(self) == rest(next)
    }

    /// Reads the other files again, for a start on this charter.
    pub(crate) fn with(&self, charter: Charter) -> Result<Self, Error> {
        let next = Self::on(charter, self.settings.clone())?;
        if next.me != self.me {
            let cause = format!("{} has another number in it", self.settings.name);
            return Err(SettingsError::new(&self.settings.fleet, cause).into());
        }
        Ok(next)
    }

    fn on(charter: Charter, settings: Settings) -> Result<Self, Error> {
        // Some kinds may then be left to other nodes, which is no reason not to start.
        let warn = |error: &_| tracing::warn!(%error, "cannot keep track of the programs");
        let vouches = Vouches::renew(&settings, &charter)
            .inspect_err(warn)
            .unwrap_or_else(|_| Vouches::unaffected_by(&settings, &charter));
        let charter = Arc::new(charter);
        let programs = Guard::new(charter.clone(), vouches, &settings.readable).on(&settings.name);
        let mut fleet = charter.fleet.clone();
        for (name, kind) in &mut fleet.kinds {
            if let Some(cause) = programs.lack(name, &programs.identities(name)) {
                kind.absent = true;
                programs.note_absence(name, &cause);
            }
        }
        let programs = Arc::new(programs);
        let find = |name: &String| {
            let unknown =
                || Error::UnknownNode { name: name.clone(), fleet: settings.fleet.clone() };
            fleet.find(name).ok_or_else(unknown)
        };
        let me = find(&settings.name)?;
        // The settings know better, but not of nodes that were added since they were written.
        let peers: BTreeMap<_, _> =
            charter.clauses.addresses.iter().chain(&settings.peers).collect();
        let dialled =
            peers.into_iter().filter(|(name, _)| !settings.mail.peers.contains_key(*name));
        let peers = dialled.map(|(name, address)| Ok((find(name)?, address.clone())));
        let mail = mail_config(&settings, &charter, find)?;
        let credentials = Credentials::load(&settings.keys)?;
        let is_signed = charter.verifies(&credentials);
        let mut roster = Roster::of(&fleet, revoked(&settings, &fleet)?);
        roster.revoked.extend(charter.clauses.revoked.iter().cloned());
        roster.revoked.extend(revocations::gather(&settings, &credentials, [&*charter]));
        if is_signed {
            charter.depot.prepare();
            roster.charter = packed::pack(&charter.text());
        } else if charter.clauses.at.is_some() {
            tracing::warn!(
                "the fleet file is not as the authority signed it, so it will not spread"
            );
        }
        let links = corvid_link::Config {
            me,
            credentials,
            roster,
            listen: settings.listen,
            peers: peers.collect::<Result<_, Error>>()?,
            radios: settings.radios.clone(),
            time_scale: settings.time_scale(),
            data_scale: settings.data_scale(),
        };
        let was_made = charter.clauses.at.is_some() || charter.notes.founders.is_some();
        let forecast = match read_forecast(&settings, &fleet) {
            // It is only a hint there, and does not travel with the fleet file that outdates it.
            Err(error) if was_made => {
                tracing::error!(%error, "going on without the forecast file");
                Forecast::default()
            }
            read => read?,
        };
        // `init` does this for a fleet that it makes. In any other, only the nodes of a rehearsal
        // are sure to have one forecast from first to last.
        if settings.rehearsal.is_some() && !was_made {
            if fleet.group_by(&forecast) {
                fleet.escrow.since = Since::Founding;
            }
            fleet.found();
        }
        let clock_fault = settings.clock_fault()?;
        let (fleet, forecast) = (Arc::new(fleet), Arc::new(forecast));
        Ok(Self {
            settings,
            me,
            charter,
            is_signed,
            programs,
            fleet,
            forecast,
            links,
            mail,
            clock_fault,
        })
    }

    /// Reads again the files that can change under a running node. A bad one changes nothing.
    pub(crate) fn refresh(&mut self) {
        let read = || {
            Ok::<_, Error>((self.settings.clock_fault()?, revoked(&self.settings, &self.fleet)?))
        };
        match read() {
            Ok((clock_fault, revoked)) => {
                self.clock_fault = clock_fault;
                self.links.roster.revoked.extend(revoked.entries().map(String::from));
            }
            Err(error) => tracing::error!(%error, "keeping the old settings"),
        }
    }

    pub fn store_owner(&self) -> String {
        store_owner(&self.fleet, &self.settings.name)
    }

    pub fn reserve_bytes(&self) -> u64 {
        let storage = self.fleet.node(self.me).storage_bytes / self.settings.data_scale();
        (storage / 1000).clamp(LEAST_RESERVE_BYTES, RESERVE_BYTES)
    }

    pub fn log_bytes(&self) -> u64 {
        (self.fleet.node(self.me).storage_bytes / 50).clamp(LEAST_LOG_BYTES, LOG_BYTES)
    }

    pub fn runner(&self) -> corvid_runner::Settings {
        let settings = &self.settings;
        let [shared, own] = crate::mount::spare_folders(&settings.keys, &settings.name);
        let stores = [settings.data.clone(), shared, own];
        let private = stores.iter().flat_map(|it| with_kept_copies(it));
        corvid_runner::Settings {
            speed: self.fleet.node(self.me).speed,
            time_scale: settings.time_scale(),
            data_scale: settings.data_scale(),
            sandbox: settings.sandbox.unwrap_or(true),
            private: private
                .chain([settings.keys.clone(), settings.api.credential.clone()])
                .collect(),
            readable: settings.readable.clone(),
            devices: self.fleet.node(self.me).devices.clone(),
            checkpoints: corvid_runner::Allowance {
                files: CHECKPOINTS_A_SLOT * self.fleet.node(self.me).slots as usize,
                bytes: self.fleet.node(self.me).storage_bytes
                    / settings.data_scale()
                    / CHECKPOINT_SHARE,
            },
            ..corvid_runner::Settings::new(settings.work_folder())
        }
        .for_slots(self.fleet.node(self.me).slots)
    }
}

/// A store's folder, and those in which it was set aside after a merge.
fn with_kept_copies(store: &Path) -> Vec<PathBuf> {
    let start = format!("{}.kept-", store.display());
    let beside = store.with_file_name("").read_dir().into_iter().flatten().flatten();
    let kept = beside.map(|it| it.path()).filter(|it| it.to_string_lossy().starts_with(&start));
    kept.chain([store.to_owned()]).collect()
}

fn read_forecast(settings: &Settings, fleet: &Fleet) -> Result<Forecast, Error> {
    let Some(path) = &settings.forecast else { return Ok(Forecast::default()) };
    let epoch_s = Some(settings.mission_epoch.as_second());
    let trace = read_trace(path, fleet, &TraceOptions { epoch_s, ..Default::default() })?;
    for warning in &trace.warnings() {
        tracing::warn!("{warning}");
    }
    Ok(Forecast { contacts: trace.contacts })
}

fn mail_config(
    settings: &Settings,
    charter: &Charter,
    find: impl Fn(&String) -> Result<NodeId, Error>,
) -> Result<mail::Config, Error> {
    let mut config = mail::Config::default();
    for name in settings.mail.peers.keys() {
        // Its inbox is read all the same, since a newcomer's first letter brings the fleet file.
        let warn = |error: &_| tracing::warn!(%error, "writing no letters to a peer yet");
        let route = settings.mail.route(name, find(name).inspect_err(warn).ok());
        config.routes.push(route.map_err(|cause| Error::Mail(std::io::Error::other(cause)))?);
    }
    let more: Option<BTreeMap<_, _>> = settings.mail.keys.as_deref().map(read_toml).transpose()?;
    // A fleet file that was edited by hand may have lost a node.
    for (name, key) in charter.clauses.keys.iter().chain(more.iter().flatten()) {
        config.keys.extend(find(name).ok().map(|node| (node, key.clone())));
    }
    Ok(config)
}

fn revoked(settings: &Settings, fleet: &Fleet) -> Result<Revoked, Error> {
    let Some(path) = &settings.revoked else { return Ok(Revoked::default()) };
    let revoked = Revoked::load(path)?;
    for name in revoked.strangers(fleet) {
        tracing::warn!("{}: {name} bars nobody, since the fleet has no such node", path.display());
    }
    Ok(revoked)
}
