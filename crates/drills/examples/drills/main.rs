//! Plays the drills that bench/README.md describes, and prints their tables.

mod plot;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Parser, Subcommand, value_parser};
use corvid_core::time::{HOUR, Millis, SOL};
use corvid_drills::dead_rover::{DeadRover, Fate, Outcome};
use corvid_drills::skewed_reads::SkewedReads;
use corvid_drills::storm::Storm;
use itertools::iproduct;
use rayon::prelude::*;

use crate::plot::{Curve, Point};

const TOKENS: u32 = 5_000;
const DEADLINES: [Millis; 4] = [6 * HOUR, 12 * HOUR, SOL, SOL * 3 / 2];
const CUT_HOURS: [u64; 5] = [2, 4, 8, 16, 30];

/// Stages a failure in the simulator, and prints what came of it as a table
#[derive(Parser)]
struct Args {
    #[command(subcommand)]
    drill: Drill,
    /// Each case is played once for every seed
    #[arg(long, global = true, value_delimiter = ',', default_value = "101,102,103")]
    seeds: Vec<u32>,
    #[arg(long, global = true, default_value_t = 60, value_parser = value_parser!(u32).range(12..=60))]
    rovers: u32,
    #[arg(long, global = true, default_value = "escrow")]
    policy: String,
}

#[derive(Subcommand)]
enum Drill {
    /// A rover with 5,000 tokens dies or is cut off
    DeadRover {
        /// The cuts to try, in hours
        #[arg(long, value_delimiter = ',', default_value = "8,30", value_parser = value_parser!(u64).range(1..=48))]
        cuts: Vec<u64>,
    },
    /// The same over all deadlines and cuts, against leases of one fixed length
    Leases {
        /// The fixed lengths, in hours
        #[arg(long, value_delimiter = ',', default_value = "1,2,4,8")]
        hours: Vec<f64>,
        /// Draw waste against lateness into this SVG file
        #[arg(long)]
        plot: Option<PathBuf>,
    },
    /// All rovers' disks fill in one minute
    Storm,
    /// The cache policies on skewed reads
    Cache,
    /// Write a dead rover and a storm, with the first seed, into a new folder for `corvid run`
    Write { dir: PathBuf },
}

fn main() -> Result<()> {
    let args = Args::parse();
    match &args.drill {
        Drill::DeadRover { cuts } => dead_rover(&args, cuts),
        Drill::Leases { hours, plot } => {
            let curves = leases(&args, hours)?;
            plot.as_ref().map_or(Ok(()), |path| plot::draw(path, &curves))
        }
        Drill::Storm => storm(&args),
        Drill::Cache => cache(&args),
        Drill::Write { dir } => {
            let (seed, rovers) = (args.seeds[0].into(), args.rovers);
            std::fs::create_dir_all(dir)?;
            args.cases(SOL, Fate::Dead)[0].stage().write(&dir.join("dead-rover"))?;
            Storm { seed, rovers, together: true }.stage().write(&dir.join("storm"))
        }
    }
}

impl Args {
    /// Every deadline and fate gets its own terrain, so that one lucky basin decides little.
    fn cases(&self, deadline: Millis, fate: Fate) -> Vec<DeadRover> {
        let away = if let Fate::CutOff(lasting) = fate { lasting } else { 0 };
        let case = |&seed: &u32| {
            let seed = u64::from(seed) * 10_000 + deadline / HOUR * 100 + away / HOUR;
            DeadRover { seed, rovers: self.rovers, tokens: TOKENS, deadline, fate }
        };
        self.seeds.iter().map(case).collect()
    }

    fn each_seed<T: Send>(&self, play: impl Fn(u64) -> Result<T> + Sync) -> Result<Vec<T>> {
        self.seeds.par_iter().map(|&seed| play(seed.into())).collect()
    }

    fn grid(&self, cut_hours: &[u64]) -> Vec<DeadRover> {
        let cuts = cut_hours.iter().map(|hours| Fate::CutOff(hours * HOUR));
        let fates = [Fate::Dead].into_iter().chain(cuts);
        iproduct!(fates, DEADLINES).flat_map(|(fate, due)| self.cases(due, fate)).collect()
    }
}

fn heading(columns: &[&str]) {
    println!("| {} |\n|{}", columns.join(" | "), " --- |".repeat(columns.len()));
}

fn percent(part: u64, whole: u64) -> f64 {
    100.0 * part as f64 / whole as f64
}

