//! Serves programs that put their working folder before a path that they are given, as in `./$1` or `$PWD/$1`.
//!
//! That needs a link in the working folder, which a listing would show and which takes a name, or a path
//! that begins with dots, which some programs cut or refuse. So each is given only to a program that
//! needs it. A [failed lookup](super::misses) tells of that, and times of access tell what it did with the link.

use std::fs::{self, File};
use std::io::ErrorKind::{PermissionDenied, Unsupported};
use std::io::{self, Read};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::Path;

use rustix::fs::{AtFlags, CWD, Mode, OFlags, Timespec, Timestamps, UTIME_OMIT, fstat, utimensat};
use serde::{Deserialize, Serialize};

use super::lessons::Habits;
use super::misses::{Misses, cached};
use super::{Fault, folder};
use crate::Doubt;
use crate::names::{ANCHOR, BUNDLE, DATA, MADE, WORK};
use crate::protocol::{INPUT_TIME, OutputForm};

/// Only while a try needs it, since a backup may follow links.
pub const BESIDE: &str = "../proc";
/// How [`ANCHOR`] begins.
const FIRST_PART: &str = "proc";
const TWO_PARTS: &str = "proc/thread-self";
/// Of a script, only so much is searched.
const SCRIPT_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Joins {
    #[default]
    Unseen,
    /// The working folder holds [`ANCHOR`] as a link.
    ByLink,
    /// Paths lead out of the working folder.
    ByClimbing,
    /// It has looked for the link's name. The try has the link, and counts if it follows that.
    Suspected,
    /// It has taken the link's name, which hides any earlier lookup. The try has the link, only to find out.
    Clashing,
    /// The same, because this file system keeps no failed lookups.
    Untraced,
    /// It has left the link alone.
    Never,
}

impl Joins {
    fn has_link(self) -> bool {
        matches!(self, Self::ByLink | Self::Suspected | Self::Clashing | Self::Untraced)
    }

    pub fn words(self, words: &[String], output: OutputForm) -> Vec<String> {
        if self != Self::ByClimbing {
            return words.to_vec();
        }
        // SQLite 3.40 refuses a path that climbs past the root, but only that outlasts a `cd`.
        let climbing = |path: &str| match path.strip_prefix(ANCHOR) {
            Some(rest)
                if output == OutputForm::Stdout && rest.starts_with(&format!("/{DATA}/")) =>
            {
                format!("..{rest}")
            }
            _ => format!("/..{path}"),
        };
        let climb =
            |word: &String| given().fold(word.clone(), |all, it| all.replace(&it, &climbing(&it)));
        words.iter().map(climb).collect()
    }
}

/// How the paths begin that a command can have.
fn given() -> impl Iterator<Item = String> {
    [DATA, MADE, WORK, BUNDLE].into_iter().map(|it| format!("{ANCHOR}/{it}/"))
}

pub fn link() -> &'static Path {
    Path::new(&ANCHOR[1..])
}

/// Sees what one try does with its paths.
#[derive(Default)]
pub struct Witness<'a> {
    /// For a try without the link.
    misses: Option<&'a Misses>,
    /// What those have shown.
    seen: Joins,
    is_blind: bool,
    /// The task may remove it.
    link: Option<OwnedFd>,
}

impl<'a> Witness<'a> {
    /// Readies the working folder. Call it once the anchor is open.
    pub fn call(
        habits: &mut Habits,
        program: &Path,
        words: &[String],
        misses: &'a Misses,
    ) -> Result<Self, Fault> {
        let (joins, none) = (&mut habits.joins, Self::default());
        if !given().any(|path| words.iter().any(|it| it.contains(&path))) {
            return Ok(none);
        }
        if *joins == Joins::Unseen && is_written(program, words) {
            *joins = Joins::ByLink;
        }
        if matches!(joins, Joins::Unseen | Joins::Never) && misses.begin(FIRST_PART.as_ref())? {
            return Ok(Self { misses: Some(misses), ..none });
        }
        if *joins == Joins::Unseen {
            *joins = Joins::Untraced;
        }
        if *joins == Joins::ByClimbing {
            symlink("/proc", BESIDE)?;
        }
        if !joins.has_link() {
            return Ok(none);
        }
        if let Some(link) = make_link()? {
            return Ok(Self { link: Some(link), ..none });
        }
        let joins = match joins {
            Joins::Untraced => {
                *joins = Joins::Unseen;
                return Ok(Self { is_blind: true, ..none });
            }
            Joins::Clashing => Joins::Never,
            _ => Joins::ByClimbing,
        };
        Err(Fault::Misled(Habits { joins, ..*habits }))
    }

