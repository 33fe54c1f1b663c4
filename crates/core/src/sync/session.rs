//! One peer's side of the exchange, from the first listing to steady pushes.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::iter::repeat;

use super::listing::{Choice, Listing, summarise};
use super::parts::{self, Pulls};
use super::scope::{Gain, Scope};
use super::{Parcel, SyncMessage};
use crate::ids::{NodeId, StartId};
use crate::ledger::{Ledger, Shard, ShardKey};

#[derive(Debug)]
pub struct Session {
    peer: NodeId,
    /// The peer's, once it has opened its side.
    pub start: Option<StartId>,
    stage: Stage,
    /// The peer's. `None` if it takes everything.
    pub scope: Option<Box<Scope>>,
    /// The ledger's version when the changed shards were listed. Later changes are pushed.
    listed: u64,
    /// The peer's version of which this node has everything but `pulls` and `widenings`.
    pub level: Option<u64>,
    pub pulls: Pulls,
    /// How far this node's scope had grown when the peer was last told of it.
    pub growth: usize,
    /// How many of those tellings are unanswered.
    pub widenings: u32,
}

#[derive(Debug)]
enum Stage {
    AwaitingOpen,
    /// With this side's changed shards and their digests.
    AwaitingSummary(Vec<(ShardKey, u64)>),
    AwaitingChoices(Vec<Listing>),
    /// With the shards to send once the peer's comparisons are answered.
    Answering(Vec<ShardKey>),
    /// The peer has been sent everything.
    Pushing,
}

impl Session {
    pub fn new(peer: NodeId, growth: usize) -> Self {
        let (stage, pulls) = (Stage::AwaitingOpen, Pulls::default());
        Self {
            peer,
            start: None,
            stage,
            scope: None,
            listed: 0,
            level: None,
            pulls,
            growth,
            widenings: 0,
        }
    }

    pub fn is_pushing(&self) -> bool {
        matches!(self.stage, Stage::Pushing)
    }

    /// Whether the peer should be pushed changes of this shard.
    pub fn takes(&self, key: ShardKey, shard: &Shard) -> bool {
        !matches!(self.stage, Stage::AwaitingOpen) && covers(&self.scope, key, shard)
    }

    /// Sends what changed up to this version of the ledger.
    pub fn push(
        &self,
        news: Vec<(ShardKey, Shard)>,
        version: u64,
        send: &mut impl FnMut(SyncMessage),
    ) {
        if !news.is_empty() {
            send_facts(news, self.is_pushing().then_some(version), send);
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
            (SyncMessage::Open { start, level_with, scope, gained }, Stage::AwaitingOpen) => {
                let since = level_with.filter(|(start, _)| *start == me);
                let since = since.map_or(0, |(_, version)| version);
                let mine = match (&scope, gained) {
                    (Some(scope), Some(gain)) => changed_or_gained(ledger, since, scope, &gain),
                    _ => ledger.changed_among(since, |key, shard| covers(&scope, key, shard)),
                };
                (self.start, self.scope, self.listed) = (Some(start), scope, ledger.version());
                self.stage = if me.node < self.peer {
                    let summary = summarise(ledger, &mine);
                    send(SyncMessage::Summary(summary.clone()));
                    Stage::AwaitingChoices(summary)
                } else {
                    Stage::AwaitingSummary(mine)
                };
            }
            (SyncMessage::Summary(theirs), Stage::AwaitingSummary(mine)) => {
                let mut duties: BTreeMap<_, _> =
                    mine.iter().map(|&(key, _)| (key, Choice::Send)).collect();
                let choose = |listing: &Listing| listing.choose(ledger, &mut duties);
                send(SyncMessage::Choices(theirs.iter().map(choose).collect()));
                self.stage = compare(ledger, duties, send);
            }
            (SyncMessage::Choices(choices), Stage::AwaitingChoices(mine)) => {
                let each = |(listing, choice): (&Listing, _)| listing.keys().zip(repeat(choice));
                self.stage = compare(ledger, mine.iter().zip(choices).flat_map(each), send);
            }
            (SyncMessage::Compare(parcel), _) => {
                let lacking = |(key, theirs): &(ShardKey, Shard)| {
                    Some((*key, theirs.news_in(&*ledger.shard(*key)?)?))
                };
                send_facts(parcel.shards().iter().filter_map(lacking).collect(), None, send);
                parcel.shards().iter().for_each(|(key, shard)| ledger.merge(*key, shard, source));
            }
            (SyncMessage::Compared, Stage::Answering(owed)) => {
                send_facts(shards_of(ledger, owed), Some(self.listed), send);
                self.stage = Stage::Pushing;
            }
            (SyncMessage::Facts { parcel, level }, _) => {
                parcel.shards().iter().for_each(|(key, shard)| ledger.merge(*key, shard, source));
                self.level = level.or(self.level);
            }
            (SyncMessage::Stock(keys), _) => keys.into_iter().for_each(|key| self.pulls.add(key)),
            (SyncMessage::Pull(key), _) => {
                send(SyncMessage::Part(ledger.shard(key).map(Cow::into_owned)))
            }
            (SyncMessage::Part(part), _) => {
                if let (Some(key), Some(part)) = (self.pulls.answered(), part) {
                    ledger.merge(key, &part, source);
                }
            }
            (SyncMessage::Widen(wider), _) => {
                let named = |key| self.scope.as_ref().is_none_or(|scope| scope.names(key));
                let added =
                    ledger.changed_among(0, |key, shard| !named(key) && wider.covers(key, shard));
                let keys: Vec<_> = added.into_iter().map(|(key, _)| key).collect();
                send_facts(shards_of(ledger, &keys), None, send);
                send(SyncMessage::Widened);
                self.scope = Some(wider);
            }
            (SyncMessage::Widened, _) => self.widenings = self.widenings.saturating_sub(1),
            _ => {}
        }
    }
}

