//! One pack's copies, through evictions, false suspicion, lost disks and delays of any length.
//!
//! A node may hear any token ever written just before it acts, and may suspect anyone.

use std::collections::BTreeSet;

use corvid_core::fleet::Role::{self, Archive, Lander, Rover};
use corvid_core::ids::NodeId;
use corvid_core::ledger::copies::{CopyToken, PackCell};
use corvid_core::ledger::runs::Lattice;
use serde::Serialize;

use crate::explore::{Broken, Model, bound, breaks, holds, holds_on_walks};
use crate::node;

const TOO_FEW: Broken = "a saved pack has fewer copies than its one fault explains";
const UNREPAIRED: Broken = "in full contact, the pack is not kept by two nodes that have it";
const UNDRAINED: Broken = "in full contact, a keeper has a lesser role than a node with a copy";
const RESTLESS: Broken = "in full contact, nodes take tokens for ever";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    GiverHandsOffSlots,
    RankFixedWhenTaken,
    CountsAnyTwoTokens,
    NoRetraction,
    RetakesUnderItsEqual,
}

#[derive(Clone, Copy, Debug)]
struct Copies {
    roles: &'static [Role],
    /// Bounds the tokens taken and retracted.
    tokens: usize,
    /// Each comes only after the last is repaired.
    faults: u8,
    flaw: Option<Flaw>,
}

const BASIN: Copies =
    Copies { roles: &[Rover, Rover, Lander, Lander], tokens: 4, faults: 1, flaw: None };

#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "the fields are read in traces")]
enum Action {
    Fetch { to: usize, from: usize, custody: bool },
    Speak { node: usize, heard: CopyToken, suspect: Option<usize> },
    Evict(usize),
    Give { from: usize, to: usize },
    Fault(usize, Fault),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Rot,
    Wipe,
    /// To a disk that has the bytes, but not the node's last token.
    RollBack,
}

#[derive(Clone, Default, PartialEq, Serialize)]
struct Holder {
    has_bytes: bool,
    cell: PackCell,
}

#[derive(Clone, PartialEq, Serialize)]
struct World {
    nodes: Vec<Holder>,
    written: BTreeSet<CopyToken>,
    faults: u8,
    unrepaired: bool,
}

fn fact(token: CopyToken) -> PackCell {
    PackCell { top: smallvec::smallvec![token], ..PackCell::default() }
}

impl World {
    fn write(&mut self, index: usize, fact: &PackCell) {
        self.nodes[index].cell.join(fact);
        self.written.extend(&fact.top);
    }

    /// What a node that had heard everything would know.
    fn truth(&self) -> PackCell {
        let mut cell = PackCell::default();
        for &token in &self.written {
            cell.join(&fact(token));
        }
        cell
    }

    fn is_repaired(&self) -> bool {
        let truth = self.truth();
        let honoured = |token: &CopyToken| {
            let holder = &self.nodes[token.node.index()];
            holder.has_bytes && holder.cell.top.contains(token)
        };
        truth.saved() && truth.top.iter().all(honoured)
    }
}

impl Copies {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// The token that a node takes or retracts, on what it knows.
    fn speech(&self, index: usize, holder: &Holder, suspect: Option<usize>) -> Option<PackCell> {
        let (me, cell) = (node(index), &holder.cell);
        if !holder.has_bytes {
            return cell.retract(me).filter(|_| !self.has(Flaw::NoRetraction));
        }
        let role = |other: NodeId| match self.flaw {
            Some(Flaw::RankFixedWhenTaken) => (Rover, false),
            Some(Flaw::RetakesUnderItsEqual) => (self.roles[other.index()], other == me),
            _ => (self.roles[other.index()], false),
        };
        let calls = |cell: &PackCell| cell.calls_on(me, role, |n| Some(n.index()) == suspect);
        calls(cell).then(|| cell.take_tidily(me, self.rest_on(index), |cell| !calls(cell)))
    }

    /// Whether the node has one of the two highest roles, and is no rover.
    fn rest_on(&self, index: usize) -> bool {
        let role = self.roles[index];
        role > Rover && self.roles.iter().filter(|&&other| other > role).count() < 2
    }

