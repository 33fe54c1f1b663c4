//! A kind's folders travel over the links, and only as far as they have changed.

#[path = "../../../../store/tests/store/tmpfs.rs"]
#[allow(dead_code)]
mod tmpfs;

use std::fs;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use corvid_core::ids::Hash;

use self::tmpfs::{Tmpfs, in_own_namespace};
use super::Deployed;

fn kind(version: u32) -> String {
    format!(
        "[kind.tell]\nversion = '{version}'\nbundle = ['./app']\ncommand = ['{{bundle}}/app/main']\n"
    )
}

impl Deployed {
    fn sign_bundle(&self, version: u32, word: &str) {
        fs::create_dir_all(self.0.path("app")).unwrap();
        self.0.write("app/main", "#!/bin/sh\ncat ${0%/*}/a-word\n");
        self.0.write("app/a-word", word);
        let noise = (0..100_000_u32).flat_map(|k| Hash::of(&k.to_le_bytes()).0);
        self.0.write("app/weights", Vec::from_iter(noise));
        self.init("desk", 3, &kind(version));
        self.copy("desk/bundles", "r1");
        self.copy("desk/fleet.toml", "r1");
    }

    /// Waits for a whole bundle with that word, and gives the word's file.
    fn until_unpacked(&self, node: &str, word: &str) -> PathBuf {
        let find = || {
            let folders =
                fs::read_dir(self.0.fleet.node(node).dir().join("bundles")).ok()?.flatten();
            let whole = folders.filter(|folder| folder.file_name() != "draft");
            let mut files = whole.map(|folder| folder.path().join("app/a-word"));
            files.find(|file| fs::read_to_string(file).is_ok_and(|text| text == word))
        };
        self.until(node, "nodes --stale", |_| find().is_some());
        find().unwrap()
    }

    /// Gives the file of the word `one`.
    fn unpack_on_lone_rover(&self, script: &str, kind: &str) -> PathBuf {
        self.0.write("app/main", format!("#!/bin/sh\n{script}\n"));
        self.0.write("app/a-word", "one");
        self.init("desk", 1, kind);
        self.copy("desk/bundles", "r1");
        self.copy("desk/fleet.toml", "r1");
        self.until_unpacked("r1", "one")
    }

    fn submit_on(&self, node: &str, name: &str) {
        let task = "kind = 'tell'\nruntime = '1s'\noutput_size = '1 kB'\ndeadline = '9h'";
        self.0.write(
            "p.toml",
            format!("name = '{name}'\n[[tasks]]\nname = '{name}'\n{task}\nnodes = ['{node}']"),
        );
        self.until(node, "submit p.toml", |_| true);
    }

    fn told_on(&self, node: &str, name: &str) -> String {
        self.submit_on(node, name);
        self.until(node, &format!("get {name} --stale"), |_| true).out
    }

    /// Runs task after task, since one that ends while the last hash still counts may miss a change.
    fn until_told(&self, node: &str, word: &str) {
        let runs = std::cell::Cell::new(0);
        self.until(node, "nodes --stale", |_| {
            self.told_on(node, &format!("later{}", runs.replace(runs.get() + 1))) == word
        });
    }

    /// Until the node lists these versions, each with the nodes that have it and those that lack it.
    fn until_it_lists(&self, node: &str, rows: &[&str]) {
        let words = |line: &str| Vec::from_iter(line.split_whitespace()).join(" ");
        self.until(node, "kinds --stale", |ran| {
            let listed = ran.out.lines().filter_map(|line| line.strip_prefix("tell "));
            Vec::from_iter(listed.map(words)) == rows
        });
    }

    fn bytes_of_parts(&self, node: &str) -> u64 {
        let listed = self.until(node, "ls corvid-bundle/ --stale --json", |_| true).json();
        listed["answer"].as_array().unwrap().iter().map(|it| it["size"].as_u64().unwrap()).sum()
    }
}

