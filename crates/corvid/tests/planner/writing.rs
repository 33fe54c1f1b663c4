//! What `get` leaves in a folder, when it is stopped or run again.

use std::fs;
use std::process::Command;

use crate::support::Basin;

impl Basin {
    /// Runs `get` so that any sync kills it, which is when a power cut would find it unsynced.
    fn get_until_it_syncs(&self, words: &str) {
        let source = "#include <linux/filter.h>
            #include <linux/seccomp.h>
            #include <sys/prctl.h>
            #include <sys/syscall.h>
            __attribute__((constructor)) static void die_at_sync(void) {
                struct sock_filter steps[] = {
                    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
                    BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_fsync, 2, 0),
                    BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_syncfs, 1, 0),
                    BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
                    BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS),
                };
                prctl(PR_SET_DUMPABLE, 0);
                prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
                prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){5, steps});
            }";
        self.write("cut.c", source);
        let mut cc = Command::new("cc");
        cc.args(["-shared", "-fPIC", "-o", "cut.so", "cut.c"]).current_dir(self.path(""));
        assert!(cc.status().unwrap().success());
        let status = self.command(words).env("LD_PRELOAD", self.path("cut.so")).status();
        assert_eq!(status.unwrap().code(), None, "{words}");
    }

    fn listed(&self, folder: &str) -> Vec<String> {
        let name = |entry: fs::DirEntry| entry.file_name().into_string().unwrap();
        let mut names =
            Vec::from_iter(fs::read_dir(self.path(folder)).unwrap().flatten().map(name));
        names.sort();
        names
    }
}

#[test]
fn nothing_gets_its_name_before_it_is_synced_and_the_next_get_clears_up() {
    let basin = Basin::of(2);
    basin.write("tree/a", "grain");
    basin.run("r1", "put raw/tree tree").exits(0);
    basin.put("r1", "raw/file", "frame");
    for (words, folder, names) in [
        ("get raw/file -o one/file", "one", &["file"][..]),
        ("get raw/tree -o two/tree", "two", &["tree"]),
        ("get --prefix raw/ -o all", "all/raw", &["file", "tree"]),
    ] {
        basin.get_until_it_syncs(words);
        let left = basin.listed(folder);
        assert!(
            matches!(&left[..], [drafts] if drafts.starts_with(".corvid-")),
            "{words}: {left:?}"
        );
        basin.run("r1", words).exits(0);
        assert_eq!(basin.listed(folder), names);
    }
}

#[test]
fn a_dataset_makes_way_when_its_name_becomes_a_folder_of_others() {
    let basin = Basin::of(2);
    basin.write("tree/a", "grain");
    basin.run("r1", "put s/mesh tree").exits(0);
    for name in &["s/site", "s/mine"] {
        basin.put("r1", name, "summary");
    }
    basin.run("r1", "get --prefix s/ -o out").exits(0);
    basin.write("out/s/mine", "edited");
    for name in &["s/site/0", "s/mesh/0", "s/mine/0"] {
        basin.put("r1", name, "part");
    }
    basin.run("r1", "get --prefix s/ -o out").exits(1).says("s/mine/0");
    assert_eq!(basin.listed("out/s/mesh"), ["0"]);
    let files = ["site/0", "site.result", "mesh.result/a", "mine"];
    let read = files.map(|file| basin.read(&format!("out/s/{file}")));
    assert_eq!(read, ["part", "summary", "grain", "edited"]);
}
