//! Bugs that are open. Each test passes for as long as its bug shows.

use crate::outputs::careless;
use crate::rig::{Rig, kind, text};

pub async fn a_failed_seek_through_another_descriptor_goes_unnoticed() {
    let calls = r#"d = os.dup(1); c.write(d, b"?-body", 6); c.lseek(d, 0, 0); c.write(d, b"4", 1)"#;
    let output = text(Rig::new().run(&kind(&["sh", "-c", &careless(calls)]), &[]).await);
    assert_eq!(output, "?-body4", "this is no longer a known issue");
}
