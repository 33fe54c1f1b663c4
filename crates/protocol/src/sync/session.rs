//! One peer's side of the exchange, from the first listing to steady pushes.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::iter::repeat;

use super::known::Known;
use super::listing::{Choice, Listing, send_summary, summarise};
use super::narrowing::Narrowing;
use super::pacing::Pacer;
use super::parts::Pulls;
use super::sweeps::SweepSet;
use super::withheld::Withheld;
use super::{Parcel, SyncMessage};
use crate::ids::{NodeId, StartId};
use crate::ledger::shard::Rank;
use crate::ledger::{Ledger, Shard, ShardKey};
use crate::limits::SizeLimits;
use crate::time::Millis;

/// How many lines of a list cross in a millisecond at 250 kbit/s.
const LINES_A_MILLI: u64 = 2;

#[derive(Debug)]
pub struct Session {
    peer: NodeId,
    limits: SizeLimits,
    /// The peer's, once it has opened its side.
    pub start: Option<StartId>,
    stage: Stage,
    /// `None` on a near link.
    round_trip: Option<Millis>,
    pacer: Pacer,
    pub known: Known,
    /// After an unfinished exchange, the earlier version from which to list.
    pub relist_from: Option<u64>,
    /// What the peer has pushed since this node last did. A fact mostly comes by several ways, and
    /// need go back by none of them.
    heard: Vec<(ShardKey, Shard)>,
    /// Where its share of the unsent changes begins, if pushes have left it out.
    pub skipped_from: Option<usize>,
    /// The ledger's version when the changed shards were listed. Later changes are pushed.
    listed: u64,
    withheld: Withheld,
    /// The peer's version of which this node has everything but `pulls`.
    pub level: Option<u64>,
    pub pulls: Pulls,
    /// The sweeps that either side has told the other.
    swept: SweepSet,
    /// Those of the peer's that this node has yet to sign.
    pub unsigned: SweepSet,
}

#[derive(Debug)]
enum Stage {
    AwaitingOpen,
    /// With this side's changed shards and their digests, and the peer's listings so far.
    AwaitingSummary(Narrowing, Vec<Listing>),
    AwaitingEqualSlices(Narrowing),
    AwaitingChoices(Vec<Listing>),
    /// With the shards to send once the peer's comparisons are answered.
    Answering(Vec<ShardKey>),
    /// The peer has been sent everything.
    Pushing,
}

impl Session {
    pub fn new(peer: NodeId, limits: SizeLimits) -> Self {
        let (stage, pulls) = (Stage::AwaitingOpen, Pulls::default());
        Self {
            peer,
            limits,
            start: None,
            stage,
            round_trip: None,
            pacer: Pacer::new(limits),
            known: Known::default(),
            relist_from: None,
            heard: Vec::new(),
            skipped_from: None,
            listed: 0,
            withheld: Withheld::default(),
            level: None,
            pulls,
            swept: SweepSet::default(),
            unsigned: SweepSet::default(),
        }
    }

    pub fn note_far(&mut self, round_trip: Millis) {
        (self.round_trip, self.pacer.is_far) = (Some(round_trip), true);
    }

    pub fn is_pushing(&self) -> bool {
        matches!(self.stage, Stage::Pushing)
    }

    /// Whether the peer should be pushed changes.
    pub fn has_opened(&self) -> bool {
        !matches!(self.stage, Stage::AwaitingOpen)
    }

    /// Notes what a message shows that the peer has, until the next [`Self::push`].
    pub fn remember(&mut self, message: &SyncMessage) {
        // The first exchange can be far too large to keep.
        if let (SyncMessage::Facts { parcel, level: Some(_) }, Some(_)) = (message, self.level) {
            self.heard.extend_from_slice(parcel.shards());
        }
    }

