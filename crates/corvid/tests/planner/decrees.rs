//! Sealing, releasing and redoing.

use crate::support::Basin;

const LANDERS: &str = "
[[node]]
name = 'r{1..2}'
role = 'rover'
storage = '200 MB'
slots = 2

[[node]]
name = 'l{1..2}'
role = 'lander'
storage = '200 MB'
slots = 2";

#[test]
fn a_wiped_rover_says_not_yet_and_then_seals_the_frames_that_it_lost() {
    let basin = Basin::of(2);
    basin.exec("r1", &["put", "raw/1", "-", "--wait"], b"one").exits(0);
    basin.fleet.node("r2").kill();
    basin.fleet.node("r1").wipe().unwrap();
    basin.restart("r1");
    basin.put("r1", "raw/2", "two");
    basin.run("r1", "seal raw/").exits(3).says("--partial");
    basin.restart("r2");
    basin.until("r1", "seal raw/", |ran| ran.code != 3).exits(0);
    assert_eq!(basin.run("r1", "get raw/.sealed").out, "raw/1\nraw/2\n");
}

#[test]
fn it_does_so_too_if_no_node_in_reach_has_heard_of_them() {
    let basin = Basin::of(3);
    basin.isolate("r3");
    basin.exec("r1", &["put", "raw/1", "-", "--wait"], b"one").exits(0);
    basin.fleet.node("r2").kill();
    basin.fleet.node("r1").wipe().unwrap();
    basin.restart("r1");
    basin.fleet.rejoin("r3");
    basin.exec("r1", &["put", "raw/2", "-", "--wait"], b"two").exits(0);
    let sealed = basin.until("r1", "seal raw/", |ran| !ran.mentions("met no other"));
    sealed.exits(3).says("has lost data");
    basin.restart("r2");
    basin.until("r1", "seal raw/", |ran| ran.code != 3).exits(0);
    assert_eq!(basin.run("r1", "get raw/.sealed").out, "raw/1\nraw/2\n");
}

#[test]
fn a_seal_with_its_count_waits_for_no_node_and_is_never_short() {
    let basin = Basin::of(2);
    basin.fleet.node("r2").kill();
    basin.restart("r1");
    basin.put("r1", "raw/1", "one");
    basin.run("r1", "seal raw/").exits(3).says("count");
    basin.run("r1", "seal raw/ --count 2").exits(3).says("knows of 1 of the 2");
    basin.run("r1", "seal raw/ --count 0").exits(2).says("has taken 1");
    basin.run("r1", "seal raw/ --count 1 --partial").exits(2);
    basin.run("r1", "seal raw/ --count 1").exits(0).says("with 1 dataset");
    basin.run("r1", "seal none/ --count 0").exits(0);
}

#[test]
fn a_seal_whose_list_finds_no_room_says_so_and_gets_it_later() {
    let basin = Basin::with(&LANDERS.replacen("200 MB", "20 MB", 1));
    basin.isolate("r1");
    let (mut list, mut count) = (Vec::new(), 0);
    // Long names make a list that no slack has room for.
    for size in [4_000_000, 500_000, 60_000, 8_000, 500] {
        loop {
            count += 1;
            let name = format!("raw/{count:0200}");
            if basin.exec("r1", &["put", &name, "-"], &vec![count as u8; size]).code != 0 {
                break;
            }
            list.push(name + "\n");
        }
    }
    let refused = basin.run("r1", "seal raw/").exits(1);
    basin.restart("r1");
    basin.fleet.rejoin("r1");
    assert_eq!(basin.until("l1", "get raw/.sealed", |ran| ran.code == 0).out, list.concat());
    refused.says("sealed, but");
}

