//! Plans from Earth, by way of a relay and one-way passes of 20 light-minutes.

use corvid_core::ids::NodeId;
use corvid_core::io::{Command, Order};
use corvid_core::time::{HOUR, MINUTE};
use corvid_formats::Scenario;
use corvid_sim::{Options, Simulation};

use crate::{MB, Outcome, audited};

const FLEET: &str = "name = 'mars'\nmax_drift_ppm = 200\nkind.k.synthetic = true\nnode = [\
    { name = 'earth', role = 'archive', storage = '1 TB' },\
    { name = 'orbiter', role = 'relay', storage = '1 GB' },\
    { name = 'lander-{1..2}', role = 'lander', storage = '1 TB', slots = 2 },\
    { name = 'rover-{1..3}', role = 'rover', storage = '64 GB', slots = 2 }]";
const EARTH: NodeId = NodeId(0);
const ORBITER: NodeId = NodeId(1);
const LANDERS: [NodeId; 2] = [NodeId(2), NodeId(3)];

/// The meshes are ten times what the relay carries by the deadline.
const TASKS: &str = "tasks = [\
    { name = 'mesh/{i}', each = { i = '1..100' }, kind = 'k', inputs = ['raw/rover-1/{i}'], \
      runtime = '1m', output_size = '40 MB', deadline = '16h' },\
    { name = 'map/{i}', each = { i = '1..100' }, kind = 'k', inputs = ['mesh/{i}'], runtime = '10s', \
      output_size = '50 kB', deadline = '16h', priority = 8, deliver = ['earth'] }]";

/// Every four hours Earth sends, the orbiter meets both landers, and Earth gets up to 90 MB.
/// In the hours of `dark`, Earth has no passes.
fn mission(tasks: &str, blocks: &str, dark: std::ops::Range<u64>) -> Simulation {
    let mut contacts = String::from("start,end,a,b,rate,rate_back,delay\n");
    let surface = ["lander-1", "lander-2", "rover-1", "rover-2", "rover-3"];
    for hour in 0..480 {
        let mut row = |minutes: [u64; 2], rest: &str| {
            let [start, end] = minutes.map(|minute| hour * 3_600 + minute * 60);
            contacts += &format!("{start},{end},{rest}\n");
        };
        for (k, a) in surface.iter().enumerate() {
            for b in &surface[..k] {
                row([0, 20], &format!("{a},{b},40000000,,"));
            }
        }
        if hour % 4 == 0 {
            row([60, 70], "lander-1,orbiter,2000000,250000,");
            row([75, 85], "lander-2,orbiter,2000000,250000,");
            if !dark.contains(&hour) {
                row([10, 20], "earth,orbiter,64000,0,1200");
                row([120, 132], "orbiter,earth,1000000,0,1200");
            }
        }
    }
    let scenario = format!(
        "fleet = 'fleet.toml'\ncontacts = 'c.csv'\nforecast = 'c.csv'\nduration = '20d'\n\
         submit = [{{ at = '0s', node = 'earth', plan = 'plan.toml' }}]\n\
         produce = [{{ node = 'rover-1', name = 'raw/rover-1/{{1..500}}', size = '20 MB', from = '0s', to = '2h' }}]\n{blocks}"
    );
    let plan = format!("name = 'survey'\nhome = 'lander-1'\n{tasks}");
    let files = [
        ("scenario.toml", &*scenario),
        ("fleet.toml", FLEET),
        ("c.csv", &contacts),
        ("plan.toml", &plan),
    ];
    Simulation::new(Scenario::from_files(&files).unwrap(), Options::default()).unwrap()
}

fn has(world: &Simulation, node: NodeId, name: &str) -> bool {
    world.node(node).unwrap().locate(name).is_some()
}

fn homes(world: &Simulation) -> Vec<NodeId> {
    world.node(EARTH).unwrap().homes_of(world.plan_id(0).unwrap())
}

#[test]
fn results_stay_at_the_named_home_and_earth_gets_the_urgent_ones_and_all_news() -> Outcome {
    let mut world = mission(TASKS, "", 0..0);
    world.run_until(16 * HOUR)?;
    let again = world.scenario().submissions[0].plan.def().clone();
    world.command(EARTH, Command::Submit(again))?;
    assert_eq!(homes(&world), LANDERS[..1]);
    let (earth, plan) = (world.node(EARTH).unwrap(), world.plan_id(0).unwrap());
    assert!(earth.ledger().all_tasks(plan, 0..200, |cell| cell.closed));
    assert_eq!(earth.inspect(world.now()).plan_state(plan).unwrap().submitters, [EARTH]);
    assert!(!earth.ledger().voters(plan).contains(&ORBITER));
    let report = audited(world);
    assert_eq!((report.on_time, report.deliveries_by_node["earth"].on_time), (200, 100));
    Ok(())
}

