//! Plays the parts of a fleet that are out of touch with each other side by side.
//!
//! Nodes affect each other only in a contact, and the contacts are known beforehand. So time is
//! cut, for each group of linked nodes, wherever the group gains or loses a member. Each such
//! *stretch* can be played as soon as its nodes' earlier stretches are over, however far the rest
//! of the fleet has come.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use corvid_core::ids::NodeId;
use rayon::ScopeFifo;

use crate::agenda::{Micros, micros};
use crate::network::LinkId;
use crate::world::{Host, Log, Setting, World};

struct Stretch {
    nodes: Vec<NodeId>,
    end: Micros,
    /// For each of its nodes that has one, the next stretch.
    followers: Vec<usize>,
    /// How many of its nodes are still in an earlier stretch.
    awaited: AtomicUsize,
    log: Mutex<Log>,
}

/// Follows the groups through time.
struct Cutter {
    /// For each node, the other end of each contact that it is in.
    peers: Vec<Vec<NodeId>>,
    /// For each node, its latest stretch.
    latest: Vec<Option<usize>>,
    stretches: Vec<Stretch>,
}

impl Cutter {
    fn group_of(&self, node: NodeId) -> Vec<NodeId> {
        let mut seen = vec![false; self.peers.len()];
        seen[node.index()] = true;
        let (mut group, mut next) = (vec![node], 0);
        while let Some(member) = group.get(next) {
            let peers = self.peers[member.index()].iter();
            group.extend(peers.filter(|peer| !std::mem::replace(&mut seen[peer.index()], true)));
            next += 1;
        }
        group
    }

    /// Ends the group's stretch, unless all of it has come that far.
    fn cut(&mut self, nodes: Vec<NodeId>, end: Micros) {
        let is_there =
            |node: &NodeId| self.latest[node.index()].is_some_and(|k| self.stretches[k].end == end);
        if nodes.iter().all(is_there) {
            return;
        }
        let (number, mut awaited) = (self.stretches.len(), 0);
        for node in &nodes {
            if let Some(before) = self.latest[node.index()].replace(number) {
                self.stretches[before].followers.push(number);
                awaited += 1;
            }
        }
        let (followers, awaited, log) = (Vec::new(), awaited.into(), Mutex::default());
        self.stretches.push(Stretch { nodes, end, followers, awaited, log });
    }

    fn link(&mut self, LinkId([a, b]): LinkId, at: Micros) {
        let group = self.group_of(a);
        if !group.contains(&b) {
            self.cut(group, at);
            self.cut(self.group_of(b), at);
        }
        self.peers[a.index()].push(b);
        self.peers[b.index()].push(a);
    }

    fn unlink(&mut self, LinkId([a, b]): LinkId, at: Micros) {
        for (node, peer) in [(a, b), (b, a)] {
            let peers = &mut self.peers[node.index()];
            peers.swap_remove(peers.iter().position(|&p| p == peer).expect("they were linked"));
        }
        let group = self.group_of(a);
        if !group.contains(&b) {
            self.cut([group, self.group_of(b)].concat(), at);
        }
    }
}

/// The stretches from the world's time to `end`, each after those that it waits for.
fn stretches(world: &World, end: Micros) -> Vec<Stretch> {
    let (now, scenario) = (world.time, &world.setting.scenario);
    let before = |time| scenario.contacts.partition_point(|contact| micros(contact.start) < time);
    let coming = scenario.contacts[before(now)..before(end)].iter().map(|contact| {
        (LinkId::between(contact.a, contact.b), micros(contact.start)..micros(contact.end))
    });
    let present = world.contacts().into_iter().map(|(link, until)| (link, now..until));
    // The end of a contact still touches both nodes, so they part just after it.
    let edges = |(link, span): (LinkId, Range<Micros>)| {
        [(span.start, false, link), (span.end.saturating_add(1), true, link)]
    };
    let mut edges: Vec<_> = present.chain(coming).flat_map(edges).filter(|e| e.0 < end).collect();
    edges.sort_unstable();

    let count = scenario.fleet.nodes.len();
    let (peers, latest) = (vec![Vec::new(); count], vec![None; count]);
    let mut cutter = Cutter { peers, latest, stretches: Vec::new() };
    for (at, parts, link) in edges {
        if parts { cutter.unlink(link, at) } else { cutter.link(link, at) }
    }
    for node in scenario.fleet.ids() {
        cutter.cut(cutter.group_of(node), end);
    }
    cutter.stretches
}

