//! Without namespaces, a task still changes nothing that is not its own. The other process is the test.

use std::fs;
use std::os::unix::fs::MetadataExt;

use corvid_protocol::fleet::{Device, Kind};
use rustix::process::getpriority_process;
use rustix::thread::sched_getaffinity;

use crate::refusals::NO_NAMESPACES;
use crate::rig::{Rig, bash, is_given_up, play, text};

/// The kernel shields a process that has any from a task.
fn drop_capabilities() {
    let none = rustix::thread::CapabilitySet::empty();
    let sets =
        rustix::thread::CapabilitySets { effective: none, permitted: none, inheritable: none };
    rustix::thread::set_capabilities(None, sets).unwrap();
}

fn both_kinds(script: &str) -> [Kind; 2] {
    [false, true].map(|checks_writes| Kind { checks_writes, ..bash(script) })
}

pub async fn a_task_sets_the_modes_and_times_of_its_own_files_only() {
    play("foreign-modes", NO_NAMESPACES);
}

pub async fn foreign_modes(rig: &Rig) {
    let file = rig.path("other");
    fs::write(&file, "").unwrap();
    let changed = || file.metadata().map(|it| (it.ctime(), it.ctime_nsec(), it.mode())).unwrap();
    let (before, path) = (changed(), file.display());
    let script = format!(
        "ln -s {path} link; touch own
        for it in {path} link own; do
            chmod 600 $it && echo mode $it; touch -c -d 2001-01-01 $it && echo time $it
        done
        python3 -c 'import os; os.chmod(os.open(\"{path}\", 0), 0)' && echo opened
        touch -h link && echo link itself; cp -p own copy && tar c own link | tar x && echo kept"
    );
    for program in both_kinds(&script) {
        let program = Kind { readable: vec![file.clone()], ..program };
        assert_eq!(text(rig.run(&program, &[]).await), "mode own\ntime own\nlink itself\nkept\n");
        assert_eq!(changed(), before);
    }
}

pub async fn no_try_counts_in_which_a_signal_failed_a_guarded_call() {
    play("guarded-signals", NO_NAMESPACES);
}

pub async fn guarded_signals(rig: &Rig) {
    let stamps = r#"perl -e 'use Time::HiRes "ualarm"; open F, ">f"; $SIG{ALRM} = sub {}; ualarm 100, 100;
        for (1 .. 5000) { $set += utime $_, $_, "f"; $set += setpriority 0, 0, 19 } ualarm 0; print $set'"#;
    for program in both_kinds(stamps) {
        assert_eq!(text(rig.run(&program, &[]).await), "10000");
    }
    // One that has been refused a call stays guarded.
    let file = rig.path("other");
    fs::write(&file, "").unwrap();
    for program in both_kinds(&format!("chmod 0 {file:?}; {}", stamps.replace("5000", "200"))) {
        let outcome = rig.run(&program, &[]).await;
        assert_ne!(file.metadata().unwrap().mode() & 0o777, 0);
        if !is_given_up(&outcome) {
            assert_eq!(text(outcome), "400");
        }
    }
}

pub async fn a_task_schedules_its_own_processes_only() {
    play("foreign-priority", NO_NAMESPACES);
}

pub async fn foreign_priority(rig: &Rig) {
    drop_capabilities();
    let state = || (getpriority_process(None).unwrap(), sched_getaffinity(None).unwrap());
    let (before, node) = (state(), std::process::id());
    let script = format!(
        "sleep 600 > /dev/null & for it in {node} $PPID $$ $!; do
            for set in 'renice -n 19 -p' 'ionice -c 3 -p' 'chrt -i -p 0' \"taskset -p $(taskset -p $$ | cut -d: -f2)\"; do
                $set $it > /dev/null; echo -n $?
            done; echo
        done"
    );
    for program in both_kinds(&script) {
        assert_eq!(text(rig.run(&program, &[]).await), "1111\n1111\n0000\n0000\n");
        assert_eq!(state(), before);
    }
}

pub async fn a_task_with_a_device_writes_only_to_its_own_processes_in_proc() {
    play("device-and-proc", NO_NAMESPACES);
}

pub async fn device_and_proc() {
    let device = Device { name: "gpu".into(), paths: vec!["/dev/zero".into()], tasks: 1 };
    let rig = Rig::with(|_, settings| settings.devices = vec![device]);
    let script = format!(
        "for it in {} $PPID $$ self thread-self; do true >> /proc/$it/oom_score_adj; echo -n $?; done; : > f; : > f",
        std::process::id()
    );
    for program in both_kinds(&script) {
        let on_device = Kind { device: Some("gpu".into()), ..program };
        assert_eq!(text(rig.run(&on_device, &[]).await), "11000");
    }
}
