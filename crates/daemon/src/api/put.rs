//! Taking raw data, and asking for datasets to be moved.

use std::collections::BTreeMap;

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::{CONTENT_ENCODING, CONTENT_RANGE};
use bytes::Bytes;
use corvid_api::headers::LEAST_SIZE;
use corvid_api::{
    Code, Done, Names, NewDataset, Pin, Pinned, PutOutcome, PutQuery, Stored, frames, limits,
};
use corvid_core::io::{Command, Reply};
use corvid_core::ledger::decrees::Seal;
use corvid_core::node::inspect::Inspector;
use corvid_core::plan::{MAX_PRIORITY, check_name};
use corvid_store::{Error, StagedBytes, Store};
use futures_util::{StreamExt, stream};

use super::auth::Right;
use super::extract::{self, Binary, Posted, Query};
use super::refusal::{Result, invalid, refuse};
use super::staging::Room;
use super::{Api, archive};
use crate::handle::on_disk;
use crate::{Put, StageError};

/// Store one dataset of any size
///
/// Answers once it is fsynced on this node. A body that is cut short stores nothing. With
/// `Content-Length` or the header `corvid-least-size`, what cannot fit is refused at once.
#[utoipa::path(
    put, path = "/v1/data",
    params(
        PutQuery,
        ("corvid-least-size" = Option<u64>, Header, description = "Has a body in chunks refused at once if so many bytes do not fit"),
    ),
    request_body(content = inline(Binary), content_type = "application/octet-stream"),
    responses((status = 200, body = Stored)),
)]
pub async fn put(
    State(api): State<Api>,
    Query(query): Query<PutQuery>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Stored>> {
    check_is_whole(&headers)?;
    let attributes = extract::attributes(query.attributes.as_deref())?;
    let new = NewDataset { name: query.name, priority: query.priority, attributes };
    check(&new)?;

    let handle = &api.handle;
    let mut room = Room::new(&api, &new.name);
    room.admit(body.size_hint().lower().max(least_size(&headers)?)).await?;
    let arriving = (body.into_data_stream(), room);
    let parts = stream::try_unfold(arriving, async |(mut parts, mut room)| {
        let Some(part) = room.hold_for(parts.next()).await? else { return Ok(None) };
        let part = part.map_err(|error| invalid(format!("the bytes did not arrive: {error}")))?;
        room.take(part.len() as u64).await?;
        Ok(Some((part, (parts, room))))
    });
    let parts =
        if query.tree { archive::checked(parts).left_stream() } else { parts.right_stream() };
    let bytes = handle.stage(parts, query.tree).await.map_err(|error| match error {
        StageError::Source(refused) => refused,
        StageError::Store(error) => error.into(),
    })?;

    let (put, stored) = prepare(new, bytes);
    for outcome in handle.put(vec![put]).await? {
        outcome?;
    }
    Ok(Json(stored))
}

/// Store many small datasets under one fsync
///
/// The body is frames whose headers are `NewDataset`s. The outcomes are in the same order.
#[utoipa::path(
    post, path = "/v1/data/batch",
    request_body(content = inline(Binary), content_type = "application/vnd.corvid.frames"),
    responses((status = 200, body = Vec<PutOutcome>)),
)]
pub async fn put_batch(State(api): State<Api>, body: Body) -> Result<Json<Vec<PutOutcome>>> {
    let body = api.turns.batches.collect(body, limits::BATCH_BYTES).await?;
    let _turn = api.turns.puts.turn().await;
    let bytes = body.len() as u64;
    let (news, bodies): (Vec<_>, Vec<_>) =
        on_disk(bytes, move || frames::split(body)).await?.into_iter().unzip();
    let checks: Vec<_> = news.iter().map(check).collect();
    let valid = bodies.into_iter().zip(&checks).filter(|(_, checked)| checked.is_ok());
    let items = valid.map(|(bytes, _)| (bytes, None)).collect();
    let batch = Batch { store: api.handle.store().clone(), items };
    // Each item has its own outcome.
    let (batch, _) = api.handle.write_in_cleared_room(batch, Batch::unwritten, Batch::stage).await;
    let mut staged = batch.items.into_iter().filter_map(|(_, outcome)| outcome);
    let (mut puts, mut outcomes) = (Vec::new(), Vec::new());
    for (new, checked) in news.into_iter().zip(checks) {
        outcomes.push(checked.and_then(|()| {
            let (put, stored) = prepare(new, staged.next().expect("one for each valid item")?);
            puts.push(put);
            Ok(stored)
        }));
    }

    let verdicts = api.handle.put(puts).await?;
    for (outcome, verdict) in outcomes.iter_mut().filter(|outcome| outcome.is_ok()).zip(verdicts) {
        if let Err(refusal) = verdict {
            *outcome = Err(refusal.into());
        }
    }
    let told = |outcome: Result<_>| {
        outcome.map_or_else(|no| PutOutcome::Refused(no.0), PutOutcome::Stored)
    };
    Ok(Json(outcomes.into_iter().map(told).collect()))
}

/// An item's bytes, and what came of the last try to stage them.
type BatchItem = (Bytes, Option<corvid_store::Result<StagedBytes>>);

struct Batch {
    store: Store,
    items: Vec<BatchItem>,
}

fn lacks_room((_, outcome): &BatchItem) -> bool {
    matches!(outcome, None | Some(Err(Error::Full(_))))
}

