//! Seals add little to what a plan or a question costs, however long or many they are.

use corvid_core::ids::TaskId;
use corvid_core::io::{Command, Sealing};
use corvid_core::plan::{BlockDef, PlanDef};
use corvid_core::time::SECOND;

use crate::bench::Bench;
use crate::{block, plan};

/// A busy host only ever adds to a time, so each case counts with the least of several, and they
/// take turns.
pub fn least_times(cases: [u32; 2], time: impl Fn(u32) -> u64) -> [u64; 2] {
    let rounds = [(); 5].map(|()| cases.map(&time));
    [0, 1].map(|case| rounds.iter().map(|round| round[case]).min().unwrap())
}

/// For showing that two costs are alike: all that are slight count as equal.
pub fn time_of(work: impl FnOnce()) -> u64 {
    exact_time_of(work).max(20_000_000)
}

/// In nanoseconds of this thread's processor time.
pub fn exact_time_of(work: impl FnOnce()) -> u64 {
    let busy = || {
        // Otherwise the count moves only with the scheduler's ticks.
        std::thread::sleep(std::time::Duration::from_millis(1));
        let counts = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
        counts.split(' ').next().unwrap().parse::<u64>().unwrap()
    };
    let before = busy();
    work();
    busy() - before
}

fn seal(bench: &mut Bench, node: usize, prefix: &str) {
    let sealing = Sealing { prefix: prefix.into(), empty: true, partial: true };
    bench.command(node, Command::Seal(sealing)).unwrap();
}

fn put_frames(bench: &mut Bench, count: u64) {
    for frame in 1..=count {
        bench.put(0, &format!("raw/{frame}"), "frame");
    }
}

#[test]
fn a_plan_of_rows_costs_the_same_after_many_seals() {
    let row = |k: u32| BlockDef {
        inputs: vec![format!("raw/rover-{}/sol-99/{k}", k % 60)],
        ..block(&format!("raw/rover-{}/mesh-{k}", k % 60), 1, &[], false)
    };
    let rows: PlanDef = plan(0..4, (0..20_000).map(row).collect());
    let [one, many] = least_times([1, 3_600], |seals| {
        let mut bench = Bench::new();
        for k in 0..seals {
            seal(&mut bench, 0, &format!("raw/rover-{}/sol-{}/", k % 60, k / 60));
        }
        time_of(|| _ = bench.submit(0, &rows))
    });
    assert!(many < 4 * one, "{many} ns against {one}");
}

#[test]
fn a_long_list_is_not_unpacked_for_each_name() {
    let [short, long] = least_times([1, 3_000], |listed| {
        let mut bench = Bench::new();
        put_frames(&mut bench, listed.into());
        seal(&mut bench, 0, "raw/");
        let view = bench.hosts[0].node.inspect(0);
        time_of(|| assert!((5_000..10_000).all(|k| view.is_void(&format!("raw/{k}")))))
    });
    assert!(long < 4 * short, "{long} ns against {short}");
}

#[test]
fn tasks_that_a_late_name_revives_cost_about_what_others_do() {
    const TASKS: u64 = 1_500;
    let cost = |is_sealed| {
        let mut bench = Bench::new();
        put_frames(&mut bench, TASKS);
        bench.put(5, "raw/calibration", "gain");
        let mesh = block("mesh", TASKS, &["raw/{i}", "raw/calibration"], false);
        let plan = bench.submit(0, &plan(0..4, vec![mesh]));
        if is_sealed {
            seal(&mut bench, 0, "raw/");
            assert!(
                bench.hosts[0].node.ledger().task(TaskId { plan, index: 0 }).unwrap().skipped()
            );
        }
        time_of(|| {
            bench.link_all();
            bench.wait(SECOND);
            assert!(bench.run_until(|bench| bench.finals.len() as u64 == TASKS));
        })
    };
    // The usual ratio is near 3, so a busy host can take a single one past the limit.
    let mut ratios = [(); 31].map(|()| cost(true) as f64 / cost(false) as f64);
    ratios.sort_by(f64::total_cmp);
    assert!(ratios[ratios.len() / 2] < 4.0, "{ratios:?}");
}
