//! Callers that say more than a call takes, go silent, or come back after a restart.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc;
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::{Value, json};

use crate::http::calls;
use crate::support::Basin;

impl Basin {
    fn connect(&self) -> TcpStream {
        let socket = TcpStream::connect(self.fleet.node("r1").settings().api_address().unwrap());
        let socket = socket.unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        socket
    }

    fn ask(&self, call: &str, body: &str) -> (u16, String) {
        self.http(call, Some(&self.credential("r1")), body.as_bytes())
    }
}

#[test]
fn no_call_ignores_a_parameter() {
    let basin = Basin::of(2);
    let mut calls = calls(&basin.ask("GET /v1/openapi.json", "").1);
    calls.push("GET /v1/openapi.json".into());
    for call in calls {
        let (status, answer) = basin.ask(&format!("{call}?dry_run=true"), "");
        assert!(status == 400 && answer.contains("dry_run"), "{call}: {answer}");
    }
    for call in ["POST /v1/takeovers?plan=p", "POST /v1/data/flush", "GET /v1/datasets"] {
        assert_eq!(basin.ask(call, r#"{"dry_run": true}"#).0, 400, "{call}");
    }
    assert_eq!(basin.ask("POST /v1/data/flush?", "{}").0, 200);
}

#[test]
fn a_cursor_from_before_a_restart_is_told_that_it_may_have_missed_events() {
    let basin = Basin::of(2);
    let page = |call: &str| serde_json::from_str::<Value>(&basin.ask(call, "").1).unwrap();
    let after =
        |last: &Value| page(&format!("GET /v1/feed?cursor={}", last["cursor"].as_str().unwrap()));
    let first = page("GET /v1/feed");
    assert_eq!(after(&first)["missed"], 0);
    basin.restart("r1");
    let second = after(&first);
    assert_ne!(second["missed"], 0);
    assert_eq!(after(&second)["missed"], 0);
}

#[test]
fn a_reader_that_begins_misses_stowed_results_and_no_raw_data() {
    let basin = Basin::at_speed(
        1000.0,
        "[[node]]\nname = 'r{1..2}'\nrole = 'lander'\nstorage = '1 GB'\nslots = 2",
    );
    let missed_after_stowing = || {
        // Three hours of mission time. Nothing tells when a pack has been stowed.
        std::thread::sleep(std::time::Duration::from_secs(11));
        basin.restart("r1");
        serde_json::from_str::<Value>(&basin.ask("GET /v1/feed", "").1).unwrap()["missed"] != 0
    };
    basin.put("r1", "raw", "frame");
    assert!(!missed_after_stowing());
    basin.submit("r1", "p", &[("copy", "copy", "inputs = ['raw']")]).exits(0);
    basin.until("r1", "wait p --timeout 1s", |it| it.code == 0);
    assert!((0..6).any(|_| missed_after_stowing()));
}

#[test]
fn idle_strangers_make_way_and_those_with_the_credential_stay() {
    let basin = Basin::of(2);
    let (mut known, credential) = (basin.connect(), basin.credential("r1"));
    let mut health = || {
        write!(known, "GET /v1/health HTTP/1.1\r\nauthorization: {credential}\r\n\r\n").unwrap();
        let mut bytes = std::io::BufReader::new(&known).bytes();
        assert!(bytes.any(|byte| byte.unwrap() == b'}'));
    };
    health();
    let idle = Vec::from_iter((0..300).map(|_| basin.connect()));
    basin.put("r1", "raw", "frame");
    for mut stranger in &idle[..150] {
        assert_eq!(stranger.read(&mut [0]).unwrap(), 0);
    }
    health();
}

#[test]
fn a_put_of_a_part_or_an_encoding_of_the_bytes_is_refused() {
    let basin = Basin::of(2);
    for header in ["content-range: bytes 6-10/11", "content-encoding: gzip"] {
        let (mut socket, credential) = (basin.connect(), basin.credential("r1"));
        let head = "PUT /v1/data?name=raw HTTP/1.1\r\nconnection: close\r\ncontent-length: 5";
        let request = format!("{head}\r\nauthorization: {credential}\r\n{header}\r\n\r\nframe");
        socket.write_all(request.as_bytes()).unwrap();
        let mut status = [0; 12];
        socket.read_exact(&mut status).unwrap();
        assert_eq!(&status, b"HTTP/1.1 400", "{header}");
    }
    basin.put("r1", "raw", "whole frame");
}

#[test]
fn a_read_is_not_resumed() {
    let basin = Basin::of(2);
    basin.put("r1", "raw", "frame");
    let head =
        format!("GET /v1/data?name=raw HTTP/1.0\r\nauthorization: {}", basin.credential("r1"));
    for (from, status) in [(0, "200"), (2, "400")] {
        let mut socket = basin.connect();
        write!(socket, "{head}\r\nrange: bytes={from}-\r\n\r\n").unwrap();
        assert_eq!(std::io::read_to_string(socket).unwrap().split(' ').nth(1), Some(status));
    }
}

#[test]
fn a_put_that_has_gone_silent_gives_its_room_to_the_next() {
    const SIZE: usize = 120_000_000;
    let basin = Basin::of(2);
    let (mut silent, credential) = (basin.connect(), basin.credential("r1"));
    let head = "PUT /v1/data?name=raw HTTP/1.1\r\nconnection: close\r\nauthorization";
    write!(silent, "{head}: {credential}\r\ncontent-length: {SIZE}\r\n\r\n").unwrap();
    silent.write_all(&vec![7; SIZE - 1]).unwrap();
    basin.write("frame", vec![7; SIZE]);
    basin.until("r1", "put raw frame", |ran| ran.code == 0);
    let mut answer = String::new();
    silent.read_to_string(&mut answer).unwrap();
    assert!(answer.contains("stopped arriving"), "{answer}");
}

#[test]
fn a_read_only_credential_reads_everything_and_changes_nothing() {
    let basin = Basin::of(3);
    basin.put("r2", "raw/a", "rock");
    basin.submit("r1", "sol", &[("copy", "copy", "inputs = ['raw/a']")]).exits(0);
    let secret = basin.run("r1", "reader").exits(0).out;
    basin.write("guest", &secret);
    let guest = |words| basin.run("r1", &format!("{words} --credential guest"));
    for words in [
        "wait sol",
        "get raw/a",
        "get --plan sol -o out",
        "where copy",
        "check plan.toml",
        "cancel sol --dry-run",
    ] {
        guest(words).exits(0);
    }
    for words in ["cancel sol", "put raw/b guest", "release copy", "get absent --priority 9"] {
        guest(words).exits(4).says("read-only");
    }
    let reading = ["fetch", "read", "lookup", "check", "preview"];
    for call in calls(&basin.ask("GET /v1/openapi.json", "").1) {
        let only_reads = call.starts_with("GET") || reading.iter().any(|end| call.ends_with(end));
        assert_eq!(
            basin.http(&call, Some(&format!("Bearer {}", secret.trim())), b"").0 != 403,
            only_reads,
            "{call}"
        );
    }
    basin.run("r2", "status --credential guest").exits(4).says("not this node's");
}

#[test]
fn the_feed_marks_what_a_read_refuses_as_withdrawn() {
    let basin = Basin::of(3);
    basin.put("r1", "raw", "rock");
    let (raw, mesh) = ("inputs = ['raw']", "inputs = ['mesh']");
    let blocks = [("mesh", "copy", raw), ("map", "copy", mesh), ("other", "copy", raw)];
    basin.submit("r1", "p", &blocks).exits(0);
    basin.run("r1", "wait p --timeout 2m").exits(0);
    basin.run("r1", "get --plan p -o out --timeout 2m").exits(0);
    basin.run("r1", "withdraw p mesh --reason dust").exits(0);
    let page: Value = serde_json::from_str(&basin.ask("GET /v1/feed", "").1).unwrap();
    let events = page["events"].as_array().unwrap();
    assert!(events.len() >= 3, "{page}");
    for event in events {
        assert_eq!(event["withdrawn"], event["name"] != "other", "{event}");
    }
}

#[test]
fn it_also_marks_a_result_whose_equal_twin_is_withdrawn() {
    let basin = Basin::of(4);
    let sides = [("p", ["r1", "r2"]), ("q", ["r3", "r4"])];
    let links = [("r1", "r3"), ("r1", "r4"), ("r2", "r3"), ("r2", "r4")];
    for &(a, b) in &links {
        basin.fleet.cut(a, b);
    }
    for node in sides.iter().flat_map(|it| it.1) {
        basin.until(node, "nodes --json --stale", |ran| ran.json()["as_of"]["links"] == 1);
    }
    for (plan, side) in sides {
        let task = "name = 'mesh'\nkind = 'copy'\ninputs = ['raw']\nruntime = '1s'\n\
                    output_size = '1 kB'\ndeadline = '1h'";
        let (home, head) = (side[0], format!("name = '{plan}'\nwitnesses = {side:?}"));
        basin.write("plan.toml", format!("{head}\n[[tasks]]\n{task}\nnear = '{home}'"));
        basin.put(home, "raw", "rock");
        basin.run(home, "submit plan.toml").exits(0);
        basin.run(home, &format!("wait {plan} --timeout 2m")).exits(0);
    }
    for &(a, b) in &links {
        basin.fleet.heal(a, b);
    }
    basin.run("r3", "withdraw q --reason dust").exits(0);
    basin.until("r1", "get mesh", |ran| ran.code == 1 && ran.mentions("withdrawn"));
    let page: Value = serde_json::from_str(&basin.ask("GET /v1/feed", "").1).unwrap();
    let events = page["events"].as_array().unwrap();
    assert!(!events.is_empty() && events.iter().all(|it| it["withdrawn"] == true), "{page}");
}

#[test]
fn bodies_that_are_slow_to_arrive_hold_up_no_other_call() {
    let basin = Basin::of(2);
    basin.put("r1", "raw", "frame");
    let credential = basin.credential("r1");
    let begin = |call: &str| {
        let mut socket = basin.connect();
        let head = "content-length: 100000\r\nexpect: 100-continue\r\nconnection: close";
        write!(socket, "POST /v1/{call} HTTP/1.1\r\nauthorization: {credential}\r\n{head}\r\n\r\n")
            .unwrap();
        // The node says this once it reads the body.
        socket.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();
        socket
    };
    let calls = ["data/batch", "plans/check?file=p.toml", "forecast?file=f.csv"].repeat(5);
    let slow = Vec::from_iter(calls.into_iter().map(begin));
    assert!(basin.ask("POST /v1/data/read", r#"{"names": ["raw"]}"#).1.contains("frame"));
    assert!(basin.ask("POST /v1/data/batch", "1 {\"name\":\"more\"}\na").1.contains("hash"));
    assert_eq!(basin.ask("GET /v1/usage?stale=true", "").0, 200);
    for mut socket in slow {
        _ = socket.write_all(&[b'?'; 100_000]);
        let answer = std::io::read_to_string(socket).unwrap();
        assert!(answer.contains("invalid") && !answer.contains("stopped arriving"), "{answer}");
    }
}

#[test]
fn connections_that_are_left_open_make_way_and_leave_the_node_its_files() {
    const FILES: u64 = 300;
    let basin = Basin::of(2);
    let pid = Pid::from_raw(basin.fleet.node("r1").pid().unwrap() as i32);
    prlimit(pid, Resource::Nofile, Rlimit { current: Some(FILES), maximum: Some(FILES) }).unwrap();
    let head = format!("HTTP/1.1\r\nauthorization: {}", basin.credential("r1"));
    let begin = |request: &str| {
        let mut socket = basin.connect();
        socket.write_all(request.as_bytes()).unwrap();
        assert!(socket.read(&mut [0; 1000]).unwrap() > 0);
        socket
    };
    let put = format!(
        "PUT /v1/data?name=slow {head}\r\ncontent-length: 1\r\nexpect: 100-continue\r\n\
         connection: close\r\n\r\n"
    );
    let mut paused = begin(&put);
    let idle = Vec::from_iter((0..FILES).map(|_| begin(&format!("GET /v1/health {head}\r\n\r\n"))));
    paused.write_all(b"a").unwrap();
    assert!(std::io::read_to_string(paused).unwrap().contains("200 OK"));
    drop(idle);
    let _stalled = Vec::from_iter((0..FILES).map(|_| begin(&put)));
    basin.put("r1", "raw", &"frame".repeat(1_000_000));
}

#[test]
fn a_withdrawal_takes_the_very_results_that_were_selected() {
    let basin = Basin::of(3);
    basin.put("r1", "sound", "sound");
    basin.put("r1", "flawed", "flawed");
    for (input, options) in [("sound", ""), ("flawed", " --revises p")] {
        let task = "name = 'map'\nkind = 'copy'\nruntime = '1s'\noutput_size = '1 kB'";
        let file = format!("name = 'p'\n[[tasks]]\n{task}\ndeadline = '9h'\ninputs = ['{input}']");
        basin.write("plan.toml", file);
        basin.run("r1", &format!("submit plan.toml{options}")).exits(0);
        basin.until("r1", "get map --latest", |ran| ran.code == 0 && ran.out == input);
    }
    basin.submit("r1", "q", &[("other", "copy", "inputs = ['sound']")]).exits(0);
    let view = basin.ask("GET /v1/selection?plan=p&latest=true&prefix=map", "").1;
    let tasks = serde_json::from_str::<Value>(&view).unwrap()["answer"]["tasks"].take();
    let withdraw = |plan: &str, tasks: &Value| {
        let order = json!({"tasks": tasks, "action": {"withdraw": {"reason": "dust"}}});
        basin.ask(&format!("POST /v1/orders?plan={plan}"), &order.to_string()).0
    };
    assert_eq!(withdraw("p", &tasks), 200);
    assert_eq!(basin.run("r1", "get map").exits(0).out, "sound");
    basin.run("r1", "get map --latest").exits(1).says("withdrawn");
    assert_eq!(withdraw("q", &tasks), 400);
    assert_eq!(withdraw("p", &json!({"parts": {}})), 400);
}

#[test]
fn get_asks_for_one_batch_while_stalled_readers_keep_batches_small() {
    const FILES: usize = 20;
    let basin = Basin::of(1);
    for number in 0..FILES {
        basin.write(&format!("raw/{number}"), format!("{number:40000}"));
    }
    basin.run("r1", "put raw/ raw --each").exits(0);
    basin.put("r1", "large", &"a".repeat(8_000_000));
    let stall = |_| {
        let (mut socket, credential) = (basin.connect(), basin.credential("r1"));
        let head = format!("POST /v1/data/read HTTP/1.1\r\nauthorization: {credential}");
        let body = r#"{"names": ["large"]}"#;
        write!(socket, "{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len()).unwrap();
        socket.read_exact(&mut [0]).unwrap();
        socket
    };
    let _stalled = Vec::from_iter((0..16).map(stall));

    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, node) = (proxy.local_addr().unwrap(), basin.connect().peer_addr().unwrap());
    let (record, sent) = mpsc::channel();
    std::thread::spawn(move || {
        for mut client in proxy.incoming().map(Result::unwrap) {
            let (mut node, record) = (TcpStream::connect(node).unwrap(), record.clone());
            let (mut from, mut to) = (node.try_clone().unwrap(), client.try_clone().unwrap());
            std::thread::spawn(move || {
                _ = std::io::copy(&mut from, &mut to);
                _ = to.shutdown(Shutdown::Both);
            });
            std::thread::spawn(move || {
                let mut bytes = [0; 4096];
                while let Ok(length @ 1..) = client.read(&mut bytes) {
                    record.send(bytes[..length].to_vec()).unwrap();
                    node.write_all(&bytes[..length]).unwrap();
                }
            });
        }
    });
    basin.write("secret", basin.credential("r1").trim_start_matches("Bearer "));
    let words = format!("get --prefix raw/ -o out --api {address} --credential secret");
    basin.run("r1", &words).exits(0);
    for number in 0..FILES {
        assert_eq!(basin.read(&format!("out/raw/{number}")).trim(), number.to_string());
    }
    let sent = String::from_utf8(sent.try_iter().flatten().collect()).unwrap();
    assert_eq!(sent.matches("POST /v1/data/read").count(), 1);
}
