//! What datasets take on this node, and what a release would free.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use corvid_api::{FolderUsage, Release, ReleasePreview, Usage, UsageQuery, View, limits};
use corvid_core::node::inspect::{Catalog, Inspector, PlanState, Stage};

use super::extract::{Posted, Query};
use super::view::Answer;
use super::{Api, decrees};

const EXAMPLES: usize = 10;

/// Add up the datasets on this node under a prefix, and under each folder next below it
#[utoipa::path(get, path = "/v1/usage", params(UsageQuery), responses((status = 200, body = View<Usage>)))]
pub async fn usage(State(api): State<Api>, Query(query): Query<UsageQuery>) -> Answer<Usage> {
    let _turn = api.bulk_turn().await;
    let take = |node: &Inspector| {
        let awaited =
            node.awaited_signers().into_iter().map(|it| node.fleet().node(it).name.clone());
        let (reclaimable_bytes, awaited) = (node.reclaimable_bytes(), awaited.collect());
        Ok((node.catalog(), Usage { reclaimable_bytes, awaited, ..Usage::default() }))
    };
    let add_up = move |(catalog, mut usage): (Catalog, Usage), _: &_| {
        let mut folders = catalog.usage(&query.prefix);
        (usage.datasets, usage.bytes) =
            folders.values().fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
        folders.remove(&query.prefix);
        let row = |(prefix, (datasets, bytes))| FolderUsage { prefix, datasets, bytes };
        usage.folders = folders.into_iter().map(row).collect();
        usage.folders.sort_by_key(|folder| Reverse(folder.bytes));
        usage.folders.truncate(limits::ITEMS);
        usage
    };
    Ok(Json(api.study(query.stale, take, add_up).await?))
}

/// Tell what a release would cover on this node, and change nothing
#[utoipa::path(post, path = "/v1/releases/preview", request_body = Release, responses((status = 200, body = View<ReleasePreview>)))]
pub async fn preview_release(
    State(api): State<Api>,
    Posted(Release { names, prefixes }): Posted<Release>,
) -> Answer<ReleasePreview> {
    decrees::check_release(&names, &prefixes)?;
    let _turn = api.bulk_turn().await;
    // Like the release itself, it does not wait for the node to catch up.
    let texts = [&names[..], &prefixes].concat();
    let later = api.rows(true, texts, |node, text: String| node.later_readers(&text)).await?.answer;
    let released = Arc::new((BTreeSet::from_iter(names), prefixes));
    let asked = released.clone();
    let readers = move |plans: Vec<PlanState>, _: &_| {
        let readers = plans.iter().filter(|plan| still_reads(plan, &asked.0, &asked.1));
        readers.map(|plan| plan.header.name.clone()).collect()
    };
    let readers = api.study_plans(true, |node| (node.all_plans(), ()), |_, plans| plans, readers);
    let (readers, ()) = readers.await?.answer;
    let take = |node: &Inspector| Ok(node.catalog());
    let preview = api.study(true, take, move |catalog, _| {
        let (mut preview, mut first) = (ReleasePreview::default(), BTreeSet::new());
        catalog.visit(&released.0, &released.1, |item, is_first| {
            preview.datasets += u64::from(is_first);
            preview.bytes += item.blob.size;
            first.insert(item.name.to_string());
            if first.len() > EXAMPLES {
                first.pop_last();
            }
        });
        let read_by = readers.into_iter().chain(BTreeSet::from_iter(later)).collect();
        ReleasePreview { examples: Vec::from_iter(first), read_by, ..preview }
    });
    Ok(Json(preview.await?))
}

fn still_reads(state: &PlanState, names: &BTreeSet<String>, prefixes: &[String]) -> bool {
    let Some(plan) = &state.definition else { return false };
    let reads = |name: &String| {
        let mut found = false;
        plan.consumers(name, |_, _| found = true);
        found
    };
    let is_open = |stage| !matches!(stage, Stage::Accepted | Stage::Skipped | Stage::Cancelled);
    state.stages(state.all()).any(|(_, stage)| is_open(stage))
        && (prefixes.iter().any(|it| plan.input_under(it).is_some()) || names.iter().any(reads))
}
