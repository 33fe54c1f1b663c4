//! A fault that lasts must not fill the log.

use std::fmt::Arguments;
use std::time::{Duration, Instant};

const GAP: Duration = Duration::from_secs(60);

/// Logs at most once a minute.
#[derive(Default)]
pub struct Warning(Option<Instant>);

impl Warning {
    pub fn give(&mut self, text: Arguments<'_>) {
        if self.0.is_none_or(|last| last.elapsed() >= GAP) {
            tracing::warn!("{text}");
            self.0 = Some(Instant::now());
        }
    }
}
