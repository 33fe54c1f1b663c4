//! Evidence for promise 5: what two nodes knew as a contact began, and what they know later.

use corvid_audit::comparisons::is_behind;
use corvid_audit::evidence::{AGREEMENT_BPS, AGREEMENT_DELAY, AGREEMENT_TIME, Contact, Evidence};
use corvid_core::time::Millis;

use super::minute::Minute;
use super::{Happening, World};
use crate::agenda::micros;
use crate::network::{LinkId, Quality};

/// Follows a link for as long as promise 5 covers it.
#[derive(Debug)]
pub struct Watch {
    number: u64,
    /// `None` between checks.
    minute: Option<Minute>,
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
            self.link(link).watch = Some(Watch { number, minute: None, rejoin });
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
        let begun = self.watch(link).expect("just found").minute.take();
        let ledgers = link.0.map(|end| self.node(end).expect("a watched node runs").ledger());
        let wait = match begun {
            None => {
                let minute = Minute::begin(ledgers, self.setting.options.thorough);
                self.watch(link).expect("just found").minute = Some(minute);
                AGREEMENT_TIME
            }
            Some(minute) => {
                let ([id, peer], [before, after]) = (link.0, minute.end(ledgers));
                self.watch(link).expect("just found").rejoin = None;
                let contact = Contact { peer, before, after, stalled: false };
                self.observe(id, contact.into_evidence());
                self.setting.options.recheck
            }
        };
        self.schedule(self.time + micros(wait), Happening::Look(link, number));
    }

    /// Sees whether a rejoin is over, if enough has arrived or nothing more is on its way.
    pub(super) fn probe_rejoin(&mut self, link: LinkId, is_quiet: bool) {
        let Some(Watch { minute: Some(minute), rejoin: Some(rejoin), .. }) =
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
            let theirs = minute.differing(1 - own);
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
}
