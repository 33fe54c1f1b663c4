//! Ledgers that meet and part at random, with every message passed through the wire format.

mod behind;
mod bulk;

use std::collections::VecDeque;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;
use crate::ids::{PackId, PlanId, RunId};
use crate::ledger::copies::PackCell;
use crate::ledger::definitions::Definition;
use crate::ledger::runs::{Shared, digest_of};
use crate::ledger::shard::{BATCH_TASKS, SERIES_PACKS};
use crate::ledger::task::{Marks, MarksByte, TaskCell};
use crate::ledger::values::Part;
use crate::wire::Message;

const NODES: u16 = 3;
const PLAN: PlanId = PlanId([7; 8]);

fn start(node: u16, life: u8) -> StartId {
    StartId { node: NodeId(node), nonce: [life; 6] }
}

fn run(node: u16, attempt: u16) -> RunId {
    RunId { start: start(node, 0), attempt }
}

fn part_key(plan: PlanId, number: u32) -> ShardKey {
    ShardKey::Part(Definition::of(plan, &[]), number)
}

struct Replica {
    start: StartId,
    ledger: Ledger,
    sync: Sync,
}

struct World {
    replicas: Vec<Replica>,
    /// What is on its way from one node to another, for each direction of each live link.
    lanes: BTreeMap<(u16, u16), VecDeque<Vec<u8>>>,
    sent_bytes: usize,
}

impl World {
    fn new() -> Self {
        let replica = |node| {
            let start = start(node, 0);
            Replica { start, ledger: Ledger::default(), sync: Sync::new(start) }
        };
        Self { replicas: (0..NODES).map(replica).collect(), lanes: BTreeMap::new(), sent_bytes: 0 }
    }

    /// Lets a replica act, then notes its changes and posts its messages.
    fn act(
        &mut self,
        node: u16,
        action: impl FnOnce(&mut Replica, &mut Vec<(NodeId, SyncMessage)>),
    ) {
        let (replica, mut sent) = (&mut self.replicas[usize::from(node)], Vec::new());
        action(replica, &mut sent);
        for change in replica.ledger.take_changes() {
            replica.sync.note(change);
        }
        for (to, message) in sent {
            let bytes = Message::Sync(message).encode();
            self.sent_bytes += bytes.len();
            self.lanes.get_mut(&(node, to.0)).expect("the link is up").push_back(bytes);
        }
    }

    fn change(&mut self, node: u16, change: impl FnOnce(&mut Ledger)) {
        self.act(node, |replica, _| change(&mut replica.ledger));
    }

    fn push(&mut self, node: u16) {
        self.push_but(node, &[]);
    }

    fn push_but(&mut self, node: u16, skipped: &[NodeId]) {
        self.act(node, |r, sent| r.sync.push(&r.ledger, skipped, &mut |to, m| sent.push((to, m))));
    }

    fn link(&mut self, a: u16, b: u16) {
        self.lanes.extend([((a, b), VecDeque::new()), ((b, a), VecDeque::new())]);
        for (node, peer) in [(a, b), (b, a)] {
            let peer = NodeId(peer);
            self.act(node, |replica, sent| sent.push((peer, replica.sync.open(peer))));
        }
    }

    fn cut(&mut self, a: u16, b: u16) {
        for (node, peer) in [(a, b), (b, a)] {
            self.lanes.remove(&(node, peer));
            self.replicas[usize::from(node)].sync.close(NodeId(peer));
        }
    }

    fn deliver(&mut self, from: u16, to: u16) -> Option<SyncMessage> {
        let bytes = self.lanes.get_mut(&(from, to))?.pop_front()?;
        let Ok(Message::Sync(message)) = Message::decode(&bytes) else { panic!("undecodable") };
        self.act(to, |Replica { ledger, sync, .. }, sent| {
            sync.receive(ledger, NodeId(from), message.clone(), &mut |to, m| sent.push((to, m)));
        });
        Some(message)
    }

