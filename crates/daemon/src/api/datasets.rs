//! What is known about the datasets on this node.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use corvid_api::{
    Binding, Dataset, DatasetsQuery, Elsewhere, Lookup, Page, SavedElsewhere, SoleKeeper,
    TeamPacks, ThirdCopies, Unsaved, View, ViewQuery, words,
};
use corvid_core::figures::ThirdsHindrance;
use corvid_core::ids::NodeId;
use corvid_core::node::inspect::{Catalog, Filter, Inspector, Shortfalls, Trail};

use super::Api;
use super::extract::{self, Posted, Query};
use super::refusal::Result;
use super::view::{self, Answer};

const KEEPERS_NAMED: usize = 5;

/// List the datasets on this node, by name
#[utoipa::path(get, path = "/v1/datasets", params(DatasetsQuery), responses((status = 200, body = View<Page<Dataset>>)))]
pub async fn datasets(
    State(api): State<Api>,
    Query(query): Query<DatasetsQuery>,
) -> Result<Response> {
    let limit = extract::page_size(query.limit)?;
    api.turns.listing(limit, page(&api, query, limit)).await
}

async fn page(api: &Api, query: DatasetsQuery, limit: usize) -> Result<View<Page<Dataset>>> {
    let attributes = extract::attributes(query.attributes.as_deref())?;
    let since = query.since_s.map(|it| extract::millis("since_s", it)).transpose()?;
    let before = query.before_s.map(|it| extract::millis("before_s", it)).transpose()?;
    let made = since.or(before).map(|_| since.unwrap_or(0)..before.unwrap_or(u64::MAX));
    let filter = Filter { prefix: query.prefix, attributes, unsaved: query.unsaved, made };
    let after = query.after.unwrap_or_default();
    let search = move |catalog: Catalog, _: &_| {
        let (names, filter) = (catalog.names(&filter, &after, limit), Arc::new(filter));
        Vec::from_iter(names.into_iter().map(|name| (name, filter.clone())))
    };
    let names = api.study(query.stale, |node| Ok(node.catalog()), search).await?.answer;
    let next = names.get(limit - 1).map(|(name, _)| name.clone());
    let rows = |node: &Inspector, (name, filter): (String, Arc<Filter>)| {
        let found = node.datasets_in(&name, &filter).into_iter();
        Vec::from_iter(found.map(|dataset| view::dataset(node, &dataset)))
    };
    Ok(api.rows(query.stale, names, rows).await?.into_page(next))
}

/// Look datasets up by name
///
/// For each name, all the bytes on this node that it is bound to: none, one, or more if flagged.
#[utoipa::path(post, path = "/v1/datasets/lookup", request_body = Lookup, responses((status = 200, body = View<Vec<Binding>>)))]
pub async fn lookup(State(api): State<Api>, Posted(lookup): Posted<Lookup>) -> Result<Response> {
    extract::check_names(&lookup.names)?;
    let binding = |node: &Inspector, name: String| {
        let datasets: Vec<_> =
            node.datasets(&name).iter().map(|found| view::dataset(node, found)).collect();
        let elsewhere = datasets.is_empty().then(|| elsewhere(node, &name)).flatten();
        [Binding { name, datasets, elsewhere }]
    };
    api.turns.listing(lookup.names.len(), api.rows(lookup.stale, lookup.names, binding)).await
}

