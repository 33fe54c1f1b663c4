//! Serves programs that put their working folder before a path that they are given, as in `./$1` or `$PWD/$1`.
//!
//! That needs a link in the working folder, which a listing would show and which takes a name, or a path
//! that begins with dots, which some programs cut or refuse. So each is given only to a program that
//! needs it. A [failed lookup](super::misses) tells of that, and times of access tell what it did with the link.
//! That lies in a folder which cannot be listed, so only a joined path leads to it, and no walk.

use std::fs::{self, File, Permissions};
use std::io::ErrorKind::{IsADirectory, PermissionDenied, Unsupported};
use std::io::{self, Read};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Mode, OFlags, Timespec, Timestamps, UTIME_OMIT, fstat, utimensat};
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

use super::lessons::Habits;
use super::misses::{Misses, cached};
use super::{Fault, folder};
use crate::Doubt;
use crate::names::{ANCHOR, BUNDLE, DATA, MADE, WORK};
use crate::protocol::{INPUT_TIME, OutputForm};

/// Only while a try needs it, since a backup may follow links. It leads to `/proc`, or holds the link.
const BESIDE: &str = "../proc";
/// How [`ANCHOR`] begins.
const FIRST_PART: &str = "proc";
const TWO_PARTS: &str = "proc/thread-self";
/// A time that no input has, so that no copy of one puts it back.
const UNTOUCHED: i64 = INPUT_TIME - 1;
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
    /// It may have removed the link, or failed over it, before it joins. The try has none, and its
    /// calls are held up, only to find out.
    Traced,
    /// As `Suspected`, but it has made the folders of an input's path, perhaps for a copy. Through the
    /// link that would be the input itself, so the try counts only if it alters none.
    Rebuilt,
}

impl Joins {
    fn has_link(self) -> bool {
        matches!(
            self,
            Self::ByLink | Self::Suspected | Self::Rebuilt | Self::Clashing | Self::Untraced
        )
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

/// Whether a program has put a folder before a path that it was given.
pub fn is_joined(path: &Path) -> bool {
    let path = path.strip_prefix(ANCHOR).unwrap_or(path);
    let is_link_from = |skipped| path.iter().skip(skipped).collect::<PathBuf>().starts_with(link());
    (0..path.iter().count()).any(is_link_from)
}

/// Whether this folder of the working folder holds only the way to the link.
pub fn is_bare(folder: &Path) -> bool {
    folder == Path::new(FIRST_PART)
        // A failed lookup would pass for the task's.
        && folder::names_in(folder).map(|it| folder.join(it)).eq([PathBuf::from(TWO_PARTS)])
        && Path::new(TWO_PARTS).is_symlink()
}

/// Removes what a try had beside its working folder.
pub fn clear() -> io::Result<()> {
    match fs::remove_file(BESIDE) {
        Err(error) if error.kind() == IsADirectory => folder::remove(BESIDE.as_ref()),
        removed => removed.or_else(folder::ignore_missing),
    }
}

/// Sees what one try does with its paths.
#[derive(Default)]
pub struct Witness<'a> {
    /// For a try without the link.
    misses: Option<&'a Misses>,
    /// What those have shown.
    seen: Joins,
    is_blind: bool,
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
            Joins::Clashing => Joins::Traced,
            _ => Joins::ByClimbing,
        };
        Err(Fault::Misled(Habits { joins, ..*habits }))
    }

    /// Call it at each check, since the cache may drop what it holds.
    pub fn look(&mut self) {
        let Some(misses) = self.misses.filter(|_| self.seen != Joins::Never) else { return };
        let (seen, is_all) = misses.ask(|| match cached(FIRST_PART.as_ref())? {
            true => match cached(TWO_PARTS.as_ref()) {
                Some(true) => Some(judge_folders(self.seen)),
                Some(false) => Some(Joins::ByClimbing),
                // Others' mounts can spoil every question, and a listing leaves no failed lookup.
                None if has_second_part() => Some(judge_folders(self.seen)),
                None => Some(Joins::Clashing),
            },
            false => (self.seen == Joins::Unseen).then_some(Joins::Suspected),
        });
        (self.seen, self.is_blind) = (seen.unwrap_or(self.seen), self.is_blind || !is_all);
    }

    /// Gives what the next try needs, if this one may have been misled. Only one that `is_whole` can show
    /// that it has no use for the link. `has_joined` is what its held calls have shown.
    pub fn judge(&mut self, joins: &mut Joins, is_whole: bool, has_joined: bool) -> Option<Joins> {
        self.look();
        let Some(link) = &self.link else {
            return match (*joins, self.seen) {
                (Joins::Traced, _) if has_joined => Some(Joins::ByClimbing),
                (Joins::Traced, _) => is_whole.then_some(Joins::Never),
                // Its failed lookups have gone with the working folder.
                (Joins::Unseen, Joins::Unseen) if self.misses.is_some() && self.is_blind => {
                    fs::metadata(".").is_ok_and(|it| it.nlink() == 0).then_some(Joins::Clashing)
                }
                (Joins::Unseen, seen) | (Joins::Never, seen @ Joins::ByClimbing) => {
                    (seen != *joins).then_some(seen)
                }
                _ => None,
            };
        };
        let (was_taken, was_seen) = (was_changed(FIRST_PART), was_listed(FIRST_PART));
        match (*joins, was_followed(link)) {
            (Joins::Clashing, true) => Some(Joins::ByClimbing),
            (Joins::Untraced, true) => Some(Joins::ByLink),
            (Joins::ByLink, _) | (_, true) if was_taken || was_seen || was_listed(".") => {
                Some(Joins::ByClimbing)
            }
            (Joins::Rebuilt, true) => None,
            (Joins::ByLink, _) | (_, true) => {
                *joins = Joins::ByLink;
                None
            }
            (Joins::Suspected | Joins::Rebuilt, false) if was_taken => Some(Joins::Traced),
            // The listing may have ended it before it joins.
            (Joins::Suspected | Joins::Rebuilt, false) if was_listed(".") => {
                Some(Joins::ByClimbing)
            }
            (Joins::Suspected | Joins::Rebuilt, false) if was_seen => Some(Joins::Traced),
            (Joins::Untraced, false) if !was_taken => is_whole.then_some(Joins::Never),
            (_, false) => is_whole.then_some(Joins::Traced),
        }
    }

    pub fn doubt(&self) -> Option<Doubt> {
        self.is_blind.then_some(Doubt::Lookups)
    }
}

