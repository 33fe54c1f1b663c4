//! When a route is open, and how fast it takes letters.

use std::io;
use std::time::Duration;

use corvid_core::ids::NodeId;
use corvid_core::time::{MINUTE, Millis};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Endpoint, Passes, Route, Way, bundles, datagrams, folder};
use crate::pass::{Oracle, Outlook, Pass, Scales, Terms};
use crate::warning::Warning;

/// A new forecast is followed within this time.
const LOOK_GAP: Millis = MINUTE;
/// In a fast rehearsal, looks are no closer than this, unless a contact begins or ends.
const REAL_LOOK_GAP: Duration = Duration::from_millis(100);
const PAUSE_AFTER_FAULT: Duration = Duration::from_secs(1);
const READY_LIMIT: Duration = Duration::from_secs(30);

pub enum Outlet {
    Folder(folder::Outbox),
    Bundles(bundles::Client, Endpoint),
    Datagrams(datagrams::Transmitter),
}

/// A fault ends the pass, and another begins once the carrier works. So the node knows to repeat itself.
pub async fn serve(
    route: Route,
    mut outlet: Outlet,
    oracle: Oracle,
    scales: Scales,
    passes: Passes,
) {
    let Some(peer) = route.peer else { return };
    let mut warning = Warning::default();
    let change_from = async |terms| loop {
        let (now, lasting) = route.terms(oracle(peer).await);
        if now != terms {
            return now;
        }
        let gap = LOOK_GAP.max((REAL_LOOK_GAP.as_millis() as f64 * scales.time) as Millis);
        sleep(scales.real(lasting.min(gap))).await;
    };
    loop {
        let Some(terms) = change_from(None).await else { continue };
        let fault = tokio::select! {
            _ = change_from(Some(terms)) => continue,
            Err(fault) = outlet.carry(peer, terms, scales, &passes) => fault,
        };
        warning.give(format_args!("cannot post letters, and will keep trying: {fault}"));
        sleep(PAUSE_AFTER_FAULT).await;
    }
}

impl Route {
    /// `None` while it is closed. With it comes the time for which that holds.
    fn terms(&self, outlook: Outlook) -> (Option<Terms>, Millis) {
        let (mut terms, lasting) = match outlook {
            Outlook::Closed { lasting } if self.bps.is_none() => return (None, lasting),
            Outlook::Closed { lasting } => (Terms::default(), lasting),
            Outlook::Open { lasting, terms } => (terms, lasting),
            Outlook::Silent => (Terms::default(), Millis::MAX),
        };
        terms.bps = self.bps.or(terms.bps);
        if matches!(self.way, Way::Datagrams(_)) {
            terms.bps.get_or_insert(datagrams::UNKNOWN_BPS);
            terms.loss = self.loss.unwrap_or(terms.loss.max(datagrams::LEAST_LOSS));
        }
        (Some(terms), lasting)
    }
}

impl Outlet {
    async fn check(&mut self) -> io::Result<()> {
        match self {
            Self::Folder(outbox) => outbox.check().await,
            Self::Bundles(agent, _) => agent.register().await,
            Self::Datagrams(transmitter) => transmitter.aim().await,
        }
    }

    /// Runs one pass.
    async fn carry(
        &mut self,
        peer: NodeId,
        terms: Terms,
        scales: Scales,
        passes: &Passes,
    ) -> io::Result<()> {
        timeout(READY_LIMIT, self.check()).await??;
        let (pass, mut postings) = Pass::begin(peer, terms);
        passes.send(pass).ok();
        while let Some((letter, taken)) = postings.recv().await {
            let due = Instant::now() + scales.airtime(&letter, letter.bytes.len(), terms.bps);
            // At once, so that the next letter is written while this one leaves.
            taken.send(()).ok();
            match self {
                Self::Folder(outbox) => outbox.put(letter.bytes).await?,
                Self::Bundles(agent, to) => agent.send(*to, &letter.bytes).await?,
                Self::Datagrams(transmitter) => transmitter.send(&letter, terms, scales).await?,
            }
            sleep_until(due).await;
        }
        Ok(())
    }
}