    fn settle(&mut self) {
        loop {
            for node in 0..NODES {
                self.push(node);
            }
            let lanes: Vec<_> = self.lanes.keys().copied().collect();
            if lanes.into_iter().filter_map(|(from, to)| self.deliver(from, to)).count() == 0 {
                return;
            }
        }
    }

    /// Plays a whole contact of the first two nodes.
    fn meet_and_count_listings(&mut self) -> usize {
        self.link(0, 1);
        self.deliver(0, 1);
        self.deliver(1, 0);
        let Some(SyncMessage::Summary(listings)) = self.deliver(0, 1) else { panic!("no summary") };
        self.settle();
        self.cut(0, 1);
        listings.len()
    }

    /// Plays a contact of the first two nodes that has time for one large message each way.
    fn meet_briefly(&mut self) {
        self.link(0, 1);
        let mut has_time = [true; 2];
        for (from, to) in [(0, 1), (1, 0)].repeat(20) {
            let is_large = |bytes: &Vec<u8>| match Message::decode(bytes) {
                Ok(Message::Sync(
                    SyncMessage::Compare(it) | SyncMessage::Facts { parcel: it, .. },
                )) => it.shards().len() > 10,
                _ => false,
            };
            if !self.lanes[&(from, to)].front().is_some_and(is_large)
                || std::mem::take(&mut has_time[usize::from(from)])
            {
                self.deliver(from, to);
            }
        }
        self.cut(0, 1);
    }

    /// Plays a contact of the first two nodes that lasts 90 seconds at 250 kbit/s.
    fn meet_thinly(&mut self) {
        self.link(0, 1);
        let mut left = [90 * 250_000 / 8_usize; 2];
        let mut carries = |from: u16| {
            let bytes = self.lanes[&(from, 1 - from)].front()?.len();
            left[usize::from(from)] = left[usize::from(from)].checked_sub(bytes)?;
            self.deliver(from, 1 - from)
        };
        while carries(0).is_some() | carries(1).is_some() {}
        self.cut(0, 1);
    }

    fn restart(&mut self, node: u16, life: u16) {
        for peer in 0..NODES {
            self.cut(node, peer);
        }
        let replica = &mut self.replicas[usize::from(node)];
        replica.start.nonce[..2].copy_from_slice(&life.to_le_bytes());
        replica.sync = Sync::new(replica.start).with_limits(replica.sync.limits);
        // A node that starts reads its whole ledger as news.
        for (key, _) in replica.ledger.changed_since(0) {
            replica.sync.note(Change { key, range: 0..1, source: None });
        }
    }

    fn digests(&self, node: u16) -> Vec<(ShardKey, u64)> {
        self.replicas[usize::from(node)].ledger.changed_since(0)
    }

    fn add_part(&mut self, node: u16, number: u32) {
        let part = Shard::Part(Shared::new(Part(vec![number as u8; 12_000])));
        self.change(node, |ledger| ledger.add(part_key(PLAN, number), part));
    }

    /// Gives each of these batches 2,048 runs, with 50 distinct cells among them.
    fn scatter(&mut self, node: u16, batches: Range<u32>) {
        self.change(node, |ledger| {
            let cells: Vec<_> =
                (0..50).map(|k| Shared::new(TaskCell::acceptance(run(0, k)))).collect();
            for number in batches {
                let batch = crate::ledger::BatchId { plan: PLAN, number };
                let mut runs = crate::ledger::runs::Runs::default();
                for task in batch.tasks() {
                    runs.push(task..task + 1, cells[(task * 7 % 50) as usize].clone());
                }
                ledger.add(ShardKey::Tasks(batch), Shard::Tasks(runs.into()));
            }
        });
    }
}

#[derive(Clone, Debug)]
enum Step {
    Run { first: u32, count: u32, attempt: u16, marks: u8 },
    Accept { first: u32, count: u32 },
    TakePack(u32),
    AddPart(u32),
    AddBallast(u16),
    Link,
    Cut,
    Deliver(usize),
    Push,
    PushToOthers,
    Restart,
    Fold,
}

