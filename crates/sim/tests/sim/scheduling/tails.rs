//! While links are up, idle slots take work that is in no hurry, however long a cut the nodes remember.

use corvid_core::ids::NodeId;
use corvid_core::time::{HOUR, SECOND};
use corvid_sim::Script;

use super::all_final;
use crate::{FAST, Outcome, audited};

type Links = Vec<(NodeId, NodeId)>;

/// Four rovers are joined to a lander that is not the home, by the links that `shape` gives for them
/// and that lander. Those were down for three hours, until an hour before the last rover gets all the work.
fn ends_near_its_limit(shape: fn([NodeId; 4], NodeId) -> Links) -> Outcome {
    for count in [210, 840] {
        let plan = format!(
            "name = 'lax'\n[[tasks]]\nname = 't/{{i}}'\neach = {{ i = '1..{count}' }}\n\
             kind = 'work'\nruntime = '1s'\noutput_size = '1 kB'\ndeadline = '1d'\nnear = 'rover-4'"
        );
        let submit = "[[submit]]\nat = '5h'\nnode = 'lander-1'\nplan = 'lax.toml'";
        let fleet = Script::new().rovers(4, "64 GB").landers(3);
        let mut world = fleet.with(submit).file("lax.toml", &plan).start();
        let landers = world.ids(["lander-1", "lander-2", "lander-3"]);
        let links = shape(world.ids(["rover-1", "rover-2", "rover-3", "rover-4"]), landers[1]);
        world.connect_all(&landers, FAST);
        for (is_up, hours) in [(true, 1), (false, 3), (true, 1)] {
            for &(a, b) in &links {
                if is_up { world.connect(a, b, FAST) } else { world.cut(a, b) }
            }
            world.run_for(hours * HOUR)?;
        }

        assert!(world.wait_for(HOUR, all_final(count))?);
        let (took, limit) = (world.now() - 5 * HOUR, u64::from(count) * SECOND / 7);
        // Each hop of the work, and of the news that the way is open, can wait six seconds for a status.
        assert!(took < 2 * limit + 60 * SECOND, "{count} tasks took {took} ms, for {limit}");
        assert_eq!(audited(world).duplicate_share, 0.0);
    }
    Ok(())
}

#[test]
fn a_rover_with_one_link_shares_its_queue_after_a_cut() -> Outcome {
    ends_near_its_limit(|rovers, lander| rovers.map(|rover| (rover, lander)).into())
}

#[test]
fn a_rover_four_hops_from_home_shares_its_queue_after_a_cut() -> Outcome {
    ends_near_its_limit(|[a, b, c, d], lander| vec![(lander, a), (a, b), (b, c), (b, d)])
}

#[test]
fn the_last_result_of_a_node_does_not_wait_for_more() -> Outcome {
    // These end at different times between two of the node's usual packs, which are 200 s apart.
    for count in [41, 43, 161] {
        let plan = format!(
            "[[tasks]]\nname = 't/{{i}}'\neach = {{ i = '1..{count}' }}\nkind = 'work'\n\
             runtime = '30s'\noutput_size = '1 kB'\ndeadline = '1d'\nnear = 'rover-1'"
        );
        let fleet = Script::new().rovers(1, "64 GB");
        let fleet = fleet.nodes("archive", 3, "storage = '8 TB'\nslots = 0");
        let mut world = fleet.submit("archive-1", &plan).start();
        let [rover, a, b, c] = world.ids(["rover-1", "archive-1", "archive-2", "archive-3"]);
        world.connect_all(&[a, b, c], FAST);
        world.connect(rover, a, FAST);
        assert!(world.wait_for(2 * HOUR, all_final(count))?);
        let last = &audited(world).timing.last[0];
        assert!(last.accepted_s - last.ran_s < 5.0, "{last:?}");
    }
    Ok(())
}
