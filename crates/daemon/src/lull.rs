//! Lets the daemon's periodic looks rest while the node has nothing to do, since each wakeup costs power.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout_at};

/// A lull begins once the node has written and answered nothing for this long.
const ONSET: Duration = Duration::from_secs(10);
/// In a lull, only what others do to the node's disk and files is left to look for.
const RESTING_GAP: Duration = Duration::from_secs(30);

pub struct Lull {
    begins: Mutex<Instant>,
    has_ended: Notify,
}

impl Default for Lull {
    fn default() -> Self {
        Self { begins: Mutex::new(Instant::now() + ONSET), has_ended: Notify::new() }
    }
}

impl Lull {
    /// Puts the next lull off, and tells whether that ended one.
    pub fn stir(&self) -> bool {
        let now = Instant::now();
        let was_on = std::mem::replace(&mut *self.begins.lock(), now + ONSET) <= now;
        if was_on {
            self.has_ended.notify_waiters();
        }
        was_on
    }

    /// How long to wait for a look that has this gap while the node is busy.
    pub fn gap(&self, usual: Duration) -> Duration {
        if *self.begins.lock() <= Instant::now() { usual.max(RESTING_GAP) } else { usual }
    }

    /// Waits for at most that long, or until the lull ends.
    pub async fn rest(&self, usual: Duration) {
        let ended = self.has_ended.notified();
        if self.gap(usual) == usual {
            return sleep(usual).await;
        }
        // All looks are taken together.
        let begins = *self.begins.lock();
        let gaps = begins.elapsed().div_duration_f64(RESTING_GAP) as u32 + 1;
        _ = timeout_at((begins + RESTING_GAP * gaps).into(), ended).await;
    }
}

#[tokio::test]
async fn a_look_rests_in_a_lull_and_is_taken_as_soon_as_that_ends() {
    use futures_util::FutureExt;

    let (lull, usual) = (Lull::default(), Duration::from_millis(1));
    *lull.begins.lock() = Instant::now();
    assert_eq!(lull.gap(usual), RESTING_GAP);
    let mut rest = std::pin::pin!(lull.rest(usual));
    assert_eq!(rest.as_mut().now_or_never(), None);
    assert!(lull.stir());
    assert_eq!((rest.now_or_never(), lull.gap(usual)), (Some(()), usual));
}
