//! No pass over a large item holds up tokens. Each test stops the disk in the middle of one, which stands for any size.

use std::fs;
use std::os::unix::fs::FileExt;

use corvid_api::{Client, GetQuery, NewDataset, PlanQuery};
use corvid_harness::{Links, LocalFleet, LocalNode, Options};
use corvid_kinds::synthetic::raw_item;
use corvid_store::{Inspection, STEP_BYTES};
use tempfile::TempDir;

use crate::{FLEET, plan, program, saved, until};

const NAME: &str = "raw/cube";
const SIZE: u64 = 64 << 20;

struct Pair {
    fleet: LocalFleet,
    _dir: TempDir,
}

impl Pair {
    async fn start() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let options = Options { links: Links::Direct, ..Options::new(program(dir.path())) };
        let fleet = LocalFleet::start(&dir.path().join("fleet"), FLEET, options).await.unwrap();
        Self { fleet, _dir: dir }
    }

    fn nodes(&self) -> [&LocalNode; 2] {
        ["rover", "lander"].map(|name| self.fleet.node(name))
    }

    /// Leaves both nodes stopped, and the lander with more than half of the rover's dataset.
    async fn cut_a_transfer(&self) {
        let [rover, lander] = self.nodes();
        stick(lander, "stuck-writes");
        put(&rover.client().await.unwrap()).await;
        until_it_waits(lander).await;
        self.fleet.kill_all();
        fs::remove_file(lander.dir().join("waiting")).unwrap();
    }

    async fn tokens_cross(&self, round: u32) {
        let [rover, lander] = self.nodes();
        for (from, to) in [(rover, lander), (lander, rover)] {
            let name = format!("from-{}-{round}", from.name());
            until(&format!("{name} crosses"), async || {
                let (from, to) = (from.client().await.unwrap(), to.client().await.unwrap());
                from.submit("plan.toml", plan(&name, "'raw/never'")).await.unwrap();
                to.status(&PlanQuery { plan: name.clone(), stale: true }).await.is_ok()
            })
            .await;
        }
    }
}

fn stick(node: &LocalNode, calls: &str) {
    fs::write(node.dir().join(calls), "").unwrap();
}

fn free(node: &LocalNode, calls: &str) {
    fs::remove_file(node.dir().join(calls)).unwrap();
}

async fn until_it_waits(node: &LocalNode) {
    until("it waits for the disk", async || node.dir().join("waiting").exists()).await;
}

async fn put(node: &Client) {
    node.put(&NewDataset::named(NAME), false, raw_item(NAME, SIZE)).await.unwrap();
}

fn query() -> GetQuery {
    GetQuery { stale: true, ..GetQuery::named(NAME) }
}

async fn until_it_reads(node: &LocalNode) {
    let (client, bytes) = (node.client().await.unwrap(), raw_item(NAME, SIZE));
    let read = async || client.get(&query()).await?.bytes().await;
    until("it has the dataset", async || read().await.is_ok_and(|read| read == bytes)).await;
}

fn flip_a_bit(node: &LocalNode) {
    let store = Inspection::open(&node.settings().data).unwrap();
    let (_, extent) = store.items().find(|(item, _)| &*item.name == NAME).unwrap();
    let (path, offset) = store.place(extent.pack, extent.offset).unwrap();
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[raw_item(NAME, SIZE)[0] ^ 1], offset).unwrap();
}

async fn until_it_logs(node: &LocalNode, words: &str) {
    let log = || fs::read_to_string(node.dir().join("node.log")).unwrap();
    until(words, async || log().contains(words)).await;
}

/// What the node has written of an item whose first sync is stuck.
async fn first_sync(node: &LocalNode) -> u64 {
    until_it_waits(node).await;
    let files = fs::read_dir(node.settings().data.join("bytes")).unwrap();
    files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).max().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_put_is_synced_in_steps() {
    let pair = Pair::start().await;
    let [rover, lander] = pair.nodes();
    stick(rover, "stuck-large-syncs");
    let client = rover.client().await.unwrap();
    let putting = tokio::spawn(async move { put(&client).await });
    until_it_waits(rover).await;
    pair.tokens_cross(0).await;
    // It writes one more step meanwhile, and each ends with a whole part of the body.
    assert!(first_sync(rover).await < 3 * STEP_BYTES);
    free(rover, "stuck-large-syncs");
    putting.await.unwrap();
    until_it_reads(lander).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_output_is_synced_in_steps() {
    let pair = Pair::start().await;
    let [rover, lander] = pair.nodes();
    rover.kill();
    stick(lander, "stuck-large-syncs");
    let client = lander.client().await.unwrap();
    client.submit("plan.toml", plan("large", "").replace("100 B", "64 MB")).await.unwrap();
    assert!(first_sync(lander).await <= 2 * STEP_BYTES);
    free(lander, "stuck-large-syncs");
    rover.start().await.unwrap();
    until("the result is saved", async || saved(&client, &["out/large"]).await == 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn contacts_go_on_while_a_resumed_pack_is_read_back() {
    let pair = Pair::start().await;
    let [rover, lander] = pair.nodes();
    pair.cut_a_transfer().await;
    lander.start().await.unwrap();
    stick(lander, "stuck-reads");
    rover.start().await.unwrap();
    until_it_waits(lander).await;
    // Each contact offers the pack again.
    for contact in 0..3 {
        rover.kill();
        let client = rover.start().await.unwrap();
        pair.tokens_cross(contact).await;
        assert_eq!(saved(&client, &[NAME]).await, 0);
    }
    // The reading ends outside any contact, and still counts.
    rover.kill();
    free(lander, "stuck-reads");
    until_it_reads(lander).await;
    let client = rover.start().await.unwrap();
    until("it is saved", async || saved(&client, &[NAME]).await == 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_finds_rot_in_an_item_that_it_never_sends_whole() {
    let pair = Pair::start().await;
    let [rover, lander] = pair.nodes();
    pair.cut_a_transfer().await;
    rover.start().await.unwrap();
    flip_a_bit(rover);
    // Its writes are still stuck, so it can take the rest but never the whole.
    lander.start().await.unwrap();
    until_it_logs(rover, "deleting a pack").await;
    let metrics = rover.client().await.unwrap().metrics().await.unwrap();
    assert!(metrics.contains("\ncorvid_scrubbed_bytes_total 0\n"), "only the scrub found it");
}

#[tokio::test(flavor = "multi_thread")]
async fn tokens_cross_while_a_rotten_pack_is_read_again() {
    let pair = Pair::start().await;
    let [rover, lander] = pair.nodes();
    put(&rover.client().await.unwrap()).await;
    until_it_reads(lander).await;
    flip_a_bit(lander);
    let mut download = lander.client().await.unwrap().get(&query()).await.unwrap();
    let mut read = 0;
    while read < 8 << 20 {
        read += download.chunk().await.unwrap().unwrap().len();
    }
    stick(lander, "stuck-reads");
    while download.chunk().await.is_ok_and(|chunk| chunk.is_some()) {}
    until_it_waits(lander).await;
    pair.tokens_cross(0).await;
    free(lander, "stuck-reads");
    until_it_logs(lander, "deleting a pack").await;
    until_it_reads(lander).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_put_replaces_a_large_copy_that_has_rotted() {
    let pair = Pair::start().await;
    let [rover, lander] = pair.nodes();
    lander.kill();
    let client = rover.client().await.unwrap();
    for _ in 0..3 {
        put(&client).await;
        until_it_reads(rover).await;
        flip_a_bit(rover);
    }
}
