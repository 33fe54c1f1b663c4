//! Prometheus metrics, in its text format.

use std::collections::BTreeMap;
use std::fmt::{Display, Write};

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use corvid_api::{PlanStatus, TaskState, ThirdCopies};
use corvid_core::ids::NodeId;
use corvid_core::node::inspect::Inspector;
use corvid_core::time::Millis;

use super::refusal::Result;
use super::{Api, view};

/// How many plans keep series of their own with no task on its way.
const ENDED_PLANS: usize = 20;

/// Read Prometheus metrics
///
/// They cover tasks by plan and state, unsaved and lost data, third copies, room and runways, last
/// contacts (`+Inf` for none), faulty nodes, traffic, commits and runs. Of the plans that have ended,
/// all but the newest 20 are summed as `plan="earlier"`.
#[utoipa::path(get, path = "/metrics", responses((status = 200, body = String, content_type = "text/plain")))]
pub async fn metrics(State(api): State<Api>) -> Result<impl IntoResponse> {
    // The query for the plans comes later and waits for the disk, so one commit serves both.
    let take = |node: &Inspector| (of_node(node), node.catalog());
    let (mut page, catalog) = api.handle.peek(move |node, now| take(&node.inspect(now))).await?;
    let (unsaved, unsaved_bytes) =
        api.turns.view_threads.run(u64::MAX, move || catalog.unsaved()).await;
    page.gauge("unsaved_datasets", "Datasets of which only this node's copy is known.", unsaved);
    page.gauge("unsaved_bytes", "The size of those datasets.", unsaved_bytes);
    let (plans, filed) = api.recent_plans(ENDED_PLANS).await?;
    add_plans(&mut page, plans.into_iter().map(Series::of).collect(), filed);
    for (name, kind, help, value) in api.handle.counters().all() {
        // Prometheus asks for base units.
        let (name, value) = match name.strip_suffix("_microseconds") {
            Some(stem) => (format!("{stem}_seconds"), value as f64 / 1e6),
            None => (name.to_owned(), value as f64),
        };
        let name = if kind == "counter" { format!("{name}_total") } else { name };
        page.family(&name, kind, help);
        page.sample(&name, &[], value);
    }
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], page.0))
}

fn of_node(node: &Inspector) -> Page {
    let mut page = Page::default();
    let knowledge = node.knowledge();
    let report = node.report(knowledge.me);
    page.gauge(
        "caught_up",
        "1 once the node has synced since it started.",
        u8::from(knowledge.caught_up),
    );
    if let Some(heard) = knowledge.heard {
        page.gauge(
            "heard_seconds",
            "The age of the newest word from another node.",
            view::seconds(heard),
        );
    }
    page.gauge("slots", "Tasks that the node may run at a time.", report.slots);
    page.gauge(
        "queued_tasks",
        "Tasks that the node holds and has yet to run.",
        report.queued_tasks.unwrap_or(0),
    );
    page.gauge(
        "used_bytes",
        "The size of the datasets on the node, less those that are reclaimable.",
        report.used_bytes.unwrap_or(0),
    );
    page.gauge(
        "reclaimable_bytes",
        "The size of the released datasets that the node deletes when it needs their room.",
        node.reclaimable_bytes(),
    );
    page.gauge(
        "datasets_in_memory",
        "Datasets that are not yet stowed. The node's memory follows this.",
        node.items_in_memory(),
    );
    // To tell more than this exactly, it would read many packs' records.
    let exact_up_to = node.fleet().node(knowledge.me).storage_bytes / 10;
    page.gauge(
        "storage_bytes",
        "The node's `storage`.",
        node.fleet().node(knowledge.me).storage_bytes,
    );
    page.gauge(
        "room_bytes",
        "The raw data that the node can still take. Above a tenth of its storage, it may take more.",
        node.room_to_put("", exact_up_to),
    );
    page.gauge(
        "lost_packs",
        "Packs whose keepers are all retired.",
        node.lost_packs().values().sum::<u32>(),
    );
    add_exposure(&mut page, node);
    add_nodes(&mut page, node);
    add_checks(&mut page, node);
    page
}

