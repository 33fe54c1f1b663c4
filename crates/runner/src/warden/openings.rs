//! Holds up a task's calls until the warden has seen them.
//!
//! A program that opens its standard output again is given a copy of the descriptor instead, so that it
//! goes on where it was, as on a pipe or a terminal. [`Places`] is told of the other calls. A signal
//! can interrupt a call that is held up, so only the runs that need it are put under the filter.

use std::collections::BTreeMap;
use std::env;
use std::error::Error;
use std::ffi::{CStr, OsStr};
use std::fs::{self, File};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use libc::{O_ACCMODE, O_CLOEXEC, O_CREAT, O_EXCL, O_RDWR, O_TRUNC, O_WRONLY};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

use super::listener::Listener;
use super::lookups::MAX_LINKS;
use super::places::Places;
use super::refusals::as_seen_by;
use super::stdout::Stdout;
use super::{Fault, calls, guards, moves, semaphores, stand_ins, sys};

/// A call, and which of its arguments are the folder at which the path starts, the path, and the flags.
type Call = (i64, Option<u8>, u8, Option<u8>);

const CALLS: &[Call] = &[
    (libc::SYS_openat, Some(0), 1, Some(2)),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_open, None, 0, Some(1)),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_creat, None, 0, None),
];
/// Folders that show each process its own descriptors.
const OWN_DESCRIPTORS: [&str; 2] = ["/proc/self/fd", "/proc/thread-self/fd"];

/// The calls that send a signal, and the argument that is its number.
const SENDING: [(i64, u8); 3] =
    [(libc::SYS_kill, 1), (libc::SYS_tgkill, 2), (libc::SYS_pidfd_send_signal, 1)];
const FORKS: &[i64] = &[
    libc::SYS_clone,
    libc::SYS_clone3,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_fork,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_vfork,
];
/// The modes of `fallocate` that take no room.
const FREEING: i32 =
    libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_COLLAPSE_RANGE | libc::FALLOC_FL_INSERT_RANGE;

/// Which calls are held up.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Held {
    /// Those for writing, unless they can only create a file.
    pub reopenings: bool,
    /// All those for writing.
    pub openings: bool,
    pub reservations: bool,
    /// Of `paths`, only those that may be for a semaphore.
    pub semaphores: bool,
    pub connections: bool,
    /// Those that send a signal which stops a process.
    pub stops: bool,
    /// Every opening, to learn which are refused.
    pub inquiry: bool,
    /// All that take a path, which the warden serves if it leads into a closed folder.
    pub paths: bool,
    /// The same calls, to learn whether it joins a path to its working folder.
    pub lookups: bool,
    /// Those that link, rename or remove, in case that is an input.
    pub moves: bool,
    /// Those that set a file's mode, times or attributes.
    pub changes: bool,
    /// Those that set how another process is scheduled.
    pub scheduling: bool,
    /// All openings for writing, in case they lead into `/proc`.
    pub writes_to_processes: bool,
}

type Failure = Box<dyn Error + Send + Sync>;
type Rules = BTreeMap<i64, Vec<SeccompRule>>;

pub fn can_be_held() -> bool {
    let filter = filter(Held { reopenings: true, ..Held::default() });
    filter.is_ok_and(|filter| sys::succeeds_in_child(|| sys::listen(&filter).is_ok()))
}

pub fn filter(held: Held) -> Result<BpfProgram, Failure> {
    // Programs for another processor may run, but would not find what is served.
    let foreign = if held.paths { libc::SECCOMP_RET_USER_NOTIF } else { libc::SECCOMP_RET_ALLOW };
    compile(rules(held)?, libc::SECCOMP_RET_USER_NOTIF, foreign)
}

/// For a node without a listener. It kills at those calls, and at a fork, since a child's end can be hidden.
pub fn tripwire(held: Held) -> Result<BpfProgram, Failure> {
    let unguarded = Held {
        lookups: false,
        moves: false,
        changes: false,
        scheduling: false,
        writes_to_processes: false,
        ..held
    };
    let mut rules =
        rules(Held { paths: false, openings: held.openings || held.paths, ..unguarded })?;
    let changes = stand_ins::calls(true).filter(|_| held.paths);
    rules.extend(changes.chain(FORKS.iter().copied()).map(|call| (call, Vec::new())));
    compile(rules, libc::SECCOMP_RET_KILL_PROCESS, libc::SECCOMP_RET_KILL_PROCESS)
}

