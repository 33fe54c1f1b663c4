//! Releasing data, sealing prefixes, publishing forecasts and retiring nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use corvid_api::{
    self as model, Code, Done, NewDataset, PublishQuery, Published, Release, Released, Retire,
    Seal, Sealed, Stored, View, ViewQuery, limits,
};
use corvid_core::fleet::{Fleet, Forecast};
use corvid_core::ids::NodeId;
use corvid_core::io::{Command, Reply, Sealing};
use corvid_core::ledger::decrees;
use corvid_core::node::inspect::Inspector;
use corvid_core::plan::{check_name, check_prefix};
use corvid_core::time::{HOUR, MINUTE};
use corvid_formats::{Source, TraceOptions, parse_trace};
use futures_util::stream;

use super::extract::{Posted, Query};
use super::refusal::{Refused, Result, invalid, refuse};
use super::view::{self, Answer};
use super::{Api, put};
use crate::StageError;
use crate::handle::{Handle, Stopped};

const LIST_GAP: Duration = Duration::from_secs(5);

/// Let the fleet delete datasets
///
/// Copies go once nothing needs them: no open task, no pin, and no other dataset in their pack.
#[utoipa::path(post, path = "/v1/releases", request_body = Release, responses((status = 200, body = Released)))]
pub async fn release(
    State(api): State<Api>,
    Posted(Release { names, prefixes }): Posted<Release>,
) -> Result<Json<Released>> {
    check_release(&names, &prefixes)?;
    let command = Command::Release { prefixes: prefixes.clone(), names: names.clone() };
    let catalogs = api.handle.change(|node, now| {
        let before = node.inspect(now).catalog();
        node.command(now, command).map(|_| [before, node.inspect(now).catalog()])
    });
    let catalogs = catalogs.await??;
    let [before, after] = api
        .turns
        .view_threads
        .run(u64::MAX, move || {
            let names = BTreeSet::from_iter(names);
            catalogs.map(|catalog| catalog.count(&names, &prefixes))
        })
        .await;
    Ok(Json(Released { datasets: before, deleted: before.saturating_sub(after) }))
}

pub fn check_release(names: &[String], prefixes: &[String]) -> Result<()> {
    match names.len() + prefixes.len() {
        0 => return Err(invalid("the release names nothing")),
        1..=limits::ITEMS => {}
        _ => {
            let message = format!("one call releases at most {} names and prefixes", limits::ITEMS);
            return Err(refuse(Code::TooLarge, message));
        }
    }
    prefixes.iter().try_for_each(|prefix| check_prefix(prefix))?;
    Ok(names.iter().try_for_each(|name| check_name(name))?)
}

/// Declare that nothing more will be put under a prefix
///
/// Ask the node on which the data was put. Tasks that need a name which it has never had are
/// skipped. Sealing a prefix again changes nothing.
#[utoipa::path(post, path = "/v1/seals", request_body = Seal, responses((status = 200, body = Sealed)))]
pub async fn seal(
    State(api): State<Api>,
    Posted(Seal { prefix, empty, partial, count }): Posted<Seal>,
) -> Result<Json<Sealed>> {
    let me = api.handle.me();
    let trouble = api.handle.peek(move |node, now| node.inspect(now).store_trouble(me)).await?;
    let command = match count {
        // No peer can tell of what never left the other store.
        None if !partial && trouble.is_some() => {
            let cause = "the data disk is away, or lacks some of the node's data, as `corvid nodes` tells; a seal with its count need not wait";
            return Err(refuse(Code::Incomplete, format!("cannot seal {prefix} yet: {cause}")));
        }
        None => Command::Seal(Sealing { prefix: prefix.clone(), empty, partial }),
        Some(_) if partial => {
            return Err(refuse(Code::Invalid, "a seal with a count is never partial"));
        }
        Some(count) => Command::SealCounted { prefix: prefix.clone(), count },
    };
    let Reply::Sealed(names) = api.handle.command(command).await?? else {
        unreachable!("a seal is answered with its names");
    };
    // The seal stands, so this must not read as a refusal that changed nothing.
    let list =
        put_list(&api.handle, &prefix, &names).await.map_err(|Refused(no)| match no.code {
            Code::NameTaken => refuse(Code::Ambiguous, format!("sealed, but {no}")),
            code => refuse(code, format!("sealed, but {no}; the node stores the list when it can")),
        })?;
    Ok(Json(Sealed { datasets: names.len() as u32, list }))
}

async fn put_list(handle: &Handle, prefix: &str, names: &[String]) -> Result<Stored> {
    let text = stream::iter([Ok::<_, Infallible>(decrees::Seal::list_text(names).into())]);
    let bytes = handle.stage(text, false).await.map_err(|StageError::Store(error)| error)?;
    let (put, list) = put::prepare(NewDataset::named(decrees::Seal::list_name(prefix)), bytes);
    handle.put(vec![put]).await?.into_iter().try_for_each(|outcome| outcome.map(drop))?;
    Ok(list)
}

