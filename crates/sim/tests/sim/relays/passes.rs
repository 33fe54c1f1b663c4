//! What is made for the last passes to Earth, and what they carry.

use corvid_core::time::HOUR;
use corvid_formats::Scenario;
use corvid_sim::{Options, Simulation};

use crate::{Outcome, audited};

const FLEET: &str = "name = 'mars'\nmax_drift_ppm = 200\nkind.k.synthetic = true\nnode = [\
    { name = 'earth', role = 'archive', storage = '1 TB' },\
    { name = 'orbiter-{1..2}', role = 'relay', storage = '16 GB' },\
    { name = 'lander-{1..3}', role = 'lander', storage = '1 TB', slots = 1 },\
    { name = 'rover-1', role = 'rover', storage = '64 GB', slots = 1 }]";

/// A row of a trace, for so many minutes from that hour. Links with Earth are one-way.
fn row(hour: u64, minutes: u64, ends: &str) -> String {
    let rest = if ends.contains("earth") { "2000000,0,600" } else { "2000000,," };
    format!("{},{},{ends},{rest}\n", hour * 3600, hour * 3600 + minutes * 60)
}

/// The plan is submitted on lander-1. The forecast has the `lost` rows too.
fn mission(tasks: &str, blocks: &str, rows: &[String], lost: &[String]) -> Simulation {
    let contacts = format!("start,end,a,b,rate,rate_back,delay\n{}", rows.concat());
    let scenario = format!(
        "fleet = 'fleet.toml'\ncontacts = 'c.csv'\nforecast = 'f.csv'\nduration = '2d'\n\
         submit = [{{ at = '0s', node = 'lander-1', plan = 'plan.toml' }}]\n{blocks}"
    );
    let files = [
        ("scenario.toml", &*scenario),
        ("fleet.toml", FLEET),
        ("c.csv", &contacts),
        ("f.csv", &(contacts.clone() + &lost.concat())),
        ("plan.toml", &format!("name = 'survey'\ntasks = [{tasks}]")),
    ];
    Simulation::new(Scenario::from_files(&files).unwrap(), Options::default()).unwrap()
}

/// These rows, and steady links from lander-2 to lander-3 and the rover.
fn around_lander_2<const N: usize>(rows: [String; N]) -> Vec<String> {
    let steady = ["lander-2,lander-3", "lander-2,rover-1"].map(|ends| row(0, 48 * 60, ends));
    steady.into_iter().chain(rows).collect()
}

fn block(name: &str, count: u32, node: &str, keys: &str) -> String {
    format!(
        "{{ name = '{name}/{{i}}', each = {{ i = '1..{count}' }}, kind = 'k', nodes = ['{node}'], {keys} }},"
    )
}

fn cue(node: &str, size: &str, at: &str) -> String {
    format!(
        "produce = [{{ node = '{node}', name = 'cue', size = '{size}', from = '{at}', to = '{at}' }}]"
    )
}

const SLOW: &str = "runtime = '10m', output_size = '1 kB'";
const FOR_EARTH: &str = "deadline = '14h', deliver = ['earth']";

#[test]
fn a_result_is_made_for_a_pass_that_it_could_not_reach_from_home() -> Outcome {
    let tasks = block("bulk", 66, "lander-2", &format!("{SLOW}, deadline = '13h'"))
        + &block("news", 1, "lander-2", &format!("{SLOW}, {FOR_EARTH}, inputs = ['cue']"));
    let rows = around_lander_2([
        row(0, 60, "lander-1,lander-2"),
        row(6, 10, "lander-2,orbiter-1"),
        row(7, 10, "orbiter-1,earth"),
        row(9, 600, "lander-1,lander-2"),
    ]);
    let mut world = mission(&tasks, &cue("lander-2", "1 kB", "3h"), &rows, &[]);
    world.run_until(14 * HOUR)?;
    let report = audited(world);
    assert_eq!((report.on_time, report.deliveries.on_time), (67, 1));
    Ok(())
}

