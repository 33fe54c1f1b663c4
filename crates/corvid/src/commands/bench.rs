use std::io::Write;
use std::path::PathBuf;
use std::{env, fs};

use anyhow::{Context, anyhow};
use clap::value_parser;
use corvid_formats::MAX_NODES;
use corvid_formats::values::{parse_rate, show_size};
use corvid_rejoin::{Case, FEWEST_NODES, MOST_CHANGED, Pattern, Report};

use crate::exit::{Exit, OrBadInput, Outcome};
use crate::interrupt::unless_interrupted;
use crate::print::Stdout;

/// Measure this program.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(clap::Subcommand)]
enum Benchmark {
    Rejoin(Rejoin),
}

/// Time how two real nodes come to agree in one 90-second contact, when one is far behind.
///
/// Exits 1 if they do not agree by its end.
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  corvid bench rejoin --changed 5000000 --nodes 63 --rate '250 kbit/s' --pattern lots --report r.json")]
struct Rejoin {
    /// How many tokens changed. Both nodes know 1.2 times as many.
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=MOST_CHANGED.into()))]
    changed: u32,
    /// The size of the fleet that holds the tokens.
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(FEWEST_NODES.into()..=MAX_NODES as i64))]
    nodes: u16,
    /// The link's rate each way, such as '2 Mbit/s', or a number of bit/s.
    #[arg(long)]
    rate: String,
    /// How the tokens changed: lots, stragglers or random.
    #[arg(long)]
    pattern: Pattern,
    /// Where to write the figures, as JSON.
    #[arg(long, value_name = "FILE")]
    report: PathBuf,
    /// Decides the made-up history.
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Leave out the comparison with version vectors and negentropy.
    #[arg(long)]
    no_baselines: bool,
}

pub fn run(Args { benchmark: Benchmark::Rejoin(args) }: Args) -> Outcome {
    let Rejoin { changed, nodes, pattern, seed, .. } = args;
    let rate_bps = args.rate.parse().or_else(|_| parse_rate(&args.rate)).or_bad_input()?;
    if rate_bps == 0 {
        return Err(anyhow!("--rate must be above zero")).or_bad_input();
    }
    let unwritable = || format!("cannot write {}", args.report.display());
    let file = fs::File::options().append(true).create(true).open(&args.report);
    file.with_context(unwritable).or_bad_input()?;

    let (case, dir) = (Case { changed, nodes, rate_bps, pattern, seed }, tempfile::tempdir()?);
    let program = env::current_exe()?;
    let measuring = corvid_rejoin::measure(case, &program, dir.path(), !args.no_baselines);
    let Some(report) = unless_interrupted(measuring)?.transpose()? else {
        return Ok(Exit::Interrupted);
    };
    fs::write(&args.report, serde_json::to_string_pretty(&report)? + "\n")
        .with_context(unwritable)?;
    show(&report)?;
    Ok(if report.agreed { Exit::Done } else { Exit::Failed })
}

fn show(report: &Report) -> std::io::Result<()> {
    let outcome = match report.agreed_after_s {
        Some(seconds) => format!("agreed after {seconds:.1} s"),
        None => "did not agree".into(),
    };
    let (sent, memory) = (show_size(report.metadata_bytes), show_size(report.max_rss_bytes));
    writeln!(Stdout, "corvid: {outcome}, with {sent} sent and {memory} of memory")?;
    for other in &report.baselines {
        let sent = show_size(other.metadata_bytes);
        writeln!(
            Stdout,
            "{}: {sent}, which takes at least {:.0} s",
            other.method, other.least_seconds
        )?;
    }
    Ok(())
}
