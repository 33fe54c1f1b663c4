//! This node, and the others as it knows them.

use std::ops::Range;

use axum::Json;
use axum::extract::State;
use corvid_api::{
    Contact, Done, Health, KindVersion, Lane, NodeStatus, Throttle, Timeline, VERSION, Varying,
    View, ViewQuery,
};
use corvid_core::figures::StoreTrouble;
use corvid_core::ids::NodeId;
use corvid_core::io::Command;
use corvid_core::node::inspect::Inspector;
use corvid_core::time::Millis;

use super::extract::{self, Binary, Posted, Query};
use super::refusal::{Result, invalid};
use super::view::{self, Answer};
use super::{Api, trust};

impl Api {
    pub fn node_named(&self, name: &str) -> Result<NodeId> {
        let unknown = || invalid(format!("the fleet has no node {name:?}"));
        self.handle.fleet().find(name).ok_or_else(unknown)
    }
}

/// Check that the node is up
///
/// The answer passes through the node's engine, so a node that gives one is ready for work.
#[utoipa::path(get, path = "/v1/health", responses((status = 200, body = Health)))]
pub async fn health(State(Api { handle, .. }): State<Api>) -> Result<Json<Health>> {
    Ok(Json(Health {
        api_version: VERSION,
        version: env!("CARGO_PKG_VERSION").to_owned(),
        fleet: handle.fleet().name.clone(),
        node: handle.settings().name.clone(),
        start: handle.start().to_string(),
        caught_up: handle.query(|node, now| node.inspect(now).caught_up()).await?,
    }))
}

/// Run fewer tasks at a time for a while
#[utoipa::path(post, path = "/v1/throttle", request_body = Throttle, responses((status = 200, body = Done)))]
pub async fn throttle(
    State(api): State<Api>,
    Posted(throttle): Posted<Throttle>,
) -> Result<Json<Done>> {
    let lasting = extract::millis("lasting_s", throttle.lasting_s)?;
    let after = extract::millis("after_s", throttle.after_s)?;
    let node = api.node_named(throttle.node.as_ref().unwrap_or(&api.handle.settings().name))?;
    api.command(Command::Throttle { node, slots: throttle.slots, after, lasting }).await
}

/// Take every run and copy token that the node knows, for an audit
///
/// The encoding belongs to this version of the program, not to the API.
#[utoipa::path(
    get, path = "/v1/tokens",
    responses((status = 200, body = inline(Binary), content_type = "application/octet-stream")),
)]
pub async fn tokens(State(api): State<Api>) -> Result<Vec<u8>> {
    let snapshot = api.handle.query(|node, _| node.tokens()).await?;
    let encoded =
        api.turns.view_threads.run(u64::MAX, move || postcard::to_stdvec(&snapshot)).await;
    Ok(encoded.expect("a snapshot is plain data"))
}

/// In seconds, for a node that the fleet file has asleep and that is not seen to be up.
pub fn wakes_in(node: &Inspector, id: NodeId) -> Option<f64> {
    let left = node.fleet().power.of(id).asleep_for(node.mission_time());
    let is_up = || id == node.knowledge().me || node.report(id).linked;
    (left > 0 && !is_up() && !node.is_retired(id)).then(|| view::seconds(left))
}

fn store_trouble(trouble: StoreTrouble) -> corvid_api::StoreTrouble {
    match trouble {
        StoreTrouble::OffDisk => corvid_api::StoreTrouble::OffDisk,
        StoreTrouble::Leftover | StoreTrouble::PacksLeft => corvid_api::StoreTrouble::Leftover,
        StoreTrouble::Covered => corvid_api::StoreTrouble::Covered,
    }
}

