//! The node's process: its signals, and starting the node again when its disk fails it or its
//! fleet changes.

use std::io;
use std::net::TcpListener;
use std::time::{Duration, Instant};

use corvid_core::policy::Policy;
use tokio::runtime::Runtime;
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::api::refuse_all;
use crate::error::Error;
use crate::leftover::Turns;
use crate::mount::Mount;
use crate::settings::Timestamp;
use crate::setup::Setup;
use crate::{allocator, panics, start};

const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// Clients are refused during a pause that is longer.
const LONGEST_SILENCE: Duration = Duration::from_secs(1);

/// Runs a node until SIGTERM or SIGINT.
///
/// A node whose commit fails has told nobody of it. It is dropped and a new one started from the
/// disk, as after a crash, for as long as it takes: nobody is there to restart a rover.
pub fn run(mut setup: Setup, policy: impl Fn() -> Box<dyn Policy>) -> Result<(), Error> {
    allocator::fix_thresholds();
    panics::end_the_process();
    let mut signals = Signals::new()?;
    // Bound once, so that clients wait for a new start instead of being turned away.
    let address = setup.settings.api.listen;
    let api = TcpListener::bind(address).map_err(|cause| Error::Api { address, cause })?;
    // At a high time scale, starting a little early would put the node hours ahead of the others.
    let early = setup.settings.mission_epoch.duration_since(Timestamp::now());
    let mut pause = (setup.settings.rehearsal.as_ref())
        .map_or(Duration::ZERO, |_| early.try_into().unwrap_or_default());
    if pause > LONGEST_PAUSE {
        tracing::warn!(?pause, "waiting for mission_epoch, which is ahead of the wall clock");
    }
    let (mut mount, mut turns, mut keeps_failing) =
        (Mount::recall(&setup)?, Turns::default(), false);
    loop {
        let sleep = async {
            tokio::select! {
                () = tokio::time::sleep(pause) => {}
                Ok(()) = refuse_all(&api, "the node's store fails"), if keeps_failing => {}
            }
            wait_for_disk(&mount, &api).await;
        };
        if signals.wait_for(sleep, || setup.refresh()).is_none() {
            return Ok(());
        }
        let began = Instant::now();
        let outcome = start::run(&mut setup, policy(), &api, &mut signals, &mut mount, &mut turns);
        mount.leave();
        let may_recover = mount.may_recover(outcome.as_ref().err());
        match outcome {
            Err(error) if may_recover && !signals.stopping => {
                pause = if began.elapsed() > LONGEST_PAUSE { Duration::ZERO } else { pause * 2 };
                pause = pause.clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
                keeps_failing = pause > LONGEST_SILENCE;
                tracing::error!(%error, ?pause, "the store failed; starting again from the disk");
            }
            Ok(Some(next)) => {
                tracing::info!(
                    "starting again, on a newer fleet file or program, or on the data disk"
                );
                (setup, pause, keeps_failing) = (next, Duration::ZERO, false);
            }
            outcome => return outcome.map(drop),
        }
    }
}

/// That may take long, so clients are not kept waiting.
async fn wait_for_disk(mount: &Mount, api: &TcpListener) {
    let Some(point) = mount.missing() else { return };
    tracing::error!(mount = %point.display(), "waiting for the data disk to be mounted");
    tokio::select! {
        biased;
        () = mount.wait() => {}
        _ = refuse_all(api, "the node's data disk is not mounted") => {}
    }
}

/// Listens on the main thread, with a runtime of its own that outlasts each start's.
pub struct Signals {
    runtime: Runtime,
    terminate: Signal,
    interrupt: Signal,
    hangup: Signal,
    stopping: bool,
}

impl Signals {
    fn new() -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let _inside = runtime.enter();
        Ok(Self {
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
            hangup: signal(SignalKind::hangup())?,
            stopping: false,
            runtime,
        })
    }

    /// Gives `None` if the process is told to stop first. Calls `reload` on each SIGHUP.
    pub fn wait_for<T>(
        &mut self,
        future: impl Future<Output = T>,
        mut reload: impl FnMut(),
    ) -> Option<T> {
        let outcome = self.runtime.block_on(async {
            let mut future = std::pin::pin!(future);
            loop {
                tokio::select! {
                    outcome = &mut future => return Some(outcome),
                    _ = self.terminate.recv() => return None,
                    _ = self.interrupt.recv() => return None,
                    _ = self.hangup.recv() => reload(),
                }
            }
        });
        self.stopping |= outcome.is_none();
        outcome
    }
}
