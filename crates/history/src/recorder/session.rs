//! The way to each node, the clock, and the file that calls are written to.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use corvid_api::{Binding, Client, Code, Content, Dataset, GetQuery, Lookup};
use corvid_harness::LocalFleet;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::watch;
use crate::Error;
use crate::layout::Layout;
use crate::record::*;

/// Mission seconds that a call may take.
const PATIENCE_S: f64 = 100.0;

pub enum Nodes {
    Local(Arc<LocalFleet>),
    Remote(Vec<Remote>),
}

#[derive(Clone)]
pub struct Remote {
    pub client: Client,
    pub address: String,
    pub credential: String,
}

pub struct Session {
    pub header: Header,
    pub layout: Layout,
    pub numbers: BTreeMap<String, usize>,
    nodes: Nodes,
    origin: Instant,
    path: PathBuf,
    log: Mutex<Log>,
}

struct Log {
    entries: Vec<Arc<Entry>>,
    /// Holds the first error, once there is one.
    file: io::Result<BufWriter<File>>,
}

impl Session {
    pub fn new(
        nodes: Nodes,
        layout: Layout,
        time_scale: f64,
        path: &Path,
    ) -> Result<Arc<Self>, Error> {
        let file = Ok(BufWriter::new(File::create(path).map_err(Error::file(path))?));
        let began = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as Ms;
        let header = Header { version: VERSION, began, time_scale, nodes: layout.members() };
        let log = Mutex::new(Log { entries: Vec::new(), file });
        let session = Self {
            numbers: header.numbers(),
            header,
            layout,
            nodes,
            origin: Instant::now(),
            path: path.into(),
            log,
        };
        session.write(Entry::Header(session.header.clone()));
        Ok(Arc::new(session))
    }

    pub fn ids(&self) -> Range<usize> {
        0..self.header.nodes.len()
    }

    pub fn name(&self, node: usize) -> &str {
        &self.header.nodes[node].name
    }

    pub fn now(&self) -> Ms {
        self.header.began + self.origin.elapsed().as_millis() as Ms
    }

    pub async fn sleep(&self, mission_s: f64) {
        tokio::time::sleep(Duration::from_millis(self.header.real(mission_s))).await;
    }

    pub fn write(&self, entry: Entry) {
        let mut log = self.log.lock();
        if let Ok(file) = &mut log.file {
            let written = serde_json::to_writer(&mut *file, &entry).map_err(io::Error::from);
            if let Err(error) = written.and_then(|()| file.write_all(b"\n")) {
                log.file = Err(error);
            }
        }
        log.entries.push(Arc::new(entry));
    }

    pub fn write_call(&self, node: usize, sent: Ms, exchange: Exchange) {
        let call = Call { node: self.name(node).into(), sent, got: self.now(), exchange };
        self.write(Entry::Call(call));
    }

    /// From now on [`Self::entries`] gives only the header and what follows.
    pub fn begin_epilogue(&self) {
        self.write(Entry::Epilogue(self.now()));
        self.log.lock().entries.truncate(1);
    }

    pub fn entries(&self) -> Vec<Arc<Entry>> {
        self.log.lock().entries.clone()
    }

    pub fn finish(&self) -> Result<(), Error> {
        let closed = Err(io::ErrorKind::BrokenPipe.into());
        let file = std::mem::replace(&mut self.log.lock().file, closed);
        file.and_then(|mut file| file.flush()).map_err(Error::file(&self.path))
    }

    /// Gives the time of sending, and what came of it.
    pub async fn call<T, F>(&self, node: usize, call: impl FnOnce(Client) -> F) -> (Ms, Outcome<T>)
    where
        F: Future<Output = Result<T, corvid_api::Error>>,
    {
        self.call_within(PATIENCE_S, node, call).await
    }

    /// The same, with a patience of its own in mission seconds.
    pub async fn call_within<T, F>(
        &self,
        patience_s: f64,
        node: usize,
        call: impl FnOnce(Client) -> F,
    ) -> (Ms, Outcome<T>)
    where
        F: Future<Output = Result<T, corvid_api::Error>>,
    {
        let sent = self.now();
        let attempt = async { Some(call(self.client(node).await?).await) };
        let patience = Duration::from_millis(self.header.real(patience_s));
        let outcome = match tokio::time::timeout(patience, attempt).await {
            Ok(Some(Ok(answer))) => Outcome::Done(answer),
            Ok(Some(Err(corvid_api::Error::Refused(problem)))) => Outcome::Refused(problem.code),
            _ => Outcome::Silence,
        };
        (sent, outcome)
    }

