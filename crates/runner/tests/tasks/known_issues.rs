//! Bugs that are open. Each test passes for as long as its bug shows.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::{env, fs};

use corvid_core::fleet::{Kind, Limits};
use corvid_runner::{Runner, Settings};
use rustix::process::{Signal, kill_process};

use crate::descendants::{brood_is_up, lingering, pid, warden_under};
use crate::outputs::run_on_a_small_disk;
use crate::rig::{Rig, bytes, fails, is_named, kind, processes_under, until};

pub async fn descendants_survive_if_warden_and_keeper_are_killed_together() {
    let (rig, script) = (Rig::new(), lingering());
    let strike = async {
        brood_is_up(rig.root.path()).await;
        let warden = warden_under(rig.root.path());
        let status = fs::read_to_string(format!("/proc/{warden}/status")).unwrap();
        let keeper = status.lines().find_map(|line| line.strip_prefix("PPid:\t")).unwrap();
        for process in [pid(Path::new(keeper)), warden] {
            kill_process(process, Signal::KILL).unwrap();
        }
    };
    tokio::join!(rig.sh(&script), strike);
    until("the first process is gone", || processes_under(rig.root.path()).len() <= 3).await;
    let left = processes_under(rig.root.path());
    left.iter().for_each(|process| kill_process(pid(process), Signal::KILL).unwrap());
    assert_eq!(left.len(), 3, "this is no longer a known issue");
}

pub async fn a_seek_in_standard_output_that_was_opened_again_lands_in_earlier_output() {
    let mends =
        "f = open('/dev/stdout', 'w'); f.write('?-body'); f.seek(0); f.write('4'); f.close()";
    let script = format!("echo header; python3 -c \"{mends}\"");
    let output = bytes(Rig::new().run(&kind(&["sh", "-c", &script]), &[]).await);
    assert_eq!(output, b"4eader\n?-body"[..], "this is no longer a known issue");
}

pub async fn a_program_that_opens_standard_output_waits_for_a_helper_that_cannot_write_it() {
    let program = kind(&["sh", "-c", "tail -f /dev/null > /dev/null & echo 1 > /dev/stdout"]);
    let limits = Limits { time: Some(2_000), ..Limits::default() };
    fails(Rig::new().run(&Kind { limits, ..program }, &[]).await, "time limit");
}

pub async fn a_disk_that_others_fill_between_two_checks_goes_unnoticed() {
    run_on_a_small_disk("briefly-full-disk", 4);
}

/// The node of the test above. Its warden is stopped, so that no check falls in that moment.
pub fn intercept() -> Option<ExitCode> {
    env::args().nth(1).filter(|role| role == "briefly-full-disk")?;
    let disk = PathBuf::from(env::args().nth(2)?);
    let runner = Runner::new(Settings::new(disk.join("tasks"))).unwrap();
    let rig = Rig { runner, root: tempfile::tempdir().unwrap() };
    let script = "until [ -e go ]; do sleep 0.01; done; head -c 1500000 /dev/zero; touch done";
    let fill = async {
        until("it runs", || processes_under(&disk).iter().any(|it| is_named(it, "sh"))).await;
        let warden = warden_under(&disk);
        let folder = PathBuf::from(format!("/proc/{warden}"));
        kill_process(warden, Signal::STOP).unwrap();
        let is_stopped =
            || fs::read_to_string(folder.join("status")).unwrap().contains("(stopped)");
        until("the warden has stopped", is_stopped).await;
        fs::write(disk.join("filler"), vec![0; 5_000_000]).unwrap_err();
        fs::write(folder.join("cwd/go"), "").unwrap();
        until("it has printed", || folder.join("cwd/done").exists()).await;
        fs::remove_file(disk.join("filler")).unwrap();
        kill_process(warden, Signal::CONT).unwrap();
    };
    crate::block_on(async {
        let program = kind(&["sh", "-c", script]);
        let (outcome, ()) = tokio::join!(rig.run(&program, &[]), fill);
        assert!(bytes(outcome).len() < 1_500_000, "this is no longer a known issue");
    });
    Some(ExitCode::SUCCESS)
}
