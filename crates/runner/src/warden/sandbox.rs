//! What a task may touch. Landlock confines its files and signals, and seccomp denies it a network.
//!
//! A Landlock rule binds to an inode, and any file can be replaced, as `ldconfig` does its cache. So
//! each run of a command gets a new ruleset. Only the synthetic program, which loads nothing, uses
//! one again.

use std::error::Error;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::{fs, io};

use landlock::{
    ABI, Access as _, AccessFs, BitFlags, CompatLevel, Compatible, PathBeneath, PathFd, Ruleset,
    RulesetAttr, RulesetCreated, RulesetCreatedAttr, RulesetError, Scope,
};

use super::shared::SharedFolders;
use super::{calls, folder};
use crate::protocol::{Access, INPUTS};

/// The first version that stops a task from truncating the node's files.
const LEAST_ABI: ABI = ABI::V3;
/// Adds device ioctls, and signals and Unix connections to processes outside the task.
const WANTED_ABI: ABI = ABI::V9;

/// Installed programs, and what loaders and language runtimes read on starting.
const SYSTEM: &[&str] = &[
    "/usr",
    "/bin",
    "/sbin",
    "/lib",
    "/lib64",
    "/nix/store",
    "/etc/group",
    "/etc/mime.types",
    "/etc/nsswitch.conf",
    "/etc/os-release",
    "/etc/passwd",
    "/etc/ssl/openssl.cnf",
    "/dev/random",
    "/dev/urandom",
    "/dev/zero",
    // Each process reads its own folder there, which no rule can name beforehand. Landlock keeps
    // the memory, environment and files of processes outside the task closed.
    "/proc",
    "/sys/fs/cgroup",
    "/sys/devices/system/cpu",
];

/// The entries of /etc that runtimes read, by the start of their names. The rest can hold secrets.
const RUNTIME_SETTINGS: &[&str] = &[
    "alternatives",
    "crypto-policies",
    "fonts",
    "java",
    "ld.so.cache",
    "localtime",
    "perl",
    "python",
];

/// Settings of other programs, which lie among the installed ones. An operator can open them.
const SYSTEM_PRIVATE: &str = "/usr/local/etc";

type Failure = Box<dyn Error + Send + Sync>;

pub fn available() -> bool {
    empty_ruleset().is_ok()
}

#[derive(Default)]
pub struct Sandbox {
    filtered: bool,
    last: Option<(Grants, OwnedFd)>,
}

#[derive(PartialEq)]
struct Grants {
    program: PathBuf,
    access: Access,
    /// Those of `/dev/shm` and `/tmp` that are the run's own.
    shared: Vec<&'static Path>,
}

impl Sandbox {
    /// The ruleset that a task must put itself under before it runs `program`.
    pub fn ruleset(
        &mut self,
        program: &Path,
        access: &Access,
        shared: &SharedFolders,
        is_synthetic: bool,
    ) -> io::Result<BorrowedFd<'_>> {
        if !self.filtered {
            let strict = Ruleset::default().set_compatibility(CompatLevel::HardRequirement);
            let confines_sockets = strict.handle_access(AccessFs::ResolveUnix).is_ok();
            calls::install_filter(confines_sockets).map_err(io::Error::other)?;
            self.filtered = true;
        }
        let shared = shared.folders().collect();
        let grants = Grants { program: program.to_owned(), access: access.clone(), shared };
        let current = match self.last.take() {
            Some(last) if is_synthetic && last.0 == grants => last,
            _ => {
                let ruleset = build_ruleset(&grants).map_err(io::Error::other)?;
                (grants, ruleset)
            }
        };
        Ok(self.last.insert(current).1.as_fd())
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

fn build_ruleset(Grants { program, access, shared }: &Grants) -> Result<OwnedFd, Failure> {
    let read = AccessFs::from_read(WANTED_ABI);
    let writable = access.writable.iter().cloned().chain([".".into(), "/dev/null".into()]);
    let writable = writable.chain(shared.iter().map(PathBuf::from));

    let mut ruleset = empty_ruleset()?;
    let mut allow = |path: &Path, rights: BitFlags<AccessFs>| {
        // What this machine lacks needs no rule. Rights for folders are dropped from files.
        let Ok(opened) = PathFd::new(path) else { return Ok(()) };
        (&mut ruleset).add_rule(PathBeneath::new(opened, rights)).map(drop)
    };
    allow(program, read)?;
    allow(Path::new(INPUTS), read)?;
    // An opening of `/dev/stdout` that the sandbox refused would go unnoticed.
    allow(Path::new(folder::OUT), AccessFs::ReadFile | AccessFs::WriteFile | AccessFs::Truncate)?;
    for path in readable(access) {
        allow(&path, read)?;
    }
    for path in writable {
        allow(&path, AccessFs::from_all(WANTED_ABI))?;
    }
    Option::from(ruleset).ok_or_else(|| "Landlock is not available".into())
}

/// Whether a task may read what lies at this path, which has no links before its last part.
pub fn can_read(path: &Path, access: Option<&Access>) -> bool {
    access.is_none_or(|access| readable(access).any(|open| path.starts_with(open)))
}

fn readable(access: &Access) -> impl Iterator<Item = PathBuf> {
    let private: Vec<_> = access.private.iter().flat_map(fs::canonicalize).collect();
    let unless_named =
        Vec::from_iter(private.iter().cloned().chain(fs::canonicalize(SYSTEM_PRIVATE)));
    let system = system_paths().flat_map(move |path| without(&path, &unless_named));
    system.chain(access.readable.iter().flat_map(move |path| without(path, &private)))
}

fn system_paths() -> impl Iterator<Item = PathBuf> {
    let for_runtime = |path: &PathBuf| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        RUNTIME_SETTINGS.iter().any(|start| name.starts_with(start))
    };
    SYSTEM.iter().map(PathBuf::from).chain(entries(Path::new("/etc")).filter(for_runtime))
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// Paths that cover all of `path` but the private ones. Landlock can only allow, so a folder that
/// holds something private is replaced by its other entries.
fn without(path: &Path, private: &[PathBuf]) -> Vec<PathBuf> {
    let Ok(path) = fs::canonicalize(path) else { return Vec::new() };
    if private.iter().any(|secret| path.starts_with(secret)) {
        return Vec::new();
    }
    if !private.iter().any(|secret| secret.starts_with(&path)) {
        return vec![path];
    }
    // A link needs no rule of its own, and one for its target could give a private path away.
    entries(&path)
        .filter(|entry| !entry.is_symlink())
        .flat_map(|entry| without(&entry, private))
        .collect()
}