fn covers(scope: &Option<Box<Scope>>, key: ShardKey, shard: &Shard) -> bool {
    scope.as_ref().is_none_or(|scope| scope.covers(key, shard))
}

/// The shards of which a peer may lack something: those that changed since it was level, and those
/// that its scope did not name then.
fn changed_or_gained(
    ledger: &Ledger,
    since: u64,
    scope: &Scope,
    gain: &Gain,
) -> Vec<(ShardKey, u64)> {
    let before = scope.before(gain);
    let mut shards = ledger.changed_among(since, |key, _| before.names(key));
    shards.extend(
        ledger.changed_among(0, |key, shard| !before.names(key) && scope.covers(key, shard)),
    );
    shards.sort_unstable();
    shards
}

/// Sends the shards to compare, and keeps the others until the peer's have been answered.
fn compare(
    ledger: &Ledger,
    duties: impl IntoIterator<Item = (ShardKey, Choice)>,
    send: &mut impl FnMut(SyncMessage),
) -> Stage {
    let (mut compared, mut owed) = (Vec::new(), Vec::new());
    for (key, choice) in duties {
        match choice {
            Choice::Skip => {}
            Choice::Compare => compared.push(key),
            Choice::Send => owed.push(key),
        }
    }
    Parcel::cut(shards_of(ledger, &compared)).for_each(|parcel| send(SyncMessage::Compare(parcel)));
    send(SyncMessage::Compared);
    Stage::Answering(owed)
}

fn shards_of(ledger: &Ledger, keys: &[ShardKey]) -> Vec<(ShardKey, Shard)> {
    keys.iter().filter_map(|&key| Some((key, ledger.shard(key)?.into_owned()))).collect()
}

/// Sends shards, but only word of parts if they are large. `level` goes with the last message.
pub fn send_facts(
    mut shards: Vec<(ShardKey, Shard)>,
    level: Option<u64>,
    send: &mut impl FnMut(SyncMessage),
) {
    let stock = parts::withhold_bulky(&mut shards);
    if !stock.is_empty() {
        send(SyncMessage::Stock(stock));
    }
    // A contact that is cut between parcels must not leave tokens without their definition.
    shards.sort_by_key(|(key, _)| !matches!(key, ShardKey::Header(_) | ShardKey::Part(..)));
    let mut parcels: Vec<_> = Parcel::cut(shards).collect();
    let last = parcels.pop().or_else(|| level.map(|_| Parcel::default()));
    parcels.into_iter().for_each(|parcel| send(SyncMessage::Facts { parcel, level: None }));
    last.into_iter().for_each(|parcel| send(SyncMessage::Facts { parcel, level }));
}
