//! Real nodes with full, damaged and rotten disks.

#[path = "../../store/tests/store/tmpfs.rs"]
mod tmpfs;

use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::Command;
use std::time::{Duration, Instant};

use corvid_api::{Client, Code, GetQuery, NewDataset, PutOutcome, Release, UsageQuery};
use corvid_daemon::event_log::Event;
use corvid_formats::values::show_size;
use corvid_harness::{Links, LocalFleet, LocalNode, Options};
use corvid_kinds::synthetic::raw_item;
use corvid_store::Inspection;
use futures_util::{StreamExt, stream};
use tempfile::TempDir;

use crate::tmpfs::{Tmpfs, in_own_namespace};

const CORVID: &str = env!("CARGO_BIN_EXE_corvid");
const PATIENCE: Duration = Duration::from_secs(90);
const MB: u64 = 1_000_000;

struct Basin {
    fleet: LocalFleet,
    _dir: TempDir,
}

/// One rover and some landers.
async fn basin(rover_storage: &str, landers: u32, options: Options) -> Basin {
    let dir = tempfile::tempdir().unwrap();
    let fleet = format!(
        r#"
        name = "basin"
        max_drift_ppm = 200
        scrub = "6h"
        node = [
            {{ name = "rover", role = "rover", storage = "{rover_storage}", slots = 1 }},
            {{ name = "lander-{{1..{landers}}}", role = "lander", storage = "1 GB", slots = 1 }},
        ]"#
    );
    Basin { fleet: LocalFleet::start(dir.path(), &fleet, options).await.unwrap(), _dir: dir }
}

fn quick() -> Options {
    Options { time_scale: 20.0, ..Options::new(CORVID) }
}

