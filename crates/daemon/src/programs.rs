//! Which kinds' programs this machine has.
//!
//! A charter can arrive before a program does. The old program must not then run under the new
//! version's name, or one plan would mix the results of two.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use corvid_core::fleet::Kind;
pub use corvid_runner::find_program as path;
use parking_lot::Mutex;

use crate::charter::Charter;

/// As a charter gives it.
fn hash(kind: &Kind) -> Option<String> {
    let file = File::open(path(kind)?).ok()?;
    Some(blake3::Hasher::new().update_reader(file).ok()?.finalize().to_string())
}

/// Changes whenever the program does, or a file that its command names, such as a script. `None`
/// if there is no such program.
pub fn stamp(kind: &Kind) -> Option<i64> {
    let program = path(kind).filter(|path| path.is_file())?;
    let words = kind.command.iter().flatten().skip(1).filter(|word| word.starts_with('/'));
    let files = words.map(PathBuf::from).chain([program]).filter_map(|path| path.metadata().ok());
    let times = files.map(|file| file.mtime().wrapping_mul(1_000_000_000) ^ file.mtime_nsec());
    Some(times.fold(0, i64::wrapping_add))
}

/// Why this node cannot run the kind, if it cannot.
pub fn lack(charter: &Charter, name: &str) -> Option<&'static str> {
    let kind = charter.fleet.kinds.get(name).filter(|kind| kind.command.is_some())?;
    match stamp(kind) {
        None => Some("its program is not installed"),
        Some(stamp) if charter.outdated.get(name) == Some(&stamp) => {
            Some("its program is still that of an earlier version")
        }
        Some(_) => None,
    }
}

/// The [`Charter::outdated`] of a node that goes from `old` to `new` with nobody at hand.
pub fn outdated(old: &Charter, new: &Charter) -> BTreeMap<String, i64> {
    let is_outdated = |&(name, kind): &(&String, &Kind)| {
        let was = old.fleet.kinds.get(name);
        let lacked = old.outdated.contains_key(name) && lack(old, name).is_some();
        let raised = was.is_none_or(|was| was.version != kind.version);
        match new.terms.programs.get(name) {
            // A build for another processor has another hash, and stays until the kind changes.
            Some(signed) => {
                (lacked || raised || old.terms.programs.get(name) != Some(signed))
                    && hash(kind).as_ref() != Some(signed)
            }
            None if lacked => was.and_then(stamp) == stamp(kind),
            // A command that changed with the version is itself the new program.
            None => raised && was.is_some_and(|was| was.command == kind.command),
        }
    };
    let kinds = new.fleet.kinds.iter().filter(is_outdated);
    kinds.filter_map(|(name, kind)| Some((name.clone(), stamp(kind)?))).collect()
}

/// Notices a signed program that is replaced under a running node, as when the next version is
/// copied ahead of its charter.
pub struct Guard(BTreeMap<String, Guarded>);

struct Guarded {
    signed: String,
    /// The stamp at the last look, and whether the program could run then.
    seen: Mutex<(Option<i64>, bool)>,
}

impl Guard {
    /// What is installed now may run, signed or not: the operator started the node on it.
    pub fn new(charter: &Charter) -> Self {
        let guarded = charter.terms.programs.iter().filter_map(|(name, signed)| {
            let seen = Mutex::new((stamp(charter.fleet.kinds.get(name)?), true));
            Some((name.clone(), Guarded { signed: signed.clone(), seen }))
        });
        Self(guarded.collect())
    }

    pub fn allows(&self, name: &str, kind: &Kind) -> bool {
        let Some(Guarded { signed, seen }) = self.0.get(name) else { return true };
        let (stamp, mut seen) = (stamp(kind), seen.lock());
        if seen.0 != stamp {
            *seen = (stamp, hash(kind).as_ref() == Some(signed));
        }
        seen.1
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::time::{Duration, SystemTime};

    use corvid_formats::Source;

    use super::*;
    use crate::charter::tests::fleet_text;

    #[test]
    fn a_program_does_not_run_as_another_version() {
        let dir = tempfile::tempdir().unwrap();
        let program = dir.path().join("p");
        let follow = |old: Option<&Charter>, version: u32, flag: &str, signed: Option<&str>| {
            let kind = format!("[kind.k]\nversion='{version}'\ncommand=['./p', '{flag}']");
            let source = Source::new(dir.path().join("fleet.toml"), &fleet_text(&["a"], &kind));
            let mut new = Charter::parse(&source).unwrap();
            let hash = signed.map(|text| ("k".into(), blake3::hash(text.as_bytes()).to_string()));
            new.terms.programs.extend(hash);
            new.outdated = old.map(|old| outdated(old, &new)).unwrap_or_default();
            new
        };
        let runs = |charter: &Charter| lack(charter, "k").is_none();
        let first = follow(None, 1, "-a", None);
        assert!(!runs(&first));
        fs::write(&program, "one").unwrap();
        assert!(runs(&first));
        assert!(runs(&follow(Some(&first), 1, "-a", None)));
        assert!(runs(&follow(Some(&first), 2, "-b", None)));
        assert!(runs(&follow(Some(&first), 2, "-a", Some("one"))));
        assert!(!runs(&follow(Some(&first), 2, "-b", Some("two"))));

        let signed = follow(None, 1, "-a", Some("one"));
        let guard = Guard::new(&signed);
        for (seconds, text) in [(1, "two"), (2, "one")] {
            fs::write(&program, text).unwrap();
            let time = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
            File::open(&program).unwrap().set_modified(time).unwrap();
            assert_eq!(guard.allows("k", &signed.fleet.kinds["k"]), text == "one");
        }

        let raised = follow(Some(&first), 2, "-a", None);
        let later = follow(Some(&raised), 2, "-a", None);
        assert!(!runs(&raised) && !runs(&later));
        File::open(&program).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        assert!(runs(&later) && runs(&follow(Some(&later), 2, "-a", None)));
    }
}
