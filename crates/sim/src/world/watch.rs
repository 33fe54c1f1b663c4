//! Evidence for promise 5: what two nodes knew as a contact began, and what they know later.

use std::sync::Arc;

use corvid_audit::comparisons::is_behind;
use corvid_audit::evidence::{AGREEMENT_BPS, AGREEMENT_DELAY, AGREEMENT_TIME, Contact, Evidence};
use corvid_core::ledger::ShardKey;
use corvid_core::node::TokenSnapshot;
use corvid_core::time::Millis;

use super::{Happening, World};
use crate::agenda::micros;
use crate::network::{LinkId, Quality};

/// Follows a link for as long as promise 5 covers it.
#[derive(Debug)]
pub struct Watch {
    number: u64,
    /// The tokens of both ends when the present minute began. `None` between checks.
    before: Option<[Arc<TokenSnapshot>; 2]>,
    /// The shards that those cover, unless they cover all.
    keys: Option<Vec<ShardKey>>,
    rejoin: Option<Rejoin>,
}

/// A contact's first exchange, until the two agree.
#[derive(Debug)]
struct Rejoin {
    began: Millis,
    bytes: u64,
    /// Comparing after every message would take too long, so the count may be an eighth high.
    compare_at_bytes: u64,
    /// For each end, the shard on which it was last found behind. The next look starts there.
    behind_at: [usize; 2],
}

impl Watch {
    pub fn count(&mut self, bytes: u64) {
        if let Some(rejoin) = &mut self.rejoin {
            rejoin.bytes += bytes;
        }
    }
}

impl World {
    pub(super) fn review_watch(&mut self, link: LinkId) {
        let is_good = |quality: Quality| {
            quality.bps.iter().all(|&bps| bps >= AGREEMENT_BPS)
                && quality.delay <= micros(AGREEMENT_DELAY)
        };
        if !self.quality(link).is_some_and(is_good) || !link.0.iter().all(|&end| self.is_awake(end))
        {
            self.link(link).watch = None;
        } else if self.watch(link).is_none() {
            let number = self.hosts[link.owner()].fresh_number();
            let rejoin = Some(Rejoin {
                began: self.now(),
                bytes: 0,
                compare_at_bytes: 0,
                behind_at: [0; 2],
            });
            self.link(link).watch = Some(Watch { number, before: None, keys: None, rejoin });
            self.look(link, number);
        }
    }

    pub(super) fn watch(&mut self, link: LinkId) -> Option<&mut Watch> {
        self.find_link(link)?.watch.as_mut()
    }

    /// Begins a watched minute, or ends one.
    pub(super) fn look(&mut self, link: LinkId, number: u64) {
        if self.watch(link).is_none_or(|watch| watch.number != number) {
            return;
        }
        self.probe_rejoin(link, true);
        let ([id, peer], after) = (link.0, self.tokens(link).map(Arc::new));
        let watch = self.watch(link).expect("just found");
        let wait = match watch.before.take() {
            None => {
                watch.before = Some(after);
                AGREEMENT_TIME
            }
            Some(before) => {
                watch.rejoin = None;
                let contact = Contact { peer, before, after, stalled: false };
                self.observe(id, contact.into_evidence(&self.setting.scenario.fleet));
                self.setting.options.recheck
            }
        };
        self.schedule(self.time + micros(wait), Happening::Look(link, number));
    }

    /// Sees whether a rejoin is over, if enough has arrived or nothing more is on its way.
    pub(super) fn probe_rejoin(&mut self, link: LinkId, is_quiet: bool) {
        let Some(Watch { before: Some(before), rejoin: Some(rejoin), .. }) =
            self.hosts[link.owner()].links.get(&link).and_then(|link| link.watch.as_ref())
        else {
            return;
        };
        if !is_quiet && rejoin.bytes < rejoin.compare_at_bytes {
            return;
        }
        let (took, bytes, mut behind_at) =
            (self.now() - rejoin.began, rejoin.bytes, rejoin.behind_at);
        let agreed = (0..2).all(|own| {
            let ledger = self.node(link.0[own]).expect("a watched node runs").ledger();
            let theirs = &before[1 - own].shards;
            let mut places = (behind_at[own]..theirs.len()).chain(0..behind_at[own]);
            let first = places.find(|&place| {
                let (key, theirs) = &theirs[place];
                ledger.shard(*key).is_some_and(|mine| is_behind(&mine, theirs))
            });
            behind_at[own] = first.unwrap_or(0);
            first.is_none()
        });
        let rejoin = &mut self.watch(link).expect("just found").rejoin;
        if agreed {
            *rejoin = None;
            let [id, peer] = link.0;
            self.observe(id, Evidence::Rejoined { peer, took, metadata_bytes: bytes });
        } else if let Some(rejoin) = rejoin {
            (rejoin.compare_at_bytes, rejoin.behind_at) = (bytes + bytes / 8, behind_at);
        }
    }

    /// Most of a long mission's shards are folded alike on both ends from the start of the minute,
    /// so only a thorough run goes on to look at those.
    fn tokens(&mut self, link: LinkId) -> [TokenSnapshot; 2] {
        let keys = self.watch(link).and_then(|watch| watch.keys.take());
        let [a, b] = link.0.map(|end| self.node(end).expect("a watched node runs").ledger());
        if self.setting.options.thorough {
            return [a.tokens(), b.tokens()];
        } else if let Some(keys) = keys {
            return [a.tokens_of(&keys), b.tokens_of(&keys)];
        }
        let mut keys: Vec<_> = a.tokens_beyond(b).chain(b.tokens_beyond(a)).collect();
        keys.sort_unstable();
        keys.dedup();
        let tokens = [a.tokens_of(&keys), b.tokens_of(&keys)];
        self.watch(link).expect("the link is watched").keys = Some(keys);
        tokens
    }
}
