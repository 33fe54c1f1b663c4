//! A repeat that has begun is made again, and keeps what its earlier round had.

use corvid_core::ids::Hash;
use corvid_core::io::{Event, Staged};
use corvid_core::ledger::task::TaskCell;
use corvid_core::node::inspect::Stage;
use corvid_core::pack::Blob;
use corvid_core::plan::{BlockKey, Editions};

use super::*;

/// Its map waits for a frame, and its probe reads nothing. Jobs end only when they are told to.
fn probing() -> Story {
    let mut story = Story::new(false);
    story.bench.slow_jobs = true;
    let blocks =
        [block("map/{sol}", 1, &["table", "frame"], false), block("probe/{sol}", 1, &[], false)];
    let daily = standing(&story.bench, "daily", blocks.into_iter());
    let id = story.bench.submit(0, daily.def());
    story.bench.hosts[0].node.note_deed(id, Deed::new("", Act::Submit, &[]));
    story
}

/// Tells whether the node had a job.
fn fail(bench: &mut Bench, node: usize) -> bool {
    let Some(job) = bench.hosts[node].jobs.pop() else { return false };
    let blob = Blob { hash: Hash::of(job.name.as_bytes()), size: 100, tree: false };
    bench.handle(node, Event::Failed { job: job.id, log: Staged(0), blob });
    true
}

fn probe(story: &Story, node: usize) -> Stage {
    story.bench.hosts[node].node.inspect(0).stage(story.task(node, "probe/12/1"))
}

/// Lets every run fail until the node says that the probe has.
fn fail_until_told(story: &mut Story, told: usize) {
    while probe(story, told) != Stage::Failed {
        assert!(story.bench.now < SOL, "it never fails");
        if !(0..NODES).any(|node| fail(&mut story.bench, node)) {
            story.bench.wait(MINUTE);
        }
        story.bench.drain();
    }
}

#[test]
fn a_failure_holds_until_a_retry_of_any_round() {
    for (is_apart, retries_old) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut story = probing();
        story.bench.drain();
        let old = story.task(0, "probe/12/1");
        if is_apart {
            isolate(&mut story.bench, &[0]);
            story.bench.command(1, Command::TakeOver(old.plan)).unwrap();
        }
        fail_until_told(&mut story, 1);
        story.redo("table", "fix");
        assert_ne!(story.task(0, "probe/12/1"), old);
        story.bench.link_all();
        pass(&mut story.bench, 2);
        assert!((0..NODES).all(|node| probe(&story, node) == Stage::Failed), "{is_apart}");
        let task = if retries_old { old } else { story.task(0, "probe/12/1") };
        let (plan, tasks) = (task.plan, vec![task.alone()]);
        story.bench.command(0, Command::Order { plan, tasks, order: Order::Retry }).unwrap();
        story.bench.put(0, "frame", "");
        pass(&mut story.bench, 2);
        assert!(is_accepted(&story.bench, "probe/12/1") && is_accepted(&story.bench, "map/12/1"));
        assert_eq!(input(&story.bench, "map/12/1"), "fix/table");
    }
}

/// The witnesses give up on the old round while the home, apart, has run the new. Single messages then arrive at random.
#[test]
fn no_task_fails_in_one_round_and_is_accepted_in_another() {
    let mut ends = BTreeSet::new();
    for seed in 0..24 {
        let (mut story, mut rng) = (probing(), StdRng::seed_from_u64(seed));
        story.bench.drain();
        let old = story.task(0, "probe/12/1");
        isolate(&mut story.bench, &[0]);
        story.bench.command(1, Command::TakeOver(old.plan)).unwrap();
        let failures = |bench: &Bench, node: usize| {
            bench.hosts[node].node.ledger().task(old).map_or(0, |it| it.failures().count())
        };
        while (1..NODES).all(|node| failures(&story.bench, node) < 3) {
            assert!(story.bench.now < SOL, "it never fails");
            story.bench.drain();
            if !(1..NODES).any(|node| fail(&mut story.bench, node)) {
                story.bench.wait(MINUTE);
            }
        }
        (1..NODES).for_each(|node| isolate(&mut story.bench, &[node]));
        story.redo("table", "fix");
        story.bench.link_all();
        let mut has_failed = false;
        for _ in 0..2000 {
            let (from, step) = (rng.random_range(0..NODES), rng.random_range(1..NODES));
            let to = (from + step) % NODES;
            // The seed decides how slow the home's news is.
            if from != 0 || rng.random_range(0..=seed % 4) == 0 {
                let _ = story.bench.deliver(from, to) || story.bench.transfer(from, to);
            }
            let cell = story.bench.hosts[to].node.ledger().task(old);
            has_failed |= cell.is_some_and(|it| it.is_given_up());
        }
        pass(&mut story.bench, 3);
        let end = probe(&story, 0);
        assert!(end == Stage::Failed || end == Stage::Accepted && !has_failed, "{seed}: {end:?}");
        ends.insert(end);
    }
    assert!(ends.contains(&Stage::Failed));
}

