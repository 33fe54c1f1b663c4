//! Cancels and retries of repeats, against a model in which each order lists all that its node knew.

use std::collections::BTreeSet;

use corvid_core::ids::{NodeId, StartId};
use corvid_core::ledger::runs::Lattice;
use corvid_core::ledger::standing::{Setting, StandingOrder, StandingOrders};
use corvid_core::ledger::undoing::{OrderId, Stops};
use proptest::collection::vec;
use proptest::prelude::*;

const NODES: usize = 3;
const REPEATS: u32 = 4;

/// A node hears all that another knows, and then cancels or retries some repeats.
fn step() -> impl Strategy<Value = (usize, usize, bool, u32, u32)> {
    (0..NODES, 0..NODES, any::<bool>(), 0..REPEATS, 0..REPEATS)
}

proptest! {
    #![proptest_config(crate::seeded())]

    #[test]
    fn a_repeat_is_cancelled_if_a_cancel_knew_of_each_retry(steps in vec(step(), 1..12)) {
        let mut nodes = vec![(StandingOrders::default(), BTreeSet::new()); NODES];
        let (mut all, mut given) = (StandingOrders::default(), Vec::new());
        for (place, (node, from, cancels, a, b)) in steps.into_iter().enumerate() {
            let (heard, heard_of) = nodes[from].clone();
            let (orders, known) = &mut nodes[node];
            orders.join(&heard);
            known.extend(heard_of);
            let start = StartId { node: NodeId(node as u16), nonce: [1; 6] };
            let id = OrderId { start, number: place as u32 + 1 };
            let setting = match cancels {
                true => Setting::Cancel { id, retries: Vec::new() },
                false => Setting::Retry { id, cancels: Vec::new() },
            };
            let (repeats, tasks) = ((a.min(b), a.max(b)), vec![(0, 1)]);
            let order = orders.overriding(StandingOrder { revision: 0, repeats, tasks, setting });
            given.push((place, cancels, order.numbers(), known.clone()));
            known.insert(place);
            orders.0.insert(order);
            all.join(orders);
        }
        for number in 0..REPEATS {
            let orders = given.iter().filter(|(_, _, numbers, _)| numbers.contains(&number));
            let (cancels, retries): (Vec<_>, Vec<_>) = orders.partition(|(_, cancels, ..)| *cancels);
            let is_undone = |retry: usize| cancels.iter().any(|(.., knew)| knew.contains(&retry));
            let is_cancelled = !cancels.is_empty() && retries.iter().all(|it| is_undone(it.0));

            let mut stops = Stops::default();
            all.of(number).for_each(|order| stops.join(&order.setting.stops()));
            prop_assert_eq!(stops.is_cancelled(), is_cancelled, "repeat {}", number);
            prop_assert_eq!(all.called_off(1).contains(&number), is_cancelled, "repeat {}", number);
        }
    }
}
