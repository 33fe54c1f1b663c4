//! Finding out that this node has heard all that the others knew at some moment.
//!
//! A *sweep* goes round the fleet, and every node signs it. A node takes a sweep only once it has
//! everything that the peer had when it sent it, and signs once it has acted on that. So a signature
//! never gets ahead of a fact that its node knew, by whatever ways the two travel, and the facts
//! themselves need no order.
//!
//! A fact can still fall behind, if its node hands it to one that has already signed, and then
//! loses its disk. A [`Ticket`] therefore takes two sweeps, one after the other.
//!
//! It can also be in a letter from a disk that is lost. So the node that wrote it passes sweeps on
//! unsigned for a while.
//!
//! Each signer also says how many nodes its fleet file has. So a sweep waits for a node that was added,
//! even if the one that began it has yet to take that file up.
//!
//! A node stores its sweeps no sooner than the facts that came with them.
//! So no old disk can bring back a signature without its facts.

use std::collections::BTreeMap;

use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

use crate::ids::{NodeId, StartId};
use crate::planted::Bug;

const SWEEPS_A_TICKET: u32 = 2;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sweep {
    /// It replaces those of the same node that have a lower number, or the same and a lower start.
    number: u32,
    by: StartId,
    signed: Signers,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Stretches", into = "Stretches")]
struct Signers {
    nodes: RangeInclusiveSet<u16>,
    /// The most nodes in the fleet file of any of them, or 0 if none has said.
    among: u16,
}

/// Signers as they are sent: how far each stretch begins after the last ended, and how far it goes
/// on. A sweep that waits for a few nodes takes a few bytes, in a fleet of any size. No stretch
/// begins where another ended, so a pair that says so holds `among` instead.
#[derive(Serialize, Deserialize)]
struct Stretches(Vec<(u16, u16)>);

impl From<Signers> for Stretches {
    fn from(signers: Signers) -> Self {
        let (mut stretches, mut last) = (Vec::new(), 0);
        for nodes in signers.nodes {
            stretches.push((nodes.start() - last, nodes.end() - nodes.start()));
            last = *nodes.end();
        }
        stretches.extend((signers.among > 0).then_some((0, signers.among)));
        Self(stretches)
    }
}

impl From<Stretches> for Signers {
    fn from(stretches: Stretches) -> Self {
        let (mut signers, mut last) = (Self::default(), 0_u16);
        for (gap, more) in stretches.0 {
            if gap == 0 && !signers.nodes.is_empty() {
                signers.among = more;
                continue;
            }
            let first = last.saturating_add(gap);
            last = first.saturating_add(more);
            signers.nodes.insert(first..=last);
        }
        signers
    }
}

impl Sweep {
    /// Whether joining `other` in would change nothing.
    fn includes(&self, other: &Self) -> bool {
        let (mine, theirs) = ((self.number, self.by), (other.number, other.by));
        let has = |nodes| self.signed.nodes.gaps(nodes).next().is_none();
        mine > theirs
            || mine == theirs
                && self.signed.among >= other.signed.among
                && other.signed.nodes.iter().all(has)
    }

    fn unsigned(&self, nodes: usize) -> impl Iterator<Item = NodeId> {
        let others = self.signed.nodes.gaps(&(0..=u16::MAX)).flatten().map(NodeId);
        others.take_while(move |node| node.index() < nodes)
    }
}

/// The latest sweep of each node that has begun one.
#[derive(Clone, Debug, Default, Serialize)]
pub struct SweepSet(BTreeMap<NodeId, Sweep>);

impl SweepSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Tells whether it changed.
    pub fn join(&mut self, sweep: &Sweep) -> bool {
        match self.0.get_mut(&sweep.by.node) {
            Some(known) if known.includes(sweep) => return false,
            Some(known) if (known.number, known.by) == (sweep.number, sweep.by) => {
                known.signed.nodes.extend(sweep.signed.nodes.iter().cloned());
                known.signed.among = known.signed.among.max(sweep.signed.among);
            }
            _ => _ = self.0.insert(sweep.by.node, sweep.clone()),
        }
        true
    }

    /// Those that would change `other`.
    pub fn news_for(&self, other: &Self) -> Vec<Sweep> {
        let is_known = |it: &Sweep| other.0.get(&it.by.node).is_some_and(|had| had.includes(it));
        self.0.values().filter(|sweep| !is_known(sweep)).cloned().collect()
    }
}

/// Stands for a moment. Once it has passed, this node has every fact that
/// any node which is not retired knew then, or came to know before it had all that this node knew then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket(u32);

/// What a node keeps over a restart. A sweep can take longer than any start on its way lasts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedSweeps {
    known: Vec<Sweep>,
    ended: u32,
    wanted: u32,
    under_way: Option<(u32, StartId)>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Sweeps {
    me: StartId,
    known: SweepSet,
    /// How many of its own this node has seen end, and how many its tickets call for.
    ended: u32,
    wanted: u32,
    under_way: Option<(u32, StartId)>,
    #[serde(skip)]
    is_unsaved: bool,
    #[serde(skip)]
    withholds_signature: bool,
    /// It signs none, not even its own.
    #[serde(skip)]
    abstains: bool,
    /// Whether some that it knows may lack its signature.
    #[serde(skip)]
    owes_signature: bool,
}