    /// Call it at each check, since the cache may drop what it holds.
    pub fn look(&mut self) {
        let Some(misses) = self.misses else { return };
        let (seen, is_all) = misses.ask(|| match cached(FIRST_PART.as_ref())? {
            true => match cached(TWO_PARTS.as_ref()) {
                // It has made the folders of a joined path.
                Some(true) => Some(Joins::Suspected),
                Some(false) => Some(Joins::ByClimbing),
                None => Some(Joins::Clashing),
            },
            false => (self.seen == Joins::Unseen).then_some(Joins::Suspected),
        });
        (self.seen, self.is_blind) = (seen.unwrap_or(self.seen), self.is_blind || !is_all);
    }

    /// Gives what the next try needs, if this one may have been misled. Only one that `is_whole` can show
    /// that it has no use for the link.
    pub fn judge(&mut self, joins: &mut Joins, is_whole: bool) -> Option<Joins> {
        self.look();
        let Some(link) = &self.link else {
            return match (*joins, self.seen) {
                (Joins::Unseen, seen) | (Joins::Never, seen @ Joins::ByClimbing) => {
                    (seen != *joins).then_some(seen)
                }
                _ => None,
            };
        };
        match (*joins, was_followed(link)) {
            (Joins::ByLink | Joins::Suspected, _) if was_listed() => Some(Joins::ByClimbing),
            (Joins::Clashing, true) => Some(Joins::ByClimbing),
            (Joins::Untraced, true) => Some(Joins::ByLink),
            (Joins::ByLink, _) | (_, true) => {
                *joins = Joins::ByLink;
                None
            }
            (_, false) => is_whole.then_some(Joins::Never),
        }
    }

    pub fn doubt(&self) -> Option<Doubt> {
        self.is_blind.then_some(Doubt::Lookups)
    }
}

/// `None` if this file system keeps no links, or no times of access.
fn make_link() -> io::Result<Option<OwnedFd>> {
    let time = |tv_sec, tv_nsec| Timespec { tv_sec, tv_nsec };
    let times =
        Timestamps { last_access: time(INPUT_TIME, 0), last_modification: time(0, UTIME_OMIT) };
    let set_back = || {
        [link(), ".".as_ref()]
            .into_iter()
            .try_for_each(|it| utimensat(CWD, it, &times, AtFlags::SYMLINK_NOFOLLOW))
    };
    fs::create_dir_all(link().with_file_name(""))?;
    let give_up = || folder::remove(FIRST_PART.as_ref()).map(|()| None);
    match symlink(ANCHOR, link()) {
        Err(error) if matches!(error.kind(), PermissionDenied | Unsupported) => return give_up(),
        made => made?,
    }
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let made = rustix::fs::open(link(), flags, Mode::empty())?;
    set_back()?;
    _ = (link().metadata(), fs::read_dir(".")?.next());
    if was_followed(&made) && was_listed() {
        return Ok(set_back().map(|()| Some(made))?);
    }
    give_up()
}

fn was_followed(link: &OwnedFd) -> bool {
    !fstat(link).is_ok_and(|it| it.st_atime == INPUT_TIME)
}

fn was_listed() -> bool {
    !fs::metadata(".").is_ok_and(|it| it.atime() == INPUT_TIME)
}

/// Whether the command, or a script that it names, has the words that the manual once taught. Such a
/// program need not first run in vain.
fn is_written(program: &Path, words: &[String]) -> bool {
    let bundle = Path::new(ANCHOR).join(BUNDLE);
    let bundled = words.iter().skip(1).map(Path::new).filter(|it| it.starts_with(&bundle));
    let scripts = bundled.chain([program]).flat_map(script);
    words.iter().cloned().chain(scripts).filter(|it| it.contains('$')).any(|text| {
        let text = text.replace(['"', '{', '}'], "").replace(ANCHOR, "$0");
        let is_given = |rest: &str| rest.starts_with(char::is_numeric);
        ["$PWD/$", "$(pwd)/$"].iter().any(|it| text.split(it).skip(1).any(is_given))
            && !text.split(|it: char| !it.is_alphanumeric()).any(|it| it == FIRST_PART)
    })
}

fn script(path: &Path) -> Option<String> {
    let mut file = path.is_file().then(|| File::open(path))?.ok()?;
    let mut bytes = vec![0; 4];
    file.read_exact(&mut bytes).ok().filter(|()| bytes != b"\x7fELF")?;
    file.take(SCRIPT_BYTES).read_to_end(&mut bytes).ok()?;
    Some(String::from_utf8_lossy(&bytes).into_owned())
}
