//! An async client for one node. It keeps its connections open, and is cheap to clone.

use std::time::Duration;

use bytes::Bytes;
use reqwest::{Body, Method, RequestBuilder, Response, Url};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::model::*;
use crate::{VERSION, frames, headers};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The node answered, and said no.
    #[error(transparent)]
    Refused(#[from] Problem),
    /// No whole answer came. A change may or may not have been stored; repeating it is safe.
    #[error("no answer from the node")]
    Unreachable(#[from] reqwest::Error),
    #[error("the answer is not from version {VERSION} of a node's API: {0}")]
    Garbled(String),
    #[error("{0} is not an address such as 127.0.0.1:7700")]
    Address(String),
}

impl Error {
    pub fn code(&self) -> Option<Code> {
        match self {
            Self::Refused(problem) => Some(problem.code),
            _ => None,
        }
    }
}

type Result<T> = std::result::Result<T, Error>;

#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    base: Url,
    credential: String,
    /// Percent-encoded.
    author: String,
}

impl Client {
    /// `address` is `host:port`, with or without `http://`. Nothing is sent yet.
    pub fn new(address: impl ToString, credential: &str) -> Result<Self> {
        let address = address.to_string();
        let host = address.strip_prefix("http://").unwrap_or(&address).trim_end_matches('/');
        let base = Url::parse(&format!("http://{host}/v{VERSION}"))
            .ok()
            .filter(|_| !host.contains(['/', '?', '#', '@']))
            .ok_or(Error::Address(address))?;
        // A proxy or a redirect would show the credential to someone else.
        let http = reqwest::Client::builder()
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .user_agent(concat!("corvid/", env!("CARGO_PKG_VERSION")))
            .connect_timeout(CONNECT_TIMEOUT)
            .build()?;
        Ok(Self { http, base, credential: credential.trim().to_owned(), author: String::new() })
    }

    /// Has its plans and orders recorded under this name.
    pub fn with_author(self, author: &str) -> Self {
        Self { author: author.bytes().map(|byte| format!("%{byte:02X}")).collect(), ..self }
    }

    /// Opens the node's web console. The credential is in the fragment, which is never sent.
    pub fn console_address(&self) -> String {
        let mut encoded = self.base.clone();
        encoded.query_pairs_mut().append_pair("credential", &self.credential);
        let origin = self.base.origin().ascii_serialization();
        format!("{origin}/#{}", encoded.query().unwrap_or_default())
    }

    /// The node's read-only credential.
    pub async fn reader(&self) -> Result<String> {
        json(self.request(Method::GET, &["reader"])).await
    }

    pub async fn health(&self) -> Result<Health> {
        json(self.request(Method::GET, &["health"])).await
    }

    /// Stores one dataset of any size. Returns once it is fsynced on this node.
    pub async fn put(&self, new: &NewDataset, tree: bool, body: impl Into<Body>) -> Result<Stored> {
        self.put_at_least(new, tree, 0, body).await
    }

    /// The same, but the node refuses at once if it has no room for `size` bytes.
    pub async fn put_at_least(
        &self,
        new: &NewDataset,
        tree: bool,
        size: u64,
        body: impl Into<Body>,
    ) -> Result<Stored> {
        let attributes = Some(serde_json::json!(new.attributes).to_string());
        let query = PutQuery { name: new.name.clone(), priority: new.priority, attributes, tree };
        let request = self.request(Method::PUT, &["data"]).header(headers::LEAST_SIZE, size);
        json(request.query(&query).body(body)).await
    }

    /// Stores many small datasets under one fsync, within [`limits`](crate::limits).
    /// The outcomes are in the order of the items.
    pub async fn put_batch(
        &self,
        items: &[(NewDataset, impl AsRef<[u8]>)],
    ) -> Result<Vec<PutOutcome>> {
        let mut body = Vec::new();
        for (new, bytes) in items {
            frames::push(&mut body, new, bytes.as_ref());
        }
        json(self.request(Method::POST, &["data", "batch"]).body(body)).await
    }

