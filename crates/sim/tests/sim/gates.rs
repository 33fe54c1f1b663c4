//! Tasks that depend on a finding.

use corvid_audit::evidence::Evidence;
use corvid_core::ids::{Hash, NodeId};
use corvid_core::pack::Blob;
use corvid_core::policy::Limit;
use corvid_core::time::{HOUR, MINUTE};
use corvid_formats::finding::drawn::{is_open, priority};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use crate::{FAST, Outcome, audited};

const ALL: [NodeId; 4] = [NodeId(0), NodeId(1), NodeId(2), NodeId(3)];
const ROVER: NodeId = ALL[0];
const GATE: &str = "when = { input = 'score/{i}', field = 'score', above = 0.5 }";

/// The rover has heard of twelve scores and their meshes, and is cut off as it gets their frame.
fn cut_off(score_keys: &str, mesh_keys: &str) -> Result<Simulation, Box<dyn std::error::Error>> {
    let usual = "kind = 'work'\noutput_size = '1 kB'\ndeadline = '20h'\nnear = 'rover-1'";
    let each = format!("each = {{ i = '1..12' }}\ninputs = ['raw/frame']\n{usual}");
    let plan = format!(
        "[[tasks]]\nname = 'score/{{i}}'\n{each}\nruntime = '1s'\npriority = 9\n{score_keys}\n\
         [[tasks]]\nname = 'mesh/{{i}}'\n{each}\n{mesh_keys}\n\
         [[tasks]]\nname = 'mosaic'\n{usual}\nruntime = '1s'\ninputs = ['mesh/{{1..12}}']\ngather = true\n"
    );
    let mut world = Script::new().rovers(1, "64 GB").landers(3).submit("lander-1", &plan).start();
    world.connect_all(&ALL, FAST);
    world.run_for(MINUTE)?;
    for &lander in &ALL[1..] {
        world.cut(ROVER, lander);
    }
    world.put_now(ROVER, "raw/frame", 1000)?;
    Ok(world)
}

fn hash(world: &Simulation, node: NodeId, name: String) -> Hash {
    world.node(node).unwrap().locate(&name).unwrap().0.blob.hash
}

/// Which meshes are not empty on the node.
fn meshed(world: &Simulation, node: NodeId) -> Vec<u32> {
    (1..=12)
        .filter(|i| hash(world, node, format!("mesh/{i}")) != Blob::empty_result().hash)
        .collect()
}

#[test]
fn a_rover_settles_gates_alone_and_no_branch_of_a_wrong_finding_is_accepted() -> Outcome {
    let mut world = cut_off("verify = true", &format!("runtime = '5m'\n{GATE}"))?;
    world.inject(ROVER, FaultKind::WrongResults { lasting: MINUTE, share: 1.0 });
    world.run_for(2 * HOUR)?;
    let alone = meshed(&world, ROVER);
    world.connect_all(&ALL, FAST);
    assert!(world.wait_for(18 * HOUR, |world| world.audit().is_final("mosaic"))?);
    world.run_for(HOUR)?;
    let gate = world.scenario().submissions[0].plan.block(12).gate().unwrap();
    let open = (1..=12).filter(|i| is_open(gate, hash(&world, ALL[1], format!("score/{i}"))));
    assert_eq!(meshed(&world, ALL[1]), Vec::from_iter(open));
    assert_ne!(meshed(&world, ALL[1]), alone);
    let report = audited(world);
    assert_eq!((report.answers_recomputed, report.undetected), (25, 0));
    Ok(())
}

#[test]
fn closed_gates_take_no_slot_time_so_the_outlook_cannot_tell_that_slots_are_short() -> Outcome {
    let mut world = cut_off("", &format!("runtime = '2h'\nnodes = ['rover-1']\n{GATE}"))?;
    world.connect_all(&ALL, FAST);
    world.run_for(MINUTE)?;
    let outlook = world.node(ALL[1]).unwrap().inspect(0).outlook(world.plan_id(0).unwrap());
    let all = outlook.unwrap().all;
    assert!(all.losses[&Limit::Gates] > 1.0 && !all.losses.contains_key(&Limit::Slots), "{all:?}");
    world.run_until(20 * HOUR)?;
    let (open, report) = (meshed(&world, ALL[1]).len(), audited(world));
    assert_eq!((report.on_time, report.slot_s.round()), (25, 13.0 + 7200.0 * open as f64));
    Ok(())
}

#[test]
fn a_rover_runs_meshes_in_the_order_of_their_findings() -> Outcome {
    let keys = "runtime = '3h'\npriority = { input = 'score/{i}', field = 'score', most = 8 }";
    let mut world = cut_off("", keys)?;
    world.take_evidence();
    world.run_for(10 * HOUR)?;
    let ran = world.take_evidence().into_iter().filter_map(|(.., evidence)| match evidence {
        Evidence::Ran(run) => run.name.strip_prefix("mesh/")?.parse().ok(),
        _ => None,
    });
    let rating = world.scenario().submissions[0].plan.block(12).rating().unwrap();
    let rated = |i: u32| priority(rating, hash(&world, ROVER, format!("score/{i}")));
    let mut all = Vec::from_iter((1..=12).map(rated));
    all.sort_unstable_by(|a, b| b.cmp(a));
    assert_eq!(Vec::from_iter(ran.map(rated)), all[..3]);
    Ok(())
}
