//! What a rehearsal has shown of a planner's own programs, and what it has not.

use std::collections::{HashMap, HashSet};
use std::fmt;

use corvid_audit::Report;
use corvid_audit::evidence::{Evidence, Run};
use corvid_core::ids::{Hash, TaskId};
use corvid_core::io::Notice;
use corvid_formats::Scenario;
use corvid_formats::scenario::FaultKind;
use serde::Serialize;

use super::indented;
use super::rerunning::{Asked, Reruns};
use crate::programs::kinds_in_use;

/// The crate's README gives each field's meaning.
#[derive(Clone, Debug, Serialize)]
pub struct RealPrograms {
    pub runs: usize,
    pub overran: usize,
    pub own_share_p50: f32,
    pub own_share_p99: f32,
    pub unchecked: u64,
    pub untried: Vec<String>,
    pub varies: Option<String>,
    pub reruns: Reruns,
}

/// The runs and acceptances in the evidence.
#[derive(Default)]
pub(super) struct Seen {
    /// For each task that was begun, what its runs gave.
    outputs: HashMap<String, HashSet<Hash>>,
    accepted: HashSet<TaskId>,
}

impl Seen {
    pub fn note(&mut self, evidence: &Evidence) {
        match evidence {
            Evidence::Ran(Run { name, output, .. })
            | Evidence::Checked(Run { name, output, .. }) => {
                self.outputs.entry(name.clone()).or_default().extend(*output);
            }
            &Evidence::Told(Notice::Accepted { plan, ref tasks, .. }) => {
                self.accepted.extend(tasks.clone().map(|index| TaskId { plan, index }));
            }
            _ => {}
        }
    }

    pub fn never_ended(&self, task: &str) -> bool {
        self.outputs.get(task).is_some_and(HashSet::is_empty)
    }

    /// The kinds with a program, of which no task was begun or accepted.
    pub fn untried(&self, scenario: &Scenario, asked: &[Asked]) -> Vec<String> {
        let (mut kinds, tasks) = (kinds_in_use(scenario), scenario.all_tasks());
        let names = self.outputs.keys().map(String::as_str).chain(asked.iter().map(Asked::name));
        for task in names.filter_map(|name| tasks.producer(name)) {
            kinds.remove(tasks.block(task).kind.as_str());
        }
        kinds.into_iter().map(String::from).collect()
    }
}

impl RealPrograms {
    pub(super) fn new(
        scenario: &Scenario,
        report: &Report,
        seen: &Seen,
        mut shares: Vec<f32>,
        untried: Vec<String>,
        reruns: Reruns,
    ) -> Self {
        shares.sort_by(f32::total_cmp);
        let (runs, overran) = (shares.len(), shares.iter().filter(|&&share| share > 1.0).count());
        let at = |percent: usize| shares.get(runs * percent / 100).copied().unwrap_or(0.0);
        let is_spoiled = scenario.faults.iter().any(|fault| {
            matches!(fault.kind, FaultKind::WrongResults { .. } | FaultKind::StuckBit { .. })
        });
        // Without a flag, the runs may have had different inputs.
        let varying = seen.outputs.iter().filter(|(_, outputs)| outputs.len() > 1);
        let varies = varying.map(|it| it.0).min().filter(|_| report.flagged > 0 && !is_spoiled);
        Self {
            runs,
            overran,
            own_share_p50: at(50),
            own_share_p99: at(99),
            unchecked: (seen.accepted.len() as u64).saturating_sub(report.answers_recomputed),
            untried,
            varies: varies.cloned(),
            reruns,
        }
    }

    pub(super) fn is_well(&self) -> bool {
        let Self { untried, varies, reruns, .. } = self;
        untried.is_empty() && varies.is_none() && reruns.failed == 0 && reruns.never_ends.is_none()
    }

    pub(super) fn write_figures(
        &self,
        f: &mut fmt::Formatter<'_>,
        time_scale: f64,
        checked: u64,
    ) -> fmt::Result {
        let &Self { runs, overran, own_share_p50, own_share_p99, unchecked, .. } = self;
        let median = 100.0 * own_share_p50;
        writeln!(
            f,
            "programs    {runs} runs took {median:.0}% of their runtime in the median, \
             and {overran} took longer than it"
        )?;
        if own_share_p99 > 1.0 && time_scale > 1.0 {
            let fitting = (time_scale / f64::from(own_share_p99)).floor().max(1.0);
            writeln!(f, "TOO FAST    programs could not keep up; give --time-scale {fitting}")?;
        }
        writeln!(
            f,
            "results     {checked} were checked by running their tasks again, and {unchecked} were not"
        )
    }

    pub(super) fn write_failures(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { untried, varies, reruns: Reruns { failed, first_failure, never_ends }, .. } =
            self;
        if let Some(task) = varies {
            write!(f, "\nVARIES      two runs of {task} gave different bytes")?;
        }
        if let Some(log) = never_ends {
            write!(f, "\nFAILED      a program never ended, and nor did it end well in the audit")?;
            indented(f, log)?;
        }
        if let Some(first) = first_failure {
            write!(f, "\nUNCHECKED   {failed} accepted tasks could not be run again")?;
            indented(f, first)?;
        }
        if !untried.is_empty() {
            write!(f, "\nUNTRIED     no task was begun of kind {}", untried.join(", "))?;
        }
        Ok(())
    }
}

/// The names that files get are easily not those that a plan reads.
pub(super) fn warning_of_absent_inputs(scenario: &Scenario) -> Option<String> {
    let (production, tasks) = (&scenario.production, scenario.all_tasks());
    let items = scenario.fleet.ids().flat_map(|node| production.items(node));
    let raw: HashSet<_> = production.has_files().then(|| items.map(|it| it.name).collect())?;
    // A gather may name more than there will be.
    let readers = (0..tasks.task_count()).filter(|&task| !tasks.block(task).gather);
    let mut lacks = readers.filter_map(|task| {
        let is_absent = |name: &String| !raw.contains(name) && tasks.producer(name).is_none();
        Some((task, tasks.inputs(task).into_iter().find(is_absent)?))
    });
    let (task, input) = lacks.next()?;
    let (task, count) = (tasks.name(task), 1 + lacks.count());
    Some(format!("{count} tasks have an input that nothing produces; {task} reads {input}"))
}
