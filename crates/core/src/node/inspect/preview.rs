//! The outlook of a plan or an order that a planner is only thinking of.

use std::ops::Range;
use std::sync::Arc;

use super::outlook::Subject;
use super::{Inquiry, Inspector, PlanState};
use crate::ids::PlanId;
use crate::ledger::Header;
use crate::ledger::runs::Shared;
use crate::ledger::task::{TaskCell, Token};
use crate::node::directory::{Amendment, Known, Loans, Need};
use crate::plan::Plan;

impl Inspector<'_> {
    /// Inquiries as things are, as if the plan were submitted here now, and as if every node had it
    /// already. Of a standing plan, that is its first repeat.
    /// `stuck` are the sorted ranges of its tasks that [would be](Self::state_if_submitted).
    pub fn preview_plan(&self, plan: Arc<Plan>, stuck: &[Range<u32>]) -> Option<[Inquiry; 3]> {
        let (node, now) = (self.node, self.mission_time());
        let home = plan.def().home().unwrap_or(node.cx.me);
        let header = Header {
            tasks: plan.task_count(),
            submitted: plan.def().begins(now),
            homes: [home].into_iter().collect(),
            ..Header::default()
        };
        let known = Known::new(plan, Shared::new(header), &node.cx.fleet);
        let cell = |holder| {
            let token = Token { epoch: 0, issuer: node.cx.start, hop: 0, holder, holder_end: None };
            TaskCell { token: Some(token), ..TaskCell::default() }
        };
        let lots = node.plans.likely_holders(&node.cx, node.storage.shelf(), &known).into_iter();
        let lots = Vec::from_iter(lots.map(|(tasks, site)| (tasks, cell(site.unwrap_or(home)))));
        let runs = lots.iter().map(|(tasks, cell)| (tasks.clone(), cell)).collect();
        let loans = Loans::from_iter(known.plan.blocks().iter().map(|block| {
            (block.tasks.clone(), Need { priority: block.urgent_priority, ..Need::NONE })
        }));
        let own = Subject {
            id: None,
            known: &known,
            runs,
            loans: &loans,
            stuck,
            asked: None,
            is_known_ahead: false,
        };
        let rivals = self.rivals(None);
        Some([
            self.inquire_about(None, &rivals)?,
            self.inquire_about(Some(&own), &rivals)?,
            self.inquire_about(Some(&Subject { is_known_ahead: true, ..own }), &rivals)?,
        ])
    }

    /// The same for orders, given the plan's state as it is and as [`PlanState::suppose`] leaves it.
    /// Each comes with the ranges of its stuck tasks. `supposed` has every plan as the orders leave it.
    pub fn preview_orders(
        &self,
        [before, (state, stuck)]: &[(PlanState, Vec<Range<u32>>); 2],
        asked: &[Range<u32>],
        supposed: &[&PlanState],
    ) -> Option<[Inquiry; 2]> {
        let runs = state.cells();
        let ordered = runs.iter().filter(|(_, it)| it.orders.is_some() && !it.closed);
        let amended = ordered.map(|(tasks, cell)| (tasks.clone(), Amendment::of(cell))).collect();
        let (loans, none) =
            (self.node.plans.loans_if(&self.node.cx, state.id, amended), Loans::new());
        let lent = |id: Option<PlanId>| id.and_then(|id| loans.get(&id)).unwrap_or(&none);
        let own = Subject {
            runs,
            loans: lent(Some(state.id)),
            stuck,
            asked: Some(asked),
            ..self.subject(state.id)?
        };
        let rivals = self.rivals(Some(state.id)).into_iter().map(|it| {
            let ordered = supposed.iter().find(|state| Some(state.id) == it.id);
            Subject {
                loans: lent(it.id),
                runs: ordered.map_or(it.runs, |state| state.cells()),
                ..it
            }
        });
        Some([
            self.inquire(&before.0, asked, &before.1)?,
            self.inquire_about(Some(&own), &Vec::from_iter(rivals))?,
        ])
    }
}
