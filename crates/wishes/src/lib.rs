//! Model planners call the daemon's own handlers on simulated nodes, under cuts and faults, and judge the answers.

mod client;
mod episodes;
pub mod model;
mod redos;
mod site;
mod story;
mod weather;

use std::panic::{AssertUnwindSafe, catch_unwind};

use corvid_core::io::SizeLimits;

use self::site::Site;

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
    let failure = failure_of(|| story.play());
    played(story.site, failure)
}

/// A short story of one repeat, and of redos of what it reads.
pub fn play_redos(seed: u64) -> Played {
    let mut site = Site::new(seed, SizeLimits { repeats_ahead: redos::LEAD, ..Default::default() });
    let failure = failure_of(|| site.redo_under_a_repeat());
    played(site, failure)
}

fn failure_of(play: impl FnOnce()) -> Option<String> {
    catch_unwind(AssertUnwindSafe(play)).err().map(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default().to_owned()
    })
}

fn played(site: Site, failure: Option<String>) -> Played {
    let step_hash = site.world.step_hash().expect("the site hashes its steps");
    Played { lines: site.lines, step_hash, failure }
}
