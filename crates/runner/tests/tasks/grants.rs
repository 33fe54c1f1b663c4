//! A kind lists and reads what it was granted and nothing else, whatever the layout and the words.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use corvid_protocol::fleet::Kind;
use corvid_runner::{Doubt, view};
use tempfile::TempDir;

use crate::disks::warden_of_waiting_task;
use crate::refusals::NO_NAMESPACES;
use crate::rig::{Rig, awaiting, bash, doubt, is_given_up, kind, plain, play, text};

fn arrange(root: &Path, script: &str) {
    let status = Command::new("sh").args(["-ec", script]).current_dir(root).status().unwrap();
    assert!(status.success(), "{script}");
}

/// Ways to make `node/data`, where `disk` is readable.
const LAYOUTS: [&str; 8] = [
    "mkdir node/data",
    "mkdir disk/a/data; ln -s ../disk/a/data node/data",
    "mkdir disk/a/data node/data; mount --bind disk/a/data node/data",
    "mkdir disk/a/data; mount --bind disk/a node",
    "mkdir node/data disk/a/all; mount --bind node disk/a/all",
    "mkdir -p node/data/bytes disk/a/part; mount --bind node/data/bytes disk/a/part",
    "mkdir -p node/data/bytes disk/a/part; mount --bind disk/a/part node/data/bytes",
    "mkdir disk/a/data; mount --bind disk/a node; mount -t tmpfs none node/data",
];
const WORDS: [&str; 8] = [",", "/", "//", "/.", "/usr/..", "/dev", "/tmp", "/dev/shm/"];

pub async fn what_is_open_depends_on_neither_layout_nor_words() {
    play("layouts", "true");
}

pub async fn layouts(folder: &Path) {
    for (number, layout) in LAYOUTS.into_iter().enumerate() {
        let root = folder.join(number.to_string());
        fs::create_dir(&root).unwrap();
        arrange(&root, &format!("mkdir -p node disk/a other; {layout}; mkdir -p node/data/bytes"));
        arrange(&root, "echo 1 > disk/x.gain; echo 2 > disk/a/y.gain");
        arrange(&root, "echo secret | tee other/notes > node/data/bytes/pack");
        let rig = Rig::with(|_, settings| {
            settings.readable.push(root.join("disk"));
            settings.private.push(root.join("node/data"));
        });
        let script = format!(
            "cd {root:?}; cat disk/*.gain disk/*/*.gain; grep -rhs secret disk node other
            cat other/notes node/data/bytes/pack disk/a/*/pack disk/a/*/bytes/pack 2> /dev/null
            ls /dev 2> /dev/null; echo 3 > /tmp/a; echo 4 > /dev/shm/a; cat /tmp/a /dev/shm/a"
        );
        for word in WORDS {
            let seen = text(rig.run(&kind(&["sh", "-c", &script, word]), &[]).await);
            assert_eq!(seen, "1\n2\n3\n4\n", "{layout}; {word}");
        }
    }
}

pub async fn a_word_opens_no_secret_among_the_settings() {
    play("secret-setting", "mount -t tmpfs -o mode=755 none /usr/local/etc");
}

pub async fn secret_setting() {
    arrange("/usr/local/etc".as_ref(), "echo secret > key; chmod 600 key");
    for (word, expected) in
        [("/usr", ""), ("/usr/local/etc", ""), ("/usr/local/etc/key", "secret\n")]
    {
        let program = kind(&["sh", "-c", "cat /usr/local/etc/key; :", word]);
        assert_eq!(text(Rig::new().run(&program, &[]).await), expected, "{word}");
    }
}

pub async fn a_scratch_path_in_the_command_works_as_by_hand_whatever_is_there() {
    for scratch in ["/tmp", "/dev/shm"] {
        let (rig, left) = (Rig::new(), TempDir::new_in(scratch).unwrap());
        arrange(left.path(), "mkdir folder; echo old | tee file > folder/file");
        let name = left.path().to_str().unwrap();
        for (word, script, expected) in [
            (format!("{name}-absent"), "echo new > $0; cat $0", "new\n"),
            (format!("{name}/file"), "cat $0; echo new > $0; cat $0", "old\nnew\n"),
            (
                format!("{name}/folder"),
                "echo new | tee $0/more >> $0/file; cat $0/*",
                "old\nnew\nnew\n",
            ),
        ] {
            for _ in 0..2 {
                let program = kind(&["sh", "-c", script, &word]);
                assert_eq!(text(rig.run(&program, &[]).await), expected, "{word}");
            }
        }
        assert_eq!(text(rig.run(&bash(&format!("ls {name}; :")), &[]).await), "");
        assert_eq!(fs::read(left.path().join("file")).unwrap(), b"old\n");
    }
}

pub async fn without_namespaces_a_run_that_would_change_such_a_path_gives_no_result() {
    play("named-leftover", NO_NAMESPACES);
}

pub async fn named_leftover() {
    let (rig, left) = (Rig::new(), TempDir::new_in("/dev/shm").unwrap());
    arrange(left.path(), "echo old > file");
    let file = left.path().join("file");
    let run =
        async |script| rig.run(&kind(&["sh", "-c", script, file.to_str().unwrap()]), &[]).await;
    assert_eq!(text(run("read line < $0; echo $line").await), "old\n");
    for script in ["echo new > $0; :", "exec rm $0"] {
        let outcome = run(script).await;
        assert!(is_given_up(&outcome), "{script}: {outcome:?}");
    }
}

