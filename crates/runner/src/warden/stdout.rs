//! Standard output, where that is the task's output.
//!
//! It is a file, since a pipe cannot seek, and a signal cuts a write to one short. A file has two
//! faults of its own. Opening it again, as by `/dev/stdout`, truncates it, so that is watched for.
//! A write can fail for lack of room, so room is set aside ahead of the program.

use std::fs::File;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;

use super::Fault;
use super::folder::WRITTEN;

/// Twice what a program can write between two patrols, even if others fill the disk meanwhile.
const AHEAD_BYTES: u64 = 1 << 20;

/// A warden keeps its source of events, since closing one takes milliseconds.
pub fn events() -> Option<OwnedFd> {
    inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok()
}

pub struct Stdout<'a> {
    file: File,
    /// The source of events, and this file's number in it.
    watch: Option<(BorrowedFd<'a>, i32)>,
    /// Whether `file` is a copy of the program's descriptor.
    is_shared: bool,
    is_closed: bool,
    /// Where the room that is set aside ends.
    room_end: u64,
}

impl<'a> Stdout<'a> {
    /// Also gives the program's descriptor. If the warden is to hand out copies of that, it shares
    /// it, and so cannot learn when the task has closed it.
    pub fn create(events: Option<BorrowedFd<'a>>, is_shared: bool) -> io::Result<(Self, File)> {
        let theirs = File::create_new(WRITTEN)?;
        let (file, mask) = if is_shared {
            (theirs.try_clone()?, WatchFlags::CLOSE_WRITE)
        } else {
            (File::options().write(true).open(WRITTEN)?, WatchFlags::CLOSE_WRITE | WatchFlags::OPEN)
        };
        let watch = events.map(|it| inotify::add_watch(it, WRITTEN, mask).map(|id| (it, id)));
        let unwatched = |errno| io::Error::other(format!("inotify gave no watch: {errno}"));
        let watch = watch.transpose().map_err(unwatched)?;
        let mut stdout = Self { file, watch, is_shared, is_closed: false, room_end: 0 };
        stdout.set_room_aside()?;
        Ok((stdout, theirs))
    }

    pub fn file(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }

    pub fn events(&self) -> Option<BorrowedFd<'_>> {
        self.watch.map(|(events, _)| events)
    }

    /// Whether it is known that no process of the task has it open.
    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    pub fn bytes(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    pub fn set_room_aside(&mut self) -> io::Result<()> {
        let bytes = self.bytes()?;
        if bytes + AHEAD_BYTES / 2 < self.room_end {
            return Ok(());
        }
        self.room_end = bytes + AHEAD_BYTES;
        match fallocate(&self.file, FallocateFlags::KEEP_SIZE, bytes, AHEAD_BYTES) {
            Ok(()) | Err(Errno::OPNOTSUPP) => Ok(()),
            Err(errno) => Err(errno.into()),
        }
    }

    /// Fails if the file was opened again.
    pub fn take_events(&mut self) -> Result<(), Fault> {
        let Some((events, id)) = self.watch else { return Ok(()) };
        let mut buffer = [MaybeUninit::uninit(); 512];
        let mut reader = inotify::Reader::new(events, &mut buffer);
        loop {
            match reader.next() {
                Err(Errno::AGAIN) => return Ok(()),
                Err(errno) => return Err(errno.into()),
                Ok(event) if event.wd() != id => {}
                Ok(event) if self.is_shared || event.events().contains(ReadFlags::OPEN) => {
                    return Err(Fault::Reopened);
                }
                Ok(_) => self.is_closed = true,
            }
        }
    }

    /// Gives back the room that was not used. Call it when no process of the task is left.
    pub fn trim(&self) -> io::Result<()> {
        self.file.set_len(self.bytes()?)
    }
}

impl Drop for Stdout<'_> {
    fn drop(&mut self) {
        // It is gone already if the file is.
        let _ = self.watch.map(|(events, id)| inotify::remove_watch(events, id));
    }
}
