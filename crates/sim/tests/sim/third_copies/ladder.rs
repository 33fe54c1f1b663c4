//! Nothing is refused, and nothing released or pinned goes, while idle cache could make the room.

use corvid_core::io::Command;
use corvid_core::time::{HOUR, MINUTE, SOL};
use corvid_sim::{Script, Simulation};

use super::stations;
use crate::{FAST, MB, Outcome, audited};

fn count(world: &Simulation, prefix: &str) -> usize {
    let disk = world.disk(stations(world)[2]);
    (0..25).filter(|i| disk.has_item(&format!("{prefix}/{i}"))).count()
}

/// The third lander has 4 GB. A quarter of that is third copies, and a quarter is `dear` to it: released
/// while a rover is away, or else pinned.
fn mixed(is_released: bool, is_stowed: bool) -> Result<Simulation, Box<dyn std::error::Error>> {
    let script = Script::new().rovers(2, "64 GB").nodes("lander", 3, "storage = '4 GB'\nslots = 0");
    let mut world = script.start();
    let all @ [first, second, third] = world.ids(["lander-1", "lander-2", "lander-3"]);
    let dear = Vec::from_iter((0..25).map(|i| format!("dear/{i}")));
    let mut rest_on = |other, names: &[String]| -> Outcome {
        world.connect(first, other, FAST);
        names.iter().try_for_each(|name| world.put_now(first, name, 40 * MB))?;
        world.run_for(HOUR)?;
        world.cut(first, other);
        Ok(())
    };
    rest_on(if is_released { third } else { second }, &dear)?;
    rest_on(second, &Vec::from_iter((0..25).map(|i| format!("raw/{i}"))))?;
    world.connect_all(&all, FAST);
    world.run_for(if is_stowed { SOL / 2 } else { 40 * MINUTE })?;
    let order = match is_released {
        true => Command::Release { prefixes: vec!["dear/".into()], names: Vec::new() },
        false => Command::Pin { node: third, names: dear, keep: true },
    };
    world.command(third, order)?;
    world.run_for(15 * MINUTE)?;
    world.cut_all(&all);
    assert_eq!([count(&world, "dear"), count(&world, "raw")], [25, 25]);
    Ok(world)
}

#[test]
fn third_copies_all_go_before_what_is_released_or_pinned() -> Outcome {
    for case in 0..16 {
        let [is_released, is_stowed, is_guest, is_one] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let mut world = mixed(is_released, is_stowed)?;
        let [rover, third] = world.ids(["rover-1", "lander-3"]);
        // All but a few of the third copies must go.
        let (node, total) = if is_guest { (rover, 2_640) } else { (third, 2_880) };
        let parts = if is_one { 1 } else { 24 };
        let names = Vec::from_iter((0..parts).map(|i| format!("new/{i}")));
        names.iter().try_for_each(|name| world.put_now(node, name, total * MB / parts))?;
        if is_guest {
            world.connect(rover, third, FAST);
            let is_saved = |world: &Simulation| names.iter().all(|it| world.audit().was_saved(it));
            assert!(world.wait_for(HOUR / 2, is_saved)?, "case {case} is turned away");
        }
        world.run_for(MINUTE)?;
        let left = [count(&world, "dear"), count(&world, "raw")];
        assert!(left[0] == 25, "case {case} leaves {left:?}");
        audited(world);
    }
    Ok(())
}
