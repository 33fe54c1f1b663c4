//! The node's letters: between the engine, the envelope, the carriers and the spool.

mod posting;
mod receiving;
mod register;
pub mod settings;
mod spooling;

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::Arc;

use corvid_core::ids::NodeId;
use corvid_core::io::Event;
use corvid_core::io::mail::{MailEffect, MailEvent, Piece};
use corvid_link::Roster;
use corvid_mail::{Carriers, Oracle, Outlook, PublicKey, Route, Sealer, Spool};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};

use self::posting::Desk;
pub(crate) use self::register::Register;
use self::spooling::Job;
use crate::handle::Handle;
use crate::holding::Held;
use crate::setup::Setup;

/// The spool's folder, in the data folder.
pub(crate) const SPOOL: &str = "spool";
/// In a rehearsal, pieces can be far smaller than the blocks that they take.
const LEAST_SPOOL_BYTES: u64 = 64 << 20;

/// The `[mail]` settings and the charter's keys, by node number.
#[derive(Clone, Default)]
pub struct Config {
    pub routes: Vec<Route>,
    pub keys: BTreeMap<NodeId, PublicKey>,
}

pub(crate) struct Office {
    handle: Handle,
    sealer: Sealer,
    roster: watch::Receiver<Roster>,
    /// Where a newcomer's charter goes.
    introductions: watch::Sender<Vec<u8>>,
    desks: Mutex<HashMap<NodeId, Desk>>,
    spool: mpsc::UnboundedSender<Job>,
}

/// Call before the disk is first measured, since what is spooled counts as free.
pub(crate) fn open_spool(setup: &Setup, handle: &Handle) -> Spool {
    // The node sets room aside for what it spools. This limit only backs that up.
    let limit = setup.fleet.node(setup.me).storage_bytes / setup.settings.data_scale();
    let spool = Spool::open(setup.settings.data.join(SPOOL), limit.max(LEAST_SPOOL_BYTES));
    handle.counters().spool_bytes.set(spool.disk_bytes());
    spool
}

impl Office {
    /// Runs on the present runtime, until that is dropped.
    pub fn open(
        setup: &Setup,
        handle: &Handle,
        roster: watch::Receiver<Roster>,
        spool: Spool,
    ) -> io::Result<Arc<Self>> {
        let (settings, me) = (&setup.settings, setup.me);
        let sealer =
            Sealer::new(me, &setup.links.credentials, roster.clone(), setup.mail.keys.clone())?;
        let mut carriers = Carriers::start(corvid_mail::Config {
            me,
            routes: setup.mail.routes.clone(),
            listen: settings.mail.listen,
            radios: settings.radios.clone(),
            oracle: oracle(handle.clone()),
            lifetime: setup.fleet.silence,
            time_scale: settings.time_scale(),
            data_scale: settings.data_scale(),
        })?;
        let (jobs, queue) = mpsc::unbounded_channel();
        let (introductions, desks) = Default::default();
        let office = Arc::new(Self {
            handle: handle.clone(),
            sealer,
            roster,
            introductions,
            desks,
            spool: jobs,
        });
        // An assembly that was cut short has moved its first pieces into the store.
        let moved = spool.packs().map(|pack| Piece::of(pack, 0..handle.store().received_of(pack)));
        for piece in spool.pieces().chain(moved.filter(|it| it.length > 0)) {
            office.tell(MailEvent::Spooled(piece));
        }
        tokio::spawn(spooling::run(handle.clone(), spool, queue));
        let running = office.clone();
        tokio::spawn(async move {
            let Carriers { passes, arrivals, unread, .. } = &mut carriers;
            tokio::join!(
                posting::run(&running, passes),
                receiving::run(&running, arrivals),
                receiving::count_unread(&running, unread)
            );
        });
        Ok(office)
    }

    pub fn introductions(&self) -> watch::Receiver<Vec<u8>> {
        self.introductions.subscribe()
    }

    /// Waits for nothing, since the engine calls it.
    pub fn carry_out(&self, effect: MailEffect) -> Held {
        let job = match effect {
            MailEffect::Post(peer, letter) => {
                let desk = self.desks.lock().get(&peer).cloned();
                return desk
                    .map_or(Held::Done, |it| Held::Answer(Box::new(move || it.post(letter))));
            }
            MailEffect::Spool(piece, bytes) => Job::Keep(piece, bytes.0),
            MailEffect::Assemble(manifest) => {
                Job::Assemble(Box::new(self.handle.store().receive(manifest)))
            }
            MailEffect::Unspool(pack) => Job::Delete(pack),
        };
        self.spool.send(job).ok();
        Held::Done
    }

    fn tell(&self, event: MailEvent) {
        self.handle.tell(Event::Mail(event));
    }
}

/// The node has the latest forecast that was published.
fn oracle(handle: Handle) -> Oracle {
    Arc::new(move |peer| {
        let (handle, me) = (handle.clone(), handle.me());
        Box::pin(async move {
            let outlook = handle.peek(move |node, now| {
                let node = node.inspect(now);
                Outlook::at(node.forecast().0, me, peer, node.mission_time())
            });
            outlook.await.unwrap_or(Outlook::Closed { lasting: u64::MAX })
        })
    })
}
