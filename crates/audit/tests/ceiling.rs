//! Checks the ceiling on a case worked out on paper, and its paths against plain flooding.

use corvid_audit::ceiling::{Ceiling, Obstacle, Outlook};
use corvid_core::fleet::Forecast;
use corvid_core::ids::NodeId;
use corvid_formats::{Scenario, Source, parse_fleet, parse_plan, parse_trace};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed};

const FLEET: &str = r#"
name = "test"
max_drift_ppm = 0
node = [{ name = "n{0..4}", role = "rover", storage = "1 GB", slots = 1 }]
kind.work.synthetic = true"#;

const PLAN: &str = r#"
name = "test"
[[tasks]]
name = "one/{n}"
each = { n = "1..4" }
kind = "work"
inputs = ["raw/{n}"]
runtime = "500s"
output_size = "1 B"
deadline = "900s"
near = "n{n}"
[[tasks]]
name = "both"
kind = "work"
inputs = ["one/{1..2}"]
runtime = "500s"
output_size = "1 B"
deadline = "900s""#;

const SCENARIO: &str = r#"
fleet = "fleet"
contacts = "contacts"
duration = "1h"
produce = [{ node = "n{n}", name = "raw/{n}", each = { n = "1..4" }, size = "1 B", from = "60s", to = "60s" }]
submit = [{ at = "0s", node = "n0", plan = "plan" }]
"#;

/// n1 meets n0 in time, and carries n2's data; n3 comes late; n4 never.
const CONTACTS: &str = "120,130,n1,n2,1\n600,610,n0,n1,1\n1800,1810,n0,n3,1\n";

fn scenario(rows: &str, more: &str) -> Scenario {
    let (scenario, contacts) = (format!("{SCENARIO}{more}"), format!("start,end,a,b,rate\n{rows}"));
    Scenario::from_files(&[
        ("scenario", &*scenario),
        ("fleet", FLEET),
        ("plan", PLAN),
        ("contacts", &contacts),
    ])
    .unwrap()
}

#[test]
fn tasks_count_when_their_data_can_be_carried_home() {
    let ceiling = Ceiling::of(&scenario(CONTACTS, ""));
    assert_eq!((ceiling.on_time, ceiling.accepted, ceiling.least_wait_s.p50), (3, 4, 540));
    let earliest = [0, 1, 2, 3, 4].map(|task| ceiling.earliest(0, task).map(|at| at / 1_000));
    assert_eq!(earliest, [Some(600), Some(600), Some(1_800), None, Some(600)]);
    assert!(ceiling.allows(0, 4) && !ceiling.allows(0, 2));
}

