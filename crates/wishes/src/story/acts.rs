//! What a planner does, and what the answer to each call must be.

use std::collections::BTreeSet;

use corvid_api::{OrderPreview, Submitted, View, Why};
use corvid_core::ids::NodeId;
use corvid_core::time::MINUTE;
use rand::Rng;
use rand::seq::IteratorRandom;
use serde_json::json;

use super::Story;
use crate::client::{block, granted};
use crate::model::{File, Task};

/// The task that revisions add and drop, and the one with several outputs. No task reads them.
const EXTRA: &str = "extra";
const MANY: &str = "many";

impl Story {
    pub(super) fn draw_file(&mut self, plan: &str) -> File {
        let (mut file, node) = (File::new(), self.site.nodes[0]);
        for name in [1, 2, 3].map(|number| format!("{plan}/{number}")) {
            file.insert(name.clone(), self.draw_task(node, &name, &file));
        }
        if self.site.dice.random_bool(0.5) {
            let name = format!("{plan}/{MANY}");
            let task = self.draw_task(node, &name, &file);
            file.insert(name, Task { outputs: vec!["a".into(), "b".into()], ..task });
        }
        file
    }

    /// It reads numbered tasks that sort before it, so it makes no cycle.
    pub(super) fn draw_task(&mut self, node: NodeId, name: &str, own: &File) -> Task {
        let names = self.wishes.files.values().chain([own]).flat_map(|file| file.keys().cloned());
        let earlier = names.filter(|it| **it < *name && it.ends_with(char::is_numeric));
        let count = self.site.dice.random_range(0..=2);
        let mut inputs =
            BTreeSet::from_iter(earlier).into_iter().choose_multiple(&mut self.site.dice, count);
        for input in &mut inputs {
            if self.names_versions && self.wishes.done.contains(input) && self.site.dice.random() {
                let version = self.site.latest(node, input);
                if version != *input {
                    self.wishes.versions.insert(version.clone(), self.wishes.result(input, ""));
                    *input = version;
                }
            }
        }
        inputs.push(self.wishes.closed_gate());
        Task { label: format!("{name}.{}", self.acts), inputs, outputs: Vec::new() }
    }

    pub(super) fn text(&mut self, file: &File) -> String {
        let start = if self.has_starts { "start = 'day 0'\n" } else { "" };
        start.to_owned()
            + &String::from_iter(file.iter().map(|(name, Task { label, inputs, outputs })| {
                self.site
                    .tell(format!("    {name} is {label} of {inputs:?} {}", outputs.join(" ")));
                let outputs = outputs.iter().map(|it| format!("outputs.{it}.size = '1 kB'\n"));
                block(name, label, inputs, &String::from_iter(outputs))
            }))
    }

    pub(super) fn act_often(&mut self, node: NodeId, side: &[NodeId]) {
        let mut toggled = BTreeSet::new();
        for _ in 0..self.site.dice.random_range(1..=4) {
            self.site.trouble(side);
            self.acts += 1;
            let dice = &mut self.site.dice;
            let (plan, file) = self.wishes.files.clone().into_iter().choose(dice).unwrap();
            let name = file.keys().choose(dice).unwrap().clone();
            let extra = format!("{plan}/{EXTRA}");
            match dice.random_range(0..18) {
                0..3 => self.order(node, &plan, true),
                3..5 => self.order(node, &plan, false),
                5 => self.redo(node, &plan, &name),
                // The first task is the least often replaced, and has the most readers.
                14 | 15 => self.redo(node, &plan, file.keys().next().unwrap()),
                16 => self.cancel_a_repeat(node),
                6 | 7 if !self.is_patient => self.open_gate_in_a_cut(node),
                _ if plan.starts_with('z') => self.revise(node, &plan, file),
                13 => self.amend(node, &plan, &name),
                17 if file.contains_key(&extra) && toggled.insert(plan.clone()) => {
                    let others = file.into_iter().filter(|it| it.0 != extra);
                    self.revise(node, &plan, others.collect());
                }
                draw => {
                    let name = if name.ends_with(EXTRA) { format!("{plan}/1") } else { name };
                    let mut file = self.changed(node, &plan, &name);
                    if draw < 10 && toggled.insert(plan.clone()) && file.remove(&extra).is_none() {
                        file.insert(extra.clone(), self.draw_task(node, &extra, &File::new()));
                    }
                    // The manual leaves open whether an order that crosses the addition covers it.
                    let is_uncut = side.len() == self.site.nodes.len();
                    if let Some(many) = file.get_mut(&format!("{plan}/{MANY}")).filter(|_| is_uncut)
                    {
                        many.outputs.push(format!("c{:03}", self.acts));
                    }
                    self.revise(node, &plan, file);
                }
            }
        }
    }

