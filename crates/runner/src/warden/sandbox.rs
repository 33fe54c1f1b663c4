//! What a task may touch. Landlock confines its files and signals, and seccomp denies it a network.
//!
//! A Landlock rule binds to an inode, and any file can be replaced, as `ldconfig` does its cache. So
//! a ruleset is used again only while all its paths lead where they did.

use std::cell::RefCell;
use std::error::Error;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use landlock::{
    ABI, Access as _, AccessFs, BitFlags, CompatLevel, Compatible, PathBeneath, PathFd, Ruleset,
    RulesetAttr, RulesetCreated, RulesetCreatedAttr, RulesetError, Scope,
};

use super::calls::Sockets;
use super::lookups::Lookups;
use super::settings::{self, Settings};
use super::shared::SharedFolders;
use super::ways::Ways;
use super::{calls, folder, heaps};
use crate::checkpoints::is_of_kernel;
use crate::names::{ANCHOR, FIXED, WORK};
use crate::protocol::{Access, DATA, INPUTS, MADE, OWN_EXECUTABLE};
use crate::view;

/// The first version that stops a task from truncating the node's files.
const LEAST_ABI: ABI = ABI::V3;
/// Adds device ioctls, and signals and Unix connections to processes outside the task.
const WANTED_ABI: ABI = ABI::V9;

/// Installed programs, and what runtimes read of the machine.
const SYSTEM: &[&str] = &[
    "/usr",
    "/bin",
    "/sbin",
    "/lib",
    "/lib64",
    "/nix/store",
    "/dev/random",
    "/dev/urandom",
    "/dev/zero",
    // Each process reads its own folder there, which no rule can name beforehand. Landlock keeps
    // the memory, environment and files of processes outside the task closed.
    "/proc",
    "/sys/fs/cgroup",
    "/sys/devices/system/cpu",
    "/sys/kernel/mm",
];

/// Where a driver's library finds its hardware.
const HARDWARE: [&str; 5] = ["/sys/bus", "/sys/class", "/sys/dev", "/sys/devices", "/sys/module"];

/// The search for secrets among the settings counts for this many times as long as it took.
const SEARCH_SHARE: u32 = 200;

/// Each takes some descriptors, and keeps a program that was replaced on the disk.
const MOST_KEPT: usize = 8;

type Failure = Box<dyn Error + Send + Sync>;

pub fn available() -> bool {
    empty_ruleset().is_ok()
}

#[derive(Default)]
pub struct Sandbox {
    sockets: Sockets,
    /// The one that was used last comes first.
    kept: Vec<(Grants, Granted)>,
    /// With when they expire, since a new secret or a change of mode shows in no lookup.
    settings: Option<(Settings, Instant)>,
}

/// What a ruleset opens to a task.
#[derive(Default)]
pub struct Granted {
    pub sockets: Sockets,
    ruleset: Option<OwnedFd>,
    /// Those that led to it, for as long as they all hold.
    lookups: RefCell<Option<Lookups>>,
    /// The paths whose replacement must be noticed, and the file to which each led.
    watched: Vec<(PathBuf, Option<(u64, u64)>)>,
    pub ways: Ways,
    /// The files of its device, and when each had last changed as the run began.
    device: Vec<(PathBuf, Option<(i64, i64)>)>,
    /// These three have no links in them.
    readable: Vec<PathBuf>,
    listable: Vec<PathBuf>,
    writable: Vec<PathBuf>,
}

