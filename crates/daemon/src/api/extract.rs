//! Reading requests, within bounds. Whatever is wrong with one is refused as a `Problem`.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::header::{ACCEPT, USER_AGENT};
use axum::http::request::Parts;
use corvid_api::{Code, Task, headers, limits};
use corvid_core::plan::{MAX_SPAN, check_name};
use corvid_core::time::Millis;
use futures_util::StreamExt;
use percent_encoding::percent_decode_str;
use serde::de::DeserializeOwned;

use super::Api;
use super::refusal::{Refused, Result, invalid, refuse};
use super::turns::{Budget, Share};

/// A client that stalls for this long in a body that is held in memory is refused.
const STALL: Duration = Duration::from_secs(30);
const DEFAULT_PAGE: usize = 1_000;

/// Stands for raw bytes in the OpenAPI document.
#[derive(utoipa::ToSchema)]
#[schema(value_type = String, format = Binary)]
pub struct Binary(#[expect(dead_code)] Vec<u8>);

pub struct Query<T>(pub T);

impl<T: DeserializeOwned> FromRequestParts<Api> for Query<T> {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, _: &Api) -> Result<Self> {
        // The parser would put U+FFFD for such bytes, and so make one name of several.
        let decoded = percent_decode_str(parts.uri.query().unwrap_or_default()).decode_utf8();
        decoded.map_err(|_| invalid("the query is not UTF-8"))?;
        let query = axum::extract::Query::try_from_uri(&parts.uri);
        query.map(|query| Self(query.0)).map_err(|error| invalid(error.body_text()))
    }
}

/// What the caller can parse.
#[derive(Clone, Copy)]
pub struct Dialect {
    /// It is the Rust client of 0.5.0 or earlier, which fails a whole answer for a null `empty`.
    needs_booleans: bool,
}

impl FromRequestParts<Api> for Dialect {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, _: &Api) -> Result<Self> {
        let has = |name: &str| parts.headers.contains_key(name);
        let needs_booleans =
            has(headers::AUTHOR) && has(ACCEPT.as_str()) && !has(USER_AGENT.as_str());
        Ok(Self { needs_booleans })
    }
}

impl Dialect {
    pub fn task(self, task: Task) -> Task {
        Task { empty: task.empty.or(self.needs_booleans.then_some(false)), ..task }
    }
}

/// A JSON body, whatever its content type says.
pub struct Posted<T>(pub T);

impl<T: DeserializeOwned> FromRequest<Api> for Posted<T> {
    type Rejection = Refused;

    async fn from_request(request: Request, api: &Api) -> Result<Self> {
        let body = api.turns.other_bodies.collect(request.into_body(), limits::BATCH_BYTES).await?;
        serde_json::from_slice(&body)
            .map(Self)
            .map_err(|error| invalid(format!("the body: {error}")))
    }
}

impl Budget {
    pub async fn collect(&self, body: Body, limit: usize) -> Result<Bytes> {
        let too_large =
            || refuse(Code::TooLarge, format!("the body is larger than {} MiB", limit >> 20));
        let announced = body.size_hint().lower();
        if announced > limit as u64 {
            return Err(too_large());
        }
        let (mut parts, mut whole) = (body.into_data_stream(), Vec::new());
        let mut share = Share::default();
        let stalled = |_| invalid("the body stopped arriving");
        while let Some(part) = tokio::time::timeout(STALL, parts.next()).await.map_err(stalled)? {
            let part =
                part.map_err(|error| invalid(format!("the body did not arrive: {error}")))?;
            if whole.len() + part.len() > limit {
                return Err(too_large());
            }
            self.grow(&mut share, whole.len() + part.len()).await?;
            whole.extend_from_slice(&part);
        }
        Ok(share.hold(whole))
    }
}

/// Checks the names of datasets that are asked for. Unlike new ones, they may name a log.
pub fn check_names(names: &[String]) -> Result<()> {
    if names.len() > limits::ITEMS {
        let message =
            format!("{} names are more than the {} of one call", names.len(), limits::ITEMS);
        return Err(refuse(Code::TooLarge, message));
    }
    Ok(names
        .iter()
        .filter(|name| !name.starts_with(".log/"))
        .try_for_each(|name| check_name(name))?)
}

pub fn attributes(json: Option<&str>) -> Result<BTreeMap<String, String>> {
    serde_json::from_str(json.unwrap_or("{}"))
        .map_err(|error| invalid(format!("attributes must be a JSON object of strings: {error}")))
}

pub fn page_size(limit: Option<usize>) -> Result<usize> {
    match limit.unwrap_or(DEFAULT_PAGE) {
        limit @ 1..=limits::ITEMS => Ok(limit),
        _ => Err(invalid(format!("limit must be from 1 to {}", limits::ITEMS))),
    }
}

pub fn millis(what: &str, seconds: f64) -> Result<Millis> {
    match (seconds * 1000.0).round() {
        span if (0.0..=MAX_SPAN as f64).contains(&span) => Ok(span as Millis),
        _ => Err(invalid(format!("{what} must be from 0 seconds to 100 years"))),
    }
}
