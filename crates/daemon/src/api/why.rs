//! A task's or a dataset's situation, in one sentence.

use std::collections::BTreeMap;

use axum::extract::State;
use corvid_api::words::{count, list, some_of, span};
use corvid_api::{Code, NameQuery, View, Why};
use corvid_core::ids::{NodeId, TaskId};
use corvid_core::ledger::task::Cause;
use corvid_core::node::inspect::{
    Bar, Dataset, DeadEnd, Hold, Inspector, Lack, Obstacle, Stage, TaskReport, Trail, Unreadable,
    Wait,
};
use corvid_formats::values::show_size;

use super::Api;
use super::extract::{Dialect, Query};
use super::refusal::{Result, refuse};
use super::view::{self, Answer};

const NAMED_NODES: usize = 8;
const NAMED_LACKS: usize = 12;
const SEARCHED_INPUTS: usize = 100;
const LOST: &str = "seems to be lost: this node had it, and knows of no copy now; put it again";
const MATCHED: &str = "a release matches that name, and covers it only if it was stored before";

/// Say what a task waits for, or why a dataset is kept
#[utoipa::path(get, path = "/v1/why", params(NameQuery), responses((status = 200, body = View<Why>)))]
pub async fn why(
    State(api): State<Api>,
    dialect: Dialect,
    Query(query): Query<NameQuery>,
) -> Answer<Why> {
    let programs = api.handle.kinds().programs;
    let _turn = api.turns.whys.turn().await;
    let obstacles = obstacles(&api, &query).await?;
    api.view(query.stale, move |node| {
        let explain = |name: String| {
            let task = node.producer(&name).and_then(|task| node.task(task));
            let datasets = node.datasets(&name);
            let waiting =
                task.as_ref().filter(|task| task.stage == Stage::Waiting).map(|task| task.id);
            let (lacking, lacks) =
                waiting.map(|id| node.lacks(id, NAMED_LACKS)).unwrap_or_default();
            let unfinished = task.as_ref().filter(|task| task.stage.is_on_its_way());
            let obstacle = unfinished.and_then(|task| obstacles.get(&task.id));
            // What a saved task waits for tells of its own lost witnesses.
            let obstacle = obstacle.filter(|it| it.bar != Bar::Unwitnessed || it.name != name);
            let pinned_on = node.pinned_on(&name);
            let only_pinned = || (!pinned_on.is_empty()).then(|| "is not on this node".to_owned());
            let lost_with = node.lost_with(&name);
            let outputs = node.outputs(&name);
            let latest = node.latest(&name);
            let is_dropped = latest.as_ref().is_err_and(|fork| fork.names.is_empty());
            let successors = match latest {
                Ok(latest) => Vec::from_iter(Some(latest).filter(|latest| *latest != name)),
                Err(fork) => fork.names,
            };
            let is_replaced = is_dropped || !successors.is_empty() && !successors.contains(&name);
            let predicate = match (&task, &datasets[..]) {
                _ if is_dropped => "was dropped by a revision of its plan".into(),
                _ if let [latest] = &successors[..] => {
                    format!("has been revised as {latest}, which `get --latest` reads")
                }
                _ if is_replaced => format!(
                    "was revised on nodes that could not talk, as {}; revise its plan once more",
                    list(&successors)
                ),
                _ if let Some(it) = obstacle.filter(|it| !matches!(it.bar, Bar::Stopped(_))) => {
                    format!("is {}", stuck(it))
                }
                (Some(task), _) => about_task(node, task, lacks.first(), obstacle),
                (None, [dataset]) if dataset.flagged => {
                    format!("is flagged, because {}", view::cause_of_flag(&name))
                }
                (None, [dataset]) => {
                    let state = view::state(dataset.firmness).as_str();
                    let released = if node.is_released(&name) { " and released" } else { "" };
                    format!("is {state}{released}, and {}", about_copy(node, dataset))
                }
                (None, []) if !outputs.is_empty() => about_outputs(node, &outputs),
                (None, []) => about_absent(node, &name).or_else(only_pinned).ok_or_else(|| {
                    let message = format!(
                        "this node has no dataset {name:?}, and none of its plans mentions it"
                    );
                    refuse(Code::Unknown, message)
                })?,
                (None, several) => {
                    format!("is flagged, because it is bound to {} different hashes", several.len())
                }
            };
            let pinned = pinned_on.iter().map(|&id| {
                view::node_name(node, id) + if node.is_retired(id) { " (retired)" } else { "" }
            });
            let pins = match pinned.len() {
                0 => String::new(),
                1..=NAMED_NODES => format!("; it is pinned on {}", list(pinned)),
                many => format!("; it is pinned on {many} nodes"),
            };
            let absence = unfinished
                .and_then(|task| match (node.wait(task.id), programs.explain_absence(&task.kind)) {
                    (Wait::Program(_), None) => programs.cure_elsewhere(&task.kind),
                    (Wait::OtherNode | Wait::Holder | Wait::Program(_), cause) => cause,
                    _ => None,
                })
                .map_or(String::new(), |cause| format!("; {cause}"));
            let author = task.as_ref().filter(|_| successors.is_empty());
            let author =
                author.and_then(|task| super::authors::remark(node, task)).unwrap_or_default();
            let editions = waiting.map_or(String::new(), |_| super::editions::remark(node, &name));
            let gate =
                task.as_ref().filter(|_| waiting.is_some()).and_then(|task| gate(node, task));
            let gate = gate.map_or(String::new(), |(input, condition)| {
                format!("; its program starts only if {input} finds that {condition}")
            });
            let trust = task.as_ref().map_or(String::new(), |it| super::trust::remark(node, it));
            let edition_of = task.as_ref().and_then(|it| super::editions::full_name(node, it));
            let partial = task.as_ref().filter(|_| edition_of.is_none());
            let partial = partial.and_then(|it| super::editions::partial_input(node, it));
            let partial = partial.unwrap_or_default();
            let task = task.map(|task| dialect.task(view::task(node, task, is_replaced)));
            let outdated = task.as_ref().and_then(|task| task.outdated.as_ref());
            let outdated = outdated.map_or(String::new(), |it| format!(" It {}.", it.text));
            Result::Ok(Why {
                sentence: format!(
                    "{name} {predicate}{author}{absence}{gate}{editions}{pins}.{partial}{outdated}{trust}"
                ),
                edition_of,
                task,
                released: node.is_released(&name),
                datasets: datasets.iter().map(|dataset| view::dataset(node, dataset)).collect(),
                outputs,
                successors,
                lacking: lacking as u32,
                lacks: lacks.into_iter().map(|it| lack(node, it)).collect(),
                stuck_behind: obstacle.map(|it| it.name.clone()),
                lost_with: lost_with.map(|id| view::node_name(node, id)),
                name,
            })
        };
        let mut why = explain(query.name)?;
        if let [latest] = &why.successors[..] {
            why.sentence += &format!(" {}", explain(latest.clone())?.sentence);
        }
        Ok(why)
    })
    .await
}

