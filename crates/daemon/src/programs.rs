//! Whether the programs on this machine are those that were [vouched for](crate::vouches).

mod turns;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::ErrorKind;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use corvid_core::fleet::{Device, Kind};
use corvid_formats::BUNDLE;
pub use corvid_runner::find_program as path;
use corvid_runner::{Bundle, Reach, paths_in, paths_in_environment, plain_paths_in, view};
use parking_lot::Mutex;
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::io::ioctl_fionread;

use self::turns::{LONGEST_PAUSE, SLOW_HASH, Turns};
use crate::bundles::lookout::digest_of_all;
use crate::charter::Charter;
use crate::vouches::{LastRead, Signed, Vouches, is_the_systems};

/// Paths that lead nowhere, or to the node's own files, such as its log. They are no part of a program.
const VIEWS: [&str; 6] =
    ["/dev/null", "/dev/stdin", "/dev/stdout", "/dev/stderr", "/dev/fd", "/proc"];
/// An operator's swap spoils one run of a task. After this many in a row, the task is the cause.
const MOST_SPOILT_RUNS: u32 = 3;

/// As a charter gives it.
pub fn hash(path: &Path) -> Option<String> {
    let file = File::open(path).ok()?;
    Some(blake3::Hasher::new().update_reader(file).ok()?.finalize().to_string())
}

/// The paths that the command names, whether or not anything is there. A program that is found on
/// `PATH` is not among them, so that an update of the system stops nothing.
pub(crate) fn named_paths(kind: &Kind) -> impl Iterator<Item = PathBuf> {
    let mut words = kind.command.iter().flatten();
    let program = words.next().filter(|word| word.contains('/')).and_then(|_| path(kind));
    let others = words.flat_map(|word| paths_in(word, &kind.readable));
    program.into_iter().chain(others).filter(|path| !VIEWS.iter().any(|it| path.starts_with(it)))
}

/// Whether the kind's files can be looked at without hanging.
pub(crate) fn answers(kind: &Kind) -> bool {
    Reach::of(kind).check().is_ok()
}

/// Whether a process has the file open for writing, of those that this user may look into.
pub(crate) fn is_being_written(path: &Path) -> bool {
    let Ok(path) = path.canonicalize() else { return false };
    let entries = |at: PathBuf| at.read_dir().into_iter().flatten().flatten().map(|it| it.path());
    let mut descriptors = entries("/proc".into()).flat_map(|process| entries(process.join("fd")));
    // Such a link has the modes of its opening. Following each could hang on another's mount.
    descriptors.any(|link| {
        link.read_link().is_ok_and(|target| target == path)
            && link.symlink_metadata().is_ok_and(|it| !it.permissions().readonly())
    })
}

/// Tells apart any two states of a file, even if one was given the other's times.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Identity {
    inode: (u64, u64),
    size: u64,
    changed: (i64, i64),
}

pub fn identity(path: &Path) -> Option<Identity> {
    let file = path.metadata().ok().filter(|file| file.is_file())?;
    let changed = (file.ctime(), file.ctime_nsec());
    Some(Identity { inode: (file.dev(), file.ino()), size: file.len(), changed })
}

/// That of a `readable` path, without its times. An empty folder is what a disk leaves that is not mounted.
fn presence(path: &Path) -> Result<Identity, String> {
    let flaw = match view::probe(path).and_then(|()| path.metadata()) {
        Ok(_) if path.read_dir().is_ok_and(|mut it| it.next().is_none()) => "is empty".into(),
        Ok(it) => return Ok(Identity { inode: (it.dev(), it.ino()), size: 0, changed: (0, 0) }),
        Err(error) if error.kind() == ErrorKind::NotFound => "is missing".into(),
        Err(error) => format!("cannot be read by a task: {error}"),
    };
    Err(format!("the `readable` path {} {flaw}", path.display()))
}

