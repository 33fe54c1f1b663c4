//! Which tasks an answer about a plan covers: those that it was submitted with, or those that now stand
//! for them. The latter are also the ones that an order reaches.

use std::collections::BTreeMap;
use std::ops::Range;

use corvid_api::{LatestQuery, Selection};
use corvid_core::ids::PlanId;
use corvid_core::node::inspect::{Inspector, PlanState, TaskFilter};

use super::ran_on::Replaced;
use super::refusal::{Result, invalid};
use super::{Api, orders, view};

/// Some tasks of the plan that was asked about, or of a revision.
pub struct Part {
    pub plan: PlanState,
    /// Sorted.
    pub tasks: Vec<Range<u32>>,
}

impl Part {
    pub fn whole(plan: PlanState) -> Self {
        Self { tasks: vec![plan.all()], plan }
    }

    pub fn is_whole(&self) -> bool {
        self.count() == self.plan.header.tasks
    }

    pub fn count(&self) -> u32 {
        self.tasks.iter().map(|tasks| tasks.len() as u32).sum()
    }

    pub fn search(&self, from: u32, filter: &TaskFilter) -> impl Iterator<Item = u32> {
        self.plan.search(from, filter).filter(|&task| is_among(&self.tasks, task))
    }
}

pub fn is_among(sorted: &[Range<u32>], task: u32) -> bool {
    sorted.get(sorted.partition_point(|it| it.end <= task)).is_some_and(|it| it.contains(&task))
}

/// The parts, before their states are taken.
pub struct Scope {
    /// The plan's id or name.
    key: String,
    /// `None` for all of its tasks.
    own: Option<Vec<Range<u32>>>,
    revisions: Vec<(PlanId, Vec<Range<u32>>)>,
    /// All revisions of the plan itself.
    history: Vec<PlanId>,
}

impl Scope {
    fn of(id: PlanId, mut parts: BTreeMap<PlanId, Vec<Range<u32>>>, history: Vec<PlanId>) -> Self {
        let own = Some(parts.remove(&id).unwrap_or_default());
        Self { key: id.to_string(), own, revisions: parts.into_iter().collect(), history }
    }

    pub fn history(&self, node: &Inspector) -> Vec<PlanState> {
        self.history.iter().filter_map(|&id| node.plan_state(id)).collect()
    }

    /// The plan itself is the first, even if none of its tasks stands.
    pub fn parts(self, node: &Inspector) -> Result<Vec<Part>> {
        self.find(|key| view::find_plan(node, key))
    }

    /// The same, if their definitions are here.
    pub fn defined(self, node: &Inspector) -> Result<Vec<Part>> {
        self.find(|key| Ok(view::defined_plan(node, key)?.0))
    }

    /// The same, ready to be asked for their stuck tasks.
    pub fn supplied(self, node: &Inspector) -> Result<Vec<Part>> {
        self.find(|key| Ok(view::supplied_plan(node, key)?.0))
    }

    fn find(self, state: impl Fn(&str) -> Result<PlanState>) -> Result<Vec<Part>> {
        let Part { plan, tasks } = Part::whole(state(&self.key)?);
        let mut parts = vec![Part { plan, tasks: self.own.unwrap_or(tasks) }];
        for (id, tasks) in self.revisions {
            parts.push(Part { plan: state(&id.to_string())?, tasks });
        }
        Ok(parts)
    }
}

impl Api {
    pub async fn scope(&self, query: LatestQuery) -> Result<Scope> {
        self.scope_with(query, Replaced::Left).await
    }

    pub async fn scope_with(
        &self,
        LatestQuery { plan, latest, stale }: LatestQuery,
        replaced: Replaced,
    ) -> Result<Scope> {
        let whole = |key| Scope { key, own: None, revisions: Vec::new(), history: Vec::new() };
        if !latest {
            return Ok(whole(plan));
        }
        let take = move |node: &Inspector| {
            let id = view::find_plan(node, &plan)?.id;
            Ok((id, node.kin(id, None).filter(|kin| kin.has_revisions())))
        };
        let found = self.study(stale, take, move |(id, kin), _| {
            let Some(kin) = kin else { return whole(id.to_string()) };
            let parts = match replaced {
                Replaced::Taken => kin.parts_ever(id),
                Replaced::Left => kin.parts(id),
            };
            let history = if id == kin.first { kin.revisions } else { Vec::new() };
            Scope::of(id, parts, history)
        });
        Ok(found.await?.answer)
    }

    /// The latest scopes of all revisions in this scope's history, by their ids, from one snapshot.
    pub async fn scopes_of_history(&self, of: &Scope, stale: bool) -> Result<Vec<(String, Scope)>> {
        if of.history.is_empty() {
            return Ok(Vec::new());
        }
        let key = of.key.clone();
        let take = move |node: &Inspector| Ok(node.kin(view::find_plan(node, &key)?.id, None));
        let found = self.study(stale, take, |kin, _| {
            let parts = kin.map(|kin| kin.parts_of_revisions()).unwrap_or_default();
            let scope =
                |(id, parts): (PlanId, _)| (id.to_string(), Scope::of(id, parts, Vec::new()));
            parts.into_iter().map(scope).collect()
        });
        Ok(found.await?.answer)
    }

    /// The very tasks that parts name, each of which must be of the plan or of a revision in force.
    pub async fn exact_shares(
        &self,
        plan: &str,
        parts: &BTreeMap<String, Vec<[u32; 2]>>,
    ) -> Result<Vec<(String, Selection)>> {
        if parts.is_empty() {
            return Err(invalid("the order names no task"));
        }
        let query = LatestQuery { plan: plan.into(), latest: true, stale: true };
        let Scope { key, revisions, .. } = self.scope(query).await?;
        let share = |(id, ranges): (&String, &Vec<_>)| {
            if *id != key && !revisions.iter().any(|it| it.0.to_string() == *id) {
                return Err(invalid(format!(
                    "{id:?} is not the id of {plan} or of a revision in force; select again"
                )));
            }
            Ok((id.clone(), Selection::Ranges(ranges.clone())))
        };
        parts.iter().map(share).collect()
    }

    /// Turns parts into their plain names, by which an order finds the tasks even after another revision.
    pub async fn spell_out(&self, selection: Selection) -> Result<Selection> {
        let Selection::Parts(parts) = selection else { return Ok(selection) };
        let take = move |node: &Inspector| {
            let find = |(key, ranges): (String, _)| Ok((view::defined_plan(node, &key)?.1, ranges));
            parts.into_iter().map(find).collect::<Result<Vec<_>>>()
        };
        let named = self.study(true, take, |parts, _| {
            let mut names = Vec::new();
            for (plan, ranges) in parts {
                let tasks = orders::select(&plan, &Selection::Ranges(ranges))?;
                names.extend(tasks.into_iter().flatten().map(|task| plan.plain_name(task)));
            }
            Ok(Selection::Names(names))
        });
        named.await?.answer
    }
}
