//! The runner's unsafe code, but for the sentry's: signal set-up, namespaces, and starting a confined process.
//!
//! `std::process::Command` can confine a child only in a `pre_exec` hook, which makes it `fork`
//! and copy the page tables. This does what `posix_spawn` does instead: the child borrows the
//! warden's memory until it calls `execve`.
#![allow(unsafe_code)]

use std::convert::Infallible;
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::mem::{self, MaybeUninit};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;
use std::{env, fs, io, panic, ptr};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{CWD, FallocateFlags, Mode, fallocate};
use rustix::process::{self, Pid, Resource, Rlimit, Signal, WaitOptions};
use rustix::thread::{self, CapabilitySet, CapabilitySets, UnshareFlags};
use seccompiler::BpfProgramRef;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::keeper::STANDSTILL;
use super::listener::Listener;
use crate::names::{ANCHOR, DESCRIPTOR, WORK};

const STACK_BYTES: usize = 64 << 10;
const CANNOT_RUN: u8 = 127;
/// As a sixth argument, it marks the warden's own calls, which its filters let pass.
pub const UNHELD: u64 = 0x636f_7276;

pub struct Launch<'a> {
    pub environment: &'a [String],
    pub stdin: BorrowedFd<'a>,
    pub stdout: BorrowedFd<'a>,
    pub stderr: BorrowedFd<'a>,
    pub ruleset: Option<BorrowedFd<'a>>,
    pub memory_bytes: u64,
    /// A filter that ends the task at a call which would have been held up.
    pub tripwire: Option<BpfProgramRef<'a>>,
}

/// Makes this process adopt its orphaned descendants, and deaf to every signal that it can ignore,
/// so that it is still there to clean up when an operator signals everything named corvid.
///
/// It must be called before the process opens a file or starts a thread.
pub fn become_warden() -> io::Result<()> {
    mask_signals(libc::sigfillset)?;
    for signal in 1..=libc::SIGRTMAX() {
        // SAFETY: this installs no handler. It fails, harmlessly, for signals that are fixed.
        unsafe { libc::signal(signal, libc::SIG_DFL) };
    }
    // Whatever started the node may have leaked descriptors to it, which tasks must not get.
    // SAFETY: this only marks them, so no owner's descriptor is closed.
    unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) };
    thread::set_name(c"corvid-warden")?;
    thread::set_no_new_privs(true)?;
    process::set_child_subreaper(Some(process::getpid()))?;
    // If the machine runs out of memory between two checks, the kernel must kill a task and not the
    // node. Tasks inherit this, and are larger than their warden. Not every container allows it.
    let _ = fs::write("/proc/self/oom_score_adj", "1000");
    // The modes of inputs, and of what a task makes, must not depend on how the node was started.
    process::umask(Mode::WGRP | Mode::WOTH);
    super::inherited::lift()?;
    // A core dump would count as output, and take its time.
    Ok(process::setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?)
}

/// Starts the program as the leader of a new process group. With a filter, also gives the
/// listener at which the calls arrive that it holds up.
pub fn spawn(
    launch: &Launch,
    program: &Path,
    command: &[String],
    filter: Option<BpfProgramRef>,
) -> io::Result<(Pid, Option<Listener>)> {
    let (rung, bell) = filter.map(|_| io::pipe()).transpose()?.unzip();
    let program = CString::new(program.as_os_str().as_bytes())?;
    let (command, environment) = (c_strings(command)?, c_strings(launch.environment)?);
    let mut child = Child {
        launch,
        program: &program,
        work: &CString::new(format!("{ANCHOR}/{WORK}"))?,
        argv: &pointers(&command),
        envp: &pointers(&environment),
        filter: filter.zip(rung.as_ref().map(AsFd::as_fd)),
        holding: None,
        error: None,
    };
    // Elements of 16 bytes give the alignment that a stack needs.
    let mut stack = [MaybeUninit::<u128>::uninit(); STACK_BYTES / 16];
    let top = stack.as_mut_ptr_range().end.cast();
    let flags = libc::CLONE_VM | libc::CLONE_FILES | libc::CLONE_VFORK | libc::SIGCHLD;
    // SAFETY: CLONE_VFORK suspends this thread, the warden's only one, until the child has called
    // `execve` or exited. Until then the child is the sole user of `stack`, `child` and `errno`.
    // No signal has a handler that could run in it.
    let pid = check(unsafe { libc::clone(enter, top, flags, (&raw mut child).cast()) })?;
    let pid = Pid::from_raw(pid).expect("clone gives the parent a positive id");
    let listener = child.holding.zip(bell).map(|(holding, bell)| Listener::new(holding, bell));
    match child.error {
        None => Ok((pid, listener)),
        Some(error) => {
            process::waitpid(Some(pid), WaitOptions::empty())?;
            Err(error)
        }
    }
}

