//! Judges a record against each promise.
//!
//! A call is only known to have taken effect between its sending and its answer, and nodes are
//! polled one by one. So a checker objects only to what no order of events could explain.

mod agreement;
mod calls;
mod clashes;
mod copies;
mod history;
mod labels;
mod leases;
mod orders;
mod pins;
mod progress;
mod results;
mod retirement;
mod room;
mod seals;
mod takeover;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::Error;
use crate::record::{Entry, FaultKind, NEVER};
pub use history::History;

/// How many of a promise's violations are printed. The JSON has all.
const SHOWN: usize = 5;

type Checker = fn(&History, &mut Verdict);

const PROMISES: [(&str, Checker); 32] = [
    ("saved", copies::saved),
    ("survives", copies::survives),
    ("raw", copies::raw),
    ("drains", copies::drains),
    ("accepted", results::accepted),
    ("final", results::never_taken_back),
    ("flagged", results::flagged),
    ("verify", results::verify),
    ("answers", results::answers),
    ("labels", labels::labels),
    ("group", progress::group),
    ("resumes", progress::resumes),
    ("lease", leases::lease),
    ("agreement", agreement::agreement),
    ("durable", calls::durable),
    ("names", calls::names),
    ("clash", clashes::clash),
    ("cancel", orders::cancel),
    ("retry", orders::retry),
    ("amended", orders::amended),
    ("redo", orders::redo),
    ("withdrawn", orders::withdrawn),
    ("pinned", pins::pinned),
    ("room", room::room),
    ("sealed", seals::sealed),
    ("catch-up", calls::catch_up),
    ("finishes", progress::finishes),
    ("inherited", takeover::inherited),
    ("readable", progress::readable),
    ("failed", progress::failed),
    ("stays-failed", progress::stays_failed),
    ("stays-up", calls::stays_up),
];

#[derive(Debug, Serialize)]
pub struct Report {
    pub nodes: usize,
    pub real_s: u64,
    pub calls: usize,
    pub faults: BTreeMap<FaultKind, usize>,
    pub verdicts: Vec<Verdict>,
}

#[derive(Debug, Serialize)]
pub struct Verdict {
    pub promise: &'static str,
    /// How often the record put the promise to the test. With none, it shows nothing.
    pub cases: u64,
    pub violations: Vec<String>,
}

impl Verdict {
    fn case(&mut self, holds: bool, evidence: impl FnOnce() -> String) {
        self.refute((!holds).then(evidence));
    }

    /// Counts a case, which holds unless there is evidence against it.
    fn refute(&mut self, evidence: Option<String>) {
        self.cases += 1;
        self.violations.extend(evidence);
    }
}

pub fn check(entries: &[Entry]) -> Result<Report, Error> {
    let (history, epilogue) = split(entries)?;
    if history.settled.is_none() {
        return Err(Error::Record("the run that wrote it did not finish".into()));
    }
    let mut faults = BTreeMap::new();
    for fault in &history.faults {
        *faults.entry(fault.kind).or_default() += 1;
    }
    let mut verdicts =
        Vec::from(PROMISES.map(|(promise, checker)| judge(&history, promise, checker)));
    let mut retired = judge(&epilogue, "retired", retirement::retired);
    retirement::only_released_data_is_spared(&history, &epilogue, &mut retired);
    verdicts.push(retired);
    verdicts.push(judge(&epilogue, "takeover", takeover::taken_over));
    Ok(Report {
        nodes: history.ids().len(),
        real_s: history.end.max(epilogue.end).saturating_sub(history.header.began) / 1000,
        calls: history.calls.len() + epilogue.calls.len(),
        faults,
        verdicts,
    })
}

/// The main history, and its epilogue.
fn split(entries: &[Entry]) -> Result<(History<'_>, History<'_>), Error> {
    let begins = |entry: &Entry| if let Entry::Epilogue(at) = entry { Some(*at) } else { None };
    let begins = entries.iter().find_map(begins).unwrap_or(NEVER);
    let mut after = false;
    let (epilogue, main): (Vec<_>, Vec<_>) = entries.iter().partition(|entry| {
        after |= matches!(entry, Entry::Epilogue(_));
        match entry {
            Entry::Call(_) => after,
            // Those that were made from outside come last, whenever they were.
            Entry::Fault(fault) => fault.from > begins,
            _ => false,
        }
    });
    Ok((History::new(main)?, History::new(entries.first().into_iter().chain(epilogue))?))
}

fn judge(history: &History, promise: &'static str, checker: Checker) -> Verdict {
    let mut verdict = Verdict { promise, cases: 0, violations: Vec::new() };
    checker(history, &mut verdict);
    verdict
}

/// Whether the nodes that still answer have nothing left to do.
pub fn is_settled(history: &History) -> bool {
    let checkers: [Checker; 7] = [
        takeover::inherited,
        progress::accepts,
        progress::failed,
        copies::listed_twice,
        results::flagged,
        pins::arrive,
        clashes::all_flag,
    ];
    checkers.into_iter().all(|checker| judge(history, "", checker).violations.is_empty())
}

/// Whether an epilogue has nothing left to wait for.
pub fn is_retired(epilogue: &History) -> bool {
    let checkers: [Checker; 2] = [retirement::retired, takeover::taken_over];
    checkers.into_iter().all(|checker| judge(epilogue, "", checker).violations.is_empty())
}

impl Report {
    pub fn is_clean(&self) -> bool {
        self.verdicts.iter().all(|verdict| verdict.violations.is_empty())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { nodes, real_s, calls, faults, verdicts } = self;
        writeln!(f, "{nodes} nodes, {real_s} s, {calls} calls, faults {faults:?}")?;
        writeln!(f, "{:<10} {:>9} {:>10}", "PROMISE", "CASES", "VIOLATIONS")?;
        for Verdict { promise, cases, violations } in verdicts {
            let note = if *cases == 0 { "  not put to the test" } else { "" };
            writeln!(f, "{promise:<10} {cases:>9} {:>10}{note}", violations.len())?;
        }
        for Verdict { promise, violations, .. } in verdicts {
            violations.iter().take(SHOWN).try_for_each(|text| writeln!(f, "{promise}: {text}"))?;
        }
        Ok(())
    }
}
