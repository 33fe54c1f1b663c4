//! Prometheus metrics, in its text format.

use std::fmt::{Display, Write};

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use corvid_api::{PlanStatus, TaskState};
use corvid_core::node::inspect::Inspector;

use super::refusal::Result;
use super::{Api, view};
use crate::handle::on_disk;

/// Read Prometheus metrics
#[utoipa::path(get, path = "/metrics", responses((status = 200, body = String, content_type = "text/plain")))]
pub async fn metrics(State(api): State<Api>) -> Result<impl IntoResponse> {
    // The query for the plans comes later and waits for the disk, so one commit serves both.
    let take = |node: &Inspector| (of_node(node), node.catalog());
    let (mut page, catalog) = api.handle.peek(move |node, now| take(&node.inspect(now))).await?;
    let (unsaved, unsaved_bytes) = on_disk(u64::MAX, move || catalog.unsaved()).await;
    page.gauge("unsaved_datasets", "Datasets of which only this node's copy is known.", unsaved);
    page.gauge("unsaved_bytes", "The size of those datasets.", unsaved_bytes);
    add_plans(&mut page, &api.all_plans(true).await?.answer);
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
    page
}

fn add_plans(page: &mut Page, plans: &[PlanStatus]) {
    page.family("tasks", "gauge", "A plan's tasks in each state, as this node knows them.");
    for plan in plans {
        for state in TaskState::ALL {
            let labels = [("plan", &*plan.plan), ("name", &plan.name), ("state", state.as_str())];
            page.sample("tasks", &labels, plan.counts.of(state));
        }
    }
    page.family("flagged_tasks", "gauge", "A plan's tasks whose runs gave different bytes.");
    for plan in plans {
        page.sample("flagged_tasks", &[("plan", &plan.plan), ("name", &plan.name)], plan.flagged);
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
    fn a_plan_name_stays_inside_its_label() {
        let mut page = Page::default();
        page.sample("tasks", &[("name", "a\"} 1\nb\\")], 2);
        assert_eq!(page.0, "corvid_tasks{name=\"a\\\"} 1\\nb\\\\\"} 2\n");
    }
}
