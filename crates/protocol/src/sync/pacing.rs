//! Sends all but the tokens that a peer may know a window at a time, since a link is one queue and those must not wait in it.
//!
//! Tokens overtake new plans, and both overtake the other *bulk*. The peer is not told that it is level until it has all.

use std::collections::{BTreeSet, VecDeque};

use super::parcel::Gauge;
use super::sieve::is_tokens;
use super::{Parcel, SyncMessage, ordering, parts};
use crate::ledger::shard::{KEY_BYTES, Rank};
use crate::ledger::{Ledger, Shard, ShardKey};
use crate::limits::SizeLimits;

/// So many pings may be unanswered. Each follows one or two parcels' worth, so that is 10 to 20 s of a link of 250 kbit/s.
const WINDOW: u32 = 2;

#[derive(Debug)]
pub struct Pacer {
    limits: SizeLimits,
    /// A window would take a round trip, which can be most of the contact.
    pub is_far: bool,
    /// New plans, and what a [sieve](super::sieve) has found, each with its bytes. It may have one ping more.
    backlog: VecDeque<(SyncMessage, usize)>,
    waiting: VecDeque<SyncMessage>,
    /// The bulk that has been sent since the last ping.
    unpinged_bytes: usize,
    unanswered: u32,
}

pub fn is_bulk(key: ShardKey) -> bool {
    key.rank() > Rank::Definition && !is_tokens(key)
}

fn bulk_bytes(shards: &[(ShardKey, Shard)]) -> usize {
    shards.iter().filter(|(key, _)| is_bulk(*key)).map(|(_, shard)| shard.most_bytes()).sum()
}

impl Pacer {
    pub fn new(limits: SizeLimits) -> Self {
        let (backlog, waiting) = Default::default();
        Self { limits, is_far: false, backlog, waiting, unpinged_bytes: 0, unanswered: 0 }
    }

    /// Like [`Self::send_facts`], but definitions, and the plans whose headers are among the `news`, wait if many are on their way.
    pub fn send_news(
        &mut self,
        ledger: &Ledger,
        mut news: Vec<(ShardKey, Shard)>,
        level: Option<u64>,
        send: &mut impl FnMut(SyncMessage),
    ) {
        let plans = BTreeSet::from_iter(news.iter().filter_map(|(key, _)| match key {
            ShardKey::Header(plan) => Some(*plan),
            _ => None,
        }));
        let is_new = |key: ShardKey| {
            key.rank() == Rank::Definition
                || ordering::plan_of(key).is_some_and(|it| plans.contains(&it))
        };
        let mut gauge = Gauge::default();
        for (_, shard) in news.iter().filter(|(key, _)| is_new(*key)) {
            match shard {
                Shard::Part(part) if part.0.len() > self.limits.unasked_bytes => {
                    gauge.bytes += KEY_BYTES
                }
                _ => gauge.add(shard),
            }
        }
        if self.unanswered > WINDOW
            || !self.backlog.is_empty()
            || gauge.bytes > self.limits.parcel_bytes
        {
            self.queue_backlog(news.extract_if(.., |(key, _)| is_new(*key)).collect());
        } else {
            self.unpinged_bytes += gauge.bytes;
        }
        self.send_facts(ledger, news, level, send);
    }

    /// Sends shards of which the peer knows nothing, or nothing that is urgent.
    pub fn send_backlog(
        &mut self,
        shards: Vec<(ShardKey, Shard)>,
        send: &mut impl FnMut(SyncMessage),
    ) {
        self.queue_backlog(shards);
        self.send_waiting(send);
    }

    fn queue_backlog(&mut self, mut shards: Vec<(ShardKey, Shard)>) {
        let SizeLimits { unasked_bytes, message_keys, parcel_bytes, .. } = self.limits;
        let long = shards.extract_if(.., |it| parts::is_long(it, unasked_bytes));
        let long = Vec::from_iter(long.map(|(key, _)| key));
        ordering::arrange_by_plan(&mut shards);
        for parcel in Parcel::cut_at(shards, parcel_bytes) {
            let bytes = Gauge::of(parcel.shards());
            self.backlog.push_back((SyncMessage::Facts { parcel, level: None }, bytes));
        }
        for keys in long.chunks(message_keys) {
            self.backlog.push_back((SyncMessage::Stock(keys.into()), keys.len() * KEY_BYTES));
        }
    }

