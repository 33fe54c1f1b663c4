//! A signed fleet file spreads, and takes effect on nodes that nobody touches.

mod bundles;
mod parts;
mod revoking;
mod rollouts;
mod vouching;

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use corvid_daemon::Settings;

use crate::support::{Basin, Ran};

const SHOUT: &str = "[kind.shout]\nversion = '1'\ncommand = ['./bin/shout', '{inputs}']\n";

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-r").args([from, to]).status().unwrap().success());
}

/// Whether a line of a log says that the node has begun to use a fleet file or a program.
fn takes_up(line: &&str) -> bool {
    line.contains("\"started\"") || line.contains("\"took up kinds\"")
}

/// A fleet that `corvid init` made in `desk`, on the links of a basin.
struct Deployed(Basin);

impl Deployed {
    /// The first `founders` rovers run. The others have a radio and nothing else.
    fn of(founders: u32, rovers: u32) -> Self {
        let fleet = Self(Basin::of(rovers));
        fleet.0.fleet.kill_all();
        fleet.init("desk", founders, "");
        for number in 1..=founders {
            fleet.land("desk", &format!("r{number}"));
        }
        for number in 1..=founders {
            fleet.until(&format!("r{number}"), "status", |_| true);
        }
        fleet
    }

    fn init(&self, desk: &str, rovers: u32, more: &str) {
        let nodes =
            format!("name = 'r{{1..{rovers}}}'\nrole = 'rover'\nstorage = '200 MB'\nslots = 2");
        self.0.write(
            "fleet.toml",
            format!("name = 'f'\nmax_drift_ppm = 200\n[[node]]\n{nodes}\n{more}"),
        );
        self.0.run("r1", &format!("init fleet.toml --radio --dir {desk}")).exits(0);
    }

    /// Starts a node on an empty disk, with its keys and fleet file from the desk.
    fn land(&self, desk: &str, name: &str) {
        let node = self.0.fleet.node(name);
        node.wipe().unwrap();
        let settings = Settings { fleet: "fleet.toml".into(), ..node.settings().clone() };
        self.copy(&format!("{desk}/nodes/{name}/."), name);
        fs::write(node.dir().join("node.toml"), settings.to_toml().unwrap()).unwrap();
        self.0.restart(name);
    }

    fn copy(&self, file: &str, node: &str) {
        copy(&self.0.path(file), self.0.fleet.node(node).dir());
    }

    /// A node that is starting again fails a command or two.
    fn until(&self, node: &str, words: &str, wanted: impl Fn(&Ran) -> bool) -> Ran {
        self.0.until(node, words, |ran| ran.code == 0 && wanted(ran))
    }

    fn file_of(&self, node: &str, file: &str) -> String {
        fs::read_to_string(self.0.fleet.node(node).dir().join(file)).unwrap_or_default()
    }

    fn until_logged(&self, node: &str, text: &str) {
        self.until(node, "nodes --stale", |_| self.file_of(node, "node.log").contains(text));
    }

    /// Until the node runs on the desk's latest file.
    fn until_it_has(&self, node: &str, desk: &str) {
        let file = self.0.read(&format!("{desk}/fleet.toml"));
        let at = file.lines().find_map(|line| line.strip_prefix("#signed at = ")).unwrap();
        self.until(node, "nodes --stale", |_| {
            let log = self.file_of(node, "node.log");
            log.lines().rfind(takes_up).is_some_and(|l| l.contains(at))
        });
    }

    fn split(&self, one: &[&str], other: &[&str]) {
        for a in one {
            for b in other {
                self.0.fleet.cut(a, b);
            }
        }
    }

    /// Runs a task of this kind on the text, and gives its output and the node that made it.
    fn run_task(&self, home: &str, name: &str, kind: &str, near: &str) -> (String, String) {
        let raw = format!("raw/{name}");
        self.0.put(near, &raw, "quiet\n");
        let keys = format!("inputs = ['{raw}']\nnear = '{near}'");
        self.0.submit(home, name, &[(name, kind, &keys)]).exits(0);
        let output = self.until(home, &format!("get {name} --stale"), |_| true).out;
        let lineage = self.until(home, &format!("lineage {name} --stale --json"), |_| true).json();
        (output, lineage["answer"]["node"].as_str().unwrap().into())
    }

