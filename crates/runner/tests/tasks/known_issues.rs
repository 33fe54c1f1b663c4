//! Bugs that are open. Each test passes for as long as its bug shows.

use std::fs;
use std::path::Path;

use rustix::process::{Signal, kill_process};

use crate::descendants::{brood_is_up, lingering, pid, warden_under};
use crate::rig::{Rig, processes_under, until};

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