async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let began = Instant::now();
    while !holds().await {
        assert!(began.elapsed() < PATIENCE, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

fn names(prefix: &str, count: usize) -> Vec<String> {
    (0..count).map(|k| format!("raw/{prefix}/{k}")).collect()
}

async fn put(client: &Client, name: &str, size: u64) -> Result<(), Option<Code>> {
    let stored = client.put(&NewDataset::named(name), false, raw_item(name, size)).await;
    stored.map(drop).map_err(|error| error.code())
}

/// Puts the names as one batch, and returns those that were taken.
async fn put_all(client: &Client, names: &[String], size: u64) -> Vec<String> {
    let items: Vec<_> = names.iter().map(|n| (NewDataset::named(n), raw_item(n, size))).collect();
    let taken = |outcome| match outcome {
        PutOutcome::Stored(stored) => Some(stored.name),
        PutOutcome::Refused(_) => None,
    };
    client.put_batch(&items).await.unwrap().into_iter().filter_map(taken).collect()
}

/// Whether the node gives the dataset. Wrong bytes fail the test.
async fn reads(client: &Client, name: &str, size: u64) -> bool {
    let query = GetQuery { stale: true, ..GetQuery::named(name) };
    let read = async { client.get(&query).await?.bytes().await }.await;
    read.is_ok_and(|bytes| {
        assert!(bytes == raw_item(name, size), "{name} came back wrong");
        true
    })
}

async fn until_it_has(node: &LocalNode, names: &[String], size: u64) {
    let client = node.client().await.unwrap();
    for name in names {
        until(&format!("{} has {name}", node.name()), async || reads(&client, name, size).await)
            .await;
    }
}

async fn gauge(client: &Client, name: &str) -> u64 {
    let (page, name) = (client.metrics().await.unwrap(), format!("corvid_{name} "));
    page.lines().find_map(|line| line.strip_prefix(&name)).unwrap().parse().unwrap()
}

fn count(node: &LocalNode, wanted: impl Fn(&Event) -> bool) -> usize {
    node.events().unwrap().iter().filter(|entry| wanted(&entry.event)).count()
}

fn log(node: &LocalNode) -> String {
    std::fs::read_to_string(node.dir().join("node.log")).unwrap()
}

fn fsck(node: &LocalNode) -> (Option<i32>, String) {
    let output = Command::new(CORVID).arg("fsck").arg(node.dir()).output().unwrap();
    (output.status.code(), String::from_utf8(output.stdout).unwrap())
}

/// Stops it as an operator would, which leaves all its records in the database file.
async fn terminate(node: &LocalNode) {
    let pid = node.pid().unwrap().to_string();
    assert!(Command::new("sh").args(["-c", "kill $0", &pid]).status().unwrap().success());
    until("it stops", async || node.exited().inspect(|end| assert!(end.success())).is_some()).await;
}

/// Starts the rover, cut off and with an empty disk of 16 MB.
async fn move_to_tmpfs(fleet: &LocalFleet) -> (Tmpfs, Client) {
    let rover = fleet.node("rover");
    fleet.isolate("rover");
    rover.wipe().unwrap();
    (Tmpfs::mount(&rover.settings().data), rover.start().await.unwrap())
}

#[tokio::test]
async fn a_node_on_a_full_disk_starts_says_why_evicts_and_recovers() {
    if !in_own_namespace() {
        return;
    }
    let Basin { fleet, _dir } = basin("1 GB", 2, quick()).await;
    let rover = fleet.node("rover");
    let (tmpfs, client) = move_to_tmpfs(&fleet).await;
    let early = names("early", 8);
    for name in &early {
        put(&client, name, MB).await.unwrap();
        client.flush().await.unwrap();
    }
    terminate(rover).await;
    tmpfs.fill();

    let client = rover.start().await.unwrap();
    assert_eq!(put(&client, "raw/refused", MB).await, Err(Some(Code::Full)));
    until("it names the cause", async || log(rover).contains("file system is full")).await;
    fleet.rejoin("rover");
    until("it has room", async || put(&client, "raw/late", MB).await.is_ok()).await;

    let all = [early, vec!["raw/late".into()]].concat();
    until_it_has(fleet.node("lander-1"), &all, MB).await;
    until_it_has(fleet.node("lander-2"), &all, MB).await;
    assert!(!reads(&client, "raw/refused", MB).await);
}

#[tokio::test]
async fn pins_that_outgrow_the_file_system_settle_and_give_way_to_a_put() {
    if !in_own_namespace() {
        return;
    }
    let Basin { fleet, _dir } = basin("1 GB", 2, Options { time_scale: 200.0, ..quick() }).await;
    let (_tmpfs, client) = move_to_tmpfs(&fleet).await;
    let (lander, all) = (fleet.node("lander-1").client().await.unwrap(), names("a", 40));
    for name in &all {
        put(&lander, name, MB / 2).await.unwrap();
        lander.flush().await.unwrap();
    }
    until_it_has(fleet.node("lander-2"), &all, MB / 2).await;
    client.pin(&corvid_api::Pin { names: all, node: None, keep: true }).await.unwrap();
    fleet.rejoin("rover");
    let sent = || fleet.emulator().traffic().payload_bytes;
    until("the pins have filled it", async || sent() >= 28 * MB).await;
    until("it fetches nothing for an hour", async || {
        let before = sent();
        tokio::time::sleep(Duration::from_secs(18)).await;
        sent() == before
    })
    .await;
    fleet.isolate("rover");
    put(&client, "raw/new", 5 * MB).await.unwrap();
}

async fn reclaimable_bytes(client: &Client) -> u64 {
    let usage = UsageQuery { stale: true, ..UsageQuery::default() };
    client.usage(&usage).await.unwrap().answer.reclaimable_bytes
}

/// Gives the first lander a disk of 100 MB, with so many megabytes of released data.
async fn with_released_data(fleet: &LocalFleet, megabytes: u64) -> (Tmpfs, Client) {
    // No sweep ends without it.
    fleet.isolate("rover");
    let lander = fleet.node("lander-1");
    lander.wipe().unwrap();
    let tmpfs = Tmpfs::mount_with(&lander.settings().data, "size=96m");
    let (client, old) = (lander.start().await.unwrap(), names("old", megabytes as usize));
    for name in &old {
        put(&client, name, MB).await.unwrap();
        client.flush().await.unwrap();
    }
    until_it_has(fleet.node("lander-2"), &old, MB).await;
    client.release(&Release { names: old, ..Release::default() }).await.unwrap();
    until("all is reclaimable", async || reclaimable_bytes(&client).await == megabytes * MB).await;
    (tmpfs, client)
}

#[tokio::test]
async fn no_released_data_goes_for_a_stream_that_fits_beside_it() {
    if !in_own_namespace() {
        return;
    }
    let Basin { fleet, _dir } = basin("1 GB", 2, quick()).await;
    let (_tmpfs, client) = with_released_data(&fleet, 64).await;
    let parts = Vec::from_iter(raw_item("raw/new", 20 * MB).chunks(20_000).map(Vec::from));
    let body = corvid_api::Body::wrap_stream(stream::iter(parts).map(Ok::<_, std::io::Error>));
    client.put(&NewDataset::named("raw/new"), false, body).await.unwrap();
    assert_eq!(reclaimable_bytes(&client).await, 64 * MB);
}

#[tokio::test]
async fn released_data_makes_way_for_a_pack_that_is_larger_than_the_free_room() {
    if !in_own_namespace() {
        return;
    }
    let Basin { fleet, _dir } = basin("1 GB", 2, quick()).await;
    let (_tmpfs, _) = with_released_data(&fleet, 70).await;
    // No sweep ends without it.
    fleet.isolate("lander-2");
    let large = names("large", 1);
    put(&fleet.node("rover").client().await.unwrap(), &large[0], 40 * MB).await.unwrap();
    fleet.rejoin("rover");
    until_it_has(fleet.node("lander-1"), &large, 40 * MB).await;
}

#[tokio::test]
async fn released_data_makes_way_for_every_kind_of_put_on_a_file_system_that_has_just_filled() {
    if !in_own_namespace() {
        return;
    }
    let Basin { fleet, _dir } = basin("1 GB", 2, quick()).await;
    let (lander, (tmpfs, client)) = (fleet.node("lander-1"), with_released_data(&fleet, 60).await);

    // The first stays in memory until its end, and the last is announced.
    for size in [MB / 10, MB, 2 * MB] {
        tmpfs.fill();
        let name = format!("raw/new/{size}");
        assert_eq!(put(&client, &name, size).await, Ok(()), "{name}");
        assert!(reads(&client, &name, size).await);
    }
    tmpfs.fill();
    let batch = names("batch", 10);
    assert_eq!(put_all(&client, &batch, MB / 5).await, batch);
    until_it_has(lander, &batch, MB / 5).await;
}

#[tokio::test]
async fn a_flood_of_puts_over_released_data_stays_near_the_nodes_storage() {
    let dir = tempfile::tempdir().unwrap();
    let fleet = "name = 'basin'\nmax_drift_ppm = 200\nnode = [
        { name = 'lander-{1..2}', role = 'lander', storage = '50 MB', slots = 1 },
        { name = 'rover', role = 'rover', storage = '1 GB', slots = 1 }]";
    let fleet = LocalFleet::start(dir.path(), fleet, quick()).await.unwrap();
    // No sweep ends without it.
    fleet.isolate("rover");
    let lander = fleet.node("lander-1");
    let (client, old) = (lander.client().await.unwrap(), names("old", 30));
    for name in &old {
        put(&client, name, MB).await.unwrap();
        client.flush().await.unwrap();
    }
    until_it_has(fleet.node("lander-2"), &old, MB).await;
    client.release(&Release { names: old, ..Release::default() }).await.unwrap();
    until("all is reclaimable", async || gauge(&client, "reclaimable_bytes").await == 30 * MB)
        .await;
    for name in names("new", 35) {
        put(&client, &name, MB).await.unwrap();
        let files = lander.settings().data.join("bytes").read_dir().unwrap().flatten();
        let used: u64 = files.flat_map(|it| it.metadata()).map(|it| it.blocks() * 512).sum();
        assert!(used <= 52 * MB, "{used} bytes after {name}");
    }
}

#[tokio::test]
async fn a_full_file_system_is_cleared_of_stowed_copies() {
    if !in_own_namespace() {
        return;
    }
    let dir = tempfile::tempdir().unwrap();
    let fleet = "name = 'basin'\nmax_drift_ppm = 200\nnode = [
        { name = 'lander', role = 'lander', storage = '1 GB', slots = 1 },
        { name = 'archive-{1..2}', role = 'archive', storage = '1 GB' }]";
    let options = Options { time_scale: 300.0, ..quick() };
    let fleet = LocalFleet::start(dir.path(), fleet, options).await.unwrap();
    let lander = fleet.node("lander");
    lander.wipe().unwrap();
    let tmpfs = Tmpfs::mount(&lander.settings().data);
    let (client, all) = (lander.start().await.unwrap(), names("a", 16));
    for name in &all {
        put(&client, name, MB / 2).await.unwrap();
        client.flush().await.unwrap();
    }
    until_it_has(fleet.node("archive-1"), &all, MB / 2).await;
    until_it_has(fleet.node("archive-2"), &all, MB / 2).await;
    until("all is stowed", async || gauge(&client, "datasets_in_memory").await == 0).await;
    tmpfs.fill();
    until("it takes a put", async || put(&client, "raw/new", 4 * MB).await.is_ok()).await;
}

