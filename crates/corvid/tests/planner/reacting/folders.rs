//! Exit 0 of `get --plan` means that the folder holds the plan as it now stands.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use super::{JOIN, SHELL, block, fleet};
use crate::support::{Basin, Ran};

fn word(name: &str, word: &str) -> String {
    block(name, &format!("echo {word} > $1"), "")
}

impl Basin {
    fn revise_to(&self, text: &str) {
        self.write("next.toml", format!("name = 'p'\n{text}"));
        self.run("l1", "submit next.toml --revises p").exits(0);
    }

    fn get_latest(&self) -> Ran {
        self.run("l1", "get --plan p --latest --follow --force -o out")
    }

    /// `r3` has no room for a result of [`LARGE`], so it carries only the news of one.
    fn with_messenger() -> Self {
        let small = "[[node]]\nname = 'r3'\nrole = 'rover'\nstorage = '16 MB'\nslots = 1\n";
        Self::with(&fleet(2, 2).replace(SHELL, &[small, SHELL].concat()))
    }
}

const LARGE: &str = "head -c 20000000 /dev/urandom > $1";

#[test]
fn a_result_that_one_revision_added_and_the_next_dropped_is_named() {
    let basin = Basin::with(&fleet(1, 2));
    basin.hand_out("p", &word("a", "a"));
    basin.write("out/notes", "mine");
    basin.revise_to(&(word("a", "a") + &word("b", "b")));
    basin.get_latest().exits(0);
    basin.revise_to(&(word("a", "a") + &word("c", "c")));
    basin.get_latest().exits(1).says("out/b is no result");
    fs::remove_file(basin.path("out/b")).unwrap();
    basin.get_latest().exits(0);
}

#[test]
fn outdated_files_are_named_when_a_result_becomes_a_folder_of_others_and_back() {
    let basin = Basin::with(&fleet(1, 2));
    let kept = |text| word("map", text) + &word("map/0", "tile");
    let mesh = block("mesh", "mkdir $1; echo old > $1/cloud.xyz", "");
    basin.hand_out("p", &(kept("old") + &mesh + &word("site", "old") + &word("site/0", "old")));
    basin.write("out/map/notes", "mine");
    basin.get_latest().exits(0);
    basin.revise_to(&(kept("new") + &word("mesh/cloud", "new") + &word("site", "new")));
    fs::remove_dir_all(basin.path("out/site")).unwrap();
    for file in ["out/mesh/cloud.xyz", "out/site.result"] {
        basin.get_latest().exits(1).says(&format!("{file} is no result"));
        fs::remove_file(basin.path(file)).unwrap();
    }
    basin.get_latest().exits(0);
}

#[test]
fn a_planners_file_is_not_named_in_a_folder_that_was_never_a_result() {
    let basin = Basin::with(&fleet(1, 2));
    basin.hand_out("p", &(word("site", "old") + &word("site/0", "tile")));
    basin.revise_to(&(word("site", "new") + &word("site/1", "tile")));
    basin.write("out/site/notes", "mine");
    basin.get_latest().exits(0);
}

#[test]
fn a_folder_result_of_a_middle_version_is_named_with_any_prefix() {
    let basin = Basin::with(&fleet(1, 2));
    basin.hand_out("p", &word("mesh/cloud", "first"));
    basin.revise_to(&block("mesh", "mkdir $1; echo old > $1/cloud.xyz", ""));
    basin.get_latest().exits(0);
    basin.revise_to(&(word("mesh/cloud", "new") + &word("mesh/preview", "new")));
    let codes = ["m", "mesh/", "mesh/c", "mesh/p"].map(|prefix| {
        let words = format!("get --plan p --latest --follow --prefix {prefix} -o out");
        let ran = basin.run("l1", &words);
        (ran.code, ran.mentions("out/mesh/cloud.xyz is no result"))
    });
    assert_eq!(codes, [(1, true), (1, true), (1, true), (0, false)]);
}

