//! What checks have shown of nodes and kinds, and an operator's word on a node.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use corvid_api::{self as model, Done, SetTrust, Trust, Varying, words};
use corvid_core::ids::NodeId;
use corvid_core::io::Command;
use corvid_core::ledger::checks::{Variation, kind_of};
use corvid_core::ledger::trust::Ruling;
use corvid_core::node::inspect::{Inspector, KindChecks, TaskReport};

use super::extract::Posted;
use super::refusal::Result;
use super::{Api, view};

/// Say whether a node computes rightly
///
/// Answers once that is fsynced on this node. It spreads from there.
#[utoipa::path(post, path = "/v1/trust", request_body = SetTrust, responses((status = 200, body = Done)))]
pub async fn set_trust(
    State(api): State<Api>,
    Posted(SetTrust { node, trust }): Posted<SetTrust>,
) -> Result<Json<Done>> {
    let node = api.node_named(&node)?;
    let rulings: &[_] = match trust {
        // The first is the pardon.
        model::Ruling::ByChecks => &[Ruling::Trusted, Ruling::Judged],
        model::Ruling::Always => &[Ruling::Trusted],
        model::Ruling::Never => &[Ruling::Distrusted],
    };
    let commands = rulings.iter().map(|&ruling| Command::Rule { node, ruling });
    api.all_on_record(commands.collect(), Vec::new()).await?;
    Ok(Json(Done {}))
}

/// The nodes that are faulty, or on which an operator has ruled.
pub fn of_nodes(node: &Inspector) -> BTreeMap<NodeId, Trust> {
    let checks = std::cell::LazyCell::new(|| node.checks());
    let describe = |id| {
        let (faulty, name) = (node.is_faulty(id), view::node_name(node, id));
        let (ruling, standing) = match node.trust(id).ruling() {
            Ruling::Judged if !faulty => return None,
            Ruling::Judged => {
                let found = evidence(checks.get(&id).map_or(&[], Vec::as_slice));
                (model::Ruling::ByChecks, format!("computes wrongly{found}"))
            }
            Ruling::Trusted => (model::Ruling::Always, "is trusted whatever checks show".into()),
            Ruling::Distrusted => (model::Ruling::Never, "is distrusted by an operator".into()),
        };
        let (mut text, in_doubt) = (format!("{name} {standing}"), node.results_in_doubt(id));
        if faulty {
            text += "; it takes only work that no other node can";
        }
        if in_doubt > 0 {
            text += &format!(", and has {} in doubt", words::count(in_doubt, "result"));
        }
        Some((id, Trust { faulty, ruling, in_doubt, text }))
    };
    node.fleet().ids().filter_map(describe).collect()
}

fn evidence(kinds: &[KindChecks]) -> String {
    let Some(worst) = kinds.iter().filter(|it| it.differed > 0).max_by_key(|it| it.differed) else {
        return String::new();
    };
    let KindChecks { kind, agreed, differed, difference } = worst;
    let example = difference.as_ref().map_or(String::new(), |it| format!(", as in {it}"));
    format!(" ({differed} of {} checks of kind {kind} differed{example})", agreed + differed)
}

pub fn varying(node: &Inspector) -> Vec<Varying> {
    let describe = |corvid_core::node::inspect::Varying { kind, how, difference }| {
        let by_processor = how == Variation::Processors;
        let between = match how {
            Variation::Runs(_) | Variation::Data(_) => "runs".into(),
            Variation::Processors => "processors".into(),
            Variation::Host(id) => {
                format!("{}, which may be faulty, and other nodes", view::node_name(node, id))
            }
        };
        let example = difference.as_ref().map_or(String::new(), |it| format!(", as in {it}"));
        let text = format!(
            "the bytes of kind {kind} differ between {between}{example}; so checks may miss its \
             wrong results, and a task that runs twice may be flagged"
        );
        Varying { kind, by_processor, difference, text }
    };
    node.varying_kinds().into_iter().map(describe).collect()
}

/// Sentences for `why`, each after a space.
pub fn remark(node: &Inspector, task: &TaskReport) -> String {
    let mut text = String::new();
    if let Some(maker) = task.maker.filter(|&it| node.is_faulty(it)) {
        let maker = view::node_name(node, maker);
        if node.is_in_doubt(task.id) {
            text += &format!(
                " It is in doubt, because only {maker} made it, which is faulty; a check will bear \
                 it out, or else it will be flagged."
            );
        } else if task.flagged {
            text += &format!(" It was made by {maker}, which is faulty; redo it.");
        }
    }
    if let Some(input) = node.input_in_doubt(task.id).and_then(|it| node.task(it)) {
        text += &format!(
            " It is in doubt, because it was built on {}, which only a faulty node made.",
            input.name
        );
    }
    let kind = node.plan(task.id.plan).map(|plan| kind_of(plan.block(task.id.index)));
    for it in varying(node).iter().filter(|it| Some(&it.kind) == kind.as_ref()) {
        text += &format!(" Note that {}.", it.text);
    }
    text
}
