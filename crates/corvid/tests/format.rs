//! A store that an earlier version wrote must open whole.
//!
//! A new format version gets a test here, and `CORVID_WRITE_STORE=PROGRAM cargo test -p corvid
//! --test format` then has that program write its folder. One that exists is never written again.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use corvid_api::{Action, NameQuery, Order, Pin, ReviseQuery, Selection, TasksQuery, Throttle};
use corvid_api::{Client, Counts, FeedQuery, GetQuery, NewDataset, PlanQuery, Release, Seal};
use corvid_core::ledger::Shard;
use corvid_core::record::{DISK_VERSION, Record};
use corvid_harness::{LocalFleet, LocalNode, Options};
use corvid_store::Inspection;

const PLAN: &str = r#"
    name = "sol-0"
    [[tasks]]
    name = "mesh/{i}"
    each = { i = "1..5" }
    kind = "mesh"
    inputs = ["raw/sealed"]
    runtime = "1s"
    output_size = "100 B"
    deadline = "1h""#;

fn copy_store(from: &Path, to: &Path) {
    // Git keeps no empty folder, which is what a node without packs has.
    std::fs::create_dir_all(to.join("bytes")).unwrap();
    let files = ["FORMAT", "records.db", "records.db-wal"].map(|name| from.join(name));
    let others =
        ["bytes", "commits", "book.db", "book.db-wal", "sent.copy"].map(|it| from.join(it));
    let files = files.into_iter().chain(others.into_iter().filter(|path| path.exists()));
    assert!(Command::new("cp").arg("-r").args(files).arg(to).status().unwrap().success());
}

const PROGRAM: &str = env!("CARGO_BIN_EXE_corvid");

/// Where stores of this name are kept, and the program to write them if that is asked for.
fn kept(name: &str) -> (PathBuf, Option<String>) {
    let kept = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join(format!("tests/format-{name}"));
    let writer = std::env::var("CORVID_WRITE_STORE").ok().filter(|_| !kept.exists());
    (kept, writer)
}

/// Four nodes of one role.
async fn start(dir: &Path, program: &str, role: &str, time_scale: f64) -> LocalFleet {
    let fleet = format!(
        r#"
        name = "basin"
        max_drift_ppm = 200
        node = [{{ name = "{role}-{{1..4}}", role = "{role}", storage = "1 GB", slots = 1 }}]
        kind.mesh.synthetic = true"#
    );
    // A store names its authority, whose key serves only these tests.
    let authority = Some(kept("authority").0);
    let options = Options { time_scale, authority, ..Options::new(program) };
    LocalFleet::start(dir, &fleet, options).await.unwrap()
}

