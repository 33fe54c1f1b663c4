//! Plans' progress over time. The ledger holds no times, so the node samples its own knowledge.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use corvid_api::{Counts, History, Milestone, PlanQuery, Sample, View};
use corvid_core::Node;
use corvid_core::ids::PlanId;
use corvid_core::node::inspect::{Inspector, PlanState};
use corvid_core::time::Millis;
use parking_lot::Mutex;

use super::extract::Query;
use super::view::{self, Answer};
use super::{Api, plans};
use crate::Handle;
use crate::handle::on_disk;

/// In mission time.
const PERIOD: Duration = Duration::from_secs(10);
const SHORTEST_PERIOD: Duration = Duration::from_millis(500);
/// Sampling takes at most one part in this many of a core.
const REST_FACTOR: u32 = 500;

#[derive(Default)]
pub struct Histories(Mutex<HashMap<PlanId, Series>>);

/// At most [`Milestone::MOST`] samples, spread over the whole time.
#[derive(Default)]
struct Series {
    samples: Vec<Sample>,
    spacing_s: f64,
}

impl Histories {
    /// Samples until the node stops.
    pub async fn follow(&self, handle: Handle) {
        let period = PERIOD.div_f64(handle.settings().time_scale()).max(SHORTEST_PERIOD);
        let take = |node: &Inspector| (node.mission_time(), node.unfiled_states());
        let timed = move |node: &Node, now| (Instant::now(), take(&node.inspect(now)));
        while let Ok((began, (at, plans))) = handle.peek(timed).await {
            let samples = on_disk(u64::MAX, move || {
                Vec::from_iter(plans.iter().map(|plan| (plan.id, sample(plan, at))))
            })
            .await;
            self.add(samples);
            handle.0.lull.rest(period.max(began.elapsed() * REST_FACTOR)).await;
        }
        // The API stays up, to tell its clients that the node is stopping.
        std::future::pending().await
    }

    /// The series of a plan that has been filed is dropped, as all are at a restart.
    fn add(&self, samples: Vec<(PlanId, Sample)>) {
        let mut all = self.0.lock();
        let mut earlier = std::mem::take(&mut *all);
        for (plan, sample) in samples {
            all.entry(plan).or_insert(earlier.remove(&plan).unwrap_or_default()).push(sample);
        }
    }
}

impl Series {
    fn push(&mut self, sample: Sample) {
        // The wall clock can be corrected backwards.
        self.samples.retain(|old| old.at_s < sample.at_s);
        if let [.., before, last] = self.samples[..] {
            let counts = |sample: Sample| (sample.local, sample.saved, sample.accepted);
            let flat = counts(before) == counts(last) && counts(last) == counts(sample);
            if flat || last.at_s - before.at_s < self.spacing_s {
                self.samples.pop();
            }
        }
        if self.samples.len() == Milestone::MOST {
            self.spacing_s = 2.0 * (sample.at_s - self.samples[0].at_s) / Milestone::MOST as f64;
            self.samples = self.samples.iter().copied().step_by(2).collect();
        }
        self.samples.push(sample);
    }
}

fn sample(plan: &PlanState, at: Millis) -> Sample {
    let Counts { local, saved, accepted, .. } = plans::counts(&plan.progress());
    Sample { at_s: view::seconds(at), local, saved, accepted }
}

/// Tell how a plan has progressed since this node started, and when its tasks are due
///
/// An old plan that has been filed away has no samples.
#[utoipa::path(get, path = "/v1/history", params(PlanQuery), responses((status = 200, body = View<History>)))]
pub async fn history(State(api): State<Api>, Query(query): Query<PlanQuery>) -> Answer<History> {
    let histories = api.histories.clone();
    let take = move |node: &Inspector| view::find_plan(node, &query.plan);
    let history = api.study(query.stale, take, move |plan, _| {
        let samples = histories.0.lock().get(&plan.id).map(|series| series.samples.clone());
        History {
            samples: samples.unwrap_or_default(),
            deadlines: Milestone::totals(plan.deadlines().into_iter()),
            ceiling: None,
        }
    });
    Ok(Json(history.await?))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn series(accepted: impl Iterator<Item = u32>) -> Vec<Sample> {
        let mut series = Series::default();
        for (accepted, at) in accepted.zip(0..) {
            series.push(Sample { at_s: f64::from(at), accepted, ..Sample::default() });
        }
        series.samples
    }

    #[test]
    fn a_long_history_stays_bounded_and_spread_out() {
        let samples = series(0..20_000);
        assert!(samples.len() <= Milestone::MOST);
        assert_eq!([samples[0].accepted, samples[samples.len() - 1].accepted], [0, 19_999]);
        assert!(samples.windows(2).all(|pair| pair[1].at_s - pair[0].at_s < 1_000.0));
    }

    #[test]
    fn a_finished_plan_keeps_the_shape_of_its_progress() {
        let samples = series((0..20_000).map(|at| at.min(100)));
        assert_eq!(samples.len(), 102);
    }
}
