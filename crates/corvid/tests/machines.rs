//! A fleet over several machines, for which loopback addresses stand in.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use corvid_daemon::Settings;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::{TempDir, tempdir};

const FLEET: &str = "name = 'spread'\nmax_drift_ppm = 200\n\
                     [[node]]\nname = 'r{1..4}'\nrole = 'rover'\nstorage = '1 GB'\nslots = 1\n\
                     [kind.stereo]\nsynthetic = true";
const SCENARIO: &str = "fleet = 'fleet.toml'\ncontacts = 'contacts.csv'\nduration = '1d'";
/// Which machine each rover is on. They are linked in a chain.
const MACHINE_OF: [u8; 4] = [1, 2, 2, 3];

/// The tests share their addresses, so one has them at a time.
static ADDRESSES: Mutex<()> = Mutex::new(());

struct Site {
    dir: TempDir,
    _addresses: MutexGuard<'static, ()>,
}

/// Killing it takes its nodes too.
struct Machine(Child);

impl Drop for Machine {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// This process's id keeps its addresses apart from those of other tests.
fn address(machine: u8) -> String {
    let [_, _, high, low] = std::process::id().to_be_bytes();
    format!("127.{machine}.{high}.{low}")
}

impl Site {
    fn new(init_options: &str) -> Self {
        let _addresses = ADDRESSES.lock().unwrap_or_else(PoisonError::into_inner);
        let site = Self { dir: tempdir().unwrap(), _addresses };
        let hosts = MACHINE_OF.iter().zip(1..).map(|(&m, r)| format!("r{r} {}\n", address(m)));
        let chain = (1..4).map(|r| format!("0,86400,r{r},r{},10000000\n", r + 1));
        let write = |name, text: &str| fs::write(site.path(name), text).unwrap();
        write("fleet.toml", FLEET);
        write("scenario.toml", SCENARIO);
        write("hosts.txt", &hosts.collect::<String>());
        write("contacts.csv", &format!("start,end,a,b,rate\n{}", chain.collect::<String>()));
        let init = format!("init fleet.toml --dir basin --hosts hosts.txt {init_options}");
        assert!(site.run(&init).status.success());
        // Real machines each have the usual ports to themselves, and none has the signing key.
        for r in 1..=4 {
            free_the_port(&site.path(&format!("basin/nodes/r{r}/node.toml")));
        }
        fs::remove_dir_all(site.path("basin/authority")).unwrap();
        site
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_corvid"));
        command.current_dir(self.dir.path()).args(line.split_whitespace());
        command
    }

    fn run(&self, line: &str) -> Output {
        self.command(line).output().unwrap()
    }

