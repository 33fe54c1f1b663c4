//! A made-up record that keeps every promise, and the means to doctor it.

use std::collections::BTreeMap;
use std::ops::Range;

use corvid_api::{Code, State, TaskState};

use crate::record::*;
use crate::work::{Job, Kind, Task, raw_bytes};

pub const NODES: [&str; 4] = ["lander-1", "lander-2", "rover-1", "rover-2"];
/// Real seconds, at a time scale of 10.
pub const END: u64 = 100;
const EPILOGUE: Ms = 2 * END * 1_000;

#[derive(Clone, Default)]
pub struct View {
    pub start: &'static str,
    pub catching_up: bool,
    pub used: Option<f64>,
    pub copies: BTreeMap<Item, Copy>,
    pub packs: BTreeMap<String, Pack>,
    pub tokens: BTreeMap<String, Token>,
    pub flags: BTreeMap<String, ()>,
}

/// What each node lists in each second, and all other entries.
#[derive(Clone)]
pub struct Story {
    pub views: Vec<[View; 4]>,
    pub entries: Vec<Entry>,
    /// A node, and seconds in which it answers no poll. It must list nothing new in them.
    unpolled: Option<(usize, Range<u64>)>,
    epilogue: Option<Box<Story>>,
}

pub fn raw() -> Item {
    Item::of("raw", &raw_bytes("raw", 16))
}

pub fn joined() -> Item {
    Item::of("join", &[&b"join\n"[..], &raw_bytes("raw", 16)].concat())
}

pub fn roll(face: u8) -> Item {
    Item::of("roll", format!("roll {face}\n").as_bytes())
}

pub fn on_roll(face: u8) -> Item {
    Item::of("on-roll", format!("on-roll\nroll {face}\n").as_bytes())
}

pub fn token(state: TaskState) -> Token {
    let (holder, revision, lease_ends, priority) = Default::default();
    Token { state, holder, revision, lease_ends, priority, flagged: false, withdrawn: false }
}

pub fn held(holder: &str, revision: [u64; 2]) -> Token {
    let (holder, revision) = (Some(holder.into()), revision.into());
    Token { holder, revision, lease_ends: Some(50_000), ..token(TaskState::Waiting) }
}

pub fn order(order: Order, name: &str) -> Exchange {
    Exchange::Order { order, name: name.into(), outcome: Outcome::Done(()) }
}

/// Results are read as provisional.
pub fn reading(item: &Item) -> Reading {
    Reading {
        claimed: item.clone(),
        received: item.clone(),
        state: State::Local,
        provisional: ["join", "roll", "on-roll", "left"].contains(&item.name()),
        withdrawn: false,
        flagged: false,
    }
}

pub fn read_by_hash(reading: Reading) -> Exchange {
    Exchange::Read {
        name: reading.claimed.0.clone(),
        plain: false,
        outcome: Outcome::Done(reading),
    }
}

pub fn refused_put(name: &str) -> Exchange {
    Exchange::Put { item: bytes(name, 1), size: 1, outcome: Outcome::Refused(Code::Full) }
}

pub fn plain_read(item: Item, refusal: Option<Code>) -> Exchange {
    let outcome = refusal.map_or(Outcome::Done(reading(&item)), Outcome::Refused);
    Exchange::Read { name: item.0, plain: true, outcome }
}

pub fn put(name: &str, size: usize) -> Exchange {
    Exchange::Put { item: bytes(name, size), size, outcome: Outcome::Done(()) }
}

pub fn bytes(name: &str, size: usize) -> Item {
    Item::of(name, &raw_bytes(name, size))
}

pub fn list(prefix: &str, names: &[&str]) -> Exchange {
    Exchange::Sealed {
        prefix: prefix.into(),
        names: names.iter().map(|&name| name.into()).collect(),
    }
}

pub fn waiting(priority: u8) -> Token {
    Token { priority, ..token(TaskState::Waiting) }
}