#[test]
fn a_bundle_crosses_two_links_and_a_changed_line_moves_little() {
    let fleet = Deployed::of(3, 3);
    fleet.split(&["r1"], &["r3"]);
    fleet.sign_bundle(1, "one");
    fleet.until_unpacked("r3", "one");
    assert_eq!(fleet.told_on("r3", "first"), "one");
    let before = fleet.bytes_of_parts("r3");

    fleet.sign_bundle(2, &"two".repeat(400));
    fleet.until_unpacked("r3", &"two".repeat(400));
    assert_eq!(fleet.told_on("r3", "second"), "two".repeat(400));
    let moved = fleet.bytes_of_parts("r3") - before;
    assert!(before > 3_200_000 && (1..100_000).contains(&moved), "{before}, and then {moved}");

    let signed = fleet.0.read("desk/fleet.toml");
    fleet.init("desk", 3, &kind(2));
    assert_eq!(fleet.0.read("desk/fleet.toml"), signed);
    fleet.0.write("app/a-word", "three");
    fleet.0.run("r1", "init fleet.toml --dir desk").exits(2).says("raise the version");
}

#[test]
fn a_bundle_that_changed_on_the_disk_is_made_again_even_if_its_parts_did_too() {
    let fleet = Deployed::of(3, 3);
    fleet.sign_bundle(1, "one");
    let file = fleet.until_unpacked("r3", "one");
    fs::remove_file(&file).unwrap();
    fs::write(&file, "rot").unwrap();
    for part in fs::read_dir(fleet.0.fleet.node("r3").dir().join("bundles/parts")).unwrap() {
        fs::write(part.unwrap().path(), "rot").unwrap();
    }
    fleet.0.restart("r3");
    assert_eq!(fleet.told_on("r3", "first"), "one");
}

#[test]
fn a_rollout_fails_no_repeat_of_a_standing_plan_though_a_rover_is_cut_off() {
    let fleet = Deployed::of(3, 3);
    fleet.sign_bundle(1, "one");
    fleet.until_unpacked("r3", "one");
    let task =
        "name = 'told/{sol}/{r}'\neach = { r = '1..3' }\nkind = 'tell'\ninputs = ['raw/r{r}']";
    let estimates = "runtime = '1s'\noutput_size = '1 kB'\ndeadline = '9h'";
    let head = "name = 'daily'\nrepeat = { every = '1m', last = 1 }";
    fleet.0.write("daily.toml", format!("{head}\n[[tasks]]\n{task}\n{estimates}"));
    fleet.until("r1", "submit daily.toml", |_| true);
    fleet.until("r3", "tasks daily-1", |ran| !ran.mentions("unknown"));

    fleet.0.isolate("r3");
    fleet.sign_bundle(2, "two");
    fleet.until_unpacked("r2", "two");
    for rover in ["r1", "r2", "r3"] {
        fleet.0.put(rover, &format!("raw/{rover}"), "frame");
    }
    assert_eq!(fleet.told_on("r2", "apart"), "two");
    fleet.0.fleet.rejoin("r3");

    for sol in 0..2 {
        fleet.0.run("r1", &format!("get --plan daily-{sol} -o out --follow")).exits(0);
        for rover in 1..=3 {
            assert_eq!(fleet.0.read(&format!("out/told/{sol}/{rover}")), "one");
        }
    }
    fleet.until_unpacked("r3", "two");
    assert_eq!(fleet.told_on("r3", "back"), "two");
}

#[test]
fn a_file_that_is_edited_under_the_running_node_gives_no_result() {
    let fleet = Deployed::of(3, 3);
    fleet.sign_bundle(1, "one");
    let file = fleet.until_unpacked("r3", "one");
    assert_eq!(fleet.told_on("r3", "first"), "one");
    fs::remove_file(&file).unwrap();
    fs::write(&file, "fix").unwrap();
    assert_eq!(fleet.told_on("r3", "second"), "one");
}