/// Many libraries would use the processor instead without a word, and give other bytes.
fn device_flaw(path: &Path) -> Option<String> {
    let flaw = match view::probe_device(path) {
        Err(error) => format!("cannot be opened by this user: {error}"),
        Ok(()) if path.metadata().is_ok_and(|it| it.file_type().is_char_device()) => return None,
        Ok(()) => "is not a character device".into(),
    };
    Some(format!("its device's file {} {flaw}", path.display()))
}

/// That of a kind's bundle, of each file of its program, and of each folder that it may read.
pub type Identities = Vec<Option<Identity>>;

/// That of the bundle, for a kind that has one.
fn digest_in(identities: &Identities) -> Option<u64> {
    Some(identities.first()?.as_ref()?.size)
}

/// A program as it was when a run began.
pub struct Baseline {
    pub identity: Identities,
    pub began: Instant,
    pub bundle: Option<Bundle>,
    /// Has an event once a file was written to or moved.
    writes: Option<OwnedFd>,
}

/// A program's files, when their bytes were last found to be right.
#[derive(Clone)]
struct Verified {
    identities: Identities,
    /// Before the identities were taken, if that is known.
    began: Option<Instant>,
    took: Duration,
    /// When the files were last seen to have these identities.
    seen: Instant,
}

/// Judges the programs of one start, and notices one that is replaced under the running node, as
/// when the next version is copied ahead of its charter.
pub struct Guard {
    charter: Arc<Charter>,
    pub vouches: Vouches,
    last_read: Mutex<LastRead>,
    /// The node's own `readable` folders.
    readable: Vec<PathBuf>,
    devices: Vec<Device>,
    /// Why each kind that this start leaves to other nodes cannot run here.
    absences: Mutex<BTreeMap<String, String>>,
    verified: Mutex<BTreeMap<String, Verified>>,
    /// When a hash last found each inode wrong. A bundle goes by that of its mark.
    found_wrong: Mutex<BTreeMap<(u64, u64), Instant>>,
    /// Each is held while its kind is hashed.
    renewing: Mutex<BTreeMap<String, Arc<Mutex<()>>>>,
    pub(crate) turns: Turns,
    /// The kinds whose program has changed under a run, perhaps only in its mode, times or links.
    /// Only a watch can tell that from a write, and watches are too scarce for every run.
    restless: Mutex<BTreeSet<String>>,
    /// For each task, how many runs in a row its program has changed under.
    spoilt: Mutex<BTreeMap<String, u32>>,
    refused: AtomicBool,
}

impl Guard {
    pub fn new(charter: Arc<Charter>, vouches: Vouches, readable: &[PathBuf]) -> Self {
        let (absences, verified, restless, spoilt, refused) = Default::default();
        let (renewing, readable) = (Mutex::default(), readable.to_vec());
        Self {
            charter,
            vouches,
            last_read: Mutex::default(),
            readable,
            devices: Vec::new(),
            absences,
            verified,
            found_wrong: Mutex::default(),
            renewing,
            turns: Turns::default(),
            restless,
            spoilt,
            refused,
        }
    }

    /// Also judges the devices of this node.
    pub fn on(self, node: &str) -> Self {
        let spec = self.charter.fleet.nodes.iter().find(|it| it.name == node);
        Self { devices: spec.map(|it| it.devices.clone()).unwrap_or_default(), ..self }
    }

    fn device_flaw(&self, name: &str) -> Option<String> {
        let kind = self.charter.fleet.kinds.get(name).filter(|kind| kind.command.is_some())?;
        kind.device_paths(&self.devices).iter().find_map(|path| device_flaw(path))
    }

    /// Why a task could not open its device, or a path that its command names.
    fn closure(&self, name: &str) -> Option<String> {
        let kind = self.charter.fleet.kinds.get(name)?;
        let closed = view::words_like_paths(kind).find(|it| {
            view::probe(it).is_err_and(|it| it.kind() == ErrorKind::PermissionDenied)
                && view::is_granted(it)
        });
        let flaw = |path: PathBuf| {
            format!("a task may not read {}, which its command names", path.display())
        };
        self.device_flaw(name).or(closed.map(flaw))
    }

