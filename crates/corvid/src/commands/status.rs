use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use corvid_api::{
    Client, Code, Error, Figures, Holding, LatestQuery, Measured, Outlook, PlanQuery, PlanStatus,
    Repeat, Revisions, ThirdCopies, Unread, Unsaved, View, ViewQuery, words,
};
use corvid_core::time::Millis;
use corvid_formats::values::{show_duration, show_size};
use serde::Serialize;
use tokio::time::{Instant, timeout_at};

use crate::exit::Outcome;
use crate::planner::output::{self, Table};
use crate::planner::{Connection, Freshness, outlook};

const HOLDERS_SHOWN: usize = 5;
/// The latest, besides the first.
const DEEDS_SHOWN: usize = 5;
/// The latest plans of a listing, for which it looks for unread data.
const PLANS_SEARCHED: usize = 10;
/// For all of them. One that reads from millions of sealed names takes several seconds.
const SEARCH_TIME: Duration = Duration::from_secs(3);

/// Show how far one plan, or every plan, has come
///
/// It counts the tasks in each state, and those accepted late. It shows a plan's homes, witnesses,
/// holders and outlook, and the runtimes and output sizes of up to 256 accepted results on this node.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid status
  corvid status sol-3 --json | jq .answer.counts")]
pub struct Args {
    /// The plan's name or id
    plan: Option<String>,
    #[command(flatten)]
    freshness: Freshness,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    status: PlanStatus,
    outlook: Option<Outlook>,
    measured: Vec<Measured>,
    unread: Option<Unread>,
    #[serde(skip_serializing_if = "Option::is_none")]
    revisions: Option<Revisions>,
}

pub fn run(args: Args) -> Outcome {
    let (stale, json) = (args.freshness.stale, args.connection.json);
    args.connection.run(async |client, output| match args.plan {
        Some(plan) => {
            let View { as_of, answer: status } = client.status(&PlanQuery { plan, stale }).await?;
            let query = PlanQuery { plan: status.plan.clone(), stale };
            let outlook = if_here(client.outlook(&query).await)?;
            let measured = if_here(client.measured(&query).await)?.unwrap_or_default();
            let unread = unread(client, &status, stale).await?;
            let revisions = match client.revisions(&query).await {
                Err(fork) if fork.code() == Some(Code::Ambiguous) => {
                    output.note(format!("warning: {fork}"));
                    None
                }
                answer => {
                    if_here(answer)?.filter(|it| !it.names().is_empty() || it.tasks != status.tasks)
                }
            };
            let mut prospects = Vec::new();
            for part in revisions
                .iter()
                .flat_map(|it| &it.parts)
                .filter(|it| !it.tag.is_empty() && it.plan != status.plan)
            {
                let outlook = client.outlook(&PlanQuery { plan: part.plan.clone(), stale }).await;
                prospects.extend(if_here(outlook)?.map(|it| (part.name.clone(), it.total)));
            }
            let standing = client.latest_status(&query).await?.answer;
            let copies = client.unsaved(&ViewQuery { stale }).await?.answer.third_copies;
            let faults = faults(client).await?;
            output.view(
                &View { as_of, answer: Report { status, outlook, measured, unread, revisions } },
                |text, report| {
                    describe(text, &standing);
                    let warnings = report.unread.iter().flat_map(|it| [it.warning(), it.caveat()]);
                    let warnings = warnings.chain(copies.map(|it| it.warning)).flatten();
                    for warning in warnings.chain(faults) {
                        text.field("warning", warning);
                    }
                    if let Some(revisions) = &report.revisions {
                        let with = match &revisions.names()[..] {
                            [] => "the others dropped".into(),
                            names => words::list(names),
                        };
                        text.field(
                            "as revised",
                            format!("{}, with {with}", revisions.progress.counts),
                        );
                    }
                    let own = report.outlook.iter().filter(|it| it.total.tasks > 0);
                    let lines = own.flat_map(|it| outlook::lines(it, &[]));
                    for (label, line) in lines {
                        text.field(&label, line);
                    }
                    for (name, total) in &prospects {
                        text.field("revision", format!("{name}: {total}"));
                    }
                    for it in &report.measured {
                        describe_measured(text, it);
                    }
                },
            )
        }
        None if json => output.view(&client.plans(&ViewQuery { stale }).await?, |_, _| {}),
        None => {
            let (view, mut notes) = (client.latest_plans(stale).await?, HashMap::new());
            let begun = view.answer.iter().rev().filter(|it| it.begins_in_s.is_none());
            let end = Instant::now() + SEARCH_TIME;
            for plan in begun.take(PLANS_SEARCHED) {
                let Ok(found) = timeout_at(end, unread(client, plan, stale)).await else {
                    let name = &plan.name;
                    output.note(format!(
                        "Unread data is not counted for {name} and the plans above it, as that \
                         takes long; see `corvid status {name}`."
                    ));
                    break;
                };
                let count = found?.map_or(0, |it| it.count());
                notes.extend((count > 0).then(|| (&plan.plan, format!("; {count} unread"))));
            }
            let varying = view.answer.iter().flat_map(|it| &it.varying).map(|it| it.text.clone());
            let warnings = BTreeSet::from_iter(faults(client).await?.into_iter().chain(varying));
            let copies = client.unsaved(&ViewQuery { stale }).await?.answer;
            let shown = output.view(&view, |text, plans| {
                text.row(["PLAN", "ID", "TASKS", "DUE", "PROGRESS"]);
                for plan in plans {
                    let due = plan.due_in_s.map_or("-".to_owned(), output::due);
                    let progress =
                        progress(plan) + notes.get(&plan.plan).map_or("", String::as_str);
                    text.row([&plan.name, &plan.plan, &plan.tasks.to_string(), &due, &progress]);
                }
            });
            for line in warnings.iter().map(|it| format!("warning: {it}")).chain(exposure(copies)) {
                output.note(line);
            }
            shown
        }
    })
}

