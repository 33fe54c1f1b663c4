//! What a seal promises.

use std::ops::Range;

use corvid_api::{Code, TaskState};

use super::progress::PATIENCE_S;
use super::{History, Verdict};
use crate::record::*;

pub fn sealed(history: &History, verdict: &mut Verdict) {
    skips(history, verdict);
    lists_are_whole(history, verdict);
    for (node, seal, prefix) in history.orders(Order::Seal) {
        closes(history, verdict, node, seal, prefix);
        is_granted(history, verdict, node, seal, prefix);
    }
}

/// A task is skipped if a seal leaves out its input, and only then.
fn skips(history: &History, verdict: &mut Verdict) {
    let seals: Vec<_> = history.orders(Order::Seal).collect();
    for (task, submits) in history.tasks.values() {
        let [input] = &task.inputs[..] else { continue };
        let Some((sealer, seal, _)) = seals.iter().find(|(.., prefix)| input.starts_with(*prefix))
        else {
            continue;
        };
        let is_skipped = |token: &Token| token.state == TaskState::Skipped;
        if let Some((_, put)) = history.puts.get(&**input) {
            if put.is_done() && !history.lost_data(*sealer, put.sent, seal.got) {
                let mut rows = history.rows(&history.tokens, &task.name);
                verdict.case(!rows.any(is_skipped), || {
                    format!("{} was skipped, though {input} was put before the seal", task.name)
                });
            }
        } else if seal.is_done() && !history.lost_data(*sealer, seal.sent, NEVER) {
            for &(node, _) in submits {
                let Some(token) = history.last(&history.tokens, &task.name, node) else { continue };
                verdict.case(is_skipped(token), || {
                    format!(
                        "{input} is void, but {} has {} as {token:?}",
                        history.name(node),
                        task.name
                    )
                });
            }
        }
    }
}

/// The acknowledged puts under a prefix.
fn puts<'a>(history: &History<'a>, prefix: &'a str) -> impl Iterator<Item = (&'a Item, &'a Call)> {
    let puts = history.puts.range(prefix..).take_while(move |(name, _)| name.starts_with(prefix));
    puts.filter_map(|(_, &(_, put))| match &put.exchange {
        Exchange::Put { item, outcome: Outcome::Done(()), .. } => Some((item, put)),
        _ => None,
    })
}

/// A seal lists all that was put before it. A node that lost some of that with its disk must refuse,
/// if it can know.
fn lists_are_whole(history: &History, verdict: &mut Verdict) {
    for &(node, read) in &history.calls {
        let Exchange::Sealed { prefix, names } = &read.exchange else { continue };
        for (item, put) in puts(history, prefix).filter(|(_, put)| put.got <= read.sent) {
            if !history.lost_data(node, put.sent, read.got)
                || could_know(history, node, item, read.sent)
            {
                verdict.case(names.contains(item.name()), || {
                    let at = history.time(read.sent);
                    format!("{} sealed {prefix} at {at} without its own {item}", read.node)
                });
            }
        }
    }
}

/// Whether the node had heard of the item again by then, or any peer that it first synced with had.
fn could_know(history: &History, node: usize, item: &Item, by: Ms) -> bool {
    let Some(saved) = history.saved.get(item) else { return false };
    let holders = history.copies.get(item).into_iter().flatten();
    let holders =
        holders.filter(|&(&holder, _)| holder != node && !history.lost_data(holder, saved.got, by));
    let holders: Vec<_> = holders
        .map(|(&holder, series)| (holder, history.polls[holder][series[0].0.start].0.got))
        .collect();
    let heard = |hearer: usize, since: Ms| {
        holders.iter().any(|&(holder, had)| {
            let lasts = |span: &Range<Ms>| {
                span.start.max(had).max(since) + history.minute() <= span.end.min(by)
            };
            let linked = hearer == holder || history.header.nodes[hearer].peers.contains(&holder);
            linked && history.contacts(hearer, holder).iter().any(lasts)
        })
    };
    let last_loss = |node| {
        let losses = history.losses.iter().map(|(loss, _)| loss);
        let losses = losses.filter(|loss| loss.hits(history.name(node)) && loss.from <= by);
        losses.map(|loss| loss.to).max().unwrap_or(0)
    };
    let knew = |&node: &usize| heard(node, last_loss(node));
    knew(&node) || history.header.nodes[node].peers.iter().all(knew)
}

/// A node that sealed a prefix takes no new name under it.
fn closes(history: &History, verdict: &mut Verdict, node: usize, seal: &Call, prefix: &str) {
    if seal.is_done() {
        let late = puts(history, prefix).find(|(_, put)| {
            put.sent >= seal.got
                && put.got > seal.got
                && !history.lost_data(node, seal.sent, put.got)
        });
        verdict.refute(late.map(|(item, put)| format!("{} took {item} after its seal", put.node)));
    }
}

/// A node that has synced has no reason to refuse, unless it lost its disk and has yet to get its
/// names back from the landers.
fn is_granted(history: &History, verdict: &mut Verdict, node: usize, seal: &Call, prefix: &str) {
    let Exchange::Order { outcome, .. } = &seal.exchange else { return };
    let polls = history.poll_by(node, seal.sent).zip(history.poll_after(node, seal.got));
    let Some((before, after)) = polls else { return };
    let [(_, before), (_, after)] = [before, after].map(|poll| history.polls[node][poll]);
    let synced = before.caught_up && before.start == after.start;
    let has_some = puts(history, prefix)
        .any(|(_, put)| put.got <= seal.sent && !history.lost_data(node, put.sent, seal.got));
    let has_its_names = || {
        let group = history.group(
            node,
            seal.sent.saturating_sub(history.header.real(PATIENCE_S)),
            seal.got,
        );
        history.ids().all(|other| history.header.nodes[other].rover || group.contains(&other))
    };
    if synced && has_some && (!history.lost_data(node, 0, seal.got) || has_its_names()) {
        let refused = matches!(outcome, Outcome::Refused(Code::Invalid | Code::Incomplete));
        verdict.case(!refused, || {
            format!(
                "{} refused to seal {prefix} at {}, for no reason",
                seal.node,
                history.time(seal.got)
            )
        });
    }
}
