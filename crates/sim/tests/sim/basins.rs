//! In a large fleet every fact reaches every node, and results stay in their own basins.

mod releases;
mod topologies;

use corvid_core::ids::{NodeId, TaskId};
use corvid_core::io::{Command, Order, Reply, Sealing, SizeLimits};
use corvid_core::ledger::ShardKey;
use corvid_core::node::inspect::{Unreadable, flagged_names};
use corvid_core::time::{HOUR, MINUTE};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Options, Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

/// So many that the first and the last are several basins apart.
const LANDERS: usize = 9;

/// A chain of landers, each with the rover of its number. The other rovers only make it large.
struct Chain {
    world: Simulation,
    landers: [NodeId; LANDERS],
    rovers: [NodeId; LANDERS],
}

impl Chain {
    /// Submits each task at the lander of that number after an hour, when the nodes know who meets whom.
    fn with_tasks(tasks: &[(usize, &str)]) -> Self {
        Self::with(tasks, "")
    }

    /// The same, with `more` in its scenario.
    fn with(tasks: &[(usize, &str)], more: &str) -> Self {
        let mut script = Script::new().rovers(125, "64 GB").landers(LANDERS as u32).with(more);
        for (k, &(home, task)) in tasks.iter().enumerate() {
            let next = if home == 1 { 2 } else { home - 1 };
            let witnesses = format!("['lander-{home}', 'rover-{home}', 'lander-{next}']");
            let plan = format!(
                "name = 'p{k}'\nwitnesses = {witnesses}\n[[tasks]]\n\
                 kind = 'work'\nruntime = '60s'\noutput_size = '10 kB'\ndeadline = '2d'\n{task}"
            );
            let submit =
                format!("[[submit]]\nat = '1h'\nnode = 'lander-{home}'\nplan = 'p{k}.toml'");
            script = script.file(&format!("p{k}.toml"), &plan).with(&submit);
        }
        let mut world = script.start();
        let ids = |role| std::array::from_fn(|k| world.ids([&format!("{role}-{}", k + 1)])[0]);
        let (landers, rovers): ([_; LANDERS], [_; LANDERS]) = (ids("lander"), ids("rover"));
        for pair in landers.windows(2) {
            world.connect(pair[0], pair[1], FAST);
        }
        for (&lander, rover) in landers.iter().zip(rovers) {
            world.connect(lander, rover, FAST);
        }
        Self { world, landers, rovers }
    }

    /// Which landers know any run token.
    fn informed(&self) -> [bool; LANDERS] {
        self.landers.map(|lander| {
            let mut shards = self.world.node(lander).unwrap().ledger().shards();
            shards.any(|(key, _)| matches!(key, ShardKey::Tasks(_)))
        })
    }

    fn finishes(&mut self, task: &str) -> Outcome {
        assert!(self.world.wait_for(HOUR, |world| world.audit().is_final(task))?, "{task}");
        Ok(())
    }
}

const LOCAL: (usize, &str) = (1, "name = 't'\ninputs = ['raw/a']\nnear = 'rover-1'");

#[test]
fn a_local_plan_is_known_to_every_lander() -> Outcome {
    let mut chain = Chain::with_tasks(&[LOCAL]);
    chain.world.put_now(chain.rovers[0], "raw/a", MB)?;
    chain.world.run_for(3 * HOUR)?;
    chain.finishes("t")?;
    assert_eq!(chain.informed(), [true; LANDERS]);
    audited(chain.world);
    Ok(())
}

#[test]
fn a_token_reaches_a_holder_at_the_far_end_and_its_result_comes_back() -> Outcome {
    let mut chain = Chain::with_tasks(&[(1, "name = 't'\ninputs = []\nnear = 'rover-9'")]);
    chain.world.run_for(HOUR)?;
    chain.finishes("t")?;
    assert_eq!(chain.world.audit().runners("t"), [chain.rovers[8]]);
    audited(chain.world);
    Ok(())
}

#[test]
fn a_plan_follows_its_rover_into_a_far_basin() -> Outcome {
    let mut chain = Chain::with_tasks(&[LOCAL]);
    let (rover, landers) = (chain.rovers[0], chain.landers);
    chain.world.run_for(2 * HOUR)?;
    chain.world.cut(rover, landers[0]);
    chain.world.connect(rover, landers[8], FAST);
    chain.world.put_now(rover, "raw/a", MB)?;
    chain.finishes("t")?;
    assert_eq!(audited(chain.world).leases.claimed, 0);
    Ok(())
}