fn steps() -> impl Strategy<Value = Vec<(u16, u16, Step)>> {
    let tasks = || (0..3 * BATCH_TASKS, prop_oneof![1..4u32, 1..3000u32]);
    let step = prop_oneof![
        4 => (tasks(), 0..3u16, 0..8u8)
            .prop_map(|((first, count), attempt, marks)| Step::Run { first, count, attempt, marks }),
        1 => tasks().prop_map(|(first, count)| Step::Accept { first, count }),
        2 => (0..300u32).prop_map(Step::TakePack),
        2 => (0..3u32).prop_map(|series| Step::TakePack(series * SERIES_PACKS)),
        2 => (0..20u32).prop_map(Step::AddPart),
        2 => (0..200u16).prop_map(Step::AddBallast),
        3 => Just(Step::Link),
        1 => Just(Step::Cut),
        12 => (1..6usize).prop_map(Step::Deliver),
        3 => Just(Step::Push),
        2 => Just(Step::PushToOthers),
        1 => Just(Step::Restart),
        2 => Just(Step::Fold),
    ];
    let other = |(node, offset, step)| (node, (node + offset) % NODES, step);
    prop::collection::vec((0..NODES, 1..NODES, step).prop_map(other), 0..300)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// The reference is one ledger that is given every fact directly.
    #[test]
    fn all_end_with_every_fact_however_links_come_and_go(steps in steps(), is_narrow: bool, has_short_lists: bool) {
        let parcel_bytes = if is_narrow { 1_000 } else { SizeLimits::REAL.parcel_bytes };
        let message_keys = if has_short_lists { 2 } else { SizeLimits::REAL.message_keys };
        let limits = SizeLimits { parcel_bytes, message_keys, ..SizeLimits::REAL };
        let (mut world, mut reference) = (World::new(), Ledger::default());
        world.replicas.iter_mut().for_each(|it| it.sync.limits = limits);
        for (life, (node, other, step)) in steps.into_iter().enumerate() {
            let is_linked = world.lanes.contains_key(&(node, other));
            match step {
                Step::Run { first, count, attempt, marks } => {
                    let fact = TaskCell::run(run(node, attempt), 0, MarksByte(marks).into());
                    reference.add_to_tasks(PLAN, first..first + count, fact.clone());
                    world.change(node, |l| l.add_to_tasks(PLAN, first..first + count, fact));
                }
                Step::Accept { first, count } => {
                    let fact = TaskCell::acceptance(run(node, 0));
                    reference.add_to_tasks(PLAN, first..first + count, fact.clone());
                    world.change(node, |l| l.add_to_tasks(PLAN, first..first + count, fact));
                }
                Step::TakePack(seq) => {
                    let pack = PackId { start: start(0, 0), seq };
                    let fact = PackCell::default().take(NodeId(node));
                    reference.add_to_pack(pack, fact.clone());
                    world.change(node, |ledger| ledger.add_to_pack(pack, fact));
                }
                Step::AddPart(number) => {
                    world.add_part(node, number);
                    let key = part_key(PLAN, number);
                    let part = world.replicas[usize::from(node)].ledger.shard(key);
                    reference.add(key, part.unwrap().into_owned());
                }
                Step::AddBallast(first) => {
                    for (key, shard) in (first..first + 3).map(bulk::ballast) {
                        reference.add(key, shard.clone());
                        world.change(node, |ledger| ledger.add(key, shard));
                    }
                }
                Step::Link if !is_linked => world.link(node, other),
                Step::Link => {}
                Step::Cut => world.cut(node, other),
                Step::Deliver(count) => (0..count).for_each(|_| _ = world.deliver(node, other)),
                Step::Push => world.push(node),
                Step::PushToOthers => world.push_but(node, &[NodeId(other)]),
                Step::Fold => world.change(node, |ledger| _ = ledger.fold(ledger.version())),
                Step::Restart => world.restart(node, life as u16 + 1),
            }
        }
        for (a, b) in [(0, 1), (1, 2)] {
            if !world.lanes.contains_key(&(a, b)) {
                world.link(a, b);
            }
        }
        world.settle();
        for node in 0..NODES {
            prop_assert_eq!(world.digests(node), reference.changed_since(0));
        }
    }
}

