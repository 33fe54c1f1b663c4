//! Routes that carry little or nothing.

use corvid_core::ids::Hash;
use corvid_core::io::mail::Allowance;
use corvid_core::time::{HOUR, MINUTE, Millis, SECOND};
use corvid_formats::scenario::{FaultKind, RawItem};
use corvid_sim::{Mishaps, Options, Script};

use super::restarts::{files, spread};
use super::{DAY, EARTH, LIGHT_TIME, Sky, ends, has};
use crate::{MB, Outcome, audited};

#[test]
fn passes_of_eleven_kilobytes_bring_a_large_item_or_many_small_ones() -> Outcome {
    short_passes_bring_data(90)
}

#[test]
fn so_do_passes_of_four_kilobytes() -> Outcome {
    short_passes_bring_data(30)
}

/// Each pass lasts for so many seconds, at 1 kbit/s. Together they take the same share of the time.
fn short_passes_bring_data(seconds: u64) -> Outcome {
    let period = seconds * 10 * MINUTE / 90;
    let sky = (1..400 * MINUTE / period).fold(Sky::default(), |sky, pass| {
        let span = (pass * period, pass * period + seconds * SECOND);
        sky.row(span, ["lander-1", "archive-1"], [1000, 0], LIGHT_TIME)
    });
    for (items, bytes) in [(1, 40_000), (1000, 40)] {
        let mut world = sky.script().start();
        let [mars, earth] = ends(&world);
        (0..items).try_for_each(|item| world.put_now(mars, &format!("raw/{item}"), bytes))?;
        world.run_until(8 * HOUR)?;
        assert!(
            (0..items).all(|item| has(&world, earth, &format!("raw/{item}"))),
            "{items} have not all come"
        );
        audited(world);
    }
    Ok(())
}

#[test]
fn letters_fit_their_carrier() -> Outcome {
    let allowance = Some(Allowance { letter_bytes: 24_000, ..Allowance::default() });
    let script = Sky::default().down(HOUR, 2 * HOUR).script();
    let mut world = script.start_with(Options { allowance, ..Options::default() });
    let [mars, earth] = ends(&world);
    spread(&mut world, mars, 0)?;
    (0..3000).try_for_each(|item| world.put_now(mars, &format!("raw/{item}"), 100 + item))?;
    world.run_until(3 * HOUR)?;
    assert!((0..3000).all(|item| has(&world, earth, &format!("raw/{item}"))));
    audited(world);
    Ok(())
}

#[test]
fn state_is_not_repeated_to_a_carrier_that_has_no_room_for_repeats() -> Outcome {
    let allowance = Some(Allowance { repeat_bytes: 0, ..Allowance::default() });
    let script = Sky::default().down(0, 2 * DAY).script();
    let mut world = script.start_with(Options { allowance, ..Options::default() });
    let [mars, _] = ends(&world);
    spread(&mut world, mars, 0)?;
    world.run_until(2 * DAY)?;
    assert!((320_000..640_000).contains(&world.metadata_bytes()), "{}", world.metadata_bytes());
    Ok(())
}

#[test]
fn a_route_that_loses_every_long_letter_carries_long_news_in_short_ones() {
    let script = Sky::default().both(0, DAY).script();
    let mut world =
        script.start_with(Options { longest_surviving_letter: 30_000, ..Options::default() });
    let [mars, earth] = ends(&world);
    spread(&mut world, mars, 0).unwrap();
    world.run_until(12 * HOUR).unwrap();
    assert_eq!(files(&world, earth), files(&world, mars), "the state has not crossed");
    world.put_now(mars, "raw/0", 20_000_000).unwrap();
    world.run_until(DAY).unwrap();
    assert!(has(&world, earth, "raw/0"));
    audited(world);
}

#[test]
fn a_route_counts_as_slow_for_as_long_as_its_letters_are_lost() -> Outcome {
    for (lost, hours) in [(0.0, 0..1), (1.0, 8..13)] {
        let mishaps = Mishaps { lost, ..Mishaps::default() };
        let script = Sky::default().both(0, DAY).script();
        let mut world = script.start_with(Options { mishaps, ..Options::default() });
        let [mars, _] = ends(&world);
        world.run_until(12 * HOUR)?;
        let profile = world.node(mars).unwrap().ledger().profile(mars).unwrap();
        let (_, minutes) = profile.value.neighbours[0];
        assert!(hours.contains(&(Millis::from(minutes) / 60)), "{minutes}");
    }
    Ok(())
}

#[test]
fn what_was_posted_on_a_dead_route_does_not_wait_for_a_busy_one_to_fall_idle() -> Outcome {
    let sky =
        Sky::default().row((HOUR, 2 * HOUR), ["lander-1", "archive-2"], [250_000, 0], LIGHT_TIME);
    let sky = sky.row((4 * HOUR, 9 * DAY), ["lander-1", "archive-1"], [16_000; 2], LIGHT_TIME);
    let script = Script::new().landers(1).nodes("archive", 2, EARTH);
    let mut world = script.file("contacts.csv", &sky.file()).start();
    let ([mars, earth], [dead]) = (ends(&world), world.ids(["archive-2"]));
    world.inject(dead, FaultKind::Destroy);
    world.put(RawItem { at: 0, node: mars, name: "raw/urgent".into(), size: MB, priority: 9 })?;
    world.run_until(3 * HOUR)?;
    (0..100).try_for_each(|item| world.put_now(mars, &format!("raw/{item}"), 10 * MB))?;
    world.run_until(2 * DAY)?;
    assert!(has(&world, earth, "raw/urgent"));
    audited(world);
    Ok(())
}

#[test]
fn long_manifests_do_not_leave_a_pass_idle() -> Outcome {
    let pass = (HOUR, HOUR + 90 * SECOND);
    let sky = Sky::default().row(pass, ["lander-1", "archive-1"], [250_000, 0], LIGHT_TIME);
    let mut world = sky.script().start();
    let [mars, earth] = ends(&world);
    let noise = |k: u32| Hash::of(&k.to_le_bytes());
    let name = |k: u32| format!("raw/{}/{}/{}", noise(3 * k), noise(3 * k + 1), noise(3 * k + 2));
    (0..2048).try_for_each(|item| world.put_now(mars, &name(item), 100))?;
    world.run_until(2 * HOUR)?;
    assert_eq!((0..2048).filter(|&item| has(&world, earth, &name(item))).count(), 2048);
    audited(world);
    Ok(())
}
