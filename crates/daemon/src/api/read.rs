//! Serving datasets' bytes. Each read is checked against its hash.

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use corvid_api::{Code, Content, GetQuery, ReadOutcome, ReadRequest, frames, headers, limits};
use corvid_core::ids::NameKey;
use corvid_core::io::Event;
use corvid_core::node::inspect::{Dataset, Inspector, Unreadable};
use corvid_core::pack::Extent;
use futures_util::{StreamExt, stream};

use super::ask::ROWS_A_TURN;
use super::extract::{self, Binary, Posted, Query};
use super::refusal::{Refused, Result, invalid, refuse};
use super::turns::UNCOUNTED_BYTES;
use super::{Api, view};
use crate::handle::{Handle, on_disk};

/// Read a dataset that is on this node
///
/// The `corvid-*` headers describe it. If its bytes prove damaged midway, the body is cut short.
#[utoipa::path(
    get, path = "/v1/data", params(GetQuery),
    responses((status = 200, body = inline(Binary), content_type = "application/octet-stream", headers(
        ("corvid-hash" = String, description = "The BLAKE3 hash of the bytes, in hexadecimal"),
        ("corvid-state" = String, description = "The dataset's state, as a listing gives it"),
        ("corvid-provisional" = bool, description = "Whether it is a result that is not yet accepted"),
        ("corvid-empty" = bool, description = "Whether its task had nothing to do, so that the bytes are only a marker"),
        ("corvid-revised" = bool, description = "Whether a revision has replaced it"),
        ("corvid-outdated" = bool, description = "Whether it is built on a result that a revision has replaced"),
        ("corvid-tree" = bool, description = "Whether the bytes are the archive of a folder"),
        ("corvid-withdrawn" = bool, description = "Whether it, or what it was built on, was withdrawn"),
        ("corvid-flagged" = bool, description = "Whether its name has a flag"),
        ("corvid-in-doubt" = bool, description = "Whether only a faulty node has made it or what it was built on, and no check has borne it out"),
        ("corvid-uncompared" = bool, description = "Whether it has yet to be compared with a result that was accepted elsewhere"),
    ))),
)]
pub async fn get(
    State(api): State<Api>,
    sent: HeaderMap,
    Query(query): Query<GetQuery>,
) -> Result<Response> {
    // A body is cut short when it proves damaged. Tools that resume one keep what they have, whether
    // the answer is 200, 206 or 416.
    if sent.get_all(header::RANGE).iter().any(|range| !range.as_bytes().starts_with(b"bytes=0-")) {
        return Err(invalid("a read cannot be resumed, since the part that came may be damaged"));
    }
    let is_hex =
        |hash: &String| hash.bytes().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f'));
    if query.hash.as_ref().is_some_and(|hash| hash.is_empty() || !is_hex(hash)) {
        return Err(invalid("hash must be lower-case hexadecimal digits"));
    }
    extract::check_names(std::slice::from_ref(&query.name))?;
    let handle = api.handle.clone();
    let opened = api.inspect(move |node| {
        note_read(&handle, node, &query.name);
        let (content, extent) = admit(node, &query)?;
        Ok::<_, Refused>((content, Box::pin(handle.read(extent)?)))
    });
    let (content, mut chunks) = opened.await??;
    // Most datasets are one chunk, so their damage can still be told in words.
    let first = chunks.next().await.transpose()?;
    let described = [
        (header::CONTENT_TYPE.as_str(), "application/octet-stream".to_owned()),
        // A browser must not take a dataset for a page of this origin.
        (header::X_CONTENT_TYPE_OPTIONS.as_str(), "nosniff".to_owned()),
        (header::CONTENT_LENGTH.as_str(), content.size.to_string()),
        (headers::HASH, content.hash),
        (headers::STATE, content.state.as_str().to_owned()),
        (headers::PROVISIONAL, content.provisional.to_string()),
        (headers::EMPTY, content.empty.to_string()),
        (headers::REVISED, content.revised.to_string()),
        (headers::OUTDATED, content.outdated.to_string()),
        (headers::TREE, content.tree.to_string()),
        (headers::WITHDRAWN, content.withdrawn.to_string()),
        (headers::FLAGGED, content.flagged.to_string()),
        (headers::IN_DOUBT, content.in_doubt.to_string()),
        (headers::UNCOMPARED, content.uncompared.to_string()),
    ];
    Ok((described, Body::from_stream(stream::iter(first.map(Ok)).chain(chunks))).into_response())
}

