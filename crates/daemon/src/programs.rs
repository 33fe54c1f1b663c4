//! Which kinds' programs this machine has.
//!
//! A charter can arrive before a program does. The old program must not then run under the new
//! version's name, or one plan would mix the results of two.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use corvid_core::fleet::Kind;
pub use corvid_runner::find_program as path;
use parking_lot::Mutex;
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::io::ioctl_fionread;

use crate::charter::{Charter, Seen};

/// Paths that lead to the node's own files, such as its log. Like folders, they change with no
/// installation.
const VIEWS: [&str; 5] = ["/dev/stdin", "/dev/stdout", "/dev/stderr", "/dev/fd", "/proc"];
/// An operator's swap spoils one run of a task. After this many in a row, the task is the cause.
const MOST_SPOILT_RUNS: u32 = 3;

/// As a charter gives it.
fn hash(kind: &Kind) -> Option<String> {
    let file = File::open(path(kind)?).ok()?;
    Some(blake3::Hasher::new().update_reader(file).ok()?.finalize().to_string())
}

/// The program, and each absolute path in the command, each with its word.
fn paths(kind: &Kind) -> impl Iterator<Item = (&String, Option<PathBuf>)> {
    let mut words = kind.command.iter().flatten();
    let program = words.next().map(|word| (word, path(kind)));
    let named = words.filter(|word| word.starts_with('/'));
    program.into_iter().chain(named.map(|word| (word, Some(word.into()))))
}

fn time(path: &Path) -> Option<i64> {
    let file = path.metadata().ok()?;
    Some(file.mtime().wrapping_mul(1_000_000_000) ^ file.mtime_nsec())
}

/// `None` unless it is a file that an installation may change.
fn time_of_file(path: Option<PathBuf>) -> Option<i64> {
    time(&path.filter(|path| path.is_file() && !VIEWS.iter().any(|view| path.starts_with(view)))?)
}

fn sum(times: impl Iterator<Item = i64>) -> i64 {
    times.fold(0, i64::wrapping_add)
}

/// Changes whenever the program does, or a file that its command names, such as a script. `None`
/// if there is no such program.
pub fn stamp(kind: &Kind) -> Option<i64> {
    path(kind).filter(|path| path.is_file())?;
    Some(sum(paths(kind).filter_map(|(_, path)| time_of_file(path))))
}

impl Seen {
    fn stamp(&self) -> i64 {
        sum(self.times.values().copied())
    }

    fn is_old(&self) -> bool {
        self.old.contains(&self.stamp())
    }
}

/// The charter's note of a kind, brought up to date. A file that is away is taken to be as it was.
fn look(charter: &Charter, name: &str) -> Option<Seen> {
    let kind = charter.fleet.kinds.get(name)?;
    let command = blake3::hash(kind.command.as_ref()?.join("\0").as_bytes()).to_string();
    let was = charter.notes.programs.get(name).cloned().unwrap_or_default();
    // A hash is of the program alone.
    let count = if charter.terms.programs.contains_key(name) { 1 } else { usize::MAX };
    let times = paths(kind).take(count).filter_map(|(word, path)| {
        Some((word.clone(), time_of_file(path).or(was.times.get(word).copied())?))
    });
    Some(Seen { version: kind.version.clone(), command, times: times.collect(), ..was })
}

/// Why this node cannot run the kind, if it cannot. Where the charter has a hash, only bytes count.
pub fn lack(charter: &Charter, name: &str) -> Option<&'static str> {
    let kind = charter.fleet.kinds.get(name).filter(|kind| kind.command.is_some())?;
    if stamp(kind).is_none() {
        return Some("its program is not installed");
    }
    let Some(signed) = charter.terms.programs.get(name) else {
        return is_outdated(charter, name)
            .then_some("its program is still that of an earlier version");
    };
    (hash(kind).as_ref() != Some(signed)).then_some("its program is not the one that was signed")
}

/// Whether the kind's program is one that an earlier charter left behind.
pub fn is_outdated(charter: &Charter, name: &str) -> bool {
    charter.notes.programs.get(name).is_some_and(|seen| !seen.old.is_empty())
        && look(charter, name).is_some_and(|now| now.is_old())
}

/// Brings the note of each kind up to date, and lets `amend` change it.
fn renew_notes(charter: &mut Charter, amend: impl Fn(&Charter, &str, &mut Seen)) {
    for name in charter.fleet.kinds.keys() {
        if let Some(mut now) = look(charter, name) {
            amend(charter, name, &mut now);
            charter.notes.programs.insert(name.clone(), now);
        }
    }
}