#[test]
fn a_node_that_is_down_neither_produces_nor_carries() {
    let crash =
        |at| format!(r#"fault = [{{ at = "{at}s", node = "n1", kind = "crash", for = "60s" }}]"#);
    let allowed =
        |at| [0, 1].map(|task| Ceiling::of(&scenario(CONTACTS, &crash(at))).allows(0, task));
    assert_eq!(allowed(30), [false, true]);
    assert_eq!(allowed(120), [true, false]);
}

#[test]
fn the_outlook_names_each_obstacle() {
    let Scenario { fleet, contacts, submissions, .. } = scenario(CONTACTS, "");
    let outlook =
        Outlook::of(&submissions[0].plan, &fleet, Some((&Forecast { contacts }, NodeId(0), 0)));
    let doomed: Vec<_> =
        outlook.doomed.iter().map(|d| (d.first_task, d.obstacle, d.earliest)).collect();
    assert_eq!(
        doomed,
        [
            (2, Obstacle::LatePath, Some(1_800_000)),
            (3, Obstacle::NoPath, None),
            (4, Obstacle::Runtime, Some(1_000_000))
        ]
    );
}

proptest! {
    #![proptest_config(Config { cases: 300, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() })]

    #[test]
    fn arrivals_match_flooding(rows in vec((0..900u64, 1..200u64, 0..5usize, 1..5usize), 0..12), from in 0..5u16, at in 0..600u64) {
        let rows: Vec<_> = rows.iter().map(|&(start, length, a, gap)| (start, start + length, a, (a + gap) % 5)).collect();
        let text: String = rows.iter().map(|(start, end, a, b)| format!("{start},{end},n{a},n{b},1\n")).collect();
        let mut has = [false; 5];
        has[usize::from(from)] = true;
        let flooded = (at / 30..40).find(|step| {
            for &(start, end, a, b) in rows.iter().cycle().take(5 * rows.len()) {
                if (start / 30..=end / 30).contains(step) && (has[a] || has[b]) {
                    (has[a], has[b]) = (true, true);
                }
            }
            has[0]
        });
        let arrival = Ceiling::of(&scenario(&text, "")).arrival(NodeId(from), at * 1_000, NodeId(0));
        prop_assert_eq!(arrival, flooded.map(|step| at.max(step * 30) * 1_000));
    }
}

/// How many tasks are late for each obstacle, on two nodes of two slots with 8 kbit/s between them.
fn shortfalls(blocks: &[(u32, &str, &str, &str)]) -> Vec<(Obstacle, u32)> {
    shortfalls_with("", blocks)
}

fn shortfalls_with(needs: &str, blocks: &[(u32, &str, &str, &str)]) -> Vec<(Obstacle, u32)> {
    let (of_kind, needs) = if needs.starts_with("kind.") { (needs, "") } else { ("", needs) };
    let fleet = "name = 'f'\nmax_drift_ppm = 1\nkind.k.synthetic = true
        node = [{ name = 'n{0..1}', role = 'rover', storage = '1 GB', slots = 2, memory = '4 GB', \
        devices.gpu.paths = ['/dev/gpu'] }]\n";
    let fleet = parse_fleet(&Source::new("fleet.toml", &format!("{fleet}{of_kind}"))).unwrap();
    let block = |(k, (count, runtime, size, deadline)): (usize, &(u32, &str, &str, &str))| {
        format!(
            "[[tasks]]\nname = '{k}/{{1..{count}}}'\nkind = 'k'\nruntime = '{runtime}'\n\
             output_size = '{size}'\ndeadline = '{deadline}'\n{needs}\n"
        )
    };
    let text: String = blocks.iter().enumerate().map(block).collect();
    let plan = parse_plan(&Source::new("p.toml", &format!("name = 'p'\n{text}")), &fleet).unwrap();
    let trace = Source::new("t.csv", "start,end,a,b,rate\n0,9000,n0,n1,8000");
    let contacts = parse_trace(&trace, &fleet, &Default::default()).unwrap().contacts;
    let outlook = Outlook::of(&plan, &fleet, Some((&Forecast { contacts }, NodeId(0), 0)));
    outlook.doomed.iter().map(|doomed| (doomed.obstacle, doomed.count)).collect()
}

#[test]
fn the_outlook_counts_the_tasks_that_slots_or_links_cannot_carry() {
    assert_eq!(shortfalls(&[(40, "10s", "1 B", "100s")]), []);
    assert_eq!(shortfalls(&[(100, "10s", "1 B", "100s")]), [(Obstacle::Slots, 60)]);
    // Each slot has time for one and a half.
    assert_eq!(shortfalls(&[(6, "60s", "1 B", "90s")]), [(Obstacle::Slots, 2)]);
    // Giving up two long tasks makes room for ten short ones that are due later.
    let mixed = [(8, "50s", "1 B", "100s"), (50, "10s", "1 B", "200s")];
    assert_eq!(shortfalls(&mixed), [(Obstacle::Slots, 2)]);
    for needs in ["cores = 2", "memory = '3 GB'", "nodes = ['n1']", "kind.k.device = 'gpu'"] {
        let late = shortfalls_with(needs, &[(40, "10s", "1 B", "100s")]);
        assert_eq!(late, [(Obstacle::Slots, 20)], "{needs}");
    }
    let rivals = [(15, "10s", "1 B", "100s"); 2];
    assert_eq!(shortfalls_with("nodes = ['n1']", &rivals), [(Obstacle::Slots, 10)]);
    // The home runs 20 itself, and its link carries 5 outputs.
    assert_eq!(shortfalls(&[(40, "10s", "20 kB", "100s")]), [(Obstacle::Links, 15)]);
}
