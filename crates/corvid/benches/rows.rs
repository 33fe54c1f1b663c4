//! Submits plans of one row a task to a real node: `cargo bench -p corvid --bench rows`.

use std::time::Instant;

use anyhow::{Result, ensure};
use corvid_api::{Bytes, PlanQuery};
use corvid_harness::{Links, LocalFleet, Options};

const ROWS: usize = 200_000;
const ROVERS: usize = 60;
const REPEATS: usize = 5;

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    submit("csv", csv).await?;
    submit("json", json).await?;
    submit("toml", toml).await
}

/// Each format has a fresh lander, so that the peak memory is its own.
async fn submit(format: &str, text: fn(&str) -> String) -> Result<()> {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let fleet = format!(
        "name = 'bench'
        max_drift_ppm = 200
        kind.mesh.synthetic = true
        node = [
            {{ name = 'lander-{{1..3}}', role = 'lander', storage = '64 GB', slots = 2 }},
            {{ name = 'rover-{{1..{ROVERS}}}', role = 'rover', storage = '64 GB', slots = 2 }},
        ]"
    );
    let options =
        Options { links: Links::Trace(Vec::new()), ..Options::new(env!("CARGO_BIN_EXE_corvid")) };
    let fleet = LocalFleet::start(dir.path(), &fleet, options).await?;
    for node in &fleet.nodes()[1..] {
        node.kill();
    }
    let lander = fleet.node("lander-1");
    let client = lander.client().await?;
    let (mut times, mut peaks_mb, mut plan) = (Vec::new(), Vec::new(), String::new());
    for k in 0..REPEATS {
        let text = Bytes::from(text(&format!("p{k}")));
        let began = Instant::now();
        plan = client.submit(&format!("p{k}.{format}"), text).await?.plan;
        times.push(began.elapsed());
        peaks_mb.push(lander.peak_rss_bytes() / 1_000_000);
        let status = client.status(&PlanQuery { plan: plan.clone(), stale: true }).await?;
        ensure!(status.answer.tasks as usize == ROWS, "{plan} has the wrong number of tasks");
    }
    times.sort();
    let (median, worst) = (times[REPEATS / 2].as_millis(), times[REPEATS - 1].as_millis());
    let (first, last) = (peaks_mb[0], peaks_mb[REPEATS - 1]);
    println!(
        "corvid, {format} rows: {median} ms, worst {worst}; peak {first} to {last} MB; {plan}"
    );
    Ok(())
}

/// Joins what `row` makes of each task's name and rover.
fn each_row(name: &str, between: &str, row: fn(&str, &str) -> String) -> String {
    let row = |k| {
        let rover = format!("rover-{}", k % ROVERS + 1);
        row(&format!("{name}/{rover}/{k}"), &rover)
    };
    Vec::from_iter((0..ROWS).map(row)).join(between)
}

fn csv(name: &str) -> String {
    let rows = each_row(name, "\n", |task, rover| {
        format!("{task},mesh,raw/{task},{rover},40s,200 kB,1.5 sol")
    });
    format!("name,kind,inputs,near,runtime,output_size,deadline\n{rows}")
}

fn json(name: &str) -> String {
    let rows = each_row(name, ",\n", |task, rover| {
        format!(
            r#"{{"name": "{task}", "kind": "mesh", "inputs": ["raw/{task}"], "near": "{rover}",
              "runtime": "40s", "output_size": "200 kB", "deadline": "1.5 sol"}}"#
        )
    });
    format!(r#"{{"name": "{name}", "tasks": [{rows}]}}"#)
}

fn toml(name: &str) -> String {
    let rows = each_row(name, "\n", |task, rover| {
        format!(
            "[[tasks]]\nname = '{task}'\nkind = 'mesh'\ninputs = ['raw/{task}']\nnear = '{rover}'\n\
             runtime = '40s'\noutput_size = '200 kB'\ndeadline = '1.5 sol'\n"
        )
    });
    format!("name = '{name}'\n{rows}")
}