#[test]
fn a_skipped_peer_gets_what_it_missed_in_its_next_push_or_contact() {
    for is_cut in [false, true] {
        let mut world = World::new();
        world.link(0, 1);
        world.link(0, 2);
        world.settle();
        for batch in 0..2 {
            world.scatter(0, batch..batch + 1);
            world.push_but(0, &[NodeId(2)]);
        }
        while world.deliver(0, 1).or_else(|| world.deliver(0, 2)).is_some() {}
        assert_eq!([1, 2].map(|node| world.digests(node).len()), [2, 0]);
        if is_cut {
            world.cut(0, 2);
            world.link(0, 2);
        }
        world.settle();
        assert_eq!(world.digests(2), world.digests(0));
    }
}

#[test]
fn a_cut_contact_keeps_what_arrived() {
    let mut whole = World::new();
    whole.scatter(1, 0..200);
    whole.link(0, 1);
    whole.settle();

    let mut world = World::new();
    world.scatter(1, 0..200);
    world.link(0, 1);
    while world.digests(0).is_empty() {
        world.deliver(0, 1);
        world.deliver(1, 0);
    }
    world.cut(0, 1);
    let kept = world.digests(0).len();
    assert!(kept < 200, "it should take several messages");
    world.link(0, 1);
    let mut resent = 0;
    for _ in 0..100 {
        world.deliver(0, 1);
        if let Some(SyncMessage::Facts { parcel, .. }) = world.deliver(1, 0) {
            resent += parcel.shards().len();
        }
    }
    assert_eq!(kept + resent, 200);
    assert_eq!(world.digests(0), whole.digests(0));
}

/// The news takes three large messages. One more contact may go on what the hearer has.
fn assert_brief_contacts_carry_news(mut world: World, teller: u16) {
    world.scatter(teller, 400..600);
    for _ in 0..4 {
        world.meet_briefly();
    }
    assert!(world.digests(0) == world.digests(1), "the news of node {teller} is stuck");
    for _ in 0..2 {
        world.meet_and_count_listings();
    }
    assert_eq!(world.meet_and_count_listings(), 0);
}

#[test]
fn brief_contacts_carry_news_whichever_node_has_it_and_whichever_restarted() {
    for teller in [0, 1] {
        for restarted in [None, Some(0), Some(1)] {
            let mut world = World::new();
            world.scatter(0, 0..200);
            for _ in 0..2 {
                world.meet_and_count_listings();
            }
            if let Some(node) = restarted {
                world.restart(node, 1);
            }
            assert_brief_contacts_carry_news(world, teller);
        }
    }
}

#[test]
fn brief_contacts_do_not_go_on_returning_what_a_long_one_brought() {
    for (giver, teller) in [(0, 1), (1, 0)] {
        let mut world = World::new();
        world.meet_and_count_listings();
        world.scatter(giver, 0..200);
        world.meet_and_count_listings();
        assert_brief_contacts_carry_news(world, teller);
    }
}

#[test]
fn nor_if_it_brought_more_shards_than_a_list_holds() {
    let mut world = World::new();
    world.meet_and_count_listings();
    world.change(0, |ledger| {
        let accepted = TaskCell::acceptance(run(0, 0));
        ledger.add_to_tasks(PlanId([1; 8]), 0..16_000 * BATCH_TASKS, accepted);
    });
    world.scatter(0, 0..200);
    world.link(0, 1);
    world.settle();
    world.cut(0, 1);
    world.scatter(1, 400..600);
    (0..12).for_each(|_| world.meet_briefly());
    assert!(world.digests(0) == world.digests(1), "the news of node 1 is stuck");
}

