//! Revisions beside withdrawals, releases and repeats.

use corvid_api::{Code, Selected, Submitted};
use rand::Rng;
use rand::seq::IteratorRandom;
use serde_json::json;

use crate::client::granted;
use crate::model::Conflicts;
use crate::story::{INPUTS, Story};

impl Story {
    /// An accepted, numbered task of a plan that is no redo, and that plan.
    fn draw_done(&mut self) -> Option<(String, String)> {
        let is_plain = |it: &&String| it.ends_with(char::is_numeric) && !it.starts_with('z');
        let overtaken = std::mem::take(&mut self.overtaken);
        let tempting = overtaken.intersection(&self.wishes.done).find(is_plain);
        let any = self.wishes.done.iter().filter(is_plain).choose(&mut self.site.dice);
        tempting.or(any).map(|task| (task[..1].into(), task.clone()))
    }

    /// Just what is built on the result is refused, until its plan is revised with the same file.
    pub(super) fn withdraw_and_mend(&mut self) {
        let Some((plan, task)) = self.draw_done() else { return };
        let node = self.site.anyone();
        let latest = self.site.latest(node, &task);
        let filter = [("plan", &*plan), ("latest", "true"), ("name", &latest)];
        let selected: Selected = granted(self.site.ask(node, "selection", &filter));
        self.site.withdraw(node, &plan, json!(selected.tasks));
        self.site.heal();
        let node = self.site.anyone();
        for name in self.wishes.done.clone().into_iter().filter(|it| it.ends_with(char::is_numeric))
        {
            let wanted = match self.wishes.rests_on(&name, &|it| it == task) {
                true => Err(Code::Withdrawn),
                false => Ok(self.wishes.result(&name, "")),
            };
            let latest = self.site.latest(node, &name);
            self.site.expect(node, &latest, wanted);
        }
        self.revise(node, &plan, self.wishes.files[&plan].clone());
        self.settle(Conflicts::default());
    }

    /// It also holds for a copy of the task that a revision of another plan makes meanwhile.
    pub(super) fn withdraw_across_a_revision(&mut self) {
        let Some((plan, task)) = self.draw_done() else { return };
        let mut inputs = self.wishes.files[&plan][&task].inputs.iter();
        let Some(input) = inputs.find(|it| **it < plan && self.wishes.task(it).is_some()).cloned()
        else {
            return;
        };
        let [here, there] = self.site.split();
        let latest = self.site.latest(here[0], &task);
        let filter = [("plan", &*plan), ("latest", "true"), ("name", &latest)];
        let selected: Selected = granted(self.site.ask(here[0], "selection", &filter));
        self.site.withdraw(here[0], &plan, json!(selected.tasks));
        let file = self.changed(there[0], &input[..1], &input);
        self.revise(there[0], &input[..1], file);
        self.site.heal();
        for node in self.site.nodes.clone() {
            let latest = self.site.latest(node, &task);
            let tasks = self.site.tasks(node, &plan);
            assert!(
                tasks.iter().any(|it| it.name == latest && it.withdrawn),
                "{latest} is not withdrawn"
            );
        }
        self.wishes.may_be_refused = true;
        self.run_all_but_cancelled();
    }

    /// One revision, on any node, makes again what it needs.
    pub(super) fn revise_after_a_release(&mut self) {
        let Some((plan, task)) = self.draw_done() else { return };
        let node = self.site.anyone();
        for released in ["p/", "q/", "r/"] {
            if self.site.dice.random_bool(0.7) {
                self.site.release(node, released);
            }
        }
        self.site.heal();
        let node = self.site.anyone();
        let file = self.changed(node, &plan, &task);
        self.revise(node, &plan, file);
        self.run_all_but_cancelled();
    }

    /// The repeats read a redo in place of a withdrawn result, and its revision once the redo is withdrawn too.
    pub(super) fn withdraw_and_redo(&mut self, id: &str) {
        let done = INPUTS.into_iter().filter(|it| self.wishes.done.contains(*it));
        // The repeats read no other task that is built on it.
        let is_last = |task: &&str| {
            INPUTS.iter().all(|it| it == task || !self.wishes.rests_on(it, &|name| name == *task))
        };
        let Some(task) = done.filter(is_last).choose(&mut self.site.dice) else { return };
        let (plan, node) = (&task[..1], self.site.anyone());
        let latest = self.site.latest(node, task);
        let tasks = self.site.tasks(node, plan);
        let maker = &tasks.iter().find(|it| it.name == latest).expect("it stands").plan;
        self.site.withdraw(node, maker, json!({"names": [latest]}));
        let redo = json!({"tasks": {"names": [latest]}, "name": id});
        match self.site.post::<Submitted>(node, "redo", &[("plan", maker)], redo) {
            Err(no) => assert!(no.message.contains("would be stuck"), "refused: {no}"),
            Ok(_) => {
                self.site.heal();
                self.check_next_repeat();
                self.site.order(node, id, json!("all"), json!("cancel"));
                self.site.withdraw(node, id, json!("all"));
            }
        }
        self.revise(node, plan, self.wishes.files[plan].clone());
        self.settle(Conflicts::default());
        self.check_next_repeat();
    }
}
