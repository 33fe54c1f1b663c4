//! Model planners call the daemon's own handlers on simulated nodes, under cuts and faults, and judge the answers.

mod client;
mod episodes;
pub mod model;
mod site;
mod story;
mod weather;

use std::panic::{AssertUnwindSafe, catch_unwind};

/// All of it follows from the seed.
#[derive(Debug, PartialEq)]
pub struct Played {
    /// The calls that change something, and the faults.
    pub lines: Vec<String>,
    pub step_hash: u64,
    pub failure: Option<String>,
}

pub fn play(seed: u64) -> Played {
    let mut story = story::Story::new(seed);
    let failure = catch_unwind(AssertUnwindSafe(|| story.play())).err().map(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default().to_owned()
    });
    let step_hash = story.site.world.step_hash().expect("the site hashes its steps");
    Played { lines: story.site.lines, step_hash, failure }
}
