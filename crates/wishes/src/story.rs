//! Planners revise, redo, cancel and retry at random, on both sides of cuts, in plans that read each other.
//! The fleet must then do what the [model](crate::model) wants, or refuse a plan until it is revised once more.
//!
//! Each task reads a *gate*, which is raw data that has yet to be put. So the planners decide when it can run.

mod acts;
mod repeats;
mod rest;

use std::collections::BTreeSet;

use corvid_core::ids::NodeId;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use serde_json::json;

pub use self::repeats::INPUTS;
use self::repeats::Repeats;
use crate::model::{Conflicts, File, Wishes};
use crate::site::Site;

pub struct Story {
    pub site: Site,
    /// Those of the node that acts.
    pub wishes: Wishes,
    pub acts: u32,
    /// Tasks may name versions of their inputs. No revision can mend those, so none is withdrawn or released.
    pub names_versions: bool,
    /// Nothing runs until the last round is over, so forks and orders pile up on open tasks.
    is_patient: bool,
    /// The tasks that were accepted in spite of a cancel.
    pub overtaken: BTreeSet<String>,
    /// A gate was opened during a cut, so a cancel may have come too late.
    may_race: bool,
    /// The results that have been read and found right.
    read: BTreeSet<String>,
    /// The files have a `start`, so that a revision does not begin when it is given.
    has_starts: bool,
    repeats: Repeats,
}

impl Story {
    pub fn new(seed: u64) -> Self {
        let mut site = Site::new(seed, Default::default());
        let (wishes, acts, overtaken, may_race, read) = Default::default();
        let names_versions = site.dice.random_bool(0.3);
        let is_patient = site.dice.random_bool(0.3);
        let (has_starts, repeats) = (site.dice.random(), Repeats::default());
        Self {
            site,
            wishes,
            acts,
            names_versions,
            is_patient,
            overtaken,
            may_race,
            read,
            has_starts,
            repeats,
        }
    }

    pub fn play(&mut self) {
        self.site.heal();
        for plan in ["p", "q", "r"] {
            let file = self.draw_file(plan);
            let (node, text) = (self.site.anyone(), self.text(&file));
            self.site.submit(node, plan, &text);
            self.wishes.give(plan, file);
        }
        self.submit_standing_plan();
        self.settle(Conflicts::default());
        for _ in 0..self.site.dice.random_range(2..=5) {
            if self.is_patient {
                self.round();
                continue;
            }
            match self.site.dice.random_bool(0.15) {
                true => self.race(),
                false => self.round(),
            }
            if self.site.dice.random_bool(0.3) {
                self.run_all_but_cancelled();
                self.check_next_repeat();
            }
            self.draw_episode();
        }
        self.run_all_but_cancelled();
        self.acts += 1;
        let node = self.site.anyone();
        for (plan, file) in self.wishes.files.clone() {
            self.site.order(node, &plan, json!("all"), json!("retry"));
            for task in file.keys() {
                self.wishes.order(task, false, self.acts);
            }
        }
        self.settle(Conflicts::default());
        self.check_next_repeat();
        self.check_past_repeats();
        self.draw_last_episode();
    }

    pub fn run_all_but_cancelled(&mut self) {
        let node = self.site.anyone();
        self.open_gate(node);
        self.settle(Conflicts::default());
    }

    /// One planner acts, or several that cannot talk.
    fn round(&mut self) {
        let lose_disk = self.site.around_lost_disk();
        let count = *[1, 2, 2, 2, 3].choose(&mut self.site.dice).expect("there is a choice");
        let (base, mut conflicts) = (self.wishes.clone(), Conflicts::default());
        let mut all = base.clone();
        for side in self.site.split_into(count) {
            self.wishes = base.clone();
            self.act_often(side[0], &side);
            let Conflicts { forked, undecided } = all.meet(&base, self.wishes.clone());
            conflicts.forked.extend(forked);
            conflicts.undecided.extend(undecided);
        }
        self.wishes = all;
        if self.site.dice.random_bool(0.25) {
            self.await_a_repeat();
        }
        self.settle(conflicts);
        lose_disk(&mut self.site);
        self.site.may_lose_node();
    }

    /// One side of a cut cancels a task. The other meanwhile has it accepted, and may revise it.
    fn race(&mut self) {
        let is_open = |it: &&String| self.wishes.is_at_rest(it) && !self.wishes.done.contains(*it);
        let names = ["p", "q", "r"].into_iter().flat_map(|plan| self.wishes.files[plan].keys());
        let Some(task) = names.filter(is_open).take(3).choose(&mut self.site.dice).cloned() else {
            return;
        };
        let (plan, base, mut sides) = (&task[..1], self.wishes.clone(), self.site.split());
        sides.sort_by_key(Vec::len);
        self.acts += 1;
        self.site.order(sides[0][0], plan, json!({"names": [task]}), json!("cancel"));
        self.wishes.order(&task, true, self.acts);
        let theirs = std::mem::replace(&mut self.wishes, base.clone());
        self.open_gate_in_a_cut(sides[1][0]);
        if self.site.dice.random() {
            let file = self.changed(sides[1][0], plan, &task);
            self.revise(sides[1][0], plan, file);
        }
        let conflicts = self.wishes.meet(&base, theirs);
        self.settle(conflicts);
    }

    /// The plan's file with another label and other inputs for that task.
    pub fn changed(&mut self, node: NodeId, plan: &str, task: &str) -> File {
        self.acts += 1;
        let mut file = self.wishes.files[plan].clone();
        let drawn = self.draw_task(node, task, &File::new());
        let outputs = file.remove(task).map(|it| it.outputs).unwrap_or_default();
        file.insert(task.into(), crate::model::Task { outputs, ..drawn });
        file
    }
}
