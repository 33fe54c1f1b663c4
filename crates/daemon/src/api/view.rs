//! Putting the core's views in the API's words.

use std::sync::Arc;

use axum::Json;
use corvid_api::{self as model, AsOf, Code, Peer, State, TaskState, View};
use corvid_core::ids::PlanId;
use corvid_core::ids::{NodeId, TaskId};
use corvid_core::ledger::copies::CopyToken;
use corvid_core::ledger::decrees::Seal;
use corvid_core::ledger::task::{Cause, Token, Withdrawal};
use corvid_core::node::inspect::{
    Dataset, Firmness, Inspector, NamedRepeats, PlanState, Stage, TaskReport,
};
use corvid_core::pack::Origin;
use corvid_core::plan::{Outdated, Plan};
use corvid_core::time::Millis;

use super::refusal::{Refused, Result, invalid, refuse};

pub type Answer<T> = Result<Json<View<T>>>;

pub fn catching_up() -> Refused {
    let message = "catching up: this node has not synced with another since it started, so what \
                   it knows may be out of date";
    refuse(Code::CatchingUp, message)
}

pub fn as_of(node: &Inspector) -> AsOf {
    let knowledge = node.knowledge();
    AsOf {
        node: node_name(node, knowledge.me),
        mission_s: seconds(node.mission_time()),
        caught_up: knowledge.caught_up,
        links: knowledge.links,
        correspondents: node.correspondents().len() as u32,
        heard_s: knowledge.heard.map(seconds),
        disk_full: knowledge
            .shortage
            .map(|it| model::DiskFull { needed_bytes: it.needed_bytes, free_bytes: it.free_bytes }),
    }
}

/// The plan with this id or name, which must have its definition here.
pub fn defined_plan(node: &Inspector, key: &str) -> Result<(PlanState, Arc<Plan>)> {
    let state = find_plan(node, key)?;
    let missing = || {
        let name = &state.header.name;
        refuse(Code::NotHere, format!("the tasks of plan {name} have not reached this node yet"))
    };
    let definition = state.definition.clone().ok_or_else(missing)?;
    Ok((state, definition))
}

/// The same, ready to be asked for its stuck tasks.
pub fn supplied_plan(node: &Inspector, key: &str) -> Result<(PlanState, Arc<Plan>)> {
    defined_plan(node, key).map(|(state, plan)| (node.with_suppliers(state), plan))
}

/// The plan with this id, or else the one plan with this name.
pub fn find_plan(node: &Inspector, key: &str) -> Result<PlanState> {
    let state = |id| node.plan_state(id);
    if let Some(state) = PlanId::parse(key).map(|id| node.as_remade(id)).and_then(state) {
        return Ok(state);
    }
    let plans = node.plans_named(key);
    match plans[..] {
        [id] => Ok(state(id).expect("it has a header")),
        [] if !node.caught_up() => Err(catching_up()),
        [] if let Some(NamedRepeats { current: (_, current), .. }) =
            node.named_repeats(key).pop() =>
        {
            let example = &current.def().name;
            let advice = format!("name one repeat that has been made, such as {example}");
            Err(refuse(Code::Unknown, format!("{key:?} is of a standing plan; {advice}")))
        }
        [] => Err(refuse(Code::Unknown, format!("this node knows no plan {key:?}"))),
        _ => {
            let ids = model::words::list(plans.iter());
            Err(invalid(format!("the plans {ids} are all named {key:?}; give an id")))
        }
    }
}

pub fn seconds(span: Millis) -> f64 {
    span as f64 / 1000.0
}

/// Negative once `due`, in mission time, has passed.
pub fn seconds_until(node: &Inspector, due: Millis) -> f64 {
    (due as f64 - node.mission_time() as f64) / 1000.0
}

pub fn node_name(node: &Inspector, id: NodeId) -> String {
    // Other nodes may have a newer fleet file.
    let spec = node.fleet().nodes.get(id.index());
    spec.map_or_else(|| stranger(id), |spec| spec.name.clone())
}

/// Why a name is refused without its hash.
pub fn cause_of_flag(name: &str) -> &'static str {
    match Seal::prefix_of_list(name) {
        Some(_) => "its seal has left out data that exists",
        None => "it is bound to different bytes",
    }
}