impl Granted {
    pub fn ruleset(&self) -> Option<BorrowedFd<'_>> {
        self.ruleset.as_ref().map(AsFd::as_fd)
    }

    fn is_current(&self) -> bool {
        let mut lookups = self.lookups.borrow_mut();
        lookups.take_if(|it| !it.still_hold());
        lookups.is_some()
    }

    pub fn may_write(&self, path: &Path) -> bool {
        self.writable.iter().any(|it| path.starts_with(it))
    }

    pub fn may_read(&self, path: &Path) -> bool {
        let listable = self.listable.iter().filter(|_| path.is_dir());
        self.readable.iter().chain(listable).any(|it| path.starts_with(it))
    }

    fn file_at(path: &Path) -> Option<(u64, u64)> {
        path.metadata().ok().map(|it| (it.dev(), it.ino()))
    }

    fn changed_at(path: &Path) -> Option<(i64, i64)> {
        path.metadata().ok().map(|it| (it.ctime(), it.ctime_nsec()))
    }

    fn note(&mut self, path: &Path) {
        self.watched.push((path.to_owned(), Self::file_at(path)));
    }

    /// Fails if one leads to another file now. That is closed to the task, which may take it for missing.
    /// The same goes for a device whose rights may have been taken away for a while.
    /// A setting matters only if the task has opened it, so it gives those that were replaced.
    pub fn check(&self) -> io::Result<Vec<&Path>> {
        if let Some((path, _)) = self.device.iter().find(|it| Self::changed_at(&it.0) != it.1) {
            let cause = format!("{path:?} changed during the run, and may have been closed to it");
            return Err(io::Error::other(cause));
        }
        self.ways.check()?;
        if self.is_current() {
            return Ok(Vec::new());
        }
        let mut all = Vec::new();
        for (path, then) in &self.watched {
            if Self::file_at(path).is_some_and(|now| Some(now) != *then) {
                if !settings::is_setting(path) || path.canonicalize().is_ok_and(|it| it != *path) {
                    return Err(replaced(path));
                }
                all.push(&**path);
            }
        }
        Ok(all)
    }
}

pub fn replaced(path: &Path) -> io::Error {
    io::Error::other(format!("{path:?} was replaced during the run, and so was closed to it"))
}

#[derive(PartialEq)]
struct Grants {
    program: PathBuf,
    access: Access,
    /// Those of `/dev/shm` and `/tmp` that are the run's own.
    shared: Vec<&'static Path>,
}

impl Sandbox {
    /// Puts the warden under the filter that its tasks inherit. Call it once it has its namespaces.
    pub fn confine(&mut self, loopback: bool, can_judge: impl Fn() -> bool) -> io::Result<()> {
        let strict = || Ruleset::default().set_compatibility(CompatLevel::HardRequirement);
        let confined = strict().handle_access(AccessFs::ResolveUnix).is_ok();
        let has_own_names = loopback || strict().scope(Scope::AbstractUnixSocket).is_ok();
        self.sockets =
            Sockets { confined, judged: !confined && can_judge(), loopback, has_own_names };
        self.kept.clear();
        calls::install_filter(self.sockets).map_err(io::Error::other)
    }

    /// Makes [`Self::granted`] that of a task which runs `program`.
    pub fn prepare(
        &mut self,
        program: &Path,
        access: &Access,
        shared: &SharedFolders,
    ) -> io::Result<()> {
        let mut access = access.clone();
        access.named.retain(|it| !shared.is_copy(it));
        // The built-in programs have no use for them, nor for settings.
        let (has_settings, began) = (program != Path::new(OWN_EXECUTABLE), Instant::now());
        for path in access.granted().filter(|_| has_settings) {
            if let Err(cause) = view::probe(path)
                && cause.kind() == ErrorKind::PermissionDenied
            {
                return Err(io::Error::other(format!("a task cannot read {path:?}: {cause}")));
            }
        }
        let grants =
            Grants { program: program.to_owned(), access, shared: shared.folders().collect() };
        if has_settings && self.settings.as_ref().is_none_or(|it| it.1 <= began) {
            let found = Settings::find();
            if self.settings.as_ref().is_none_or(|it| it.0 != found) {
                self.kept.clear();
            }
            self.settings = Some((found, began + began.elapsed() * SEARCH_SHARE));
        }
        let known = self.kept.iter().position(|it| it.0 == grants).map(|at| self.kept.remove(at).1);
        let mut granted = match known.filter(Granted::is_current) {
            Some(known) => known,
            None => {
                let settings = self.settings.as_ref().filter(|_| has_settings);
                let settings = settings.map(|it| it.0.clone()).unwrap_or_default();
                let (mut lookups, mut granted) = (Lookups::begin(), Granted::default());
                let ruleset = build_ruleset(&grants, settings, &mut lookups, &mut granted);
                lookups.hold_folders();
                let (ruleset, lookups) = (Some(ruleset.map_err(io::Error::other)?), Some(lookups));
                Granted { sockets: self.sockets, ruleset, lookups: lookups.into(), ..granted }
            }
        };
        granted.ways.mark();
        let device =
            grants.access.device.iter().map(|it| (it.clone(), Granted::changed_at(it))).collect();
        self.kept.insert(0, (grants, Granted { device, ..granted }));
        self.kept.truncate(MOST_KEPT);
        Ok(())
    }

