//! A task gives the bytes that it gives by hand, however often it starts again or its node shuts down.

use std::cell::Cell;
use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use corvid_protocol::fleet::{Kind, Limits};
use corvid_runner::{Bundle, Doubt, Input, Installed, Outcome, Runner, Settings};
use tempfile::TempDir;
use tokio::sync::watch;

use crate::checkpoints::{steady_rig, steady_settings};
use crate::job::job;
use crate::refusals::OPENS_UNSEEN;
use crate::rig::{
    Rig, bash, bytes, doubt, every_layout, fails, is_given_up, kind, plain, play, sh, text, until,
};

const LARGE: usize = 17 << 20;
/// Reading first has the page mapped writable, so that in memory the write sets no time.
const MAPS: &str = r#"python3 -Sc 'import mmap, sys
file = open(sys.argv[1], "r+b"); bytes = mmap.mmap(file.fileno(), 0); bytes[0] += 1' $1"#;

/// Each try but the last has changed its input, or the folder around it.
pub async fn every_try_gets_its_inputs_afresh() {
    let changes = [
        (MAPS, "2"),
        ("printf 3 1<> $1", "3"),
        ("printf 4 > a; touch -r $1 a; cp -p a $1", "4"),
        ("mkdir $1.lock; echo 5 >> $1", "1"),
    ];
    let causes = [
        "head -c 2M /dev/zero > f; while [ $(stat -f -c %b ..) = $(stat -f -c %b /dev/shm) ]; do sleep 0.01; done",
        ": >> /dev/stdout",
    ];
    for (size, room) in [(1, 0), (LARGE, 0), (LARGE, u64::MAX)] {
        let rig = Rig::with(|_, it| (it.file_bytes, it.checkpoints.bytes) = (1_000_000, room));
        let input = vec![b'1'; size];
        for ((change, after), cause) in
            changes.iter().flat_map(|it| causes.map(|cause| (it, cause)))
        {
            let script = format!("head -c 1 $1; {change}; {cause}; head -c 1 $1");
            let program = kind(&["sh", "-ec", &script, "sh", "{inputs}"]);
            let printed = text(rig.run(&program, &[("a", &input)]).await);
            assert_eq!(printed, format!("1{after}"), "{size}: {script}");
        }
    }
}

pub async fn no_run_is_sure_whose_inputs_on_the_disk_have_changed() {
    // There a write through a mapping passes for rot, since it sets no time.
    let memory = TempDir::new_in("/dev/shm").unwrap();
    for room in [0, u64::MAX] {
        let rig = Rig::with(|_, it| (it.dir, it.checkpoints.bytes) = (memory.path().into(), room));
        let inputs = [("a", &vec![b'1'; LARGE][..])];
        assert_eq!(plain(rig.run(&sh("head -c 1 $1 > $0; touch $1.lock"), &inputs).await), b"1");
        let appends = rig.run(&sh("echo >> $1; : > $0"), &inputs).await;
        assert_eq!(doubt(&appends), Some(Doubt::OnDisk));
        assert!(doubt(&rig.run(&sh(&format!("{MAPS}; : > $0")), &inputs).await).is_some());
    }
}

pub async fn many_small_inputs_lie_on_the_disk_and_list_sorted() {
    let make = "mkdir -p $0/d; cd $0/d; head -c 20000000 /dev/zero | split -b 4000 -a 3";
    let archive = bytes(Rig::new().sh(make).await);
    let (inputs, look) = (
        [("tiles", &archive[..])],
        "ls -U $1/d | sort -c; cat $1/d/* | wc -c
        find $1/ -printf '%m %Ts %D\\n' | sort -u | cut -d ' ' -f -2; stat -f -c %T $1",
    );
    let mut job = job("task", &inputs);
    job.inputs[0].1.blob.tree = true;
    job.share.memory_bytes = Some(200_000_000);
    for room in [0, u64::MAX] {
        // A busy disk takes minutes for so many files.
        let home = TempDir::new_in("/dev/shm").unwrap();
        let rig = Rig::with(|_, it| (it.dir, it.checkpoints.bytes) = (home.path().into(), room));
        for _ in 0..2 {
            let looks = sh(&format!("exec > $0 2>&1; {look}"));
            let seen = plain(rig.run_job(&job, &looks, &inputs).await);
            assert_eq!(
                str::from_utf8(&seen),
                Ok("20000000\n644 946684800\n755 946684800\noverlayfs\n")
            );
        }
        let changes =
            sh("set -e; rm $1/d/xaab; mkdir $1/e; echo >> $1/d/xaaa; wc -c < $1/d/xaaa > $0");
        for _ in 0..2 {
            let outcome = rig.run_job(&job, &changes, &inputs).await;
            assert_eq!((doubt(&outcome), &*text(outcome)), (Some(Doubt::OnDisk), "4001\n"));
        }
    }
}

