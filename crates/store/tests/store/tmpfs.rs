//! A small file system to fill, in a mount namespace of the test's own. It needs no privilege.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

const INSIDE: &str = "CORVID_TEST_NAMESPACE";

/// Runs the calling test again in a new namespace, and is true in that run only.
pub fn in_own_namespace() -> bool {
    if std::env::var_os(INSIDE).is_some() {
        return true;
    }
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount"]).arg(std::env::current_exe().unwrap());
    command.args(["--exact", std::thread::current().name().unwrap()]).env(INSIDE, "1");
    let output = command.output().expect("the full-disk tests need `unshare`");
    let [printed, errors] = [&output.stdout, &output.stderr].map(|b| String::from_utf8_lossy(b));
    assert!(printed.contains("running 1 test"), "this test needs user namespaces: {errors}");
    assert!(output.status.success() && printed.contains(" 1 passed"), "{printed}");
    false
}

/// 16 MB, mounted until it is dropped.
pub struct Tmpfs(PathBuf);

impl Tmpfs {
    pub fn mount(at: &Path) -> Self {
        Self::mount_with(at, "size=16m")
    }

    pub fn mount_with(at: &Path, options: &str) -> Self {
        std::fs::create_dir_all(at).unwrap();
        let mut mount = Command::new("mount");
        assert!(
            mount.args(["-t", "tmpfs", "-o", options, "tmpfs"]).arg(at).status().unwrap().success()
        );
        Self(at.into())
    }

    pub fn filler(&self) -> PathBuf {
        self.0.join("filler")
    }

    /// Takes every byte that is left.
    pub fn fill(&self) {
        let mut file =
            std::fs::File::options().append(true).create(true).open(self.filler()).unwrap();
        while file.write_all(&[1; 4096]).is_ok() {}
    }
}

impl Drop for Tmpfs {
    fn drop(&mut self) {
        Command::new("umount").arg("--lazy").arg(&self.0).status().ok();
    }
}
