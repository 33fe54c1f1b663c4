//! When a route is open, and how fast it takes letters.

use std::io;
use std::pin::pin;
use std::time::Duration;

use corvid_core::ids::NodeId;
use corvid_core::time::{MINUTE, Millis};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Endpoint, Passes, Route, Way, bpv7, datagrams, folder};
use crate::pass::{Oracle, Outlook, Pass, Posting, Scales, Terms};
use crate::warning::Warning;

/// A new forecast is followed within this time.
const LOOK_GAP: Millis = MINUTE;
/// In a fast rehearsal, looks are no closer than this, unless a contact begins or ends.
const REAL_LOOK_GAP: Duration = Duration::from_millis(100);
const PAUSE_AFTER_FAULT: Duration = Duration::from_secs(1);
const READY_LIMIT: Duration = Duration::from_secs(30);

pub enum Outlet {
    Folder(folder::Outbox),
    Bpv7Bundles(bpv7::Client, Endpoint),
    Datagrams(datagrams::Transmitter),
}

pub struct Timetable {
    pub peer: NodeId,
    pub route: Route,
    pub oracle: Oracle,
    pub scales: Scales,
}

impl Timetable {
    /// A fault ends the pass, and another begins once the carrier works. So the node knows to
    /// repeat itself.
    pub async fn serve(self, mut outlet: Outlet, passes: Passes) {
        let mut warning = Warning::default();
        loop {
            let Some(terms) = self.wait_for(|now| now.is_some()).await else { continue };
            if let Err(fault) = self.run_pass(&mut outlet, terms, &passes).await {
                let way = &self.route.way;
                warning.give(format_args!(
                    "cannot post letters, and will keep trying: {way}: {fault}"
                ));
                sleep(PAUSE_AFTER_FAULT).await;
            }
        }
    }

    async fn wait_for(&self, is_wanted: impl Fn(Option<Terms>) -> bool) -> Option<Terms> {
        let gap = LOOK_GAP.max((REAL_LOOK_GAP.as_millis() as f64 * self.scales.time) as Millis);
        loop {
            let (now, lasting) = self.route.terms((self.oracle)(self.peer).await);
            if is_wanted(now) {
                return now;
            }
            sleep(self.scales.real(lasting.min(gap))).await;
        }
    }

    async fn run_pass(&self, outlet: &mut Outlet, terms: Terms, passes: &Passes) -> io::Result<()> {
        timeout(READY_LIMIT, outlet.check()).await??;
        let (pass, mut postings) = Pass::begin(self.peer, terms);
        passes.send(pass).ok();
        let mut changed = pin!(self.wait_for(|now| now != Some(terms)));
        loop {
            let posting = tokio::select! {
                Some(posting) = postings.recv() => posting,
                _ = &mut changed => return Ok(()),
            };
            let mut sending = pin!(outlet.send(posting, terms, self.scales));
            tokio::select! {
                sent = &mut sending => sent?,
                // Where two contacts touch, the letter that is under way goes on.
                next = &mut changed => return if next.is_some() { sending.await } else { Ok(()) },
            }
        }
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
            Self::Bpv7Bundles(agent, _) => agent.register().await,
            Self::Datagrams(transmitter) => transmitter.aim().await,
        }
    }

    /// Says "taken" early, so that the next letter is written while this one leaves.
    async fn send(
        &mut self,
        (letter, taken): Posting,
        terms: Terms,
        scales: Scales,
    ) -> io::Result<()> {
        let due = Instant::now() + scales.airtime(&letter, letter.bytes.len(), terms.bps);
        match self {
            Self::Folder(outbox) => outbox.put(letter.bytes).await?,
            Self::Bpv7Bundles(agent, to) => agent.send(*to, &letter.bytes).await?,
            Self::Datagrams(transmitter) => {
                taken.send(()).ok();
                return transmitter.send(&letter, terms, scales).await;
            }
        }
        taken.send(()).ok();
        sleep_until(due).await;
        Ok(())
    }
}