#[tokio::test]
async fn a_disk_that_fills_during_a_transfer_acknowledges_nothing_and_resumes() {
    if !in_own_namespace() {
        return;
    }
    let links = Links::Trace(corvid_emulator::always_up(2, 100_000));
    let options = Options { links, time_scale: 200.0, ..Options::new(CORVID) };
    let Basin { fleet, _dir } = basin("1 GB", 1, options).await;
    let (rover, lander) = (fleet.node("rover"), fleet.node("lander-1"));
    let (tmpfs, _) = move_to_tmpfs(&fleet).await;
    let client = lander.client().await.unwrap();
    put(&client, "raw/large", 8 * MB).await.unwrap();
    fleet.rejoin("rover");
    let sent = || fleet.emulator().traffic().payload_bytes;
    until("a part has crossed", async || sent() >= MB).await;
    tmpfs.fill();
    until("it names the cause", async || log(rover).contains("file system is full")).await;
    assert_eq!(count(lander, |event| matches!(event, Event::Saved { .. })), 0);

    std::fs::remove_file(tmpfs.filler()).unwrap();
    until_it_has(rover, &["raw/large".into()], 8 * MB).await;
}

#[tokio::test]
async fn what_has_come_of_a_pack_does_not_count_against_its_rest() {
    if !in_own_namespace() {
        return;
    }
    let links = Links::Trace(corvid_emulator::always_up(2, 100_000));
    let options = Options { links, time_scale: 200.0, ..Options::new(CORVID) };
    let Basin { fleet, _dir } = basin("1 GB", 1, options).await;
    let (_tmpfs, client) = move_to_tmpfs(&fleet).await;
    until("it has measured its disk", async || gauge(&client, "free_bytes").await > 0).await;
    let free = gauge(&client, "free_bytes").await;
    put(&fleet.node("lander-1").client().await.unwrap(), "raw/large", 8 * MB).await.unwrap();
    fleet.rejoin("rover");
    until("most has crossed", async || fleet.emulator().traffic().payload_bytes >= 7 * MB).await;
    fleet.isolate("rover");
    until("it has measured what came", async || {
        gauge(&client, "links").await == 0 && gauge(&client, "free_bytes").await < free - 6 * MB
    })
    .await;
    fleet.rejoin("rover");
    until_it_has(fleet.node("rover"), &["raw/large".into()], 8 * MB).await;
}

