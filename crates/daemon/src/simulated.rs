//! The API's own handlers, for a node that the simulator drives.
//!
//! One call is served at a time, on the caller's thread, so its course depends on nothing but the node.
//! A simulated node has sizes and hashes, and no bytes. So a read gives only its headers, and the calls that
//! need bytes or a socket are of no use here: the batch read, the search of folders, and the feed.

use std::cell::Cell;
use std::path::Path;
use std::sync::{Arc, mpsc};

use axum::Router;
use axum::http::{Request, Response};
use bytes::Bytes;
use corvid_core::Node;
use corvid_core::fleet::Fleet;
use corvid_core::ids::StartId;
use corvid_core::time::Millis;
use corvid_formats::Source;
use corvid_store::{Opened, Options};
use tokio::runtime::{Builder, Runtime};
use tower_service::Service;

use crate::charter::Charter;
use crate::clock::Clock;
pub use crate::handle::Answer;
use crate::handle::{Handle, Input, Kinds, Shared};
use crate::mail::Register;
use crate::programs::Guard;
use crate::{Error, api};

/// The handlers ask a charter only which programs are missing, and a simulated node needs none.
const WITHOUT_PROGRAMS: &str = "name = 'none'\nmax_drift_ppm = 0\n[[node]]\nname = 'n{1..3}'\nrole = 'rover'\nstorage = '1 GB'\nslots = 1";

thread_local! {
    static IS_SERVING: Cell<bool> = const { Cell::new(false) };
}

/// Whether this thread is serving a simulated node.
pub(crate) fn is_on() -> bool {
    IS_SERVING.get()
}

/// What stands in for the engine. An answer that it drops fails its call, as when a node stops.
pub trait Driver {
    /// Lets the answer out once the change is durable.
    fn change(&mut self, change: impl FnOnce(&mut Node, Millis) -> Answer);
    /// Lets the answer out once all that the query could see is durable.
    fn query(&mut self, query: impl FnOnce(&Node, Millis) -> Answer);
}

/// What the servers of one fleet share. Puts are staged in its store, and never committed.
pub struct Hall {
    runtime: Runtime,
    opened: Opened,
    programs: Arc<Guard>,
}

/// The API of one start of a node.
pub struct Server {
    handle: Handle,
    inputs: mpsc::Receiver<Input>,
    router: Router,
}

impl Hall {
    /// `folder` is for scratch.
    pub fn open(folder: &Path) -> Result<Self, Error> {
        let options = Options {
            owner: "simulator".into(),
            reserve_bytes: 0,
            log_bytes: 1 << 20,
            on_rot: Box::new(drop),
        };
        let charter = Charter::parse(&Source::new("fleet.toml", WITHOUT_PROGRAMS))?;
        Ok(Self {
            runtime: Builder::new_current_thread().enable_time().build()?,
            opened: corvid_store::open(folder, options)?,
            programs: Arc::new(Guard::new(Arc::new(charter), Default::default(), &[])),
        })
    }

    pub fn server(&self, fleet: Arc<Fleet>, start: StartId) -> Server {
        let settings = format!(
            "name = {:?}\nfleet = ''\nmission_epoch = '2030-01-01T00:00:00Z'\ndata = ''\n\
             keys = '/dev/null/keys'\napi.credential = ''",
            fleet.node(start.node).name
        );
        let (sender, inputs) = mpsc::channel();
        let handle = Handle(Arc::new(Shared {
            settings: toml::from_str(&settings).expect("these settings are whole"),
            kinds: Kinds { fleet, programs: self.programs.clone() }.into(),
            knows_first_witnesses: true,
            start,
            clock: Clock::new(1.0),
            store: self.opened.store.clone(),
            damage: Vec::new(),
            counters: Default::default(),
            mail: Register::of(&[]),
            event_log: None,
            inputs: sender,
            places: Default::default(),
            syncing: Default::default(),
            unchecked: Default::default(),
            lull: Default::default(),
            kept_inputs: Default::default(),
            notices: tokio::sync::broadcast::Sender::new(1),
        }));
        Server { router: api::without_door(handle.clone()), handle, inputs }
    }

    /// Serves a call that has shown the full credential.
    pub fn call(
        &self,
        server: &Server,
        request: Request<Vec<u8>>,
        driver: &mut impl Driver,
    ) -> Response<Bytes> {
        let call = server.router.clone().call(request.map(axum::body::Body::from));
        self.run(server, driver, async {
            let Ok(response) = call.await;
            let (head, body) = response.into_parts();
            let body = axum::body::to_bytes(body, usize::MAX).await;
            Response::from_parts(head, body.expect("no disk can cut it short"))
        })
    }

    /// Does once what a real node's API does every few seconds.
    pub fn do_chores(&self, server: &Server, driver: &mut impl Driver) {
        let handle = server.handle.clone();
        self.run(server, driver, async move { _ = api::put_missing_lists(&handle).await });
    }

    fn run<T: Send + 'static>(
        &self,
        server: &Server,
        driver: &mut impl Driver,
        work: impl Future<Output = T> + Send + 'static,
    ) -> T {
        IS_SERVING.set(true);
        let outcome = self.runtime.block_on(async {
            let work = tokio::spawn(work);
            while !work.is_finished() {
                tokio::task::yield_now().await;
                for input in server.inputs.try_iter() {
                    match input {
                        Input::Change(change) => driver.change(change),
                        Input::Query(query) | Input::Peek(query) => driver.query(query),
                        Input::Event(event) => driver.change(|node, now| {
                            node.handle(now, event);
                            Box::new(|| ())
                        }),
                        _ => unreachable!("the API asks nothing else of a node that has no bytes"),
                    }
                }
            }
            work.await
        });
        IS_SERVING.set(false);
        outcome.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
    }
}
