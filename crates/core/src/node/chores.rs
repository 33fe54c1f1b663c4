//! What a node does now and then, because time has passed rather than because anything happened.

use super::Node;
use super::known::Known;
use super::pace::SLOWEST_TEMPO;
use crate::ids::PlanId;
use crate::io::Write;
use crate::ledger::cards::{Latest, Profile};
use crate::ledger::runs::Shared;
use crate::ledger::{Ledger, Shard, ShardKey};
use crate::record::Record;
use crate::time::{HOUR, MINUTE, Millis};

/// How often a node's profile is renewed when nothing notable has changed.
const PROFILE_LIFE: Millis = 3 * HOUR;
/// The fewest beats that fit in the shortest deadline.
const BEATS_A_DEADLINE: u64 = 500;

impl Node {
    pub(super) fn do_chores(&mut self) {
        if !self.is_due(self.pace.next_chores()) {
            return;
        }
        let last = self.pace.last_chores.replace(self.now);
        for plan in self.plans.open_ids() {
            self.close_batches(plan);
        }
        self.pace.rest_from_chores(self.plans.open().count(), self.custody.outbound.len());
        if !self.plans.open().any(|(plan, _)| self.sync.takes_plan(plan)) {
            self.custody.popular.clear();
        }
        self.review_connection();
        self.panels.review_all();
        self.set_tempo();
        self.review_silence();
        self.claim_orphans();
        self.drop_needless_partials();
        self.count_awaited_results();
        self.shed_duties();
        self.let_go();
        self.releases.retry_stowed();
        self.drop_relayed();
        self.trim();
        self.collapse();
        self.publish_profile(
            last.is_none_or(|last| last / PROFILE_LIFE != self.now / PROFILE_LIFE),
        );
        self.renew_couriers();
        self.requests.stale = true;
        self.save_clocks();
        self.is_due(self.pace.next_chores());
    }

    pub(super) fn save_clocks(&mut self) {
        self.write(Write::Put(Record::Clocks(self.clocks.beacons(self.now).collect())));
    }

    /// Sets the pace by the quickest plan that can still be on time, or only just is not.
    pub(super) fn set_tempo(&mut self) {
        let tempos =
            self.plans.open().map(|(_, known)| tempo_of(&self.ledger, known, self.mission_time()));
        self.pace_at(tempos.min().unwrap_or(SLOWEST_TEMPO));
    }

    /// The same when one plan has been added, without a look at the others.
    pub(super) fn quicken_for(&mut self, plan: PlanId) {
        self.pace_at(
            tempo_of(&self.ledger, &self.plans[&plan], self.mission_time()).min(self.pace.tempo()),
        );
    }

    fn pace_at(&mut self, tempo: Millis) {
        self.pace.set_tempo(tempo, self.contacts.well_connected.then_some(self.peers.len()));
    }

    /// Publishes this node's profile if it is `due`, or if it has met someone new.
    pub(super) fn publish_profile(&mut self, due: bool) {
        let published = self.ledger.profile(self.me);
        published.into_iter().for_each(|profile| self.contacts.recall(profile));
        let known = published.map_or(0, |profile| profile.value.neighbours.len());
        if !due && self.contacts.waits(self.now).count() <= known + known / 4 {
            return;
        }
        let minutes =
            |(node, wait): (_, Millis)| (node, (wait / MINUTE).try_into().unwrap_or(u16::MAX));
        let value = Profile {
            neighbours: self.contacts.waits(self.now).map(minutes).collect(),
            slots: self.slot_count(),
            queued_tasks: self.agenda.len() as u32,
            used_mb: (self.shelf.used_bytes / 1_000_000) as u32,
            written_min: (self.mission_time() / MINUTE) as u32,
        };
        let revision = published.map_or(0, |profile| profile.revision.saturating_add(1));
        self.contacts.published = Some(revision);
        self.ledger.add(
            ShardKey::Profile(self.me),
            Shard::Profile(Shared::new(Latest { revision, value })),
        );
    }
}

fn tempo_of(ledger: &Ledger, known: &Known, now: Millis) -> Millis {
    let blocks = known.live_blocks(now).take_while(|_| !known.open_batches.is_empty());
    let (work, tasks, span) = blocks.fold((0.0, 0.0, Millis::MAX), |(work, tasks, span), block| {
        let count = block.tasks.len() as f64;
        (
            work + count * ledger.expected(block).runtime as f64,
            tasks + count,
            span.min(block.deadline),
        )
    });
    if tasks > 0.0 {
        ((work / tasks) as Millis).min(span / BEATS_A_DEADLINE)
    } else {
        SLOWEST_TEMPO
    }
}
