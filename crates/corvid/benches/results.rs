//! How fast eight real one-slot nodes get tiny results run, saved and accepted.
//!
//! `cargo bench -p corvid --bench results [-- many few]`. It builds the task's program with `cc`.

use std::ops::Range;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use corvid_api::{Client, FeedKind, FeedQuery, ReadOutcome, ReadRequest, State};
use corvid_harness::{Links, LocalFleet, Options};

const MANY: usize = 50_000;
const FEW: usize = 10;
const SHORT_PLANS: usize = 30;
const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../runner/examples/tiny.c");

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let chosen: Vec<_> = std::env::args().skip(1).filter(|arg| !arg.starts_with('-')).collect();
    for case in ["many", "few"] {
        if !chosen.is_empty() && !chosen.iter().any(|name| name == case) {
            continue;
        }
        let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
        let program = dir.path().join("tiny");
        let mut cc = Command::new("cc");
        cc.args(["-O2", "-static", "-nostdlib", SOURCE, "-o"]).arg(&program);
        ensure!(cc.status()?.success(), "cannot build {SOURCE}");
        let fleet = format!(
            r#"
            name = "bench"
            max_drift_ppm = 200
            node = [{{ name = "rover-{{1..8}}", role = "rover", storage = "64 GB", slots = 1 }}]
            kind.tiny.checks_writes = true
            kind.tiny.command = [{program:?}, "{{output}}", "{{args}}"]"#
        );
        let options =
            Options { links: Links::Direct, ..Options::new(env!("CARGO_BIN_EXE_corvid")) };
        let fleet = LocalFleet::start(dir.path(), &fleet, options).await?;
        for node in fleet.nodes() {
            while node.client().await?.contacts().await?.as_of.links < 7 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
        let mut planner = Planner { client: fleet.node("rover-1").client().await?, cursor: None };
        if case == "many" {
            let seconds = planner.run(0..MANY, "0.001s").await?.as_secs_f64();
            let peak = fleet.nodes().iter().map(|node| node.peak_rss_bytes()).max().unwrap_or(0);
            println!(
                "corvid, tiny results: {:.0}/s, {} MB",
                MANY as f64 / seconds,
                peak / 1_000_000
            );
        } else {
            short_plans(&mut planner).await?;
        }
    }
    Ok(())
}

/// One plan after another, so that a node's allowance for bursts of messages runs out. The
/// estimate is far too high, as a planner's guess often is, and that slows a node's pace.
async fn short_plans(planner: &mut Planner) -> Result<()> {
    let mut times = Vec::new();
    for plan in 0..SHORT_PLANS {
        times.push(planner.run(plan * FEW..(plan + 1) * FEW, "1s").await?);
    }
    times.sort();
    let (median, worst) = (times[SHORT_PLANS / 2], times[SHORT_PLANS - 1]);
    println!("corvid, a plan of {FEW} tasks: median {median:.0?}, worst {worst:.0?}");
    Ok(())
}

struct Planner {
    client: Client,
    cursor: Option<String>,
}

impl Planner {
    /// Times a plan from its submission until its last result is accepted and here.
    async fn run(&mut self, tasks: Range<usize>, runtime: &str) -> Result<Duration> {
        let (first, last) = (tasks.start, tasks.end - 1);
        let plan = format!(
            r#"
            name = "tiny-{first}"
            [[tasks]]
            name = "out/{{i}}"
            each = {{ i = "{first}..{last}" }}
            kind = "tiny"
            inputs = []
            args = ["{{i}}"]
            runtime = "{runtime}"
            output_size = "100 B"
            deadline = "1h""#
        );
        let began = Instant::now();
        self.client.submit("tiny.toml", plan).await?;
        let mut accepted = 0;
        while accepted < tasks.len() {
            let query = FeedQuery { cursor: self.cursor.take(), wait_ms: 60_000, stale: false };
            let feed = self.client.feed(&query).await?;
            ensure!(!feed.events.is_empty(), "stuck at {accepted} results");
            accepted += feed.events.iter().filter(|event| event.kind == FeedKind::Final).count();
            accepted += feed.missed as usize;
            self.cursor = Some(feed.cursor);
        }
        let took = began.elapsed();
        self.check(tasks).await?;
        Ok(took)
    }

    async fn check(&self, tasks: Range<usize>) -> Result<()> {
        for tasks in Vec::from_iter(tasks).chunks(5_000) {
            let names = tasks.iter().map(|task| format!("out/{task}")).collect();
            let read = self.client.read_batch(&ReadRequest { names, ..Default::default() }).await?;
            ensure!(read.len() == tasks.len(), "results are missing");
            for (task, (outcome, bytes)) in tasks.iter().zip(read) {
                let accepted =
                    matches!(outcome, ReadOutcome::Read(c) if c.state == State::Accepted);
                ensure!(accepted && bytes == format!("{task:\0<100}"), "out/{task} is wrong");
            }
        }
        Ok(())
    }
}
