//! put, get, ls, where, pin and why, on raw data.

mod feeding;

use rand::SeedableRng;

use crate::support::Basin;

#[test]
fn files_folders_and_input_come_back_from_another_node() {
    let basin = Basin::of(3);
    let large: Vec<u8> = (0..3_000_000u32).map(|k| (k % 251) as u8).collect();
    basin.write("large.bin", &large);
    basin.write("pair/left", "L");
    basin.write("pair/deep/right", "R");
    basin.run("r1", "put large large.bin --wait --timeout 60s").exits(0).says("saved");
    basin.run("r1", "put pair pair").exits(0).says("local");
    basin.put("r1", "empty", "");

    assert!(basin.run("r3", "get large").exits(0).bytes == large);
    assert_eq!(basin.run("r3", "get empty").exits(0).out, "");
    assert_eq!(basin.run("r3", "get pair -o copy --json").exits(0).json()["tree"], true);
    assert_eq!((basin.read("copy/left"), basin.read("copy/deep/right")), ("L".into(), "R".into()));
    let found = basin.run("r3", "where large --json").exits(0).json();
    assert_eq!(found["answer"][0]["datasets"][0]["keepers"].as_array().unwrap().len(), 2);
    basin.run("r3", "get nothing --timeout 0.1s").exits(3).says("nothing is not on this node");
}

#[test]
fn get_leaves_other_files_alone() {
    let basin = Basin::of(1);
    basin.put("r1", "note", "theirs");
    basin.write("mine", "mine");
    basin.run("r1", "get note -o mine").exits(1).says("--force");
    assert_eq!(basin.read("mine"), "mine");
    basin.run("r1", "get note -o mine --force").exits(0);
    basin.run("r1", "get note -o mine").exits(0);
    assert_eq!(basin.read("mine"), "theirs");
}

#[test]
fn a_cut_off_node_never_says_saved() {
    let basin = Basin::of(2);
    basin.isolate("r1");
    basin.write("frame", "pixels");
    let put = basin.run("r1", "put frame frame --wait --timeout 0.3s --json").exits(3);
    assert_eq!(put.json()["state"], "local");
    assert_eq!(basin.run("r1", "ls --unsaved --json").names(), ["frame"]);
    basin
        .run("r1", "why frame")
        .says("frame is local, and this copy cannot")
        .says("out of contact");

    basin.fleet.rejoin("r1");
    basin.run("r1", "put frame frame --wait --timeout 60s").exits(0).says("saved");
    assert!(basin.run("r1", "ls --unsaved --json").names().is_empty());
    basin.run("r1", "why frame").says("until a node besides r2");
    basin.run("r1", "nodes --contacts").says("r2");
}

#[test]
fn a_restarted_node_is_catching_up_until_it_syncs() {
    let basin = Basin::of(2);
    basin.put("r1", "before", "old");
    basin.fleet.isolate("r1");
    basin.restart("r1");

    for view in ["status", "ls", "where before", "why before", "flags", "nodes", "tasks sol"] {
        basin.run("r1", view).exits(3).says("catching up");
    }
    assert_eq!(basin.run("r1", "ls --json").json()["error"]["code"], "catching_up");
    basin.run("r1", "ls --stale").exits(0).says("before").says("may be out of date");
    basin.put("r1", "after", "new");
    assert_eq!(basin.run("r1", "get before").exits(0).out, "old");

    basin.fleet.rejoin("r1");
    assert_eq!(basin.until("r1", "ls --json", |ran| ran.code == 0).names(), ["after", "before"]);
}

#[test]
fn a_name_bound_twice_is_flagged_and_read_only_by_hash() {
    let basin = Basin::of(2);
    basin.isolate("r1");
    basin.put("r1", "twin", "one");
    basin.put("r1", "twin", "one");
    basin.exec("r1", &["put", "twin", "-"], b"other").exits(2).says("already bound");
    basin.put("r2", "twin", "two");
    basin.fleet.rejoin("r1");

    let flags = basin.until("r1", "flags --json", |ran| ran.code == 1).json();
    basin.run("r1", "get twin").exits(1).says("flagged");
    let read = |side: usize| {
        let hash = flags["answer"][0]["sides"][side]["hash"].as_str().unwrap();
        basin.run("r1", &format!("get twin --hash {}", &hash[..8])).exits(0).out
    };
    let mut sides = [read(0), read(1)];
    sides.sort();
    assert_eq!(sides, ["one", "two"]);
}