#[test]
fn after_a_revision_a_follower_writes_again_only_what_has_moved() {
    let basin = Basin::with(&fleet(1, 2));
    let kept = word("map", "map") + &word("site", "site");
    basin.hand_out("p", &(kept.clone() + &block("route", JOIN, "inputs = ['never']")));
    std::thread::scope(|scope| {
        let follower = scope.spawn(|| basin.ends("get --plan p --latest --follow --force -o out"));
        let is_written = |file| basin.path(file).exists();
        basin.until("l1", "tasks p", |_| is_written("out/map") && is_written("out/site"));
        basin.write("out/map", "edited");
        basin.revise_to(&(kept + &word("site/0", "tile")));
        assert_eq!(follower.join().unwrap(), Some(0));
    });
    let read = ["out/map", "out/site.result", "out/site/0"].map(|file| basin.read(file));
    assert_eq!(read, ["edited", "site\n", "tile\n"]);
}

#[test]
fn a_planners_folder_stays_though_a_result_equals_it() {
    let basin = Basin::with(&fleet(1, 2));
    basin.write("out/site/0", "frame\n");
    let site = block("site", "mkdir $1; echo frame > $1/0", "");
    basin.hand_out("p", &(site + &block("site/preview", "echo small > $1", "inputs = ['site']")));
    basin.run("l1", "get --plan p --follow -o out").exits(0);
    assert_eq!(basin.read("out/site/0"), "frame\n");
}

#[test]
fn a_replaced_result_is_named_while_its_successor_is_provisional() {
    let basin = Basin::with(&fleet(1, 2));
    let plan = |word| block("a", &format!("echo {word} > $1"), "nodes = ['l1']");
    basin.hand_out("p", &plan("old"));
    basin.get_latest().exits(0);
    basin.isolate("l1");
    basin.revise_to(&plan("new"));
    let words = "get --plan p --latest --provisional --force -o out";
    basin
        .until("l1", words, |ran| ran.mentions("1 provisional"))
        .exits(1)
        .says("out/a is no result");
}

#[test]
fn a_gather_that_equals_the_folder_of_its_inputs_leaves_them_there() {
    let basin = Basin::with(&fleet(1, 2));
    let gather = block("site", "mkdir $1; cat $2 > $1/0", "inputs = ['site/0']");
    basin.hand_out("p", &(word("first", "a") + &word("site/0", "tile") + &gather));
    basin.run("l1", "get --plan p --follow -o out").exits(0);
    assert_eq!([basin.read("out/site/0"), basin.read("out/site.result/0")], ["tile\n"; 2]);
}

#[test]
fn a_path_that_the_disk_refuses_fails_only_its_own_result() {
    let basin = Basin::with(&fleet(1, 2));
    let long = "x".repeat(250);
    basin.hand_out("p", &(word(&long, "a") + &word(&format!("{long}/0"), "b") + &word("z", "c")));
    basin.run("l1", "wait p --timeout 2m").exits(0);
    basin.run("l1", "get --plan p --timeout 2m -o out").exits(1).says("2 accepted results");
    assert_eq!(basin.read("out/z"), "c\n");
}

#[test]
fn another_plans_result_is_not_written_for_one_that_was_accepted_elsewhere() {
    let basin = Basin::with_messenger();
    basin.set_apart(&["l1", "r1"], true);
    basin.until("l1", "nodes --json", |ran| ran.json()["as_of"]["links"] == 1);
    basin.until("r1", "nodes --json", |ran| ran.json()["as_of"]["links"] == 1);
    for (plan, side, script) in [("q", ["l2", "r2"], LARGE), ("p", ["l1", "r1"], "echo p > $1")] {
        let task = block("map", script, &format!("nodes = {side:?}")).replace("1 kB", "20 MB");
        basin.write("plan.toml", format!("name = '{plan}'\nwitnesses = {side:?}\n{task}"));
        basin.run(side[0], "submit plan.toml").exits(0);
        basin.run(side[0], &format!("wait {plan} --timeout 3m")).exits(0);
    }
    basin.until("r3", "wait q --timeout 1s", |ran| ran.code == 0);
    basin.set_apart(&["r3"], true);
    basin.fleet.heal("r3", "l1");
    basin.until("l1", "tasks q", |ran| ran.code == 0 && ran.mentions("accepted"));
    basin.run("l1", "get --plan q -o out --timeout 1s").exits(3);
    assert!(!basin.path("out/map").exists());
    // The feed has promised the node's own result for ten minutes.
    assert_eq!(basin.run("l1", "get map --timeout 1s").exits(0).says("compared").out, "p\n");
    basin.run("l1", "get --plan p -o own --timeout 1s").exits(0);
    assert_eq!(basin.read("own/map"), "p\n");
}