    /// Sends what was put on its way now, instead of waiting for more to fill its pack.
    pub async fn flush(&self) -> Result<Done> {
        json(self.request(Method::POST, &["data", "flush"])).await
    }

    /// Opens a dataset that is on this node.
    pub async fn get(&self, query: &GetQuery) -> Result<Download> {
        let response = send(self.request(Method::GET, &["data"]).query(query)).await?;
        let content = content(&response).ok_or(Error::Garbled("a header is missing".into()))?;
        Ok(Download { content, response })
    }

    /// Reads many small datasets that are on this node, in the order of the names. Those that do
    /// not fit in [`limits::BATCH_BYTES`](crate::limits) are refused as [`Code::TooLarge`].
    pub async fn read_batch(&self, request: &ReadRequest) -> Result<Vec<(ReadOutcome, Bytes)>> {
        let response = send(self.request(Method::POST, &["data", "read"]).json(request)).await?;
        frames::split(response.bytes().await?).map_err(|problem| Error::Garbled(problem.message))
    }

    /// Asks this node to bring datasets here. Returns at once.
    pub async fn fetch(&self, names: Vec<String>) -> Result<Done> {
        self.fetch_at(names, None).await
    }

    pub async fn fetch_at(&self, names: Vec<String>, priority: Option<u8>) -> Result<Done> {
        self.post(&["data", "fetch"], &Names { names, priority }).await
    }

    pub async fn pin(&self, pin: &Pin) -> Result<Pinned> {
        self.post(&["pins"], pin).await
    }

    /// `file` gives the format by its ending, and is cited in errors.
    pub async fn submit(&self, file: &str, text: impl Into<Body>) -> Result<Submitted> {
        let query = SubmitQuery { file: file.to_owned() };
        json(self.request(Method::POST, &["plans"]).query(&query).body(text)).await
    }

    /// Tells what submitting the plan would do, and changes nothing.
    pub async fn check(&self, file: &str, text: impl Into<Body>) -> Result<Checked> {
        let query = SubmitQuery { file: file.to_owned() };
        json(self.request(Method::POST, &["plans", "check"]).query(&query).body(text)).await
    }

    /// Tells what orders would do to the outlook, and changes nothing.
    pub async fn preview_orders(
        &self,
        query: &PlanQuery,
        orders: &Supposed,
    ) -> Result<View<OrderPreview>> {
        json(self.request(Method::POST, &["orders", "preview"]).query(query).json(orders)).await
    }

    /// `plan` is a plan's id or name.
    pub async fn order(&self, plan: &str, order: &Order) -> Result<Ordered> {
        let query = OrderQuery { plan: plan.to_owned() };
        json(self.request(Method::POST, &["orders"]).query(&query).json(order)).await
    }

    pub async fn redo(&self, plan: &str, redo: &Redo) -> Result<Submitted> {
        let query = OrderQuery { plan: plan.to_owned() };
        json(self.request(Method::POST, &["redo"]).query(&query).json(redo)).await
    }

    pub async fn editions(&self, query: &NameQuery) -> Result<View<Editions>> {
        self.ask(&["editions"], query).await
    }

    pub async fn make_edition(&self, query: &NameQuery) -> Result<Edition> {
        json(self.request(Method::POST, &["editions"]).query(query)).await
    }

    pub async fn revise(&self, query: &ReviseQuery, text: impl Into<Body>) -> Result<Revised> {
        json(self.request(Method::POST, &["revisions"]).query(query).body(text)).await
    }

    pub async fn preview_revision(
        &self,
        query: &ReviseQuery,
        text: impl Into<Body>,
    ) -> Result<Revised> {
        json(self.request(Method::POST, &["revisions", "preview"]).query(query).body(text)).await
    }

    pub async fn revisions(&self, query: &PlanQuery) -> Result<View<Revisions>> {
        self.ask(&["revisions"], query).await
    }

    pub async fn latest(&self, query: &NameQuery) -> Result<View<String>> {
        self.ask(&["latest"], query).await
    }

    pub async fn take_over(&self, plan: &str) -> Result<TakenOver> {
        let query = OrderQuery { plan: plan.to_owned() };
        json(self.request(Method::POST, &["takeovers"]).query(&query)).await
    }