#[test]
fn a_change_crosses_among_folded_shards_that_are_listed_again() {
    let pack = |series| PackId { start: start(0, 0), seq: series * SERIES_PACKS };
    let first = PackCell::default().take(NodeId(0));
    let second = first.take(NodeId(1));
    let mut world = World::new();
    world.change(0, |ledger| {
        for series in 0..5 {
            ledger.add_to_pack(pack(series), first.clone());
            ledger.add_to_pack(pack(series), second.clone());
        }
        ledger.fold(ledger.version());
    });
    world.meet_and_count_listings();
    world.change(1, |ledger| ledger.add_to_pack(pack(3), second.take(NodeId(2))));
    world.link(0, 1);
    world.deliver(1, 0);
    world.cut(0, 1);
    assert_eq!(world.meet_and_count_listings(), 1);
    assert_eq!(world.digests(0), world.digests(1));
}

#[test]
fn the_side_that_is_behind_sends_no_state() {
    for (ahead, behind) in [(0, 1), (1, 0)] {
        let mut world = World::new();
        let begun = TaskCell::run(run(0, 0), 0, Marks::NONE);
        world.change(behind, |ledger| ledger.add_to_tasks(PLAN, 0..4 * BATCH_TASKS, begun));
        world.scatter(ahead, 0..4);
        world.link(0, 1);
        for _ in 0..20 {
            world.deliver(ahead, behind);
            if let Some(SyncMessage::Compare(parcel) | SyncMessage::Facts { parcel, .. }) =
                world.deliver(behind, ahead)
            {
                assert!(parcel.shards().is_empty());
            }
        }
        assert_eq!(world.digests(0), world.digests(1));
    }
}

#[test]
fn nodes_that_are_level_meet_again_for_a_few_bytes() {
    let mut world = World::new();
    world.scatter(0, 0..100);
    for _ in 0..3 {
        world.sent_bytes = 0;
        world.link(0, 1);
        world.settle();
        world.cut(0, 1);
    }
    assert!(world.sent_bytes < 100, "{} bytes", world.sent_bytes);
}

#[test]
fn a_token_change_waits_behind_one_window_of_parts_and_each_part_comes_once() {
    let mut world = World::new();
    for number in 0..100 {
        world.add_part(0, number);
        world.add_part(2, number);
    }
    world.link(0, 1);
    world.link(1, 2);
    let mut parts = 0;
    for _ in 0..300 {
        for source in [0, 2] {
            while world.deliver(1, source).is_some() {}
            let is_part = |m: &&Vec<u8>| Message::decode(m).unwrap().kind() == "plans";
            assert!(world.lanes[&(source, 1)].iter().filter(is_part).count() <= parts::WINDOW);
            parts += usize::from(matches!(world.deliver(source, 1), Some(SyncMessage::Part(_))));
        }
    }
    assert_eq!((parts, world.digests(1)), (100, world.digests(0)));
}

#[test]
fn a_small_definition_comes_no_later_than_its_tokens_beside_a_large_one() {
    let mut world = World::new();
    let large = Shard::Part(Shared::new(Part(vec![0; 60_000])));
    world.change(0, |ledger| ledger.add(part_key(PlanId([1; 8]), 0), large));
    world.add_part(0, 0);
    world.scatter(0, 0..100);
    world.link(0, 1);
    while world.digests(1).is_empty() {
        assert!(world.deliver(0, 1).or_else(|| world.deliver(1, 0)).is_some());
    }
    let has = |plan| world.replicas[1].ledger.shard(part_key(plan, 0)).is_some();
    assert!(world.digests(1).len() < 100 && has(PLAN) && !has(PlanId([1; 8])));
}