/// What two losses could destroy.
fn add_exposure(page: &mut Page, node: &Inspector) {
    let ThirdCopies { lacking_bytes, uncounted, unsettled_packs, warning } =
        super::datasets::third_copies(node);
    if let Some(bytes) = lacking_bytes {
        page.gauge(
            "no_third_copy_bytes",
            "Data that rests on only two landers or archives.",
            bytes,
        );
        let help = "Landers and archives that have yet to tell their share of that.";
        page.gauge("no_third_copy_uncounted_nodes", help, uncounted.len());
        let help = "Packs that do not rest on two landers or archives, and so get no third copy.";
        page.gauge("unsettled_packs", help, unsettled_packs);
    }
    let help = "1 while data stays without a third copy, for lack of room, nodes or links.";
    page.gauge("third_copies_hindered", help, u8::from(lacking_bytes.and(warning).is_some()));
    page.family("one_team_packs", "gauge", "Saved packs that only one team's rovers keep.");
    for (team, packs) in node.packs_within_teams() {
        page.sample("one_team_packs", &[("team", team)], packs);
    }
}

/// What this node knows of the whole fleet, since a rover that is out of reach cannot be scraped.
fn add_nodes(page: &mut Page, node: &Inspector) {
    let (fleet, me) = (node.fleet(), node.knowledge().me);
    let parted = BTreeMap::from_iter(node.neighbours().into_iter().map(|it| (it.node, it.parted)));
    let mut add = |name, help, time: &dyn Fn(NodeId) -> Option<Millis>| {
        page.family(name, "gauge", help);
        for id in fleet.ids().filter(|&id| !node.is_retired(id)) {
            let seconds = time(id).map_or("+Inf".into(), |it| view::seconds(it).to_string());
            page.sample(name, &[("node", &fleet.node(id).name)], seconds);
        }
    };
    add("node_heard_seconds", "The age of the newest word from a node, by any way.", &|id| {
        if id == me { Some(0) } else { node.heard(id) }
    });
    add("node_contact_seconds", "How long ago this start was last linked to a node.", &|id| {
        if id == me { Some(0) } else { parted.get(&id).map(|it| it.unwrap_or(0)) }
    });
    add("node_runway_seconds", "How long until a node must refuse raw data.", &|id| {
        node.report(id).runway
    });
    let help =
        "1 for a node that is off its data disk, or has data in a store that it does not serve.";
    page.family("node_store_apart", "gauge", help);
    for id in fleet.ids().filter(|&id| !node.is_retired(id)) {
        let is_apart = u8::from(node.store_trouble(id).is_some());
        page.sample("node_store_apart", &[("node", &fleet.node(id).name)], is_apart);
    }
}

fn add_checks(page: &mut Page, node: &Inspector) {
    let nodes = Vec::from_iter(node.fleet().ids().filter(|&id| !node.is_retired(id)));
    page.family("node_faulty", "gauge", "1 for a node that is taken to compute wrongly.");
    for id in nodes {
        let labels = [("node", &*node.fleet().node(id).name)];
        page.sample("node_faulty", &labels, u8::from(node.is_faulty(id)));
    }
    page.gauge(
        "results_in_doubt",
        "Accepted results that only a faulty node has made, and that are not flagged yet.",
        node.plans_in_doubt().values().map(|&it| u64::from(it)).sum::<u64>(),
    );
    page.family(
        "kind_varies",
        "gauge",
        "1 for each kind that gives other bytes for the same inputs.",
    );
    for it in node.varying_kinds() {
        page.sample("kind_varies", &[("kind", &it.kind)], 1);
    }
}

/// The figures of one plan, or the sum of several.
#[derive(Default)]
struct Series {
    plan: String,
    name: String,
    tasks: [u64; TaskState::ALL.len()],
    flagged: u64,
    withdrawn: u64,
    outdated: u64,
    late: u64,
    due_in_s: Option<f64>,
    is_open: bool,
}

impl Series {
    fn of(status: PlanStatus) -> Self {
        let PlanStatus { plan, name, counts, flagged, withdrawn, outdated, late, due_in_s, .. } =
            status;
        let tasks = TaskState::ALL.map(|state| counts.of(state).into());
        let is_open = counts.waiting + counts.local + counts.saved + counts.failing > 0;
        let [flagged, withdrawn, outdated, late] =
            [flagged, withdrawn, outdated, late].map(u64::from);
        Self { plan, name, tasks, flagged, withdrawn, outdated, late, due_in_s, is_open }
    }
}