/// Those of the task with that name, and of the one that has replaced it.
async fn obstacles(api: &Api, query: &NameQuery) -> Result<BTreeMap<TaskId, Obstacle>> {
    let name = query.name.clone();
    let take = move |node: &Inspector| {
        let names = node.latest(&name).ok().filter(|it| *it != name).into_iter().chain([name]);
        let open =
            names.filter_map(|it| node.producer(&it)).filter(|&it| node.stage(it).is_on_its_way());
        let supplied =
            |task: TaskId| Some((task, node.with_suppliers(node.plan_state(task.plan)?)));
        Ok(Vec::from_iter(open.filter_map(supplied)))
    };
    let found = api.study(query.stale, take, |tasks, _| {
        tasks.iter().filter_map(|(task, plan)| Some((*task, plan.obstacle(task.index)?))).collect()
    });
    Ok(found.await?.answer)
}

/// What follows "is" in a sentence about a task.
pub fn stuck(Obstacle { name, bar }: &Obstacle) -> String {
    let cause = match bar {
        Bar::Stopped(stage) => return format!("stuck behind {name}, which {}", view::fate(*stage)),
        Bar::Unwitnessed => "has too few witnesses left to be accepted; redo that",
        Bar::Lost => "is lost: no node has a copy; put it again",
        Bar::Deleted => "was released, and no node has a copy; revise its plan with the same file",
        Bar::Gone => "is gone: no node has a copy; revise its plan with the same file",
        Bar::Refused => &format!("is flagged: {}", view::cause_of_flag(name)),
        Bar::Unmade => "belongs to a repeat that was cancelled or left out before it was made",
        Bar::Skipped => {
            "was skipped before its run was confirmed; redo what was gathered from that"
        }
        Bar::Cycle => "needs its own result, through a cycle of tasks in several plans",
    };
    format!("stuck, because {name} {cause}")
}