#[test]
fn folded_shards_are_listed_together_and_a_difference_among_them_still_crosses() {
    let pack = |seq| PackId { start: start(0, 0), seq };
    let first = PackCell::default().take(NodeId(0));
    let second = first.take(NodeId(1));
    for ahead in [None, Some(0), Some(1)] {
        let mut world = World::new();
        for node in [0, 1] {
            world.change(node, |ledger| {
                let own = (ahead == Some(node)).then(|| (pack(5001), second.take(NodeId(2))));
                let shared = (0..300).flat_map(|k| {
                    [&first, &second].map(|it| (pack(k * SERIES_PACKS + 9), it.clone()))
                });
                for (pack, fact) in shared.chain(own) {
                    ledger.add_to_pack(pack, fact);
                }
                ledger.fold(ledger.version());
            });
        }
        assert_eq!(world.meet_and_count_listings(), 2);
        assert_eq!(world.digests(0), world.digests(1));
    }
}

#[test]
fn nodes_that_meet_again_send_only_the_slices_that_changed() {
    let mut world = World::new();
    world.scatter(0, 0..10);
    // The second meeting tells each that the other has what the first one brought.
    for _ in 0..2 {
        world.meet_and_count_listings();
    }
    for (node, task) in [(0, 5), (1, 1500)] {
        let flag = TaskCell { mismatches: 2, ..TaskCell::default() };
        for task in (0..10).map(|batch| batch * BATCH_TASKS + task) {
            world.change(node, |ledger| ledger.add_to_tasks(PLAN, task..task + 1, flag.clone()));
        }
    }
    world.link(0, 1);
    let mut runs = 0;
    for (from, to) in [(0, 1), (1, 0)].repeat(20) {
        if let Some(SyncMessage::Compare(parcel) | SyncMessage::Facts { parcel, .. }) =
            world.deliver(from, to)
        {
            runs += parcel.shards().iter().map(|(_, shard)| shard.run_count()).sum::<usize>();
        }
    }
    assert_eq!(world.digests(0), world.digests(1));
    assert!(runs <= 2 * 10 * 64, "{runs} runs of {}", 10 * BATCH_TASKS);
}

#[test]
fn a_fact_that_came_by_two_ways_goes_back_by_neither() {
    let mut world = World::new();
    for (a, b) in [(0, 1), (0, 2), (1, 2)] {
        world.link(a, b);
    }
    world.settle();
    let accepted = TaskCell::acceptance(run(0, 0));
    world.change(0, |ledger| ledger.add_to_tasks(PLAN, 0..5, accepted));
    world.push(0);
    assert!(world.deliver(0, 1).is_some() && world.deliver(0, 2).is_some());
    world.push(1);
    assert!(world.deliver(1, 2).is_some());
    world.push(2);
    assert!(world.lanes.values().all(VecDeque::is_empty));
}

fn knowing_plans(nodes: Range<u16>, plans: u32) -> World {
    let mut world = World::new();
    for node in nodes {
        world.change(node, |ledger| {
            for number in 0..plans {
                let plan = PlanId(digest_of(&number).to_le_bytes());
                ledger.add(part_key(plan, 0), Shard::Part(Shared::new(Part(plan.0.into()))));
            }
        });
        world.push(node);
    }
    world
}

/// These nodes have just started, and know so many plans. Gives the bytes that the first two exchange until they agree.
fn bytes_until_agreed(nodes: Range<u16>, plans: u32) -> usize {
    let mut world = knowing_plans(nodes, plans);
    world.scatter(0, 0..1);
    world.link(0, 1);
    world.settle();
    assert!(world.digests(0) == world.digests(1));
    world.sent_bytes
}

#[test]
fn nodes_agree_after_a_restart_however_many_plans_they_know() {
    assert!(bytes_until_agreed(0..2, 300_000) < 300_000 * 20, "shards were sent that both have");
}