#[test]
fn an_input_that_is_put_in_a_far_basin_calls_its_token() -> Outcome {
    for (task, put_after) in
        [(LOCAL.1, 2 * HOUR), (LOCAL.1, 0), ("name = 't'\ninputs = ['raw/a']", 2 * HOUR)]
    {
        for on_lander in [false, true] {
            let mut chain = Chain::with_tasks(&[(1, task)]);
            let site = if on_lander { chain.landers[8] } else { chain.rovers[8] };
            chain.world.run_for(put_after)?;
            chain.world.put_now(site, "raw/a", MB)?;
            chain.world.run_for(HOUR.saturating_sub(put_after))?;
            chain.finishes("t")?;
            assert_eq!(audited(chain.world).leases.claimed, 0);
        }
    }
    Ok(())
}

#[test]
fn results_for_an_absent_rover_wait_in_their_own_region() -> Outcome {
    let task = "name = 't'\ninputs = []\nnear = 'lander-1'\ndeliver = ['rover-1']";
    let mut chain = Chain::with_tasks(&[(1, task)]);
    let (rover, home) = (chain.rovers[0], chain.landers[0]);
    chain.world.run_for(HOUR / 2)?;
    chain.world.cut(rover, home);
    chain.world.run_for(24 * HOUR)?;
    let holds = |world: &Simulation, node| world.node(node).unwrap().locate("t").is_some();
    let far = chain.landers[4..].iter().chain(&chain.rovers[2..]);
    assert_eq!(far.filter(|&&node| holds(&chain.world, node)).count(), 0);

    chain.world.connect(rover, chain.landers[8], FAST);
    assert!(chain.world.wait_for(4 * HOUR, |world| holds(world, rover))?);
    audited(chain.world);
    Ok(())
}

#[test]
fn a_task_is_built_on_a_result_of_a_far_basins_plan() -> Outcome {
    let far = (9, "name = 'u'\ninputs = ['raw/b', 't']\nnear = 'rover-9'");
    let mut chain = Chain::with_tasks(&[LOCAL, far]);
    chain.world.put_now(chain.rovers[0], "raw/a", MB)?;
    chain.world.put_now(chain.rovers[8], "raw/b", MB)?;
    chain.world.run_for(HOUR)?;
    chain.finishes("u")?;
    audited(chain.world);
    Ok(())
}

#[test]
fn a_keeper_repairs_a_copy_that_is_lost_far_away() -> Outcome {
    let Chain { mut world, landers, rovers } = Chain::with_tasks(&[]);
    let (rover, first, last) = (rovers[0], landers[0], landers[8]);
    world.run_for(HOUR)?;
    // The rover leaves one copy at each end of the chain, and is not seen again.
    world.cut(first, landers[1]);
    world.put_now(rover, "raw/a", MB)?;
    world.run_for(10 * MINUTE)?;
    world.cut(rover, first);
    world.cut(last, landers[7]);
    world.connect(rover, last, FAST);
    world.run_for(10 * MINUTE)?;
    world.cut(rover, last);
    world.connect(last, landers[7], FAST);
    world.inject(first, FaultKind::Wipe { lasting: MINUTE });
    world.connect(first, landers[1], FAST);
    let holds =
        |world: &Simulation, node| world.node(node).is_some_and(|n| n.locate("raw/a").is_some());
    assert!(holds(&world, last) && !holds(&world, first));
    let copies = |world: &Simulation| landers.iter().filter(|&&it| holds(world, it)).count();
    assert!(world.wait_for(HOUR, |world| copies(world) >= 2)?);
    audited(world);
    Ok(())
}

#[test]
fn a_release_waits_for_a_far_plan_that_needs_the_data_and_for_no_other() -> Outcome {
    let far = (9, "name = 'u'\ninputs = ['raw/b', 'old/used']\nnear = 'rover-9'");
    let mut chain = Chain::with_tasks(&[far]);
    let (first, last) = (chain.rovers[0], chain.rovers[8]);
    for name in ["old/used", "old/idle"] {
        chain.world.put_now(first, name, MB)?;
        chain.world.run_for(HOUR)?;
    }
    let release = Command::Release { prefixes: vec!["old/".into()], names: Vec::new() };
    chain.world.command(chain.landers[0], release)?;
    chain.world.run_for(HOUR)?;
    chain.world.squeeze(&chain.landers)?;
    let lander = chain.landers[0];
    let has = |world: &Simulation, name| world.node(lander).unwrap().locate(name).is_some();
    assert!(has(&chain.world, "old/used") && !has(&chain.world, "old/idle"));

    chain.world.put_now(last, "raw/b", MB)?;
    chain.finishes("u")?;
    chain.world.run_for(HOUR)?;
    chain.world.squeeze(&chain.landers)?;
    assert!(!has(&chain.world, "old/used"));
    Ok(())
}