pub fn task(name: &str, kind: Kind, inputs: &[&str]) -> Task {
    Task {
        name: name.into(),
        kind,
        inputs: inputs.iter().map(|&input| input.into()).collect(),
        near: "rover-1".into(),
        verify: kind == Kind::Noise,
        deliver: Vec::from_iter((name == "join").then(|| "lander-2".into())),
    }
}

pub fn submit(tasks: Vec<Task>) -> Exchange {
    Exchange::Submit { job: Job::new("plan", tasks), outcome: Outcome::Done(()) }
}

impl Story {
    fn new() -> Self {
        Self {
            views: vec![Default::default(); END as usize],
            entries: Vec::new(),
            unpolled: None,
            epilogue: None,
        }
    }

    /// rover-2 is cut off from 5 s to 70 s, with the token of `late`, whose lease ends at 50 s.
    /// Meanwhile rover-1 takes raw data and evicts it, and the landers do the rest.
    pub fn sound() -> Self {
        let mut story = Self::new();
        story.fault(FaultKind::Cut, 3, 5, 70);

        story.call(
            0,
            0,
            submit(vec![
                task("late", Kind::Join, &["never"]),
                task("dropped", Kind::Join, &["raw"]),
            ]),
        );
        story.call(0, 0, order(Order::Cancel, "dropped"));
        story.task(&[0, 1, 2, 3], 0, "dropped", token(TaskState::Cancelled));
        story.task(&[0, 1, 2, 3], 0, "late", held("rover-2", [0, 0]));
        story.task(&[0, 1, 2], 52, "late", held("lander-1", [1, 0]));
        story.task(&[3], 72, "late", held("lander-1", [1, 0]));

        story.call(2, 15, Exchange::Put { item: raw(), size: 16, outcome: Outcome::Done(()) });
        let (item, outcome) = (Item::of("raw", b"other"), Outcome::Refused(Code::NameTaken));
        story.call(2, 15, Exchange::Rebind { item, outcome });
        story.copy(&[0, 1, 2], 16, raw(), State::Saved);
        story.pack(&[0, 1, 2], 16, [(1, 3), (0, 2)]);
        story.call(2, 17, order(Order::Pin, "raw"));
        story.call(2, 25, order(Order::Unpin, "raw"));
        story.edit(&[2], 30, |view| view.packs.clear());
        story.edit(&[2], 30, |view| drop(view.copies.remove(&raw())));

        let tasks = vec![
            task("join", Kind::Join, &["raw"]),
            task("roll", Kind::Roll, &[]),
            task("on-roll", Kind::Join, &["roll"]),
            task("noise", Kind::Noise, &[]),
            task("void", Kind::Join, &["raw-too"]),
        ];
        story.call(2, 16, order(Order::Seal, "raw"));
        story.call(2, 16, list("raw", &["raw"]));
        story.call(0, 16, submit(tasks));
        story.task(&[0], 16, "void", token(TaskState::Skipped));
        story.task(&[0], 16, "noise", token(TaskState::Waiting));
        for item in [joined(), roll(0), on_roll(0)] {
            story.task(&[0], 16, item.name(), token(TaskState::Waiting));
            story.task(&[0, 1], 20, item.name(), token(TaskState::Accepted));
            story.copy(&[0, 1], 20, item.clone(), State::Accepted);
            for node in [0, 1] {
                story.call(node, 20, Exchange::Final(item.clone()));
                story.call(node, 20, plain_read(item.clone(), None));
            }
        }
        story.copy(&[0, 1], 25, roll(1), State::Saved);
        story.task(&[0, 1], 25, "roll", Token { flagged: true, ..token(TaskState::Accepted) });
        story.edit(&[0, 1], 25, |view| view.flags.extend([("roll".into(), ())]));

        story.call(0, 85, order(Order::Withdraw, "roll"));
        story.edit(&[0, 1], 85, |view| view.tokens.get_mut("roll").unwrap().withdrawn = true);
        story.call(1, 87, plain_read(on_roll(0), Some(Code::Withdrawn)));

        story.call(2, 5, refused_put("too-much"));

        // rover-2 starts again while it is alone.
        story.fault(FaultKind::Crash, 3, 60, 61);
        story.edit(&[3], 61, |view| (view.start, view.catching_up) = ("second", true));
        story.edit(&[3], 72, |view| view.catching_up = false);

        story.add_rarities();
        story.epilogue = Some(Self::retirement().into());
        story
    }

