//! An archive that has only letters, and may be too small for all that would drain to it.

use corvid_core::io::Command;
use corvid_core::time::{HOUR, MINUTE};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use super::{DAY, EARTH, LIGHT_TIME, Sky, ends, has};
use crate::{MB, Outcome, audited};

fn with_small_archive(script: Script, sky: Sky) -> Script {
    let script = script.nodes("archive", 1, "storage = '400 MB'\nslots = 0");
    script.file("contacts.csv", &sky.near("lander-1", "lander-2").file())
}

fn drained(world: &Simulation, items: u32) -> usize {
    (0..items).filter(|item| has(world, ends(world)[1], &format!("raw/{item}"))).count()
}

/// Lets raw data drain until no more will, and then asks for twice what the archive holds.
fn check_requests(script: Script, sky: Sky) -> Outcome {
    let plan = "home = 'lander-1'\n[[tasks]]\nname = 'map/{i}'\neach = { i = '0..7' }\nkind = 'work'\n\
        inputs = ['cue/{i}']\nruntime = '10s'\noutput_size = '40 MB'\ndeadline = '9d'\n\
        deliver = ['archive-1']";
    let mut world =
        with_small_archive(script, sky).lasting("10d").submit("archive-1", plan).start();
    let [mars, earth] = ends(&world);
    (0..30).try_for_each(|item| world.put_now(mars, &format!("raw/{item}"), 20 * MB))?;
    world.run_until(12 * HOUR)?;
    let before = drained(&world, 30);
    assert!(before >= 12, "{before}");
    for turn in 0..8 {
        let (wanted, map) = (format!("wanted/{turn}"), format!("map/{turn}"));
        world.put_now(mars, &wanted, 60 * MB)?;
        world.command(earth, Command::FetchAt(9, vec![wanted.clone()]))?;
        assert!(world.wait_for(4 * HOUR, |world| has(world, earth, &wanted))?, "{wanted}");
        world.run_for(4 * HOUR)?;
        world.put_now(mars, &format!("cue/{turn}"), 100)?;
        assert!(world.wait_for(4 * HOUR, |world| has(world, earth, &map))?, "{map}");
        world.run_for(4 * HOUR)?;
    }
    assert!(drained(&world, 30) >= before);
    audited(world);
    Ok(())
}

#[test]
fn data_that_only_drains_leaves_room_for_any_number_of_fetches_and_deliveries() -> Outcome {
    check_requests(Script::new().landers(2), Sky::default().both(0, 10 * DAY))
}

#[test]
fn so_does_data_that_fills_a_relay() -> Outcome {
    let sky =
        Sky::default().row((0, 10 * DAY), ["relay-1", "archive-1"], [4_000_000; 2], LIGHT_TIME);
    let script = Script::new().landers(2).nodes("relay", 1, "storage = '400 MB'");
    check_requests(script, sky.near("lander-1", "relay-1"))
}

#[test]
fn landers_that_are_filling_up_may_take_that_room() -> Outcome {
    let script = Script::new().nodes("lander", 2, "storage = '600 MB'\nslots = 1");
    let mut world = with_small_archive(script, Sky::default().both(0, 2 * DAY)).start();
    for item in 0..28 {
        world.put_now(ends(&world)[0], &format!("raw/{item}"), 20 * MB)?;
        world.run_for(30 * MINUTE)?;
    }
    world.run_until(2 * DAY)?;
    assert!(drained(&world, 28) >= 17, "{}", drained(&world, 28));
    audited(world);
    Ok(())
}

const ITEMS: u32 = 70;

/// Two landers that are over half full have drained all that the archive will take.
fn relieved(sky: Sky) -> Result<Simulation, Box<dyn std::error::Error>> {
    let script = Script::new().nodes("lander", 2, "storage = '800 MB'\nslots = 1");
    let mut world = with_small_archive(script, sky).lasting("10d").start();
    for item in 0..ITEMS {
        world.put_now(ends(&world)[0], &format!("raw/{item}"), 10 * MB)?;
        world.run_for(10 * MINUTE)?;
    }
    world.run_until(2 * DAY)?;
    assert!(drained(&world, ITEMS) > 30, "{}", drained(&world, ITEMS));
    Ok(world)
}

#[test]
fn they_leave_half_of_it_to_a_fetch() -> Outcome {
    let in_session = Sky::default().near("lander-1", "archive-1");
    for sky in [Sky::default().both(0, 9 * DAY), Sky::default().both(DAY, 9 * DAY), in_session] {
        let mut world = relieved(sky)?;
        let [mars, earth] = ends(&world);
        world.put_now(mars, "wanted", 40 * MB)?;
        world.command(earth, Command::FetchAt(9, vec!["wanted".into()]))?;
        let has_come = world.wait_for(4 * HOUR, |world| has(world, earth, "wanted"))?;
        assert!(has_come, "{} items have drained", drained(&world, ITEMS));
        audited(world);
    }
    Ok(())
}

#[test]
fn data_that_has_lost_a_copy_may_take_the_other_half() -> Outcome {
    let mut world = relieved(Sky::default().both(0, 9 * DAY))?;
    let [mars, lost] = world.ids(["lander-1", "lander-2"]);
    world.inject(lost, FaultKind::Destroy);
    world.run_for(HOUR)?;
    world.command(mars, Command::Retire(lost))?;
    world.run_for(DAY)?;
    assert!(drained(&world, ITEMS) > 35, "{}", drained(&world, ITEMS));
    audited(world);
    Ok(())
}

#[test]
fn a_third_copy_does_not_wait_for_the_word_of_an_archive_that_has_only_letters() -> Outcome {
    let sky = Sky::default().both(0, 30 * DAY);
    let script = Script::new().landers(3).nodes("archive", 1, EARTH);
    let mut world = script.file("contacts.csv", &sky.file()).start();
    let (landers, [first, archive]) =
        (world.ids(["lander-1", "lander-2", "lander-3"]), ends(&world));
    let holders = |world: &Simulation| {
        let packs = world.audit().packs_of("raw/1");
        packs.iter().map(|&it| world.audit().holders(it).len()).max().unwrap_or(0)
    };
    world.connect_all(&landers, 20_000_000);
    world.run_for(HOUR)?;
    world.cut_all(&landers);
    world.put_now(first, "raw/1", MB)?;
    world.run_for(4 * HOUR)?;
    assert!(holders(&world) == 2 && has(&world, archive, "raw/1"));
    world.connect_all(&landers, 20_000_000);
    assert!(world.wait_for(2 * HOUR, |world| holders(world) == 3)?);
    audited(world);
    Ok(())
}
