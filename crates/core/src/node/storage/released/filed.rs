//! Old releases of prefixes lie in the [cabinet](crate::ledger::cabinet), and are read when a name
//! matches one.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Entry, Released};
use crate::io::Write;
use crate::ledger::cabinet::{Cabinet, Card};
use crate::ledger::decrees::{ExactRelease, ReleaseId};
use crate::ledger::dossier::DossierId;
use crate::ledger::runs::Shared;
use crate::ledger::{Ledger, Shard, ShardKey};
use crate::lookups::Lookups;
use crate::plan::{Plan, Register};
use crate::record::RecordKey;

#[derive(Debug, Default)]
pub struct Filed {
    cabinet: Cabinet,
    /// With the rank and id of each release.
    prefixes: Register<(u32, ReleaseId)>,
    lookups: Lookups<ReleaseId, Entry>,
    first_new_rank: u32,
}

/// What a release's card says.
#[derive(Serialize, Deserialize)]
struct Note<'a> {
    rank: u32,
    #[serde(borrow)]
    prefixes: Vec<&'a str>,
}

impl Filed {
    pub fn read(&self, id: ReleaseId) -> Option<Shared<ExactRelease>> {
        match self.cabinet.read(DossierId::Release(id))?.pop()? {
            (_, Shard::ExactRelease(exact)) => Some(exact),
            _ => None,
        }
    }

    pub fn ranks_of(&self, prefix: &str) -> impl Iterator<Item = u32> {
        self.prefixes.equal(prefix.as_bytes()).map(|(rank, _)| rank)
    }
}

impl Released {
    /// Files the releases that the ledger had at `version`, and gives the writes that do the same on
    /// disk. The card of one that lists names would be as large as the release, so that stays.
    pub fn file(&mut self, ledger: &mut Ledger, version: u64) -> Vec<Write> {
        let (mut dossiers, mut writes, mut ranks) = (Vec::new(), Vec::new(), BTreeSet::new());
        for (&id, &rank) in &self.ranks {
            let key = ShardKey::Release(id);
            if ledger.is_quiet(key, version)
                && let Some(Shard::ExactRelease(exact)) = ledger.shard(key).as_deref()
                && exact.release.names.is_empty()
                && self.early.iter().all(|(_, it)| it != exact)
            {
                let prefixes = exact.release.prefixes.iter().map(String::as_str).collect();
                let note = postcard::to_stdvec(&Note { rank, prefixes }).expect("it is plain data");
                dossiers.push((DossierId::Release(id), note));
                writes.push(Write::Delete(RecordKey::ReleaseRank(id)));
                ranks.insert((rank, exact.digest()));
            }
        }
        if dossiers.is_empty() {
            return writes;
        }
        writes.extend(ledger.file(&dossiers).into_iter().map(Write::from));
        self.ranks.retain(|&id, _| !ledger.is_filed(ShardKey::Release(id)));
        self.drop_prefixes(|entry| ranks.contains(&(entry.rank, entry.own.digest())));
        self.take_notes(ledger.cabinet(), dossiers.iter().map(|(id, note)| (*id, &note[..])));
        writes
    }

    /// Forgets the releases of prefixes that it had at the last call.
    pub fn keep_only_new(&mut self) {
        let first = std::mem::replace(&mut self.filed.first_new_rank, self.next_rank);
        self.ranks.retain(|_, rank| *rank >= first);
        self.drop_prefixes(|entry| entry.rank < first);
    }

    /// Call once the releases have lost their ranks.
    fn drop_prefixes(&mut self, has_left: impl Fn(&Entry) -> bool) {
        self.bases.retain(|id, _| self.ranks.contains_key(id));
        self.by_prefix.retain(|_, entries| {
            entries.retain(|entry| !has_left(entry));
            !entries.is_empty()
        });
        self.by_prefix.shrink_to_fit();
        self.prefixes.retain(|prefix| self.by_prefix.contains_key(prefix));
    }

    /// Takes the current cards of a start's volumes.
    pub fn load_cards<'c>(&mut self, cabinet: &Cabinet, cards: impl Iterator<Item = Card<'c>>) {
        self.take_notes(cabinet, cards.map(|card| (card.id, card.note)));
    }

    fn take_notes<'n>(
        &mut self,
        cabinet: &Cabinet,
        notes: impl Iterator<Item = (DossierId, &'n [u8])>,
    ) {
        self.filed.cabinet = cabinet.clone();
        for (id, note) in notes {
            let DossierId::Release(id) = id else { continue };
            let Note { rank, prefixes } = postcard::from_bytes(note).expect("it was encoded here");
            for it in &prefixes {
                self.filed.prefixes.add(it.as_bytes(), (rank, id));
            }
            self.next_rank = self.next_rank.max(rank.saturating_add(1));
        }
        self.filed.prefixes.sort();
    }

    pub fn forget_lookups(&mut self) {
        self.filed.lookups.end_round();
    }

    /// Each with the rank of its release.
    pub fn filed_prefixes(&self) -> impl Iterator<Item = (u32, String)> {
        self.filed.prefixes.lines_from(&[]).map(|(prefix, (rank, _))| (rank, text_of(prefix)))
    }

    /// A released prefix under which the plan reads.
    pub fn prefix_read_by(&self, plan: &Plan) -> Option<String> {
        let inputs = plan.inputs_outline().prefixes();
        let filed = inputs.flat_map(|prefix| self.filed.prefixes.lines_around(prefix));
        let filed = filed.map(|(prefix, _)| text_of(prefix)).collect();
        plan.folder_read(&self.prefixes).or_else(|| plan.folder_read(&filed)).map(str::to_owned)
    }

    pub(super) fn filed_entries<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Entry> {
        self.filed.prefixes.above(name.as_bytes()).filter_map(|(rank, id)| {
            self.filed.lookups.get_or_read(id, || self.entry(rank, self.filed.read(id)?))
        })
    }
}

fn text_of(prefix: &[u8]) -> String {
    String::from_utf8(prefix.into()).expect("it was noted as text")
}
