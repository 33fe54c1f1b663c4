//! The system calls that a task may not make. The warden puts the filter on itself, and tasks inherit it.

use std::collections::BTreeMap;
use std::env;
use std::error::Error;

use libc::{BPF_JA, BPF_JMP};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule, TargetArch, sock_filter,
};

/// Its number here, that for a 32-bit x86 program, and that for a 32-bit ARM one.
type Call = (i64, i64, i64);

/// The other way to open sockets, and kernel objects that the node shares or that would
/// outlive the task.
const DENIED: &[Call] = &[
    (libc::SYS_io_uring_setup, 425, 425),
    (libc::SYS_add_key, 286, 309),
    (libc::SYS_keyctl, 288, 311),
    (libc::SYS_request_key, 287, 310),
    (libc::SYS_mq_open, 277, 274),
    (libc::SYS_mq_unlink, 278, 275),
    // A System V object is named by a number that can be guessed, so every use must be denied.
    (libc::SYS_msgget, 399, 303),
    (libc::SYS_msgctl, 402, 304),
    (libc::SYS_msgrcv, 401, 302),
    (libc::SYS_msgsnd, 400, 301),
    (libc::SYS_semget, 393, 299),
    (libc::SYS_semctl, 394, 300),
    (libc::SYS_semop, I386_IPC, 298),
    (libc::SYS_semtimedop, 420, 420),
    // With a time of 32 bits.
    (libc::SYS_semtimedop, I386_IPC, 312),
    (libc::SYS_shmget, 395, 307),
    (libc::SYS_shmat, 397, 305),
    (libc::SYS_shmctl, 396, 308),
];
const SOCKET: Call = (libc::SYS_socket, 359, 281);
const SOCKET_PAIR: Call = (libc::SYS_socketpair, 360, 288);
const PRLIMIT: Call = (libc::SYS_prlimit64, 340, 369);

/// The one call for all of System V.
const I386_IPC: i64 = 117;
/// The one call for all that is done with sockets. Its arguments lie where no filter can read them.
const I386_SOCKETCALL: i64 = 102;
/// The values of its first argument that make a socket, or a pair.
const I386_MAKES_SOCKETS: [u64; 2] = [1, 8];
const AUDIT_ARCH_I386: u32 = 0x4000_0003;
const AUDIT_ARCH_ARM: u32 = 0x4000_0028;
const X32_BIT: i64 = 0x4000_0000;
/// The steps of a compiled filter that name its processor, and that kill a program for any other.
const NAMES_PROCESSOR: usize = 1;
const KILLS_OTHERS: usize = 2;

type Failure = Box<dyn Error + Send + Sync>;
/// A call with no rules at all is always denied.
type Rules = BTreeMap<i64, Vec<SeccompRule>>;

/// The sockets that a task may make, because they can reach only its own processes.
#[derive(Clone, Copy, Default)]
pub struct Sockets {
    /// Those of Unix, where Landlock keeps it from the named ones of other programs.
    pub confined: bool,
    /// The same, where the warden must do that, by holding up each `connect`.
    pub judged: bool,
    /// Those of the Internet, where it has a network of its own.
    pub loopback: bool,
    /// Whether the kernel keeps it from the abstract sockets of others.
    pub has_own_names: bool,
}

pub fn install_filter(sockets: Sockets) -> Result<(), Failure> {
    let filter = filter(sockets, env::consts::ARCH.try_into()?)?;
    Ok(seccompiler::apply_filter(&filter)?)
}

/// A processor's 32-bit programs get the same rules. If they were killed, a script would go on without them.
fn filter(sockets: Sockets, processor: TargetArch) -> Result<BpfProgram, Failure> {
    let mut native = rules(sockets, |call| call.0)?;
    // No call of theirs is held up.
    let sockets = Sockets { judged: false, ..sockets };
    let (narrow, narrow_processor) = match processor {
        TargetArch::x86_64 => {
            // The x32 convention reaches the same calls by other numbers.
            native.extend(rules(sockets, |call| call.0 | X32_BIT)?);
            let mut narrow = rules(sockets, |call| call.1)?;
            let makes_sockets = I386_MAKES_SOCKETS.map(|call| when(0, SeccompCmpOp::Eq, call));
            narrow.insert(I386_SOCKETCALL, makes_sockets.into_iter().collect::<Result<_, _>>()?);
            (narrow, AUDIT_ARCH_I386)
        }
        TargetArch::aarch64 => (rules(sockets, |call| call.2)?, AUDIT_ARCH_ARM),
        _ => return compile(native, processor),
    };

    // The library compiles for one processor. So the first part, where it would kill, goes on to a second.
    let (mut first, mut second) = (compile(native, processor)?, compile(narrow, processor)?);
    assert_eq!(first[KILLS_OTHERS].k, libc::SECCOMP_RET_KILL_PROCESS);
    let k = (first.len() - KILLS_OTHERS - 1) as u32;
    first[KILLS_OTHERS] = sock_filter { code: (BPF_JMP | BPF_JA) as u16, jt: 0, jf: 0, k };
    second[NAMES_PROCESSOR].k = narrow_processor;
    Ok([first, second].concat())
}

