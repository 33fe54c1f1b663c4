//! What a witness does for a repeat beside voting: it dates the first vote, and treats all rounds' tasks of
//! one name as one when it comes to giving up.

use std::ops::Range;

use rangemap::RangeSet;

use super::AcceptanceMut;
use crate::ids::PlanId;
use crate::ledger::deeds::{Act, Deed, Deeds};
use crate::ledger::runs::Shared;
use crate::ledger::task::{Motion, TaskCell, is_result};
use crate::ledger::{Shard, ShardKey};
use crate::node::directory::is_backed;

/// The tasks whose namesakes in other rounds have binding votes. A retry of either frees those for giving up.
#[derive(Default)]
pub(super) struct OtherRounds {
    /// Some witness has voted to give up.
    pub doomed: RangeSet<u32>,
    /// This node has, or a majority.
    pub given_up: RangeSet<u32>,
    /// Another round may yet have a result of it accepted.
    pub may_succeed: RangeSet<u32>,
}

impl OtherRounds {
    /// Cuts the tasks into runs of which it says the same.
    pub fn pieces(&self, tasks: Range<u32>) -> Vec<Range<u32>> {
        let runs =
            [&self.doomed, &self.given_up, &self.may_succeed].map(|it| it.overlapping(&tasks));
        let cuts = runs.into_iter().flatten().flat_map(|it| [it.start, it.end]);
        let mut cuts =
            Vec::from_iter(cuts.filter(|it| tasks.contains(it)).chain([tasks.start, tasks.end]));
        cuts.sort_unstable();
        cuts.dedup();
        cuts.windows(2).map(|it| it[0]..it[1]).collect()
    }
}

impl AcceptanceMut<'_> {
    pub(super) fn other_rounds(&self, plan: PlanId, tasks: Range<u32>) -> OtherRounds {
        let (mut found, ledger, plans) = (OtherRounds::default(), &self.cx.ledger, self.plans);
        if plans.as_remade(plan) != plan {
            found.may_succeed.extend((!tasks.is_empty()).then_some(tasks));
            return found;
        }
        let quitters = |cell: &TaskCell| {
            let votes = cell.votes.iter().filter(|it| matches!(it.run.into(), Motion::GiveUp(_)));
            Vec::from_iter(votes.map(|it| it.voter))
        };
        for other in plans.other_rounds(plan) {
            let may_succeed = |cell: &TaskCell| is_backed(cell) && !plans.is_outvoted(other);
            let is_doomed = |cell: &TaskCell| cell.is_given_up() || !quitters(cell).is_empty();
            let tells = |cell: &TaskCell| may_succeed(cell) || is_doomed(cell);
            let all = ledger.tasks(other, 0..plans[&other].header.tasks);
            let mut theirs = Vec::from_iter(all.filter(|it| tells(it.1)).map(|it| it.0));
            // Matching takes a look at each name, so it begins on the side that has fewer.
            if theirs.iter().map(Range::len).sum::<usize>() > tasks.len() {
                theirs = plans.namesakes(plan, tasks.clone(), other);
            }
            let namesakes = theirs.into_iter();
            for (theirs, its) in
                namesakes.flat_map(|it| ledger.tasks(other, it)).filter(|it| tells(it.1))
            {
                let own = plans.namesakes(other, theirs, plan).into_iter();
                for (tasks, cell) in
                    own.flat_map(|it| ledger.tasks(plan, it)).filter(|it| !it.0.is_empty())
                {
                    found.may_succeed.extend(may_succeed(its).then(|| tasks.clone()));
                    if is_doomed(its) && its.round().number() >= cell.round().number() {
                        let binds = its.is_given_up() || quitters(its).contains(&self.cx.me);
                        found.given_up.extend(binds.then(|| tasks.clone()));
                        found.doomed.insert(tasks);
                    }
                }
            }
        }
        found
    }

    /// Takes the facts that this node is about to add. The date is after every redo that it knows of.
    pub(super) fn date_first_votes(&mut self, plan: PlanId, facts: &[(Range<u32>, TaskCell)]) {
        let voted = facts.iter().filter(|it| it.1.votes.iter().any(|vote| is_result(&vote.run)));
        for repeat in self.plans.repeats_served(plan, voted.map(|it| it.0.clone())) {
            if self.plans.ran_at(self.cx, repeat).is_none() {
                let redos = self.plans.standing.redos.values().map(|it| it.saturating_add(1));
                let at = redos.fold(self.cx.mission_time(), u64::max);
                let deed = Deed { at, node: self.cx.me, ..Deed::new("", Act::Ran, &[]) };
                let deeds = Shard::Deeds(Shared::new(Deeds([deed].into())));
                self.cx.ledger.add(ShardKey::Deeds(repeat), deeds);
            }
        }
    }
}
