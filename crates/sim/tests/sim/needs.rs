//! Tasks get the cores, memory and nodes that they need, and urgent ones do not wait for long ones.
//! The simulator fails any run in which a node has more in use than it has.

use corvid_core::ids::{NodeId, TaskId};
use corvid_core::io::Command;
use corvid_core::time::{HOUR, MINUTE, Millis, SECOND};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Options, Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

/// Tasks `NAME/1` and so on, with any other keys.
fn tasks(name: &str, count: u32, runtime: &str, deadline: &str, keys: &str) -> String {
    format!(
        "[[tasks]]\nname = '{name}/{{i}}'\neach = {{ i = '1..{count}' }}\nkind = 'work'\n\
         runtime = '{runtime}'\noutput_size = '1 kB'\ndeadline = '{deadline}'\n{keys}\n"
    )
}

fn are_final(name: &str, count: u32) -> impl Fn(&Simulation) -> bool {
    move |world| (1..=count).rev().all(|i| world.audit().is_final(&format!("{name}/{i}")))
}

fn runners(world: &Simulation, name: &str, count: u32) -> Vec<NodeId> {
    (1..=count).flat_map(|i| world.audit().runners(&format!("{name}/{i}"))).collect()
}

/// A lander with these keys does all the work, beside archives that save and accept it. The plan's
/// tasks that read `raw/go` can start once that is put.
fn lone_lander(keys: &str, plan: &str, options: Options) -> Simulation {
    let script = Script::new().nodes("lander", 1, &format!("storage = '1 TB'\n{keys}"));
    let script = script.nodes("archive", 3, "storage = '1 TB'").submit("lander-1", plan);
    let mut world = script.start_with(options);
    world.connect_all(&Vec::from_iter(world.scenario().fleet.ids()), FAST);
    world
}

/// Puts `raw/go` after a wait, and gives the time from then until these tasks are final.
fn time_after_go(world: &mut Simulation, wait: Millis, name: &str, count: u32) -> Millis {
    world.run_for(wait).unwrap();
    world.put_now(NodeId(0), "raw/go", 10).unwrap();
    let began = world.now();
    assert!(world.wait_for(24 * HOUR, are_final(name, count)).unwrap());
    world.now() - began
}

#[test]
fn memory_and_cores_limit_what_runs_together() -> Outcome {
    for (keys, rounds) in
        [("", 3), ("cores = 2", 6), ("memory = '3 GB'", 6), ("memory = '5 GB'", 12)]
    {
        let plan = tasks("t", 12, "10m", "1d", &format!("inputs = ['raw/go']\n{keys}"));
        let mut world = lone_lander("slots = 4\nmemory = '8 GB'", &plan, Options::default());
        assert_eq!(time_after_go(&mut world, MINUTE, "t", 12) / (10 * MINUTE), rounds, "{keys}");
        audited(world);
    }
    Ok(())
}

#[test]
fn small_tasks_run_beside_a_large_one_that_leaves_room() -> Outcome {
    let plan = tasks("large", 1, "30m", "1d", "memory = '7 GB'\npriority = 9")
        + &tasks("small", 9, "9m", "1d", "memory = '100 MB'\ninputs = ['raw/go']");
    let mut world = lone_lander("slots = 4\nmemory = '8 GB'", &plan, Options::default());
    assert!(time_after_go(&mut world, MINUTE, "small", 9) < 29 * MINUTE);
    Ok(())
}

#[test]
fn a_wide_task_is_not_starved_by_narrow_ones() -> Outcome {
    let plan = tasks("a", 200, "7m", "1d", "")
        + &tasks("b", 200, "5m", "1d", "")
        + &tasks("wide", 1, "1m", "10h", "cores = 4\ninputs = ['raw/go']\npriority = 6");
    let mut world = lone_lander("slots = 4", &plan, Options::default());
    assert!(time_after_go(&mut world, 32 * MINUTE, "wide", 1) < 10 * MINUTE);
    assert_eq!(audited(world).most_runs, 1);
    Ok(())
}

