//! Bugs that are open. Each test passes for as long as its bug shows.

use std::fs;
use std::path::Path;

use rustix::process::{Signal, kill_process};

use crate::descendants::{brood_is_up, lingering, pid, warden_under};
use crate::disks::{
    around_a_check, between_two_checks, is_given_up, on_a_small_disk, traffic, while_others_fill,
};
use crate::rig::{Rig, bash, bytes, kind, play, processes_under, sh, text, until};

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

pub async fn a_disk_that_others_fill_between_two_checks_cuts_a_file_of_the_program() {
    on_a_small_disk("own-file-is-cut", 4);
}

pub async fn own_file_is_cut(rig: &Rig, disk: &Path) {
    let outcome = while_others_fill(rig, disk, sh, "head -c 1500000 /dev/zero > $0").await;
    assert!(bytes(outcome).len() < 1_500_000, "this is no longer a known issue");
}

pub async fn a_disk_that_others_fill_between_two_checks_cuts_standard_output() {
    on_a_small_disk("stdout-is-cut", 64);
}

pub async fn stdout_is_cut(rig: &Rig, disk: &Path) {
    let outcome = while_others_fill(rig, disk, bash, "head -c 1500000 /dev/zero").await;
    assert!(bytes(outcome).len() < 1_500_000, "this is no longer a known issue");
}

pub async fn on_tmpfs_small_files_that_come_and_go_between_two_checks_cut_the_output() {
    on_a_small_disk("full-of-pages", 64);
}

pub async fn full_of_pages(rig: &Rig, disk: &Path) {
    let work = "seq 14000 | split -l 1 -a 5; head -c 20M /dev/zero; rm x*";
    let outcome = between_two_checks(rig, disk, bash, work, || ()).await;
    assert!(bytes(outcome).len() < 20 << 20, "this is no longer a known issue");
}

pub async fn a_file_system_that_is_out_of_inodes_cuts_the_output() {
    play("out-of-inodes", "mount -t tmpfs -o size=64m,nr_inodes=1k tmpfs $1");
}

pub async fn out_of_inodes(rig: &Rig, disk: &Path) {
    let files = |count| (0..count).map(|name: u32| disk.join(name.to_string()));
    let made = files(2000).take_while(|path| fs::write(path, "").is_ok()).count();
    files(100).for_each(|path| fs::remove_file(path).unwrap());
    let program = bash("for k in {1..200}; do echo $k > tile.$k; done; cat tile.*; rm tile.*");
    let lines = text(rig.run(&program, &[]).await).lines().count();
    // A kernel may take the limit and not keep to it.
    assert_eq!(lines < 200, made < 2000, "this is no longer a known issue");
}

pub async fn a_write_whose_room_was_taken_before_a_check_is_counted_twice() {
    on_a_small_disk("counted-twice", 64);
}

/// `fallocate` stands for the part of a write that comes before the check.
pub async fn counted_twice(rig: &Rig, disk: &Path) {
    let write = "dd if=/dev/zero of=f bs=40M count=1 conv=notrunc";
    let outcome = around_a_check(rig, disk, "fallocate -l 40M f", write).await;
    assert!(is_given_up(&outcome), "this is no longer a known issue");
}

pub async fn on_tmpfs_writes_that_take_no_room_are_taken_for_a_full_disk() {
    on_a_small_disk("traffic-counts", 64);
}

pub async fn traffic_counts(rig: &Rig) {
    let outcome = rig.run(&traffic(), &[]).await;
    assert!(is_given_up(&outcome), "this is no longer a known issue");
}

/// The program stops its warden, so that the signal is sure to come while the call waits.
pub async fn a_signal_interrupts_an_opening_of_a_program_that_opens_standard_output() {
    let code = "import ctypes, os, signal as s
out, c, warden = open('/dev/stdout', 'w'), ctypes.CDLL(None, use_errno=True), os.getppid()
s.signal(s.SIGALRM, lambda *_: 0); s.setitimer(0, 0.01, 0.01); os.kill(warden, s.SIGSTOP)
while '(stopped)' not in open(f'/proc/{warden}/status').read(): pass
opened = c.open(b'/dev/null', os.O_WRONLY); os.kill(warden, s.SIGCONT); s.setitimer(0, 0)
print(opened, ctypes.get_errno(), file=out)";
    let open = Rig::with(|_, settings| settings.sandbox = false);
    let output = text(open.run(&kind(&["python3", "-c", code]), &[]).await);
    assert_eq!(output, "-1 4\n", "this is no longer a known issue");
}
