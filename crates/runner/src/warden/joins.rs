//! Serves programs that put their working folder before a path that they are given, as in `$PWD/$1`.
//!
//! Such a path leads through `proc` in the working folder, and the kernel tells nobody of a lookup that
//! fails. So that entry is always there, and no try counts that has seen it or wanted its name.

use std::ffi::CStr;
use std::fs::{self, File, Metadata};
use std::io::{self, Seek, SeekFrom};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, symlink};
use std::path::Path;

use rustix::fs::{AtFlags, CWD, StatVfsMountFlags, Timespec, Timestamps, UTIME_OMIT};

use super::log::Log;
use super::openings::write_memory;
use super::{Fault, sys};
use crate::names::{ANCHOR, DATA, MADE, WORK};
use crate::protocol::{INPUT_TIME, Order, Program};

/// The entry is a link to a folder beside it, which holds the next link. So each use leaves a trace.
pub const PATHS: [&str; 3] = [ENTRY, FOLDER, LINK];
const ENTRY: &str = "proc";
const FOLDER: &str = ".corvid-proc";
const LINK: &str = ".corvid-proc/self";
const SPOILT: &str = "the program has seen the entry `proc` in its working folder, or used that name, \
    and cannot start again without it, since it has changed its inputs or puts $PWD before a path \
    that it was given; have it take the paths as they are";
const MOST_HABITS: usize = 16;

#[derive(Clone, Copy, Default, PartialEq)]
enum Entry {
    #[default]
    Absent,
    /// Listings are held up, and answered without it.
    Hidden,
    /// That is cheaper, for a program that is not expected to list the folder.
    Shown,
}

/// The first words of the latest commands that have run without listing their working folder.
#[derive(Default)]
pub struct Habits(Vec<Vec<String>>);

/// Of one run.
#[derive(Default)]
pub struct Joins {
    entry: Entry,
    habit: Vec<String>,
    can_hide: bool,
    has_times: bool,
    has_listed: bool,
    interrupted_tries: u32,
    pub is_interrupted: bool,
}

impl Joins {
    pub fn of(order: &Order, habits: &Habits, can_hide: impl FnOnce() -> bool) -> Self {
        let Program::Command { words, .. } = &order.program else { return Self::default() };
        let paths = [DATA, MADE, WORK].map(|it| format!("{ANCHOR}/{it}/"));
        if !words.iter().any(|word| paths.iter().any(|it| word.contains(it))) {
            return Self::default();
        }
        let habit = words.iter().take_while(|word| !paths.iter().any(|it| word.starts_with(it)));
        let (habit, can_hide) = (Vec::from_iter(habit.cloned()), can_hide());
        // A checkpoint could carry what a try has seen into the next.
        let is_known = order.checkpoint.is_none() && habits.0.contains(&habit);
        let entry = if is_known || !can_hide { Entry::Shown } else { Entry::Hidden };
        Self { entry, habit, can_hide, ..Self::default() }
    }

