//! Deciding what becomes of a pack that a reader could not read whole.
//!
//! The node deletes a pack whole, so its sound items are moved out first. Bytes that the disk
//! refuses to read are not known to be wrong, and are tried again. They are replaced as soon as the
//! node has the same bytes elsewhere.
//!
//! The node's thread does the first step of each pass over the pack, which is all of it for most.
//! The rest is done off the thread, while the node goes on.

mod inquest;
mod unchecked;

use std::collections::BTreeMap;

use corvid_core::Node;
use corvid_core::ids::PackId;
use corvid_core::io::Staged;
use corvid_core::time::{HOUR, MINUTE, Millis};
use corvid_store::{Error, Salvage, Store};
use tokio::sync::oneshot;

pub use self::inquest::Inquest;
use self::inquest::{Copies, Pass};
pub use self::unchecked::{Served, Unchecked};
use crate::handle::{Handle, Input};

/// A pack that stays unreadable for this long is fetched again, if another node keeps it.
const PATIENCE: Millis = 10 * MINUTE;

pub struct Doubts {
    handle: Handle,
    runtime: tokio::runtime::Handle,
    /// The packs that have neither been read nor given up.
    packs: BTreeMap<PackId, Doubt>,
    /// Those of which a pass is under way off the thread, each with whoever waits for the ruling.
    away: BTreeMap<PackId, Vec<oneshot::Sender<()>>>,
}

#[derive(Clone, Copy, Default)]
struct Doubt {
    since: Millis,
    /// When the latest try began.
    tried_at: Millis,
    retry_at: Millis,
    /// Its sound items have been copied out, so that they can travel without it.
    is_salvaged: bool,
    /// The node has stopped counting on some of its items.
    is_set_aside: bool,
}

#[derive(Default)]
pub struct Ruling {
    /// Sound items for the node to store again, by their index in the pack.
    pub saved: Vec<(u32, Staged)>,
    pub delete: bool,
}

/// What follows a pass.
enum Next {
    Pass(Box<Inquest>),
    /// The doubt is over.
    Settle(Ruling),
    /// The pack is kept, to be tried again.
    Retry(Ruling),
}

impl Ruling {
    fn deletion() -> Self {
        Self { delete: true, ..Self::default() }
    }
}

impl Doubts {
    pub fn new(handle: Handle, runtime: tokio::runtime::Handle) -> Self {
        Self { handle, runtime, packs: BTreeMap::new(), away: BTreeMap::new() }
    }

    /// The packs that are to be tried again now.
    pub fn due(&mut self, node: &Node, now: Millis) -> Vec<PackId> {
        self.packs.retain(|&pack, _| node.has_pack(pack));
        let due = self.packs.iter().filter(|(_, doubt)| doubt.retry_at <= now);
        due.map(|(&pack, _)| pack).filter(|pack| !self.away.contains_key(pack)).collect()
    }

    /// The store must have all the node's writes.
    pub fn judge(&mut self, pack: PackId, node: &mut Node) -> Ruling {
        let now = self.handle.now();
        if !node.needs_salvage(pack) {
            self.packs.remove(&pack);
            return Ruling::deletion();
        }
        let doubt = self.packs.entry(pack).or_insert(Doubt { since: now, ..Doubt::default() });
        if now < doubt.retry_at || self.away.contains_key(&pack) {
            return Ruling::default();
        }
        doubt.tried_at = now;
        let first = Inquest::read(self.handle.store(), pack, true);
        self.go_on(pack, first.map(Next::Pass), node)
    }

    /// The same, once a pass that left the thread is over.
    pub fn resume(&mut self, inquest: Box<Inquest>, node: &mut Node) -> Ruling {
        let pack = inquest.pack;
        let waiting = self.away.remove(&pack).unwrap_or_default();
        let Some(doubt) = self.packs.get_mut(&pack).filter(|_| node.has_pack(pack)) else {
            return Ruling::default();
        };
        let next = doubt.after(*inquest, node, self.handle.store());
        let ruling = self.go_on(pack, next, node);
        for reply in waiting {
            self.answer_once_ruled(pack, reply);
        }
        ruling
    }

    /// The answer is that `reply` is dropped.
    pub fn answer_once_ruled(&mut self, pack: PackId, reply: oneshot::Sender<()>) {
        if let Some(waiting) = self.away.get_mut(&pack) {
            waiting.push(reply);
        }
    }

