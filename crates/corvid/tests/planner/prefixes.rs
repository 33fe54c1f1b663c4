//! Working on many names at once.

use crate::support::Basin;

#[test]
fn raw_data_is_added_up_read_and_previewed_by_prefix() {
    let basin = Basin::of(2);
    for (name, text) in [("raw/a/1", "one"), ("raw/a/2", "three"), ("raw/b/1", "x"), ("rawer", "y")]
    {
        basin.put("r1", name, text);
    }
    let usage = basin.run("r1", "usage raw/ --json").exits(0).json()["answer"].clone();
    let folder = |prefix, datasets, bytes| serde_json::json!({ "prefix": prefix, "datasets": datasets, "bytes": bytes });
    let folders = [folder("raw/a/", 2, 8), folder("raw/b/", 1, 1)];
    let expected = serde_json::json!({
        "datasets": 3, "bytes": 9, "folders": folders, "reclaimable_bytes": 0, "awaited": [],
    });
    assert_eq!(usage, expected);

    basin.run("r1", "get --prefix raw/a/ -o out").exits(0).says("2 datasets in out");
    assert_eq!([basin.read("out/raw/a/1"), basin.read("out/raw/a/2")], ["one", "three"]);
    assert!(!basin.path("out/raw/b").exists());
    basin.run("r1", "get --prefix raw/c/ -o out").exits(3).says("no dataset on this node");

    basin.submit("r1", "sol", &[("t", "sort", "inputs = ['raw/a/{1,3}']")]).exits(0);
    let preview = basin.run("r1", "release --prefix raw/a/ rawer --dry-run").exits(0);
    preview.says("3 datasets of 9 B").says("  raw/a/2").says("until then: sol");
    basin.run("r1", "release --prefix raw/a --dry-run").exits(2);
    assert!(!basin.run("r1", "why raw/a/2").exits(0).mentions("released"));
}

#[test]
fn tasks_are_listed_by_holder_and_stuck_ones_apart() {
    let basin = Basin::of(3);
    let blocks = [
        ("bad", "broken", ""),
        ("next", "copy", "inputs = ['bad']"),
        ("last", "copy", "inputs = ['next']"),
        ("idle/{1,2}", "copy", "inputs = ['raw/never']\nnear = 'r2'"),
    ];
    basin.submit("r1", "sol", &blocks).exits(0);
    basin.until("r1", "tasks sol --stuck --json", |ran| ran.names() == ["next", "last"]);
    basin.run("r1", "why last").says("is stuck behind bad, which failed");
    basin.until("r1", "tasks sol --holder r2 --prefix idle --json", |ran| ran.names().len() == 2);
    assert!(basin.run("r1", "tasks sol --holder r3 --prefix idle --json").names().is_empty());
    basin.run("r1", "why idle/1").says("the input raw/never, which is expected on r2");
    basin.run("r1", "tasks sol --holder r9").exits(2).says("no node \"r9\"");
    basin.run("r1", "retry sol").exits(0).says("retrying 1 task of");

    let later = [("t/{i}", "copy", "each = { i = '1..2' }\ninputs = ['idle/{i}/a']")];
    basin.submit("r1", "later", &later).exits(2).says("\"idle/1/a\" lies inside");
    let inside = [("tree", "copy", "inputs = ['raw/x']"), ("t", "copy", "inputs = ['tree/a']")];
    basin.submit("r1", "inside", &inside).exits(2).says("\"tree/a\" lies inside");
    basin.run("r1", "check plan.toml").exits(2).says("\"tree/a\" lies inside");
}

#[test]
fn one_file_of_a_folder_is_read() {
    let basin = Basin::of(1);
    basin.write("tree/lod/1.obj", "coarse");
    basin.write("tree/lod/2.obj", "fine");
    basin.run("r1", "put mesh tree").exits(0);
    assert_eq!(basin.run("r1", "get mesh --file lod/2.obj").exits(0).out, "fine");
    for _ in 0..2 {
        basin.run("r1", "get mesh --file ./lod/1.obj -o one").exits(0).says("6 B");
    }
    assert_eq!(basin.read("one"), "coarse");
    basin.run("r1", "get mesh --file lod/2.obj -o one").exits(1).says("holds other bytes");
    basin.run("r1", "get mesh --file lod -o two").exits(2).says("no file \"lod\"");
    assert!(!basin.path("two").exists());
}

#[test]
fn a_task_reads_one_file_of_another_tasks_folder() {
    let basin = Basin::of(3);
    basin.write("tree/lod/1.obj", "b\na\n");
    basin.write("tree/lod/2.obj", "d\nc\n");
    basin.run("r1", "put raw tree").exits(0);
    let each = "each = { i = '1..3' }\ninputs = ['mesh//lod/{i}.obj']\nargs = ['-u']";
    let blocks = [
        ("mesh", "copy", "inputs = ['raw']"),
        ("one/{i}", "sort", each),
        ("both", "sort", "inputs = ['mesh//lod/{1,2}.obj']"),
        ("no-folder", "sort", "inputs = ['both//a']"),
    ];
    basin.submit("r1", "sol", &blocks).exits(0);
    basin.until("r1", "status", |ran| ran.mentions("4 accepted, 2 failed"));
    assert_eq!(basin.run("r1", "get one/2").out, "c\nd\n");
    assert_eq!(basin.run("r1", "get both").out, "a\nb\nc\nd\n");
    assert_eq!(basin.run("r1", "get mesh//lod/1.obj").out, "b\na\n");
    basin.run("r1", "logs one/3").says("the input mesh holds no file \"lod/3.obj\"");
    basin.run("r1", "logs no-folder").says("the input both holds no file \"a\"");
    basin.run("r1", "redo sol one/1 --as again").exits(0);
    basin.run("r1", "wait again").exits(0);
    assert_eq!(basin.run("r1", "get again/one/1").out, "a\nb\n");
}
