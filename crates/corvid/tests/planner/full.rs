//! A home with too little room says so, wherever a planner looks.

mod releases;

use corvid_core::ids::Hash;

use crate::support::Basin;

#[test]
fn a_home_that_has_no_room_for_a_result_names_its_full_disk() {
    let basin = Basin::with(
        "[[node]]\nname = 'home'\nrole = 'rover'\nstorage = '8 MB'\nslots = 0\n\
         [[node]]\nname = 'l{1..3}'\nrole = 'lander'\nstorage = '1 GB'\nslots = 1",
    );
    basin.put("l1", "raw", &"x".repeat(9_000_000));
    basin.write(
        "plan.toml",
        "name = 'p'\n[[tasks]]\nname = 't'\nkind = 'sort'\ninputs = ['raw']\nnear = 'l1'\n\
         runtime = '1s'\noutput_size = '9 MB'\ndeadline = '1h'",
    );
    basin.run("home", "submit plan.toml").exits(0).says("disk will be full");
    let full = "The disk of home is full: it needs 9 MB";
    basin.until("home", "status p", |ran| ran.mentions(full) && ran.mentions("accepted"));
    basin
        .until("home", "get --plan p -o out --timeout 1s", |ran| ran.mentions("on other nodes"))
        .says(full);
    for command in ["why t", "get t --timeout 1s"] {
        basin.run("home", command).says(full);
    }
    assert!(basin.fleet.node("home").log_tail().contains("the disk is full"));
    assert!(!basin.run("l1", "status p").mentions("full"));
}

#[test]
fn results_that_outgrow_their_home_are_read_at_once_and_the_announced_ones_stay() {
    let basin = Basin::with(
        "[[node]]\nname = 'home'\nrole = 'rover'\nstorage = '40 MB'\nslots = 0\n\
         [[node]]\nname = 'l{1..3}'\nrole = 'lander'\nstorage = '1 GB'\nslots = 1",
    );
    let frame = "x".repeat(1_000_000);
    basin.put("l1", "raw", &frame);
    basin.submit("home", "p", &[("t/{1..100}", "copy", "inputs = ['raw']\nnear = 'l1'")]).exits(0);
    basin.run("home", "wait p --timeout 60s").exits(0);
    let client = basin.runtime.block_on(basin.fleet.node("home").client()).unwrap();
    let feed = basin.runtime.block_on(client.feed(&corvid_api::FeedQuery::default())).unwrap();

    // Their turns would take three times ten minutes, each of which is 60 s here.
    basin.run("home", "get --plan p -o out --timeout 40s").exits(0);
    assert!((1..=100).all(|i| basin.read(&format!("out/t/{i}")) == frame));
    let here = basin.run("home", "ls t/ --json").exits(0).names();
    assert!(here.len() < 40, "{here:?}");
    assert!(feed.events.iter().all(|event| here.contains(&event.name)), "{here:?}");

    // They can be had again, and one that is refused holds up no other.
    basin.run("home", "withdraw p --prefix t/9 --reason dust").exits(0);
    let again = basin.run("home", "get --plan p -o again --timeout 40s --json").exits(1).json();
    assert_eq!([&again["accepted"], &again["withdrawn"], &again["elsewhere"]], [89, 11, 0]);
}

#[test]
fn data_that_has_drained_and_left_the_rover_counts_as_saved() {
    let basin = Basin::with(
        "[[node]]\nname = 'rover'\nrole = 'rover'\nstorage = '20 MB'\nslots = 0\n\
         [[node]]\nname = 'l{1..2}'\nrole = 'lander'\nstorage = '1 GB'\nslots = 1",
    );
    for k in 0..3 {
        basin.write("frame", k.to_string().repeat(10_000_000));
        // It fits once the one before may be deleted.
        basin.until("rover", &format!("put raw/{k} frame --wait"), |ran| ran.mentions("saved"));
    }
    basin.run("rover", "where raw/0").exits(3).says("saved").says("l1").says("l2");
    let client = basin.runtime.block_on(basin.fleet.node("rover").client()).unwrap();
    let lookup = corvid_api::Lookup { names: vec!["raw/0".into()], stale: false };
    let binding = basin.runtime.block_on(client.lookup(&lookup)).unwrap().answer.remove(0);
    let hash_of = |digit: &str| Hash::of(digit.repeat(10_000_000).as_bytes()).to_string();
    assert_eq!(["0", "1"].map(|digit| binding.is_saved(&hash_of(digit))), [true, false]);
}

#[test]
fn a_kept_input_makes_way_for_raw_data_at_once() {
    let basin = Basin::with(
        "[[node]]\nname = 'rover'\nrole = 'rover'\nstorage = '360 MB'\nslots = 1\n\
         [kind.sum]\ncommand = ['cksum', '{inputs}']\nchecks_writes = true",
    );
    let client = basin.runtime.block_on(basin.fleet.node("rover").client()).unwrap();
    let room = || {
        let page = basin.runtime.block_on(client.metrics()).unwrap();
        let figure = page.lines().find_map(|it| it.strip_prefix("corvid_room_bytes "));
        figure.unwrap().parse::<u64>().unwrap()
    };
    let put = |name: &str, bytes| {
        std::fs::File::create(basin.path(name)).unwrap().set_len(bytes).unwrap();
        basin.run("rover", &format!("put {name} {name}")).exits(0);
    };
    put("map", 17_000_000);
    let before = room();
    basin.submit("rover", "p", &[("t", "sum", "inputs = ['map']")]).exits(0);
    basin.until("rover", "get t --stale", |ran| ran.code == 0 && room() < before - 16_000_000);
    put("frames", before - 8_000_000);
}