    /// Call it before each try. A listing then renews the working folder's time of access, a lookup
    /// that of each link, and a new name in the folder its time of change.
    pub fn prepare(&mut self) -> io::Result<()> {
        self.is_interrupted = false;
        let untimed = StatVfsMountFlags::NOATIME | StatVfsMountFlags::NODIRATIME;
        self.has_times =
            self.entry == Entry::Absent || !rustix::fs::statvfs(".")?.f_flag.intersects(untimed);
        self.entry = match self.has_times {
            true => self.entry,
            false if self.can_hide => Entry::Hidden,
            false => Entry::Absent,
        };
        if self.entry == Entry::Absent {
            return Ok(());
        }
        fs::create_dir(FOLDER)?;
        symlink(FOLDER, ENTRY)?;
        symlink("/proc/self", LINK)?;
        let [old, same] = [0, UTIME_OMIT].map(|tv_nsec| Timespec { tv_sec: INPUT_TIME, tv_nsec });
        for (path, last_modification) in [(".", same), (ENTRY, old), (FOLDER, old), (LINK, old)] {
            let times = Timestamps { last_access: old, last_modification };
            rustix::fs::utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW)?;
        }
        Ok(())
    }

    pub fn is_hidden(&self) -> bool {
        self.entry == Entry::Hidden
    }

    /// Answers a `getdents64`. Where it cannot, the kernel does, which renews the time of access.
    pub fn list(&mut self, listener: BorrowedFd, call: &libc::seccomp_notif) -> io::Result<()> {
        let process = Path::new("/proc").join(call.pid.to_string());
        let [descriptor, address, length, ..] = call.data.args;
        let identity = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
        let is_ours = identity(&process.join(format!("fd/{descriptor}"))) == identity(".".as_ref());
        self.has_listed |= is_ours;
        let answer = || {
            let facts = fs::read_to_string(process.join(format!("fdinfo/{descriptor}"))).ok()?;
            let fact = |name, radix| {
                let value = facts.lines().find_map(|it| it.strip_prefix(name))?;
                u64::from_str_radix(value.trim(), radix).ok()
            };
            let mut folder =
                File::options().read(true).custom_flags(libc::O_NOATIME).open(".").ok()?;
            folder.seek(SeekFrom::Start(fact("pos:", 10)?)).ok()?;
            let entries = next_entries(&folder, (length as u32 as usize).min(1 << 20)).ok()?;
            (sys::write_memory(call.pid, address, &entries)
                || write_memory(&process, address, &entries))
            .then_some(())?;
            // The task's own descriptor cannot be moved on.
            let flags = fact("flags:", 8)? as i32 & libc::O_CLOEXEC;
            sys::give_file(listener, call.id, Some(descriptor as u32), folder.as_fd(), flags)
                .ok()?;
            Some(entries.len())
        };
        match is_ours.then(answer).flatten() {
            Some(length) => sys::end_call_at(listener, call.id, length as i64),
            None => sys::continue_call(listener, call.id),
        }
    }

    /// Why the try that has just ended does not count, if it does not, and whether another can.
    pub fn judge(&mut self, log: &Log, habits: &mut Habits) -> Option<(Fault, bool)> {
        if self.entry == Entry::Absent {
            return None;
        }
        let is_old = |path, time: fn(&Metadata) -> i64| {
            fs::symlink_metadata(path).is_ok_and(|it| time(&it) == INPUT_TIME)
        };
        let was_seen = !is_old(".", Metadata::atime);
        let link = fs::symlink_metadata(LINK);
        let was_followed = link.is_ok_and(|it| it.is_symlink() && it.atime() != INPUT_TIME);
        let was_wanted = ![ENTRY, FOLDER].iter().all(|it| is_old(it, Metadata::mtime))
            || !was_followed && !is_old(ENTRY, Metadata::atime)
            || log.to_string().lines().any(tells_of_clash);
        self.has_listed |= was_seen || was_wanted;
        habits.0.retain(|it| *it != self.habit);
        if was_seen && self.entry == Entry::Shown && self.can_hide {
            self.entry = Entry::Hidden;
        } else if was_seen || was_wanted {
            if was_followed {
                return Some((Fault::Task(SPOILT.into()), false));
            }
            self.entry = Entry::Absent;
        } else if self.is_interrupted {
            // The interrupted call may have been one that leads to a joined path, but hardly in two tries.
            self.interrupted_tries += 1;
            if !self.has_listed {
                self.entry = Entry::Shown;
            } else if self.interrupted_tries > 1 && self.has_times && !was_followed {
                self.entry = Entry::Absent;
            }
            return Some((Fault::Disturbed(crate::Doubt::Interrupted.to_string()), false));
        } else {
            habits.0.splice(..0, (!self.has_listed).then(|| self.habit.clone()));
            habits.0.truncate(MOST_HABITS);
            return None;
        }
        Some((Fault::Task(SPOILT.into()), true))
    }
}

/// A program that stops as it fails to make a folder of that name leaves no other trace.
fn tells_of_clash(line: &str) -> bool {
    line.contains("File exists")
        && line.split(|it: char| !it.is_alphanumeric()).any(|it| it == ENTRY)
        && !line.contains(ANCHOR)
}

/// As the kernel gives them: two numbers, the length of the record, a type, and the name.
fn next_entries(folder: &File, most_bytes: usize) -> io::Result<Vec<u8>> {
    let (mut buffer, mut kept) = (vec![0; most_bytes], Vec::new());
    while kept.is_empty()
        && let mut rest @ [_, ..] = sys::read_entries(folder.as_fd(), &mut buffer)?
    {
        while let Some(&[low, high]) = rest.get(16..18) {
            let entry = rest.split_off(..usize::from(u16::from_ne_bytes([low, high])));
            let name =
                entry.and_then(|it| CStr::from_bytes_until_nul(&it[19..]).ok()?.to_str().ok());
            kept.extend(
                entry.filter(|_| !matches!(name, Some(ENTRY | FOLDER))).unwrap_or_default(),
            );
        }
    }
    Ok(kept)
}
