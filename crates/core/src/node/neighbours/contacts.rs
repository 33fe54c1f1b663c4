//! What a node learns from meeting others: how often each comes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use super::link_stats::LinkStats;
use super::watch::Watch;
use crate::ids::NodeId;
use crate::ledger::values::{Latest, Profile};
use crate::record::Gaps;
use crate::time::{HOUR, MINUTE, Millis, SECOND};
use crate::wire::Gauges;

/// A link is steady if the mean wait for it is under this.
const STEADY_WAIT: Millis = SECOND;
/// How many ended contacts are kept for the timeline: days of a lander's.
const KEPT_CONTACTS: usize = 4096;

/// A link is taken to be gone once a gap is twice its longest, or lasts this long.
const SURELY_GONE: Millis = 48 * HOUR;

/// What earlier starts learned weighs as much as this time of watching, at most.
const EARLIER_WEIGHT: Millis = 24 * HOUR;

/// What this start has seen of its neighbours.
#[derive(Debug, Default)]
pub struct Contacts {
    pub meetings: BTreeMap<NodeId, Meetings>,
    /// The latest contacts to end, on the local clock. None is missing after `complete_from`.
    pub ended: VecDeque<(NodeId, Range<Millis>)>,
    pub complete_from: Millis,
    /// It has steady links to most of the fleet, as on an ordinary network.
    pub well_connected: bool,
    pub links: LinkStats,
    pub watch: Watch,
    pub earlier: Option<Earlier>,
    /// As they stood at the end of the last start.
    pub earlier_gaps: BTreeMap<NodeId, Gaps>,
    /// The revision of the last profile that this start wrote.
    pub published: Option<u32>,
    /// How many of the [`EARLY_PROFILES`] are past.
    pub early_profiles: usize,
}

/// The mean waits that earlier starts published, and for how long a time they stand.
#[derive(Debug)]
pub struct Earlier {
    waits: BTreeMap<NodeId, Millis>,
    weight: Millis,
}

#[derive(Debug, Default)]
pub struct Meetings {
    pub count: u32,
    /// On the local clock. `None` while the link is up.
    pub parted: Option<Millis>,
    /// When the last session ended. A pass for letters counts as a meeting, but need bring no word.
    pub last_session: Option<Millis>,
    /// As `parted`, but by the [`Watch`].
    gap_from: Option<Millis>,
    /// The sum of the squares of the gaps between meetings, in seconds.
    gaps_squared: u64,
    longest_gap: Millis,
    /// What this node tells of its last session, if that was steady and broke.
    pub word_of_loss: Option<u64>,
    /// What it last said of itself, and when on the local clock.
    pub gauges: Option<(Gauges, Millis)>,
}

fn is_gone(Gaps { open, longest }: Gaps) -> bool {
    open > longest.saturating_mul(2).min(SURELY_GONE)
}

impl Contacts {
    pub fn meet(&mut self, peer: NodeId, now: Millis) {
        self.watch.meet(now);
        let now = self.watch.read(now);
        let Gaps { open, longest } = self.gaps(peer, now);
        let first = Meetings { gap_from: Some(0), ..Meetings::default() };
        let meetings = self.meetings.entry(peer).or_insert(first);
        let gap = meetings.gap_from.take().map_or(0, |from| (now - from) / SECOND);
        (meetings.parted, meetings.word_of_loss) = (None, None);
        meetings.gaps_squared += gap * gap;
        meetings.longest_gap = longest.max(open);
        meetings.count += 1;
    }

    pub fn part(&mut self, peer: NodeId, during: Range<Millis>) {
        let meetings = self.meetings.entry(peer).or_default();
        meetings.parted = Some(during.end);
        meetings.gap_from = Some(self.watch.read(during.end));
        if self.meetings.values().all(|it| it.parted.is_some()) {
            self.watch.left_alone(during.end);
        }
        if self.ended.len() == KEPT_CONTACTS {
            self.complete_from = self.ended.pop_front().map_or(0, |(_, oldest)| oldest.end);
        }
        self.ended.push_back((peer, during));
    }

    pub fn steady(&self, now: Millis) -> impl Iterator<Item = NodeId> {
        let now = self.watch.read(now);
        let limit = STEADY_WAIT * (now.max(HOUR) / SECOND);
        self.meetings.keys().copied().filter(move |&node| self.waited(node, now) < limit)
    }

    /// Takes up this node's own profile, if it is the first of an earlier start's to be seen. After
    /// a wipe that comes from a peer.
    pub fn recall(&mut self, Latest { revision, value }: &Latest<Profile>) {
        let is_earlier = self.published != Some(*revision) && !value.neighbours.is_empty();
        if is_earlier && self.earlier.is_none() {
            let waits = value.neighbours.iter().map(|&(node, it)| (node, u64::from(it) * MINUTE));
            let weight = (Millis::from(value.written_min) * MINUTE).clamp(HOUR, EARLIER_WEIGHT);
            self.earlier = Some(Earlier { waits: waits.collect(), weight });
        }
    }

    /// Those of this start or an earlier one.
    pub fn neighbours(&self) -> BTreeSet<NodeId> {
        let earlier = self.earlier.iter().flat_map(|earlier| earlier.waits.keys());
        self.meetings.keys().chain(earlier).chain(self.earlier_gaps.keys()).copied().collect()
    }

    /// `now` is by the [`Watch`].
    pub fn gaps(&self, node: NodeId, now: Millis) -> Gaps {
        let Some(Meetings { gap_from, longest_gap, .. }) = self.meetings.get(&node) else {
            let earlier = self.earlier_gaps.get(&node).copied().unwrap_or_default();
            return Gaps { open: earlier.open.saturating_add(now), ..earlier };
        };
        Gaps { open: gap_from.map_or(0, |from| now - from), longest: *longest_gap }
    }

    pub fn longest_gap(&self, node: NodeId, now: Millis) -> Millis {
        self.gaps(node, self.watch.read(now)).longest
    }

    /// For each neighbour, the mean wait from a random moment.
    pub fn waits(&self, now: Millis) -> impl Iterator<Item = (NodeId, Millis)> {
        let now = self.watch.read(now);
        self.neighbours().into_iter().map(move |node| {
            let earlier =
                self.earlier.as_ref().and_then(|it| Some((*it.waits.get(&node)?, it.weight)));
            let (wait, weight) = earlier.unwrap_or_default();
            let watched = (now + weight).max(HOUR) / SECOND;
            let mean = (self.waited(node, now) + wait * (weight / SECOND)) / watched;
            // A gap that spans many short starts adds next to nothing to the mean in any of them.
            let mean = if self.meetings.contains_key(&node) { mean } else { mean.max(now / 2) };
            // A link that is gone is slow to move the mean, so such a gap is taken to last as long again.
            let gaps = self.gaps(node, now);
            (node, if is_gone(gaps) { mean.max(gaps.open) } else { mean })
        })
    }

    /// Whether the link to the node is taken to be gone.
    pub fn has_left(&self, node: NodeId, now: Millis) -> bool {
        is_gone(self.gaps(node, self.watch.read(now)))
    }

    /// The waits for a node from each second of this start, added up. `now` is by the [`Watch`].
    fn waited(&self, node: NodeId, now: Millis) -> Millis {
        let (parted, squares) =
            self.meetings.get(&node).map_or((Some(0), 0), |it| (it.gap_from, it.gaps_squared));
        let open_gap = parted.map_or(0, |parted| (now - parted) / SECOND);
        (squares + open_gap * open_gap) * SECOND / 2
    }
}