/// Runs `main` in a copy of this process, confined as [`spawn`] would. That spares loading the
/// executable again, which costs more than all the rest of a synthetic task.
pub fn fork(launch: &Launch, main: impl FnOnce() -> u8 + panic::UnwindSafe) -> io::Result<Pid> {
    if let Some(pid) = split()? {
        return Ok(pid);
    }
    let code = match launch.confine() {
        Ok(()) => {
            // SAFETY: the owners of these descriptors are never used or dropped in this process.
            unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0, 0, 0, UNHELD) };
            for (key, value) in launch.environment.iter().filter_map(|pair| pair.split_once('=')) {
                // SAFETY: there is no other thread to read the environment.
                unsafe { env::set_var(key, value) };
            }
            panic::catch_unwind(main).unwrap_or(CANNOT_RUN)
        }
        Err(error) => {
            eprintln!("cannot confine the task: {error}");
            CANNOT_RUN
        }
    };
    // SAFETY: this ends the process, before any of the warden's destructors can run.
    unsafe { libc::_exit(code.into()) }
}

/// Copies this process. The original gets the copy's id.
pub fn split() -> io::Result<Option<Pid>> {
    // SAFETY: the warden has one thread, so the child finds no lock held.
    check(unsafe { libc::fork() }).map(Pid::from_raw)
}

/// Puts this process under a filter, and gives the descriptor on which its held calls arrive.
pub fn listen(filter: BpfProgramRef) -> io::Result<OwnedFd> {
    let program =
        libc::sock_fprog { len: filter.len() as u16, filter: filter.as_ptr().cast_mut().cast() };
    // SAFETY: the call only reads the steps, which have the kernel's layout.
    let install = |flags: libc::c_ulong| unsafe {
        let flags = flags | libc::SECCOMP_FILTER_FLAG_NEW_LISTENER;
        libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &raw const program)
    };
    // Since Linux 5.19, no signal need interrupt a call that the warden has begun to answer.
    let result = install(libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV);
    let result = if result < 0 { install(0) } else { result };
    // SAFETY: the descriptor is new, so it has no other owner.
    check(result as c_int).map(|listener| unsafe { OwnedFd::from_raw_fd(listener) })
}

/// What a [`Listener`] is made of.
pub struct Holding {
    pub calls: OwnedFd,
    pub teller: Pid,
    pub first_id: u64,
}

/// Puts the warden itself under the filter. It must never make a call that this holds up.
pub fn listen_for_good(filter: BpfProgramRef) -> io::Result<Listener> {
    let ((rung, bell), mut holding) = (io::pipe()?, None);
    // A child that sends no signal as it ends is left out of the wait for a task's processes.
    let begun = hold(filter, rung.as_fd(), 0, &mut holding);
    let listener = holding.map(|it| Listener::new(it, bell));
    begun.map(|()| listener.expect("it has begun"))
}

/// Puts this process under the filter, and hears its teller for the first time. Makes system calls only.
fn hold(
    filter: BpfProgramRef,
    rung: BorrowedFd,
    kinship: c_int,
    holding: &mut Option<Holding>,
) -> io::Result<()> {
    let (calls, teller) = (listen(filter)?, start_teller(rung, kinship)?);
    let Holding { calls, first_id, .. } = holding.insert(Holding { calls, teller, first_id: 0 });
    let first = call_arrives(calls.as_fd()).then(|| next_call(calls.as_fd()));
    *first_id = first.transpose()?.flatten().ok_or(io::ErrorKind::WouldBlock)?.id;
    end_call(calls.as_fd(), *first_id, None)
}