#[test]
fn a_revision_that_is_still_on_its_way_is_waited_for() {
    let basin = Basin::on_thin_link();
    basin.hand_out("p", &block("z", JOIN, "inputs = ['never']"));
    let noise = (0..20_000u32).map(|it| blake3::hash(&it.to_le_bytes()).to_string());
    let noise = Vec::from_iter(noise);
    let tasks = noise.chunks(500).map(|words| word(&words[0], &words.concat()));
    let file: String = tasks.collect();
    std::thread::scope(|scope| {
        let waits = ["wait p --latest", "get --plan p --latest --follow --prefix z -o out"];
        let waits = waits.map(|words| scope.spawn(|| basin.ends(words)));
        basin.revise_to(&(file + &word("z", "last")));
        assert_eq!(waits.map(|it| it.join().unwrap()), [Some(0); 2]);
    });
}

#[test]
fn so_is_one_that_comes_between_two_of_a_followers_questions() {
    let basin = Basin::with(&fleet(1, 2));
    basin.hand_out("p", &block("z", JOIN, "inputs = ['never']"));
    let (node, listener) =
        (basin.fleet.node("r1").settings(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (address, credential) = (listener.local_addr().unwrap(), node.api.credential.display());
    let words = format!(
        "get --plan p --latest --follow --prefix z -o out --api {address} --credential {credential}"
    );
    let relay = || {
        let (mut near, mut far) =
            (listener.accept()?.0, TcpStream::connect(node.api_address().unwrap())?);
        let (mut from, mut to) = (far.try_clone()?, near.try_clone()?);
        std::thread::spawn(move || std::io::copy(&mut from, &mut to));
        let (mut bytes, mut is_revised) = ([0; 4_096], false);
        while let length @ 1.. = near.read(&mut bytes)? {
            // It has been told that the plan has no revision, and now asks whether `z` may yet run.
            if !is_revised && String::from_utf8_lossy(&bytes[..length]).contains("stuck=false") {
                basin.revise_to(&word("z", "last"));
                basin.until("r1", "tasks p", |ran| ran.code == 0 && !ran.mentions("waiting"));
                is_revised = true;
            }
            far.write_all(&bytes[..length])?;
        }
        std::io::Result::Ok(is_revised)
    };
    std::thread::scope(|scope| {
        let relay = scope.spawn(relay);
        assert_eq!(basin.ends(&words), Some(0));
        assert!(relay.join().unwrap().unwrap());
    });
    assert_eq!(basin.read("out/z"), "last\n");
}

#[test]
fn following_a_prefix_ends_though_other_tasks_wait() {
    let basin = Basin::with(&fleet(1, 2));
    let waiting = |name, input| block(name, JOIN, &format!("inputs = ['{input}']"));
    let rest = waiting("class", "raw") + &waiting("hazard/1", "class") + &waiting("mesh", "raw");
    basin.hand_out("p", &(word("hazard/0", "a") + &rest));
    basin.run("l1", "cancel p class").exits(0);
    assert_eq!(basin.ends("get --plan p --prefix hazard/ --follow -o out"), Some(1));
    assert_eq!(basin.read("out/hazard/0"), "a\n");
}

/// `r1` is cut off, and has heard that `mesh/cloud` is accepted but lacks its bytes.
fn with_only_the_news() -> Basin {
    let basin = Basin::with(&fleet(3, 1));
    let outputs = "nodes = ['l1']\noutputs.cloud = { size = '1 kB', send = 'on-request' }";
    basin.isolate("r1");
    let mesh = block("mesh", "mkdir $1; echo a > $1/cloud", outputs);
    basin.write("p.toml", format!("name = 'p'\n{mesh}"));
    basin.run("l1", "submit p.toml").exits(0);
    basin.run("l1", "wait p --timeout 2m").exits(0);
    basin.fleet.rejoin("r1");
    basin.until("r1", "tasks p", |ran| ran.code == 0 && ran.mentions("accepted"));
    basin.isolate("r1");
    basin
}

#[test]
fn a_node_without_a_result_does_not_say_whether_it_is_empty() {
    let basin = with_only_the_news();
    let empty = |node| basin.run(node, "tasks p --json").json()["answer"][0].get("empty").cloned();
    assert_eq!([empty("l1"), empty("r1")], [Some(false.into()), Some(serde_json::Value::Null)]);
}

#[test]
fn the_rust_client_of_earlier_releases_gets_no_null_for_empty() {
    let basin = with_only_the_news();
    let address = basin.fleet.node("r1").settings().api_address().unwrap();
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    for call in ["tasks?plan=p", "why?name=mesh/cloud"] {
        let request = client.get(format!("http://{address}/v1/{call}"));
        let request =
            request.header("authorization", basin.credential("r1")).header("corvid-author", "");
        let text = basin.runtime.block_on(async { request.send().await?.text().await }).unwrap();
        assert!(text.contains(r#""empty":false"#), "{text}");
    }
}

#[test]
fn results_are_asked_for_though_their_priority_is_full() {
    let basin = with_only_the_news();
    let names = Vec::from_iter((0..4096).map(|it| format!("raw/{it}")));
    let body = serde_json::json!({ "names": names, "priority": 5 }).to_string();
    let asked = basin.http("POST /v1/data/fetch", Some(&basin.credential("r1")), body.as_bytes());
    assert_eq!(asked.0, 200);
    basin.run("r1", "get --plan p --priority 5 --timeout 0s -o out").exits(3);
    for name in &names {
        basin.write(name, name);
    }
    basin.run("l1", "put raw raw --each").exits(0);
    basin.fleet.rejoin("r1");
    basin.until("r1", "ls mesh/", |ran| ran.out.contains("mesh/cloud"));
}

#[test]
fn following_ends_when_only_released_results_do_not_come() {
    let basin = with_only_the_news();
    basin.run("r1", "release --prefix mesh/").exits(0);
    assert_eq!(basin.ends("get --plan p --follow --priority 5 --timeout 1s -o out"), Some(1));
}

#[test]
fn a_released_result_is_waited_for_while_it_arrives() {
    let basin = Basin::on_thin_link();
    let outputs = "nodes = ['l1']\noutputs.cloud = { size = '4 MB', send = 'on-request' }";
    basin.isolate("r1");
    let mesh = block("mesh", "mkdir $1; head -c 4000000 /dev/urandom > $1/cloud", outputs);
    basin.write("p.toml", format!("name = 'p'\n{mesh}"));
    basin.run("l1", "submit p.toml").exits(0);
    basin.run("l1", "wait p --timeout 3m").exits(0);
    basin.fleet.rejoin("r1");
    basin.until("r1", "tasks p", |ran| ran.code == 0 && ran.mentions("accepted"));
    basin.run("l1", "pin mesh/cloud").exits(0);
    basin.run("r1", "release --prefix mesh/").exits(0);
    basin.run("r1", "get mesh/cloud --priority 5 --timeout 0s");
    let is_coming = |_: &Ran| {
        let names = br#"{"names": ["mesh/cloud"]}"#;
        let (_, text) =
            basin.http("POST /v1/datasets/lookup", Some(&basin.credential("r1")), names);
        text.contains(r#""still_arriving":true"#) || text.contains(r#""elsewhere":null"#)
    };
    basin.until("r1", "tasks p", is_coming);
    assert_eq!(basin.ends("get --plan p --follow --priority 5 --timeout 1s -o out"), Some(0));
}

impl Basin {
    /// The exit code of a command on `r1` that has no time limit of its own, unless it hangs.
    fn ends(&self, words: &str) -> Option<i32> {
        let mut command = tokio::process::Command::from(self.command(words));
        self.runtime.block_on(async {
            let limit = std::time::Duration::from_secs(180);
            tokio::time::timeout(limit, command.kill_on_drop(true).status())
                .await
                .ok()?
                .unwrap()
                .code()
        })
    }
}
