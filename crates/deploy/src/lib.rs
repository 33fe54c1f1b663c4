//! Makes each node's folder: its keys, its API credential, its settings, and the signed fleet
//! file with its programs.
//!
//! A run checks all its input before it writes anything, and can be repeated. It never replaces a
//! credential, or a key that is not revoked, and never touches a node's data.

mod bundles;
mod hosts;
mod places;
mod programs;
mod record;
mod share;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use corvid_core::fleet::{Fleet, Forecast};
use corvid_core::ids::{Hash, NodeId};
use corvid_core::ledger::decrees::FILE_BYTES;
use corvid_daemon::Settings;
use corvid_daemon::charter::{Charter, Clauses};
use corvid_daemon::fleet_file::issued_path;
use corvid_daemon::places::Places;
use corvid_daemon::settings::{self, Timestamp};
use corvid_formats::{Source, TraceOptions, parse_new_fleet, parse_trace};
use corvid_link::{Authority, Credentials, KeyError, Revoked, write_private, write_program};
use corvid_mail::PublicKey;
use rayon::prelude::*;
use serde::Serialize;

use crate::bundles::Bundles;
pub use crate::hosts::{Hosts, Place, RADIO_PORT};
use crate::programs::Program;
use crate::record::Record;
pub use crate::share::Share;

const AUTHORITY: &str = "authority";
const RECORD: &str = "deployment.toml";
const FLEET: &str = "fleet.toml";
const HOSTS: &str = "hosts.txt";
const REVOKED: &str = "revoked.txt";