/// Starts a process that makes one held call at once, and one for each byte. Makes system calls only.
///
/// It shares the warden's memory, since to copy that costs more than a tiny task.
fn start_teller(rung: BorrowedFd, kinship: c_int) -> io::Result<Pid> {
    extern "C" fn tell(rung: *mut c_void) -> c_int {
        // SAFETY: it has descriptors of its own, and uses no owner of those that it closes. Until its
        // first held call the others wait, so these may set `errno`. The later calls never do.
        let bell = unsafe {
            let _ = thread::set_name(c"corvid-teller");
            libc::syscall(libc::SYS_chdir, c"/".as_ptr(), 0, 0, 0, 0, UNHELD);
            let _ = rustix::stdio::dup2_stdin(BorrowedFd::borrow_raw(rung.addr() as c_int));
            libc::syscall(libc::SYS_close_range, 1, u32::MAX, 0, 0, 0, UNHELD);
            BorrowedFd::borrow_raw(libc::STDIN_FILENO)
        };
        while fallocate(CWD, FallocateFlags::empty(), 0, 0).is_ok()
            && rustix::io::read(bell, &mut [0]) == Ok(1)
        {}
        0
    }
    static mut STACK: [u128; STACK_BYTES / 16] = [0; _];
    let flags = libc::CLONE_VM | kinship;
    let rung = ptr::without_provenance_mut(rung.as_raw_fd() as usize);
    // SAFETY: it writes only to that stack, whose last user was reaped with its `Listener`.
    let teller = check(unsafe { libc::clone(tell, (&raw mut STACK).add(1).cast(), flags, rung) })?;
    Ok(Pid::from_raw(teller).expect("clone gives the parent a positive id"))
}

/// Waits for a held call, unless that takes as long as a pause would.
pub fn call_arrives(listener: BorrowedFd) -> bool {
    let (mut ready, patience) = ([PollFd::new(&listener, PollFlags::IN)], STANDSTILL.try_into());
    let _ = poll(&mut ready, patience.ok().as_ref());
    ready[0].revents().contains(PollFlags::IN)
}

/// Call it only when the listener is ready to be read. `None` if the call was given up meanwhile.
pub fn next_call(listener: BorrowedFd) -> io::Result<Option<libc::seccomp_notif>> {
    // SAFETY: it holds only numbers, and the kernel wants them zero.
    let mut call: libc::seccomp_notif = unsafe { mem::zeroed() };
    // SAFETY: the request fills a value of this type.
    let result =
        unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut call) };
    Ok(is_awaited(result)?.then_some(call))
}

/// Makes a held call return a new copy of this descriptor.
pub fn end_call_with(
    listener: BorrowedFd,
    id: u64,
    file: BorrowedFd,
    flags: i32,
) -> io::Result<()> {
    let answer = libc::seccomp_notif_addfd {
        id,
        flags: libc::SECCOMP_ADDFD_FLAG_SEND as u32,
        srcfd: file.as_raw_fd() as u32,
        newfd: 0,
        newfd_flags: flags as u32,
    };
    // SAFETY: the request reads a value of this type.
    let result = unsafe {
        libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_ADDFD, &raw const answer)
    };
    is_awaited(result).map(drop)
}

/// Lets the kernel carry out a held call.
pub fn continue_call(listener: BorrowedFd, id: u64) -> io::Result<()> {
    let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
    send_answer(listener, libc::seccomp_notif_resp { id, val: 0, error: 0, flags })
}

/// Makes a held call fail with this error, or return 0.
pub fn end_call(listener: BorrowedFd, id: u64, error: Option<rustix::io::Errno>) -> io::Result<()> {
    let error = error.map_or(0, |it| -it.raw_os_error());
    send_answer(listener, libc::seccomp_notif_resp { id, val: 0, error, flags: 0 })
}

