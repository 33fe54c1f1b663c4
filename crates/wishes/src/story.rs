use std::collections::{BTreeMap, BTreeSet};

use corvid_api::{
    Code, Done, OrderPreview, Ordered, Page, Revised, Revisions, Stored, Submitted, TaskState,
    View, Why, headers,
};
use corvid_core::ids::NodeId;
use http::Method;
use rand::Rng;
use rand::seq::IteratorRandom;
use serde_json::json;

use crate::model::{Conflicts, File, Task, Wishes};
use crate::site::{Site, Told};

const GATE: &str = "gate";

pub struct Story {
    pub site: Site,
    wishes: Wishes,
    acts: u32,
    is_gate_open: bool,
}

impl Story {
    pub fn new(seed: u64) -> Self {
        Self { site: Site::new(seed), wishes: Wishes::default(), acts: 0, is_gate_open: false }
    }

    pub fn play(&mut self) {
        self.site.heal();
        for plan in ["p", "q", "r"] {
            let mut file = File::new();
            for name in [1, 2, 3].map(|number| format!("{plan}/{number}")) {
                let task = self.draw_task(&name, &file);
                file.insert(name, task);
            }
            let (node, text) = (self.site.anyone(), self.text(plan, &file));
            self.site.post::<Submitted>(node, "plans", &[("file", "p.toml")], text.into()).unwrap();
            self.wishes.give(plan, file);
        }
        self.settle(Conflicts::default());
        for _ in 0..self.site.dice.random_range(1..=3) {
            self.round();
        }
        let node = self.site.anyone();
        self.site.post::<Stored>(node, "data", &[("name", GATE)], GATE.into()).unwrap();
        self.is_gate_open = true;
        self.check_results();
        self.acts += 1;
        for (plan, file) in self.wishes.files.clone() {
            self.site
                .post::<Ordered>(
                    node,
                    "orders",
                    &[("plan", &plan)],
                    json!({"tasks": "all", "action": "retry"}),
                )
                .unwrap();
            for task in file.keys() {
                self.wishes.order(task, false, self.acts);
            }
        }
        self.settle(Conflicts::default());
        self.round();
        self.check_results();
    }

    fn draw_task(&mut self, name: &str, own: &File) -> Task {
        let names = self.wishes.files.values().chain([own]).flat_map(|file| file.keys().cloned());
        let earlier =
            BTreeSet::from_iter(names.filter(|it| **it < *name && !it.ends_with("extra")));
        let count = self.site.dice.random_range(0..=2);
        let mut inputs = earlier.into_iter().choose_multiple(&mut self.site.dice, count);
        inputs.push(GATE.into());
        Task { label: format!("{name}.{}", self.acts), inputs }
    }

    fn text(&mut self, plan: &str, file: &File) -> String {
        let blocks = String::from_iter(file.iter().map(|(name, Task { label, inputs })| {
            self.site.tell(format!("    {label} reads {inputs:?}"));
            format!("[[tasks]]\nname = '{name}'\nkind = 'work'\nargs = ['{label}']\ninputs = {inputs:?}\nruntime = '1s'\ndeadline = '30h'\noutput_size = '1 kB'\n")
        }));
        format!("name = '{plan}'\n{blocks}")
    }

    fn revise(&mut self, node: NodeId, plan: &str, file: File) {
        let text = self.text(plan, &file);
        self.site
            .post::<Revised>(node, "revisions", &[("plan", plan), ("file", "p.toml")], text.into())
            .unwrap();
        self.wishes.revise(plan, file);
    }

    fn round(&mut self) {
        let (base, mut conflicts) = (self.wishes.clone(), Conflicts::default());
        let lose_disk = self.site.around_lost_disk();
        if self.site.dice.random_bool(0.25) {
            let node = self.site.anyone();
            self.act_often(node, &self.site.nodes.clone());
        } else {
            let [here, there] = self.site.split();
            self.act_often(here[0], &here);
            let theirs = std::mem::replace(&mut self.wishes, base.clone());
            self.act_often(there[0], &there);
            conflicts = self.wishes.meet(&base, theirs);
        }
        self.settle(conflicts);
        lose_disk(&mut self.site);
    }

    fn act_often(&mut self, node: NodeId, side: &[NodeId]) {
        let mut toggled = BTreeSet::new();
        for _ in 0..self.site.dice.random_range(1..=4) {
            self.site.trouble(side);
            self.acts += 1;
            let files = self.wishes.files.clone();
            let (plan, mut file) = files.into_iter().choose(&mut self.site.dice).unwrap();
            let name = file.keys().choose(&mut self.site.dice).unwrap().clone();
            let (extra, is_redo) = (format!("{plan}/extra"), plan.starts_with('z'));
            match self.site.dice.random_range(0..10) {
                0..3 if !self.is_gate_open => self.order(node, &plan, true),
                3..5 if !self.is_gate_open => self.order(node, &plan, false),
                0 | 5 => self.redo(node, &plan, &name),
                draw => {
                    let toggles = draw == 6 && !is_redo && toggled.insert(extra.clone());
                    if toggles && file.remove(&extra).is_none() {
                        file.insert(extra.clone(), self.draw_task(&extra, &File::new()));
                    }
                    if !is_redo {
                        let name = file.keys().choose(&mut self.site.dice).unwrap().clone();
                        file.insert(name.clone(), self.draw_task(&name, &File::new()));
                    }
                    self.revise(node, &plan, file);
                }
            }
        }
    }

