//! The outlook of a plan or an order that a planner is only thinking of.

use std::ops::Range;
use std::sync::Arc;

use super::outlook::{Subject, Survey};
use super::{Inspector, Outlook, PlanState};
use crate::ids::PlanId;
use crate::ledger::Header;
use crate::ledger::runs::Shared;
use crate::ledger::task::{TaskCell, Token};
use crate::node::plans::{Amendment, Known, Loans, Need};
use crate::plan::Plan;

pub struct Preview {
    pub outlook: Outlook,
    /// How many more tasks each other plan would have on time, or fewer.
    pub others: Vec<(PlanId, f64)>,
}

impl Inspector<'_> {
    /// As if the plan were submitted here now. Of a standing plan, that is its first repeat.
    pub fn preview_plan(&self, plan: Arc<Plan>) -> Option<Preview> {
        let (node, now) = (self.node, self.mission_time());
        let header = Header {
            tasks: plan.task_count(),
            submitted: plan.def().repeat().map_or(now, |repeat| repeat.begins(now)),
            homes: [node.cx.me].into_iter().collect(),
            ..Header::default()
        };
        let known = Known::new(plan, Shared::new(header), &node.cx.fleet);
        let cell = |holder| {
            let token = Token { epoch: 0, issuer: node.cx.start, hop: 0, holder, holder_end: None };
            TaskCell { token: Some(token), ..TaskCell::default() }
        };
        let lots = node.plans.likely_holders(&node.cx, &node.storage, &known).into_iter();
        let lots =
            Vec::from_iter(lots.map(|(tasks, site)| (tasks, cell(site.unwrap_or(node.cx.me)))));
        let runs = lots.iter().map(|(tasks, cell)| (tasks.clone(), cell)).collect();
        let loans = Loans::from_iter(known.plan.blocks().iter().map(|block| {
            (block.tasks.clone(), Need { priority: block.urgent_priority, ..Need::NONE })
        }));
        let mut subjects =
            vec![Subject { id: None, known: &known, runs, loans: &loans, stuck: &[] }];
        subjects.extend(self.rivals(None));
        let preview = self.compare(&subjects, (&self.survey(&subjects[1..]), 0))?;
        // Nobody has looked for its inputs yet.
        Some(Preview { outlook: Outlook { awaiting_inputs: 0, ..preview.outlook }, ..preview })
    }

    /// As if a plan were in this state, which [`PlanState::suppose`] gave. `stuck` are the ranges of
    /// its stuck tasks before that and after. It also gives the outlook as it is.
    pub fn preview_orders(
        &self,
        state: &PlanState,
        stuck: [&[Range<u32>]; 2],
    ) -> Option<(Outlook, Preview)> {
        let mut subjects = vec![Subject { stuck: stuck[0], ..self.subject(state.id)? }];
        subjects.extend(self.rivals(Some(state.id)));
        let before = self.survey(&subjects);
        let as_it_is = self.outlook_of(&subjects[0], &before)?;

        let runs = state.runs(state.all()).filter_map(|(tasks, cell)| Some((tasks, cell?)));
        (subjects[0].runs, subjects[0].stuck) = (runs.collect(), stuck[1]);
        let ordered = subjects[0].runs.iter().filter(|(_, it)| it.orders.is_some() && !it.closed);
        let amended = ordered.map(|(tasks, cell)| (tasks.clone(), Amendment::of(cell))).collect();
        let (loans, none) =
            (self.node.plans.loans_if(&self.node.cx, state.id, amended), Loans::new());
        for subject in &mut subjects {
            subject.loans = subject.id.and_then(|id| loans.get(&id)).unwrap_or(&none);
        }
        Some((as_it_is, self.compare(&subjects, (&before, 1))?))
    }

    /// The subjects after the first were surveyed `before` too, from that place on.
    fn compare(
        &self,
        subjects: &[Subject<'_>],
        (before, first): (&Survey, usize),
    ) -> Option<Preview> {
        let after = self.survey(subjects);
        let change = |(k, rival): (usize, &Subject<'_>)| {
            Some((rival.id?, after.still_to_come(1 + k) - before.still_to_come(first + k)))
        };
        let others = subjects[1..].iter().enumerate().filter_map(change).collect();
        Some(Preview { outlook: self.outlook_of(&subjects[0], &after)?, others })
    }
}