fn about_outputs(node: &Inspector, outputs: &[String]) -> String {
    let is_withdrawn =
        |name: &&String| node.producer(name).and_then(|it| node.withdrawal(it)).is_some();
    let withdrawn = match &Vec::from_iter(outputs.iter().filter(is_withdrawn))[..] {
        [] => String::new(),
        [one] => format!(". {one} is withdrawn"),
        all if all.len() == outputs.len() => ". All of them are withdrawn".into(),
        some => format!(". {} are withdrawn", list(some)),
    };
    view::has_outputs(outputs) + &withdrawn
}

fn lack(node: &Inspector, Lack { name, stage, exists, place }: Lack) -> corvid_api::Lack {
    let (state, place) = (stage.map(view::task_state), place.map(|id| view::peer(node, id)));
    corvid_api::Lack { name, state, exists, place }
}

fn about_task(
    node: &Inspector,
    task: &TaskReport,
    lack: Option<&Lack>,
    behind: Option<&Obstacle>,
) -> String {
    if let Some(found) = node.withdrawal(task.id) {
        let withdrawal = view::withdrawal(node, found);
        return match task.stage {
            Stage::Local | Stage::Saved | Stage::Accepted => withdrawal.phrase(&task.name),
            _ => withdrawal.phrase_of_unmade(&task.name),
        };
    }
    if let Some(input) = node.flagged_input(task.id).filter(|_| task.stage == Stage::Accepted) {
        return format!("is flagged, because {}", view::built_on(input));
    }
    let wait = node.wait(task.id);
    let awaits_absentee = wait == Wait::Holder
        && lack.is_none_or(|lack| lack.exists)
        && task.holder.is_some_and(|holder| node.is_away(holder));
    let held = about_token(node, task, awaits_absentee);
    let failed = match task.stage {
        Stage::Failing => "is failing",
        Stage::Disputed => "is disputed",
        _ => "failed",
    };
    let has_lost_witnesses = node.has_lost_witnesses(task.id.plan);
    let unless = match task.stage {
        Stage::Disputed if has_lost_witnesses => {
            "; too many of its witnesses are retired for any vote, so only a redo can finish it"
        }
        Stage::Failing => "; that is final once its witnesses have voted",
        Stage::Disputed => "; a result has votes, so it may yet be settled",
        _ => "",
    };
    match wait {
        Wait::Nothing => match (task.stage, node.choose(&task.name, None)) {
            (Stage::Accepted, Ok(_)) if task.empty && !task.flagged => {
                format!("is accepted, and empty because {}", cause_of_empty(node, task))
            }
            (Stage::Accepted, Ok(dataset)) => {
                let flag = if task.flagged { " but flagged" } else { "" };
                format!("is accepted{flag}, and {}", about_copy(node, &dataset))
            }
            (Stage::Accepted, Err(Unreadable::Ambiguous)) => {
                "is flagged, because another plan's result, or raw data, has other bytes under its name"
                    .to_owned()
            }
            (Stage::Accepted, Err(Unreadable::Short)) => {
                format!("is flagged, because {}", view::GATHERED_SHORT)
            }
            (Stage::Accepted, Err(_)) => {
                let it = if node.lost_with(&task.name).is_some() { "it " } else { "" };
                format!("is accepted, but {it}{}", about_absent(node, &task.name).unwrap_or_default())
            }
            (Stage::Cancelled, _) => "is cancelled, and runs only if it is retried".to_owned(),
            _ => "belongs to a part of its plan that this node does not follow".to_owned(),
        },
        Wait::Retry(nodes) => {
            let nodes = list(nodes.into_iter().map(|id| view::node_name(node, id)));
            let last = node.failures(task.id, &task.name).pop();
            let cause = last.and_then(|(run, _)| {
                let is_hopeless = run.cause()? == Cause::TooLarge;
                let never = if is_hopeless { ", which can never fit there beside its inputs" } else { "" };
                Some(format!(" ({}{never})", view::cause_of_failure(run.cause()?)?))
            });
            let cause = cause.unwrap_or_default();
            format!("failed on {nodes}{cause}, and runs again only if it is retried{unless}")
        }
        Wait::AbsentResult(maker, nodes) => format!(
            "has a local result on {}, which waits for a second copy to be saved; its other runs \
             failed on {}, so it runs again only if it is retried",
            who(node, maker),
            list(nodes.into_iter().map(|id| view::node_name(node, id)))
        ),
        Wait::Reprieve => format!(
            "{failed}, because witnesses voted to give up on it for a cause that has since gone; retry it"
        ),
        Wait::OutputRoom => "waits for room on a node where its output did not fit".to_owned(),
        Wait::Retrial => {
            "is tried again some hours after nodes went down while it ran, or could not carry it out"
.to_owned()
        }
        Wait::Replacement(DeadEnd::Version) => {
            let version = node.plan(task.id.plan).map(|it| &it.block(task.id.index).kind_version);
            format!(
                "{failed}, because the fleet no longer has version {:?} of the kind {}; redo it{unless}",
                version.map_or("", String::as_str),
                task.kind
            )
        }
        Wait::Replacement(DeadEnd::Hosts) => {
            format!("{failed}, because no node is left that may give it the run that it needs{unless}")
        }
        Wait::Replacement(DeadEnd::SplitVotes) => {
            format!("{failed}, because its votes are split between runs that differ; redo it, once the program or the node that made them differ is mended")
        }
        Wait::Replacement(_) => {
            format!("{failed}, because no two of its runs gave the same bytes; fix the program and redo it{unless}")
        }
        Wait::Never(input) => {
            let input = input.map_or("an input".to_owned(), |name| format!("its input {name}"));
            format!("is skipped, because {input} will never exist")
        }
        Wait::Input(input) if let Some(id) = node.lost_with(&input) => {
            format!("waits for its input {input}, which {}{held}", lost(node, id))
        }
        Wait::SecondCopy(_) if let Some(id) = node.lost_result(task.id) => {
            let next = match (task.cancelled, behind) {
                (true, _) => "it is cancelled, and runs again only if it is retried".to_owned(),
                (_, Some(obstacle)) => format!("it is {}", stuck(obstacle)),
                _ => format!("it runs again if its inputs can still be had{held}"),
            };
            format!("had a result, which {}; {next}", lost(node, id))
        }
        Wait::Input(input) if node.seems_lost(&input) => {
            format!("waits for its input {input}, which {LOST}{held}")
        }
        Wait::Input(input) if node.is_released(&input) => {
            format!("waits for its input {input}, which was released and may be gone{held}")
        }
        Wait::Input(input) if node.may_be_released(&input) => {
            format!("waits for its input {input} to reach this node{held}; {MATCHED}")
        }
        Wait::Producer(input, stage) if stage.is_stopped() => {
            format!("is stuck, because its input {input} {}", view::fate(stage))
        }
        Wait::Producer(..) | Wait::Verdict(_) | Wait::FinalInputs | Wait::SecondRun | Wait::Confirmation(_) | Wait::SecondCopy(_)
            if let Some(obstacle) = behind => format!("is {}", stuck(obstacle)),
        Wait::Verdict(input) => format!(
            "went wrong on a provisional result of {input}, and waits for the verdict on that"
        ),
        Wait::Producer(input, _) => format!("waits for its input {input} to be made{held}"),
        Wait::Input(input) => format!("waits for its input {input} to reach this node{held}"),
        Wait::Flagged(input) => {
            format!(
                "is stuck, because its input {input} is flagged: {}",
                view::cause_of_flag(&input)
            )
        }
        Wait::Holder => {
            let unheard = lack.filter(|lack| !lack.exists).map_or(String::new(), |lack| {
                let place = lack.place.map(|id| format!(", which is expected on {}", who(node, id)));
                format!(", nor has it heard of the input {}{}", lack.name, place.unwrap_or_default())
            });
            let busy = task.holder.and_then(|id| node.busy_slots(id)).filter(|_| unheard.is_empty());
            let busy = match busy {
                Some(0) => "; its holder has no slots just now".to_owned(),
                Some(slots) => format!(
                    "; its holder is busy in its {}, so it runs there or waits for a free slot",
                    count(slots, "slot")
                ),
                // A node's load is told only every two minutes.
                None if unheard.is_empty()
                    && task.holder.is_some_and(|id| id != node.knowledge().me && !node.is_away(id)) =>
                {
                    "; ask its holder, which is in contact, whether it runs or waits".to_owned()
                }
                None => String::new(),
            };
            format!("has no result that this node has heard of{unheard}{busy}{held}")
        }
        Wait::Start(wait) => format!("waits for its plan to begin in {}{held}", span(view::seconds(wait))),
        Wait::Slot if let Some(device) = node.fleet().kinds.get(&task.kind).and_then(|it| it.device.as_ref()) => {
            format!("has its inputs and waits for a free slot and its turn on the device {device}{held}")
        }
        Wait::Slot => format!("has its inputs and waits for a free slot{held}"),
        Wait::Throttle => format!("has its inputs and waits for a free slot, of which a throttle leaves too few{held}"),
        Wait::Wake => format!(
            "would not end before this node sleeps, so it waits for a later wake or another node{held}"
        ),
        Wait::Budget => format!(
            "takes more than is left of this node's slot-hours, so it waits for the next sol or another node{held}"
        ),
        Wait::Resumption => format!(
            "is suspended, for a throttle, for more urgent work or until the next sol's slot-hours{held}"
        ),
        Wait::Room => {
            format!("waits for room on this node's disk, or for a node that has some{held}")
        }
        Wait::Runway(rover) => format!(
            "is left to other nodes while {} is short of links, since its priority is below 9{held}",
            who(node, rover)
        ),
        Wait::EndOfCut => format!(
            "waits for the cut to end, since this rover keeps its room for raw data and its priority is below 9{held}"
        ),
        Wait::LargerNode { needed_bytes, most_bytes } => format!(
            "cannot fit on any node that may run it: its inputs take {}, and \
             the largest holds {}{held}",
            show_size(needed_bytes),
            show_size(most_bytes)
        ),
        Wait::Program(hosts) => format!(
            "cannot run until the program of kind {} is installed on one of the nodes that lack it: {}{held}",
            task.kind,
            some_of(hosts.iter().map(|&id| view::node_name(node, id)), NAMED_NODES)
        ),
        Wait::Run => format!("is running{held}"),
        Wait::OtherNode => {
            let mut causes = node.failures(task.id, &task.name).into_iter().rev();
            let cause = causes.find_map(|(run, _)| view::cause_of_failure(run.cause()?));
            let cause = cause.map_or(String::new(), |cause| format!(", since in one run {cause}"));
            format!("waits for another node that can run it{cause}{held}")
        }
        Wait::SecondCopy(maker) if maker == node.knowledge().me && node.datasets(&task.name).is_empty() => {
            format!("had an unsaved result on this node, which was lost or made way for raw data{held}")
        }
        Wait::SecondCopy(maker) => {
            format!(
                "has a local result on {}, which waits for a second copy to be saved",
                who(node, maker)
            )
        }
        Wait::SecondRun if task.flagged => {
            format!("is flagged, because its runs differ, and waits for two nodes to agree{held}")
        }
        Wait::SecondRun => format!("is saved, and waits for another node to verify it{held}"),
        Wait::Confirmation(maker) => format!(
            "is saved, and waits for an equal second run, since {} cannot rule out that its run was disturbed unseen{held}",
            who(node, maker)
        ),
        Wait::FinalInputs => {
            "is saved, and waits for the results it was built on to be accepted".to_owned()
        }
        Wait::Comparison => {
            "is saved, but its votes are split between runs that are not known to be the same".into()
        }
        Wait::Rival(nodes) => about_rival(node, nodes),
        Wait::UnreadRival(plan) => format!(
            "is saved, but plan {plan} has votes too, may be of the same file, and has not all \
             reached this node; if it never will, redo this plan"
        ),
        Wait::Term(nodes) => {
            let way_out = way_past_retired(node, &nodes, has_lost_witnesses);
            let nodes = list(nodes.into_iter().map(|id| who(node, id)));
            format!("is saved, and voting resumes once most of these are in touch: {nodes}{way_out}")
        }
        Wait::Decided(witnesses) => {
            let way_out = way_past_retired(node, &witnesses, has_lost_witnesses);
            let witnesses = list(witnesses.into_iter().map(|id| who(node, id)));
            format!("is decided, and is accepted once another node has heard so, such as {witnesses}{way_out}")
        }
        Wait::Votes(needed, witnesses) => {
            let way_out = way_past_retired(node, &witnesses, has_lost_witnesses);
            let witnesses = list(witnesses.into_iter().map(|id| who(node, id)));
            format!("is saved, and needs {} from among {witnesses}{way_out}", count(needed, "more vote"))
        }
    }
}

