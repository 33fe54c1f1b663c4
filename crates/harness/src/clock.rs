//! True mission time, against each of the host's clocks.

use std::time::{Duration, Instant};

use corvid_core::time::{HOUR, MINUTE, Millis};
use corvid_daemon::clock::host_ns;
use corvid_daemon::settings::Timestamp;

/// One moment, mission time 0, as the emulator, the logs and the nodes' settings each name it.
#[derive(Clone, Copy, Debug)]
pub struct MissionClock {
    pub(crate) origin: Instant,
    /// It is negative if the host has booted since.
    pub(crate) origin_ns: i64,
    pub(crate) epoch: Timestamp,
    time_scale: f64,
}

impl MissionClock {
    /// The epoch may be past. The wall clock is read only now, so it may be set later.
    pub(crate) fn starting_at(epoch: Timestamp, time_scale: f64) -> Self {
        let (lead, now, now_ns) =
            (epoch.duration_since(Timestamp::now()), Instant::now(), host_ns());
        let span = lead.unsigned_abs();
        let origin = if lead.is_negative() { now - span } else { now + span };
        Self { origin, origin_ns: now_ns as i64 + lead.as_nanos() as i64, epoch, time_scale }
    }

    /// It reads 0 until the mission starts.
    pub fn now(&self) -> Millis {
        self.at_host_ns(host_ns())
    }

    pub fn at_host_ns(&self, host_ns: u64) -> Millis {
        Scale(self.time_scale).mission(host_ns as i64 - self.origin_ns)
    }

    /// How much mission time passes in a span of real time.
    pub fn span(&self, real_ns: u64) -> Millis {
        Scale(self.time_scale).mission(real_ns as i64)
    }

    pub fn host_ns_at(&self, at: Millis) -> u64 {
        self.origin_ns.saturating_add(Scale(self.time_scale).real_ns(at)).max(0) as u64
    }

    /// How long a span of mission time takes.
    pub fn real_ns(&self, span: Millis) -> u64 {
        Scale(self.time_scale).real_ns(span) as u64
    }

    pub async fn reach(&self, at: Millis) {
        let left_ns = self.host_ns_at(at).saturating_sub(host_ns());
        if left_ns > 0 {
            tokio::time::sleep(Duration::from_nanos(left_ns)).await;
        }
    }
}

/// Mission seconds in a real second.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Scale(pub f64);

impl Scale {
    /// It gives 0 for less than no time.
    pub fn mission(self, real_ns: i64) -> Millis {
        (real_ns as f64 * self.0 / 1e6) as Millis
    }

    pub fn real_ns(self, span: Millis) -> i64 {
        (span as f64 * 1e6 / self.0).ceil() as i64
    }
}

/// A mission time as `26:05`.
pub fn hours_and_minutes(at: Millis) -> String {
    format!("{}:{:02}", at / HOUR, at % HOUR / MINUTE)
}
