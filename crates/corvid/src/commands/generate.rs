use std::fs;
use std::io::Write;
use std::path::PathBuf;

use anyhow::Context;
use corvid_formats::Scenario;
use corvid_generate::{Shape, generate};

use crate::exit::{Exit, OrBadInput, Outcome};
use crate::print::Stdout;

/// Write a scenario of a basin survey, for `run` or `sim`
///
/// With no options it has 60 rovers, 3 landers and 200,000 tasks in each of two sols.
#[derive(clap::Args)]
pub struct Args {
    /// The folder to write into
    out: PathBuf,
    /// Replace files of the same names that hold something else
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    shape: Shape,
}

pub fn run(args: Args) -> Outcome {
    let files = generate(&args.shape);
    Scenario::from_files(&files).context("these options give no valid scenario").or_bad_input()?;
    let files: Vec<_> = files.into_iter().map(|(name, text)| (args.out.join(name), text)).collect();
    let differs =
        |(path, text): &&(PathBuf, String)| fs::read(path).is_ok_and(|old| old != text.as_bytes());
    if !args.force
        && let Some((path, _)) = files.iter().find(differs)
    {
        let cause = anyhow::anyhow!("{} exists; pass --force to replace it", path.display());
        return Err(Exit::BadInput.because(cause));
    }
    fs::create_dir_all(&args.out)
        .with_context(|| format!("cannot create {}", args.out.display()))?;
    for (path, text) in &files {
        fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))?;
    }
    writeln!(Stdout, "{}", files[0].0.display())?;
    Ok(Exit::Done)
}