#[test]
fn a_cut_contact_does_not_make_the_next_list_outlast_a_contact() {
    let mut world = knowing_plans(0..2, 300_000);
    world.link(0, 1);
    world.settle();
    world.cut(0, 1);
    world.scatter(1, 0..1);
    world.link(0, 1);
    world.deliver(1, 0);
    world.cut(0, 1);
    world.sent_bytes = 0;
    world.link(0, 1);
    world.settle();
    assert!(world.digests(0) == world.digests(1));
    assert!(world.sent_bytes < 20 * 250_000 / 8, "{} bytes", world.sent_bytes);
}

#[test]
fn a_new_node_gets_all_plans_however_many_there_are() {
    assert!(bytes_until_agreed(0..1, 300_000) > 300_000 * 8);
}

#[test]
fn nodes_agree_in_one_thin_contact_after_a_restart_however_many_plans_they_know() {
    let two_seconds = 2 * 250_000 / 8;
    for plans in [10_000, 300_000] {
        assert!(bytes_until_agreed(0..2, plans) < two_seconds, "{plans} plans");
    }
}

#[test]
fn so_do_nodes_on_a_far_link() {
    let mut world = knowing_plans(0..2, 300_000);
    world.link(0, 1);
    for (node, peer) in [(0, 1), (1, 0)] {
        world.replicas[node].sync.note_far(NodeId(peer), 10 * crate::time::SECOND);
    }
    world.settle();
    assert!(world.sent_bytes < 90 * 250_000 / 8, "the list outlasts a contact");
}

#[test]
fn a_narrowed_list_leaves_out_nothing_that_only_one_side_has() {
    for apart in [1, 300, 5_000] {
        let mut world = knowing_plans(0..2, 10_000);
        for (node, number) in (0..2).flat_map(|node| (0..apart).map(move |it| (node, it))) {
            let plan = PlanId(digest_of(&("own", node, number)).to_le_bytes());
            let part = Shard::Part(Shared::new(Part(plan.0.into())));
            world.change(node, |ledger| ledger.add(part_key(plan, 0), part));
        }
        world.link(0, 1);
        world.settle();
        assert!(world.digests(0) == world.digests(1));
        assert_eq!(world.digests(0).len(), 10_000 + 2 * apart);
    }
}

#[test]
fn news_of_both_crosses_in_one_thin_contact_after_a_restart() {
    let mut world = knowing_plans(0..2, 300_000);
    for node in 0..2 {
        world.scatter(node, node.into()..u32::from(node) + 1);
    }
    world.meet_thinly();
    assert!(world.digests(0) == world.digests(1), "the list outlasts a contact");
}

/// Only the node that was brought them counts the plans as changed, so the two lists are unlike.
#[test]
fn thin_contacts_carry_news_after_a_long_one_however_much_that_brought() {
    for giver in [0, 1] {
        let mut world = knowing_plans(giver..giver + 1, 300_000);
        world.link(0, 1);
        world.settle();
        world.cut(0, 1);
        world.scatter(0, 0..2);
        world.scatter(1, 1..3);
        (0..2).for_each(|_| world.meet_thinly());
        assert!(world.digests(0) == world.digests(1), "news is stuck after node {giver} gave");
    }
}

#[test]
fn thin_contacts_bring_a_new_node_some_plans_however_many_it_lacks() {
    let mut world = knowing_plans(0..1, 300_000);
    (0..2).for_each(|_| world.meet_thinly());
    assert!(!world.digests(1).is_empty(), "the contacts bring nothing");
}

#[test]
fn a_list_that_takes_less_than_a_round_trip_goes_at_once() {
    let mut world = knowing_plans(0..2, 20_000);
    world.link(0, 1);
    world.replicas[0].sync.note_far(NodeId(1), 8 * crate::time::MINUTE);
    world.deliver(0, 1);
    world.deliver(1, 0);
    assert!(matches!(world.deliver(0, 1), Some(SyncMessage::SummaryPart(_))));
}
