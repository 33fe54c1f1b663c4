//! Rovers read libraries by Zipf's law, and have room for a fifth of them.
//!
//! The reads come in a small plan every hour. One large plan would hide the cache policy, because a
//! node keeps the inputs of the tokens that it holds.

use anyhow::Result;
use corvid_audit::Report;
use corvid_core::time::{HOUR, MINUTE, Millis};
use rand::prelude::*;
use rand_distr::Zipf;
use rand_pcg::Pcg64;

use crate::stage::{FAST, Stage, audited, tasks};

const LIBRARIES: u32 = 100;
pub const LIBRARY_BYTES: u64 = 50_000_000;
const READS_AN_HOUR: u32 = 5;

#[derive(Clone, Copy, Debug)]
pub struct SkewedReads {
    pub seed: u64,
    pub rovers: u32,
    pub hours: u64,
    /// The exponent of Zipf's law.
    pub skew: f64,
    /// Other libraries become the popular ones this often.
    pub fashion: Option<Millis>,
}

impl SkewedReads {
    pub fn stage(&self) -> Result<Stage> {
        let end = (self.hours + 2) * HOUR;
        let mut stage = Stage::basin(self.seed, self.rovers, end);
        stage.shrink_rovers("1050 MB", "10 MB");
        // A lander has every library, so a task that it ran would count as a hit.
        stage.idle_landers();
        let size = format!("{LIBRARY_BYTES} B");
        stage.produce("lander-1", &format!("libs/{{1..{LIBRARIES}}}"), None, &size, 0..0);
        let all = format!("1..{}", self.rovers);
        stage.produce("rover-{r}", "raw/{r}", Some(&all), "1 kB", 0..0);

        // With the landers as the rovers' only peers, every library that moves is a miss.
        stage.cut(0..end, |_| true);
        for lander in ["lander-2", "lander-3"] {
            stage.link(0..end, "lander-1", lander, 10 * FAST);
        }
        for rover in 1..=self.rovers {
            stage.link(HOUR / 2..end, &format!("rover-{rover}"), "lander-1", FAST);
        }

        let mut rng = Pcg64::seed_from_u64(self.seed);
        let ranks = Zipf::new(f64::from(LIBRARIES), self.skew)?;
        let mut by_rank: Vec<u32> = (1..=LIBRARIES).collect();
        for hour in 1..=self.hours {
            if self.fashion.is_some_and(|period| (hour * HOUR).is_multiple_of(period)) {
                by_rank.shuffle(&mut rng);
            }
            let read = |k: u32| {
                let library = format!("libs/{}", by_rank[rng.sample(ranks) as usize - 1]);
                let each = format!("r = '{0}..{0}'", k % self.rovers + 1);
                tasks(
                    &format!("read/{hour}/{k}/{{r}}"),
                    &each,
                    &["raw/{r}", &library],
                    MINUTE,
                    HOUR,
                )
            };
            let blocks: String = (0..self.rovers * READS_AN_HOUR).map(read).collect();
            stage.submit(hour * HOUR, "lander-1", &format!("hour-{hour}"), &blocks);
        }
        Ok(stage)
    }

    pub fn play(&self, policy: &str) -> Result<Outcome> {
        let mut world = self.stage()?.simulate(policy)?;
        world.run_until(HOUR - 1)?;
        let between_landers = world.payload_bytes();
        let Report { tasks: reads, on_time, payload_bytes, .. } = audited(world)?;
        Ok(Outcome { reads, on_time, misses: (payload_bytes - between_landers) / LIBRARY_BYTES })
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Outcome {
    pub reads: u64,
    pub on_time: u64,
    /// The payload on all links since the first plan, in libraries.
    pub misses: u64,
}
