//! Whatever state its disk and its spare store are in, a node serves each confirmed put or says that it does not.

use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    Absent,
    Foreign,
    ReadOnly,
    Full,
    Sound,
}
use State::*;

const FILL: &str = "fill() { cat /dev/zero > $1/filler 2> /dev/null || true; }";

fn is_reported(basin: &Basin, asked: &str) -> bool {
    let said = basin.until(asked, "nodes --stale --json", |ran| ran.code == 0);
    said.mentions("\"store\"")
}

fn serves(basin: &Basin, name: &str) -> bool {
    basin.run("r1", &format!("get {name} --stale --timeout 0s")).out == name
}

fn put(basin: &Basin, name: &str) {
    basin.write("frame", name);
    basin.until("r1", &format!("put {name} frame"), |ran| ran.code == 0);
}

fn check(disk: State, spare: State) {
    println!("the disk is {disk:?}, and the spare store {spare:?}");
    let basin = Basin::at_speed(
        100.0,
        "[[node]]\nname = 'r{1..2}'\nrole = 'rover'\nstorage = '200 MB'\nslots = 1",
    );
    basin.isolate("r1");
    let node = basin.fleet.node("r1");
    node.kill();
    // The keys get a small file system, which the test can fill.
    let (small, drive) = (basin.path("small"), basin.path("drive"));
    let _own = [&small, &drive].map(|it| Tmpfs::mount_with(it, "size=40m"));
    shell(
        &basin,
        &format!(
            "rm -r data keys/mount*; mkdir data; mv keys {small:?}; sed -i '/^keys *=/d; 1i keys = {:?}' node.toml",
            small.join("keys")
        ),
    );
    let (mount, side) = (format!("mount --bind {drive:?} data"), small.join("spare-data"));
    shell(&basin, &mount);
    basin.restart("r1");
    put(&basin, "raw/on-disk");
    let mut confirmed = vec!["raw/on-disk"];
    if !matches!(spare, Absent | Foreign) {
        shell(&basin, "umount --lazy data");
        put(&basin, "raw/on-spare");
        confirmed.push("raw/on-spare");
        node.kill();
        shell(&basin, &mount);
    }
    node.kill();

    let (harm_disk, mend_disk) = match disk {
        Absent => ("umount --lazy data".into(), mount.clone()),
        Foreign => (
            "umount --lazy data; mount --bind ../r2/data data".into(),
            format!("umount --lazy data; {mount}"),
        ),
        ReadOnly => {
            (format!("umount --lazy data; {mount} -o ro"), "mount -o remount,bind,rw data".into())
        }
        Full => (format!("{FILL}; fill data"), "rm data/filler".into()),
        Sound => Default::default(),
    };
    let (harm_spare, mend_spare) = match spare {
        Foreign => {
            (format!("mkdir {side:?}; touch {side:?}/notes"), format!("ls {small:?}/*/notes"))
        }
        ReadOnly => {
            (format!("mount --bind -o ro {side:?} {side:?}"), format!("umount --lazy {side:?}"))
        }
        Full => (format!("{FILL}; fill {small:?}"), format!("rm {small:?}/filler")),
        Absent | Sound => Default::default(),
    };
    basin.fleet.node("r2").kill();
    shell(&basin, &format!("{harm_disk}\n{harm_spare}"));
    if spare != ReadOnly || matches!(disk, Full | Sound) {
        basin.restart("r1");
        let is_served = |_: &_| confirmed.iter().all(|it| serves(&basin, it));
        basin.until("r1", "ls --stale", |ran| is_served(ran) || is_reported(&basin, "r1"));
        if disk == Sound || disk != Full && spare != Full {
            put(&basin, "raw/later");
            confirmed.push("raw/later");
        }
    } else {
        // With no store that works, it must refuse, and keep no client waiting.
        shell(&basin, "rm api-address");
        let mut alone = Command::new(env!("CARGO_BIN_EXE_corvid"));
        let mut alone = alone.arg("node").arg(node.dir()).stderr(Stdio::piped()).spawn().unwrap();
        let mut log = BufReader::new(alone.stderr.take().unwrap()).lines().map_while(Result::ok);
        assert!(log.by_ref().filter(|it| it.contains("with a spare store")).nth(1).is_some());
        alone.kill().and_then(|()| alone.wait()).unwrap();
    }

    node.kill();
    shell(&basin, &format!("{mend_disk}\n{mend_spare}"));
    basin.restart("r1");
    assert!(confirmed.iter().all(|it| serves(&basin, it)), "a confirmed put is hidden");
    assert!(!is_reported(&basin, "r1"));
    node.kill();
    shell(&basin, "umount --lazy data");
}

