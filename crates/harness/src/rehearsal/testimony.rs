//! Merges what every machine wrote down, and hands it to the audit in true order.

use std::collections::HashMap;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, OnceLock, mpsc};

use corvid_audit::Auditor;
use corvid_audit::costs::Cost;
use corvid_audit::evidence::{AGREEMENT_TIME, Evidence, Question, Totals};
use corvid_audit::report::Percentiles;
use corvid_core::ids::{Hash, NodeId};
use corvid_core::time::Millis;
use corvid_formats::Scenario;
use corvid_formats::scenario::FaultKind;
use corvid_kinds::synthetic::{answer_hash, stored_size};
use rayon::prelude::*;
use tokio::task::block_in_place;

use super::agreement::{Disagreement, Windows, excuses, longest_stall, stalled};
use super::clocks::TrueTime;
use super::deposition::{Dated, Deposition, Manifests, Timeline};
use super::failing::FailedTasks;
use super::notes::Folder;
use super::real_programs::Seen;
use super::rerunning::{self, Asked, Key};
use super::{Conduct, LateWindow, MachineConduct, Outcome, RealPrograms};
use crate::clock::Scale;
use crate::error::{At, Result};
use crate::programs::Programs;

/// How far apart two processes' readings of one moment can be on one machine.
const TIMESTAMP_ERROR_NS: i64 = 2_000_000;

/// Where one machine's evidence is.
pub struct Source {
    /// `None` if the whole run was here.
    pub host: Option<String>,
    pub nodes: Vec<NodeId>,
    /// In order, each with its clock if that was measured.
    pub starts: Vec<(Folder, Option<TrueTime>)>,
}

/// The right answers of real programs, once they are known.
type Rerun = Arc<OnceLock<HashMap<Key, Hash>>>;

/// Real programs come with a folder in which to run them again. Leaves `real_s` to the caller.
pub async fn audit(
    scenario: &Scenario,
    sources: Vec<Source>,
    programs: Option<(&Programs, &Path)>,
    tell: fn(&str),
) -> Result<Outcome> {
    let rerun = Rerun::default();
    let (mut seen, mut real) = (programs.map(|_| Seen::default()), None);
    let (mut auditor, machines, rehearsal) =
        block_in_place(|| hear(scenario, sources, &rerun, seen.as_mut()))?;
    if let Some(((programs, dir), seen)) = programs.zip(seen) {
        let ((questions, asked), synthetic) = (mpsc::channel(), synthetic_answers(scenario));
        auditor.ask_ahead(Box::new(move |question| {
            _ = questions.send(Asked::from(question));
            synthetic(question)
        }));
        tell("Running each accepted task's program again, to check its result");
        let scratch = tempfile::tempdir_in(dir).at(dir)?;
        // A failure that is known already spares the wait for a program that may hang.
        let is_open = rehearsal.failed_tasks.without_result == 0;
        let is_wanted = |it: &Asked| it.is_accepted || is_open && seen.never_ended(it.name());
        let asked = Vec::from_iter(asked.try_iter().filter(is_wanted));
        let untried = seen.untried(scenario, &asked);
        let (answers, reruns) =
            rerunning::answers(scenario, programs, asked, scratch.path(), tell).await?;
        rerun.get_or_init(|| answers);
        real = Some((seen, untried, reruns));
    }
    let chronicle = auditor.chronicle(scenario, scenario.data_scale);
    let report = auditor.finish(totals(scenario, &machines));
    let programs = real.map(|(seen, untried, reruns)| {
        let starts = machines.iter().flat_map(|machine| &machine.starts);
        let shares = starts.flat_map(|start| &start.own_shares).copied().collect();
        RealPrograms::new(scenario, &report, &seen, shares, untried, reruns)
    });
    let windows = Windows::of(scenario);
    let rehearsal = Conduct {
        programs,
        agreement_windows: windows.all,
        agreement_stride: windows.stride,
        skipped_windows: windows.chosen().saturating_sub(report.contacts_checked as usize),
        ..rehearsal
    };
    Ok(Outcome { report, rehearsal, chronicle })
}

