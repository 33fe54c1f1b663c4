//! The named semaphores of a run that has no `/dev/shm` of its own.
//!
//! The C library makes one as a file there, links it to its name, and maps it. The warden answers those
//! calls with files in memory, so that the program does what it would on any other node.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::Path;

use libc::{O_ACCMODE, O_CREAT, O_EXCL, O_NOFOLLOW, O_RDWR, O_TRUNC};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::Errno;

pub const FOLDER: &str = "/dev/shm";
/// The flags with which the library makes one and opens one, each as a mask and a value.
pub const OPENINGS: [(i32, i32); 2] = [
    (O_ACCMODE | O_TRUNC | O_CREAT | O_EXCL, O_RDWR | O_CREAT | O_EXCL),
    (O_ACCMODE | O_TRUNC | O_CREAT | O_NOFOLLOW, O_RDWR | O_NOFOLLOW),
];
/// Each takes one of the warden's descriptors, of which it has at least 1,024.
const MOST_NAMES: usize = 512;

/// `None` unless the path is that of a semaphore.
pub fn name_of(path: &Path) -> Option<&OsStr> {
    let name = path.file_name().filter(|it| it.as_encoded_bytes().starts_with(b"sem."))?;
    (path.parent()?.canonicalize().ok()? == Path::new(FOLDER).canonicalize().ok()?).then_some(name)
}

pub enum Request<'a> {
    Open { flags: i32 },
    Link { from: &'a OsStr },
    Unlink,
}

#[derive(Default)]
pub struct Semaphores(BTreeMap<OsString, File>);

impl Semaphores {
    /// What the call returns. An outer error is the warden's own.
    pub fn serve(
        &mut self,
        request: Request,
        name: &OsStr,
    ) -> io::Result<Result<Option<BorrowedFd<'_>>, Errno>> {
        let file = match request {
            Request::Unlink => return Ok(self.0.remove(name).map(|_| None).ok_or(Errno::NOENT)),
            Request::Open { flags } if flags & O_CREAT == 0 => {
                return Ok(self.0.get(name).map(|it| Some(it.as_fd())).ok_or(Errno::NOENT));
            }
            _ if self.0.contains_key(name) => return Ok(Err(Errno::EXIST)),
            _ if self.0.len() == MOST_NAMES => {
                return Err(io::Error::other(format!(
                    "the program names over {MOST_NAMES} semaphores; let the node make namespaces"
                )));
            }
            Request::Open { .. } => memfd_create("semaphore", MemfdFlags::CLOEXEC)?.into(),
            Request::Link { from } => match self.0.get(from) {
                Some(file) => file.try_clone()?,
                None => return Ok(Err(Errno::NOENT)),
            },
        };
        let file = &*self.0.entry(name.to_owned()).or_insert(file);
        Ok(Ok(matches!(request, Request::Open { .. }).then(|| file.as_fd())))
    }

    /// Whether one is really some other file, which the program may look for by calls that are not served.
    pub fn has_other_file(&self) -> bool {
        self.0
            .values()
            .flat_map(File::metadata)
            .any(|it| it.len() > size_of::<libc::sem_t>() as u64)
    }
}
