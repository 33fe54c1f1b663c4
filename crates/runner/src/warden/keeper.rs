//! Ends what is left of a task if its warden is killed.

use rustix::process::{self, WaitId, WaitIdOptions};

use super::{Fault, family, namespaces, sys};

/// Splits this process in two. The child goes on as the warden. The parent adopts and kills whatever
/// the child leaves, and is dismissed then. So either of them cleans up without the other. Where the
/// warden can be the first process of a namespace, the kernel does so without both.
pub fn stand_by(has_mounts: bool) -> Result<(), Fault> {
    let is_first = has_mounts && namespaces::enter_for_processes();
    let Some(warden) = sys::split()? else {
        if is_first {
            namespaces::mount_processes()?;
        }
        return Ok(process::set_child_subreaper(Some(process::getpid()))?);
    };
    // Whatever fails, this one must take no more orders.
    let _ = process::chdir("/");
    let _ = rustix::thread::set_name(c"corvid-keeper");
    let _ = process::waitid(WaitId::Pid(warden), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT);
    let _ = family::end(warden);
    Err(Fault::Dismissed)
}
