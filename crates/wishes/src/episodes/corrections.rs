//! Revisions beside withdrawals, releases and repeats.

use corvid_api::{Code, PlanStatus, Selected, TaskState};
use corvid_core::time::HOUR;
use corvid_sim::answer;
use rand::Rng;
use rand::seq::IteratorRandom;
use serde_json::json;

use crate::client::{block, granted};
use crate::model::Conflicts;
use crate::story::Story;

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

    /// Repeats that begin later read the revised result, and one that was cancelled meanwhile stays so.
    pub(super) fn repeat_across_a_revision(&mut self, id: &str) {
        let Some((plan, task)) = self.draw_done() else { return };
        let (home, began) = (self.site.anyone(), self.site.world.now());
        let text = block(&format!("{id}/{{sol}}"), id, &[&task], "");
        self.site.submit(home, id, &format!("repeat = {{ every = '2h' }}\n{text}"));
        self.site.heal();
        let [here, there] = self.site.split();
        let file = self.changed(here[0], &plan, &task);
        self.revise(here[0], &plan, file);
        self.site.trouble(&there);
        self.site.order(there[0], &format!("{id}-3"), json!("all"), json!("cancel"));
        self.run_all_but_cancelled();
        let next = (self.site.world.now() - began) / (2 * HOUR) + 2;
        let (node, next) = (self.site.anyone(), next + u64::from(next == 3));
        if self.wishes.runs(&task) {
            let wanted = answer(id, [self.wishes.result(&task, "")]);
            self.site.expect(node, &format!("{id}/{next}"), Ok(wanted));
        }
        let plans: Vec<PlanStatus> = granted(self.site.ask(node, "plans", &[]));
        for third in plans.iter().filter(|it| it.name == format!("{id}-3")) {
            assert_eq!(self.site.tasks(node, &third.plan)[0].state, TaskState::Cancelled);
        }
        self.site.order(node, &format!("{id}-{}..", next + 1), json!("all"), json!("cancel"));
        self.site.heal();
    }
}