    /// Sends shards, but only word of parts if they are large. `level` goes with the last message.
    pub fn send_facts(
        &mut self,
        ledger: &Ledger,
        mut shards: Vec<(ShardKey, Shard)>,
        level: Option<u64>,
        send: &mut impl FnMut(SyncMessage),
    ) {
        let SizeLimits { unasked_bytes, message_keys, parcel_bytes, .. } = self.limits;
        let cancels = ordering::cancels_among(&shards);
        for keys in parts::withhold_bulky(ledger, &mut shards, unasked_bytes).chunks(message_keys) {
            send(SyncMessage::Stock(keys.into()));
        }
        // A contact that is cut between parcels must not leave tokens without their definition, nor
        // findings without their tasks.
        ordering::arrange(&mut shards, cancels);
        if !self.is_idle() || bulk_bytes(&shards) > parcel_bytes {
            let tokens = Vec::from_iter(shards.extract_if(.., |(key, _)| !is_bulk(*key)));
            for parcel in Parcel::cut_at(tokens, parcel_bytes) {
                send(SyncMessage::Facts { parcel, level: None });
            }
            self.ping_if_due(send);
            self.queue(shards, level);
            return self.send_waiting(send);
        }
        self.queue(shards, level);
        for message in std::mem::take(&mut self.waiting) {
            self.send_counted(message, send);
        }
    }

    /// Sends it once all facts that came before it have gone.
    pub fn send_in_turn(&mut self, message: SyncMessage, send: &mut impl FnMut(SyncMessage)) {
        match self.backlog.is_empty() && self.waiting.is_empty() {
            true => send(message),
            false => self.waiting.push_back(message),
        }
    }

    pub fn hear_pong(&mut self, send: &mut impl FnMut(SyncMessage)) {
        self.unanswered = self.unanswered.saturating_sub(1);
        self.send_waiting(send);
    }

    fn queue(&mut self, shards: Vec<(ShardKey, Shard)>, level: Option<u64>) {
        let parcels = Parcel::cut_at(shards, self.limits.parcel_bytes);
        self.waiting.extend(parcels.map(|parcel| SyncMessage::Facts { parcel, level: None }));
        match self.waiting.back_mut() {
            _ if level.is_none() => {}
            Some(SyncMessage::Facts { level: last, .. }) => *last = level,
            _ => self.waiting.push_back(SyncMessage::Facts { parcel: Parcel::default(), level }),
        }
    }

    /// Whether more would leave at once.
    pub fn is_idle(&self) -> bool {
        self.unanswered < WINDOW && self.backlog.is_empty() && self.waiting.is_empty()
    }

    fn send_waiting(&mut self, send: &mut impl FnMut(SyncMessage)) {
        while self.unanswered <= WINDOW
            && let Some((message, bytes)) = self.backlog.pop_front()
        {
            self.unpinged_bytes += bytes;
            send(message);
            self.ping_if_due(send);
        }
        while self.unanswered < WINDOW
            && let Some(message) = self.waiting.pop_front()
        {
            self.send_counted(message, send);
        }
    }

    fn send_counted(&mut self, message: SyncMessage, send: &mut impl FnMut(SyncMessage)) {
        if let SyncMessage::Facts { parcel, .. } = &message {
            self.unpinged_bytes += bulk_bytes(parcel.shards());
        }
        send(message);
        self.ping_if_due(send);
    }

    fn ping_if_due(&mut self, send: &mut impl FnMut(SyncMessage)) {
        if self.unpinged_bytes >= self.limits.parcel_bytes && !self.is_far {
            (self.unpinged_bytes, self.unanswered) = (0, self.unanswered + 1);
            send(SyncMessage::Ping);
        }
    }
}
