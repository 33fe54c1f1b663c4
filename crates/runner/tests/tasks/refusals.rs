//! What a node refuses a run, it would refuse the second too. So such a run gives no result.

use std::env::consts::ARCH;
use std::fs;
use std::path::Path;

use corvid_protocol::fleet::Kind;
use corvid_protocol::ids::Hash;
use corvid_runner::Outcome;
use seccompiler::SeccompCmpArgLen::Dword;
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpOp, SeccompCondition, SeccompFilter, SeccompRule,
};

use crate::disks::on_a_small_disk;
use crate::rig::{Rig, awaiting, bash, is_given_up, kind, play, sh, text};

pub const NO_NAMESPACES: &str = "echo 0 > /proc/sys/user/max_mnt_namespaces";
const SMALL_SHM: &str = "mount -t tmpfs -o size=8m tmpfs /dev/shm";

pub async fn a_run_that_cannot_reserve_its_room_gives_no_result() {
    on_a_small_disk("reserving", 64);
}

pub async fn reserving(disk: &Path) {
    let program = |size| bash(&format!("fallocate -l {size} f && echo body; rm f; echo tail"));
    let rig = Rig::on_disk(disk);
    assert_eq!(text(rig.run(&program("20M"), &[]).await), "body\ntail\n");
    let outcome = rig.run(&program("200M"), &[]).await;
    assert!(is_given_up(&outcome), "{outcome:?}");
}

pub async fn a_run_that_needs_tmp_gives_the_same_bytes_without_namespaces_or_none() {
    play("closed-tmp", NO_NAMESPACES);
}