    async fn client(&self, node: usize) -> Option<Client> {
        match &self.nodes {
            Nodes::Remote(remotes) => Some(remotes[node].client.clone()),
            Nodes::Local(fleet) => {
                let process = fleet.node(self.name(node));
                if let Some(status) = process.exited() {
                    let status = format!("{status}: {}", process.log_tail());
                    self.write(Entry::Exited {
                        node: process.name().into(),
                        at: self.now(),
                        status,
                    });
                }
                process.client().await.ok()
            }
        }
    }

    /// One of the node's metrics, for which [`Client`] has no call.
    pub async fn gauge(&self, node: usize, name: &str) -> Option<u64> {
        let (address, credential) = match &self.nodes {
            Nodes::Remote(remotes) => {
                (remotes[node].address.clone(), remotes[node].credential.clone())
            }
            Nodes::Local(fleet) => {
                let read = |file| fs::read_to_string(fleet.node(self.name(node)).dir().join(file));
                (read("api-address").ok()?, read("credential").ok()?)
            }
        };
        let request =
            format!("GET /metrics HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", credential.trim());
        let (mut stream, mut text) =
            (TcpStream::connect(address.trim()).await.ok()?, String::new());
        stream.write_all(request.as_bytes()).await.ok()?;
        stream.read_to_string(&mut text).await.ok()?;
        text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
    }

    /// Asks the node to bring a dataset from others. A later read tells whether it did.
    pub async fn fetch(&self, node: usize, name: &str) {
        self.call(node, |client| async move { client.fetch(vec![name.into()]).await }).await;
    }

    /// Asks whether the node has these names, and records its answer for each.
    pub async fn look(&self, node: usize, names: Vec<String>) {
        let lookup = Lookup { names, stale: true };
        let ask = async |client: Client| client.lookup(&lookup).await;
        let (sent, Outcome::Done(view)) = self.call(node, ask).await else { return };
        for Binding { name, datasets, .. } in view.answer {
            let found = datasets.iter().map(|row| Item::new(&name, &row.hash)).collect();
            self.write_call(node, sent, Exchange::Look { name, found });
        }
    }

    /// A full rover can take a second copy, pass it on and delete it between two polls. So it is
    /// asked as soon as another node names it as a keeper.
    pub fn ask_keepers<'a>(self: &Arc<Self>, node: usize, rows: impl Iterator<Item = &'a Dataset>) {
        let kept = rows.flat_map(|row| {
            let keepers = row.keepers.iter().filter_map(|peer| self.numbers.get(&peer.node));
            let rovers =
                keepers.filter(|&&keeper| keeper != node && self.header.nodes[keeper].rover);
            rovers.map(|&keeper| (keeper, row.name.clone()))
        });
        for (keeper, names) in kept.into_group_map() {
            let session = self.clone();
            tokio::spawn(async move { session.look(keeper, names).await });
        }
    }

    /// Reads what the name stands for, or with a hash, those bytes even if they are withdrawn.
    /// Returns whether the answer is one that asking again would not change.
    pub async fn read(&self, node: usize, name: &str, hash: Option<String>) -> bool {
        let plain = hash.is_none();
        let query = GetQuery { hash, withdrawn: !plain, ..GetQuery::named(name) };
        let get = |client: Client| async move {
            let download = client.get(&query).await?;
            let Content { state, provisional, withdrawn, flagged, .. } = download.content;
            let claimed = Item::new(name, &download.content.hash);
            let received = Item::of(name, &download.bytes().await?);
            Ok(Reading { claimed, received, state, provisional, withdrawn, flagged })
        };
        let (sent, outcome) = self.call(node, get).await;
        let settled = matches!(outcome, Outcome::Done(_) | Outcome::Refused(Code::Withdrawn));
        self.write_call(node, sent, Exchange::Read { name: name.into(), plain, outcome });
        settled
    }

    /// Reads every dataset that the node lists, but for those in `done`, to which it adds.
    pub async fn read_all(&self, node: usize, done: &mut BTreeSet<Item>) {
        if let (_, Outcome::Done(datasets)) = self.call(node, watch::datasets).await {
            for dataset in datasets {
                let item = Item::new(&dataset.name, &dataset.hash);
                if !done.contains(&item) && self.read(node, &dataset.name, Some(dataset.hash)).await
                {
                    done.insert(item);
                }
            }
        }
    }
}
