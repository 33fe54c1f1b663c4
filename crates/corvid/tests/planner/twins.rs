//! Names that have two sources, or that cannot both be paths.

use std::collections::BTreeSet;

use corvid_api::FeedQuery;

use crate::support::Basin;

const ACROSS: [(&str, &str); 4] = [("r1", "r3"), ("r1", "r4"), ("r2", "r3"), ("r2", "r4")];

#[test]
fn a_name_that_two_plans_accepted_is_flagged_and_read_by_hash_only() {
    let basin = Basin::of(4);
    for (a, b) in &ACROSS {
        basin.fleet.cut(a, b);
    }
    for node in ["r1", "r2", "r3", "r4"] {
        basin.until(node, "nodes --json", |ran| ran.json()["as_of"]["links"] == 1);
    }
    let mut results = BTreeSet::new();
    for (home, other) in [("r1", "r2"), ("r3", "r4")] {
        let task = "name = 'dice'\nkind = 'fickle'\ninputs = []\nruntime = '1s'\n\
                    output_size = '1 kB'\ndeadline = '1h'";
        let head = format!("name = '{home}'\nwitnesses = ['{home}', '{other}']");
        basin.write("plan.toml", format!("{head}\n[[tasks]]\n{task}\nnear = '{home}'"));
        basin.run(home, "submit plan.toml").exits(0);
        basin.run(home, &format!("wait {home} --timeout 60s")).exits(0);
        results.insert(basin.run(home, "get dice").exits(0).out);
    }
    for (a, b) in &ACROSS {
        basin.fleet.heal(a, b);
    }

    for home in ["r1", "r3"] {
        basin.until(home, "get dice", |ran| ran.code == 1).says("flagged");
        basin.run(home, &format!("get --plan {home} -o out")).exits(1).says("flagged");
        basin.run(home, "why dice").says("another plan's result");
        let flags = basin.run(home, "flags --json").exits(1).json();
        let sides = flags["answer"][0]["sides"].as_array().unwrap();
        assert_ne!(sides[0]["plan"], sides[1]["plan"]);
        let read = |side: &serde_json::Value| {
            basin.run(home, &format!("get dice --hash {}", side["hash"].as_str().unwrap())).out
        };
        assert_eq!(sides.iter().map(read).collect::<BTreeSet<_>>(), results);
        let feed = basin.runtime.block_on(async {
            let client = basin.fleet.node(home).client().await.unwrap();
            client.feed(&FeedQuery::default()).await.unwrap()
        });
        assert!(feed.events.last().unwrap().flagged);
    }
    for plan in ["r1", "r3"] {
        let status = format!("status {plan} --json");
        basin.until("r2", &status, |ran| ran.json()["answer"]["flagged"] == 1);
    }
}

#[test]
fn what_was_built_on_raw_data_that_is_put_again_is_flagged_in_every_answer() {
    let basin = Basin::of(4);
    basin.isolate("r4");
    basin.put("r1", "raw/x", "one");
    let blocks = [("y", "copy", "inputs = ['raw/x']"), ("z", "copy", "inputs = ['y']")];
    basin.submit("r1", "p", &blocks).exits(0);
    basin.submit("r1", "q", &[("raw/x", "fickle", "")]).exits(2).says("raw/x is raw data");
    basin.run("r1", "wait p --timeout 60s").exits(0);
    let hash = basin.run("r1", "get z -o z --json").exits(0).json()["hash"].clone();
    basin.put("r4", "raw/x", "another");
    basin.fleet.rejoin("r4");

    basin.until("r1", "get z", |ran| ran.code == 1).says("built on raw/x");
    basin.run("r1", "get --plan p -o out").exits(1).says("built on raw/x");
    basin.run("r1", &format!("get z --hash {}", hash.as_str().unwrap())).exits(0).says("flagged");
    for command in ["why z", "lineage z", "where z", "ls z", "tasks p --prefix z"] {
        basin.run("r1", command).says("flagged");
    }
    assert_eq!(basin.run("r1", "status p --json").json()["answer"]["flagged"], 2);
    let feed = basin.runtime.block_on(async {
        let client = basin.fleet.node("r1").client().await.unwrap();
        client.feed(&FeedQuery::default()).await.unwrap()
    });
    assert!(!feed.events.is_empty() && feed.events.iter().all(|event| event.flagged));
}

#[test]
fn results_whose_names_are_folders_of_others_are_all_written() {
    let basin = Basin::of(3);
    let names = ["site", "site/0", "site/0/a", "site.result"];
    basin.submit("r1", "p", &names.map(|name| (name, "fickle", ""))).exits(0);
    basin.run("r1", "wait p --timeout 60s").exits(0);
    for _ in 0..2 {
        basin.run("r1", "get --plan p -o out").exits(0).says("2 written as NAME.result");
    }
    let paths = ["site.result_", "site/0.result_", "site/0/a", "site.result"];
    for (name, path) in names.into_iter().zip(paths) {
        assert_eq!(basin.read(&format!("out/{path}")), basin.run("r1", &format!("get {name}")).out);
    }
}
