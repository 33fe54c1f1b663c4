//! The programs that a fleet file names by a path from its own folder. They go wherever it goes.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Component, Path, PathBuf};
use std::time::Duration;

use corvid_core::fleet::Fleet;
use corvid_core::ids::Hash;
use corvid_core::ledger::decrees::FILE_BYTES;
use corvid_daemon::charter::{Charter, Installed};
use corvid_daemon::settings::Timestamp;
use corvid_daemon::vouches::Signed;
use corvid_formats::{BUNDLE, Source, parse_fleet};

use crate::{Error, refusal};

/// What a deployment's folder and a node's folder use for themselves.
const TAKEN: [&str; 10] = [
    crate::AUTHORITY,
    crate::RECORD,
    crate::FLEET,
    crate::HOSTS,
    crate::REVOKED,
    corvid_daemon::settings::FILE_NAME,
    "nodes",
    "data",
    "keys",
    "credential",
];

pub struct Program {
    pub kind: String,
    /// From the fleet file's folder, and inside it.
    pub path: PathBuf,
    pub bytes: Vec<u8>,
}

/// Reads those of a fleet file that has been checked. It warns of each that it must leave out.
pub fn gather(fleet: &Source, warnings: &mut Vec<String>) -> Result<Vec<Program>, Error> {
    let file: toml::Table = toml::from_str(fleet.text()).map_err(|e| refusal(fleet.path(), e))?;
    let mut programs = Vec::new();
    for (kind, table) in file.get("kind").and_then(toml::Value::as_table).into_iter().flatten() {
        let program = table.get("command").and_then(|command| command.get(0)?.as_str());
        let Some(program) = program.filter(|word| {
            word.contains('/') && !word.starts_with('/') && !word.starts_with(BUNDLE)
        }) else {
            continue;
        };
        let mut warn = |cause: &str| warnings.push(format!("kind {kind}: {program} {cause}"));
        let path: PathBuf =
            Path::new(program).components().filter(|part| *part != Component::CurDir).collect();
        if path.components().any(|part| part == Component::ParentDir) {
            warn("is outside the fleet file's folder, so install it on each node");
        } else if let Some(name) = TAKEN.iter().find(|name| path.starts_with(name)) {
            warn(&format!("is not copied, because a node's folder has its own use for {name}"));
        } else {
            match fs::read(fleet.path().with_file_name(&path)) {
                Ok(bytes) => {
                    if bytes.len() > FILE_BYTES {
                        warn("is over 1 MB, so it does not travel over the links");
                    }
                    programs.push(Program { kind: kind.clone(), path, bytes });
                }
                Err(cause) => warn(&format!("is not copied, so install it on each node: {cause}")),
            }
        }
    }
    Ok(programs)
}

/// By kind, a hash of its command, environment and device, wherever the fleet file lies.
pub fn commands(fleet: &Source) -> Result<BTreeMap<String, String>, Error> {
    let mut hashes = BTreeMap::new();
    for (name, kind) in parse_fleet(&Source::new("/fleet.toml", fleet.text()))?.kinds {
        let variables = kind.environment.iter().map(|(key, value)| format!("{key}={value}\0"));
        let words = kind.command.iter().flatten().map(|word| format!("\0{word}"));
        let device = kind.device.iter().map(|name| format!("\0\0{name}"));
        let text: String = variables.chain(words).chain(device).collect();
        hashes.insert(name, Hash::of(text.as_bytes()).to_string());
    }
    Ok(hashes)
}

/// The authority's vouches for `fleet`: those for `kinds`, and those of `old` whose version stays.
pub fn installed(
    fleet: &Fleet,
    signed: &[Program],
    kinds: &[String],
    old: Option<&Charter>,
) -> Result<BTreeMap<String, Installed>, String> {
    let version = |name: &String| {
        let kind = fleet.kinds.get(name).filter(|kind| kind.command.is_some())?;
        let signed = Signed { program: signed.iter().any(|it| it.kind == *name), bundle: None };
        signed.needs_vouch(kind).then(|| kind.version.clone())
    };
    let mut installed = old.map(|old| old.clauses.installed.clone()).unwrap_or_default();
    installed.retain(|name, term| version(name).as_ref() == Some(&term.version));
    // A node tells by this that no earlier file had it, so it must follow them whatever the clock says.
    let after = old.and_then(|old| old.clauses.at).map(|at| at + Duration::from_secs(1));
    let at = Timestamp::now().max(after.unwrap_or_default());
    for name in kinds {
        let version = version(name).ok_or_else(|| {
            format!("--installed {name} names no kind whose program is installed on each node")
        })?;
        installed.insert(name.clone(), Installed { version, at });
    }
    Ok(installed)
}

/// A warning for each new kind or version that no node will run until somebody vouches for it.
pub fn unvouched(new: &Charter, old: Option<&Fleet>) -> Vec<String> {
    let mut warnings = Vec::new();
    for (name, kind) in new.fleet.kinds.iter().filter(|(_, kind)| kind.command.is_some()) {
        let signed = Signed::of(new, name);
        let is_unknown = match old.and_then(|old| old.kinds.get(name)) {
            Some(was) => was.version != kind.version && signed.needs_vouch(kind),
            None => kind.name(name) == name && signed.copied_by_hand(kind).any(|it| !it.exists()),
        };
        if is_unknown && !new.clauses.installed.contains_key(name) {
            warnings.push(format!(
                "kind {name}: a node runs this version once it is told `corvid installed {name} {}`; \
                 if all nodes have the program already, add --installed {name}",
                kind.version
            ));
        }
    }
    warnings
}
