//! Sends all but token state a window at a time, since a link is one queue and tokens must not wait in it.
//!
//! Only what a first exchange sends first can overtake here. So a peer gets facts in no order that a cut
//! contact could not bring, and is not told that it is level until it has the rest.

use std::collections::VecDeque;

use super::{Parcel, SyncMessage, ordering, parts};
use crate::ledger::shard::Rank;
use crate::ledger::{Ledger, Shard, ShardKey};
use crate::limits::SizeLimits;

/// So many pings may be unanswered. Each follows one or two parcels' worth, so that is 10 to 20 s of a link of 250 kbit/s.
const WINDOW: u32 = 2;

#[derive(Debug)]
pub struct Pacer {
    limits: SizeLimits,
    /// A window would take a round trip, which can be most of the contact.
    pub is_far: bool,
    waiting: VecDeque<SyncMessage>,
    /// The bulk that has been sent since the last ping.
    unpinged_bytes: usize,
    unanswered: u32,
}

pub fn is_bulk(key: ShardKey) -> bool {
    key.rank() > Rank::Definition && !matches!(key, ShardKey::Tasks(_) | ShardKey::Packs(_))
}

fn bulk_bytes(shards: &[(ShardKey, Shard)]) -> usize {
    shards.iter().filter(|(key, _)| is_bulk(*key)).map(|(_, shard)| shard.most_bytes()).sum()
}

impl Pacer {
    pub fn new(limits: SizeLimits) -> Self {
        Self { limits, is_far: false, waiting: VecDeque::new(), unpinged_bytes: 0, unanswered: 0 }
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
        if !self.is_open() || !self.waiting.is_empty() || bulk_bytes(&shards) > parcel_bytes {
            let tokens = Vec::from_iter(shards.extract_if(.., |(key, _)| !is_bulk(*key)));
            for parcel in Parcel::cut_at(tokens, parcel_bytes) {
                send(SyncMessage::Facts { parcel, level: None });
            }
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
        match self.waiting.is_empty() {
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

    fn is_open(&self) -> bool {
        self.unanswered < WINDOW
    }

    fn send_waiting(&mut self, send: &mut impl FnMut(SyncMessage)) {
        while self.is_open()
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
        if self.unpinged_bytes >= self.limits.parcel_bytes && !self.is_far {
            (self.unpinged_bytes, self.unanswered) = (0, self.unanswered + 1);
            send(SyncMessage::Ping);
        }
    }
}