/// Read many small datasets that are on this node
///
/// The answer is frames whose headers are `ReadOutcome`s, in the order of the names. Each is served
/// or refused as a read of it alone would be. One that does not fit in the batch is refused as `too_large`.
#[utoipa::path(
    post, path = "/v1/data/read", request_body = ReadRequest,
    responses((status = 200, body = inline(Binary), content_type = "application/vnd.corvid.frames")),
)]
pub async fn read_batch(
    State(api): State<Api>,
    Posted(request): Posted<ReadRequest>,
) -> Result<Response> {
    extract::check_names(&request.names)?;
    let _turn = api.turns.reads.turn().await;
    // While slow readers hold the memory, batches are small, and the rest is read as streams.
    let share = api.turns.answers.try_take(limits::BATCH_BYTES);
    let room = if share.is_some() { limits::BATCH_BYTES } else { UNCOUNTED_BYTES };
    let ReadRequest { names, provisional, withdrawn, stale } = request;
    let (mut opened, mut room) = (Vec::new(), room as u64);
    for names in names.chunks(ROWS_A_TURN).map(<[_]>::to_vec) {
        let handle = api.handle.clone();
        let turn = api.inspect(move |node| {
            let open = |name: String| {
                let query = GetQuery { provisional, withdrawn, stale, ..GetQuery::named(name) };
                let note_read = || note_read(&handle, node, &query.name);
                let (content, extent) = admit(node, &query).inspect_err(|_| note_read())?;
                let too_large =
                    || refuse(Code::TooLarge, format!("{} does not fit in this batch", query.name));
                room = room.checked_sub(content.size).ok_or_else(too_large)?;
                note_read();
                Ok((content, handle.store().read(extent)?))
            };
            (names.into_iter().map(open).collect::<Vec<Result<_>>>(), room)
        });
        let (more, left) = turn.await?;
        opened.extend(more);
        room = left;
    }
    let body = on_disk(limits::BATCH_BYTES as u64, move || {
        let mut body = Vec::new();
        for item in opened {
            match item
                .and_then(|(content, mut reader)| Ok((content, reader.chunk(limits::BATCH_BYTES)?)))
            {
                Ok((content, bytes)) => {
                    frames::push(&mut body, &ReadOutcome::Read(content), &bytes)
                }
                Err(refused) => frames::push(&mut body, &ReadOutcome::Refused(refused.0), &[]),
            }
        }
        share.unwrap_or_default().hold(body)
    });
    Ok(([(header::CONTENT_TYPE, frames::MEDIA_TYPE)], body.await).into_response())
}

/// Lets a pack on loan make way for the next. The node hears of it after this query, by when the
/// reader is open, and that keeps its bytes.
fn note_read(handle: &Handle, node: &Inspector, name: &str) {
    let name = NameKey::of(name);
    if node.is_on_loan(name) {
        handle.tell(Event::Read(name));
    }
}

