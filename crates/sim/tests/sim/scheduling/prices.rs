//! Slot time goes where it brings the most results home in time.

use corvid_audit::report::Cause;
use corvid_core::time::{HOUR, MINUTE, SECOND};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

/// Tasks `NAME/1` and so on, with these further keys.
fn block(name: &str, count: u32, runtime: &str, deadline: &str, keys: &str) -> String {
    format!(
        "[[tasks]]\nname = '{name}/{{i}}'\neach = {{ i = '1..{count}' }}\nkind = 'work'\n\
         runtime = '{runtime}'\noutput_size = '10 kB'\ndeadline = '{deadline}'\n{keys}\n"
    )
}

fn connect_everyone(world: &mut Simulation) {
    let nodes: Vec<_> = world.scenario().fleet.ids().collect();
    world.connect_all(&nodes, FAST);
}

/// One rover with one slot runs the plan, and archives without slots save and accept its results.
fn on_one_slot(plan: &str, hours: u64) -> Result<corvid_audit::Report, Box<dyn std::error::Error>> {
    let fleet = Script::new().rovers(1, "64 GB").nodes("archive", 3, "storage = '8 TB'\nslots = 0");
    let mut world = fleet.submit("rover-1", plan).start();
    connect_everyone(&mut world);
    world.run_for(hours * HOUR)?;
    Ok(audited(world))
}

#[test]
fn a_task_that_cannot_be_on_time_goes_last_whatever_its_priority_and_still_finishes() -> Outcome {
    let plan =
        block("hopeless", 1, "6h", "1h", "priority = 9") + &block("short", 25, "30s", "3h", "");
    let report = on_one_slot(&plan, 8)?;
    assert_eq!((report.on_time, report.accepted), (25, 26));
    assert_eq!(report.late, [(Cause::TooLong, 1)].into());
    let short = &report.by_priority[&5];
    assert!(short.least_wait_s.p99 == 30.0 && short.wait_s.p50 > 12.0 * 30.0, "{short:?}");
    Ok(())
}

#[test]
fn a_higher_priority_waits_only_as_long_as_it_can() -> Outcome {
    // Both fit if the lower goes first. Then only 30 more of the lower do, or all of the higher.
    let high = block("high", 60, "1m", "3h", "priority = 6");
    for (low, at_least) in [(50, 50), (300, 90)] {
        let report = on_one_slot(&(high.clone() + &block("low", low, "1m", "130m", "")), 7)?;
        assert_eq!(report.by_priority[&6].tally.on_time, 60);
        assert!(report.by_priority[&5].tally.on_time >= at_least, "{:?}", report.by_priority);
    }
    Ok(())
}

#[test]
fn many_short_tasks_displace_long_ones_of_their_own_priority_but_not_of_a_higher() -> Outcome {
    let short = block("short", 1_000, "20s", "5h", "");
    let report = on_one_slot(&(short.clone() + &block("long", 4, "1h", "5h", "")), 5)?;
    assert!(report.on_time > 850, "{}", report.on_time);
    let report = on_one_slot(&(short + &block("long", 4, "1h", "5h", "priority = 6")), 5)?;
    assert_eq!(report.by_priority[&6].tally.on_time, 4);
    Ok(())
}

#[test]
fn a_rover_whose_cut_is_foreseen_runs_what_can_still_get_home() -> Outcome {
    let contacts = "start,end,a,b,rate\n0,300,rover-1,archive-1,10000000\n\
                    14400,18000,rover-1,archive-1,10000000\n";
    let plan = block("soon", 200, "1m", "3h", "near = 'rover-1'\npriority = 7")
        + &block("later", 200, "1m", "5h", "near = 'rover-1'");
    let script = Script::new().with("forecast = 'contacts.csv'\n").file("contacts.csv", contacts);
    let fleet = script.rovers(1, "64 GB").nodes("archive", 4, "storage = '8 TB'\nslots = 0");
    let mut world = fleet.submit("archive-1", &plan).start();
    let archives = world.ids(["archive-1", "archive-2", "archive-3", "archive-4"]);
    world.connect_all(&archives, FAST);
    world.run_for(5 * HOUR)?;
    assert_eq!(audited(world).by_priority[&5].tally.on_time, 200);
    Ok(())
}

#[test]
fn a_busy_fleet_stocks_a_rover_before_its_foreseen_cut() -> Outcome {
    let all_day = ["rover-1", "archive-1", "archive-2", "archive-3"]
        .map(|node| format!("0,36000,rover-2,{node},10000000\n"));
    let contacts = "start,end,a,b,rate\n0,3600,rover-2,rover-3,10000000\n\
                    32400,36000,rover-2,rover-3,10000000\n";
    let frames = "forecast = 'contacts.csv'\n[[produce]]\nnode = 'rover-1'\nname = 'raw/{i}'\n\
                  each = { i = '1..600' }\nsize = '1 kB'\nfrom = '0s'\nto = '4h'\n";
    let plan = block("t", 600, "5m", "10h", "near = 'rover-1'\ninputs = ['raw/{i}']");
    let script =
        Script::new().with(frames).file("contacts.csv", &(contacts.to_owned() + &all_day.concat()));
    let fleet = script.rovers(3, "64 GB").nodes("archive", 3, "storage = '8 TB'\nslots = 0");
    let mut world = fleet.submit("rover-2", &plan).start();
    world.run_for(10 * HOUR)?;
    // Each slot has time for 120, if it is never idle.
    let on_time = audited(world).on_time;
    assert!(on_time > 320, "{on_time}");
    Ok(())
}

