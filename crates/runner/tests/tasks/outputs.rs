//! An output is all that the program wrote, and nothing else.

use std::process::Command;

use corvid_core::fleet::{Kind, Limits};
use corvid_runner::{Runner, Settings};

use crate::rig::{Rig, bytes, fails, kind, sh, text};

fn bash(script: &str) -> Kind {
    kind(&["bash", "-c", script])
}

pub async fn a_writer_that_outlives_the_program_is_awaited() {
    let rig = Rig::new();
    let late = bash("exec > >(sleep 1.5; sort); echo b; echo a");
    assert_eq!(text(rig.run(&late, &[]).await), "a\nb\n");
    let late = kind(&["bash", "-c", "exec > $0; echo a; (sleep 1.5; echo b) &", "{output}"]);
    assert_eq!(text(rig.run(&late, &[]).await), "a\nb\n");
}

pub async fn a_writer_that_must_be_killed_fails_the_run() {
    let (rig, limits) = (Rig::new(), Limits { time: Some(2_000), ..Limits::default() });
    for program in [
        bash("(sleep 600; echo b) &"),
        sh("exec > $0; (sleep 600; echo b) &"),
        sh("echo a > $0; (sleep 600; echo b >> $0) &"),
    ] {
        fails(rig.run(&Kind { limits, ..program }, &[]).await, "exceeded the time limit");
    }
}

pub async fn a_writer_that_has_yet_to_open_the_output_is_awaited() {
    let rig = Rig::new();
    assert_eq!(text(rig.sh("echo a > $0; (sleep 2; echo b >> $0) &").await), "a\nb\n");
    let whole = bytes(rig.sh("mkdir $0; echo b > $0/late").await);
    assert_eq!(bytes(rig.sh("mkdir $0; (sleep 2; echo b > $0/late) &").await), whole);
}

pub async fn the_timer_of_a_watchdog_holds_nothing_up() {
    let (rig, limits) = (Rig::new(), Limits { time: Some(60_000), ..Limits::default() });
    for program in [bash("sleep 600 & echo a"), sh("sleep 600 & echo a > $0")] {
        assert_eq!(text(rig.run(&Kind { limits, ..program }, &[]).await), "a\n");
    }
}

/// Like most C programs, these do not look at what the calls return.
fn careless(calls: &str) -> String {
    format!("python3 -c 'import ctypes, os; c = ctypes.CDLL(None); {calls}'")
}

const MENDS_ITS_HEADER: &str = r#"c.write(1, b"?-body", 6); c.lseek(1, 0, 0); c.write(1, b"4", 1)"#;

pub async fn a_program_that_takes_standard_output_for_a_file_gives_the_bytes_of_one() {
    for rig in [Rig::new(), Rig::with(|_, settings| settings.sandbox = false)] {
        for calls in [
            MENDS_ITS_HEADER,
            r#"d = os.dup(1); c.write(d, b"?-body", 6); c.lseek(d, 0, 0); c.write(d, b"4", 1)"#,
            r#"d = os.open("/dev/stdout", 1); c.write(d, b"?-body", 6); c.pwrite(d, b"4", 1, 0)"#,
            r#"f = open("f", "w+"); f.truncate(5_000_000); os.sendfile(1, f.fileno(), 0, 5_000_000)"#,
            r#"c.write(1, b"?-body", 6); c.pwrite(1, b"4", 1, 0)"#,
            r#"c.write(1, b"4-body and more", 15); c.ftruncate(1, 6)"#,
            r#"c.write(1, b"body", 4); print(c.lseek(1, 0, 1)); os.fsync(1)"#,
            r#"os.set_blocking(os.dup(1), False); c.write(1, b"x" * 5_000_000, 5_000_000)"#,
            r#"c.fcntl(1, 4, os.O_NONBLOCK); c.write(1, b"x" * 5_000_000, 5_000_000)"#,
        ] {
            let script = format!("ls -A; touch scratch; {}", careless(calls));
            let by_hand = text(rig.sh(&format!("({}) > $0", careless(calls))).await);
            assert!(text(rig.run(&bash(&script), &[]).await) == by_hand, "{calls}");
        }
    }
}