    pub fn reach(&self, kind: &Kind) -> Reach {
        kind.command.as_ref().map(|_| Reach::of(kind).with(&self.readable)).unwrap_or_default()
    }

    /// The `readable` paths that somebody must install. A program that lists a missing one would find nothing, and go on.
    fn folders(&self, name: &str) -> impl Iterator<Item = &PathBuf> {
        let kind = self.charter.fleet.kinds.get(name).filter(|kind| kind.command.is_some());
        let bundle = Signed::of(&self.charter, name).bundle;
        let all = kind.into_iter().flat_map(|kind| kind.readable.iter().chain(&self.readable));
        all.filter(move |it| Some(*it) != bundle.as_ref())
    }

    /// Whether one of those has gone, or its device. It is cheap enough for an idle node to ask.
    pub fn lacks_folder(&self, name: &str) -> bool {
        self.device_flaw(name).is_some()
            || self.folders(name).next().is_some()
                && self.reach(&self.charter.fleet.kinds[name]).check().is_ok()
                && self.folders(name).any(|it| presence(it).is_err())
    }

    fn files(&self, name: &str) -> Vec<PathBuf> {
        let Some(kind) = self.charter.fleet.kinds.get(name) else { return Vec::new() };
        let mark = self.charter.clauses.bundles.get(name).map(|it| self.charter.depot.mark(it));
        let mut files = Vec::from_iter(mark.into_iter().chain(path(kind)));
        files.extend(self.vouched_paths(name, kind));
        files.extend(named_paths(kind).filter(|it| is_the_systems(it)));
        files.dedup();
        files
    }

    /// A script may only test for a file, so its path counts only if one was there at the vouch.
    fn vouched_paths(&self, name: &str, kind: &Kind) -> Vec<PathBuf> {
        let words = kind.command.iter().flatten();
        let plain = Vec::from_iter(words.flat_map(|it| plain_paths_in(it, &kind.readable)));
        let mut paths = Signed::of(&self.charter, name).installed_paths(kind);
        paths.extend(paths_in_environment(kind));
        paths
            .retain(|it| plain.contains(it) || self.vouches.hash_of(kind.name(name), it).is_some());
        paths
    }

    /// There are none while one of the kind's paths does not answer.
    pub fn identities(&self, name: &str) -> Identities {
        if self.charter.fleet.kinds.get(name).is_some_and(|kind| self.reach(kind).check().is_err())
        {
            return Vec::new();
        }
        self.identities_by(name, digest_of_all)
    }

    /// A bundle has that of its mark, with a digest of all its files in place of the size.
    fn identities_by(&self, name: &str, digest: impl FnOnce(&Path) -> Option<u64>) -> Identities {
        let mark = self.charter.clauses.bundles.get(name).map(|it| self.charter.depot.mark(it));
        let bundle = mark.map(|mark| {
            let own = identity(&mark)?;
            Some(Identity { size: digest(mark.parent()?)?, ..own })
        });
        let folders = self.folders(name).map(|it| presence(it).ok());
        let closed = self.closure(name).map(|_| None);
        let files = self.files(name).into_iter().map(|path| identity(&path));
        bundle.into_iter().chain(files).chain(folders).chain(closed).collect()
    }