#[test]
fn a_task_runs_only_on_its_nodes_however_far_its_input_is() -> Outcome {
    let keys = "inputs = ['raw/{i}']\nnear = 'rover-1'\nnodes = ['rover-{4..5}']";
    let plan = tasks("t", 10, "1m", "6h", keys)
        + &tasks("twice", 2, "1m", "6h", &format!("{keys}\nverify = true"));
    let mut world = Script::new().rovers(5, "64 GB").submit("rover-1", &plan).start();
    let [first, second, hub, fourth, fifth] = [0, 1, 2, 3, 4].map(NodeId);
    for (a, b) in [(first, second), (second, hub), (hub, fourth), (hub, fifth)] {
        world.connect(a, b, FAST);
    }
    (1..=10).try_for_each(|i| world.put_now(first, &format!("raw/{i}"), MB))?;
    assert!(
        world.wait_for(HOUR, |world| are_final("t", 10)(world) && are_final("twice", 2)(world))?
    );
    let all = [runners(&world, "t", 10), runners(&world, "twice", 2)].concat();
    assert!(all.len() == 14 && all.iter().all(|node| [fourth, fifth].contains(node)), "{all:?}");
    assert_eq!(audited(world).leases.claimed, 0);
    Ok(())
}

#[test]
fn a_lost_first_opinion_is_run_again_while_no_other_node_can_give_a_second() -> Outcome {
    let plan =
        tasks("t", 1, "1m", "6h", "nodes = ['rover-{1..2}']\nnear = 'rover-1'\nverify = true");
    let script = Script::new().rovers(2, "64 GB").landers(3);
    let mut world = script.submit("lander-1", &plan.replace("1 kB", "1 GB")).start();
    let [runner, _, landers @ ..] = [0, 1, 2, 3, 4].map(NodeId);
    world.connect_all(&landers, FAST);
    // The landers hear of the run, but the link is too slow for its result.
    world.connect(runner, landers[0], 250_000);
    world.run_for(10 * MINUTE)?;
    assert_eq!((runners(&world, "t", 1), world.audit().was_saved("t/1")), (vec![runner], false));
    world.cut(runner, landers[0]);
    world.inject(runner, FaultKind::Wipe { lasting: MINUTE });
    world.connect(runner, landers[0], FAST);
    assert!(world.wait_for(6 * HOUR, |world| world.audit().was_saved("t/1"))?);
    audited(world);
    Ok(())
}

#[test]
fn another_of_its_nodes_claims_a_task_from_a_lost_one() -> Outcome {
    let keys = "inputs = ['raw/{i}']\nnear = 'rover-1'\nnodes = ['rover-{2..3}']";
    let script = Script::new().rovers(3, "64 GB").landers(3);
    let mut world = script.submit("lander-1", &tasks("t", 4, "1m", "12h", keys)).start();
    world.connect_all(&Vec::from_iter(world.scenario().fleet.ids()), FAST);
    world.run_for(10 * MINUTE)?;
    let task = corvid_core::ids::TaskId { plan: world.plan_id(0).unwrap(), index: 0 };
    let lost = world.node(NodeId(3)).unwrap().ledger().task(task).unwrap().holder().unwrap();
    world.inject(lost, FaultKind::Destroy);
    (1..=4).try_for_each(|i| world.put_now(NodeId(0), &format!("raw/{i}"), MB))?;
    assert!(world.wait_for(11 * HOUR, are_final("t", 4))?);
    assert_eq!(runners(&world, "t", 4), [NodeId(3 - lost.0); 4]);
    audited(world);
    Ok(())
}