    fn order(&mut self, node: NodeId, plan: &str, cancels: bool) {
        let (all, count) =
            (self.wishes.files[plan].keys().cloned(), self.site.dice.random_range(0..=2));
        let named = all.clone().choose_multiple(&mut self.site.dice, count);
        let verb = if cancels { "cancel" } else { "retry" };
        let selection = if named.is_empty() { json!("all") } else { json!({"names": named}) };
        let tasks = if named.is_empty() { all.collect() } else { named };
        let changed =
            tasks.iter().filter(|it| self.wishes.order(it, cancels, self.acts)).count() as u32;
        if cancels {
            let dry: View<OrderPreview> = self
                .site
                .post(
                    node,
                    "orders/preview",
                    &[("plan", plan)],
                    json!({"tasks": selection, "actions": [verb]}),
                )
                .unwrap();
            assert_eq!(dry.answer.tasks, changed, "dry");
        }
        let done: Ordered = self
            .site
            .post(node, "orders", &[("plan", plan)], json!({"tasks": selection, "action": verb}))
            .unwrap();
        assert!(done.tasks == changed || self.site.was_repeated, "count {changed}");
    }

    fn redo(&mut self, node: NodeId, plan: &str, task: &str) {
        let new = format!("z{:02}", self.acts);
        let is_replaced =
            !self.site.ask::<Why>(node, "why", &[("name", task)]).unwrap().successors.is_empty();
        let is_cancelled = |name: &str| self.wishes.is_cancelled(name);
        let may_be_stuck = self.wishes.may_be_refused
            || self.wishes.files[plan].keys().any(|it| self.wishes.rests_on(it, &is_cancelled));
        match self.site.post::<Submitted>(
            node,
            "redo",
            &[("plan", plan)],
            json!({"tasks": {"names": [task]}, "name": new}),
        ) {
            Ok(_) => self.wishes.redo(plan, task, &new),
            Err(no) => assert!(
                may_be_stuck && no.message.contains("would be stuck")
                    || (is_replaced || task.ends_with("extra"))
                        && no.message.contains("revise the plan again"),
                "{no}"
            ),
        }
    }

    fn settle(&mut self, conflicts: Conflicts) {
        self.site.heal();
        let node = self.site.anyone();
        for plan in Vec::from_iter(self.wishes.files.keys().cloned()) {
            let refusal = self.standing(node, &plan).err();
            assert!(refusal.is_none() || self.wishes.may_be_refused, "{refusal:?}");
            let is_silent = refusal.is_none() && conflicts.forked.contains(&plan);
            assert!(!is_silent, "the fork of {plan} was settled in silence");
            if refusal.is_some() || conflicts.undecided.contains(&plan) {
                self.site.tell(format!("{plan} is settled, after {refusal:?}"));
                self.revise(node, &plan, self.wishes.files[&plan].clone());
            }
        }
        self.site.heal();
        for node in self.site.nodes.clone() {
            for (plan, file) in self.wishes.files.clone() {
                let wanted = file.keys().map(|name| (name.clone(), self.wishes.is_cancelled(name)));
                let wanted = Ok(BTreeMap::from_iter(wanted));
                assert_eq!(self.standing(node, &plan), wanted, "which are cancelled, on {node:?}");
            }
        }
        self.wishes.given.clear();
        self.wishes.may_be_refused = false;
    }

    fn standing(&mut self, node: NodeId, plan: &str) -> Told<BTreeMap<String, bool>> {
        self.site
            .ask::<Revisions>(node, "revisions", &[("plan", plan)])
            .inspect_err(|no| assert_eq!(no.code, Code::Ambiguous, "{no}"))?;
        let rows: Page<corvid_api::Task> =
            self.site.ask(node, "tasks", &[("plan", plan), ("latest", "true")]).unwrap();
        let mut tasks = BTreeMap::new();
        for row in rows.rows {
            let plain = row.name.split('@').next().unwrap();
            let twin = tasks.insert(plain.into(), row.state == TaskState::Cancelled);
            assert!(twin.is_none(), "two tasks stand for {plain}");
        }
        Ok(tasks)
    }

    fn check_results(&mut self) {
        self.site.heal();
        let (node, wishes) = (self.site.anyone(), &self.wishes);
        for name in wishes.files.values().flat_map(|it| it.keys()) {
            let runs = !wishes.rests_on(name, &|it| wishes.is_cancelled(it));
            let latest: String = self.site.ask(node, "latest", &[("name", name)]).unwrap();
            let found = self.site.eventually(|site| {
                site.post::<Done>(node, "data/fetch", &[], json!({"names": [latest]})).unwrap();
                match site.call(node, Method::GET, "data", &[("name", &latest)], "") {
                    Ok(got) => Ok(Some(got.headers()[headers::HASH].to_str().unwrap().to_owned())),
                    Err(no) if runs => Err(no.message),
                    Err(_) => Ok(None),
                }
            });
            assert_eq!(
                found,
                runs.then(|| wishes.result(name).to_string()),
                "the result of {name}"
            );
        }
    }
}