    /// Why this node cannot run the kind while its files have these identities, if it cannot.
    pub fn lack(&self, name: &str, identities: &Identities) -> Option<String> {
        let kind = self.charter.fleet.kinds.get(name).filter(|kind| kind.command.is_some())?;
        if !kind.checks_writes
            && let Some(cause) = corvid_runner::bar_to_unchecked_programs()
        {
            return Some(cause.into());
        }
        if let Some(word) = kind.misplaced() {
            return Some(format!(
                "{word} is not filled in within `environment`; move it to `command`, and run `corvid init`"
            ));
        }
        if let Err(cause) = self.reach(kind).recall() {
            return Some(cause.to_string());
        }
        if self.verified.lock().get(name).is_some_and(|it| it.identities == *identities) {
            return None;
        }
        self.verify(name, kind, None, identities.clone(), None)
    }

    /// Hashes the program, and remembers the verdict. The identities must be from before the call.
    /// If another kind's hash has found the bundle right, `shared` is how long that took.
    fn verify(
        &self,
        name: &str,
        kind: &Kind,
        began: Option<Instant>,
        identities: Identities,
        shared: Option<Duration>,
    ) -> Option<String> {
        let hashing = Instant::now();
        let flaw = self.flaw(name, kind, shared.is_none());
        let took = hashing.elapsed().max(shared.unwrap_or_default());
        let verified = Verified { identities, began, took, seen: Instant::now() };
        match flaw {
            None => self.verified.lock().insert(name.into(), verified),
            Some(_) => self.verified.lock().remove(name),
        };
        flaw
    }

    /// How long the kind's hash takes, if a run should give up its slot and take a turn for it.
    pub(crate) fn slow_hash(&self, name: &str) -> Option<Duration> {
        self.verified.lock().get(name).map(|it| it.took).filter(|&took| took > SLOW_HASH)
    }

    /// What is hashed for the kind: its bundle, which others may share, or else its own files.
    pub(crate) fn program_of<'a>(&'a self, name: &'a str) -> &'a str {
        self.charter.clauses.bundles.get(name).map_or(name, String::as_str)
    }

    /// The latest hash of that, if it began after this time.
    fn hash_since(&self, name: &str, time: Instant) -> Option<Verified> {
        let (verified, program) = (self.verified.lock(), self.program_of(name));
        let all = verified.iter().filter(|it| self.program_of(it.0) == program).map(|it| it.1);
        all.filter(|it| it.began > Some(time)).max_by_key(|it| it.began).cloned()
    }

    pub(crate) fn is_hashed_since(&self, name: &str, time: Instant) -> bool {
        self.hash_since(name, time).is_some()
    }

    /// Rot leaves a file's identity alone. So this takes a hash that began after the run ended, which many can share.
    pub fn has_rotted(&self, name: &str, ended: Instant) -> bool {
        let signed = Signed::of(&self.charter, name);
        let has_hash = |it: &&Kind| {
            signed.program || signed.bundle.is_some() || !signed.installed_paths(it).is_empty()
        };
        let kind = self.charter.fleet.kinds.get(name).filter(|it| it.command.is_some());
        let Some(kind) = kind.filter(has_hash) else { return false };
        let turn = self.renewing.lock().entry(name.to_owned()).or_default().clone();
        let _turn = turn.lock();
        if self.identities_since(name, ended).is_some() {
            return false;
        }
        let shared = self.hash_since(name, ended).and_then(|other| {
            let identities = self.identities_by(name, |_| digest_in(&other.identities));
            let is_same = identities.first() == other.identities.first();
            is_same.then_some((other.began, identities, Some(other.took)))
        });
        let own = || (Some(Instant::now()), self.identities_by(name, digest_of_all), None);
        let (began, identities, took) = shared.unwrap_or_else(own);
        self.verify(name, kind, began, identities, took).is_some()
    }

    /// Every kind that has the file must hash it before its next run.
    fn note_wrong(&self, file: Option<Identity>) {
        let Some(Identity { inode, .. }) = file else { return };
        let mut verified = self.verified.lock();
        verified.retain(|_, it| it.identities.iter().flatten().all(|it| it.inode != inode));
        self.found_wrong.lock().insert(inode, Instant::now());
    }