/// Why a run gave no result, unless its program failed.
pub fn cause_of_failure(cause: Cause) -> Option<&'static str> {
    match cause {
        Cause::NoRoom | Cause::TooLarge => Some("the node had no room for its output"),
        Cause::Lost => Some("the node went down while it ran, or could not carry it out"),
        Cause::Program | Cause::ProgramOrInput => None,
    }
}

pub fn has_outputs(outputs: &[String]) -> String {
    format!("is a task whose results are {}", model::words::list(outputs))
}

pub fn built_on(input: &str) -> String {
    format!("it was built on {input}, which is flagged")
}

pub const GATHERED_SHORT: &str = "it was gathered without an input that a seal left out";

fn stranger(id: NodeId) -> String {
    format!("node #{}", id.0)
}

/// Every node as a [`Peer`], for work away from the node's thread.
pub struct Peers(Vec<Peer>);

impl Peers {
    pub fn of(node: &Inspector) -> Self {
        Self(node.fleet().ids().map(|id| peer(node, id)).collect())
    }

    pub fn peer(&self, id: NodeId) -> Peer {
        self.0.get(id.index()).cloned().unwrap_or_else(|| Peer {
            node: stranger(id),
            heard_s: None,
            retired: false,
        })
    }
}

pub fn peer(node: &Inspector, id: NodeId) -> Peer {
    let heard_s = node.heard(id).map(seconds);
    Peer { node: node_name(node, id), heard_s, retired: node.is_retired(id) }
}

pub fn state(firmness: Firmness) -> State {
    match firmness {
        Firmness::Local => State::Local,
        Firmness::Saved => State::Saved,
        Firmness::Accepted => State::Accepted,
    }
}

pub fn task_state(stage: Stage) -> TaskState {
    match stage {
        Stage::Unknown => TaskState::Unknown,
        Stage::Waiting => TaskState::Waiting,
        Stage::Failing => TaskState::Failing,
        Stage::Disputed => TaskState::Disputed,
        Stage::Failed => TaskState::Failed,
        Stage::Cancelled => TaskState::Cancelled,
        Stage::Skipped => TaskState::Skipped,
        Stage::Local => TaskState::Local,
        Stage::Saved => TaskState::Saved,
        Stage::Accepted => TaskState::Accepted,
    }
}

/// What became of a task that [is stopped](Stage::is_stopped).
pub fn fate(stage: Stage) -> &'static str {
    match stage {
        Stage::Failed => "failed",
        Stage::Disputed => "is disputed",
        _ => "is cancelled",
    }
}

pub fn stage(state: TaskState) -> Stage {
    match state {
        TaskState::Unknown => Stage::Unknown,
        TaskState::Waiting => Stage::Waiting,
        TaskState::Failing => Stage::Failing,
        TaskState::Disputed => Stage::Disputed,
        TaskState::Failed => Stage::Failed,
        TaskState::Cancelled => Stage::Cancelled,
        TaskState::Skipped => Stage::Skipped,
        TaskState::Local => Stage::Local,
        TaskState::Saved => Stage::Saved,
        TaskState::Accepted => Stage::Accepted,
    }
}

pub fn task(node: &Inspector, report: TaskReport, replaced: bool) -> model::Task {
    let block = node.plan(report.id.plan).map(|plan| plan.block(report.id.index));
    let has_result = matches!(report.stage, Stage::Local | Stage::Saved | Stage::Accepted);
    let outdated = node.taint().validity(report.id).outdated.filter(|_| !replaced);
    model::Task {
        plan: report.id.plan.to_string(),
        index: report.id.index,
        name: report.name,
        kind: report.kind,
        state: task_state(report.stage),
        is_final: matches!(report.stage, Stage::Accepted | Stage::Failed),
        priority: report.priority,
        due_in_s: seconds_until(node, report.due),
        holder: report.holder.map(|holder| peer(node, holder)),
        lease_left_s: report.lease_left.map(seconds),
        revision: report.token.map(|it| revision(it, report.setbacks)).unwrap_or_default(),
        running: report.stage == Stage::Waiting && node.is_running(report.id),
        here: report.readable,
        empty: (report.readable || !has_result).then_some(report.empty),
        flagged: report.flagged,
        in_doubt: node.rests_on_doubt(report.id),
        withdrawn: report.withdrawn,
        lost: node.lost_result(report.id).is_some(),
        cancelled: report.cancelled,
        overridden: report.overridden,
        replaced,
        outdated: outdated.map(|cause| self::outdated(node, report.id, cause)),
        gather: block.is_some_and(|block| block.gather),
        on_request: block.is_some_and(|block| block.is_on_request()),
    }
}

