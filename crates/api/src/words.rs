//! The model in plain words, for whoever shows it to people.

use std::fmt;

use crate::{Counts, Peer, TaskState, Withdrawal};

/// A duration, to its two largest units: `45s`, `3m 20s`, `2h 5m`, `1d 6h`.
pub fn span(seconds: f64) -> String {
    let s = seconds.abs().round() as u64;
    let (large, small) = match s {
        ..60 => return format!("{s}s"),
        60..3600 => ((s / 60, 'm'), (s % 60, 's')),
        3600..86_400 => ((s / 3600, 'h'), (s / 60 % 60, 'm')),
        _ => ((s / 86_400, 'd'), (s / 3600 % 24, 'h')),
    };
    match small {
        (0, _) => format!("{}{}", large.0, large.1),
        _ => format!("{}{} {}{}", large.0, large.1, small.0, small.1),
    }
}

pub fn heard(heard_s: Option<f64>) -> String {
    match heard_s {
        None => "never heard".to_owned(),
        Some(..1.0) => "heard just now".to_owned(),
        Some(age) => format!("heard {} ago", span(age)),
    }
}

/// `1 task`, `2 tasks`.
pub fn count(number: impl fmt::Display, noun: &str) -> String {
    let number = number.to_string();
    format!("{number} {noun}{}", if number == "1" { "" } else { "s" })
}

/// What to say of a retired node that had the last known copy of some packs.
pub fn loss(node: &str, packs: u32) -> String {
    format!(
        "lost with {node}: {} of which no other copy is known; unsaved results are made again, but \
         other data must be put again or redone",
        count(packs, "pack")
    )
}

/// What ends a node's second runs, unless its log names another cause.
pub const HOW_TO_BE_SURE: &str =
    "as root, or with `AmbientCapabilities=CAP_BPF CAP_PERFMON` as the shipped unit does";

/// `a`, `a and b`, `a, b and c`.
pub fn list(items: impl IntoIterator<Item = impl ToString>) -> String {
    let items: Vec<String> = items.into_iter().map(|item| item.to_string()).collect();
    match items.split_last() {
        Some((last, rest)) if !rest.is_empty() => format!("{} and {last}", rest.join(", ")),
        _ => items.concat(),
    }
}

/// As [`list`], but `a, b and 7 more` if there are more than `most`.
pub fn some_of(items: impl ExactSizeIterator<Item = impl ToString>, most: usize) -> String {
    let more = items.len().checked_sub(most).filter(|&more| more > 0);
    let named = items.take(most).map(|item| item.to_string());
    list(named.chain(more.map(|more| format!("{more} more"))))
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let standing = if self.retired { "retired".to_owned() } else { heard(self.heard_s) };
        write!(f, "{} ({standing})", self.node)
    }
}

impl Withdrawal {
    /// What to say of the result `name`, after its name.
    pub fn phrase(&self, name: &str) -> String {
        self.phrase_with(name, "was built on")
    }

    /// The same for a task that has no result.
    pub fn phrase_of_unmade(&self, name: &str) -> String {
        self.phrase_with(name, "depends on")
    }

    fn phrase_with(&self, name: &str, relation: &str) -> String {
        let Self { result, reason, successor } = self;
        let through = match name.strip_prefix(result) {
            Some("") => String::new(),
            Some(tag) if tag.starts_with('@') => format!("is derived from {result}, which "),
            _ => format!("{relation} {result}, which "),
        };
        let instead =
            successor.as_ref().map_or(String::new(), |next| format!("; use {next} instead"));
        format!("{through}is withdrawn ({reason}){instead}")
    }
}

impl TaskState {
    pub const ALL: [Self; 10] = [
        Self::Accepted,
        Self::Saved,
        Self::Local,
        Self::Waiting,
        Self::Failing,
        Self::Disputed,
        Self::Failed,
        Self::Cancelled,
        Self::Skipped,
        Self::Unknown,
    ];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Waiting => "waiting",
            Self::Local => "local",
            Self::Saved => "saved",
            Self::Accepted => "accepted",
            Self::Failing => "failing",
            Self::Disputed => "disputed",
            Self::Failed => "failed",
            Self::Cancelled => "cancelled",
            Self::Skipped => "skipped",
            Self::Unknown => "unknown",
        }
    }
}

impl Counts {
    pub fn of(&self, state: TaskState) -> u32 {
        match state {
            TaskState::Waiting => self.waiting,
            TaskState::Local => self.local,
            TaskState::Saved => self.saved,
            TaskState::Accepted => self.accepted,
            TaskState::Failing => self.failing,
            TaskState::Disputed => self.disputed,
            TaskState::Failed => self.failed,
            TaskState::Cancelled => self.cancelled,
            TaskState::Skipped => self.skipped,
            TaskState::Unknown => self.unknown,
        }
    }
}

/// The states that have any tasks: `8 accepted, 2 waiting`.
impl fmt::Display for Counts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let some = TaskState::ALL.into_iter().filter(|&state| self.of(state) > 0);
        let parts: Vec<_> = some.map(|s| format!("{} {}", self.of(s), s.as_str())).collect();
        f.write_str(&parts.join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spans_keep_their_two_largest_units() {
        let spans = [0.2, 59.6, 200.0, -7500.0, 86_400.0, 108_000.0].map(span);
        assert_eq!(spans, ["0s", "1m", "3m 20s", "2h 5m", "1d", "1d 6h"]);
    }
}
