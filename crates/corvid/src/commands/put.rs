mod each;
mod numbering;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::anyhow;
use corvid_api::{Client, Code, Lookup, NewDataset, State, Stored, limits, words};
use corvid_core::time::Millis;
use corvid_formats::values::show_size;
use serde::Serialize;

use self::each::Folder;
use crate::exit::{Exit, OrBadInput, Outcome};
use crate::planner::output::Output;
use crate::planner::patience::Patience;
use crate::planner::upload::{Source, upload};
use crate::planner::{self, Connection, output};

/// The time between two passes over a followed folder, and the same after a refusal or an outage.
const PASS_GAP: Duration = Duration::from_secs(1);
const RETRY_GAP: Duration = Duration::from_secs(10);

/// Store a file, a folder or standard input as raw data
///
/// A name is bound to its bytes for good. Putting the same bytes again is safe, and sends no
/// second copy. A file that is still being written is not stored.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid put maps/basin-dem dem.tif --wait
  corvid put raw/sol-3/pair-1 pair-1/               the folder, as one dataset
  corvid put raw/sol-3 frames/ --each -a site=ridge  one dataset for each file
  corvid put raw/sol-3 camera/ --each --follow --number sol-3.list
  camera --snap | corvid put raw/dust-devil - --priority 9")]
pub struct Args {
    /// The dataset's name
    name: String,
    /// A file, a folder, or - for standard input
    path: PathBuf,
    /// Store each file in the folder as its own dataset, named NAME/its/path. Exits 3 if it left out one that is unfinished
    #[arg(long)]
    each: bool,
    /// Keep running, and store each further file once it is finished
    #[arg(long, requires = "each", conflicts_with = "wait")]
    follow: bool,
    /// Name the files NAME/0.EXT, NAME/1.EXT and so on, and keep their own names in this file for later runs. Files that differ only in their extension share a number
    #[arg(long, requires = "each", value_name = "LIST")]
    number: Option<PathBuf>,
    /// From 0 to 9. Urgent data travels first [default: 5, or what a repeat has]
    #[arg(long, value_parser = clap::value_parser!(u8).range(..=9))]
    priority: Option<u8>,
    /// An attribute that `ls` can select by; repeatable
    #[arg(short, long = "attribute", value_name = "KEY=VALUE", value_parser = planner::attribute)]
    attributes: Vec<(String, String)>,
    /// Return only when the data is saved, which is to say fsynced on two nodes
    #[arg(long)]
    wait: bool,
    /// Give up waiting after this long, with exit code 3. The data stays stored
    #[arg(long, requires = "wait", value_parser = planner::duration)]
    timeout: Option<Millis>,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct Report {
    stored: Vec<Stored>,
    refused: Vec<corvid_api::Problem>,
    /// The files that were left out, since they are still being written.
    unfinished: Vec<String>,
    /// It is `saved` only if every file is, so never if one was refused or left out.
    state: State,
}

impl Report {
    fn new() -> Self {
        Self { stored: vec![], refused: vec![], unfinished: vec![], state: State::Local }
    }

    fn is_empty(&self) -> bool {
        self.stored.is_empty() && self.refused.is_empty()
    }

    fn show(&self, output: Output, reached: State) -> anyhow::Result<()> {
        output.show(self, |text| {
            for Stored { name, hash, size } in &self.stored {
                text.row([name, &show_size(*size), &hash[..12], reached.as_str()]);
            }
        })?;
        for problem in &self.refused {
            output.note(format!("refused: {problem}"));
        }
        Ok(())
    }
}

pub fn run(args: Args) -> Outcome {
    let Args { name, path, each, follow, number, priority, attributes, wait, timeout, connection } =
        args;
    connection.within(timeout).run(async |client, output| {
        let new = NewDataset { name, priority, attributes: planner::attributes(attributes)? };
        let mut report = Report::new();
        if each {
            let mut folder = Folder::open(&path, new, number.as_deref()).or_bad_input()?;
            if follow {
                return feed(client, folder, output).await;
            }
            folder.pass(client, &mut report, false).await?;
            if report.is_empty() && report.unfinished.is_empty() {
                return Err(Exit::BadInput.because(anyhow!("{} holds no file", path.display())));
            }
        } else {
            corvid_core::plan::check_name(&new.name).or_bad_input()?;
            report.stored.push(upload(client, &new, Source::at(&path)).await?);
        }
        let is_saved = wait && until_saved(client, &report.stored, timeout).await?;
        let reached = if is_saved { State::Saved } else { State::Local };
        if report.refused.is_empty() && report.unfinished.is_empty() {
            report.state = reached;
        }

        report.show(output, reached)?;
        for file in &report.unfinished {
            output.note(format!("left out: {file} is still being written"));
        }
        if !is_saved && !report.stored.is_empty() {
            output.note("Stored on this node. It is saved once a second node has it.");
        }
        Ok(match report.state {
            _ if report.refused.iter().any(|it| it.code != Code::Unavailable) => Exit::Failed,
            _ if !report.refused.is_empty() => Exit::Unreachable,
            State::Local if wait || !report.unfinished.is_empty() => Exit::NotYet,
            _ => Exit::Done,
        })
    })
}

/// Ends only with an error.
async fn feed(client: &Client, mut folder: Folder, output: Output) -> Outcome {
    let mut has_stored = false;
    loop {
        let mut report = Report::new();
        let outcome = folder.pass(client, &mut report, true).await;
        has_stored |= !report.stored.is_empty();
        if !report.is_empty() {
            report.show(output, State::Local)?;
        }
        let gap = match outcome {
            Ok(()) if report.refused.is_empty() => PASS_GAP,
            Ok(()) => RETRY_GAP,
            Err(error) if planner::is_credential_refused(&error) => return Err(error),
            Err(error) if planner::is_outage(&error) => {
                output.note(format!("{error:#}; trying again"));
                RETRY_GAP
            }
            // It is too late to say that nothing was changed.
            Err(error) if has_stored => return Err(Exit::Failed.because(error)),
            Err(error) => return Err(error),
        };
        tokio::time::sleep(gap).await;
    }
}

/// Whether all were saved in time.
async fn until_saved(
    client: &Client,
    stored: &[Stored],
    timeout: Option<Millis>,
) -> anyhow::Result<bool> {
    client.flush().await?;
    let bar = output::count_bar(stored.len() as u64);
    bar.set_message(format!("saved, of {}", words::count(stored.len(), "dataset")));
    let mut patience = Patience::new(timeout);
    for chunk in stored.chunks(limits::ITEMS) {
        let mut unsaved: Vec<&Stored> = chunk.iter().collect();
        loop {
            let names = unsaved.iter().map(|stored| stored.name.clone()).collect();
            match client.lookup(&Lookup { names, stale: false }).await {
                Ok(view) => {
                    let mut found = view.answer.iter();
                    unsaved.retain(|stored| {
                        let saved = found.next().is_some_and(|name| name.is_saved(&stored.hash));
                        bar.inc(saved.into());
                        !saved
                    });
                }
                Err(error) if error.code() == Some(Code::CatchingUp) => {}
                Err(error) => return Err(error.into()),
            }
            if unsaved.is_empty() {
                break;
            }
            if !patience.pause().await {
                return Ok(false);
            }
        }
    }
    Ok(true)
}
