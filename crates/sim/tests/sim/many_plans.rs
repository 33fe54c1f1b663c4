//! A plan costs no more for the plans that came before it.

use std::error::Error;

use corvid_core::time::{MINUTE, SECOND};
use corvid_sim::{Options, Script};

use crate::{FAST, Outcome, audited};

const PLANS: u64 = 3_000;
/// This many plans are timed, early and at the end.
const TIMED: u64 = 300;

/// This thread's processor time, which other tests do not add to.
fn busy_ns() -> Result<u64, Box<dyn Error>> {
    let counts = std::fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(counts.split(' ').next().unwrap_or_default().parse()?)
}

/// A busy host only ever adds to a time, so each counts with its least in several runs.
fn later_plans_cost_about_the_same(input: impl Fn(u64) -> String) -> Outcome {
    let runs = (0..5).map(|_| early_and_late_ns(&input)).collect::<Result<Vec<_>, _>>()?;
    let [early, late] = [0, 1].map(|span| runs.iter().map(|run| run[span]).min().unwrap());
    assert!(late < 3 * early, "the late plans took {late} ns, and the early ones {early}");
    Ok(())
}

/// Submits a plan a second, each of two tasks that read what `input` names.
fn early_and_late_ns(input: impl Fn(u64) -> String) -> Result<[u64; 2], Box<dyn Error>> {
    let mut script = Script::new().rovers(1, "64 GB").landers(1);
    for k in 0..PLANS {
        let tasks = format!(
            "name = 'p{k}'\n[[tasks]]\nname = 'out/{k}/{{1..2}}'\nkind = 'work'\ninputs = ['{}']\n\
             runtime = '1ms'\noutput_size = '100 B'\ndeadline = '1d'",
            input(k)
        );
        let submit = format!("[[submit]]\nat = '{}s'\nnode = 'lander-1'\nplan = '{k}.toml'", k + 1);
        script = script.file(&format!("{k}.toml"), &tasks).with(&submit);
    }
    let mut world = script.start_exactly(Options::default());
    let [rover, lander] = world.ids(["rover-1", "lander-1"]);
    world.connect(rover, lander, FAST);
    world.put_now(rover, "raw/first", 10)?;
    let mut cost_from = |first| -> Result<u64, Box<dyn Error>> {
        world.run_until(first * SECOND)?;
        let before = busy_ns()?;
        world.run_for(TIMED * SECOND)?;
        let cost = busy_ns()? - before;
        // The timed steps go without a recount, and a counter that slips in them stays wrong.
        for node in [rover, lander] {
            world.node(node).ok_or("it is down")?.check_invariants()?;
        }
        Ok(cost)
    };
    let costs = [cost_from(TIMED / 3)?, cost_from(PLANS - TIMED)?];
    world.put_now(rover, "raw/last", 10)?;
    world.run_for(20 * MINUTE)?;
    assert_eq!(audited(world).accepted, 2 * PLANS);
    Ok(costs)
}

#[test]
fn when_each_builds_on_the_last() -> Outcome {
    later_plans_cost_about_the_same(|k| {
        k.checked_sub(1).map_or("raw/first".into(), |last| format!("out/{last}/1"))
    })
}

#[test]
fn when_all_wait_for_their_input() -> Outcome {
    later_plans_cost_about_the_same(|_| "raw/last".into())
}
