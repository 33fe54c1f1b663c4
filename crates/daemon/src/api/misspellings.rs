//! Telling of inputs that look as if a task should make them, though none does.

use std::borrow::Borrow;
use std::sync::Arc;

use corvid_core::node::Node;
use corvid_core::plan::{Misspelling, Plan};

use super::Api;
use super::refusal::Result;

/// Looking at a task takes about as long as writing this much.
const BYTES_A_TASK: u64 = 1 << 10;

impl Api {
    /// Compares a new plan's inputs with its own outputs and those of other plans, and gives it back.
    pub async fn misspellings<P>(&self, plan: P) -> Result<(P, Vec<Misspelling>)>
    where
        P: Borrow<Plan> + Send + 'static,
    {
        let work = u64::from(plan.borrow().task_count()) * BYTES_A_TASK;
        let outline = move || (plan.borrow().inputs_outline().clone(), plan);
        let (inputs, plan) = self.turns.view_threads.run(work, outline).await;
        let beside = move |node: &Node, now| node.inspect(now).makers_beside(&inputs);
        self.misspellings_among(plan, self.handle.peek(beside).await?).await
    }

    pub async fn misspellings_among<P>(
        &self,
        plan: P,
        others: Vec<Arc<Plan>>,
    ) -> Result<(P, Vec<Misspelling>)>
    where
        P: Borrow<Plan> + Send + 'static,
    {
        let blocks = plan.borrow().blocks().iter();
        let names: u64 = blocks.map(|it| it.tasks.len() as u64 * u64::from(it.input_count)).sum();
        let work = if others.is_empty() { names * BYTES_A_TASK } else { u64::MAX };
        let find = move || {
            let others = Vec::from_iter(others.iter().map(|it| &**it));
            (plan.borrow().misspellings(&others), plan)
        };
        let (mut found, plan) = self.turns.view_threads.run(work, find).await;
        if found.is_empty() {
            return Ok((plan, found));
        }
        let unaccounted = move |node: &Node, now| {
            found.retain(|it| !node.inspect(now).accounts_for(&it.input));
            found
        };
        Ok((plan, self.handle.peek(unaccounted).await?))
    }
}
