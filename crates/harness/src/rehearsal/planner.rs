//! Makes the planners' requests through the nodes' API.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use corvid_api::{
    Action, Client, Code, Order, Pin, Problem, Release, Retire, Seal, Selection, Throttle, limits,
};
use corvid_audit::evidence::{Evidence, Hold};
use corvid_core::ids::{Hash, NodeId, PlanId};
use corvid_core::io;
use corvid_daemon::clock::host_ns;
use corvid_formats::scenario::{Ask, Request};

use super::notes::Note;
use super::results::from_hex;
use super::stage::{RETRY_AFTER, Stage};
use crate::error::Result;
use crate::setup::{FORECAST, forecast_csv};

/// Few enough that the longest names fit a request.
const NAMES_A_CALL: usize = limits::ITEMS / 2;

/// The indexes of this machine's requests that must be made in order. Orders for a plan that has yet
/// to reach their node wait for it, so they queue apart from the node's other requests.
pub fn queues(stage: &Stage) -> impl Iterator<Item = Vec<usize>> + use<> {
    let mut queues: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (index, request) in stage.scenario.requests.iter().enumerate() {
        if !stage.is_here(request.node) || stage.done.requests.contains(&index) {
            continue;
        }
        let plan = match request.ask {
            Ask::Order { submission, .. } => Some(submission),
            _ => None,
        };
        queues.entry((request.node, plan)).or_default().push(index);
    }
    queues.into_values()
}

pub async fn play(stage: Arc<Stage>, requests: Vec<usize>) -> Result<()> {
    for index in requests {
        let Request { at, node, ask } = stage.scenario.requests[index].clone();
        stage.clock.reach(at).await;
        let holds = match &ask {
            Ask::Pin(names) => vec![Hold::Pins { on: node, names: names.to_vec() }],
            &Ask::Submit(first) => {
                stage.scenario.repeats(first, 0..=u32::MAX).map(Hold::Plan).collect()
            }
            _ => Vec::new(),
        };
        let verdict = match ask {
            Ask::Submit(submission) => submit(&stage, node, submission).await,
            Ask::Pin(names) => pin(&stage, node, &names).await,
            Ask::Order { submission, repeats, tasks, order } => {
                give_order(&stage, node, submission, repeats, &tasks, action(order)).await
            }
            Ask::Throttle { slots, lasting } => {
                let throttle =
                    &Throttle { slots, lasting_s: lasting as f64 / 1e3, ..Throttle::default() };
                stage
                    .ask(node, |client| async move { client.throttle(throttle).await })
                    .await
                    .map(drop)
            }
            Ask::Release { prefixes } => release(&stage, node, prefixes).await,
            Ask::Publish(forecast) => {
                let csv = &forecast_csv(&stage.scenario.fleet, &forecast);
                let publish = |client: Client| async move {
                    client
                        .publish(
                            &corvid_api::PublishQuery { file: FORECAST.into(), ids: None },
                            csv.clone(),
                        )
                        .await
                };
                stage.ask(node, publish).await.map(drop)
            }
            Ask::Seal { prefix } => seal(&stage, node, prefix).await,
            Ask::Retire(lost) => {
                // A peer may not yet have noticed that the destroyed node's link is dead.
                let retire =
                    &Retire { node: stage.name(lost).to_owned(), linked: true, destroyed: true };
                stage.ask(node, |client| async move { client.retire(retire).await }).await.map(drop)
            }
        };
        if let Err(problem) = verdict {
            stage.mishap(node, format!("refused a request: {problem}"));
        } else {
            for hold in holds {
                stage.saw(host_ns(), node, Evidence::Held { hold, asked: at, heard: None });
            }
        }
        stage.note(Note::Asked(index));
    }
    Ok(())
}

type Verdict = std::result::Result<(), Problem>;

