//! What a node tells its policy and its peers about itself.

use super::Storage;
use super::room::Tenant;
use crate::fleet::Role;
use crate::ids::{NodeId, PackId};
use crate::node::context::Context;
use crate::node::demand::{Agenda, Slots};
use crate::node::directory::Directory;
use crate::node::neighbours::{Neighbours, Peer};
use crate::pack::Label;
use crate::policy::{Delivery, Figure, Figures, Link, Links, Load, Urgency, View};
use crate::time::{MINUTE, Millis};
use crate::wire::Gauges;

/// Sums the node up for its policy and its peers.
pub struct Summary<'a> {
    pub cx: &'a Context,
    pub storage: &'a Storage,
    pub plans: &'a Directory,
    pub agenda: &'a Agenda,
    pub slots: &'a Slots,
    pub neighbours: &'a Neighbours,
}

impl Summary<'_> {
    pub fn is_stalled(&self) -> bool {
        self.slots.is_stalled(self.cx, self.storage.room_for(self.cx, Tenant::Output))
    }

    pub fn load(&self) -> Load {
        let held = self.storage.room_held_for_repairs(self.cx, self.neighbours);
        let room_bytes = self.storage.room_for(self.cx, Tenant::Guest).saturating_sub(held);
        let to_save = self.storage.room_for(self.cx, Tenant::SecondCopy).saturating_sub(held);
        let least = self.storage.least_room(self.cx);
        let passing_bytes = match self.neighbours.ways_onward(self.cx).next().is_some() {
            true => self.storage.room_for(self.cx, Tenant::Passing),
            false => 0,
        };
        let needs_relief =
            self.cx.spec().role == Role::Archive && self.storage.is_crowded_out(self.cx);
        Load {
            slots: if self.is_stalled() { 0 } else { self.slots.slot_count(self.cx) },
            running: self.slots.running(),
            committed: self.slots.committed_work(self.cx),
            lanes: self.agenda.lanes().collect(),
            undrained_bytes: self.storage.undrained_bytes(self.cx),
            room_bytes: room_bytes.max(least),
            result_room_bytes: self.storage.room_for(self.cx, Tenant::GuestResult).max(least),
            figures: Figures::default()
                .with(Figure::BudgetMinutes, self.slots.budget_left(self.cx).map(|it| it / MINUTE))
                .with(Figure::CrowdedOut, needs_relief.then_some(1))
                .with(Figure::RoomToSave, (to_save > room_bytes).then_some(to_save)),
            runway: self.storage.runway(),
            doubled_bytes: self.storage.doubled_bytes(),
            raw_room_bytes: self.storage.room_for(self.cx, Tenant::Instrument),
            repair_room_bytes: self
                .storage
                .room_for(self.cx, Tenant::Repair)
                .max(passing_bytes)
                .saturating_sub(room_bytes),
        }
    }

    pub fn gauges(&self) -> Gauges {
        Gauges {
            slots: self.slots.slot_count(self.cx),
            queued_tasks: self.agenda.len() as u32,
            used_bytes: self.storage.used_bytes(),
            record_bytes: self.storage.record_bytes(),
            runway: self.storage.runway(),
        }
    }

    pub fn view(&self) -> View<'_> {
        View {
            me: self.cx.me,
            now: self.cx.mission_time(),
            fleet: &self.cx.fleet,
            forecast: &self.cx.near_forecast,
            load: self.load(),
            links: self,
            ledger: &self.cx.ledger,
            clocks: &self.cx.clocks,
            absences: &self.cx.absences,
            local_now: self.cx.now,
        }
    }
}

impl Links for Summary<'_> {
    fn budget_left(&self, node: NodeId) -> Option<Millis> {
        if node == self.cx.me {
            return self.slots.budget_left(self.cx);
        }
        let load = self.neighbours.peers.get(&node)?.load.as_ref()?;
        Some(load.figures.get(Figure::BudgetMinutes)?.saturating_mul(MINUTE))
    }

    fn link(&self, peer: NodeId) -> Option<Link> {
        let Peer { send_queue, .. } = self.neighbours.receiver(peer)?;
        Some(Link {
            bytes_per_s: send_queue.window.bytes_per_s(),
            left: self.neighbours.link_left(self.cx, peer)?,
            queued_bytes: send_queue.window.queued_bytes(),
        })
    }

    fn open_for(&self, node: NodeId, home: NodeId) -> Millis {
        self.neighbours.open_for(self.cx, node, home)
    }

    fn usual_contact_bytes(&self) -> Option<u64> {
        self.neighbours.contacts.links.usual_bytes()
    }

    fn forecast_share(&self) -> f64 {
        self.neighbours.contacts.links.forecast_share()
    }

    fn delivery(&self, urgency: Urgency) -> Option<Delivery> {
        self.plans.delivery(urgency)
    }

    fn awaited_bytes(&self) -> u64 {
        let awaited_bytes = |pack: PackId| {
            let (stored, cell) =
                (self.storage.shelf().in_memory(pack)?, self.cx.ledger.pack(pack)?);
            let Label { to, due, .. } = &stored.manifest.label;
            let is_awaited = to.iter().any(|&to| cell.awaited_by(to));
            (is_awaited && *due > Some(self.cx.mission_time())).then_some(stored.usage.bytes)
        };
        self.neighbours.scans.pressing().filter_map(awaited_bytes).sum()
    }
}
