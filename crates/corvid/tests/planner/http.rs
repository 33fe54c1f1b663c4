//! The API as other clients see it.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use corvid_api::{
    Client, Code, DatasetsQuery, FeedKind, FeedQuery, NewDataset, PutOutcome, ReadOutcome,
    ReadRequest, limits,
};
use serde_json::Value;

use crate::support::Basin;

impl Basin {
    pub fn client(&self) -> Client {
        self.runtime.block_on(self.fleet.node("r1").client()).unwrap()
    }

    pub fn credential(&self, node: &str) -> String {
        let text = std::fs::read_to_string(&self.fleet.node(node).settings().api.credential);
        format!("Bearer {}", text.unwrap().trim())
    }

    /// Sends one request, such as `GET /v1/health`, to `r1`.
    pub fn http(&self, call: &str, authorization: Option<&str>, body: &[u8]) -> (u16, String) {
        let (method, path) = call.split_once(' ').unwrap();
        let address = self.fleet.node("r1").settings().api_address().unwrap();
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let mut request =
            client.request(method.parse().unwrap(), format!("http://{address}{path}"));
        if let Some(value) = authorization {
            request = request.header("authorization", value);
        }
        self.runtime.block_on(async {
            let response = request.body(body.to_vec()).send().await.unwrap();
            (response.status().as_u16(), response.text().await.unwrap())
        })
    }

    fn openapi(&self) -> String {
        self.http("GET /v1/openapi.json", Some(&self.credential("r1")), b"").1
    }
}

pub fn calls(openapi: &str) -> Vec<String> {
    let document: Value = serde_json::from_str(openapi).unwrap();
    let paths = document["paths"].as_object().unwrap().iter();
    let calls = paths.flat_map(|(path, methods)| {
        methods
            .as_object()
            .unwrap()
            .keys()
            .map(move |verb| format!("{} {path}", verb.to_uppercase()))
    });
    calls.collect()
}

#[test]
fn no_call_answers_without_the_credential() {
    let basin = Basin::of(2);
    let mut calls = calls(&basin.openapi());
    calls.extend(["GET /v1/openapi.json", "GET /nothing", "PUT /v1/data?name=x"].map(String::from));
    let (right, other) = (basin.credential("r1"), basin.credential("r2"));
    let wrong =
        [None, Some("Bearer "), Some(&other), Some(&right[..right.len() - 1]), Some(&right[7..])];
    for call in &calls {
        for authorization in wrong {
            assert_eq!(basin.http(call, authorization, b"").0, 401, "{call}");
        }
    }
    assert!(basin.run("r1", "ls --json").names().is_empty());

    basin.write("other", &other[7..]);
    basin.write("large", vec![0; 20_000_000]);
    // The refusal races the upload, and must win every time.
    for _ in 0..20 {
        basin.run("r1", "put x large --credential other").exits(4).says("is not this node's");
    }
    let address = basin.fleet.node("r2").settings().api_address().unwrap();
    basin
        .run("r1", &format!("nodes --api {address} --credential other"))
        .exits(0)
        .says("known to r2");
    basin.fleet.node("r1").kill();
    basin.run("r1", "status").exits(4);
}

#[test]
fn the_openapi_document_is_whole() {
    let text = Basin::of(1).openapi();
    let document: Value = serde_json::from_str(&text).unwrap();
    for reference in text.split("\"$ref\":\"#").skip(1) {
        let pointer = reference.split('"').next().unwrap();
        assert!(document.pointer(pointer).is_some(), "{pointer} is not defined");
    }
}

#[test]
fn bad_requests_are_refused_in_words() {
    let basin = Basin::of(1);
    let names = serde_json::json!({"names": vec!["n"; limits::ITEMS + 1]}).to_string();
    let cases: [(&str, &[u8], u16); 15] = [
        ("PUT /v1/data", b"x", 400),
        ("PUT /v1/data?name=../x", b"x", 400),
        ("PUT /v1/data?name=x&priority=10", b"x", 400),
        ("PUT /v1/data?name=x&attributes=[", b"x", 400),
        ("PUT /v1/data?name=x&tree=true", b"not an archive", 400),
        ("POST /v1/data/batch", b"1 {\"name\":\"ok\"}\nx99 {\"name\":\"cut\"}\nx", 400),
        ("POST /v1/data/fetch", names.as_bytes(), 413),
        ("POST /v1/data/fetch", &vec![b' '; limits::BATCH_BYTES + 1], 413),
        ("POST /v1/plans?file=p.toml", b"\xff\x00", 400),
        ("POST /v1/throttle", b"{\"slots\":0,\"lasting_s\":1e300}", 400),
        ("GET /v1/datasets?limit=0", b"", 400),
        ("GET /v1/datasets?prefx=a", b"", 400),
        ("GET /v1/feed?cursor=what", b"", 400),
        ("DELETE /v1/data", b"", 400),
        ("GET /v2/health", b"", 404),
    ];
    for (call, body, status) in cases {
        let answer = basin.http(call, Some(&basin.credential("r1")), body);
        assert_eq!(answer.0, status, "{call}: {}", answer.1);
        serde_json::from_str::<corvid_api::Problem>(&answer.1).unwrap();
    }
    assert!(basin.run("r1", "ls --json").names().is_empty());
}