    /// Sends what changed in the ledger. `news` is sorted by key.
    pub fn push(
        &mut self,
        ledger: &Ledger,
        mut news: Vec<(ShardKey, Shard)>,
        send: &mut impl FnMut(SyncMessage),
    ) {
        for (key, theirs) in self.heard.drain(..) {
            if let Ok(at) = news.binary_search_by_key(&key, |(key, _)| *key) {
                match theirs.news_in(&news[at].1) {
                    Some(rest) => news[at].1 = rest,
                    None => _ = news.remove(at),
                }
            }
        }
        if !self.is_pushing() {
            self.withheld.take_from(&mut news);
        }
        if !news.is_empty() {
            self.pacer.send_facts(
                ledger,
                news,
                self.is_pushing().then_some(ledger.version()),
                send,
            );
        }
    }

    /// Whether the peer has told of sweeps, and this node has all that came before them.
    pub fn may_sign(&self) -> bool {
        !self.unsigned.is_empty() && self.level.is_some() && self.pulls.is_done()
    }

    /// Call only straight after a push, since the peer takes them to follow all that this node has.
    pub fn tell_sweeps(&mut self, known: &SweepSet, send: &mut impl FnMut(SyncMessage)) {
        let news = known.news_for(&self.swept);
        if self.is_pushing() && !news.is_empty() {
            for sweep in &news {
                self.swept.join(sweep);
            }
            self.pacer.send_in_turn(SyncMessage::Sweeps(news), send);
        }
    }

    /// A message that is out of turn is ignored.
    pub fn receive(
        &mut self,
        me: StartId,
        ledger: &mut Ledger,
        message: SyncMessage,
        send: &mut impl FnMut(SyncMessage),
    ) {
        let source = Some(self.peer);
        match (message, &mut self.stage) {
            (SyncMessage::Open { start, level_with }, Stage::AwaitingOpen) => {
                let since = level_with.filter(|(start, _)| *start == me);
                let since = since.map_or(0, |(_, version)| version);
                let mut mine = Narrowing::since(since, ledger);
                self.known = Known::new(since);
                (self.start, self.listed) = (Some(start), ledger.version());
                // Pushes begin now, so these cannot wait for the peer's choice.
                let keys = mine.lines.iter().map(|&(key, _)| key);
                let first = Vec::from_iter(keys.clone().filter(|key| key.rank() == Rank::First));
                self.pacer.send_facts(ledger, shards_of(ledger, &first), None, send);
                self.withheld.keep(ledger, keys);
                self.stage = if me.node < self.peer {
                    if let Some(earlier) = self.relist_from.filter(|_| since > 0) {
                        mine.go_back_to(earlier, ledger);
                    }
                    self.narrow_or_list(ledger, mine, send)
                } else {
                    Stage::AwaitingSummary(mine, Vec::new())
                };
            }
            (SyncMessage::Slices(theirs), Stage::AwaitingSummary(mine, _)) => {
                send(SyncMessage::EqualSlices(mine.prepare(ledger).answer(&theirs)))
            }
            (SyncMessage::EqualSlices(equal), Stage::AwaitingEqualSlices(mine)) => {
                crate::cover!("a first list is narrowed");
                let mut mine = std::mem::take(mine);
                mine.strike_out(&equal);
                self.stage = self.narrow_or_list(ledger, mine, send);
            }
            (SyncMessage::SummaryPart(part), Stage::AwaitingSummary(_, theirs)) => {
                theirs.extend(part)
            }
            (SyncMessage::Summary(last), Stage::AwaitingSummary(mine, theirs)) => {
                theirs.extend(last);
                self.withheld.keep(ledger, mine.spell_out(ledger));
                let mine = &mine.lines;
                let mut duties: BTreeMap<_, _> =
                    mine.iter().map(|&(key, _)| (key, Choice::Send)).collect();
                let choose = |listing: &Listing| listing.choose(ledger, mine, &mut duties);
                send(SyncMessage::Choices(theirs.iter().map(choose).collect()));
                self.compare(ledger, duties, send);
            }
            (SyncMessage::Choices(choices), Stage::AwaitingChoices(mine)) => {
                let each = |(listing, choice): (&Listing, _)| listing.keys().zip(repeat(choice));
                let duties = Vec::from_iter(mine.iter().zip(choices).flat_map(each));
                self.compare(ledger, duties, send);
            }
            (SyncMessage::Compare(parcel), _) => {
                let lacking = |(key, theirs): &(ShardKey, Shard)| {
                    let since = self.known.version_of(*key);
                    Some((*key, theirs.news_in(&ledger.shard_since(*key, since)?)?))
                };
                let answer = Vec::from_iter(parcel.shards().iter().filter_map(lacking));
                self.pacer.send_facts(ledger, answer, None, send);
                self.merge(ledger, &parcel);
            }
            (SyncMessage::Compared, Stage::Answering(owed)) => {
                let last = std::mem::take(&mut self.withheld).release(owed);
                let shards = self.known.news(ledger, owed).into_iter().chain(last).collect();
                self.pacer.send_facts(ledger, shards, Some(self.listed), send);
                self.stage = Stage::Pushing;
            }
            (SyncMessage::Facts { parcel, level }, _) => {
                self.merge(ledger, &parcel);
                self.level = level.or(self.level);
            }
            (SyncMessage::Stock(keys), _) => self.pulls.add(keys),
            (SyncMessage::Pull(key), _) => {
                send(SyncMessage::Part(ledger.shard(key).map(Cow::into_owned)))
            }
            (SyncMessage::Part(part), _) => {
                if let (Some(key), Some(part)) = (self.pulls.answered(), part) {
                    ledger.merge(key, &part, source);
                }
            }
            (SyncMessage::Sweeps(sweeps), _) => {
                for sweep in &sweeps {
                    self.swept.join(sweep);
                    self.unsigned.join(sweep);
                }
            }
            (SyncMessage::Ping, _) => send(SyncMessage::Pong),
            (SyncMessage::Pong, _) => self.pacer.hear_pong(send),
            _ => {}
        }
    }