#[test]
fn a_far_lander_refuses_a_plan_that_would_bind_a_name_again() -> Outcome {
    let mut chain = Chain::with_tasks(&[LOCAL]);
    chain.world.run_for(2 * HOUR)?;
    let mut rival = chain.world.scenario().submissions[0].plan.def().clone();
    rival.name = "rival".into();
    let refusal = chain.world.command(chain.landers[8], Command::Submit(rival)).unwrap_err();
    assert!(refusal.to_string().contains("already makes t"), "{refusal}");
    Ok(())
}

#[test]
fn raw_data_that_clashes_with_a_far_basin_s_is_flagged_at_both_ends() -> Outcome {
    let flags = |world: &Simulation, node| {
        flagged_names(&[], &world.node(node).unwrap().inspect(0).catalog(), "", 10)
    };
    // Under one rover's own name, in a folder of both, and in none.
    for name in ["raw/rover-1/sol-0/7", "raw/sol-0/frame-7.png", "dem"] {
        let Chain { mut world, landers, rovers } = Chain::with_tasks(&[]);
        for (rover, k) in
            [rovers[0], rovers[8]].into_iter().flat_map(|r| (0..9).map(move |k| (r, k)))
        {
            world.put_now(rover, &format!("raw/sol-0/frame-{}{k}.png", rover.0 + 1), MB)?;
            world.put_now(rover, "raw/alike", MB)?;
        }
        world.run_for(HOUR)?;
        // A rover that had heard of the name would refuse it.
        world.cut(rovers[8], landers[8]);
        world.put_now(rovers[0], name, MB)?;
        // The first copy is stowed by the time that the second is put.
        world.run_for(4 * HOUR)?;
        world.put_rival(rovers[8], name, MB)?;
        world.connect(rovers[8], landers[8], FAST);
        world.run_for(HOUR)?;
        for node in [rovers[0], landers[0], landers[8], rovers[8]] {
            assert_eq!(flags(&world, node), [name]);
            let read = world.node(node).unwrap().inspect(0).choose(name, None).map(drop);
            assert_eq!(read, Err(Unreadable::Ambiguous), "{name} on {node:?}");
        }
    }
    Ok(())
}

#[test]
fn a_clash_is_flagged_where_only_rovers_link_the_landers() -> Outcome {
    // The landers' own link may never have been up, and some of the rovers may meet no lander.
    for (linked_for, between) in [(0, 0), (HOUR, 0), (HOUR, 3)] {
        let Chain { mut world, landers, rovers } = Chain::with_tasks(&[]);
        world.run_for(linked_for)?;
        world.cut(landers[4], landers[5]);
        let mut bridge = vec![rovers[4]];
        bridge.extend((0..between).flat_map(|k| world.ids([&format!("rover-2{k}")])));
        bridge.push(rovers[5]);
        bridge.windows(2).for_each(|pair| world.connect(pair[0], pair[1], FAST));
        world.put_now(rovers[0], "dem", MB)?;
        world.put_rival(rovers[8], "dem", MB)?;
        world.run_for(4 * HOUR)?;
        for node in [rovers[0], landers[0], landers[8], rovers[8]] {
            assert_eq!(read(&world, node, "dem"), Err(Unreadable::Ambiguous), "on {node:?}");
        }
    }
    Ok(())
}