/// Notes the programs with which a node starts on this charter.
pub fn note_start(charter: &mut Charter) {
    renew_notes(charter, |charter, name, now| {
        if !charter.terms.programs.contains_key(name) && lack(charter, name).is_none() {
            // A later file may be the next version's, installed ahead of its charter.
            let stamp = now.stamp();
            now.started.entry(now.version.clone()).or_insert(stamp);
        }
    });
}

/// Gives `new` the notes of a node that comes to it from `old`.
pub fn carry_over(old: &Charter, new: &mut Charter) {
    new.notes.programs = old.notes.programs.clone();
    let present = old.fleet.kinds.keys().filter_map(|name| Some((name.clone(), look(old, name)?)));
    new.notes.programs.extend(present);
    renew_notes(new, |new, name, now| {
        let is_old = is_left_behind(old, new, name, now);
        if new.notes.programs.get(name).is_some_and(|was| was.version != now.version) {
            now.old.clear();
        }
        if is_old {
            let at_last_start = old.notes.programs.get(name).map(Seen::stamp);
            now.old.extend(at_last_start.into_iter().chain([now.stamp()]));
            // After a rollback, the version's own program is right whenever it was put back.
            let is_unsigned = !new.terms.programs.contains_key(name);
            let own = now.started.get(&now.version).filter(|_| is_unsigned);
            now.old.retain(|stamp| own != Some(stamp));
        }
    });
}

/// Whether the step from `old` to `new` calls for another program than the one that is there `now`.
fn is_left_behind(old: &Charter, new: &Charter, name: &str, now: &Seen) -> bool {
    let was = new.notes.programs.get(name);
    if let Some(signed) = new.terms.programs.get(name) {
        let is_same = old.terms.programs.get(name) == Some(signed)
            && was.is_some_and(|was| was.version == now.version && !was.is_old());
        return !is_same && hash(&new.fleet.kinds[name]).as_ref() != Some(signed);
    }
    let Some(was) = was else { return false };
    let is_superseded = |charter: &Charter, version| {
        charter.terms.superseded.get(name).and_then(|all| all.get(version)) == Some(&true)
    };
    // Otherwise a command that changed with the version is itself the new program.
    let is_raised = was.version != now.version
        && (was.command == now.command || is_superseded(new, &was.version));
    let keeps_a_file = now.times.values().any(|time| was.times.values().any(|it| it == time));
    keeps_a_file && (is_raised || was.is_old())
        || was.version != now.version && is_superseded(old, &now.version)
}

/// For notes that 0.3.0 left in the fleet file. Its stamps took in folders too.
pub fn adopt_notes(charter: &mut Charter) {
    renew_notes(charter, |charter, name, now| {
        let Some(&noted) = charter.outdated.get(name) else { return };
        let times: Option<Vec<_>> =
            paths(&charter.fleet.kinds[name]).map(|(_, path)| time(&path?)).collect();
        now.old.insert(noted);
        // With a file away, there is no telling whether the others have changed.
        if times.is_none_or(|times| sum(times.into_iter()) == noted) {
            now.old.insert(now.stamp());
        }
    });
}

/// As [`carry_over`], for a file that an operator put in place unsigned. That vouches for the
/// installed programs, except those that the node knows to be of another version.
pub fn carry_over_by_hand(old: &Charter, new: &mut Charter) {
    carry_over(old, new);
    renew_notes(new, |new, name, now| {
        let is_signed = |signed| hash(&new.fleet.kinds[name]).as_ref() == Some(signed);
        if !is_outdated(old, name) && !old.terms.programs.get(name).is_some_and(is_signed) {
            now.old.remove(&now.stamp());
        }
    });
}

/// For a node that has run on an earlier charter and cannot read it, so that any version may be new.
pub fn doubt_unsigned(new: &mut Charter) {
    renew_notes(new, |new, name, now| {
        if !now.version.is_empty() && !new.terms.programs.contains_key(name) {
            now.old.insert(now.stamp());
        }
    });
    adopt_notes(new);
}

/// Tells apart any two states of a program's file, even if one was given the other's times.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Identity {
    inode: (u64, u64),
    size: u64,
    changed: (i64, i64),
}

