//! Standard output, where that is the task's output.
//!
//! The program gets a pipe, and the warden writes the file. So the program can neither see nor
//! truncate it, a failed write cannot go unnoticed, and the pipe's end shows that all is written.

use std::env;
use std::error::Error;
use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Read, Write};

use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

/// From now on, a task's request to make its standard output non-blocking succeeds and does nothing.
/// Node.js asks that of a pipe, queues what does not fit, and drops the queue at `process.exit`.
pub fn keep_blocking() -> Result<(), Box<dyn Error>> {
    let is = |argument, value| {
        SeccompCondition::new(argument, SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, value)
    };
    let rule =
        SeccompRule::new(vec![is(0, libc::STDOUT_FILENO as _)?, is(1, libc::FIONBIO as _)?])?;
    let (rules, arch) = ([(libc::SYS_ioctl, vec![rule])].into(), env::consts::ARCH.try_into()?);
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, SeccompAction::Errno(0), arch)?;
    let mut program = BpfProgram::try_from(filter)?;
    // As compiled, it kills programs for another processor, which may run where the sandbox is off.
    let kills = program.iter_mut().filter(|step| step.k == libc::SECCOMP_RET_KILL_PROCESS);
    kills.for_each(|step| step.k = libc::SECCOMP_RET_ALLOW);
    Ok(seccompiler::apply_filter(&program)?)
}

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
