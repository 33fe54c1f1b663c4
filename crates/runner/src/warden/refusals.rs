//! What the sandbox refuses a task. The kernel tells nobody but the task, so the calls must be held up.
//!
//! Before Linux 7.1, Landlock does not govern a connection to a named socket. There the warden does.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::net::IpAddr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::io::Errno;

use super::sandbox::Granted;

/// A search of a closed folder could name thousands.
const MOST: usize = 20;
/// Opening these gains a task nothing, since it has neither a terminal nor a name server.
const USELESS: [&str; 2] = ["/dev/tty", "/etc/resolv.conf"];

#[derive(Clone, Debug, Default)]
pub struct Refusals(BTreeSet<String>);

impl Refusals {
    fn note(&mut self, what: String) {
        if self.0.len() < MOST {
            self.0.insert(what);
        }
    }

    /// A file that is missing would be so by hand too.
    pub fn note_opening(&mut self, granted: &Granted, path: &Path, flags: i32) {
        let Ok(real) = path.canonicalize() else { return };
        let writes = flags & libc::O_ACCMODE != libc::O_RDONLY;
        let is_open = granted.may_write(&real) || !writes && granted.may_read(&real);
        if !is_open && flags & libc::O_PATH == 0 && !USELESS.iter().any(|it| path == *it) {
            self.note(format!("{}{}", real.display(), if writes { " (to write)" } else { "" }));
        }
    }

    /// The error for a connection from the process with this folder in `/proc`, if it must not be tried.
    pub fn judge_connection(
        &mut self,
        granted: &Granted,
        process: &Path,
        address: &[u8],
    ) -> Option<Errno> {
        let Some((&family, rest)) = address.split_first_chunk() else { return Some(Errno::INVAL) };
        let host = match i32::from(u16::from_ne_bytes(family)) {
            libc::AF_UNIX if rest.first() == Some(&0) => {
                return (!granted.sockets.has_own_names).then_some(Errno::ACCESS);
            }
            libc::AF_UNIX => return self.judge_name(granted, process, rest),
            libc::AF_INET => IpAddr::from(<[u8; 4]>::try_from(rest.get(2..6)?).ok()?),
            libc::AF_INET6 => IpAddr::from(<[u8; 16]>::try_from(rest.get(6..22)?).ok()?),
            _ => return None,
        };
        // The kernel refuses it, since no route leads there.
        if !host.to_canonical().is_loopback() && !host.is_unspecified() {
            self.note(format!("{host} (network)"));
        }
        None
    }

    fn judge_name(&mut self, granted: &Granted, process: &Path, name: &[u8]) -> Option<Errno> {
        let path = Path::new(OsStr::from_bytes(name.split(|&it| it == 0).next()?));
        let Ok(real) = as_seen_by(process, path).canonicalize() else { return Some(Errno::NOENT) };
        if granted.may_write(&real) {
            return None;
        }
        self.note(format!("{} (socket)", real.display()));
        Some(Errno::ACCESS)
    }

    /// `None` if there were none.
    pub fn report(&self) -> Option<String> {
        let all = Vec::from_iter(self.0.iter().map(String::as_str)).join(", ");
        let more = if self.0.len() == MOST { " and perhaps more" } else { "" };
        (!all.is_empty()).then(|| {
            format!(
                "the sandbox refused it {all}{more}; if it needs to read a file, add that to the \
                 kind's `readable`, and if an accelerator, give the kind a `device` with those paths"
            )
        })
    }
}

/// A path by which the warden reaches what the process with this folder in `/proc` would.
pub fn as_seen_by(process: &Path, path: &Path) -> PathBuf {
    let own = path.strip_prefix("/proc/self").or(path.strip_prefix("/proc/thread-self"));
    own.map_or(process.join("cwd").join(path), |it| process.join(it))
}
