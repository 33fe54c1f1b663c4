//! A retry holds data back that a later cancel may let go of, so it is sent ahead of other tokens.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::ledger::runs::{Runs, Shared};
use crate::ledger::standing::StandingOrders;
use crate::ledger::task::{Orders, TaskCell};
use crate::ledger::{Shard, ShardKey};

/// The shard's retries of tasks that may yet run, and nothing else of it.
pub fn retries_in((key, shard): &(ShardKey, Shard)) -> Option<(ShardKey, Shard)> {
    match shard {
        Shard::Tasks(runs) => {
            let mut retries = Runs::default();
            for (tasks, cell) in runs.iter().filter(|(_, it)| !it.is_over() && it.is_retried()) {
                let stops = cell.orders.as_ref().map(|it| it.stops.clone()).unwrap_or_default();
                let orders = Some(Box::new(Orders { stops, ..Orders::default() }));
                retries.push(tasks, Shared::new(TaskCell { orders, ..TaskCell::default() }));
            }
            (!retries.is_empty()).then(|| (*key, Shard::Tasks(Arc::new(retries))))
        }
        Shard::StandingOrders(orders) => {
            let retries = orders.0.iter().filter(|it| it.is_retry());
            let retries = StandingOrders(BTreeSet::from_iter(retries.cloned()));
            (!retries.0.is_empty()).then(|| (*key, Shard::StandingOrders(Shared::new(retries))))
        }
        _ => None,
    }
}