/// List the fleet's nodes, with what each last said about itself
#[utoipa::path(get, path = "/v1/nodes", params(ViewQuery), responses((status = 200, body = View<Vec<NodeStatus>>)))]
pub async fn nodes(
    State(api): State<Api>,
    Query(query): Query<ViewQuery>,
) -> Answer<Vec<NodeStatus>> {
    let handle = api.handle.clone();
    api.view(query.stale, move |node| {
        let (lost, correspondents) = (node.lost_packs(), node.correspondents());
        let failed_calls = handle.counters().failed_calls.get();
        let trusts = trust::of_nodes(node);
        let status = |id| {
            let (spec, report) = (node.fleet().node(id), node.report(id));
            NodeStatus {
                node: spec.name.clone(),
                role: node.fleet().role_name(id).into(),
                linked: report.linked,
                failed_call: failed_calls.filter(|_| !report.linked).and_then(|it| it.to(id)),
                retired: node.is_retired(id),
                lost_packs: lost.get(&id).copied().unwrap_or(0),
                heard_s: node.heard(id).map(view::seconds),
                slots: report.slots,
                devices: spec.devices.iter().map(|it| (it.name.clone(), it.tasks)).collect(),
                wakes_in_s: wakes_in(node, id),
                budget_s: node.fleet().power.of(id).budget.map(view::seconds),
                budget_left_s: node.budget_left().filter(|_| id == handle.me()).map(view::seconds),
                queue: report.queued_tasks,
                storage_bytes: spec.storage_bytes,
                used_bytes: report.used_bytes,
                record_bytes: report.record_bytes,
                runway_s: report.runway.map(view::seconds),
                short_of_links: report.is_short_of_links,
                reported_s: report.age.map(view::seconds),
                failing: node.failing_kinds(id),
                lacking: node.lacking_kinds(id).map(String::from).collect(),
                unsure: node.is_unsure(id),
                store: node.store_trouble(id).map(store_trouble),
                trust: trusts.get(&id).cloned(),
                letters: handle.0.mail.letters(id, &correspondents),
                refused_letters: handle.0.mail.refused().filter(|_| id == handle.me()),
            }
        };
        Ok(node.fleet().ids().map(status).collect())
    })
    .await
}

/// List the versions of each kind that has a program, with the nodes that have them
#[utoipa::path(get, path = "/v1/kinds", params(ViewQuery), responses((status = 200, body = View<Vec<KindVersion>>)))]
pub async fn kinds(
    State(api): State<Api>,
    Query(query): Query<ViewQuery>,
) -> Answer<Vec<KindVersion>> {
    api.view(query.stale, |node| {
        let (mut versions, varying) = (Vec::new(), trust::varying(node));
        for (key, kind) in node.fleet().kinds.iter().filter(|(_, it)| it.command.is_some()) {
            let hosts = node.hosts_of_version(key);
            let those = |word| {
                let hosts = hosts.iter().filter(|(_, said)| *said == word);
                hosts.map(|&(host, _)| view::node_name(node, host)).collect()
            };
            let is_this = |it: &&Varying| {
                it.kind.split_once('@').unwrap_or((&it.kind, "")) == (kind.name(key), &kind.version)
            };
            versions.push(KindVersion {
                kind: kind.name(key).to_owned(),
                version: kind.version.clone(),
                latest: kind.name(key) == key,
                ready: those(Some(true)),
                lacking: those(Some(false)),
                unheard: those(None),
                varying: varying.iter().find(is_this).cloned(),
            });
        }
        versions.sort_by(|a, b| a.kind.cmp(&b.kind));
        Ok(versions)
    })
    .await
}

/// List the nodes that this one has been in contact with since it started, the most recent first
#[utoipa::path(get, path = "/v1/contacts", params(ViewQuery), responses((status = 200, body = View<Vec<Contact>>)))]
pub async fn contacts(State(api): State<Api>, Query(_): Query<ViewQuery>) -> Answer<Vec<Contact>> {
    // It is this start's own experience, which no old disk can spoil.
    api.view(true, |node| {
        let contacts = node.neighbours().into_iter().map(|neighbour| Contact {
            peer: view::node_name(node, neighbour.node),
            contacts: neighbour.contacts,
            ended_s: neighbour.parted.map(view::seconds),
        });
        Ok(contacts.collect())
    })
    .await
}

/// Tell when this node was in contact with each other node since it started, for the last 4,096 contacts
#[utoipa::path(get, path = "/v1/timeline", params(ViewQuery), responses((status = 200, body = View<Timeline>)))]
pub async fn timeline(State(api): State<Api>, Query(_): Query<ViewQuery>) -> Answer<Timeline> {
    api.view(true, |node| {
        let (since, contacts) = node.timeline();
        let lane = |(peer, spans): (_, Vec<Range<Millis>>)| Lane {
            node: view::node_name(node, peer),
            spans: spans.into_iter().map(|at| [at.start, at.end].map(view::seconds)).collect(),
        };
        Ok(Timeline {
            since_s: view::seconds(since),
            lanes: contacts.into_iter().map(lane).collect(),
        })
    })
    .await
}
