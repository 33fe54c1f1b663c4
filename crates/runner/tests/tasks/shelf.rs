//! A large input is laid out once, and no run can tell.

use std::future::pending;
use std::io::Cursor;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::{fs, io};

use corvid_protocol::io::Job;
use corvid_runner::Input;

use crate::job::job;
use crate::rig::{Rig, bytes, every_layout, sh, text, until};

const MAP_BYTES: u64 = 17 << 20;
const LOOK: &str =
    "find $@ -printf '%P %m %n %TY %AY\\n' > $0; find $@ -type f -exec cksum {} + >> $0";

struct Noted(Cursor<Vec<u8>>, Arc<AtomicBool>);

impl io::Read for Noted {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.1.store(true, SeqCst);
        self.0.read(buffer)
    }
}

struct Task(Job, Vec<u8>);

impl Task {
    fn of(map: Vec<u8>, is_folder: bool) -> Self {
        let mut job = job("task", &[("map", &map), ("frame", b"frame")]);
        job.inputs[0].1.blob.tree = is_folder;
        Self(job, map)
    }

    /// The output, and whether the map was asked of the store.
    async fn run(&self, rig: &Rig, script: &str) -> (String, bool) {
        let was_read = Arc::new(AtomicBool::new(false));
        let (bytes, noted) = (self.1.clone(), was_read.clone());
        let map = Input::reader(move || Ok(Noted(Cursor::new(bytes.clone()), noted.clone())));
        let inputs = vec![map, Input::Bytes(b"frame".into())];
        (text(rig.runner.run(&self.0, &sh(script), inputs, pending()).await), was_read.load(SeqCst))
    }
}

pub async fn a_kept_input_serves_later_runs_unless_it_was_changed_or_has_rotted() {
    let make = "mkdir -p $0/d $0/empty; truncate -s 17M $0/d/big; echo 1 > $0/small";
    let (file, folder) = (vec![7; MAP_BYTES as usize], bytes(Rig::new().sh(make).await));
    for (task, big) in [(Task::of(file, false), ""), (Task::of(folder, true), "/d/big")] {
        for rig in every_layout() {
            let (first, was_read) = task.run(&rig, LOOK).await;
            assert!(was_read);
            task.run(&rig, "rm $2; touch $1.index $0").await;
            assert_eq!(task.run(&rig, LOOK).await, (first.clone(), false));
            for change in ["printf x 1<>", "chmod 600", "truncate -s 5"] {
                task.run(&rig, &format!("{change} $1{big} && touch $0")).await;
                assert_eq!(task.run(&rig, LOOK).await, (first.clone(), true), "{change}");
            }
            let copy = fs::read_dir(rig.path("tasks/inputs")).unwrap().next().unwrap().unwrap();
            let copy =
                fs::File::options().write(true).open(copy.path().join(format!("input{big}")));
            copy.unwrap().write_all_at(b"rot", 1 << 20).unwrap();
            assert_eq!(task.run(&rig, LOOK).await, (first, true));
        }
    }
}

pub async fn kept_inputs_stay_within_their_room() {
    let rig = Rig::with(|_, settings| settings.checkpoints.bytes = 2 * MAP_BYTES);
    let tasks = [1, 2, 3].map(|byte| Task::of(vec![byte; MAP_BYTES as usize], false));
    for (at, is_new) in [(0, true), (1, true), (0, false), (2, true), (0, false), (1, true)] {
        let seen = tasks[at].run(&rig, "od -An -N1 -tu1 $1 | tr -d ' ' > $0").await;
        assert_eq!(seen, (format!("{}\n", at + 1), is_new));
    }
    let kept =
        || (rig.runner.kept_input_bytes(), fs::read_dir(rig.path("tasks/inputs")).unwrap().count());
    until("two are left", || kept() == (2 * MAP_BYTES, 2)).await;
    rig.runner.trim_kept_inputs(0);
    until("none is left", || kept() == (0, 0)).await;
}
