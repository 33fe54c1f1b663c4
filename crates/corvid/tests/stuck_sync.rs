//! A real lander that cannot sync datasets' bytes still trades tokens, and vouches for no bytes.

#[path = "stuck_sync/large_items.rs"]
mod large_items;

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use corvid_api::{Client, Lookup, NewDataset, PlanQuery, State};
use corvid_harness::{Links, LocalFleet, Options};

const FLEET: &str = r#"
    name = "basin"
    max_drift_ppm = 200
    node = [
        { name = "rover", role = "rover", storage = "1 GB", slots = 1 },
        { name = "lander", role = "lander", storage = "1 GB", slots = 1 },
    ]
    kind.work.synthetic = true"#;
const PATIENCE: Duration = Duration::from_secs(60);

/// The program, with `stuck_sync.c` preloaded.
fn program(dir: &Path) -> PathBuf {
    let (library, script) = (dir.join("stuck_sync.so"), dir.join("corvid"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stuck_sync.c");
    let built = Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status();
    assert!(built.unwrap().success());
    let corvid = env!("CARGO_BIN_EXE_corvid");
    let text = format!("#!/bin/sh\nLD_PRELOAD={library:?} exec {corvid:?} \"$@\"");
    std::fs::write(&script, text).unwrap();
    std::fs::set_permissions(&script, PermissionsExt::from_mode(0o755)).unwrap();
    script
}

async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(PATIENCE, waiting).await.unwrap_or_else(|_| panic!("never: {what}"));
}

fn plan(name: &str, inputs: &str) -> String {
    format!(
        "name = '{name}'\n[[tasks]]\nname = 'out/{name}'\nkind = 'work'\ninputs = [{inputs}]\n\
         near = 'lander'\nruntime = '1ms'\noutput_size = '100 B'\ndeadline = '1h'"
    )
}

async fn saved(node: &Client, names: &[&str]) -> usize {
    let names = names.iter().map(ToString::to_string).collect();
    let found = node.lookup(&Lookup { names, stale: true }).await.unwrap().answer;
    found.iter().flat_map(|name| &name.datasets).filter(|it| it.state != State::Local).count()
}

#[tokio::test(flavor = "multi_thread")]
async fn tokens_do_not_wait_for_other_bytes_and_saving_waits_for_its_own() {
    let dir = tempfile::tempdir().unwrap();
    let options = Options { links: Links::Direct, ..Options::new(program(dir.path())) };
    let fleet = LocalFleet::start(&dir.path().join("fleet"), FLEET, options).await.unwrap();
    let [rover, lander] = ["rover", "lander"].map(|name| fleet.node(name));
    let stuck = lander.dir().join("stuck");
    let (rover, lander) = (rover.client().await.unwrap(), lander.client().await.unwrap());
    std::fs::write(&stuck, "").unwrap();

    // Bytes reach the lander in each way: fetched, small and large, put, and as a task's output.
    for (name, size) in [("raw/small", 1_000), ("raw/large", 6_000_000)] {
        rover.put(&NewDataset::named(name), false, vec![1; size]).await.unwrap();
        rover.flush().await.unwrap();
    }
    let putter = lander.clone();
    let put =
        tokio::spawn(async move { putter.put(&NewDataset::named("raw/own"), false, "x").await });
    lander.submit("plan.toml", plan("runs", "")).await.unwrap();

    for round in 0..10 {
        let (from, to) = if round % 2 == 0 { (&lander, &rover) } else { (&rover, &lander) };
        let name = format!("waits-{round}");
        until(&format!("{name} crosses"), async || {
            from.submit("plan.toml", plan(&name, "'raw/never'")).await.unwrap();
            to.status(&PlanQuery { plan: name.clone(), stale: true }).await.is_ok()
        })
        .await;
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    assert_eq!(saved(&rover, &["raw/small", "raw/large"]).await, 0);
    assert!(!put.is_finished());

    std::fs::remove_file(&stuck).unwrap();
    put.await.unwrap().unwrap();
    until("both are saved", async || saved(&rover, &["raw/small", "raw/large"]).await == 2).await;
    until("the result is saved", async || saved(&lander, &["out/runs"]).await == 1).await;
}
