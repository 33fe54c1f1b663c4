//! Bugs that are open. Each test passes for as long as its bug shows.

use std::path::Path;
use std::time::Duration;

use corvid_protocol::fleet::{Kind, Limits};
use corvid_runner::Outcome;

use crate::disks::{on_a_small_disk, sender};
use crate::pauses::{pause, with_killed_step, with_unfound_step};
use crate::refusals::{NO_NAMESPACES, refuse_listeners};
use crate::rig::{Rig, is_given_up, kind, plain, play, text};
use crate::tries::CONFINED_NODE;
use crate::watching::with_restored_limit;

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

pub async fn without_a_sentry_a_step_that_no_check_finds_is_paused_unseen() {
    play("paused-unseen", "true");
}

pub async fn paused_unseen() {
    let paused = with_unfound_step(async |_, step| pause(step, Duration::ZERO).await);
    assert_eq!(plain(paused.await), b"step\nlast\n", "this is no longer a known issue");
}

pub async fn without_a_sentry_two_runs_agree_in_which_the_same_step_is_killed() {
    play("killed-twice", "true");
}

pub async fn killed_twice() {
    for _ in ["the first run", "the one that confirms it"] {
        assert_eq!(plain(with_killed_step().await), b"last\n", "this is no longer a known issue");
    }
}

pub async fn on_tmpfs_writes_that_take_no_room_are_taken_for_a_full_disk() {
    on_a_small_disk("traffic-on-disk", 64);
}

pub async fn traffic_on_disk(disk: &Path) {
    let outcome = Rig::on_disk(disk).run(&sender(), &[]).await;
    assert!(is_given_up(&outcome), "this is no longer a known issue: {outcome:?}");
}

pub async fn without_namespaces_or_a_listener_a_program_finds_a_file_in_tmp_that_it_cannot_read() {
    play(
        "left-in-tmp",
        &format!("mount -t tmpfs none /dev/shm && seq 5 > /dev/shm/f && {NO_NAMESPACES}"),
    );
}

pub async fn left_in_tmp(rig: &Rig) {
    refuse_listeners();
    let script = "f=/dev/shm/f n=0; [ -e $f ] || echo 1 > $f; read n < $f; echo $n";
    let outcome = rig.run(&kind(&["sh", "-c", script]), &[]).await;
    assert_eq!(text(outcome), "0\n", "this is no longer a known issue");
}

pub async fn a_limit_that_is_lowered_and_restored_between_two_checks_goes_unseen() {
    let outcome = with_restored_limit(false).await;
    assert_eq!(plain(outcome), b"step\n", "this is no longer a known issue");
}

pub async fn a_program_that_joins_and_lists_gets_a_path_with_dots() {
    let stem = text(Rig::new().sh("ls; echo ${0%%.*} > $PWD/$0").await);
    assert_eq!(stem, "/\n", "this is no longer a known issue");
}

pub async fn without_namespaces_the_real_path_of_the_working_folder_differs_between_nodes() {
    let real_path = async || text(Rig::with(|_, it| it.sandbox = false).sh("pwd -P > $0").await);
    assert_ne!(real_path().await, real_path().await, "this is no longer a known issue");
}

pub async fn on_a_forgetful_disk_a_program_that_takes_the_name_proc_and_joins_misses_its_file() {
    let memory = tempfile::TempDir::new_in("/dev/shm").unwrap();
    let program = kind(&["sh", "-c", "mkdir proc || exit; cat ./$0; :", "{inputs}"]);
    let outcome = Rig::on_disk(memory.path()).run(&program, &[("a", b"1")]).await;
    assert_eq!(text(outcome), "", "this is no longer a known issue");
}

pub async fn in_memory_a_short_lived_folder_named_proc_hides_a_join() {
    let program = kind(&["sh", "-c", "mkdir proc; cat ./$0; rmdir proc", "{inputs}"]);
    let rig = Rig::new();
    // A check can fall into its life.
    for _ in 0..20 {
        if text(rig.run(&program, &[("a", b"1")]).await).is_empty() {
            return;
        }
    }
    panic!("this is no longer a known issue");
}

pub async fn java_and_node_outgrow_a_workers_own_bound_if_they_print_its_error() {
    let code =
        "new worker_threads.Worker('const held = []; for (;;) held.push(new Array(1e5).fill(0.5))',
        { eval: true, resourceLimits: { maxOldGenerationSizeMb: 16 } }).on('error', console.error)";
    let limits = Limits { memory_bytes: Some(400_000_000), ..Limits::default() };
    let outcome = Rig::new().run(&Kind { limits, ..kind(&["node", "-e", code]) }, &[]).await;
    assert!(matches!(outcome, Outcome::Failed(_)), "this is no longer a known issue: {outcome:?}");
}

pub async fn java_and_node_hide_that_they_were_denied_the_hook() {
    let program = kind(&["sh", "-c", &format!("{CONFINED_NODE} 2> /dev/null; :")]);
    assert_eq!(text(Rig::new().run(&program, &[]).await), "", "this is no longer a known issue");
}

pub async fn without_namespaces_a_task_whose_signals_end_its_first_try_is_not_guarded() {
    play("unguarded-after-signal", NO_NAMESPACES);
}

pub async fn unguarded_after_signal(rig: &Rig) {
    std::fs::write(rig.path("other"), "").unwrap();
    let script = format!(
        "use Time::HiRes 'ualarm'; $SIG{{ALRM}} = sub {{}}; ualarm 100, 100;
        chmod 0700, '.' or die for 1 .. 100000; ualarm 0; print chmod 0600, '{}'",
        rig.path("other").display()
    );
    let outcome = rig.run(&kind(&["perl", "-e", &script]), &[]).await;
    assert_eq!(text(outcome), "1", "this is no longer a known issue");
}

pub async fn without_namespaces_or_a_listener_a_task_changes_the_mode_of_another_file() {
    play("unguarded", NO_NAMESPACES);
}

pub async fn unguarded(rig: &Rig) {
    refuse_listeners();
    std::fs::write(rig.path("other"), "").unwrap();
    let script = format!("chmod 600 {}; echo $?", rig.path("other").display());
    let program = Kind { checks_writes: true, ..kind(&["sh", "-c", &script]) };
    assert_eq!(text(rig.run(&program, &[]).await), "0\n", "this is no longer a known issue");
}
