//! One peer's side of the exchange, from the first listing to steady pushes.

mod sifting;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::iter::repeat;

use super::known::Known;
use super::listing::{Choice, Listing, send_summary, summarise};
use super::narrowing::Narrowing;
use super::pacing::Pacer;
use super::parts::Pulls;
use super::sieve::Sieve;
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
    me: StartId,
    peer: NodeId,
    limits: SizeLimits,
    /// The peer's, once it has opened its side.
    pub start: Option<StartId>,
    stage: Stage,
    scope: Scope,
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
    /// What must precede all other facts. It goes with the first of those, which may be a push.
    first: Vec<(ShardKey, Shard)>,
    withheld: Withheld,
    /// The peer's version of which this node has everything but `pulls`.
    pub level: Option<u64>,
    pub pulls: Pulls,
    /// The sweeps that either side has told the other.
    swept: SweepSet,
    /// Those of the peer's that this node has yet to sign.
    pub unsigned: SweepSet,
}

/// What the exchange that is under way covers.
#[derive(Debug)]
enum Scope {
    All,
    /// Either side had too much for that.
    KnownTokens(Box<Sieve>),
    /// All that the sieve has left.
    Rest,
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
    AwaitingTokens {
        /// It has sent its own filter.
        has_told: bool,
    },
    Sifting,
    /// The peer has been sent everything.
    Pushing,
}

impl Session {
    pub fn new(me: StartId, peer: NodeId, limits: SizeLimits) -> Self {
        let (stage, pulls) = (Stage::AwaitingOpen, Pulls::default());
        Self {
            me,
            peer,
            limits,
            start: None,
            stage,
            scope: Scope::All,
            round_trip: None,
            pacer: Pacer::new(limits),
            known: Known::default(),
            relist_from: None,
            heard: Vec::new(),
            skipped_from: None,
            listed: 0,
            first: Vec::new(),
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
            let news = self.led(news);
            self.pacer.send_news(ledger, news, self.is_pushing().then_some(ledger.version()), send);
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
        ledger: &mut Ledger,
        message: SyncMessage,
        send: &mut impl FnMut(SyncMessage),
    ) {
        let source = Some(self.peer);
        match (message, &mut self.stage) {
            (SyncMessage::Open { start, level_with }, Stage::AwaitingOpen) => {
                let since = level_with.filter(|(start, _)| *start == self.me);
                self.known = Known::new(since.map_or(0, |(_, version)| version));
                self.start = Some(start);
                let mine = self.list(ledger);
                let keys = mine.lines.iter().map(|&(key, _)| key);
                let first = Vec::from_iter(keys.filter(|key| key.rank() == Rank::First));
                self.first = shards_of(ledger, &first);
                self.begin(ledger, mine, send);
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
                let (mut mine, theirs) = (std::mem::take(mine), std::mem::take(theirs));
                if self.is_too_much(ledger, &mine) && self.round_trip.is_none() {
                    return send(SyncMessage::TooMuch);
                }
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
                let answer = self.led(answer);
                self.pacer.send_facts(ledger, answer, None, send);
                self.merge(ledger, &parcel);
            }
            (SyncMessage::Compared, Stage::Answering(owed))
                if matches!(self.scope, Scope::KnownTokens(_)) =>
            {
                let shards =
                    [std::mem::take(&mut self.first), self.known.news(ledger, owed)].concat();
                self.pacer.send_facts(ledger, shards, None, send);
                self.stage = Stage::Sifting;
            }
            (SyncMessage::Compared, Stage::Answering(owed)) => {
                let last = std::mem::take(&mut self.withheld).release(owed);
                let shards = self.known.news(ledger, owed).into_iter().chain(last).collect();
                let shards = self.led(shards);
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
            (message, _) => self.receive_for_sieve(ledger, message, send),
        }
    }

    /// Puts what must go first ahead of these, if there are any.
    fn led(&mut self, mut shards: Vec<(ShardKey, Shard)>) -> Vec<(ShardKey, Shard)> {
        if !shards.is_empty() {
            shards.splice(..0, std::mem::take(&mut self.first));
        }
        shards
    }

    fn is_lower(&self) -> bool {
        self.me.node < self.peer
    }

    /// What the peer may lack now. Later changes are pushed.
    fn list(&mut self, ledger: &Ledger) -> Narrowing {
        let since = self.known.had;
        let mut mine = Narrowing::since(since, ledger);
        (self.known, self.listed) = (Known::new(since), ledger.version());
        self.withheld = Withheld::default();
        self.withheld.keep(ledger, mine.lines.iter().map(|&(key, _)| key));
        if let Some(earlier) = self.relist_from.filter(|_| since > 0 && self.is_lower()) {
            mine.go_back_to(earlier, ledger);
        }
        mine
    }

    fn begin(&mut self, ledger: &Ledger, mine: Narrowing, send: &mut impl FnMut(SyncMessage)) {
        self.stage = match self.is_lower() {
            true => self.narrow_or_list(ledger, mine, send),
            false => Stage::AwaitingSummary(mine, Vec::new()),
        };
    }

    /// A list of no more lines crosses in a few seconds, or in a round trip.
    fn longest_short_list(&self) -> usize {
        let in_round_trip = self.round_trip.map_or(0, |time| time.saturating_mul(LINES_A_MILLI));
        (2 * self.limits.message_keys).max(in_round_trip as usize)
    }

    fn narrow_or_list(
        &mut self,
        ledger: &Ledger,
        mut mine: Narrowing,
        send: &mut impl FnMut(SyncMessage),
    ) -> Stage {
        let is_first = matches!(self.scope, Scope::All);
        if !is_first {
            mine.prepare(ledger);
        }
        let lines = if is_first { mine.len() } else { mine.len_of_all() };
        // A list of everything is mostly of what is equal.
        let is_of_all = self.round_trip.is_none() && (self.known.had == 0 || !is_first);
        if (is_of_all || lines > self.longest_short_list())
            && self.is_worth_narrowing(ledger, &mine)
            && let Some(digests) = mine.prepare(ledger).ask(lines, &self.limits)
        {
            send(SyncMessage::Slices(digests));
            return Stage::AwaitingEqualSlices(mine);
        } else if self.is_too_much(ledger, &mine) {
            return self.open_sieve(ledger, send);
        } else if self.has_too_many_tokens(lines) {
            send(SyncMessage::TooMuch);
            mine = Narrowing::default();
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
        let [headers, compared] =
            [headers, compared].map(|keys| self.led(self.known.news(ledger, &keys)));
        self.pacer.send_facts(ledger, headers, None, send);
        for parcel in Parcel::cut_at(compared, self.limits.parcel_bytes) {
            send(SyncMessage::Compare(parcel));
        }
        send(SyncMessage::Compared);
        self.stage = Stage::Answering(owed);
    }
}

fn shards_of(ledger: &Ledger, keys: &[ShardKey]) -> Vec<(ShardKey, Shard)> {
    keys.iter().filter_map(|&key| Some((key, ledger.shard(key)?.into_owned()))).collect()
}
