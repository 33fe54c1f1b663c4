//! Bugs that tests plant, to show that the audit would catch each one.

use std::cell::Cell;
use std::sync::OnceLock;

/// Whether this build can have a bug planted. Only tests ask for the feature, but cargo then gives
/// it to every program of the same command, so a release build ignores it.
pub const POSSIBLE: bool = cfg!(all(feature = "planted-bugs", debug_assertions));

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// The driver lets messages out before the writes behind them are durable.
    AcknowledgeBeforeSync,
    /// A node deletes its copy once it has heard of two, though its own may be one of them.
    EvictOnStaleCount,
    /// A lease counts as over at half its length.
    ClaimEarly,
    /// A voter backs every saved run of a task.
    VoteTwice,
    /// A contact's opening exchange leaves out the batches of tasks.
    SkipBatch,
    /// A release covers the packs below its horizon that its node had not heard of.
    ReleaseUnheard,
    /// A task that a seal has had skipped is never revived.
    StaySkipped,
}

static IN_PROCESS: OnceLock<Bug> = OnceLock::new();

thread_local! {
    static ON_THREAD: Cell<Option<Bug>> = const { Cell::new(None) };
}

impl Bug {
    pub const ALL: [Self; 7] = [
        Self::AcknowledgeBeforeSync,
        Self::EvictOnStaleCount,
        Self::ClaimEarly,
        Self::VoteTwice,
        Self::SkipBatch,
        Self::ReleaseUnheard,
        Self::StaySkipped,
    ];

    /// Gives the bug to every node that runs on this thread.
    pub fn plant(self) {
        ON_THREAD.set(Some(self));
    }

    /// Gives the bug to every thread, unless they have one already.
    pub fn plant_in_process(self) {
        IN_PROCESS.get_or_init(|| self);
    }

    #[inline(always)]
    pub fn is_planted(self) -> bool {
        POSSIBLE && ON_THREAD.get().or(IN_PROCESS.get().copied()) == Some(self)
    }
}
