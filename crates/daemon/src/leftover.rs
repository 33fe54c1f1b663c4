//! When a node starts again for the sake of a store that it is not running on.
//!
//! If the data disk has no room for what the node has confirmed in a [side store](crate::mount), the two
//! take turns. A turn ends once the store has nothing unsaved, so that each is sent to the fleet.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use corvid_core::vault::PackSet;

use crate::handle::Handle;
use crate::mount::Mount;

/// In mission time, how often a node on its disk looks for room for the rest of a side store.
const RETRY: Duration = Duration::from_secs(3600);
/// How often one on a side store looks whether all is saved.
const LOOK: Duration = Duration::from_secs(60);
const LONGEST_TURN: Duration = Duration::from_secs(24 * 3600);

/// Why some of the other stores is left.
pub enum Leftover {
    NoRoom(Rest),
    /// The cause may have passed after this long.
    Failed(Duration),
}

/// What a side store has that the disk had no room for.
pub struct Rest {
    pub side: PathBuf,
    /// The node's own packs among it, which come first.
    pub own: PackSet,
    /// With less room than this, another try would bring nothing.
    pub least_bytes: u64,
    /// Only packs are left.
    pub are_facts_in: bool,
}

#[derive(Default)]
pub struct Turns {
    /// When this turn began, and whether it is a side store's.
    present: Option<(Instant, bool)>,
    /// The packs that a side store had when it had nothing unsaved.
    saved: PackSet,
}

impl Turns {
    /// Ends once a new start could serve more.
    pub async fn await_next(
        &mut self,
        handle: &Handle,
        mount: &mut Mount,
        leftover: Option<&Leftover>,
    ) {
        if !mount.is_data(&handle.settings().data) {
            return self.leave_side(handle, mount).await;
        }
        self.present.take_if(|(_, is_sides)| *is_sides || leftover.is_none());
        let Rest { side, own, least_bytes, .. } = match leftover {
            None => return std::future::pending().await,
            Some(Leftover::Failed(pause)) => return tokio::time::sleep(*pause).await,
            Some(Leftover::NoRoom(rest)) => rest,
        };
        let (since, _) = *self.present.get_or_insert((Instant::now(), false));
        let has_unsaved = !own.without(&self.saved).is_empty();
        let room = || handle.store().room().unwrap_or(0);
        // The disk may lack something that this does not count, such as inodes.
        let (at_first, due) = (room(), Instant::now() + mount.next_pause());
        loop {
            tokio::time::sleep(scaled(handle, RETRY)).await;
            let is_overdue = has_unsaved && since.elapsed() > scaled(handle, LONGEST_TURN);
            if room() > at_first.max(*least_bytes) && !is_overdue {
                return;
            } else if has_unsaved
                && look(handle).await.is_some_and(|is_saved| is_saved || is_overdue)
            {
                self.present = Some((Instant::now(), true));
                return mount.visit(side);
            } else if room() >= *least_bytes && Instant::now() >= due {
                return;
            }
        }
    }

    async fn leave_side(&mut self, handle: &Handle, mount: &mut Mount) {
        let visit = self.present.take().filter(|&(_, is_sides)| is_sides).map(|(since, _)| since);
        loop {
            match visit {
                Some(_) => tokio::time::sleep(scaled(handle, LOOK)).await,
                None => mount.await_disk().await,
            }
            // Before the look, so that no later put passes for saved.
            let packs = handle.store().whole_packs();
            if look(handle).await == Some(true) {
                self.saved = packs.with(&self.saved);
                return;
            } else if visit.is_none_or(|since| since.elapsed() > scaled(handle, LONGEST_TURN)) {
                return;
            }
        }
    }
}

fn scaled(handle: &Handle, span: Duration) -> Duration {
    span.div_f64(handle.settings().time_scale())
}

/// Whether all of the running store is saved. `None` until this start has met another node.
async fn look(handle: &Handle) -> Option<bool> {
    let seen = handle.peek(|node, now| {
        let node = node.inspect(now);
        node.caught_up().then(|| node.catalog())
    });
    Some(seen.await.ok()??.unsaved().0 == 0)
}
