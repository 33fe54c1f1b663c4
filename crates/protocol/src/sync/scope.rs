//! Which shards a node of a large fleet takes, so that its state follows the size of its basin.
//!
//! A scope withholds nothing that would make its node refuse a name: every node has every plan's
//! definition, and hears of every withdrawal and flag. It covers every token that its node already
//! knows, and it only grows. [`super::interest`] says when.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::node_set::NodeSet;
use crate::fleet::{Fleet, Role};
use crate::ids::{NodeId, PlanId};
use crate::ledger::shard::Reach;
use crate::ledger::{Shard, ShardKey};
use crate::limits::SizeLimits;

/// Whether nodes take only what concerns their basins. That needs landers in every basin.
pub fn is_scoped(fleet: &Fleet, limits: &SizeLimits) -> bool {
    let carriers = fleet.nodes.iter().filter(|node| node.role != Role::Rover).count();
    let nodes = fleet.nodes.len();
    nodes > limits.basin_nodes && carriers * limits.basin_nodes / 2 >= nodes
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scope {
    /// The node, and those that it has met.
    pub(super) near: NodeSet,
    /// Those, the nodes that they meet, a carrier's region, and the makers of packs that it knows.
    pub(super) around: NodeSet,
    pub(super) plans: BTreeSet<PlanId>,
    /// The holders of run tokens that it knows, wherever they are.
    pub(super) holders: NodeSet,
    /// Only a carrier, which is a lander or an archive, has this.
    pub(super) crossing: Option<Crossing>,
    /// It is a rover that [ferries](super::ferrying) between carriers.
    pub(super) ferries: bool,
}

/// What concerns nodes that are far apart. Every carrier that hears of it takes it, and says so.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Crossing {
    pub plans: BTreeSet<PlanId>,
    /// The makers of packs.
    pub makers: NodeSet,
}

/// What a scope has come to name since its node was last level with a peer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Gain {
    pub(super) around: NodeSet,
    pub(super) plans: BTreeSet<PlanId>,
    pub(super) ferries: bool,
}

impl Scope {
    /// The scope as far as it named shards before that gain.
    pub fn before(&self, gain: &Gain) -> Self {
        let around = self.around.iter().filter(|&node| !gain.around.contains(node)).collect();
        let ferries = self.ferries && !gain.ferries;
        Self { around, plans: &self.plans - &gain.plans, ferries, ..self.clone() }
    }

    /// Completes a scope that has only the plans which it gained since the earlier one.
    pub(super) fn add_plans_of(&mut self, earlier: &Self) {
        self.plans = &self.plans | &earlier.plans;
        if let Some((crossing, earlier)) = self.crossing.as_mut().zip(earlier.crossing.as_ref()) {
            crossing.plans = &crossing.plans | &earlier.plans;
        }
    }

    /// Whether it names shards that the other does not. Of one start's scopes, it is then the later.
    pub fn exceeds(&self, other: &Self) -> bool {
        !self.plans.is_subset(&other.plans)
            || self.ferries && !other.ferries
            || self.around.iter().any(|it| !other.around.contains(it))
    }

    /// Whether its node needs to know when that rover was last heard of. One that ferries passes that
    /// on, since nobody serves the requests of a silent node.
    pub fn follows(&self, rover: NodeId) -> bool {
        self.ferries || self.around.contains(rover) || self.holders.contains(rover)
    }

    /// Whether results of this plan are none of its node's business. `parties` are those that
    /// make, await or witness them.
    pub fn is_bystander(&self, plan: PlanId, mut parties: impl Iterator<Item = NodeId>) -> bool {
        let carries_plan = self.crossing.is_some() && self.plans.contains(&plan);
        !carries_plan && !parties.any(|party| self.near.contains(party))
    }

    /// Whether it covers the shard whatever that holds.
    pub fn names(&self, key: ShardKey) -> bool {
        match key.reach() {
            Reach::All => true,
            Reach::Followers(plan) => self.plans.contains(&plan),
            Reach::Around(node) => self.around.contains(node),
            Reach::Carriers => self.crossing.is_some() || self.ferries,
            Reach::CarriersAndAround(node) => {
                self.crossing.is_some() || self.ferries || self.around.contains(node)
            }
        }
    }

    /// Tokens that the node or a neighbour holds are sent unasked. So are those with a withdrawal
    /// or a flag, since any node may come by what was built on them, and those with a retry,
    /// which must reach every keeper of their inputs. The node then takes their whole plan.
    pub fn covers(&self, key: ShardKey, shard: &Shard) -> bool {
        let is_near = |holder| self.near.contains(holder);
        let is_around = |&node: &NodeId| self.around.contains(node);
        self.names(key)
            || match shard {
                Shard::Tasks(runs) => runs.iter().any(|(_, cell)| {
                    cell.holder().is_some_and(is_near)
                        || cell.flagged()
                        || cell.withdrawn().is_some()
                        || cell.is_retried() && !cell.closed
                }),
                // Only a keeper can retract its token, so it must hear of it after any loss.
                Shard::Packs(runs) => runs.iter().any(|(_, cell)| {
                    let is_served = |keeper| is_near(keeper) || self.ferries && is_around(&keeper);
                    !cell.released && cell.keepers().any(is_served)
                }),
                Shard::Terms(terms) => {
                    terms.witnesses.iter().chain(&terms.parties()).any(is_around)
                }
                Shard::Answer(answer) => answer.parties.iter().any(is_around),
                _ => false,
            }
    }
}
