//! Exit codes, and how an error chooses one.

use std::fmt;
use std::process::ExitCode;

pub const HELP: &str = "\
Exit codes:
  0  done
  1  failed, or a promise was broken
  2  bad input; nothing was changed
  3  not yet: a wait timed out, or the node is catching up
  4  the node cannot be reached, or refused the credential";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Done = 0,
    Failed = 1,
    BadInput = 2,
    NotYet = 3,
    Unreachable = 4,
    /// What a shell reports for a program that Ctrl-C ended.
    Interrupted = 130,
}

/// What a command returns. An error exits with [`Exit::Failed`] unless it was given another code.
pub type Outcome = anyhow::Result<Exit>;

impl Exit {
    /// An error that exits with this code.
    pub fn because(self, cause: impl Into<anyhow::Error>) -> anyhow::Error {
        Coded { exit: self, cause: cause.into() }.into()
    }
}

/// Marks a failure as the user's to fix: `load(path).or_bad_input()?`.
pub trait OrBadInput<T> {
    fn or_bad_input(self) -> anyhow::Result<T>;
}

impl<T, E: Into<anyhow::Error>> OrBadInput<T> for Result<T, E> {
    fn or_bad_input(self) -> anyhow::Result<T> {
        self.map_err(|cause| Exit::BadInput.because(cause))
    }
}

#[derive(Debug)]
struct Coded {
    exit: Exit,
    cause: anyhow::Error,
}

impl fmt::Display for Coded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:#}", self.cause)
    }
}

impl std::error::Error for Coded {}

impl From<Exit> for ExitCode {
    fn from(exit: Exit) -> Self {
        Self::from(exit as u8)
    }
}

/// Prints the error and picks its code.
pub fn report(error: &anyhow::Error) -> Exit {
    note!("error: {error:#}");
    code_of(error)
}

pub fn code_of(error: &anyhow::Error) -> Exit {
    error.downcast_ref::<Coded>().map_or(Exit::Failed, |coded| coded.exit)
}
