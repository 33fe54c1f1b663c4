//! What one machine lets the others read: its evidence, its clock, and its nodes' tokens.
//!
//! No request changes anything, and a file is asked for by its number, never by a path.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::get;
use axum::serve::ListenerExt;
use axum::{Json, Router};
use corvid_api::Bytes;
use corvid_core::ids::NodeId;
use corvid_daemon::clock::host_ns;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::task::block_in_place;

use super::part::Run;
use super::stage::{Stage, Stint};

const MOST_BYTES_AN_ANSWER: u64 = 8 << 20;
/// A machine that has lost its power gives no notice.
const CONNECT_PATIENCE: Duration = Duration::from_secs(2);
const READ_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Debug, Serialize, Deserialize)]
pub struct Listing {
    pub run: Run,
    /// The part is over, so no file will grow.
    pub complete: bool,
    /// For each start, the length of each of its files.
    pub lengths: Vec<Vec<u64>>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Reading {
    pub start: usize,
    pub host_ns: u64,
}

pub struct Served {
    pub stage: Arc<Stage>,
    pub run: Run,
    /// For each start, the files of its folder.
    pub files: Vec<Vec<PathBuf>>,
}

type Shared = State<Arc<Served>>;
type Answer<T> = Result<T, (StatusCode, String)>;

pub async fn serve(listener: TcpListener, served: Served) -> io::Result<()> {
    let routes = Router::new()
        .route("/clock", get(clock))
        .route("/files", get(listing))
        .route("/files/{start}/{file}/{from}", get(file))
        .route("/stints/{node}", get(stint))
        .route("/tokens/{node}", get(tokens));
    let listener = listener.tap_io(|socket| _ = socket.set_nodelay(true));
    axum::serve(listener, routes.with_state(Arc::new(served))).await
}

async fn clock(State(served): Shared) -> Json<Reading> {
    Json(Reading { start: served.stage.done.starts, host_ns: host_ns() })
}

async fn listing(State(served): Shared) -> Json<Listing> {
    // It is read first, so that the lengths are final if it is true.
    let complete = served.stage.over.initialized();
    let length = |path| fs::metadata(path).map_or(0, |file| file.len());
    let lengths = served.files.iter().map(|files| files.iter().map(length).collect());
    Json(Listing {
        run: served.run.clone(),
        complete,
        lengths: block_in_place(|| lengths.collect()),
    })
}

async fn file(
    State(served): Shared,
    Path((start, file, from)): Path<(usize, usize, u64)>,
) -> Answer<Vec<u8>> {
    let path = served.files.get(start).and_then(|files| files.get(file));
    let path = path.ok_or((StatusCode::NOT_FOUND, "there is no such file".into()))?;
    let read = || {
        let (mut file, mut bytes) = (File::open(path)?, Vec::new());
        file.seek(SeekFrom::Start(from))?;
        file.take(MOST_BYTES_AN_ANSWER).read_to_end(&mut bytes).map(|_| bytes)
    };
    block_in_place(read).map_err(|cause| (StatusCode::INTERNAL_SERVER_ERROR, cause.to_string()))
}

async fn stint(State(served): Shared, Path(node): Path<u16>) -> Json<Option<Stint>> {
    Json(served.stage.presence(NodeId(node)).map(|(_, stint)| stint))
}

async fn tokens(State(served): Shared, Path(node): Path<u16>) -> Answer<Bytes> {
    let down = (StatusCode::SERVICE_UNAVAILABLE, "it is not running here".into());
    let (client, _) = served.stage.presence(NodeId(node)).ok_or(down)?;
    client.tokens().await.map_err(|cause| (StatusCode::BAD_GATEWAY, cause.to_string()))
}

/// Reads from another machine. An error is the cause in words.
#[derive(Clone, Debug)]
pub struct Remote {
    http: reqwest::Client,
    address: String,
}

impl Remote {
    pub fn new(address: String) -> Self {
        let http =
            reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
        let http = http.connect_timeout(CONNECT_PATIENCE).read_timeout(READ_PATIENCE).build();
        Self { http: http.expect("a client without TLS needs nothing of the host"), address }
    }

    pub async fn clock(&self) -> Result<Reading, String> {
        self.json("clock").await
    }

    pub async fn listing(&self) -> Result<Listing, String> {
        self.json("files").await
    }

    /// Some of what follows `from`, or nothing at the file's end.
    pub async fn file(&self, start: usize, file: usize, from: u64) -> Result<Bytes, String> {
        self.bytes(&format!("files/{start}/{file}/{from}")).await
    }

    /// `None` while the node is not running.
    pub async fn stint(&self, node: NodeId) -> Result<Option<Stint>, String> {
        self.json(&format!("stints/{}", node.0)).await
    }

    pub async fn tokens(&self, node: NodeId) -> Result<Bytes, String> {
        self.bytes(&format!("tokens/{}", node.0)).await
    }

    async fn json<T: DeserializeOwned>(&self, path: &str) -> Result<T, String> {
        self.get(path).await?.json().await.map_err(|cause| cause.to_string())
    }

    async fn bytes(&self, path: &str) -> Result<Bytes, String> {
        self.get(path).await?.bytes().await.map_err(|cause| cause.to_string())
    }

    async fn get(&self, path: &str) -> Result<reqwest::Response, String> {
        let response = self.http.get(format!("http://{}/{path}", self.address)).send().await;
        match response.map_err(|cause| cause.to_string())? {
            response if response.status().is_success() => Ok(response),
            refusal => Err(refusal.text().await.unwrap_or_default()),
        }
    }
}
