//! What a script relies on: exit codes, `--json`, `--timeout`, and that a repeat is safe.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::support::Basin;

/// Each command that talks to a node, and its exit code on the stage of [`Basin::cut_off`].
const COMMANDS: &[(&str, i32)] = &[
    ("status", 0),
    ("status p", 0),
    ("tasks p", 0),
    ("wait p --timeout 1s", 3),
    ("why t", 0),
    ("logs t --timeout 1s", 0),
    ("flags", 0),
    ("takeover p", 0),
    ("console", 0),
    ("submit plan.toml", 0),
    ("cancel p", 0),
    ("retry p", 0),
    ("amend p --priority 1 --deadline 2h", 0),
    ("withdraw p --reason dust", 0),
    ("redo p --as q", 0),
    ("put raw/1 file --wait --timeout 1s", 3),
    ("put raw folder --each", 1),
    ("get raw/1 -o one --timeout 1s", 0),
    ("get never -o none --timeout 1s", 3),
    ("get --plan p -o all --timeout 1s", 3),
    ("get --prefix later/ -o all --timeout 1s", 3),
    ("ls", 0),
    ("usage", 0),
    ("where t", 3),
    ("lineage t", 3),
    ("pin raw/1", 0),
    ("unpin raw/1", 0),
    ("seal none/ --empty", 0),
    ("release raw/1 --dry-run", 0),
    ("nodes", 0),
    ("throttle 1 --for 1s", 0),
    ("distrust r2", 0),
    ("trust r2", 0),
    ("forecast", 0),
    ("retire nobody", 2),
];

impl Basin {
    /// `r1` is alone, with the dataset `raw/1` and a plan `p` that cannot run.
    fn cut_off() -> Self {
        let basin = Self::of(2);
        basin.isolate("r1");
        basin.put("r1", "raw/1", "frame");
        basin.write("file", "frame");
        basin.write("folder/1", "other bytes");
        basin.submit("r1", "p", &[("t", "copy", "inputs = ['never']")]).exits(0);
        basin
    }

    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_corvid"));
        command.args(words.split(' ')).current_dir(self.path("")).env_clear();
        command.env("CORVID_NODE", self.fleet.node("r1").dir());
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null());
        command
    }

    /// The options that lead through a relay, which ends at the request that holds these words.
    fn relay(&self, fatal: &'static str) -> String {
        let node = self.fleet.node("r1").settings();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, far) = (listener.local_addr().unwrap(), node.api_address().unwrap());
        std::thread::spawn(move || {
            let (mut near, mut far) = (listener.accept()?.0, TcpStream::connect(far)?);
            let (mut from, mut to) = (far.try_clone()?, near.try_clone()?);
            std::thread::spawn(move || std::io::copy(&mut from, &mut to));
            let mut bytes = [0; 4_096];
            while let length @ 1.. = near.read(&mut bytes)?
                && !String::from_utf8_lossy(&bytes[..length]).contains(fatal)
            {
                far.write_all(&bytes[..length])?;
            }
            drop(listener);
            near.shutdown(std::net::Shutdown::Both)
        });
        format!("--json --api {address} --credential {}", node.api.credential.display())
    }

    /// The options that lead to a node which answers `health`, and dies in any other call.
    fn dying_node(&self) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let health = self.http("GET /v1/health", Some(&self.credential("r1")), b"").1;
        std::thread::spawn(move || {
            for mut socket in listener.incoming().flatten() {
                let mut request = [0; 4_096];
                if socket.read(&mut request).is_ok() && request.starts_with(b"GET /v1/health") {
                    let head = "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length";
                    _ = write!(socket, "{head}: {}\r\n\r\n{health}", health.len());
                }
            }
        });
        let credential = &self.fleet.node("r1").settings().api.credential;
        format!("--api {address} --credential {}", credential.display())
    }
}

