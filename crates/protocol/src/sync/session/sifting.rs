//! The way of a session in which either side has too much to list or to send unseen.
//!
//! 1. The two compare the buckets of their [sieves](Sieve).
//! 2. The node with fewer tokens sends a filter of those in the unequal ones, and the other one of its own that pass.
//!    An exchange of what passes both leaves them agreed on the tokens that both know.
//! 3. They sift the buckets, and then begin an exchange of all that is left.

use rustc_hash::FxHashSet;

use super::{Scope, Session, Stage};
use crate::ledger::Ledger;
use crate::ledger::runs::digest_of;
use crate::sync::SyncMessage;
use crate::sync::filter::Filter;
use crate::sync::narrowing::Narrowing;
use crate::sync::sieve::Sieve;

/// A filter of tokens takes no more parcels, or 15 s at 250 kbit/s.
const TOKEN_PARCELS: usize = 3;
/// With fewer bits for each of them, it would strike out too little to be worth its time.
const LEAST_BITS: usize = 8;
/// A filter of lines is of so many short lists.
const SHORT_LISTS: usize = 2;
/// A list that is too long is narrowed again only if a round has cut it to a part of this many.
const GOOD_GAIN: usize = 8;

impl Session {
    /// Whether known tokens would wait too long for this list and what it leads to.
    pub(super) fn is_too_much(&self, ledger: &Ledger, mine: &Narrowing) -> bool {
        let most = self.longest_short_list();
        matches!(self.scope, Scope::All)
            && match self.round_trip {
                Some(_) => mine.len() > most,
                None => mine.outweighs(most, self.known.had, ledger),
            }
    }

    /// Whether the known tokens that may differ would leave no time for the sieve, which then brings those too.
    pub(super) fn has_too_many_tokens(&self, lines: usize) -> bool {
        matches!(self.scope, Scope::KnownTokens(_)) && lines > self.longest_short_list()
    }

    /// All that precedes the sieve must leave it a part of the shortest contact.
    pub(super) fn is_worth_narrowing(&self, ledger: &Ledger, mine: &Narrowing) -> bool {
        let has_gained = |least| mine.gain.is_none_or(|gain| gain >= least);
        match self.scope {
            Scope::All => has_gained(GOOD_GAIN) || !self.is_too_much(ledger, mine),
            Scope::KnownTokens(_) => has_gained(2) && mine.len_of_all() > self.limits.message_keys,
            Scope::Rest => true,
        }
    }

    pub(super) fn open_sieve(
        &mut self,
        ledger: &Ledger,
        send: &mut impl FnMut(SyncMessage),
    ) -> Stage {
        crate::cover!("a backlog is sifted");
        let salt = digest_of(&(self.me, self.peer, ledger.version()));
        let sieve = Sieve::new(ledger, 2 * self.limits.message_keys, salt);
        send(sieve.opening());
        self.scope = Scope::KnownTokens(Box::new(sieve));
        Stage::AwaitingTokens { has_told: false }
    }

    pub(super) fn receive_for_sieve(
        &mut self,
        ledger: &Ledger,
        message: SyncMessage,
        send: &mut impl FnMut(SyncMessage),
    ) {
        if let (SyncMessage::TooMuch, Stage::AwaitingChoices(_), Scope::All)
        | (SyncMessage::Buckets { .. }, Stage::AwaitingSummary(..), Scope::All) =
            (&message, &self.stage, &self.scope)
        {
            self.stage = self.open_sieve(ledger, send);
        }
        let (is_lower, most_bytes) = (self.is_lower(), TOKEN_PARCELS * self.limits.parcel_bytes);
        let Scope::KnownTokens(sieve) = &mut self.scope else { return };
        match (message, &mut self.stage) {
            (SyncMessage::Buckets { digests, tokens }, Stage::AwaitingTokens { has_told }) => {
                sieve.compare(&digests);
                if (sieve.tokens, is_lower) < (tokens, !is_lower) {
                    let mut places = sieve.doubtful_tokens();
                    if places.len() * LEAST_BITS > 8 * most_bytes {
                        places.clear();
                    }
                    send(SyncMessage::Tokens(sieve.filter_of(&places, most_bytes)));
                    *has_told = true;
                }
            }
            (SyncMessage::Tokens(theirs), Stage::AwaitingTokens { has_told }) => {
                let mut places = sieve.doubtful_tokens();
                places.retain(|&place| theirs.may_have(place));
                if !*has_told {
                    // If as many pass as the peer has, it has few others to strike out.
                    send(SyncMessage::Tokens(
                        match (1..=places.len() as u64).contains(&theirs.members) {
                            true => Filter::of_all(),
                            false => sieve.filter_of(&places, most_bytes),
                        },
                    ));
                }
                let mut mine = self.list(ledger);
                mine.keep_tokens(ledger, &FxHashSet::from_iter(places));
                self.begin(ledger, mine, send);
            }
            (SyncMessage::TooMuch, Stage::AwaitingSummary(mine, _)) => *mine = Narrowing::default(),
            (SyncMessage::Sift { buckets, but }, Stage::Sifting) => {
                sieve.hear_request(buckets, but)
            }
            (SyncMessage::Served, Stage::Sifting) => sieve.hear_served(),
            (SyncMessage::Sifted, Stage::Sifting) if is_lower => self.begin_with_rest(ledger, send),
            _ => {}
        }
    }

    /// The parts that a sieve names are pulled meanwhile, since each that is lacked keeps a bucket unequal.
    pub fn may_pull(&self) -> bool {
        self.level.is_some()
            || matches!((&self.stage, &self.scope), (Stage::Sifting, _) | (_, Scope::Rest))
    }

    /// Asks and serves as far as the link has room.
    pub fn sift(&mut self, ledger: &Ledger, send: &mut impl FnMut(SyncMessage)) {
        let most_lines = SHORT_LISTS * self.longest_short_list();
        let (Stage::Sifting, Scope::KnownTokens(sieve)) = (&self.stage, &mut self.scope) else {
            return;
        };
        // The exchange that follows must list the parts that are still lacked.
        let may_end = self.pulls.len() <= self.limits.message_keys;
        while let Some(request) = sieve.ask(ledger, most_lines, may_end) {
            send(request);
        }
        while self.pacer.is_idle()
            && let Some((shards, is_served)) =
                sieve.serve(ledger, &self.known, self.limits.parcel_bytes)
        {
            self.pacer.send_backlog(shards, send);
            if is_served {
                self.pacer.send_in_turn(SyncMessage::Served, send);
            }
        }
        if sieve.is_done() && !self.is_lower() {
            send(SyncMessage::Sifted);
            self.begin_with_rest(ledger, send);
        }
    }

    fn begin_with_rest(&mut self, ledger: &Ledger, send: &mut impl FnMut(SyncMessage)) {
        self.scope = Scope::Rest;
        let mine = self.list(ledger);
        self.begin(ledger, mine, send);
    }
}