    fn restart_without_sandbox(&self, from: &str, name: &str) {
        self.0.fleet.kill_all();
        for file in &["fleet.toml", "bin"] {
            self.copy(&format!("{from}/{file}"), name);
        }
        let node = self.0.fleet.node(name);
        let settings = Settings {
            fleet: "fleet.toml".into(),
            sandbox: Some(false),
            ..node.settings().clone()
        };
        fs::write(node.dir().join("node.toml"), settings.to_toml().unwrap()).unwrap();
        self.0.restart(name);
    }

    fn until_settled(&self, node: &str, starts: usize) {
        let started = || self.file_of(node, "node.log").lines().filter(takes_up).count();
        self.until(node, "status", |_| started() >= starts);
    }
}

#[test]
fn a_node_refuses_the_store_of_an_earlier_fleet_of_the_same_name() {
    let fleet = Deployed::of(2, 2);
    fleet.0.exec("r1", &["put", "trial", "-", "--wait"], b"pattern").exits(0);
    fleet.init("real", 2, "");
    let node = fleet.0.fleet.node("r1");
    node.kill();
    fleet.copy("real/nodes/r1/keys", "r1");
    fleet.copy("real/fleet.toml", "r1");
    let started = tokio::runtime::Runtime::new().unwrap().block_on(node.start());
    assert!(started.is_err() && node.log_tail().contains("belongs to another fleet"));
    fleet.land("real", "r1");
}

#[test]
fn it_refuses_such_a_store_that_never_had_a_signed_file_too() {
    let [trial, real] = [1, 1].map(Basin::of);
    trial.put("r1", "trial", "pattern");
    let [from, to] = [&trial, &real].map(|basin| {
        basin.fleet.node("r1").kill();
        basin.fleet.node("r1").dir().join("data")
    });
    fs::remove_dir_all(&to).unwrap();
    fs::rename(from, to).unwrap();
    assert!(real.runtime.block_on(real.fleet.node("r1").start()).is_err(), "it has joined");
}

#[test]
fn a_node_syncs_the_fleet_file_that_it_reads() {
    let basin = Basin::of(1);
    let node = basin.fleet.node("r1");
    node.kill();
    let source = "#include <sys/stat.h>
        #include <unistd.h>
        __attribute__((constructor)) static void give_up(void) { alarm(60); }
        int fsync(int file) {
            struct stat it;
            if (fstat(file, &it) == 0 && it.st_ino == INODE) _exit(42);
            return 0;
        }";
    basin.write("watch.c", source);
    let inode = Settings::load(node.dir()).unwrap().fleet.metadata().unwrap().ino();
    let mut cc = Command::new("cc");
    cc.args(["-shared", "-fPIC", "-o", "watch.so", "watch.c", &format!("-DINODE={inode}u")]);
    assert!(cc.current_dir(basin.path("")).status().unwrap().success());
    let run =
        basin.command("node").arg(node.dir()).env("LD_PRELOAD", basin.path("watch.so")).status();
    assert_eq!(run.unwrap().code(), Some(42));
}

#[test]
fn a_new_rover_brings_itself_and_a_new_kind_to_a_cut_off_team_and_from_there_to_all() {
    let fleet = Deployed::of(4, 5);
    fleet.until("r3", "nodes", |ran| !ran.mentions("never"));
    fleet.split(&["r1", "r2"], &["r3", "r4", "r5"]);
    fleet.split(&["r3"], &["r5"]);
    fleet.0.write("bin/shout", "#!/bin/sh\ntr a-z A-Z < \"$1\"\n");
    fleet.init("desk", 5, SHOUT);
    fleet.land("desk", "r5");

    // One start by the harness, one by the test, one for the file and one for the program.
    for node in &["r3", "r4"] {
        fleet.until_settled(node, 4);
    }
    assert_eq!(fleet.run_task("r5", "near", "shout", "r3").0, "QUIET\n");
    assert!(!fleet.0.run("r1", "nodes").exits(0).mentions("r5"));

    assert!(
        !fleet.0.run("r3", "nodes").exits(0).mentions("never heard"),
        "it heard all before it restarted"
    );

    fleet.0.fleet.heal("r2", "r3");
    fleet.until_settled("r1", 4);
    fleet.0.isolate("r1");
    fleet.0.fleet.node("r1").wipe().unwrap();
    fleet.0.restart("r1");
    fleet.0.run("r1", "nodes --stale").exits(0).says("r5");
    assert_eq!(fleet.run_task("r1", "alone", "shout", "r1"), ("QUIET\n".into(), "r1".into()));

    // The next version's program, ahead of its charter.
    fs::write(fleet.0.fleet.node("r1").dir().join("bin/shout"), "#!/bin/sh\necho two\n").unwrap();
    fleet.0.submit("r1", "early", &[("early", "shout", "inputs = []\nnear = 'r1'")]).exits(0);
    fleet.until_logged("r1", "the program of kind shout was replaced");
}