/// What two losses could destroy.
fn exposure(Unsaved { teams, third_copies, .. }: Unsaved) -> Vec<String> {
    let mut lines = Vec::new();
    if let Some(ThirdCopies { lacking_bytes, uncounted, unsettled_packs, warning }) = third_copies {
        let some = |nodes: &[String]| words::some_of(nodes.iter(), HOLDERS_SHOWN);
        lines.extend(match (lacking_bytes, &uncounted[..]) {
            (None, _) => {
                Some("No data gets a third copy, as that takes three landers or archives.".into())
            }
            (Some(0), []) => {
                (unsettled_packs == 0).then(|| "All data at rest has a third copy.".into())
            }
            (Some(bytes), []) => Some(format!("{} at rest has no third copy.", show_size(bytes))),
            (Some(bytes), nodes) => Some(format!(
                "{} at rest has no third copy, not counting that on {}.",
                show_size(bytes),
                some(nodes)
            )),
        });
        if unsettled_packs > 0 {
            let packs = words::count(unsettled_packs, "pack");
            lines.push(format!(
                "Not on two landers or archives, and so with no third copy: {packs}."
            ));
        }
        lines.extend(warning.map(|it| format!("warning: {it}")));
    }
    if !teams.is_empty() {
        let each = Vec::from_iter(
            teams.iter().map(|it| format!("{} in {}", words::count(it.packs, "pack"), it.team)),
        );
        lines.push(format!(
            "Saved within one team alone: {}.",
            words::some_of(each.iter(), HOLDERS_SHOWN)
        ));
    }
    lines
}

/// A sentence for each faulty node.
async fn faults(client: &Client) -> Result<Vec<String>, Error> {
    let nodes = client.nodes(&ViewQuery { stale: true }).await?.answer;
    let faulty = nodes.iter().filter_map(|it| it.notable_trust()).filter(|it| it.faulty);
    Ok(faulty.map(|it| it.text.clone()).collect())
}

async fn unread(client: &Client, plan: &PlanStatus, stale: bool) -> Result<Option<Unread>, Error> {
    if_here(client.unread(&LatestQuery { plan: plan.plan.clone(), latest: true, stale }).await)
}

/// That of the tasks that now stand for the plan's, with the counts that were checked to be up to date.
pub async fn as_revised(
    client: &Client,
    status: PlanStatus,
    revisions: &Revisions,
) -> Result<PlanStatus, Error> {
    let latest = client.latest_status(&PlanQuery { plan: status.plan, stale: true }).await?.answer;
    Ok(PlanStatus { tasks: revisions.tasks, counts: revisions.progress.counts, ..latest })
}

/// A node can know of a plan without having its tasks.
fn if_here<T>(answer: Result<View<T>, Error>) -> Result<Option<T>, Error> {
    match answer {
        Err(error) if error.code() == Some(Code::NotHere) => Ok(None),
        answer => Ok(Some(answer?.answer)),
    }
}

fn describe_measured(text: &mut Table, measured: &Measured) {
    let Measured { kind, example, accepted, sampled, .. } = measured;
    let beside = |Figures { estimated, mean, most }, show: fn(f64) -> String| {
        format!(
            "{} on average and {} at most; estimated {}",
            show(mean),
            show(most),
            show(estimated)
        )
    };
    let runtime = |seconds: f64| match seconds {
        ..1.0 => format!("{:.0}ms", seconds * 1e3),
        1.0..10.0 => format!("{seconds:.1}s"),
        _ => words::span(seconds),
    };
    text.field("measured", format!("{kind}, such as {example}: {sampled} of {accepted} results"));
    text.field("  runtime", beside(measured.runtime_s, runtime));
    text.field("  output", beside(measured.output_bytes, |bytes| show_size(bytes.round() as u64)));
}