/// No lock is ever contended: a host is in one stretch at a time.
struct Stage {
    setting: Arc<Setting>,
    hosts: Vec<Mutex<Option<Box<Host>>>>,
    stretches: Vec<Stretch>,
}

impl Stage {
    fn take(&self, node: NodeId) -> Box<Host> {
        self.hosts[node.index()].lock().unwrap().take().expect("its last stretch is over")
    }

    fn put_back(&self, world: &mut World) {
        for host in world.hosts.take_all() {
            let place = &self.hosts[host.id.index()];
            *place.lock().unwrap() = Some(host);
        }
    }

    fn play(&self, stretch: &Stretch) {
        let hosts = stretch.nodes.iter().map(|&node| self.take(node));
        let mut world = World::of(self.setting.clone(), 0, hosts);
        world.play(stretch.end);
        self.put_back(&mut world);
        *stretch.log.lock().unwrap() = world.log;
    }

    /// Plays a stretch, and gives those that waited only for it.
    fn play_and_release(&self, stretch: &Stretch) -> impl Iterator<Item = &Stretch> {
        self.play(stretch);
        let followers = stretch.followers.iter().map(|&number| &self.stretches[number]);
        followers.filter(|follower| follower.awaited.fetch_sub(1, Ordering::AcqRel) == 1)
    }

    /// Plays a stretch, and then those that waited only for it. The first of them stays on this
    /// thread, whose cache has its hosts.
    fn play_from<'a>(&'a self, first: &'a Stretch, scope: &ScopeFifo<'a>) {
        let mut next = Some(first);
        while let Some(stretch) = next {
            let mut ready = self.play_and_release(stretch);
            next = ready.next();
            for other in ready {
                scope.spawn_fifo(|scope| self.play_from(other, scope));
            }
        }
    }
}

/// Plays all that happens before `end`, while this thread does something else `meanwhile`. The
/// logs come back in an order that the number of threads does not change.
pub fn play(world: &mut World, end: Micros, meanwhile: impl FnOnce()) -> Vec<Log> {
    let (setting, stretches) = (world.setting.clone(), stretches(world, end));
    let fleet = &setting.scenario.fleet;
    let hosts = fleet.ids().map(|_| Mutex::default()).collect();
    let stage = &Stage { setting: setting.clone(), hosts, stretches };
    stage.put_back(world);
    let is_first = |stretch: &&Stretch| stretch.awaited.load(Ordering::Relaxed) == 0;
    let firsts: Vec<_> = stage.stretches.iter().filter(is_first).collect();
    if setting.options.parallel {
        rayon::in_place_scope_fifo(|scope| {
            for first in firsts {
                scope.spawn_fifo(|scope| stage.play_from(first, scope));
            }
            meanwhile();
        });
    } else {
        meanwhile();
        // Depth first, so that the hosts of a stretch are still in the cache for their next.
        let mut ready = firsts;
        while let Some(stretch) = ready.pop() {
            ready.extend(stage.play_and_release(stretch));
        }
    }
    *world = World::of(setting.clone(), end - 1, fleet.ids().map(|node| stage.take(node)));
    let logs = stage.stretches.iter().map(|stretch| stretch.log.lock().unwrap());
    logs.map(|mut log| std::mem::take(&mut *log)).collect()
}