/// Puts the lists that a lack of room, a crash or a caller that hung up has left missing.
pub async fn put_missing_lists(handle: &Handle) -> std::result::Result<(), Stopped> {
    for (prefix, names) in handle.peek(|node, _| node.unlisted_seals()).await? {
        if let Err(Refused(cause)) = put_list(handle, &prefix, &names).await {
            tracing::debug!(prefix, %cause, "cannot store the list of a seal yet");
        }
    }
    Ok(())
}

pub async fn keep_lists(handle: Handle) {
    while put_missing_lists(&handle).await.is_ok() {
        handle.0.lull.rest(LIST_GAP).await;
    }
}

/// Replace the forecast on every node
///
/// The body is a contact trace in any format that gives rates. The latest publication wins.
#[utoipa::path(
    post, path = "/v1/forecast", params(PublishQuery),
    request_body(content = String, content_type = "text/plain"),
    responses((status = 200, body = Published)),
)]
pub async fn publish(
    State(api): State<Api>,
    Query(PublishQuery { file, ids }): Query<PublishQuery>,
    body: Body,
) -> Result<Json<Published>> {
    let text = api.turns.other_bodies.collect(body, limits::PLAN_BYTES).await?;
    let _turn = api.bulk_turn().await;
    let fleet = api.handle.fleet().clone();
    let epoch_s = Some(api.handle.settings().mission_epoch.as_second());
    let ids = trace_ids(&fleet, ids.as_deref().unwrap_or("{}"))?;
    let now = api.handle.peek(|node, now| node.inspect(now).mission_time()).await?;
    let options = TraceOptions { ids, epoch_s, now, ..TraceOptions::default() };
    let parse = move || parse_trace(&Source::from_bytes(file, &text)?, &fleet, &options);
    let trace = api.turns.plan_threads.run(u64::MAX, parse).await.map_err(invalid)?;
    let mut warnings = trace.warnings();
    if trace.contacts.iter().map(|contact| contact.end).max().is_some_and(|end| end <= now) {
        let age = model::words::span(view::seconds(now));
        warnings.push(format!("all of its contacts are over: the mission began {age} ago"));
    }
    let command = Command::Publish(Arc::new(Forecast { contacts: trace.contacts }));
    let published = api
        .handle
        .change(|node, now| node.command(now, command).map(|_| describe(&node.inspect(now))));
    Ok(Json(Published { forecast: published.await??, warnings }))
}

fn trace_ids(fleet: &Fleet, text: &str) -> Result<BTreeMap<String, NodeId>> {
    let names: BTreeMap<String, String> =
        serde_json::from_str(text).map_err(|cause| invalid(format!("ids: {cause}")))?;
    let find = |(label, name): (String, String)| match fleet.find(&name) {
        Some(node) => Ok((label, node)),
        None => Err(invalid(format!("{label} is mapped to {name:?}, which is no node's name"))),
    };
    names.into_iter().map(find).collect()
}

/// Tell which forecast this node uses
#[utoipa::path(get, path = "/v1/forecast", params(ViewQuery), responses((status = 200, body = View<model::Forecast>)))]
pub async fn forecast(
    State(api): State<Api>,
    Query(query): Query<ViewQuery>,
) -> Answer<model::Forecast> {
    api.view(query.stale, |node| Ok(describe(node))).await
}

fn describe(node: &Inspector) -> model::Forecast {
    let (forecast, revision) = node.forecast();
    let until = forecast.contacts.iter().map(|contact| contact.end).max().unwrap_or(0);
    let contacts = forecast.contacts.len() as u32;
    model::Forecast { contacts, until_s: view::seconds(until), revision }
}

/// Give up on a lost node for good
///
/// Each node that hears of it refuses the lost node's key, copies again what it kept, and claims
/// its tasks once their leases end.
#[utoipa::path(post, path = "/v1/retirements", request_body = Retire, responses((status = 200, body = Done)))]
pub async fn retire(State(api): State<Api>, Posted(request): Posted<Retire>) -> Result<Json<Done>> {
    let Retire { node: name, linked, destroyed } = request;
    let lost = api.node_named(&name)?;
    let retired = api.handle.change(move |node, now| {
        // It cannot be undone, and a node that is in contact is more likely a slip than lost.
        if !linked && node.inspect(now).report(lost).linked {
            return Err(invalid(format!("{name} is not lost: this node is in contact with it")));
        }
        if let Some(age) = node.inspect(now).last_letter(lost).filter(|&age| !linked && age < HOUR)
        {
            let minutes = age / MINUTE;
            return Err(invalid(format!(
                "{name} is not lost: its last letter came {minutes} min ago, any time off aside"
            )));
        }
        let command = if destroyed { Command::RetireDestroyed } else { Command::Retire };
        node.command(now, command(lost)).map_err(Refused::from)
    });
    retired.await??;
    Ok(Json(Done {}))
}
