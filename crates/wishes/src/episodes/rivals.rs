//! One file becomes two plans, since one side of a cut has a new version of its program.

use corvid_api::{Code, PlanStatus, TaskState};
use corvid_core::fleet::Kind;
use corvid_core::ids::Hash;
use corvid_core::time::MINUTE;
use corvid_sim::answer;
use rand::Rng;
use serde_json::json;

use crate::client::{block, granted};
use crate::site::Site;

impl Site {
    /// One plan is accepted, and the other is cancelled. What a planner said of either holds for the winner.
    /// Nothing crashes, since a simulated node forgets its new kinds in a restart.
    pub(super) fn submit_across_a_rollout(&mut self, id: &str) {
        let usual = self.world.scenario().fleet.kinds.clone();
        let (kind, mut raised) = (usual["work"].clone(), usual.clone());
        raised.insert(format!("work@{}", kind.version), kind.clone());
        raised.insert("work".into(), Kind { version: id.into(), ..kind });
        let [gate, mesh, map] = ["gate", "mesh", "map"].map(|it| format!("{id}/{it}"));
        let text = |label: &str| {
            block(&mesh, "mesh", &[""; 0], "") + &block(&map, label, &[&mesh, &gate], "")
        };
        let sides = self.split();
        self.give_kinds(&sides[1], &raised);
        let (mut plans, mut labels, mut is_cancelled) = (Vec::new(), Vec::new(), false);
        for side in &sides {
            plans.push(self.submit(side[0], id, &text("map")).plan);
            let span = self.dice.random_range(0..5 * MINUTE);
            self.pass(span);
            if self.dice.random_bool(0.4) {
                labels.push(self.name(side[0]));
                self.revise(side[0], id, &text(&labels[labels.len() - 1]));
            }
            if self.dice.random_bool(0.3) {
                self.order(side[0], id, json!({"names": [map]}), json!("cancel"));
                is_cancelled = true;
            }
        }
        self.give_kinds(&sides[0], &raised);
        self.link_all();
        for node in self.nodes.clone() {
            self.eventually(|site| {
                let [a, b] = [0, 1].map(|side| {
                    granted::<PlanStatus>(site.ask(node, "status", &[("plan", &plans[side])]))
                        .counts
                });
                let has_one_won = a.accepted + b.accepted == 1 && a.cancelled.max(b.cancelled) == 2;
                has_one_won.then_some(()).ok_or(format!("the rivals have {a:?} and {b:?}"))
            });
        }
        let node = self.anyone();
        if labels.len() == 2 {
            let latest = self.ask::<String>(node, "latest", &[("name", &map)]);
            assert_eq!(latest.map_err(|it| it.code), Err(Code::Ambiguous), "a fork of rivals");
            labels = vec!["joined".into()];
            self.revise(node, id, &text(&labels[0]));
        } else if is_cancelled {
            let latest = self.latest(node, &map);
            let task = self.tasks(node, id).into_iter().find(|it| it.name == latest);
            assert_eq!(task.map(|it| it.state), Some(TaskState::Cancelled), "{latest}");
            self.order(node, id, json!("all"), json!("retry"));
        }
        granted(self.put(node, &gate));
        self.link_all();
        let inputs = [answer("mesh", []), Hash::of(gate.as_bytes())];
        let (latest, label) = (self.latest(node, &map), labels.first().map_or("map", |it| it));
        self.expect_everywhere(&latest, Ok(answer(label, inputs)));
        self.give_kinds(&self.nodes.clone(), &usual);
    }
}
