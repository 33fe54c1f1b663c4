//! Serves programs that put their working folder before a path that they are given, as in `$PWD/$1`.
//!
//! That needs a link in the working folder, which a listing would show, or a path that begins with
//! `/..`, which some programs cut at the dot or refuse. So each is given only to a program that needs it.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::Path;

use rustix::fs::{
    AtFlags, CWD, StatVfsMountFlags, Timespec, Timestamps, UTIME_OMIT, statvfs, utimensat,
};
use serde::{Deserialize, Serialize};

use super::log::Log;
use crate::names::{ANCHOR, BUNDLE, DATA, MADE, WORK};
use crate::protocol::INPUT_TIME;

/// Only while a try needs it, since a backup may follow links.
pub const BESIDE: &str = "../proc";
/// Of a script, only so much is searched.
const SCRIPT_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Joins {
    #[default]
    Unseen,
    /// The working folder holds [`ANCHOR`] as a link.
    ByLink,
    /// Paths lead out of the working folder, to a link beside it.
    ByClimbing,
}

impl Joins {
    /// Call it once the anchor is open.
    pub fn prepare(&mut self, program: &Path, words: &[String]) -> io::Result<()> {
        if *self == Self::Unseen && is_written(program, words) {
            *self = Self::ByLink;
        }
        if *self == Self::ByClimbing {
            symlink("/proc", BESIDE)?;
        }
        if *self == Self::ByLink {
            fs::create_dir_all(link().with_file_name(""))?;
            symlink(ANCHOR, link())?;
            // A listing then renews it.
            let time = |tv_sec, tv_nsec| Timespec { tv_sec, tv_nsec };
            let (last_access, last_modification) = (time(INPUT_TIME, 0), time(0, UTIME_OMIT));
            utimensat(CWD, ".", &Timestamps { last_access, last_modification }, AtFlags::empty())?;
        }
        Ok(())
    }

    pub fn words(self, words: &[String]) -> Vec<String> {
        let climb = |word: &String| {
            let paths = [DATA, MADE, WORK].map(|it| format!("{ANCHOR}/{it}/"));
            paths.iter().fold(word.clone(), |word, it| word.replace(it, &format!("/..{it}")))
        };
        if self == Self::ByClimbing { words.iter().map(climb).collect() } else { words.to_vec() }
    }

    /// What the next try needs. If that is another, this one may have been misled.
    pub fn after(self, log: &Log) -> Self {
        match self {
            Self::Unseen if has_left_traces(log) => Self::ByLink,
            Self::ByLink if may_have_listed() => Self::ByClimbing,
            _ => self,
        }
    }
}

pub fn link() -> &'static Path {
    Path::new(&ANCHOR[1..])
}

/// Whether the command, or a script that it names, has the usual words for it. Such a program is served
/// even if it hides its errors, and does not first run in vain.
fn is_written(program: &Path, words: &[String]) -> bool {
    let has_paths = [DATA, MADE, WORK].map(|it| format!("{ANCHOR}/{it}/"));
    if !words.iter().any(|word| has_paths.iter().any(|it| word.contains(it))) {
        return false;
    }
    let bundle = Path::new(ANCHOR).join(BUNDLE);
    let bundled = words.iter().skip(1).map(Path::new).filter(|it| it.starts_with(&bundle));
    let scripts = bundled.chain([program]).flat_map(script);
    words.iter().cloned().chain(scripts).any(|text| {
        let text = text.replace(['"', '{', '}'], "");
        let joins = |rest: &str| {
            rest.starts_with(ANCHOR)
                || rest.strip_prefix('$').is_some_and(|it| it.starts_with(char::is_numeric))
        };
        text.contains("cwd()")
            || ["$PWD/", "$(pwd)/"].iter().any(|it| text.split(it).skip(1).any(joins))
    })
}

fn script(path: &Path) -> Option<String> {
    let mut file = path.is_file().then(|| File::open(path))?.ok()?;
    let mut bytes = vec![0; 4];
    file.read_exact(&mut bytes).ok().filter(|()| bytes != b"\x7fELF")?;
    file.take(SCRIPT_BYTES).read_to_end(&mut bytes).ok()?;
    Some(String::from_utf8_lossy(&bytes).into_owned())
}

/// The program has made the folders of a joined path, or complained of one.
fn has_left_traces(log: &Log) -> bool {
    let log = log.to_string();
    let starts = [format!("/{WORK}/"), format!("/{WORK}"), "./".into()];
    [MADE, WORK].iter().any(|it| link().join(it).exists())
        || starts.iter().any(|it| log.contains(&format!("{it}{ANCHOR}/")))
}

fn may_have_listed() -> bool {
    let untimed = StatVfsMountFlags::NOATIME | StatVfsMountFlags::NODIRATIME;
    !(statvfs(".").is_ok_and(|it| !it.f_flag.intersects(untimed))
        && fs::metadata(".").is_ok_and(|it| it.atime() == INPUT_TIME))
}