    pub(super) fn open_gate_in_a_cut(&mut self, node: NodeId) {
        self.may_race = true;
        self.open_gate(node);
        self.site.pass(2 * MINUTE);
    }

    pub fn open_gate(&mut self, node: NodeId) {
        granted(self.site.put(node, &self.wishes.closed_gate()));
        self.wishes.gates += 1;
    }

    pub fn revise(&mut self, node: NodeId, plan: &str, file: File) {
        let text = self.text(&file);
        self.site.revise(node, plan, &text);
        self.wishes.revise(plan, file);
    }

    fn order(&mut self, node: NodeId, plan: &str, cancels: bool) {
        let (file, dice) = (self.wishes.files[plan].clone(), &mut self.site.dice);
        let mut tasks = Vec::from_iter(file.keys().filter(|it| self.wishes.is_at_rest(it)));
        let mut selection = json!("all");
        if let count @ 1.. = dice.random_range(usize::from(tasks.len() < file.len())..=2) {
            tasks = tasks.into_iter().choose_multiple(dice, count);
            selection = json!({"names": tasks});
        }
        if tasks.is_empty() {
            return;
        }
        tasks.retain(|it| self.wishes.order(it, cancels, self.acts));
        let changed = tasks.iter().map(|&it| file[it].products(it).len() as u32).sum::<u32>();
        let verb = json!(if cancels { "cancel" } else { "retry" });
        if cancels {
            let supposed = json!({"tasks": selection, "actions": [verb]});
            let dry = self.site.post(node, "orders/preview", &[("plan", plan)], supposed);
            assert_eq!(granted::<View<OrderPreview>>(dry).answer.tasks, changed, "the dry run");
        }
        let counted = self.site.order(node, plan, selection, verb).tasks;
        assert!(counted == changed || self.site.was_repeated, "{counted} tasks, and not {changed}");
    }

    fn amend(&mut self, node: NodeId, plan: &str, task: &str) {
        if self.wishes.is_at_rest(task) && !self.wishes.done.contains(task) {
            let priority: u8 = self.site.dice.random_range(6..=9);
            self.site.order(node, plan, json!({"names": [task]}), json!({"priority": priority}));
            self.wishes.amended.insert(task.into(), Some(priority));
        }
    }

    fn redo(&mut self, node: NodeId, plan: &str, task: &str) {
        let (new, file) = (format!("z{:02}", self.acts), &self.wishes.files[plan]);
        let first = file[task].products(task).remove(0);
        let why: Why = granted(self.site.ask(node, "why", &[("name", &first)]));
        let is_revised = !why.successors.is_empty() || task.ends_with(EXTRA);
        let is_cancelled = |name: &str| self.wishes.is_cancelled(name);
        let may_be_stuck = self.wishes.may_be_refused
            || file.keys().any(|it| self.wishes.rests_on(it, &is_cancelled));
        let redo = json!({"tasks": {"names": [task]}, "name": new});
        match self.site.post::<Submitted>(node, "redo", &[("plan", plan)], redo) {
            Ok(_) => self.wishes.redo(plan, task, &new),
            Err(no) if may_be_stuck && no.message.contains("would be stuck") => {}
            Err(no) if is_revised && no.message.contains("revise the plan again") => {}
            Err(no) => panic!("refused: {no}"),
        }
    }
}
