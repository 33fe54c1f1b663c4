//! Runs that wait, without a slot or a thread, for a hash that takes long enough to be worth sharing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{Mutex, OwnedMutexGuard, Semaphore, SemaphorePermit};

/// A hash that takes longer is shared among the runs that end meanwhile.
pub const SLOW_HASH: Duration = Duration::from_millis(20);
/// A node that stops loses the results that wait.
pub const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// Hashes begin this many times as far apart as they take, after a burst of so many.
const SPACING: u32 = 10;
const BURST: u32 = 3;
/// With so many taken, jobs that end keep their slots. An output that is a file takes several.
const PLACES: usize = 512;
const PLACES_OF_FILE: u32 = 8;

pub struct Turns {
    places: Semaphore,
    paces: parking_lot::Mutex<BTreeMap<String, Arc<Mutex<Pace>>>>,
}

impl Default for Turns {
    fn default() -> Self {
        Self { places: Semaphore::new(PLACES), paces: Default::default() }
    }
}

impl Turns {
    pub async fn place(&self, is_file: bool) -> SemaphorePermit<'_> {
        let count = if is_file { PLACES_OF_FILE } else { 1 };
        self.places.acquire_many(count).await.expect("it is never closed")
    }

    /// Runs get their turns at a program in the order in which they ask.
    pub async fn take(&self, program: &str) -> OwnedMutexGuard<Pace> {
        let pace = self.paces.lock().entry(program.to_owned()).or_default().clone();
        pace.lock_owned().await
    }

    /// Waits until a hash may begin, for a run that ended then.
    pub async fn pause(&self, pace: &mut Pace, took: Duration, ended: Instant) {
        let is_crowded = || self.places.available_permits() < PLACES / 2;
        while !pace.begins(Instant::now(), took, ended, is_crowded()) {
            tokio::time::sleep(SLOW_HASH).await;
        }
    }
}

#[derive(Default)]
pub struct Pace {
    /// When the last hash began, and until when hashes have used their share.
    last: Option<(Instant, Instant)>,
}

impl Pace {
    /// A crowd would soon stop the slots, so it waits only for as long as the last hash took.
    fn begins(&mut self, now: Instant, took: Duration, ended: Instant, is_crowded: bool) -> bool {
        let gap = (took * SPACING).min(LONGEST_PAUSE);
        let credit = now + gap * BURST;
        let is_due = self.last.is_none_or(|(began, spent_until)| {
            spent_until <= credit || now >= ended + gap || is_crowded && now >= began + took * 2
        });
        if is_due {
            self.last = Some((now, self.last.map_or(now, |it| it.1).clamp(now, credit) + gap));
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashes_take_a_tenth_of_the_time_and_half_under_a_crowd() {
        let (start, took) = (Instant::now(), Duration::from_millis(200));
        for (is_crowded, expected) in [(false, 100..=105), (true, 500..=505)] {
            let (mut pace, mut now, mut ended, mut hashes) = (Pace::default(), start, start, 0);
            while now < start + took * 1000 {
                if pace.begins(now, took, ended, is_crowded) {
                    (ended, now, hashes) = (now, now + took, hashes + 1);
                } else {
                    now += SLOW_HASH;
                }
            }
            assert!(expected.contains(&hashes), "{hashes}");
        }
    }
}