#[tokio::test]
async fn fsck_finds_damage_in_the_list_of_sent_packs() {
    let Basin { fleet, _dir } = basin("1 GB", 1, quick()).await;
    let rover = fleet.node("rover");
    terminate(rover).await;
    assert_eq!(fsck(rover).0, Some(0));
    std::fs::write(rover.settings().keys.join("sent"), [7; 64]).unwrap();
    let (code, report) = fsck(rover);
    assert!(code == Some(1) && report.contains("sent is damaged"), "{report}");
}

/// Leaves the rover with twelve spare copies, and no inode.
async fn use_up_inodes(fleet: &LocalFleet) -> (Tmpfs, Client) {
    let rover = fleet.node("rover");
    rover.wipe().unwrap();
    let tmpfs = Tmpfs::mount_with(&rover.settings().data, "size=96m,nr_inodes=1k");
    let (client, old) = (rover.start().await.unwrap(), names("old", 12));
    for name in &old {
        put(&client, name, 2 * MB).await.unwrap();
        client.flush().await.unwrap();
    }
    for lander in ["lander-1", "lander-2"] {
        until_it_has(fleet.node(lander), &old, 2 * MB).await;
    }
    take_inodes(&tmpfs);
    (tmpfs, client)
}

fn take_inodes(tmpfs: &Tmpfs) {
    for k in 0..2000 {
        drop(std::fs::File::create(tmpfs.filler().with_extension(k.to_string())));
    }
}

#[tokio::test]
async fn spare_copies_give_up_their_inodes_for_new_data() {
    if !in_own_namespace() {
        return;
    }
    let Basin { fleet, _dir } = basin("1 GB", 2, quick()).await;
    let (_tmpfs, client) = use_up_inodes(&fleet).await;
    until("it takes new data", async || put(&client, "raw/new", 2 * MB).await.is_ok()).await;
    assert!(count(fleet.node("rover"), |event| matches!(event, Event::Dropped(_))) < 12);
}

#[tokio::test]
async fn spare_copies_give_up_their_inodes_for_a_peers_data_too() {
    if !in_own_namespace() {
        return;
    }
    let Basin { fleet, _dir } = basin("1 GB", 2, quick()).await;
    let _full = use_up_inodes(&fleet).await;
    fleet.node("lander-2").kill();
    let new = names("new", 1);
    put(&fleet.node("lander-1").client().await.unwrap(), &new[0], 2 * MB).await.unwrap();
    until_it_has(fleet.node("rover"), &new, 2 * MB).await;
}

