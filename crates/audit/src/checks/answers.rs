//! Every accepted result has the right bytes, unless a `wrong-results` fault explains it.

use std::ops::Range;

use corvid_core::ids::{Hash, NodeId};
use corvid_core::pack::Blob;
use corvid_core::time::Millis;
use rustc_hash::FxHashMap;

use crate::checks::accepted::AcceptedCheck;
use crate::evidence::{Answer, Question, Run};
use crate::findings::{Findings, Promise};
use crate::gates;
use crate::tasks::{PerTask, Raw, Source, Task, Tasks};

pub struct AnswerCheck {
    answer: Answer,
    /// Findings are the stand-ins of [`gates`].
    pub is_simulated: bool,
    slack: Millis,
    spells: Vec<(NodeId, Range<Millis>)>,
    /// What each task's runs gave on nodes under the fault, right or wrong.
    suspects: FxHashMap<Task, Vec<Hash>>,
    verdicts: PerTask<Verdict>,
    pub recomputed: u64,
    pub undetected: u64,
    pub flagged_too_late: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Verdict {
    /// The accepted hash, or failing that the right one.
    hash: Option<Hash>,
    taint: Taint,
    /// The accepted bytes are not those that its inputs give.
    is_wrong: bool,
    /// A seal's list may have left out what it is built on.
    may_be_void: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Taint {
    #[default]
    None,
    /// Wrong, and accepted by a node that had not seen the second run that shows it.
    Flagged,
    Undetected,
}

impl AnswerCheck {
    pub fn new(tasks: &Tasks, answer: Answer, slack: Millis) -> Self {
        Self {
            answer,
            is_simulated: false,
            slack,
            spells: Vec::new(),
            suspects: FxHashMap::default(),
            verdicts: PerTask::new(tasks),
            recomputed: 0,
            undetected: 0,
            flagged_too_late: 0,
        }
    }

    pub fn grow(&mut self, tasks: &Tasks) {
        self.verdicts.grow(tasks);
    }

    pub fn wrong_results(&mut self, at: Millis, node: NodeId, lasting: Millis) {
        let end = at.saturating_add(lasting).saturating_add(self.slack);
        self.spells.push((node, at.saturating_sub(self.slack)..end));
    }

    pub fn ran(&mut self, at: Millis, node: NodeId, task: Task, run: &Run) {
        let overlaps = |spell: &Range<Millis>| spell.start <= at && run.began <= spell.end;
        if self.spells.iter().any(|(faulty, spell)| *faulty == node && overlaps(spell)) {
            self.suspects.entry(task).or_default().extend(run.output);
        }
    }

    /// Call for each task after those that make its inputs.
    pub fn judge(
        &mut self,
        task: Task,
        inputs: &[Source],
        tasks: &Tasks,
        disk_losses: &[(NodeId, Millis)],
        results: &AcceptedCheck,
        findings: &mut Findings,
    ) {
        let accepted = results.accepted(task);
        let (name, block) = (tasks.name(task), tasks.block(task));
        let verdict = |input: &Source| match *input {
            Source::Raw(Raw { hash, node, at, seal }) => Verdict {
                hash: Some(hash),
                taint: Taint::None,
                is_wrong: false,
                may_be_void: seal.is_some_and(|seal| seal.may_leave_out(node, at, disk_losses)),
            },
            Source::Task(input) => self.verdicts[input],
            Source::Missing => Verdict::default(),
        };
        let given: Vec<_> = inputs.iter().map(verdict).collect();
        let mut taint = given.iter().map(|input| input.taint).max().unwrap_or_default();
        let is_gathered = |at: usize| block.gather && at < block.shown_inputs() as usize;
        let doubtful: Vec<_> = (0..given.len()).filter(|&at| given[at].may_be_void).collect();
        let mut shown = given.iter().take(block.shown_inputs() as usize);
        let may_be_void = doubtful.iter().any(|&at| !is_gathered(at))
            || block.gather && shown.all(|input| input.may_be_void || input.hash.is_none());
        let answer_without = |left_out: &[usize]| {
            let hash = |at: usize| given[at].hash.filter(|_| !left_out.contains(&at));
            let hashes = Vec::from_iter((0..given.len()).map(hash));
            // A gathering task with nothing to gather is skipped, and so has no right answer.
            let can_run = (0..hashes.len()).all(|at| hashes[at].is_some() || is_gathered(at))
                && (hashes.is_empty() || hashes.iter().any(Option::is_some));
            can_run.then(|| self.right_answer(task, tasks, &hashes, accepted))?
        };
        let mut right = answer_without(&[]);
        if block.gather && accepted.is_some() && accepted != right {
            // The result says which inputs it had, and may lack only those that a seal may.
            let had = results.accepted_inputs(task);
            let lacked = |&at: &usize| !given[at].hash.is_some_and(|hash| had.contains(&hash));
            right =
                answer_without(&Vec::from_iter(doubtful.iter().copied().filter(lacked))).or(right);
        }

        let lacks_input = inputs.iter().any(|input| matches!(input, Source::Missing));
        if accepted.is_some() && lacks_input && !block.gather {
            findings.broke(Promise::RightAnswer, |_| {
                format!("{name} was accepted, though one of its inputs never existed")
            });
        }
        if let (Some(accepted), Some(right)) = (accepted, right) {
            self.recomputed += 1;
            let explained = self.suspects.get(&task).is_some_and(|runs| runs.contains(&accepted));
            if accepted != right && explained && !block.verify && !results.was_forewarned(task) {
                let flagged = results.is_flagged(task);
                taint = taint.max(if flagged { Taint::Flagged } else { Taint::Undetected });
            } else if accepted != right {
                findings.broke(Promise::RightAnswer, |_| {
                    format!("{name} was accepted as {accepted:?}, but its inputs give {right:?}")
                });
            }
        }
        if accepted.is_some() {
            self.undetected += u64::from(taint != Taint::None);
            self.flagged_too_late += u64::from(taint == Taint::Flagged);
        }
        // With no acceptance on record, a suspect run leaves it open what dependents were built on.
        let assumed = right.filter(|_| !self.suspects.contains_key(&task));
        let is_wrong = accepted.zip(right).is_some_and(|(accepted, right)| accepted != right);
        self.verdicts[task] = Verdict { hash: accepted.or(assumed), taint, is_wrong, may_be_void };
    }

    /// Ask once it has been judged.
    pub fn is_wrong(&self, task: Task) -> bool {
        self.verdicts[task].is_wrong
    }

    /// Whether it ran on a node under the fault.
    pub fn is_suspect(&self, task: Task) -> bool {
        self.suspects.contains_key(&task)
    }

    fn right_answer(
        &self,
        task: Task,
        tasks: &Tasks,
        given: &[Option<Hash>],
        accepted: Option<Hash>,
    ) -> Option<Hash> {
        let (block, empty) = (tasks.block(task), Blob::empty_result().hash);
        let Some(inputs) =
            &gates::shown(&tasks.plans[task.plan].plan, task.index, given, self.is_simulated)
        else {
            return Some(empty);
        };
        let is_unsettled = !self.is_simulated
            && (block.is_optional() || block.gate().is_some() && accepted == Some(empty));
        let (name, kind, output_bytes) = (&tasks.name(task), &block.kind, block.output_bytes);
        let is_accepted = accepted.is_some();
        (self.answer)(Question {
            name,
            kind,
            inputs,
            given,
            is_accepted,
            is_unsettled,
            output_bytes,
        })
    }

    /// Whether a seal can have had the task skipped. Ask once it has been judged.
    pub fn may_lack_an_input(&self, task: Task) -> bool {
        self.verdicts[task].may_be_void || self.verdicts[task].hash.is_none()
    }
}