/// Makes a task's call with these paths in place of its own. Its other arguments must be numbers, but
/// for one that leads to less than a page, which it reads or fills.
pub fn call_on(
    call: &libc::seccomp_data,
    paths: &[(u8, CString)],
    page: Option<(u8, &mut [u8; 4096])>,
) -> Result<(), rustix::io::Errno> {
    let mut arguments = call.args;
    let addresses = paths.iter().map(|(at, path)| (*at, path.as_ptr() as u64));
    for (at, address) in addresses.chain(page.map(|(at, page)| (at, page.as_mut_ptr() as u64))) {
        arguments[usize::from(at)] = address;
    }
    let [a, b, c, d, e, f] = arguments;
    // SAFETY: each address that the call takes is now that of one of those paths, or of the page.
    let result = unsafe { libc::syscall(call.nr.into(), a, b, c, d, e, f) };
    let errno = || rustix::io::Errno::from_io_error(&io::Error::last_os_error());
    if result < 0 { Err(errno().unwrap_or(rustix::io::Errno::IO)) } else { Ok(()) }
}

fn send_answer(listener: BorrowedFd, mut answer: libc::seccomp_notif_resp) -> io::Result<()> {
    // SAFETY: the request reads a value of this type.
    let result = unsafe {
        libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &raw mut answer)
    };
    is_awaited(result).map(drop)
}

fn is_awaited(result: c_int) -> io::Result<bool> {
    match check(result) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        result => result.map(|_| true),
    }
}

/// Tries something that cannot be undone in a copy of this process.
pub fn succeeds_in_child(attempt: impl FnOnce() -> bool) -> bool {
    match split() {
        // SAFETY: this ends the process, before any of the warden's destructors can run.
        Ok(None) => unsafe { libc::_exit((!attempt()).into()) },
        Ok(child) => process::waitpid(child, WaitOptions::empty())
            .is_ok_and(|ended| ended.is_some_and(|(_, status)| status.exit_status() == Some(0))),
        Err(_) => false,
    }
}

/// Serves the socket in a copy of this process, which keeps no other file.
pub fn assist(
    socket: UnixStream,
    serve: impl FnOnce(UnixStream) -> io::Result<()> + panic::UnwindSafe,
) -> io::Result<Pid> {
    if let Some(pid) = split()? {
        return Ok(pid);
    }
    let served = panic::catch_unwind(|| {
        rustix::stdio::dup2_stdin(&socket)?;
        // SAFETY: the owners of these descriptors are never used or dropped in this process.
        serve(unsafe {
            check(libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0, 0, 0, UNHELD) as c_int)?;
            UnixStream::from_raw_fd(libc::STDIN_FILENO)
        })
    });
    // SAFETY: this ends the process, before any of the warden's destructors can run.
    unsafe { libc::_exit((!matches!(served, Ok(Ok(())))).into()) }
}

/// Takes the pending `SIGCHLD`, and gives its child if that had stopped or gone on. Unlike a wait, it
/// tells of that after the child's end too. Only the first such signal since the last call is kept.
pub fn take_stopped_child() -> Option<Pid> {
    // SAFETY: all three hold only numbers, and the call fills a value of this type.
    unsafe {
        let (mut set, mut info, at_once) = mem::zeroed();
        libc::sigaddset(&raw mut set, libc::SIGCHLD);
        check(libc::sigtimedwait(&raw const set, &raw mut info, &raw const at_once)).ok()?;
        let is_pause = [libc::CLD_STOPPED, libc::CLD_CONTINUED].contains(&info.si_code);
        is_pause.then(|| Pid::from_raw(info.si_pid())).flatten()
    }
}

/// Makes [`DESCRIPTOR`] a copy of this one, for tasks to inherit.
pub fn set_anchor(folder: BorrowedFd) -> io::Result<()> {
    // SAFETY: the warden has far fewer descriptors, so none of its owners has that number.
    let copy =
        unsafe { libc::syscall(libc::SYS_dup3, folder.as_raw_fd(), DESCRIPTOR, 0, 0, 0, UNHELD) };
    check(copy as c_int).map(drop)
}

