//! Promise 5: after a minute of contact, each node knows all that the other knew at its start.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::ops::Range;

use corvid_api::TaskState;
use itertools::Itertools;

use super::history::{Series, row_of};
use super::{History, Verdict};
use crate::record::{Ms, NEVER, Pack, Token};

/// What a node lists of a token.
trait Knowledge: Debug {
    /// Whether a node that lists this may know all that one that lists `other` knows.
    fn covers(&self, other: &Self) -> bool;

    /// Whether a retry makes a later answer look older than this.
    fn is_stopped(&self) -> bool {
        false
    }

    /// What nodes that know the same must list alike.
    fn shown(&self) -> impl PartialEq + Debug;
}

impl Knowledge for Token {
    fn covers(&self, other: &Self) -> bool {
        use TaskState::*;
        let phase = match (self.state, other.state) {
            (Accepted, _) => true,
            (_, Accepted) | (Waiting, Cancelled) => false,
            (state, Failed) if !matches!(state, Failed | Cancelled | Skipped) => false,
            // A new epoch begins the task again.
            _ if self.revision != other.revision => self.revision > other.revision,
            (Waiting, Local | Saved) | (Local, Saved) => false,
            _ => self.holder.iter().chain(&other.holder).all_equal(),
        };
        phase && self.flagged >= other.flagged && self.withdrawn >= other.withdrawn
    }

    fn shown(&self) -> impl PartialEq + Debug {
        let priority = (self.state != TaskState::Accepted).then_some(self.priority);
        (self.state, &self.holder, &self.revision, priority, self.flagged, self.withdrawn)
    }

    fn is_stopped(&self) -> bool {
        matches!(self.state, TaskState::Cancelled | TaskState::Failed | TaskState::Disputed)
    }
}

impl Knowledge for Pack {
    /// A copy token is forgotten only for two that outrank it, or for a release.
    fn covers(&self, other: &Self) -> bool {
        let mut theirs = other.tokens.iter().enumerate();
        self.released
            || (!other.released && theirs.all(|(rank, token)| self.tokens.get(rank) >= Some(token)))
    }

    fn shown(&self) -> impl PartialEq + Debug {
        self
    }
}

pub fn agreement(history: &History, verdict: &mut Verdict) {
    let contacts = |a: usize| {
        let peers = &history.header.nodes[a].peers;
        peers.iter().map(|&b| (b, history.contacts(a, b))).collect()
    };
    let judge = Judge { history, contacts: history.ids().map(contacts).collect() };
    for (name, nodes) in &history.tokens {
        judge.compare(verdict, Key { name, retried: history.retried_at(name) }, nodes);
    }
    for (id, nodes) in &history.packs {
        judge.compare(verdict, Key { name: &format!("pack {id}"), retried: NEVER }, nodes);
    }
}

struct Judge<'a> {
    history: &'a History<'a>,
    /// For each node, each of its peers and their contacts.
    contacts: Vec<Vec<(usize, Vec<Range<Ms>>)>>,
}

/// A token, and when a retry of its task was sent.
#[derive(Clone, Copy)]
struct Key<'a> {
    name: &'a str,
    retried: Ms,
}

/// A node, and its rows for one token.
type Side<'s, 'a, V> = (usize, &'s Series<'a, V>);

impl Judge<'_> {
    fn compare<V: Knowledge>(
        &self,
        verdict: &mut Verdict,
        key: Key,
        nodes: &BTreeMap<usize, Series<V>>,
    ) {
        for (&a, ours) in nodes {
            for (b, contacts) in &self.contacts[a] {
                let Some(theirs) = nodes.get(b) else { continue };
                for contact in contacts {
                    self.keeps_up(verdict, key, (a, ours), (*b, theirs), contact);
                    if a < *b {
                        self.comes_level(verdict, key.name, (a, ours), (*b, theirs), contact);
                    }
                }
            }
        }
    }

    /// Holds each answer of `a`, at the last moment that it gave it, against what `b` had said a
    /// minute earlier.
    fn keeps_up<V: Knowledge>(
        &self,
        verdict: &mut Verdict,
        Key { name: key, retried }: Key,
        (a, ours): Side<V>,
        (b, theirs): Side<V>,
        contact: &Range<Ms>,
    ) {
        let history = self.history;
        for (polls, answer) in ours {
            // An answer from after the contact still shows what the contact failed to bring.
            let calls = history.span(a, polls);
            let place = calls.partition_point(|(call, _)| call.sent < contact.end);
            let Some((asked, _)) = calls.get(place).or(calls.last()) else { continue };
            let start = asked.sent.min(contact.end).saturating_sub(history.minute());
            let listed = |node, series| {
                let poll = history.poll_by(node, start).filter(|_| start >= contact.start)?;
                let (call, _) = history.polls[node][poll];
                let until = if node == a { asked.got } else { start };
                row_of(series, poll).filter(|_| !history.lost_data(node, call.sent, until))
            };
            let (Some(_), Some(known)) = (listed(a, ours), listed(b, theirs)) else { continue };
            if known.is_stopped() && retried <= asked.got {
                continue;
            }
            verdict.case(answer.covers(known), || {
                let (start, asked) = (history.time(start), history.time(asked.sent));
                let (a, b) = (history.name(a), history.name(b));
                format!("{key}: {b} knew {known:?} by {start}, but at {asked} {a} said {answer:?}")
            });
        }
    }

    /// Two nodes that each keep to one answer through a minute of contact must give the same. This
    /// takes no order of answers on trust.
    fn comes_level<V: Knowledge>(
        &self,
        verdict: &mut Verdict,
        key: &str,
        (a, ours): Side<V>,
        (b, theirs): Side<V>,
        contact: &Range<Ms>,
    ) {
        let history = self.history;
        let stands = self.stands(b, theirs);
        for ((a_said, ours), (b_said, theirs)) in
            self.stands(a, ours).iter().cartesian_product(&stands)
        {
            let from = contact.start.max(a_said.start).max(b_said.start);
            if from + history.minute() <= contact.end.min(a_said.end).min(b_said.end) {
                let (ours, theirs) = (ours.shown(), theirs.shown());
                verdict.case(ours == theirs, || {
                    let (a, b, at) = (history.name(a), history.name(b), history.time(from));
                    format!("{key}: for a minute from {at}, {a} said {ours:?} and {b} {theirs:?}")
                });
            }
        }
    }

    /// Each answer of a node, and the time through which it surely kept to it.
    fn stands<'a, V: Knowledge>(
        &self,
        node: usize,
        series: &Series<'a, V>,
    ) -> Vec<(Range<Ms>, &'a V)> {
        let joined = series.iter().cloned().coalesce(|(run, old), (polls, new)| {
            if run.end == polls.start && old.shown() == new.shown() {
                Ok((run.start..polls.end, old))
            } else {
                Err(((run, old), (polls, new)))
            }
        });
        let stand = |(polls, answer)| match self.history.span(node, &polls) {
            [(first, _), .., (last, _)] => Some((first.got..last.sent, answer)),
            _ => None,
        };
        joined.filter_map(stand).collect()
    }
}