#[test]
fn files_signed_in_two_partitions_end_as_one_and_an_edited_one_stays_at_home() {
    let fleet = Deployed::of(4, 4);
    fleet.split(&["r1", "r2"], &["r3", "r4"]);
    copy(&fleet.0.path("desk"), &fleet.0.path("other"));
    for (desk, kind, node, peer) in [("desk", "cat", "r1", "r2"), ("other", "rev", "r4", "r3")] {
        fleet.init(desk, 4, &format!("[kind.{kind}]\ncommand = ['{kind}', '{{inputs}}']"));
        fleet.copy(&format!("{desk}/fleet.toml"), node);
        fleet.until_it_has(peer, desk);
    }
    fleet.0.fleet.heal("r2", "r3");
    for node in &["r1", "r2", "r3", "r4"] {
        fleet.until_it_has(node, "other");
    }

    // By hand, as without a signature: it holds on that node until the next file is signed.
    fleet.0.write("fleet.toml", fleet.0.read("fleet.toml").replace("rev", "tac"));
    fleet.copy("fleet.toml", "r1");
    fleet.0.restart("r1");
    fleet.until("r1", "status", |_| true);
    assert_eq!(fleet.run_task("r1", "own", "tac", "r2"), ("quiet\n".into(), "r1".into()));
    assert!(!fleet.file_of("r2", "fleet.toml").contains("tac"));
    fleet.init("other", 4, "");
    fleet.copy("other/fleet.toml", "r4");
    fleet.until_it_has("r1", "other");
}

#[test]
fn a_number_that_two_desks_gave_out_is_refused_until_it_is_retired() {
    let fleet = Deployed::of(2, 2);
    fleet.split(&["r1"], &["r2"]);
    copy(&fleet.0.path("desk"), &fleet.0.path("other"));
    let lander =
        |name| format!("[[node]]\nname = '{name}'\nrole = 'lander'\nstorage = '1 GB'\nslots = 1\n");
    for (desk, name, node) in [("desk", "x", "r1"), ("other", "y", "r2")] {
        fleet.init(desk, 2, &lander(name));
        fleet.copy(&format!("{desk}/fleet.toml"), node);
        fleet.until_it_has(node, desk);
    }
    fleet.0.fleet.heal("r1", "r2");
    fleet.until_logged("r1", "its node number 3 is y, not x");
    fleet.0.run("r2", "init fleet.toml --dir other --retire y").exits(0);
    fleet.copy("other/fleet.toml", "r2");
    fleet.until_it_has("r1", "other");
}