    pub fn granted(&self) -> Option<&Granted> {
        self.kept.first().map(|it| &it.1)
    }
}

fn empty_ruleset() -> Result<RulesetCreated, RulesetError> {
    Ruleset::default()
        .set_compatibility(CompatLevel::HardRequirement)
        .handle_access(AccessFs::from_all(LEAST_ABI))?
        .set_compatibility(CompatLevel::BestEffort)
        .handle_access(AccessFs::from_all(WANTED_ABI))?
        .scope(Scope::from_all(WANTED_ABI))?
        .create()
}

fn build_ruleset(
    Grants { program, access, shared }: &Grants,
    settings: Settings,
    lookups: &mut Lookups,
    granted: &mut Granted,
) -> Result<OwnedFd, Failure> {
    // These may lead through links, and the paths of the rules do not.
    let paths = || access.granted().map(PathBuf::as_path);
    paths().chain([&**program]).for_each(|it| granted.note(it));
    let private = Vec::from_iter(access.private.iter().filter_map(|it| lookups.resolve(it)));
    // The task may do as it likes in its own folders, and the kernel's have no lasting times.
    let counts = |path: &Path| {
        let mut left_out = private.iter().map(PathBuf::as_path).chain(shared.iter().copied());
        !left_out.any(|it| path.starts_with(it)) && !path.starts_with(FIXED) && !is_of_kernel(path)
    };
    granted.ways = Ways::to(paths(), counts);
    let read = AccessFs::from_read(WANTED_ABI);
    let mut ruleset = empty_ruleset()?;
    let mut allow = |path: &Path, rights: BitFlags<AccessFs>| {
        // What has gone meanwhile needs no rule. Rights for folders are dropped from files.
        let opened = match PathFd::new(path) {
            Err(_) if !path.exists() => return Ok(()),
            opened => opened?,
        };
        (&mut ruleset).add_rule(PathBeneath::new(opened, rights))?;
        Result::<(), Failure>::Ok(())
    };
    if program == Path::new(OWN_EXECUTABLE) || lookups.resolve(program).is_some() {
        allow(program, read)?;
        granted.readable.extend(program.canonicalize());
    }
    // An opening of `/dev/stdout` that the sandbox refused would go unnoticed.
    allow(Path::new(folder::OUT), AccessFs::ReadFile | AccessFs::WriteFile | AccessFs::Truncate)?;
    // The task has another real path to its own folders than the warden.
    let as_seen = |path: &Path| Path::new(ANCHOR).join(WORK).join(path).canonicalize();
    granted.writable.extend(as_seen(folder::OUT.as_ref()));
    allow(&heaps::hook(), AccessFs::ReadFile.into())?;
    granted.readable.extend(as_seen(&heaps::hook()));
    let Open { whole, listed } = readable(access, settings, lookups);
    for folder in &listed {
        allow(folder, AccessFs::ReadDir.into())?;
    }
    granted.listable = listed;
    for path in whole {
        if !settings::is_state(&path) {
            granted.note(&path);
        }
        allow(&path, read)?;
        granted.readable.push(path);
    }
    if !access.device.is_empty() {
        let write = AccessFs::ReadFile | AccessFs::WriteFile | AccessFs::Truncate;
        for path in access.device.iter().filter_map(|path| lookups.resolve(path)) {
            allow(&path, write | AccessFs::IoctlDev)?;
            granted.note(&path);
            granted.writable.push(path);
        }
        // CUDA fails unless it can name its threads there.
        allow(Path::new("/proc"), write)?;
        granted.writable.push("/proc".into());
        HARDWARE.iter().try_for_each(|path| allow(path.as_ref(), read))?;
        granted.readable.extend(HARDWARE.map(PathBuf::from));
    }
    let named = access.writable.iter().map(PathBuf::as_path).chain([Path::new("/dev/null")]);
    // Only a mount can replace one of the slot's own folders.
    let own = shared.iter().map(PathBuf::from).chain([".", INPUTS, DATA, MADE].map(Into::into));
    for path in named.filter_map(|path| lookups.resolve(path)).chain(own) {
        allow(&path, AccessFs::from_all(WANTED_ABI))?;
        granted.writable.extend(as_seen(&path));
    }
    Option::from(ruleset).ok_or_else(|| "Landlock is not available".into())
}