fn with_each_spare(disk: State) {
    if in_own_namespace() {
        for spare in [Absent, Foreign, ReadOnly, Full, Sound] {
            check(disk, spare);
        }
    }
}

#[test]
fn with_an_absent_disk() {
    with_each_spare(Absent);
}

#[test]
fn with_a_foreign_disk() {
    with_each_spare(Foreign);
}

#[test]
fn with_a_read_only_disk() {
    with_each_spare(ReadOnly);
}

#[test]
fn with_a_full_disk() {
    with_each_spare(Full);
}

#[test]
fn with_a_sound_disk() {
    with_each_spare(Sound);
}

#[test]
fn a_disk_that_turns_read_only_is_left_until_it_works_and_the_fleet_is_told() {
    if in_own_namespace() {
        let basin = stopped();
        let _disk = disk_of(&basin);
        shell(&basin, &format!("rm -r data/*; {MOUNT}"));
        basin.restart("r1");
        basin.put("r1", "raw/old", "frame");
        basin.fleet.node("r1").kill();
        shell(&basin, &format!("umount --lazy data; {MOUNT} -o ro"));
        basin.restart("r1");
        work(&basin);
        basin.fleet.rejoin("r1");
        basin.until("r2", "nodes", |it| it.mentions("r1 runs on a spare store"));
        shell(&basin, "mount -o remount,bind,rw data");
        assert_nothing_is_hidden(&basin);
        basin.until("r2", "nodes", |it| !it.mentions("spare store"));
    }
}

#[test]
fn a_put_that_the_disk_has_no_room_for_is_sent_from_the_spare_store() {
    if in_own_namespace() {
        let nodes = "[[node]]\nname = 'r{1..2}'\nrole = 'lander'\nstorage = '1 GB'\nslots = 1";
        let basin = Basin::at_speed(1000.0, nodes);
        basin.isolate("r1");
        basin.fleet.node("r1").kill();
        let _disk = Tmpfs::mount(&basin.fleet.node("r1").dir().join("disk"));
        shell(&basin, MOUNT);
        basin.restart("r1");
        put(&basin, "raw/old");
        shell(&basin, "umount --lazy data");
        basin.write("large", vec![7; 20 << 20]);
        basin.until("r1", "put raw/large large", |ran| ran.code == 0);
        shell(&basin, MOUNT);
        basin.until("r1", "ls --stale", |it| it.mentions("raw/old"));
        basin.run("r1", "nodes --stale").says("left in its spare store");
        basin.fleet.rejoin("r1");
        basin.until("r2", "ls", |it| it.mentions("raw/old") && it.mentions("raw/large"));
        basin.until("r1", "nodes --stale", |it| it.mentions("left in its spare store"));
    }
}

#[test]
fn a_covered_store_that_has_no_room_beside_the_keys_goes_to_the_new_disk() {
    as_root(|| {
        let basin = stopped();
        let small = basin.path("small");
        let _small = Tmpfs::mount_with(&small, "size=1m");
        shell(
            &basin,
            &format!(
                "mv keys {small:?}; sed -i '/^keys *=/d; 1i keys = {:?}' node.toml",
                small.join("keys")
            ),
        );
        basin.restart("r1");
        basin.put("r1", "raw/old", &"frame".repeat(500_000));
        let _disk = Tmpfs::mount_with(&basin.fleet.node("r1").dir().join("data"), "size=200m");
        put(&basin, "raw/new");
        basin.restart("r1");
        basin.run("r1", "ls --stale").says("raw/old").says("raw/new");
        assert!(!is_reported(&basin, "r1"));
    });
}