#[test]
fn an_accepted_result_that_was_gathered_from_a_short_list_is_read_by_hash_only() {
    let basin = Basin::of(5);
    let others = ["r1", "r2", "r3", "r4"];
    for node in &others {
        basin.fleet.cut(node, "r5");
    }
    basin.until("r5", "nodes --json", |ran| ran.json()["as_of"]["links"] == 0);
    basin.put("r5", "raw/2", "two\n");
    basin.put("r1", "raw/1", "one\n");
    basin.until("r1", "seal raw/", |ran| ran.code != 3).exits(0);
    let map = ("map", "sort", "inputs = ['raw/{1..2}']\ngather = true\nnear = 'r1'");
    basin.submit("r1", "sol", &[map]).exits(0);
    basin.run("r1", "wait sol --timeout 60s").exits(0);
    assert!(!basin.run("r1", "get map").exits(0).mentions("flagged"));

    for node in &others {
        basin.fleet.heal(node, "r5");
    }
    basin.until("r1", "flags", |ran| ran.mentions("map"));
    for words in ["get map", "get --plan sol -o out"] {
        basin.run("r1", words).exits(1).says("gathered without an input");
    }
    basin.run("r1", "why map").says("gathered without an input");
    assert!(!basin.run("r1", "lineage map").exits(0).says("raw/1").mentions("raw/2"));
    let flags = basin.run("r1", "flags --json").json();
    let map = flags["answer"].as_array().unwrap().iter().find(|flag| flag["name"] == "map");
    let get = format!("get map --hash {}", map.unwrap()["sides"][0]["hash"].as_str().unwrap());
    assert_eq!(basin.run("r1", &get).exits(0).says("flagged").out, "one\n");
}

#[test]
fn a_seal_finishes_a_plan_for_more_frames_than_were_taken() {
    let basin = Basin::of(4);
    let blocks = [
        ("mesh/{i}", "copy", "each = { i = '0..9' }\ninputs = ['raw/sol/{i}']\nnear = 'r2'"),
        ("strict", "sort", "inputs = ['mesh/{0..9}']"),
        ("map", "sort", "inputs = ['mesh/{0..9}']\ngather = true"),
    ];
    basin.submit("r1", "sol", &blocks).exits(0);
    for i in &[1, 2, 5] {
        basin.put("r2", &format!("raw/sol/{i}"), &format!("frame {i}\n"));
    }
    basin.run("r1", "wait sol --timeout 0.1s").exits(3);
    basin.run("r3", "seal raw/sol/").exits(2).says("ask the one that took it");
    basin.run("r2", "seal raw/sol").exits(2).says("must end in");
    basin.run("r1", "seal mesh/ --empty").exits(2).says("has its output there");
    basin.run("r2", "seal raw/sol/").exits(0).says("with 3 datasets");
    assert_eq!(basin.run("r2", "seal raw/sol/ --json").exits(0).json()["datasets"], 3);

    let counts =
        basin.run("r1", "wait sol --timeout 60s --json").exits(0).json()["answer"]["counts"].take();
    assert_eq!((&counts["accepted"], &counts["skipped"]), (&4.into(), &8.into()));
    basin.run("r1", "get --plan sol -o out").exits(0);
    assert_eq!(basin.read("out/map"), "frame 1\nframe 2\nframe 5\n");
    let lineage = basin.run("r1", "lineage map --json").json();
    assert_eq!(lineage["answer"]["inputs"][2]["name"], "mesh/5");
    basin.run("r1", "why strict").says("is skipped, because its input mesh/0 will never exist");
    assert_eq!(basin.run("r1", "get raw/sol/.sealed").out, "raw/sol/1\nraw/sol/2\nraw/sol/5\n");

    basin.restart("r2");
    basin.exec("r2", &["put", "raw/sol/6", "-"], b"late").exits(2).says("raw/sol/ is sealed");
    basin.submit("r1", "odd", &[("raw/sol/x", "copy", "")]).exits(2).says("raw/sol/ is sealed");
}

