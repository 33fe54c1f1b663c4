//! Reports and notes. A reader such as `head` may leave at any time, and that must change neither
//! what a command does nor its exit code.

use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering};

static UNREAD: AtomicBool = AtomicBool::new(false);

/// Standard output, on which all but a closed pipe is still an error.
pub struct Stdout;

impl Stdout {
    pub fn is_unread() -> bool {
        UNREAD.load(Ordering::Relaxed)
    }
}

fn unless_unread<T>(written: io::Result<T>, dropped: T) -> io::Result<T> {
    match written {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {
            UNREAD.store(true, Ordering::Relaxed);
            Ok(dropped)
        }
        written => written,
    }
}

impl Write for Stdout {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        unless_unread(io::stdout().write(bytes), bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        unless_unread(io::stdout().flush(), ())
    }
}

/// As `eprintln!`, which panics if nobody reads.
macro_rules! note {
    ($($words:tt)*) => {{
        use std::io::Write;
        _ = writeln!(std::io::stderr(), $($words)*);
    }};
}
