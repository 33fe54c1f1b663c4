//! Throttles that are set ahead, or from another node. Once one begins, the local clock times it.

use super::WorkMut;
use crate::ids::NodeId;
use crate::io::Refusal;
use crate::ledger::runs::Shared;
use crate::ledger::throttles::{Throttle, Throttles};
use crate::ledger::values::hybrid_timestamp;
use crate::ledger::{Shard, ShardKey};
use crate::time::Millis;

/// The throttle that this start took up last.
#[derive(Debug, Default)]
pub struct Throttling(Option<Throttle>);

impl Throttling {
    /// Tells whether it is news. An older one is not, even if mission time has stepped back.
    fn take_up(&mut self, throttle: Throttle) -> bool {
        let is_news = self.0.is_none_or(|last| last.rank() < throttle.rank());
        self.0 = if is_news { Some(throttle) } else { self.0 };
        is_news
    }
}

impl WorkMut<'_> {
    pub fn set_throttle(
        &mut self,
        node: NodeId,
        slots: u32,
        after: Millis,
        lasting: Millis,
    ) -> Result<(), Refusal> {
        if !self.cx.fleet.contains(node) {
            return Err(Refusal::Invalid(format!("the fleet has no node number {}", node.0)));
        }
        let (now, known) = (self.cx.mission_time(), self.cx.ledger.throttles(node));
        let would_drop_one = |known: &Throttles| {
            let oldest = known.0.first().filter(|_| known.0.len() == Throttles::KEPT);
            oldest.is_some_and(|old| old.from > now && known.standing().any(|it| it == old))
        };
        if lasting > 0 && known.is_some_and(would_drop_one) {
            return Err(Refusal::Invalid(format!(
                "a node keeps its last {} throttles, and the first of those has yet to begin",
                Throttles::KEPT
            )));
        }

        let last = known.and_then(|known| known.0.last());
        let revision = hybrid_timestamp(last.map(|it| it.revision), now);
        let from = now.saturating_add(after);
        let throttle = Throttle { revision, from, until: from.saturating_add(lasting), slots };
        let shard = Shard::Throttles(Shared::new(Throttles([throttle].into())));
        self.cx.ledger.add(ShardKey::Throttles(node), shard);
        if node == self.cx.me && after == 0 {
            self.work.throttling.take_up(throttle);
            self.throttle(slots, lasting);
        }
        self.cx.push_soon();
        Ok(())
    }

    pub fn throttle_in_time(&mut self) {
        let now = self.cx.mission_time();
        let Some((current, next)) = self.cx.ledger.throttles(self.cx.me).map(|it| it.at(now))
        else {
            return;
        };
        if let Some(throttle) = current.filter(|&it| self.work.throttling.take_up(it)) {
            self.throttle(throttle.slots, throttle.until.saturating_sub(now));
        }
        if let Some(from) = next {
            self.cx.wake_at(self.cx.now + (from - now));
        }
    }
}