#[test]
fn names_that_tell_their_rover_cost_no_roll() -> Outcome {
    let Chain { mut world, landers, rovers } = Chain::with_tasks(&[]);
    for (sol, frame, k) in
        (0..6).flat_map(|sol| (0..6).flat_map(move |f| [(sol, f, 0), (sol, f, 1)]))
    {
        world.put_now(rovers[k], &format!("raw/rover-{}/sol-{sol}/{frame}/0", k + 1), MB)?;
        world.put_now(rovers[k], &format!("img/sol-{sol}/r{k}_{frame}.png"), MB)?;
        world.run_for(MINUTE)?;
    }
    world.run_for(HOUR)?;
    let count = |node, pick: fn(ShardKey) -> bool| {
        world.node(node).unwrap().ledger().shards().filter(|&(key, _)| pick(key)).count()
    };
    assert_eq!(count(landers[8], |key| matches!(key, ShardKey::Stems(_))), 2);
    assert_eq!(count(landers[0], |key| matches!(key, ShardKey::Roll(..))), 0);
    Ok(())
}

fn read(world: &Simulation, node: NodeId, name: &str) -> Result<(), Unreadable> {
    world.node(node).unwrap().inspect(0).choose(name, None).map(drop)
}

#[test]
fn far_nodes_know_of_a_withdrawal_before_they_have_what_was_built_on_it() -> Outcome {
    let mut chain = Chain::with_tasks(&[LOCAL, (1, "name = 'u'\ninputs = ['t']")]);
    chain.world.put_now(chain.rovers[0], "raw/a", MB)?;
    chain.world.run_for(2 * HOUR)?;
    chain.finishes("u")?;
    let [t, u] = [0, 1].map(|k| TaskId { plan: chain.world.plan_id(k).unwrap(), index: 0 });
    let order = Order::Withdraw { reason: "bad calibration".into(), successor: None };
    let tasks = Vec::from([t.alone()]);
    chain.world.command(chain.landers[0], Command::Order { plan: t.plan, tasks, order })?;
    chain.world.run_for(HOUR)?;
    for node in [chain.landers[8], chain.rovers[8]] {
        let view = chain.world.node(node).unwrap().inspect(0);
        assert_eq!(view.withdrawal(u).map(|(cause, _)| cause), Some(t));
    }
    Ok(())
}

#[test]
fn a_far_rover_knows_what_was_built_on_raw_data_that_clashes() -> Outcome {
    let mut chain = Chain::with_tasks(&[LOCAL, (1, "name = 'u'\ninputs = ['t']")]);
    chain.world.put_now(chain.rovers[0], "raw/a", MB)?;
    chain.world.run_for(2 * HOUR)?;
    chain.finishes("u")?;
    chain.world.put_rival(chain.rovers[3], "raw/a", MB)?;
    chain.world.run_for(HOUR)?;
    let u = TaskId { plan: chain.world.plan_id(1).unwrap(), index: 0 };
    let view = chain.world.node(chain.rovers[8]).unwrap().inspect(0);
    assert_eq!(view.flagged_input(u), Some("raw/a"));
    Ok(())
}

#[test]
fn a_far_rover_refuses_its_raw_data_under_a_task_s_name() -> Outcome {
    let mut chain = Chain::with_tasks(&[LOCAL]);
    chain.world.put_now(chain.rovers[0], "raw/a", MB)?;
    chain.world.cut(chain.landers[4], chain.landers[5]);
    chain.world.run_for(2 * HOUR)?;
    chain.finishes("t")?;
    chain.world.put_rival(chain.rovers[8], "t", MB)?;
    // The other side's bytes are out of reach, and only its tokens can tell of the clash.
    chain.world.cut(chain.landers[2], chain.landers[3]);
    chain.world.connect(chain.landers[4], chain.landers[5], FAST);
    chain.world.run_for(HOUR)?;
    assert_eq!(read(&chain.world, chain.rovers[8], "t"), Err(Unreadable::Superseded));
    Ok(())
}

#[test]
fn far_rovers_refuse_a_name_that_their_plans_made_with_other_bytes() -> Outcome {
    let task =
        |name: &str, k| format!("name = '{name}'\ninputs = ['raw/{k}']\ndeliver = ['rover-{k}']");
    let mut chain = Chain::with_tasks(&[(1, &task("t", 1)), (9, &task("u", 9))]);
    chain.world.cut(chain.landers[4], chain.landers[5]);
    let mut rival = chain.world.scenario().submissions[1].plan.def().clone();
    rival.blocks[0].name = "t".into();
    chain.world.command(chain.rovers[8], Command::Submit(rival))?;
    chain.world.put_now(chain.rovers[0], "raw/1", MB)?;
    chain.world.put_now(chain.rovers[8], "raw/9", MB)?;
    chain.world.run_for(2 * HOUR)?;
    let ends = [chain.rovers[0], chain.rovers[8]];
    assert_eq!(ends.map(|rover| read(&chain.world, rover, "t")), [Ok(()); 2]);
    chain.world.connect(chain.landers[4], chain.landers[5], FAST);
    chain.world.run_for(2 * HOUR)?;
    assert_eq!(ends.map(|rover| read(&chain.world, rover, "t")), [Err(Unreadable::Ambiguous); 2]);
    Ok(())
}

