//! The system calls that a task may not make. The warden puts the filter on itself, and tasks inherit it.

use std::collections::BTreeMap;
use std::env;
use std::error::Error;

use libc::{BPF_JA, BPF_JMP};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule, sock_filter,
};

/// The other way to open sockets, and kernel objects that the node shares or that would
/// outlive the task. Each has its number here, and that for a 32-bit x86 program.
const DENIED: &[(i64, i64)] = &[
    (libc::SYS_io_uring_setup, 425),
    (libc::SYS_add_key, 286),
    (libc::SYS_keyctl, 288),
    (libc::SYS_request_key, 287),
    (libc::SYS_mq_open, 277),
    (libc::SYS_mq_unlink, 278),
    // A System V object is named by a number that can be guessed, so every use must be denied.
    (libc::SYS_msgget, 399),
    (libc::SYS_msgctl, 402),
    (libc::SYS_msgrcv, 401),
    (libc::SYS_msgsnd, 400),
    (libc::SYS_semget, 393),
    (libc::SYS_semctl, 394),
    (libc::SYS_semop, I386_IPC),
    (libc::SYS_semtimedop, 420),
    (libc::SYS_shmget, 395),
    (libc::SYS_shmat, 397),
    (libc::SYS_shmctl, 396),
];
const SOCKET: (i64, i64) = (libc::SYS_socket, 359);
const SOCKET_PAIR: (i64, i64) = (libc::SYS_socketpair, 360);
const PRLIMIT: (i64, i64) = (libc::SYS_prlimit64, 340);

/// The one call for all of System V.
const I386_IPC: i64 = 117;
/// The one call for all that is done with sockets. Its arguments lie where no filter can read them.
const I386_SOCKETCALL: i64 = 102;
/// The values of its first argument that make a socket, or a pair.
const I386_MAKES_SOCKETS: [u64; 2] = [1, 8];
const AUDIT_ARCH_I386: u32 = 0x4000_0003;
const X32_BIT: i64 = 0x4000_0000;
/// The steps of a compiled filter that name its processor, and that kill a program for any other.
const NAMES_PROCESSOR: usize = 1;
const KILLS_OTHERS: usize = 2;

type Failure = Box<dyn Error + Send + Sync>;
/// A call with no rules at all is always denied.
type Rules = BTreeMap<i64, Vec<SeccompRule>>;

/// Process managers and fork servers listen on Unix sockets. That is safe only where Landlock can keep
/// a task from those of other programs, which `confines_sockets` says.
pub fn install_filter(confines_sockets: bool) -> Result<(), Failure> {
    let mut native = rules(confines_sockets, |(call, _)| call)?;
    if !cfg!(target_arch = "x86_64") {
        return Ok(seccompiler::apply_filter(&compile(native)?)?);
    }
    // The x32 convention reaches the same calls by other numbers.
    native.extend(native.clone().into_iter().map(|(call, rules)| (call | X32_BIT, rules)));
    let mut narrow = rules(confines_sockets, |(_, call)| call)?;
    let makes_sockets = I386_MAKES_SOCKETS.map(|call| when(0, SeccompCmpOp::Eq, call));
    narrow.insert(I386_SOCKETCALL, makes_sockets.into_iter().collect::<Result<_, _>>()?);

    // The library compiles for one processor. So the first part, where it would kill, goes on to a second.
    let (mut first, mut second) = (compile(native)?, compile(narrow)?);
    assert_eq!(first[KILLS_OTHERS].k, libc::SECCOMP_RET_KILL_PROCESS);
    let k = (first.len() - KILLS_OTHERS - 1) as u32;
    first[KILLS_OTHERS] = sock_filter { code: (BPF_JMP | BPF_JA) as u16, jt: 0, jf: 0, k };
    second[NAMES_PROCESSOR].k = AUDIT_ARCH_I386;
    Ok(seccompiler::apply_filter(&[first, second].concat())?)
}

fn rules(confines_sockets: bool, number: fn((i64, i64)) -> i64) -> Result<Rules, Failure> {
    let of_type = |kind: i32| when(1, SeccompCmpOp::MaskedEq(0xf), kind as u64);
    let mut denied: Rules = DENIED.iter().map(|&call| (number(call), Vec::new())).collect();
    // Runtimes use socket pairs as pipes, but a datagram pair can also send to any named socket.
    let mut unconnected = vec![of_type(libc::SOCK_DGRAM)?, of_type(libc::SOCK_RAW)?];
    denied.insert(number(SOCKET_PAIR), unconnected.clone());
    unconnected.push(when(0, SeccompCmpOp::Ne, libc::AF_UNIX as u64)?);
    denied.insert(number(SOCKET), if confines_sockets { unconnected } else { Vec::new() });
    // The limits of another process, such as the node.
    denied.insert(number(PRLIMIT), vec![when(0, SeccompCmpOp::Ne, 0)?]);
    Ok(denied)
}

fn when(argument: u8, test: SeccompCmpOp, value: u64) -> Result<SeccompRule, Failure> {
    let condition = SeccompCondition::new(argument, SeccompCmpArgLen::Dword, test, value)?;
    Ok(SeccompRule::new(vec![condition])?)
}

fn compile(denied: Rules) -> Result<BpfProgram, Failure> {
    let (refusal, arch) =
        (SeccompAction::Errno(libc::EACCES as u32), env::consts::ARCH.try_into()?);
    Ok(SeccompFilter::new(denied, SeccompAction::Allow, refusal, arch)?.try_into()?)
}
