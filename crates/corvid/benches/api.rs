//! Times submit and status of large plans: `cargo bench -p corvid --bench api [-- ROVERS]`.
//!
//! The fleet file has ROVERS rovers (60 by default) and three landers. One lander and one rover run.

use std::time::Instant;

use anyhow::Result;
use corvid_api::{Bytes, Error, PlanQuery};
use corvid_emulator::{UNTHROTTLED, always_up};
use corvid_harness::{Links, LocalFleet, LocalNode, Options};

const REPEATS: usize = 5;

#[tokio::main]
async fn main() -> Result<()> {
    let rovers: usize = std::env::args().find_map(|arg| arg.parse().ok()).unwrap_or(60);
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    // Only `lander-1` and `rover-1` are linked: a killed peer would seem up for a while.
    let mut contacts = always_up(4, UNTHROTTLED);
    contacts.retain(|contact| (contact.a.0, contact.b.0) == (0, 3));
    let links = Links::Trace(contacts);
    let options = Options { links, ..Options::new(env!("CARGO_BIN_EXE_corvid")) };
    let fleet = LocalFleet::start(dir.path(), &fleet_file(rovers), options).await?;
    let idle = |name: &str| !["lander-1", "rover-1"].contains(&name);
    for node in fleet.nodes().iter().filter(|node| idle(node.name())) {
        node.kill();
    }

    println!("{:<44}{:>10}{:>10}", format!("{} nodes", rovers + 3), "median ms", "worst ms");
    plans(fleet.node("lander-1"), rovers).await?;
    println!(
        "the lander's peak memory: {} MB",
        fleet.node("lander-1").peak_rss_bytes() / 1_000_000
    );
    Ok(())
}

async fn plans(lander: &LocalNode, rovers: usize) -> Result<()> {
    let client = lander.client().await?;
    let submit = async |what: &str, file: &str, text: &dyn Fn(&str) -> String| {
        let names: Vec<_> = (0..REPEATS).map(|k| format!("{file}{k}").replace('.', "-")).collect();
        let texts: Vec<_> = names.iter().map(|name| Bytes::from(text(name))).collect();
        time(what, async |k| client.submit(&format!("{k}{file}"), texts[k].clone()).await).await
    };
    let small = submit("submit 200,000 tasks, as a template", "a.toml", &|name| {
        template(name, rovers, 200_000)
    })
    .await?;
    let large = submit("submit 3 million tasks, as a template", "b.toml", &|name| {
        template(name, rovers, 3_000_000)
    })
    .await?;

    for (what, plan) in [("status, 200,000 tasks", &small), ("status, 3 million tasks", &large)] {
        let query = PlanQuery { plan: plan.plan.clone(), stale: true };
        time(what, async |_| client.status(&query).await).await?;
    }
    Ok(())
}

/// Prints the times of a call, and returns its last answer.
async fn time<T>(what: &str, call: impl AsyncFn(usize) -> Result<T, Error>) -> Result<T> {
    let (mut times, mut answers) = (Vec::new(), Vec::new());
    for k in 0..REPEATS {
        let began = Instant::now();
        answers.push(call(k).await?);
        times.push(began.elapsed().as_secs_f64() * 1000.0);
    }
    times.sort_by(f64::total_cmp);
    println!("{what:<44}{:>10.1}{:>10.1}", times[REPEATS / 2], times[REPEATS - 1]);
    Ok(answers.swap_remove(REPEATS - 1))
}

fn fleet_file(rovers: usize) -> String {
    let nodes = |role, count| {
        format!(
            "[[node]]\nname = '{role}-{{1..{count}}}'\nrole = '{role}'\nstorage = '64 GB'\nslots = 2\n"
        )
    };
    let (landers, rovers) = (nodes("lander", 3), nodes("rover", rovers));
    format!("name = 'bench'\nmax_drift_ppm = 200\n{landers}{rovers}[kind.mesh]\nsynthetic = true\n")
}

fn template(name: &str, rovers: usize, tasks: usize) -> String {
    format!(
        "name = '{name}'
        [[tasks]]
        name = '{name}/rover-{{r}}/{{i}}'
        each = {{ r = '1..{rovers}', i = '1..{}' }}
        kind = 'mesh'
        inputs = ['raw/{name}/rover-{{r}}/{{i}}', 'map']
        near = 'rover-{{r}}'
        runtime = '40s'
        output_size = '200 kB'
        deadline = '1.5 sol'",
        tasks.div_ceil(rovers)
    )
}