/// The counts, with whatever would make "accepted" misleading by itself.
fn progress(plan: &PlanStatus) -> String {
    let caveats = [
        (plan.late, "late"),
        (plan.withdrawn, "withdrawn"),
        (plan.outdated, "outdated"),
        (plan.flagged, "flagged"),
        (plan.in_doubt, "in doubt"),
    ];
    let caveats = caveats.into_iter().filter(|&(count, _)| count > 0);
    let edition = if plan.edition_of.is_some() { "; only an edition" } else { "" };
    caveats.fold(format!("{}{edition}", plan.counts), |text, (count, word)| {
        format!("{text}; {count} {word}")
    })
}

pub fn describe(text: &mut Table, status: &PlanStatus) {
    text.field(
        "plan",
        format!("{} ({}), from {}", status.name, status.plan, words::list(&status.submitters)),
    );
    if let Some(Repeat { of, number, every_s, .. }) = &status.repeat {
        let every = show_duration((every_s * 1e3).round() as Millis);
        text.field("repeat", format!("{number} of {of}, which repeats every {every}"));
    }
    if let Some(plan) = &status.edition_of {
        text.field("edition", format!("of plan {plan}, from only the inputs that had come"));
    }
    if let Some(wait) = status.begins_in_s {
        text.field("begins", format!("in {}", words::span(wait)));
    }
    text.field("tasks", status.tasks);
    let counts = status.counts;
    let is_finished = counts.accepted > 0 && status.due_in_s.is_none();
    let lines = [
        (true, "accepted", counts.accepted, "final"),
        (true, "saved", counts.saved, "on two nodes, not yet final"),
        (true, "local", counts.local, "on one node"),
        (true, "waiting", counts.waiting, "no result heard of"),
        (false, "failing", counts.failing, "its witnesses have yet to vote on that"),
        (false, "disputed", counts.disputed, "see `corvid tasks PLAN --state disputed`"),
        (false, "failed", counts.failed, "see `corvid tasks PLAN --state failed`"),
        (false, "cancelled", counts.cancelled, "`corvid retry` undoes it"),
        (false, "skipped", counts.skipped, "an input will never exist"),
        (false, "unknown", counts.unknown, "this node does not follow them"),
        (false, "flagged", status.flagged, "see `corvid flags`"),
        (
            false,
            "in doubt",
            status.in_doubt,
            "made only by a faulty node, or built on that; to be checked or flagged",
        ),
        (is_finished, "late", status.late, "accepted after their deadline"),
        (false, "withdrawn", status.withdrawn, "not to be used"),
        (false, "replaced", status.replaced, "by a revision; `--latest` follows that"),
        (false, "outdated", status.outdated, "built on a result that a revision has replaced"),
        (
            false,
            "marked",
            status.marked,
            "cancelled with a result, or skipped; they do not run again",
        ),
        (false, "overridden", status.overridden, "cancelled apart from a retry; cancel them again"),
    ];
    let width = status.tasks.to_string().len();
    for (always, label, count, meaning) in lines {
        if always || count > 0 {
            text.field(label, format!("{count:width$}  {meaning}"));
        }
    }
    if let Some(due_in_s) = status.due_in_s {
        text.field("next due", output::due(due_in_s));
    }
    for it in &status.varying {
        text.field("warning", &it.text);
    }
    text.field("results go to", words::list(&status.homes));
    text.field("witnesses", words::list(&status.witnesses));
    for (place, deed) in status.deeds.iter().enumerate() {
        if place == 0 || place + DEEDS_SHOWN >= status.deeds.len() {
            text.field("record", &deed.text);
        }
    }
    let mut holders = Vec::from_iter(&status.holders);
    holders.sort_by_key(|holding| Reverse(silence_s(holding)));
    for holding in holders.into_iter().take(HOLDERS_SHOWN) {
        text.field(
            "held by",
            format!("{}: {}", holding.holder, words::count(holding.tasks, "task")),
        );
    }
    if let Some(more @ 1..) = status.holders.len().checked_sub(HOLDERS_SHOWN) {
        text.field("held by", words::count(more, "more node"));
    }
}

/// Nothing for a holder that is in contact, so that those stay in the order of their load.
fn silence_s(holding: &Holding) -> Option<u64> {
    holding.away.then(|| holding.holder.heard_s.map_or(u64::MAX, |age| age as u64))
}
