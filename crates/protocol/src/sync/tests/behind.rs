//! A node that is far behind, on a link of 250 kbit/s. The link and the limits are a twentieth of the real
//! ones, so each shard here stands for twenty.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::ledger::decrees::ExactRelease;
use crate::ledger::dossier::DossierId;
use crate::ledger::rolls::Stems;
use crate::ledger::{BatchId, Header};
use crate::time::SECOND;

const SCALE: usize = 20;
const BYTES_A_SECOND: u64 = 250_000 / 8 / SCALE as u64;
const PROMISED: Millis = 60 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Plans,
    FiledPlans,
    /// Their definitions are pulled.
    LongPlans,
    Series,
    Bulk,
    /// The node has earlier versions of it.
    ChangedBulk,
    Releases,
}

fn plan(number: u32) -> PlanId {
    PlanId(digest_of(&number).to_le_bytes())
}

fn tokens(number: u32) -> ShardKey {
    ShardKey::Tasks(BatchId { plan: plan(number), number: 0 })
}

fn add_plan(ledger: &mut Ledger, number: u32, bytes: usize) {
    let (id, homes) = (plan(number), [NodeId(0)][..].into());
    let (name, witnesses, leases) = (format!("{id}-{number}"), Vec::new(), SmallVec::new());
    let header = Header { name, witnesses, tasks: 1_000, submitted: number.into(), homes, leases };
    ledger.add(ShardKey::Header(id), Shard::Header(Shared::new(header)));
    ledger.add_definition(id, &bulk::noise(number, bytes));
    ledger.add_to_tasks(id, 0..1, TaskCell::acceptance(run(0, 0)));
}

impl Kind {
    /// Adds about as many shards as there are numbers.
    fn add(self, ledger: &mut Ledger, numbers: Range<u32>) {
        for number in numbers.clone() {
            let [a, b, c, d, e, f, g, h] = plan(number).0;
            match self {
                Self::Plans | Self::FiledPlans | Self::LongPlans if number % 3 > 0 => {}
                Self::Plans | Self::FiledPlans => add_plan(ledger, number, 32),
                Self::LongPlans => add_plan(ledger, number, 320),
                Self::Series => {
                    let start = StartId { node: NodeId(0), nonce: [a, b, c, d, e, f] };
                    ledger
                        .add_to_pack(PackId { start, seq: 0 }, PackCell::default().take(NodeId(0)));
                }
                Self::Bulk => Self::add_stem(ledger, number, "old"),
                Self::ChangedBulk => Self::add_stem(ledger, number, "new"),
                Self::Releases => {
                    let release =
                        ExactRelease { base: Some([h, g, f, e, d, c, b, a]), ..Default::default() };
                    ledger.add(
                        ShardKey::Release(plan(number).0),
                        Shard::ExactRelease(Shared::new(release)),
                    );
                }
            }
        }
        if self == Self::FiledPlans {
            let plans = numbers.filter(|number| number % 3 == 0).map(plan);
            ledger.file(&Vec::from_iter(plans.map(|it| (DossierId::of_plan(it), Vec::new()))));
        }
    }

    fn add_stem(ledger: &mut Ledger, number: u32, version: &str) {
        let stems = Stems([format!("{version}/{}", plan(number)).into()].into_iter().collect());
        ledger.add(ShardKey::Stems(NodeId(number as u16)), Shard::Stems(Shared::new(stems)));
    }
}

#[derive(Clone, Copy, Debug)]
struct Case {
    kind: Kind,
    shared: u32,
    lacked: u32,
    behind: u16,
    /// Whether the two were level before the backlog came.
    have_met: bool,
    /// For each node, whether it restarts before every contact.
    restarts: [bool; 2],
    contact: Millis,
    delay: Millis,
}

/// A contact of the first two nodes in which messages take their time.
#[derive(Default)]
struct Contact {
    delay: Millis,
    now: Millis,
    /// For each sender, when its last byte will have left, and when each of its messages arrives.
    busy_until: [Millis; 2],
    arrivals: [VecDeque<Millis>; 2],
}