/// The exit code, and standard output, which must be one JSON value.
#[track_caller]
fn outcome(mut child: Child, words: &str) -> (i32, Value) {
    let began = Instant::now();
    while child.try_wait().unwrap().is_none() {
        if began.elapsed() > Duration::from_secs(150) {
            child.kill().unwrap();
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    let output = child.wait_with_output().unwrap();
    let code = output.status.code().unwrap_or_else(|| panic!("`{words}` never ended"));
    (code, serde_json::from_slice(&output.stdout).unwrap_or_else(|it| panic!("`{words}`: {it}")))
}

#[test]
fn each_command_prints_one_value_and_keeps_its_code_when_nobody_reads() {
    let basin = Basin::cut_off();
    for &(words, code) in COMMANDS {
        let json = format!("{words} --json");
        for words in [words, &json] {
            let (reader, closed) = std::io::pipe().unwrap();
            drop(reader);
            let mut command = basin.command(words);
            let status = command.stdout(closed.try_clone().unwrap()).stderr(closed).status();
            assert_eq!(status.unwrap().code(), Some(code), "{words}");
        }
        assert_eq!(outcome(basin.command(&json).spawn().unwrap(), words).0, code, "{words}");
    }
    let full = File::create("/dev/full").unwrap();
    let (_, closed) = std::io::pipe().unwrap();
    for sink in [Stdio::from(full), closed.into()] {
        assert_eq!(basin.command("get raw/1").stdout(sink).status().unwrap().code(), Some(1));
    }
    let listed = basin.command("ls").stdout(File::create("/dev/full").unwrap()).status();
    assert_eq!(listed.unwrap().code(), Some(1));
    assert_eq!(basin.run("r1", "wait p --timeout 5 --json").exits(2).json()["error"]["exit"], 2);
}

#[test]
fn each_command_exits_4_when_its_node_dies_in_the_call() {
    let basin = Basin::cut_off();
    let node = basin.dying_node();
    for (words, _) in COMMANDS.iter().filter(|(words, _)| *words != "console") {
        let child = basin.command(&format!("{words} --json {node}")).spawn().unwrap();
        let (code, json) = outcome(child, words);
        assert_eq!((code, &json["error"]["exit"]), (4, &4.into()), "{words}");
    }
}

#[test]
fn each_command_exits_4_when_its_node_is_paused() {
    let basin = Basin::cut_off();
    basin.fleet.node("r1").pause().unwrap();
    let start = |words| basin.command(&format!("{words} --json")).spawn().unwrap();
    let mut running = Vec::from_iter(COMMANDS.iter().map(|&(words, _)| (words, start(words))));
    let mut patient = start("wait p");
    running.sort_by_key(|(words, _)| !words.contains("--timeout"));
    for (words, child) in running {
        let (code, json) = outcome(child, words);
        assert_eq!((code, &json["error"]["exit"]), (4, &4.into()), "{words}");
        assert!(!words.contains("--timeout") || patient.try_wait().unwrap().is_none(), "{words}");
    }
    assert_eq!(outcome(patient, "wait p").0, 4);
}

#[test]
fn a_repeated_put_of_standard_input_stores_all_of_it_or_is_not_invited() {
    let basin = Basin::of(2);
    let (frame, dying) = ("frame".repeat(1 << 20), basin.dying_node());
    basin.write("frame", &frame);
    let put =
        |words: &str, input: Stdio| basin.command(words).stdin(input).status().unwrap().code();

    let file = File::open(basin.path("frame")).unwrap();
    let again = || Stdio::from(file.try_clone().unwrap());
    assert_eq!(put(&format!("put file - {dying}"), again()), Some(4));
    assert_eq!([put("put file -", again()), put("put file -", again())], [Some(0); 2]);
    assert!(basin.run("r1", "get file").out == frame);

    let pipe = || {
        let (reader, mut writer) = std::io::pipe().unwrap();
        writer.write_all(b"frame").unwrap();
        reader
    };
    assert_eq!(put(&format!("put pipe - {dying}"), pipe().into()), Some(1));
    let lost_later = basin.relay("/v1/data/flush");
    assert_eq!(put(&format!("put waits - --wait {lost_later}"), pipe().into()), Some(1));
    let kept = pipe();
    basin.fleet.node("r1").kill();
    assert_eq!(put("put pipe -", kept.try_clone().unwrap().into()), Some(4));
    basin.restart("r1");
    assert_eq!(put("put pipe -", kept.into()), Some(0));
    assert_eq!(basin.run("r1", "get pipe").out, "frame");
}

#[test]
fn standard_input_that_cannot_be_read_is_not_stored_as_empty_data() {
    let basin = Basin::of(1);
    let put = |rest: &str| {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("\"$0\" put raw {rest}"), env!("CARGO_BIN_EXE_corvid")]);
        shell.env_clear().env("CORVID_NODE", basin.fleet.node("r1").dir());
        shell.output().unwrap().status.code()
    };
    // `nohup` leaves the second, and the third is the wrong end of a pipe.
    let by_path = ["/dev/stdin <&-", "/dev/fd/0 <&-", "/proc/self/fd/0 <&-", "/dev/./stdin <&-"];
    for rest in ["- <&-", "- 0> /dev/null", "- <&1"].into_iter().chain(by_path) {
        assert_eq!(put(rest), Some(2), "{rest}");
    }
    assert!(basin.run("r1", "ls --json").names().is_empty());
    assert_eq!(put("- < /dev/null"), Some(0));
    assert_eq!(put("/dev/null <&-"), Some(0));
}

