//! Puts one machine's readings of its own clock on the auditor's.
//!
//! The audit needs events in their true order, and one node answers another within a millisecond.
//! Wall clocks differ by far more, so the auditor measures each machine's clock as NTP does.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Of the soundings in this much time, the one with the shortest round trip is used.
const PERIOD_NS: u64 = 10_000_000_000;
/// A period is left out if even that took this many times as long as is usual.
const SLOW: i64 = 3;

/// A machine read its clock between two readings of the auditor's.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sounding {
    pub host_ns: u64,
    /// Since 1970.
    pub asked_ns: i64,
    pub answered_ns: i64,
}

impl Sounding {
    fn round_trip_ns(&self) -> i64 {
        self.answered_ns - self.asked_ns
    }
}

/// Gives real time since the mission's start, for a reading of one machine's clock.
#[derive(Debug)]
pub struct TrueTime {
    /// Readings in rising order, each with how far it is ahead of the true time. Never empty.
    marks: Vec<(i64, i64)>,
    /// How much of itself the machine's clock gains.
    gain: f64,
    /// A bound on the error at the marks, even for one who takes the clock's rate as steady.
    pub error_ns: i64,
}

impl TrueTime {
    /// Takes the machine's word for when the mission started.
    pub fn trusting(origin_ns: i64) -> Self {
        Self { marks: vec![(origin_ns, origin_ns)], gain: 0.0, error_ns: 0 }
    }

    pub fn measured(soundings: &[Sounding], epoch_ns: i64) -> Option<Self> {
        let mut best = BTreeMap::new();
        for sounding in soundings {
            let kept = best.entry(sounding.host_ns / PERIOD_NS).or_insert(sounding);
            *kept = std::cmp::min_by_key(*kept, sounding, |it| it.round_trip_ns());
        }
        let mut round_trips: Vec<_> = best.values().map(|it| it.round_trip_ns()).collect();
        round_trips.sort_unstable();
        let usual = *round_trips.get(round_trips.len().checked_sub(1)? / 2)?;
        best.retain(|_, it| it.round_trip_ns() <= SLOW * usual);

        let mark = |it: &&Sounding| {
            let true_ns = it.asked_ns.midpoint(it.answered_ns) - epoch_ns;
            (it.host_ns as i64, it.host_ns as i64 - true_ns)
        };
        let marks: Vec<_> = best.values().map(mark).collect();
        let (first, last) = (marks[0], marks[marks.len() - 1]);
        // Over a shorter time, the soundings' own error would pass for a drift.
        let gain = if last.0 - first.0 < PERIOD_NS as i64 { 0.0 } else { slope(first, last) };
        let error = |(&(reading, ahead), sounding): (&(i64, i64), &&Sounding)| {
            (ahead - along(first, gain, reading)).abs() + sounding.round_trip_ns() / 2
        };
        let error_ns = marks.iter().zip(best.values()).map(error).max()?;
        Some(Self { marks, gain, error_ns })
    }

    /// It is negative before the mission.
    pub fn at(&self, host_ns: i64) -> i64 {
        let next = self.marks.partition_point(|&(reading, _)| reading <= host_ns);
        let from = self.marks[next.saturating_sub(1)];
        let to = self.marks.get(next).filter(|_| next > 0);
        host_ns - along(from, to.map_or(self.gain, |&to| slope(from, to)), host_ns)
    }

    pub fn drift_ppm(&self) -> f64 {
        self.gain * 1e6
    }
}

fn slope(from: (i64, i64), to: (i64, i64)) -> f64 {
    (to.1 - from.1) as f64 / (to.0 - from.0) as f64
}

fn along(from: (i64, i64), slope: f64, reading: i64) -> i64 {
    from.1 + ((reading - from.0) as f64 * slope) as i64
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_drifting_clock_is_followed_through_queues_and_a_congested_minute() {
        const EPOCH: i64 = 1_800_000_000_000_000_000;
        const SECOND: i64 = 1_000_000_000;
        let reading = |true_ns: i64| 77 * SECOND + true_ns + true_ns / 20_000;
        let mut rng = StdRng::seed_from_u64(1);
        let sounding = |tick: i64| {
            let at = tick * SECOND / 10;
            let congestion = if (1_000..1_600).contains(&tick) { 30_000_000 } else { 0 };
            let [there, back] = [(); 2].map(|()| 100_000 + rng.random_range(0..1_000_000));
            let (asked_ns, answered_ns) = (EPOCH + at - there - congestion, EPOCH + at + back);
            Sounding { host_ns: reading(at) as u64, asked_ns, answered_ns }
        };
        let soundings: Vec<_> = (100..6_000).map(sounding).collect();
        let time = TrueTime::measured(&soundings, EPOCH).unwrap();
        assert!((time.drift_ppm() - 50.0).abs() < 1.0 && time.error_ns < 600_000, "{time:?}");
        for true_ns in (-5..650).map(|second| second * SECOND) {
            assert!((time.at(reading(true_ns)) - true_ns).abs() < 200_000, "at {true_ns}");
        }
        assert!(TrueTime::measured(&[], EPOCH).is_none());
    }
}