impl Contact {
    fn play_until(&mut self, world: &mut World, end: Millis) {
        loop {
            for from in 0..2 {
                world.push(from);
                let (lane, at) = (&world.lanes[&(from, 1 - from)], usize::from(from));
                for bytes in lane.range(self.arrivals[at].len()..) {
                    let takes = bytes.len() as u64 * SECOND / BYTES_A_SECOND;
                    self.busy_until[at] = self.busy_until[at].max(self.now) + takes;
                    self.arrivals[at].push_back(self.busy_until[at] + self.delay);
                }
            }
            let next = (0..2).filter_map(|at| Some((*self.arrivals[at].front()?, at))).min();
            let Some((time, from)) = next.filter(|&(time, _)| time <= end) else { break };
            self.now = time;
            self.arrivals[from].pop_front();
            world.deliver(from as u16, 1 - from as u16);
        }
        self.now = end;
    }
}

fn scaled_world() -> World {
    let (mut world, real) = (World::new(), SizeLimits::REAL);
    for replica in &mut world.replicas {
        replica.sync.limits = SizeLimits {
            parcel_bytes: real.parcel_bytes / SCALE,
            message_keys: real.message_keys / SCALE,
            unasked_bytes: real.unasked_bytes / SCALE,
            ..real
        };
    }
    world
}

/// The plans that both nodes know from the start.
const KNOWN: Range<u32> = 1 << 30..(1 << 30) + 8;

/// Changes a token of each of those, and gives what a peer must come to know.
fn change_known(world: &mut World, node: u16, task: u32) -> Vec<(ShardKey, Shard)> {
    let accepted = TaskCell::acceptance(run(node, 1));
    world.change(node, |ledger| {
        KNOWN.for_each(|it| ledger.add_to_tasks(plan(it), task..task + 1, accepted.clone()))
    });
    let ledger = &world.replicas[usize::from(node)].ledger;
    KNOWN.map(tokens).map(|key| (key, ledger.shard(key).unwrap().into_owned())).collect()
}

fn knows(world: &World, node: u16, facts: &[(ShardKey, Shard)]) -> bool {
    let ledger = &world.replicas[usize::from(node)].ledger;
    facts.iter().all(|(key, it)| ledger.shard(*key).unwrap().news_in(it).is_none())
}

fn prepare(case: &Case) -> World {
    let &Case { kind, shared, lacked, behind, .. } = case;
    let mut world = scaled_world();
    for node in 0..2 {
        world.change(node, |ledger| {
            KNOWN.for_each(|number| add_plan(ledger, number, 32));
            match kind {
                Kind::ChangedBulk => Kind::Bulk.add(ledger, 0..shared + lacked),
                kind => kind.add(ledger, 0..shared),
            }
        });
    }
    if case.have_met {
        world.link(0, 1);
        world.settle();
        world.cut(0, 1);
    }
    world.change(1 - behind, |ledger| kind.add(ledger, shared..shared + lacked));
    world
}

fn lacked(world: &World, behind: u16) -> usize {
    let has = world.digests(behind);
    world.digests(1 - behind).iter().filter(|line| has.binary_search(line).is_err()).count()
}

