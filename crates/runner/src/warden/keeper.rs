//! Ends what is left of a task if its warden is killed.

use rustix::process::{self, WaitId, WaitIdOptions};

use super::{Fault, family, sys};

/// Splits this process in two. The child goes on as the warden. The parent adopts and kills whatever
/// the child leaves, and is dismissed then. So either of them cleans up without the other.
pub fn stand_by() -> Result<(), Fault> {
    let Some(warden) = sys::split()? else {
        return Ok(process::set_child_subreaper(Some(process::getpid()))?);
    };
    // Whatever fails, this one must take no more orders.
    let _ = process::chdir("/");
    let _ = rustix::thread::set_name(c"corvid-keeper");
    let _ = process::waitid(WaitId::Pid(warden), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT);
    let _ = family::end(warden);
    Err(Fault::Dismissed)
}