#[test]
fn a_node_whose_log_nobody_reads_still_saves_and_answers() {
    let basin = Basin::of(2);
    let node = basin.fleet.node("r1");
    node.kill();
    let (_unread, mut log) = std::io::pipe().unwrap();
    let flags = rustix::fs::fcntl_getfl(&log).unwrap();
    rustix::fs::fcntl_setfl(&log, flags | rustix::fs::OFlags::NONBLOCK).unwrap();
    while log.write(b"x").is_ok() {}
    rustix::fs::fcntl_setfl(&log, flags).unwrap();
    let mut command = tokio::process::Command::from(basin.command("node --log debug"));
    let _runtime = basin.runtime.enter();
    let _node = command.arg(node.dir()).stderr(log).kill_on_drop(true).spawn().unwrap();
    basin.write("frame", "a frame");
    basin.until("r1", "put raw frame --wait --timeout 5s", |ran| ran.code == 0);
}

#[test]
fn a_node_that_dies_amid_a_listing_or_a_folder_gives_one_error() {
    let basin = Basin::of(2);
    basin.submit("r1", "p", &[("t/{0..10000}", "copy", "inputs = ['never']")]).exits(0);
    basin.put("r1", "big/1", &"b".repeat(9 << 20));
    for (words, fatal) in [("tasks p", "after="), ("get --prefix big/ -o out", "GET /v1/data?")] {
        let ran = basin.run("r1", &format!("{words} {}", basin.relay(fatal))).exits(4);
        assert_eq!(ran.json()["error"]["exit"], 4);
    }
}

#[test]
fn a_plan_whose_tasks_are_all_skipped_has_nothing_to_get() {
    let basin = Basin::of(3);
    basin.submit("r1", "p", &[("t", "copy", "inputs = ['raw/1']")]).exits(0);
    basin.run("r1", "seal raw/ --empty").exits(0);
    basin.run("r1", "wait p --timeout 60s").exits(0);
    assert_eq!(basin.run("r1", "get --plan p -o out --json").exits(0).json()["accepted"], 0);
    let none = basin.run("r1", "get --plan p --prefix x -o out --json").exits(2);
    assert_eq!(none.json()["error"]["exit"], 2);
}

#[test]
fn only_a_seal_makes_its_list() {
    let basin = Basin::of(2);
    basin.write("copy/1", "frame");
    basin.write("copy/.sealed", "old/1\n");
    basin.run("r1", "put raw copy --each").exits(1).says("raw/.sealed");
    basin.run("r1", "seal raw/").exits(0);
    assert_eq!(basin.run("r1", "get raw/.sealed").out, "raw/1\n");
}

#[test]
fn a_read_by_hash_fetches() {
    let basin = Basin::of(3);
    basin.isolate("r3");
    basin.exec("r1", &["put", "raw", "-", "--wait"], b"frame").exits(0);
    let get = format!("get raw --hash {} --timeout", blake3::hash(b"frame"));
    basin.run("r3", &format!("{get} 0s")).exits(3);
    basin.fleet.rejoin("r3");
    assert_eq!(basin.run("r3", &format!("{get} 60s")).exits(0).out, "frame");
}

#[test]
fn a_folder_from_another_tar_is_found_in_place() {
    let basin = Basin::of(2);
    basin.write("rock/a", "grain");
    let mut tar = Command::new("tar");
    let archive = tar.args(["-c", "."]).current_dir(basin.path("rock")).output().unwrap().stdout;
    let put = basin.http("PUT /v1/data?name=t&tree=true", Some(&basin.credential("r1")), &archive);
    assert_eq!(put.0, 200);
    basin.run("r1", "get t -o out").exits(0);
    basin.run("r1", "get t -o out").exits(0);
    fs::write(basin.path("out/a"), "sand").unwrap();
    basin.run("r1", "get t -o out").exits(1).says("in the way");
}

#[test]
fn an_amendment_of_priority_and_deadline_is_given_whole_or_not_at_all() {
    let basin = Basin::cut_off();
    let changed = || {
        let task = &basin.run("r1", "tasks p --json").json()["answer"][0];
        [task["priority"] == 9, task["due_in_s"].as_f64().unwrap() > 3_600.0]
    };
    let amend = "amend p --priority 9 --deadline 100h";
    basin.run("r1", &format!("{amend} {}", basin.relay("priority"))).exits(4);
    assert_eq!(changed(), [false; 2]);
    basin.run("r1", amend).exits(0);
    assert_eq!(changed(), [true; 2]);
}

