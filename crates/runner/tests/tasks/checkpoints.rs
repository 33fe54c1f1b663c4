//! Runs that go on after a shutdown.

use std::fs;

use corvid_core::fleet::Kind;
use corvid_runner::{Doubt, Input, Outcome, Runner, Settings, checkpoint_bytes};

use crate::job::job;
use crate::rig::{Rig, doubt, fails, kind, text, until};

/// A fresh run declares one checkpoint, half writes the next, and then does `next`.
fn program(next: &str) -> Kind {
    let script = format!(
        "if [ -d $1/complete-1 ]; then cat $1/*/state > $0; exit; fi
        mkdir $1/a $1/b; echo whole > $1/a/state; echo torn > $1/b/state; mv $1/a $1/complete-1
        {next}; echo fresh > $0"
    );
    kind(&["sh", "-ec", &script, "{output}", "{checkpoint}"])
}

/// Its first run waits to be shut down, and later ones do not.
fn long(rig: &Rig) -> Kind {
    fs::create_dir_all(rig.path("signs")).unwrap();
    let wait = format!("[ -e {} ] || sleep 600", rig.path("signs/again").display());
    Kind { readable: vec![rig.path("signs")], ..program(&wait) }
}

const FRAME: [(&str, &[u8]); 1] = [("raw/frame", b"one")];

async fn shut_down_midway(rig: &mut Rig, kind: &Kind, name: &str) {
    let (dir, inputs) = (rig.path("tasks"), vec![Input::Bytes(FRAME[0].1.into())]);
    let names = || {
        Vec::from_iter(
            fs::read_dir(dir.join("checkpoints"))
                .into_iter()
                .flatten()
                .flatten()
                .map(|it| it.path()),
        )
    };
    let before = names();
    let kept = until("it is kept", || names().iter().any(|it| !before.contains(it)));
    _ = fs::remove_file(rig.path("signs/again"));
    let outcome = rig.runner.run(&job(name, &FRAME), kind, inputs, kept).await;
    assert!(matches!(outcome, Outcome::Stopped), "{outcome:?}");
    fs::write(rig.path("signs/again"), "").unwrap();
    rig.runner = Runner::new(Settings::new(dir)).unwrap();
}

pub async fn only_what_was_declared_is_resumed_and_only_once() {
    let mut rig = Rig::new();
    let kind = long(&rig);
    shut_down_midway(&mut rig, &kind, "task").await;
    let outcome = rig.run(&kind, &FRAME).await;
    assert_eq!(doubt(&outcome), rig.runner.doubt().unwrap());
    assert_eq!(text(outcome), "whole\n");
    assert_eq!(checkpoint_bytes(&rig.path("tasks")), 0);
    assert_eq!(text(rig.run(&kind, &FRAME).await), "fresh\n");
}

pub async fn another_version_or_input_begins_afresh() {
    let mut rig = Rig::new();
    let kind = long(&rig);
    shut_down_midway(&mut rig, &kind, "task").await;
    let next = Kind { version: "2".into(), ..kind.clone() };
    assert_eq!(text(rig.run(&next, &FRAME).await), "fresh\n");
    assert_eq!(text(rig.run(&kind, &[("raw/frame", b"two")]).await), "fresh\n");
    assert_eq!(text(rig.run(&kind, &FRAME).await), "whole\n");
}

pub async fn a_damaged_one_is_not_resumed() {
    let rot = |bytes: &mut Vec<u8>| {
        let at = bytes.windows(5).position(|it| it == b"whole").unwrap();
        bytes[at] ^= 1;
    };
    for damage in [rot, |bytes: &mut Vec<u8>| bytes.truncate(bytes.len() - 1024), Vec::clear] {
        let mut rig = Rig::new();
        let kind = long(&rig);
        shut_down_midway(&mut rig, &kind, "task").await;
        let file = fs::read_dir(rig.path("tasks/checkpoints")).unwrap().next().unwrap().unwrap();
        let mut bytes = fs::read(file.path()).unwrap();
        damage(&mut bytes);
        fs::write(file.path(), bytes).unwrap();
        assert_eq!(text(rig.run(&kind, &FRAME).await), "fresh\n");
    }
}

pub async fn a_run_is_unsure_if_one_that_it_goes_on_from_was() {
    let mut rig = Rig::with(|_, settings| settings.file_bytes = 0);
    let kind = long(&rig);
    shut_down_midway(&mut rig, &kind, "task").await;
    let outcome = rig.run(&kind, &FRAME).await;
    assert_eq!(doubt(&outcome), rig.runner.doubt().unwrap().or(Some(Doubt::OnDisk)));
    assert_eq!(text(outcome), "whole\n");
}

pub async fn the_oldest_makes_way() {
    let mut rig = Rig::new();
    let kind = long(&rig);
    shut_down_midway(&mut rig, &kind, "old").await;
    let (mut settings, one) =
        (Settings::new(rig.path("tasks")), checkpoint_bytes(&rig.path("tasks")));
    settings.checkpoints.bytes = one + 1;
    rig.runner = Runner::new(settings).unwrap();
    shut_down_midway(&mut rig, &kind, "task").await;
    assert_eq!(checkpoint_bytes(&rig.path("tasks")), one);
    assert_eq!(text(rig.run(&kind, &FRAME).await), "whole\n");
}

pub async fn one_that_can_never_be_kept_fails_the_task() {
    let rig = Rig::with(|_, settings| settings.checkpoints.bytes = 10_000);
    for (next, cause) in [
        ("head -c 20000 /dev/zero > $1/b/state; mv $1/b $1/complete-2", "checkpoint limit"),
        ("ln -s /etc/passwd $1/b/link; mv $1/b $1/complete-2", "is a link"),
        ("ln -s /etc $1/complete-2", "must be a folder"),
        ("mv $1/b $1/complete-02", "leading zeros"),
    ] {
        fails(rig.run(&program(&format!("{next}; sleep 600")), &[]).await, cause);
        assert_eq!(checkpoint_bytes(&rig.path("tasks")), 0);
    }
}
