//! Moving shards into the [cabinet](super::cabinet), and out again when news of one comes.
//!
//! This is only how one node stores them. Every question about a shard has the same answer either way.

use std::ops::Range;
use std::sync::Arc;

use super::cabinet::{Cabinet, Volume};
use super::copies::PackCell;
use super::dossier::{Dossier, DossierId};
use super::task::{Skip, TaskCell};
use super::writing::Edit;
use super::{BatchId, Change, Entry, Ledger, OnDisk, Shard, ShardKey};
use crate::ids::{PlanId, StartId};
use crate::lookups::Lookups;
use crate::vault::Vault;

#[derive(Debug, Default)]
pub struct Filed {
    cabinet: Cabinet,
    lookups: Lookups<DossierId, Dossier>,
    /// Nothing that is filed has changed after this version. It is 0 until something is.
    up_to: u64,
    has_taken: bool,
}

impl TaskCell {
    /// Whether it has never been flagged, withdrawn or skipped. A start must act on any of those.
    pub fn is_uneventful(&self) -> bool {
        !self.flagged() && self.withdrawn().is_none() && self.skip() == Skip::NEVER
    }

    fn is_plain(&self) -> bool {
        !self.accepted.is_empty() && self.is_uneventful()
    }
}

impl Filed {
    fn dossier_with(&self, key: ShardKey) -> Option<DossierId> {
        DossierId::of(key).filter(|&id| self.up_to > 0 && self.cabinet.has(id))
    }

    /// A copy of a filed shard, with its version.
    pub fn read(&self, key: ShardKey) -> Option<(Shard, u64)> {
        let id = self.dossier_with(key)?;
        let (_, shard) = self.cabinet.read(id)?.into_iter().find(|(it, _)| *it == key)?;
        Some((shard, self.cabinet.version(id)?))
    }

    /// A filed shard, which then stays in memory for a while.
    pub fn look_up(&self, key: ShardKey) -> Option<&Shard> {
        let dossier = self.look_up_all(self.dossier_with(key)?);
        dossier.iter().find(|(it, _)| *it == key).map(|(_, shard)| shard)
    }

    pub fn look_up_all(&self, id: DossierId) -> &[(ShardKey, Shard)] {
        let read = || self.cabinet.has(id).then(|| self.cabinet.read(id))?;
        self.lookups.get_or_read(id, read).map_or(&[], Vec::as_slice)
    }

    pub fn list_since(
        &self,
        version: u64,
        pick: impl Fn(ShardKey, &Shard) -> bool,
        list: &mut Vec<(ShardKey, u64)>,
    ) {
        if version >= self.up_to {
            return;
        }
        let no_cells = Shard::Tasks(Arc::default());
        for (id, digest) in self.cabinet.since(version) {
            if id.whole_plan().is_some() {
                let shards = self.cabinet.read(id).into_iter().flatten();
                let picked = shards.filter(|(key, it)| pick(*key, it));
                list.extend(picked.map(|(key, shard)| (key, shard.digest())));
            } else if pick(id.main_key(), &no_cells) {
                list.push((id.main_key(), digest));
            }
        }
    }

    pub fn end_step(&mut self) {
        if std::mem::take(&mut self.has_taken) {
            self.cabinet.forget_taken();
        }
    }
}

impl Ledger {
    pub fn new(vault: Arc<dyn Vault>) -> Self {
        Self {
            filed: Filed { cabinet: Cabinet::new(vault), ..Filed::default() },
            ..Self::default()
        }
    }

    pub fn cabinet(&self) -> &Cabinet {
        &self.filed.cabinet
    }

    /// Whether the dossier that the shard belongs in is filed.
    pub fn is_filed(&self, key: ShardKey) -> bool {
        self.filed.dossier_with(key).is_some()
    }