pub async fn seeking_in_another_file_leaves_standard_output_alone() {
    let script = format!("{} > f; cat f; echo > /dev/stdout", careless(MENDS_ITS_HEADER));
    assert_eq!(text(Rig::new().run(&bash(&script), &[]).await), "4-body\n");
}

pub async fn no_signal_cuts_a_write_short() {
    let write = r#"c.write(1, b"x" * 50_000_000, 50_000_000)"#;
    let timer = "import signal as s; s.signal(14, lambda *_: 0); s.setitimer(0, 0.001, 0.001)";
    let timed = careless(&format!("{timer}; {write}; s.setitimer(0, 0)"));
    let stop_and_go = "while kill -STOP $!; do kill -CONT $!; done 2> /dev/null; true";
    let suspended = format!("{} & {stop_and_go}", careless(write));
    let rig = Rig::new();
    for script in [timed, suspended] {
        for first in ["true", "true > /dev/stdout"] {
            let outcome = rig.run(&bash(&format!("{first}; {script}")), &[]).await;
            assert_eq!(bytes(outcome).len(), 50_000_000, "{first}; {script}");
        }
    }
}

pub async fn opening_standard_output_again_goes_on_where_it_was() {
    let seeks = careless(&format!("{MENDS_ITS_HEADER}; c.lseek(1, 0, 2)"));
    let script = format!(
        "{seeks}; echo 1 > /dev/stdout; echo 2 >> /proc/self/fd/1; ln -s /dev/stdout link
        echo 3 > link; exec 5>&1; echo 4 | tee /dev/fd/5 > /dev/null; echo 5 > /proc/$$/fd/1
        (echo lost > /dev/stdout) > file; echo 6; (sleep 0.5; echo 7 > /dev/stdout) &"
    );
    for rig in [Rig::new(), Rig::with(|_, settings| settings.sandbox = false)] {
        assert_eq!(text(rig.run(&bash(&script), &[]).await), "4-body1\n2\n3\n4\n5\n6\n7\n");
    }
}

pub async fn a_program_that_cannot_be_given_its_output_again_is_told_the_way_out() {
    let by_stealth = bash("echo 1; cd /dev; echo 2 > ../dev/fd/1");
    fails(Rig::new().run(&by_stealth, &[]).await, "write to {output}");
    let mends = "open('/dev/stdout', 'w').write('?-body'); open('/dev/stdout', 'r+').write('4')";
    for script in [
        "echo header; seq 3 | sort -o /dev/stdout".into(),
        format!("{}; echo end >> /dev/stdout", careless(MENDS_ITS_HEADER)),
        format!("python3 -c \"{mends}\""),
    ] {
        fails(Rig::new().run(&bash(&script), &[]).await, "write to {output}");
    }
    let spoils = kind(&["sh", "-c", "echo more >> $0; echo > /dev/stdout", "{inputs}"]);
    let open = Rig::with(|_, settings| settings.sandbox = false);
    fails(open.run(&spoils, &[("raw", b"bytes")]).await, "write to {output}");
}

pub async fn a_helper_without_standard_output_is_not_awaited() {
    let script = format!("tail -f /dev/null > /dev/null & {}", careless(MENDS_ITS_HEADER));
    let limits = Limits { time: Some(60_000), ..Limits::default() };
    assert_eq!(text(Rig::new().run(&Kind { limits, ..bash(&script) }, &[]).await), "4-body");
}

pub async fn standard_output_is_no_file_of_the_program() {
    let script =
        "ls -A; echo 1 > /dev/stdout; echo 2 > /dev/stdout; seq 9 > output; rm -f *; echo 3";
    assert_eq!(text(Rig::new().run(&bash(script), &[]).await), "1\n2\n3\n");
}