#[test]
fn runs_that_differed_are_not_settled_by_one_run_of_the_next_round() {
    let mut story = probing();
    story.bench.drain();
    let old = story.task(0, "probe/12/1");
    isolate(&mut story.bench, &[0, 5]);
    let differed = TaskCell { mismatches: 2, ..TaskCell::default() };
    let mut ledger = corvid_core::ledger::Ledger::default();
    ledger.add_to_tasks(old.plan, old.alone(), differed);
    let records = ledger.shards().map(|(key, shard)| Record::Shard(key, shard.clone()));
    story.bench.restart(5, records.map(|it| (it.key(), it)).collect());
    story.bench.link(0, 5);
    story.bench.hosts.iter_mut().for_each(|host| host.jobs.clear());
    story.bench.drain();
    story.redo("table", "fix");
    story.bench.link_all();
    pass(&mut story.bench, 3);
    let new = story.task(0, "probe/12/1");
    assert!(new != old && is_accepted(&story.bench, "probe/12/1"));
    assert!(story.bench.hosts[0].node.inspect(0).is_flagged(new));
    assert!(story.bench.runs.keys().filter(|it| it.0 == new).count() > 1);
}

#[test]
fn an_edition_stays_the_fullest_until_one_has_the_redo() {
    let mut story = Story::new(false);
    story.bench.put(0, "frame/1", "");
    let keys = [BlockKey::Editions(Editions { at: vec![MINUTE], least_percent: 0 })].into();
    let map = block("map/{sol}", 1, &["dark", "table", "frame/1", "frame/2"], false);
    let blocks = [BlockDef { gather: true, keys, ..map }];
    let daily = story.bench.submit(0, standing(&story.bench, "daily", blocks.into_iter()).def());
    story.sign(0, daily);
    let editions = |story: &Story| story.bench.hosts[0].node.inspect(0).editions("map/12/1");
    let before = editions(&story);
    assert_eq!(Vec::from_iter(before.iter().map(|it| it.has)), [3]);
    story.redo("dark", "fix");
    let task = story.task(0, "map/12/1");
    assert_ne!(task.plan, daily);
    assert_eq!(editions(&story), before);
    story.bench.hosts[0].node.make_edition(story.bench.now, task.plan, &[task.alone()]).unwrap();
    let after = editions(&story);
    assert_eq!((after[0].has, &after[1..]), (3, &before[..]));
}

#[test]
fn a_repeat_that_was_filed_while_it_waited_is_made_again() {
    let mut story = Story::new(false);
    let blocks = [block("map/{sol}", 1, &["frame/{sol}", "table"], false)];
    let daily = story.bench.submit(0, standing(&story.bench, "daily", blocks.into_iter()).def());
    story.sign(0, daily);
    while !story.bench.hosts[0].node.ledger().is_filed(ShardKey::Header(daily)) {
        assert!(story.bench.now < 9 * SOL, "it is never filed");
        pass(&mut story.bench, 6);
    }
    story.redo("table", "fix");
    story.bench.put(3, "frame/12", "");
    pass(&mut story.bench, 2);
    assert_eq!(story.bench.accepted[&story.task(0, "map/12/1")].inputs[1].0, "fix/table");
}
