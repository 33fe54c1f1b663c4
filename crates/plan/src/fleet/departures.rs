//! Contact graph routing, run backwards from a deadline.

use super::Forecast;
use crate::ids::NodeId;
use crate::time::{HOUR, MINUTE, Millis};

/// How far before a deadline the forecast is searched.
const LOOKBACK: Millis = 48 * HOUR;

impl Forecast {
    /// For each node, the last moment at which something can leave it and be `home` when `due`, or 0.
    pub fn latest_departures(&self, nodes: usize, home: NodeId, due: Millis) -> Vec<Millis> {
        let mut latest = vec![0; nodes];
        let Some(at_home) = latest.get_mut(home.index()) else { return latest };
        *at_home = due;
        let before = &self.contacts[..self.contacts.partition_point(|contact| contact.start < due)];
        let mut improved = true;
        while std::mem::take(&mut improved) {
            for contact in before.iter().rev().filter(|contact| contact.end + LOOKBACK > due) {
                for (from, to, _) in contact.directions() {
                    let onward = latest
                        .get(to.index())
                        .map_or(0, |onward| onward.saturating_sub(contact.delay + MINUTE));
                    let leave = onward.min(contact.end);
                    if leave > contact.start
                        && latest.get(from.index()).is_some_and(|&known| leave > known)
                    {
                        latest[from.index()] = leave;
                        improved = true;
                    }
                }
            }
        }
        latest
    }
}