fn about_rival(node: &Inspector, awaited: Vec<NodeId>) -> String {
    let mut text = "is saved, but another plan of its file has votes too, and an absent node may \
                    have accepted either"
        .to_owned();
    let (retired, absent): (Vec<_>, Vec<_>) =
        awaited.into_iter().partition(|&id| node.is_retired(id));
    if !absent.is_empty() {
        text += &format!("; it waits for {}", list(absent.into_iter().map(|id| who(node, id))));
    }
    if let Some(&first) = retired.first() {
        let name = |id| node.fleet().node(id).name.clone();
        text += &format!(
            "; no word can come from the retired {}, so give `corvid retire {} --destroyed` if \
             its disk is gone, or else redo the plan",
            list(retired.into_iter().map(name)),
            name(first)
        );
    }
    text
}

/// The input that a task's gate reads, and the condition.
fn gate(node: &Inspector, task: &TaskReport) -> Option<(String, String)> {
    let plan = node.plan(task.id.plan)?;
    let block = plan.block(task.id.index);
    let condition = block.gate()?.to_string();
    Some((plan.input(task.id.index, block.shown_inputs()), condition))
}

/// A result does not record why it is empty, so this names what the plan and the inputs here allow.
fn cause_of_empty(node: &Inspector, task: &TaskReport) -> String {
    let mut causes = Vec::new();
    if let Some((input, condition)) = gate(node, task) {
        causes.push(format!("{input} did not find that {condition}"));
    }
    if let Some(plan) = node.plan(task.id.plan) {
        let block = plan.block(task.id.index);
        let may_be_empty = |name: &String| match node.choose(name, None) {
            Ok(dataset) => dataset.is_empty_result(),
            Err(_) => node.producer(name).is_some(),
        };
        let deciding = block.input_count - u32::from(block.rating().is_some());
        let inputs = (0..deciding).map(|position| plan.input(task.id.index, position));
        match inputs.take(SEARCHED_INPUTS).find(may_be_empty) {
            Some(_) if block.gather => causes.push("all that it gathers is empty".into()),
            Some(input) => causes.push(format!("its input {input} is empty")),
            None => {}
        }
        if block.is_optional() {
            causes.push("a file that it reads is missing".into());
        }
    }
    if causes.is_empty() { "it had nothing to do".into() } else { causes.join(", or ") }
}

