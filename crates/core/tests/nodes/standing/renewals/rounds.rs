//! A repeat is made again several times, and nodes hear of its rounds in any order.

use corvid_core::ids::NodeId;
use corvid_core::node::inspect::Stage;

use super::*;

const ROUNDS: usize = 4;

fn current(bench: &Bench) -> PlanId {
    maker(bench, "map/13/1").unwrap().plan
}

/// Gives the repeat's new plan.
fn remake(bench: &mut Bench, tables: PlanId, round: usize) -> PlanId {
    let before = current(bench);
    revise(bench, 0, tables, &round.to_string());
    pass(bench, 1);
    assert_ne!(current(bench), before);
    current(bench)
}

fn order_first(bench: &mut Bench, node: usize, plan: PlanId, order: Order) {
    let tasks = Vec::from_iter(Some(0..1));
    bench.command(node, Command::Order { plan, tasks, order }).unwrap();
}

/// Node 5 cancels a task of one round, and two other nodes run another. Neither hears of later ones.
fn with_an_order_and_a_vote(ordered: usize, voted: usize) -> (Bench, Vec<PlanId>) {
    let (mut bench, tables) = given();
    let mut rounds = Vec::new();
    for round in 0..ROUNDS {
        rounds.push(if round == 0 { current(&bench) } else { remake(&mut bench, tables, round) });
        if round == ordered {
            isolate(&mut bench, &[5]);
            order_first(&mut bench, 5, rounds[round], Order::Cancel);
        }
        if round == voted {
            isolate(&mut bench, &[1, 3]);
        }
    }
    (bench, rounds)
}

#[test]
fn only_one_round_is_accepted_whichever_a_side_of_the_cut_knew_last() {
    for voted in 0..ROUNDS {
        let (mut bench, rounds) = with_an_order_and_a_vote(0, voted);
        bench.command(1, Command::TakeOver(rounds[voted])).unwrap();
        pass(&mut bench, 36);
        let ran = BTreeSet::from_iter(bench.runs.keys().map(|it| it.0.plan));
        assert!(ran.contains(&rounds[voted]) && ran.contains(&rounds[ROUNDS - 1]), "{voted}");
        bench.link_all();
        pass(&mut bench, 2);
        let mut accepted = BTreeSet::from_iter(bench.accepted.keys().map(|it| it.plan));
        accepted.retain(|it| rounds.contains(it));
        assert_eq!(accepted.len(), 1, "round {voted} had a vote");
        for host in &bench.hosts {
            assert!(host.node.inspect(0).plans_named("daily-13").iter().eq(&accepted));
        }
    }
}

/// Each number below the factorial of their count gives another order.
fn shuffled<T>(mut items: Vec<T>, mut number: usize) -> Vec<T> {
    let take = |left: usize| {
        let at = number % left;
        number /= left;
        items.remove(at)
    };
    Vec::from_iter((1..=ROUNDS + 2).rev().map(take))
}

#[test]
fn rounds_a_vote_and_an_order_end_alike_in_every_order_of_arrival() {
    let (mut story, rounds) = with_an_order_and_a_vote(1, 0);
    let mut news = Vec::from_iter(rounds.iter().map(|&it| shards_of(it, &story, 0)));
    news.push(shards_of(rounds[1], &story, 5));
    story.command(1, Command::TakeOver(rounds[0])).unwrap();
    pass(&mut story, 36);
    news.push(shards_of(rounds[0], &story, 3));
    for disk in &mut news[ROUNDS..] {
        disk.retain(|_, it| matches!(it, Record::Shard(ShardKey::Tasks(_), _)));
    }
    let mut cells = story.hosts[3].node.ledger().tasks(rounds[0], 0..2);
    assert!(cells.any(|(_, cell)| !cell.votes.is_empty()));
    let contested = BTreeSet::from([rounds[0], rounds[ROUNDS - 1]]);
    for number in 0..(1..=ROUNDS + 2).product() {
        let mut bench = Bench::new();
        for news in shuffled(Vec::from_iter(&news), number) {
            tell(&mut bench, 1, news);
        }
        let node = bench.hosts[1].node.inspect(0);
        assert_eq!(BTreeSet::from_iter(node.plans_named("daily-13")), contested, "{number}");
        for &plan in &contested {
            let is_cancelled = |index| {
                bench.hosts[1].node.ledger().task(TaskId { plan, index }).unwrap().cancelled()
            };
            assert_eq!([0, 1].map(is_cancelled), [true, false], "{number}");
        }
        assert!(rounds[1..].iter().all(|&it| node.as_remade(it) == rounds[ROUNDS - 1]), "{number}");
    }
}

