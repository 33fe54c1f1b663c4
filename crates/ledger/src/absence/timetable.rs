//! How old the news of each node must be, because the forecast lets no letter arrive.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;

use crate::fleet::{Fleet, Forecast, LetterPairs};
use crate::ids::NodeId;
use crate::time::Millis;

#[derive(Debug, Default)]
pub struct Timetable {
    /// For each reader and writer that use letters, the spans in which word arrives, in order.
    arrivals: BTreeMap<(NodeId, NodeId), Vec<Range<Millis>>>,
    /// A forecast that has run out explains nothing.
    end: Millis,
}

impl Timetable {
    pub fn of(forecast: &Forecast) -> Self {
        let pairs = LetterPairs::of(&forecast.contacts);
        let ways = pairs.iter().flat_map(|(a, b)| [(a, b), (b, a)]);
        let mut table = Self { arrivals: ways.map(|way| (way, Vec::new())).collect(), end: 0 };
        for contact in forecast.contacts.iter().take_while(|_| pairs.iter().next().is_some()) {
            table.end = table.end.max(contact.end);
            let [start, end] =
                [contact.start, contact.end].map(|it| it.saturating_add(contact.delay));
            for (writer, reader, _) in contact.directions() {
                table.arrivals.entry((reader, writer)).and_modify(|spans| spans.push(start..end));
            }
        }
        table
    }

    /// For each node, the least age that its news can have on `me` at this mission time. Sessions are
    /// taken to bring news at once. It is empty if the forecast has no letters.
    pub fn least_ages(
        &self,
        fleet: &Fleet,
        me: NodeId,
        now: Millis,
        neighbours: impl Fn(NodeId) -> Vec<NodeId>,
    ) -> BTreeMap<NodeId, Millis> {
        let mut ages = BTreeMap::new();
        if self.end <= now {
            return ages;
        }
        let mut ways = Vec::from_iter(self.arrivals.keys().copied());
        for writer in fleet.ids() {
            ways.extend(neighbours(writer).into_iter().map(|reader| (reader, writer)));
        }
        ways.sort_unstable();
        let mut queue = BinaryHeap::from([Reverse((0, me))]);
        while let Some(Reverse((age, reader))) = queue.pop() {
            if ages.contains_key(&reader) {
                continue;
            }
            ages.insert(reader, age);
            let first = ways.partition_point(|way| way.0 < reader);
            for way in ways[first..].iter().take_while(|way| way.0 == reader) {
                // A way that will never open again would explain a silence for good.
                let spans = self.arrivals.get(way);
                let heard = match spans.and_then(|spans| spans.last()) {
                    None if spans.is_some() => continue,
                    Some(last) if last.end > now => last_before(&self.arrivals[way], now - age),
                    _ => now - age,
                };
                queue.push(Reverse((now - heard, way.1)));
            }
        }
        ages
    }
}

fn last_before(spans: &[Range<Millis>], time: Millis) -> Millis {
    let begun = &spans[..spans.partition_point(|span| span.start <= time)];
    begun.last().map_or(0, |span| span.end.min(time))
}