#[test]
fn a_bundle_lists_its_files_sorted_even_after_it_was_unpacked_again() {
    let fleet = Deployed::of(1, 1);
    let names = Vec::from_iter((10..50).map(|k| format!("{k}\n")));
    for name in &names {
        fleet.0.write(&format!("app/tables/{}", name.trim()), name);
    }
    let file =
        fleet.unpack_on_lone_rover("find ${0%/*} -type f ! -name main | xargs cat", &kind(1));
    let sorted = "one".to_owned() + &names.concat();
    assert_eq!(fleet.told_on("r1", "first"), sorted);
    fs::remove_file(file).unwrap();
    assert_eq!(fleet.told_on("r1", "second"), sorted);
}

#[test]
fn a_bundles_files_are_on_the_device_of_its_folders() {
    let fleet = Deployed::of(1, 1);
    fleet.unpack_on_lone_rover("stat -c %d ${0%/*} ${0%/*}/* | uniq | wc -l", &kind(1));
    assert_eq!(fleet.told_on("r1", "first"), "1\n");
}

#[test]
fn a_bundles_files_have_one_time_even_if_an_earlier_release_unpacked_them() {
    let fleet = Deployed::of(1, 1);
    let file = fleet.unpack_on_lone_rover("stat -c %Y ${0%/*} ${0%/*}/* | uniq", &kind(1));
    assert_eq!(fleet.told_on("r1", "first"), "946684800\n");
    fs::File::open(file).unwrap().set_modified(std::time::SystemTime::now()).unwrap();
    assert_eq!(fleet.told_on("r1", "second"), "946684800\n");
}

#[test]
fn a_bundle_that_has_arrived_asks_for_the_vouch_that_it_lacks() {
    let fleet = Deployed::of(1, 1);
    let kind = |version| kind(version).replace("main'", "main', 'cat /opt/corvid-site.conf'");
    fleet.unpack_on_lone_rover("echo 1", &kind(1));
    assert_eq!(fleet.told_on("r1", "first"), "1\n");
    fleet.0.write("app/main", "#!/bin/sh\necho 2\n");
    fleet.init("desk", 1, &kind(2));
    fleet.copy("desk/fleet.toml", "r1");
    fleet.until("r1", "kinds --stale", |ran| ran.out.contains("(earlier)"));
    fleet.submit_on("r1", "second");
    fleet.until("r1", "why second --stale", |ran| ran.out.contains("has not all arrived"));
    fleet.copy("desk/bundles", "r1");
    fleet.until("r1", "why second --stale", |ran| ran.out.contains("corvid installed tell 2"));
}

#[test]
fn a_bundle_with_other_modes_or_further_files_is_unpacked_again() {
    let fleet = Deployed::of(1, 1);
    let script = "cd ${0%/*}/..; ls; test -x app/a-word && cat app/a-word; :";
    let file = fleet.unpack_on_lone_rover(script, &kind(1));
    assert_eq!(fleet.told_on("r1", "first"), "app\none");
    fs::set_permissions(&file, std::os::unix::fs::PermissionsExt::from_mode(0o444)).unwrap();
    assert_eq!(fleet.told_on("r1", "second"), "app\none");
    fs::write(file.with_file_name("../os.py"), "").unwrap();
    assert_eq!(fleet.told_on("r1", "third"), "app\none");
}

/// Maps a file, and copies each three bytes of its input there. Of writes to a page that stays
/// dirty, only the first changes the file's times.
const ROT: &str = "
import mmap, os, sys
mapped = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
while word := os.read(0, 3):
    mapped[:] = word
    os.write(1, b'.')
";

/// Writes words into a file that holds `one`, and leaves its times alone.
fn rot_in(file: &Path) -> impl FnMut(&[u8]) + use<> {
    fs::set_permissions(file, std::os::unix::fs::PermissionsExt::from_mode(0o755)).unwrap();
    let mut tell = python(ROT, file);
    tell(b"one");
    tell
}

