//! A node's settings file, `node.toml`.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::{fs, io};

use corvid_formats::Source;
pub use jiff::Timestamp;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::mail::settings::Mail;

pub const FILE_NAME: &str = "node.toml";
pub const DEFAULT_API_PORT: u16 = 7420;
/// The tasks' folder, in the data folder.
pub(crate) const WORK: &str = "work";
const MAX_THREADS: usize = 64;

/// In a file, each path is relative to that file. [`Settings::load`] makes them absolute.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// This node's name in the fleet file.
    pub name: String,
    pub fleet: PathBuf,
    /// The contacts to expect, in any format that a scenario's `forecast` takes.
    pub forecast: Option<PathBuf>,
    /// The moment from which the forecast and deadlines count. The same on every node.
    pub mission_epoch: Timestamp,
    /// Everything that the node writes goes here.
    pub data: PathBuf,
    /// The folder with `ca.pem`, `node.pem` and `node.key`.
    pub keys: PathBuf,
    /// The names and certificates that may no longer link. Read again on SIGHUP.
    pub revoked: Option<PathBuf>,
    /// Where peers can dial this node.
    pub listen: Option<SocketAddr>,
    /// Radios to attach to, each a `host:port`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub radios: Vec<String>,
    /// The default is the product's best.
    pub policy: Option<String>,
    /// Threads for links and the API. The default is 2.
    pub threads: Option<usize>,
    /// Off, tasks have all the access to files and network that the node has. The default is on.
    pub sandbox: Option<bool>,
    /// Folders of installed programs that tasks may read, beyond the system's own.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub readable: Vec<PathBuf>,
    pub api: Api,
    /// The `host:port` of each node to dial, by name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub peers: BTreeMap<String, String>,
    #[serde(default, skip_serializing_if = "Mail::is_empty")]
    pub mail: Mail,
    pub rehearsal: Option<Rehearsal>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Api {
    /// Port 0 takes any free port.
    #[serde(default = "default_api_address")]
    pub listen: SocketAddr,
    /// The file with the secret that clients must present.
    pub credential: PathBuf,
    /// The node writes the address that it listens on to this file.
    pub address_file: Option<PathBuf>,
}

fn default_api_address() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, DEFAULT_API_PORT).into()
}

/// Only for nodes that stand in for a fleet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Rehearsal {
    /// Mission seconds in a real second.
    pub time_scale: f64,
    /// Each stored byte of a dataset stands for this many.
    pub data_scale: u64,
    /// A [`ClockFault`], if the file exists. Read again on SIGHUP.
    pub clock_file: Option<PathBuf>,
    /// Where to append the [`crate::event_log`].
    pub event_log: Option<PathBuf>,
}

impl Default for Rehearsal {
    fn default() -> Self {
        Self { time_scale: 1.0, data_scale: 1, clock_file: None, event_log: None }
    }
}

/// How a rehearsing node's clocks are wrong.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClockFault {
    pub drift_ppm: f64,
    /// In mission time.
    pub wall_offset_ms: i64,
}

#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct SettingsError {
    pub path: PathBuf,
    pub cause: String,
}

impl SettingsError {
    pub(crate) fn new(path: &Path, cause: impl ToString) -> Self {
        Self { path: path.into(), cause: cause.to_string() }
    }
}

pub(crate) fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, SettingsError> {
    let source = Source::read(path).map_err(|error| SettingsError::new(path, error.cause))?;
    toml::from_str(source.text())
        .map_err(|cause| SettingsError::new(path, cause.to_string().trim_end()))
}

/// Replaces a file in one move, so that a reader never sees half of it.
pub(crate) fn replace_file(path: &Path, text: &str) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    fs::write(&draft, text)?;
    fs::rename(draft, path)
}

impl Settings {
    /// A node whose files have their usual names beside its settings, and that has no links yet.
    pub fn new(name: impl Into<String>, mission_epoch: Timestamp) -> Self {
        Self {
            name: name.into(),
            fleet: "fleet.toml".into(),
            forecast: None,
            mission_epoch,
            data: "data".into(),
            keys: "keys".into(),
            revoked: None,
            listen: None,
            radios: Vec::new(),
            policy: None,
            threads: None,
            sandbox: None,
            readable: Vec::new(),
            api: Api {
                listen: default_api_address(),
                credential: "credential".into(),
                address_file: None,
            },
            peers: BTreeMap::new(),
            mail: Mail::default(),
            rehearsal: None,
        }
    }

    /// Reads a settings file, or the `node.toml` in a folder.
    pub fn load(path: &Path) -> Result<Self, SettingsError> {
        let file = if path.is_dir() { path.join(FILE_NAME) } else { path.into() };
        let mut settings: Self = read_toml(&file)?;
        let mut base = std::path::absolute(&file).map_err(|e| SettingsError::new(&file, e))?;
        base.pop();
        let data = base.join(&settings.data);
        for path in settings.outside_paths() {
            *path = base.join(&path);
            if path.starts_with(&data) {
                let cause = format!("{} must be outside the data folder", path.display());
                return Err(SettingsError::new(&file, cause));
            }
        }
        settings.mail.folders = (!settings.mail.peers.is_empty()).then(|| (base, data.clone()));
        settings.data = data;
        settings.check().map_err(|cause| SettingsError::new(&file, cause))?;
        Ok(settings)
    }

