//! Bringing over a backlog that is too long to list, so that every contact gains ground.
//!
//! Both sides sort all their shards into the same *buckets*, and compare a digest of each. A node then sends a
//! [`Filter`] of what it has in a few of the unequal buckets, and the peer sends whatever is not in it.
//! A bucket that has crossed is equal in the next contact, so nothing needs to be remembered over a cut or a restart.
//!
//! A filter hides a few shards, and terms and answers take no part. The exact exchange that follows brings those.

use std::collections::{BTreeSet, VecDeque};

use super::SyncMessage;
use super::filter::Filter;
use super::known::Known;
use super::listing::{ShortDigest, shorten};
use super::ordering::plan_of;
use super::parcel::Gauge;
use crate::ledger::dossier::{DossierId, Sums, mix};
use crate::ledger::shard::Rank;
use crate::ledger::{Ledger, Shard, ShardKey};

/// So many filters may be unserved, so that the link is not idle for a round trip after each.
const WINDOW: usize = 2;
/// Releases have one bucket in this many to themselves. Those are asked for last.
const RELEASES_SHARE: usize = 8;

#[derive(Debug)]
pub struct Sieve {
    salt: u64,
    /// How many shards of tokens this side has.
    pub tokens: u64,
    /// Sorted by bucket. Once the digests are compared, only those of the unequal ones.
    items: Vec<Item>,
    digests: Vec<ShortDigest>,
    /// The unequal buckets in which the peer has anything, and that are yet to be asked for.
    wanted: VecDeque<u32>,
    unserved: usize,
    has_asked_all: bool,
    /// What the peer has asked for.
    requests: VecDeque<(VecDeque<u32>, Filter)>,
    has_heard_all: bool,
}

/// A shard, or a filed dossier by its main key.
#[derive(Debug)]
struct Item {
    bucket: u32,
    key: ShardKey,
    is_filed: bool,
    /// See [`Sums::place`].
    place: u64,
}

impl Item {
    fn lines(&self, ledger: &Ledger) -> Vec<(ShardKey, u64)> {
        match DossierId::of(self.key).filter(|_| self.is_filed) {
            Some(id) => ledger.lines_of(id),
            None => Vec::from_iter(ledger.digest(self.key).map(|digest| (self.key, digest))),
        }
    }
}

impl Sieve {
    /// There are at least two `buckets`.
    pub fn new(ledger: &Ledger, buckets: usize, salt: u64) -> Self {
        let takes_part = |key: ShardKey, _: &Shard| {
            !matches!(key.rank(), Rank::First | Rank::Last) || matches!(key, ShardKey::Release(_))
        };
        let lines = ledger.changed_in_memory(0, takes_part).into_iter();
        let lines = lines.map(|(key, digest)| (key, false, Sums::of_line(key, digest)));
        let stubs = ledger.cabinet().stubs();
        let filed = stubs.iter().map(|stub| (stub.id.main_key(), true, stub.sums));
        let mut sums = vec![0_u64; buckets];
        let mut items = Vec::from_iter(lines.chain(filed).map(|(key, is_filed, line)| {
            let bucket = bucket_of(key, line.place, buckets);
            sums[bucket] = sums[bucket].wrapping_add(line.content);
            Item { bucket: bucket as u32, key, is_filed, place: line.place }
        }));
        items.sort_by_key(|item| item.bucket);
        Self {
            salt,
            tokens: items.iter().filter(|item| is_tokens(item.key)).count() as u64,
            items,
            digests: sums.into_iter().map(|sum| shorten([sum])).collect(),
            wanted: VecDeque::new(),
            unserved: 0,
            has_asked_all: false,
            requests: VecDeque::new(),
            has_heard_all: false,
        }
    }

    pub fn opening(&self) -> SyncMessage {
        SyncMessage::Buckets { digests: self.digests.clone(), tokens: self.tokens }
    }

    pub fn compare(&mut self, theirs: &[ShortDigest]) {
        let mine = &self.digests;
        let differs = |bucket: u32| theirs.get(bucket as usize) != Some(&mine[bucket as usize]);
        let has_any = |bucket: u32| theirs.get(bucket as usize).is_some_and(|it| *it != [0; 6]);
        self.items.retain(|item| differs(item.bucket));
        self.items.shrink_to_fit();
        let mut wanted =
            Vec::from_iter((0..mine.len() as u32).filter(|&it| differs(it) && has_any(it)));
        // Buckets that change all the time must not keep the others waiting, and two peers should begin apart.
        let first = self.salt % mine.len() as u64;
        let releases = first_of_releases(mine.len()) as u32;
        wanted.sort_by_key(|&bucket| (bucket >= releases, u64::from(bucket) < first));
        self.wanted = wanted.into();
    }

