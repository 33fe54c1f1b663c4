//! Writing again what is still in the post, when a quicker way opens.
//!
//! A relay that does not run Corvid can keep letters for half a day. Meanwhile another may reach the
//! same reader at once, which could merge no later state until the slow letters had come.

use crate::ids::NodeId;
use crate::node::access::TransportMut;
use crate::time::{HOUR, MINUTE, Millis, SECOND};

const LEAST_GAIN: Millis = HOUR;
/// State and packs that overtake each have at most one part in this many of a pass.
const SHARE: u64 = 8;
/// In a short pass they have this long, up to half of it.
const LEAST_TIME: Millis = MINUTE;

/// How long letters to one correspondent take, by the forecast.
#[derive(Debug, Default)]
pub struct Transit {
    delay: Millis,
    /// When the last of those that have not been overtaken will land, on the local clock.
    last_landing: Millis,
}

impl Transit {
    /// That of a letter which is written now.
    pub fn landing(&self, now: Millis) -> Millis {
        now.saturating_add(self.delay)
    }

    pub fn note_posted(&mut self, now: Millis) {
        self.last_landing = self.last_landing.max(self.landing(now));
    }
}

impl TransportMut<'_> {
    pub(super) fn overtake(&mut self, to: NodeId, bytes_per_s: u64) {
        let pass = self.transport.contacts.links.left_and_delay(to, self.cx.mission_time());
        let Some((left, delay)) = pass else { return };
        let now = self.cx.now;
        let correspondent = self.correspondent(to);
        correspondent.transit.delay = delay;
        let much_later = correspondent.transit.landing(now).saturating_add(LEAST_GAIN);
        if correspondent.transit.last_landing > much_later {
            correspondent.transit.last_landing = 0;
            let time = LEAST_TIME.clamp(left / SHARE, left / 2);
            let bytes = (time / SECOND).saturating_mul(bytes_per_s);
            correspondent.deltas.repeat(bytes as usize);
            correspondent.shipments.repeat_later_than(much_later, bytes);
        }
    }
}