#[test]
fn a_node_with_no_program_or_an_old_one_leaves_the_kind_to_others() {
    let fleet = Deployed::of(3, 3);
    // Its path is outside the fleet file's folder, so it does not travel.
    let kind = |version| SHOUT.replace("'1'", version).replace("./bin", "./bin/../bin");
    let install = |node, script: &str| {
        let path = fleet.0.fleet.node(node).dir().join("bin/shout");
        corvid_link::write_program(&path, format!("#!/bin/sh\necho {script}\n").as_bytes())
            .unwrap();
    };
    let amend = |version| {
        fleet.init("desk", 3, &kind(version));
        fleet.copy("desk/fleet.toml", "r1");
        for node in &["r1", "r2", "r3"] {
            fleet.until_it_has(node, "desk");
        }
    };
    install("r2", "one");
    amend("'1'");
    fleet.until_logged("r3", "its program is not installed");
    // The authority has no sample of it.
    fleet.until_logged("r2", "run `corvid installed shout 1`");
    fleet.0.run("r2", "installed shout 1").exits(0);
    assert_eq!(fleet.run_task("r1", "first", "shout", "r3"), ("one\n".into(), "r2".into()));

    fleet
        .0
        .submit("r1", "warned", &[("warned", "shout", "inputs = []")])
        .says("lacks the program")
        .says("kind shout cannot run here: its program is not installed");

    amend("'2'");
    install("r3", "two");
    fleet.0.restart("r2");
    fleet.0.restart("r3");
    fleet.until_logged("r3", "run `corvid installed shout 2`");
    fleet.0.submit("r3", "held", &[("held", "shout", "inputs = []")]).says("nobody has vouched");
    fleet.0.run("r3", "why held").says("kind shout cannot run here: nobody has vouched");
    fleet.0.run("r3", "installed shut 2").exits(2).says("no kind shut");
    fleet.0.run("r3", "installed shout 2").exits(0);
    assert_eq!(fleet.run_task("r1", "second", "shout", "r2"), ("two\n".into(), "r3".into()));
}

#[test]
fn the_home_names_a_program_that_no_host_has() {
    let fleet = Deployed::of(3, 3);
    let install = |node| {
        let path = fleet.0.fleet.node(node).dir().join("bin/shout");
        corvid_link::write_program(&path, b"#!/bin/sh\necho one\n").unwrap();
    };
    install("r1");
    fleet.init("desk", 3, &SHOUT.replace("./bin", "./bin/../bin"));
    fleet.copy("desk/fleet.toml", "r1");
    for node in ["r2", "r3"] {
        let line = format!("{node} lacks the program of kind shout");
        fleet.until("r1", "nodes", |ran| ran.mentions(&line));
    }
    fleet.0.submit("r1", "p", &[("loud", "shout", "nodes = ['r2', 'r3']")]).exits(0);
    fleet
        .0
        .run("r1", "status p")
        .says("0 of 1 task on time")
        .says("lack the program of kind shout");
    fleet.0.run("r1", "why loud").says("kind shout is installed").says("lack it: r2 and r3");

    install("r3");
    fleet.0.run("r3", "installed shout 1").exits(0);
    fleet.0.run("r1", "wait p --timeout 60s").exits(0);
    assert!(!fleet.0.run("r1", "nodes").mentions("r3 lacks"));
}

#[test]
fn added_landers_leave_the_default_panel_as_it_was() {
    let fleet = Deployed::of(4, 4);
    fleet.0.isolate("r1");
    fleet.init("desk", 4, "[[node]]\nname = 'l{1..5}'\nrole = 'lander'\nstorage = '1 GB'\nslots = 0\n[kind.k]\nsynthetic = true");
    fleet.copy("desk/fleet.toml", "r2");
    fleet.until_it_has("r2", "desk");
    // The cut-off node gets the kind by hand, and not the landers.
    fleet.init("elsewhere", 4, "[kind.k]\nsynthetic = true");
    fleet.copy("fleet.toml", "r1");
    fleet.0.restart("r1");
    let ids = ["r1", "r2"].map(|node| {
        fleet.0.submit(node, "sol", &[("mesh", "k", "inputs = []")]).exits(0);
        fleet.0.run(node, "submit plan.toml --json").exits(0).json()["plan"].clone()
    });
    assert!(ids[0].is_string() && ids[0] == ids[1], "{ids:?}");
}

/// Two nodes that run version 1 of `shout`.
fn shouting() -> Deployed {
    let fleet = Deployed::of(2, 2);
    sign_shout(&fleet, 1);
    fleet.copy("desk/bin", "r1");
    fleet.copy("desk/fleet.toml", "r1");
    for node in &["r1", "r2"] {
        fleet.until_it_has(node, "desk");
    }
    fleet.until("r2", "nodes --stale", |_| fleet.file_of("r2", "bin/shout").contains("echo 1"));
    fleet.until_settled("r2", 4);
    fleet
}

