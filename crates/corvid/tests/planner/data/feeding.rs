//! Putting what an instrument writes into a folder.

use std::fs::{self, File};
use std::io::Write;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};

use crate::support::Basin;

#[test]
fn no_put_binds_a_file_that_is_open_for_writing() {
    let basin = Basin::of(1);
    basin.write("camera/done", "whole");
    let mut frame = File::create(basin.path("camera/open")).unwrap();
    frame.write_all(b"first half").unwrap();
    frame.set_modified(SystemTime::UNIX_EPOCH).unwrap();
    for words in ["put raw/open camera/open", "put raw/all camera"] {
        basin.run("r1", words).exits(2).says("camera/open is still being written");
    }
    let each = basin.run("r1", "put raw camera --each --json").exits(3);
    assert_eq!(each.json()["unfinished"], serde_json::json!(["open"]));
    assert_eq!(basin.run("r1", "ls --json").names(), ["raw/done"]);
    frame.write_all(b", second half").unwrap();
    drop(frame);
    basin.run("r1", "put raw camera --each").exits(0);
    assert_eq!(basin.run("r1", "get raw/open").out, "first half, second half");
}

#[test]
fn nor_one_that_its_writer_opens_for_each_part() {
    let (basin, is_over) = (Basin::of(1), AtomicBool::new(false));
    basin.write("camera/frame", "part");
    let codes = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                let frame = File::options().append(true).open(basin.path("camera/frame"));
                frame.unwrap().write_all(b"part").unwrap();
                std::thread::sleep(Duration::from_millis(300));
            }
        });
        let ran = ["put raw camera --each", "put raw/all camera"].map(|it| basin.run("r1", it));
        is_over.store(true, Ordering::Relaxed);
        ran
    });
    for (ran, code) in codes.into_iter().zip([3, 2]) {
        ran.exits(code);
    }
}

#[test]
fn a_repeat_raises_a_priority_and_never_lowers_one_in_silence() {
    let basin = Basin::of(1);
    basin.write("frame", "pixels");
    for (words, code, priority) in [
        ("--priority 1", 0, 1),
        ("", 0, 1),
        ("--priority 9", 0, 9),
        ("--priority 4", 2, 9),
        ("", 0, 9),
    ] {
        basin.run("r1", format!("put frame frame {words}").trim()).exits(code);
        let found = basin.run("r1", "where frame --json").json();
        assert_eq!(found["answer"][0]["datasets"][0]["priority"], priority, "{words}");
    }
}

#[test]
fn a_followed_folder_is_numbered_alike_in_every_run() {
    let basin = Basin::of(1);
    let feed_until = |files: &[&str], last: &str| {
        let mut feed = Command::new(env!("CARGO_BIN_EXE_corvid"))
            .args("put raw camera --each --follow --number camera/list --node".split(' '))
            .arg(basin.fleet.node("r1").dir())
            .current_dir(basin.path(""))
            .stdout(Stdio::null())
            .spawn()
            .unwrap();
        for file in files {
            basin.write(&format!("camera/{file}"), file);
            basin.until("r1", &format!("ls -a file={file} --json"), |it| it.names().len() == 1);
        }
        feed.kill().and_then(|()| feed.wait()).unwrap();
        assert_eq!(basin.run("r1", &format!("get {last}")).out, files[files.len() - 1]);
    };
    fs::create_dir(basin.path("camera")).unwrap();
    feed_until(&["09.15.img", "09.15.lbl", "09.40.img"], "raw/1.img");
    fs::remove_file(basin.path("camera/09.15.img")).unwrap();
    feed_until(&["08.00.img"], "raw/2.img");
    let names = ["raw/0.img", "raw/0.lbl", "raw/1.img", "raw/2.img"];
    assert_eq!(basin.run("r1", "ls --json").names(), names);
    assert_eq!(basin.read("camera/list"), "09.15\n09.40\n08.00\n");
}

#[test]
fn new_files_are_put_before_those_that_are_saved_already() {
    let basin = Basin::of(2);
    basin.write("camera/a", "old");
    basin.run("r1", "put raw camera --each --wait").exits(0);
    basin.write("camera/b", "new");
    let stored = basin.run("r1", "put raw camera --each --json").exits(0).json()["stored"].take();
    assert_eq!([&stored[0]["name"], &stored[1]["name"]], ["raw/b", "raw/a"]);
}

#[test]
fn a_list_that_an_editor_has_saved_gives_the_same_numbers() {
    let basin = Basin::of(1);
    for file in ["a", "b", " c "] {
        basin.write(&format!("camera/{file}.img"), file);
    }
    let lists = ["b\na", "b\ra\r", "\u{feff}b \r\na\t\r\n", "\nb\n \na\n\n\n"];
    for (k, list) in lists.into_iter().enumerate() {
        basin.write("list", list);
        for _ in 0..2 {
            basin.run("r1", &format!("put {k} camera --each --number list")).exits(0);
        }
        let files = [0, 1, 2].map(|it| basin.run("r1", &format!("get {k}/{it}.img")).out);
        assert_eq!(files, ["b", "a", " c "], "{list:?}");
        assert_eq!(basin.run("r1", &format!("ls {k}/ --json")).names().len(), 3);
    }
}

