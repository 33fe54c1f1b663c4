//! Programs that size themselves by the machine.

use std::os::unix::fs::FileExt;

use corvid_protocol::fleet::{Kind, Limits};

use crate::job::job;
use crate::rig::{Rig, bash, every_layout, text};

async fn printed(rig: &Rig, program: &Kind, cores: u32) -> String {
    let mut job = job("task", &[]);
    job.share.cores = cores;
    text(rig.run_job(&job, program, &[]).await)
}

pub async fn threads_follow_the_cores_on_every_node() {
    let program = bash("nproc; echo $RAYON_NUM_THREADS $SOURCE_DATE_EPOCH");
    for rig in every_layout() {
        for cores in [1, 67] {
            assert_eq!(
                printed(&rig, &program, cores).await,
                format!("{cores}\n{cores} 946684800\n")
            );
        }
    }
}

pub async fn the_machine_seems_to_be_the_size_of_the_share() {
    let look = "getconf _NPROCESSORS_ONLN; grep -c ^processor /proc/cpuinfo; grep -c '^cpu[0-9]' /proc/stat
        awk '/^MemTotal|^MemAvailable/ { print $2 }' /proc/meminfo; ulimit -m";
    let rig = Rig::new();
    for (cores, kb) in [(1, 500_000), (2, 100_000), (1, 100_000)] {
        let limits = Limits { memory_bytes: Some(kb << 10), ..Limits::default() };
        let seen = printed(&rig, &Kind { limits, ..bash(look) }, cores).await;
        assert_eq!(seen, format!("{cores}\n").repeat(3) + &format!("{kb}\n").repeat(3));
    }
}

pub async fn a_task_may_run_on_as_many_processors_as_it_has_cores() {
    let count = bash("python3 -c 'import os; print(len(os.sched_getaffinity(0)))'");
    for rig in every_layout() {
        for cores in [1, 2, 1] {
            assert_eq!(printed(&rig, &count, cores).await, format!("{cores}\n"));
        }
    }
}

pub async fn tasks_of_one_machine_take_processors_of_their_own() {
    // The nodes may use two processors. The machine has no counts, so no task moves.
    let allowed = rustix::thread::sched_getaffinity(None).unwrap();
    let mut two = rustix::thread::CpuSet::new();
    let all = (0..rustix::thread::CpuSet::MAX_CPU).filter(|&it| allowed.is_set(it));
    all.rev().take(2).for_each(|it| two.set(it));
    rustix::thread::sched_setaffinity(None, &two).unwrap();
    let machine = tempfile::tempdir().unwrap();
    std::fs::create_dir(machine.path().join("dev")).unwrap();
    std::fs::write(machine.path().join("dev/full"), "").unwrap();
    let nodes = [(); 2]
        .map(|()| Rig::with(|_, it| (it.machine, it.sandbox) = (machine.path().into(), false)));
    for round in 0..20 {
        let meeting = machine.path().join(round.to_string());
        let program = bash(&format!(
            "grep Cpus_allowed_list /proc/self/status; echo >> {meeting:?}
            until [ $(wc -l < {meeting:?}) -ge 2 ]; do sleep 0.01; done"
        ));
        let seen = tokio::join!(printed(&nodes[0], &program, 1), printed(&nodes[1], &program, 1));
        assert_ne!(seen.0, seen.1);
    }
}

pub async fn a_task_leaves_a_busy_processor_for_an_idle_one() {
    // The warden goes by this machine's counts, in which only one other processor is ever idle.
    let allowed = rustix::thread::sched_getaffinity(None).unwrap();
    let rig = Rig::with(|root, settings| {
        std::fs::create_dir(root.join("proc")).unwrap();
        settings.machine = root.into();
    });
    let stat = std::fs::File::create(rig.path("proc/stat")).unwrap();
    for idle in (0..rustix::thread::CpuSet::MAX_CPU).filter(|&it| allowed.is_set(it)).take(2) {
        let waits =
            format!("until grep -q 'allowed_list:.{idle}$' /proc/self/status; do sleep 0.05; done");
        let limits = Limits { time: Some(60_000), ..Limits::default() };
        let program = Kind { limits, ..bash(&format!("{waits}; echo moved")) };
        let counts = async {
            for tick in 0.. {
                let line =
                    |it| format!("cpu{it} 0 0 0 {} 0\n", if it == idle { tick * 100 } else { 0 });
                stat.write_all_at(String::from_iter((0..1024).map(line)).as_bytes(), 0).unwrap();
                tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            }
        };
        tokio::select! {
            biased;
            () = counts => unreachable!(),
            seen = printed(&rig, &program, 1) => assert_eq!(seen, "moved\n"),
        }
    }
}

pub async fn a_kind_can_ask_for_more_threads() {
    let mut program =
        bash("nproc; getconf _NPROCESSORS_ONLN; echo $SOURCE_DATE_EPOCH $NODE_OPTIONS");
    let stated = [("OMP_NUM_THREADS", "2"), ("SOURCE_DATE_EPOCH", "5"), ("NODE_OPTIONS", "own")];
    program.environment.extend(stated.map(|(key, value)| (key.into(), value.into())));
    let rig = Rig::new();
    let usual = printed(&rig, &bash("echo -n $NODE_OPTIONS"), 1).await;
    assert!(usual.starts_with("--max-old-space-size="), "{usual}");
    assert_eq!(printed(&rig, &program, 1).await, format!("2\n2\n5 {usual} own\n"));
}

pub async fn a_buffer_that_is_sized_by_the_machine_fits_the_memory_limit() {
    let limits = Limits { memory_bytes: Some(100_000_000), ..Limits::default() };
    let sorts = Kind { limits, ..bash("seq 4000000 > a; sort a | wc -l") };
    for rig in every_layout() {
        assert_eq!(printed(&rig, &sorts, 1).await, "4000000\n");
    }
}