pub fn identity(kind: &Kind) -> Option<Identity> {
    let file = path(kind)?.metadata().ok()?;
    let changed = (file.ctime(), file.ctime_nsec());
    Some(Identity { inode: (file.dev(), file.ino()), size: file.len(), changed })
}

/// A program as it was when a run began.
pub struct Baseline {
    pub identity: Option<Identity>,
    /// Has an event once the file was written to or moved.
    writes: Option<OwnedFd>,
}

fn watch_writes(kind: &Kind) -> Option<OwnedFd> {
    let writes = inotify::init(CreateFlags::CLOEXEC).ok()?;
    inotify::add_watch(&writes, path(kind)?, WatchFlags::MODIFY | WatchFlags::MOVE_SELF).ok()?;
    Some(writes)
}

/// Notices a program that is replaced under a running node, as when the next version is copied
/// ahead of its charter.
pub struct Guard {
    charter: Arc<Charter>,
    /// The file of each signed program, when it was last found to be right.
    verified: Mutex<BTreeMap<String, Identity>>,
    /// The kinds whose program has changed under a run, perhaps only in its mode, times or links.
    /// Only a watch can tell that from a write, and watches are too scarce for every run.
    restless: Mutex<BTreeSet<String>>,
    /// For each task, how many runs in a row its program has changed under.
    spoilt: Mutex<BTreeMap<String, u32>>,
    refused: AtomicBool,
}

impl Guard {
    pub fn new(charter: &Arc<Charter>) -> Self {
        let (verified, restless, spoilt, refused) = Default::default();
        Self { charter: charter.clone(), verified, restless, spoilt, refused }
    }

    pub fn baseline(&self, name: &str, kind: &Kind) -> Baseline {
        let is_restless = self.restless.lock().contains(name);
        let writes = is_restless.then(|| watch_writes(kind)).flatten();
        Baseline { writes, identity: identity(kind) }
    }

    /// Whether the program is known to have had the same bytes ever since the baseline.
    pub fn is_unchanged(&self, name: &str, kind: &Kind, since: Baseline) -> bool {
        let now = identity(kind);
        if now == since.identity {
            return true;
        }
        self.restless.lock().insert(name.to_owned());
        let file = |identity: Option<Identity>| identity.map(|it| (it.inode, it.size));
        file(now) == file(since.identity)
            && since.writes.is_some_and(|writes| ioctl_fionread(writes) == Ok(0))
            // A write through a mapping, or from another machine, gives no event.
            && self.allows(name, now)
    }

    /// Notes how a run went that could write to its program, and gives whether it is taken to do so.
    pub fn spoils_itself(&self, task: &str, has_changed: bool) -> bool {
        let mut spoilt = self.spoilt.lock();
        let runs = spoilt.remove(task).unwrap_or(0) + 1;
        if has_changed && runs < MOST_SPOILT_RUNS {
            spoilt.insert(task.to_owned(), runs);
        }
        has_changed && runs >= MOST_SPOILT_RUNS
    }

    /// Whether the kind may run, for as long as its program has this identity.
    pub fn allows(&self, name: &str, identity: Option<Identity>) -> bool {
        let is_verified = |identity| self.verified.lock().get(name) == Some(&identity);
        let is_right = if !self.charter.terms.programs.contains_key(name) {
            !is_outdated(&self.charter, name)
        } else if identity.is_some_and(is_verified) {
            true
        } else {
            let right = identity.filter(|_| lack(&self.charter, name).is_none());
            self.verified.lock().extend(right.map(|identity| (name.to_owned(), identity)));
            right.is_some()
        };
        self.refused.fetch_or(!is_right, Ordering::Relaxed);
        is_right
    }

