//! No run counts whose writes may have failed for lack of room, and no other is given up.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use corvid_core::fleet::{Kind, Limits};
use corvid_runner::{Error, Outcome};
use rustix::process::{Signal, kill_process};

use crate::descendants::warden_under;
use crate::rig::{Rig, bash, bytes, is_named, kind, play, processes_under, text, until};

/// Plays that role on a disk of so many MiB.
pub fn on_a_small_disk(role: &str, size: u32) {
    play(role, &format!("mount -t tmpfs -o size={size}m,nr_inodes=1m tmpfs $1"));
}

pub fn is_given_up(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Aborted(Error::Host(_)))
}

pub async fn a_run_on_a_full_disk_gives_no_result() {
    on_a_small_disk("full", 4);
    on_a_small_disk("nearly-full", 64);
}

pub async fn full(rig: &Rig) {
    let flood = "head -c 9000000 /dev/zero";
    let scratch = "head -c 2500000 /dev/zero > f";
    for outcome in [
        rig.run(&bash(&format!("{flood}; true")), &[]).await,
        rig.sh(&format!("{flood} > $0; true")).await,
        rig.run(&bash(&format!("{scratch}; cat f; rm f")), &[]).await,
        rig.sh(&format!("{scratch}; cat f > $0; rm f")).await,
    ] {
        assert!(is_given_up(&outcome), "{outcome:?}");
    }
    let outcome = rig.sh("mkdir $0; head -c 2500000 /dev/zero > $0/mesh").await;
    assert!(matches!(outcome, Outcome::Aborted(Error::NoRoom(2_500_000))), "{outcome:?}");
}

/// A large write that fails on ext4 can leave this much free.
pub async fn nearly_full(rig: &Rig) {
    let outcome = rig.sh("head -c 62M /dev/zero > f; rm f; echo cut > $0").await;
    assert!(is_given_up(&outcome), "{outcome:?}");
}

pub async fn a_short_output_is_whole_though_others_fill_the_disk_between_two_checks() {
    on_a_small_disk("briefly-full", 64);
}

pub async fn briefly_full(rig: &Rig, disk: &Path) {
    let outcome = while_others_fill(rig, disk, bash, "head -c 500000 /dev/zero").await;
    assert_eq!(bytes(outcome).len(), 500_000);
}

pub async fn a_run_that_has_printed_nothing_leaves_the_disk_to_others() {
    on_a_small_disk("left-free", 64);
}

pub async fn left_free(rig: &Rig, disk: &Path) {
    let (go, raw) = (disk.join("go"), disk.join("raw"));
    let program = bash(&format!("{}; echo done", awaiting(&go)));
    let put = async {
        warden_of_waiting_task(disk).await;
        let written = fs::write(&raw, vec![0; 58 << 20]);
        fs::remove_file(&raw).unwrap();
        fs::write(&go, "").unwrap();
        written
    };
    let (outcome, written) = tokio::join!(rig.run(&program, &[]), put);
    written.unwrap();
    assert_eq!(text(outcome), "done\n");
}

pub async fn an_output_that_fits_beside_its_scratch_file_is_kept() {
    on_a_small_disk("just-fits", 64);
}

/// A check that falls within a write counts its bytes twice, so there is room for that.
pub async fn just_fits(rig: &Rig) {
    let program = bash("fallocate -l 50M f; sleep 0.5; dd if=f bs=3M count=1");
    assert_eq!(bytes(rig.run(&program, &[]).await).len(), 3 << 20);
}

/// The disk is full for as long as the task runs `work`.
pub async fn while_others_fill(
    rig: &Rig,
    disk: &Path,
    shell: fn(&str) -> Kind,
    work: &str,
) -> Outcome {
    let fill = || {
        let mut filler = tempfile::tempfile_in(disk).unwrap();
        filler.write_all(&vec![0; 70_000_000]).unwrap_err();
        filler
    };
    between_two_checks(rig, disk, shell, work, fill).await
}