    pub async fn throttle(&self, throttle: &Throttle) -> Result<Done> {
        self.post(&["throttle"], throttle).await
    }

    pub async fn set_trust(&self, order: &SetTrust) -> Result<Done> {
        self.post(&["trust"], order).await
    }

    pub async fn release(&self, release: &Release) -> Result<Released> {
        self.post(&["releases"], release).await
    }

    /// Tells what the release would cover, and changes nothing.
    pub async fn preview_release(&self, release: &Release) -> Result<View<ReleasePreview>> {
        self.post(&["releases", "preview"], release).await
    }

    pub async fn usage(&self, query: &UsageQuery) -> Result<View<Usage>> {
        self.ask(&["usage"], query).await
    }

    pub async fn seal(&self, seal: &Seal) -> Result<Sealed> {
        self.post(&["seals"], seal).await
    }

    /// Replaces the fleet's forecast. `file` is cited in errors.
    pub async fn publish(&self, query: &PublishQuery, text: impl Into<Body>) -> Result<Published> {
        json(self.request(Method::POST, &["forecast"]).query(query).body(text)).await
    }

    pub async fn forecast(&self, query: &ViewQuery) -> Result<View<Forecast>> {
        self.ask(&["forecast"], query).await
    }

    pub async fn retire(&self, retire: &Retire) -> Result<Done> {
        self.post(&["retirements"], retire).await
    }

    pub async fn plans(&self, query: &ViewQuery) -> Result<View<Vec<PlanStatus>>> {
        self.ask(&["plans"], query).await
    }

    /// Counts the data that has only one known copy, or one that is out of contact.
    pub async fn unsaved(&self, query: &ViewQuery) -> Result<View<Unsaved>> {
        self.ask(&["unsaved"], query).await
    }

    pub async fn latest_plans(&self, stale: bool) -> Result<View<Vec<PlanStatus>>> {
        self.ask(&["plans"], &PlansQuery { latest: true, stale }).await
    }

    pub async fn latest_status(&self, query: &PlanQuery) -> Result<View<PlanStatus>> {
        let PlanQuery { plan, stale } = query.clone();
        self.ask(&["status"], &LatestQuery { plan, latest: true, stale }).await
    }

    pub async fn status(&self, query: &PlanQuery) -> Result<View<PlanStatus>> {
        self.ask(&["status"], query).await
    }

    pub async fn outlook(&self, query: &PlanQuery) -> Result<View<crate::Outlook>> {
        self.ask(&["outlook"], query).await
    }

    pub async fn measured(&self, query: &PlanQuery) -> Result<View<Vec<Measured>>> {
        self.ask(&["measured"], query).await
    }

    pub async fn unread(&self, query: &LatestQuery) -> Result<View<Unread>> {
        self.ask(&["unread"], query).await
    }

    pub async fn stuck(&self, query: &PlanQuery) -> Result<View<Stuck>> {
        self.ask(&["stuck"], query).await
    }

    pub async fn tasks(&self, query: &TasksQuery) -> Result<View<Page<Task>>> {
        self.ask(&["tasks"], query).await
    }

    /// Lists the datasets on this node, by name.
    pub async fn datasets(&self, query: &DatasetsQuery) -> Result<View<Page<Dataset>>> {
        self.ask(&["datasets"], query).await
    }

    /// For each name, all the bytes that this node knows it to be bound to.
    pub async fn lookup(&self, lookup: &Lookup) -> Result<View<Vec<Binding>>> {
        self.post(&["datasets", "lookup"], lookup).await
    }

    pub async fn why(&self, query: &NameQuery) -> Result<View<Why>> {
        self.ask(&["why"], query).await
    }

    pub async fn lineage(&self, query: &LineageQuery) -> Result<View<Lineage>> {
        self.ask(&["lineage"], query).await
    }

    pub async fn failures(&self, query: &NameQuery) -> Result<View<Vec<Failure>>> {
        self.ask(&["failures"], query).await
    }

