//! What a rover sends when its links out carry less than its instrument makes.
//!
//! Unsaved data is lost only with its rover, and refused data is lost for certain. So those links
//! go by the room that each pack frees, and the team shares the room that it has left.

use std::collections::BTreeSet;

use corvid_core::fleet::Role;
use corvid_core::ids::NodeId;
use corvid_core::policy::{Cargo, Load, View};

use super::keeping::{is_backlogged, is_dead_end};
use crate::routes::{Routes, Target};

/// When a rover comes under some degree of pressure: once a backlog leaves less than this
/// percentage of its disk for guests, or its runway is under this many times the `silence`.
struct Limit {
    room_percent: u64,
    silences: u64,
}

/// Its links out go by room.
const PRESSED: Limit = Limit { room_percent: 6, silences: 10 };
/// It is no way out for a rover that is pressed. The margin keeps a team from passing its backlog round.
const BEHIND: Limit = Limit { room_percent: 21, silences: 15 };
/// A rover carries for a teammate while it has one part in this many of its disk more to spare.
const LEVEL_SHARE: u64 = 32;
/// Each pack that it carries takes room twice until it leaves, so it stops at this share of its disk.
const DOUBLED_SHARE: u64 = 16;
/// A rover that is this many times nearer to a lander is a way out, though it is behind itself.
const NEARER: u64 = 2;

impl Limit {
    fn is_passed(&self, view: &View<'_>, node: NodeId, load: &Load) -> bool {
        let least_room = view.fleet.node(node).storage_bytes / 100 * self.room_percent;
        view.role(node) == Role::Rover
            && (is_backlogged(view, node, load) && load.room_bytes < least_room
                || load.runway.is_some_and(|left| left / self.silences < view.fleet.silence))
    }
}

/// The copies that a team is rid of when a pack leaves it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frees {
    Both,
    One,
    /// It has left already, or this node only caches it.
    Nothing,
}

/// The rovers that were behind when they were last met.
#[derive(Default)]
pub struct Team {
    behind: BTreeSet<NodeId>,
}

impl Team {
    /// What sending the pack frees, if this rover is pressed and the peer is a way out.
    pub fn frees(
        &mut self,
        routes: &mut Routes,
        view: &View<'_>,
        (peer, load): (NodeId, &Load),
        cargo: &Cargo<'_>,
    ) -> Option<Frees> {
        if BEHIND.is_passed(view, peer, load) {
            self.behind.insert(peer);
        } else {
            self.behind.remove(&peer);
        }
        if !PRESSED.is_passed(view, view.me, &view.load) {
            return None;
        }
        let mut is_way_out = |node| {
            let mut delay = |from| routes.delay(view, from, Target::Above(Role::Rover));
            !self.behind.contains(&node) || NEARER * delay(node) < delay(view.me)
        };
        if !is_way_out(peer) {
            return None;
        }
        let passes_it_on = |keeper: NodeId| match view.role(keeper) {
            _ if keeper == view.me || view.absences.is_overdue(keeper) => false,
            Role::Rover => is_way_out(keeper),
            // Only another of its kind can take this rover's place beside one that meets none.
            _ => view.role(peer) == Role::Rover || !is_dead_end(view, keeper),
        };
        let cell = cargo.cell;
        Some(if !cell.kept_by(view.me) || cargo.leaving || cell.keepers().any(passes_it_on) {
            Frees::Nothing
        } else if cell.keepers().filter(|&keeper| view.role(keeper) == Role::Rover).count() == 2 {
            Frees::Both
        } else {
            Frees::One
        })
    }
}

/// Whether a teammate with more room should keep this unsaved pack too, so that its links carry it.
/// Otherwise the rover with the worst links would refuse data while the others had room for days.
pub fn levels_room(view: &View<'_>, peer: NodeId, load: &Load, cargo: &Cargo<'_>) -> bool {
    let storage = view.fleet.node(peer).storage_bytes;
    let margin = cargo.bytes.max(storage / LEVEL_SHARE);
    view.load.is_short_of_links(view.fleet)
        && load.runway.is_some()
        && load.doubled_bytes < storage / DOUBLED_SHARE
        && load.result_room_bytes > view.load.result_room_bytes + margin
        && !cargo.label.is_results()
        && cargo.cell.kept_by(view.me)
        && !cargo.cell.was_saved()
        && !cargo.leaving
}