/// Plays contacts until the node is level. Each must bring it what ten seconds can carry.
fn catch_up(case: &Case, is_promised: bool) {
    let (mut world, behind) = (prepare(case), case.behind);
    let least = if case.kind == Kind::LongPlans { 40 } else { 200 };
    let mut left = lacked(&world, behind);
    for number in 1.. {
        for node in (0..2).filter(|&node| case.restarts[usize::from(node)]) {
            world.restart(node, number);
            world.push(node);
        }
        let task = 4 * u32::from(number);
        let early = [0, 1].map(|node| change_known(&mut world, node, task + u32::from(node)));
        let mut contact = Contact { delay: case.delay, ..Contact::default() };
        world.link(0, 1);
        contact.play_until(&mut world, case.contact - PROMISED);
        let late = [0, 1].map(|node| change_known(&mut world, node, task + 2 + u32::from(node)));
        for (facts, time) in [(early, PROMISED), (late, case.contact)] {
            contact.play_until(&mut world, time);
            let agree = knows(&world, 1, &facts[0]) && knows(&world, 0, &facts[1]);
            assert!(agree || !is_promised, "known tokens are late in contact {number}: {case:?}");
        }
        let is_level = world.replicas[..2].iter().all(|it| it.sync.is_level());
        world.cut(0, 1);
        let before = std::mem::replace(&mut left, lacked(&world, behind));
        if left == 0 && is_level {
            return;
        }
        let gains = left + least <= before || left == 0 && before > 0;
        assert!(gains, "contact {number} takes {before} shards to {left}: {case:?}");
    }
}

/// Sizes go up to 400,000 real shards that are lacked, beside 300,000 that both have.
#[test]
fn every_contact_brings_known_tokens_first_and_then_more_of_any_backlog() {
    use Kind::*;
    let mut dice = StdRng::seed_from_u64(1);
    for kind in [Plans, FiledPlans, LongPlans, Series, Bulk, ChangedBulk, Releases].repeat(4) {
        let most = if kind == LongPlans { 3_000 } else { 20_000 };
        let case = Case {
            kind,
            shared: *[0, 300, 15_000].choose(&mut dice).unwrap(),
            lacked: *[600, 1_500, most / 2, most].choose(&mut dice).unwrap(),
            behind: dice.random_range(0..2),
            have_met: dice.random(),
            restarts: dice.random(),
            contact: dice.random_range(90..=120) * SECOND,
            delay: *[10, 2 * SECOND].choose(&mut dice).unwrap(),
        };
        catch_up(&case, true);
    }
}

fn restarting(shared: u32, lacked: u32, behind: u16) -> Case {
    let (kind, contact, delay) = (Kind::Plans, 90 * SECOND, SECOND);
    Case { kind, shared, lacked, behind, have_met: false, restarts: [true; 2], contact, delay }
}

#[test]
fn a_wiped_node_that_lacks_two_million_shards_catches_up() {
    catch_up(&restarting(0, 100_000, 1), true);
}

#[test]
fn so_does_one_that_lacks_a_tenth_of_three_million() {
    catch_up(&restarting(135_000, 15_000, 1), false);
}

/// A known issue. A filter of their tokens would take most of the contact.
#[test]
#[should_panic(expected = "known tokens are late")]
fn known_tokens_come_first_beside_three_million_shards() {
    catch_up(&restarting(135_000, 15_000, 1), true);
}

/// A node that has pulled a definition passes it on by itself.
#[test]
fn known_tokens_overtake_new_plans_that_come_during_a_contact() {
    let pushes = [(5_000, 5_000, 32), (5_000, 5, 32), (300, 1, 1_500), (5_000, 1, 2_000)];
    for ((plans, at_once, bytes), is_whole) in
        pushes.into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let mut world = prepare(&Case { have_met: true, ..restarting(0, 0, 1) });
        let mut contact = Contact { delay: SECOND, ..Contact::default() };
        world.link(0, 1);
        contact.play_until(&mut world, 10 * SECOND);
        let add = |ledger: &mut Ledger, number| match is_whole {
            true => add_plan(ledger, number, bytes),
            false => ledger.add_definition(plan(number), &bulk::noise(number, bytes)),
        };
        for first in (0..plans).step_by(at_once as usize) {
            world.change(0, |ledger| (first..first + at_once).for_each(|it| add(ledger, it)));
            world.push(0);
        }
        let facts = change_known(&mut world, 0, 1);
        contact.play_until(&mut world, 10 * SECOND + PROMISED);
        assert!(
            knows(&world, 1, &facts),
            "they wait behind pushes of {at_once} times {bytes} bytes"
        );
        world.settle();
        assert!(world.digests(0) == world.digests(1));
    }
}