    /// lander-2 overrules two orders of lander-1. Then come a redo, and a clash of names.
    fn add_rarities(&mut self) {
        let tasks = vec![task("again", Kind::Join, &["never"]), task("broken", Kind::Broken, &[])];
        let job = Job::new("plan", tasks.clone()).redone("again", "redo");
        self.call(0, 30, submit(tasks));
        self.task(&[0], 30, "broken", token(TaskState::Failed));
        self.call(0, 30, order(Order::Cancel, "again"));
        self.call(0, 30, order(Order::Priority(9), "again"));
        self.task(&[0, 1], 30, "again", Token { priority: 9, ..token(TaskState::Cancelled) });
        self.call(1, 45, order(Order::Retry, "again"));
        self.call(1, 45, order(Order::Priority(2), "again"));
        self.task(&[0, 1], 45, "again", waiting(2));
        self.call(0, 45, Exchange::Submit { job, outcome: Outcome::Done(()) });
        self.task(&[0], 45, "redo/again", waiting(0));

        for node in [0, 1] {
            self.call(node, 30, put("twin", node));
            self.copy(&[0, 1], 30, bytes("twin", node), State::Saved);
        }
        self.edit(&[0, 1, 2, 3], 30, |view| view.flags.extend([("twin".into(), ())]));
        self.call(0, 40, plain_read(bytes("twin", 0), Some(Code::Ambiguous)));
    }

    /// lander-2 is retired at 10 s, with a copy and a token whose lease ends at 50 s.
    fn retirement() -> Self {
        let mut story = Self::new();
        story.copy(&[0, 1], 0, raw(), State::Saved);
        story.call(0, 1, submit(vec![task("before", Kind::Join, &["raw"])]));
        let token = Token { lease_ends: Some(EPILOGUE + 50_000), ..held("lander-2", [0, 0]) };
        story.task(&[0, 1], 1, "before", token);
        story.call(0, 10, order(Order::Retire, "lander-2"));
        story.fault(FaultKind::Cut, 1, 10, END);
        story.call(0, 20, submit(vec![task("after", Kind::Join, &["raw"])]));
        story.call(0, 20, put("raw", 16));
        story.task(&[0], 20, "after", held("lander-1", [0, 0]));
        for name in ["before", "after"] {
            story.task(&[0], 55, name, self::token(TaskState::Accepted));
        }
        story.kept_by(&[0, 2], 20, raw(), State::Saved, [0, 2]);
        story.call(1, 1, submit(vec![task("orphan", Kind::Join, &["raw"])]));
        story.call(0, 60, Exchange::Final(Item::of("orphan", b"")));
        story.call(0, 60, plain_read(Item::of("orphan", b""), None));
        story.kept_by(&[0, 2], 55, Item::of("orphan", b""), State::Accepted, [0, 2]);
        story
    }

    pub fn epilogue(&mut self) -> &mut Self {
        self.epilogue.as_mut().unwrap()
    }