fn elsewhere(node: &Inspector, name: &str) -> Option<Elsewhere> {
    let (released, saved) = (node.is_released(name), node.saved_elsewhere(name));
    let may_be_gone = node.may_be_released(name);
    let lost_with = node.lost_with(name).map(|id| view::node_name(node, id));
    let (stage, source, destinations) = match node.trail(name) {
        Some(Trail::Result { stage, maker, destinations }) => (Some(stage), maker, destinations),
        Some(Trail::Raw { expected_on }) => (None, expected_on, Vec::new()),
        None if may_be_gone || saved.is_some() || lost_with.is_some() => Default::default(),
        None => return None,
    };
    let validity = node.producer(name).map(|it| node.taint().validity(it)).unwrap_or_default();
    Some(Elsewhere {
        withdrawn: validity.withdrawn,
        replaced: validity.replaced,
        outdated: validity.outdated.is_some(),
        state: stage.map(view::task_state),
        source: source.map(|id| view::peer(node, id)),
        destinations: destinations.into_iter().map(|id| view::peer(node, id)).collect(),
        released,
        may_be_gone,
        still_arriving: (may_be_gone || lost_with.is_some()) && node.is_arriving(name),
        lost_with,
        saved: saved.map(|(hash, keepers)| SavedElsewhere {
            hash,
            keepers: keepers.into_iter().map(|id| view::peer(node, id)).collect(),
        }),
    })
}

pub fn third_copies(node: &Inspector) -> ThirdCopies {
    let (all, is_counted) = (node.bare_data(), node.fleet().makes_third_copies());
    let name = |id| node.fleet().node(id).name.clone();
    let gravest = all.iter().filter_map(|it| it.hindrance).max();
    let warning = gravest.map(|gravest| {
        let keepers = all.iter().filter(|it| it.hindrance == Some(gravest)).map(|it| name(it.keeper));
        let cause = match gravest {
            ThirdsHindrance::Links => "waits long for a third copy, as the links are too few or too slow",
            ThirdsHindrance::Nodes => "gets no third copy, as no other lander or archive is in reach",
            ThirdsHindrance::Room => {
                "gets no third copy, as no other lander or archive has room; release data, and retire lost nodes"
            }
        };
        format!("data on {} {cause}", words::some_of(Vec::from_iter(keepers).iter(), KEEPERS_NAMED))
    });
    let unsettled_packs = if is_counted { node.unsettled_packs() } else { 0 };
    let too_few = (unsettled_packs > 0 && all.len() < 3)
        .then(|| "data gets no third copy, as under three landers or archives are in reach".into());
    ThirdCopies {
        lacking_bytes: is_counted
            .then(|| all.iter().filter_map(|it| it.bytes).fold(0, u64::saturating_add)),
        uncounted: all.iter().filter(|it| it.bytes.is_none()).map(|it| name(it.keeper)).collect(),
        unsettled_packs,
        warning: warning.or(too_few),
    }
}

/// Count the data of which only one copy is known, that which is lost, and that which has no third copy
#[utoipa::path(get, path = "/v1/unsaved", params(ViewQuery), responses((status = 200, body = View<Unsaved>)))]
pub async fn unsaved(State(api): State<Api>, Query(query): Query<ViewQuery>) -> Answer<Unsaved> {
    let take = |node: &Inspector| {
        let most_first = |packs: BTreeMap<NodeId, u32>| {
            let keeper = |(id, packs)| SoleKeeper { keeper: view::peer(node, id), packs };
            let mut keepers = Vec::from_iter(packs.into_iter().map(keeper));
            keepers.sort_by_key(|keeper| Reverse(keeper.packs));
            keepers
        };
        let Shortfalls { sole, away, lost } = node.shortfalls();
        let [keepers, mut away, lost] = [sole, away, lost].map(most_first);
        away.sort_by_key(|away| Reverse(away.keeper.heard_s.map_or(u64::MAX, |s| s as u64)));
        let team = |(team, packs): (&str, _)| TeamPacks { team: team.into(), packs };
        let mut teams = Vec::from_iter(node.packs_within_teams().into_iter().map(team));
        teams.sort_by_key(|it| Reverse(it.packs));
        let third_copies = node.fleet().third_copies.then(|| third_copies(node));
        let counts = Unsaved { keepers, away, lost, teams, third_copies, ..Unsaved::default() };
        Ok((node.catalog(), counts))
    };
    let count = |(catalog, unsaved): (Catalog, _), _: &_| {
        let (datasets, bytes) = catalog.unsaved();
        Unsaved { datasets, bytes, ..unsaved }
    };
    Ok(Json(api.study(query.stale, take, count).await?))
}