/// Two rovers can run `t/1`. The landers keep its input, and its token has yet to hear of that.
fn input_out_of_the_hosts_reach() -> Result<(Simulation, [NodeId; 2]), Box<dyn std::error::Error>> {
    let keys = "inputs = ['raw/1']\nnodes = ['rover-{1..2}']";
    let script = Script::new().rovers(2, "64 GB").landers(3);
    let mut world = script.submit("lander-1", &tasks("t", 1, "1m", "2h", keys)).start();
    let all @ [_, _, home, ..] =
        world.ids(["rover-1", "rover-2", "lander-1", "lander-2", "lander-3"]);
    world.connect_all(&all, FAST);
    world.run_for(10 * MINUTE)?;
    let task = corvid_core::ids::TaskId { plan: world.plan_id(0).unwrap(), index: 0 };
    let holder = world.node(home).unwrap().ledger().task(task).unwrap().holder().unwrap();
    let other = NodeId(1 - holder.0);
    // The holder makes the input, so it names no site, and it has no free slot.
    world.stand_still(holder, HOUR)?;
    world.cut_all(&all);
    world.connect_all(&[holder, all[2], all[3], all[4]], FAST);
    world.put_now(holder, "raw/1", MB)?;
    world.run_for(10 * MINUTE)?;
    assert!(world.audit().was_saved("raw/1") && runners(&world, "t", 1).is_empty());
    Ok((world, [holder, other]))
}

#[test]
fn a_host_claims_a_task_whose_input_lies_only_on_nodes_that_cannot_run_it() -> Outcome {
    let (mut world, [holder, other]) = input_out_of_the_hosts_reach()?;
    world.inject(holder, FaultKind::Destroy);
    world.connect(other, NodeId(2), FAST);
    assert!(world.wait_for(24 * HOUR, are_final("t", 1))?);
    assert_eq!(runners(&world, "t", 1), [other]);
    audited(world);
    Ok(())
}

#[test]
fn a_task_fetches_its_input_once_the_node_that_announced_it_is_retired() -> Outcome {
    let keys = "inputs = ['raw/lead']\nnodes = ['rover-{1..2}']\nnear = 'rover-1'";
    let script = Script::new().rovers(2, "64 GB").landers(3);
    let mut world = script.submit("lander-1", &tasks("t", 1, "1m", "2h", keys)).start();
    let all @ [_, site, home, ..] =
        world.ids(["rover-1", "rover-2", "lander-1", "lander-2", "lander-3"]);
    world.connect_all(&all, FAST);
    world.run_for(10 * MINUTE)?;
    // The holder hears of the site and of its retirement together.
    world.cut_all(&all);
    world.connect_all(&all[1..], FAST);
    world.put_now(site, "raw/lead", MB)?;
    assert!(world.wait_for(HOUR, |world| world.audit().was_saved("raw/lead"))?);
    world.run_for(MINUTE)?;
    world.inject(site, FaultKind::Destroy);
    world.command(home, Command::Retire(site))?;
    world.connect_all(&all, FAST);
    assert!(world.wait_for(24 * HOUR, are_final("t", 1))?);
    audited(world);
    Ok(())
}

#[test]
fn a_large_side_input_does_not_hide_a_lead_that_comes_after_a_restart() -> Outcome {
    let keys = "inputs = ['raw/lead', 'raw/side']\nnodes = ['rover-{1..2}']\nnear = 'rover-1'";
    let script = Script::new().rovers(2, "64 GB").landers(3);
    let mut world = script.submit("lander-1", &tasks("t", 1, "1m", "2h", keys)).start();
    let all @ [_, bidder, ..] =
        world.ids(["rover-1", "rover-2", "lander-1", "lander-2", "lander-3"]);
    world.connect_all(&all, FAST);
    world.run_for(10 * MINUTE)?;
    world.put_now(bidder, "raw/side", 30 * MB)?;
    world.run_for(MINUTE)?;
    world.inject(bidder, FaultKind::Crash { lasting: SECOND });
    world.run_for(MINUTE)?;
    world.put_now(bidder, "raw/lead", MB)?;
    assert!(world.wait_for(HOUR, are_final("t", 1))?);
    audited(world);
    Ok(())
}