#[test]
fn a_second_disk_takes_in_the_first() {
    as_root(|| {
        let basin = stopped();
        let data = basin.fleet.node("r1").dir().join("data");
        let _first = Tmpfs::mount_with(&data, "size=200m");
        basin.restart("r1");
        put(&basin, "raw/old");
        basin.fleet.node("r1").kill();
        let _second = Tmpfs::mount_with(&data, "size=200m");
        basin.restart("r1");
        assert!(serves(&basin, "raw/old") && !is_reported(&basin, "r1"));
        shell(&basin, "test $(grep -c \"$PWD/data \" /proc/self/mountinfo) = 2");
    });
}

#[test]
fn a_bare_mount_point_that_is_bound_to_itself_is_no_disk() {
    as_root(|| {
        let basin = stopped();
        let (other, drive) = (basin.path("other"), basin.path("drive"));
        let _own = [&other, &drive].map(|it| Tmpfs::mount_with(it, "size=100m"));
        let mount = format!("mount --bind {drive:?} {other:?}/mnt");
        shell(
            &basin,
            &format!("rm -r data; mkdir {other:?}/mnt; ln -s {other:?}/mnt data; {mount}"),
        );
        basin.restart("r1");
        basin.put("r1", "raw/old", "frame");
        basin.fleet.node("r1").kill();
        shell(&basin, "umount --lazy data/; mount --bind data/ data/");
        basin.restart("r1");
        work(&basin);
        shell(&basin, &format!("test ! -e data/FORMAT; {mount}"));
        assert_nothing_is_hidden(&basin);
    });
}

#[test]
fn nor_is_a_folder_on_the_disk_that_is() {
    as_root(|| {
        let basin = stopped();
        let _disk = disk_of(&basin);
        shell(
            &basin,
            "rm -r data; mkdir disk/store; ln -s disk/store data; mount --bind data/ data/",
        );
        basin.restart("r1");
        basin.fleet.node("r1").kill();
        shell(&basin, "umount --lazy data/");
        basin.restart("r1");
        shell(&basin, "test ! -e spare-data; test -e disk/store/FORMAT");
    });
}

#[test]
fn a_node_on_its_spare_store_counts_as_absent_for_votes_and_releases() {
    if in_own_namespace() {
        let nodes = "[[node]]\nname = 'r{1..2}'\nrole = 'lander'\nstorage = '1 GB'\nslots = 1";
        let basin = Basin::at_speed(1000.0, nodes);
        basin.fleet.node("r1").kill();
        let _disk = disk_of(&basin);
        shell(&basin, &format!("mv data/* disk; {MOUNT}"));
        basin.restart("r1");
        put(&basin, "raw/old");
        basin.until("r2", "ls", |it| it.mentions("saved"));
        shell(&basin, "umount --lazy data");
        basin.until("r2", "nodes", |it| it.mentions("r1 runs on a spare store"));
        basin.run("r2", "release raw/old").exits(0);
        basin.put("r2", "raw/in", "a\n");
        basin.submit("r2", "p", &[("out", "sort", "inputs = ['raw/in']")]).exits(0);
        basin.until("r2", "ls", |it| it.mentions("out"));
        assert_ne!(basin.run("r2", "wait p --timeout 3s").code, 0, "it has answered for a term");
        basin.run("r2", "ls").says("raw/old");
        shell(&basin, MOUNT);
        basin.until("r2", "wait p --timeout 1s", |it| it.code == 0);
        basin.until("r2", "ls", |it| !it.mentions("raw/old"));
    }
}

#[test]
fn a_node_s_folder_that_is_copied_to_a_machine_without_the_disk_runs_on_its_copy() {
    if in_own_namespace() {
        let (basin, _disk) = on_a_disk();
        basin.fleet.node("r1").kill();
        shell(
            &basin,
            "umount --lazy data; rm -r data; cp -r disk data; sleep 0.05; cp -r keys copy; rm -r keys; mv copy keys",
        );
        basin.restart("r1");
        basin.run("r1", "get raw/old --stale").says("frame");
        assert!(!is_reported(&basin, "r1"));
    }
}