#[tokio::test]
async fn so_they_do_for_data_that_comes_by_letter() {
    if !in_own_namespace() {
        return;
    }
    let Basin { fleet, _dir: dir } = basin("1 GB", 2, quick()).await;
    for (name, peer) in [("rover", "lander-1"), ("lander-1", "rover")] {
        let [inbox, outbox] = [name, peer].map(|it| dir.path().join(format!("to-{it}")));
        [&inbox, &outbox].into_iter().try_for_each(std::fs::create_dir_all).unwrap();
        let (node, path) = (fleet.node(name), fleet.node(name).dir().join("node.toml"));
        let route = format!("[mail.peers.{peer}]\ninbox = {inbox:?}\noutbox = {outbox:?}\n");
        node.kill();
        std::fs::write(&path, std::fs::read_to_string(&path).unwrap() + &route).unwrap();
        node.start().await.unwrap();
    }
    let _full = use_up_inodes(&fleet).await;
    fleet.isolate("lander-1");
    let new = names("new", 1);
    put(&fleet.node("lander-1").client().await.unwrap(), &new[0], 2 * MB).await.unwrap();
    until_it_has(fleet.node("rover"), &new, 2 * MB).await;
}

#[tokio::test]
async fn a_peer_that_has_no_inode_to_free_keeps_no_data_from_another() {
    if !in_own_namespace() {
        return;
    }
    let Basin { fleet, _dir } = basin("1 GB", 2, quick()).await;
    let full = fleet.node("lander-1");
    full.wipe().unwrap();
    let tmpfs = Tmpfs::mount_with(&full.settings().data, "size=96m,nr_inodes=1k");
    full.start().await.unwrap();
    take_inodes(&tmpfs);
    let new = names("new", 1);
    put(&fleet.node("lander-2").client().await.unwrap(), &new[0], 2 * MB).await.unwrap();
    until_it_has(fleet.node("rover"), &new, 2 * MB).await;
}

#[tokio::test]
async fn what_has_come_of_a_put_does_not_count_against_it() {
    if !in_own_namespace() {
        return;
    }
    let Basin { fleet, _dir } = basin("1 GB", 1, quick()).await;
    let (_tmpfs, client) = move_to_tmpfs(&fleet).await;
    let slowly = async |part: Vec<u8>| {
        tokio::time::sleep(Duration::from_millis(300)).await;
        Ok::<_, std::io::Error>(part)
    };
    let parts = Vec::from_iter(raw_item("raw/large", 10 * MB).chunks(1 << 20).map(Vec::from));
    let body = corvid_api::Body::wrap_stream(stream::iter(parts).then(slowly));
    client.put(&NewDataset::named("raw/large"), false, body).await.unwrap();
    assert!(reads(&client, "raw/large", 10 * MB).await);
}

#[tokio::test]
async fn a_failed_commit_is_not_acknowledged_and_the_node_starts_again_by_itself() {
    if !in_own_namespace() {
        return;
    }
    let Basin { fleet, _dir } = basin("1 GB", 1, quick()).await;
    let rover = fleet.node("rover");
    let (tmpfs, client) = move_to_tmpfs(&fleet).await;
    put(&client, "raw/before", 1000).await.unwrap();
    let first_start = client.health().await.unwrap().start;
    tmpfs.fill();

    // Pins take no room for bytes, so they use up the reserve.
    let pin =
        |round| corvid_api::Pin { names: names(&format!("{round}"), 5000), node: None, keep: true };
    let mut round = 0;
    while client.pin(&pin(round)).await.is_ok() {
        round += 1;
        assert!(round < 100, "the disk never ran out");
    }
    std::fs::remove_file(tmpfs.filler()).unwrap();
    until("it starts again", async || client.health().await.is_ok_and(|h| h.start != first_start))
        .await;
    assert!(log(rover).contains("the store failed"));
    assert!(reads(&client, "raw/before", 1000).await);
    put(&client, "raw/after", 1000).await.unwrap();
}

#[tokio::test]
async fn a_damaged_store_is_named_and_its_only_copies_still_get_saved() {
    let Basin { fleet, _dir } = basin("1 GB", 1, quick()).await;
    let rover = fleet.node("rover");
    fleet.isolate("rover");
    let client = rover.client().await.unwrap();
    let all = names("a", 1000);
    for names in all.chunks(20) {
        assert_eq!(put_all(&client, names, 500).await, names);
        client.flush().await.unwrap();
    }
    terminate(rover).await;
    assert_eq!(fsck(rover).0, Some(0));
    let database = rover.settings().data.join("records.db");
    let database = std::fs::File::options().write(true).open(database).unwrap();
    database.write_all_at(&[0; 8192], database.metadata().unwrap().len() / 2).unwrap();
    assert!(matches!(fsck(rover), (Some(1), said) if said.contains("records.db is damaged")));

    rover.start().await.unwrap();
    assert!(log(rover).contains("records.db is damaged"));
    fleet.rejoin("rover");
    until_it_has(fleet.node("lander-1"), &all, 500).await;
    terminate(rover).await;
    assert_eq!(fsck(rover).0, Some(0));
}

