//! Programs that go by the names of files.

use std::future::pending;
use std::io::Cursor;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use corvid_protocol::fleet::{Kind, Limits};
use corvid_protocol::io::Job;
use corvid_runner::{Bundle, Input, Installed};

use crate::job::job;
use crate::rig::{Rig, bash, bytes, every_layout, fails, kind, sh, text};

/// Prints each input's path below its tree, and what the world file beside the first holds.
fn with_companion() -> Kind {
    let script = r#"for it; do echo "${it#*/data/}"; done; cat "${1%.png}.pgw""#;
    kind(&["sh", "-ec", script, "sh", "{inputs}"])
}

async fn site(rig: &Rig) -> Vec<u8> {
    bytes(rig.sh("mkdir -p $0/d; echo pixels > $0/d/a.png; echo inner > $0/d/a.pgw").await)
}

/// Inputs without a path in them are given whole.
fn of_folders(inputs: &[(&str, &[u8])], folders: &[(usize, &str)]) -> Job {
    let mut job = job("task", inputs);
    for &(position, path) in folders {
        job.inputs[position].1.blob.tree = true;
        job.files.extend((!path.is_empty()).then(|| (position, path.to_owned())));
    }
    job
}

pub async fn an_input_has_its_own_name_beside_its_companions() {
    let (long, large) = ("é".repeat(125), vec![0; 17 << 20]);
    for rig in every_layout() {
        for (stem, pixels) in [
            ("raw/1/a", &b"pixels"[..]),
            ("raw/1/a@20270110", &large),
            ("-r f/it's $a *@2x", b""),
            (&long, b""),
        ] {
            let (image, world) = (format!("{stem}.png"), format!("{stem}.pgw"));
            let inputs = [(&*image, pixels), (&world, b"placed")];
            let printed = text(rig.run(&with_companion(), &inputs).await);
            assert_eq!(printed, format!("0/{stem}.png\n0/{stem}.pgw\nplaced"));
        }
        let dated = rig.run(&kind(&["basename", "{inputs}"]), &[("wind@20270110", b"")]).await;
        assert_eq!(text(dated), "wind@20270110\n");
        let site = site(&rig).await;
        let inputs = [("site", &site[..]); 2];
        let job = of_folders(&inputs, &[(0, "d/a.png"), (1, "d/a.pgw")]);
        let printed = text(rig.run_job(&job, &with_companion(), &inputs).await);
        assert_eq!(printed, "0/site/d/a.png\n0/site/d/a.pgw\ninner\n");
        let cuts = kind(&["sh", "-c", "cd /; cat ${1%%.*}.hdr > $0", "{output}.txt", "{inputs}"]);
        assert_eq!(text(rig.run(&cuts, &[("a.img", b""), ("a.hdr", b"bands")]).await), "bands");
    }
}

pub async fn inputs_whose_names_collide_stay_apart() {
    let rig = Rig::new();
    let site = site(&rig).await;
    let inputs = [
        ("a", &b"1\n"[..]),
        ("a", b"2\n"),
        ("a", b"1\n"),
        ("a/b", b"3\n"),
        ("site", &site),
        ("site/more", b"4\n"),
        ("site", &site),
        ("site/d/a.pgw", b"5\n"),
    ];
    let job = of_folders(&inputs, &[(4, ""), (6, "d/a.pgw")]);
    let script = "for it; do echo ${it#*/data/} $(find $it -type f | xargs cat); done";
    let printed = rig.run_job(&job, &kind(&["sh", "-c", script, "sh", "{inputs}"]), &inputs).await;
    let expected = "0/a 1\n1/a 2\n0/a 1\n2/a/b 3\n0/site inner pixels\n1/site/more 4\n\
        1/site/d/a.pgw inner\n2/site/d/a.pgw 5\n";
    assert_eq!(text(printed), expected);
}

pub async fn what_a_reader_writes_beside_its_input_is_thrown_away() {
    let makes = "import sqlite3, sys; c = sqlite3.connect(sys.argv[1])
c.executescript('pragma journal_mode = wal; create table t(a); insert into t values (7)'); c.close()";
    let reads = "import glob, os, sqlite3, sys
path = (sys.argv[1:] or glob.glob('../in/*'))[0]; print(len(os.listdir(os.path.dirname(path))))
print(*sqlite3.connect(f'file:{path}?mode=ro', uri=True).execute('select a from t'))
os.mkdir(path + '.index'); open(path + '.index/log', 'x')";
    for rig in every_layout() {
        let small = bytes(rig.run(&kind(&["python3", "-c", makes, "{output}.db"]), &[]).await);
        let large = [&small[..], &vec![0; 17 << 20]].concat();
        for database in [&small, &large, &small] {
            for words in [&["python3", "-c", reads, "{inputs}"][..], &["python3", "-c", reads]] {
                assert_eq!(text(rig.run(&kind(words), &[("a.db", database)]).await), "1\n(7,)\n");
            }
        }
    }
}

pub async fn a_second_try_finds_the_inputs_as_the_first_did() {
    let rig = Rig::with(|_, settings| settings.file_bytes = 1_000_000);
    let outgrows = "head -c 2M /dev/zero > f; while [ $(stat -f -c %b ..) = $(stat -f -c %b /dev/shm) ]; do sleep 0.01; done";
    let locks = format!("set -e; stat -c %Y ${{1%/*}} > $0; mkdir $1.lock; {outgrows}");
    assert_eq!(text(rig.run(&sh(&locks), &[("a", b"1")]).await), "946684800\n");
    for change in ["echo 2 >> $1", "rm $1", "printf 2 > a; touch -r $1 a; cp -p a $1"] {
        let program = sh(&format!("cat $1 > $0; {change}; {outgrows}"));
        assert_eq!(text(rig.run(&program, &[("a", b"1")]).await), "1");
    }
}