    /// Rot can pass, so a good hash does not clear a run that began before a bad one.
    pub fn was_found_wrong(&self, files: &Identities, since: Instant) -> bool {
        let found = self.found_wrong.lock();
        files.iter().flatten().any(|it| found.get(&it.inode) >= Some(&since))
    }

    fn flaw(&self, name: &str, kind: &Kind, hashes_bundle: bool) -> Option<String> {
        let bundle = self.charter.clauses.bundles.get(name).filter(|_| hashes_bundle);
        let mark = bundle.and_then(|bundle| identity(&self.charter.depot.mark(bundle)));
        if let Some(cause) = bundle.and_then(|bundle| self.charter.depot.examine(bundle)) {
            self.note_wrong(mark);
            return Some(cause.into());
        } else if kind
            .command
            .iter()
            .flatten()
            .chain(kind.environment.values())
            .any(|it| it.contains(BUNDLE))
        {
            return Some("its bundle is not signed; run `corvid init`".into());
        } else if let Some(cause) = self.folders(name).find_map(|it| presence(it).err()) {
            return Some(cause);
        } else if let Some(cause) = self.closure(name) {
            return Some(cause);
        } else if !path(kind).is_some_and(|path| path.is_file()) {
            return Some("its program is not installed".into());
        }
        if let Some(signed) = self.charter.clauses.programs.get(name)
            && path(kind).and_then(|path| hash(&path)).as_ref() != Some(signed)
        {
            self.note_wrong(path(kind).and_then(|path| identity(&path)));
            return Some("its program is not the one that was signed".into());
        }
        let paths = self.vouched_paths(name, kind);
        let (signed, name) = (Signed::of(&self.charter, name), kind.name(name));
        let cure =
            format!("once the right program is here, run `{}`", Self::vouch_command(name, kind));
        if let Some(path) = self.vouches.doubtful_file(&signed, kind) {
            let flaw = "may not be whole, and is not as on the machine that ran `corvid init`";
            return Some(format!("{} {flaw}; {cure}", path.display()));
        }
        let vouched = self.vouches.of(name).and_then(|it| it.version.as_ref());
        if vouched == Some(&kind.version) {
            let present = |path: &PathBuf| path.is_file().then(|| hash(path)).flatten();
            let differs =
                |path: &PathBuf| present(path).as_ref() != self.vouches.hash_of(name, path);
            if let Some(path) = paths.into_iter().find(differs) {
                self.note_wrong(identity(&path));
                let flaw = match self.vouches.hash_of(name, &path) {
                    Some(_) => "is not as it was vouched for",
                    None => "came after the last vouch, and may not be whole",
                };
                return Some(format!("{} {flaw}; {cure}", path.display()));
            }
        } else if signed.needs_vouch(kind) {
            return Some(format!("nobody has vouched for this version of its program; {cure}"));
        }
        None
    }

    /// Keeps why the kind is left to other nodes, and logs a cause that is new.
    pub fn note_absence(&self, name: &str, cause: &str) {
        if self.absences.lock().insert(name.to_owned(), cause.to_owned()).as_deref() != Some(cause)
        {
            let program = self.charter.fleet.kinds[name].command.iter().flatten().next();
            tracing::warn!(kind = name, program, cause, "leaving a kind's tasks to other nodes");
        }
    }

    pub fn absent_kinds(&self) -> Vec<String> {
        self.absences.lock().keys().cloned().collect()
    }

    /// For a planner, whose tasks wait for good if every node has the same cause.
    pub fn explain_absence(&self, name: &str) -> Option<String> {
        self.absences.lock().get(name).map(|cause| format!("kind {name} cannot run here: {cause}"))
    }

    /// What to do on other nodes that lack the kind, if its program is installed by hand.
    pub fn cure_elsewhere(&self, name: &str) -> Option<String> {
        let kind = self.charter.fleet.kinds.get(name)?;
        let command = Self::vouch_command(name, kind);
        let cure = format!("once a node has the right program, run `{command}` there");
        Signed::of(&self.charter, name).needs_vouch(kind).then_some(cure)
    }