    /// The plan's dossiers whose tasks are all plain, and that have not changed after `version`. The
    /// first batch's is among them only if that leaves none.
    pub fn fileable(&self, plan: PlanId, version: u64) -> Vec<BatchId> {
        let count = self.header(plan).map_or(0, |header| header.tasks);
        let is_quiet = |key| self.is_quiet(key, version);
        let (mut batches, mut leaves_none) = (Vec::new(), true);
        for (batch, tasks) in BatchId::covering(plan, 0..count) {
            if self.keys_in(DossierId::Batch(batch)).all(is_quiet)
                && self.all_tasks(plan, tasks, TaskCell::is_plain)
            {
                batches.push(batch);
            } else if !self.is_filed(ShardKey::Tasks(batch)) {
                leaves_none = false;
            }
        }
        batches.retain(|batch| batch.number > 0 || leaves_none);
        batches
    }

    /// The plan's dossiers that are in memory, if none has changed after `version`.
    pub fn quiet_dossiers(&self, plan: PlanId, version: u64) -> Option<Vec<BatchId>> {
        let all = BatchId::covering(plan, 0..self.header(plan)?.tasks).map(|(batch, _)| batch);
        let all = Vec::from_iter(all.filter(|&batch| !self.is_filed(ShardKey::Tasks(batch))));
        let is_quiet = |&batch: &BatchId| {
            self.keys_in(DossierId::Batch(batch)).all(|key| self.is_quiet(key, version))
        };
        all.iter().all(is_quiet).then_some(all)
    }

    /// Those in memory, and any that a dossier cannot do without.
    fn keys_in(&self, id: DossierId) -> impl Iterator<Item = ShardKey> {
        let of_plan = |plan| {
            let values = [
                ShardKey::Header,
                ShardKey::Takeovers,
                ShardKey::Late,
                ShardKey::Deeds,
                ShardKey::Gist,
            ]
            .map(|key| key(plan));
            let values = values.into_iter().filter(|key| self.shards.contains_key(key));
            values.chain(self.begun_definitions(plan).flat_map(|definition| definition.keys()))
        };
        [id.main_key()].into_iter().chain(id.whole_plan().into_iter().flat_map(of_plan))
    }

    /// Whether the shard is in memory, and has not changed after `version`.
    pub fn is_quiet(&self, key: ShardKey, version: u64) -> bool {
        self.shards.get(&key).is_some_and(|entry| entry.version <= version)
    }

    /// The shards of a dossier, filed or not, each with its digest.
    pub fn lines_of(&self, id: DossierId) -> Vec<(ShardKey, u64)> {
        match self.filed.cabinet.digest(id) {
            None => self.keys_in(id).filter_map(|key| Some((key, self.digest(key)?))).collect(),
            Some(digest) if id.whole_plan().is_none() => vec![(id.main_key(), digest)],
            Some(_) => {
                let shards = self.filed.cabinet.read(id).into_iter().flatten();
                shards.map(|(key, shard)| (key, shard.digest())).collect()
            }
        }
    }

    /// Files dossiers whose shards are in memory, each with the note for its card, and gives the
    /// writes that do the same on disk.
    pub fn file(&mut self, dossiers: &[(DossierId, Vec<u8>)]) -> Vec<Edit> {
        let (mut writes, mut volume, mut version) = (Vec::new(), Volume::default(), 0);
        for (place, (id, note)) in dossiers.iter().enumerate() {
            let mut dossier = Dossier::new();
            for key in Vec::from_iter(self.keys_in(*id)) {
                let entry = self.shards.remove(&key).expect("a fileable dossier is whole");
                if let ShardKey::Part(definition, _) = key {
                    self.definitions.remove(&definition);
                }
                version = version.max(entry.version);
                dossier.push((key, entry.shard));
                writes.push(Edit::DeleteShard(key));
            }
            volume.add(*id, note, &dossier);
            if volume.is_full() || place + 1 == dossiers.len() {
                let (number, volume) =
                    (self.filed.cabinet.next_volume(), Arc::new(std::mem::take(&mut volume)));
                self.shelve(number, &volume, std::mem::take(&mut version));
                writes.push(Edit::PutVolume(number, volume));
                self.writing.tidy_soon();
            }
        }
        writes
    }

    /// Takes in a volume from disk, before any shard from there.
    pub fn load_volume(&mut self, number: u32, volume: &Arc<Volume>) {
        self.version += 1;
        self.shelve(number, volume, self.version);
    }