/// The task `held` waits until the file `hold` is taken from its working folder.
fn sign_shout(fleet: &Deployed, version: u32) {
    let script =
        "#!/bin/sh\n[ $CORVID_TASK = held ] && touch hold\nwhile [ -e hold ]; do sleep 0.1; done";
    fleet.0.write("bin/shout", format!("{script}\necho {version}\n"));
    let other = "[kind.other]\ncommand = ['echo', 'other']\nnodes = ['r1']\n";
    fleet.init("desk", 2, &(SHOUT.replace("'1'", &format!("'{version}'")) + other));
}

/// Whether a start from the node's folder would leave `shout` to others, and with which version.
fn shout_at_a_start(fleet: &Deployed, node: &str) -> (bool, String) {
    let settings = Settings::load(fleet.0.fleet.node(node).dir()).unwrap();
    let kind = corvid_daemon::Setup::read(settings).unwrap().fleet.kinds["shout"].clone();
    (kind.absent, kind.version)
}

#[test]
fn a_start_trusts_neither_an_old_program_nor_half_of_the_new() {
    let fleet = shouting();
    fleet.0.fleet.kill_all();
    sign_shout(&fleet, 2);
    fleet.copy("desk/fleet.toml", "r1");
    assert_eq!(shout_at_a_start(&fleet, "r1"), (true, "2".into()));
    fs::write(fleet.0.fleet.node("r1").dir().join("bin/shout"), "#!/bin/sh\n").unwrap();
    assert_eq!(shout_at_a_start(&fleet, "r1"), (true, "2".into()));
    fleet.copy("desk/bin", "r1");
    assert_eq!(shout_at_a_start(&fleet, "r1"), (false, "2".into()));
}

#[test]
fn a_first_start_does_not_trust_half_a_program() {
    let fleet = Deployed::of(2, 2);
    fleet.0.fleet.kill_all();
    fleet.0.write("bin/shout", "#!/bin/sh\necho whole\n");
    let dir = fleet.0.fleet.node("r1").dir();
    for kind in [SHOUT.replace("version = '1'", ""), SHOUT.into()] {
        fleet.init("desk", 2, &kind);
        for file in &["desk/fleet.toml", "desk/bin"] {
            fleet.copy(file, "r1");
        }
        _ = fs::remove_file(dir.join("fleet.toml.held"));
        assert!(!shout_at_a_start(&fleet, "r1").0);
        fs::write(dir.join("bin/shout"), "#!/bin/sh\n").unwrap();
        assert!(shout_at_a_start(&fleet, "r1").0, "{kind}");
    }
}

#[test]
fn an_earlier_signed_file_does_not_replace_a_later() {
    let fleet = shouting();
    let earlier = fleet.0.read("desk/fleet.toml");
    sign_shout(&fleet, 2);
    fleet.copy("desk/fleet.toml", "r1");
    fleet.until_it_has("r1", "desk");
    fleet.0.fleet.kill_all();
    fs::write(fleet.0.fleet.node("r1").dir().join("fleet.toml"), earlier).unwrap();
    assert_eq!(shout_at_a_start(&fleet, "r1").1, "2");
    fleet.0.restart("r1");
    let later = fleet.0.read("desk/fleet.toml");
    fleet.until("r1", "nodes --stale", |_| fleet.file_of("r1", "fleet.toml") == later);
}

/// Starts the task `held` on r1, which is cut off, and gives the file that it waits on.
fn start_held(fleet: &Deployed) -> PathBuf {
    fleet.0.isolate("r1");
    let keys = "inputs = []\nnear = 'r1'\npriority = 7";
    fleet.0.submit("r1", "held", &[("held", "shout", keys)]).exits(0);
    let hold = || fleet.0.working_file("r1", "hold");
    fleet.until("r1", "nodes --stale", |_| hold().is_some());
    hold().unwrap()
}