    fn vouch_command(name: &str, kind: &Kind) -> String {
        format!("corvid installed {name} {}", kind.version).trim_end().to_owned()
    }

    pub fn baseline(&self, name: &str) -> Baseline {
        let began = Instant::now();
        let is_restless = self.restless.lock().contains(name);
        let writes = is_restless.then(|| self.watch_writes(name)).flatten();
        let is_recent = |it: &&Verified| it.seen.elapsed() < LONGEST_PAUSE;
        let known =
            self.verified.lock().get(name).filter(is_recent).map(|it| it.identities.clone());
        let mut bundle = None;
        let mut take = |digest: &dyn Fn(&Path) -> Option<u64>| {
            self.identities_by(name, |folder| {
                bundle = digest(folder).map(|state| Bundle { folder: folder.to_owned(), state });
                bundle.as_ref().map(|it| it.state)
            })
        };
        // A recent digest spares the walk. If it is out of date, the run only does not count.
        let recent = |_: &Path| digest_in(known.as_ref()?);
        let identity =
            known.as_ref().map(|_| take(&recent)).filter(|it| Some(it) == known.as_ref());
        let identity = identity.unwrap_or_else(|| {
            let all = take(&digest_of_all);
            if let Some(it) = self.verified.lock().get_mut(name).filter(|it| it.identities == all) {
                it.seen = Instant::now();
            }
            all
        });
        Baseline { identity, began, bundle, writes }
    }

    fn identities_since(&self, name: &str, time: Instant) -> Option<Identities> {
        self.verified
            .lock()
            .get(name)
            .filter(|it| it.began > Some(time))
            .map(|it| it.identities.clone())
    }

    fn watch_writes(&self, name: &str) -> Option<OwnedFd> {
        let writes = inotify::init(CreateFlags::CLOEXEC).ok()?;
        for path in self.files(name).iter().filter(|path| path.is_file()) {
            inotify::add_watch(&writes, path, WatchFlags::MODIFY | WatchFlags::MOVE_SELF).ok()?;
        }
        Some(writes)
    }