#[tokio::test]
async fn puts_into_an_open_pack_outlive_the_database() {
    let Basin { fleet, _dir } = basin("1 GB", 1, quick()).await;
    let rover = fleet.node("rover");
    fleet.isolate("rover");
    // A session outlives its link by some seconds, and packs are closed while it does.
    rover.kill();
    let client = rover.start().await.unwrap();
    let all = names("open", 40);
    for names in all.chunks(4) {
        assert_eq!(put_all(&client, names, 500).await, names);
    }
    terminate(rover).await;
    let data = &rover.settings().data;
    assert_eq!(Inspection::open(data).unwrap().packs().count(), 0);
    std::fs::write(data.join("records.db"), b"").unwrap();

    rover.start().await.unwrap();
    fleet.rejoin("rover");
    until_it_has(fleet.node("lander-1"), &all, 500).await;
}

fn flip_a_bit_of(node: &LocalNode, name: &str) {
    let store = Inspection::open(&node.settings().data).unwrap();
    let (_, extent) = store.items().find(|(item, _)| &*item.name == name).unwrap();
    let (path, offset) = store.place(extent.pack, extent.offset).unwrap();
    let file = std::fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[raw_item(name, extent.blob.size)[0] ^ 1], offset).unwrap();
}

#[tokio::test]
async fn rot_in_the_only_copy_of_a_pack_loses_just_that_item() {
    let Basin { fleet, _dir } = basin("1 GB", 1, quick()).await;
    let rover = fleet.node("rover");
    fleet.isolate("rover");
    let client = rover.start().await.unwrap();
    let (mut sealed, mut open) = (names("sealed", 5), names("open", 5));
    put_all(&client, &sealed, 5000).await;
    client.flush().await.unwrap();
    put_all(&client, &open, 5000).await;
    for rotten in [open.remove(2), sealed.remove(2)] {
        flip_a_bit_of(rover, &rotten);
        assert!(matches!(fsck(rover), (Some(1), said) if said.contains(&rotten)));
        assert!(!reads(&client, &rotten, 5000).await);
    }
    fleet.rejoin("rover");
    until_it_has(fleet.node("lander-1"), &[sealed, open].concat(), 5000).await;
}

/// The rover and its one lander both keep a pack of these names, and are then parted.
async fn saved_and_parted(fleet: &LocalFleet, names: &[String], size: u64) -> Client {
    let client = fleet.node("rover").client().await.unwrap();
    assert_eq!(put_all(&client, names, size).await, names);
    until_it_has(fleet.node("lander-1"), names, size).await;
    // Tokens travel ahead of data, so the rover then knows of the lander's.
    put(&fleet.node("lander-1").client().await.unwrap(), "raw/later", 10).await.unwrap();
    until_it_has(fleet.node("rover"), &["raw/later".into()], 10).await;
    fleet.isolate("rover");
    fleet.node("lander-1").kill();
    client
}

#[tokio::test]
async fn rot_in_one_of_two_copies_spares_its_neighbours() {
    let Basin { fleet, _dir } = basin("1 GB", 1, quick()).await;
    let (rover, mut all) = (fleet.node("rover"), names("a", 5));
    let client = saved_and_parted(&fleet, &all, 5000).await;
    let rotten = all.remove(2);
    flip_a_bit_of(rover, &rotten);
    assert!(!reads(&client, &rotten, 5000).await);
    until("the pack is deleted", async || log(rover).contains("deleting a pack")).await;
    for name in &all {
        assert!(reads(&client, name, 5000).await, "{name} went with its neighbour");
    }
}

/// Makes reads of a large dataset fail with EIO, until the returned file is moved back.
fn make_unreadable(node: &LocalNode, name: &str) -> [std::path::PathBuf; 2] {
    let store = Inspection::open(&node.settings().data).unwrap();
    let (_, extent) = store.items().find(|(item, _)| &*item.name == name).unwrap();
    let (path, _) = store.place(extent.pack, extent.offset).unwrap();
    let aside = node.dir().join("aside");
    std::fs::hard_link(&path, &aside).unwrap();
    // No process has memory at address 0.
    std::os::unix::fs::symlink("/proc/self/mem", node.dir().join("link")).unwrap();
    std::fs::rename(node.dir().join("link"), &path).unwrap();
    [aside, path]
}