fn has_second_part() -> bool {
    let first = Path::new(FIRST_PART);
    folder::names_in(first).any(|name| first.join(name) == Path::new(TWO_PARTS))
}

/// The task has made folders of a given path. If it has a file there for an input, it copies and does not join.
fn judge_folders(seen: Joins) -> Joins {
    let folder = link().join(DATA);
    let is_input =
        |path: &Path| path.strip_prefix(link()).is_ok_and(|it| Path::new("..").join(it).is_file());
    if WalkDir::new(&folder).into_iter().flatten().any(|it| is_input(it.path())) {
        Joins::Never
    } else if seen == Joins::Rebuilt || folder.is_dir() {
        Joins::Rebuilt
    } else {
        Joins::Suspected
    }
}

/// `None` if this file system keeps no links, or no times of access.
fn make_link() -> io::Result<Option<OwnedFd>> {
    let time = |tv_sec, tv_nsec| Timespec { tv_sec, tv_nsec };
    let (old, kept) = (time(UNTOUCHED, 0), time(0, UTIME_OMIT));
    let hidden = Path::new(BESIDE).join(link().iter().skip(2).collect::<PathBuf>());
    let set_back = || {
        [(&*hidden, kept), (".".as_ref(), kept), (FIRST_PART.as_ref(), old)]
            .into_iter()
            .try_for_each(|(path, last_modification)| {
                let times = Timestamps { last_access: old, last_modification };
                utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW)
            })
    };
    fs::create_dir(FIRST_PART)?;
    let give_up = || folder::remove(FIRST_PART.as_ref()).and_then(|()| clear()).map(|()| None);
    match symlink(Path::new("..").join(BESIDE), TWO_PARTS) {
        Err(error) if matches!(error.kind(), PermissionDenied | Unsupported) => return give_up(),
        made => made?,
    }
    fs::create_dir_all(hidden.with_file_name(""))?;
    symlink(ANCHOR, &hidden)?;
    fs::set_permissions(BESIDE, Permissions::from_mode(0o300))?;
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let made = rustix::fs::open(&hidden, flags, Mode::empty())?;
    set_back()?;
    _ = (link().metadata(), fs::read_dir(".")?.next());
    if was_followed(&made) && was_listed(".") {
        return Ok(set_back().map(|()| Some(made))?);
    }
    give_up()
}

fn was_followed(link: &OwnedFd) -> bool {
    !fstat(link).is_ok_and(|it| it.st_atime == UNTOUCHED)
}

fn was_listed(folder: &str) -> bool {
    !fs::symlink_metadata(folder).is_ok_and(|it| it.atime() == UNTOUCHED)
}

fn was_changed(folder: &str) -> bool {
    !fs::symlink_metadata(folder).is_ok_and(|it| it.mtime() == UNTOUCHED)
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