    /// rover-2 takes a plan at 73 s, and is destroyed at 79 s. The landers keep its result.
    pub fn destroy_a_home(&mut self, is_taken_over: bool) {
        let item = Item::of("left", &[&b"left\n"[..], &raw_bytes("raw", 16)].concat());
        self.call(3, 73, submit(vec![task("left", Kind::Join, &["raw"])]));
        self.task(&[0, 1, 3], 73, "left", token(TaskState::Accepted));
        self.copy(&[0, 1], 73, item.clone(), State::Accepted);
        self.fault(FaultKind::Destroy, 3, 79, 2 * END);
        self.unpolled = Some((3, 79..END));
        if is_taken_over {
            self.call(0, 95, Exchange::Final(item));
        }
    }

    /// rover-1 puts `frames/0` at 72 s, and is wiped at 85 s.
    pub fn lose_a_frame(&mut self) {
        self.call(2, 72, put("frames/0", 1));
        self.copy(&[0, 1], 72, bytes("frames/0", 1), State::Saved);
        self.fault(FaultKind::Wipe, 2, 85, 86);
    }

    /// rover-1 drops its pinned copy at 22 s, when it takes new raw data.
    pub fn crowd_out_the_pin(&mut self) {
        self.call(2, 22, put("new", 1));
        self.copy(&[0, 1, 2], 22, bytes("new", 1), State::Saved);
        self.lose(&[2], 22, raw());
    }

    /// rover-1 drops its pinned copy at 22 s, and says how much of its disk it uses.
    pub fn drop_the_pin(&mut self, used: f64) {
        self.lose(&[2], 22, raw());
        self.edit(&[2], 22, |view| view.used = Some(used));
    }

    /// A node announces `join` at 40 s, as news since 38 s, and lacks it a second later. It has it again at 45 s.
    pub fn announce_in_vain(&mut self, node: usize) {
        self.call(node, 40, Exchange::Feed { since: 38_000 });
        self.call(node, 40, Exchange::Final(joined()));
        self.call(node, 41, plain_read(joined(), Some(Code::NotHere)));
        self.call(node, 45, plain_read(joined(), None));
    }

    /// The same, with a put in that second.
    pub fn crowd_out_a_result(&mut self, node: usize, second: usize) {
        self.announce_in_vain(node);
        self.call(node, second as u64, put("new", 1));
        self.copy(&[0, 1, node], second, bytes("new", 1), State::Saved);
    }

    /// rover-1 announces `join` at 30 s, as news since 29 s, and drops it at the given second.
    pub fn drop_a_result(&mut self, second: usize) {
        self.copy(&[2], 30, joined(), State::Accepted);
        self.call(2, 30, Exchange::Feed { since: 29_000 });
        self.call(2, 30, Exchange::Final(joined()));
        self.lose(&[2], second, joined());
    }

    /// The same at 50 s, when it takes new raw data.
    pub fn drop_a_result_for_a_put(&mut self) {
        self.drop_a_result(50);
        self.call(2, 50, put("new", 1));
        self.copy(&[0, 1, 2], 50, bytes("new", 1), State::Saved);
    }

    /// rover-1 has a copy that the landers keep, and nobody asked for.
    pub fn add_cache(&mut self) {
        self.call(0, 10, put("cache", 1));
        self.copy(&[0, 1, 2], 10, bytes("cache", 1), State::Saved);
    }

    /// rover-1 keeps cache and refuses a byte. `node` then has room for so many, once its cache is gone.
    pub fn refuse_a_byte(&mut self, node: usize, room: u64) {
        self.add_cache();
        self.call(2, 40, refused_put("new"));
        let usage = Usage { storage: 2_000, records: 990, duty: 1_000 - room };
        self.call(node, 40, Exchange::Disk { name: "new".into(), usage });
    }

    /// rover-1 is cut off and refuses a byte, though it could make room for so many of its 2,000.
    pub fn refuse_alone(&mut self, room: u64) {
        self.fault(FaultKind::Cut, 2, 80, 95);
        self.call(2, 90, refused_put("new"));
        let usage = Usage { storage: 2_000, records: 990, duty: 1_000 - room };
        self.call(2, 90, Exchange::Disk { name: "new".into(), usage });
    }

