//! Programs that do with their paths what works by hand, where those are plain names in one folder.

use std::fs;
use std::process::Command;

use corvid_protocol::fleet::Kind;
use tempfile::TempDir;

use crate::refusals::NO_NAMESPACES;
use crate::rig::{Rig, every_layout, kind, play, sh, text};

/// Each gets `raw/a.img` and `raw/a.hdr`, and hides its errors.
const NAMING: [&str; 15] = [
    "mkdir -p ./${1%/*}/d/e && cat $(realpath -e ./${1%%.*}.hdr)",
    "cat ${1%%.*}.hdr",
    "python3 -c 'import sys; print(open(sys.argv[1].split(\".\")[0] + \".hdr\").read())' $1",
    "[ -f ./$2 ] && echo found",
    "python3 -c 'import glob, sys; print(len(glob.glob(\"./\" + sys.argv[1][:-3] + \"*\")))' $1",
    "here=$PWD; cat $here/$2",
    "here=$(pwd); cat $here/${1%%.*}.hdr",
    "mkdir inner; cd inner; cat ../$2",
    "touch x; here=$PWD; echo * | sed s/raw.//; cat $here/$2",
    "mkdir proc; echo $?; cat $PWD/$2",
    "cat ./$2; mkdir proc; echo $?",
    "rm -rf proc; mkdir proc; echo $?; cat ${1%%.*}.hdr",
    "[ -e proc ]; echo $?; cat ${1%%.*}.hdr",
    "sleep 1.3; cat ./$2; sleep 1.3",
    r#"echo 'int main(int n, char **a) { char p[999]; sprintf(p, "./%s", a[1]); puts(access(p, 0) ? "no" : "yes"); }' |
    cc -include stdio.h -include unistd.h -x c -; ./a.out $2"#,
];
/// These use the name `proc`, or hide a listing. Only the first three cut a path, and only the last three join one.
const CLASHING: [&str; 8] = [
    "mkdir -p proc; cp $2 proc; python3 -c 'import os; print(*os.walk(\"proc\"))'; cat ${1%%.*}.hdr",
    "python3 -c 'import os; print(*os.walk(\"proc\"))'; cat ${1%%.*}.hdr",
    "mkdir -p proc; cp $2 proc; find -L proc | sort; rm -r proc; cat ${1%%.*}.hdr",
    "mkdir -p proc; cp $2 proc; tar ch proc | tar t; rm -r proc",
    "python3 -c 'import os; print(*os.walk(\"proc\"))'; echo none",
    "python3 -c 'import os; print(*os.walk(\"proc\"))'; cat ./$2",
    "mkdir -p proc; cp $2 proc; ls proc; cat ./$2",
    "touch x; echo * | sed s/raw.//; cp -a ./${1%/*}/. .; cat a.hdr",
];
const NAMING_IN_RUNTIMES: [&str; 2] = [
    "node -p 'fs.existsSync(path.join(\".\", process.argv[1]))' $2",
    "echo 'class T { public static void main(String[] a) {
    System.out.println(new java.io.File(System.getProperty(\"user.dir\"), a[0]).length()); } }' > T.java; java T.java $2",
];
const MOVING: [&str; 8] = [
    "ln $1 x; wc -c < x",
    "mv $1 x; wc -c < x; [ -e $1 ]; echo $?",
    "perl -e 'rename shift, x' $1; wc -c < x",
    "rm $1; [ -e $1 ]; echo $?",
    "sed -i 1d $1; head -n 1 $1",
    "cd ${1%/*}; mv a.img b.img; ls",
    "echo new > x; perl -e 'rename x, shift' $1; wc -c < $1",
    "gzip -1 $1; ls ${1%/*}",
];

fn by_hand(script: &str, inputs: &[(&str, &[u8])]) -> String {
    let folder = TempDir::new().unwrap();
    fs::create_dir(folder.path().join("raw")).unwrap();
    inputs.iter().try_for_each(|(name, bytes)| fs::write(folder.path().join(name), bytes)).unwrap();
    let mut shell = Command::new("sh");
    shell.args(["-c", script, "sh"]).args(inputs.iter().map(|it| it.0));
    let output = shell.env("PATH", "/usr/bin:/bin:/usr/local/bin").current_dir(&folder).output();
    String::from_utf8(output.unwrap().stdout).unwrap()
}

/// As a program that prints, and as one that has an output.
fn forms(script: &str) -> [Kind; 2] {
    [("exec", "sh"), ("exec > $0", "{output}")].map(|(first, name)| {
        kind(&["sh", "-c", &format!("{first} 2> /dev/null; {script}; :"), name, "{inputs}"])
    })
}

async fn compare(rigs: &[Rig], scripts: &[&str], image: &[u8]) {
    let inputs = [("raw/a.img", image), ("raw/a.hdr", b"bands")];
    for script in scripts {
        let right = by_hand(script, &inputs);
        assert!(!right.is_empty(), "{script}");
        for (layout, rig) in rigs.iter().enumerate() {
            for program in forms(script) {
                let given = text(rig.run(&program, &inputs).await);
                assert_eq!(given, right, "layout {layout}: {:?}", program.command);
            }
        }
    }
}

pub async fn paths_can_be_cut_and_joined_as_by_hand() {
    compare(&every_layout(), &NAMING, b"pixels").await;
}

pub async fn paths_can_be_cut_and_joined_without_namespaces() {
    play("naming", NO_NAMESPACES);
}

pub async fn naming(rig: Rig) {
    compare(&[rig], &NAMING, b"pixels").await;
}

pub async fn paths_can_be_cut_and_joined_on_a_disk_that_forgets_failed_lookups() {
    let memory = TempDir::new_in("/dev/shm").unwrap();
    // That one which joins cannot take the name `proc` there is a known issue.
    let clashes = |it: &&str| it.contains("mkdir proc") && !it.starts_with("rm -rf proc");
    let scripts = Vec::from_iter(NAMING.into_iter().filter(|it| !clashes(it)));
    compare(&[Rig::on_disk(memory.path())], &scripts, b"pixels").await;
}

pub async fn no_program_sees_the_link_or_gets_dots_for_walking_past_it() {
    let memory = TempDir::new_in("/dev/shm").unwrap();
    let mut rigs = Vec::from(every_layout());
    rigs.push(Rig::on_disk(memory.path()));
    let walks = "python3 -c 'import os; print(sum(len(it[2]) for it in os.walk(\".\")) < 9)'; cat ${1%%.*}.hdr";
    compare(&rigs, &[&CLASHING[..], &[walks]].concat(), b"pixels").await;
}

pub async fn on_a_disk_a_scratch_folder_named_proc_hides_no_join() {
    let scripts = [
        "rm -rf proc; mkdir proc; cat ./$2; rm -r proc",
        "mkdir proc || exit; cat $PWD/$2; rmdir proc",
        "rm -rf proc; cat ./$2; mkdir proc",
        "rm -rf proc; mkdir proc; cat ${1%%.*}.hdr; rm -r proc; ls | grep -v raw",
    ];
    compare(&every_layout()[1..], &scripts, b"pixels").await;
}

pub async fn a_traced_try_sees_a_join_to_tmpdir() {
    let program = sh("rm -rf proc; cat $TMPDIR/$1 > $0; mkdir proc");
    for rig in every_layout() {
        assert_eq!(text(rig.run(&program, &[("raw/a", b"1")]).await), "1");
    }
}

pub async fn a_program_that_removes_its_working_folder_can_join_or_cut() {
    let scripts = ["cat ./$2", "cat ${1%%.*}.hdr"].map(|it| format!("{it}; rm -r \"$(pwd -P)\""));
    let open = Rig::with(|_, it| it.sandbox = false);
    compare(&[open], &scripts.each_ref().map(|it| &**it), b"pixels").await;
}

pub async fn real_paths_are_the_same_on_every_node_that_has_namespaces() {
    let (program, large) = (sh("realpath . $1 $0 $HOME > $0; echo $PWD >> $0"), vec![0; 17 << 20]);
    let expected = "@/work\n@/data/0/a\n@/made/output\n@/work\n@/work\n".replace('@', "/proc/fs");
    for rig in [Rig::new(), Rig::with(|_, it| it.file_bytes = 0)] {
        for input in [&b"1"[..], &large, b"1"] {
            assert_eq!(text(rig.run(&program, &[("a", input)]).await), expected);
        }
    }
}

pub async fn java_and_node_can_join_their_paths() {
    compare(&[Rig::new()], &NAMING_IN_RUNTIMES, b"pixels").await;
}

pub async fn small_inputs_can_be_linked_moved_and_edited() {
    compare(&every_layout(), &MOVING, b"1\n2\n").await;
}

pub async fn no_signal_hides_that_an_input_is_moved() {
    let script = r#"perl -e 'use Time::HiRes "ualarm"; $SIG{ALRM} = sub {}; ualarm 100, 100;
        for (1 .. 20000) { rename a, b; $!{ENOENT} or exit } ualarm 0; print rename shift, x' $1"#;
    compare(&[Rig::new()], &[script], &vec![b'3'; 17 << 20]).await;
}

/// Its calls to rename are interrupted.
const SIGNALLED: &str = r#"perl -e 'use Time::HiRes "ualarm"; $SIG{ALRM} = sub {}; ualarm 100, 100;
    rename a, b for 1 .. 20000; ualarm 0'"#;

pub async fn no_signal_takes_the_sorted_inputs_away() {
    let script = format!("{SIGNALLED}; stat -fc %T ${{1%/*}} >> $0");
    let inputs = [("raw/a", &vec![b'3'; 17 << 20][..])];
    let rig = Rig::new();
    assert_eq!(text(rig.run(&sh(&script), &inputs).await), "tmpfs\n");
    // Nothing tells whether a move has put that file there.
    let unsure = rig.run(&sh(&format!("{script}; touch $1.lock")), &inputs).await;
    assert!(format!("{unsure:?}").contains("whether it moves"), "{unsure:?}");
}

pub async fn a_copy_under_the_path_of_an_input_is_not_that_input() {
    let copy = "mkdir -p ./${1%/*}; tr 1 9 > ./$1 < $1; cat $1 ./$1 > $0";
    let inputs = [("raw/a", &b"1\n"[..])];
    for rig in every_layout() {
        assert_eq!(text(rig.run(&sh(copy), &inputs).await), "1\n9\n");
        // A check may or may not see the copy.
        let brief = rig.run(&sh(&format!("{copy}; rm ./$1")), &inputs).await;
        if !format!("{brief:?}").contains("under another folder") {
            assert_eq!(text(brief), "1\n9\n");
        }
    }
}

pub async fn an_input_under_another_name_or_none_is_no_output() {
    let inputs = [("raw/a", &vec![b'3'; 17 << 20][..])];
    for script in ["ln $1 $1.txt; exec < $1.txt", "exec < $1; rm $1; sleep 0.5"] {
        let mut kind = sh(&format!("{script}; wc -c > $0"));
        kind.limits.output_bytes = Some(1 << 20);
        assert_eq!(text(Rig::new().run(&kind, &inputs).await), "17825792\n", "{script}");
    }
}

pub async fn large_inputs_can_be_linked_moved_and_edited() {
    let image = [&b"1\n2\n"[..], &vec![b'3'; 17 << 20]].concat();
    let unshelved = Rig::with(|_, it| it.checkpoints.bytes = 0);
    compare(&[Rig::new(), unshelved], &MOVING, &image).await;
}
