//! What each outage of a node did to the flow of results.

use std::ops::Range;

use corvid_core::ids::NodeId;
use corvid_core::time::Millis;
use serde::Serialize;

use crate::auditor::Auditor;
use crate::progress::Journey;
use crate::report::Percentiles;

/// One fault that took a node out. Spans count from its start, and are `None` if they never ended.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Failure {
    pub node: String,
    pub at_s: f64,
    /// Until the node was back.
    pub lasted_s: Option<f64>,
    /// Until another node took over a plan that was counted at this one.
    pub takeover_after_s: Option<f64>,
    /// Until any node accepted a result that was made after the fault.
    pub acceptance_after_s: Option<f64>,
    /// Until a home announced such a result.
    pub results_after_s: Option<f64>,
    pub wait_before_s: Waits,
    pub wait_during_s: Waits,
    pub wait_after_s: Waits,
}

/// From when a task's plan and raw data existed until any home of the plan announced its result.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Waits {
    pub tasks: usize,
    #[serde(flatten)]
    pub percentiles: Percentiles,
}

#[derive(Debug, Default)]
pub(crate) struct Failures(Vec<Outage>);

#[derive(Debug)]
struct Outage {
    node: NodeId,
    /// It ends at [`Millis::MAX`] if the node is destroyed.
    during: Range<Millis>,
    takeover: Option<Millis>,
}

impl Failures {
    pub fn began(&mut self, node: NodeId, during: Range<Millis>) {
        self.0.push(Outage { node, during, takeover: None });
    }

    pub fn took_over(&mut self, at: Millis, from: NodeId) {
        let ongoing = self.0.iter_mut().filter(|it| it.node == from && it.during.contains(&at));
        for outage in ongoing {
            outage.takeover.get_or_insert(at);
        }
    }
}

impl Auditor {
    pub(crate) fn describe_failures(&self) -> Vec<Failure> {
        let mut waits = Vec::new();
        if !self.failures.0.is_empty() {
            self.review_tasks(|task, ready, _| {
                let announced = self.progress.journeys[task].announced_at;
                waits.extend(ready.zip(announced).map(|(ready, at)| ready..at.max(ready)));
            });
        }
        // Each failure's selections are then sorted already.
        waits.sort_unstable_by_key(|wait| wait.end - wait.start);
        self.failures.0.iter().map(|outage| self.describe(outage, &waits)).collect()
    }

    fn describe(&self, outage: &Outage, waits: &[Range<Millis>]) -> Failure {
        let Range { start, end } = outage.during;
        let first = |milestone: fn(&Journey) -> Option<Millis>| {
            let journeys = self.tasks.all().map(|task| &self.progress.journeys[task]);
            let is_fresh = |it: &&Journey| it.first_output().is_some_and(|run| run.ended > start);
            journeys.filter(is_fresh).filter_map(milestone).min()
        };
        let (accepted, announced) = (first(|it| it.accepted_at), first(|it| it.announced_at));
        let back = (end != Millis::MAX).then_some(end);
        // A destroyed node never comes back, so its failure lasts until results flow again.
        let over = back.or(announced).unwrap_or(Millis::MAX);
        let select = |keep: &dyn Fn(&Range<Millis>) -> bool| {
            let kept = waits.iter().filter(|wait| keep(wait));
            let lengths: Vec<_> = kept.map(|wait| wait.end - wait.start).collect();
            Waits { tasks: lengths.len(), percentiles: Percentiles::of(lengths) }
        };
        let after = |at: Option<Millis>| at.map(|at| at.saturating_sub(start) as f64 / 1e3);
        Failure {
            node: self.fleet.node(outage.node).name.clone(),
            at_s: start as f64 / 1e3,
            lasted_s: after(back),
            takeover_after_s: after(outage.takeover),
            acceptance_after_s: after(accepted),
            results_after_s: after(announced),
            wait_before_s: select(&|wait| wait.end <= start),
            wait_during_s: select(&|wait| start < wait.end && wait.start < over),
            wait_after_s: select(&|wait| start < wait.end && over <= wait.start),
        }
    }
}