/// What each does before its first step, and in every step, which adds to `state`. `$0` is the output.
const STEPPING: [(&str, &str); 8] = [
    (":", "cat $2"),
    (
        "mkdir a b; python3 -c 'from pathlib import Path
print(*sorted(it.name for it in Path.cwd().iterdir() if it.name[0] != \"c\"))'",
        "echo $step",
    ),
    (":", "python3 -c 'from pathlib import Path; print(len(list(Path.cwd().glob(\"*.tmp\"))))'"),
    ("here=$PWD; cat $here/$2 || :", "echo $step"),
    (":", "[ $step != 2 ] || { : $PWD/$2; ls | grep -c proc; } || :"),
    (":", "[ $step != 1 ] || cat ./$2 2> /dev/null || :"),
    (":", "ln $2 link$step; rm $2; mv link$step $2; cat $2"),
    (":", "echo more >> $2; tail -n 1 $2"),
];

/// With `$SLEEPS`, it takes one step in each start.
fn stepping(first: &str, each: &str) -> String {
    format!(
        "step=$(ls $1 | sed -n s/complete-//p); state=$(cat $1/*/state 2> /dev/null || :)
        [ -n \"$step\" ] || state=$({first})
        while [ ${{step:=0}} -lt 3 ]; do
            state=\"$state $({each})\"; step=$((step + 1))
            mkdir $1/draft; echo $state > $1/draft/state; mv $1/draft $1/complete-$step
            sleep ${{SLEEPS:-0}}
        done; echo $state > $0"
    )
}

fn by_hand(script: &str) -> Vec<u8> {
    let folder = TempDir::new().unwrap();
    let [work, kept] = ["work", "kept"].map(|it| folder.path().join(it));
    [&work, &kept].into_iter().try_for_each(fs::create_dir).unwrap();
    fs::write(folder.path().join("input"), "one\n").unwrap();
    let mut shell = Command::new("sh");
    shell.args(["-ec", script, "../output", "../kept", "../input"]).env("PATH", "/usr/bin:/bin");
    assert!(shell.current_dir(work).status().unwrap().success(), "{script}");
    fs::read(folder.path().join("output")).unwrap()
}

/// Shuts the node down at each checkpoint. A task of three steps may begin afresh a few times.
pub async fn through_shutdowns(
    program: &Kind,
    settings: impl Fn() -> Settings,
    night: impl Fn(u32),
) -> Outcome {
    let job = job("task", &[("input", b"one\n")]);
    for wake in 0..16 {
        let (runner, kept) = (Runner::new(settings()).unwrap(), Cell::new(false));
        let (stop, never) = (until("one is kept", || kept.get()), watch::channel(false).1);
        let inputs = vec![Input::Bytes(b"one\n".into())];
        match runner.run_suspendably(&job, program, inputs, stop, never, || kept.set(true)).await {
            Outcome::Stopped => night(wake),
            ended => return ended,
        }
    }
    panic!("it never ends: {:?}", program.command)
}

pub fn sleepy(script: &str) -> Kind {
    let mut program = kind(&["sh", "-ec", script, "{output}", "{checkpoint}", "{inputs}"]);
    program.environment.insert("SLEEPS".into(), "600".into());
    program
}

pub async fn programs_give_what_they_do_by_hand_with_a_shutdown_at_each_checkpoint() {
    for (first, each) in STEPPING {
        let script = stepping(first, each);
        for (file_bytes, sandbox) in [(u64::MAX, true), (0, true), (u64::MAX, false)] {
            let rig = steady_rig();
            let settings = || Settings { file_bytes, sandbox, ..steady_settings(rig.root.path()) };
            let outcome = through_shutdowns(&sleepy(&script), settings, drop).await;
            assert_eq!(text(outcome).as_bytes(), by_hand(&script), "{first}; {each}");
        }
    }
}

pub async fn a_survey_goes_on_after_a_shutdown_and_never_counts() {
    let opens = OPENS_UNSEEN;
    let mut program = sleepy(&stepping(":", "exec python3 -c \"$OPENS\""));
    // The step finds the warden as its parent.
    let opens = opens.replace("os.getppid()", "int(os.environ['WARDEN'])");
    program.environment.insert("OPENS".into(), opens);
    program.command.as_mut().unwrap()[2].insert_str(0, "export WARDEN=$PPID; ");
    let rig = steady_rig();
    let settings = || Settings { sandbox: false, ..steady_settings(rig.root.path()) };
    assert_eq!(text(through_shutdowns(&program, settings, drop).await), "True True True\n");
}

pub async fn a_changed_setting_matters_only_to_a_task_that_opens_it() {
    play("changed-settings", "mount -t tmpfs -o mode=755 none /usr/local/etc");
}

pub async fn changed_settings() {
    let replace = |name: &str, text: String| {
        let folder = Path::new("/usr/local/etc");
        fs::write(folder.join("draft"), text).unwrap();
        fs::rename(folder.join("draft"), folder.join(name)).unwrap();
    };
    // With a secret beside them, each has a rule of its own.
    for name in ["secret", "gain", "motd"] {
        replace(name, "old".into());
    }
    fs::set_permissions("/usr/local/etc/secret", PermissionsExt::from_mode(0o600)).unwrap();
    let rig = steady_rig();
    fs::create_dir_all(rig.path("machine/usr/local")).unwrap();
    symlink("/usr/local/etc", rig.path("machine/usr/local/etc")).unwrap();
    let night = |wake| {
        replace("motd", format!("{wake}"));
        replace("gain", if wake < 2 { "old" } else { "new" }.into());
    };
    let program = sleepy(&stepping(":", "cat /usr/local/etc/gain"));
    let outcome = through_shutdowns(&program, || steady_settings(rig.root.path()), night).await;
    assert_eq!(text(outcome), "new new new\n");

    for (name, counts) in [("motd", true), ("gain", false)] {
        let inode = format!("stat -c %i /usr/local/etc/{name}");
        let script = format!(
            "was=$({inode}); while [ $({inode}) = $was ]; do sleep 0.01; done; cat /usr/local/etc/gain; :"
        );
        let (program, machine) = (bash(&script), async {
            loop {
                tokio::time::sleep(Duration::from_millis(50)).await;
                replace(name, "new".into());
            }
        });
        tokio::select! {
            outcome = rig.run(&program, &[]) => assert_eq!(is_given_up(&outcome), !counts, "{outcome:?}"),
            () = machine => {}
        }
    }
}

pub async fn java_and_node_are_never_cut_by_the_bounds_of_their_heaps() {
    let java = "cat > T.java <<< 'class T { public static void main(String[] a) throws Exception {
        var step = new Thread(() -> System.out.println(new byte[600_000_000].length));
        step.start(); step.join(); } }'; javac T.java; java T 2> /dev/null | cat";
    let rows = "const held = []; while (held.length < 80) held.push(new Array(1e6).fill(0.5)); console.log(80)";
    let node = format!("node -e '{rows}' 2> /dev/null | cat");
    let worker = format!("node -e 'new worker_threads.Worker(`{rows}`, {{ eval: true }})' | cat");
    let limits = Limits { memory_bytes: Some(800_000_000), ..Limits::default() };
    let rig = Rig::new();
    let hidden = worker.replace("| cat", "2> /dev/null | cat");
    let caught = worker.replace("})'", "}).on(`error`, () => 0)'");
    let nodes = [&*node, &worker, &hidden, &caught].map(|it| (it, "80\n"));
    for (script, expected) in nodes.into_iter().chain([(java, "600000000\n")]) {
        for own in [None, Some(("NODE_OPTIONS", "--no-warnings"))] {
            let mut program = Kind { limits, ..bash(script) };
            program.environment.extend(own.map(|(key, value)| (key.into(), value.into())));
            assert_eq!(text(rig.run(&program, &[]).await), expected, "{script}");
        }
    }
    let endless = Kind { limits, ..bash(&node.replace("< 80", "< 300")) };
    fails(rig.run(&endless, &[]).await, "memory limit");
}

pub async fn java_and_node_tell_of_a_full_heap_though_they_have_an_error_file() {
    let java = "cat > T.java <<< 'class T { public static void main(String[] a) {
        System.out.println(new byte[600_000_000].length); } }'; javac T.java
        java -XX:ErrorFile=own -XX:OnOutOfMemoryError=true T 2> /dev/null | tail -n 1";
    let limits = Limits { memory_bytes: Some(800_000_000), ..Limits::default() };
    assert_eq!(text(Rig::new().run(&Kind { limits, ..bash(java) }, &[]).await), "600000000\n");
}