#[test]
fn a_new_kind_restarts_no_run() {
    let fleet = shouting();
    let hold = start_held(&fleet);
    fleet.init("desk", 2, &format!("{SHOUT}[kind.new]\ncommand = ['echo', 'new']\n"));
    fleet.copy("desk/fleet.toml", "r1");
    fleet.until_it_has("r1", "desk");
    assert_eq!(fleet.run_task("r1", "new", "new", "r1").0, "new\n");
    fs::remove_file(hold).expect("the first run's process still waits");
    assert_eq!(fleet.until("r1", "get held --stale --provisional", |_| true).out, "1\n");
}

#[test]
fn a_program_that_is_swapped_in_mid_run_gives_no_result_and_blocks_no_other_kind() {
    let fleet = shouting();
    let (hold, dir) = (start_held(&fleet), fleet.0.fleet.node("r1").dir());
    let next = fleet.file_of("r1", "bin/shout").replace("echo 1", "echo 2");
    fs::write(dir.join("bin/shout"), &next).unwrap();
    fs::remove_file(hold).unwrap();
    fleet.until_logged("r1", "its program is not the one that was signed");
    fleet.until("r1", "nodes --stale", |_| {
        let log = fleet.file_of("r1", "node.log");
        log.rfind("took up kinds") > log.rfind("not the one that was signed")
    });
    assert_eq!(fleet.run_task("r1", "other", "other", "r1").0, "other\n");
    assert_ne!(fleet.0.run("r1", "get held --stale --timeout 1s").code, 0);
    assert_eq!(fleet.file_of("r1", "bin/shout"), next, "it may be the next version");
}

#[test]
fn a_program_that_sets_its_own_mode_and_times_still_gives_a_result() {
    let fleet = Deployed::of(1, 1);
    fleet.0.write("bin/shout", "#!/bin/sh\nsleep 0.1; chmod +x $0 && touch $0 && echo done\n");
    fleet.init("desk", 1, SHOUT);
    fleet.restart_without_sandbox("desk", "r1");
    assert_eq!(fleet.run_task("r1", "own", "shout", "r1").0, "done\n");
}

#[test]
fn a_program_that_writes_to_its_own_file_fails_and_says_so() {
    let fleet = Deployed::of(1, 1);
    fleet.0.write("bin/shout", "#!/bin/sh\nsleep 0.1; printf '#' 1<> $0; echo done\n");
    fleet.init("desk", 1, SHOUT);
    fleet.restart_without_sandbox("desk", "r1");
    fleet.0.put("r1", "raw", "quiet\n");
    fleet.0.submit("r1", "own", &[("own", "shout", "inputs = ['raw']")]).exits(0);
    fleet.until("r1", "logs own --timeout 1s", |ran| ran.mentions("writes to its own file"));
}

#[test]
fn a_signed_file_is_taken_up_once_a_passing_fault_is_mended() {
    let fleet = Deployed::of(2, 2);
    let key = fleet.0.fleet.node("r1").dir().join("keys/ca.pem");
    fs::rename(&key, key.with_extension("away")).unwrap();
    fleet.init("desk", 2, "[kind.added]\ncommand = ['true']");
    fleet.copy("desk/fleet.toml", "r2");
    fleet.until_logged("r1", "ca.pem");
    fs::rename(key.with_extension("away"), &key).unwrap();
    fleet.until_it_has("r1", "desk");
}

#[test]
fn a_signed_file_that_has_rotted_is_not_taken_for_an_edit() {
    let fleet = Deployed::of(1, 1);
    fleet.init("desk", 1, "[kind.say]\ncommand = ['echo', 'sound']");
    fleet.copy("desk/fleet.toml", "r1");
    fleet.until_it_has("r1", "desk");
    let path = fleet.0.fleet.node("r1").dir().join("fleet.toml");
    let stamp = || path.metadata().map(|it| format!("{} {}\n", it.ctime(), it.ctime_nsec()));
    let intact = || fleet.file_of("r1", "fleet.toml.intact");
    fleet.until("r1", "nodes --stale", |_| intact() == stamp().unwrap());
    fleet.0.fleet.kill_all();
    fs::write(&path, fleet.file_of("r1", "fleet.toml").replace("sound", "round")).unwrap();
    fleet.0.restart("r1");
    assert_eq!(fleet.run_task("r1", "edited", "say", "r1").0, "round\n");

    fleet.0.fleet.kill_all();
    copy(&fleet.0.path("desk/fleet.toml"), &path.with_added_extension("held"));
    // Rot leaves a file's times alone. No write can, so the node's note is moved instead.
    fs::write(path.with_added_extension("intact"), stamp().unwrap()).unwrap();
    fleet.0.restart("r1");
    assert_eq!(fleet.run_task("r1", "rotted", "say", "r1").0, "sound\n");
    fleet.until_logged("r1", "has rotted");
}

