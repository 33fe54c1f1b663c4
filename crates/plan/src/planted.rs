//! Bugs that tests plant, to show that the audit would catch each one, and marks on rare branches,
//! to show that the swarm reaches them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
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
    /// A keeper lets released data go without waiting for word of the holds on it.
    DeleteUnswept,
    /// A pin holds no release back.
    IgnorePins,
    /// A task that has yet to run holds no release of its inputs back.
    IgnoreInputs,
    /// A node keeps neither the names nor the fingerprints of what it deletes.
    ForgetNames,
    /// A delta of a correspondent's state is merged though an earlier one is missing.
    MergePastGap,
    /// The driver posts letters before the writes behind them are durable.
    PostBeforeSync,
    /// A letter's time in the post, by the wall clocks, is added to the bounds on leases' clocks.
    CreditLightTime,
    /// A node takes any whole delta for proof that it has caught up.
    CatchUpOnReplay,
    /// The most urgent of the names that a node lacks take all places in its requests.
    AskByRankAlone,
    /// Pinned copies make way as readily as idle ones.
    EvictPinsEarly,
}

static IN_PROCESS: OnceLock<Bug> = OnceLock::new();

thread_local! {
    static ON_THREAD: Cell<Option<Bug>> = const { Cell::new(None) };
    static COVERED: RefCell<BTreeSet<&'static str>> = const { RefCell::new(BTreeSet::new()) };
}

/// Marks a rare branch. A test finds each mark in the source, and fails if the swarm never reaches it.
#[macro_export]
macro_rules! cover {
    ($mark:literal) => {
        if $crate::planted::POSSIBLE {
            $crate::planted::reach($mark);
        }
    };
}

#[doc(hidden)]
pub fn reach(mark: &'static str) {
    COVERED.with_borrow_mut(|marks| marks.insert(mark));
}

/// The [`cover!`] marks that nodes have reached on this thread.
pub fn covered() -> BTreeSet<&'static str> {
    COVERED.with_borrow(Clone::clone)
}

impl Bug {
    pub const ALL: [Self; 17] = [
        Self::AcknowledgeBeforeSync,
        Self::EvictOnStaleCount,
        Self::ClaimEarly,
        Self::VoteTwice,
        Self::SkipBatch,
        Self::ReleaseUnheard,
        Self::StaySkipped,
        Self::DeleteUnswept,
        Self::IgnorePins,
        Self::IgnoreInputs,
        Self::ForgetNames,
        Self::MergePastGap,
        Self::PostBeforeSync,
        Self::CreditLightTime,
        Self::CatchUpOnReplay,
        Self::AskByRankAlone,
        Self::EvictPinsEarly,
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