/// Whether a node that cannot look beneath a mount fears that it has a store there.
fn fears_a_covered_store(basin: &Basin) -> bool {
    let mut node = start_unprivileged(basin);
    let said = basin.until("r1", "nodes --stale", |ran| ran.code == 0);
    node.kill().and_then(|()| node.wait()).unwrap();
    said.mentions("hidden beneath")
}

#[test]
fn a_node_that_has_moved_to_a_machine_with_more_mounts_fears_no_covered_store() {
    if in_own_namespace() {
        let own_disk = format!("mkdir disk; mv data/* disk; {MOUNT}");
        for copy in ["cp -a", "cp -a --no-preserve=links"] {
            for data in ["true", "rm -r data", &own_disk] {
                let basin = with_a_frame();
                let other = basin.path("other");
                let _other = Tmpfs::mount_with(&other, "size=200m");
                shell(&basin, &format!("{copy} . {other:?}; mount --bind {other:?} $PWD"));
                shell(&basin, data);
                assert!(!fears_a_covered_store(&basin), "after `{copy}` and `{data}`");
                shell(&basin, "umount --lazy $PWD");
            }
        }
    }
}

#[test]
fn a_covered_store_is_feared_only_if_the_node_has_run_on_it_since_it_was_copied() {
    if in_own_namespace() {
        for end in [None, Some("TERM"), Some("KILL")] {
            let basin = with_a_frame();
            let _disk = disk_of(&basin);
            let run_until = |signal: &str| {
                let mut node = start_unprivileged(&basin);
                put(&basin, &format!("raw/{}", node.id()));
                shell(&basin, &format!("kill -{signal} {}", node.id()));
                node.wait().unwrap();
            };
            run_until("TERM");
            shell(&basin, "cp -a data/. disk");
            end.map(run_until);
            shell(&basin, MOUNT);
            assert_eq!(fears_a_covered_store(&basin), end.is_some(), "{end:?}");
            shell(&basin, "umount --lazy data");
        }
    }
}

#[test]
#[should_panic(expected = "it abstains")]
fn a_whole_copy_of_a_store_that_was_killed_raises_no_alarm() {
    // The inner run has passed only if it failed in these words.
    assert!(std::panic::catch_unwind(in_own_namespace).unwrap(), "it abstains");
    let basin = with_a_frame();
    let _disk = disk_of(&basin);
    shell(&basin, &format!("cp -a data/. disk; {MOUNT}"));
    let fears = fears_a_covered_store(&basin);
    shell(&basin, "umount --lazy data");
    assert!(!fears, "it abstains");
}

#[test]
#[should_panic(expected = "it abstains")]
fn an_empty_folder_that_is_bound_in_the_disks_place_raises_no_alarm() {
    assert!(std::panic::catch_unwind(in_own_namespace).unwrap(), "it abstains");
    let (basin, _disk) = on_a_disk();
    basin.fleet.node("r1").kill();
    shell(&basin, "umount --lazy data; mkdir empty; mount --bind empty data");
    basin.restart("r1");
    put(&basin, "raw/new");
    let is_reported = is_reported(&basin, "r1");
    shell(&basin, "umount --lazy data");
    assert!(!is_reported, "it abstains");
}

#[test]
fn a_store_that_was_brought_up_to_date_in_a_folder_of_a_new_disk_is_used_there() {
    if in_own_namespace() {
        let basin = stopped();
        let _disk = disk_of(&basin);
        shell(&basin, &format!("rm -r data/*; {MOUNT}"));
        basin.restart("r1");
        basin.put("r1", "raw/old", "frame");
        let new = basin.path("new");
        let _new = Tmpfs::mount_with(&new, "size=200m");
        basin.fleet.node("r1").kill();
        shell(&basin, &format!("cp -a disk {new:?}/store; sleep 0.05"));
        basin.restart("r1");
        work(&basin);
        basin.fleet.node("r1").kill();
        let swap = format!("umount --lazy data; mount --bind {new:?}/store data");
        shell(&basin, &format!("cp -a disk/. {new:?}/store; {swap}"));
        basin.restart("r1");
        assert!(!is_reported(&basin, "r1"));
        assert_nothing_is_hidden(&basin);
        shell(&basin, "umount --lazy data");
    }
}