#[tokio::test]
async fn an_unreadable_last_copy_is_kept_and_its_neighbours_travel() {
    let options = Options { time_scale: 1000.0, ..Options::new(CORVID) };
    let Basin { fleet, _dir } = basin("1 GB", 1, options).await;
    let rover = fleet.node("rover");
    fleet.isolate("rover");
    rover.kill();
    let client = rover.start().await.unwrap();
    put(&client, "raw/large", MB).await.unwrap();
    put(&client, "raw/small", 100).await.unwrap();
    let [aside, path] = make_unreadable(rover, "raw/large");
    assert!(!reads(&client, "raw/large", MB).await);
    assert_eq!(put(&client, "raw/large", MB + 1).await, Err(Some(Code::NameTaken)));
    fleet.rejoin("rover");
    until_it_has(fleet.node("lander-1"), &["raw/small".into()], 100).await;
    std::fs::rename(aside, path).unwrap();
    until_it_has(fleet.node("lander-1"), &["raw/large".into()], MB).await;
}

#[tokio::test]
async fn a_copy_that_stays_unreadable_is_fetched_again() {
    let options = Options { time_scale: 1000.0, ..Options::new(CORVID) };
    let Basin { fleet, _dir } = basin("1 GB", 1, options).await;
    let (lander, name) = (fleet.node("lander-1"), ["raw/large".to_owned()]);
    put(&fleet.node("rover").client().await.unwrap(), &name[0], 2 * MB).await.unwrap();
    until_it_has(lander, &name, 2 * MB).await;
    make_unreadable(lander, &name[0]);
    until_it_has(lander, &name, 2 * MB).await;
}

#[tokio::test]
async fn a_put_replaces_a_copy_that_has_rotted() {
    let Basin { fleet, _dir } = basin("1 GB", 1, quick()).await;
    let rover = fleet.node("rover");
    fleet.isolate("rover");
    let (client, all) = (rover.client().await.unwrap(), names("a", 3));
    put_all(&client, &all, 5000).await;
    flip_a_bit_of(rover, &all[1]);
    assert_eq!(put_all(&client, &all, 5000).await, all);
    for name in &all {
        assert!(reads(&client, name, 5000).await, "{name} was not stored");
    }
}

#[tokio::test]
async fn a_repeated_put_replaces_the_copies_that_have_rotted_on_its_keepers() {
    let Basin { fleet, _dir } = basin("40 MB", 2, quick()).await;
    let (rover, landers) = (fleet.node("rover"), ["lander-1", "lander-2"].map(|it| fleet.node(it)));
    let (client, all) = (rover.client().await.unwrap(), names("a", 1));
    put(&client, &all[0], 20 * MB).await.unwrap();
    until("it makes room", async || put(&client, "raw/b", 20 * MB).await.is_ok()).await;
    until("it is gone", async || count(rover, |it| matches!(it, Event::Dropped(_))) == 1).await;
    for lander in landers {
        flip_a_bit_of(lander, &all[0]);
    }
    until("it is taken", async || put(&client, &all[0], 20 * MB).await.is_ok()).await;
    for lander in landers {
        until("it finds the rot", async || log(lander).contains("are missing or wrong")).await;
    }
    for lander in landers {
        until_it_has(lander, &all, 20 * MB).await;
    }
}

#[tokio::test]
async fn the_scrub_finds_rot_that_nobody_reads_and_the_copy_is_replaced() {
    let options = Options { time_scale: 20_000.0, ..Options::new(CORVID) };
    let Basin { fleet, _dir } = basin("1 GB", 1, options).await;
    let lander = fleet.node("lander-1");
    put(&fleet.node("rover").client().await.unwrap(), "raw/a", 5000).await.unwrap();
    let stored = || count(lander, |event| matches!(event, Event::Stored(_)));
    until("it is saved", async || stored() == 1).await;
    flip_a_bit_of(lander, "raw/a");
    until("it is fetched again", async || stored() == 2).await;
    assert_eq!(fsck(lander).0, Some(0));
}

#[tokio::test]
async fn a_rover_that_restarts_four_times_in_a_pass_finds_rot_in_that_pass() {
    const SIZE: u64 = 100_000;
    let options = Options { time_scale: 1500.0, ..Options::new(CORVID) };
    let Basin { fleet, _dir } = basin("1 GB", 1, options).await;
    let (rover, all) = (fleet.node("rover"), names("pack", 40));
    fleet.isolate("rover");
    let client = rover.start().await.unwrap();
    for name in &all {
        put(&client, name, SIZE).await.unwrap();
        client.flush().await.unwrap();
    }
    terminate(rover).await;
    flip_a_bit_of(rover, &all[30]);
    let is_found = || log(rover).contains("missing or wrong");
    for _ in 0..4 {
        let client = rover.start().await.unwrap();
        let is_done =
            async || is_found() || gauge(&client, "scrubbed_bytes_total").await >= 10 * SIZE;
        until("it has read a quarter", is_done).await;
        terminate(rover).await;
    }
    assert!(is_found());
}

