//! What a driver tells the audit. Every time here is true mission time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use corvid_core::ids::{Hash, NodeId, PackId, PlanId, StartId};
use corvid_core::io::Notice;
use corvid_core::ledger::trust::Ruling;
use corvid_core::ledger::undoing::OrderId;
use corvid_core::node::TokenSnapshot;
use corvid_core::pack::SharedManifest;
use corvid_core::time::{Millis, SECOND};
use corvid_formats::scenario::FaultKind;
use serde::{Deserialize, Serialize};

use crate::comparisons::is_behind;
use crate::costs::Cost;

/// Promise 5 covers contacts that last this long.
pub const AGREEMENT_TIME: Millis = 60 * SECOND;
/// Promise 5 covers contacts that are at least this fast, each way.
pub const AGREEMENT_BPS: u64 = 250_000;
/// No exchange of several round trips fits in a minute on a link with much more delay than this.
pub const AGREEMENT_DELAY: Millis = 2 * SECOND;

/// Something that happened on one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Evidence {
    /// The process started, so this clock read 0.
    Started(StartId),
    /// The node took a raw dataset.
    Produced { name: String, hash: Hash },
    /// The node refused a raw dataset for lack of room.
    Refused,
    /// The node took the scenario's submission with this index.
    Submitted { submission: usize, plan: PlanId },
    /// The node made an edition or a revision, which has these bytes. `heard` is as in [`Self::Held`].
    Derived { plan: PlanId, bytes: Vec<u8>, heard: Option<Vec<String>> },
    /// The node has just minted tokens of this repeat, while it had the definitions of these derived plans.
    MadeRepeat { plan: PlanId, bytes: Vec<u8>, known: Vec<PlanId> },
    /// The node is about to be asked for one of the scenario's releases.
    ReleaseAsked(Vec<String>),
    /// It has answered the releases that it was asked for.
    ReleaseAnswered,
    /// The node has answered a pin, a plan or a retry, which it was `asked` for at that time.
    Held {
        hold: Hold,
        asked: Millis,
        /// The released prefixes that it knew of then. Without them it is taken to have known all.
        heard: Option<Vec<String>>,
    },
    /// The node is about to be asked for an unpin or a cancel.
    Lifting(Hold),
    /// A cancel with this id is about to take effect. One that was only begun does so if a start finds it.
    Cancelling { id: OrderId, submission: usize, tasks: Vec<Range<u32>> },
    /// The node has answered a retry, which it was `asked` for at that time. These tasks took it.
    Retried { asked: Millis, submission: usize, tasks: Vec<Range<u32>> },
    /// A pack's manifest and all its bytes became durable. Report it before the notices that
    /// waited for the same sync.
    Stored(SharedManifest),
    /// The node deleted a pack's bytes.
    Dropped(PackId),
    /// At this moment, the node's disk has these bytes intact in a pack that is still open.
    HoldsOpen(Hash),
    /// The node told its clients this.
    Told(Notice),
    /// The same as [`Notice::Saved`], from a driver that has only the pack's id.
    SaidSaved(PackId),
    /// A task's process ended, or was killed.
    Ran(Run),
    /// The same for a check, whose output is thrown away.
    Checked(Run),
    /// A fault replaced the disk with one that holds these packs whole: none after `destroy` or
    /// `wipe`, the old ones after `rollback`.
    DiskReplaced(Vec<SharedManifest>),
    /// A fault of the scenario struck the node.
    Fault(FaultKind),
    /// A fault flipped a bit of this pack.
    Rotted(PackId),
    /// The disk that a fault has just put in place holds this pack, with a bit that had flipped on it.
    RottenAlready(PackId),
    /// Someone read the disk and found exactly these packs whole. One that is missing with no
    /// fault or deletion to explain it counts as deleted now.
    Inspected(Vec<SharedManifest>),
    /// Every fault so far has been repaired, so no lost copy is excused any longer.
    Repaired,
    /// From now on the node's clock runs this much fast, or slow, over restarts too.
    Drift { ppm: f64 },
    /// Some of the node's runs give wrong bytes for this long.
    WrongResults { lasting: Millis },
    /// The node is about to be given an operator's word on this one.
    Ruled(NodeId, Ruling),
    /// The node has been in contact with a peer for [`AGREEMENT_TIME`] at [`AGREEMENT_BPS`] or
    /// more, and both were running throughout. Report it for one of the two only.
    Contact(Box<Contact>),
    /// Such a contact, in which [`Contact::gap`] found nothing.
    Agreed,
    /// Such a contact, at whose start or end a node that no fault had touched gave no tokens.
    Unanswered { peer: NodeId, cause: String },
    /// The node and a peer agreed, this long after their contact began.
    Rejoined { peer: NodeId, took: Millis, metadata_bytes: u64 },
    /// What the node, as its home, expects of the submission with this index.
    Foresaw { submission: usize, foreseen: crate::report::Foreseen },
    /// The node has merged a delta of the writer's state from letters, and lacks this of it.
    Merged { writer: NodeId, gap: Option<String> },
}