    /// rover-1 puts `brief` at 80 s, evicts it before its next poll, and releases it at 82 s.
    /// lander-1 lists it meanwhile. lander-2 is paused, and then says whether it has it.
    pub fn release_soon(&mut self, second_copy: bool) {
        let item = bytes("brief", 1);
        self.call(2, 80, put("brief", 1));
        self.call(2, 80, Exchange::Saved(item.clone()));
        self.copy(&[0], 80, item.clone(), State::Saved);
        self.lose(&[0], 82, item.clone());
        self.unpolled = Some((1, 80..82));
        let found = Vec::from_iter(second_copy.then_some(item));
        self.call(1, 82, Exchange::Look { name: "brief".into(), found });
        self.call(2, 82, order(Order::Release, "brief"));
    }

    /// A second run of `roll` gives a new result after the regular polls. Both landers call it saved
    /// in the last reads, and these nodes list it in the poll that follows.
    pub fn save_at_the_end(&mut self, listers: &[usize]) {
        let (item, state) = (roll(2), State::Saved);
        for node in [0, 1] {
            let reading = Reading { state, flagged: true, withdrawn: true, ..reading(&item) };
            self.call(node, END, read_by_hash(reading));
        }
        let keepers = [0, 1].map(|node| NODES[node].into()).into();
        let copy = Copy { state, keepers, packs: [item.1.clone()].into() };
        for node in 0..NODES.len() {
            let listed = listers.contains(&node).then(|| (item.clone(), copy.clone()));
            let poll = Poll {
                start: self.views[END as usize - 1][node].start.into(),
                caught_up: true,
                copies: Changes(Vec::from_iter(listed), Vec::new()),
                ..Poll::default()
            };
            self.call(node, END + 1, Exchange::Poll(poll.into()));
        }
    }

    pub fn call(&mut self, node: usize, second: u64, exchange: Exchange) {
        let at = second * 1_000;
        self.entries.push(Entry::Call(Call {
            node: NODES[node].into(),
            sent: at,
            got: at,
            exchange,
        }));
    }

    pub fn fault(&mut self, kind: FaultKind, node: usize, from: u64, to: u64) {
        let (nodes, from, to) = ([NODES[node].into()].into(), from * 1_000, to * 1_000);
        self.entries.push(Entry::Fault(Fault { kind, nodes, from, to, doubt_ms: 100 }));
    }

    /// Changes what the nodes list from that second on.
    pub fn edit(&mut self, nodes: &[usize], from: usize, change: impl Fn(&mut View)) {
        for views in &mut self.views[from..] {
            for &node in nodes {
                change(&mut views[node]);
            }
        }
    }

    pub fn copy(&mut self, nodes: &[usize], from: usize, item: Item, state: State) {
        self.kept_by(nodes, from, item, state, [0, 1]);
    }

    /// Each item is in a pack of its own.
    pub fn kept_by(
        &mut self,
        nodes: &[usize],
        from: usize,
        item: Item,
        state: State,
        keepers: [usize; 2],
    ) {
        let keepers = keepers.map(|node| NODES[node].into()).into();
        let copy = Copy { state, keepers, packs: [item.1.clone()].into() };
        self.edit(nodes, from, |view| view.copies.extend([(item.clone(), copy.clone())]));
    }

    /// Gives the one pack two copy tokens, each as its node and number.
    pub fn pack(&mut self, nodes: &[usize], from: usize, tokens: [(usize, u32); 2]) {
        let token = |(node, number): (usize, _)| CopyToken { node, number, retracted: false };
        let pack = Pack { tokens: tokens.map(token).into(), released: false };
        self.edit(nodes, from, |view| view.packs.extend([("pack".into(), pack.clone())]));
    }

