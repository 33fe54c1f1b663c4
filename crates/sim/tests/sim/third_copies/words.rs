//! A third copy counts only by its holder's own, current word, and any station that can take one will do.

use corvid_core::ids::NodeId;
use corvid_core::time::{HOUR, MINUTE, SOL};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use super::{all_have, holders, landers, stations, told, with_frames};
use crate::{FAST, MB, Outcome, audited};

const LOSSES: [FaultKind; 2] = [FaultKind::Wipe { lasting: MINUTE }, FaultKind::Rot { share: 1.0 }];
const EARTH: &str = "storage = '1 PB'\nslots = 0";

/// A trace of links that carry only letters, at this rate.
fn letters(links: &[[&str; 2]], bps: u64) -> String {
    let row = |a, b| format!("0,2592000,{a},{b},{bps},0,1440\n");
    let rows = links.iter().flat_map(|[a, b]| [row(a, b), row(b, a)]);
    format!("start,end,a,b,rate,rate_back,delay\n{}", String::from_iter(rows))
}

/// The first two landers keep the frames, and the third has their third copies.
fn with_holder(count: u32) -> Result<(Simulation, [NodeId; 3]), Box<dyn std::error::Error>> {
    let mut world = with_frames(landers(count))?;
    let all @ [first, second, _] = world.ids(["lander-1", "lander-2", "lander-3"]);
    world.connect(first, second, FAST);
    world.run_for(HOUR)?;
    world.connect_all(&all, FAST);
    world.run_for(SOL / 2)?;
    assert!(all_have(&world, "raw", 3));
    Ok((world, all))
}

#[test]
fn a_lost_third_copy_is_made_again_though_one_keeper_no_longer_meets_its_holder() -> Outcome {
    for (fault, far) in LOSSES.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let (mut world, all @ [.., holder]) = with_holder(3)?;
        world.cut(all[far], holder);
        world.run_for(HOUR)?;
        assert_eq!(told(&world, all[far]), (Some(0), None));
        world.inject(holder, fault);
        assert!(world.wait_for(7 * HOUR, |world| all_have(world, "raw", 3))?, "{fault:?}");
        world.run_for(HOUR)?;
        assert_eq!(told(&world, all[far]), (Some(0), None));
        audited(world);
    }
    Ok(())
}

#[test]
fn keepers_hear_through_a_rover_that_a_third_copy_is_lost() -> Outcome {
    for fault in LOSSES {
        let (mut world, [first, second, holder]) = with_holder(3)?;
        let [rover] = world.ids(["rover-1"]);
        world.connect(rover, holder, FAST);
        world.cut(first, holder);
        world.cut(second, holder);
        world.run_for(SOL / 2)?;
        assert_eq!(told(&world, first).0, Some(0));
        world.inject(holder, fault);
        world.run_for(8 * HOUR)?;
        assert!(all_have(&world, "raw", 2));
        assert_eq!(told(&world, first).0, Some(800 * MB), "{fault:?}");
    }
    Ok(())
}

#[test]
fn archives_that_have_only_letters_do_not_count_third_copies_as_missing() -> Outcome {
    for archives in 1..=2 {
        let links = [["archive-1", "lander-1"], ["archive-2", "lander-1"]];
        let script = Script::new().nodes("archive", archives, EARTH).landers(2);
        let trace = letters(&links[..archives as usize], 4_000_000);
        let mut world = script.file("contacts.csv", &trace).start();
        let [first, second] = world.ids(["lander-1", "lander-2"]);
        world.connect(first, second, FAST);
        world.put_now(first, "raw", MB)?;
        world.run_for(SOL)?;
        assert_eq!(holders(&world, "raw").len(), 2 + archives as usize);
        for node in stations(&world) {
            assert_eq!(told(&world, node), (Some(0), None), "{archives} {node:?}");
        }
        audited(world);
    }
    Ok(())
}

#[test]
fn a_third_copy_does_not_wait_for_a_station_that_has_only_letters() -> Outcome {
    let lander = |name, basin| {
        format!("[[node]]\nname = '{name}'\nrole = 'lander'\nbasin = '{basin}'\n{EARTH}\n")
    };
    let basins = format!("basin = 'a'\n{EARTH}\n{}{}", lander("far", "a"), lander("next", "b"));
    let earth = format!("{EARTH}\n{}", lander("next", "a").replace("basin = 'a'\n", ""));
    let scripts = [
        (Script::new().nodes("lander", 2, &basins), "far"),
        (Script::new().landers(2).nodes("archive", 1, &earth), "archive-1"),
    ];
    for (script, distant) in scripts {
        let trace = letters(&[[distant, "lander-1"]], 1_000);
        let mut world = script.file("contacts.csv", &trace).start();
        let all @ [first, second, next] = world.ids(["lander-1", "lander-2", "next"]);
        world.connect_all(&all, FAST);
        world.run_for(4 * HOUR)?;
        world.cut_all(&all);
        world.connect(first, second, FAST);
        // Several series, whose claims differ.
        for i in 0..8 {
            world.put_now(first, &format!("raw/{i}"), 40 * MB)?;
            world.run_for(5 * MINUTE)?;
            world.inject(first, FaultKind::Crash { lasting: MINUTE });
            world.run_for(5 * MINUTE)?;
        }
        // Only the keeper that has no letters meets it.
        world.connect(second, next, FAST);
        let has_all =
            |world: &Simulation| (0..8).all(|i| world.disk(next).has_item(&format!("raw/{i}")));
        assert!(world.wait_for(4 * HOUR, has_all)?, "{distant}");
    }
    Ok(())
}

#[test]
fn a_third_copy_goes_to_another_basin_in_time_though_its_keepers_restart() -> Outcome {
    let keys = format!(
        "basin = 'a'\n{EARTH}\n[[node]]\nname = 'next'\nrole = 'lander'\nbasin = 'b'\n{EARTH}"
    );
    for restarts in [false, true] {
        let mut world = Script::new().nodes("lander", 3, &keys).start();
        let [first, second, slow, next] = world.ids(["lander-1", "lander-2", "lander-3", "next"]);
        world.connect(first, second, FAST);
        world.put_now(first, "raw", 4_000 * MB)?;
        world.run_for(HOUR)?;
        world.connect(first, slow, 10_000);
        world.run_for(HOUR)?;
        world.connect(first, next, FAST);
        for round in 0..4 {
            world.run_for(8 * HOUR)?;
            assert!(round > 0 || !world.disk(next).has_item("raw"));
            for node in [first, second].into_iter().filter(|_| restarts) {
                world.inject(node, FaultKind::Crash { lasting: MINUTE });
            }
        }
        assert!(world.disk(next).has_item("raw"), "restarts: {restarts}");
    }
    Ok(())
}