fn rules(held: Held) -> Result<Rules, Failure> {
    let held = Held { openings: held.openings || held.writes_to_processes, ..held };
    let mask = if held.openings { O_ACCMODE } else { O_ACCMODE | O_EXCL };
    let has_flags = |at, &(mask, value): &(i32, i32)| {
        let test = SeccompCmpOp::MaskedEq(mask as u64);
        let condition = SeccompCondition::new(at, SeccompCmpArgLen::Dword, test, value as u64)?;
        SeccompRule::new(vec![condition])
    };
    let mut modes = Vec::new();
    if held.reopenings || held.openings {
        modes.extend([(mask, O_WRONLY), (mask, O_RDWR)]);
    }
    if held.semaphores {
        modes.extend(semaphores::OPENINGS);
    }
    let has_mode =
        |call: &&Call| held.reopenings || held.openings || held.semaphores && call.3.is_some();
    let rules = CALLS.iter().filter(has_mode).map(|&(call, .., flags)| {
        let rules = flags.into_iter().flat_map(|at| modes.iter().map(move |it| has_flags(at, it)));
        rules.collect::<Result<_, _>>().map(|rules| (call, rules))
    });
    let mut rules: BTreeMap<_, _> = rules.collect::<Result<_, _>>()?;
    rules.extend(CALLS.iter().filter(|_| held.inquiry).map(|it| (it.0, Vec::new())));
    rules.extend(
        semaphores::NAMING_CALLS.iter().filter(|_| held.semaphores).map(|&it| (it, Vec::new())),
    );
    rules.extend(held.connections.then(|| (libc::SYS_connect, Vec::new())));
    for (call, at) in SENDING.into_iter().filter(|_| held.stops) {
        let stops = [libc::SIGSTOP, libc::SIGTSTP].map(|it| has_flags(at, &(-1, it)));
        rules.insert(call, stops.into_iter().collect::<Result<_, _>>()?);
    }
    let always = moves::calls().filter(|_| held.moves);
    let always = always.chain(guards::calls_on_files().filter(|_| held.changes));
    let always =
        always.chain(guards::ON_PRIORITIES.iter().filter(|_| held.scheduling).map(|it| it.0));
    rules.extend(always.map(|call| (call, Vec::new())));
    for call in guards::ON_THREADS.into_iter().filter(|_| held.scheduling) {
        rules.insert(call, vec![calls::all_of([(0, SeccompCmpOp::Ne, 0)])?]);
    }
    for call in stand_ins::calls(false).filter(|_| held.paths || held.lookups) {
        rules.insert(call, vec![calls::all_of([(5, SeccompCmpOp::Ne, sys::UNHELD)])?]);
    }
    // The teller's call is one for no file.
    let only_tellers = (!held.reservations).then(|| has_flags(0, &(i32::MIN, i32::MIN)));
    rules.insert(libc::SYS_fallocate, Vec::from_iter(only_tellers.transpose()?));
    Ok(rules)
}

fn compile(rules: Rules, action: u32, foreign_action: u32) -> Result<BpfProgram, Failure> {
    let arch = env::consts::ARCH.try_into()?;
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, SeccompAction::Log, arch)?;
    let mut program = BpfProgram::try_from(filter)?;
    for step in &mut program {
        match step.k {
            // The library has no name for a listener's action.
            libc::SECCOMP_RET_LOG => step.k = action,
            libc::SECCOMP_RET_KILL_PROCESS => step.k = foreign_action,
            _ => {}
        }
    }
    Ok(program)
}