    /// From 75 s on the token of `late` is handed on every other second, so that no node keeps to
    /// one answer for a minute. rover-2 hears of each handoff this many seconds after the others.
    pub fn hand_on(&mut self, lag: usize) {
        for (second, moves) in (75..90).step_by(2).zip(1..) {
            let token = held(NODES[moves as usize % 3], [1, moves]);
            self.task(&[0, 1, 2], second, "late", token.clone());
            self.task(&[3], second + lag, "late", token);
        }
    }

    /// The same for the pack's copy tokens, and lander-2.
    pub fn pass_duty(&mut self, lag: usize) {
        for (second, number) in (75..90).step_by(2).zip(4..) {
            let tokens = [number, number - 1].map(|number| (number as usize % 2, number));
            self.pack(&[0], second, tokens);
            self.pack(&[1], second + lag, tokens);
        }
    }

    pub fn task(&mut self, nodes: &[usize], from: usize, name: &str, token: Token) {
        self.edit(nodes, from, |view| view.tokens.extend([(name.into(), token.clone())]));
    }

    pub fn lose(&mut self, nodes: &[usize], from: usize, item: Item) {
        self.edit(nodes, from, |view| drop(view.copies.remove(&item)));
    }

    fn entries(mut self) -> Vec<Entry> {
        let mut old = <[View; 4]>::default();
        for (second, views) in (0..).zip(std::mem::take(&mut self.views)) {
            for (node, (old, new)) in old.iter().zip(&views).enumerate() {
                if self
                    .unpolled
                    .as_ref()
                    .is_some_and(|(n, span)| *n == node && span.contains(&second))
                {
                    continue;
                }
                let poll = Poll {
                    start: new.start.into(),
                    caught_up: !new.catching_up,
                    used: new.used,
                    copies: Changes::between(&old.copies, &new.copies),
                    packs: Changes::between(&old.packs, &new.packs),
                    tokens: Changes::between(&old.tokens, &new.tokens),
                    flags: Changes::between(&old.flags, &new.flags),
                };
                let exchange = Exchange::Poll(poll.into());
                let (sent, got) = (second * 1_000 + 500, second * 1_000 + 510);
                self.entries.push(Entry::Call(Call {
                    node: NODES[node].into(),
                    sent,
                    got,
                    exchange,
                }));
            }
            old = views;
        }
        for (node, view) in old.iter().enumerate() {
            for item in view.copies.keys() {
                let flagged = view.flags.contains_key(item.name().trim_start_matches("on-"));
                let withdrawn = view.tokens.get(item.name()).is_some_and(|token| token.withdrawn);
                self.call(node, END, read_by_hash(Reading { flagged, withdrawn, ..reading(item) }));
            }
        }
        self.entries.sort_by_key(|entry| if let Entry::Call(call) = entry { call.got } else { 0 });
        self.entries
    }

    pub fn record(mut self) -> Vec<Entry> {
        let member = |(name, node): (&str, _)| Member {
            name: name.into(),
            rover: name.starts_with("rover"),
            peers: (0..NODES.len()).filter(|&peer| peer != node).collect(),
        };
        let nodes = NODES.into_iter().zip(0..).map(member).collect();
        let header = Header { version: VERSION, began: 0, time_scale: 10.0, nodes };
        let epilogue = self.epilogue.take().into_iter().flat_map(|story| story.entries());
        let later = epilogue.map(|mut entry| {
            match &mut entry {
                Entry::Call(Call { sent: from, got: to, .. })
                | Entry::Fault(Fault { from, to, .. }) => {
                    (*from, *to) = (*from + EPILOGUE, *to + EPILOGUE);
                }
                _ => {}
            }
            entry
        });
        let entries = [Entry::Header(header), Entry::Settled(END * 1_000)].into_iter();
        let entries = entries.chain(self.entries()).chain([Entry::Epilogue(EPILOGUE)]).chain(later);
        let reread = |entry| serde_json::from_str(&serde_json::to_string(&entry).unwrap()).unwrap();
        entries.map(reread).collect()
    }
}