#[test]
fn a_task_that_fails_on_its_only_node_has_its_attempts_there() -> Outcome {
    let plan = tasks("t", 1, "1m", "1d", "nodes = ['rover-2']");
    let options = Options { failing: [("work".into(), 1.0)].into(), ..Options::default() };
    let mut world = Script::new().rovers(4, "64 GB").submit("rover-1", &plan).start_with(options);
    world.connect_all(&Vec::from_iter(world.scenario().fleet.ids()), FAST);
    world.run_for(HOUR)?;
    assert_eq!(runners(&world, "t", 1), [NodeId(1); 3]);
    Ok(())
}

/// Two slots run tasks of two hours. Gives the time that two urgent steps take, the time from the start
/// until the long tasks are done, and the most runs of a task.
fn urgent_among_long(node: &str, needs: &str, deadline: &str) -> (Millis, Millis, usize) {
    let urgent = |name, input| {
        tasks(name, 1, "200s", deadline, &format!("{needs}\npriority = 9\ninputs = ['{input}']"))
    };
    let plan = tasks("long", 2, "2h", "1d", &format!("{needs}\npriority = 0"))
        + &urgent("first", "raw/go")
        + &urgent("second", "first/1");
    let mut world = lone_lander(&format!("slots = 2\n{node}"), &plan, Options::default());
    let urgent = time_after_go(&mut world, 30 * MINUTE, "second", 1);
    assert!(world.wait_for(24 * HOUR, are_final("long", 2)).unwrap());
    (urgent, world.now(), audited(world).most_runs)
}

#[test]
fn endangered_work_suspends_a_long_task_which_loses_nothing() {
    for (node, needs) in [("", ""), ("memory = '3 GB'", "memory = '1 GB'")] {
        let (urgent, long, most_runs) = urgent_among_long(node, needs, "1h");
        assert!(urgent < 420 * SECOND, "{urgent}");
        assert_eq!(((long - 2 * HOUR) / (100 * SECOND), most_runs), (4, 1));
    }
}

#[test]
fn a_long_task_is_run_again_if_its_memory_is_needed() {
    let (urgent, long, most_runs) = urgent_among_long("memory = '2 GB'", "memory = '1 GB'", "1h");
    assert!(urgent < 420 * SECOND, "{urgent}");
    assert_eq!((long / (10 * MINUTE), most_runs), (15, 2));
}

#[test]
fn urgent_work_that_can_wait_does() {
    let (urgent, long, most_runs) = urgent_among_long("", "", "20h");
    assert!(urgent > 90 * MINUTE && long < 2 * HOUR + 8 * MINUTE && most_runs == 1);
}

#[test]
fn a_token_that_has_made_many_hops_still_leaves_for_a_second_run() -> Outcome {
    let keys = "inputs = ['raw']\nverify = true\nnodes = ['rover-1', 'rover-2']\nnear = 'rover-1'";
    let script = Script::new().rovers(2, "64 GB").landers(2);
    let mut world = script.submit("lander-1", &tasks("t", 1, "1m", "4h", keys)).start();
    let chain @ [left, home, _, right] = world.ids(["rover-1", "lander-1", "lander-2", "rover-2"]);
    let set_absent = |world: &mut Simulation, host, absent| {
        let mut kinds = world.scenario().fleet.kinds.clone();
        kinds.get_mut("work").unwrap().absent = absent;
        world.change_kinds(host, kinds);
    };
    for pair in chain.windows(2) {
        world.connect(pair[0], pair[1], FAST);
    }
    world.run_for(MINUTE)?;
    // The hosts lack the program by turns, so the token goes to and fro.
    for host in [left, right].repeat(8) {
        set_absent(&mut world, host, true);
        world.run_for(5 * MINUTE)?;
        set_absent(&mut world, host, false);
        world.run_for(MINUTE)?;
    }
    let task = TaskId { plan: world.plan_id(0).unwrap(), index: 0 };
    let token = world.node(home).unwrap().ledger().task(task).unwrap().token.unwrap();
    assert_eq!(token.hop, 16);

    world.put_now(home, "raw", MB)?;
    let is_final = world.wait_for(HOUR, are_final("t", 1))?;
    assert!(is_final, "it ran only on {:?}", runners(&world, "t", 1));
    assert_eq!(audited(world).on_time, 1);
    Ok(())
}

