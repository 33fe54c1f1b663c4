//! Long tasks on a rover that sleeps.

use std::os::unix::fs::MetadataExt;
use std::process::Command;

use crate::support::{Basin, Ran};

/// Each run gets one step further than the last, and then waits to be switched off.
const FLEET: &str = r#"
[[node]]
name = "rover"
role = "rover"
storage = "200 MB"
slots = 1
awake = "00:00-02:00"
slot_hours = 1.5

[[node]]
name = "lander-{1..3}"
role = "lander"
storage = "200 MB"
slots = 0

[kind.steps]
checks_writes = true
suspendable = true
command = ["sh", "-ec", """
n=$(cat $1/complete-*/n || echo 0)
[ $n -lt 3 ] || { echo $n steps > $0; exit; }
mkdir $1/next; echo $((n + 1)) > $1/next/n; mv $1/next $1/complete-$((n + 1)); sleep 600
""", "{output}", "{checkpoint}"]
"#;

fn submit(basin: &Basin, kind: &str) -> Ran {
    let estimates = "runtime = '3h'\noutput_size = '1 kB'\ndeadline = '5 sol'";
    basin.write(
        "plan.toml",
        format!("name = 'long'\n[[tasks]]\nname = 'dem'\nkind = '{kind}'\n{estimates}"),
    );
    basin.run("lander-1", "submit plan.toml")
}

#[test]
fn a_task_that_can_finish_nowhere_is_refused() {
    submit(&Basin::with(FLEET), "nap").exits(2).says("allow a runtime of 90m at most");
}

#[test]
fn a_long_task_goes_on_after_each_power_cut_and_stands_still_in_a_throttle() {
    let basin = Basin::with(FLEET);
    basin.run("rover", "nodes").says("of this sol's 1.5 slot-hours left");
    submit(&basin, "steps").exits(0);
    let folder = basin.fleet.node("rover").settings().data.join("work/checkpoints");
    let kept = || std::fs::read(folder.read_dir().ok()?.next()?.ok()?.path()).ok();
    let mut last = None;
    for _ in 0..3 {
        basin.until("rover", "why dem", |ran| ran.mentions("is running") && kept() != last);
        last = kept();
        basin.run("rover", "throttle 0 --for 8h").exits(0);
        basin.until("rover", "why dem", |ran| ran.mentions("is suspended"));
        basin.run("rover", "throttle 0 --for 0s").exits(0);
        basin.restart("rover");
    }
    basin.until("lander-1", "get dem", |ran| ran.out == "3 steps\n");
    assert_eq!(kept(), None);
}

#[test]
fn the_home_sees_a_long_run_while_its_holder_is_in_contact() {
    let basin = Basin::at_speed(60.0, FLEET);
    submit(&basin, "steps").exits(0);
    basin.until("lander-1", "tasks long", |ran| ran.mentions("running"));
    basin.run("lander-1", "why dem").says("is running; rover");
    basin.isolate("rover");
    basin.until("lander-1", "tasks long", |ran| ran.mentions("waiting"));
}

#[test]
fn the_checkpoint_of_a_task_that_will_not_run_again_is_deleted() {
    let basin = Basin::with(FLEET);
    submit(&basin, "steps").exits(0);
    let folder = basin.fleet.node("rover").settings().data.join("work/checkpoints");
    let kept = || folder.read_dir().map_or(0, Iterator::count);
    basin.until("rover", "why dem", |_| kept() == 1);
    basin.run("rover", "cancel long").exits(0);
    basin.restart("rover");
    basin.until("rover", "why dem", |_| kept() == 0);
}

#[test]
fn no_pause_counts_against_a_run_that_has_made_a_checkpoint() {
    let basin = Basin::with(&FLEET.replace("suspendable = true", ""));
    submit(&basin, "steps").exits(0);
    let folder = basin.fleet.node("rover").settings().data.join("work/checkpoints");
    basin.until("rover", "why dem", |_| folder.read_dir().map_or(0, Iterator::count) == 1);
    let found = basin.working_file("rover", "checkpointforcorvid").unwrap();
    let identity = |path: &std::path::Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    let work = identity(found.parent().unwrap()).unwrap();
    for process in std::fs::read_dir("/proc").unwrap().flatten() {
        let is_shell = std::fs::read(process.path().join("comm")).is_ok_and(|it| it == b"sh\n");
        if is_shell && identity(&process.path().join("cwd")) == Some(work) {
            let mut stop = Command::new("sh");
            assert!(
                stop.args(["-c", "kill -STOP $0"])
                    .arg(process.file_name())
                    .status()
                    .unwrap()
                    .success()
            );
        }
    }
    let has_resumed = || basin.working_file("rover", "checkpointforcorvid/complete-2").is_some();
    basin.until("rover", "why dem", |_| has_resumed());
    let logs = basin.run("rover", "logs dem");
    assert!(!logs.mentions("could not carry it out"), "{}", logs.out);
}

#[test]
fn a_checkpoint_is_kept_while_any_output_of_its_task_is_wanted() {
    let basin = Basin::with(&FLEET.replace("slots = 1", "slots = 2"));
    let task = "name = 'dem/{i}'\neach = { i = '1..2' }\nkind = 'steps'\nruntime = '3h'\ndeadline = '5 sol'";
    let outputs = "outputs.a.size = '1 kB'\noutputs.b.size = '1 kB'";
    basin.write("plan.toml", format!("name = 'long'\n[[tasks]]\n{task}\n{outputs}"));
    basin.run("lander-1", "submit plan.toml").exits(0);
    let work = basin.fleet.node("rover").settings().data.join("work");
    let kept = || corvid_runner::checkpoint_files(&work).len();
    basin.until("rover", "status long", |_| kept() == 2);
    for name in ["dem/1/a", "dem/2"] {
        basin.run("rover", &format!("cancel long {name}")).exits(0);
    }
    basin.until("rover", "status long", |_| kept() < 2);
    // The look that deleted that one is over by the time of another answer.
    basin.run("rover", "status long");
    assert_eq!(kept(), 1);
}

#[test]
fn a_checkpoint_outlasts_a_run_whose_output_was_never_stored() {
    let (head, _) = FLEET.split_once("n=$(cat").unwrap();
    let script = "[ ! -d $1/complete-1 ] || { echo resumed > $0; exit; }
        mkdir $1/complete-1; until [ -e go ]; do sleep 0.01; done; truncate -s 100M $0";
    let basin = Basin::with(&format!("{head}{script}\"\"\", '{{output}}', '{{checkpoint}}']"));
    submit(&basin, "steps").exits(0);
    let work = basin.fleet.node("rover").settings().data.join("work");
    basin.until("rover", "why dem", |_| corvid_runner::checkpoint_bytes(&work) > 0);
    let folder = basin.working_file("rover", "checkpointforcorvid").unwrap();
    basin.fleet.node("rover").pause().unwrap();
    std::fs::write(folder.with_file_name("go"), "").unwrap();
    // The warden clears its folder once it has given its verdict.
    basin.until("lander-1", "nodes --stale", |_| basin.working_file("rover", "go").is_none());
    basin.restart("rover");
    assert_eq!(basin.until("rover", "get dem", |_| true).out.len(), "resumed\n".len());
}