fn hear(
    scenario: &Scenario,
    sources: Vec<Source>,
    rerun: &Rerun,
    seen: Option<&mut Seen>,
) -> Result<(Auditor, Vec<Machine>, Conduct)> {
    let (synthetic, rerun) = (synthetic_answers(scenario), rerun.clone());
    let answer = Box::new(move |question: Question<'_>| {
        let Question { name, inputs, .. } = question;
        let again = rerun.get().and_then(|all| all.get(&(name.into(), inputs.into())).copied());
        again.or_else(|| synthetic(question))
    });
    let (scale, manifests) = (Scale(scenario.time_scale), Manifests::default());
    let errors = sources.iter().flat_map(|it| &it.starts).filter_map(|(_, time)| time.as_ref());
    let error_ns = errors.map(|time| time.error_ns).max().unwrap_or(0);
    let slack = scale.mission(TIMESTAMP_ERROR_NS + 2 * error_ns).max(1);
    let read = |source| Machine::read(scenario, source, &manifests);
    let (machines, mut auditor) = rayon::join(
        || sources.into_par_iter().map(read).collect::<Result<Vec<_>>>(),
        || Auditor::new(scenario, answer, slack).with_data_scale(scenario.data_scale),
    );
    let mut machines = machines?;

    let mut evidence = Vec::new();
    for machine in &mut machines {
        machine.testify(scenario, &mut evidence);
    }
    let mut late_windows = Vec::new();
    let starts = machines.iter_mut().flat_map(|machine| &mut machine.starts);
    let mut disagreements = Vec::from_iter(starts.flat_map(|it| it.disagreements.drain(..)));
    disagreements.sort_by_key(|late| late.during.start);
    for late in disagreements {
        let window = explain(scenario, &late, &machines);
        let Disagreement { node, during, mut contact, .. } = late;
        contact.stalled = window.excused;
        late_windows.push(window);
        let at_ns = scale.real_ns(during.end);
        evidence.push(Dated { at_ns, node, evidence: Evidence::Contact(contact.into()) });
    }

    let starts = machines.iter().flat_map(|machine| &machine.starts);
    let logs = Vec::from_iter(starts.flat_map(|start| &start.failures));
    let failed_tasks = FailedTasks::of(scenario, &logs, evidence.iter().map(|it| &it.evidence));

    if let Some(seen) = seen {
        for dated in &evidence {
            seen.note(&dated.evidence);
        }
    }

    // Stable, because a log's entries can share a stamp.
    evidence.par_sort_by_key(|dated| dated.at_ns);
    for Dated { at_ns, node, evidence } in evidence {
        auditor.observe(scale.mission(at_ns), node, evidence);
    }
    let conduct = Conduct { late_windows, failed_tasks, ..conduct(scenario, &machines) };
    Ok((auditor, machines, conduct))
}

struct Machine {
    host: Option<String>,
    nodes: Vec<NodeId>,
    starts: Vec<Deposition>,
}

impl Machine {
    fn read(scenario: &Scenario, source: Source, manifests: &Manifests) -> Result<Self> {
        let Source { host, nodes, starts } = source;
        let read = |(folder, time)| Deposition::read(scenario, &nodes, &folder, time, manifests);
        let starts = starts.into_iter().map(read).filter_map(Result::transpose);
        Ok(Self { starts: starts.collect::<Result<_>>()?, host, nodes })
    }

    /// Gives up its evidence, with what the nodes could not know: how the machine's clock drifted,
    /// and when it lost power.
    fn testify(&mut self, scenario: &Scenario, all: &mut Vec<Dated>) {
        let (scale, mut cut_ns) = (Scale(scenario.time_scale), None);
        for start in &mut self.starts {
            let began_ns = start.span_ns.start;
            for &node in self.nodes.iter().filter(|_| start.drift_ppm != 0.0) {
                let ppm = start.drift_ppm + planted_drift(scenario, node, scale.mission(began_ns));
                all.push(Dated { at_ns: began_ns, node, evidence: Evidence::Drift { ppm } });
            }
            // The disks show what the logs could not say: the commits of the last moment, and any
            // write that was counted on without having been synced.
            for (at_ns, (node, packs)) in cut_ns.into_iter().cycle().zip(start.left.drain(..)) {
                let at = scale.mission(at_ns);
                if !scenario.outages(node).any(|outage| outage.contains(&at)) {
                    let crash = FaultKind::Crash { lasting: scale.mission(began_ns - at_ns) };
                    all.push(Dated { at_ns, node, evidence: Evidence::Fault(crash) });
                }
                all.push(Dated { at_ns, node, evidence: Evidence::Inspected(packs) });
            }
            all.append(&mut std::mem::take(&mut start.evidence));
            cut_ns = (!start.ended).then_some(start.span_ns.end);
        }
    }

    fn stalled_s(&self) -> f64 {
        let stalls = self.starts.iter().flat_map(|start| &start.link_stalls);
        seconds(stalls.map(|stall| stall.end - stall.start).sum())
    }

    fn conduct(&self) -> Option<MachineConduct> {
        let millis = |ns: i64| ns as f64 / 1e6;
        let errors: Option<Vec<_>> = self.starts.iter().map(|start| start.error_ns).collect();
        Some(MachineConduct {
            host: self.host.clone()?,
            nodes: self.nodes.len(),
            starts: self.starts.len(),
            complete: self.starts.last().is_some_and(|last| last.ended),
            clock_behind_ms: self.starts.first().map_or(0.0, |first| millis(first.behind_ns)),
            clock_drift_ppm: self.starts.first().map_or(0.0, |first| first.drift_ppm),
            clock_error_ms: errors.and_then(|errors| errors.into_iter().max()).map(millis),
            stalled_s: self.stalled_s(),
        })
    }
}

/// The drift that the scenario has given the node by then.
fn planted_drift(scenario: &Scenario, node: NodeId, at: Millis) -> f64 {
    let mut earlier = scenario.faults.iter().rev().filter(|it| it.node == node && it.at < at);
    let ppm = earlier.find_map(|fault| match fault.kind {
        FaultKind::Drift { ppm } => Some(ppm),
        _ => None,
    });
    ppm.map_or(0.0, f64::from)
}

