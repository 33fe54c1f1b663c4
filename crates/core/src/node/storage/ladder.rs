//! The one order in which things make way when room is needed.
//!
//! Each rung deletes until the need is met, stowed packs too, so nothing goes while a lower rung has bytes.

use super::StorageMut;
use super::eviction::EvictionLevel;
use super::holds::Hold;
use super::reclaimable::Class;
use super::room::Tenant;
use crate::node::shelf::Stored;
use crate::node::signals::Signal;
use crate::planted::Bug;

/// What goes, the cheapest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rung {
    /// Parts of packs that have come to rest elsewhere.
    NeedlessParts,
    /// Copies for which no node waits, such as third copies.
    IdleCache,
    /// Released data may have a hold that has yet to be heard of. So copies on their way to a reader, and
    /// unfinished transfers, go before it, each down to a working share.
    BeyondWorkingShares,
    Released,
    Cache,
    /// Released data that a rover may keep too.
    Undrained,
    Parts,
    ArrivingCache,
    /// Copies that this node has a use for.
    Needed,
    Pinned,
    /// Released results that clients may be about to read.
    FreshlyReleased,
    Announced,
    Told,
    Arriving,
    /// Copies of what a keeper has deleted for room.
    Marked,
    InUse,
    Stranded,
    /// Results and logs that no other node can have.
    Unoffered,
}

impl Rung {
    const ALL: [Self; 18] = [
        Self::NeedlessParts,
        Self::IdleCache,
        Self::BeyondWorkingShares,
        Self::Released,
        Self::Cache,
        Self::Undrained,
        Self::Parts,
        Self::ArrivingCache,
        Self::Needed,
        Self::Pinned,
        Self::FreshlyReleased,
        Self::Announced,
        Self::Told,
        Self::Arriving,
        Self::Marked,
        Self::InUse,
        Self::Stranded,
        Self::Unoffered,
    ];
}

impl Tenant {
    /// The dearest thing that it may displace. Raw data cannot be had again, so all makes way for it.
    pub(super) fn top(self) -> Rung {
        match self {
            Self::Guest | Self::GuestResult | Self::Overflow | Self::Cache => Rung::Parts,
            Self::SecondCopy | Self::Passing | Self::Requested => Rung::Parts,
            Self::Repair | Self::Repeat | Self::Asked => Rung::Needed,
            Self::Output => Rung::Pinned,
            Self::Instrument => Rung::Unoffered,
        }
    }
}

/// So many bytes for a tenant.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    pub tenant: Tenant,
    pub bytes: u64,
}

impl StorageMut<'_> {
    /// Makes room while that is `needed`. Cache goes on while it is `welcome`. With no claim, the disk is
    /// over its limit.
    pub(super) fn climb(
        &mut self,
        top: Rung,
        claim: Option<Claim>,
        welcome: impl Fn(&Self) -> bool + Copy,
        needed: impl Fn(&Self) -> bool + Copy,
    ) {
        let tenant = claim.map(|it| it.tenant);
        let is_raw = tenant == Some(Tenant::Instrument);
        for rung in Rung::ALL.into_iter().take_while(|&it| it <= top) {
            if !needed(self) {
                return;
            }
            let has_released = self.storage.reclaimable_bytes() > 0;
            match rung {
                Rung::NeedlessParts => self.drop_partials_while(Self::is_needless, needed),
                Rung::IdleCache if Bug::EvictPinsEarly.is_planted() => {
                    self.displace_while(EvictionLevel::Pinned, tenant, needed);
                }
                Rung::IdleCache => {
                    let is_idle = |this: &Self, it: &Stored| !has_released || !this.is_awaited(it);
                    self.evict_chosen_while(EvictionLevel::Cached, is_idle, welcome);
                    if needed(self) {
                        self.evict_stowed_while(EvictionLevel::Cached, |this, was_delivered| {
                            !was_delivered && welcome(this)
                        });
                    }
                }
                Rung::BeyondWorkingShares if has_released => {
                    if self.has_ample_cache() {
                        let pressed = |this: &Self| welcome(this) && this.has_ample_cache();
                        self.evict_while(EvictionLevel::Cached, pressed);
                    }
                    self.cut_reservations(claim.map_or(0, |it| it.bytes), needed);
                }
                Rung::Released if has_released => self.reclaim_while(Class::Done(u32::MAX), needed),
                Rung::Cache => _ = self.evict_while(EvictionLevel::Cached, welcome),
                Rung::Undrained if has_released => self.reclaim_while(Class::Undrained, needed),
                // A large pack could otherwise never get onto a small file system.
                Rung::Parts if claim.is_some() => self.drop_partials_while(|_, _| true, needed),
                Rung::ArrivingCache if is_raw => {
                    self.abandon_fetches_while(|it| it.is_cache, needed)
                }
                // What this node has a use for comes back, so it must not go unless that makes the room.
                Rung::Needed if !is_raw && claim.is_some_and(|it| !self.would_fit(it)) => return,
                Rung::Needed => {
                    self.evict_stowed_while(EvictionLevel::Needed, |this, _| needed(this));
                    self.displace_while(EvictionLevel::Needed, tenant, needed);
                }
                Rung::Pinned => {
                    self.displace_while(EvictionLevel::Pinned, tenant, needed);
                    self.drop_confirmed_standbys_while(needed);
                }
                Rung::FreshlyReleased if is_raw => self.reclaim_while(Class::Announced, needed),
                Rung::Announced => self.displace_while(EvictionLevel::Announced, tenant, needed),
                Rung::Told => self.displace_while(EvictionLevel::Told, tenant, needed),
                Rung::Arriving => self.abandon_fetches_while(|_| true, needed),
                Rung::Marked => self.delete_marked_copies_while(needed),
                Rung::InUse => self.displace_while(EvictionLevel::InUse, tenant, needed),
                Rung::Stranded => self.displace_while(EvictionLevel::Stranded, tenant, needed),
                Rung::Unoffered => self.drop_unoffered_for(claim.map_or(0, |it| it.bytes)),
                _ => {}
            }
        }
    }

    /// Whether a node or a client may yet come for this cached copy.
    fn is_awaited(&self, stored: &Stored) -> bool {
        let (pack, now) = (stored.manifest.id, self.cx.now);
        self.requests.awaits_reader(pack, stored.usage.reads, now)
            || stored.waited(now) < self.cx.fleet.silence
                && (!self.requests.wanters(pack).is_empty()
                    || self.holds(Hold::Delivery, &stored.manifest))
    }

    fn would_fit(&self, Claim { tenant, bytes }: Claim) -> bool {
        bytes.saturating_add(self.storage.margin_for(self.cx, tenant))
            <= self.freeable_bytes(tenant) + self.storage.shelf.stowed.cache.bytes()
    }

    fn displace_while(
        &mut self,
        level: EvictionLevel,
        tenant: Option<Tenant>,
        needed: impl Fn(&Self) -> bool,
    ) {
        let gone = self.evict_while(level, needed);
        for manifest in gone.into_iter().filter(|_| tenant == Some(Tenant::Asked)) {
            self.cx.signal(Signal::Displaced(manifest));
        }
    }
}
