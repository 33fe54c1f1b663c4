//! What the planner's commands share: finding a node, printing its answers, and waiting.

pub mod download;
pub mod drafts;
pub mod orders;
pub mod outlook;
pub mod output;
pub mod patience;
mod silence;
pub mod upload;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, anyhow};
use corvid_api::{Client, Code, Error, Problem};
use corvid_core::time::Millis;
use corvid_daemon::Settings;

use self::output::Output;
use crate::exit::{Exit, OrBadInput, Outcome};

/// The options of every command that talks to a node.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Connection and output")]
pub struct Connection {
    /// The folder or settings file of a node on this machine [default: $CORVID_NODE]
    #[arg(long, conflicts_with = "api", value_name = "PATH")]
    pub node: Option<PathBuf>,
    /// A node's API address, instead of --node [default: $CORVID_API]
    #[arg(long, value_name = "HOST:PORT")]
    pub api: Option<String>,
    /// The file that holds the credential [default: the node's own, or with --api $CORVID_CREDENTIAL]
    #[arg(long, value_name = "FILE")]
    credential: Option<PathBuf>,
    /// The name under which plans and orders are recorded [default: $CORVID_AUTHOR, or $USER]
    #[arg(long, value_name = "NAME")]
    author: Option<String>,
    /// Print the answer, or the error, as JSON
    #[arg(long)]
    pub json: bool,
    /// The command's `--timeout`.
    #[arg(skip)]
    patience: Option<Millis>,
}

/// The option of every command whose answer an old disk could make wrong.
#[derive(Clone, Copy, clap::Args)]
pub struct Freshness {
    /// Answer even if the node has not synced with another since it started
    #[arg(long)]
    pub stale: bool,
}

impl Connection {
    /// Gives up on a silent node sooner, once this time is up.
    pub fn within(self, patience: Option<Millis>) -> Self {
        Self { patience, ..self }
    }

    /// Does some work with the node, unless it goes silent.
    pub async fn attend<T>(
        &self,
        work: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        tokio::select! {
            biased;
            done = work => done,
            silence = async { silence::watch(self.client()?, self.patience).await } => {
                let cause = anyhow!("the node has not answered for {} seconds", silence?.as_secs());
                Err(Exit::Unreachable.because(cause))
            }
        }
    }

    /// Runs a command against the node, and turns the node's refusals into exit codes.
    pub fn run(self, command: impl AsyncFnOnce(&Client, Output) -> Outcome) -> Outcome {
        let output = Output::new(self.json);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let outcome =
            runtime.block_on(self.attend(async { command(&self.client()?, output).await }));
        // A thread may still be blocked on standard input.
        runtime.shutdown_background();
        outcome.map_err(|error| output.failure(error))
    }

    /// A node's folder and an address. Either option overrides both variables.
    fn target(&self) -> (Option<PathBuf>, Option<String>) {
        match (&self.node, &self.api) {
            (None, None) => (variable("CORVID_NODE").map(PathBuf::from), variable("CORVID_API")),
            (node, api) => (node.clone(), api.clone()),
        }
    }

    pub fn names_a_node(&self) -> bool {
        self.target() != (None, None)
    }

    pub fn client(&self) -> anyhow::Result<Client> {
        let found = match self.target() {
            (Some(node), None) => Some(local_node(&node)?),
            (None, Some(address)) => {
                let credential =
                    self.credential.clone().or(variable("CORVID_CREDENTIAL").map(PathBuf::from));
                credential.map(|credential| (address, credential))
            }
            _ => None,
        };
        let (address, usual) = found
            .context(
                "name one node: either --node PATH (CORVID_NODE), or --api HOST:PORT (CORVID_API) \
                 with --credential FILE (CORVID_CREDENTIAL)",
            )
            .or_bad_input()?;
        let credential = self.credential.as_ref().unwrap_or(&usual);
        let credential = fs::read_to_string(credential)
            .with_context(|| format!("cannot read the credential {}", credential.display()))
            .or_bad_input()?;
        let author = self.author.clone().or(variable("CORVID_AUTHOR")).or(variable("USER"));
        Ok(Client::new(address, &credential)
            .or_bad_input()?
            .with_author(&author.unwrap_or_default()))
    }
}