/// The fields by which tokens are ordered, and then the task's setbacks if it has had any.
fn revision(Token { epoch, issuer, hop, holder, .. }: Token, setbacks: usize) -> Vec<u64> {
    let start = issuer.nonce.iter().fold(0, |number, &byte| number << 8 | u64::from(byte));
    let token = [epoch.into(), issuer.node.0.into(), start, hop.into(), holder.0.into()];
    token.into_iter().chain((setbacks > 0).then_some(setbacks as u64)).collect()
}

fn pack(node: &Inspector, copy: &Dataset) -> model::Pack {
    let token = |&CopyToken { number, node: keeper, retracted }| model::CopyToken {
        keeper: peer(node, keeper),
        number,
        retracted,
    };
    model::Pack {
        pack: copy.extent.pack.to_string(),
        state: state(copy.firmness),
        released: copy.released,
        tokens: copy.tokens.iter().map(token).collect(),
        keepers: copy.keepers.iter().map(|&keeper| peer(node, keeper)).collect(),
    }
}

pub fn dataset(node: &Inspector, dataset: &Dataset) -> model::Dataset {
    let item = dataset.item;
    let origin = match &item.origin {
        Origin::Raw { .. } => model::Origin::Raw,
        Origin::Result(_) => model::Origin::Result,
        Origin::Log { .. } => model::Origin::Log,
    };
    let mut copies = node.copies(&item.name);
    copies.retain(|copy| copy.item.blob.hash == item.blob.hash);
    let (validity, made) = (node.validity_of(dataset), item.lineage().map(|made| made.task));
    model::Dataset {
        name: item.name.to_string(),
        hash: item.blob.hash.to_string(),
        size: item.blob.size,
        tree: item.blob.tree,
        empty: dataset.is_empty_result(),
        origin,
        made_s: item.made.map(|stamp| seconds(stamp.time())),
        plans: copies
            .iter()
            .filter_map(|copy| Some(copy.item.lineage()?.task.plan.to_string()))
            .collect(),
        state: state(dataset.firmness),
        keepers: dataset.keepers.iter().map(|&keeper| peer(node, keeper)).collect(),
        packs: copies.iter().map(|copy| pack(node, copy)).collect(),
        priority: dataset.priority,
        attributes: item.attributes().map(|(key, value)| (key.into(), value.into())).collect(),
        flagged: !node.is_sound(dataset),
        refused: dataset.refused,
        withdrawn: node.withdrawal_of(dataset).map(|found| withdrawal(node, found)),
        replaced: validity.replaced,
        outdated: made.zip(validity.outdated).map(|(task, cause)| outdated(node, task, cause)),
    }
}

pub fn task_name(node: &Inspector, task: TaskId) -> String {
    let plan = node.plan(task.plan).filter(|plan| task.index < plan.task_count());
    plan.map_or_else(
        || format!("task {} of plan {}", task.index, task.plan),
        |it| it.name(task.index),
    )
}

pub fn outdated(node: &Inspector, task: TaskId, cause: Outdated) -> model::Outdated {
    let (input, reader) = (task_name(node, cause.input), task_name(node, cause.reader));
    let is_edition = node.plan(task.plan).is_some_and(|it| it.def().edition().is_some());
    let (relation, advice) = match (is_edition, cause.is_named) {
        (true, _) => ("an edition that is derived from", String::new()),
        (false, true) => ("built on", "; it stays so, since a planner named a version".into()),
        (false, false) => ("built on", format!("; revise the plan of {reader} with its file")),
    };
    let fate = match node.taint().validity(cause.input).replaced {
        true => "a revision has replaced",
        false => "the corrected repeat no longer reads, because of a redo",
    };
    let text = format!("is {relation} {input}, which {fate}{advice}");
    model::Outdated { input, named: cause.is_named, text }
}

pub fn withdrawal(
    node: &Inspector,
    (task, withdrawal): (TaskId, &Withdrawal),
) -> model::Withdrawal {
    model::Withdrawal {
        result: task_name(node, task),
        reason: withdrawal.reason.clone(),
        successor: withdrawal.successor.clone(),
    }
}
