//! What a task may touch. Landlock confines its files and signals, and seccomp denies it a network.
//!
//! The warden installs the seccomp filter on itself once, and tasks inherit it. A Landlock rule binds
//! to an inode, and any file can be replaced, as `ldconfig` does its cache. So each run of a command
//! gets a new ruleset. Only the synthetic program, which loads nothing, uses one again.

use std::collections::BTreeMap;
use std::error::Error;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use landlock::{
    ABI, Access as _, AccessFs, BitFlags, CompatLevel, Compatible, PathBeneath, PathFd, Ruleset,
    RulesetAttr, RulesetCreated, RulesetCreatedAttr, RulesetError, Scope,
};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

use super::{folder, shared};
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

/// The other way to open sockets, and kernel objects that the node shares or that would
/// outlive the task.
const DENIED_CALLS: &[i64] = &[
    libc::SYS_io_uring_setup,
    libc::SYS_add_key,
    libc::SYS_keyctl,
    libc::SYS_request_key,
    libc::SYS_mq_open,
    libc::SYS_mq_unlink,
    // A System V object is named by a number that can be guessed, so every use must be denied.
    libc::SYS_msgget,
    libc::SYS_msgctl,
    libc::SYS_msgrcv,
    libc::SYS_msgsnd,
    libc::SYS_semget,
    libc::SYS_semctl,
    libc::SYS_semop,
    libc::SYS_semtimedop,
    libc::SYS_shmget,
    libc::SYS_shmat,
    libc::SYS_shmctl,
];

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
    /// Whether `/dev/shm` is the run's own.
    shared_memory: bool,
}

impl Sandbox {
    /// The ruleset that a task must put itself under before it runs `program`.
    pub fn ruleset(
        &mut self,
        program: &Path,
        access: &Access,
        shared_memory: bool,
        is_synthetic: bool,
    ) -> io::Result<BorrowedFd<'_>> {
        if !self.filtered {
            install_filter().map_err(io::Error::other)?;
            self.filtered = true;
        }
        let grants = Grants { program: program.to_owned(), access: access.clone(), shared_memory };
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

fn build_ruleset(Grants { program, access, shared_memory }: &Grants) -> Result<OwnedFd, Failure> {
    let read = AccessFs::from_read(WANTED_ABI);
    let writable = access.writable.iter().cloned().chain([".".into(), "/dev/null".into()]);
    let writable = writable.chain(shared_memory.then(|| shared::FOLDER.into()));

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

fn install_filter() -> Result<(), Failure> {
    let when = |argument, test, value| {
        let condition = SeccompCondition::new(argument, SeccompCmpArgLen::Dword, test, value)?;
        SeccompRule::new(vec![condition])
    };
    let of_type = |kind: i32| when(1, SeccompCmpOp::MaskedEq(0xf), kind as u64);
    let mut denied: BTreeMap<_, _> = DENIED_CALLS.iter().map(|&call| (call, Vec::new())).collect();
    // Runtimes use socket pairs as pipes, but a datagram pair can also send to any named socket.
    let mut unconnected = vec![of_type(libc::SOCK_DGRAM)?, of_type(libc::SOCK_RAW)?];
    denied.insert(libc::SYS_socketpair, unconnected.clone());
    // Process managers and fork servers listen on Unix sockets. That is safe only where Landlock
    // can keep a task from those of other programs. No rules at all deny every call.
    unconnected.push(when(0, SeccompCmpOp::Ne, libc::AF_UNIX as u64)?);
    let strict = Ruleset::default().set_compatibility(CompatLevel::HardRequirement);
    let confined = strict.handle_access(AccessFs::ResolveUnix).is_ok();
    denied.insert(libc::SYS_socket, if confined { unconnected } else { Vec::new() });
    // The limits of another process, such as the node.
    denied.insert(libc::SYS_prlimit64, vec![when(0, SeccompCmpOp::Ne, 0)?]);
    if cfg!(target_arch = "x86_64") {
        // The x32 convention reaches the same calls by other numbers.
        denied.extend(denied.clone().into_iter().map(|(call, rules)| (call | 0x4000_0000, rules)));
    }
    let refusal = SeccompAction::Errno(libc::EACCES as u32);
    let filter =
        SeccompFilter::new(denied, SeccompAction::Allow, refusal, env::consts::ARCH.try_into()?)?;
    Ok(seccompiler::apply_filter(&BpfProgram::try_from(filter)?)?)
}
