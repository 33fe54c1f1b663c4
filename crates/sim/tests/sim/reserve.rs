//! A rover's two days of room are for raw data, whatever its results and repeated puts take.

use corvid_core::ids::NodeId;
use corvid_core::time::{HOUR, MINUTE};
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

const ROVER: &str = "storage = '6400 MB'\nproduces = '800 MB'\nslots = 2";
const TWO_DAYS_MB: u64 = 1_600;

fn bulky(tasks: u32, size: &str) -> String {
    format!(
        "home = 'lander-1'\n[[tasks]]\nname = 'm/{{i}}'\neach = {{ i = '1..{tasks}' }}\nkind = 'work'\n\
         runtime = '20s'\noutput_size = '{size}'\ndeadline = '40h'\n"
    )
}

/// Puts frames until one is refused.
fn megabytes_taken(world: &mut Simulation, rover: NodeId) -> u64 {
    (0..).take_while(|i| world.put_now(rover, &format!("new/{i}"), 10 * MB).is_ok()).count() as u64
        * 10
}

#[test]
fn results_that_a_team_mate_has_seen_leave_two_days_for_raw_data() -> Outcome {
    for size in ["20 MB", "900 MB"] {
        let script = Script::new().nodes("rover", 2, ROVER).landers(1);
        let mut world = script.submit("rover-1", &bulky(1_000, size)).start();
        let [rover, mate] = world.ids(["rover-1", "rover-2"]);
        world.connect(rover, mate, FAST);
        world.run_for(6 * HOUR)?;
        assert!(world.disk(rover).used_bytes() > 3_000 * MB);
        let taken = megabytes_taken(&mut world, rover);
        assert!(taken >= TWO_DAYS_MB, "{taken} MB beside results of {size}");
    }
    Ok(())
}

#[test]
fn results_that_were_never_offered_make_way_though_a_peer_was_in_touch() -> Outcome {
    for restarts in [false, true] {
        let script = Script::new().nodes("rover", 1, ROVER).landers(1);
        let plan = bulky(100, "20 MB") + "nodes = ['rover-1']\n";
        let mut world = script.submit("rover-1", &plan).start();
        let [rover, lander] = world.ids(["rover-1", "lander-1"]);
        // They queue behind each other.
        world.connect(rover, lander, 20_000);
        world.run_for(HOUR)?;
        world.cut(rover, lander);
        if restarts {
            world.inject(rover, corvid_formats::scenario::FaultKind::Crash { lasting: MINUTE });
            world.run_for(2 * MINUTE)?;
        }
        let taken = megabytes_taken(&mut world, rover);
        assert!(taken >= 6_000, "{taken} MB; restarts: {restarts}");
        audited(world);
    }
    Ok(())
}

#[test]
fn repeated_puts_in_a_cut_leave_two_days_for_raw_data() -> Outcome {
    let mut world = Script::new().nodes("rover", 1, ROVER).landers(2).start();
    let all @ [rover, ..] = world.ids(["rover-1", "lander-1", "lander-2"]);
    let names = Vec::from_iter((0..200).map(|i| format!("old/{i}")));
    world.connect_all(&all, FAST);
    for name in &names {
        world.put_now(rover, name, 50 * MB)?;
        world.run_for(5 * MINUTE)?;
    }
    world.cut_all(&all);
    let repeated = names.iter().filter(|name| world.put_now(rover, name, 50 * MB).is_ok()).count();
    let taken = megabytes_taken(&mut world, rover);
    assert!(repeated >= 80 && taken >= TWO_DAYS_MB, "{taken} MB beside {repeated} repeats");
    audited(world);
    Ok(())
}