#[test]
fn released_data_leaves_every_disk_and_stays_gone() {
    let basin = Basin::with(LANDERS);
    for name in ["raw/old/0", "raw/old/1", "raw/new"] {
        basin.exec("r1", &["put", name, "-", "--wait"], name.as_bytes()).exits(0);
    }
    let has =
        |node, names: &[&str]| basin.until(node, "ls --json --stale", |ran| ran.names() == names);
    for node in ["l1", "l2"] {
        has(node, &["raw/new", "raw/old/0", "raw/old/1"]);
    }
    basin.isolate("r1");
    basin.put("r1", "raw/old/2", "taken while cut off");
    basin.exec("l1", &["release", "--prefix", ""], b"").exits(2);
    basin.run("l1", "release --prefix raw/old").exits(2).says("must end in");
    basin.run("l1", "release raw/old/0 ../up").exits(2);
    assert_eq!(basin.run("l1", "release --prefix raw/old/ --json").exits(0).json()["datasets"], 2);
    for node in ["l1", "l2"] {
        let usage = basin.until(node, "usage", |ran| ran.mentions("18 B on this node is released"));
        usage.says("r1");
        has(node, &["raw/new", "raw/old/0", "raw/old/1"]);
    }
    basin.restart("l2");
    basin.fleet.rejoin("r1");
    for node in ["r1", "l1", "l2"] {
        has(node, &["raw/new", "raw/old/2"]);
    }
    basin.run("l1", "get raw/old/0 --timeout 0s").exits(3).says("released");
    let late = [("mesh", "copy", "inputs = ['raw/old/0']")];
    basin.submit("l1", "late", &late).exits(0).says("under raw/old/ were released");
}

#[test]
fn a_bad_program_is_withdrawn_and_redone_by_the_upgraded_nodes_only() {
    let basin = Basin::of(4);
    basin.put("r1", "raw/0", "b\na\n");
    basin.put("r1", "raw/1", "d\nc\n");
    let blocks = [
        ("mesh/{i}", "copy", "each = { i = '0..1' }\ninputs = ['raw/{i}']\nnear = 'r1'"),
        ("map", "sort", "inputs = ['mesh/{0..1}']\nargs = ['-r']"),
    ];
    basin.submit("r1", "sol", &blocks).exits(0);
    basin.run("r1", "wait sol --timeout 60s").exits(0);
    basin.run("r1", "withdraw sol mesh/0 --reason bug --successor fix").exits(0);

    let old = "[\"cp\", \"-r\", \"{inputs}\", \"{output}\"]\nversion = \"2\"";
    let new = "['sed', 's/^/new /', '{inputs}']\nversion = '3'";
    basin.run("r2", "installed copy 3").exits(0);
    basin.upgrade("r2", |fleet| fleet.replace(old, new));
    basin.until("r2", "redo sol mesh/0 --as fix", |ran| ran.code == 0).says("2 tasks");
    basin.run("r2", "redo sol mesh/0 --as fix").exits(0).says("already submitted");
    basin.run("r2", "redo sol mesh/7 --as other").exits(2);
    basin.run("r2", "wait fix --timeout 60s").exits(0);
    assert_eq!(basin.run("r2", "get fix/map").exits(0).out, "new b\nnew a\nd\nc\n");
    let lineage = basin.run("r2", "lineage fix/mesh/0 --json").json()["answer"].take();
    assert_eq!((&lineage["node"], &lineage["kind_version"]), (&"r2".into(), &"3".into()));
    basin.run("r1", "get map").exits(1).says("built on mesh/0");
}

#[test]
fn a_disputed_task_is_redone_as_a_new_one() {
    let basin = Basin::of(3);
    let blocks = [("dice", "fickle", "verify = true"), ("score", "copy", "inputs = ['dice']")];
    basin.submit("r1", "sol", &blocks).exits(0);
    basin.until("r1", "why dice", |ran| ran.mentions("redo it"));
    for node in ["r1", "r2", "r3"] {
        basin.upgrade(node, |fleet| fleet.replace("date +%N", "echo 6"));
    }
    basin.run("r1", "redo sol dice --as again").exits(0);
    basin.run("r1", "wait again --timeout 60s").exits(0);
    assert_eq!(basin.run("r1", "get again/score").exits(0).out, "6\n");
    basin.run("r1", "flags").exits(1).says("dice");
}

#[test]
fn a_result_of_several_files_is_accepted_and_read_whole() {
    let basin = Basin::of(3);
    basin.write("site/left.txt", "left");
    basin.write("site/deep/right.txt", "right");
    basin.run("r2", "put raw/site site").exits(0);
    let blocks =
        [("a", "copy", "inputs = ['raw/site']"), ("b", "copy", "inputs = ['a']\nverify = true")];
    basin.submit("r1", "sol", &blocks).exits(0);
    basin.run("r1", "wait sol --timeout 60s").exits(0);
    basin.run("r3", "get b -o out").exits(0);
    assert_eq!([basin.read("out/left.txt"), basin.read("out/deep/right.txt")], ["left", "right"]);
}
