//! A fleet of several basins.

use std::sync::Arc;

use corvid_core::Node;
use corvid_core::fleet::{Contact, Fleet, Forecast, NodeSpec, Role};
use corvid_core::ids::{NodeId, StartId};
use corvid_core::io::{Boot, Command, Reply};
use corvid_core::plan::BlockDef;
use corvid_core::time::{HOUR, SOL};

use crate::bench::Bench;
use crate::{block, plan};

#[test]
fn all_basins_make_one_plan_of_one_file_whose_witnesses_are_in_the_basin_that_it_is_near() {
    // Two basins of three landers, and a rover beside each lander.
    let small = Bench::new().fleet;
    let spec = |index: u16| NodeSpec {
        name: format!("node-{index}"),
        role: if index < 6 { Role::Lander } else { Role::Rover },
        ..small.nodes[0].clone()
    };
    let mut fleet =
        Fleet { nodes: (0..12).map(spec).collect(), founders: 12, ..Fleet::clone(&small) };
    let contact = |(a, b), start, end| Contact {
        start,
        end,
        a: NodeId(a),
        b: NodeId(b),
        a_to_b_bps: 1_000_000,
        b_to_a_bps: 1_000_000,
        delay: 0,
        loss: 0.0,
    };
    let wired = [(0, 1), (0, 2), (1, 2), (3, 4), (3, 5), (4, 5)];
    let mut contacts = wired.map(|pair| contact(pair, 0, 3 * SOL)).to_vec();
    for start in (0..3 * SOL).step_by(HOUR as usize) {
        contacts.extend((0..6).map(|k| contact((k, k + 6), start, start + HOUR / 2)));
    }
    let forecast = Arc::new(Forecast { contacts });
    assert!(fleet.group_by(&forecast));
    let fleet = Arc::new(fleet);
    let submit_at = |node: u16| {
        let boot = Boot {
            fleet: fleet.clone(),
            forecast: forecast.clone(),
            start: StartId { node: NodeId(node), nonce: [1; 6] },
            wall: u64::from(node) * HOUR,
            data_scale: 1,
            vault: Arc::new(corvid_core::vault::NoVault),
            limits: Default::default(),
        };
        let policy = corvid_policy::by_name(corvid_policy::DEFAULT).unwrap();
        let file = plan(
            0..0,
            vec![BlockDef { near: Some("node-10".into()), ..block("map", 1, &[], false) }],
        );
        let mut started = Node::start(boot, policy, Vec::new());
        match started.command(0, Command::Submit(file)) {
            Ok(Reply::Submitted { plan, .. }) => (plan, started.ledger().voters(plan)),
            other => panic!("node {node}: {other:?}"),
        }
    };
    let (plan, mut witnesses) = submit_at(3);
    for node in [0, 4, 5, 10] {
        assert_eq!(submit_at(node).0, plan);
    }
    witnesses.sort_unstable();
    assert_eq!(witnesses, [3, 4, 5, 9].map(NodeId));
}
