//! `corvid run` and `corvid demo`, as a user starts them.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use corvid_core::io::Notice;
use corvid_daemon::event_log::{self, Event};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::{TempDir, tempdir};

/// Each of these fleets is sized to have two cores to itself.
fn the_machine() -> MutexGuard<'static, ()> {
    static MACHINE: Mutex<()> = Mutex::new(());
    MACHINE.lock().unwrap_or_else(PoisonError::into_inner)
}

fn corvid() -> Command {
    Command::new(env!("CARGO_BIN_EXE_corvid"))
}

fn example() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/faults/scenario.toml")
}

fn run(scenario: &Path, scratch: &TempDir) -> Command {
    let mut command = corvid();
    command.current_dir(scratch.path()).arg("run").arg(scenario);
    command.args(["--dir", "fleet", "--report", "report.json"]);
    command
}

fn printed(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}

fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(60), "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// The state letter of every live process that this fleet started: nodes, wardens and tasks.
fn processes_of(scratch: &TempDir) -> Vec<char> {
    let mark = scratch.path().to_str().unwrap();
    let state = |process: PathBuf| {
        let read =
            |file| Some(String::from_utf8_lossy(&fs::read(process.join(file)).ok()?).into_owned());
        let ours = read("environ")?.contains(mark) || read("cmdline")?.contains(mark);
        read("stat")?.rsplit_once(") ")?.1.chars().next().filter(|_| ours)
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(|entry| state(entry.path())).collect()
}

#[test]
fn the_promises_hold_under_all_nine_faults() {
    let (_machine, scratch) = (the_machine(), tempdir().unwrap());
    let output = run(&example(), &scratch).output().unwrap();
    assert!(output.status.success(), "{}", printed(&output));
    let report = fs::read(scratch.path().join("report.json")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();
    let field = |path| report.pointer(path).and_then(Value::as_u64).unwrap();

    assert_eq!(report["rehearsal"]["mishaps"], serde_json::json!([]));
    // Two tasks are cancelled. The crash costs four frames, and with them two hazard maps.
    assert_eq!((field("/tasks"), field("/accepted")), (266, 258), "{report:#}");
    assert_eq!(field("/answers_recomputed"), 258);
    assert_eq!((field("/raw/items"), field("/raw/saved")), (237, 237));
    assert!(field("/contacts_checked") >= 20 && field("/max_rss_bytes/rover") > 0);
    assert!(field("/undetected") + field("/flagged") > 0, "no run gave wrong bytes");

    let node = |name| scratch.path().join("fleet/nodes").join(name);
    let starts = |name| {
        let log = event_log::read(&node(name).join("events.log")).unwrap();
        log.iter().filter(|entry| matches!(entry.event, Event::Started { .. })).count()
    };
    assert_eq!(["lander-1", "rover-1", "lander-2", "lander-3"].map(starts), [1, 2, 2, 2]);
    assert!(!node("rover-4").join("data").exists());
    wait_until("every process is gone", || processes_of(&scratch).is_empty());
}

/// Runs the example's fleet on these contacts, with a plan of one task that `rover-1` holds.
fn one_task(scratch: &TempDir, contacts: &str, runtime: &str, rest: &str) -> Command {
    let fleet = example().with_file_name("fleet.toml");
    let scenario = format!(
        "fleet = {fleet:?}\ncontacts = 'contacts.csv'\n{rest}\n\
         [[submit]]\nat = '0s'\nnode = 'rover-1'\nplan = 'plan.toml'"
    );
    let plan = format!(
        "name = 'p'\n[[tasks]]\nname = 'only'\nkind = 'stereo'\ninputs = []\n\
         runtime = '{runtime}'\noutput_size = '1 kB'\ndeadline = '1h'\nnear = 'rover-1'"
    );
    let contacts = format!("start,end,a,b,rate\n{contacts}");
    for (name, text) in
        [("scenario.toml", scenario), ("plan.toml", plan), ("contacts.csv", contacts)]
    {
        fs::write(scratch.path().join(name), text).unwrap();
    }
    run(Path::new("scenario.toml"), scratch)
}

#[test]
fn findings_are_drawn_for_synthetic_results() {
    let (_machine, scratch) = (the_machine(), tempdir().unwrap());
    let contacts = (1..=3).map(|k| format!("0,1200,rover-1,lander-{k},1000000\n"));
    let mut run = one_task(
        &scratch,
        &String::from_iter(contacts),
        "1s",
        "duration = '20m'\ntime_scale = 100",
    );
    let path = scratch.path().join("plan.toml");
    let mut plan = fs::read_to_string(&path).unwrap();
    let block = plan.replace("name = 'p'", "");
    for (name, above) in [("open", -1), ("closed", 1)] {
        plan += &block.replace("only", name);
        plan += &format!("\nwhen = {{ input = 'only', field = 'score', above = {above} }}");
        plan += "\npriority = { input = 'only//p.json', field = 'p' }";
    }
    fs::write(path, plan).unwrap();
    let output = run.output().unwrap();
    assert!(output.status.success(), "{}", printed(&output));
    let report = fs::read(scratch.path().join("report.json")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();
    // The empty result has no answer to recompute.
    assert_eq!([&report["accepted"], &report["answers_recomputed"]], [3, 2], "{report:#}");
}

/// The promises allow for one lost disk at a time, so two at once must show in the audit.
#[test]
fn losing_both_copies_of_a_saved_item_exits_1() {
    let (_machine, scratch) = (the_machine(), tempdir().unwrap());
    let rest = "duration = '10m'\ntime_scale = 100\n\
                [[fault]]\nat = '9m'\nnode = 'rover-{1..2}'\nkind = 'destroy'";
    let output = one_task(&scratch, "0,600,rover-1,rover-2,1000000", "1s", rest).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{}", printed(&output));
    assert!(printed(&output).contains("lost the last copy of saved pack"), "{}", printed(&output));
}

#[test]
fn far_one_way_passes_carry_a_plan_and_its_result_with_no_setting() {
    let (_machine, scratch) = (the_machine(), tempdir().unwrap());
    let fleet = "name = 'f'\nmax_drift_ppm = 200\nkind.k = { synthetic = true }\nnode = [\
                 { name = 'lander-{1..2}', role = 'lander', storage = '9 GB', slots = 1 },\
                 { name = 'earth', role = 'archive', storage = '9 GB', slots = 0 }]";
    let plan = "name = 'p'\n[[tasks]]\nname = 'only'\nkind = 'k'\ninputs = []\nruntime = '10s'\n\
                output_size = '20 MB'\ndeadline = '4h'\nnear = 'lander-1'";
    let scenario = "fleet = 'fleet.toml'\ncontacts = 'contacts.csv'\nduration = '4h'\n\
                    time_scale = 600\ndata_scale = 100\n\
                    [[submit]]\nat = '0s'\nnode = 'earth'\nplan = 'plan.toml'";
    let mut contacts = "start,end,a,b,rate,rate_back,delay,loss\n\
                        0,14400,lander-1,lander-2,8000000,8000000,0,0\n"
        .to_owned();
    let turns = ["earth,lander-1", "lander-1,earth"].iter().cycle();
    for (start, ends) in (0..14_400).step_by(1_200).zip(turns) {
        contacts += &format!("{start},{},{ends},2000000,0,240,0.1\n", start + 900);
    }
    let files = [("fleet.toml", fleet), ("plan.toml", plan), ("scenario.toml", scenario)];
    for (name, text) in files.into_iter().chain([("contacts.csv", &*contacts)]) {
        fs::write(scratch.path().join(name), text).unwrap();
    }
    let output = run(Path::new("scenario.toml"), &scratch).output().unwrap();
    assert!(output.status.success(), "{}", printed(&output));
    let report = fs::read(scratch.path().join("report.json")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();
    assert!(report["accepted"] == 1 && report["on_time"] == 1, "{report:#}");
}

/// Starts a fleet with one node frozen and another in the middle of a long task.
fn busy_fleet(scratch: &TempDir) -> Child {
    let rest = "duration = '1h'\ntime_scale = 10\n\
                [[fault]]\nat = '0s'\nnode = 'rover-2'\nkind = 'pause'\nfor = '1h'";
    let mut command = one_task(scratch, "", "50m", rest);
    let harness = command.stderr(Stdio::null()).spawn().unwrap();
    let runs = scratch.path().join("fleet/world/runs.log");
    wait_until("a task runs", || fs::metadata(&runs).is_ok_and(|log| log.len() > 0));
    wait_until("a node is frozen", || processes_of(scratch).contains(&'T'));
    harness
}

#[test]
fn no_process_outlives_an_interrupted_or_killed_run() {
    let _machine = the_machine();
    for (signal, code) in [(Signal::INT, Some(130)), (Signal::KILL, None)] {
        let scratch = tempdir().unwrap();
        let mut harness = busy_fleet(&scratch);
        assert!(processes_of(&scratch).len() > 7);
        kill_process(Pid::from_child(&harness), signal).unwrap();
        assert_eq!(harness.wait().unwrap().code(), code);
        wait_until("every process is gone", || processes_of(&scratch).is_empty());
        assert!(!scratch.path().join("report.json").exists());
    }
}

#[test]
fn bad_input_exits_2_and_changes_nothing() {
    let scratch = tempdir().unwrap();
    let refused = |command: &mut Command, cause: &str| {
        let files = || walkdir::WalkDir::new(scratch.path()).into_iter().count();
        let (before, output) = (files(), command.output().unwrap());
        assert_eq!(output.status.code(), Some(2), "{}", printed(&output));
        assert!(printed(&output).contains(cause), "{}", printed(&output));
        assert_eq!(files(), before);
    };
    fs::write(scratch.path().join("bad.toml"), "\nfleets = 'fleet.toml'").unwrap();
    refused(&mut run(Path::new("bad.toml"), &scratch), "bad.toml:2");
    refused(run(&example(), &scratch).args(["--policy", "psychic"]), "psychic");
    refused(run(&example(), &scratch).args(["--time-scale", "0"]), "--time-scale");
    let mut unwritable = corvid();
    unwritable.current_dir(scratch.path()).arg("run").arg(example());
    refused(unwritable.args(["--dir", "fleet", "--report", "no/report.json"]), "no/report.json");

    fs::create_dir_all(scratch.path().join("fleet/nodes")).unwrap();
    refused(&mut run(&example(), &scratch), "it holds nodes");
}

#[test]
fn the_demo_finishes_its_plan_and_leaves_nothing() {
    let (_machine, scratch) = (the_machine(), tempdir().unwrap());
    let output = corvid().args(["demo", "--exit"]).env("TMPDIR", scratch.path()).output().unwrap();
    assert!(output.status.success(), "{}", printed(&output));
    for line in
        ["rover-3 chose 2 of its 3", "an edition of the map", "All 241 results are accepted"]
    {
        assert!(printed(&output).contains(line), "{}", printed(&output));
    }
    assert_eq!(fs::read_dir(scratch.path()).unwrap().count(), 0);
    wait_until("every process is gone", || processes_of(&scratch).is_empty());
}

#[test]
fn a_result_overtakes_a_large_item_on_a_real_link() {
    let (_machine, scratch) = (the_machine(), tempdir().unwrap());
    // The item takes two hours to cross, and the task ends after five minutes.
    let rest = "duration = '15m'\ntime_scale = 100\ndata_scale = 20\n\
        [[produce]]\nnode = 'rover-1'\nname = 'raw/large'\nsize = '450 MB'\nfrom = '0s'\nto = '0s'";
    let mut command = one_task(&scratch, "0,900,rover-1,lander-1,500000\n", "5m", rest);
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", printed(&output));
    let log = event_log::read(&scratch.path().join("fleet/nodes/lander-1/events.log")).unwrap();
    let stored = log.iter().filter_map(|entry| match &entry.event {
        Event::Stored(pack) => Some(&*pack.items[0].name),
        _ => None,
    });
    assert_eq!(stored.collect::<Vec<_>>(), ["only"]);
}

/// Two rovers with two frames each, whose tasks run these scripts. It is far longer than they need,
/// and its links are too slow for promise 5, so that nothing depends on the machine's speed.
fn own_programs(scratch: &TempDir, split: &str, join: &str) -> Command {
    let fleet = "name = 'f'\nnode = [\
        { name = 'lander', role = 'lander', storage = '9 GB', slots = 1 },\
        { name = 'rover-{1..2}', role = 'rover', storage = '9 GB', slots = 2 }]\n\
        kind.drawn.synthetic = true\n\
        [kind.split]\nbundle = ['./app']\n\
        command = ['sh', '-e', '{bundle}/app/split', '{inputs}', '{output}']\n\
        [kind.join]\ncommand = ['./join', '{inputs}']";
    let plan = "name = 'p'\n\
        [[tasks]]\nname = 'split/{r}/{i}'\neach = { r = '1..2', i = '9..10' }\nkind = 'split'\n\
        inputs = ['raw/{r}/{i}.txt']\nruntime = '10s'\ndeadline = '1h'\n\
        outputs = { upper = { size = '1 kB' }, deep = { size = '1 kB' } }\n\
        [[tasks]]\nname = 'drawn'\nkind = 'drawn'\ninputs = []\nruntime = '1s'\n\
        output_size = '1 kB'\ndeadline = '1h'\n\
        [[tasks]]\nname = 'join'\nkind = 'join'\nruntime = '1s'\noutput_size = '1 kB'\n\
        inputs = ['split/{1..2}/{9..10}/upper', 'split/1/9/deep//x', 'drawn', 'noise']\n\
        deadline = '1h'";
    let scenario = "fleet = 'fleet.toml'\ncontacts = 'contacts.csv'\nduration = '2h'\n\
        time_scale = 20\n\
        [[produce]]\nnode = 'rover-{r}'\nname = 'raw/{r}/'\neach = { r = '1..2' }\n\
        files = 'frames/{r}'\nfrom = '0s'\nto = '10s'\n\
        [[produce]]\nnode = 'lander'\nname = 'noise'\nsize = '1 kB'\nfrom = '0s'\nto = '0s'\n\
        [[submit]]\nat = '0s'\nnode = 'lander'\nplan = 'plan.toml'";
    let contacts = "start,end,a,b,rate\n0,7200,lander,rover-1,240000\n\
        0,7200,lander,rover-2,240000\n0,7200,rover-1,rover-2,240000";
    let join = &format!("#!/bin/sh\n{join}");
    let files = [
        ("fleet.toml", fleet),
        ("plan.toml", plan),
        ("scenario.toml", scenario),
        ("contacts.csv", contacts),
        ("app/split", split),
        ("join", join),
        ("frames/1/9.txt", "frame a"),
        ("frames/1/10.txt", "frame b"),
        ("frames/2/9.txt", "frame c"),
        ("frames/2/10.txt", "frame d"),
    ];
    for (name, text) in files {
        let path = scratch.path().join(name);
        fs::create_dir_all(path.with_file_name("")).unwrap();
        fs::write(path, text).unwrap();
    }
    run(Path::new("scenario.toml"), scratch)
}

const SPLIT: &str =
    "grep -q '^frame' $1; mkdir -p $2/deep; tr a-z A-Z < $1 > $2/upper; cp $1 $2/deep/x";

fn report_of(scratch: &TempDir) -> Value {
    serde_json::from_slice(&fs::read(scratch.path().join("report.json")).unwrap()).unwrap()
}

/// Plays until `is_over`, and gives the exit code and all that was printed.
fn play_until(mut run: Command, mut is_over: impl FnMut() -> bool) -> (Option<i32>, String) {
    let mut harness = run.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut has_ended = false;
    while !has_ended && !is_over() {
        std::thread::sleep(Duration::from_millis(20));
        has_ended = harness.try_wait().unwrap().is_some();
    }
    if !has_ended {
        kill_process(Pid::from_child(&harness), Signal::USR1).unwrap();
    }
    let output = harness.wait_with_output().unwrap();
    assert!(!has_ended, "{}", printed(&output));
    (output.status.code(), printed(&output))
}

fn events(scratch: &TempDir) -> impl Iterator<Item = Event> {
    let log = |node| scratch.path().join(format!("fleet/nodes/{node}/events.log"));
    let read = move |node| event_log::read(&log(node)).unwrap_or_default();
    ["lander", "rover-1", "rover-2"].into_iter().flat_map(read).map(|entry| entry.event)
}

fn accepted(scratch: &TempDir) -> usize {
    let tasks = events(scratch).flat_map(|event| match event {
        Event::Notice(Notice::Accepted { tasks, .. }) => tasks,
        _ => 0..0,
    });
    tasks.collect::<HashSet<_>>().len()
}

#[track_caller]
fn assert_ends((code, printed): (Option<i32>, String), expected: i32, words: &[&str]) {
    assert_eq!(code, Some(expected), "{printed}");
    assert!(words.iter().all(|words| printed.contains(words)), "{printed}");
}

fn edit(dir: impl AsRef<Path>, file: &str, change: impl FnOnce(String) -> String) {
    let path = dir.as_ref().join(file);
    fs::write(&path, change(fs::read_to_string(&path).unwrap())).unwrap();
}

#[test]
fn own_programs_run_on_own_files_for_their_runtimes_and_are_checked() {
    let (_machine, scratch) = (the_machine(), tempdir().unwrap());
    let split = format!("{SPLIT}; echo '{{\"n\": 1}}' > $2/deep/f");
    let run = own_programs(&scratch, &split, "cat \"$@\"");
    let when = |above| {
        format!(
            "inputs = ['noise']\nwhen = {{ input = 'split/1/9/deep//f', field = 'n', above = {above} }}"
        )
    };
    let conditional = [
        ("open", when(0)),
        ("closed", when(1)),
        ("there", "inputs = ['split/1/9/deep//x']\noptional = true".into()),
        ("absent", "inputs = ['split/1/9/deep//y']\noptional = true".into()),
        (
            "some",
            "inputs = ['split/1/9/deep//y', 'split/2/9/deep//x']\noptional = true\ngather = true"
                .into(),
        ),
        (
            "drawn-gate",
            "inputs = ['noise']\nwhen = { input = 'drawn', field = 'n', above = 1 }".into(),
        ),
    ];
    let mut blocks = String::new();
    for (name, rest) in conditional {
        for kind in ["join", "drawn"] {
            blocks += &format!(
                "\n[[tasks]]\nname = 'if/{kind}/{name}'\nkind = '{kind}'\nruntime = '1s'\n\
                 output_size = '1 kB'\ndeadline = '1h'\n{rest}"
            );
        }
    }
    edit(&scratch, "plan.toml", |plan| plan + &blocks);
    let words = ["22 were checked by running their tasks again, and 0 were not"];
    assert_ends(play_until(run, || accepted(&scratch) == 22), 0, &words);
    let report = report_of(&scratch);
    assert!(report["slot_s"].as_f64().unwrap() >= 40.0, "{report:#}");
}

#[test]
#[should_panic(expected = "the edition is not checked")]
fn known_issue_so_are_their_editions() {
    let (_machine, scratch) = (the_machine(), tempdir().unwrap());
    let run = own_programs(&scratch, SPLIT, "cat \"$@\"");
    let map = "\n[[tasks]]\nname = 'map'\nkind = 'join'\nruntime = '1s'\noutput_size = '1 kB'\n\
        inputs = ['noise', 'never']\ngather = true\neditions = { at = ['1m'] }\ndeadline = '1h'";
    edit(&scratch, "plan.toml", |plan| plan + map);
    let plans = || {
        let plans = events(&scratch).filter_map(|event| match event {
            Event::Notice(Notice::Accepted { plan, .. }) => Some(plan),
            _ => None,
        });
        plans.collect::<HashSet<_>>().len()
    };
    let (_, printed) = play_until(run, || accepted(&scratch) == 10 && plans() == 2);
    assert!(printed.contains("were checked by running their tasks again"), "{printed}");
    assert!(printed.contains("and 0 were not"), "the edition is not checked");
}

#[test]
fn a_run_whose_tasks_fail_exits_1_with_the_first_log() {
    let (_machine, scratch) = (the_machine(), tempdir().unwrap());
    let run = own_programs(&scratch, SPLIT, "printf 'no \\033[2Jrocks' >&2; exit 3");
    let is_log = |event| match event {
        Event::Stored(pack) => pack.items.iter().any(|it| it.name.contains("join")),
        _ => false,
    };
    let ended = play_until(run, || accepted(&scratch) == 9 && events(&scratch).any(is_log));
    let failed = ["FAILED      1 of the tasks", "The first was join", "no \u{fffd}[2Jrocks"];
    assert_ends(ended, 1, &[&failed[..], &["audit       clean"]].concat());
}

/// Changes a file between the last acceptance and the audit.
fn audit_with_changed(file: &str) -> (Option<i32>, String) {
    let (_machine, scratch) = (the_machine(), tempdir().unwrap());
    play_until(own_programs(&scratch, SPLIT, "cat \"$@\""), || {
        let is_over = accepted(&scratch) == 10;
        if is_over {
            edit(&scratch, file, |text| text + "; echo more");
        }
        is_over
    })
}

#[test]
fn a_real_result_that_its_inputs_do_not_give_fails_the_audit() {
    assert_ends(audit_with_changed("fleet/deployment/join"), 1, &["join was accepted as"]);
}

#[test]
fn results_of_a_file_that_has_changed_do_not_pass_as_checked() {
    let words = ["and 3 were not", "frames/1/9.txt is not the file that was put"];
    assert_ends(audit_with_changed("frames/1/9.txt"), 1, &words);
}

#[test]
fn a_program_that_hangs_exits_1() {
    let (_machine, scratch) = (the_machine(), tempdir().unwrap());
    let run = own_programs(&scratch, SPLIT, "sleep 9999");
    let runs = || fs::read_to_string(scratch.path().join("fleet/world/runs.log"));
    let ended = play_until(run, || accepted(&scratch) == 9 && runs().unwrap().contains("join"));
    assert_ends(ended, 1, &["a program never ended", "join: it still ran"]);
    wait_until("every process is gone", || processes_of(&scratch).is_empty());
}

#[test]
fn a_program_that_varies_exits_1_though_nothing_wrong_is_accepted() {
    let (_machine, scratch) = (the_machine(), tempdir().unwrap());
    let run = own_programs(&scratch, SPLIT, "date +%s%N");
    edit(&scratch, "plan.toml", |plan| plan + "\nverify = true");
    let is_flag = |event| matches!(event, Event::Notice(Notice::Flagged(_)));
    assert_ends(play_until(run, || events(&scratch).any(is_flag)), 1, &["two runs of join"]);
}

#[test]
fn a_plan_that_misnames_the_files_is_warned_of_and_exits_1() {
    let (_machine, scratch) = (the_machine(), tempdir().unwrap());
    let run = own_programs(&scratch, SPLIT, "");
    edit(&scratch, "plan.toml", |plan| plan.replace(".txt", ".png"));
    let words = ["reads raw/1/9.png", "no task was begun of kind join, split"];
    assert_ends(play_until(run, || accepted(&scratch) == 1), 1, &words);
}

#[test]
fn programs_and_files_that_cannot_be_played_are_refused_and_the_earlier_run_stays() {
    let refused = |change: fn(&Path, &mut Command), cause: &str| {
        let scratch = tempdir().unwrap();
        let mut command = own_programs(&scratch, SPLIT, "");
        change(scratch.path(), &mut command);
        let earlier = ["fleet/.corvid-rehearsal", "fleet/nodes/lander/node.log"];
        let earlier = earlier.map(|file| scratch.path().join(file));
        fs::create_dir_all(earlier[1].with_file_name("")).unwrap();
        for file in &earlier {
            fs::write(file, "").unwrap();
        }
        let files = || walkdir::WalkDir::new(scratch.path()).into_iter().count();
        let before = files();
        let output = command.output().unwrap();
        assert_eq!(output.status.code(), Some(2), "{}", printed(&output));
        assert!(printed(&output).contains(cause), "{}", printed(&output));
        assert!(earlier[1].exists() && files() == before, "{cause}");
    };
    refused(|_, run| _ = run.args(["--data-scale", "1000"]), "set data_scale = 1,");
    refused(|dir, _| fs::remove_file(dir.join("join")).unwrap(), "no node can run kind join");
    refused(|dir, _| fs::remove_dir_all(dir.join("app")).unwrap(), "the bundle of kind split");
    refused(|dir, _| fs::remove_dir_all(dir.join("frames/2")).unwrap(), "scenario.toml:9");
    // These would fit if the disk were empty. The missing program keeps them off it in any case.
    let as_large_as_the_disk = |dir: &Path, _: &mut Command| {
        let disk = rustix::fs::statvfs(dir).unwrap();
        let storage = format!("{} B", disk.f_blocks * disk.f_frsize / 3);
        edit(dir, "fleet.toml", |fleet| fleet.replace("9 GB", &storage));
        let more = "\n[[produce]]\nnode = 'lander'\nname = 'big/{1..9999}'\nsize = '400 GB'\n\
                    from = '0s'\nto = '0s'";
        edit(dir, "scenario.toml", |scenario| scenario + more);
        fs::remove_file(dir.join("join")).unwrap();
    };
    refused(as_large_as_the_disk, "has room for");
}