/// The keys of a lander with four slots and a GPU for so many tasks, and the kind that needs that.
fn with_gpu(tasks: u32) -> String {
    format!(
        "slots = 4\ndevices.gpu = {{ paths = ['/dev/gpu'], tasks = {tasks} }}\n\
         [kind.infer]\nsynthetic = true\ndevice = 'gpu'"
    )
}

fn on_gpu(tasks: String) -> String {
    tasks.replace("'work'", "'infer'")
}

#[test]
fn a_device_limits_what_runs_together() {
    for (at_once, rounds) in [(1, 12), (3, 4), (9, 3)] {
        let plan = on_gpu(tasks("t", 12, "10m", "1d", "inputs = ['raw/go']"));
        let mut world = lone_lander(&with_gpu(at_once), &plan, Options::default());
        assert_eq!(time_after_go(&mut world, MINUTE, "t", 12) / (10 * MINUTE), rounds);
        audited(world);
    }
}

#[test]
fn tasks_that_wait_for_a_device_leave_the_slots_to_others() {
    let plan = on_gpu(tasks("seen", 30, "7m", "1d", "priority = 6\ninputs = ['raw/go']"))
        + &tasks("plain", 18, "10m", "1d", "inputs = ['raw/go']");
    let mut world = lone_lander(&with_gpu(1), &plan, Options::default());
    assert_eq!(time_after_go(&mut world, MINUTE, "plain", 18) / MINUTE, 60);
    assert_eq!((1..=30).filter(|i| world.audit().is_final(&format!("seen/{i}"))).count(), 8);
    assert_eq!(audited(world).most_runs, 1);
}

#[test]
fn a_device_does_not_stand_idle_behind_cheaper_work() {
    let plan = on_gpu(tasks("seen", 55, "1m", "1h", "")) + &tasks("plain", 170, "1m", "1h", "");
    let mut world = lone_lander(&with_gpu(1), &plan, Options::default());
    let are_all = |world: &_| are_final("seen", 55)(world) && are_final("plain", 170)(world);
    assert!(world.wait_for(HOUR, are_all).unwrap());
    audited(world);
}

#[test]
fn urgent_work_takes_a_device_from_a_long_task_and_stops_no_other() {
    let plan = on_gpu(tasks("long", 1, "2h", "1d", "priority = 1"))
        + &tasks("plain", 2, "2h", "1d", "priority = 0")
        + &on_gpu(tasks("urgent", 1, "200s", "1h", "priority = 9\ninputs = ['raw/go']"));
    let mut world = lone_lander(&with_gpu(1), &plan, Options::default());
    assert!(time_after_go(&mut world, 30 * MINUTE, "urgent", 1) < 210 * SECOND);
    assert!(world.wait_for(91 * MINUTE - 200 * SECOND, are_final("plain", 2)).unwrap());
    assert!(world.wait_for(HOUR, are_final("long", 1)).unwrap());
    audited(world);
}

#[test]
fn a_task_goes_to_the_nodes_that_have_its_device() -> Outcome {
    let plan = on_gpu(tasks("t", 20, "1m", "6h", "inputs = ['raw/{i}']\nnear = 'rover-1'"));
    let script = Script::new().rovers(3, "64 GB");
    let script = script.nodes("lander", 2, &format!("storage = '1 TB'\n{}", with_gpu(1)));
    let mut world = script.submit("rover-1", &plan).start();
    let [first, second, hub, landers @ ..] = [0, 1, 2, 3, 4].map(NodeId);
    for (a, b) in [(first, second), (second, hub), (hub, landers[0]), (hub, landers[1])] {
        world.connect(a, b, FAST);
    }
    (1..=20).try_for_each(|i| world.put_now(first, &format!("raw/{i}"), MB))?;
    assert!(world.wait_for(HOUR, are_final("t", 20))?);
    let all = runners(&world, "t", 20);
    assert!(all.len() == 20 && all.iter().all(|node| landers.contains(node)), "{all:?}");
    audited(world);
    Ok(())
}
