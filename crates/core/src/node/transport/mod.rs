//! Transport: the sessions with the nodes in reach, letters to others, and the packs that go to both.

mod forecasts;
mod mail;
mod peers;
mod pushing;
mod sending;
mod steadiness;
mod transfer_records;
mod waits;
mod weighing;

use std::collections::BTreeSet;

use self::sending::Withheld;
use self::transfer_records::TransferRecords;
use super::context::Context;
use super::demand::{Agenda, Requests, Slots};
use super::directory::Directory;
use super::neighbours::Neighbours;
use super::storage::{Storage, Summary};
use super::work::Work;
use crate::ids::PackId;
use crate::time::Millis;

#[derive(Default)]
pub struct Transport {
    withheld: Withheld,
    transfer_records: TransferRecords,
    /// The packs to think again about before more are sent.
    changed: Vec<PackId>,
    /// Those that wait for the next round, and when that is.
    for_lower_roles: BTreeSet<PackId>,
    next_round: Millis,
    renewed_at: Millis,
    rest: pushing::Rest,
}

/// Transport keeps the [`Neighbours`], and changes no other component.
pub struct TransportMut<'a> {
    pub transport: &'a mut Transport,
    pub neighbours: &'a mut Neighbours,
    pub cx: &'a mut Context,
    pub plans: &'a Directory,
    pub requests: &'a Requests,
    pub agenda: &'a Agenda,
    pub slots: &'a Slots,
    pub storage: &'a Storage,
    pub work: &'a Work,
}

impl TransportMut<'_> {
    pub fn summary(&self) -> Summary<'_> {
        let Self { cx, storage, plans, agenda, slots, neighbours, .. } = self;
        Summary { cx, storage, plans, agenda, slots, neighbours }
    }
}