impl Evidence {
    /// Holds a reader's tokens against those that the writer knew as it cut the delta.
    pub fn merged(writer: NodeId, theirs: &TokenSnapshot, mine: &TokenSnapshot) -> Self {
        let mut shards = theirs.shards.iter();
        let lacked =
            shards.find(|(key, theirs)| mine.get(*key).is_none_or(|it| is_behind(it, theirs)));
        Self::Merged { writer, gap: lacked.map(|(key, _)| format!("some of {key:?}")) }
    }
}

/// What keeps data from being deleted on release. A plan goes by its index among the submissions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Hold {
    Pins { on: NodeId, names: Vec<String> },
    Plan(usize),
    Tasks { submission: usize, tasks: Vec<Range<u32>> },
}

/// A task process's own record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    /// The task's name.
    pub name: String,
    pub began: Millis,
    /// `None` if it failed or was killed.
    pub output: Option<Hash>,
}

/// The tokens that two nodes knew at each end of a contact: this node's first, then the peer's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Contact {
    pub peer: NodeId,
    pub before: [Arc<TokenSnapshot>; 2],
    pub after: [Arc<TokenSnapshot>; 2],
    /// The driver measured a stall of the host that excuses a late agreement.
    pub stalled: bool,
}

impl Contact {
    /// Checks it on the caller's thread, and lets go of the snapshots unless they show a gap.
    pub fn into_evidence(self) -> Evidence {
        match self.gap() {
            Some(_) => Evidence::Contact(Box::new(self)),
            None => Evidence::Agreed,
        }
    }

    /// Which of the two lacked something at the end, and what.
    ///
    /// A node answers for every shard that it knows at the end.
    pub fn gap(&self) -> Option<(usize, String)> {
        (0..2).find_map(|own| {
            let (after, theirs) = (&self.after[own], &self.before[1 - own]);
            let lacked = theirs
                .shards
                .iter()
                .find(|(key, theirs)| after.get(*key).is_some_and(|mine| is_behind(mine, theirs)));
            let gap = lacked
                .and_then(|shard| after.lacks(&TokenSnapshot { shards: vec![shard.clone()] }));
            // A shard that it no longer has would otherwise pass as one that it never knew.
            let mut known = self.before[own].shards.iter().map(|(key, _)| key);
            let lost = known.find(|&&key| after.get(key).is_none());
            Some((own, gap.or_else(|| Some(format!("{:?}, which it had known", lost?)))?))
        })
    }
}

/// What the driver counted over the whole run.
#[derive(Clone, Debug, Default)]
pub struct Totals {
    /// At full size.
    pub payload_bytes: u64,
    pub metadata_bytes: u64,
    /// Empty if the driver cannot see inside the links.
    pub metadata_by_kind: BTreeMap<String, u64>,
    /// Indexed by [`NodeId`].
    pub costs: Vec<Cost>,
}

/// A task whose right answer the audit wants.
#[derive(Clone, Copy, Debug)]
pub struct Question<'a> {
    pub name: &'a str,
    pub kind: &'a str,
    /// Those that its program sees.
    pub inputs: &'a [Hash],
    /// All by their positions, with `None` for those that it does without.
    pub given: &'a [Option<Hash>],
    pub is_accepted: bool,
    /// Whether it runs, and on which of `inputs`, is decided by bytes that the audit does not read.
    pub is_unsettled: bool,
    /// At full size.
    pub output_bytes: u64,
}

/// Gives the hash of a task's right output, or `None` for a program that it cannot recompute.
pub type Answer = Box<dyn Fn(Question<'_>) -> Option<Hash> + Send>;

#[cfg(test)]
mod tests {
    use corvid_core::ids::PlanId;
    use corvid_core::ledger::Ledger;
    use corvid_core::ledger::task::TaskCell;

    use super::*;

    fn knowing(tasks: u32) -> Arc<TokenSnapshot> {
        let mut ledger = Ledger::default();
        let closed = TaskCell { closed: true, ..TaskCell::default() };
        ledger.add_to_tasks(PlanId([0; 8]), 0..tasks, closed);
        Arc::new(ledger.tokens())
    }

    /// Whether a rover is at fault that knew this many tokens at the start, and `knows` of 9 at the end.
    fn is_at_fault(knew: u32, knows: u32) -> bool {
        let (before, after) = ([knowing(knew), knowing(9)], [knowing(knows), knowing(9)]);
        Contact { peer: NodeId(1), before, after, stalled: false }.gap().is_some()
    }

    #[test]
    fn a_rover_answers_for_a_shard_that_it_did_not_know_at_first() {
        assert!(is_at_fault(0, 5) && is_at_fault(1, 5));
    }

    #[test]
    fn no_rover_is_excused_a_shard_that_it_forgot() {
        assert!(is_at_fault(1, 0));
        assert!(!is_at_fault(0, 0) && !is_at_fault(1, 9));
    }
}