pub async fn java_and_node_may_fill_a_heap_whose_bound_is_their_own() {
    let java = "cat > T.java <<< 'class T { public static void main(String[] a) {
        try { System.out.println(new byte[1 << 30].length); }
        catch (OutOfMemoryError e) { System.out.println(\"lean\"); } } }'; javac T.java; java -Xmx300m T";
    let fills = "-e 'const held = []; for (;;) held.push(new Array(1e5).fill(0.5))' || echo lean";
    let limits = Limits { memory_bytes: Some(800_000_000), ..Limits::default() };
    let rig = Rig::new();
    let run = async |script: &str| rig.run(&Kind { limits, ..bash(script) }, &[]).await;
    let own = format!("node --max-old-space-size=32 {fills}");
    let worker = "node -e 'new worker_threads.Worker(`const held = []; for (;;) held.push(new Array(1e5).fill(0.5))`,
        { eval: true, resourceLimits: { maxOldGenerationSizeMb: 16 } }).on(`error`, () => console.log(`lean`))'";
    for script in [java, &own, worker, "echo no JavaScript heap out of memory >&2; echo lean"] {
        assert_eq!(text(run(script).await), "lean\n", "{script}");
    }
    // Without the node's options, nothing tells whose bound it was.
    fails(run(&format!("NODE_OPTIONS= {own}")).await, "ran out of heap");
}

/// The option's name depends on the version.
pub const CONFINED_NODE: &str =
    "node $(node --help | grep -Eom 1 -- '--(experimental-)?permiss.on') -p '6 * 7'";

pub async fn java_and_node_may_deny_themselves_the_hook() {
    let in_words = format!("{CONFINED_NODE} 2> /dev/null; : --permission");
    for script in [CONFINED_NODE, &format!("{CONFINED_NODE} | cat"), &in_words] {
        for rig in every_layout() {
            assert_eq!(text(rig.run(&bash(script), &[]).await), "42\n", "{script}");
        }
    }
}

pub async fn a_folder_of_many_inputs_can_be_renamed() {
    let make = "mkdir -p $0/d; cd $0/d; head -c 20000000 /dev/zero | split -b 4000 -a 3";
    let archive = bytes(Rig::new().sh(make).await);
    let inputs = [("tiles", &archive[..])];
    let mut job = job("task", &inputs);
    job.inputs[0].1.blob.tree = true;
    let home = TempDir::new_in("/dev/shm").unwrap();
    let rig = Rig::with(|_, it| it.dir = home.path().into());
    let renames = sh("cd $1; perl -e 'rename d, e'; ls > $0");
    assert_eq!(text(rig.run_job(&job, &renames, &inputs).await), "e\n");
    job.share.memory_bytes = Some(200_000_000);
    assert_eq!(text(rig.run_job(&job, &renames, &inputs).await), "e\n");
}

pub async fn paths_outlast_the_first_thread() {
    let code = r#"#include <pthread.h>
#include <stdio.h>
pthread_t first;
void *work(void *path) { pthread_join(first, 0); while (fopen("/proc/self/fd/0", "r")); FILE *out = fopen(path, "w"); if (out) fputs("whole", out); return 0; }
int main(int n, char **words) { pthread_t it; first = pthread_self(); pthread_create(&it, 0, work, words[1]); pthread_exit(0); }"#;
    let inputs = [("a.c", code.as_bytes())];
    for rig in every_layout() {
        assert_eq!(text(rig.run(&sh("cc -pthread $1 && ./a.out $0"), &inputs).await), "whole");
    }
}

pub async fn a_bundle_is_a_plain_folder_whose_numbers_fit_32_bits() {
    let look = "cd /; find $0 -type f | sort | xargs cat; find $0 -printf '%D\\n' | uniq | wc -l
        find $0 -printf '%i\\n' | sort -u | awk '$1 < 2^32' | wc -l";
    let printed = async |rig: &Rig, folder: &Path, script: &str| {
        let readable = vec![folder.into()];
        let program = Kind { readable, ..kind(&["sh", "-c", script, folder.to_str().unwrap()]) };
        let bundle = Some(Bundle { folder: folder.into(), state: 0 });
        let (job, installed) = (job("task", &[]), Installed { kind: &program, bundle });
        text(rig.runner.run(&job, installed, Vec::new(), std::future::pending()).await)
    };
    for depot in ["/var/tmp", "/dev/shm"].map(|it| TempDir::new_in(it).unwrap()) {
        let folder = depot.path().join("0a1b");
        fs::create_dir_all(folder.join("app")).unwrap();
        "qbzam"
            .chars()
            .try_for_each(|it| fs::write(folder.join(format!("app/{it}")), it.to_string()))
            .unwrap();
        for rig in every_layout() {
            assert_eq!(printed(&rig, &folder, look).await, "abmqz1\n7\n");
        }
        let sizes =
            "ls -U $0/app; stat -f -c '%b %c' . /tmp ../in | awk '$1 >= 2^32 || $2 >= 2^32'";
        assert_eq!(printed(&Rig::new(), &folder, sizes).await, "a\nb\nm\nq\nz\n");
        assert_eq!(fs::read_dir(depot.path()).unwrap().count(), 1);
    }
}