fn dead_rover(args: &Args, cuts: &[u64]) -> Result<()> {
    let cases = args.grid(cuts);
    let outcomes: Vec<_> =
        cases.par_iter().map(|case| case.play(&args.policy)).collect::<Result<_>>()?;
    heading(&[
        "rover",
        "deadline",
        "fewest held",
        "on time",
        "worst seed",
        "ran twice in one group",
        "ran more than twice",
        "wasted slot hours",
    ]);
    let seeds = args.seeds.len();
    for (cases, outcomes) in cases.chunks(seeds).zip(outcomes.chunks(seeds)) {
        let least = |figure: fn(&Outcome) -> u64| outcomes.iter().map(figure).min().unwrap_or(0);
        let sum: Outcome = outcomes.iter().copied().sum();
        println!(
            "| {} | {:.0} h | {} | {:.1}% | {:.1}% | {} | {} | {:.1} |",
            cases[0].fate,
            cases[0].deadline as f64 / HOUR as f64,
            least(|outcome| outcome.held),
            percent(sum.on_time, u64::from(TOKENS) * seeds as u64),
            percent(least(|outcome| outcome.on_time), TOKENS.into()),
            sum.repeated_in_a_group,
            sum.over_twice,
            sum.wasted_hours / seeds as f64,
        );
    }
    Ok(())
}

fn leases(args: &Args, hours: &[f64]) -> Result<Vec<Curve>> {
    let cases = args.grid(&CUT_HOURS);
    let count = cases.len() as f64;
    heading(&[
        "claims",
        "lease",
        "late",
        "wasted slot hours",
        "late, whole fleet",
        "wasted slot hours, whole fleet",
    ]);
    let curve = |name, claims: &str, lengths: &[Option<f64>]| -> Result<Curve> {
        let point = |&length: &Option<f64>| {
            let play = |case: &DeadRover| {
                // The setting is a share of the deadline, and a case has only one deadline.
                let share = |hours| hours * HOUR as f64 / case.deadline as f64;
                let lease =
                    length.map_or(String::new(), |hours| format!(",lease={}", share(hours)));
                case.play(&format!("{},claims={claims}{lease}", args.policy))
            };
            let sum: Outcome = cases.par_iter().map(play).sum::<Result<_>>()?;
            let tasks = u64::from(TOKENS) * cases.len() as u64;
            let (late_percent, wasted_hours) =
                (percent(tasks - sum.on_time, tasks), sum.wasted_hours / count);
            let label = length.map_or(String::new(), |hours| format!("{hours} h"));
            println!(
                "| {claims} | {} | {late_percent:.2}% | {wasted_hours:.1} | {:.0} | {:.1} |",
                if label.is_empty() { "default" } else { &label },
                sum.fleet_late as f64 / count,
                sum.fleet_wasted_hours / count,
            );
            Ok(Point { label, late_percent, wasted_hours })
        };
        Ok(Curve { name, points: lengths.iter().map(point).collect::<Result<_>>()? })
    };
    let fixed: Vec<_> = hours.iter().copied().map(Some).collect();
    Ok(vec![
        curve("by prices (the default)", "priced", &[None])?,
        curve("at the last moment", "last-moment", &[None])?,
        curve("when a fixed lease ends, one heir at a time", "on-expiry", &fixed)?,
        curve("when a fixed lease ends, by everyone", "everyone", &fixed[..fixed.len().min(1)])?,
    ])
}

fn storm(args: &Args) -> Result<()> {
    heading(&[
        "rovers",
        "seed",
        "evicted in the first minute",
        "copies before, after it, at the end",
        "fewest copies of a map",
        "raw items",
        "refused",
        "saved",
    ]);
    for (together, name) in [(false, "apart"), (true, "together")] {
        let play = |seed| Storm { seed, rovers: args.rovers, together }.play(&args.policy);
        for (seed, outcome) in args.seeds.iter().zip(args.each_seed(play)?) {
            let [before, after, end] = outcome.copies;
            println!(
                "| {name} | {seed} | {} | {before}, {after}, {end} | {} | {} | {} | {} |",
                outcome.evicted_at_once,
                outcome.fewest_copies,
                outcome.raw_items,
                outcome.refused,
                outcome.saved,
            );
        }
    }
    Ok(())
}

fn cache(args: &Args) -> Result<()> {
    const POLICIES: [&str; 3] = ["fifo", "lru", "frequent"];
    heading(&[&["skew", "what is popular"][..], &POLICIES].concat());
    for (skew, fashion) in iproduct!([0.7, 1.0, 1.3], [None, Some(24 * HOUR), Some(6 * HOUR)]) {
        let misses = |cache: &&str| {
            let (rovers, policy) = (args.rovers, format!("{},cache={cache}", args.policy));
            let play = |seed| SkewedReads { seed, rovers, hours: 72, skew, fashion }.play(&policy);
            let outcomes = args.each_seed(play)?;
            let sums = outcomes.iter().fold((0, 0), |(m, r), o| (m + o.misses, r + o.reads));
            Ok(format!("{:.1}%", percent(sums.0, sums.1)))
        };
        let cells: Vec<_> = POLICIES.par_iter().map(misses).collect::<Result<_>>()?;
        let popular = fashion.map_or("stays".into(), |t| format!("changes every {} h", t / HOUR));
        println!("| {skew} | {popular} | {} |", cells.join(" | "));
    }
    Ok(())
}
