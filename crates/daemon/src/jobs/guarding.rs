//! Asking the [`Guard`] about one run's program. Its files may lie on a mount that hangs, so none of the
//! node's own threads touches them.

use std::sync::Arc;
use std::time::Instant;

use corvid_core::fleet::Kind;
use corvid_runner::Reach;

use super::JobError;
use crate::programs::{Baseline, Guard};

pub struct Guarded<'a> {
    guard: &'a Arc<Guard>,
    name: &'a str,
    reach: Reach,
}

impl<'a> Guarded<'a> {
    pub fn new(guard: &'a Arc<Guard>, name: &'a str, kind: &Kind) -> Self {
        Self { guard, name, reach: guard.reach(kind) }
    }

    pub async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&Guard, &str) -> T + Send + 'static,
    ) -> Result<T, JobError> {
        let (guard, name) = (self.guard.clone(), self.name.to_owned());
        let answer = self.reach.attempt(move || question(&guard, &name)).await;
        Ok(answer.inspect_err(|_| self.guard.note_refusal())?)
    }

    /// Asks what takes a hash from after this time. If that is slow, it first waits for others to share it.
    pub async fn ask_in_turn<T: Send + 'static>(
        &self,
        since: Instant,
        question: impl FnOnce(&Guard, &str) -> T + Send + 'static,
    ) -> Result<T, JobError> {
        let Self { guard, name, .. } = self;
        let Some(took) = guard.slow_hash(name) else { return self.ask(question).await };
        let mut turn = guard.turns.take(guard.program_of(name)).await;
        if !guard.is_hashed_since(name, since) {
            guard.turns.pause(&mut turn, guard.slow_hash(name).unwrap_or(took), since).await;
        }
        self.ask(question).await
    }

    /// Fails unless the program may run.
    pub async fn baseline(&self) -> Result<Baseline, JobError> {
        let allowed = |guard: &Guard, name: &str| {
            Some(guard.baseline(name)).filter(|it| guard.allows(name, &it.identity))
        };
        self.ask(allowed).await?.ok_or_else(|| JobError::Replaced(self.name.to_owned()))
    }
}