fn seconds(span: Millis) -> f64 {
    span as f64 / 1e3
}

fn conduct(scenario: &Scenario, machines: &[Machine]) -> Conduct {
    let starts = || machines.iter().flat_map(|machine| &machine.starts);
    let p99 = |lags: fn(&Deposition) -> &Vec<Millis>| {
        Percentiles::of(starts().flat_map(lags).copied().collect()).p99
    };
    let firsts = machines.iter().filter_map(|machine| machine.starts.first());
    // After a power cut, a node announces its results again.
    let lasts = machines.iter().filter_map(|machine| machine.starts.last());
    Conduct {
        time_scale: scenario.time_scale,
        data_scale: scenario.data_scale,
        snapshot_lag_p99_s: p99(|start| &start.snapshot_lags),
        put_lag_p99_s: p99(|start| &start.put_lags),
        start_lag_s: seconds(firsts.flat_map(|start| &start.ups).copied().max().unwrap_or(0)),
        stalled_s: machines.iter().map(Machine::stalled_s).fold(0.0, f64::max),
        unread_results: lasts.map(|start| start.gauges.unread_results).sum(),
        missed_feed_events: starts().map(|start| start.gauges.missed_feed_events).sum(),
        mishaps: starts().flat_map(|start| &start.mishaps).cloned().collect(),
        machines: machines.iter().filter_map(Machine::conduct).collect(),
        ..Conduct::default()
    }
}

fn totals(scenario: &Scenario, machines: &[Machine]) -> Totals {
    let costs = vec![Cost::default(); scenario.fleet.nodes.len()];
    let mut totals = Totals { costs, ..Totals::default() };
    for gauges in machines.iter().flat_map(|machine| &machine.starts).map(|start| &start.gauges) {
        totals.payload_bytes += gauges.traffic.payload_bytes;
        totals.metadata_bytes += gauges.traffic.metadata_bytes;
        for (node, bytes) in &gauges.metadata_bytes {
            totals.costs[node.index()].metadata_bytes += bytes;
        }
        for (node, footprint) in &gauges.footprints {
            let sum = totals.costs[node.index()].process.get_or_insert_default();
            sum.peak_rss_bytes = sum.peak_rss_bytes.max(footprint.peak_rss_bytes);
            sum.cpu_ms += footprint.cpu_ms;
            sum.records_bytes = footprint.records_bytes;
        }
    }
    totals
}

fn synthetic_answers(scenario: &Scenario) -> impl Fn(Question<'_>) -> Option<Hash> + use<> {
    let (fleet, data_scale) = (scenario.fleet.clone(), scenario.data_scale);
    let bias = scenario.bias;
    move |task| {
        let synthetic = fleet.kinds.get(task.kind)?.command.is_none() && !task.is_unsettled;
        let size = stored_size(bias.output_bytes(task.output_bytes), data_scale);
        synthetic.then(|| answer_hash(task.name, task.inputs, size))
    }
}

/// Says where a late window's time went, as far as that was measured. Nothing that a node says of
/// itself is an excuse: only the stalls of the two nodes' hosts, and the kernel's count of waits.
fn explain(
    scenario: &Scenario,
    Disagreement { node, during, starved, contact }: &Disagreement,
    machines: &[Machine],
) -> LateWindow {
    let pair = [*node, contact.peer];
    let hosts = machines.iter().filter(|it| pair.iter().any(|node| it.nodes.contains(node)));
    let starts = hosts.flat_map(|machine| &machine.starts);
    let stalls = starts.clone().flat_map(|it| [&it.link_stalls[..], &it.disk_stalls]);
    let stalls = Vec::from_iter(stalls);
    let timelines = starts.flat_map(|start| &start.timelines).filter(|it| pair.contains(&it.0));
    let timelines = timelines.map(|(_, timeline)| timeline);
    let spent = |spans: fn(&Timeline) -> &[Range<Millis>]| {
        seconds(stalled(during, &Vec::from_iter(timelines.clone().map(spans))))
    };
    let longest = longest_stall(during, &stalls);
    let sessions = timelines.clone().flat_map(|timeline| &timeline.sessions);
    // A session that began too late must not look like one that was up all along.
    let near = during.start..during.end + AGREEMENT_TIME;
    let linked = sessions.filter(|(peer, at)| pair.contains(peer) && near.contains(at));
    LateWindow {
        nodes: pair.map(|node| scenario.fleet.node(node).name.clone()),
        from_s: seconds(during.start),
        linked_after_s: linked.map(|(_, at)| at - during.start).max().map(seconds),
        starved_s: seconds(*starved),
        stalled_s: seconds(stalled(during, &stalls)),
        longest_stall_s: seconds(longest),
        busy_s: spent(|timeline| &timeline.long_turns),
        committing_s: spent(|timeline| &timeline.slow_commits),
        excused: excuses(scenario.time_scale, longest.max(*starved)),
    }
}
