//! Which file systems a path crosses, by the kernel's list of mounts. Asking enters none of them.

use std::path::{Component, Path, PathBuf};

use corvid_runner::unescape_mount_path as unescape;

/// As many as the kernel follows.
const MOST_LINKS: u32 = 40;

/// A folder of a file system, shown at some path.
#[derive(Debug, PartialEq)]
pub struct Layer {
    pub id: u64,
    parent: u64,
    pub device: String,
    root: PathBuf,
    /// That of btrfs, in which `root` lies.
    subvolume: PathBuf,
    pub point: PathBuf,
    pub is_writable: bool,
    is_automount: bool,
}

impl Layer {
    fn parse(line: &[u8]) -> Option<Self> {
        let fields = Vec::from_iter(line.split(|&it| it == b' '));
        let [id, parent, device, root, point, options, ref rest @ ..] = fields[..] else {
            return None;
        };
        let [.., kind, _, settings] = *rest else { return None };
        let number = |field| str::from_utf8(field).ok()?.parse().ok();
        let subvolume = settings.split(|&it| it == b',').find_map(|it| it.strip_prefix(b"subvol="));
        Some(Self {
            id: number(id)?,
            parent: number(parent)?,
            device: String::from_utf8_lossy(device).into(),
            root: unescape(root),
            subvolume: unescape(subvolume.unwrap_or(b"/")),
            point: unescape(point),
            is_writable: options.starts_with(b"rw"),
            is_automount: kind == b"autofs",
        })
    }

    /// Which folder of the disk it shows. That is empty for all of it.
    pub fn part(&self) -> &Path {
        self.root.strip_prefix(&self.subvolume).unwrap_or(&self.root)
    }

    /// The file system and the place in it to which this layer leads a path.
    pub fn target(&self, path: &Path) -> Option<(&str, PathBuf)> {
        Some((&self.device, self.root.join(path.strip_prefix(&self.point).ok()?)))
    }

    /// The path that it leads to this target, unless another layer covers that.
    pub fn path_to(&self, (device, place): &(&str, PathBuf)) -> Option<PathBuf> {
        let below = place.strip_prefix(&self.root).ok().filter(|_| *device == self.device)?;
        Some(self.point.join(below))
    }
}

pub struct Table(Vec<Layer>);

impl Table {
    pub fn read() -> Self {
        Self::parse(&std::fs::read("/proc/thread-self/mountinfo").unwrap_or_default())
    }

    pub fn parse(list: &[u8]) -> Self {
        Self(list.split(|&it| it == b'\n').filter_map(Layer::parse).collect())
    }

    pub fn all(&self) -> &[Layer] {
        &self.0
    }

    /// Every mount on the way to a [real](Self::real) path, from the root on.
    fn crossed(&self, path: &Path) -> Vec<&Layer> {
        let mut crossed = Vec::<&Layer>::new();
        let is_outermost = |it: &Layer| self.0.iter().all(|up| up.id != it.parent || up == it);
        for folder in Vec::from_iter(path.ancestors()).into_iter().rev() {
            while let Some(next) = self.0.iter().filter(|it| it.point == folder).find(|it| {
                let is_on = |last: &&Layer| it.parent == last.id && it.id != last.id;
                crossed.last().map_or_else(|| is_outermost(it), is_on)
            }) && crossed.len() < self.0.len()
            {
                crossed.push(next);
            }
        }
        crossed
    }

    pub fn top(&self, path: &Path) -> Option<&Layer> {
        self.crossed(path).pop()
    }

    /// The mounts that each lead a real path somewhere else. The last is the one that it is on.
    ///
    /// A folder that is bound to itself, as by a service manager, is none. Nor is an automount.
    pub fn layers(&self, path: &Path) -> Vec<&Layer> {
        let mut layers = self.crossed(path);
        layers.retain(|it| !it.is_automount);
        layers.dedup_by_key(|it| it.target(path));
        layers
    }

    /// An automount whose disk is not there. A call that enters it waits for as long as the disk is tried.
    pub fn automount(&self, path: &Path) -> Option<&Path> {
        self.top(path).filter(|it| it.is_automount).map(|it| &*it.point)
    }

    /// An absolute path without links. It need not exist, as a link to a disk that is away does not.
    pub fn real(&self, path: &Path) -> PathBuf {
        self.follow(&std::path::absolute(path).unwrap_or_default(), &mut 0)
    }

    fn follow(&self, path: &Path, links: &mut u32) -> PathBuf {
        let mut found = PathBuf::new();
        for part in path.components() {
            if part == Component::ParentDir {
                found.pop();
                continue;
            }
            found.push(part);
            if *links < MOST_LINKS
                && self.automount(&found).is_none()
                && let Ok(target) = found.read_link()
            {
                *links += 1;
                found = self.follow(&found.with_file_name("").join(target), links);
            }
        }
        found
    }
}

#[test]
fn only_a_mount_that_leads_elsewhere_is_a_layer() {
    let table = Table::parse(
        br"1 0 0:9 /@ / rw shared:1 - btrfs /dev/a rw,subvol=/@
2 1 8:1 / /mnt/hidden rw - ext4 /dev/b rw
3 1 0:9 /@/mnt /mnt rw - btrfs /dev/a rw,subvol=/@
4 3 0:5 / /mnt/a\040b rw - autofs systemd-1 rw
5 4 0:7 /@data /mnt/a\040b rw - btrfs /dev/c rw,subvol=/@data
6 5 0:7 /@data/store /mnt/a\040b/store rw - btrfs /dev/c rw,subvol=/@data
7 3 0:6 / /mnt/dead rw - autofs systemd-1 rw
",
    );
    let ids = |path| Vec::from_iter(table.layers(Path::new(path)).iter().map(|it| it.id));
    assert_eq!(["/mnt/hidden", "/mnt/dead/store"].map(ids), [[1], [1]]);
    assert_eq!(ids("/mnt/a b/store/bytes"), [1, 5]);
    assert_eq!([4, 5].map(|at| table.all()[at].part()), ["", "store"].map(Path::new));
    let automounts = ["/mnt/a b", "/mnt/dead/store"].map(|it| table.automount(Path::new(it)));
    assert_eq!(automounts, [None, Some(Path::new("/mnt/dead"))]);
}