#[test]
fn a_thin_link_moves_the_work_that_needs_the_fewest_bytes() -> Outcome {
    let near = |inputs| format!("near = 'rover-1'\ninputs = ['{inputs}/{{i}}']");
    let plan = block("light", 100, "1m", "2h", &near("small"))
        + &block("heavy", 100, "1m", "2h", &near("large"));
    let fleet = Script::new().rovers(2, "64 GB").nodes("archive", 2, "storage = '8 TB'\nslots = 0");
    let mut world = fleet.submit("rover-1", &plan).start();
    let [maker, helper, a, b] = world.ids(["rover-1", "rover-2", "archive-1", "archive-2"]);
    world.connect_all(&[maker, a, b], FAST);
    for (name, size) in [("small", 10_000), ("large", 20 * MB)] {
        (1..=100).try_for_each(|i| world.put_now(maker, &format!("{name}/{i}"), size))?;
        world.run_for(5 * MINUTE)?;
    }
    world.connect(maker, helper, 500_000);
    world.run_for(2 * HOUR)?;
    assert_eq!(audited(world).on_time, 200);
    Ok(())
}

#[test]
fn tasks_that_an_absent_home_holds_are_delivered_on_time() -> Outcome {
    for destroyed in [false, true] {
        let keys = "near = 'rover-1'\ninputs = ['raw/{i}']\ndeliver = ['lander-2']";
        let fleet = Script::new().rovers(1, "64 GB").landers(3);
        let mut world = fleet.submit("rover-1", &block("t", 200, "2m", "12h", keys)).start();
        let [home, landers @ ..] = world.ids(["rover-1", "lander-1", "lander-2", "lander-3"]);
        connect_everyone(&mut world);
        (1..=200).try_for_each(|i| world.put_now(home, &format!("raw/{i}"), MB / 10))?;
        world.wait_for(HOUR, |world| world.audit().was_saved("raw/200"))?;
        world.run_for(5 * SECOND)?;
        for &lander in &landers {
            world.cut(home, lander);
        }
        if destroyed {
            world.inject(home, FaultKind::Destroy);
        }
        world.run_for(13 * HOUR)?;
        let report = audited(world);
        assert!(report.leases.claimed > 0, "home must have held some of the tasks");
        assert_eq!(report.deliveries.on_time, 200, "destroyed: {destroyed}");
    }
    Ok(())
}

#[test]
fn a_team_that_is_cut_off_whole_is_claimed_from_by_one_heir() -> Outcome {
    let plan = block("t", 120, "1m", "8h", "near = 'rover-1'\ninputs = ['raw/{i}']");
    let script = Script::new().rovers(5, "64 GB").landers(3);
    let mut world = script.submit("lander-1", &plan).start();
    let nodes: Vec<_> = world.scenario().fleet.ids().collect();
    let (team, landers) = nodes.split_at(5);
    world.connect_all(team, FAST);
    world.connect_all(landers, FAST);
    world.connect(team[0], landers[1], FAST);
    world.run_for(30 * MINUTE)?;
    (1..=120).try_for_each(|i| world.put_now(team[0], &format!("raw/{i}"), MB))?;
    world.run_for(5 * MINUTE)?;
    world.cut(team[0], landers[1]);
    world.run_for(8 * HOUR)?;
    let on_landers = |i| {
        world.audit().runners(&format!("t/{i}")).iter().filter(|it| landers.contains(it)).count()
    };
    let repeated = Vec::from_iter((1..=120).filter(|&i| on_landers(i) > 1));
    assert!(repeated.is_empty(), "{repeated:?}");
    let report = audited(world);
    assert!(report.leases.claimed > 0);
    assert_eq!(report.on_time, 120);
    Ok(())
}

#[test]
fn the_report_tells_late_news_from_a_missing_input() -> Outcome {
    let contacts = "start,end,a,b,rate\n0,14400,lander-1,lander-2,10000000\n\
                    0,14400,lander-1,lander-3,10000000\n3550,3640,lander-1,rover-1,250000\n\
                    0,14400,lander-1,rover-2,300000\n";
    let produce = |node, name, size| {
        format!(
            "[[produce]]\nnode = '{node}'\nname = '{name}'\nsize = '{size}'\nfrom = '1s'\nto = '1s'\n"
        )
    };
    let data = produce("rover-1", "far/1", "1 GB")
        + &produce("rover-2", "near/1", "2 GB")
        + &produce("lander-1", "map", "1 GB");
    let plan = block("unheard", 1, "1m", "1h", "inputs = ['far/{i}']\nnear = 'rover-1'")
        + &block("short", 1, "1m", "1h", "inputs = ['near/{i}', 'map']\nnear = 'rover-2'");
    let script = Script::new().with(&data).file("contacts.csv", contacts);
    let mut world = script.rovers(2, "64 GB").landers(3).submit("lander-1", &plan).start();
    world.run_for(2 * HOUR)?;
    assert_eq!(audited(world).late, [(Cause::PlanUnheard, 1), (Cause::InputElsewhere, 1)].into());
    Ok(())
}