impl Sweeps {
    pub fn new(me: StartId) -> Self {
        Self {
            me,
            known: SweepSet::default(),
            ended: 0,
            wanted: 0,
            under_way: None,
            is_unsaved: false,
            withholds_signature: false,
            abstains: false,
            owes_signature: false,
        }
    }

    pub fn resume(
        me: StartId,
        SavedSweeps { known, ended, wanted, under_way }: SavedSweeps,
    ) -> Self {
        let known = SweepSet(known.into_iter().map(|sweep| (sweep.by.node, sweep)).collect());
        Self { known, ended, wanted, under_way, owes_signature: true, ..Self::new(me) }
    }

    pub fn saved_sweeps(&self) -> SavedSweeps {
        let Self { ended, wanted, under_way, .. } = *self;
        SavedSweeps { known: self.known.0.values().cloned().collect(), ended, wanted, under_way }
    }

    /// What to save, if that has changed since the last call.
    pub fn take_unsaved(&mut self) -> Option<SavedSweeps> {
        std::mem::take(&mut self.is_unsaved).then(|| self.saved_sweeps())
    }

    /// It changes whenever one of this node's own begins or ends.
    pub fn stage(&self) -> (u32, bool) {
        (self.ended, self.under_way.is_some())
    }

    fn own(&self) -> Option<&Sweep> {
        self.known.0.get(&self.me.node).filter(|it| self.under_way == Some((it.number, it.by)))
    }

    /// A ticket for this moment. Every contact in the fleet carries some bytes for each node that has asked.
    pub fn ask(&mut self) -> Ticket {
        let wanted = self.ended + u32::from(self.under_way.is_some()) + SWEEPS_A_TICKET;
        self.is_unsaved |= self.wanted < wanted;
        self.wanted = self.wanted.max(wanted);
        Ticket(wanted)
    }

    /// The same, but a sweep that is under way begins again, so that signatures tell of this moment.
    pub fn ask_afresh(&mut self) -> Ticket {
        self.is_unsaved |= self.under_way.take().is_some();
        self.ask()
    }

    /// Whether the node has acted on all that this one knew as it took the ticket, and has been heard since.
    pub fn has_answered(&self, ticket: Ticket, node: NodeId) -> bool {
        let has_signed = self.own().is_some_and(|it| it.signed.nodes.contains(&node.0));
        ticket.0 < self.ended + SWEEPS_A_TICKET + u32::from(has_signed)
    }

    pub fn has_passed(&self, ticket: Ticket) -> bool {
        ticket.0 <= self.ended || Bug::DeleteUnswept.is_planted()
    }

    /// They are for a peer that has everything that this node has now.
    pub fn known(&self) -> &SweepSet {
        &self.known
    }

    pub fn withhold_signature(&mut self, withholds: bool) {
        self.withholds_signature = withholds || self.abstains;
        self.owes_signature |= self.withholds_signature;
    }

    /// For a node that has facts on a disk which is away.
    pub fn abstain(&mut self, abstains: bool) {
        self.abstains = abstains;
        self.withhold_signature(self.withholds_signature);
    }

    /// Signs what a peer knew, as one of so many `nodes`, and tells whether that was news. This node must
    /// have all that the peer had then, and have acted on it. How it came by either does not matter.
    pub fn sign(&mut self, heard: SweepSet, nodes: usize) -> bool {
        let (me, mut is_news) = (self.me.node.0, false);
        let mut heard = Vec::from_iter(heard.0.into_values());
        if !self.withholds_signature && std::mem::take(&mut self.owes_signature) {
            heard
                .extend(self.known.0.values().filter(|it| !it.signed.nodes.contains(&me)).cloned());
        }
        for mut sweep in heard {
            if !self.withholds_signature {
                sweep.signed.nodes.insert(me..=me);
                sweep.signed.among = sweep.signed.among.max(nodes.try_into().unwrap_or(u16::MAX));
            }
            is_news |= self.known.join(&sweep);
        }
        self.is_unsaved |= is_news;
        is_news
    }

    /// Ends this node's sweep if all of so many `nodes` have signed or are retired, and begins the
    /// next that a ticket calls for. Tells whether it began one.
    pub fn advance(&mut self, nodes: usize, is_retired: impl Fn(NodeId) -> bool) -> bool {
        let mut has_begun = false;
        while self.ended < self.wanted && !self.abstains {
            let latest = self.known.0.get(&self.me.node);
            match self.own() {
                Some(own) if usize::from(own.signed.among) > nodes => break,
                Some(own) if own.unsigned(nodes).all(&is_retired) => {
                    (self.ended, self.under_way) = (self.ended + 1, None);
                }
                Some(_) => break,
                // The first, the next, or one in place of a sweep that an earlier start's has replaced.
                None => {
                    let number = latest.map_or(0, |sweep| sweep.number.saturating_add(1));
                    let signed =
                        Signers { nodes: [self.me.node.0..=self.me.node.0].into(), among: 0 };
                    self.known.0.insert(self.me.node, Sweep { number, by: self.me, signed });
                    (self.under_way, has_begun) = (Some((number, self.me)), true);
                }
            }
            self.is_unsaved = true;
        }
        has_begun
    }

    /// Which of so many `nodes` have yet to sign this node's sweep, if one is under way.
    pub fn unsigned(&self, nodes: usize) -> Vec<NodeId> {
        self.own().map_or_else(Vec::new, |sweep| sweep.unsigned(nodes).collect())
    }
}