/// Gives a script its input, and waits for a byte in answer. The script ends with its input.
fn python(script: &str, path: &Path) -> impl FnMut(&[u8]) + use<> {
    let mut python = Command::new("python3");
    python.args(["-c", script]).arg(path).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut python = python.spawn().unwrap();
    let (mut input, mut output) = (python.stdin.take().unwrap(), python.stdout.take().unwrap());
    std::thread::spawn(move || python.wait());
    move |word| {
        input.write_all(word).unwrap();
        output.read_exact(&mut [0]).unwrap();
    }
}

#[test]
fn a_file_that_rots_under_the_running_node_is_restored() {
    let fleet = Deployed::of(1, 1);
    let file = fleet.unpack_on_lone_rover("cat ${0%/*}/a-word", &kind(1));
    let mut write = rot_in(&file);
    assert_eq!(fleet.told_on("r1", "first"), "one");
    write(b"rot");
    fleet.until_told("r1", "one");
    assert_eq!(fs::read_to_string(file).unwrap(), "one");
}

#[test]
fn a_run_that_puts_rot_into_its_checkpoints_is_ended() {
    let fleet = Deployed::of(1, 1);
    let script = "cat $2/complete-*/word > $1 && exit; touch began
        until [ -e go ]; do sleep 0.01; done
        while grep -q rot ${0%/*}/a-word; do
            n=$((n + 1)); mkdir d; echo rot > d/word; mv d $2/complete-$n; sleep 0.1
        done; cp ${0%/*}/a-word $1";
    let kind =
        kind(1).replace("main']", "main', '{output}', '{checkpoint}']\nchecks_writes = true");
    let mut write = rot_in(&fleet.unpack_on_lone_rover(script, &kind));
    fleet.submit_on("r1", "first");
    fleet.until("r1", "nodes --stale", |_| fleet.0.working_file("r1", "began").is_some());
    write(b"rot");
    fleet.until("r1", "nodes --stale", |_| {
        if let Some(began) = fleet.0.working_file("r1", "began") {
            _ = fs::write(began.with_file_name("go"), "");
        }
        fleet.0.run("r1", "get first --stale").code == 0
    });
    assert_eq!(fleet.0.run("r1", "get first --stale").out, "one");
}

/// Takes a lease on a file, so that whoever opens it waits, for as long as its input is open.
const LEASE: &str = "
import fcntl, os, signal, sys
signal.signal(signal.SIGIO, signal.SIG_IGN)
file = os.open(sys.argv[1], os.O_RDONLY)
while True:
    try: fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK); break
    except BlockingIOError: pass
while os.read(0, 1): os.write(1, b'.')
";

#[test]
fn a_stopped_run_that_keeps_checkpoints_gives_up_its_slots_before_its_program_is_hashed() {
    let fleet = Deployed::of(1, 1);
    let large = fleet.0.path("large");
    fs::File::create(&large).unwrap().set_len(500_000_000).unwrap();
    let command = format!(
        "['sh', '-c', 'touch began; sleep 999', {large:?}, '{{checkpoint}}', '{{output}}']"
    );
    let kinds = format!("[kind.long]\ncommand = {command}\n[kind.tell]\ncommand = ['echo', 'one']");
    fleet.init("desk", 1, &kinds);
    fleet.copy("desk/fleet.toml", "r1");
    fleet.told_on("r1", "first");
    fleet.0.submit("r1", "long", &[("long", "long", "cores = 2")]).exits(0);
    fleet.until("r1", "nodes --stale", |_| fleet.0.working_file("r1", "began").is_some());
    let client = fleet.0.runtime.block_on(fleet.0.fleet.node("r1").client()).unwrap();
    let aborted = || {
        let metrics = fleet.0.runtime.block_on(client.metrics()).unwrap();
        metrics.lines().rfind(|it| it.contains("jobs_aborted")).unwrap().to_owned()
    };
    let (before, mut lease) = (aborted(), python(LEASE, &large));
    lease(b".");
    fleet.0.run("r1", "cancel long").exits(0);
    fleet.told_on("r1", "second");
    assert_eq!(aborted(), before, "the slots were held until the hash had ended");
}

/// Covers a folder with a mount that nobody serves, for as long as its input is open.
const HANG: &str = "
import ctypes, os, sys
c, folder = ctypes.CDLL(None), sys.argv[1].encode()
options = b'fd=%d,rootmode=40000,user_id=0,group_id=0' % os.open('/dev/fuse', os.O_RDWR)
assert c.mount(b'hung', folder, b'fuse', 0, options) == 0
while os.read(0, 1): os.write(1, b'.')
c.umount2(folder, 2)
";

#[test]
fn a_kind_is_left_to_others_for_as_long_as_one_of_its_paths_does_not_answer() {
    if fs::File::open("/dev/fuse").is_err() {
        return eprintln!("this machine has no FUSE, so no mount can be made to hang");
    }
    if !in_own_namespace() {
        return;
    }
    for (keys, mount) in [
        ("command = ['cat', '@/word']", "nfs"),
        ("command = ['printf', 'one']\nreadable = ['@']", "nfs"),
        (
            "command = ['sh', '-c', 'printf one > {output}', '{checkpoint}']\nreadable = ['@']",
            "nfs/a/b",
        ),
    ] {
        let fleet = Deployed::of(1, 1);
        fleet.0.write("nfs/a/b/table", "");
        fleet.0.write("nfs/word", "one");
        let keys = keys.replace('@', fleet.0.path("nfs").to_str().unwrap());
        fleet.init("desk", 1, &format!("[kind.tell]\nversion = '1'\n{keys}\n"));
        fleet.copy("desk/fleet.toml", "r1");
        assert_eq!(fleet.told_on("r1", "first"), "one");
        let mut outage = python(HANG, &fleet.0.path(mount));
        outage(b".");
        fleet.submit_on("r1", "second");
        fleet.until_it_lists("r1", &["1 - r1 -"]);
        drop(outage);
        assert_eq!(fleet.until("r1", "get second --stale", |_| true).out, "one");
    }
}

#[test]
fn kinds_shows_how_far_a_rollout_has_come() {
    let fleet = Deployed::of(3, 3);
    fleet.split(&["r1"], &["r3"]);
    fleet.sign_bundle(1, "one");
    fleet.until_it_lists("r1", &["1 r1, r2 and r3 - -"]);
    fleet.0.isolate("r3");
    fleet.sign_bundle(2, "two");
    fleet.until_it_lists("r1", &["2 r1 and r2 r3 -", "1 (earlier) r1, r2 and r3 - -"]);
    fleet.0.fleet.rejoin("r3");
    fleet.until_it_lists("r1", &["2 r1, r2 and r3 - -", "1 (earlier) r1, r2 and r3 - -"]);
}

#[test]
fn a_file_that_no_run_opens_is_restored_after_a_change_through_a_hard_link() {
    let fleet = Deployed::of(1, 1);
    let file = fleet.unpack_on_lone_rover("stat -c %s ${0%/*}/a-word", &kind(1));
    fs::hard_link(file, fleet.0.path("link")).unwrap();
    let writable = std::os::unix::fs::PermissionsExt::from_mode(0o755);
    fs::set_permissions(fleet.0.path("link"), writable).unwrap();
    assert_eq!(fleet.told_on("r1", "first"), "3\n");
    fleet.0.write("link", "");
    fleet.until_told("r1", "3\n");
}

/// A lone rover that has its store and its bundles on one file system of 100 MB.
fn on_a_small_disk() -> (Deployed, Tmpfs) {
    let fleet = Deployed::of(1, 1);
    let node = fleet.0.fleet.node("r1");
    node.kill();
    let disk = Tmpfs::mount_with(node.dir(), "size=96m");
    fleet.land("desk", "r1");
    (fleet, disk)
}

#[test]
fn a_bundle_that_would_fill_the_disk_is_not_begun() {
    if !in_own_namespace() {
        return;
    }
    // Small files take far more than their archive does.
    for (files, bytes) in [(1, 80 << 20), (20_000, 1)] {
        let (fleet, _disk) = on_a_small_disk();
        fs::create_dir(fleet.0.path("app")).unwrap();
        for k in 0..files {
            fs::File::create(fleet.0.path(&format!("app/{k}"))).unwrap().set_len(bytes).unwrap();
        }
        fleet.sign_bundle(1, "one");
        let has_logged = |text| fleet.file_of("r1", "node.log").contains(text);
        fleet.until("r1", "nodes --stale", |_| {
            has_logged("no room for a bundle") || has_logged("unpacked a bundle")
        });
        assert_eq!(
            fs::read_dir(fleet.0.fleet.node("r1").dir().join("bundles")).unwrap().count(),
            1,
            "{files}"
        );
    }
}

#[test]
fn a_start_removes_what_was_half_unpacked_though_no_kind_has_a_bundle() {
    let fleet = Deployed::of(1, 1);
    let bundles = fleet.0.fleet.node("r1").dir().join("bundles");
    for folder in ["parts", "draft/app"] {
        fs::create_dir_all(bundles.join(folder)).unwrap();
    }
    fleet.0.fleet.kill_all();
    fleet.0.restart("r1");
    fleet.until("r1", "nodes --stale", |_| !bundles.join("draft").exists());
}

#[test]
fn a_change_under_the_same_version_moves_little_too() {
    let fleet = Deployed::of(2, 2);
    fleet.sign_bundle(1, "one");
    fleet.until_unpacked("r2", "one");
    // The first parts leave the stores, and a new start knows only the parts that it has looked at.
    for node in ["r1", "r2"] {
        fleet.0.fleet.node(node).kill();
        fs::remove_dir_all(fleet.0.fleet.node(node).dir().join("data")).unwrap();
    }
    for node in ["r1", "r2"] {
        fleet.0.restart(node);
    }
    fleet.0.write("app/a-word", "two");
    fleet.0.run("r1", "init fleet.toml --dir desk --same-output tell").exits(0);
    fleet.copy("desk/bundles", "r1");
    fleet.copy("desk/fleet.toml", "r1");
    fleet.until_unpacked("r2", "two");
    assert_eq!(fleet.told_on("r2", "first"), "two");
    let moved = fleet.bytes_of_parts("r1");
    assert!((1..100_000).contains(&moved), "{moved}");
}

#[test]
#[ignore = "needs Python"]
fn python_runs_from_bytecode_but_never_from_stale_bytecode() {
    let fleet = Deployed::of(1, 1);
    let names = ["timed", "unchecked", "checked", "plain"];
    let write = |text| names.map(|name| fleet.0.write(&format!("app/{name}.py"), text));
    write("WORD = 'old'");
    let compile = "import os, py_compile as p
for name, mode in [('timed', 1), ('checked', 2), ('unchecked', 3)]:
    os.utime(name + '.py', (946684800, 946684800))
    p.compile(name + '.py', invalidation_mode=p.PycInvalidationMode(mode))";
    let mut python = Command::new("python3");
    python.args(["-c", compile]).env("PATH", "/usr/local/bin:/usr/bin:/bin");
    assert!(python.current_dir(fleet.0.path("app")).status().unwrap().success());
    fleet.0.write("app/template.py", "{% no Python %}");
    // The run cannot compile any source.
    let script = "cd ${0%/*}; python3 -c 'import importlib.machinery as m
m.SourceFileLoader.source_to_code = None
import timed, unchecked, checked, plain
print(timed.WORD, unchecked.WORD, checked.WORD, plain.WORD)' 2>&1 || :";
    write("WORD = 'new'");
    fleet.unpack_on_lone_rover(script, &kind(1));
    assert_eq!(fleet.told_on("r1", "first"), "new new new new\n");

    write("WORD = 'end'");
    fleet.0.write("app/a-word", "two");
    fleet.0.run("r1", "init fleet.toml --dir desk --same-output tell").exits(0);
    fleet.copy("desk/bundles", "r1");
    fleet.copy("desk/fleet.toml", "r1");
    fleet.until_unpacked("r1", "two");
    assert_eq!(fleet.told_on("r1", "second"), "end end end end\n");
}