#[test]
fn a_repeated_put_is_refused_if_its_attributes_would_be_dropped() {
    let basin = Basin::of(1);
    basin.write("frame", "frame");
    for attributes in [" -a site=ridge -a camera=nav", " -a camera=nav", ""] {
        basin.run("r1", &format!("put raw frame{attributes}")).exits(0);
    }
    for attributes in ["-a site=crater", "-a site=ridge -a sol=3"] {
        basin.run("r1", &format!("put raw frame {attributes}")).exits(2).says("attributes");
    }
    assert_eq!(basin.run("r1", "ls -a site=ridge -a camera=nav --json").names(), ["raw"]);
}

#[test]
fn listing_selects_by_prefix_and_attribute() {
    let basin = Basin::of(1);
    for file in ["frames/0", "frames/1", "frames/night/2"] {
        basin.write(file, file);
    }
    basin.write("frames/large", vec![7; 400_000]);
    basin.run("r1", "put raw frames --each -a site=ridge -a camera=nav").exits(0);
    basin.run("r1", "put map frames/0 -a site=crater -a camera=nav").exits(0);

    let all = ["raw/0", "raw/1", "raw/large", "raw/night/2"];
    assert_eq!(basin.run("r1", "ls -a site=ridge -a camera=nav --json").names(), all);
    assert_eq!(basin.run("r1", "ls raw/n --json").names(), ["raw/night/2"]);
    assert_eq!(basin.run("r1", "ls -a site=crater --json").names(), ["map"]);
    assert!(basin.run("r1", "ls raw -a site=crater --json").names().is_empty());

    basin.write("frames/1", "changed");
    basin.write("frames/3", "new");
    let again = basin.run("r1", "put raw frames --each --json").exits(1).json();
    assert_eq!(again["refused"][0]["code"], "name_taken");
    assert_eq!(basin.run("r1", "get raw/3").out, "new");
}

#[test]
fn a_folder_is_not_called_saved_if_a_file_of_it_was_refused() {
    let basin = Basin::of(2);
    basin.put("r1", "raw/0", "first");
    for file in ["frames/0", "frames/1"] {
        basin.write(file, "second");
        let put = basin.run("r1", "put raw frames --each --wait --json").exits(1);
        assert_eq!(put.json()["state"], "local");
    }
}

#[test]
fn a_pin_that_exits_as_bad_input_has_pinned_nothing() {
    let basin = Basin::of(2);
    basin.run("r1", "pin p/{0..100500}").exits(2).says("at most 100000");
    basin.run("r1", "pin q/{1..85000}").exits(0);
    basin.run("r1", "pin p/{1..20000}").exits(1).says("the first 10000 names on r1");
    basin.run("r1", "pin s/{1..6000}").exits(2);
    basin.run("r1", "pin s/{1..5000}").exits(0);
}

#[test]
fn why_tells_which_pins_are_on_retired_nodes() {
    let basin = Basin::of(3);
    basin.put("r1", "map", "contours");
    basin.run("r1", "pin map --on r2 --on r3").exits(0);
    basin.run("r1", "why map").exits(0).says("it is pinned on r2 and r3.");
    basin.run("r1", "retire r3 --linked").exits(0);
    basin.run("r1", "why map").exits(0).says("it is pinned on r2 and r3 (retired).");
    basin.run("r1", "unpin map --on r3").exits(0);
    basin.run("r1", "why map").exits(0).says("it is pinned on r2.");
}

#[test]
fn a_pin_brings_a_copy() {
    // The duty to keep it comes to rest on the landers. Among rovers alone it can move at any time.
    let basin = Basin::with(
        "[[node]]\nname = 'r{1..4}'\nrole = 'rover'\nstorage = '200 MB'\nslots = 2\n\
         [[node]]\nname = 'l{1..2}'\nrole = 'lander'\nstorage = '200 MB'\nslots = 2",
    );
    basin.run("r1", "pin map --on r2 --on r9").exits(2).says("r9");
    basin.run("r1", "pin map --on r{2..4}").exits(0);
    basin.put("r1", "map", "contours");
    for node in ["r2", "r3", "r4"] {
        basin.until(node, "why map", |ran| ran.mentions("this copy is pinned"));
    }
    basin.run("r1", "unpin map --on r{2..4}").exits(0);
    for node in ["r2", "r3", "r4"] {
        basin.until(node, "why map", |ran| ran.mentions("may be deleted"));
    }
}

#[test]
fn odd_names_stay_names() {
    let basin = Basin::of(1);
    let odd =
        ["a b", "x?y=1&z#%2F", "$(touch hit);`id`", "-rf", "é/火星", "a\\..\\b", "a+b", "<i>\""];
    for name in odd {
        basin
            .exec("r1", &["put", "-a", "note=\x1b[2J\tx", "--", name, "-"], name.as_bytes())
            .exits(0);
        assert_eq!(basin.exec("r1", &["get", "--", name], b"").exits(0).out, name);
    }
    for name in ["", "../up", "/etc/x", "a//b", "a/./b", ".log/x", "a\nb", &"n".repeat(256)] {
        basin.exec("r1", &["put", name, "-"], b"x").exits(2);
    }
    assert_eq!(basin.run("r1", "ls --json").names().len(), odd.len());
    assert!(!basin.run("r1", "ls").says("\\u{1b}[2J").out.contains('\x1b'));
}