pub async fn the_files_of_one_folder_come_from_one_reading() {
    for rig in every_layout() {
        let (site, readings) = (site(&rig).await, Arc::new(AtomicUsize::new(0)));
        let inputs = [("site", &site[..]); 2];
        let open = |_| {
            let (site, readings) = (site.clone(), readings.clone());
            Input::reader(move || {
                readings.fetch_add(1, SeqCst);
                Ok(Cursor::new(site.clone()))
            })
        };
        let cat = kind(&["cat", "{inputs}"]);
        let job = of_folders(&inputs, &[(0, "d/a.png"), (1, "d/a.pgw")]);
        let printed = rig.runner.run(&job, &cat, inputs.map(open).into(), pending()).await;
        assert_eq!((&*text(printed), readings.load(SeqCst)), ("pixels\ninner\n", 1));
        let job = of_folders(&inputs, &[(0, "d/a.png"), (1, "d/b")]);
        fails(rig.run_job(&job, &cat, &inputs).await, "holds no file \"d/b\"");
    }
}

pub async fn files_beside_inputs_count_as_scratch_files() {
    let limits = Limits { output_bytes: Some(1_000_000), ..Limits::default() };
    let inputs = [("a", &vec![0; 2_000_000][..])];
    for rig in every_layout() {
        bytes(rig.run(&Kind { limits, ..sh("touch $0 $1.lock") }, &inputs).await);
        for copy in ["cp", "cp -p"] {
            let program = Kind { limits, ..sh(&format!("touch $0; {copy} $1 $1.index")) };
            fails(rig.run(&program, &inputs).await, "output limit");
        }
    }
}

pub async fn an_input_that_is_linked_or_moved_is_no_scratch_file() {
    let limits = Limits { output_bytes: Some(1_000_000), ..Limits::default() };
    for size in [2_000_000, 17 << 20] {
        let inputs = [("a", &vec![0; size][..])];
        for rig in every_layout() {
            let run = async |script| rig.run(&Kind { limits, ..sh(script) }, &inputs).await;
            for script in ["ln $1 x; wc -c < x > $0", "mv $1 x; wc -c < x > $0"] {
                assert_eq!(text(run(script).await), format!("{size}\n"), "{script}");
            }
            fails(run("mv $1 x; head -c 2M /dev/zero >> x; touch $0 y").await, "output limit");
            fails(run("mv $1 $0").await, "output limit");
        }
    }
}

pub async fn the_output_has_the_extension_that_the_command_gives_it() {
    for rig in every_layout() {
        for (words, expected) in [
            (&["sh", "-c", "echo ${0##*/} > $0", "{output}.tar.gz"][..], "output.tar.gz\n"),
            (&["sh", "-c", "cd /; echo 1 > ${0#*=}", "--out={output}.png"], "1\n"),
            (&["sh", "-c", "out=$PWD/$0; cd /; echo 1 > ${out%%.png}.png", "{output}.png"], "1\n"),
            (&["sh", "-c", "echo 1 > {output}.png && mv {output}.png {output}"], "1\n"),
            (&["sh", "-c", "echo 1 > '{output}.tmp'; mv {output}.tmp {output}.png;"], "1\n"),
        ] {
            assert_eq!(text(rig.run(&kind(words), &[]).await), expected, "{words:?}");
        }
    }
}

pub async fn a_side_file_that_would_be_dropped_fails_the_run() {
    for rig in every_layout() {
        for (output, script, cure) in [
            ("{output}.png", "echo > $0; echo > $0.aux.xml", "as with {output}/output.png"),
            ("{output}.img", "echo > $0; echo > ${0%%.*}.hdr", "left output.hdr"),
            ("{output}", "echo > $0; echo > $(dirname $0)/material.mtl", "left material.mtl"),
            ("{output}/", "echo > $0/a; echo > ${0%/}.hdr", "left output.hdr"),
            ("{output}", "echo > $0.npy", "put {output}.npy in the kind's command"),
        ] {
            fails(rig.run(&kind(&["sh", "-c", script, output]), &[]).await, cure);
        }
        assert_eq!(text(rig.sh("touch $0.lock; ls ${0%/*} > $0").await), "output\noutput.lock\n");
    }
}

pub async fn a_bundle_has_one_path_wherever_it_lies() {
    for rig in every_layout() {
        let folder = rig.path("0a1b");
        let path = folder.to_str().unwrap();
        std::fs::create_dir(&folder).unwrap();
        // A file that this process wrote could still be open in another thread's child.
        let write = format!("printf '#!/bin/sh\\necho $0 $1 $LIB' > {path}/p; chmod +x {path}/p");
        bytes(Rig::with(|_, it| it.sandbox = false).run(&bash(&write), &[]).await);
        let mut program = kind(&[&format!("{path}/p"), &format!("--in={path}/a")]);
        program.environment.insert("LIB".into(), format!("{path}/lib"));
        program.readable.push(folder.clone());
        let installed = Installed { kind: &program, bundle: Some(Bundle { folder, state: 0 }) };
        let job = job("task", &[]);
        let printed = rig.runner.run(&job, installed, Vec::new(), pending()).await;
        assert_eq!(
            text(printed),
            "@/p --in=@/a @/lib\n".replace('@', "/proc/thread-self/fd/997/bundle/0a1b")
        );
    }
}