pub async fn no_run_begins_to_which_a_granted_path_is_closed() {
    let rig = Rig::new();
    arrange(rig.root.path(), "mkdir -p home/tables; echo 3 > home/tables/a");
    let tables = rig.path("home/tables");
    let script = format!("cat {tables:?}/*; :");
    let named = kind(&["sh", "-c", &script, tables.to_str().unwrap()]);
    for program in [Kind { readable: vec![tables.clone()], ..bash(&script) }, named] {
        for (folder, mode) in [("home", 0o600), ("home/tables", 0o300), ("home/tables", 0o600)] {
            fs::set_permissions(rig.path(folder), Permissions::from_mode(mode)).unwrap();
            let outcome = rig.run(&program, &[]).await;
            fs::set_permissions(rig.path(folder), Permissions::from_mode(0o700)).unwrap();
            assert!(is_given_up(&outcome), "{folder} {mode:o}: {outcome:?}");
            assert_eq!(plain(rig.run(&program, &[]).await), b"3\n");
        }
    }
}

pub async fn a_closed_path_in_a_scratch_folder_is_not_taken_for_the_runs_own() {
    for scratch in view::SCRATCH_FOLDERS {
        let folder = TempDir::new_in(scratch).unwrap();
        arrange(folder.path(), "mkdir -p home/tables; chmod 600 home");
        // As a node without root's rights asks.
        let granted = |name| view::as_task(|| view::is_granted(&folder.path().join(name))).unwrap();
        let answers = [granted("home/tables"), granted("absent")];
        arrange(folder.path(), "chmod 700 home");
        assert_eq!(answers, [true, false], "{scratch}");
    }
}

pub async fn neither_a_pattern_nor_a_stream_is_taken_for_a_closed_path() {
    play("patterns", "true");
}

pub async fn patterns() {
    let granted =
        |word: &str| view::words_like_paths(&kind(&["sed", word])).any(|it| view::is_granted(&it));
    arrange("/".as_ref(), "mount -t tmpfs -o mode=700 none /root; touch /root/d");
    assert!(granted("/root/d"));
    arrange("/".as_ref(), "chmod 0 /root");
    for word in ["/root/d", "/root/{print}", "/root", "/dev/stderr", "/dev/fd/2", "/proc/self/fd/1"]
    {
        assert!(!granted(word), "{word}");
    }
}

pub async fn a_run_gives_no_result_if_a_granted_path_was_away_for_a_moment() {
    play("gaps", "mount --make-rshared /");
}

pub async fn gaps(root: &Path) {
    arrange(root, "mkdir -p signs real/tables/disk image; ln -s real link");
    arrange(root, "mount --bind image real/tables/disk; echo 3 > image/a");
    let (go, tables) = (root.join("signs/go"), root.join("link/tables"));
    let rig = Rig::with(|_, settings| settings.readable.push(root.join("signs")));
    let script = format!("{}; cat {tables:?}/*/a; :", awaiting(&go));
    let mut program = kind(&["sh", "-c", &script, tables.to_str().unwrap()]);
    arrange(root, "mkdir files; touch files/gain");
    program.readable.push(root.join("files/gain"));
    arrange(
        root,
        "mkdir -p camera/tables; touch camera/frame; touch -d 2001-01-01 camera camera/*",
    );
    // Nothing tells a mode that was put back from a copy that keeps times. A second run must agree.
    let (sure, unsure) = (Some(true), Some(false));
    for (fault, cure, counts) in [
        ("touch real/tables/new real/new; rm real/new", ":", sure),
        ("mv real/tables real/t; mv real/t real/tables", ":", None),
        ("mv real r; mv r real", ":", None),
        ("mv link l; mv l link", ":", None),
        ("chmod 0 real; chmod 755 real", ":", unsure),
        ("cd files; mv gain old; touch gain; mv old gain", ":", unsure),
        ("chmod 0 files/gain; chmod 644 files/gain", ":", unsure),
        ("echo more >> files/gain", ":", sure),
        ("chmod 700 real", "chmod 755 real", None),
        ("cp -a camera/. real", ":", unsure),
        ("cp -a camera/. real", ":", unsure),
        ("mv real/tables t", "mv t real/tables", None),
        ("umount real/tables/disk; mount --bind image real/tables/disk", ":", None),
    ] {
        let operator = async {
            warden_of_waiting_task(rig.root.path()).await;
            arrange(root, fault);
            fs::write(&go, "").unwrap();
        };
        let (outcome, ()) = tokio::join!(rig.run(&program, &[]), operator);
        assert_eq!(is_given_up(&outcome), counts.is_none(), "{fault}: {outcome:?}");
        if let Some(is_sure) = counts {
            assert_eq!(doubt(&outcome) != Some(Doubt::Ways), is_sure, "{fault}");
        }
        arrange(root, cure);
        assert_eq!(text(rig.run(&program, &[]).await), "3\n", "{fault}");
        fs::remove_file(&go).unwrap();
    }
}
