//! Which packs a peer gets, ordered by what each buys.

use std::hash::BuildHasher;

use corvid_core::fleet::Role;
use corvid_core::ids::NodeId;
use corvid_core::plan::MAX_PRIORITY;
use corvid_core::policy::{Cargo, Carry, Load, Urgency, View};
use corvid_core::time::{HOUR, MINUTE, Millis};
use rustc_hash::FxBuildHasher;

use crate::repairing::wants_further_copy;
use crate::routes::{FAR, Routes, Target};
use crate::tuning::{Tuning, Work};

/// This close to their deadline, or to their last way home, results go to every peer.
const PRESSING: Millis = 4 * HOUR;
/// So do results that have waited this long: the usual way home is evidently closed.
const STUCK: Millis = 2 * HOUR;
/// Nothing is relayed towards a node that asked for it and has been silent for this long.
const WANT_PATIENCE: Millis = 6 * HOUR;
/// A popular pack is spread only to peers with room for this many of its size.
const POPULAR_ROOM: u64 = 20;
/// A backlog of this many bytes is taken to double a node's time to drain.
const BACKLOG_BYTES: f64 = 1e9;
/// An equal takes over a duty if it would drain this many times sooner.
const MUCH_SOONER: f64 = 1.3;
/// Or if it has this many times the room.
const MUCH_ROOMIER: u64 = 8;
/// A node with less than one part in this many of its disk to offer is nearly full.
const NEARLY_FULL: u64 = 16;
/// A node has a backlog once over one part in this many of its disk is waiting to drain.
const BACKLOGGED: u64 = 8;
/// A rank holds the reason above this many bits of order within it.
const ORDER_BITS: u32 = 56;

/// Why a pack is sent, most valuable first.
#[derive(Clone, Copy)]
enum Reason {
    Awaited,
    Wanted,
    UrgentRaw,
    Promised,
    SecondCopy,
    FurtherCopy,
    Popular,
    Drain,
    Relay,
    Transit,
    Flood,
}

pub fn carry(
    tuning: &Tuning,
    routes: &mut Routes,
    view: &View<'_>,
    peer: NodeId,
    load: &Load,
    cargo: &Cargo<'_>,
) -> Option<Carry> {
    // Its destination has it in a moment, and is its second copy. Any other would be waste.
    let asked = cargo.wanted_by.contains(&peer) || cargo.promised.is_some() || cargo.popular;
    if cargo.direct && !asked && !cargo.label.to.contains(&peer) && tuning.work != Work::Flood {
        return None;
    }
    let keeping = custody(routes, view, peer, load, cargo);
    let closing = is_way_closing(routes, view, peer, cargo);
    let due = cargo.label.due.unwrap_or(Millis::MAX);
    let pressing = (view.now..view.now + PRESSING).contains(&due);
    let slack = if pressing || closing || cargo.waited > STUCK { FAR } else { tuning.detour };
    let late_last = |due: Millis| if due < view.now { due + FAR } else { due };
    let mut awaiting =
        cargo.label.to.iter().filter(|&&to| to != view.me && cargo.cell.awaited_by(to));
    let mut wanting =
        cargo.wanted_by.iter().filter(|&&by| by != view.me && view.silence(by) < WANT_PATIENCE);
    let helps_deliver = |&to: &NodeId| {
        // Results that went to every peer of every peer would cross the whole fleet.
        to == peer
            || view.silence(to) < view.fleet.silence
                && if cargo.bystander {
                    is_on_the_way(routes, view, peer, to)
                } else {
                    may_be_closer(routes, view, peer, to, slack)
                }
    };
    let lowness = MAX_PRIORITY.saturating_sub(cargo.label.priority);

    let (reason, order) = if awaiting.any(helps_deliver) {
        (Reason::Awaited, result_order(late_last(due), view.me, peer, cargo))
    } else if wanting.any(|&by| may_be_closer(routes, view, peer, by, 0)) {
        (Reason::Wanted, cargo.bytes)
    } else if keeping.is_some() && cargo.label.is_urgent_raw() {
        (Reason::UrgentRaw, lowness.into())
    } else if let Some(urgency) = cargo.promised {
        (Reason::Promised, late_last(urgency.due))
    } else if cargo.popular
        && cargo.bytes < load.room_bytes / POPULAR_ROOM
        && !matches!(keeping, Some(Reason::SecondCopy))
    {
        (Reason::Popular, cargo.bytes)
    } else if let Some(reason) = keeping {
        (reason, keeping_order(routes, view, lowness, cargo))
    } else if breaks_jam(routes, view, peer, cargo) {
        (Reason::Transit, lowness.into())
    } else if tuning.work == Work::Flood {
        (Reason::Flood, 0)
    } else {
        return None;
    };
    let rank = (reason as u64) << ORDER_BITS | order.min((1 << ORDER_BITS) - 1);
    Some(Carry { rank, custody: keeping.is_some() })
}