    /// The places of the tokens that the peer may have too, and have otherwise.
    pub fn doubtful_tokens(&self) -> Vec<u64> {
        let items = self.wanted.iter().flat_map(|&bucket| self.items_in(bucket));
        items.filter(|item| is_tokens(item.key)).map(|item| item.place).collect()
    }

    pub fn filter_of(&self, members: &[u64], most_bytes: usize) -> Filter {
        Filter::of(members, self.salt, most_bytes)
    }

    fn items_in(&self, bucket: u32) -> &[Item] {
        let rest = &self.items[self.items.partition_point(|item| item.bucket < bucket)..];
        &rest[..rest.partition_point(|item| item.bucket == bucket)]
    }

    fn lines_in(&self, ledger: &Ledger, bucket: u32) -> impl Iterator<Item = (ShardKey, u64)> {
        self.items_in(bucket).iter().flat_map(|item| item.lines(ledger))
    }

    /// The next request, with a filter of about so many lines. The last is for no bucket.
    pub fn ask(
        &mut self,
        ledger: &Ledger,
        most_lines: usize,
        may_end: bool,
    ) -> Option<SyncMessage> {
        let is_due = match self.wanted.is_empty() {
            true => may_end && self.unserved == 0 && !self.has_asked_all,
            false => self.unserved < WINDOW,
        };
        if !is_due {
            return None;
        }
        let (mut buckets, mut members) = (Vec::new(), Vec::new());
        while members.len() < most_lines
            && let Some(bucket) = self.wanted.pop_front()
        {
            buckets.push(bucket);
            members.extend(self.lines_in(ledger, bucket).map(member));
        }
        (self.unserved, self.has_asked_all) = (self.unserved + 1, buckets.is_empty());
        Some(SyncMessage::Sift { buckets, but: self.filter_of(&members, usize::MAX) })
    }

    pub fn hear_request(&mut self, buckets: Vec<u32>, but: Filter) {
        match buckets.is_empty() {
            true => self.has_heard_all = true,
            false => self.requests.push_back((buckets.into(), but)),
        }
    }

    pub fn hear_served(&mut self) {
        self.unserved = self.unserved.saturating_sub(1);
    }

    /// About so many bytes of what the peer has asked for and lacks, and whether they end a request.
    pub fn serve(
        &mut self,
        ledger: &Ledger,
        known: &Known,
        most_bytes: usize,
    ) -> Option<(Vec<(ShardKey, Shard)>, bool)> {
        let (mut buckets, but) = self.requests.pop_front()?;
        let (mut shards, mut gauge) = (Vec::new(), Gauge::default());
        while gauge.bytes < most_bytes
            && let Some(bucket) = buckets.pop_front()
        {
            let news = known.news(ledger, &self.lacked_in(ledger, bucket, &but));
            for (_, shard) in &news {
                gauge.add(shard);
            }
            shards.extend(news);
        }
        let is_served = buckets.is_empty();
        if !is_served {
            self.requests.push_front((buckets, but));
        }
        Some((shards, is_served))
    }

    /// A new plan goes whole, since tokens that the filter hid would be presumed, and run again.
    fn lacked_in(&self, ledger: &Ledger, bucket: u32, but: &Filter) -> Vec<ShardKey> {
        let lines = self.lines_in(ledger, bucket).map(|line| (line.0, !but.may_have(member(line))));
        let lines = Vec::from_iter(lines);
        let new_plans = BTreeSet::from_iter(lines.iter().filter_map(|line| match *line {
            (ShardKey::Header(plan), true) => Some(plan),
            _ => None,
        }));
        let is_new = |key| {
            matches!(key, ShardKey::Tasks(_))
                && plan_of(key).is_some_and(|it| new_plans.contains(&it))
        };
        lines
            .into_iter()
            .filter(|&(key, is_lacked)| is_lacked || is_new(key))
            .map(|it| it.0)
            .collect()
    }

    /// Whether both sides have been sent all that they asked for, and ask for no more.
    pub fn is_done(&self) -> bool {
        self.has_asked_all && self.has_heard_all && self.requests.is_empty()
    }
}

pub fn is_tokens(key: ShardKey) -> bool {
    matches!(key, ShardKey::Tasks(_) | ShardKey::Packs(_))
}

fn member((key, digest): (ShardKey, u64)) -> u64 {
    Sums::of_line(key, digest).content
}

fn first_of_releases(buckets: usize) -> usize {
    buckets - buckets.div_ceil(RELEASES_SHARE)
}

/// All of a plan is in one, so that its definition never gets ahead of its cancels.
fn bucket_of(key: ShardKey, place: u64, buckets: usize) -> usize {
    let place = plan_of(key).map_or(place, |plan| mix(u64::from_le_bytes(plan.0), 0));
    let among = match key {
        ShardKey::Release(_) => first_of_releases(buckets)..buckets,
        _ => 0..first_of_releases(buckets),
    };
    among.start + (place % among.len() as u64) as usize
}