fn variable(name: &str) -> Option<String> {
    env::var(name).ok().filter(|value| !value.is_empty())
}

/// The address of the node with these settings, and the file that holds its credential.
fn local_node(path: &Path) -> anyhow::Result<(String, PathBuf)> {
    let settings = Settings::load(path).or_bad_input()?;
    let address = (settings.api_address())
        .context("the node is not running")
        .map_err(|error| Exit::Unreachable.because(error))?;
    Ok((address.to_string(), settings.api.credential))
}

/// Reads a plan or a forecast, unless it is more than a node would take.
pub fn read_text(path: &Path) -> anyhow::Result<Vec<u8>> {
    let (file, limit) = (path.display(), corvid_api::limits::PLAN_BYTES as u64);
    if path.metadata().is_ok_and(|found| found.len() > limit) {
        return Err(Exit::BadInput.because(anyhow!("{file} is larger than {} MiB", limit >> 20)));
    }
    fs::read(path).context(format!("cannot read {file}")).or_bad_input()
}

/// Reads a duration such as `90s` or `1.5 sol`, for clap.
pub fn duration(text: &str) -> Result<Millis, String> {
    corvid_formats::values::parse_duration(text).map_err(|error| error.to_string())
}

pub fn seconds(span: Millis) -> f64 {
    span as f64 / 1000.0
}

/// Reads `KEY=VALUE`, for clap.
pub fn attribute(text: &str) -> Result<(String, String), &'static str> {
    let (key, value) = text.split_once('=').ok_or("write it as KEY=VALUE")?;
    Ok((key.to_owned(), value.to_owned()))
}

pub fn attributes(pairs: Vec<(String, String)>) -> anyhow::Result<BTreeMap<String, String>> {
    let mut attributes = BTreeMap::new();
    for (key, value) in pairs {
        if attributes.insert(key.clone(), value).is_some() {
            return Err(Exit::BadInput.because(anyhow!("the attribute {key:?} is given twice")));
        }
    }
    Ok(attributes)
}

/// Expands the ranges in names such as `raw/{0..9}`.
pub fn expand(patterns: &[String]) -> anyhow::Result<Vec<String>> {
    let mut names = Vec::new();
    for pattern in patterns {
        names.extend(corvid_core::plan::expand(pattern).or_bad_input()?);
    }
    Ok(names)
}

/// The node's refusal behind an error, if there is one.
fn problem_of(error: &anyhow::Error) -> Option<&Problem> {
    match error.downcast_ref() {
        Some(Error::Refused(problem)) => Some(problem),
        _ => error.downcast_ref(),
    }
}

/// Whether the error says nothing of one item, since the node is gone or takes no calls.
pub fn is_outage(error: &anyhow::Error) -> bool {
    match problem_of(error) {
        Some(problem) => exit_for(problem.code) == Exit::Unreachable,
        None => error.is::<Error>(),
    }
}

/// No repeat with the same credential can succeed.
pub fn is_credential_refused(error: &anyhow::Error) -> bool {
    problem_of(error).is_some_and(|it| matches!(it.code, Code::Unauthorized | Code::Forbidden))
}

fn exit_for(code: Code) -> Exit {
    match code {
        Code::Invalid | Code::Unknown | Code::NameTaken | Code::TooLarge => Exit::BadInput,
        Code::Ambiguous | Code::Withdrawn | Code::Full | Code::Damaged => Exit::Failed,
        Code::NotHere | Code::CatchingUp | Code::Incomplete => Exit::NotYet,
        Code::Unauthorized | Code::Forbidden | Code::Unavailable => Exit::Unreachable,
    }
}