#[test]
fn what_a_planner_said_of_any_round_holds_for_the_last() {
    for ordered in 0..ROUNDS {
        let (mut bench, rounds) = with_an_order_and_a_vote(ordered, ROUNDS);
        bench.hosts[5].node.note_deed(rounds[ordered], Deed::new("ann", Act::Cancel, &[]));
        bench.command(5, Command::TakeOver(rounds[ordered])).unwrap();
        bench.link_all();
        pass(&mut bench, 26);
        assert_eq!(["map/13/1", "map/13/2"].map(|it| is_accepted(&bench, it)), [false, true]);
        let state = bench.hosts[0].node.inspect(0).plan_state(current(&bench)).unwrap();
        assert_eq!((state.id, state.homes[0]), (rounds[ROUNDS - 1], NodeId(5)), "{ordered}");
        assert_eq!(state.deeds.iter().filter(|it| it.author == "ann").count(), 1, "{ordered}");
    }
}

#[test]
fn a_correction_of_a_repeat_outlasts_any_number_of_rounds() {
    let (mut bench, tables) = given();
    let map = |k: u32, argument: &str| BlockDef {
        name: format!("map/{{sol}}/{k}"),
        each: Vec::new(),
        args: Vec::from_iter((k == 1).then(|| argument.into())),
        ..block("", 1, &[&format!("table/{k}")], false)
    };
    let file = standing(&bench, "daily", [1, 2].map(|k| map(k, "right")).into_iter());
    let (first, file) = (current(&bench), file.def().clone());
    bench.hosts[0].node.revise(bench.now, first, file).unwrap();
    let right = bench.hosts[0].node.inspect(0).latest("map/13/1").unwrap();
    for round in 1..ROUNDS {
        let plan = remake(&mut bench, tables, round);
        let node = bench.hosts[0].node.inspect(0);
        assert_eq!(Vec::from_iter(node.replaced(plan)), Vec::from_iter(Some(0..1)), "{round}");
        assert_eq!(node.kin(plan, None).unwrap().latest().unwrap()[0].name, right);
    }
}

#[test]
fn a_repeat_whose_next_round_is_on_its_way_still_waits_and_takes_orders() {
    for has_header in [false, true] {
        let (mut bench, tables) = given();
        let (old, atlas) = (current(&bench), atlas(&mut bench));
        pass(&mut bench, 1);
        isolate(&mut bench, &[5]);
        let new = remake(&mut bench, tables, 1);
        let mut news = shards_of(old, &bench, 0);
        let header = shards_of(new, &bench, 0)[&RecordKey::Shard(ShardKey::Header(new))].clone();
        news.extend(has_header.then(|| (header.key(), header)));
        tell(&mut bench, 5, &news);
        let node = bench.hosts[5].node.inspect(0);
        assert_eq!(node.plans_named("daily-13"), [old]);
        assert_eq!(node.stage(TaskId { plan: old, index: 0 }), Stage::Waiting);
        assert_eq!(node.with_suppliers(node.plan_state(atlas.plan).unwrap()).stuck_tasks(), []);
        let state = node.plan_state(old).unwrap();
        assert_eq!(state.changes(&[state.all()], &Order::Cancel), (2, 0));
        order_first(&mut bench, 5, old, Order::Cancel);
        bench.link_all();
        pass(&mut bench, 26);
        assert_eq!(["map/13/1", "map/13/2"].map(|it| is_accepted(&bench, it)), [false, true]);
    }
}