/// Each prints 5 where it has a `/tmp` of its own. If it is refused, it hides that, and prints something else.
const USES_TMP: [&str; 28] = [
    "mkdir /tmp/d; cd /tmp/d && echo 5",
    "cd $(mktemp -dp /tmp); mkdir e; seq 5 > n; cd e; sort ../n > m; [ -s $(pwd -P)/m ] && wc -l < m",
    "mkdir -p /tmp/d/e; cd -P /tmp/d/e; touch {1..5}; cd -P ..; rmdir .; find . -type f | wc -l",
    "cd /tmp/d || cd /dev/shm/d || /tmp/e || echo 5",
    "mkdir d; seq 5 > d/n; touch -d @5 d/n d; cp -a d /tmp/e && stat -c %Y /tmp/e/n /tmp/e | uniq",
    "mkdir d; touch -d @5 d/n d; tar c d | (cd /tmp; tar x) && stat -c %Y /tmp/d/n /tmp/d | uniq",
    "mkdir d /tmp/e; echo 5 > d/n; tar c d | tar x -C /tmp/e && cat /tmp/e/d/n",
    "mkdir /tmp/d; touch /tmp/d/{1..4}; ls -l /tmp/d 2>&1 | wc -l",
    "echo 5 > f; python3 -c 'import shutil; shutil.move(\"f\", \"/tmp/n\")' && cat /tmp/n",
    "echo 5 > /tmp/n; chown $(id -u) /tmp/n && touch -c /tmp/n && cat /tmp/n",
    "python3 -c 'import os, tempfile as t; f, n = t.mkstemp(prefix=\"sem.\", dir=\"/dev/shm\")
os.write(f, bytes(500)); print(os.path.getsize(n) // 100)'",
    "python3 -c 'import _multiprocessing as m; [m.SemLock(1, 1, 1, f\"/{n}\", False) for n in range(600)]; print(5)'",
    "seq 5 > /tmp/lines.$$; : > $TMPDIR/f; wc -l < /tmp/lines.$$",
    "cd /dev/shm; seq 5 > lines; sort lines > $TMPDIR/f; wc -l < $TMPDIR/f",
    "d=/tmp/cache; mkdir -p $d || d=$TMPDIR; echo 5 > $d/n; cat /tmp/cache/n",
    "mkdir /tmp/lock && n=5; : > $TMPDIR/f; rmdir /tmp/lock; [ -e /tmp/lock ] || echo $n",
    "d=$(mktemp -dp /tmp); touch $d/{1..5}; find $d -type f | wc -l; rm -r $d; ls $d",
    "seq 5 > f; mv f /tmp/a; mv /tmp/a /tmp/b; ln /tmp/b /tmp/c; [ -s /tmp/c ] && wc -l < /tmp/c",
    "(umask 077; : > /tmp/f); [ $(stat -c %a /tmp/f) = 600 ] && echo 5",
    "echo 5 > /tmp/n; chmod 400 /tmp/n; echo 6 > /tmp/n; [ -w /tmp/n ] || cat /tmp/n",
    "mkdir /tmp/d; chmod 500 /tmp/d; mkdir /tmp/d/e || python3 -c 'import os; print(5 + os.access(\"/tmp/d\", os.W_OK))'",
    "mkdir /tmp/d; rmdir /tmp/d/.; [ -d /tmp/d/. ] && echo 5",
    "ln -s /tmp there; echo 5 > there/n; cat /usr/../tmp/./n",
    "echo 5 > /dev/shm/sem.a; cat /dev/shm/sem.a",
    "echo 5 > /tmp/n; cat $(realpath /tmp/n); cat /tmp/n/",
    "python3 -c 'import tempfile as t; print(t.TemporaryFile(dir=\"/tmp\").write(b\"12345\"))'",
    "python3 -c 'import multiprocessing as m, multiprocessing.shared_memory as s
m.get_context(\"fork\").Lock(); print(s.SharedMemory(create=True, size=5).size)'",
    // The earlier ones have left nothing.
    "echo 5 >> /tmp/n; cat /tmp/n /tmp/cache/n",
];
/// The same, by calls that only a real folder could answer.
const NEEDS_REAL_TMP: [&str; 7] = [
    "mkdir /tmp/d; cd /tmp/d; mv /tmp/d /tmp/e; echo 5 > n; cat /tmp/e/n",
    "cp /bin/echo /tmp/e; /tmp/e 5",
    "echo 5 > f; ln -s $PWD/f /tmp/l; cat /tmp/l",
    "echo 5 > /tmp/n; ln -s /tmp/n l; [ -L l ] && cat l",
    "mkdir /tmp/d; echo 5 > /tmp/d/../n; cat /tmp/d/../../tmp/n",
    "mkfifo /tmp/p && echo 5",
    "python3 -c 'import socket as s; s.socket(s.AF_UNIX).bind(\"/tmp/s\"); print(5)'",
];

pub async fn closed_tmp(rig: &Rig) {
    let mut wrong = Vec::new();
    for script in USES_TMP.iter().chain(&NEEDS_REAL_TMP) {
        let outcome = rig.run(&bash(&format!("exec 2> /dev/null; {script}; :")), &[]).await;
        let is_right = match &outcome {
            Outcome::Finished(output) => output.blob.hash == Hash::of(b"5\n"),
            other => is_given_up(other) && NEEDS_REAL_TMP.contains(script),
        };
        wrong.extend((!is_right).then(|| format!("{script}: {outcome:?}")));
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
    let program = bash("f=$(mktemp -d)/f; seq 5 > $f; wc -l < $f 2> /dev/null");
    assert_eq!(text(rig.run(&program, &[]).await), "5\n");
}

pub async fn without_a_listener_only_a_run_that_cannot_have_been_refused_counts() {
    play("no-listener", NO_NAMESPACES);
}

pub fn refuse_listeners() {
    let flag = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER;
    let asks = SeccompCondition::new(1, Dword, SeccompCmpOp::MaskedEq(flag), flag).unwrap();
    let rules = [(libc::SYS_seccomp, vec![SeccompRule::new(vec![asks]).unwrap()])];
    let (refusal, arch) = (SeccompAction::Errno(libc::EBUSY as u32), ARCH.try_into().unwrap());
    let filter = SeccompFilter::new(rules.into(), SeccompAction::Allow, refusal, arch).unwrap();
    seccompiler::apply_filter(&BpfProgram::try_from(filter).unwrap()).unwrap();
}

pub async fn no_listener(rig: &Rig) {
    refuse_listeners();
    for rig in [rig, &Rig::with(|_, settings| settings.sandbox = false)] {
        assert_eq!(text(rig.run(&kind(&["echo", "5"]), &[]).await), "5\n");
        let careful = Kind { checks_writes: true, ..sh("seq 5 | wc -l > $0") };
        assert_eq!(text(rig.run(&careful, &[]).await), "5\n");
        // Nothing tells this opening from one that is refused.
        let outcome = rig.sh("echo 5 > $0").await;
        assert!(is_given_up(&outcome), "{outcome:?}");
    }
    for step in ["echo > /tmp/f.$$", "mkdir /tmp/d.$$", "(echo > /tmp/f.$$)"] {
        let outcome = rig.run(&bash(&format!("exec 2>&-; {step} && echo 5; :")), &[]).await;
        assert!(is_given_up(&outcome), "{step}: {outcome:?}");
    }
}

pub async fn a_run_that_fills_another_disk_gives_no_result() {
    on_a_small_disk("other-disk", 16);
}

pub async fn other_disk(disk: &Path) {
    let rig = Rig::with(|_, settings| settings.sandbox = false);
    let program = bash(&format!("cd {disk:?}; seq 500000 > lines; wc -l < lines; rm lines"));
    assert_eq!(text(rig.run(&program, &[]).await), "500000\n");
    fs::write(disk.join("filler"), vec![0; 14 << 20]).unwrap();
    let outcome = rig.run(&program, &[]).await;
    assert!(is_given_up(&outcome), "{outcome:?}");
    assert_eq!(text(rig.run(&bash("seq 500000 > lines; wc -l < lines"), &[]).await), "500000\n");
}

pub async fn no_way_into_a_closed_tmp_goes_unseen() {
    play("closed-subfolder", &format!("{SMALL_SHM} && mkdir /dev/shm/old && {NO_NAMESPACES}"));
}

pub async fn closed_subfolder(rig: &Rig) {
    // A folder of its own is another file system.
    let links = "ln f $d/new 2>&1 | grep -q cross-device && cp f";
    for step in ["seq 5 >", "mkdir", "ln -s f", links, "mv f", "mkfifo"] {
        let script = format!("touch f; d=/dev/$0/old; [ -d $d ] || mkdir $d; {step} $d/new; ls $d");
        let outcome = rig.run(&kind(&["bash", "-c", &script, "shm"]), &[]).await;
        if !is_given_up(&outcome) {
            assert_eq!(text(outcome), "new\n", "{step}");
        }
        assert!(!Path::new("/dev/shm/old/new").exists());
    }
    leftovers(rig).await;
    // No node lets it write to a readable folder, as Python tries to beside its modules.
    let mut program = bash("mkdir /dev/shm/old/cache; echo last");
    program.readable.push("/dev/shm/old".into());
    assert_eq!(text(rig.run(&program, &[]).await), "last\n");
}

pub async fn semaphores_work_alike_with_and_without_namespaces() {
    semaphores(&Rig::new()).await;
    play("semaphores", NO_NAMESPACES);
}

const POOL_IN_A_THREAD: &str = "import multiprocessing as m, threading
def rows():
    with m.get_context('METHOD').Pool(2) as pool: print(sum(pool.map(abs, [2, -3])))
threading.Thread(target=rows).start()";

/// It leaves a name, which the next run must not find.
const NAMED: &str = "import ctypes as t, errno, os
c = t.CDLL(None, use_errno=True); c.sem_open.restype = t.c_void_p
def get(flags): return c.sem_open(b'/corvid-test', flags, 0o600, 4)
assert not get(0) and t.get_errno() == errno.ENOENT
c.sem_post(t.c_void_p(get(os.O_CREAT)))
assert not get(os.O_CREAT | os.O_EXCL) and t.get_errno() == errno.EEXIST
value = t.c_int(); c.sem_getvalue(t.c_void_p(get(0)), t.byref(value))
assert [c.sem_unlink(b'/corvid-test') for _ in 'ab'] == [0, -1] and get(os.O_CREAT | os.O_EXCL)
print(value.value)";

pub async fn semaphores(rig: &Rig) {
    let pools = ["fork", "spawn"].map(|it| POOL_IN_A_THREAD.replace("METHOD", it));
    for code in [&pools[0], &pools[1], NAMED] {
        // The second calls for a try whose other calls are not held up.
        for script in ["exec python3 -c \"$0\"", "trap : USR1; : > f; python3 -c \"$0\" | cat"] {
            let outcome = rig.run(&kind(&["sh", "-c", script, code]), &[]).await;
            assert_eq!(text(outcome), "5\n", "{script}: {code}");
        }
    }
    let handles = "import multiprocessing as m, signal as s
s.signal(s.SIGALRM, print); m.get_context('fork').Lock(); print(5)";
    assert_eq!(text(rig.run(&kind(&["python3", "-c", handles]), &[]).await), "5\n");
    let helper = "import multiprocessing as m, signal
try: m.get_context('fork').Lock(); print(5)
finally: open('ready', 'w'); signal.pause()";
    let ready = awaiting(Path::new("ready"));
    let script = format!("python3 -uc \"$0\" > part & {ready}; kill $!; wait; cat part");
    assert_eq!(text(rig.run(&kind(&["sh", "-c", &script, helper]), &[]).await), "5\n");
    assert!(!Path::new("/dev/shm/sem.corvid-test").exists());
}

pub async fn a_run_gives_no_result_if_its_semaphores_cannot_be_served() {
    play("unserved", NO_NAMESPACES);
}

pub async fn unserved(rig: &Rig) {
    let outcome = rig.run(&bash("mkfifo /dev/shm/sem.a; echo"), &[]).await;
    assert!(is_given_up(&outcome), "{outcome:?}");
}

/// What others have left there does not show, and the run leaves nothing.
async fn leftovers(rig: &Rig) {
    fs::create_dir("/dev/shm/d").unwrap();
    for left in ["/dev/shm/f", "/dev/shm/d/f"] {
        fs::write(left, "1\n2\n3\n").unwrap();
    }
    for script in [
        "[ -e $d/f ] || seq 5 > $d/f; cat $d/f | wc -l",
        "[ -e $d/f ] || echo 5",
        "mkdir $d/d; cd $d/d; seq 5 >> f; wc -l < f",
        "mkdir -p $d/e/e; cd $d/e/e; touch {1..5}; ls | wc -l",
    ] {
        assert_eq!(text(rig.run(&bash(&format!("d=/dev/shm; {script}")), &[]).await), "5\n");
    }
    assert_eq!(fs::read("/dev/shm/d/f").unwrap(), b"1\n2\n3\n");
    assert_eq!(fs::read_dir("/dev/shm").unwrap().count(), 3);
}

pub async fn no_call_is_held_in_the_try_that_counts_if_a_signal_could_interrupt_it() {
    play("interrupted", NO_NAMESPACES);
    interrupted(&Rig::with(|_, settings| settings.sandbox = false)).await;
}

pub async fn interrupted(rig: &Rig) {
    for on_error in ["die", "next"] {
        let script = format!(
            "$SIG{{CHLD}} = sub {{ 1 while waitpid(-1, 1) > 0 }};
            for (1 .. 300) {{ fork or exec 'true'; for (1 .. 10) {{ open F, '>f' or {on_error}; $n++ }} }}
            print $n"
        );
        assert_eq!(text(rig.run(&kind(&["perl", "-e", &script]), &[]).await), "3000");
    }
}

/// It stops its warden, so that the signal is sure to come while its only call waits.
pub const OPENS_UNSEEN: &str = "import ctypes, os, signal as s
c, warden = ctypes.CDLL(None), os.getppid()
s.signal(s.SIGALRM, lambda *_: 0); s.setitimer(0, 0.01, 0.01); os.kill(warden, s.SIGSTOP)
while '(stopped)' not in open(f'/proc/{warden}/status').read(): pass
is_open = c.open(b'/dev/null', os.O_WRONLY) > 0; os.kill(warden, s.SIGCONT); s.setitimer(0, 0)
print(is_open)";

pub async fn no_try_counts_whose_only_held_call_was_interrupted() {
    let rig = Rig::with(|_, settings| settings.sandbox = false);
    for code in [OPENS_UNSEEN, &format!("{OPENS_UNSEEN}; assert is_open")] {
        assert_eq!(text(rig.run(&kind(&["python3", "-c", code]), &[]).await), "True\n");
    }
}

pub async fn a_semaphore_is_not_charged_with_other_writes() {
    play("small-shm", SMALL_SHM);
}

pub async fn small_shm() {
    let rig = Rig::with(|_, settings| settings.sandbox = false);
    let script = "import multiprocessing as m, os, sys; m.get_context('fork').Lock()
print(open(sys.argv[1], 'wb', 0).write(bytes(20_000_000))); os.remove(sys.argv[1])";
    let program = |file| kind(&["python3", "-c", script, file]);
    assert_eq!(text(rig.run(&program("scratch"), &[]).await), "20000000\n");
    let outcome = rig.run(&program("/dev/shm/scratch"), &[]).await;
    assert!(is_given_up(&outcome), "{outcome:?}");
}