/// A retired witness keeps its seat only if too few are left to replace it.
fn way_past_retired(node: &Inspector, awaited: &[NodeId], are_lost: bool) -> String {
    let mut text = String::new();
    if are_lost {
        text += "; too many of its witnesses are retired for that, so redo it";
    }
    if let Some(&id) = awaited.iter().find(|&&id| node.is_retired(id)) {
        let name = &node.fleet().node(id).name;
        text += &format!(
            "; if {name} is one of only three witnesses and its disk is gone, give \
             `corvid retire {name} --destroyed`"
        );
    }
    text
}

/// What there is to say of a dataset that this node has no bytes for.
fn about_absent(node: &Inspector, name: &str) -> Option<String> {
    if let Some(id) = node.lost_with(name) {
        return Some(lost(node, id));
    } else if node.seems_lost(name) {
        return Some(LOST.to_owned());
    } else if node.is_released(name) {
        return Some("was released, and may be gone from all nodes".to_owned());
    }
    let trail = node.trail(name).map(|trail| about_trail(node, name, trail));
    match node.may_be_released(name) {
        true => Some(format!("{}; {MATCHED}", trail.as_deref().unwrap_or("is not on this node"))),
        false => trail,
    }
}

fn about_trail(node: &Inspector, name: &str, trail: Trail) -> String {
    match trail {
        Trail::Result { .. } if node.may_be_released(name) => {
            "its bytes are not on this node".into()
        }
        Trail::Result { destinations, .. } if destinations.is_empty() => {
            "its bytes are on other nodes, and are sent only on request, as by `corvid get`".into()
        }
        Trail::Result { destinations, .. } => {
            let destinations = list(destinations.into_iter().map(|id| who(node, id)));
            format!("its bytes are on other nodes; results are sent to {destinations}")
        }
        Trail::Raw { .. } if node.is_void(name) => {
            "will never exist, because its prefix is sealed without it".to_owned()
        }
        Trail::Raw { expected_on: Some(id) } if node.is_retired(id) => format!(
            "is an input that is not on this node; it was to be on {}, so it is lost unless another node has a copy",
            who(node, id)
        ),
        Trail::Raw { expected_on } => {
            let hint = expected_on.map_or(String::new(), |id| {
                format!("; it is expected to appear on {}", who(node, id))
            });
            format!("is an input that is not on this node{hint}")
        }
    }
}

