//! A record, arranged for asking what a node listed and what was wrong with the fleet at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use corvid_api::State;
use itertools::Itertools;

use crate::Error;
use crate::record::*;
use crate::work::Task;

/// One node's row for one key: each value that it had, and the polls that showed it.
pub type Series<'a, V> = Vec<(Range<usize>, &'a V)>;

/// For each key, a series for each node that ever listed it.
pub type Table<'a, K, V> = BTreeMap<&'a K, BTreeMap<usize, Series<'a, V>>>;

/// Each with the number of its node, in the order of their answers.
pub type Calls<'a> = Vec<(usize, &'a Call)>;

pub struct History<'a> {
    pub header: &'a Header,
    numbers: BTreeMap<String, usize>,
    /// When the last poll was answered.
    pub end: Ms,
    /// When the last poll that was answered was sent.
    last_asked: Ms,
    /// Each process that ended by itself: its node, when, and how.
    pub exits: Vec<(&'a str, Ms, &'a str)>,
    pub calls: Calls<'a>,
    pub faults: Vec<&'a Fault>,
    /// For each node.
    pub polls: Vec<Vec<(&'a Call, &'a Poll)>>,
    pub copies: Table<'a, Item, Copy>,
    pub packs: Table<'a, String, Pack>,
    pub tokens: Table<'a, String, Token>,
    pub flags: Table<'a, String, ()>,
    /// Every task that was sent, and the calls that may have submitted it.
    pub tasks: BTreeMap<&'a str, (&'a Task, Calls<'a>)>,
    /// Every put that may have stored something.
    pub puts: BTreeMap<&'a str, (usize, &'a Call)>,
    /// Those of other bytes under the same name, on another node.
    pub rivals: Calls<'a>,
    /// The answers, polls apart, that showed each item to be on their node.
    pub glimpses: BTreeMap<&'a Item, Calls<'a>>,
    /// When each node was asked for a name, for the last time before any release.
    pub looks: BTreeMap<(&'a str, usize), Ms>,
    /// Every order, with its node and the name that it concerns.
    pub orders: Vec<(Order, usize, &'a Call, &'a String)>,
    /// When the retry of each task was sent.
    retried: BTreeMap<&'a str, Ms>,
    /// The release of each name that was put by then. Once it is sent, the fleet need not keep that.
    pub released: BTreeMap<&'a str, &'a Call>,
    /// The first answer that called each item saved, or accepted.
    pub saved: BTreeMap<&'a Item, &'a Call>,
    pub accepted: BTreeMap<&'a Item, &'a Call>,
    pub settled: Option<Ms>,
    /// Each loss of data, from the last that was seen of the old disk until its repair.
    pub losses: Vec<(&'a Fault, Range<Ms>)>,
}

impl<'a> History<'a> {
    pub fn new(entries: impl IntoIterator<Item = &'a Entry>) -> Result<Self, Error> {
        let mut entries = entries.into_iter();
        let Some(Entry::Header(header @ Header { version: VERSION, .. })) = entries.next() else {
            return Err(Error::Record(format!("it lacks a header of version {VERSION}")));
        };
        let mut history = Self {
            header,
            numbers: header.numbers(),
            end: header.began,
            last_asked: header.began,
            exits: Vec::new(),
            calls: Vec::new(),
            faults: Vec::new(),
            polls: vec![Vec::new(); header.nodes.len()],
            copies: Table::new(),
            packs: Table::new(),
            tokens: Table::new(),
            flags: Table::new(),
            tasks: BTreeMap::new(),
            puts: BTreeMap::new(),
            rivals: Vec::new(),
            glimpses: BTreeMap::new(),
            looks: BTreeMap::new(),
            orders: Vec::new(),
            retried: BTreeMap::new(),
            released: BTreeMap::new(),
            saved: BTreeMap::new(),
            accepted: BTreeMap::new(),
            settled: None,
            losses: Vec::new(),
        };
        if header.nodes.iter().flat_map(|member| &member.peers).any(|&n| n >= header.nodes.len()) {
            return Err(Error::Record("its header links a node that it lacks".into()));
        }
        for entry in entries {
            match entry {
                Entry::Call(call) => history.add(history.number(&call.node)?, call),
                Entry::Fault(fault) => {
                    fault.nodes.iter().try_for_each(|node| history.number(node).map(drop))?;
                    history.faults.push(fault);
                }
                Entry::Settled(at) => history.settled = Some(*at),
                Entry::Exited { node, at, status } => history.exits.push((node, *at, status)),
                Entry::Header(_) | Entry::Epilogue(_) => {}
            }
        }
        let loss = |fault: &&'a Fault| {
            let hit = history.ids().filter(|&node| fault.hits(history.name(node)));
            let last_seen = hit.map(|node| history.last_seen(node, fault.from));
            (*fault, last_seen.min().unwrap_or(fault.from)..history.repair(fault))
        };
        history.losses = history.faults.iter().filter(|f| f.kind.loses_data()).map(loss).collect();
        Ok(history)
    }

    pub fn number(&self, node: &str) -> Result<usize, Error> {
        let number = self.numbers.get(node).copied();
        number.ok_or_else(|| Error::Record(format!("{node} is not in its header")))
    }

    fn add(&mut self, node: usize, call: &'a Call) {
        self.calls.push((node, call));
        match &call.exchange {
            Exchange::Put { outcome: Outcome::Refused(code), .. }
            | Exchange::Submit { outcome: Outcome::Refused(code), .. }
                if *code != corvid_api::Code::Unavailable => {}
            Exchange::Put { item, .. } => {
                let name = item.name();
                let came_first = |release: &&Call| release.got < call.sent;
                if !self.puts.contains_key(name) && self.released.get(name).is_some_and(came_first)
                {
                    self.released.remove(name);
                }
                self.rivals.extend(self.puts.insert(item.name(), (node, call)));
                if call.is_done() {
                    self.glimpse(item, node, call);
                }
            }
            Exchange::Submit { job, .. } => {
                for task in &job.tasks {
                    self.tasks.entry(&task.name).or_insert((task, Vec::new())).1.push((node, call));
                }
            }
            Exchange::Saved(item) => {
                self.sight(item, State::Saved, call);
                self.glimpse(item, node, call);
            }
            Exchange::Look { name, found } => {
                if self.released.get(&**name).is_none_or(|release| call.sent <= release.sent) {
                    self.looks.insert((name, node), call.sent);
                }
                for item in found {
                    self.glimpse(item, node, call);
                }
            }
            Exchange::Final(item) => self.sight(item, State::Accepted, call),
            Exchange::Read { outcome: Outcome::Done(read), .. } => {
                self.sight(&read.claimed, read.state, call);
            }
            Exchange::Poll(poll) => {
                for (item, copy) in &poll.copies.0 {
                    self.sight(item, copy.state, call);
                }
                let place = (node, self.polls[node].len());
                extend(&mut self.copies, &poll.copies, place);
                extend(&mut self.packs, &poll.packs, place);
                extend(&mut self.tokens, &poll.tokens, place);
                extend(&mut self.flags, &poll.flags, place);
                self.polls[node].push((call, poll));
                self.end = self.end.max(call.got);
                self.last_asked = self.last_asked.max(call.sent);
            }
            Exchange::Order { order, name, outcome } => {
                self.orders.push((*order, node, call, name));
                let is_refused = matches!(outcome, Outcome::Refused(code) if *code != corvid_api::Code::Unavailable);
                match order {
                    Order::Release if !is_refused => _ = self.released.entry(name).or_insert(call),
                    Order::Retry => _ = self.retried.entry(name).or_insert(call.sent),
                    _ => {}
                }
            }
            Exchange::Read { .. }
            | Exchange::Disk { .. }
            | Exchange::Rebind { .. }
            | Exchange::Sealed { .. }
            | Exchange::Feed { .. } => {}
        }
    }

    fn glimpse(&mut self, item: &'a Item, node: usize, call: &'a Call) {
        self.glimpses.entry(item).or_default().push((node, call));
    }

    fn sight(&mut self, item: &'a Item, state: State, call: &'a Call) {
        if state >= State::Saved {
            self.saved.entry(item).or_insert(call);
        }
        if state == State::Accepted {
            self.accepted.entry(item).or_insert(call);
        }
    }

    pub fn ids(&self) -> Range<usize> {
        0..self.header.nodes.len()
    }

    pub fn name(&self, node: usize) -> &'a str {
        &self.header.nodes[node].name
    }

    /// 60 mission seconds.
    pub fn minute(&self) -> Ms {
        self.header.real(60.0)
    }

    /// For messages: real seconds since the record began.
    pub fn time(&self, at: Ms) -> String {
        format!("{:.1} s", at.saturating_sub(self.header.began) as f64 / 1e3)
    }

    /// Every order of one kind, with its node and the name that it concerns.
    pub fn orders(&self, kind: Order) -> impl Iterator<Item = (usize, &'a Call, &'a String)> {
        let orders = self.orders.iter().filter(move |(order, ..)| *order == kind);
        orders.map(|&(_, node, call, name)| (node, call, name))
    }

    /// Every put that may have stored something, rivals too.
    pub fn all_puts(&self) -> impl Iterator<Item = (usize, &'a Call)> {
        self.puts.values().chain(&self.rivals).copied()
    }

    /// Until when a cancel or a failure of the task stands.
    pub fn retried_at(&self, task: &str) -> Ms {
        self.retried.get(task).copied().unwrap_or(NEVER)
    }

    /// Until when the fleet must keep an item.
    pub fn kept_until(&self, item: &Item) -> Ms {
        self.released.get(item.name()).map_or(NEVER, |release| release.sent)
    }

    /// The calls of these polls, as far as there are any.
    pub fn span(&self, node: usize, polls: &Range<usize>) -> &[(&'a Call, &'a Poll)] {
        &self.polls[node][polls.start..polls.end.min(self.polls[node].len())]
    }

    /// The last poll that was answered by then.
    pub fn poll_by(&self, node: usize, at: Ms) -> Option<usize> {
        self.polls[node].partition_point(|(call, _)| call.got <= at).checked_sub(1)
    }

    /// When that poll was sent.
    pub fn last_seen(&self, node: usize, by: Ms) -> Ms {
        self.poll_by(node, by).map_or(0, |poll| self.polls[node][poll].0.sent)
    }

    /// The first poll that was sent after then.
    pub fn poll_after(&self, node: usize, at: Ms) -> Option<usize> {
        let poll = self.polls[node].partition_point(|(call, _)| call.sent <= at);
        (poll < self.polls[node].len()).then_some(poll)
    }

    /// The polls that must show a change that the node acknowledged: all until its disk is lost.
    pub fn polls_since(&self, node: usize, call: &Call) -> impl Iterator<Item = (usize, Ms)> {
        let first = self.poll_after(node, call.got).unwrap_or(self.polls[node].len());
        let polls = self.polls[node].iter().map(|(call, _)| call.got).enumerate().skip(first);
        polls.take_while(move |&(_, at)| !self.lost_data(node, call.sent, at))
    }

    /// Whether the node still answered at the end. Another's slow answer does not count against it.
    pub fn is_alive(&self, node: usize) -> bool {
        let last = self.polls[node].last();
        last.is_some_and(|(call, _)| call.got + 3 * self.minute() >= self.last_asked)
    }

    /// The row in the last poll of a node that is alive.
    pub fn last<K: Ord, V>(&self, table: &Table<'a, K, V>, key: &K, node: usize) -> Option<&'a V> {
        row(table, key, node, self.polls[node].len().checked_sub(1)?)
            .filter(|_| self.is_alive(node))
    }

    /// Every row that any node ever listed for a key.
    pub fn rows<K: Ord, V>(&self, table: &Table<'a, K, V>, key: &K) -> impl Iterator<Item = &'a V> {
        table.get(key).into_iter().flat_map(BTreeMap::values).flatten().map(|(_, row)| *row)
    }

    /// How many nodes list an item in the end.
    pub fn last_copies(&self, item: &Item) -> usize {
        let nodes = self.copies.get(item).into_iter().flat_map(BTreeMap::keys);
        nodes.filter_map(|&node| self.last(&self.copies, item, node)).count()
    }

    /// Every item that was ever listed under a name.
    pub fn items(&self, name: &str) -> impl Iterator<Item = &'a Item> {
        let first = Item::new(name, "");
        let items = self.copies.range::<Item, _>(first..).map(|(item, _)| *item);
        items.take_while(move |item| item.name() == name)
    }

    pub fn any_fault(&self, from: Ms, to: Ms, test: impl Fn(&Fault) -> bool) -> bool {
        self.faults.iter().any(|fault| fault.overlaps(from, to) && test(fault))
    }

    /// The times in which two nodes that have a link were surely in contact.
    pub fn contacts(&self, a: usize, b: usize) -> Vec<Range<Ms>> {
        let breaks = self.faults.iter().filter(|fault| fault.separates(self.name(a), self.name(b)));
        let (mut contacts, mut from) = (Vec::new(), 0);
        for fault in breaks.sorted_by_key(|fault| fault.from) {
            contacts.push(from..fault.from);
            from = from.max(fault.to);
        }
        contacts.push(from..NEVER);
        contacts.retain(|contact| !contact.is_empty());
        contacts
    }

    /// The node, and all that it could reach over any number of links through the whole time.
    pub fn group(&self, node: usize, from: Ms, to: Ms) -> BTreeSet<usize> {
        let faults: Vec<_> = self.faults.iter().filter(|fault| fault.overlaps(from, to)).collect();
        let (mut group, mut edge) = (BTreeSet::from([node]), vec![node]);
        while let Some(a) = edge.pop() {
            for &b in &self.header.nodes[a].peers {
                let apart = |fault: &&&Fault| fault.separates(self.name(a), self.name(b));
                if !group.contains(&b) && !faults.iter().any(apart) {
                    group.insert(b);
                    edge.push(b);
                }
            }
        }
        group
    }

    pub fn lost_data(&self, node: usize, from: Ms, to: Ms) -> bool {
        self.any_fault(from, to, |fault| fault.kind.loses_data() && fault.hits(self.name(node)))
    }

    pub fn under_repair(&self, from: Ms, to: Ms) -> bool {
        self.losses.iter().any(|(_, span)| span.start <= to && from < span.end)
    }

    /// When all that was saved before a loss had been seen again on two nodes, its keepers among
    /// them. [`NEVER`] if the record ends first.
    pub fn repair(&self, fault: &Fault) -> Ms {
        let destroyed = fault.kind == FaultKind::Destroy;
        let over = if destroyed { fault.from + fault.doubt_ms } else { fault.to };
        let gone = |node| {
            let destroys = |f: &Fault| f.kind == FaultKind::Destroy && f.hits(self.name(node));
            self.any_fault(0, over, destroys)
        };
        let nodes: Vec<_> = self.ids().filter(|&node| !gone(node)).collect();
        let earlier = self.saved.iter().filter(|(_, call)| call.sent <= over + self.minute());
        let mut pending: Vec<_> = earlier.map(|(item, _)| *item).collect();
        for at in (over..self.end).step_by(self.header.real(10.0).max(1) as usize) {
            let fresh = |&node: &usize| {
                let poll = self.poll_by(node, at)?;
                let (call, answer) = self.polls[node][poll];
                (call.sent > over && answer.caught_up).then_some((node, poll))
            };
            let polls: Option<BTreeMap<_, _>> = nodes.iter().map(fresh).collect();
            let Some(polls) = polls else { continue };
            pending.retain(|item| self.kept_until(item) > at);
            pending.retain(|item| {
                let listed =
                    |(&node, series)| Some((self.name(node), row_of(series, *polls.get(&node)?)?));
                let nodes = self.copies.get(item).into_iter().flatten();
                let copies: BTreeMap<_, &Copy> = nodes.filter_map(listed).collect();
                let keepers: BTreeSet<_> = copies.values().flat_map(|copy| &copy.keepers).collect();
                copies.len() < 2
                    || keepers.iter().any(|keeper| !copies.contains_key(keeper.as_str()))
            });
            if pending.is_empty() {
                return at;
            }
        }
        NEVER
    }
}

pub fn row<'a, K: Ord, V>(
    table: &Table<'a, K, V>,
    key: &K,
    node: usize,
    poll: usize,
) -> Option<&'a V> {
    row_of(table.get(key)?.get(&node)?, poll)
}

pub fn row_of<'a, V>(series: &Series<'a, V>, poll: usize) -> Option<&'a V> {
    series.iter().find(|(polls, _)| polls.contains(&poll)).map(|(_, row)| *row)
}

fn extend<'a, K: Ord, V>(
    table: &mut Table<'a, K, V>,
    Changes(changed, gone): &'a Changes<K, V>,
    (node, poll): (usize, usize),
) {
    let changed = changed.iter().map(|(key, row)| (key, Some(row)));
    for (key, row) in changed.chain(gone.iter().map(|key| (key, None))) {
        let series = table.entry(key).or_default().entry(node).or_default();
        if let Some((polls, _)) = series.last_mut() {
            polls.end = polls.end.min(poll);
        }
        series.extend(row.map(|row| (poll..usize::MAX, row)));
    }
}