/// The warden is stopped, and what `hold` gives is kept, for as long as the task runs `work`.
pub async fn between_two_checks<T>(
    rig: &Rig,
    disk: &Path,
    shell: fn(&str) -> Kind,
    work: &str,
    hold: impl FnOnce() -> T,
) -> Outcome {
    let go = disk.join("go");
    let program = shell(&format!("{}; {work}; touch done", awaiting(&go)));
    let pause = async {
        let folder = warden_of_waiting_task(disk).await;
        let warden = warden_under(disk);
        kill_process(warden, Signal::STOP).unwrap();
        until("the warden has stopped", || status(&folder, "State").contains("stopped")).await;
        let held = hold();
        fs::write(&go, "").unwrap();
        until("it has printed", || folder.join("cwd/done").exists()).await;
        drop(held);
        kill_process(warden, Signal::CONT).unwrap();
    };
    let (outcome, ()) = tokio::join!(rig.run(&program, &[]), pause);
    fs::remove_file(go).unwrap();
    outcome
}

pub async fn many_files_do_not_put_off_the_check_of_room() {
    on_a_small_disk("full-of-files", 64);
}

/// The files make the warden space its walks by many seconds.
pub async fn full_of_files(rig: &Rig, disk: &Path) {
    let (go, filler, tiles) = (disk.join("go"), disk.join("filler"), disk.join("tiles"));
    fs::create_dir(&tiles).unwrap();
    (0..200_000).for_each(|name| drop(File::create(tiles.join(name.to_string())).unwrap()));
    let program = bash(&awaiting(&go));
    let fill = async {
        let warden = warden_of_waiting_task(disk).await;
        fs::rename(&tiles, fs::read_link(warden.join("cwd")).unwrap().join("tiles")).unwrap();
        patrols_pass(&warden, disk).await;
        fs::write(&filler, vec![0; 70_000_000]).unwrap_err();
        patrols_pass(&warden, disk).await;
        fs::remove_file(&filler).unwrap();
        fs::write(&go, "").unwrap();
    };
    let (outcome, ()) = tokio::join!(rig.run(&program, &[]), fill);
    assert!(is_given_up(&outcome), "{outcome:?}");
}

/// The task runs `first`, and `then` only once the warden has checked the disk.
pub async fn around_a_check(rig: &Rig, disk: &Path, first: &str, then: &str) -> Outcome {
    let go = disk.join("go");
    let script = format!("{first}; {}; {then}", awaiting(&go));
    let wait = async {
        patrols_pass(&warden_of_waiting_task(disk).await, disk).await;
        fs::write(&go, "").unwrap();
    };
    let program = bash(&script);
    tokio::join!(rig.run(&program, &[]), wait).0
}

/// Waits for two seconds in which the warden wakes twenty times, or until the task is gone.
async fn patrols_pass(warden: &Path, disk: &Path) {
    let wakings = || status(warden, "voluntary_ctxt_switches").parse::<u64>().unwrap();
    let (enough, since) = (wakings() + 20, Instant::now());
    let have_passed = || wakings() >= enough && since.elapsed() > Duration::from_secs(2);
    until("the patrols have passed", || have_passed() || !runs(disk, "bash")).await;
}

pub async fn writes_that_take_no_room_are_not_taken_for_a_full_disk() {
    // Unlike `/tmp`, this is never a tmpfs.
    let disk = tempfile::tempdir_in("/var/tmp").unwrap();
    assert_eq!(text(Rig::working_in(disk.path()).run(&traffic(), &[]).await), "sent\n");
}

/// Writes a petabyte to `/dev/null`, and may keep more than any disk holds.
pub fn traffic() -> Kind {
    let code = "import mmap, os
null, block = os.open('/dev/null', os.O_WRONLY), mmap.mmap(-1, 1 << 30)
for _ in range(1 << 20): os.write(null, block)
print('sent')";
    let limits = Limits { output_bytes: Some(1 << 60), ..Limits::default() };
    Kind { limits, ..kind(&["python3", "-c", code]) }
}

fn awaiting(path: &Path) -> String {
    format!("until [ -e {} ]; do sleep 0.01; done", path.display())
}

fn runs(disk: &Path, name: &str) -> bool {
    processes_under(disk).iter().any(|it| is_named(it, name))
}

/// Its folder in `/proc`.
async fn warden_of_waiting_task(disk: &Path) -> PathBuf {
    until("the task waits", || runs(disk, "sleep")).await;
    format!("/proc/{}", warden_under(disk)).into()
}

fn status(process: &Path, key: &str) -> String {
    let status = fs::read_to_string(process.join("status")).unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix(key)?.strip_prefix(":\t"));
    value.unwrap().to_owned()
}