fn seal(prefix: &str) -> Command {
    Command::Seal(Sealing { prefix: prefix.into(), empty: false, partial: false })
}

#[test]
fn a_far_rover_refuses_to_seal_a_folder_of_results() -> Outcome {
    let mut chain = Chain::with_tasks(&[(1, "name = 'site/mesh'\ninputs = []")]);
    chain.world.put_now(chain.rovers[8], "site/frame", MB)?;
    chain.world.run_for(2 * HOUR)?;
    let refusal = chain.world.command(chain.rovers[8], seal("site/")).unwrap_err();
    assert!(refusal.to_string().contains("site/mesh has its output there"), "{refusal}");
    Ok(())
}

#[test]
fn a_skip_spreads_to_a_far_basin_s_plan_whichever_is_heard_of_first() -> Outcome {
    for is_cut in [false, true] {
        let mut chain = Chain::with_tasks(&[LOCAL, (9, "name = 'u'\ninputs = ['t']")]);
        if is_cut {
            chain.world.cut(chain.landers[4], chain.landers[5]);
        }
        chain.world.put_now(chain.rovers[0], "raw/other", MB)?;
        chain.world.run_for(2 * HOUR)?;
        chain.world.command(chain.rovers[0], seal("raw/"))?;
        if is_cut {
            chain.world.connect(chain.landers[4], chain.landers[5], FAST);
        }
        chain.world.run_for(HOUR)?;
        let u = TaskId { plan: chain.world.plan_id(1).unwrap(), index: 0 };
        assert!(chain.world.node(chain.landers[8]).unwrap().ledger().task(u).unwrap().skipped());
    }
    Ok(())
}

#[test]
fn one_file_is_one_plan_at_both_ends_whether_or_not_they_are_in_touch() -> Outcome {
    for is_cut in [false, true] {
        let mut chain = Chain::with_tasks(&[LOCAL]);
        let mut file = chain.world.scenario().submissions[0].plan.def().clone();
        (file.witnesses, file.blocks[0].name) = (Vec::new(), "v".into());
        if is_cut {
            chain.world.cut(chain.landers[4], chain.landers[5]);
        }
        let mut plans = Vec::new();
        for rover in [chain.rovers[0], chain.rovers[8]] {
            chain.world.run_for(2 * HOUR)?;
            match chain.world.command(rover, Command::Submit(file.clone()))? {
                Reply::Submitted { plan, .. } => plans.push(plan),
                other => panic!("{other:?}"),
            }
        }
        assert_eq!(plans[0], plans[1]);
    }
    Ok(())
}

#[test]
fn a_far_basin_s_result_calls_the_token_of_a_task_whose_lead_input_it_is() -> Outcome {
    let mut chain =
        Chain::with_tasks(&[LOCAL, (9, "name = 'u'\ninputs = ['t']\nnear = 'rover-9'")]);
    chain.world.put_now(chain.rovers[0], "raw/a", MB)?;
    chain.world.run_for(HOUR)?;
    chain.finishes("u")?;
    audited(chain.world);
    Ok(())
}

#[test]
fn a_plan_reaches_the_end_of_a_long_chain_of_rovers() -> Outcome {
    for (length, home) in [(6, "lander-1"), (12, "lander-2")] {
        let task = format!(
            "[[tasks]]\nname = 't'\nkind = 'work'\ninputs = ['raw/a']\nruntime = '10s'\n\
             output_size = '1 kB'\ndeadline = '2h'\nnear = 'rover-{length}'"
        );
        let mut world = Script::new().rovers(126, "64 GB").landers(3).submit(home, &task).start();
        let landers = world.ids(["lander-1", "lander-2", "lander-3"]);
        let mut chain = vec![landers[0]];
        chain.extend((1..=length).flat_map(|k| world.ids([&format!("rover-{k}")])));
        world.connect_all(&landers, FAST);
        for pair in chain.windows(2) {
            world.connect(pair[0], pair[1], FAST);
        }
        world.put_now(chain[length], "raw/a", MB)?;
        let is_final = world.wait_for(12 * HOUR, |world| world.audit().is_final("t"))?;
        assert!(is_final, "the plan does not get there");
        audited(world);
    }
    Ok(())
}

