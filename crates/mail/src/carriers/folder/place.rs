//! Telling a folder that has yet to be made from one whose disk is away.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

/// An empty file that tells a folder which the node has made from a bare mount point.
const MARKER: &str = ".corvid";

pub struct Place {
    pub dir: PathBuf,
    /// The node's own folder, if it lies in that.
    home: Option<PathBuf>,
    /// The device and inode of its parent, when it was last seen.
    parent: Option<(u64, u64)>,
    /// How many components the mount point of its file system had, when it was last seen.
    mount_depth: usize,
}

impl Place {
    pub fn new(dir: PathBuf, home: Option<&Path>) -> Self {
        let home = home.filter(|home| dir.strip_prefix(home).is_ok_and(|it| !it.starts_with("..")));
        Self { home: home.map(Path::to_owned), dir, parent: None, mount_depth: 0 }
    }

    /// Makes the folder if need be, unless a disk might later be mounted over it.
    pub fn reach(&mut self) -> io::Result<()> {
        if !self.dir.try_exists()? && self.mount_depth <= mount_depth(&self.dir)? {
            if self.parent.is_some() && self.parent == parent_inode(&self.dir) {
                make(&self.dir)?;
            } else if let Some(home) = &self.home {
                make_at_home(&self.dir, home)?;
            } else if self.dir.parent().is_some_and(has_entries) {
                // A bare mount point is empty.
                make(&self.dir).ok();
            }
        }
        let (depth, parent) = (mount_depth(&self.dir)?, parent_inode(&self.dir));
        if depth < self.mount_depth || !self.dir.try_exists()? {
            let cause = "its disk is away, or the folder has yet to be made";
            return Err(io::Error::new(io::ErrorKind::NotFound, cause));
        }
        self.mount_depth = depth;
        // The disk may have come or gone during the look.
        self.parent = parent.filter(|_| parent == parent_inode(&self.dir));
        Ok(())
    }
}

fn parent_inode(dir: &Path) -> Option<(u64, u64)> {
    dir.parent()?.metadata().ok().map(|it| (it.dev(), it.ino()))
}

fn make(dir: &Path) -> io::Result<()> {
    // Whoever may write in its parent may have put a link in its place since.
    let open =
        || File::options().read(true).custom_flags(libc::O_DIRECTORY | libc::O_NOFOLLOW).open(dir);
    let made = fs::create_dir(dir).map(|()| _ = open().map(|it| open_to_all(&it, 0o755)));
    made.or_else(|fault| if dir.is_dir() { Ok(()) } else { Err(fault) })
}

/// Letters are sealed, and other users carry and read them, so the node's umask must not close them.
pub(super) fn open_to_all(file: &File, mode: u32) {
    // FAT has no modes. A group's right to write stays.
    if let Ok(found) = file.metadata() {
        _ = file.set_permissions(fs::Permissions::from_mode(found.mode() | mode));
    }
}

/// Makes its parents too, each with a [`MARKER`], but nothing in what may be a bare mount point.
fn make_at_home(dir: &Path, home: &Path) -> io::Result<()> {
    // Another route must not find a new parent before that has its marker.
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let _turn = ONE_AT_A_TIME.lock();
    let missing = Vec::from_iter(dir.ancestors().take_while(|&it| it != home && !it.exists()));
    let Some(base) = missing.last().and_then(|it| it.parent()) else { return Ok(()) };
    let is_mounted =
        || -> io::Result<_> { Ok(mount_depth(base)? == base.canonicalize()?.components().count()) };
    if base == home || has_entries(base) || is_mounted()? {
        for folder in missing.into_iter().rev() {
            make(folder)?;
            if folder != dir {
                // An empty parent would stop the next try.
                fs::write(folder.join(MARKER), "").inspect_err(|_| _ = fs::remove_dir(folder))?;
            }
        }
    }
    Ok(())
}

fn has_entries(dir: &Path) -> bool {
    fs::read_dir(dir).is_ok_and(|mut entries| entries.next().is_some())
}

fn mount_depth(dir: &Path) -> io::Result<usize> {
    let nearest = dir.ancestors().find_map(|it| it.canonicalize().ok());
    let nearest = nearest.ok_or(io::ErrorKind::NotFound)?;
    let device = nearest.metadata()?.dev();
    let is_on_it = |path: &&Path| path.metadata().is_ok_and(|it| it.dev() == device);
    Ok(nearest.ancestors().take_while(is_on_it).last().map_or(0, |it| it.components().count()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_folder_is_made_where_a_disk_may_be_mounted() {
        let root = tempfile::tempdir().unwrap();
        let home = root.path().join("node");
        fs::create_dir(&home).and_then(|()| fs::create_dir(root.path().join("bare"))).unwrap();
        for (dir, is_made) in [
            ("mail/out", true),
            ("../beside", true),
            ("../bare/mail", false),
            ("../automounted/mail", false),
        ] {
            let mut place = Place::new(home.join(dir), Some(&home));
            assert_eq!([place.reach().is_ok(), place.dir.exists()], [is_made; 2], "{dir}");
        }
    }

    #[test]
    fn nor_is_one_made_on_a_bare_mount_point_at_home() {
        let home = tempfile::tempdir().unwrap();
        fs::create_dir(home.path().join("usb")).unwrap();
        let mut place = Place::new(home.path().join("usb/mail/out"), Some(home.path()));
        assert!(place.reach().is_err() && !has_entries(&home.path().join("usb")));
    }

    #[test]
    fn a_folder_that_the_node_made_is_no_mount_point_to_its_next_start() {
        let home = tempfile::tempdir().unwrap();
        let dir = home.path().join("out/peer");
        for _ in 0..2 {
            Place::new(dir.clone(), Some(home.path())).reach().unwrap();
            fs::remove_dir(&dir).unwrap();
        }
    }

    #[test]
    fn a_folder_that_is_taken_is_made_again_unless_its_parent_went_too() {
        let root = tempfile::tempdir().unwrap();
        let spool = root.path().join("spool");
        let mut place = Place::new(spool.join("out"), None);
        fs::create_dir_all(&place.dir).unwrap();
        for _ in 0..2 {
            place.reach().unwrap();
            fs::remove_dir(&place.dir).unwrap();
        }
        fs::rename(&spool, root.path().join("away")).and_then(|()| fs::create_dir(&spool)).unwrap();
        assert!(place.reach().is_err() && !place.dir.exists());
    }

    #[test]
    fn a_folder_that_was_a_mount_point_is_not_used_bare() {
        let root = tempfile::tempdir().unwrap();
        let dir = root.path().canonicalize().unwrap();
        let mut place =
            Place { mount_depth: dir.components().count(), ..Place::new(dir.clone(), Some(&dir)) };
        assert!(place.reach().is_err());
    }
}
