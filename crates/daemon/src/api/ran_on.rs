//! Choosing results by the node that made them.

use corvid_api::{Code, LatestQuery, RanOn, Selection};
use corvid_core::ledger::runs::ranges_of;
use corvid_core::node::inspect::{Inspector, TaskFilter};

use super::parts::Part;
use super::refusal::{Result, refuse};
use super::{Api, orders};

/// Whether the results that revisions have replaced are chosen too.
#[derive(Clone, Copy, PartialEq)]
pub enum Replaced {
    Taken,
    Left,
}

impl Api {
    /// The node's results in the plan and in its revisions, by the ids of those. There is at least one.
    pub async fn ran_on(
        &self,
        key: &str,
        RanOn { node, prefix }: &RanOn,
        replaced: Replaced,
    ) -> Result<Vec<(String, Selection)>> {
        let ran_on = Some(self.node_named(node)?);
        let filter = TaskFilter { ran_on, prefix: prefix.clone(), ..TaskFilter::default() };
        let query = LatestQuery { plan: key.into(), latest: true, stale: false };
        let scope = self.scope_with(query, replaced).await?;
        let take = move |node: &Inspector| scope.defined(node);
        let found = self.study(false, take, move |mut parts, _| {
            if replaced == Replaced::Taken {
                parts[0].tasks = vec![parts[0].plan.all()];
            }
            parts.iter().filter_map(|it| share(it, &filter).transpose()).collect::<Result<Vec<_>>>()
        });
        let shares = found.await?.answer?;
        if shares.is_empty() {
            let under =
                if prefix.is_empty() { String::new() } else { format!(" under {prefix:?}") };
            let message =
                format!("this node knows of no result in {key}{under} that only {node} made");
            return Err(refuse(Code::Unknown, message));
        }
        Ok(shares)
    }
}

fn share(part: &Part, filter: &TaskFilter) -> Result<Option<(String, Selection)>> {
    let tasks = ranges_of(part.search(0, filter));
    orders::check_followed(&part.plan.count(&tasks))?;
    let ranges = Selection::Ranges(tasks.iter().map(|it| [it.start, it.end]).collect());
    Ok((!tasks.is_empty()).then(|| (part.plan.id.to_string(), ranges)))
}