    fn go_on(&mut self, pack: PackId, mut next: Result<Next, Error>, node: &mut Node) -> Ruling {
        let doubt = self.packs.get_mut(&pack).expect("the caller has found it");
        let (ruling, is_settled) = loop {
            let mut inquest = match next {
                Ok(Next::Pass(inquest)) => inquest,
                Ok(Next::Settle(ruling)) => break (ruling, true),
                Ok(Next::Retry(ruling)) => break (ruling, false),
                Err(Error::NotStored(_)) => break (Ruling::deletion(), true),
                Err(error) => {
                    tracing::error!(%pack, %error, "cannot salvage a rotten pack");
                    break (Ruling::default(), false);
                }
            };
            while !inquest.step() {
                // An open pack is small, and must take no item between its reading and its deletion.
                if !inquest.is_open {
                    self.send_away(inquest);
                    return Ruling::default();
                }
            }
            next = doubt.after(*inquest, node, self.handle.store());
        };
        let now = self.handle.now();
        doubt.retry_at = now + doubt.tried_at.saturating_sub(doubt.since).clamp(MINUTE, HOUR);
        if is_settled {
            self.packs.remove(&pack);
        }
        ruling
    }

    fn send_away(&mut self, inquest: Box<Inquest>) {
        self.away.insert(inquest.pack, Vec::new());
        let handle = self.handle.clone();
        self.runtime.spawn(async move {
            handle.send(Input::Examined(handle.in_steps(inquest, |it| it.step()).await));
        });
    }
}

impl Doubt {
    fn after(&mut self, inquest: Inquest, node: &mut Node, store: &Store) -> Result<Next, Error> {
        let Inquest { pack, is_open, pass } = inquest;
        let read = |may_mend| Inquest::read(store, pack, may_mend).map(Next::Pass);
        let pass = match pass {
            // It has been mended, or deleted and fetched again.
            Pass::Reading { salvaging, may_mend, .. } if !salvaging.is_current() => {
                return read(may_mend);
            }
            Pass::Reading { error: Some(error), .. } => return Err(error),
            Pass::Reading { salvaging, may_mend, .. } => {
                let seen = salvaging.finish();
                let twins_of = |&(index, _): &(u32, _)| {
                    node.same_bytes(pack, index).map(move |twin| (index, twin))
                };
                let twins = Vec::from_iter(seen.unreadable.iter().flat_map(twins_of));
                if !may_mend || twins.is_empty() {
                    return Ok(self.rule(pack, is_open, seen, node, store));
                }
                Pass::Mending(Copies::of(store, twins.into_iter()), seen.unreadable)
            }
            Pass::Mending(copies, unreadable) => {
                for (index, bytes) in copies.made {
                    let item = unreadable.iter().find(|item| item.0 == index);
                    // If it fails, the reading finds the item as it was.
                    store.mend(item.expect("only those were copied").1, bytes).ok();
                }
                return read(false);
            }
            Pass::Rescuing(Copies { error: Some(error), .. }) => {
                tracing::error!(%pack, %error, "cannot salvage a rotten pack");
                return Ok(Next::Retry(Ruling::default()));
            }
            Pass::Rescuing(copies) => {
                self.is_salvaged = !copies.made.is_empty();
                let saved = copies.made.into_iter().map(|(index, copy)| (index, store.hold(copy)));
                return Ok(Next::Retry(Ruling { saved: saved.collect(), delete: false }));
            }
        };
        Ok(Next::Pass(Box::new(Inquest { pack, is_open, pass })))
    }

    fn rule(
        &mut self,
        pack: PackId,
        is_open: bool,
        seen: Salvage,
        node: &mut Node,
        store: &Store,
    ) -> Next {
        let is_patient = self.tried_at < self.since + PATIENCE;
        // What was set aside counts again once it is in a new pack.
        if seen.wrong == 0 && seen.unreadable.is_empty() && !self.is_set_aside {
            return Next::Settle(Ruling::default());
        } else if seen.unreadable.is_empty() || !is_patient && !node.is_last_copy(pack) {
            let saved = seen.sound.into_iter().map(|item| (item.index, store.hold_in_place(item)));
            return Next::Settle(Ruling { saved: saved.collect(), delete: true });
        }
        tracing::error!(%pack, "the disk cannot read a pack; keeping it to try again");
        for &(index, _) in seen.unreadable.iter().filter(|_| !is_patient) {
            self.is_set_aside |= node.set_aside_result(pack, index);
        }
        if is_patient || self.is_salvaged {
            return Next::Retry(Ruling::default());
        }
        let wanted = seen.sound.iter().filter(|item| !node.has_other_copy(pack, item.index));
        let pass = Pass::Rescuing(Copies::of(store, wanted.map(|item| (item.index, item.extent))));
        Next::Pass(Box::new(Inquest { pack, is_open, pass }))
    }
}