/// Decides whether this reader may have the dataset. Every way of reading goes by this.
pub fn admit(node: &Inspector, query: &GetQuery) -> Result<(Content, Extent)> {
    let chosen = choose(node, &query.name, query.hash.as_deref()).or_else(|refused| {
        let may_settle = query.provisional && query.hash.is_none();
        may_settle.then(|| node.choose_provisional(&query.name).ok()).flatten().ok_or(refused)
    });
    // Raw data is final however old the disk. Even an accepted result may have been withdrawn since.
    let is_final = chosen.as_ref().is_ok_and(|dataset| dataset.item.lineage().is_none());
    if !(is_final || query.stale || node.caught_up()) {
        return Err(view::catching_up());
    }
    let dataset = chosen?;
    let made = dataset.item.lineage().filter(|_| !query.stale);
    if let Some(plan) = made.and_then(|made| node.unread_plan_behind(made.task, dataset.item.made))
    {
        let name = &query.name;
        let message = format!(
            "catching up: plan {plan} has not all reached this node, so it cannot tell whether \
             {name} may be used"
        );
        return Err(refuse(Code::CatchingUp, message));
    }
    let validity = node.validity_of(&dataset);
    if validity.withdrawn
        && !query.withdrawn
        && let Some(found) = node.withdrawal_of(&dataset)
    {
        let phrase = view::withdrawal(node, found).phrase(&query.name);
        return Err(refuse(Code::Withdrawn, format!("{} {phrase}", query.name)));
    }
    let is_unconfirmed = dataset.item.lineage().is_some_and(|made| node.is_unconfirmed(made));
    if is_unconfirmed && !query.provisional && query.hash.is_none() {
        let name = &query.name;
        let message = format!(
            "{name} has a result that no second run has confirmed; `--provisional` reads it"
        );
        return Err(refuse(Code::NotHere, message));
    }
    let blob = dataset.item.blob;
    let content = Content {
        hash: blob.hash.to_string(),
        size: blob.size,
        tree: blob.tree,
        empty: dataset.is_empty_result(),
        state: view::state(dataset.firmness),
        provisional: dataset.provisional(),
        withdrawn: validity.withdrawn,
        revised: validity.replaced || validity.forked,
        outdated: validity.outdated.is_some(),
        flagged: !node.is_sound(&dataset),
        in_doubt: dataset.item.lineage().is_some_and(|made| node.rests_on_doubt(made.task)),
        uncompared: node.is_uncompared(&query.name),
    };
    Ok((content, dataset.extent))
}

pub fn choose<'a>(node: &Inspector<'a>, name: &str, hash: Option<&str>) -> Result<Dataset<'a>> {
    node.choose(name, hash).map_err(|unreadable| match (unreadable, hash) {
        (Unreadable::Absent, None) if node.is_released(name) => refuse(
            Code::NotHere,
            format!("{name} is not on this node; it was released, and may be gone from all"),
        ),
        (Unreadable::Absent, None)
            if node.producer(name).is_none()
                && let outputs @ [_, ..] = &node.outputs(name)[..] =>
        {
            invalid(format!("{name} {}; name one of those", view::has_outputs(outputs)))
        }
        (Unreadable::Absent, None) => refuse(Code::NotHere, format!("{name} is not on this node")),
        (Unreadable::Absent, Some(hash)) => {
            refuse(Code::NotHere, format!("this node has no copy of {name} with the hash {hash}"))
        }
        (Unreadable::Superseded, _) if node.choose_provisional(name).is_ok() => refuse(
            Code::NotHere,
            format!(
                "{name} is not on this node, apart from a run that has yet to be compared with the \
                 accepted one; --provisional reads that"
            ),
        ),
        (Unreadable::Superseded, _) => refuse(
            Code::NotHere,
            format!("{name} is not on this node, apart from a result that was not accepted"),
        ),
        (Unreadable::Uncompared, _) => refuse(
            Code::NotHere,
            format!("{name} is made by several plans, whose results are not all on this node"),
        ),
        (Unreadable::Short, _) => refuse(
            Code::Ambiguous,
            format!("{name} is flagged: {}, so redo it, or read it by hash", view::GATHERED_SHORT),
        ),
        (Unreadable::BuiltOnFlagged, _) => {
            let input = node.datasets(name).iter().find_map(|it| node.flagged_input_of(it));
            let cause = view::built_on(input.unwrap_or_default());
            let message = format!("{name} is flagged: {cause}, so redo it, or read it by hash");
            refuse(Code::Ambiguous, message)
        }
        (Unreadable::Ambiguous, _) => refuse(
            Code::Ambiguous,
            format!("{name} is flagged: {}, so choose by hash", view::cause_of_flag(name)),
        ),
    })
}
