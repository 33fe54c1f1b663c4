//! What is known of a peer's lack of room, and when it is over.

use super::send_queue::longer_pause;
use crate::policy::Load;
use crate::time::Millis;

#[derive(Debug, Default)]
pub struct PeerRoom {
    /// The smallest pack that the peer has had no room for since the send queue started over.
    refused: Option<u64>,
    /// The least room for raw data and for results that it has told of in that time.
    least: Option<[u64; 2]>,
    /// The same two, as it last told them.
    told: Option<[u64; 2]>,
    /// A peer can tell of room and still refuse, so the tries get ever rarer.
    pause: Millis,
    next_try: Millis,
    /// The last try has succeeded if the peer takes a pack of this size.
    hoped_for: u64,
}

impl PeerRoom {
    pub fn note_refusal(&mut self, bytes: u64) {
        self.refused = Some(self.refused.map_or(bytes, |least| least.min(bytes)));
    }

    /// A small relay fills up over and over, and none of its refusals is a reason to wait longer.
    pub fn note_taken(&mut self, bytes: u64) {
        if bytes >= self.hoped_for {
            (self.pause, self.next_try) = (0, 0);
        }
    }

    /// Whether the peer has lately had no room for a pack of about this size.
    pub fn is_too_large(&self, bytes: u64) -> bool {
        self.refused.is_some_and(|refused| bytes >= refused / 2)
    }

    /// Tells whether to try again: a refused pack would now fit, or the room has more than doubled.
    pub fn hear(&mut self, load: &Load, now: Millis) -> bool {
        let told = [load.room_bytes, load.result_room_bytes];
        self.told = Some(told);
        let mut has_room = false;
        for (least, room) in self.least.get_or_insert(told).iter_mut().zip(told) {
            *least = room.min(*least);
            has_room |= room / 2 > *least;
        }
        has_room |= self.refused.is_some_and(|bytes| bytes <= load.room_bytes);
        let tries = has_room && self.next_try <= now;
        if tries {
            self.pause = longer_pause(self.pause);
            self.next_try = now + self.pause;
            self.hoped_for = self.refused.unwrap_or(0);
        }
        tries
    }

    /// Starts over from what the peer last told.
    pub fn forget(&mut self) {
        (self.refused, self.least) = (None, self.told);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::HOUR;

    #[test]
    fn a_peer_that_tells_of_room_and_always_refuses_is_tried_ever_more_rarely() {
        let (mut room, load) = (PeerRoom::default(), Load { room_bytes: 100, ..Load::default() });
        let tries = (0..2 * HOUR).step_by(100).filter(|&now| {
            room.note_refusal(10);
            room.hear(&load, now)
        });
        // Twelve tries take the pause to its longest, in 34 minutes.
        assert_eq!(tries.count(), 12 + 4);
    }
}