    /// Whether a job was turned away since the last call.
    pub fn take_refusal(&self) -> bool {
        self.refused.swap(false, Ordering::Relaxed)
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
    fn a_signed_program_is_due_for_replacement_whatever_else_its_command_names() {
        let dir = tempfile::tempdir().unwrap();
        let [program, table] = ["p", "table"].map(|name| dir.path().join(name));
        [&program, &table].iter().for_each(|path| fs::write(path, "one").unwrap());
        let signed = |text: &str| {
            let kind = format!("[kind.k]\nversion='{text}'\ncommand=['./p', {table:?}]");
            let source = Source::new(dir.path().join("fleet.toml"), &fleet_text(&["a"], &kind));
            let mut charter = Charter::parse(&source).unwrap();
            charter.terms.programs.insert("k".into(), blake3::hash(text.as_bytes()).to_string());
            charter
        };
        let (mut raised, mut upgraded) = (signed("two"), signed("two"));
        carry_over(&signed("one"), &mut raised);
        upgraded.outdated.insert("k".into(), stamp(&upgraded.fleet.kinds["k"]).unwrap());
        adopt_notes(&mut upgraded);
        for (path, is_due) in [(&table, true), (&program, false)] {
            File::open(path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
            assert_eq!([&raised, &upgraded].map(|it| is_outdated(it, "k")), [is_due; 2]);
        }
    }

    /// The charter that a node has once it has started on this version, with this hash if any.
    fn start_on(dir: &Path, old: Option<&Charter>, version: u32, signed: Option<&str>) -> Charter {
        let kind = format!("[kind.k]\nversion='{version}'\ncommand=['./p']");
        let source = Source::new(dir.join("fleet.toml"), &fleet_text(&["a"], &kind));
        let mut new = Charter::parse(&source).unwrap();
        let hash = signed.map(|text| ("k".into(), blake3::hash(text.as_bytes()).to_string()));
        new.terms.programs.extend(hash);
        old.inspect(|old| carry_over(old, &mut new));
        note_start(&mut new);
        new
    }

    #[test]
    fn a_restart_does_not_make_the_next_versions_program_that_of_a_rollback() {
        let dir = tempfile::tempdir().unwrap();
        let (dir, program) = (dir.path(), dir.path().join("p"));
        fs::write(&program, "one").unwrap();
        let mut first = start_on(dir, None, 1, None);
        File::open(&program).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        note_start(&mut first);
        let back = start_on(dir, Some(&start_on(dir, Some(&first), 2, None)), 1, None);
        assert!(is_outdated(&back, "k"));
    }

    #[test]
    fn a_signed_program_is_due_for_replacement_after_a_start_on_an_unsigned_file() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("p"), "one").unwrap();
        let unsigned = start_on(dir.path(), None, 1, None);
        assert!(is_outdated(&start_on(dir.path(), Some(&unsigned), 1, Some("two")), "k"));
    }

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
            old.inspect(|old| carry_over(old, &mut new));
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

        let signed = Arc::new(follow(None, 1, "-a", Some("one")));
        let guard = Guard::new(&signed);
        for (seconds, text) in [(1, "two"), (2, "one")] {
            fs::write(&program, text).unwrap();
            let time = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
            File::open(&program).unwrap().set_modified(time).unwrap();
            assert_eq!(guard.allows("k", identity(&signed.fleet.kinds["k"])), text == "one");
        }

        let kind = &signed.fleet.kinds["k"];
        for _ in ["without a watch", "with one"] {
            let baseline = guard.baseline("k", kind);
            // Time stamps may be as coarse as a tick of the kernel.
            while identity(kind) == baseline.identity {
                ["two", "one"].iter().for_each(|text| fs::write(&program, text).unwrap());
            }
            assert!(!guard.is_unchanged("k", kind, baseline));
        }

        let log = File::create(dir.path().join("log")).unwrap();
        let by_descriptor = format!("/dev/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&log));
        for word in [&by_descriptor, dir.path().to_str().unwrap()] {
            let raised = follow(Some(&follow(None, 1, word, None)), 2, word, None);
            File::open(word).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
            assert!(!runs(&raised), "{word} is no program");
        }

        let source = Source::new(dir.path().join("fleet.toml"), &fleet_text(&["a"], ""));
        let mut without = Charter::parse(&source).unwrap();
        carry_over(&first, &mut without);
        let without = Charter::parse(&Source::new(source.path(), &without.local_text())).unwrap();
        assert!(runs(&follow(Some(&without), 1, "-a", None)));
        assert!(!runs(&follow(Some(&without), 2, "-a", None)));

        let raised = follow(Some(&first), 2, "-a", None);
        let later = follow(Some(&raised), 2, "-a", None);
        assert!(!runs(&raised) && !runs(&later));
        assert!(!runs(&follow(Some(&later), 3, "-b", None)));
        let (file, guard) = (File::open(&program).unwrap(), Guard::new(&Arc::new(later.clone())));
        let old_time = file.metadata().unwrap().modified().unwrap();
        file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        assert!(runs(&later) && runs(&follow(Some(&later), 2, "-a", None)));
        assert!(guard.allows("k", None));
        file.set_modified(old_time).unwrap();
        assert!(!guard.allows("k", None), "the old one came back under a running node");
    }
}
