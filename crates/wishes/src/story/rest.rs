//! What must hold once all nodes have heard all.

use std::collections::BTreeMap;

use corvid_api::{Code, Problem, Revisions, Task, TaskState};
use corvid_core::ids::NodeId;

use super::Story;
use crate::model::Conflicts;

fn plain(task: &Task) -> &str {
    task.name.split('@').next().unwrap_or_default()
}

impl Story {
    /// Revises each plan that the fleet refuses, and then checks its tasks on every node.
    pub fn settle(&mut self, conflicts: Conflicts) {
        self.site.heal();
        let node = self.site.anyone();
        if std::mem::take(&mut self.may_race) {
            self.note_late_cancels(node);
        }
        self.check_priorities(node);
        let mut has_revised = false;
        for (plan, file) in self.wishes.files.clone() {
            let refusal = self.refusal(node, &plan);
            assert!(refusal.is_none() || self.wishes.may_be_refused, "refused: {refusal:?}");
            let is_silent = refusal.is_none() && conflicts.forked.contains(&plan);
            assert!(!is_silent, "the fork of {plan} was settled in silence");
            if refusal.is_some() || conflicts.undecided.contains(&plan) {
                self.site.tell(format!("{plan} is settled, after {refusal:?}"));
                self.revise(node, &plan, file);
                has_revised = true;
            }
        }
        if has_revised {
            self.site.heal();
        }
        for plan in Vec::from_iter(self.wishes.files.keys().cloned()) {
            self.check_states(&plan);
            self.check_results(&plan);
        }
        self.wishes.given.clear();
        self.wishes.may_be_refused = false;
    }

    /// Here alone the model takes the fleet's word, since the manual allows either end.
    fn note_late_cancels(&mut self, node: NodeId) {
        for (plan, file) in self.wishes.files.clone() {
            let tasks = self.site.tasks(node, &plan);
            for (name, task) in file {
                let products = task.products(&name);
                let mut own =
                    tasks.iter().filter(|it| products.iter().any(|name| name == plain(it)));
                if self.wishes.is_cancelled(&name) && own.any(|it| it.state == TaskState::Accepted)
                {
                    self.site.tell(format!("the cancel of {name} came too late"));
                    self.wishes.finish(&name);
                    self.overtaken.insert(name);
                }
            }
        }
    }

    /// An amendment holds, also in the revisions that had not heard of it.
    fn check_priorities(&mut self, node: NodeId) {
        for (name, priority) in std::mem::take(&mut self.wishes.amended) {
            let tasks = self.site.tasks(node, &name[..1]);
            // In a fork, it is for only one side.
            if let [task] = Vec::from_iter(tasks.iter().filter(|it| plain(it) == name))[..] {
                let holds = task.is_final || priority.is_none_or(|it| it == task.priority);
                assert!(holds, "{name} has the priority {}, and not {priority:?}", task.priority);
            }
        }
    }

    /// A cancelled task that was left behind on a withdrawn input is refused by itself, and not with its plan.
    fn refusal(&mut self, node: NodeId, plan: &str) -> Option<String> {
        match self.site.ask::<Revisions>(node, "revisions", &[("plan", plan)]) {
            Ok(found) => (found.withdrawn > 0).then(|| format!("{plan} has withdrawn tasks")),
            Err(Problem { code: Code::Ambiguous, message }) => Some(message),
            Err(other) => panic!("refused: {other}"),
        }
    }

    /// Each name has one task, which is the same on every node, and in the state that the planners want.
    fn check_states(&mut self, plan: &str) {
        let mut wanted = BTreeMap::new();
        for (name, task) in &self.wishes.files[plan] {
            let state = match self.wishes.is_cancelled(name) {
                true => TaskState::Cancelled,
                false if self.wishes.runs(name) => TaskState::Accepted,
                false => TaskState::Waiting,
            };
            wanted.extend(task.products(name).into_iter().map(|it| (it, state)));
        }
        let mut first = None;
        for node in self.site.nodes.clone() {
            assert_eq!(self.refusal(node, plan), None, "at {}", self.site.name(node));
            let mut names = self.site.eventually(|site| {
                let tasks = site.tasks(node, plan);
                let found =
                    BTreeMap::from_iter(tasks.iter().map(|it| (plain(it).to_owned(), it.state)));
                assert!(tasks.len() == found.len(), "two tasks stand for one name: {tasks:?}");
                assert!(found.keys().eq(wanted.keys()), "{plan} has {found:?}, and not {wanted:?}");
                let marked = tasks.iter().find(|it| it.withdrawn || it.flagged || it.replaced);
                assert_eq!(marked, None);
                match wanted.iter().find(|(name, state)| found[*name] != **state) {
                    Some((name, state)) => {
                        Err(format!("{name} is {:?}, and not {state:?}", found[name]))
                    }
                    None => Ok(Vec::from_iter(tasks.into_iter().map(|it| it.name))),
                }
            });
            names.sort();
            assert_eq!(*first.get_or_insert(names.clone()), names, "nodes disagree");
        }
    }

    fn check_results(&mut self, plan: &str) {
        let node = self.site.anyone();
        for (name, task) in self.wishes.files[plan].clone() {
            if !self.wishes.runs(&name) {
                self.wishes.done.remove(&name);
                continue;
            }
            self.wishes.finish(&name);
            for (place, product) in task.products(&name).into_iter().enumerate() {
                let output = if product == name { String::new() } else { place.to_string() };
                let result = self.wishes.result(&name, &output);
                let latest = self.site.latest(node, &product);
                if self.read.insert(format!("{latest} {result}")) {
                    self.site.expect(node, &latest, Ok(result));
                }
            }
        }
    }
}
