//! A file system on a loop device that can lose its power, or fail to write. It needs root.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::{TempDir, tempdir};

use crate::support::overwrite;

pub struct Device(TempDir);

impl Device {
    pub fn new() -> Self {
        Self::made_by("mkfs.ext4 -q -b 4096 -E lazy_itable_init=0")
    }

    pub fn btrfs() -> Self {
        Self::made_by("mkfs.btrfs -q")
    }

    /// The image lies in a tmpfs of its own.
    fn made_by(mkfs: &str) -> Self {
        let device = Self(tempdir().unwrap());
        device.run("mkdir box on; mount -t tmpfs -o size=300M tmpfs box");
        device.run(&format!("truncate -s 128M box/disk; {mkfs} box/disk > /dev/null"));
        device.run("mount -o loop box/disk on");
        device
    }

    pub fn sync(&self) {
        self.run("sync -f on");
    }

    /// Takes every block that is left.
    pub fn fill(&self) {
        for size in ["1M", "4k"] {
            self.sync();
            self.run(&format!("! dd if=/dev/zero bs={size} >> on/filler 2> /dev/null"));
        }
        self.sync();
    }

    /// Maps these blocks of a file to the device's last, and cuts those off.
    pub fn lose_blocks(&self, file: &str, blocks: &[u64]) {
        self.unmount();
        for (block, place) in blocks.iter().zip((0..32768).rev()) {
            self.run(&format!(
                "debugfs -w -R 'bmap /data/{file} {block} {place}' box/disk > /dev/null 2>&1"
            ));
        }
        self.run(&format!(
            "e2fsck -fy box/disk > /dev/null 2>&1 || [ $? = 1 ]
            mount -o loop box/disk on
            truncate -s -{} box/disk; losetup -c $(findmnt -no SOURCE on)",
            4096 * blocks.len()
        ));
    }

    pub fn data(&self) -> PathBuf {
        self.0.path().join("on/data")
    }

    /// A copy of the image that is taken while it is mounted has only what reached the "disk".
    /// `user` is dropped between the cut and the next mount.
    pub fn cut_power<T>(&self, user: T) {
        self.run("cp box/disk box/cut");
        drop(user);
        self.unmount();
        self.run("mv box/cut box/disk; mount -o loop box/disk on");
    }

    /// Makes writes to free blocks fail: they become holes in the image, and the tmpfs is filled.
    /// The journal still works, so the file system stays writable.
    pub fn fail(&self) {
        self.run("sync -f on; fallocate -l 128M box/disk; fstrim on");
        self.run("! cat /dev/zero > box/filler 2> /dev/null");
    }

    /// Drops a file's pages from the cache, as a lack of memory would.
    pub fn evict(&self, file: &str) {
        self.run(&format!("dd if=on/data/{file} iflag=nocache count=0 status=none"));
    }

    /// Changes a byte of a file's inode, or changes it back. Ext4 refuses a file whose inode fails
    /// its checksum.
    pub fn toggle_inode(&self, file: &Path) {
        let file = file.strip_prefix(self.0.path().join("on")).unwrap().display();
        self.unmount();
        self.run(&format!(
            "set -- $(debugfs -R 'imap /{file}' box/disk 2> /dev/null | grep located | tr -d ,)
            echo $(($4 * 4096 + $6 + 8)) > at"
        ));
        let at = fs::read_to_string(self.0.path().join("at")).unwrap().trim().parse().unwrap();
        let (image, mut byte) = (self.0.path().join("box/disk"), [0]);
        fs::File::open(&image).unwrap().read_exact_at(&mut byte, at).unwrap();
        overwrite(&image, at, &[byte[0] ^ 1]);
        self.run("mount -o loop box/disk on");
    }

    pub fn heal(&self) {
        self.run("rm box/filler");
    }

    /// A command that another test is starting holds copies of our descriptors for a moment.
    fn unmount(&self) {
        self.run("timeout 60 sh -c 'until umount on; do sleep 0.05; done'");
        self.release_image();
    }

    /// Each mount namespace that was made on the host meanwhile has a copy of the mount, which keeps
    /// the file system alive. Removing the folder ends those, but for one that is ending by itself.
    fn release_image(&self) {
        self.run("rmdir on; mkdir on");
        self.try_run(
            "timeout 30 sh -c 'while losetup -j box/disk | grep -q .; do sleep 0.05; done'",
        );
    }

    fn try_run(&self, script: &str) -> bool {
        Command::new("sh").args(["-ec", script]).current_dir(&self.0).status().unwrap().success()
    }

    fn run(&self, script: &str) {
        assert!(self.try_run(script), "{script}");
    }
}

impl Drop for Device {
    fn drop(&mut self) {
        self.try_run("umount -l on box");
    }
}