#[test]
fn an_amendment_of_repeats_that_is_refused_changes_nothing() {
    let basin = Basin::cut_off();
    let tasks = "name = 't/{sol}/{band}/{i}'\neach = { i = '1..6000', band = ['a', 'b'] }";
    let rest =
        "kind = 'copy'\ninputs = ['never']\nruntime = '1s'\noutput_size = '1 kB'\ndeadline = '1h'";
    let plan = format!("name = 'daily'\nrepeat.every = '1 sol'\n[[tasks]]\n{tasks}\n{rest}");
    basin.write("daily.toml", plan);
    basin.run("r1", "submit daily.toml").exits(0);
    basin.run("r1", "amend daily --prefix t/0/a/ --priority 9 --deadline 100h").exits(2);
    let task = &basin.run("r1", "why t/0/a/1 --json").json()["answer"]["task"];
    assert!(task["priority"] != 9 && task["due_in_s"].as_f64().unwrap() <= 3_600.0, "{task}");
}

#[test]
fn wait_goes_on_through_a_short_absence_of_a_node_that_is_catching_up() {
    let basin = Basin::cut_off();
    basin.restart("r1");
    let credential = basin.credential("r1");
    let (status, refusal) = basin.http("GET /v1/status?plan=p", Some(&credential), b"");
    assert!(refusal.contains("catching_up"), "{refusal}");
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let credential = basin.fleet.node("r1").settings().api.credential.display();
    let words = format!("wait p --api {address} --credential {credential}");
    let began = Instant::now();
    let mut wait = basin.command(&words).spawn().unwrap();
    // It answers the first question, and hangs up on the others.
    std::thread::spawn(move || {
        for (count, mut socket) in listener.incoming().flatten().enumerate() {
            if socket.read(&mut [0; 4_096]).is_ok() && count == 0 {
                let head = format!("HTTP/1.1 {status} No\r\nconnection: close\r\ncontent-length");
                _ = write!(socket, "{head}: {}\r\n\r\n{refusal}", refusal.len());
            }
        }
    });
    assert_eq!(wait.wait().unwrap().code(), Some(4));
    assert!(began.elapsed() > Duration::from_secs(4), "it gave up at once");
}

#[test]
fn the_logs_of_a_name_are_those_of_each_plan_that_makes_it() {
    let basin = Basin::of(3);
    basin.isolate("r3");
    // Whichever plan comes first, it has the task that does not fail for one of the names.
    for (node, plan, fails, waits) in [("r1", "a", "x", "y"), ("r3", "b", "y", "x")] {
        let blocks = [(fails, "broken", ""), (waits, "copy", "inputs = ['never']")];
        basin.submit(node, plan, &blocks).exits(0);
    }
    basin.fleet.rejoin("r3");
    for plan in ["a", "b"] {
        basin.until("r1", &format!("status {plan}"), |ran| ran.code == 0);
    }
    for name in ["x", "y"] {
        basin.until("r1", &format!("logs {name} --timeout 1s"), |ran| ran.mentions("== run"));
    }
}

#[test]
fn wait_goes_on_through_a_short_absence_of_its_node() {
    let basin = Basin::cut_off();
    basin.run("r1", "cancel p").exits(0);
    let node = basin.fleet.node("r1").settings();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, far) = (listener.local_addr().unwrap(), node.api_address().unwrap());
    // It hangs up on the first question that follows an answer about the plan.
    std::thread::spawn(move || {
        let has_failed = std::sync::Arc::new(std::sync::atomic::AtomicBool::new(false));
        for mut near in listener.incoming().flatten() {
            let (mut far, has_failed) = (TcpStream::connect(far).unwrap(), has_failed.clone());
            let (mut from, mut to) = (far.try_clone().unwrap(), near.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut from, &mut to));
            std::thread::spawn(move || {
                let mut bytes = [0; 4_096];
                while let length @ 1.. = near.read(&mut bytes)?
                    && (!bytes.starts_with(b"GET /v1/stuck")
                        || has_failed.swap(true, std::sync::atomic::Ordering::Relaxed))
                {
                    far.write_all(&bytes[..length])?;
                }
                near.shutdown(std::net::Shutdown::Both)
            });
        }
    });
    let credential = node.api.credential.display();
    basin.run("r1", &format!("wait p --api {address} --credential {credential}")).exits(1);
}

#[test]
fn getting_a_plan_that_has_yet_to_arrive_is_not_bad_input() {
    let basin = Basin::of(2);
    basin.until("r2", "nodes --json", |ran| ran.code == 0 && ran.json()["as_of"]["links"] == 1);
    basin.isolate("r2");
    basin.put("r1", "raw", "frame");
    basin.submit("r1", "p", &[("t", "copy", "inputs = ['raw']")]).exits(0);
    basin.run("r2", "get --plan p -o out --timeout 1s").exits(3).says("knows no plan");
    basin.fleet.rejoin("r2");
    basin.until("r2", "get --plan p -o out", |ran| {
        assert!(matches!(ran.code, 0 | 3), "{ran:?}");
        ran.code == 0
    });
    assert_eq!(basin.read("out/t"), "frame");
}
