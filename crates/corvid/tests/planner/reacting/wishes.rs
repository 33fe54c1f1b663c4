//! Planners revise, redo, cancel and retry at random, on both sides of cuts, in plans that read each other.
//! The fleet must then do what the model wants, or refuse the plan until it is revised once more.
//!
//! This plays the commands on real nodes. `corvid_wishes` plays far more, in the simulator.
//! Until the raw data [`GATE`] is put, no task can run, so no order races with a run.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use corvid_wishes::model::{Conflicts, File, Task, Wishes};
use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use serde_json::Value;

use super::{block, fleet};
use crate::support::{Basin, Ran};

const NODES: [&str; 3] = ["l1", "l2", "r1"];
const GATE: &str = "gate";
const PATIENCE: Duration = Duration::from_secs(180);

/// `WISHES=100..108` plays those seeds instead, all at once. Each line of the output begins with its seed.
#[test]
fn the_fleet_ends_with_the_planners_last_files_and_orders() {
    let seeds = std::env::var("WISHES").unwrap_or("8..12".into());
    let (from, to) = seeds.split_once("..").unwrap();
    std::thread::scope(|scope| {
        for seed in from.parse().unwrap()..to.parse().unwrap() {
            let thread = std::thread::Builder::new().name(format!("seed {seed}"));
            thread.spawn_scoped(scope, move || play(seed)).unwrap();
        }
    });
}

fn play(seed: u64) {
    let mut story = Story::begin(seed);
    for _ in 0..story.dice.random_range(1..=3) {
        story.round();
    }
    story.open_gate();
    story.check_results();
    story.retry_all();
    story.round();
    story.check_results();
}

/// A task's label, and then its inputs in brackets. Raw data holds its own name.
fn result(wishes: &Wishes, name: &str) -> String {
    let Some(Task { label, inputs, .. }) = wishes.task(name) else { return name.into() };
    format!("{label}({})", String::from_iter(inputs.iter().map(|input| result(wishes, input))))
}

fn tell(line: String) {
    println!("{}: {}", std::thread::current().name().unwrap(), line.trim_end());
}

#[test]
fn joining_a_fork_does_not_undo_the_cancel_of_a_reader() {
    let basin = Basin::at_speed(30.0, &fleet(2, 1));
    let gated = format!("inputs = ['{GATE}']");
    let revise = |node: &str, script| {
        basin.write("p.toml", format!("name = 'p'\n{}", block("mesh", script, &gated)));
        basin.run(node, "submit p.toml --revises p").exits(0)
    };
    basin.hand_out("p", &block("mesh", "first", &gated));
    basin.hand_out("q", &block("map", "draw", "inputs = ['mesh']"));
    basin.isolate("l2");
    revise("l1", "left");
    revise("l2", "right");
    basin.run("l1", "cancel q").exits(0).says("1 task");
    basin.fleet.rejoin("l2");
    basin.until("l1", "status", |ran| {
        ran.out.matches("p@r1").count() == 2 && !ran.mentions("unknown")
    });
    basin.until("l1", "why map", |ran| ran.mentions("could not talk"));
    revise("l1", "joined").says("1 to run");
    basin.run("l1", "wait q --latest --timeout 0s").exits(1).says("could not talk");
}

struct Story {
    basin: Basin,
    dice: StdRng,
    /// Those of the node that acts.
    wishes: Wishes,
    acts: u32,
    is_gate_open: bool,
}

impl Story {
    fn begin(seed: u64) -> Self {
        let (basin, dice) = (Basin::at_speed(30.0, &fleet(2, 1)), StdRng::seed_from_u64(seed));
        let mut story =
            Self { basin, dice, wishes: Wishes::default(), acts: 0, is_gate_open: false };
        for (plan, node) in ["p", "q", "r"].into_iter().zip(NODES) {
            let mut file = File::new();
            for name in [1, 2, 3].map(|number| format!("{plan}/{number}")) {
                let task = story.draw_task(&name, &file);
                file.insert(name, task);
            }
            story.submit(node, plan, &file, "");
            story.wishes.give(plan, file);
        }
        story.settle(Conflicts::default());
        story
    }