#[tokio::test]
async fn a_receiver_killed_halfway_is_sent_little_again() {
    let mut contacts = corvid_emulator::always_up(2, 80_000_000);
    contacts[0].delay = 1;
    let options = Options { links: Links::Trace(contacts), ..Options::new(CORVID) };
    let Basin { fleet, _dir } = basin("1 GB", 1, options).await;
    let (lander, sent) = (fleet.node("lander-1"), || fleet.emulator().traffic().payload_bytes);
    put(&fleet.node("rover").client().await.unwrap(), "raw/large", 32 * MB).await.unwrap();
    until("half has crossed", async || sent() >= 18 * MB).await;
    lander.kill();
    fleet.cut("rover", "lander-1");
    assert_eq!(count(lander, |event| matches!(event, Event::Stored(_))), 0);

    lander.start().await.unwrap();
    fleet.heal("rover", "lander-1");
    until_it_has(lander, &["raw/large".into()], 32 * MB).await;
    // Two checkpoints, and what the sockets held.
    assert!(sent() <= 32 * MB + 10 * MB, "{} bytes crossed the link", sent());
}

#[tokio::test]
async fn every_acknowledged_item_reads_back_while_eviction_runs() {
    let Basin { fleet, _dir } = basin("12 MB", 2, quick()).await;
    let rover = fleet.node("rover");
    let client = rover.client().await.unwrap();
    let all = names("small", 6000);
    for names in all.chunks(100) {
        until("the rover has room", async || put_all(&client, names, 4000).await == names).await;
    }
    assert!(count(rover, |event| matches!(event, Event::Dropped(_))) > 0);
    until_it_has(fleet.node("lander-1"), &all, 4000).await;
    until_it_has(fleet.node("lander-2"), &all, 4000).await;
    terminate(rover).await;
    assert_eq!(fsck(rover).0, Some(0));
}

#[tokio::test]
async fn a_second_process_is_kept_out_of_a_running_nodes_store() {
    let Basin { fleet, _dir } = basin("1 GB", 1, quick()).await;
    let rover = fleet.node("rover");
    let address = rover.settings().api_address().unwrap();
    let second = Command::new(CORVID).arg("node").arg(rover.dir()).output().unwrap();
    assert!(String::from_utf8_lossy(&second.stderr).contains("in use by another process"));
    assert_eq!((second.status.code(), rover.settings().api_address().unwrap()), (Some(1), address));
    put(&rover.client().await.unwrap(), "raw/a", 100).await.unwrap();
}

#[tokio::test]
async fn a_nodes_use_of_its_disk_counts_its_records() {
    let Basin { fleet, _dir } = basin("1 GB", 1, quick()).await;
    let rover = fleet.node("rover");
    let (client, began) = (rover.client().await.unwrap(), Instant::now());
    let records = rover.settings().data.join("records.db").metadata().unwrap().len();
    loop {
        let nodes = client.nodes(&corvid_api::ViewQuery { stale: true }).await.unwrap().answer;
        let row = nodes.iter().find(|row| row.node == "rover").unwrap();
        if row.used_bytes == Some(0) && row.record_bytes >= Some(records) {
            break;
        }
        assert!(began.elapsed() < PATIENCE, "{row:?} leaves out {records} bytes of records");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }

    // With data too, so that neither figure alone gives the sum.
    let raw = [(NewDataset::named("raw"), vec![7; 3 * MB as usize])];
    client.put_batch(&raw).await.unwrap();
    let figures = async || {
        let nodes = client.nodes(&corvid_api::ViewQuery { stale: true }).await.unwrap().answer;
        let row = nodes.iter().find(|row| row.node == "rover").unwrap();
        (row.used_bytes.unwrap(), row.record_bytes.unwrap())
    };
    loop {
        let (used, in_records) = figures().await;
        let ran =
            Command::new(CORVID).args(["nodes", "--stale", "--node"]).arg(rover.dir()).output();
        let table = String::from_utf8(ran.unwrap().stdout).unwrap();
        let own = table.lines().find(|row| row.contains("this node")).unwrap();
        let sum = format!(" {} of 1 GB", show_size(used + in_records));
        // The figures can change between the two questions.
        if used >= 3 * MB && in_records >= records && own.contains(&sum) {
            break;
        }
        assert!(began.elapsed() < PATIENCE, "no{sum} in {table}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
