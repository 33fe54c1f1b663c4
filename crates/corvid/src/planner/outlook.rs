//! An outlook as lines of text.

use corvid_api::{OtherPlan, Outlook, words};

const BLOCKS_SHOWN: usize = 3;

/// Each with its label.
pub fn lines(outlook: &Outlook, others: &[OtherPlan]) -> Vec<(String, String)> {
    let mut lines = vec![("outlook".into(), outlook.total.to_string())];
    if outlook.more_if_ahead > 0 {
        let late = words::count(outlook.more_if_ahead, "task");
        let how = "give it a `start`, and submit it a sol before that";
        let more = "That also spreads shared inputs early, which this count leaves out";
        let line = format!("rovers hear of the plan too late for about {late}; {how}. {more}");
        lines.push(("if ahead".into(), line));
    }
    for it in outlook.by_priority.iter().filter(|_| outlook.by_priority.len() > 1) {
        lines.push((format!("priority {}", it.priority), it.expected.to_string()));
    }
    let losing = outlook.by_block.iter().filter(|it| it.expected.on_time < it.expected.tasks);
    for it in losing.take(BLOCKS_SHOWN).filter(|_| outlook.by_block.len() > 1) {
        lines.push(("block".into(), format!("from {}: {}", it.first_task, it.expected)));
    }
    for loss in &outlook.limits {
        let label = if loss.limit.is_guess() { "may miss" } else { "will miss" };
        lines.push((label.into(), loss.text.clone()));
    }
    lines.extend(outlook.doubts.iter().map(|it| ("cannot tell".into(), it.text.clone())));
    if outlook.awaiting_inputs > 0 {
        lines.push(("lack inputs".into(), words::count(outlook.awaiting_inputs, "task")));
    }
    lines.extend(others.iter().map(|it| ("other plan".into(), it.text.clone())));
    lines
}