    fn shelve(&mut self, number: u32, volume: &Arc<Volume>, version: u64) {
        self.filed.up_to = self.filed.up_to.max(version);
        for spent in self.filed.cabinet.add(number, volume, version) {
            self.writing.delete_volume(spent);
        }
    }

    /// Gives back the memory of what has not been looked up lately, and of what has been filed.
    pub fn forget_lookups(&mut self) {
        self.filed.lookups.end_round();
        self.filed.cabinet.forget_written();
        self.shards.shrink_to(2 * self.shards.len());
        self.history.shrink_to(4 * self.shards.len());
    }

    /// Takes a filed shard out, if these facts could change it. Tells whether they are worth merging.
    pub(super) fn take_out_for(&mut self, key: ShardKey, facts: &Shard) -> bool {
        if self.is_filed(key) {
            if self.filed.read(key).is_some_and(|(shard, _)| shard.news_in(facts).is_none()) {
                return false;
            }
            self.take_out(key);
        }
        true
    }

    /// Gives entries of their own again to the shards of this one's dossier, and of its plan's first and
    /// unfinished ones.
    pub fn take_out(&mut self, key: ShardKey) {
        let Some(own) = DossierId::of(key).filter(|_| self.filed.up_to > 0) else { return };
        let plan = own.batch().map(|batch| batch.plan);
        let unfinished = plan.map(|plan| self.filed.cabinet.unfinished(plan)).unwrap_or_default();
        let others = unfinished.into_iter().map(DossierId::Batch).chain([own]);
        for id in plan.map(DossierId::of_plan).into_iter().chain(others) {
            let Some(version) = self.filed.cabinet.version(id) else { continue };
            let Some((dossier, spent)) = self.filed.cabinet.take(id) else { continue };
            self.filed.has_taken = true;
            self.filed.lookups.remove(&id);
            if let Some(spent) = spent {
                self.writing.delete_volume(spent);
            }
            for (key, shard) in dossier {
                let mut entry = Entry::new(shard, version, OnDisk::Whole);
                self.writing.write_whole(key, &mut entry);
                self.shards.insert(key, entry);
                self.recount_change(key, version);
                match key {
                    ShardKey::Part(definition, _) => _ = self.definitions.insert(definition),
                    // This is how the node hears that the plan is back.
                    ShardKey::Header(_) => {
                        self.changes.push(Change { key, range: 0..1, source: None })
                    }
                    _ => {}
                }
            }
        }
    }

    /// Forgets a filed series, of which a later state is kept elsewhere.
    pub(super) fn override_filed(&mut self, key: ShardKey) {
        let taken = self.filed.dossier_with(key).and_then(|id| self.filed.cabinet.take(id));
        self.filed.has_taken |= taken.is_some();
        if let Some((_, Some(spent))) = taken {
            self.writing.delete_volume(spent);
        }
    }

    pub(super) fn filed_batches(&self) -> impl Iterator<Item = (ShardKey, Shard)> {
        let keys = self.filed.cabinet.since(0).into_iter().filter_map(|(id, _)| tokens_in(id));
        keys.filter_map(|key| Some((key, self.filed.read(key)?.0)))
    }

    pub(super) fn filed_beyond(&self, other: &Self) -> impl Iterator<Item = ShardKey> + use<> {
        self.filed.cabinet.beyond(&other.filed.cabinet).into_iter().filter_map(tokens_in)
    }

    /// Reads the runs of filed packs that may have changed after `version`. All are released or spent.
    pub fn visit_filed_packs(
        &self,
        version: u64,
        mut visit: impl FnMut(StartId, Range<u32>, &PackCell),
    ) {
        if version >= self.filed.up_to {
            return;
        }
        for (id, _) in self.filed.cabinet.since(version) {
            if let DossierId::Series(series) = id
                && let Some((Shard::Packs(runs), _)) = self.filed.read(id.main_key())
            {
                for (seqs, cell) in runs.iter() {
                    visit(series.start, seqs, cell);
                }
            }
        }
    }
}

fn tokens_in(id: DossierId) -> Option<ShardKey> {
    (!matches!(id, DossierId::Release(_))).then(|| id.main_key())
}