#[test]
fn a_body_over_http_1_0_needs_its_length() {
    let basin = Basin::of(1);
    let send = |call: &str, length: &str| {
        let address = basin.fleet.node("r1").settings().api_address().unwrap();
        let (mut socket, key) = (TcpStream::connect(address).unwrap(), basin.credential("r1"));
        let request = format!("{call} HTTP/1.0\r\nAuthorization: {key}\r\n{length}\r\nframe");
        socket.write_all(request.as_bytes()).unwrap();
        let mut status = [0; 12];
        socket.read_exact(&mut status).unwrap();
        String::from_utf8_lossy(&status[9..]).into_owned()
    };
    for call in ["PUT /v1/data?name=x", "POST /v1/data/batch"] {
        assert_eq!(send(call, ""), "400", "{call}");
    }
    assert_eq!(send("PUT /v1/data?name=x", "Content-Length: 5\r\n"), "200");
    assert_eq!(basin.run("r1", "get x").exits(0).out, "frame");
}

#[test]
fn a_name_that_is_not_utf_8_stands_for_no_other() {
    let basin = Basin::of(1);
    let status = |call, body| basin.http(call, Some(&basin.credential("r1")), body).0;
    assert_eq!(status("PUT /v1/data?name=caf%E9", b"x"), 400);
    assert_eq!(status("PUT /v1/data?name=caf%EF%BF%BD", b"x"), 200);
    assert_eq!(status("GET /v1/data?name=caf%E8", b""), 400);
}

#[test]
fn a_batch_has_an_outcome_for_each_item_and_survives_a_kill() {
    let basin = Basin::of(1);
    let name = |k: u32| format!("item/{k:04}");
    let mut items: Vec<_> =
        (0..2_500).map(|k| (NewDataset::named(name(k)), k.to_string())).collect();
    items.insert(1, (NewDataset::named("../bad"), "x".into()));
    items.insert(3, (NewDataset::named(name(0)), "rival".into()));
    let outcomes = basin.runtime.block_on(basin.client().put_batch(&items)).unwrap();
    let refused = outcomes.iter().enumerate().filter_map(|(k, outcome)| match outcome {
        PutOutcome::Refused(problem) => Some((k, problem.code)),
        PutOutcome::Stored(_) => None,
    });
    assert_eq!(refused.collect::<Vec<_>>(), [(1, Code::Invalid), (3, Code::NameTaken)]);

    basin.restart("r1");
    let client = basin.client();
    basin.runtime.block_on(async {
        let (mut query, mut listed) = (DatasetsQuery::default(), Vec::new());
        loop {
            let page = client.datasets(&query).await.unwrap().answer;
            listed.extend(page.rows.into_iter().map(|dataset| dataset.name));
            let Some(next) = page.next else { break };
            query.after = Some(next);
        }
        assert_eq!(listed, (0..2_500).map(name).collect::<Vec<_>>());

        let names = (0..=2_500).map(name).collect();
        let mut read =
            client.read_batch(&ReadRequest { names, ..Default::default() }).await.unwrap();
        assert!(
            matches!(read.pop(), Some((ReadOutcome::Refused(p), _)) if p.code == Code::NotHere)
        );
        assert!(read.iter().zip(0..).all(|((_, bytes), k): (_, u32)| *bytes == k.to_string()));
    });
}

#[test]
fn the_feed_gives_each_final_result_and_metrics_count_them() {
    let basin = Basin::of(3);
    basin.put("r2", "raw", "frame");
    basin.submit("r1", "sol", &[("t/{0..4}", "copy", "inputs = ['raw']")]).exits(0);
    let follow = || {
        let (client, mut names) = (basin.client(), BTreeSet::new());
        let mut query = FeedQuery { cursor: None, wait_ms: limits::WAIT_MS, stale: false };
        while names.len() < 5 {
            let feed = basin.runtime.block_on(client.feed(&query)).unwrap();
            assert!(!feed.events.is_empty() && feed.missed == 0);
            for event in feed.events {
                assert_eq!(event.kind, FeedKind::Final);
                assert_eq!(event.hash, blake3::hash(b"frame").to_hex().as_str());
                names.insert(event.name);
            }
            query.cursor = Some(feed.cursor);
        }
        names
    };
    let names = follow();
    let metrics = basin.http("GET /metrics", Some(&basin.credential("r1")), b"").1;
    assert!(metrics.contains("name=\"sol\",state=\"accepted\"} 5\n"), "{metrics}");
    assert!(metrics.contains("\ncorvid_commit_seconds_total ") && !metrics.contains("microsec"));
    basin.restart("r1");
    assert_eq!(follow(), names);
}

/// Only a client's question, or a second that passes, may cost a cut-off node a commit.
#[test]
fn results_that_nobody_waits_for_share_their_commits() {
    let basin = Basin::of(2);
    basin.isolate("r1");
    basin.restart("r1");
    basin.put("r1", "raw", "frame");
    let metric = |metrics: &str, name: &str| -> u64 {
        let line = metrics.lines().find(|line| line.starts_with(name)).unwrap();
        line.rsplit(' ').next().unwrap().parse().unwrap()
    };
    let ask = || basin.http("GET /metrics", Some(&basin.credential("r1")), b"").1;
    basin.submit("r1", "sol", &[("t/{1..300}", "copy", "inputs = ['raw']")]).exits(0);
    let (began, first) = (Instant::now(), ask());
    let (mut last, mut questions) = (first.clone(), 1);
    while metric(&last, "corvid_jobs_finished") < 300 {
        assert!(began.elapsed() < Duration::from_secs(120), "{last}");
        std::thread::sleep(Duration::from_millis(250));
        (last, questions) = (ask(), questions + 1);
    }
    let commits = metric(&last, "corvid_commits") - metric(&first, "corvid_commits");
    assert!(commits <= questions + began.elapsed().as_secs() + 1, "{commits} for {questions}");
}
