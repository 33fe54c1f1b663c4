//! Publishing a forecast to the fleet. It travels in parts, as a plan's definition does.

use std::sync::Arc;

use super::TransportMut;
use crate::absence::Timetable;
use crate::fleet::{Contact, Forecast};
use crate::io::{Refusal, Write};
use crate::ledger::ShardKey;
use crate::ledger::decrees::Edition;
use crate::ledger::runs::digest_of;
use crate::ledger::values::{Part, hybrid_timestamp};
use crate::node::context::Context;
use crate::packed;
use crate::record::RecordKey;
use crate::time::{Millis, SOL};

/// Every node holds the whole forecast in memory, at 56 bytes a contact.
const MOST_CONTACTS: usize = 1_000_000;
const MOST_BYTES: usize = 64 * MOST_CONTACTS;
/// The near forecast reaches this far back and ahead at least, and is picked again after so long. Work
/// with a later deadline goes by the usual waits until then.
const NEAR_PAST: Millis = 3 * SOL;
const NEAR_FUTURE: Millis = 16 * SOL;
const PICKING_GAP: Millis = 2 * SOL;

impl TransportMut<'_> {
    pub fn publish(&mut self, forecast: &Forecast) -> Result<(), Refusal> {
        let count = forecast.contacts.len();
        if count > MOST_CONTACTS {
            let cause =
                format!("the forecast has {count} contacts, over the limit of {MOST_CONTACTS}");
            return Err(Refusal::Invalid(cause));
        }
        let known = self.cx.ledger.shards().filter_map(|(key, _)| match key {
            ShardKey::Forecast(edition, _) => Some(edition.revision),
            _ => None,
        });
        let bytes = packed::pack(forecast);
        let edition = Edition {
            revision: hybrid_timestamp(known.max(), self.cx.mission_time()),
            digest: digest_of(&bytes).to_le_bytes(),
            parts: Part::count(&bytes),
        };
        self.cx.ledger.add_parts(&bytes, |number| ShardKey::Forecast(edition, number));
        self.cx.push_soon();
        Ok(())
    }

    /// Takes up a forecast once all its parts are here. Until then the last one stays in use.
    pub fn forecast_changed(&mut self, edition: Edition) {
        if Some(edition) <= self.cx.ledger.edition {
            return;
        }
        let keys = (0..edition.parts).map(|number| ShardKey::Forecast(edition, number));
        let Some(bytes) = self.cx.ledger.join_parts(keys) else { return };
        let Ok(mut forecast) = packed::unpack::<Forecast>(&bytes, MOST_BYTES) else { return };
        // The publisher may have a newer fleet file.
        forecast.contacts.retain(|c| self.cx.fleet.contains(c.a) && self.cx.fleet.contains(c.b));
        self.cx.forecast = Arc::new(forecast);
        self.expect_contacts();
        for key in self.cx.ledger.supersede_with(edition) {
            self.cx.write(Write::Delete(RecordKey::Shard(key)));
        }
    }

    /// Takes up the forecast that is in use.
    pub fn expect_contacts(&mut self) {
        let Context { forecast, timetable, .. } = self.cx;
        *timetable = Timetable::of(forecast);
        self.neighbours.contacts.links.forget_surprises();
        self.pick_near_contacts();
    }

    pub fn follow_forecast(&mut self) {
        if self.cx.mission_time().abs_diff(self.cx.forecast_picked) > PICKING_GAP {
            self.pick_near_contacts();
        }
    }

    fn pick_near_contacts(&mut self) {
        let (now, cx) = (self.cx.mission_time(), &mut *self.cx);
        let (from, to) = (now.saturating_sub(NEAR_PAST), now + NEAR_FUTURE + PICKING_GAP);
        let all = &cx.forecast.contacts;
        let begun = &all[..all.partition_point(|contact| contact.start < to)];
        let is_near = |contact: &Contact| contact.end >= from;
        cx.near_forecast = match begun.len() == all.len() && all.iter().all(is_near) {
            true => cx.forecast.clone(),
            false => {
                Arc::new(Forecast { contacts: begun.iter().copied().filter(is_near).collect() })
            }
        };
        cx.forecast_picked = now;
        self.neighbours.contacts.links.expect(cx.me, &cx.fleet, &cx.near_forecast);
    }
}
