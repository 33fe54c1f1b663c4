//! Bugs that are open. Each test passes for as long as its bug shows.

use crate::rig::{Rig, kind, text};

/// The program stops its warden, so that the signal is sure to come while the call waits.
pub async fn a_signal_interrupts_an_opening_of_a_program_that_opens_standard_output() {
    let code = "import ctypes, os, signal as s
out, c, warden = open('/dev/stdout', 'w'), ctypes.CDLL(None, use_errno=True), os.getppid()
s.signal(s.SIGALRM, lambda *_: 0); s.setitimer(0, 0.01, 0.01); os.kill(warden, s.SIGSTOP)
while '(stopped)' not in open(f'/proc/{warden}/status').read(): pass
opened = c.open(b'/dev/null', os.O_WRONLY); os.kill(warden, s.SIGCONT); s.setitimer(0, 0)
print(opened, ctypes.get_errno(), file=out)";
    let open = Rig::with(|_, settings| settings.sandbox = false);
    let output = text(open.run(&kind(&["python3", "-c", code]), &[]).await);
    assert_eq!(output, "-1 4\n", "this is no longer a known issue");
}