fn rules(sockets: Sockets, number: fn(Call) -> i64) -> Result<Rules, Failure> {
    use SeccompCmpOp::{Eq, MaskedEq, Ne};
    let mut denied: Rules = DENIED.iter().map(|&call| (number(call), Vec::new())).collect();
    // Runtimes use socket pairs as pipes, but a datagram pair can also send to any named socket.
    let unconnected =
        |kind: i32| all_of([(0, Eq, libc::AF_UNIX as u64), (1, MaskedEq(0xf), kind as u64)]);
    let mut refused = vec![unconnected(libc::SOCK_DGRAM)?, unconnected(libc::SOCK_RAW)?];
    let pairs = [when(0, Ne, libc::AF_UNIX as u64)?];
    denied.insert(number(SOCKET_PAIR), [&refused[..], &pairs].concat());
    // Netlink is how a program lists its addresses.
    let network =
        [libc::AF_INET, libc::AF_INET6, libc::AF_NETLINK].map(|it| (it, sockets.loopback));
    let families = network.into_iter().chain([(libc::AF_UNIX, sockets.confined || sockets.judged)]);
    let others = Vec::from_iter(families.filter(|it| it.1).map(|it| (0, Ne, it.0 as u64)));
    refused.push(all_of([(0, Eq, libc::AF_NETLINK as u64), (2, Ne, libc::NETLINK_ROUTE as u64)])?);
    let refused =
        if others.is_empty() { Vec::new() } else { [refused, vec![all_of(others)?]].concat() };
    denied.insert(number(SOCKET), refused);
    // The limits of another process, such as the node.
    denied.insert(number(PRLIMIT), vec![when(0, SeccompCmpOp::Ne, 0)?]);
    Ok(denied)
}

fn when(argument: u8, test: SeccompCmpOp, value: u64) -> Result<SeccompRule, Failure> {
    all_of([(argument, test, value)])
}

/// Each test is of an argument, against a value.
pub fn all_of(
    tests: impl IntoIterator<Item = (u8, SeccompCmpOp, u64)>,
) -> Result<SeccompRule, Failure> {
    let condition =
        |(at, test, value)| SeccompCondition::new(at, SeccompCmpArgLen::Dword, test, value);
    Ok(SeccompRule::new(tests.into_iter().map(condition).collect::<Result<_, _>>()?)?)
}

fn compile(denied: Rules, processor: TargetArch) -> Result<BpfProgram, Failure> {
    let refusal = SeccompAction::Errno(libc::EACCES as u32);
    Ok(SeccompFilter::new(denied, SeccompAction::Allow, refusal, processor)?.try_into()?)
}

#[test]
fn a_32_bit_program_gets_the_same_rules_on_either_processor() {
    use libc::{BPF_ABS, BPF_JEQ, BPF_LD, BPF_RET};
    // What the kernel would answer, for a call whose arguments do not matter.
    let answer = |steps: &[sock_filter], call: [u32; 2]| {
        let (mut at, mut value) = (0, 0);
        loop {
            let sock_filter { code, jt, jf, k } = steps[at];
            at += 1;
            match u32::from(code) {
                BPF_RET => return k,
                code if code == BPF_LD | BPF_ABS => value = call[k as usize / 4],
                code if code == BPF_JMP | BPF_JA => at += k as usize,
                code if code == BPF_JMP | BPF_JEQ => {
                    at += usize::from(if value == k { jt } else { jf })
                }
                code => panic!("no such step: {code}"),
            }
        }
    };
    let (read, refused) = (3, libc::SECCOMP_RET_ERRNO | libc::EACCES as u32);
    for (processor, narrow, socket) in
        [(TargetArch::x86_64, AUDIT_ARCH_I386, 359), (TargetArch::aarch64, AUDIT_ARCH_ARM, 281)]
    {
        let steps = filter(Sockets { judged: true, ..Sockets::default() }, processor).unwrap();
        assert_eq!(answer(&steps, [read, narrow]), libc::SECCOMP_RET_ALLOW, "{processor:?}");
        assert_eq!(answer(&steps, [socket, narrow]), refused, "{processor:?}");
    }
}