/// That of all its threads. `None` if it has gone.
pub fn processor_time(process: Pid) -> Option<Duration> {
    // SAFETY: both hold only numbers, and each call fills a value of that type.
    unsafe {
        let (mut clock, mut time) = mem::zeroed();
        (libc::clock_getcpuclockid(process.as_raw_pid(), &raw mut clock) == 0
            && libc::clock_gettime(clock, &raw mut time) == 0)
            .then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }
}

/// Enters new namespaces.
pub fn unshare(flags: UnshareFlags) -> io::Result<()> {
    // SAFETY: only unsharing the table of descriptors from another thread is unsafe, and there is none.
    Ok(unsafe { thread::unshare_unsafe(flags) }?)
}

pub fn raise_loopback() -> io::Result<()> {
    let socket = std::os::unix::net::UnixDatagram::unbound()?;
    // SAFETY: it holds only numbers, and the request reads a value of this type.
    unsafe {
        let mut request: libc::ifreq = mem::zeroed();
        request.ifr_name[..2].copy_from_slice(&b"lo".map(|it| it as c_char));
        request.ifr_ifru.ifru_flags = libc::IFF_UP as _;
        check(libc::ioctl(socket.as_raw_fd(), libc::SIOCSIFFLAGS as _, &raw const request))
            .map(drop)
    }
}

/// Changes one flag of the mount at `path` and of those below it, and leaves their others alone.
pub fn set_read_only(path: &Path, read_only: bool) -> io::Result<()> {
    let path = CString::new(path.as_os_str().as_bytes())?;
    let flag = |wanted| if wanted { libc::MOUNT_ATTR_RDONLY } else { 0 };
    let (attr_set, attr_clr) = (flag(read_only), flag(!read_only));
    let change = libc::mount_attr { attr_set, attr_clr, propagation: 0, userns_fd: 0 };
    // SAFETY: the call only reads the path and `change`, whose size it is given.
    let result = unsafe {
        let (call, size) = (libc::SYS_mount_setattr, size_of_val(&change));
        libc::syscall(
            call,
            libc::AT_FDCWD,
            path.as_ptr(),
            libc::AT_RECURSIVE,
            &raw const change,
            size,
        )
    };
    check(result as c_int).map(drop)
}

struct Child<'a> {
    launch: &'a Launch<'a>,
    program: &'a CStr,
    work: &'a CStr,
    argv: &'a [*const c_char],
    envp: &'a [*const c_char],
    /// With the pipe that the teller reads.
    filter: Option<(BpfProgramRef<'a>, BorrowedFd<'a>)>,
    holding: Option<Holding>,
    error: Option<io::Error>,
}

extern "C" fn enter(child: *mut c_void) -> c_int {
    // SAFETY: `spawn` passes a `Child` that outlives this call, and is suspended meanwhile.
    let child = unsafe { &mut *child.cast::<Child>() };
    let Err(error) = child.exec();
    child.error = Some(error);
    CANNOT_RUN.into()
}

impl Child<'_> {
    /// Makes system calls only: it neither allocates nor panics.
    fn exec(&mut self) -> io::Result<Infallible> {
        // The table of descriptors is shared until here, so the warden gets the listener.
        if let Some((filter, rung)) = self.filter {
            hold(filter, rung, libc::CLONE_PARENT | libc::SIGCHLD, &mut self.holding)?;
        }
        // Some containers refuse every `unshare`, and this does the same.
        // SAFETY: no descriptor has this number.
        check(unsafe {
            libc::syscall(libc::SYS_close_range, u32::MAX, u32::MAX, libc::CLOSE_RANGE_UNSHARE)
        } as c_int)?;
        self.launch.confine()?;
        // SAFETY: the call only reads the path.
        check(unsafe { libc::syscall(libc::SYS_chdir, self.work.as_ptr(), 0, 0, 0, 0, UNHELD) }
            as c_int)?;
        let (program, argv, envp) = (self.program.as_ptr(), self.argv.as_ptr(), self.envp.as_ptr());
        // SAFETY: `pointers` ended both lists with null, and `spawn` keeps their strings alive.
        unsafe { libc::syscall(libc::SYS_execve, program, argv, envp, 0, 0, UNHELD) };
        Err(io::Error::last_os_error())
    }
}