#[test]
fn a_task_that_reads_what_was_put_on_earth_runs_on_mars_in_time() -> Outcome {
    let task = "tasks = [{ name = 'route', kind = 'k', inputs = ['goals'], runtime = '1m', \
        output_size = '1 kB', deadline = '12h', deliver = ['earth'] }]";
    let mut world = mission(task, "", 0..0);
    world.put_now(EARTH, "goals", MB / 10)?;
    world.run_until(12 * HOUR)?;
    assert_eq!(audited(world).deliveries.on_time, 1);
    Ok(())
}

#[test]
fn fetches_overtake_a_backlog_of_raw_data_in_the_order_of_their_priorities() -> Outcome {
    let mut world = mission(TASKS, "", 0..0);
    world.run_until(96 * HOUR)?;
    let lacked = (1..=100).map(|i| format!("mesh/{i}")).filter(|it| !has(&world, EARTH, it));
    let mut asked = Vec::from_iter([2, 7, 5, 9, 3, 8].into_iter().zip(lacked));
    for (priority, name) in &asked {
        world.command(EARTH, Command::FetchAt(*priority, vec![name.clone()]))?;
    }
    let (mut all, mut order, mut landed) = (asked.clone(), Vec::new(), Vec::new());
    while world.now() < 116 * HOUR {
        world.run_for(MINUTE)?;
        order.extend(asked.extract_if(.., |it| has(&world, ORBITER, &it.1)).map(|it| it.0));
        landed.extend(all.extract_if(.., |it| has(&world, EARTH, &it.1)).map(|it| it.0));
    }
    assert_eq!(order, [9, 8, 7, 5, 3, 2]);
    assert_eq!(landed, order);
    audited(world);
    Ok(())
}

#[test]
fn an_order_from_earth_is_obeyed_on_mars() -> Outcome {
    let mut world = mission(&format!("start = 'day 0 10:00'\n{TASKS}"), "", 0..0);
    world.run_until(4 * HOUR)?;
    let (plan, tasks) = (world.plan_id(0).unwrap(), Vec::from_iter(Some(150..200)));
    world.command(EARTH, Command::Order { plan, tasks, order: Order::Cancel })?;
    world.run_until(30 * HOUR)?;
    assert_eq!(audited(world).accepted, 150);
    Ok(())
}

#[test]
fn a_lost_home_is_replaced_on_mars() -> Outcome {
    let fault = "fault = [{ at = '3h', node = 'lander-1', kind = 'destroy' }]";
    let mut world = mission(TASKS, fault, 0..0);
    world.run_until(96 * HOUR)?;
    let mut homes = homes(&world);
    homes.sort_unstable();
    assert_eq!(homes, LANDERS);
    assert_eq!(audited(world).accepted, 200);
    Ok(())
}

#[test]
fn a_standing_plan_goes_on_through_two_weeks_without_earth() -> Outcome {
    let daily = "repeat = { every = '1d', last = 17 }\ntasks = [{ name = 'log/{sol}', kind = 'k', \
        runtime = '1m', output_size = '1 kB', deadline = '12h', deliver = ['earth'] }]";
    let mut world = mission(daily, "", 24..360);
    world.run_until(18 * 24 * HOUR)?;
    assert_eq!(homes(&world), LANDERS[..1]);
    assert!((0..18).all(|day| has(&world, EARTH, &format!("log/{day}"))));
    let report = audited(world);
    assert_eq!((report.on_time, report.raw.refused), (18, 0));
    Ok(())
}

#[test]
fn data_keeps_draining_through_a_relay_and_never_comes_to_rest_on_it() -> Outcome {
    let mut world = mission(TASKS, "", 0..0);
    world.run_until(10 * 24 * HOUR)?;
    let count = |prefix| (1..=500).filter(|i| has(&world, EARTH, &format!("{prefix}/{i}"))).count();
    // The passes carry 5,400 MB, and the relay's disk has 1,000.
    let megabytes = 20 * count("raw/rover-1") + 40 * count("mesh");
    assert!(megabytes > 4_500, "{megabytes} MB");
    audited(world);
    Ok(())
}

#[test]
fn a_result_for_earth_is_made_before_its_last_pass_though_other_work_is_due_sooner() -> Outcome {
    let tasks = "tasks = [\
        { name = 'bulk/{i}', each = { i = '1..108' }, kind = 'k', nodes = ['lander-1'], \
          runtime = '10m', output_size = '1 kB', deadline = '12h' },\
        { name = 'news', kind = 'k', nodes = ['lander-1'], runtime = '10m', output_size = '1 kB', \
          deadline = '14h', deliver = ['earth'] }]";
    let mut world = mission(tasks, "", 0..0);
    world.run_until(14 * HOUR)?;
    let report = audited(world);
    assert_eq!((report.on_time, report.deliveries.on_time), (109, 1));
    Ok(())
}
