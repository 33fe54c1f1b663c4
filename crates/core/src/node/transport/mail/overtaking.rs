//! Writing again what is still in the post, when a quicker way opens.
//!
//! A relay that does not run Corvid can keep letters for half a day. Meanwhile another may reach the
//! same reader at once, which could merge no later state until the slow letters had come.

use crate::ids::NodeId;
use crate::node::transport::TransportMut;
use crate::time::{HOUR, MINUTE, Millis, SECOND};

const LEAST_GAIN: Millis = HOUR;
/// State and packs that overtake each have at most one part in this many of a pass.
const SHARE: u64 = 8;
/// In a short pass they have this long, up to half of it.
const LEAST_TIME: Millis = MINUTE;

impl TransportMut<'_> {
    pub(super) fn overtake(&mut self, to: NodeId, bytes_per_s: u64) {
        let pass = self.neighbours.contacts.links.left_and_delay(to, self.cx.mission_time());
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
