//! Standard output, where that is the task's output.
//!
//! The program gets a pipe, and the warden writes the file. So the program can neither see nor
//! truncate it, a failed write cannot go unnoticed, and the pipe's end shows that all is written.

use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Read, Write};

use rustix::io::ioctl_fionread;

pub struct Stdout {
    /// Until every process has closed the other end.
    pipe: Option<PipeReader>,
    file: File,
    bytes: u64,
}

impl Stdout {
    /// Also gives the program's end.
    pub fn into_file(file: File) -> io::Result<(Self, PipeWriter)> {
        let (reader, writer) = io::pipe()?;
        Ok((Self { pipe: Some(reader), file, bytes: 0 }, writer))
    }

    pub fn pipe(&self) -> Option<&PipeReader> {
        self.pipe.as_ref()
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// All that the task has written, whether or not it has been copied.
    pub fn position(&self) -> io::Result<u64> {
        Ok(self.bytes + self.pipe.as_ref().map_or(Ok(0), ioctl_fionread)?)
    }

    /// Call it only when the pipe is ready to be read.
    pub fn copy_some(&mut self) -> io::Result<()> {
        let Some(pipe) = &mut self.pipe else { return Ok(()) };
        let mut buffer = [0; 64 << 10];
        let length = pipe.read(&mut buffer)?;
        if length == 0 {
            self.pipe = None;
        }
        self.bytes += length as u64;
        self.file.write_all(&buffer[..length])
    }
}