    fn fetch(&self, world: &mut World, to: usize, from: usize, custody: bool) {
        let offered = world.nodes[from].cell.clone();
        let holder = &mut world.nodes[to];
        holder.cell.join(&offered);
        holder.has_bytes = true;
        let content =
            |cell: &PackCell| !cell.calls_on(node(to), |n| self.roles[n.index()], |_| false);
        let asked = (custody && !holder.cell.kept_by(node(to)))
            .then(|| holder.cell.take_tidily(node(to), self.rest_on(to), content));
        if let Some(token) = asked.or_else(|| self.speech(to, holder, None)) {
            world.write(to, &token);
        }
    }

    /// What the node knows when it deletes, if any two tokens that it could hear allow that.
    fn eviction(&self, world: &World, index: usize) -> Vec<PackCell> {
        let mut cells = Vec::new();
        for (a, b) in
            world.written.iter().flat_map(|a| world.written.range(..a).map(move |b| (a, b)))
        {
            let mut cell = world.nodes[index].cell.clone();
            if self.has(Flaw::CountsAnyTwoTokens) {
                cell.top.retain(|token| token.node != node(index));
            }
            for &token in [a, b] {
                cell.join(&fact(token));
            }
            if cell.acknowledgments(node(index), |_| false).is_some() && !cells.contains(&cell) {
                cells.push(cell);
            }
        }
        cells
    }

    /// Puts all nodes in contact and suspects nobody, until no node has more to say.
    fn settle(&self, world: &World) -> Result<(), Broken> {
        let mut nodes = world.nodes.clone();
        let mut truth = world.truth();
        for _ in 0..4 * nodes.len() {
            for holder in &mut nodes {
                holder.cell = truth.clone();
            }
            let speeches = nodes.iter().enumerate().filter_map(|(k, n)| self.speech(k, n, None));
            for fact in speeches {
                truth.join(&fact);
            }
            if truth != nodes[0].cell {
                continue;
            }
            if !truth.saved() {
                // A holder offers an unsaved pack, and a node without it fetches it.
                let Some(empty) = nodes.iter_mut().find(|holder| !holder.has_bytes) else { break };
                empty.has_bytes = true;
                continue;
            }
            let least = truth.keepers().map(|keeper| self.roles[keeper.index()]).min();
            let idle = |k: usize| nodes[k].has_bytes && !truth.kept_by(node(k));
            return if truth.keepers().any(|keeper| !nodes[keeper.index()].has_bytes) {
                Err(UNREPAIRED)
            } else if (0..nodes.len()).any(|k| idle(k) && Some(self.roles[k]) > least) {
                Err(UNDRAINED)
            } else {
                Ok(())
            };
        }
        Err(if truth.saved() { RESTLESS } else { UNREPAIRED })
    }
}

impl Model for Copies {
    type State = World;
    type Action = Action;

    /// The producer and one other node have just saved the pack.
    fn initial(&self) -> World {
        let nodes = vec![Holder::default(); self.roles.len()];
        let mut world = World { nodes, written: BTreeSet::new(), faults: 0, unrepaired: false };
        self.fetch(&mut world, 0, 0, true);
        self.fetch(&mut world, 1, 0, true);
        world
    }