async fn submit(stage: &Stage, node: NodeId, submission: usize) -> Verdict {
    let source = &stage.scenario.submissions[submission].source;
    let file = &source.path().file_name().unwrap_or_default().to_string_lossy();
    let (sent_ns, answer) = stage
        .ask(node, |client| async move {
            // Deadlines count from here, which is no later than the node's own reckoning.
            let sent_ns = host_ns();
            Ok((sent_ns, client.submit(file, source.text().to_owned()).await?))
        })
        .await?;
    let garbled = || Problem::new(Code::Invalid, format!("{} is not a plan's id", answer.plan));
    let plan = PlanId(from_hex(&answer.plan).ok_or_else(garbled)?);
    if stage.plan_ids[submission].set(answer.plan).is_ok() {
        stage.saw(sent_ns, node, Evidence::Submitted { submission, plan });
        let repeats = stage.scenario.repeats(submission, 0..=u32::MAX).len();
        stage.counts.lock().progress.tasks += u64::from(answer.tasks) * repeats as u64;
    }
    Ok(())
}

async fn release(stage: &Stage, node: NodeId, prefixes: Vec<String>) -> Verdict {
    let release = &Release { prefixes, names: Vec::new() };
    let call = |client: Client| async move {
        stage.saw(host_ns(), node, Evidence::ReleaseAsked(release.prefixes.clone()));
        client.release(release).await
    };
    let verdict = stage.ask(node, call).await;
    stage.saw(host_ns(), node, Evidence::ReleaseAnswered);
    verdict.map(drop)
}

async fn seal(stage: &Stage, node: NodeId, prefix: String) -> Verdict {
    let seal = &Seal { prefix, empty: true, partial: true, count: None };
    let list = stage.ask(node, |client| async move { client.seal(seal).await }).await?.list;
    let garbled = || Problem::new(Code::Invalid, format!("{} is not a hash", list.hash));
    let hash = Hash(from_hex(&list.hash).ok_or_else(garbled)?);
    stage.saw(host_ns(), node, Evidence::Produced { name: list.name, hash });
    Ok(())
}

async fn pin(stage: &Stage, node: NodeId, names: &[String]) -> Verdict {
    for names in names.chunks(NAMES_A_CALL) {
        let pin = &Pin { names: names.to_vec(), node: None, keep: true };
        stage.ask(node, |client| async move { client.pin(pin).await }).await?;
    }
    Ok(())
}

async fn give_order(
    stage: &Stage,
    node: NodeId,
    submission: usize,
    repeats: Option<RangeInclusive<u32>>,
    tasks: &[Range<u32>],
    action: Action,
) -> Verdict {
    let plan = &stage.scenario.submissions[submission].plan;
    let selections = if matches!(tasks, [all] if *all == (0..plan.task_count())) {
        vec![Selection::All]
    } else {
        let names: Vec<_> = tasks.iter().cloned().flatten().map(|task| plan.name(task)).collect();
        names.chunks(NAMES_A_CALL).map(|names| Selection::Names(names.to_vec())).collect()
    };
    let id = &match plan.def().repeat().zip(repeats) {
        Some((repeat, numbers)) => {
            format!("{}-{}..{}", repeat.name, numbers.start(), numbers.end())
        }
        None if stage.is_here(stage.scenario.submissions[submission].node) => {
            stage.plan_ids[submission].wait().await.clone()
        }
        // Only the machine that submits a plan learns its id.
        None => plan.def().name.clone(),
    };
    for tasks in selections {
        let order = &Order { tasks, action: action.clone() };
        loop {
            match stage.ask(node, |client| async move { client.order(id, order).await }).await {
                Err(Problem { code: Code::Unknown | Code::NotHere, .. }) => {
                    tokio::time::sleep(RETRY_AFTER).await
                }
                verdict => break verdict.map(drop)?,
            }
        }
    }
    Ok(())
}

fn action(order: io::Order) -> Action {
    match order {
        io::Order::Cancel => Action::Cancel,
        io::Order::Retry => Action::Retry,
        io::Order::Priority(priority) => Action::Priority(priority),
        io::Order::Deadline(deadline) => Action::DeadlineS(deadline as f64 / 1e3),
        io::Order::Withdraw { reason, successor } => Action::Withdraw { reason, successor },
    }
}
