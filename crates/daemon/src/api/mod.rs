//! The HTTP/JSON API. Handlers check a request, ask the node through its [`Handle`], and put the
//! answer in the words of [`corvid_api`].

mod archive;
mod ask;
mod auth;
mod authors;
mod caller;
mod console;
mod datasets;
mod decrees;
mod door;
mod editions;
mod extract;
mod feed;
mod fleet;
mod history;
mod homes;
mod lineage;
mod linger;
mod logs;
mod measured;
mod metrics;
mod misspellings;
mod orders;
mod outlook;
mod parts;
mod plans;
mod put;
mod ran_on;
mod read;
mod refusal;
mod repeats;
mod revisions;
mod staging;
mod submit;
mod surplus;
mod trust;
mod turns;
mod unread;
mod usage;
mod view;
mod why;

use std::io;
use std::sync::Arc;

use axum::{Extension, Json, Router, middleware, routing};
use corvid_api::{Code, Done, VERSION};
use corvid_core::io::Command;
use corvid_core::node::inspect::Taint;
use corvid_core::vault::Vault;
use tokio::net::TcpListener;
use tokio::sync::{Mutex, OwnedSemaphorePermit};
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{ContentBuilder, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::auth::{Credential, Right};
use self::caller::Caller;
pub use self::decrees::put_missing_lists;
use self::door::Door;
use self::feed::Feed;
use self::history::Histories;
pub use self::outlook::PlanPreview;
pub use self::refusal::refuse_all;
use self::refusal::{Result, refuse};
use self::staging::Staging;
use self::turns::Turns;
use crate::Handle;

#[derive(Clone)]
struct Api {
    handle: Handle,
    feed: Arc<Feed>,
    histories: Arc<Histories>,
    turns: Arc<Turns>,
    staging: Arc<Staging>,
    taint: Arc<Mutex<Arc<Taint>>>,
    /// Keeps the parts of two orders from interleaving.
    ordering: Arc<Mutex<()>>,
    revising: Arc<Mutex<()>>,
}

impl Api {
    fn new(handle: Handle) -> Self {
        let feed = Arc::new(Feed::new(handle.start(), handle.store().inventory().packs));
        let (histories, turns, staging, taint, ordering, revising) = Default::default();
        Self { handle, feed, histories, turns, staging, taint, ordering, revising }
    }

    /// Waits for room to hold a plan, or as much, in memory.
    async fn bulk_turn(&self) -> OwnedSemaphorePermit {
        self.turns.bulk.turn().await
    }

    async fn command(&self, command: Command) -> Result<Json<Done>> {
        self.handle.command(command).await??;
        Ok(Json(Done {}))
    }
}

/// Serves until the future is dropped. The feed holds the notices from this call on.
pub fn serve(
    listener: TcpListener,
    handle: Handle,
) -> impl Future<Output = io::Result<()>> + Send + use<> {
    let notices = handle.notices();
    async move {
        let credential = Credential::load(&handle.settings().api.credential)?;
        let api = Api::new(handle.clone());
        let (feed, histories) = (api.feed.clone(), api.histories.clone());
        tokio::spawn(decrees::keep_lists(handle.clone()));
        let sampling = histories.follow(handle);
        let calls = router(api, credential).into_make_service_with_connect_info::<Caller>();
        tokio::select! {
            ended = axum::serve(Door::new(listener), calls) => ended,
            () = feed.follow(notices) => Ok(()),
            () = sampling => Ok(()),
        }
    }
}

fn router(api: Api, credential: Credential) -> Router {
    handlers(&api)
        .layer(middleware::from_fn_with_state(credential, auth::require))
        .layer(middleware::map_request(linger::wrap))
        .with_state(api)
        .merge(console::routes())
}

/// The same handlers, for a caller in this process.
pub fn without_door(handle: Handle) -> Router {
    let api = Api::new(handle);
    handlers(&api).layer(Extension(Right::Change)).with_state(api)
}

fn handlers(api: &Api) -> Router<Api> {
    let unknown = async || refuse(Code::Unknown, format!("version {VERSION} has no such call"));
    let wrong_method = async || refuse(Code::Invalid, "this call takes another method");
    Router::from(calls())
        .route("/v1/openapi.json", routing::get(async || Json(openapi())))
        .route_layer(middleware::map_request_with_state(api.clone(), surplus::refuse))
        .fallback(unknown)
        .method_not_allowed_fallback(wrong_method)
}

#[derive(OpenApi)]
#[openapi(
    info(title = "Corvid", description = "The API of one node of a fleet."),
    security(("credential" = [])),
    components(schemas(corvid_api::Problem, corvid_api::NewDataset, corvid_api::ReadOutcome))
)]
struct Document;

/// The router and the OpenAPI document both come from this list, so they cannot differ.
fn calls() -> OpenApiRouter<Api> {
    OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(put::put, read::get))
        .routes(routes!(put::put_batch))
        .routes(routes!(put::flush))
        .routes(routes!(put::fetch))
        .routes(routes!(read::read_batch))
        .routes(routes!(put::pin))
        .routes(routes!(datasets::datasets))
        .routes(routes!(datasets::lookup))
        .routes(routes!(datasets::unsaved))
        .routes(routes!(lineage::lineage))
        .routes(routes!(submit::submit, plans::plans))
        .routes(routes!(plans::status))
        .routes(routes!(outlook::outlook))
        .routes(routes!(measured::measured))
        .routes(routes!(plans::stuck))
        .routes(routes!(unread::unread))
        .routes(routes!(history::history))
        .routes(routes!(plans::tasks))
        .routes(routes!(plans::selection))
        .routes(routes!(plans::failures))
        .routes(routes!(logs::logs))
        .routes(routes!(plans::flags))
        .routes(routes!(orders::order))
        .routes(routes!(outlook::preview_orders))
        .routes(routes!(orders::redo))
        .routes(routes!(editions::editions, editions::make_edition))
        .routes(routes!(revisions::revisions, revisions::revise))
        .routes(routes!(revisions::preview_revision))
        .routes(routes!(revisions::latest))
        .routes(routes!(homes::take_over))
        .routes(routes!(decrees::release))
        .routes(routes!(usage::preview_release))
        .routes(routes!(usage::usage))
        .routes(routes!(submit::check))
        .routes(routes!(decrees::seal))
        .routes(routes!(decrees::publish, decrees::forecast))
        .routes(routes!(decrees::retire))
        .routes(routes!(why::why))
        .routes(routes!(feed::feed))
        .routes(routes!(auth::reader))
        .routes(routes!(fleet::health))
        .routes(routes!(fleet::nodes))
        .routes(routes!(fleet::kinds))
        .routes(routes!(fleet::contacts))
        .routes(routes!(fleet::timeline))
        .routes(routes!(fleet::throttle))
        .routes(routes!(trust::set_trust))
        .routes(routes!(fleet::tokens))
        .routes(routes!(metrics::metrics))
}

pub fn openapi() -> utoipa::openapi::OpenApi {
    let mut document = calls().into_openapi();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("credential", bearer);
    let problem = ContentBuilder::new().schema(Some(Ref::from_schema_name("Problem"))).build();
    let refusal =
        ResponseBuilder::new().description("Refused").content("application/json", problem).build();
    for path in document.paths.paths.values_mut() {
        for call in [&mut path.get, &mut path.put, &mut path.post].into_iter().flatten() {
            call.responses.responses.insert("default".into(), refusal.clone().into());
        }
    }
    document
}
