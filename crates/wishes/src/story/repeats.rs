//! A standing plan reads the planners' tasks throughout, so its coming repeats are made again and again.

use std::collections::BTreeSet;

use corvid_api::{PlanStatus, TaskState};
use corvid_core::ids::NodeId;
use corvid_core::time::{HOUR, Millis};
use corvid_sim::answer;
use rand::Rng;
use serde_json::json;

use super::Story;
use crate::client::{block, granted};

const NAME: &str = "shift";
/// About fourteen are made ahead. Each is made again after a revision, so more would cost much time.
const PERIOD: Millis = 12 * HOUR;
/// More than any node's clock is wrong by.
const SLACK: Millis = HOUR / 2;
/// The first task has the most readers, and the last ones are taken along most often.
pub const INPUTS: [&str; 4] = ["p/1", "p/3", "q/3", "r/3"];

#[derive(Default)]
pub struct Repeats {
    begins: Millis,
    /// Those that a planner has cancelled before they began.
    cancelled: BTreeSet<u64>,
}

impl Story {
    pub(super) fn submit_standing_plan(&mut self) {
        let (node, has_start) = (self.site.anyone(), self.site.dice.random());
        let start = if has_start { ", start = 'day 0'" } else { "" };
        self.repeats.begins = if has_start { 0 } else { self.site.world.now() };
        let blocks = INPUTS.map(|it| block(&format!("{NAME}/{{sol}}/{it}"), NAME, &[it], ""));
        let text = format!("repeat = {{ every = '12h'{start} }}\n{}", blocks.concat());
        self.site.submit(node, NAME, &text);
    }

    /// The first that has surely not begun.
    fn next_repeat(&self) -> u64 {
        (self.site.world.now() + SLACK - self.repeats.begins) / PERIOD + 1
    }

    /// It is far enough ahead for the order to spread in time.
    pub(super) fn cancel_a_repeat(&mut self, node: NodeId) {
        let number = self.next_repeat() + self.site.dice.random_range(2..5);
        let name = format!("{NAME}-{number}");
        if !self.repeats.cancelled.contains(&number) {
            let counted = self.site.order(node, &name, json!("all"), json!("cancel")).tasks;
            assert!(counted as usize == INPUTS.len() || self.site.was_repeated, "{counted} tasks");
            self.repeats.cancelled.insert(number);
        }
    }

    /// Lets a repeat begin, whoever knows which of its plans.
    pub(super) fn await_a_repeat(&mut self) -> u64 {
        let is_wanted = |it: &u64| !self.repeats.cancelled.contains(it);
        let number = (self.next_repeat()..).find(is_wanted).expect("the plan has no end");
        self.site.pass(self.repeats.begins + number * PERIOD + SLACK - self.site.world.now());
        self.site.tell(format!("{NAME}-{number} has begun"));
        number
    }

    /// A repeat that begins once all have heard all gives the bytes that the last files do.
    pub fn check_next_repeat(&mut self) {
        let number = self.await_a_repeat();
        let node = self.site.anyone();
        for input in INPUTS.into_iter().filter(|it| self.wishes.runs(it)) {
            let wanted = answer(NAME, [self.wishes.result(input, "")]);
            self.site.expect(node, &format!("{NAME}/{number}/{input}"), Ok(wanted));
        }
    }

    /// No repeat has two plans with accepted results, and each cancel holds.
    pub(super) fn check_past_repeats(&mut self) {
        let node = self.site.anyone();
        let plans: Vec<PlanStatus> = granted(self.site.ask(node, "plans", &[]));
        let mut names = BTreeSet::new();
        for plan in plans.iter().filter(|it| it.name.starts_with(NAME) && !it.name.contains('@')) {
            let is_first = plan.counts.accepted == 0 || names.insert(&plan.name);
            assert!(is_first, "two plans of {} have accepted results", plan.name);
        }
        for number in self.repeats.cancelled.clone() {
            let tasks = self.site.tasks(node, &format!("{NAME}-{number}"));
            assert!(tasks.iter().all(|it| it.state == TaskState::Cancelled), "{tasks:?}");
        }
    }
}