fn lost(node: &Inspector, keeper: NodeId) -> String {
    format!("was lost with {}: no other copy is known", who(node, keeper))
}

/// A claim is mentioned only where one would get the task going.
fn about_token(node: &Inspector, task: &TaskReport, awaits_absentee: bool) -> String {
    let lease = match task.lease_left {
        Some(left @ 1..) => format!(", and its lease ends within {}", span(view::seconds(left))),
        _ if awaits_absentee => {
            ", and its lease has ended, so another node may claim it".to_owned()
        }
        _ => String::new(),
    };
    let Some(holder) = task.holder else { return String::new() };
    let sleep = super::fleet::wakes_in(node, holder);
    let sleep = sleep.map(|left| format!(" and sleeps for another {}", span(left)));
    format!("; {} holds it{}{lease}", who(node, holder), sleep.unwrap_or_default())
}

fn about_copy(node: &Inspector, dataset: &Dataset) -> String {
    let me = node.knowledge().me;
    let others = list(dataset.keepers.iter().filter(|&&id| id != me).map(|&id| who(node, id)));
    match node.hold(dataset) {
        _ if node.is_reclaimable(dataset.extent.pack) => {
            "this copy goes once its room is needed, or every node has been heard from twice"
                .to_owned()
        }
        Hold::Unsaved => {
            "this copy cannot be deleted, because no two nodes are known to have one".to_owned()
        }
        Hold::Keeper => {
            format!("this copy cannot be deleted until a node besides {others} takes it over")
        }
        Hold::Silent(keeper) => {
            format!(
                "this copy cannot be deleted, because its keeper {} is silent",
                who(node, keeper)
            )
        }
        Hold::Pinned => format!("{others} keep it, but this copy is pinned"),
        Hold::Input => format!("{others} keep it, but a task on this node needs this copy"),
        Hold::None if dataset.released => "it is released, so this copy goes soon".to_owned(),
        Hold::None => format!("{others} keep it, so this copy may be deleted to make room"),
    }
}

fn who(node: &Inspector, id: NodeId) -> String {
    if id == node.knowledge().me {
        "this node".to_owned()
    } else {
        view::peer(node, id).to_string()
    }
}