/// With no known way to that node, any peer may be.
fn may_be_closer(
    routes: &mut Routes,
    view: &View<'_>,
    peer: NodeId,
    to: NodeId,
    slack: Millis,
) -> bool {
    let [mine, theirs] = [view.me, peer].map(|node| routes.delay(view, node, Target::Node(to)));
    to == peer || mine >= FAR || theirs < mine + slack
}

/// Only landers and archives know the ways across a large fleet, so an unknown one leads to them.
fn is_on_the_way(routes: &mut Routes, view: &View<'_>, peer: NodeId, to: NodeId) -> bool {
    let is_known = routes.delay(view, view.me, Target::Node(to)) < FAR;
    let target = if is_known { Target::Node(to) } else { Target::Above(Role::Rover) };
    let [mine, theirs] = [view.me, peer].map(|node| routes.delay(view, node, target));
    theirs < mine || !is_known && view.role(peer) > Role::Rover
}

/// Whether, by the forecast, these results will soon have no way from this node to their home in
/// time, while they still have one from the peer. Mean waits know nothing of a cut that is coming.
fn is_way_closing(routes: &mut Routes, view: &View<'_>, peer: NodeId, cargo: &Cargo<'_>) -> bool {
    let (Some(due), &[home]) = (cargo.label.due, &cargo.label.to[..]) else { return false };
    let urgency = Urgency { due, priority: cargo.label.priority, home };
    view.now < due
        && routes.last_chance(view, view.me, urgency) < view.now + PRESSING
        && routes.last_chance(view, peer, urgency) > view.now
}

/// By deadline, then the most results for the bytes, then in an order peculiar to this link. A team
/// that comes back from a cut has the same backlog on every rover, and its links must not all
/// carry the same packs.
fn result_order(due: Millis, from: NodeId, to: NodeId, cargo: &Cargo<'_>) -> u64 {
    let size_class = corvid_core::pack::size_class(cargo.bytes / cargo.items.max(1) as u64);
    let shuffle = FxBuildHasher.hash_one((from, to, cargo.pack)) & 0xffff;
    (due / MINUTE).min(u32::MAX.into()) << 24 | u64::from(size_class) << 16 | shuffle
}

/// Raw data first, since it cannot be made again, and then by priority. A backlog then goes by how
/// far its other keepers are from a higher role, so that short links are not spent on what a better
/// placed keeper will deliver anyway. Without one, packs stay in the order that tasks read them in.
fn keeping_order(routes: &mut Routes, view: &View<'_>, lowness: u8, cargo: &Cargo<'_>) -> u64 {
    let order = u64::from(cargo.label.is_results()) << 40 | u64::from(lowness) << 32;
    if view.load.undrained_bytes <= view.fleet.node(view.me).storage_bytes / BACKLOGGED {
        return order;
    }
    let above = Target::Above(view.role(view.me));
    let others = cargo.cell.keepers().filter(|&keeper| keeper != view.me);
    let delay = others.map(|keeper| routes.delay(view, keeper, above)).fold(FAR, Millis::min);
    order | ((FAR - delay) / MINUTE)
}

/// Why the peer should take a copy token, if it should.
fn custody(
    routes: &mut Routes,
    view: &View<'_>,
    peer: NodeId,
    load: &Load,
    cargo: &Cargo<'_>,
) -> Option<Reason> {
    let room = if cargo.label.is_results() { load.result_room_bytes } else { load.room_bytes };
    if room < cargo.bytes {
        return None;
    }
    let (mine, theirs) = (view.role(view.me), view.role(peer));
    let keeper = cargo.cell.kept_by(view.me);
    if !cargo.sound && keeper && (!cargo.leaving || theirs > mine) {
        return Some(Reason::SecondCopy);
    }
    // A cached copy cannot be deleted while a keeper is silent. If such copies fill the only way
    // between two landers, the other keeper can never send its own.
    let is_silent = |keeper| view.silence(keeper) > view.fleet.silence;
    if !cargo.sound && cargo.cell.keepers().any(is_silent) {
        // With both keepers silent, an equal's token would not free this copy.
        let would_free = is_nearly_full(view) && !cargo.cell.keepers().all(is_silent);
        if theirs > mine || would_free && !cargo.leaving {
            return Some(Reason::SecondCopy);
        }
    }
    if wants_further_copy(view, peer, load, cargo) {
        return Some(Reason::FurtherCopy);
    }
    if cargo.cell.keepers().any(|keeper| view.role(keeper) < theirs) {
        let landed = cargo.cell.keepers().any(|keeper| view.role(keeper) >= theirs);
        return Some(if landed { Reason::Relay } else { Reason::Drain });
    }
    if keeper && !cargo.leaving && cargo.waited > STUCK && leads_to_archive(routes, view, peer) {
        return Some(Reason::Relay);
    }
    let may_pass_on = keeper
        && !cargo.leaving
        && theirs == mine
        && (!cargo.label.is_results() || view.load.room_bytes == 0);
    (may_pass_on && is_better_keeper(routes, view, peer, load, cargo)).then_some(Reason::Relay)
}

