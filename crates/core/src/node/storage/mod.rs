//! Storage: the packs on this node's disk, their copy tokens, and the room for more.

mod addressees;
mod arrivals;
mod custody;
mod eviction;
mod holds;
mod hurrying;
mod intake;
mod invariants;
mod ladder;
mod levelling;
mod loans;
mod packing;
mod partials;
mod piecing;
mod reading;
mod reclaimable;
mod reclaiming;
mod relayed;
mod released;
mod releases;
mod repairs;
mod repeats;
mod reservations;
mod room;
mod runway;
mod shortage;
mod spool;
mod stowing;
mod summary;
mod upkeep;
mod waits;

use std::collections::BTreeMap;

use self::arrivals::Arrivals;
use self::custody::Custody;
use self::intake::Incoming;
pub use self::intake::Source;
use self::levelling::Levelling;
use self::loans::Loans;
pub use self::packing::Leftover;
use self::packing::Packing;
use self::relayed::Relayed;
use self::releases::Releases;
use self::repairs::Repairs;
use self::room::Disk;
pub use self::room::Tenant;
use self::runway::Runway;
pub use self::shortage::Shortage;
use self::stowing::Stowing;
pub use self::summary::Summary;
use super::context::Context;
use super::demand::{Agenda, Requests, Slots};
use super::directory::Directory;
use super::neighbours::Neighbours;
use super::shelf::Shelf;
use crate::ids::PackId;
use crate::io::Boot;

pub struct Storage {
    shelf: Shelf,
    stowing: Stowing,
    repairs: Repairs,
    packing: Packing,
    repeats: repeats::Repeats,
    custody: Custody,
    incoming: Arrivals,
    queue: reservations::Queue,
    piecing: piecing::Piecing,
    spool: spool::Spool,
    loans: Loans,
    relayed: Relayed,
    levelling: Levelling,
    disk: Disk,
    runway: Runway,
    releases: Releases,
    tickets: reclaiming::Tickets,
}

impl Storage {
    pub fn new(boot: &Boot) -> Self {
        Self {
            shelf: Shelf::new(boot.vault.clone(), boot.data_scale),
            stowing: Stowing::default(),
            repairs: Repairs::default(),
            packing: Packing::default(),
            repeats: repeats::Repeats::default(),
            custody: Custody::new(&boot.fleet),
            incoming: Arrivals::default(),
            queue: reservations::Queue::default(),
            piecing: piecing::Piecing::default(),
            spool: spool::Spool::default(),
            loans: Loans::default(),
            levelling: Levelling::new(),
            relayed: Relayed::new(),
            disk: Disk::default(),
            runway: Runway::default(),
            releases: Releases::default(),
            tickets: reclaiming::Tickets::default(),
        }
    }

    pub fn shelf(&self) -> &Shelf {
        &self.shelf
    }

    pub fn custody(&self) -> &Custody {
        &self.custody
    }

    pub fn incoming(&self) -> &BTreeMap<PackId, Incoming> {
        &self.incoming
    }

    pub fn loans(&self) -> &Loans {
        &self.loans
    }

    pub fn releases(&self) -> &Releases {
        &self.releases
    }
}

/// Storage changes no table but its shelf.
pub struct StorageMut<'a> {
    pub storage: &'a mut Storage,
    pub cx: &'a mut Context,
    pub plans: &'a Directory,
    pub requests: &'a Requests,
    pub agenda: &'a Agenda,
    pub slots: &'a Slots,
    pub neighbours: &'a Neighbours,
}

impl StorageMut<'_> {
    pub fn summary(&self) -> Summary<'_> {
        let Self { cx, storage, plans, agenda, slots, neighbours, .. } = self;
        Summary { cx, storage, plans, agenda, slots, neighbours }
    }
}
