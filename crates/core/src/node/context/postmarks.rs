//! The true age of news that has come by letter.
//!
//! A [`Beacon`] leaves out the time that it spent in the post, since only wall clocks could tell that.
//! It is right for leases, and for absence too: a node whose letters keep coming is not missing,
//! however slow they are. But a planner must be told how old an answer really is.
//!
//! Either wall clock may be wrong. A letter is no older than the last word of this start that it echoes.

use super::Context;
use crate::ids::{NodeId, StartId};
use crate::io::Write;
use crate::ledger::clocks::Beacon;
use crate::record::Record;
use crate::time::{Millis, SECOND};
use crate::wire::Postmark;

impl Context {
    /// Call before the beacons of a letter, which was `written` at that mission time, are heard.
    pub fn stamp_beacons(&mut self, beacons: &[Beacon], written: Millis, earlier: &[Postmark]) {
        for &Beacon { start, reading_s, age_s, .. } in beacons {
            if start == self.start {
                // The first is the writer's own.
                let echo = self.echoes.entry(beacons[0].start.node).or_default();
                *echo = (Millis::from(reading_s) * SECOND).max(*echo);
            }
            let given = written.saturating_sub(Millis::from(age_s) * SECOND);
            let place = earlier.binary_search_by_key(&start, |it| it.start);
            self.hear_postmark(
                place.map_or(Postmark { start, reading_s, given }, |it| earlier[it]),
            );
        }
    }

    /// Keeps the postmark of a reading that is about to be heard for the first time.
    pub fn hear_postmark(&mut self, postmark: Postmark) {
        let node = postmark.start.node;
        let is_later = |old: &Postmark| old.start == postmark.start || old.given < postmark.given;
        if node != self.me
            && self.fleet.contains(node)
            && (self.reading_s(postmark.start) < postmark.reading_s
                || !self.clocks.knows(postmark.start)
                    && self.clocks.last_heard(node, self.now).is_none())
            && self.postmarks.get(&node).is_none_or(is_later)
        {
            self.postmarks.insert(node, postmark);
        }
    }

    pub fn save_postmarks(&mut self) {
        if !self.postmarks.is_empty() {
            self.write(Write::Put(Record::Postmarks(self.postmarks.values().copied().collect())));
        }
    }

    pub fn load_postmarks(&mut self, all: Vec<Postmark>) {
        self.postmarks.extend(all.into_iter().map(|it| (it.start.node, it)));
    }

    /// The nodes of which a letter has ever brought the latest news.
    pub fn heard_by_letter(&self) -> impl Iterator<Item = NodeId> {
        self.postmarks.keys().copied()
    }

    /// The last that the start is known to have given.
    fn reading_s(&self, start: StartId) -> u32 {
        let reading = self.clocks.bound(start, self.now) - self.clocks.unheard_for(start, self.now);
        (reading / SECOND) as u32
    }

    /// That of the latest news of the node, if a letter has carried it for any part of its way.
    pub fn postmark(&self, node: NodeId) -> Option<Postmark> {
        self.postmarks.get(&node).copied().filter(|it| {
            self.reading_s(it.start) == it.reading_s
                && self
                    .clocks
                    .last_heard(node, self.now)
                    .is_some_and(|(start, _)| start == it.start)
        })
    }

    /// No promise may rest on this.
    pub fn age_of_news(&self, node: NodeId, now: Millis) -> Option<Millis> {
        self.age_at(node, now, self.wall.mission_time(now))
    }

    /// The same, for waits that a fast wall clock must not prolong.
    pub fn least_age_of_news(&self, node: NodeId) -> Option<Millis> {
        self.age_at(node, self.now, self.wall.by_slower_clocks(self.now))
    }

    fn age_at(&self, node: NodeId, now: Millis, mission_time: Millis) -> Option<Millis> {
        let most = self.echoes.get(&node).map_or(Millis::MAX, |&it| now.saturating_sub(it));
        let by_wall = |it: Postmark| mission_time.saturating_sub(it.given);
        let by_postmark = self.postmark(node).map(|it| by_wall(it).min(most));
        self.clocks.last_heard(node, now).map(|(_, age)| age).max(by_postmark)
    }
}
