//! How much the forecast lets a node pass to those of a higher role.

use std::sync::Arc;

use corvid_core::fleet::{Contact, Forecast};
use corvid_core::policy::View;
use corvid_core::time::{Millis, SECOND};

/// The forecast is read this share of the fleet's `silence` ahead.
const HORIZON_SHARE: u64 = 3;
/// After this many of its contacts have passed without news, the node is in a cut that it missed.
const MOST_MISSED: usize = 2;

#[derive(Default)]
pub struct Drains {
    forecast: Arc<Forecast>,
    /// Those of this node with a higher role, each turned so that this node is `a`.
    contacts: Vec<Contact>,
}

impl Drains {
    /// The bytes of the coming contacts. `silence` is the age of the latest news of any higher role.
    pub fn foreseen_bytes(&mut self, view: &View<'_>, silence: Millis) -> u64 {
        if !Arc::ptr_eq(&self.forecast, view.forecast) {
            self.forecast = view.forecast.clone();
            let turned = |&it: &Contact| match it.b == view.me {
                true => Contact { a: it.b, b: it.a, a_to_b_bps: it.b_to_a_bps, ..it },
                false => it,
            };
            let is_upward = |it: &Contact| {
                it.a == view.me && view.fleet.contains(it.b) && view.role(it.b) > view.role(view.me)
            };
            self.contacts = view.forecast.contacts.iter().map(turned).filter(is_upward).collect();
        }
        let is_missed =
            |it: &&Contact| it.start > view.now.saturating_sub(silence) && it.end <= view.now;
        if self.contacts.iter().filter(is_missed).count() > MOST_MISSED {
            return 0;
        }
        let horizon = view.now + view.fleet.silence / HORIZON_SHARE;
        let radio_bps = view.fleet.node(view.me).radio_bps.unwrap_or(u64::MAX);
        let bytes = |it: &Contact| {
            let length = it.end.min(horizon).saturating_sub(it.start.max(view.now));
            (it.a_to_b_bps.min(radio_bps) / 8).saturating_mul(length / SECOND)
        };
        self.contacts.iter().map(bytes).fold(0, u64::saturating_add)
    }
}
