//! Which panel a plan is given, from the fleet file alone.

use std::collections::{BTreeMap, BTreeSet};

use corvid_core::fleet::{Escrow, Fleet, NodeSpec, Place, Role, Since};
use corvid_core::ids::NodeId;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

fn fleet(nodes: &[(Role, Place)], founders: usize) -> Fleet {
    let spec = |(k, &(role, _)): (usize, &(Role, Place))| NodeSpec {
        name: format!("node-{k}"),
        role,
        storage_bytes: 1,
        slots: 1,
        memory_bytes: None,
        speed: 1.0,
        radio_bps: None,
        produces_bytes: 0,
        devices: Vec::new(),
    };
    let places = (0..).map(NodeId).zip(nodes.iter().map(|(_, place)| place.clone()));
    let places = places.filter(|(_, place)| *place != Place::default()).collect();
    Fleet {
        name: "fleet".into(),
        max_drift_ppm: 1,
        silence: 1,
        nodes: nodes.iter().enumerate().map(spec).collect(),
        founders,
        escrow: Escrow { places, ..Escrow::default() },
        relays: Default::default(),
        power: Default::default(),
        scrub: 0,
        third_copies: true,
        kinds: BTreeMap::new(),
    }
}

fn place(basin: Option<u16>, team: Option<u16>) -> Place {
    Place { basin: basin.map(|it| it.to_string()), team: team.map(|it| it.to_string()) }
}

#[test]
fn a_plan_goes_to_the_narrowest_panel_that_covers_its_nodes() {
    // Two basins, each with eight teams of three. Landers 48 and 49 are in the first.
    let rovers = (0..48).map(|k| (Role::Rover, place(Some(k / 24), Some(k / 3))));
    let landers = (0..4).map(|k| (Role::Lander, place(Some(k / 2), None)));
    let fleet = fleet(&Vec::from_iter(rovers.chain(landers)), 52);
    let panel = |near: &[u16]| {
        let witnesses = fleet.witnesses_for(&[], &near.iter().copied().map(NodeId).collect());
        Vec::from_iter(BTreeSet::from_iter(witnesses.iter().map(|node| node.0)))
    };
    assert_eq!(panel(&[28]), [24, 25, 50, 51]);
    assert_eq!(panel(&[28, 29]), [27, 28, 29, 50]);
    assert_eq!(panel(&[28, 47]), [27, 28, 29, 50]);
    assert_eq!(panel(&[28, 44, 47]), [24, 25, 50, 51]);
    assert_eq!(panel(&[28, 51]), [24, 25, 50, 51]);
    assert_eq!(panel(&[23, 24]), [48, 49, 50, 51]);
    assert_eq!(panel(&[]), [48, 49, 50, 51]);
}

#[test]
fn every_fleet_file_that_can_read_a_plan_gives_it_the_same_default_panel() {
    let (mut local, mut widened) = (0, 0);
    for seed in 0..2_000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (basins, teams) = (rng.random_range(1..4), rng.random_range(1..9));
        let nodes = Vec::from_iter((0..rng.random_range(2..40)).map(|_| {
            let role = [Role::Lander, Role::Archive].get(rng.random_range(0..9)).copied();
            let basin = rng.random_range(0..basins);
            let team = (role.is_none() && rng.random_bool(0.9)).then(|| rng.random_range(0..teams));
            (role.unwrap_or(Role::Rover), place((basin > 0).then_some(basin), team))
        }));
        let founders = rng.random_range(2..=nodes.len());
        let near = (0..rng.random_range(1..4)).map(|_| rng.random_range(0..nodes.len() as u16));
        let near = BTreeSet::from_iter(near.map(NodeId));
        let whole = fleet(&nodes, founders);
        let panel = whole.witnesses_for(&[], &near);
        let electors = |fleet: &Fleet, witnesses: &[NodeId]| {
            let escrow = Escrow { since: Since::FoundingBySix, ..fleet.escrow.clone() };
            Fleet { escrow, ..fleet.clone() }.electors(witnesses)
        };
        let team = whole.team_of(*near.first().unwrap()).unwrap_or_default();
        for witnesses in [&panel[..], &team[team.len().saturating_sub(5)..]] {
            let (all, last) = (electors(&whole, witnesses), witnesses.iter().max());
            assert_eq!(whole.electors(witnesses), witnesses, "seed {seed}: a running fleet");
            assert!(all.starts_with(witnesses) && BTreeSet::from_iter(&all).len() == all.len());
            for size in founders.max(last.map_or(0, |it| it.index() + 1))..nodes.len() {
                assert_eq!(
                    electors(&fleet(&nodes[..size], founders), witnesses),
                    all,
                    "seed {seed}"
                );
            }
            widened += usize::from(all != witnesses);
        }
        for size in founders.max(near.last().unwrap().index() + 1)..nodes.len() {
            let earlier = fleet(&nodes[..size], founders);
            assert_eq!(earlier.witnesses_for(&[], &near), panel, "seed {seed}, {size} nodes");
        }
        assert!(whole.panels_of(*near.first().unwrap()).contains(&panel), "seed {seed}");
        if panel != whole.own_panel() {
            assert_eq!(BTreeSet::from_iter(&panel).len(), 4, "seed {seed}");
            assert_ne!(whole.witnesses_for(&panel, &near), panel, "a named set shares its terms");
            local += 1;
        }
    }
    assert!(local > 500, "only {local} plans went to a team or basin");
    assert!(widened > 100, "only {widened} panels had further electors");
}