    fn steps(&self, world: &World) -> Vec<(Action, World)> {
        let mut steps = Vec::new();
        let mut step = |action, change: &dyn Fn(&mut World)| {
            let mut next = world.clone();
            change(&mut next);
            next.unrepaired = next.unrepaired && !next.is_repaired();
            if next.written.len() <= self.tokens && next != *world {
                steps.push((action, next));
            }
        };
        let all = 0..self.roles.len();
        for (index, holder) in world.nodes.iter().enumerate() {
            for &heard in &world.written {
                let mut informed = holder.clone();
                informed.cell.join(&fact(heard));
                let suspects = informed.cell.keepers().map(NodeId::index).filter(|&k| k != index);
                for suspect in [None].into_iter().chain(suspects.map(Some)) {
                    let Some(token) = self.speech(index, &informed, suspect) else { continue };
                    step(Action::Speak { node: index, heard, suspect }, &|next| {
                        next.nodes[index] = informed.clone();
                        next.write(index, &token);
                    });
                    break;
                }
            }
            if !holder.has_bytes {
                continue;
            }
            for to in all.clone().filter(|&to| to != index) {
                for custody in
                    [false, true].into_iter().filter(|&c| c || !world.nodes[to].has_bytes)
                {
                    let action = Action::Fetch { to, from: index, custody };
                    step(action, &|next| self.fetch(next, to, index, custody));
                }
                if self.has(Flaw::GiverHandsOffSlots)
                    && world.nodes[to].has_bytes
                    && holder.cell.saved()
                    && holder.cell.kept_by(node(index))
                    && !holder.cell.kept_by(node(to))
                {
                    step(Action::Give { from: index, to }, &|next| {
                        next.write(index, &holder.cell.take(node(to)));
                        next.nodes[index].has_bytes = false;
                    });
                }
            }
            for cell in self.eviction(world, index) {
                let evicted = Holder { has_bytes: false, cell };
                step(Action::Evict(index), &|next| next.nodes[index] = evicted.clone());
            }
            if world.faults < self.faults && !world.unrepaired {
                for fault in [Fault::Rot, Fault::Wipe, Fault::RollBack] {
                    let cell =
                        if fault == Fault::Rot { holder.cell.clone() } else { PackCell::default() };
                    step(Action::Fault(index, fault), &|next| {
                        next.nodes[index] =
                            Holder { has_bytes: fault == Fault::RollBack, cell: cell.clone() };
                        (next.faults, next.unrepaired) = (world.faults + 1, true);
                    });
                }
            }
        }
        steps
    }

    fn check(&self, world: &World) -> Result<(), Broken> {
        let copies = world.nodes.iter().filter(|holder| holder.has_bytes).count();
        if copies + usize::from(world.unrepaired) < 2 {
            return Err(TOO_FEW);
        }
        self.settle(world)
    }
}

fn flawed(flaw: Flaw) -> Copies {
    Copies { flaw: Some(flaw), ..BASIN }
}

#[test]
fn simultaneous_evictions_leave_two_copies() {
    holds(Copies { tokens: bound(5, 7), faults: 0, ..BASIN });
}

#[test]
fn a_lost_disk_leaves_one_copy_and_is_repaired() {
    holds(Copies { tokens: bound(4, 6), ..BASIN });
    holds(Copies { roles: &[Rover, Rover, Rover], tokens: bound(5, 7), faults: 2, flaw: None });
}

#[test]
fn duty_drains_to_the_archive_and_comes_to_rest() {
    holds(Copies { roles: &[Rover, Lander, Lander, Archive], tokens: bound(4, 6), ..BASIN });
}

#[test]
fn long_histories_lose_nothing() {
    let roles = &[Rover, Rover, Rover, Lander, Lander, Archive];
    holds_on_walks(Copies { roles, tokens: 20, faults: 4, flaw: None }, bound(200, 20_000));
}

#[test]
fn the_giver_must_not_hand_off_a_copy_slot() {
    breaks(Copies { faults: 0, ..flawed(Flaw::GiverHandsOffSlots) }, TOO_FEW);
}

#[test]
fn a_lander_must_be_able_to_outrank_a_rover_again() {
    breaks(flawed(Flaw::RankFixedWhenTaken), UNDRAINED);
}

#[test]
fn only_higher_tokens_release_a_copy() {
    breaks(Copies { faults: 0, ..flawed(Flaw::CountsAnyTwoTokens) }, TOO_FEW);
}

#[test]
fn a_node_must_retract_a_token_whose_bytes_it_lost() {
    breaks(flawed(Flaw::NoRetraction), UNREPAIRED);
}

#[test]
fn a_node_must_not_outbid_its_own_role() {
    breaks(flawed(Flaw::RetakesUnderItsEqual), RESTLESS);
}
