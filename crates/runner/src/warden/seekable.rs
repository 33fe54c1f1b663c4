//! Standard output for a program that seeks in it: a file without a name.

use std::fs::File;
use std::io::{self, Seek};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::io::ioctl_fionread;

use super::Fault;

pub struct Seekable {
    unnamed: File,
    /// Has an event if the file was opened again, which truncates it or writes over its start.
    reopenings: OwnedFd,
    output: File,
}

impl Seekable {
    pub fn into_file(output: File) -> io::Result<Self> {
        // Elsewhere the sandbox would refuse to open it again, and no event would tell of that.
        let unnamed = tempfile::tempfile_in(".")?;
        let reopenings = inotify::init(CreateFlags::CLOEXEC)?;
        let path = format!("/proc/self/fd/{}", unnamed.as_raw_fd());
        inotify::add_watch(&reopenings, path, WatchFlags::OPEN)?;
        Ok(Self { unnamed, reopenings, output })
    }

    pub fn writer(&self) -> BorrowedFd<'_> {
        self.unnamed.as_fd()
    }

    pub fn bytes(&self) -> io::Result<u64> {
        Ok(self.unnamed.metadata()?.len())
    }

    /// Call it when no process of the task is left.
    pub fn keep(mut self) -> Result<(), Fault> {
        if ioctl_fionread(&self.reopenings)? > 0 {
            return Err(unfit("opens it again, as by /dev/stdout"));
        }
        self.unnamed.rewind()?;
        io::copy(&mut self.unnamed, &mut self.output)?;
        Ok(())
    }
}

pub fn unfit(deed: &str) -> Fault {
    Fault::Task(format!(
        "the program needs a file as its standard output, and also {deed}; have it write to \
         {{output}} instead"
    ))
}