    fn until_done(&self, line: &str) {
        let began = Instant::now();
        while let output = self.run(line)
            && !output.status.success()
        {
            assert!(began.elapsed() < Duration::from_secs(90), "{line}: {output:?}");
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    fn start(&self, machine: u8) -> Machine {
        let host = format!("host basin --address {} --scenario scenario.toml", address(machine));
        Machine(self.command(&format!("{host} --report {machine}.json")).spawn().unwrap())
    }

    /// Puts a dataset at one end of the chain, and reads it at the other.
    fn send_along(&self, name: &str) {
        fs::write(self.path(name), name.repeat(10_000)).unwrap();
        self.until_done(&format!("put {name} {name} --node basin/nodes/r1"));
        self.until_done(&format!("get {name} -o copy-of-{name} --node basin/nodes/r4"));
        let copy = fs::read_to_string(self.path(&format!("copy-of-{name}"))).unwrap();
        assert_eq!(copy, name.repeat(10_000));
    }

    fn stop(&self, number: u8, mut machine: Machine) -> Value {
        kill_process(Pid::from_child(&machine.0), Signal::TERM).unwrap();
        assert!(machine.0.wait().unwrap().success());
        serde_json::from_slice(&fs::read(self.path(&format!("{number}.json"))).unwrap()).unwrap()
    }
}

fn free_the_port(file: &Path) {
    let mut settings = Settings::load(file).unwrap();
    settings.api.listen.set_port(0);
    settings.api.address_file = Some("api-address".into());
    fs::write(file, settings.to_toml().unwrap()).unwrap();
}

#[test]
fn data_crosses_three_machines_and_again_after_one_loses_power() {
    let site = Site::new("--radio --time-scale 20");
    let [first, middle, last] = [1, 2, 3].map(|machine| site.start(machine));
    site.send_along("before");
    drop(middle);
    let middle = site.start(2);
    site.send_along("after");

    // Each emulator carried its own nodes' links, and no other.
    let links = |report: Value| {
        let pair = |contact: &Value| ["a", "b"].map(|end| contact[end].as_u64().unwrap() + 1);
        report["contacts"].as_array().unwrap().iter().map(pair).collect::<Vec<_>>()
    };
    let report = site.stop(1, first);
    assert!(report["payload_bytes"].as_u64().unwrap() >= 110_000, "{report}");
    assert_eq!(links(report), [[1, 2]]);
    assert_eq!(links(site.stop(2, middle)), [[1, 2], [2, 3], [3, 4]]);
    assert_eq!(links(site.stop(3, last)), [[3, 4]]);
}

#[test]
fn a_wrong_address_and_nodes_without_a_radio_are_refused() {
    let site = Site::new("");
    for (machine, words) in [(9, "no node serves on"), (1, "would bypass the emulator")] {
        let output = site
            .run(&format!("host basin --address {} --scenario scenario.toml", address(machine)));
        assert_eq!(output.status.code(), Some(2));
        assert!(String::from_utf8_lossy(&output.stderr).contains(words), "{output:?}");
    }
    assert!(!site.path("basin/nodes/r1/data").exists());
}

/// r4 may be lost with second copies. Its retirement has them made again before the end.
const SURVEY: &str = "fleet = 'fleet.toml'\ncontacts = 'contacts.csv'\nduration = '10m'
[[produce]]\nnode = 'r{r}'\nname = 'raw/{r}/{i}'\neach = { r = '1..3', i = '0..19' }
size = '1 kB'\nfrom = '0s'\nto = '4m'
[[submit]]\nat = '0s'\nnode = 'r1'\nplan = 'plan.toml'
[[cancel]]\nat = '0s'\nnode = 'r3'\nplan = 'p'\ntasks = ['mesh/3/19']
[[fault]]\nat = '5s'\nnode = 'r2'\nkind = 'crash'\nfor = '1s'
[[fault]]\nat = '7m'\nnode = 'r4'\nkind = 'destroy'
[[retire]]\nat = '430s'\nnode = 'r3'\nlost = 'r4'";
const PLAN: &str =
    "name = 'p'\n[[tasks]]\nname = 'mesh/{r}/{i}'\neach = { r = '1..3', i = '0..19' }
kind = 'stereo'\ninputs = ['raw/{r}/{i}']\nruntime = '2s'\noutput_size = '1 kB'\ndeadline = '1h'
near = 'r{r}'";

#[test]
fn a_scenario_is_audited_whole_though_one_machine_loses_power_and_another_is_destroyed() {
    let site = Site::new("--radio --time-scale 30");
    // Two contacts begin well after the power cut, which may interrupt every check of the first ones.
    let links = ["0,300,r1,r2", "330,600,r1,r2", "0,300,r2,r3", "330,600,r2,r3", "0,600,r3,r4"];
    let contacts = format!("start,end,a,b,rate\n{},10000000", links.join(",10000000\n"));
    for (name, text) in
        [("scenario.toml", SURVEY), ("plan.toml", PLAN), ("contacts.csv", &contacts)]
    {
        fs::write(site.path(name), text).unwrap();
    }
    let part = |machine, evidence: &str| {
        let address = address(machine);
        format!("host basin --address {address} --scenario scenario.toml --play {evidence}")
    };
    let play =
        |machine| Machine(site.command(&part(machine, &format!("e{machine}"))).spawn().unwrap());
    let audit = "audit scenario.toml --hosts hosts.txt --dir copies --report report.json";
    let mut auditor = Machine(site.command(audit).spawn().unwrap());
    let [first, middle, last] = [1, 2, 3].map(play);

    site.until_done("get mesh/2/5 -o mesh --node basin/nodes/r1");
    drop(middle);
    let middle = play(2);

    let complete = |machine| site.path(&format!("copies/machine-{}/complete", address(machine)));
    let began = Instant::now();
    while !complete(3).exists() {
        assert!(began.elapsed() < Duration::from_secs(90), "r4's machine never ended its part");
        std::thread::sleep(Duration::from_millis(20));
    }
    drop(last);
    fs::remove_dir_all(site.path("e3")).unwrap();
    assert!(auditor.0.wait().unwrap().success());

    let report: Value =
        serde_json::from_slice(&fs::read(site.path("report.json")).unwrap()).unwrap();
    let field = |path: &str| report.pointer(path).and_then(Value::as_u64).unwrap();
    assert_eq!(report["rehearsal"]["mishaps"], serde_json::json!([]));
    assert_eq!([field("/tasks"), field("/answers_recomputed"), field("/on_time")], [60, 59, 59]);
    assert_eq!([field("/raw/items"), field("/raw/saved")], [60, 60]);
    assert_eq!([0, 1, 2].map(|m| field(&format!("/rehearsal/machines/{m}/starts"))), [1, 2, 1]);
    assert!(field("/contacts_checked") >= 2 && field("/payload_bytes") > 60_000, "{report:#}");
    // The scenario's crash was not played again, and the power cut counts for both its nodes.
    let failed =
        report["failures"].as_array().unwrap().iter().map(|it| it["node"].as_str().unwrap());
    let mut failed = Vec::from_iter(failed);
    failed.sort_unstable();
    assert_eq!(failed, ["r2", "r2", "r3", "r4"]);

    // The copies can be audited again with no machine up, but not if some are missing.
    drop((first, middle));
    assert!(site.run(audit).status.success());
    fs::remove_dir_all(complete(2).with_file_name("start-2")).unwrap();
    let output = site.run(audit);
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stdout).contains("INCOMPLETE"), "{output:?}");

    fs::write(site.path("scenario.toml"), format!("seed = 9\n{SURVEY}")).unwrap();
    for (line, words) in [
        (audit, "another scenario"),
        (&part(1, "e1"), "another run"),
        (&part(1, "new"), "has run before"),
        (&part(1, "basin"), "other things"),
    ] {
        let output = site.run(line);
        assert_eq!(output.status.code(), Some(2), "{output:?}");
        assert!(String::from_utf8_lossy(&output.stderr).contains(words), "{output:?}");
    }
}
