//! A real node finds rot in a pack, and has no room for a copy of the rest.

#[path = "../../store/tests/store/tmpfs.rs"]
mod tmpfs;

use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use corvid_api::{Client, GetQuery, NewDataset};
use corvid_harness::{LocalFleet, Options};
use corvid_kinds::synthetic::raw_item;
use corvid_store::Inspection;

use crate::tmpfs::{Tmpfs, in_own_namespace};

const FLEET: &str = r#"
    name = "basin"
    max_drift_ppm = 200
    node = [
        { name = "rover", role = "rover", storage = "1 GB", slots = 1 },
        { name = "lander", role = "lander", storage = "1 GB", slots = 1 },
    ]"#;
const SIZE: u64 = 1_000_000;

async fn reads(client: &Client, name: &str) -> bool {
    let query = GetQuery { stale: true, ..GetQuery::named(name) };
    let read = async { client.get(&query).await?.bytes().await }.await;
    read.is_ok_and(|bytes| bytes == raw_item(name, SIZE))
}

#[tokio::test]
async fn the_rotten_pack_goes_and_its_sound_items_travel() {
    if !in_own_namespace() {
        return;
    }
    let dir = tempfile::tempdir().unwrap();
    let options = Options { time_scale: 20.0, ..Options::new(env!("CARGO_BIN_EXE_corvid")) };
    let fleet = LocalFleet::start(dir.path(), FLEET, options).await.unwrap();
    let rover = fleet.node("rover");
    fleet.isolate("rover");
    rover.wipe().unwrap();
    let (tmpfs, client) = (Tmpfs::mount(&rover.settings().data), rover.start().await.unwrap());
    let [rotten, sound @ ..] = ["raw/0", "raw/1", "raw/2", "raw/3", "raw/4"];
    for name in [rotten].into_iter().chain(sound) {
        client.put(&NewDataset::named(name), false, raw_item(name, SIZE)).await.unwrap();
    }
    client.flush().await.unwrap();

    let store = Inspection::open(&rover.settings().data).unwrap();
    let (_, extent) = store.items().find(|(item, _)| &*item.name == rotten).unwrap();
    let (path, offset) = store.place(extent.pack, extent.offset).unwrap();
    let file = std::fs::File::options().write(true).open(path).unwrap();
    tmpfs.fill();
    file.write_all_at(&[raw_item(rotten, SIZE)[0] ^ 1], offset).unwrap();
    assert!(!reads(&client, rotten).await);

    // The rotten item comes first, so no transfer of the old pack gets past it.
    fleet.rejoin("rover");
    let (lander, began) = (fleet.node("lander").client().await.unwrap(), Instant::now());
    for name in sound {
        while !reads(&lander, name).await {
            assert!(began.elapsed() < Duration::from_secs(90), "{name} never left the rover");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}
