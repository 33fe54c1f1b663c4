//! Bugs that are open. Each test passes for as long as its bug shows.

use std::path::Path;
use std::time::Duration;

use rustix::process::{Signal, kill_process};

use crate::descendants::{pid, run_and_kill_warden_and_keeper};
use crate::disks::{on_a_small_disk, sender};
use crate::pauses::{pause, with_unfound_step};
use crate::refusals::{NO_NAMESPACES, OPENS_UNSEEN};
use crate::rig::{
    Rig, fails, is_given_up, is_named, kind, plain, play, processes_under, text, until,
};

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

pub async fn a_try_counts_if_it_ignores_that_its_only_held_call_was_interrupted() {
    let open = Rig::with(|_, settings| settings.sandbox = false);
    let output = text(open.run(&kind(&["python3", "-c", OPENS_UNSEEN]), &[]).await);
    assert_eq!(output, "False\n", "this is no longer a known issue");
}

pub async fn a_step_that_no_check_finds_is_paused_unseen() {
    let paused = with_unfound_step(async |_, step| pause(step, Duration::ZERO).await);
    assert_eq!(plain(paused.await), b"step\nlast\n", "this is no longer a known issue");
}

pub async fn without_the_sandbox_descendants_survive_warden_and_keeper_together() {
    let rig = Rig::with(|_, settings| settings.sandbox = false);
    run_and_kill_warden_and_keeper(&rig).await;
    // The first process dies with its parent, and the follower with its socket.
    let left = || processes_under(rig.root.path());
    until("only the brood is left", || left().len() <= 3).await;
    let sleepers = Vec::from_iter(left().into_iter().filter(|it| is_named(it, "sleep")));
    for sleeper in &sleepers {
        kill_process(pid(sleeper), Signal::KILL).unwrap();
    }
    assert_eq!(sleepers.len(), 3, "this is no longer a known issue");
}

pub async fn on_tmpfs_writes_that_take_no_room_are_taken_for_a_full_disk() {
    on_a_small_disk("traffic-on-disk", 64);
}

pub async fn traffic_on_disk(disk: &Path) {
    let outcome = Rig::on_disk(disk).run(&sender(), &[]).await;
    assert!(is_given_up(&outcome), "this is no longer a known issue: {outcome:?}");
}

pub async fn a_part_of_the_output_that_is_written_to_a_removed_folder_is_lost_unseen() {
    let script = "echo 1 > $0; mkdir inner; (cd inner; echo 2 >> $0); rm -r inner";
    assert_eq!(text(Rig::new().sh(script).await), "1\n", "this is no longer a known issue");
    let ignores_error = "echo 1 > $0; cd ../in; echo 2 >> $0; :";
    assert_eq!(text(Rig::new().sh(ignores_error).await), "1\n", "this is no longer a known issue");
}

pub async fn a_scratch_file_that_is_named_after_the_output_fails_the_run() {
    for script in [
        "draft=$(mktemp -d)/$(basename $0); seq 2 -1 1 > $draft; sort $draft > $0",
        "seq 2 > $0; mkdir logs; echo done > logs/$0",
        "out=$PWD/$0; mkdir -p build/$0; cd build/$0; echo code > a.o; seq 2 > $out",
        "out=$PWD/$0; cd $(mktemp -d); seq 2 -1 1 > $0; sort $0 > $out",
        "out=$PWD/$0; cd /tmp; seq 2 -1 1 > $0; sort $0 > $out",
    ] {
        fails(Rig::new().sh(script).await, "left output at");
    }
}

pub async fn a_run_fails_if_its_first_held_call_is_interrupted_in_every_try() {
    let open = Rig::with(|_, settings| settings.sandbox = false);
    let code = format!("{OPENS_UNSEEN}; assert is_open");
    let outcome = open.run(&kind(&["python3", "-c", &code]), &[]).await;
    assert!(
        matches!(outcome, corvid_runner::Outcome::Failed { .. }),
        "this is no longer a known issue"
    );
}

pub async fn without_namespaces_a_process_that_handles_a_timer_gets_no_semaphore() {
    play("semaphore-and-handler", NO_NAMESPACES);
}

pub async fn semaphore_and_handler(rig: &Rig) {
    let code = "import multiprocessing as m, signal as s
s.signal(s.SIGALRM, print); m.get_context('fork').Lock()";
    let outcome = rig.run(&kind(&["python3", "-c", code]), &[]).await;
    assert!(is_given_up(&outcome), "this is no longer a known issue: {outcome:?}");
}