/// Answers a waiting call. Call it only when the listener is ready to be read.
pub fn answer(
    listener: &mut Listener,
    stdout: Option<&mut Stdout>,
    places: &mut Places,
) -> Result<(), Fault> {
    let Some(call) = listener.next_call()? else { return Ok(()) };
    let listener = Listener::as_fd(listener);
    let argument = |index: u8| call.data.args[usize::from(index)];
    let process = PathBuf::from(format!("/proc/{}", call.pid));
    let number = i64::from(call.data.nr);
    if places.held().paths || places.held().semaphores {
        let returned = places.stand_ins.serve(&call, &process)?;
        places.note_need()?;
        if let Some(returned) = returned {
            return Ok(match returned {
                Ok(Some((file, flags))) => {
                    sys::end_call_with(listener, call.id, file.as_fd(), flags)
                }
                ended => sys::end_call(listener, call.id, ended.err()),
            }?);
        }
    }
    if stand_ins::is_narrow(&call) {
        return Ok(sys::continue_call(listener, call.id)?);
    }
    if let Some(refusal) = places.judge_call(&call.data, &process)? {
        return Ok(sys::end_call(listener, call.id, Some(refusal))?);
    }
    if SENDING.iter().any(|it| it.0 == number) {
        // A descriptor can stand for any.
        let has_id = number != libc::SYS_pidfd_send_signal;
        places.stopped.insert(if has_id { argument(0) as i32 } else { 0 });
    }
    if number == libc::SYS_fallocate {
        if argument(1) as i32 & FREEING == 0 {
            let file = process.join(format!("fd/{}", argument(0) as i32));
            places.note_reservation(&file, argument(2), argument(3))?;
        }
        return Ok(sys::continue_call(listener, call.id)?);
    }
    if number == libc::SYS_connect {
        let mut address = [0; size_of::<libc::sockaddr_un>()];
        let length = address.len().min(argument(2) as u32 as usize);
        let address = read_memory(&process, argument(1), &mut address[..length]);
        return Ok(match places.judge_connection(&process, address.unwrap_or_default()) {
            None => sys::continue_call(listener, call.id),
            refusal => sys::end_call(listener, call.id, refusal),
        }?);
    }
    let Some(&(_, folder, path, flags)) = CALLS.iter().find(|it| it.0 == number) else {
        return Ok(sys::continue_call(listener, call.id)?);
    };
    let flags = flags.map_or(O_WRONLY | O_TRUNC, |at| argument(at) as i32);
    let writes = flags & O_ACCMODE != libc::O_RDONLY || flags & O_CREAT != 0;
    let path =
        (writes || places.held().inquiry).then(|| read_path(&process, number, argument(path)));
    let path = path.flatten().map(|it| start_of(&process, folder.map(argument)).join(it));
    if let Some(path) = path.as_ref().filter(|_| places.held().inquiry) {
        places.note_opening(&follow(&process, as_seen_by(&process, path)), flags);
    }
    let to_judge = path.as_ref().filter(|_| writes && places.held().writes_to_processes);
    if let Some(refusal) =
        to_judge.and_then(|it| guards::judge_write(&follow(&process, as_seen_by(&process, it))))
    {
        places.survey.needs_guards = true;
        return Ok(sys::end_call(listener, call.id, Some(refusal))?);
    }
    let Some(path) = path.filter(|_| writes).map(|path| follow(&process, path)) else {
        return Ok(sys::continue_call(listener, call.id)?);
    };
    let stdout = stdout.filter(|it| it.is_shared());
    let identity = |it: rustix::fs::Stat| (it.st_dev, it.st_ino);
    let ours = stdout.as_ref().map(|it| rustix::fs::fstat(it.file()).map(identity)).transpose()?;
    let Some(stdout) = stdout.filter(|_| rustix::fs::stat(&path).ok().map(identity) == ours) else {
        // For a file without a name, the path is that of its folder.
        let is_unnamed = flags & libc::O_TMPFILE == libc::O_TMPFILE;
        places.note_write(&if is_unnamed { path.join("unnamed") } else { path });
        return Ok(sys::continue_call(listener, call.id)?);
    };
    sys::end_call_with(listener, call.id, stdout.open_again(flags)?, flags & O_CLOEXEC)
        .map_err(|_| Fault::Reopened)
}

/// Where a relative path begins, by the call's argument for that.
pub fn start_of(process: &Path, folder: Option<u64>) -> PathBuf {
    match folder.map(|it| it as i32) {
        None | Some(libc::AT_FDCWD) => process.join("cwd"),
        Some(folder) => process.join(format!("fd/{folder}")),
    }
}

/// Tells whether it could.
pub fn write_memory(process: &Path, address: u64, bytes: &[u8]) -> bool {
    let memory = File::options().write(true).open(process.join("mem"));
    memory.and_then(|it| it.write_all_at(bytes, address)).is_ok()
}

pub fn read_memory<'a>(process: &Path, address: u64, bytes: &'a mut [u8]) -> Option<&'a [u8]> {
    let length = File::open(process.join("mem")).ok()?.read_at(bytes, address).ok()?;
    Some(&bytes[..length])
}

/// The path that is an argument of this call.
pub fn read_path(process: &Path, call: i64, mut address: u64) -> Option<PathBuf> {
    if call == libc::SYS_bind {
        let family = (libc::AF_UNIX as u16).to_ne_bytes();
        read_memory(process, address, &mut [0; 2]).filter(|it| *it == family)?;
        address += 2;
    }
    let mut bytes = [0; libc::PATH_MAX as usize];
    let path = CStr::from_bytes_until_nul(read_memory(process, address, &mut bytes)?).ok()?;
    Some(OsStr::from_bytes(path.to_bytes()).into())
}

/// A path by which the warden reaches what the process would.
pub fn follow(process: &Path, mut path: PathBuf) -> PathBuf {
    let ours: Vec<_> = OWN_DESCRIPTORS.iter().flat_map(fs::canonicalize).collect();
    for _ in 0..MAX_LINKS {
        let folder = path.parent().and_then(|it| it.canonicalize().ok());
        if let Some(name) = path.file_name().filter(|_| folder.is_some_and(|it| ours.contains(&it)))
        {
            return process.join("fd").join(name);
        }
        let Ok(target) = fs::read_link(&path) else { break };
        path.pop();
        path.push(target);
    }
    path
}