/// What to change. Whatever is left out stays as an earlier run set it.
#[derive(Clone, Debug, Default)]
pub struct Request {
    pub hosts: Option<PathBuf>,
    pub forecast: Option<PathBuf>,
    pub mission_epoch: Option<Timestamp>,
    /// Nodes attach to their machine's radio instead of dialling each other.
    pub radio: bool,
    pub time_scale: Option<f64>,
    pub data_scale: Option<u64>,
    /// Nodes that may never link again.
    pub retire: Vec<String>,
    /// Nodes that get a new key, while their old one is revoked.
    pub rekey: Vec<String>,
    /// Kinds whose program may change under the same version.
    pub same_output: Vec<String>,
    /// Kinds whose program, at its version in the fleet file, every node already has.
    pub installed: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Summary {
    pub nodes: usize,
    /// Those that got a key in this run.
    pub keyed: Vec<String>,
    pub retired: Vec<String>,
    /// Whether this run signed a fleet file that running nodes have yet to get.
    pub amended: bool,
    /// What this run decided about basins and teams.
    pub grouping: Option<String>,
    /// Whether a kind's program would run twice on a node that cannot make sure runs.
    #[serde(skip)]
    pub has_scripts: bool,
    pub warnings: Vec<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    File(#[from] corvid_formats::Error),
    #[error("{0}")]
    Refused(String),
    #[error(transparent)]
    Disk(#[from] KeyError),
}

pub fn node_dir(dir: &Path, node: &str) -> PathBuf {
    dir.join("nodes").join(node)
}

/// Gives a node's folder the keys and the API credential that `settings` name, if it lacks them.
/// Returns whether it made keys.
pub fn equip(authority: &Authority, dir: &Path, settings: &Settings) -> Result<bool, KeyError> {
    give_credential(dir, settings)?;
    let keys = dir.join(&settings.keys);
    let missing = !Credentials::exist_in(&keys);
    if missing {
        authority.issue(&settings.name)?.save(&keys)?;
    }
    Ok(missing)
}

fn give_credential(dir: &Path, settings: &Settings) -> Result<(), KeyError> {
    let credential = dir.join(&settings.api.credential);
    if !credential.exists() {
        let [high, low]: [u128; 2] = rand::random();
        write_private(&credential, &format!("{high:032x}{low:032x}\n"))?;
    }
    Ok(())
}

/// Makes or updates the deployment in `dir`.
pub fn init(fleet_file: &Path, dir: &Path, request: &Request) -> Result<Summary, Error> {
    Deployment::check(fleet_file, dir, request)?.write()
}

/// A checked request, joined with what was there before.
struct Deployment<'a> {
    dir: &'a Path,
    request: &'a Request,
    fleet: Fleet,
    authority: Authority,
    record: Record,
    revoked: Revoked,
    /// Files to keep in `dir`, by name.
    copies: Vec<(PathBuf, Source)>,
    programs: Vec<Program>,
    bundles: Bundles,
    settings: Vec<Settings>,
    new_keys: BTreeMap<String, Credentials>,
    /// The signed fleet file.
    charter: String,
    amended: bool,
    /// No earlier run has made any of its nodes.
    is_new: bool,
    grouping: Option<String>,
    warnings: Vec<String>,
}

impl<'a> Deployment<'a> {
    fn check(fleet_file: &Path, dir: &'a Path, request: &'a Request) -> Result<Self, Error> {
        let fleet_source = Source::read(fleet_file)?;
        let mut fleet = parse_new_fleet(&fleet_source)?;
        let (mut copies, mut warnings) = (Vec::new(), Vec::new());
        let programs = programs::gather(&fleet_source, &mut warnings)?;
        let (mut record, authority) = match read_if_there(&dir.join(RECORD))? {
            Some(source) => (
                toml::from_str(source.text()).map_err(|e| refusal(source.path(), e))?,
                Authority::load(&dir.join(AUTHORITY))?,
            ),
            None if dir.join("nodes").exists() || Authority::exists_in(&dir.join(AUTHORITY)) => {
                return Err(refusal(dir, format!("it has nodes or keys, but no {RECORD}")));
            }
            None => (Record::new(request.mission_epoch), Authority::generate()?),
        };
        let is_new = record.nodes.is_empty();
        record.update(&fleet, request).map_err(|cause| refusal(fleet_file, cause))?;

        let hosts_file = request.hosts.as_ref().map(Source::read).transpose()?;
        let hosts_file =
            hosts_file.map_or_else(|| read_if_there(&dir.join(HOSTS)), |f| Ok(Some(f)))?;
        let hosts = match &hosts_file {
            Some(source) => Hosts::parse(source, &fleet)?,
            None => Hosts::loopback(&fleet),
        };
        copies.extend(hosts_file.map(|source| (HOSTS.into(), source)));

        let mut grouping = None;
        if let Some(path) = &request.forecast {
            let source = Source::read(path)?;
            let trace = parse_trace(&source, &fleet, &TraceOptions::default())?;
            warnings.extend(trace.warnings());
            if is_new {
                grouping = places::found(&mut fleet, &Forecast { contacts: trace.contacts });
            }
            let name = Path::new("forecast").with_extension(path.extension().unwrap_or_default());
            record.forecast = Some(name.clone());
            copies.push((name, source));
        }
        if is_new {
            fleet.found();
        }

        let revoked = Revoked::load(&dir.join(REVOKED))?;
        let (settings, new_keys, charter, amended) = Default::default();
        let mut deployment = Self {
            dir,
            request,
            fleet,
            authority,
            record,
            revoked,
            copies,
            programs,
            bundles: Bundles::default(),
            settings,
            new_keys,
            charter,
            amended,
            is_new,
            grouping,
            warnings,
        };
        let old = deployment.last_signed(&fleet_source)?;
        // The run that signed it may have been interrupted before it wrote the list.
        deployment.revoked.extend(old.iter().flat_map(|it| it.clauses.revoked.clone()));
        deployment.retire()?;
        deployment.settings = (deployment.fleet.ids())
            .filter(|&id| !deployment.is_retired(id))
            .map(|id| deployment.settings_of(id, &hosts))
            .collect::<Result<_, _>>()?;
        deployment.issue_keys()?;
        deployment.sign(&fleet_source, &hosts, old)?;
        Ok(deployment)
    }

    fn retire(&mut self) -> Result<(), Error> {
        let Request { retire, rekey, .. } = self.request;
        if let Some(name) = retire.iter().chain(rekey).find(|n| self.fleet.find(n).is_none()) {
            return Err(Error::Refused(format!("the fleet has no node {name:?}")));
        }
        for name in retire {
            self.revoked.insert(name.clone());
        }
        if let Some(name) = rekey.iter().find(|name| self.revoked.contains(name)) {
            return Err(Error::Refused(format!("{name} is retired, so it gets no new key")));
        }
        Ok(())
    }

    /// Each certificate is recorded before it is in a folder, so that a rekey can revoke them all.
    fn issue_keys(&mut self) -> Result<(), Error> {
        for Settings { name, keys, .. } in &self.settings {
            let keys = node_dir(self.dir, name).join(keys);
            let issued = self.record.certificates.entry(name.clone()).or_default();
            let found = Credentials::fingerprint_in(&keys).ok();
            if found.clone().is_some_and(|found| issued.fingerprints.insert(found)) {
                issued.lacks_one = false;
            }
            let is_rekeyed = self.request.rekey.contains(name);
            if is_rekeyed && issued.lacks_one {
                let cause = format!("copy the node.pem that {name} uses here, to have it revoked");
                return Err(refusal(&keys, cause));
            } else if is_rekeyed {
                for old in &issued.fingerprints {
                    self.revoked.insert(old.clone());
                }
            }
            // The run that revoked the key may have been interrupted.
            let is_revoked = found.is_some_and(|found| self.revoked.contains(&found));
            if is_rekeyed || is_revoked || !Credentials::exist_in(&keys) {
                let new = self.authority.issue(name)?;
                issued.fingerprints.insert(new.fingerprint());
                self.new_keys.insert(name.clone(), new);
            }
        }
        Ok(())
    }

    /// A node whose key cannot be read here makes it known in its own letters.
    fn letter_keys(&self) -> BTreeMap<String, PublicKey> {
        let key = |Settings { name, keys, .. }: &Settings| {
            let kept = || Credentials::load(&node_dir(self.dir, name).join(keys)).ok();
            let credentials = self.new_keys.get(name).cloned().or_else(kept)?;
            Some((name.clone(), PublicKey::of(&credentials)))
        };
        self.settings.iter().filter_map(key).collect()
    }

    /// Signs anew only if something has changed, since every node restarts for a new charter.
    fn sign(&mut self, source: &Source, hosts: &Hosts, old: Option<Charter>) -> Result<(), Error> {
        if let Some(old) = &old {
            self.compare(old).map_err(|cause| refusal(source.path(), cause))?;
        } else if !self.is_new {
            let cause = "it is missing, so the change cannot be checked; copy it here from a node";
            return Err(refusal(&self.dir.join(FLEET), cause));
        }
        self.warnings.extend(places::warning(&self.fleet));
        let founders = self.record.founders;
        let added = self.fleet.ids().skip(founders.unwrap_or_default());
        let dialled = added.filter(|&node| !self.record.radio && !self.is_retired(node));
        let address = |node| (self.fleet.node(node).name.clone(), hosts.of(node).link());
        let hash = |program: &Program| (program.kind.clone(), Hash::of(&program.bytes).to_string());
        let mut clauses = Clauses {
            at: old.as_ref().and_then(|old| old.clauses.at),
            founders,
            places: Places::of(&self.fleet),
            revoked: self.revoked.entries().map(String::from).collect(),
            keys: self.letter_keys(),
            addresses: dialled.map(address).collect(),
            programs: self.programs.iter().map(hash).collect(),
            installed: programs::installed(
                &self.fleet,
                &self.programs,
                &self.request.installed,
                old.as_ref(),
            )
            .map_err(|cause| refusal(source.path(), cause))?,
            ..Clauses::default()
        };
        self.bundles = Bundles::cut(source, &self.fleet, self.dir, old.as_ref())?;
        self.warnings.extend(self.bundles.warnings());
        self.bundles.add_to(&mut clauses, &self.fleet, old.as_ref());
        let draft = Charter::sign(source.text(), &clauses, &self.authority)?;
        // Paths are as every node reads them, but for those in its own folder.
        let draft = Charter::parse(&Source::new(source.path(), &draft))?;
        clauses.samples = corvid_daemon::vouches::samples(&draft);
        self.warnings.extend(programs::unvouched(&draft, old.as_ref().map(|old| &old.fleet)));
        let mut text = Charter::sign(source.text(), &clauses, &self.authority)?;
        if old.as_ref().is_none_or(|old| old.text() != text) {
            // The operator's clock may have been set back.
            clauses.at =
                Some(Timestamp::now()).max(clauses.at.map(|at| at + Duration::from_secs(1)));
            text = Charter::sign(source.text(), &clauses, &self.authority)?;
        }
        if let Some(old) = old {
            self.amended = old.text() != text;
            // An earlier release may have recorded neither.
            let commands = programs::commands(&Source::new(source.path(), &old.text()))?;
            record::note(&mut self.record.commands, &old.fleet, &commands);
            record::note(&mut self.record.programs, &old.fleet, &old.clauses.programs);
        }
        self.hold_versions_to_their_past(source, clauses.programs)?;
        if text.len() > FILE_BYTES {
            self.warnings.push("the fleet file is over 1 MB, so copy it to each node".into());
        }
        self.charter = text;
        Ok(())
    }

    /// Otherwise a plan's results would come from two programs, and nothing would flag that.
    fn hold_versions_to_their_past(
        &mut self,
        source: &Source,
        mut programs: BTreeMap<String, String>,
    ) -> Result<(), Error> {
        programs.extend(self.bundles.contents());
        for (part, known, hashes) in [
            ("program", &mut self.record.programs, programs),
            ("command or environment", &mut self.record.commands, programs::commands(source)?),
        ] {
            let changed = record::note(known, &self.fleet, &hashes);
            if let Some(name) = changed.iter().find(|it| !self.request.same_output.contains(it)) {
                let cause = format!(
                    "the {part} of kind {name} has changed and its version has not, or was used \
                     before; raise the version, or add --same-output {name} if it gives the same \
                     bytes as before"
                );
                return Err(refusal(source.path(), cause));
            }
        }
        Ok(())
    }

    /// The operator may have edited the folder's own file, so a copy that verifies counts first.
    /// Releases before 0.4.0 kept no second one.
    fn last_signed(&self, source: &Source) -> Result<Option<Charter>, Error> {
        let (path, any_key) = (self.dir.join(FLEET), self.authority.issue(AUTHORITY)?);
        let signed = |path: &Path| Charter::read(path).ok().filter(|it| it.verifies(&any_key));
        let copies = signed(&path).into_iter().chain(signed(&issued_path(&path)));
        if let Some(last) = copies.max_by_key(Charter::rank) {
            return Ok(Some(last));
        }
        let old = read_if_there(&path)?.as_ref().map(Charter::parse).transpose()?;
        // 0.1.0 signed nothing.
        let was_signed = |it: &Charter| it.clauses.at.is_some();
        let is_edit =
            Charter::parse(source).is_ok_and(|it| was_signed(&it) && !it.verifies(&any_key));
        if old.as_ref().is_some_and(was_signed) && is_edit && self.dir.join(RECORD).exists() {
            let cause = "it is not as it was signed, so the change cannot be checked; undo your \
                         edits and run init once, or give init the file that it was made from";
            return Err(refusal(&path, cause));
        }
        Ok(old)
    }

    fn compare(&mut self, old: &Charter) -> Result<(), String> {
        old.check_roles_of(&self.fleet)?;
        if self.fleet.name != old.fleet.name {
            return Err(format!(
                "the fleet's name must stay {}, which is in every store",
                old.fleet.name
            ));
        }
        if !self.is_new {
            self.grouping = places::follow(old, &mut self.fleet)?;
        }
        Ok(())
    }

    fn is_retired(&self, node: NodeId) -> bool {
        self.revoked.contains(&self.fleet.node(node).name)
    }

    /// An operator's edits are kept, except to what the request and the hosts file decide.
    fn settings_of(&self, node: NodeId, hosts: &Hosts) -> Result<Settings, Error> {
        let (name, place, record) = (&self.fleet.node(node).name, hosts.of(node), &self.record);
        let file = node_dir(self.dir, name).join(settings::FILE_NAME);
        let mut settings = match read_if_there(&file)? {
            Some(source) => toml::from_str(source.text()).map_err(|e| refusal(&file, e))?,
            None => {
                let mut fresh = Settings::new(name, record.mission_epoch);
                fresh.api.listen = place.api();
                fresh
            }
        };
        settings.mission_epoch = record.mission_epoch;
        settings.forecast = record.forecast.clone().or(settings.forecast);
        settings.revoked = Some(REVOKED.into());
        settings.rehearsal = record.rehearsal.clone().or(settings.rehearsal);
        if record.radio {
            (settings.listen, settings.radios) = (None, vec![place.radio()]);
            settings.peers.clear();
        } else {
            let peers = self.fleet.ids().filter(|&peer| peer != node && !self.is_retired(peer));
            let entry = |peer| (self.fleet.node(peer).name.clone(), hosts.of(peer).link());
            (settings.listen, settings.peers) = (Some(place.listen()), peers.map(entry).collect());
        }
        Ok(settings)
    }

    fn write_programs(&self, dir: &Path) -> Result<(), KeyError> {
        self.programs.iter().try_for_each(|it| write_program(&dir.join(&it.path), &it.bytes))
    }

    fn write(self) -> Result<Summary, Error> {
        let Self { dir, authority, record, .. } = &self;
        authority.save(&dir.join(AUTHORITY))?;
        self.write_programs(dir)?;
        self.bundles.write(dir)?;
        for (name, source) in &self.copies {
            write_private(&dir.join(name), source.text())?;
        }
        write_private(&dir.join(FLEET), &self.charter)?;
        write_private(&issued_path(&dir.join(FLEET)), &self.charter)?;
        let revoked: String = self.revoked.entries().flat_map(|entry| [entry, "\n"]).collect();
        write_private(&dir.join(REVOKED), &revoked)?;
        write_private(&dir.join(RECORD), &to_toml(record)?)?;

        // A folder takes a dozen fsyncs, which a disk serves faster together.
        let write_folder = |settings: &Settings| {
            let (name, folder) = (&settings.name, node_dir(dir, &settings.name));
            let keys = self.new_keys.get(name);
            keys.map_or(Ok(()), |keys| keys.save(&folder.join(&settings.keys)))?;
            give_credential(&folder, settings)?;
            add_revoked(&self.revoked, &folder.join(REVOKED))?;
            self.write_programs(&folder)?;
            self.bundles.copy_to(dir, &folder)?;
            if let Some(file) = &record.forecast {
                link_or_copy(&dir.join(file), &folder.join(file))?;
            }
            write_private(&issued_path(&folder.join(FLEET)), &self.charter)?;
            // A node that runs from this folder acts on the fleet file, so that comes last.
            write_private(&folder.join(FLEET), &self.charter)?;
            write_private(&folder.join(settings::FILE_NAME), &to_toml(settings)?)?;
            Ok(keys.map(|_| name.clone()))
        };
        let keyed: Result<Vec<_>, Error> = self.settings.par_iter().map(write_folder).collect();
        let keyed = keyed?.into_iter().flatten().collect();
        let retired = record.nodes.iter().filter(|name| self.revoked.contains(name));
        let retired = retired.cloned().collect();
        let has_scripts =
            self.fleet.kinds.values().any(|it| it.command.is_some() && !it.checks_writes);
        let nodes = self.settings.len();
        let Self { amended, grouping, warnings, .. } = self;
        Ok(Summary { nodes, keyed, retired, amended, grouping, has_scripts, warnings })
    }
}

fn refusal(path: &Path, cause: impl ToString) -> Error {
    Error::Refused(format!("{}: {}", path.display(), cause.to_string().trim_end()))
}

fn read_if_there(path: &Path) -> Result<Option<Source>, corvid_formats::Error> {
    path.exists().then(|| Source::read(path)).transpose()
}

fn to_toml(value: &impl Serialize) -> Result<String, Error> {
    toml::to_string(value).map_err(|cause| Error::Refused(cause.to_string()))
}

/// Each node's file is its own, so what an operator has written there stays, and only there.
fn add_revoked(revoked: &Revoked, path: &Path) -> Result<(), Error> {
    let old = read_if_there(path)?;
    let mut lines: Vec<_> = old.iter().flat_map(|source| source.text().lines()).collect();
    let missing: Vec<_> = revoked.entries().filter(|entry| !lines.contains(entry)).collect();
    lines.extend(missing);
    Ok(write_private(path, &lines.into_iter().flat_map(|line| [line, "\n"]).collect::<String>())?)
}

/// Links rather than copies where it can, for a forecast can be megabytes and nodes a thousand.
/// It is not for a file that an operator copies over, since that would change every link.
fn link_or_copy(original: &Path, path: &Path) -> Result<(), KeyError> {
    let replace = || -> io::Result<()> {
        let draft = path.with_added_extension("draft");
        fs::create_dir_all(path.with_file_name(""))?;
        fs::remove_file(&draft).ok();
        fs::hard_link(original, &draft).or_else(|_| fs::copy(original, &draft).map(drop))?;
        fs::rename(&draft, path)?;
        // A rename onto another link to the same file leaves both.
        fs::remove_file(&draft).ok();
        Ok(())
    };
    replace().map_err(|cause| KeyError::File { path: path.into(), cause })
}