#[test]
fn work_that_cannot_reach_the_last_pass_is_still_done_in_time_for_home() -> Outcome {
    let tasks = block("bulk", 100, "lander-2", &format!("{SLOW}, deadline = '40h', priority = 2"))
        + &block("news", 60, "lander-2", &format!("{SLOW}, {FOR_EARTH}"));
    let rows = around_lander_2([
        row(0, 10, "lander-1,lander-2"),
        row(10, 10, "lander-1,orbiter-1"),
        row(11, 10, "orbiter-1,earth"),
        row(12, 1800, "lander-1,lander-2"),
    ]);
    let mut world = mission(&tasks, "", &rows, &[]);
    world.run_until(40 * HOUR)?;
    assert_eq!(audited(world).on_time, 160);
    Ok(())
}

#[test]
fn a_result_does_not_pass_up_a_relay_for_a_better_one() -> Outcome {
    let tasks =
        block("news", 1, "lander-2", &format!("{SLOW}, deadline = '1h', deliver = ['earth']"));
    let rows = around_lander_2([
        row(0, 48 * 60, "lander-1,lander-2"),
        row(2, 10, "lander-2,orbiter-1"),
        row(9, 10, "orbiter-1,earth"),
    ]);
    let lost = [row(3, 10, "lander-2,orbiter-2"), row(4, 10, "orbiter-2,earth")];
    let earlier = [row(0, 5, "lander-2,orbiter-2"), row(0, 120, "orbiter-2,earth")];
    let mut world = mission(&tasks, "", &[&rows[..], &earlier].concat(), &lost);
    world.run_until(10 * HOUR)?;
    let [earth] = world.ids(["earth"]);
    assert!(world.node(earth).unwrap().locate("news/1").is_some());
    audited(world);
    Ok(())
}

#[test]
fn a_pass_takes_new_results_before_those_that_another_relay_has_had() -> Outcome {
    let keys = format!("runtime = '10m', output_size = '6 MB', {FOR_EARTH}");
    let rows = around_lander_2([
        row(0, 48 * 60, "lander-1,lander-2"),
        row(4, 12, "lander-2,orbiter-1"),
        row(5, 30, "orbiter-1,earth"),
        row(9, 12, "lander-2,orbiter-2"),
        row(10, 30, "orbiter-2,earth"),
    ]);
    let mut world = mission(&block("news", 46, "lander-2", &keys), "", &rows, &[]);
    world.run_until(14 * HOUR)?;
    assert_eq!(audited(world).deliveries.on_time, 46);
    Ok(())
}

#[test]
fn a_shared_input_is_not_spread_to_a_relay_ahead_of_other_data() -> Outcome {
    let tasks = block(
        "bulk",
        200,
        "lander-1",
        &format!("{SLOW}, deadline = '40h', inputs = ['cue', 'atlas']"),
    );
    let data = "produce = [\
        { node = 'lander-1', name = 'atlas', size = '70 MB', from = '0s', to = '0s', priority = 1 },\
        { node = 'lander-1', name = 'cue', size = '1 kB', from = '0s', to = '0s' },\
        { node = 'lander-1', name = 'frame', size = '20 MB', from = '8h', to = '8h' }]";
    let rows = around_lander_2([
        row(0, 48 * 60, "lander-1,lander-2"),
        row(0, 1, "lander-1,orbiter-1"),
        row(1, 10, "orbiter-1,earth"),
        row(3, 1, "lander-1,orbiter-1"),
        row(6, 1, "lander-1,orbiter-1"),
        row(9, 2, "lander-1,orbiter-1"),
        row(10, 10, "orbiter-1,earth"),
    ]);
    let mut world = mission(&tasks, data, &rows, &[]);
    world.run_until(11 * HOUR)?;
    let [earth] = world.ids(["earth"]);
    assert!(world.node(earth).unwrap().locate("frame").is_some());
    audited(world);
    Ok(())
}
