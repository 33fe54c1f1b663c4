//! Trying a disk that may be dead, without waiting for it.

use std::path::Path;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use super::table::Table;

/// Writes to the data folder now and then, on a thread of its own. That also sets off an automount.
pub struct Probe {
    /// The mount that it is about.
    mount: Option<u64>,
    due: Instant,
    running: Option<JoinHandle<bool>>,
}

impl Probe {
    /// It waits this long, unless another disk is mounted first.
    pub fn after(pause: Duration, table: &Table, place: &Path) -> Self {
        Self { mount: table.top(place).map(|it| it.id), due: Instant::now() + pause, running: None }
    }

    /// Whether a write has just succeeded. One that fails is repeated after the `gap`.
    pub fn poll(&mut self, table: &Table, place: &Path, gap: Duration) -> bool {
        if table.top(place).map(|it| it.id) != self.mount {
            *self = Self::after(Duration::ZERO, table, place);
        }
        if let Some(ended) = self.running.take_if(|it| it.is_finished()) {
            self.due = Instant::now() + gap;
            return ended.join().unwrap_or(false);
        } else if self.running.is_none() && Instant::now() >= self.due {
            let folder = table.automount(place).unwrap_or(place).to_owned();
            let write = move || corvid_store::takes_writes(&folder);
            self.running = thread::Builder::new().name("probe".into()).spawn(write).ok();
        }
        false
    }
}