    /// The files that must outlive the data folder.
    fn outside_paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let rehearsal =
            self.rehearsal.iter_mut().flat_map(|r| [&mut r.clock_file, &mut r.event_log]);
        let optional = [&mut self.forecast, &mut self.revoked, &mut self.api.address_file];
        [&mut self.fleet, &mut self.keys, &mut self.api.credential]
            .into_iter()
            .chain(optional.into_iter().chain(rehearsal).flatten())
            .chain(&mut self.readable)
            .chain(self.mail.paths())
    }

    fn check(&self) -> Result<(), String> {
        if !(0.001..=1e6).contains(&self.time_scale()) {
            Err("time_scale must be from 0.001 to 1000000".into())
        } else if self.data_scale() == 0 {
            Err("data_scale must be at least 1".into())
        } else if self.threads.is_some_and(|threads| !(1..=MAX_THREADS).contains(&threads)) {
            Err(format!("threads must be from 1 to {MAX_THREADS}"))
        } else {
            self.mail.check(&self.name)
        }
    }

    /// Fails only for a path that is not UTF-8.
    pub fn to_toml(&self) -> Result<String, toml::ser::Error> {
        toml::to_string(self)
    }

    pub(crate) fn work_folder(&self) -> PathBuf {
        self.data.join(WORK)
    }

    pub fn time_scale(&self) -> f64 {
        self.rehearsal.as_ref().map_or(1.0, |rehearsal| rehearsal.time_scale)
    }

    pub fn data_scale(&self) -> u64 {
        self.rehearsal.as_ref().map_or(1, |rehearsal| rehearsal.data_scale)
    }

    /// Where a client on this machine finds the node.
    pub fn api_address(&self) -> Result<SocketAddr, SettingsError> {
        let mut address = match &self.api.address_file {
            Some(path) if self.api.listen.port() == 0 => {
                let text = fs::read_to_string(path).map_err(|e| SettingsError::new(path, e))?;
                text.trim().parse().map_err(|cause| SettingsError::new(path, cause))?
            }
            _ => self.api.listen,
        };
        if address.ip().is_unspecified() {
            address.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        Ok(address)
    }

    pub(crate) fn clock_fault(&self) -> Result<ClockFault, SettingsError> {
        let file = self.rehearsal.as_ref().and_then(|rehearsal| rehearsal.clock_file.as_deref());
        let Some(path) = file.filter(|path| path.exists()) else {
            return Ok(ClockFault::default());
        };
        let fault: ClockFault = read_toml(path)?;
        if fault.drift_ppm.abs() <= 500_000.0 {
            Ok(fault)
        } else {
            Err(SettingsError::new(path, "drift_ppm must be from -500000 to 500000"))
        }
    }
}

impl ClockFault {
    pub fn write(&self, path: &Path) -> io::Result<()> {
        replace_file(path, &toml::to_string(self).map_err(io::Error::other)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(edit: impl Fn(String) -> String) -> (PathBuf, Result<Settings, String>) {
        let dir = tempfile::tempdir().unwrap();
        let text = Settings::new("rover-1", Timestamp::UNIX_EPOCH).to_toml().unwrap();
        fs::write(dir.path().join(FILE_NAME), edit(text)).unwrap();
        (dir.path().into(), Settings::load(dir.path()).map_err(|error| error.to_string()))
    }

    #[test]
    fn paths_are_relative_to_the_file() {
        let (dir, settings) = load(|text| text);
        let settings = settings.unwrap();
        assert_eq!([settings.data, settings.keys], [dir.join("data"), dir.join("keys")]);
    }

    #[test]
    fn a_byte_order_mark_and_any_line_ends_are_read() {
        for end in ["\r\n", "\r"] {
            let settings = load(|text| format!("\u{feff}{}", text.replace('\n', end))).1;
            assert_eq!(settings.unwrap().name, "rover-1");
        }
    }

    #[test]
    fn bad_settings_are_refused_by_name() {
        for (from, to, cause) in [
            ("name =", "nmae =", "unknown field `nmae`"),
            ("\"keys\"", "\"data/keys\"", "must be outside the data folder"),
            ("[api]", "threads = 0\n[api]", "threads must be"),
            ("[api]", "[rehearsal]\ntime_scale = nan\n[api]", "time_scale must be"),
            ("[api]", "[rehearsal]\ndata_scale = 0\n[api]", "data_scale must be"),
        ] {
            let error = load(|text| text.replace(from, to)).1.unwrap_err();
            assert!(error.contains(FILE_NAME) && error.contains(cause), "{error}");
        }
    }
}