impl Batch {
    fn unwritten(&self) -> u64 {
        self.items.iter().filter(|it| lacks_room(it)).map(|(bytes, _)| bytes.len() as u64).sum()
    }

    /// Stages the items that lack room, and fails if any still does.
    fn stage(&mut self) -> corvid_store::Result<()> {
        let items = Vec::from_iter(self.items.iter_mut().filter(|it| lacks_room(it)));
        let staged = self.store.stage_many(&Vec::from_iter(items.iter().map(|it| &it.0[..])));
        let mut all = Ok(());
        for (item, outcome) in items.into_iter().zip(staged) {
            if let Err(Error::Full(path)) = &outcome {
                all = Err(Error::Full(path.clone()));
            }
            item.1 = Some(outcome);
        }
        all
    }
}

fn least_size(headers: &HeaderMap) -> Result<u64> {
    let Some(value) = headers.get(LEAST_SIZE) else { return Ok(0) };
    let size = value.to_str().ok().and_then(|text| text.parse().ok());
    size.ok_or_else(|| invalid(format!("{LEAST_SIZE} must be a number of bytes")))
}

/// Each of these headers says that the body is not the dataset's bytes.
fn check_is_whole(headers: &HeaderMap) -> Result<()> {
    let is_set = |name: &_| headers.get_all(name).iter().any(|value| value != "identity");
    match [CONTENT_RANGE, CONTENT_ENCODING].into_iter().find(is_set) {
        Some(name) => {
            Err(invalid(format!("a put takes no {name}; send all the bytes as they are")))
        }
        None => Ok(()),
    }
}

fn check(NewDataset { name, priority, attributes }: &NewDataset) -> Result<()> {
    check_name(name)?;
    if let Some(prefix) = Seal::prefix_of_list(name) {
        return Err(invalid(format!("the name {name} is kept for the list of a seal of {prefix}")));
    }
    if priority.is_some_and(|priority| priority > MAX_PRIORITY) {
        return Err(invalid(format!("the priority of {name} must be from 0 to {MAX_PRIORITY}")));
    }
    check_attributes(attributes).map_err(|flaw| invalid(format!("the attributes of {name} {flaw}")))
}

fn check_attributes(attributes: &BTreeMap<String, String>) -> std::result::Result<(), String> {
    let bytes: usize = attributes.iter().map(|(key, value)| key.len() + value.len()).sum();
    if bytes > limits::ATTRIBUTE_BYTES {
        Err(format!("are longer than {} bytes in all", limits::ATTRIBUTE_BYTES))
    } else if attributes.keys().any(|key| key.is_empty() || key.contains('=')) {
        Err("have a key that is empty or holds \"=\"".to_owned())
    } else {
        Ok(())
    }
}

/// The put, and what to answer if the node takes it.
pub fn prepare(new: NewDataset, bytes: StagedBytes) -> (Put, Stored) {
    let NewDataset { name, priority, attributes } = new;
    let stored =
        Stored { name: name.clone(), hash: bytes.blob.hash.to_string(), size: bytes.blob.size };
    (Put { name, bytes, priority, attributes: attributes.into_iter().collect() }, stored)
}

/// Send what was put on its way now, instead of waiting for more to fill its pack
#[utoipa::path(post, path = "/v1/data/flush", responses((status = 200, body = Done)))]
pub async fn flush(State(api): State<Api>) -> Result<Json<Done>> {
    api.command(Command::Flush).await
}

/// Ask other nodes for datasets
///
/// Answers at once. The request stands for a day, over restarts too, or with a priority for a week. One
/// priority takes up to 4,096 names.
#[utoipa::path(post, path = "/v1/data/fetch", request_body = Names, responses((status = 200, body = Done)))]
pub async fn fetch(
    State(api): State<Api>,
    axum::Extension(right): axum::Extension<Right>,
    Posted(Names { names, priority }): Posted<Names>,
) -> Result<Json<Done>> {
    if priority.is_some() && right == Right::Read {
        return Err(refuse(Code::Forbidden, "a read-only credential cannot give a priority"));
    }
    extract::check_names(&names)?;
    api.command(match priority {
        Some(priority) => Command::FetchAt(priority, names),
        None => Command::Fetch(names),
    })
    .await
}

/// Ask a node to fetch and keep datasets, or to stop keeping them
#[utoipa::path(post, path = "/v1/pins", request_body = Pin, responses((status = 200, body = Pinned)))]
pub async fn pin(State(api): State<Api>, Posted(pin): Posted<Pin>) -> Result<Json<Pinned>> {
    extract::check_names(&pin.names)?;
    let node = match pin.node {
        None => api.handle.me(),
        Some(name) => (api.handle.fleet().find(&name))
            .ok_or_else(|| invalid(format!("the fleet has no node {name:?}")))?,
    };
    let if_revised =
        |node: &Inspector, name: String| (node.latest(&name) != Ok(name)).then_some(());
    let pinned = if pin.keep { pin.names.clone() } else { Vec::new() };
    let revised = api.rows(true, pinned, if_revised).await?.answer.len() as u32;
    match api.handle.command(Command::Pin { node, names: pin.names, keep: pin.keep }).await?? {
        Reply::Pinned { changed, unchanged, unknown, released } => {
            Ok(Json(Pinned { changed, unchanged, unknown, released, revised }))
        }
        other => unreachable!("a pin was answered with {other:?}"),
    }
}