/// This is what Node.js does with `console.log` and `process.exit`.
pub async fn a_program_that_would_not_wait_for_its_pipe_loses_nothing() {
    let code = "import fcntl, os, termios
fcntl.ioctl(1, termios.FIONBIO, b'1111'); os.write(1, b'x' * 5_000_000)";
    for rig in [Rig::new(), Rig::with(|_, settings| settings.sandbox = false)] {
        assert_eq!(text(rig.run(&kind(&["python3", "-c", code]), &[]).await).len(), 5_000_000);
    }
}

pub async fn a_run_on_a_full_disk_gives_no_result() {
    run_on_a_small_disk("full-disk", 4);
    run_on_a_small_disk("nearly-full-disk", 64);
}

/// Runs this program in that role, with the folder of a disk of so many MiB.
pub fn run_on_a_small_disk(role: &str, size: u32) {
    let script = format!("mount -t tmpfs -o size={size}m tmpfs $1 && exec $0 {role} $1");
    let disk = tempfile::tempdir().unwrap();
    let mut node = Command::new("unshare");
    node.args(["-rm", "sh", "-c", &script]).arg(std::env::current_exe().unwrap()).arg(disk.path());
    assert!(node.status().unwrap().success());
}

/// The node of [`a_run_on_a_full_disk_gives_no_result`].
pub fn intercept() -> Option<std::process::ExitCode> {
    use corvid_runner::{Error, Outcome};
    let role =
        std::env::args().nth(1).filter(|it| it == "full-disk" || it == "nearly-full-disk")?;
    let runner = Runner::new(Settings::new(std::env::args().nth(2)?)).unwrap();
    let rig = Rig { runner, root: tempfile::tempdir().unwrap() };
    crate::block_on(async {
        if role == "nearly-full-disk" {
            // A large write that fails on ext4 can leave this much free.
            let outcome = rig.sh("head -c 62M /dev/zero > f; rm f; echo cut > $0").await;
            return assert!(matches!(outcome, Outcome::Aborted(Error::Host(_))), "{outcome:?}");
        }
        let flood = "head -c 9000000 /dev/zero";
        let scratch = "head -c 2500000 /dev/zero > f";
        for outcome in [
            rig.run(&bash(&format!("{flood}; true")), &[]).await,
            rig.sh(&format!("{flood} > $0; true")).await,
            rig.run(&bash(&format!("{scratch}; cat f; rm f")), &[]).await,
            rig.sh(&format!("{scratch}; cat f > $0; rm f")).await,
        ] {
            assert!(matches!(outcome, Outcome::Aborted(Error::Host(_))), "{outcome:?}");
        }
        let outcome = rig.sh("mkdir $0; head -c 2500000 /dev/zero > $0/mesh").await;
        assert!(matches!(outcome, Outcome::Aborted(Error::NoRoom(2_500_000))), "{outcome:?}");
    });
    Some(std::process::ExitCode::SUCCESS)
}

pub async fn ordinary_programs_print_what_they_do_by_hand() {
    // A node that works under `/tmp` cannot give its tasks one of their own.
    let root = tempfile::tempdir_in("/var/tmp").unwrap();
    let rig = Rig { runner: Runner::new(Settings::new(root.path())).unwrap(), root };
    for script in [
        "python3 -c 'import mimetypes as m, getpass as g; print(m.guess_type(\"a.png\"), g.getuser())'",
        "grep -c ^cpu /proc/stat; cut -d ' ' -f 2 /proc/self/stat",
        "f=$(mktemp -p /tmp); echo kept > $f; cat $f; rm $f",
    ] {
        let by_hand = Command::new("bash")
            .args(["-c", script])
            .env_clear()
            .env("PATH", "/usr/local/bin:/usr/bin:/bin")
            .output();
        assert_eq!(text(rig.run(&bash(script), &[]).await).as_bytes(), by_hand.unwrap().stdout);
    }
    for closed in ["environ", "mem", "fd/0"] {
        fails(rig.run(&bash(&format!("cat /proc/$PPID/{closed}")), &[]).await, "Permission denied");
    }
}