/// The lander that they met is neither its home nor a witness.
#[test]
fn a_plan_reaches_the_end_of_a_chain_of_rovers_that_used_to_meet_a_lander() {
    let task = "[[tasks]]\nname = 't'\nkind = 'work'\ninputs = ['raw/a']\nruntime = '10s'\n\
        output_size = '1 kB'\ndeadline = '2h'\nnear = 'rover-8'";
    let witnesses = "witnesses = ['lander-2', 'lander-3', 'lander-4']";
    let mut world = Script::new()
        .rovers(126, "64 GB")
        .landers(4)
        .file("late.toml", &format!("name = 'late'\n{witnesses}\n{task}"))
        .with("[[submit]]\nat = '2h'\nnode = 'lander-2'\nplan = 'late.toml'")
        .start();
    let landers = world.ids(["lander-1", "lander-2", "lander-3", "lander-4"]);
    let rovers = Vec::from_iter((1..=8).flat_map(|k| world.ids([&format!("rover-{k}")])));
    world.connect_all(&landers, FAST);
    for &rover in &rovers {
        world.connect(landers[0], rover, FAST);
    }
    world.run_for(HOUR).unwrap();
    for &rover in &rovers[1..] {
        world.cut(landers[0], rover);
    }
    for pair in rovers.windows(2) {
        world.connect(pair[0], pair[1], FAST);
    }
    world.put_now(rovers[7], "raw/a", MB).unwrap();
    let is_final = world.wait_for(12 * HOUR, |world| world.audit().is_final("t")).unwrap();
    assert!(is_final, "the plan does not get there");
}

#[test]
fn a_request_crosses_the_rover_that_links_two_basins() -> Outcome {
    let Chain { mut world, landers, rovers } = Chain::with_tasks(&[]);
    world.cut(landers[1], landers[2]);
    world.connect(rovers[1], landers[2], FAST);
    world.put_now(rovers[0], "raw/a", MB)?;
    world.run_for(HOUR)?;
    let asker = rovers[5];
    world.command(asker, Command::Fetch(vec!["raw/a".into()]))?;
    assert!(world.wait_for(HOUR, |world| world.node(asker).unwrap().locate("raw/a").is_some())?);
    audited(world);
    Ok(())
}

#[test]
fn a_restarted_rover_still_hears_of_a_series_that_it_has_filed() -> Outcome {
    let limits = SizeLimits { basin_nodes: 4, filed_after: MINUTE, ..SizeLimits::default() };
    let script = Script::new().rovers(2, "64 GB").landers(3);
    let script = script.with("[[release]]\nat = '1h'\nnode = 'lander-1'\nprefix = 'raw/'");
    let mut world = script.start_with(Options { limits, ..Options::default() });
    let chain @ [maker, first, second, rover] =
        world.ids(["rover-1", "lander-1", "lander-2", "rover-2"]);
    for pair in chain.windows(2) {
        world.connect(pair[0], pair[1], FAST);
    }
    let [third] = world.ids(["lander-3"]);
    world.connect(second, third, FAST);
    let series = |world: &Simulation, node| {
        let mut shards = world.node(node).unwrap().ledger().tokens().shards;
        shards.retain(|(key, _)| matches!(key, ShardKey::Packs(it) if it.start.node == maker));
        shards
    };
    world.put_now(maker, "raw/a", MB)?;
    world.run_for(6 * HOUR)?;
    assert!(world.node(rover).unwrap().ledger().is_filed(series(&world, rover)[0].0));

    world.inject(rover, FaultKind::Crash { lasting: MINUTE });
    world.run_for(10 * MINUTE)?;

    // The series gains a pack that no neighbour of the rover keeps.
    world.cut(second, first);
    world.cut(second, third);
    world.connect(first, third, FAST);
    world.put_now(maker, "raw/b", MB)?;
    world.run_for(HOUR)?;
    world.connect(first, second, FAST);
    world.run_for(2 * MINUTE)?;
    assert_eq!(series(&world, rover), series(&world, second));
    audited(world);
    Ok(())
}