    /// It reads numbered tasks that sort before it. So it makes no cycle, and an extra can be dropped.
    fn draw_task(&mut self, name: &str, own: &File) -> Task {
        let names = self.wishes.files.values().chain([own]).flat_map(|file| file.keys().cloned());
        let earlier =
            BTreeSet::from_iter(names.filter(|it| **it < *name && !it.ends_with("extra")));
        let count = self.dice.random_range(0..=2);
        let mut inputs = earlier.into_iter().choose_multiple(&mut self.dice, count);
        inputs.push(GATE.into());
        Task { label: format!("{name}.{}", self.acts), inputs, outputs: Vec::new() }
    }

    fn run(&self, node: &str, words: &str) -> Ran {
        let ran = self.basin.run(node, words);
        tell(format!(
            "{node}: {words} -> {} {}",
            ran.code,
            ran.out.lines().next().unwrap_or(&ran.err)
        ));
        ran
    }

    fn ask(&self, node: &str, words: &str) -> Value {
        self.basin.run(node, &format!("{words} --json")).exits(0).json()["answer"].take()
    }

    fn submit(&self, node: &str, plan: &str, file: &File, options: &str) {
        let blocks = String::from_iter(file.iter().map(|(name, Task { label, inputs, .. })| {
            tell(format!("    {label} reads {inputs:?}"));
            let script = format!(r#"out=$1; shift; printf %s "{label}($(cat "$@"))" > "$out""#);
            block(name, &script, &format!("inputs = {inputs:?}"))
        }));
        self.basin.write("plan.toml", format!("name = '{plan}'\n{blocks}"));
        self.run(node, &format!("submit plan.toml{options}")).exits(0);
    }

    fn revise(&mut self, node: &str, plan: &str, file: File) {
        self.submit(node, plan, &file, &format!(" --revises {plan}"));
        self.wishes.revise(plan, file);
    }

    /// One planner acts, or two that cannot talk.
    fn round(&mut self) {
        let mut nodes = NODES;
        nodes.shuffle(&mut self.dice);
        let (base, mut conflicts) = (self.wishes.clone(), Conflicts::default());
        if self.dice.random_bool(0.25) {
            self.act_often(nodes[0]);
        } else {
            tell(format!("{} is cut off", nodes[0]));
            self.basin.isolate(nodes[0]);
            self.act_often(nodes[0]);
            let theirs = std::mem::replace(&mut self.wishes, base.clone());
            self.act_often(nodes[1]);
            conflicts = self.wishes.meet(&base, theirs);
            self.basin.fleet.rejoin(nodes[0]);
        }
        self.settle(conflicts);
    }

    fn act_often(&mut self, node: &str) {
        let mut toggled = BTreeSet::new();
        for _ in 0..self.dice.random_range(1..=4) {
            self.acts += 1;
            let files = self.wishes.files.clone();
            let (plan, mut file) = files.into_iter().choose(&mut self.dice).unwrap();
            let name = file.keys().choose(&mut self.dice).unwrap().clone();
            let (extra, is_redo) = (format!("{plan}/extra"), plan.starts_with('z'));
            match self.dice.random_range(0..10) {
                0..3 if !self.is_gate_open => self.order(node, &plan, true),
                3..5 if !self.is_gate_open => self.order(node, &plan, false),
                0 | 5 => self.redo(node, &plan, &name),
                draw => {
                    // A file that only drops a task is refused, so this one changes another too.
                    let toggles = draw == 6 && !is_redo && toggled.insert(extra.clone());
                    if toggles && file.remove(&extra).is_none() {
                        file.insert(extra.clone(), self.draw_task(&extra, &File::new()));
                    }
                    if !is_redo {
                        let name = file.keys().choose(&mut self.dice).unwrap().clone();
                        file.insert(name.clone(), self.draw_task(&name, &File::new()));
                    }
                    self.revise(node, &plan, file);
                }
            }
        }
    }

    fn order(&mut self, node: &str, plan: &str, cancels: bool) {
        let (all, count) = (self.wishes.files[plan].keys().cloned(), self.dice.random_range(0..=2));
        let named = all.clone().choose_multiple(&mut self.dice, count);
        let verb = if cancels { "cancel" } else { "retry" };
        let words = [&[verb.into(), plan.into()], &named[..]].concat().join(" ");
        let tasks = if named.is_empty() { all.collect() } else { named };
        let changed = tasks.iter().filter(|it| self.wishes.order(it, cancels, self.acts)).count();
        if cancels {
            assert_eq!(
                self.ask(node, &format!("{words} --dry-run"))["tasks"],
                changed,
                "dry {words}"
            );
        }
        assert_eq!(self.run(node, &format!("{words} --json")).exits(0).json()["tasks"], changed);
    }

    fn redo(&mut self, node: &str, plan: &str, task: &str) {
        let new = format!("z{:02}", self.acts);
        let is_replaced =
            self.ask(node, &format!("why {task}"))["successors"] != Value::Array(vec![]);
        let is_cancelled = |name: &str| self.wishes.is_cancelled(name);
        let may_be_stuck = self.wishes.may_be_refused
            || self.wishes.files[plan].keys().any(|it| self.wishes.rests_on(it, &is_cancelled));
        let ran = self.run(node, &format!("redo {plan} {task} --as {new}"));
        let is_rightly_refused = may_be_stuck && ran.mentions("would be stuck")
            || (is_replaced || task.ends_with("extra")) && ran.mentions("revise the plan again");
        if !is_rightly_refused {
            ran.exits(0);
            self.wishes.redo(plan, task, &new);
        }
    }

    /// Revises each plan that the fleet refuses, and then checks its tasks on every node.
    fn settle(&mut self, conflicts: Conflicts) {
        self.spread();
        let node = NODES[self.dice.random_range(0..NODES.len())];
        for plan in Vec::from_iter(self.wishes.files.keys().cloned()) {
            let refusal = self.standing(node, &plan).err();
            assert!(refusal.is_none() || self.wishes.may_be_refused, "{refusal:?}");
            let is_silent = refusal.is_none() && conflicts.forked.contains(&plan);
            assert!(!is_silent, "the fork of {plan} was settled in silence");
            if refusal.is_some() || conflicts.undecided.contains(&plan) {
                tell(format!("{plan} is settled, after {refusal:?}"));
                self.revise(node, &plan, self.wishes.files[&plan].clone());
            }
        }
        self.spread();
        for (node, (plan, file)) in
            NODES.iter().flat_map(|it| std::iter::repeat(it).zip(&self.wishes.files))
        {
            let wanted = file.keys().map(|name| (name.clone(), self.wishes.is_cancelled(name)));
            let wanted = Ok(BTreeMap::from_iter(wanted));
            assert_eq!(self.standing(node, plan), wanted, "which are cancelled, on {node}");
        }
        self.wishes.given.clear();
        self.wishes.may_be_refused = false;
    }

    /// The plain names of the tasks that stand, each with whether it is cancelled. Or else the refusal.
    fn standing(&self, node: &str, plan: &str) -> Result<BTreeMap<String, bool>, String> {
        let status = self.basin.run(node, &format!("status {plan} --json")).exits(0);
        let latest = self.basin.run(node, &format!("wait {plan} --latest --timeout 0s --json"));
        if latest.json()["error"]["code"] == "ambiguous" {
            return Err(latest.out);
        }
        let whole = vec![serde_json::json!({"plan": plan, "ranges": [[0, u32::MAX]]})];
        let mut tasks = BTreeMap::new();
        for part in status.json()["answer"]["revisions"]["parts"].as_array().unwrap_or(&whole) {
            let ranges: Vec<[usize; 2]> = serde_json::from_value(part["ranges"].clone()).unwrap();
            let rows = self.ask(node, &format!("tasks {}", part["plan"].as_str().unwrap()));
            for [from, to] in ranges {
                for row in rows.as_array().unwrap().iter().take(to).skip(from) {
                    let plain = row["name"].as_str().unwrap().split('@').next().unwrap();
                    let twin = tasks.insert(plain.into(), row["state"] == "cancelled");
                    assert!(twin.is_none(), "two tasks stand for {plain}");
                }
            }
        }
        Ok(tasks)
    }

    /// Each plan, with the record of its orders and its cancelled tasks. `None` while one is on its way.
    fn knowledge(&self, node: &str) -> Option<BTreeMap<String, Vec<String>>> {
        let mut plans = BTreeMap::new();
        for plan in self.ask(node, "status").as_array()? {
            let id = plan["plan"].as_str().filter(|_| plan["counts"]["unknown"] == 0)?;
            let tasks = self.basin.run(node, &format!("tasks {id} --json")).json();
            let deeds = plan["deeds"].as_array()?.iter().map(|deed| &deed["at_s"]);
            let stops = tasks["answer"].as_array()?.iter().map(|task| &task["cancelled"]);
            plans.insert(id.into(), deeds.chain(stops).map(Value::to_string).collect());
        }
        Some(plans)
    }

    /// Returns once every node has heard all. An order that changes no state leaves no sign. But state
    /// crosses a link before data does, so a dataset that was put after the order shows that it has come.
    fn spread(&mut self) {
        self.acts += 1;
        let mark = |node| format!("mark/{node}/{}", self.acts);
        for node in NODES {
            self.basin.put(node, &mark(node), "mark");
        }
        for (node, from) in NODES.into_iter().flat_map(|node| NODES.map(|from| (node, from))) {
            self.basin.run(node, &format!("get {} --timeout 180s", mark(from))).exits(0);
        }
        let began = Instant::now();
        loop {
            let known = NODES.map(|node| self.knowledge(node));
            if known.iter().all(|it| it.is_some() && *it == known[0]) {
                return;
            }
            assert!(began.elapsed() < PATIENCE, "the nodes never agree: {known:#?}");
        }
    }

    fn open_gate(&mut self) {
        self.basin.put(NODES[0], GATE, GATE);
        self.is_gate_open = true;
    }

    fn retry_all(&mut self) {
        self.acts += 1;
        for (plan, file) in self.wishes.files.clone() {
            self.run(NODES[0], &format!("retry {plan}")).exits(0);
            for task in file.keys() {
                self.wishes.order(task, false, self.acts);
            }
        }
        self.settle(Conflicts::default());
    }

    /// A task has the model's bytes, or no result if it is cancelled or built on one that is.
    fn check_results(&mut self) {
        let node = NODES[self.dice.random_range(0..NODES.len())];
        let (wishes, out) = (&self.wishes, format!("out-{}", self.acts));
        let runs = |name: &str| !wishes.rests_on(name, &|it| wishes.is_cancelled(it));
        for (plan, file) in &wishes.files {
            let is_whole = file.keys().all(|name| runs(name));
            self.run(node, &format!("wait {plan} --latest --timeout 180s"))
                .exits((!is_whole).into());
            let got =
                self.run(node, &format!("get --plan {plan} --latest --timeout 180s -o {out}"));
            assert!(got.code == 0 || !is_whole, "{got:?}");
            for name in file.keys() {
                let found = std::fs::read_to_string(self.basin.path(&format!("{out}/{name}"))).ok();
                assert_eq!(found, runs(name).then(|| result(wishes, name)), "the result of {name}");
            }
        }
    }
}