/// Whether this is a lander that meets no archive, and the peer a lander that is nearer to one.
fn leads_to_archive(routes: &mut Routes, view: &View<'_>, peer: NodeId) -> bool {
    let mut met = view.profile(view.me).into_iter().flat_map(|profile| &profile.neighbours);
    let mut delay = |node| routes.delay(view, node, Target::Above(Role::Lander));
    [view.me, peer].map(|node| view.role(node)) == [Role::Lander; 2]
        && met.all(|&(node, _)| view.role(node) != Role::Archive)
        && delay(peer) < delay(view.me)
}

fn is_nearly_full(view: &View<'_>) -> bool {
    view.load.room_bytes < view.fleet.node(view.me).storage_bytes / NEARLY_FULL
}

/// Back-pressure: the duty passes to an equal that will be rid of it much sooner, or that has room
/// when this node has none.
fn is_better_keeper(
    routes: &mut Routes,
    view: &View<'_>,
    peer: NodeId,
    load: &Load,
    cargo: &Cargo<'_>,
) -> bool {
    let (mine, my_room) = (view.role(view.me), view.load.room_bytes);
    let mut drain_time = |node: NodeId, load: &Load| {
        let delay = routes.delay(view, node, Target::Above(mine)) as f64;
        delay * (1.0 + load.undrained_bytes as f64 / BACKLOG_BYTES)
    };
    let landed = cargo.cell.keepers().any(|keeper| view.role(keeper) > mine);
    let sooner = !landed && drain_time(peer, load) * MUCH_SOONER < drain_time(view.me, &view.load);
    // Along a chain of nearly full nodes none has much more room than the next, and all would wait.
    let jammed = is_nearly_full(view) && my_room + cargo.bytes <= load.room_bytes;

    let roomier =
        my_room < load.room_bytes / MUCH_ROOMIER || jammed && is_way_out(routes, view, peer, cargo);
    // In a cut the team's links are idle, and a third copy frees the rover that made the data.
    let first_copy = cargo.cell.top.iter().any(|token| token.node == view.me && token.number == 0);
    let stranded = first_copy && load.room_bytes > my_room / 2 && routes.stranded(view);
    sooner || roomier || stranded
}

/// Full rovers between two landers can each need the other's room. But a saved pack needs no room
/// to be kept on its way: it can cross them as cache, and its keepers are freed when it lands.
fn breaks_jam(routes: &mut Routes, view: &View<'_>, peer: NodeId, cargo: &Cargo<'_>) -> bool {
    let is_rover = |node| view.role(node) == Role::Rover;
    let is_stuck = !cargo.cell.kept_by(view.me) || cargo.waited > STUCK;
    is_rover(view.me)
        // A lander would have to keep it, and one with room for that has been asked to.
        && is_rover(peer)
        // If the peer has lost it again, then to others that wait for the same way out.
        && !cargo.lately_cached
        && is_nearly_full(view)
        && cargo.sound
        && !cargo.leaving
        && is_stuck
        && cargo.cell.keepers().any(is_rover)
        && !routes.stranded(view)
        && is_way_out(routes, view, peer, cargo)
}

/// Whether the peer is nearer than this node to one of a higher role that lacks the pack.
fn is_way_out(routes: &mut Routes, view: &View<'_>, peer: NodeId, cargo: &Cargo<'_>) -> bool {
    let mine = view.role(view.me);
    let landed = cargo.cell.keepers().find(|&keeper| view.role(keeper) > mine);
    let exit = landed.map_or(Target::Above(mine), |keeper| Target::AboveBut(mine, keeper));
    routes.delay(view, peer, exit) < routes.delay(view, view.me, exit)
}
