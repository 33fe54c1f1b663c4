//! Who a call says that it comes from. It is taken at its word: the credential decides what it may do.

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use corvid_api::{headers, words};
use corvid_core::ids::PlanId;
use corvid_core::io::{Command, Order, Refusal, Reply};
use corvid_core::ledger::deeds::{Act, Deed, MAX_AUTHOR_BYTES};
use corvid_core::node::inspect::{Inspector, PlanState, TaskReport};
use percent_encoding::percent_decode;

use super::parts::Part;
use super::refusal::{Refused, Result, invalid};
use super::view::Peers;
use super::{Api, view};

/// Empty if the call names nobody.
pub struct Author(String);

impl<S: Sync> FromRequestParts<S> for Author {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        let given = parts.headers.get(headers::AUTHOR).map_or(&[][..], |value| value.as_bytes());
        match percent_decode(given).decode_utf8() {
            Ok(name) if name.len() <= MAX_AUTHOR_BYTES && !name.contains(char::is_control) => {
                Ok(Self(name.trim().into()))
            }
            _ => {
                Err(invalid(format!("an author is at most {MAX_AUTHOR_BYTES} bytes of plain text")))
            }
        }
    }
}

impl Author {
    pub fn of_plan(&self, act: Act) -> Deed {
        Deed::new(&self.0, act, &[])
    }

    pub fn sign_new_plan(&self, node: &mut corvid_core::Node, reply: &Reply) {
        if let Reply::Submitted { plan, known_before: false, .. } = *reply {
            node.note_deed(plan, self.of_plan(Act::Submit));
        }
    }

    pub fn of_orders(&self, orders: &[Order], tasks: &[std::ops::Range<u32>]) -> Vec<Deed> {
        orders.iter().map(|order| Deed::new(&self.0, Act::of(order), tasks)).collect()
    }
}

impl Api {
    /// Gives the commands and records the deeds in one commit.
    pub async fn on_record(
        &self,
        plan: PlanId,
        commands: Vec<Command>,
        deeds: Vec<Deed>,
    ) -> Result<Reply> {
        self.all_on_record(commands, deeds.into_iter().map(|deed| (plan, deed)).collect()).await
    }

    /// The same for several plans. The reply is the first command's.
    pub async fn all_on_record(
        &self,
        commands: Vec<Command>,
        deeds: Vec<(PlanId, Deed)>,
    ) -> Result<Reply> {
        let given = self.handle.change(move |node, now| {
            let reply = node.command_all(now, commands)?;
            for (plan, deed) in deeds {
                node.note_deed(plan, deed);
            }
            Ok::<_, Refusal>(reply)
        });
        Ok(given.await??)
    }
}

fn by_whom(deed: &Deed, node: &str, now_s: f64) -> String {
    let author =
        if deed.author.is_empty() { String::new() } else { format!("by {} ", deed.author) };
    format!("{author}on {node}, {} ago", words::span((now_s - view::seconds(deed.at)).max(0.0)))
}

/// What was done to a plan and to its revisions, oldest first. Of another plan's revision, it has only
/// what concerns the tasks that now stand for this plan's.
pub fn record(
    parts: &[Part],
    history: &[PlanState],
    peers: &Peers,
    now_s: f64,
) -> Vec<corvid_api::Deed> {
    let mut deeds = Vec::from_iter(parts[0].plan.deeds.iter().map(|deed| (deed, None)));
    for revision in history {
        deeds.extend(revision.deeds.iter().map(|deed| (deed, Some(&*revision.header.name))));
    }
    for Part { plan, tasks } in
        parts[1..].iter().filter(|it| history.iter().all(|own| own.id != it.plan.id))
    {
        let is_about_it = |deed: &&Deed| {
            let meets = |&[start, end]: &[u32; 2]| {
                tasks
                    .get(tasks.partition_point(|it| it.end <= start))
                    .is_some_and(|it| it.start < end)
            };
            deed.runs.is_empty() || deed.runs.iter().any(meets)
        };
        deeds.extend(
            plan.deeds.iter().filter(is_about_it).map(|deed| (deed, Some(&*plan.header.name))),
        );
    }
    // The first is the plan's submission, whatever the clocks say.
    deeds.sort_by_key(|&(deed, revision)| (revision.is_some() || deed.act != Act::Submit, deed.at));
    deeds
        .into_iter()
        .map(|(deed, of)| describe(deed, of, peers.peer(deed.node).node, now_s))
        .collect()
}

/// `revision` has the name of the one that it was done to.
fn describe(deed: &Deed, revision: Option<&str>, node: String, now_s: f64) -> corvid_api::Deed {
    let (changed, mut tasks) =
        (deed.count.saturating_sub(deed.unchanged), words::count(deed.count, "task"));
    if changed < deed.count {
        tasks = format!("{changed} of {tasks}");
    }
    if let Some(name) = revision {
        tasks = format!("{tasks} of {name}");
    }
    let (act, what) = match deed.act {
        Act::Submit if let Some(name) = revision => ("revise", format!("revised as {name}")),
        Act::TakeOver if let Some(name) = revision => ("takeover", format!("{name} taken over")),
        Act::Submit => ("submit", "submitted".into()),
        Act::TakeOver => ("takeover", "taken over".into()),
        Act::Ran => ("run", "first ran".into()),
        Act::Cancel => ("cancel", format!("{tasks} cancelled")),
        Act::Retry => ("retry", format!("{tasks} retried")),
        Act::Withdraw => ("withdraw", format!("{tasks} withdrawn")),
        Act::Priority(priority) => ("priority", format!("{tasks} given priority {priority}")),
        Act::Deadline(span) => {
            ("deadline", format!("{tasks} given the deadline {}", words::span(view::seconds(span))))
        }
    };
    corvid_api::Deed {
        text: format!("{what} {}", by_whom(deed, &node, now_s)),
        act: act.into(),
        author: Some(deed.author.clone()).filter(|author| !author.is_empty()),
        node,
        at_s: view::seconds(deed.at),
        tasks: changed,
    }
}

/// What `why` adds for a task that somebody has stopped or withdrawn. In doubt it names nobody.
pub fn remark(node: &Inspector, task: &TaskReport) -> Option<String> {
    let (act, what) = match node.withdrawal(task.id) {
        Some((origin, _)) if origin == task.id => (Act::Withdraw, "withdrawn"),
        _ if task.cancelled => (Act::Cancel, "cancelled"),
        _ => return None,
    };
    let deeds = node.plan_state(task.id.plan)?.deeds;
    let mut cause = None;
    // An order that left some tasks as they were may have found this one stopped already.
    for deed in deeds.iter().rev().filter(|deed| deed.may_be_about(task.id.index)) {
        let undoes = act == Act::Cancel && deed.act == Act::Retry && cause.is_some();
        if deed.act != act && !undoes {
            continue;
        } else if !deed.is_exact() {
            return None;
        } else if undoes {
            break;
        }
        cause = Some(deed);
        if deed.unchanged == 0 {
            break;
        }
    }
    let cause = cause?;
    let whom =
        by_whom(cause, &view::node_name(node, cause.node), view::seconds(node.mission_time()));
    Some(format!("; it was {what} {whom}"))
}
