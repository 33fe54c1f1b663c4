//! Tasks of a new version are open while a node has the old program, or half of the new one.

use std::fs;

use super::{Deployed, SHOUT};
use crate::support::Ran;

const NODES: [&str; 3] = ["r1", "r2", "r3"];

/// A script that is cut short still exits with 0.
fn new_program() -> String {
    format!("#!/bin/sh\necho hazards:\n{}echo cliff\n", "# a long table\n".repeat(4000))
}

impl Deployed {
    /// Every node runs on the signed file of version 2, and has the program of version 1.
    fn amid_a_rollout() -> Self {
        let fleet = Self::of(3, 3);
        fleet.0.write("bin/shout", "#!/bin/sh\necho old\n");
        fleet.init("desk", 3, SHOUT);
        fleet.copy("desk/bin", "r1");
        fleet.copy("desk/fleet.toml", "r1");
        for node in NODES {
            fleet.until_it_has(node, "desk");
            assert_eq!(fleet.output_on(node, &format!("old-{node}"), "shout"), "old\n");
        }
        fleet.0.write("bin/shout", new_program());
        let other = "[kind.other]\ncommand = ['echo', 'other']\n";
        fleet.init("desk", 3, &(SHOUT.replace("'1'", "'2'") + other));
        fleet.copy("desk/fleet.toml", "r1");
        for node in NODES {
            fleet.until_it_has(node, "desk");
        }
        fleet
    }

    /// The task has the lowest priority, so the node first begins all else that it would run.
    fn output_on(&self, node: &str, name: &str, kind: &str) -> String {
        let keys = format!("nodes = ['{node}']\npriority = 0");
        self.0.submit(node, name, &[(name, kind, &keys)]).exits(0);
        self.until(node, &format!("get {name}"), |_| true).out
    }

    fn offer_new_tasks_to_all(&self) {
        self.until("r1", "status", |_| true);
        self.0.submit("r1", "p", &[("out/{1..8}", "shout", "")]).exits(0);
        self.let_all_work("first");
    }

    fn let_all_work(&self, round: &str) {
        for node in NODES {
            self.until(node, "status p", |_| true);
            assert_eq!(self.output_on(node, &format!("{round}-{node}"), "other"), "other\n");
        }
    }

    fn assert_that_only_the_new_program_gives_results(&self) {
        self.copy("desk/bin", "r1");
        self.0.run("r1", "wait p --timeout 60s").exits(0);
        for number in 1..=8 {
            let got = self.0.run("r1", &format!("get out/{number}")).exits(0);
            assert_eq!(got.out, "hazards:\ncliff\n");
        }
        for node in NODES {
            self.until(node, "flags", |_| self.file_of(node, "bin/shout") == new_program());
        }
    }
}

#[test]
fn a_power_cut_before_the_new_program_comes_lets_no_task_run_the_old() {
    let fleet = Deployed::amid_a_rollout();
    fleet.0.restart("r1");
    fleet.offer_new_tasks_to_all();
    fleet.assert_that_only_the_new_program_gives_results();
}

#[test]
fn half_a_program_runs_no_task_and_the_whole_one_reaches_every_node() {
    let fleet = Deployed::amid_a_rollout();
    fleet.offer_new_tasks_to_all();
    // As scp does, it writes in place.
    let program = fleet.0.fleet.node("r1").dir().join("bin/shout");
    fs::write(program, &new_program()[..32_768]).unwrap();
    // By the node's own clock, it has looked at its files many times.
    let clock = |ran: &Ran| ran.json()["as_of"]["mission_s"].as_f64().unwrap();
    let cut_at = clock(&fleet.until("r1", "nodes --json", |_| true));
    fleet.until("r1", "nodes --json", |ran| clock(ran) > cut_at + 40.0);
    fleet.let_all_work("second");
    fleet.assert_that_only_the_new_program_gives_results();
}
