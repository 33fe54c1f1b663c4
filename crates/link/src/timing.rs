//! How often a session speaks, and how long it waits.

use std::time::Duration;

use crate::handshake::record_bytes;

const MISSION_BEAT: Duration = Duration::from_secs(3);
/// A session with nothing to say speaks this often. Once a beat would make heartbeats a tenth of
/// all metadata, and this still leaves a stalled peer three quarters of the patience.
const MISSION_HEARTBEAT: Duration = Duration::from_secs(6);
/// However fast the mission's clock runs, the host schedules processes no faster.
const SHORTEST_BEAT: Duration = Duration::from_millis(60);
const MISSED_BEATS: u32 = 8;
/// What the slowest link carries in a beat.
pub const LEAST_BYTES_A_BEAT: usize = 2_048;
/// Payload may wait this many times as long as on the slowest link, since it gives way to the
/// messages and payload of a radio's other sessions.
const PAYLOAD_SLACK: u64 = 3;
/// A handshake costs processor time on both sides, which a busy host hands out slowly.
const SHORTEST_HANDSHAKE: Duration = Duration::from_secs(5);
/// TCP repairs a loss in a round trip, and in three if no packet follows it. That can befall a chunk,
/// its repair and its confirmation.
const LOSSY_TRIPS: u32 = 8;

/// All in real time.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// The unit in which it waits.
    pub beat: Duration,
    /// The longest that it says nothing.
    pub heartbeat: Duration,
    pub round_trip: Duration,
    /// How many beats a record of payload takes on the slowest link.
    pub record_beats: u64,
}

impl Timing {
    pub fn new(time_scale: f64, data_scale: u64) -> Self {
        let real = |span: Duration| span.div_f64(time_scale).max(SHORTEST_BEAT);
        Self {
            beat: real(MISSION_BEAT),
            heartbeat: real(MISSION_HEARTBEAT),
            round_trip: Duration::ZERO,
            record_beats: record_bytes(data_scale).saturating_mul(data_scale)
                / LEAST_BYTES_A_BEAT as u64,
        }
    }

    /// How many beats may pass in silence. The first word from a peer, and the repair of a lost
    /// packet, each take a round trip.
    pub fn patience_beats(self) -> u32 {
        MISSED_BEATS.saturating_add((2 * self.round_trip).div_duration_f64(self.beat) as u32)
    }

    /// How many beats may pass without a byte of payload that is on its way.
    pub fn payload_patience_beats(self) -> u64 {
        PAYLOAD_SLACK * self.record_beats.max(self.patience_beats().into())
    }

    /// A radio ranges its link and repairs its own losses. A dialled link has only its handshake to go by.
    pub fn answer_time(self, handshake_trip: Duration) -> Duration {
        if self.round_trip.is_zero() { LOSSY_TRIPS * handshake_trip } else { 2 * self.round_trip }
    }

    /// TLS and the greetings take two round trips.
    pub fn handshake_limit(self) -> Duration {
        (self.beat * self.patience_beats()).max(SHORTEST_HANDSHAKE) + 2 * self.round_trip
    }
}