/// Puts the folder `camera` under a wrapper, and gives the exit code.
fn put_under(basin: &Basin, wrapper: &[&str]) -> Option<i32> {
    let mut put = Command::new(wrapper[0]);
    put.args(&wrapper[1..]).arg(env!("CARGO_BIN_EXE_corvid"));
    put.args("put raw camera --each --number list --node".split(' '));
    put.arg(basin.fleet.node("r1").dir()).current_dir(basin.path(""));
    put.output().unwrap().status.code()
}

#[test]
fn a_list_that_cannot_grow_skips_no_number() {
    let basin = Basin::of(1);
    basin.write("camera/first-frame.img", "pixels");
    let full = ["sh", "-c", "trap '' XFSZ; exec prlimit --fsize=5 \"$@\"", "sh"];
    assert_ne!(put_under(&basin, &full), Some(0));
    basin.run("r1", "put raw camera --each --number list").exits(0);
    assert_eq!(basin.run("r1", "ls --json").names(), ["raw/0.img"]);
}

#[test]
fn another_users_files_are_watched_together_though_their_times_lie_ahead() {
    let basin = Basin::of(1);
    let mut are_foreign = true;
    for file in (0..30).map(|k| format!("camera/{k}.img")) {
        basin.write(&file, &file);
        let tomorrow = SystemTime::now() + Duration::from_secs(86_400);
        File::open(basin.path(&file)).unwrap().set_modified(tomorrow).unwrap();
        are_foreign &= std::os::unix::fs::chown(basin.path(&file), Some(65534), None).is_ok();
    }
    // One after another they would take five minutes. Only root can set this up.
    let wrapper = ["timeout", "100", "setpriv", "--bounding-set=-lease", "--inh-caps=-lease"];
    assert_eq!(put_under(&basin, &wrapper[..if are_foreign { 5 } else { 2 }]), Some(0));
}

#[test]
fn a_file_rests_though_its_writer_sets_its_time_back() {
    let basin = Basin::of(1);
    let began = Instant::now();
    basin.write("camera/frame", "part");
    let frame = File::open(basin.path("camera/frame")).unwrap();
    frame.set_modified(SystemTime::UNIX_EPOCH).unwrap();
    basin.run("r1", "put raw camera --each").exits(0);
    assert!(began.elapsed() > Duration::from_millis(1900), "{:?}", began.elapsed());
}

#[test]
fn the_handle_that_has_just_written_a_file_binds_no_empty_name() {
    let basin = Basin::of(1);
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(b"spectrum").unwrap();
    let put = basin.command("put raw -").stdin(file).output().unwrap();
    assert_eq!(put.status.code(), Some(2));
    assert!(basin.run("r1", "ls --json").names().is_empty());
}

/// Follows the folder `camera`, with standard error in the file `log`.
fn follow(basin: &Basin, options: &str) -> Child {
    let mut command = basin.command(&format!("put raw camera --each --follow {options}"));
    command.stdout(Stdio::null()).stderr(File::create(basin.path("log")).unwrap());
    command.spawn().unwrap()
}

fn exit_of(mut follower: Child) -> Option<i32> {
    let began = Instant::now();
    while follower.try_wait().unwrap().is_none() && began.elapsed() < Duration::from_secs(60) {
        std::thread::sleep(Duration::from_millis(50));
    }
    follower.kill().and_then(|()| follower.wait()).unwrap().code()
}

#[test]
fn a_follower_names_an_odd_file_once_and_never_says_that_it_changed_nothing() {
    let basin = Basin::of(1);
    basin.write("camera/0.png", "0");
    std::os::unix::fs::symlink("0.png", basin.path("camera/latest.png")).unwrap();
    let mut follower = follow(&basin, "--json");
    let ended = std::cell::RefCell::new(&mut follower);
    for count in [1, 2] {
        basin.until("r1", "ls --json", |it| {
            assert_eq!(ended.borrow_mut().try_wait().unwrap(), None, "{}", basin.read("log"));
            it.names().len() >= count
        });
        basin.write(&format!("camera/{count}.png"), "frame");
    }
    fs::rename(basin.path("camera"), basin.path("gone")).unwrap();
    assert_eq!(exit_of(follower), Some(1));
    assert_eq!(basin.read("log").matches("latest.png").count(), 1);
}

#[test]
fn a_follower_ends_once_its_credential_is_refused() {
    let basin = Basin::of(1);
    basin.write("camera/0.png", "0");
    basin.write("revoked", "0123456789abcdef0123456789abcdef");
    assert_eq!(exit_of(follow(&basin, "--credential revoked")), Some(4));
}