#[test]
fn a_node_that_cannot_know_the_first_witnesses_makes_no_plan_with_them() {
    let fleet = Deployed::of(2, 2);
    fleet.0.fleet.kill_all();
    fleet.init("desk", 4, "[kind.k]\nsynthetic = true");
    // As 0.3.0 left a node that had been given the unsigned file.
    fleet.copy("fleet.toml", "r1");
    for file in ["fleet.toml.held", "fleet.toml.issued"] {
        _ = fs::remove_file(fleet.0.fleet.node("r1").dir().join(file));
    }
    let submit = |node| fleet.0.submit(node, "sol", &[("mesh", "k", "inputs = []")]);
    for _ in 0..2 {
        fleet.0.restart("r1");
        submit("r1").exits(2).says("signed fleet file");
    }
    fleet.0.run("r1", "check plan.toml").exits(2).says("signed fleet file");
    fleet.0.write("own.toml", format!("witnesses = ['r1', 'r3']\n{}", fleet.0.read("plan.toml")));
    fleet.0.run("r1", "check own.toml").exits(0);

    fleet.0.isolate("r1");
    fleet.copy("desk/fleet.toml", "r2");
    fleet.0.restart("r2");
    fleet.copy("desk/fleet.toml", "r1");
    fleet.until_it_has("r1", "desk");
    let ids = ["r1", "r2"]
        .map(|node| fleet.until(node, "submit plan.toml --json", |_| true).json()["plan"].clone());
    assert!(ids[0].is_string() && ids[0] == ids[1], "{ids:?}");
}

#[test]
fn a_running_fleet_gains_a_team_and_no_file_becomes_two_plans() {
    let fleet = Deployed::of(4, 7);
    let rest = "[[node]]\nname = 'r{5..7}'\nrole = 'rover'\nstorage = '200 MB'\nslots = 2\n";
    let kind = "[kind.cat]\ncommand = ['cat', '{inputs}']\n";
    fleet.init("desk", 4, &format!("{rest}{kind}"));
    let all = ["r1", "r2", "r3", "r4", "r5", "r6", "r7"];
    for name in &all[4..] {
        fleet.land("desk", name);
    }
    for name in &all {
        fleet.until_it_has(name, "desk");
    }
    let submit = |home, name: &str| {
        let keys = "each = { r = '6..7' }\ninputs = ['raw/1']\nnear = 'r{r}'";
        fleet.0.submit(home, name, &[(&format!("{name}/{{r}}"), "cat", keys)])
    };
    let id = |node, name| {
        fleet.until(node, &format!("status {name} --json --stale"), |_| true).json()["answer"]["plan"]
            .clone()
    };

    fleet.0.isolate("r1");
    submit("r1", "old").exits(0);
    fleet.init("desk", 4, &format!("{rest}team = 'far'\n{kind}"));
    fleet.copy("desk/fleet.toml", "r6");
    for name in &all[1..] {
        fleet.until_it_has(name, "desk");
    }
    submit("r6", "old").exits(2).says("taking up its basins and teams");

    fleet.0.fleet.rejoin("r1");
    fleet.until_it_has("r1", "desk");
    submit("r6", "new");
    fleet.until("r6", "submit plan.toml", |_| true);
    submit("r6", "old").exits(0);
    assert!(id("r1", "old").is_string() && id("r6", "old") == id("r1", "old"));

    fleet.split(&all[..4], &all[4..]);
    fleet.0.put("r7", "raw/1", "frame");
    fleet.until("r6", "status new --json", |it| it.json()["answer"]["counts"]["accepted"] == 2);
}
