//! The order in which shards are sent, since a contact may be cut between any two parcels.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::ids::PlanId;
use crate::ledger::dossier::DossierId;
use crate::ledger::runs::{Runs, Shared};
use crate::ledger::shard::Rank;
use crate::ledger::task::{Orders, TaskCell};
use crate::ledger::{Shard, ShardKey};

/// The cancels of the plans that these shards define. A definition is enough to presume tokens by, so it
/// must not get ahead of them.
pub fn cancels_among(shards: &[(ShardKey, Shard)]) -> Vec<(ShardKey, Shard)> {
    let defined = BTreeSet::from_iter(shards.iter().filter_map(|(key, _)| match key {
        ShardKey::Part(definition, _) => Some(definition.plan),
        _ => None,
    }));
    let cancels = |(key, shard): &(ShardKey, Shard)| match (key, shard) {
        (ShardKey::Tasks(batch), Shard::Tasks(runs)) if defined.contains(&batch.plan) => {
            let mut facts = Runs::with_capacity(0);
            for (tasks, cell) in runs.iter().filter(|(_, cell)| !cell.closed && cell.cancelled()) {
                let stops = cell.orders.as_ref()?.stops.clone();
                facts.push(
                    tasks,
                    Shared::new(TaskCell::of_orders(Orders { stops, ..Orders::default() })),
                );
            }
            (!facts.is_empty()).then(|| (*key, Shard::Tasks(Arc::new(facts))))
        }
        _ => None,
    };
    shards.iter().filter_map(cancels).collect()
}

/// Sorts shards by their [`Rank`], and puts the `cancels` before the definitions.
pub fn arrange(shards: &mut Vec<(ShardKey, Shard)>, cancels: Vec<(ShardKey, Shard)>) {
    shards.sort_by_key(|(key, _)| key.rank());
    let is_earlier =
        |key: ShardKey| key.rank() < Rank::Definition || matches!(key, ShardKey::Header(_));
    let at = shards.iter().take_while(|(key, _)| is_earlier(*key)).count();
    shards.splice(at..at, cancels);
}

/// Sorts a backlog so that a cut leaves every plan but one whole or unheard of. A definition follows its tokens.
pub fn arrange_by_plan(shards: &mut [(ShardKey, Shard)]) {
    shards.sort_by_key(|&(key, _)| {
        (key.rank() == Rank::Last, plan_of(key), matches!(key, ShardKey::Part(..)), key)
    });
}

/// The plan in whose dossiers the shard is filed.
pub fn plan_of(key: ShardKey) -> Option<PlanId> {
    Some(DossierId::of(key)?.batch()?.plan)
}