    /// A list of no more lines is not worth a round of narrowing.
    fn longest_plain_list(&self) -> usize {
        let short = 2 * self.limits.message_keys;
        match self.round_trip {
            Some(time) => short.max(time.saturating_mul(LINES_A_MILLI) as usize),
            // The list is then of everything, and nearly all of that is equal.
            None if self.known.had == 0 => 0,
            None => short,
        }
    }

    fn narrow_or_list(
        &mut self,
        ledger: &Ledger,
        mut mine: Narrowing,
        send: &mut impl FnMut(SyncMessage),
    ) -> Stage {
        if mine.len() > self.longest_plain_list()
            && let Some(digests) = mine.prepare(ledger).ask(&self.limits)
        {
            send(SyncMessage::Slices(digests));
            return Stage::AwaitingEqualSlices(mine);
        }
        self.withheld.keep(ledger, mine.spell_out(ledger));
        let lines = self.known.relist(ledger, mine.lines, mine.earlier);
        let summary = summarise(ledger, &lines, |key| self.known.version_of(key) == 0);
        send_summary(&summary, self.limits.message_keys, send);
        Stage::AwaitingChoices(summary)
    }

    fn merge(&self, ledger: &mut Ledger, parcel: &Parcel) {
        for (key, shard) in parcel.shards() {
            ledger.merge(*key, shard, Some(self.peer));
        }
    }

    /// Sends the shards to compare, and keeps the others until the peer's have been answered.
    fn compare(
        &mut self,
        ledger: &Ledger,
        duties: impl IntoIterator<Item = (ShardKey, Choice)>,
        send: &mut impl FnMut(SyncMessage),
    ) {
        let (mut compared, mut owed) = (Vec::new(), Vec::new());
        for (key, choice) in duties {
            match choice {
                Choice::Skip => {}
                Choice::Compare => compared.push(key),
                Choice::Send => owed.push(key),
            }
        }
        let headers = Vec::from_iter(owed.extract_if(.., |key| matches!(key, ShardKey::Header(_))));
        self.pacer.send_facts(ledger, self.known.news(ledger, &headers), None, send);
        for parcel in Parcel::cut_at(self.known.news(ledger, &compared), self.limits.parcel_bytes) {
            send(SyncMessage::Compare(parcel));
        }
        send(SyncMessage::Compared);
        self.stage = Stage::Answering(owed);
    }
}

fn shards_of(ledger: &Ledger, keys: &[ShardKey]) -> Vec<(ShardKey, Shard)> {
    keys.iter().filter_map(|&key| Some((key, ledger.shard(key)?.into_owned()))).collect()
}
