//! Names that have two sources, or none.

use corvid_api::{Code, PlanStatus, Sealed, TaskState};
use corvid_core::ids::Hash;
use corvid_core::time::MINUTE;
use corvid_sim::answer;
use rand::Rng;
use rand::seq::IteratorRandom;
use serde_json::json;

use crate::client::{block, granted};
use crate::site::Site;

#[derive(Clone, Copy, PartialEq)]
enum Twist {
    Differ,
    Cancel,
    Withdraw,
    Release,
}

impl Site {
    /// On each side of a cut a plan makes the same mesh, and a map of it. A third plan reads the mesh too.
    pub(super) fn make_a_name_twice(&mut self, id: &str) {
        let twists = [Twist::Differ, Twist::Cancel, Twist::Withdraw, Twist::Release];
        let twist = twists.into_iter().choose(&mut self.dice).expect("there are some");
        let [gate, mesh, plot] = ["gate", "mesh/1", "plot"].map(|it| format!("{id}/{it}"));
        let (sides, plans) = (self.split(), [0, 1].map(|it| format!("{id}-{it}")));
        for (side, plan) in sides.iter().zip(&plans) {
            let label = if twist == Twist::Differ { plan } else { "mesh" };
            let map = block(&format!("{plan}/map"), "map", &[&mesh], "");
            self.submit(side[0], plan, &(block(&mesh, label, &[&gate], "") + &map));
            self.trouble(side);
        }
        if twist == Twist::Cancel {
            self.order(sides[0][0], &plans[0], json!("all"), json!("cancel"));
        } else {
            for side in &sides {
                granted(self.put(side[0], &gate));
            }
            self.pass(10 * MINUTE);
        }
        if twist == Twist::Release {
            self.release(sides[0][0], &format!("{id}/mesh/"));
        }
        self.heal();
        let (node, host) = (self.anyone(), self.anyone());
        let host = format!("nodes = ['{}']", self.name(host));
        self.submit(node, id, &block(&plot, "plot", &[&mesh], &host));
        if twist == Twist::Cancel {
            self.heal();
            granted(self.put(node, &gate));
        }
        for plan in &plans[usize::from(twist == Twist::Cancel)..] {
            self.await_plan(plan);
        }
        self.heal();
        if twist == Twist::Differ {
            return self.expect_everywhere(&mesh, Err(Code::Ambiguous));
        }
        let bytes = answer("mesh", [Hash::of(gate.as_bytes())]);
        self.expect(node, &plot, Ok(answer("plot", [bytes])));
        if twist == Twist::Withdraw {
            self.withdraw(node, &plans[0], json!({"names": [mesh]}));
            self.heal();
            for name in [&mesh, &plot, &format!("{}/map", plans[1])] {
                self.expect_everywhere(name, Err(Code::Withdrawn));
            }
        } else {
            self.expect_everywhere(&mesh, Ok(bytes));
        }
    }

    fn await_plan(&mut self, plan: &str) {
        let node = self.anyone();
        self.eventually(|site| {
            let status =
                site.ask::<PlanStatus>(node, "status", &[("plan", plan), ("latest", "true")]);
            let PlanStatus { counts, tasks, .. } = status.map_err(|it| it.message)?;
            let is_over = counts.accepted + counts.skipped == tasks;
            is_over.then_some(()).ok_or(format!("{plan} has {counts:?}"))
        });
    }

    /// Some of four frames are put, perhaps released and put again, and sealed with their count.
    pub(super) fn seal_what_was_put(&mut self, id: &str) {
        let (prefix, maker) = (format!("{id}/raw/"), self.anyone());
        let count = self.dice.random_range(1..4);
        let mut numbers = (0..4).choose_multiple(&mut self.dice, count);
        numbers.sort_unstable();
        let frames = Vec::from_iter(numbers.iter().map(|it| format!("{prefix}{it}")));
        let (map, is_revised_early) = (format!("{id}/map"), self.dice.random());
        let labels = ["mesh", if self.dice.random() { "mesh" } else { "finer" }];
        let lose_disk = self.around_lost_disk();
        for frame in &frames {
            granted(self.put(maker, frame));
        }
        self.heal();
        lose_disk(self);
        let mut sides = self.split();
        sides.sort_by_key(|side| !side.contains(&maker));
        if self.dice.random() {
            self.release(sides[1][0], &prefix);
            for frame in &frames {
                self.trouble(&sides[0]);
                granted(self.put(maker, frame));
            }
        }
        if self.dice.random() {
            self.heal();
        }
        let text = |label| {
            let (frame, all) = (format!("{prefix}{{i}}"), format!("{id}/mesh/{{0..3}}"));
            block(&format!("{id}/mesh/{{i}}"), label, &[frame], "each.i = '0..3'")
                + &block(&map, "map", &[all], "gather = true")
        };
        self.submit(sides[1][0], id, &text(labels[0]));
        if labels[0] != labels[1] && is_revised_early {
            self.revise(sides[1][0], id, &text(labels[1]));
        }
        let seal = |site: &mut Self, count: usize| {
            site.post::<Sealed>(maker, "seals", &[], json!({"prefix": prefix, "count": count}))
        };
        assert_eq!(seal(self, count + 1).map_err(|it| it.code), Err(Code::Incomplete));
        // After the loss of its disk, the node may have to hear of its own frames.
        let sealed = self.eventually(|site| {
            site.trouble(&sides[0]);
            seal(site, count).map_err(|it| it.message).inspect_err(|_| site.heal())
        });
        assert_eq!(sealed.datasets as usize, count);
        self.heal();
        let absent = (0..4).find(|it| !numbers.contains(it)).expect("not all were put");
        let node = self.anyone();
        let late = self.put(node, &format!("{prefix}{absent}"));
        assert_eq!(late.map_err(|it| it.code), Err(Code::NameTaken));
        if labels[0] != labels[1] && !is_revised_early {
            self.revise(node, id, &text(labels[1]));
            self.heal();
        }
        self.await_plan(id);
        let skipped = self.latest(node, &format!("{id}/mesh/{absent}"));
        let tasks = self.tasks(node, id);
        let skipped = tasks.iter().find(|it| it.name == skipped).expect("it stands");
        assert_eq!(skipped.state, TaskState::Skipped);
        self.withdraw(node, &skipped.plan, json!({"names": [skipped.name]}));
        self.heal();
        let meshes = frames.iter().map(|it| answer(labels[1], [Hash::of(it.as_bytes())]));
        let map = self.latest(node, &map);
        self.expect_everywhere(&map, Ok(answer("map", meshes)));
        for frame in &frames {
            self.expect(node, frame, Ok(Hash::of(frame.as_bytes())));
        }
    }
}
