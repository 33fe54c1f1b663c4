//! Packs whose transfer has ended, and which are being synced and checked.
//!
//! A resumed pack is read back from the disk, which can outlast its session and several more. No session
//! waits for that. The node takes the fetch for ended with the session, so it may drop the pack or ask for it again.

use std::collections::HashMap;

use corvid_core::ids::{NodeId, PackId};
use corvid_core::io::Event;
use corvid_store::{Error, Incoming};

use crate::handle::{Handle, Input};

/// News for the engine of a pack from this peer.
pub enum Arrival {
    Checking(NodeId, PackId),
    /// With what can now be [finished](Incoming::finish) at once.
    Checked(NodeId, PackId, Result<Box<Incoming>, Error>),
}

/// The engine's list of the checks that are under way.
#[derive(Default)]
pub struct Arrivals(HashMap<PackId, Check>);

struct Check {
    /// The peer that the node believes it is fetching the pack from.
    source: Option<NodeId>,
    is_awaited_throughout: bool,
    /// Letters have brought the pack too, and their assembly decides.
    is_superseded: bool,
}

impl Check {
    fn awaited_from(source: Option<NodeId>) -> Self {
        Self { source, is_awaited_throughout: true, is_superseded: false }
    }
}

/// Returns at once. The engine hears of the check before it hears of the session's end.
pub fn check(handle: &Handle, peer: NodeId, pack: PackId, incoming: Result<Incoming, Error>) {
    handle.send(Input::Arrival(Arrival::Checking(peer, pack)));
    let handle = handle.clone();
    tokio::spawn(async move {
        let checked = async { handle.checked(incoming?).await.map(Box::new) }.await;
        if matches!(checked, Err(Error::Full(_))) {
            // The store takes no byte of a pack until there is room for all that remain.
            handle.tell(Event::Arriving(pack, 0));
            handle.clear_inodes(1, Some(pack)).await;
        }
        handle.send(Input::Arrival(Arrival::Checked(peer, pack, checked)));
    });
}

impl Arrivals {
    pub fn begin(&mut self, peer: NodeId, pack: PackId) {
        self.0.insert(pack, Check::awaited_from(Some(peer)));
    }

    pub fn link_down(&mut self, peer: NodeId) {
        for check in self.0.values_mut().filter(|check| check.source == Some(peer)) {
            (check.source, check.is_awaited_throughout) = (None, false);
        }
    }

    /// Has a check that is under way answer a new fetch too, and says if there is one.
    pub fn join(&mut self, peer: NodeId, pack: PackId) -> bool {
        let Some(check) = self.0.get_mut(&pack) else { return false };
        (check.source, check.is_awaited_throughout) = (Some(peer), false);
        true
    }

    pub fn supersede(&mut self, pack: PackId) {
        if let Some(check) = self.0.get_mut(&pack) {
            check.is_superseded = true;
        }
    }

    pub fn is_awaited_throughout(&self, pack: PackId) -> bool {
        self.0.get(&pack).is_some_and(|check| check.is_awaited_throughout)
    }

    /// What the node is to be told, before anything else.
    pub fn end(
        &mut self,
        handle: &Handle,
        peer: NodeId,
        pack: PackId,
        incoming: Result<Box<Incoming>, Error>,
    ) -> Option<Event> {
        let check = self.0.remove(&pack).unwrap_or(Check::awaited_from(Some(peer)));
        let failure = check.source.map(|source| Event::FetchFailed(source, pack));
        if check.is_superseded {
            return failure;
        }
        let error = match incoming.and_then(|incoming| incoming.finish()) {
            Ok(manifest) => {
                handle.counters().packs_fetched.add(1);
                return Some(Event::Fetched(peer, manifest));
            }
            Err(error) => error,
        };
        let name = handle.fleet().node(peer).name.clone();
        match error {
            // Evictions race with requests, and the writer reports a full disk once.
            Error::Incomplete(_) | Error::NotStored(_) | Error::Full(_) => {
                tracing::debug!(peer = name, %error, "a fetch failed");
            }
            _ => tracing::warn!(peer = name, %error, "a fetch failed"),
        }
        handle.counters().fetches_failed.add(1);
        failure
    }
}
