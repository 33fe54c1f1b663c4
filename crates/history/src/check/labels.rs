//! What a read says about the bytes that it gives.

use corvid_api::State;

use super::history::row;
use super::results::cannot_differ;
use super::{History, Verdict};
use crate::record::*;

/// A reader is told of a flag that the node lists for the name or an input of it, of a withdrawal, and
/// that a result is not final.
pub fn labels(history: &History, verdict: &mut Verdict) {
    for &(node, call) in &history.calls {
        let Exchange::Read { name, outcome: Outcome::Done(read), .. } = &call.exchange else {
            continue;
        };
        let mut expect = |label: &str, said: bool, due: bool| {
            verdict.case(said == due, || {
                let at = history.time(call.got);
                format!("{} gave {} at {at} with {label}: {said}", call.node, read.claimed)
            });
        };
        let is_result = history.tasks.contains_key(&**name);
        if is_result || history.puts.contains_key(&**name) {
            expect("provisional", read.provisional, is_result && read.state != State::Accepted);
        }
        if cannot_differ(history, name) {
            expect("flagged", read.flagged, false);
        }
        let same_disk =
            |&poll: &usize| !history.lost_data(node, history.polls[node][poll].0.sent, call.got);
        let Some(poll) = history.poll_by(node, call.sent).filter(same_disk) else { continue };
        let inputs = history.tasks.get(&**name).into_iter().flat_map(|(task, _)| &task.inputs);
        // A node that lacks the task's plan cannot tell what the result was built on.
        let inputs = inputs.filter(|_| row(&history.tokens, name, node, poll).is_some());
        if inputs.chain([name]).any(|name| row(&history.flags, name, node, poll).is_some()) {
            expect("flagged", read.flagged, true);
        }
        if row(&history.tokens, name, node, poll).is_some_and(|token| token.withdrawn) {
            expect("withdrawn", read.withdrawn, true);
        }
    }
}
