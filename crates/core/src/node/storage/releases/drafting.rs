//! A planner's side of releases: drafting one, and refusing a retry that comes too late.

use std::collections::BTreeSet;
use std::ops::Range;

use super::horizons::of_known_packs;
use crate::ids::{NameKey, PlanId, TaskId};
use crate::io::{Order, Refusal};
use crate::ledger::decrees::{ExactRelease, Release};
use crate::ledger::posts::Post;
use crate::ledger::runs::Shared;
use crate::ledger::task::{Marks, Run, TaskCell};
use crate::ledger::{Shard, ShardKey};
use crate::node::context::MOST_READS;
use crate::node::directory::Known;
use crate::node::storage::StorageMut;
use crate::plan::{check_name, check_prefix};
use crate::time::Millis;

/// The most names in one shard: 24 kB.
const SHARD_NAMES: usize = 2_000;

impl StorageMut<'_> {
    /// Cuts a planner's release into shards, which are to be published in turn.
    pub fn draft_release(
        &mut self,
        prefixes: Vec<String>,
        names: &[String],
    ) -> Result<Vec<ExactRelease>, Refusal> {
        prefixes.iter().try_for_each(|prefix| check_prefix(prefix))?;
        names.iter().try_for_each(|name| check_name(name))?;
        self.close_packs();
        self.close_standbys(|_, _, _| true);
        let known = of_known_packs(&self.cx.ledger, self.cx.me);
        let exact = |release: Release, matched: &[String]| {
            let mut release = Release { horizon: known.release.horizon.clone(), ..release };
            release.reach_plans_until(self.latest_maker_under(matched));
            ExactRelease { base: None, release, unheard: known.unheard.clone() }
        };
        let named = names.chunks(SHARD_NAMES).map(|names| {
            let keys = names.iter().map(|name| NameKey::of(name)).collect();
            exact(Release { names: keys, ..Release::default() }, names)
        });
        let prefixed = (!prefixes.is_empty()).then(|| {
            exact(Release { prefixes: prefixes.clone(), ..Release::default() }, &prefixes)
        });
        Ok(named.chain(prefixed).collect())
    }

    /// When the latest plan began that may make such names, and has a result. One that is not accepted
    /// yet is deleted once it is.
    fn latest_maker_under(&self, prefixes: &[String]) -> Option<Millis> {
        let ledger = &self.cx.ledger;
        let makers = self.plans.makers_under(prefixes.iter().map(String::as_bytes)).into_iter();
        let dated = |id| ledger.header(id).map(|it| (it.submitted, it.tasks, id));
        let mut latest_first = BTreeSet::from_iter(makers.filter_map(dated)).into_iter().rev();
        let has_result = |cell: &TaskCell| cell.closed || cell.runs.iter().any(Run::stands);
        let found = latest_first
            .find(|&(_, tasks, id)| ledger.tasks(id, 0..tasks).any(|(_, cell)| has_result(cell)));
        found.map(|(begun, ..)| begun)
    }

    pub fn publish_release(&mut self, exact: ExactRelease) {
        let whole = Shard::ExactRelease(Shared::new(exact.clone()));
        self.storage.releases.given_here.hear(whole.digest().to_le_bytes(), &whole);
        let shard = self.storage.releases.known.shard_for(exact);
        self.cx.ledger.add(ShardKey::Release(shard.digest().to_le_bytes()), shard);
    }

    /// Refuses a retry that could not bring a task's result back, since a release has deleted it.
    pub fn check_order(
        &self,
        id: PlanId,
        tasks: &[Range<u32>],
        order: &Order,
    ) -> Result<(), Refusal> {
        let (Order::Retry, Some(Known { plan, .. })) = (order, self.plans.get(&id)) else {
            return Ok(());
        };
        // Only the first inputs of a deleted run, and the first stretches of its own plan's, can still be
        // shown to have lost, and so free its votes.
        let reads_afar = |task| {
            let posts = self.cx.ledger.posts(TaskId { plan: id, index: task });
            let stretches = posts.filter(|it| matches!(it, Post::ReadMany { .. })).count();
            let is_foreign = |name: &String| {
                plan.producer(name).is_none() && self.plans.producer_of(name).is_some()
            };
            stretches >= MOST_READS || plan.inputs(task).iter().skip(MOST_READS).any(is_foreign)
        };
        let all = tasks.iter().map(|it| it.start..it.end.min(plan.task_count()));
        for (range, cell) in all.flat_map(|tasks| self.cx.ledger.tasks(id, tasks)) {
            let is_stopped = cell.cancelled() && !cell.closed && cell.withdrawn().is_none();
            for run in cell.runs.iter().filter(|run| is_stopped && run.is_deleted()) {
                if cell.marked(run.id, Marks::REFUSED) || cell.has_abandoned(run) {
                    continue;
                }
                let stands = |&task: &u32| match cell.marked(run.id, Marks::GROUNDED) {
                    true => cell.suffices(run, plan.block(task).verify),
                    false => reads_afar(task),
                };
                if let Some(task) = range.clone().find(stands) {
                    let name = plan.name(task);
                    return Err(Refusal::Invalid(format!(
                        "the result of {name} was released and deleted, and a retry would not make it again; `redo` it"
                    )));
                }
            }
        }
        Ok(())
    }
}
