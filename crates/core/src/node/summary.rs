//! What a node tells its policy and its peers about itself.

use super::access::Summary;
use super::storage::Tenant;
use crate::policy::{Figure, Figures, Load, View};
use crate::time::MINUTE;
use crate::wire::Gauges;

impl Summary<'_> {
    pub fn load(&self) -> Load {
        let held = self.storage.room_held_for_repairs(self.cx, self.transport);
        let room_bytes = self.storage.room_for(self.cx, Tenant::Guest).saturating_sub(held);
        let least = self.storage.least_room(self.cx);
        let passing_bytes = match self.transport.has_way_onward(self.cx) {
            true => self.storage.room_for(self.cx, Tenant::Passing),
            false => 0,
        };
        Load {
            slots: if self.work.is_stalled(self.cx, self.storage) {
                0
            } else {
                self.work.slot_count(self.cx)
            },
            running: self.work.slots().running(),
            committed: self.work.committed_work(self.cx),
            lanes: self.work.agenda().lanes().collect(),
            undrained_bytes: self.storage.undrained_bytes(self.cx),
            room_bytes: room_bytes.max(least),
            result_room_bytes: self.storage.room_for(self.cx, Tenant::GuestResult).max(least),
            figures: Figures::default()
                .with(Figure::BudgetMinutes, self.work.budget_left(self.cx).map(|it| it / MINUTE)),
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
            slots: self.work.slot_count(self.cx),
            queued_tasks: self.work.agenda().len() as u32,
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