    /// Whether the program is known to have had the same bytes from the baseline until its run ended.
    pub fn is_unchanged(&self, name: &str, since: Baseline, ended: Instant) -> bool {
        let now = self.identities_since(name, ended);
        let now = now.unwrap_or_else(|| self.identities_by(name, digest_of_all));
        if self.was_found_wrong(&since.identity, since.began) {
            return false;
        } else if now == since.identity {
            return self.vouch_stands(name);
        }
        self.restless.lock().insert(name.to_owned());
        let file = |identity: &Option<Identity>| identity.map(|it| (it.inode, it.size));
        now.iter().map(file).eq(since.identity.iter().map(file))
            && since.writes.is_some_and(|writes| ioctl_fionread(writes) == Ok(0))
            // A write through a mapping, or from another machine, gives no event.
            && self.allows(name, &now)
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

    /// Whether the kind may run, for as long as its files have these identities.
    pub fn allows(&self, name: &str, identities: &Identities) -> bool {
        let is_right = self.lack(name, identities).is_none();
        self.refused.fetch_or(!is_right, Ordering::Relaxed);
        is_right && self.vouch_stands(name)
    }

    /// A later vouch says that files have changed, perhaps some that no hash covers.
    fn vouch_stands(&self, name: &str) -> bool {
        self.charter.fleet.kinds.get(name).is_none_or(|kind| {
            !Signed::of(&self.charter, name).needs_vouch(kind)
                || self.vouches.stands(kind.name(name), &self.last_read)
        })
    }

    pub fn note_refusal(&self) {
        self.refused.store(true, Ordering::Relaxed);
    }

    /// Whether a job was turned away since the last call.
    pub fn take_refusal(&self) -> bool {
        self.refused.swap(false, Ordering::Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::io::Write;
    use std::time::SystemTime;

    use corvid_formats::Source;

    use super::*;
    use crate::charter::tests::fleet_text;

    #[test]
    fn rot_in_a_large_program_is_found_after_every_run() {
        let dir = tempfile::tempdir().unwrap();
        let (program, text) =
            (dir.path().join("p"), fleet_text(&["a"], "[kind.k]\ncommand=['./p']"));
        let mut charter =
            Charter::parse(&Source::new(dir.path().join("fleet.toml"), &text)).unwrap();
        let mut bytes = vec![1; 40 << 20];
        charter.clauses.programs.insert("k".into(), blake3::hash(&bytes).to_string());
        let guard = Guard::new(Arc::new(charter), Vouches::default(), &[]);
        fs::write(&program, &bytes).unwrap();
        assert!(!guard.has_rotted("k", Instant::now()));
        bytes[0] = 0;
        File::options().write(true).open(program).unwrap().write_all(&bytes[..1]).unwrap();
        assert!(guard.has_rotted("k", Instant::now()));
    }

    #[test]
    fn no_run_counts_that_could_have_met_rot_which_has_passed() {
        let dir = tempfile::tempdir().unwrap();
        let kinds = [("finder", "p"), ("twin", "p"), ("other", "q")];
        let tables = kinds.map(|(kind, file)| format!("[kind.{kind}]\ncommand=['./{file}']\n"));
        let text = fleet_text(&["a"], &tables.concat());
        let mut charter =
            Charter::parse(&Source::new(dir.path().join("fleet.toml"), &text)).unwrap();
        for (kind, file) in kinds {
            charter.clauses.programs.insert(kind.into(), blake3::hash(b"one").to_string());
            fs::write(dir.path().join(file), "one").unwrap();
        }
        let mut guard = Guard::new(Arc::new(charter), Vouches::default(), &[]);
        let begin = |guard: &Guard, kind| {
            let baseline = guard.baseline(kind);
            assert!(guard.allows(kind, &baseline.identity));
            baseline
        };
        let counts = |guard: &Guard, kind, baseline, ended| {
            !guard.has_rotted(kind, ended) && guard.is_unchanged(kind, baseline, ended)
        };
        let waiting = kinds.map(|(kind, _)| (kind, begin(&guard, kind), Instant::now()));
        // A write would change the file's identity, as rot does not. So the expected hash changes.
        for (bytes, is_found) in [(b"rot", true), (b"one", false)] {
            let signed = &mut Arc::get_mut(&mut guard.charter).unwrap().clauses.programs;
            signed.insert("finder".into(), blake3::hash(bytes).to_string());
            assert_eq!(guard.has_rotted("finder", Instant::now()), is_found);
        }
        let must_twin_hash_first = !guard.verified.lock().contains_key("twin");
        for (kind, baseline, ended) in waiting {
            assert_eq!(counts(&guard, kind, baseline, ended), kind == "other", "{kind}");
            assert!(counts(&guard, kind, begin(&guard, kind), Instant::now()), "{kind}");
        }
        assert!(must_twin_hash_first);
    }

    #[test]
    fn a_run_shares_only_a_hash_that_began_after_it_ended() {
        let dir = tempfile::tempdir().unwrap();
        let text = fleet_text(&["a"], "[kind.k]\ncommand=['./p']");
        let mut charter =
            Charter::parse(&Source::new(dir.path().join("fleet.toml"), &text)).unwrap();
        charter.clauses.programs.insert("k".into(), blake3::hash(b"one").to_string());
        let guard = Guard::new(Arc::new(charter), Vouches::default(), &[]);
        fs::write(dir.path().join("p"), "rot").unwrap();
        for (ahead, is_found) in [(Duration::from_secs(3600), false), (Duration::ZERO, true)] {
            let (identities, began) = (guard.identities("k"), Some(Instant::now() + ahead));
            guard.verified.lock().insert(
                "k".into(),
                Verified { identities, began, took: LONGEST_PAUSE, seen: Instant::now() },
            );
            for _ in ["the run that finds it", "one that ends later"] {
                assert_eq!(guard.has_rotted("k", Instant::now()), is_found);
            }
            assert_eq!(guard.allows("k", &guard.identities("k")), !is_found);
        }
    }

    #[test]
    fn so_does_a_kind_with_the_same_bundle_and_no_other() {
        for (bundle, ahead, is_found) in [("b", 3600, false), ("b", 0, true), ("c", 3600, true)] {
            let dir = tempfile::tempdir().unwrap();
            let text = fleet_text(&["a"], "[kind.j]\ncommand=['sh']\n[kind.k]\ncommand=['sh']");
            let mut charter =
                Charter::parse(&Source::new(dir.path().join("fleet.toml"), &text)).unwrap();
            for (kind, bundle) in [("j", "b"), ("k", bundle)] {
                charter.clauses.bundles.insert(kind.into(), bundle.into());
                let mark = charter.depot.mark(bundle);
                fs::create_dir_all(mark.parent().unwrap()).unwrap();
                fs::write(mark, "rot").unwrap();
            }
            let guard = Guard::new(Arc::new(charter), Vouches::default(), &[]);
            let (identities, began) =
                (guard.identities("j"), Some(Instant::now() + Duration::from_secs(ahead)));
            guard.verified.lock().insert(
                "j".into(),
                Verified { identities, began, took: SLOW_HASH, seen: Instant::now() },
            );
            assert_eq!(guard.has_rotted("k", Instant::now()), is_found, "{bundle} {ahead}");
        }
    }

    #[test]
    fn a_kind_that_has_its_output_only_in_a_variable_does_not_run() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("p"), "one").unwrap();
        let barred = ["{output}", "{inputs}", "{args}"].map(|it| (it, false));
        for (value, runs) in barred.into_iter().chain([("${output}", true), ("{checkpoint}", true)])
        {
            let kind = format!("[kind.k]\ncommand=['./p']\nenvironment={{OUT='{value}'}}");
            let source = Source::new(dir.path().join("fleet.toml"), &fleet_text(&["a"], &kind));
            let mut charter = Charter::parse(&source).unwrap();
            charter.clauses.programs.insert("k".into(), blake3::hash(b"one").to_string());
            let guard = Guard::new(Arc::new(charter), Vouches::default(), &[]);
            assert_eq!(guard.allows("k", &guard.identities("k")), runs, "{value}");
        }
    }

    #[test]
    fn a_program_that_changes_under_a_running_node_is_noticed() {
        let dir = tempfile::tempdir().unwrap();
        let program = dir.path().join("p");
        let text = fleet_text(&["a"], "[kind.k]\ncommand=['./p']");
        let mut charter =
            Charter::parse(&Source::new(dir.path().join("fleet.toml"), &text)).unwrap();
        charter.clauses.programs.insert("k".into(), blake3::hash(b"one").to_string());
        let guard = Guard::new(Arc::new(charter), Vouches::default(), &[]);
        assert!(!guard.allows("k", &guard.identities("k")));
        for (seconds, text) in [(1, "two"), (2, "one")] {
            fs::write(&program, text).unwrap();
            let time = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
            File::open(&program).unwrap().set_modified(time).unwrap();
            assert_eq!(guard.allows("k", &guard.identities("k")), text == "one");
        }
        for _ in ["without a watch", "with one"] {
            let baseline = guard.baseline("k");
            // Time stamps may be as coarse as a tick of the kernel.
            while guard.identities("k") == baseline.identity {
                for text in ["two", "one"].iter() {
                    fs::write(&program, text).unwrap();
                }
            }
            assert!(!guard.is_unchanged("k", baseline, Instant::now()));
        }
    }
}