/// Leaves a store with an accepted plan, a fold, an open pack, a seal, stems, rolls, a release and
/// its sequel, a departed name and, on a lander, stowed packs.
async fn write(program: &str, role: &str, kept: &Path) {
    let dir = tempfile::tempdir().unwrap();
    let fleet = start(dir.path(), program, role, 1_000.0).await;
    let node = &fleet.nodes()[0];
    let client = node.client().await.unwrap();
    client.put(&NewDataset::named("raw/sealed"), false, "raw/sealed").await.unwrap();
    client.flush().await.unwrap();
    client.put(&NewDataset::named("gone/1"), false, "gone/1").await.unwrap();
    client.flush().await.unwrap();
    for prefix in ["unused/", "gone/"] {
        client.release(&Release { prefixes: vec![prefix.into()], names: vec![] }).await.unwrap();
    }
    let other = fleet.nodes()[1].client().await.unwrap();
    other.put(&NewDataset::named("raw/other"), false, "raw/other").await.unwrap();
    client
        .seal(&Seal { prefix: "none/".into(), empty: true, partial: true, count: None })
        .await
        .unwrap();
    client.submit("plan.toml", PLAN).await.unwrap();
    while client
        .feed(&FeedQuery { cursor: None, wait_ms: 1000, stale: false })
        .await
        .unwrap()
        .events
        .len()
        < 5
    {}
    let awaited: [fn(&Record) -> bool; 3] = [
        |record| matches!(record, Record::Shard(_, Shard::ExactRelease(it)) if it.base.is_some()),
        |record| matches!(record, Record::Departed(..)),
        |record| matches!(record, Record::Fold(..)),
    ];
    for is_it in awaited {
        while !Inspection::open(&node.settings().data).unwrap().records().iter().any(is_it) {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
    // A start copies the log into the database, and has no link to close a pack for.
    fleet.kill_all();
    let client = node.start().await.unwrap();
    client.put(&NewDataset::named("raw/open"), false, "raw/open").await.unwrap();
    node.kill();
    copy_store(&node.settings().data, kept);
}

async fn opens_whole(version: &str, role: &str) {
    opens_whole_in("data", version, role).await;
    // The node takes this one into the store that it has.
    opens_whole_in("spare-data", version, role).await;
}

async fn opens_whole_in(folder: &str, version: &str, role: &str) {
    let (kept, writer) = kept(version);
    if let Some(program) = writer {
        write(&program, role, &kept).await;
    }
    let dir = tempfile::tempdir().unwrap();
    let fleet = start(dir.path(), PROGRAM, role, 100.0).await;
    fleet.kill_all();
    let node = &fleet.nodes()[0];
    let store = node.dir().join(folder);
    if store.exists() {
        node.wipe().unwrap();
    }
    copy_store(&kept, &store);
    assert_eq!(Inspection::open(&store).unwrap().damage, []);

    let client = node.start().await.unwrap();
    let format = std::fs::read_to_string(node.settings().data.join("FORMAT")).unwrap();
    let current = format!("corvid store 1.{DISK_VERSION}\n");
    assert!(format.starts_with(&current), "an earlier version would open this, and misread it");
    let status = client.status(&PlanQuery { plan: "sol-0".into(), stale: true }).await.unwrap();
    assert_eq!(status.answer.counts.accepted, 5);
    let read = async |name: &str| {
        let query = GetQuery { stale: true, ..GetQuery::named(name) };
        client.get(&query).await.unwrap().bytes().await.unwrap()
    };
    assert_eq!([read("raw/sealed").await, read("raw/open").await], ["raw/sealed", "raw/open"]);
    assert_eq!(read("mesh/5").await.len(), 100);
    if version >= "1.3" {
        let refusal = client.put(&NewDataset::named("gone/1"), false, "other").await.unwrap_err();
        assert!(refusal.to_string().contains("already bound"), "{refusal}");
    }
}

#[tokio::test]
async fn a_store_of_format_1_1_opens_whole() {
    opens_whole("1.1", "rover").await;
}

#[tokio::test]
async fn a_store_of_format_1_2_opens_whole() {
    opens_whole("1.2", "lander").await;
}

#[tokio::test]
async fn a_store_of_format_1_3_opens_whole() {
    opens_whole("1.3", "lander").await;
}

#[tokio::test]
async fn a_store_of_format_1_4_opens_whole() {
    opens_whole("1.4", "lander").await;
}

#[tokio::test]
async fn a_store_of_format_1_5_opens_whole() {
    opens_whole("1.5", "lander").await;
}

/// Leaves a lone node's store with one name pinned, one unpinned, and a withdrawal.
async fn write_ordered(program: &str, kept: &Path) {
    let dir = tempfile::tempdir().unwrap();
    let fleet = start(dir.path(), program, "lander", 10.0).await;
    let client = fleet.nodes()[0].client().await.unwrap();
    put_frames(&client, 1..=5).await;
    client.submit("plan.toml", PLAN.replace("raw/sealed", "raw/{i}")).await.unwrap();
    await_counts(&client, "sol-0", |counts| counts.accepted == 5).await;
    for (name, keep) in [("raw/1", true), ("raw/2", true), ("raw/2", false)] {
        client.pin(&Pin { names: vec![name.into()], node: None, keep }).await.unwrap();
    }
    let action = Action::Withdraw { reason: "wrong gain".into(), successor: Some("sol-1".into()) };
    let tasks = Selection::Names(vec!["mesh/1".into()]);
    client.order("sol-0", &Order { tasks, action }).await.unwrap();
    fleet.kill_all();
    keep_stores(&fleet.nodes()[..1], kept).await;
}

#[tokio::test]
async fn the_pins_and_withdrawals_of_release_0_3_0_hold() {
    let (kept, writer) = kept("1.4-ordered");
    if let Some(program) = writer {
        write_ordered(&program, &kept).await;
    }
    let dir = tempfile::tempdir().unwrap();
    let fleet = start(dir.path(), PROGRAM, "lander", 10.0).await;
    fleet.kill_all();
    restore_stores(&fleet.nodes()[..1], &kept);
    // The first start converts the pins, and the second reads what that wrote.
    for _ in 0..2 {
        let client = fleet.nodes()[0].start().await.unwrap();
        for (name, is_pinned) in [("raw/1", true), ("raw/2", false)] {
            let why = client.why(&NameQuery { name: name.into(), stale: true }).await.unwrap();
            assert_eq!(format!("{why:?}").contains("pinned on"), is_pinned, "{why:?}");
        }
        let query = GetQuery { stale: true, ..GetQuery::named("mesh/1") };
        let refusal = client.get(&query).await.map(drop).unwrap_err().to_string();
        assert!(refusal.contains("wrong gain") && refusal.contains("sol-1"), "{refusal}");
        fleet.nodes()[0].kill();
    }
}

async fn put_frames(client: &Client, frames: std::ops::RangeInclusive<u32>) {
    for name in frames.map(|i| format!("raw/{i}")) {
        client.put(&NewDataset::named(&name), false, name).await.unwrap();
    }
}

async fn comes_true(is_so: impl AsyncFn() -> bool) -> bool {
    let reached = async {
        while !is_so().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), reached).await.is_ok()
}

async fn await_counts(client: &Client, plan: &str, is_it: impl Fn(Counts) -> bool) {
    let query = PlanQuery { plan: plan.into(), stale: true };
    let counts = async || client.status(&query).await.unwrap().answer.counts;
    let is_reached = comes_true(async || is_it(counts().await)).await;
    assert!(is_reached, "{plan} is stuck at {}", counts().await);
}

/// Copies the stores of nodes in a fleet that has been killed.
async fn keep_stores(nodes: &[LocalNode], kept: &Path) {
    for node in nodes {
        // A start copies the log into the database, and leaves the witness catching up.
        node.start().await.unwrap();
        node.kill();
        copy_store(&node.settings().data, &kept.join(node.name()));
    }
}

fn restore_stores(nodes: &[LocalNode], kept: &Path) {
    for node in nodes {
        node.wipe().unwrap();
        copy_store(&kept.join(node.name()), &node.settings().data);
        assert_eq!(Inspection::open(&node.settings().data).unwrap().damage, []);
    }
}

/// Leaves three witnesses' stores with a plan of which two tasks are accepted, two have two of the
/// three votes that they need, and one has no input yet.
async fn write_half_accepted(program: &str, kept: &Path) {
    let dir = tempfile::tempdir().unwrap();
    let fleet = start(dir.path(), program, "lander", 10.0).await;
    let (nodes, client) = (fleet.nodes(), fleet.nodes()[0].client().await.unwrap());
    nodes[3].kill();
    put_frames(&client, 1..=2).await;
    client.submit("plan.toml", PLAN.replace("raw/sealed", "raw/{i}")).await.unwrap();
    await_counts(&client, "sol-0", |counts| counts.accepted == 2).await;
    nodes[2].kill();
    put_frames(&client, 3..=4).await;
    await_counts(&client, "sol-0", |counts| counts.saved == 2).await;
    await_counts(&nodes[1].client().await.unwrap(), "sol-0", |counts| counts.saved == 2).await;
    fleet.kill_all();
    keep_stores(&nodes[..3], kept).await;
}

#[tokio::test]
async fn a_plan_that_format_1_3_left_half_accepted_is_finished_without_its_fourth_witness() {
    let (kept, writer) = kept("1.3-half-accepted");
    if let Some(program) = writer {
        write_half_accepted(&program, &kept).await;
    }
    let dir = tempfile::tempdir().unwrap();
    let fleet = start(dir.path(), PROGRAM, "lander", 10.0).await;
    fleet.kill_all();
    restore_stores(&fleet.nodes()[..3], &kept);
    let client = fleet.nodes()[0].start().await.unwrap();
    await_counts(&client, "sol-0", |counts| (counts.accepted, counts.saved) == (2, 2)).await;
    for node in &fleet.nodes()[1..3] {
        node.start().await.unwrap();
    }
    put_frames(&client, 5..=5).await;
    await_counts(&client, "sol-0", |counts| counts.accepted == 5).await;
    for name in (1..=5).map(|i| format!("mesh/{i}")) {
        let result = client.get(&GetQuery::named(&name)).await.unwrap();
        assert_eq!(result.bytes().await.unwrap().len(), 100);
    }
}

/// Leaves the stores of all but the first home of a standing plan. They hold a term that followed a
/// restart, two accepted tasks, a takeover, orders for later repeats and a throttle that is set ahead.
async fn write_taken_over(program: &str, kept: &Path) {
    let dir = tempfile::tempdir().unwrap();
    let fleet = start(dir.path(), program, "lander", 10.0).await;
    let nodes = fleet.nodes();
    let (home, heir) = (nodes[0].client().await.unwrap(), nodes[1].client().await.unwrap());
    let plan = PLAN
        .replace(r#""sol-0""#, "\"sol\"\nrepeat = { every = \"1 sol\" }")
        .replace("mesh/{i}", "mesh/{sol}/{i}")
        .replace("raw/sealed", "raw/{i}");
    put_frames(&home, 1..=1).await;
    home.submit("plan.toml", plan).await.unwrap();
    await_counts(&home, "sol-0", |counts| counts.accepted == 1).await;
    nodes[3].kill();
    nodes[3].start().await.unwrap();
    put_frames(&home, 2..=2).await;
    await_counts(&heir, "sol-0", |counts| counts.accepted == 2).await;
    heir.take_over("sol").await.unwrap();
    for (repeats, action) in [("sol-1..", Action::Priority(9)), ("sol-1..2", Action::Cancel)] {
        heir.order(repeats, &Order { tasks: Selection::All, action }).await.unwrap();
    }
    let throttle = Throttle { slots: 0, lasting_s: 60.0, after_s: 86_400.0, node: None };
    heir.throttle(&throttle).await.unwrap();
    await_counts(&heir, "sol-1", |counts| counts.cancelled == 5).await;
    fleet.kill_all();
    keep_stores(&nodes[1..], kept).await;
}

#[tokio::test]
async fn a_standing_plan_that_was_taken_over_in_format_1_4_goes_on_without_its_first_home() {
    let (kept, writer) = kept("1.4-taken-over");
    if let Some(program) = writer {
        write_taken_over(&program, &kept).await;
    }
    let dir = tempfile::tempdir().unwrap();
    // The lost home holds the other tasks, and its lease of 450 s must end.
    let fleet = start(dir.path(), PROGRAM, "lander", 100.0).await;
    fleet.kill_all();
    restore_stores(&fleet.nodes()[1..], &kept);

    let heir = fleet.nodes()[1].start().await.unwrap();
    let query = |plan: &str| PlanQuery { plan: plan.into(), stale: true };
    let status = heir.status(&query("sol-0")).await.unwrap().answer;
    assert_eq!((status.counts.accepted, status.homes[0].node.as_str()), (2, "lander-2"));
    assert_eq!(heir.status(&query("sol-1")).await.unwrap().answer.counts.cancelled, 5);

    for node in &fleet.nodes()[2..] {
        node.start().await.unwrap();
    }
    put_frames(&heir, 3..=5).await;
    await_counts(&heir, "sol-0", |counts| counts.accepted == 5).await;
    let amended = heir.tasks(&TasksQuery { plan: "sol-1".into(), ..Default::default() }).await;
    let priorities = amended.unwrap().answer.rows.into_iter().map(|task| task.priority);
    assert_eq!(Vec::from_iter(priorities), [9; 5]);
}

const ORDERED_PLAN: &str = r#"
    name = "open"
    [[tasks]]
    name = "mesh/{i}"
    each = { i = "1..8" }
    kind = "mesh"
    inputs = ["raw/{i}"]
    runtime = "1s"
    output_size = "100 B"
    deadline = "10d""#;

async fn pin(client: &Client, name: &str, keep: bool) {
    let pin = Pin { names: vec![name.into()], node: Some("lander-1".into()), keep };
    client.pin(&pin).await.unwrap();
}

async fn order(client: &Client, plan: &str, names: &[&str], action: Action) {
    let tasks = match names {
        [] => Selection::All,
        _ => Selection::Names(names.iter().map(|&name| name.into()).collect()),
    };
    client.order(plan, &Order { tasks, action }).await.unwrap();
}

async fn is_pinned(client: &Client, name: &str) -> bool {
    let why = client.why(&NameQuery { name: name.into(), stale: true }).await.unwrap();
    format!("{why:?}").contains("pinned on")
}

/// Leaves four stores with every kind of order. `lander-4` has missed the later ones, and has given
/// two of its own that no other node has heard of.
async fn write_divided(program: &str, kept: &Path) {
    let dir = tempfile::tempdir().unwrap();
    let fleet = start(dir.path(), program, "lander", 10.0).await;
    let nodes = fleet.nodes();
    let (home, away) = (nodes[0].client().await.unwrap(), nodes[3].client().await.unwrap());
    for name in ["old/pinned", "old/lifted", "old/again", "old/free", "set/1", "set/2"] {
        home.put(&NewDataset::named(name), false, name).await.unwrap();
        home.flush().await.unwrap();
    }
    put_frames(&home, 1..=2).await;
    home.seal(&Seal { prefix: "set/".into(), empty: false, partial: true, count: None })
        .await
        .unwrap();
    for name in ["old/pinned", "old/lifted", "old/again"] {
        pin(&home, name, true).await;
    }
    home.submit("plan.toml", ORDERED_PLAN).await.unwrap();
    let standing = ORDERED_PLAN
        .replace(r#""open""#, "\"sol\"\nrepeat = { every = \"1 sol\" }")
        .replace("mesh/{i}", "map/{sol}/{i}")
        .replace("raw/{i}", "scan/{sol}/{i}");
    home.submit("plan.toml", standing).await.unwrap();
    order(&home, "sol-0..3", &[], Action::Cancel).await;
    order(&home, "open", &["mesh/3", "mesh/4", "mesh/5"], Action::Cancel).await;
    await_counts(&away, "open", |counts| (counts.accepted, counts.cancelled) == (2, 3)).await;
    nodes[3].kill();

    pin(&home, "old/lifted", false).await;
    pin(&home, "old/again", false).await;
    pin(&home, "old/again", true).await;
    home.release(&Release { prefixes: vec!["old/".into()], names: vec![] }).await.unwrap();
    order(&home, "sol-0", &[], Action::Retry).await;
    order(&home, "open", &["mesh/4", "mesh/5"], Action::Retry).await;
    order(&home, "open", &["mesh/5", "mesh/6"], Action::Cancel).await;
    order(&home, "open", &["mesh/7"], Action::Priority(9)).await;
    order(&home, "open", &["mesh/8"], Action::Cancel).await;
    for node in &nodes[1..3] {
        await_counts(&node.client().await.unwrap(), "open", |counts| counts.cancelled == 4).await;
    }
    fleet.kill_all();

    let away = nodes[3].start().await.unwrap();
    pin(&away, "set/1", true).await;
    order(&away, "open", &["mesh/8"], Action::Retry).await;
    nodes[3].kill();
    keep_stores(nodes, kept).await;
}

#[tokio::test]
async fn a_divided_fleet_of_release_0_4_0_keeps_its_pins_releases_seals_and_orders() {
    let (kept, writer) = kept("1.5-divided");
    if let Some(program) = writer {
        write_divided(&program, &kept).await;
    }
    let dir = tempfile::tempdir().unwrap();
    let fleet = start(dir.path(), PROGRAM, "lander", 100.0).await;
    fleet.kill_all();
    restore_stores(fleet.nodes(), &kept);
    // The first start converts the store, and the second reads what that wrote.
    let mut clients = Vec::new();
    for node in fleet.nodes() {
        node.start().await.unwrap();
        node.kill();
    }
    for node in fleet.nodes() {
        clients.push(node.start().await.unwrap());
    }
    let home = &clients[0];
    put_frames(home, 3..=8).await;
    // Only `lander-4` had not heard of the unpin, so it alone may take time.
    let has_heard = async || {
        for client in &clients[..3] {
            assert!(!is_pinned(client, "old/lifted").await, "the pin is back");
        }
        !is_pinned(&clients[3], "old/lifted").await
    };
    assert!(comes_true(has_heard).await);
    for client in &clients {
        await_counts(client, "open", |counts| (counts.accepted, counts.cancelled) == (5, 3)).await;
        await_counts(client, "sol-0", |counts| counts.cancelled == 0).await;
        await_counts(client, "sol-1", |counts| counts.cancelled == 8).await;
        // The cancel and the retry of `mesh/8` were given in one second, so the cancel held until now.
        let status = client.status(&PlanQuery { plan: "open".into(), stale: true }).await.unwrap();
        assert_eq!(status.answer.overridden, 1);
        for name in ["old/pinned", "old/again", "set/1"] {
            assert!(is_pinned(client, name).await, "{name}");
        }
        assert!(!is_pinned(client, "old/lifted").await);
        assert!(!is_pinned(client, "old/free").await);
    }
    for name in ["old/pinned", "old/again", "set/1", "set/2"] {
        let bytes = home.get(&GetQuery::named(name)).await.unwrap().bytes().await.unwrap();
        assert_eq!(bytes, name);
    }
    for name in ["mesh/1", "mesh/4", "mesh/7", "mesh/8"] {
        let result = home.get(&GetQuery::named(name)).await.unwrap();
        assert_eq!(result.bytes().await.unwrap().len(), 100);
    }
    let refusal = home.put(&NewDataset::named("set/3"), false, "late").await.unwrap_err();
    assert!(refusal.to_string().contains("sealed"), "{refusal}");
    let refusal = home.put(&NewDataset::named("old/free"), false, "other").await.unwrap_err();
    assert!(refusal.to_string().contains("already bound"), "{refusal}");
}

async fn read(client: &Client, name: &str) -> Option<Vec<u8>> {
    let query = GetQuery { stale: true, ..GetQuery::named(name) };
    Some(client.get(&query).await.ok()?.bytes().await.ok()?.into())
}

/// How many names the seal lists, unless it is refused.
async fn seal(client: &Client, prefix: &str) -> Option<u32> {
    let seal = Seal { prefix: prefix.into(), empty: false, partial: false, count: None };
    client.seal(&seal).await.ok().map(|sealed| sealed.datasets)
}

/// Leaves four stores with pins, a seal, released data of which some is deleted, orders, and a
/// revision that drops `mesh/8`, changes `mesh/7` and has the two cancelled tasks anew.
async fn write_used(program: &str, kept: &Path) {
    let dir = tempfile::tempdir().unwrap();
    let fleet = start(dir.path(), program, "lander", 100.0).await;
    let home = fleet.nodes()[0].client().await.unwrap();
    for name in ["old/pinned", "old/lifted", "old/free", "set/1", "set/2"] {
        home.put(&NewDataset::named(name), false, name).await.unwrap();
        home.flush().await.unwrap();
    }
    put_frames(&home, 1..=2).await;
    assert!(comes_true(async || seal(&home, "set/").await == Some(2)).await);
    for (name, keep) in [("old/pinned", true), ("old/lifted", true), ("old/lifted", false)] {
        pin(&home, name, keep).await;
    }
    home.submit("plan.toml", ORDERED_PLAN).await.unwrap();
    await_counts(&home, "open", |counts| counts.accepted == 2).await;
    home.release(&Release { prefixes: vec!["old/".into()], names: vec![] }).await.unwrap();
    order(&home, "open", &["mesh/3", "mesh/4", "mesh/5"], Action::Cancel).await;
    order(&home, "open", &["mesh/4", "mesh/5"], Action::Retry).await;
    order(&home, "open", &["mesh/5"], Action::Cancel).await;
    let (_, block) = ORDERED_PLAN.split_once(r#""open""#).unwrap();
    let changed = block.replace("1..8", "7..7").replace("raw/{i}", "raw/6");
    let query = ReviseQuery { plan: "open".into(), file: "plan.toml".into() };
    home.revise(&query, ORDERED_PLAN.replace("1..8", "1..6") + &changed).await.unwrap();
    for node in fleet.nodes() {
        let client = node.client().await.unwrap();
        await_counts(&client, "open", |counts| counts.cancelled == 4).await;
        for name in ["old/lifted", "old/free"] {
            assert!(comes_true(async || read(&client, name).await.is_none()).await);
        }
    }
    fleet.kill_all();
    keep_stores(fleet.nodes(), kept).await;
}

/// A stopped fleet with the stores that [`write_used`] left, and where those are kept.
async fn used_fleet(dir: &Path, version: &str) -> (LocalFleet, PathBuf) {
    let (kept, writer) = kept(&format!("{version}-used"));
    if let Some(program) = writer {
        write_used(&program, &kept).await;
    }
    let fleet = start(dir, PROGRAM, "lander", 100.0).await;
    fleet.kill_all();
    restore_stores(fleet.nodes(), &kept);
    (fleet, kept)
}

#[tokio::test]
async fn a_used_fleet_of_release_0_7_0_keeps_its_orders_revisions_pins_seals_and_released_names() {
    goes_on_as_used("1.8").await;
}

#[tokio::test]
async fn a_used_fleet_of_release_0_6_0_keeps_its_orders_revisions_pins_seals_and_released_names() {
    goes_on_as_used("1.7").await;
}

async fn goes_on_as_used(version: &str) {
    let dir = tempfile::tempdir().unwrap();
    let (fleet, _) = used_fleet(dir.path(), version).await;
    // The second start reads what the first wrote.
    for _ in 0..2 {
        fleet.kill_all();
        for node in fleet.nodes() {
            node.start().await.unwrap();
        }
    }
    let home = &fleet.nodes()[0].client().await.unwrap();
    assert!(comes_true(async || seal(home, "old/").await == Some(3)).await);
    assert_as_used(&fleet).await;
}

#[tokio::test]
async fn a_used_fleet_of_release_0_5_0_keeps_its_orders_revisions_pins_seals_and_released_names() {
    let dir = tempfile::tempdir().unwrap();
    let (fleet, kept) = used_fleet(dir.path(), "1.6").await;
    let nodes = fleet.nodes();
    let keys = nodes[0].dir().join(&nodes[0].settings().keys);
    std::fs::remove_file(keys.join("sent.anchor")).unwrap();
    // That release writes the same entries to all three files.
    for list in ["sent", "sent.copy"] {
        std::fs::copy(kept.join("lander-1/sent.copy"), keys.join(list)).unwrap();
    }
    // A store that has run in place was written after its files were made. This one would pass for a backup.
    let tally = std::fs::File::open(nodes[0].settings().data.join("commits")).unwrap();
    tally.set_modified(std::time::SystemTime::now() + Duration::from_secs(1)).unwrap();
    // The second start reads what the first wrote.
    for _ in 0..2 {
        fleet.kill_all();
        for node in &nodes[..3] {
            node.start().await.unwrap();
        }
    }
    let home = &nodes[0].client().await.unwrap();
    let is_sealed = comes_true(async || seal(home, "old/").await == Some(3)).await;
    assert!(is_sealed, "an upgrade is no loss, so no absent node is waited for");
    nodes[3].start().await.unwrap();
    assert_as_used(&fleet).await;
}

/// Finishes the plans of [`write_used`], and checks all that it left.
async fn assert_as_used(fleet: &LocalFleet) {
    let nodes = fleet.nodes();
    let (home, last) = (&nodes[0].client().await.unwrap(), &nodes[3].client().await.unwrap());
    put_frames(home, 3..=8).await;
    for client in [home, last] {
        await_counts(client, "open", |counts| (counts.accepted, counts.cancelled) == (4, 4)).await;
        assert!(is_pinned(client, "old/pinned").await && !is_pinned(client, "old/lifted").await);
    }
    let revisions = home.revisions(&PlanQuery { plan: "open".into(), stale: true }).await.unwrap();
    let [_, revision] = &revisions.answer.parts[..] else { panic!("{revisions:?}") };
    await_counts(home, &revision.plan, |counts| counts.accepted == 3).await;
    assert_eq!(read(home, "old/pinned").await.unwrap(), b"old/pinned");
    assert_eq!(read(home, "set/.sealed").await.unwrap(), b"set/1\nset/2\n");
    assert_eq!(read(home, "mesh/1").await.unwrap().len(), 100);
    for (name, cause) in [("set/3", "sealed"), ("old/free", "already bound")] {
        let refusal = home.put(&NewDataset::named(name), false, "other").await.unwrap_err();
        assert!(refusal.to_string().contains(cause), "{refusal}");
    }
    fleet.kill_all();
    for node in nodes {
        assert_eq!(Inspection::open(&node.settings().data).unwrap().damage, []);
    }
}