    pub async fn good_runs(&self, query: &NameQuery) -> Result<View<Vec<crate::GoodRun>>> {
        self.ask(&["logs"], query).await
    }

    pub async fn flags(&self, query: &FlagsQuery) -> Result<View<Page<Flag>>> {
        self.ask(&["flags"], query).await
    }

    pub async fn nodes(&self, query: &ViewQuery) -> Result<View<Vec<NodeStatus>>> {
        self.ask(&["nodes"], query).await
    }

    /// Which nodes have each version of each kind's program.
    pub async fn kinds(&self, query: &ViewQuery) -> Result<View<Vec<KindVersion>>> {
        self.ask(&["kinds"], query).await
    }

    /// The nodes that this one has been in contact with, the most recent first.
    pub async fn contacts(&self) -> Result<View<Vec<Contact>>> {
        json(self.request(Method::GET, &["contacts"])).await
    }

    /// The results that became readable here after the cursor.
    pub async fn feed(&self, query: &FeedQuery) -> Result<Feed> {
        self.ask(&["feed"], query).await
    }

    /// Every run and copy token that the node knows: the core's `TokenSnapshot`, in postcard.
    pub async fn tokens(&self) -> Result<Bytes> {
        Ok(send(self.request(Method::GET, &["tokens"])).await?.bytes().await?)
    }

    async fn ask<T: DeserializeOwned>(&self, path: &[&str], query: &impl Serialize) -> Result<T> {
        json(self.request(Method::GET, path).query(query)).await
    }

    async fn post<T: DeserializeOwned>(&self, path: &[&str], body: &impl Serialize) -> Result<T> {
        json(self.request(Method::POST, path).json(body)).await
    }

    /// In Prometheus's text format.
    pub async fn metrics(&self) -> Result<String> {
        let url = self.base.join("/metrics").expect("it is a valid path");
        Ok(send(self.http.get(url).bearer_auth(&self.credential)).await?.text().await?)
    }

    fn request(&self, method: Method, path: &[&str]) -> RequestBuilder {
        let mut url = self.base.clone();
        url.path_segments_mut().expect("an http URL has a path").extend(path);
        self.http
            .request(method, url)
            .bearer_auth(&self.credential)
            .header(headers::AUTHOR, &self.author)
    }
}

/// A dataset on its way from a node. Damaged or cut bytes end in an error, never early.
pub struct Download {
    pub content: Content,
    response: Response,
}

impl Download {
    pub async fn chunk(&mut self) -> Result<Option<Bytes>> {
        Ok(self.response.chunk().await?)
    }

    pub async fn bytes(self) -> Result<Bytes> {
        Ok(self.response.bytes().await?)
    }
}

fn content(response: &Response) -> Option<Content> {
    let header = |name: &str| response.headers().get(name)?.to_str().ok();
    Some(Content {
        hash: header(headers::HASH)?.to_owned(),
        size: header("content-length")?.parse().ok()?,
        tree: header(headers::TREE)?.parse().ok()?,
        state: serde_json::from_value(header(headers::STATE)?.into()).ok()?,
        provisional: header(headers::PROVISIONAL)?.parse().ok()?,
        withdrawn: header(headers::WITHDRAWN)?.parse().ok()?,
        // A node of 0.2.0 does not say.
        flagged: header(headers::FLAGGED) == Some("true"),
        uncompared: header(headers::UNCOMPARED) == Some("true"),
        in_doubt: header(headers::IN_DOUBT) == Some("true"),
        revised: header(headers::REVISED) == Some("true"),
        outdated: header(headers::OUTDATED) == Some("true"),
        empty: header(headers::EMPTY) == Some("true"),
    })
}

async fn send(request: RequestBuilder) -> Result<Response> {
    let response = request.send().await?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let problem = serde_json::from_slice(&response.bytes().await?);
    Err(problem.map_or_else(|_| Error::Garbled(format!("status {status}")), Error::Refused))
}

async fn json<T: DeserializeOwned>(request: RequestBuilder) -> Result<T> {
    let body = send(request).await?.bytes().await?;
    serde_json::from_slice(&body).map_err(|error| Error::Garbled(error.to_string()))
}