/// Takes the plans oldest first. Those that ended long ago are added up, so that sums stay right.
fn add_plans(page: &mut Page, all: Vec<Series>, [filed_tasks, late]: [u64; 2]) {
    let (mut plans, mut ended) = (Vec::new(), 0);
    let tasks = TaskState::ALL.map(|it| if it == TaskState::Accepted { filed_tasks } else { 0 });
    let mut earlier = Series { plan: "earlier".into(), tasks, late, ..Series::default() };
    for plan in all.into_iter().rev() {
        ended += usize::from(!plan.is_open);
        if plan.is_open || ended <= ENDED_PLANS {
            plans.push(plan);
            continue;
        }
        earlier.flagged += plan.flagged;
        earlier.withdrawn += plan.withdrawn;
        earlier.outdated += plan.outdated;
        earlier.late += plan.late;
        for (sum, tasks) in earlier.tasks.iter_mut().zip(plan.tasks) {
            *sum += tasks;
        }
    }
    if ended > ENDED_PLANS || filed_tasks > 0 {
        plans.push(earlier);
    }
    page.family("tasks", "gauge", "A plan's tasks in each state, as this node knows them.");
    for plan in &plans {
        for (state, tasks) in TaskState::ALL.into_iter().zip(plan.tasks) {
            let labels = [("plan", &*plan.plan), ("name", &plan.name), ("state", state.as_str())];
            page.sample("tasks", &labels, tasks);
        }
    }
    let mut add = |name, help, count: fn(&Series) -> u64| {
        page.family(name, "gauge", help);
        for plan in &plans {
            page.sample(name, &[("plan", &plan.plan), ("name", &plan.name)], count(plan));
        }
    };
    add("flagged_tasks", "A plan's tasks whose runs gave different bytes.", |it| it.flagged);
    add("withdrawn_tasks", "A plan's tasks that are withdrawn, or derived from one.", |it| {
        it.withdrawn
    });
    add("outdated_tasks", "A plan's tasks that are built on a replaced result.", |it| it.outdated);
    add("late_tasks", "A plan's tasks that were accepted after their deadline.", |it| it.late);
    let help =
        "Until the first deadline of a plan's tasks on their way. Negative once that is past.";
    page.family("due_seconds", "gauge", help);
    for Series { plan, name, due_in_s, .. } in &plans {
        if let Some(seconds) = due_in_s {
            page.sample("due_seconds", &[("plan", plan), ("name", name)], seconds);
        }
    }
}

#[derive(Default)]
struct Page(String);

impl Page {
    fn gauge(&mut self, name: &str, help: &str, value: impl Display) {
        self.family(name, "gauge", help);
        self.sample(name, &[], value);
    }

    fn family(&mut self, name: &str, kind: &str, help: &str) {
        _ = writeln!(self.0, "# HELP corvid_{name} {help}\n# TYPE corvid_{name} {kind}");
    }

    fn sample(&mut self, name: &str, labels: &[(&str, &str)], value: impl Display) {
        let escape =
            |text: &str| text.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
        let labels: Vec<_> =
            labels.iter().map(|(key, text)| format!("{key}=\"{}\"", escape(text))).collect();
        let labels =
            if labels.is_empty() { String::new() } else { format!("{{{}}}", labels.join(",")) };
        _ = writeln!(self.0, "corvid_{name}{labels} {value}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plans_that_ended_long_ago_add_no_series_and_still_count() {
        let page = |plans: usize| {
            let plan = |number: usize| Series {
                plan: number.to_string(),
                flagged: 1,
                is_open: number == 0,
                ..Series::default()
            };
            let mut page = Page::default();
            add_plans(&mut page, (0..plans).map(plan).collect(), [0; 2]);
            page.0
        };
        let many = page(1000);
        assert_eq!(many.lines().count(), page(30).lines().count());
        for (plan, flagged) in [("0", 1), ("999", 1), ("earlier", 979)] {
            assert!(many.contains(&format!("{{plan=\"{plan}\",name=\"\"}} {flagged}\n")), "{plan}");
        }
    }

    #[test]
    fn a_plan_name_stays_inside_its_label() {
        let mut page = Page::default();
        page.sample("tasks", &[("name", "a\"} 1\nb\\")], 2);
        assert_eq!(page.0, "corvid_tasks{name=\"a\\\"} 1\\nb\\\\\"} 2\n");
    }
}
