//! Evidence for promise 5 by mail: what a node knew as it cut a delta, and what its reader knows.

use corvid_audit::evidence::Evidence;
use corvid_core::ids::NodeId;
use corvid_core::io::mail::MailEffect;
use corvid_core::io::{Effect, Step};
use corvid_core::time::{MINUTE, Millis};

use super::World;
use super::mail::Posted;
use crate::network::LinkId;

/// A thorough run looks at one delta of each pair in this time. Each look reads every token.
const THOROUGH_GAP: Millis = 2 * MINUTE;

/// The deltas that a process has cut for one correspondent.
#[derive(Default)]
pub struct Watch {
    last: u64,
    next_look: Millis,
}

impl World {
    /// Call straight after the poll, while the ledger is as the step's deltas found it.
    pub(super) fn watch_deltas(&mut self, id: NodeId, step: &Step) {
        let options = &self.setting.options;
        let gap = if options.thorough { THOROUGH_GAP } else { options.recheck };
        for effect in &step.effects {
            let &Effect::Mail(MailEffect::Post(to, _)) = effect else { continue };
            let (now, process) = (self.now(), self.process(id));
            let (start, delta) = (process.start, process.node.delta_for(to));
            let Watch { last, next_look } = process.deltas.entry(to).or_default();
            if std::mem::replace(last, delta) == delta || delta == 0 {
                continue;
            }
            if now < *next_look {
                continue;
            }
            *next_look = now + gap;
            if self.hosts[id].contacts.contains(&LinkId::between(id, to)) {
                let tokens = self.process(id).node.tokens();
                self.hosts[to].deltas.insert((start, delta), tokens);
            }
        }
    }

    pub(super) fn watch_reading(
        &mut self,
        id: NodeId,
        posted: &Posted,
        read: impl FnOnce(&mut Self),
    ) {
        let (writer, process) = (posted.letter.writer(), self.process(id));
        process.has_read_fresh_letter |= posted.at >= process.began;
        let was_caught_up = process.node.caught_up();
        read(self);
        let process = self.process(id);
        let level = process.node.delta_of(writer);
        if process.node.caught_up() && !was_caught_up && !process.has_read_fresh_letter {
            let gap = Some("all that came after it, yet took itself to have caught up".into());
            self.observe(id, Evidence::Merged { writer: writer.node, gap });
        }
        let merged = self.hosts[id].deltas.extract_if((writer, 0)..=(writer, level), |_, _| true);
        if let Some((_, theirs)) = merged.last() {
            let mine = self.process(id).node.tokens();
            self.observe(id, Evidence::merged(writer.node, &theirs, &mine));
        }
    }
}