#[test]
fn a_merge_that_lacked_inodes_is_tried_again() {
    if in_own_namespace() {
        let nodes = "[[node]]\nname = 'r{1..2}'\nrole = 'lander'\nstorage = '1 GB'\nslots = 1";
        let basin = Basin::at_speed(1000.0, nodes);
        basin.isolate("r1");
        basin.fleet.node("r1").kill();
        let disk = basin.fleet.node("r1").dir().join("disk");
        let _disk = Tmpfs::mount_with(&disk, "size=200m,nr_inodes=300");
        shell(&basin, MOUNT);
        basin.restart("r1");
        put(&basin, "raw/old");
        basin.fleet.node("r1").kill();
        shell(&basin, "umount --lazy data");
        basin.restart("r1");
        for number in 0..40 {
            basin.write("large", vec![number; 1_200_000]);
            basin.until("r1", &format!("put raw/{number} large"), |ran| ran.code == 0);
        }
        let fill =
            "mkdir disk/lost+found; (cd disk/lost+found; seq 300 | xargs touch) 2> /dev/null";
        shell(&basin, &format!("{fill} || {MOUNT}"));
        basin.until("r1", "nodes --stale", |it| it.mentions("make room"));
        shell(&basin, "rm -r disk/lost+found");
        basin.until("r1", "nodes --stale", |it| it.code == 0 && !it.mentions("store"));
        basin.run("r1", "ls --stale").says("raw/old").says("raw/39");
    }
}

#[test]
fn the_shipped_unit_starts_no_node_beneath_its_folder_s_disk() {
    let unit = include_str!("../../../../examples/deploy/corvid.service");
    let unit = unit.replace("\\\n", " ").replace("$$", "$");
    let check = unit.lines().find_map(|it| it.strip_prefix("ExecStartPre=+/bin/sh -c ")).unwrap();
    let starts = |known: &str, active: &str| {
        let systemctl = format!(
            r#"systemctl() {{ case "$*" in show*" {known}") echo /file;; show*) ;; *) test "$3" = {active};; esac; }}"#
        );
        let script = format!("{systemctl}; eval {check}");
        Command::new("sh").args(["-c", &script]).status().unwrap().success()
    };
    let disk = "var-lib-corvid.mount";
    assert!(starts("none", "none") && starts(disk, disk));
    assert!(starts("var-lib-corvid-data.mount", "none"), "the node has a spare store for that");
    assert!(!starts(disk, "none") && !starts("var.mount", "none"));
}

/// Release 0.7.0 took a folder of `ReadWritePaths` for a disk.
#[test]
fn a_folder_that_an_earlier_release_noted_as_a_disk_keeps_its_store() {
    let basin = with_a_frame();
    let note = r#"printf 'point = "%s"\nis_apart = false\n' "$(realpath data)" > keys/mount"#;
    shell(&basin, &format!("rm keys/mount*; {note}"));
    basin.restart("r1");
    assert!(!is_reported(&basin, "r1"));
    shell(&basin, "test ! -e spare-data; test -e data/FORMAT");
}

/// The script leaves the folders as a crash does while the store is moved to the spare folder.
fn outlasts_a_cut_move(script: &str) {
    let basin = with_a_frame();
    shell(&basin, &format!("cp -al data spare-data; rm -r spare-data/work; {script}"));
    for _ in 0..2 {
        basin.restart("r1");
        assert!(basin.run("r1", "get raw/old --stale").out == "frame".repeat(10_000), "it is lost");
    }
    shell(&basin, "! ls -d spare-data*");
}

#[test]
fn a_move_that_is_cut_short_loses_nothing() {
    outlasts_a_cut_move("cp -a data spare-data.part");
    outlasts_a_cut_move("cd data; rm -r work; mv FORMAT FORMAT.moved");
    outlasts_a_cut_move("cd data; rm -r work records.db*; mv FORMAT FORMAT.moved");
}