impl Launch<'_> {
    /// Called in the new process. Makes system calls only.
    fn confine(&self) -> io::Result<()> {
        process::setpgid(None, None)?;
        rustix::stdio::dup2_stdin(self.stdin)?;
        rustix::stdio::dup2_stdout(self.stdout)?;
        rustix::stdio::dup2_stderr(self.stderr)?;
        // Linux does not enforce this limit, but `sort` and others size their buffers by it.
        let hint = Some(self.memory_bytes);
        let _ = process::setrlimit(Resource::Rss, Rlimit { current: hint, maximum: hint });
        // With no_new_privs, even root does not get these back from `execve`.
        let none = CapabilitySet::empty();
        let sets = CapabilitySets { effective: none, permitted: none, inheritable: none };
        thread::set_capabilities(None, sets)?;
        if let Some(filter) = self.tripwire {
            seccompiler::apply_filter(filter).map_err(|_| io::Error::last_os_error())?;
        }
        if let Some(ruleset) = self.ruleset {
            // SAFETY: the call takes a descriptor and flags, and touches no memory.
            let result =
                unsafe { libc::syscall(libc::SYS_landlock_restrict_self, ruleset.as_raw_fd(), 0) };
            check(result as c_int)?;
        }
        process::set_parent_process_death_signal(Some(Signal::KILL))?;
        mask_signals(libc::sigemptyset)
    }
}

/// The quotas of this user and of its group, on the file system that has this file.
pub fn quotas(file: BorrowedFd) -> impl Iterator<Item = libc::dqblk> {
    let (user, group) = (process::geteuid().as_raw(), process::getegid().as_raw());
    [(libc::USRQUOTA, user), (libc::GRPQUOTA, group)].into_iter().filter_map(move |(kind, id)| {
        // SAFETY: it holds only numbers.
        let mut quota: libc::dqblk = unsafe { mem::zeroed() };
        let (call, request) = (libc::SYS_quotactl_fd, libc::QCMD(libc::Q_GETQUOTA, kind));
        // SAFETY: the request fills a value of this type.
        let result = unsafe { libc::syscall(call, file.as_raw_fd(), request, id, &raw mut quota) };
        (result == 0).then_some(quota)
    })
}

pub fn urgent_events(file: fs::File) -> io::Result<AsyncFd<fs::File>> {
    // SAFETY: a file keeps its one descriptor open for as long as it lives.
    unsafe { AsyncFd::register_with_interest(file, Interest::PRIORITY) }.map_err(io::Error::from)
}

/// Whether it got the lock, which lasts as long as this opening of the file.
pub fn lock_byte(file: BorrowedFd, at: usize) -> bool {
    // SAFETY: the structure holds only numbers, and the kernel just reads it.
    unsafe {
        let (l_type, l_start) = (libc::F_WRLCK as _, at as _);
        let lock = libc::flock { l_type, l_start, l_len: 1, ..mem::zeroed() };
        libc::fcntl(file.as_raw_fd(), libc::F_OFD_SETLK, &raw const lock) == 0
    }
}

fn mask_signals(fill: unsafe extern "C" fn(*mut libc::sigset_t) -> c_int) -> io::Result<()> {
    let mut set = MaybeUninit::uninit();
    // SAFETY: `fill` is `sigfillset` or `sigemptyset`, which initialise the set before it is read.
    let result = unsafe {
        fill(set.as_mut_ptr());
        libc::sigprocmask(libc::SIG_SETMASK, set.as_ptr(), ptr::null_mut())
    };
    check(result).map(drop)
}

fn check(result: c_int) -> io::Result<c_int> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

fn c_strings(words: &[String]) -> io::Result<Vec<CString>> {
    words.iter().map(|word| Ok(CString::new(word.as_str())?)).collect()
}

fn pointers(strings: &[CString]) -> Vec<*const c_char> {
    strings.iter().map(|string| string.as_ptr()).chain([ptr::null()]).collect()
}
