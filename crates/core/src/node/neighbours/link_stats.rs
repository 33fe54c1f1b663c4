//! What to expect of a contact that has begun: its rate and its length, by the forecast and by
//! earlier contacts.

use std::collections::BTreeMap;

use crate::fleet::{Fleet, Forecast};
use crate::ids::NodeId;
use crate::time::{MINUTE, Millis, SECOND};

/// A contact is taken for a forecast one that begins or ends within this time of it.
const SLIP: Millis = 3 * MINUTE;
/// With nothing to go by, a link is taken to be like this.
const FIRST_BYTES_PER_S: f64 = 1e6;
const FIRST_LENGTH: Millis = 90 * SECOND;
/// A mean follows about this many of the latest contacts.
const MEMORY: f64 = 16.0;

#[derive(Debug, Default)]
pub struct LinkStats {
    neighbours: BTreeMap<NodeId, Neighbour>,
    any: Usual,
    forecast_bytes: Mean,
    receipt_time: Mean,
    /// The share of the contacts that the forecast did not foretell.
    surprises: f64,
}

#[derive(Debug, Default)]
struct Neighbour {
    /// In the order of their starts.
    forecast: Vec<Expected>,
    usual: Usual,
}

#[derive(Clone, Copy, Debug)]
struct Expected {
    start: Millis,
    end: Millis,
    delay: Millis,
    bytes_per_s: f64,
}

#[derive(Debug, Default)]
struct Usual {
    length: Mean,
    bytes_per_s: Mean,
    bytes: Mean,
}

#[derive(Clone, Copy, Debug, Default)]
struct Mean {
    value: f64,
    samples: f64,
}

impl Mean {
    fn add(&mut self, sample: f64, memory: f64) {
        self.samples = memory.min(self.samples + 1.0);
        self.value += (sample - self.value) / self.samples;
    }

    fn get(self) -> Option<f64> {
        (self.samples > 0.0).then_some(self.value)
    }
}

impl LinkStats {
    pub fn expect(&mut self, me: NodeId, fleet: &Fleet, forecast: &Forecast) {
        for neighbour in self.neighbours.values_mut() {
            neighbour.forecast.clear();
        }
        self.forecast_bytes = Mean::default();
        for contact in forecast.contacts.iter().filter(|it| it.a == me || it.b == me) {
            let (peer, bps) = match contact.a == me {
                true => (contact.b, contact.a_to_b_bps),
                false => (contact.a, contact.b_to_a_bps),
            };
            let radios = [me, peer].map(|node| fleet.nodes.get(node.index())?.radio_bps);
            let bytes_per_s = radios.into_iter().flatten().fold(bps, u64::min) as f64 / 8.0;
            let (start, end) = (contact.start, contact.end);
            self.forecast_bytes.add(bytes_in(end.saturating_sub(start), bytes_per_s), f64::MAX);
            let expected = Expected { delay: contact.delay, start, end, bytes_per_s };
            self.neighbours.entry(peer).or_default().forecast.push(expected);
        }
    }

    /// A new forecast is trusted afresh.
    pub fn forget_surprises(&mut self) {
        self.surprises = 0.0;
    }

    /// Learns from a contact that has ended at this mission time.
    pub fn learn(&mut self, peer: NodeId, end: Millis, length: Millis, bytes_per_s: Option<u64>) {
        let is_surprise = self.expected(peer, end.saturating_sub(length / 2)).is_none();
        self.surprises += (f64::from(u8::from(is_surprise)) - self.surprises) / MEMORY;
        for usual in [&mut self.any, &mut self.neighbours.entry(peer).or_default().usual] {
            usual.length.add(length as f64, MEMORY);
            if let Some(rate) = bytes_per_s {
                usual.bytes_per_s.add(rate as f64, MEMORY);
                usual.bytes.add(bytes_in(length, rate as f64), MEMORY);
            }
        }
    }

    /// Notes how long a small pack can take from its consignment to its receipt.
    pub fn time_receipt(&mut self, time: Millis) {
        self.receipt_time.add(time as f64, MEMORY);
    }

    pub fn forecast_share(&self) -> f64 {
        self.forecast_bytes.get().map_or(0.0, |_| 1.0 - self.surprises)
    }

    pub fn receipt_time(&self) -> Millis {
        self.receipt_time.value as Millis
    }

    pub fn likely_bytes_per_s(&self, peer: NodeId, mission_time: Millis) -> u64 {
        let forecast = self.expected(peer, mission_time).map(|contact| contact.bytes_per_s);
        let learned = || self.usual(peer, |usual| usual.bytes_per_s);
        forecast.or_else(learned).unwrap_or(FIRST_BYTES_PER_S) as u64
    }

    /// A contact that the forecast does not explain is taken to last as long again as it has, or
    /// as long as they usually do.
    pub fn likely_left(&self, peer: NodeId, age: Millis, mission_time: Millis) -> Millis {
        match self.expected(peer, mission_time) {
            Some(contact) => contact.end.saturating_sub(mission_time).max(SLIP / 6),
            None => self.usual(peer, |it| it.length).map_or(FIRST_LENGTH, |it| it as u64).max(age),
        }
    }

    /// The time that is left of the forecast's contact with the peer, and its delay.
    pub fn left_and_delay(&self, peer: NodeId, at: Millis) -> Option<(Millis, Millis)> {
        let forecast = &self.neighbours.get(&peer)?.forecast;
        let contact = forecast[..forecast.partition_point(|it| it.start <= at)].last()?;
        (at < contact.end).then(|| (contact.end - at, contact.delay))
    }

    /// What one of this node's contacts can carry, on average.
    pub fn usual_bytes(&self) -> Option<u64> {
        let learned = self.any.bytes.get().filter(|_| self.any.bytes.samples >= MEMORY);
        learned.or(self.forecast_bytes.get()).or(self.any.bytes.get()).map(|bytes| bytes as u64)
    }

    fn usual(&self, peer: NodeId, measure: fn(&Usual) -> Mean) -> Option<f64> {
        let own = self.neighbours.get(&peer).and_then(|it| measure(&it.usual).get());
        own.or(measure(&self.any).get())
    }

    fn expected(&self, peer: NodeId, at: Millis) -> Option<Expected> {
        let forecast = &self.neighbours.get(&peer)?.forecast;
        let begun = &forecast[..forecast.partition_point(|contact| contact.start <= at + SLIP)];
        begun.last().copied().filter(|contact| at < contact.end.saturating_add(SLIP))
    }
}

fn bytes_in(time: Millis, bytes_per_s: f64) -> f64 {
    time as f64 / SECOND as f64 * bytes_per_s
}