/// Whether a task may read what lies at this path, which has no links before its last part.
pub fn can_read(path: &Path, access: Option<&Access>) -> bool {
    let open = access.map(|access| readable(access, Settings::find(), &mut Lookups::begin()));
    open.is_none_or(|open| open.whole.iter().any(|open| path.starts_with(open)))
}

fn readable(access: &Access, settings: Settings, lookups: &mut Lookups) -> Open {
    let private = Vec::from_iter(access.private.iter().filter_map(|it| lookups.resolve(it)));
    let mut open = Open::default();
    for path in &access.readable {
        open.add(path, &private, lookups);
    }
    for word in &access.named {
        let Some(path) = lookups.resolve(word) else { continue };
        // It opens a secret only by naming it.
        let secrets = settings.closed.iter().filter(|it| !path.starts_with(it));
        open.add(&path, &Vec::from_iter(private.iter().chain(secrets).cloned()), lookups);
    }
    open.add_system(private, settings, lookups);
    open
}

/// What every task can read that an update can change. In Nix's store, a path names its contents.
pub fn installed_files() -> Vec<PathBuf> {
    let mut open = Open::default();
    open.add_system(Vec::new(), Settings::find(), &mut Lookups::begin());
    let mut all = open.whole;
    let is_unversioned =
        |path: &Path| ["/dev", "/proc", "/sys", "/nix"].iter().any(|it| path.starts_with(it));
    all.retain(|path| !is_unversioned(path) && !settings::is_record(path));
    all.sort();
    all.dedup_by(|inner, outer| inner.starts_with(outer));
    all
}

/// Paths without links.
#[derive(Default)]
struct Open {
    whole: Vec<PathBuf>,
    /// The folders that hold something private. A program would take one that it cannot list for empty.
    listed: Vec<PathBuf>,
}

impl Open {
    fn add_system(&mut self, mut private: Vec<PathBuf>, settings: Settings, lookups: &mut Lookups) {
        private.extend(settings.closed);
        for path in SYSTEM.iter().map(PathBuf::from).chain(settings.folders) {
            self.add(&path, &private, lookups);
        }
    }

    /// Covers all of `path` but the private ones. Landlock can only allow, so a folder that
    /// holds something private is replaced by its other entries.
    fn add(&mut self, path: &Path, private: &[PathBuf], lookups: &mut Lookups) {
        let Some(path) = lookups.resolve(path) else { return };
        if private.iter().any(|secret| path.starts_with(secret)) {
            return;
        }
        if !private.iter().any(|secret| secret.starts_with(&path)) {
            return self.whole.push(path);
        }
        for entry in lookups.list(&path) {
            // A link needs no rule of its own, and one for its target could give a private path away.
            if lookups.is_plain(&entry) {
                self.add(&entry, private, lookups);
            }
        }
        self.listed.push(path);
    }
}