#[test]
fn a_source_that_fails_midway_binds_nothing() {
    let basin = Basin::of(1);
    basin.write("tree/a", vec![1; 2_000_000]);
    std::os::unix::fs::symlink("a", basin.path("tree/z")).unwrap();
    basin.run("r1", "put tree tree").exits(2).says("link");
    basin.run("r1", "put tree tree --each").exits(2).says("link");
    basin.run("r1", "put gone no-such-file").exits(2).says("no-such-file");
    assert!(basin.run("r1", "ls --json").names().is_empty());
}

#[test]
fn what_does_not_fit_is_refused_by_name() {
    let basin = Basin::of(1);
    let resize = |bytes| std::fs::File::create(basin.path("huge")).unwrap().set_len(bytes).unwrap();
    resize(300_000_000);
    assert_eq!(basin.run("r1", "put huge huge --json").exits(1).json()["error"]["code"], "full");
    resize(120_000_000);
    basin.run("r1", "put first huge").exits(0);
    basin.run("r1", "put second huge").exits(1).says("no room for second");
    basin.run("r1", "put first huge").exits(0);
    basin.put("r1", "small", "still works");
}

/// Reading it would take hours.
#[test]
fn what_cannot_fit_is_refused_before_it_is_read() {
    let basin = Basin::of(1);
    std::fs::create_dir(basin.path("frames")).unwrap();
    std::fs::File::create(basin.path("frames/vast")).unwrap().set_len(8 << 40).unwrap();
    for source in ["frames/vast", "frames", "frames --each"] {
        basin.run("r1", &format!("put vast {source}")).exits(1).says("no room for vast");
    }
}

#[test]
fn damaged_bytes_are_never_written_out() {
    let basin = Basin::of(1);
    basin.write("large", vec![3; 2_000_000]);
    basin.run("r1", "put large large").exits(0);
    let rotted = basin.fleet.node("r1").rot(1.0, &mut rand::rngs::StdRng::seed_from_u64(1));
    assert_eq!(rotted.unwrap().len(), 1);
    assert_ne!(basin.run("r1", "get large -o out --timeout 0.1s").code, 0);
    assert!(!basin.path("out").exists());
}

#[test]
fn bytes_that_were_put_on_two_nodes_show_as_two_packs() {
    let basin = Basin::of(2);
    basin.isolate("r1");
    for node in &["r1", "r2"] {
        basin.put(node, "map", "same");
    }
    basin.fleet.rejoin("r1");
    basin.until("r1", "ls", |ran| ran.mentions("saved, in 2 packs")).says("1 row");
    let rows = basin.run("r1", "where map").exits(0).out;
    assert_eq!(rows.lines().filter(|row| row.starts_with("map")).count(), 2, "{rows}");
}

#[test]
fn a_neighbours_disk_is_as_fresh_as_the_contact() {
    let basin = Basin::of(2);
    basin.put("r2", "frame", "pixels");
    basin.until("r1", "nodes --json", |ran| ran.json()["answer"][1]["used_bytes"] == 6);
}

/// A link makes one file of two names, as a disk does that merges Unicode forms.
#[test]
fn force_replaces_no_result_by_another_that_the_disk_gives_the_same_file() {
    let basin = Basin::of(3);
    let blocks = [("a/x", "copy", "inputs = ['one']"), ("b/x", "copy", "inputs = ['two']")];
    for name in ["one", "two"] {
        basin.put("r1", name, name);
    }
    basin.submit("r1", "p", &blocks).exits(0);
    basin.run("r1", "wait p --timeout 2m").exits(0);
    std::fs::create_dir_all(basin.path("out/a")).unwrap();
    std::os::unix::fs::symlink("a", basin.path("out/b")).unwrap();
    basin.write("out/a/x", "stale");
    for _ in 0..2 {
        basin.run("r1", "get --plan p -o out --force").exits(1).says("are one file");
        assert_eq!(basin.read("out/a/x"), "one");
    }
    // Two links to a file can part.
    std::fs::remove_file(basin.path("out/b")).unwrap();
    std::fs::create_dir(basin.path("out/b")).unwrap();
    std::fs::hard_link(basin.path("out/a/x"), basin.path("out/b/x")).unwrap();
    basin.run("r1", "get --plan p -o out --force").exits(0);
    assert_eq!(["out/a/x", "out/b/x"].map(|it| basin.read(it)), ["one", "two"]);
}
