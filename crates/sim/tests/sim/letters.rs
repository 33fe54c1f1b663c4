//! Links without a round trip.

mod archive;
mod hops;
mod overtaking;
mod passes;
mod restarts;
mod spool;
mod swarm;

use corvid_core::ids::{Hash, NodeId};
use corvid_core::io::Command;
use corvid_core::ledger::ShardKey;
use corvid_core::ledger::decrees::FileKind;
use corvid_core::time::{HOUR, MINUTE, Millis, SECOND};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Mishaps, Options, Script, Simulation};

use crate::{MB, Outcome, audited};

const DAY: Millis = 24 * HOUR;
const LIGHT_TIME: Millis = 24 * MINUTE;
const EARTH: &str = "storage = \"8 TB\"\nslots = 0";
const HOSTILE: Mishaps = Mishaps { lost: 0.2, held: 0.2, repeated: 0.2, longest_hold: 2 * DAY };

/// Rows of a trace.
#[derive(Default)]
struct Sky(String);

impl Sky {
    fn row(
        mut self,
        span: (Millis, Millis),
        ends: [&str; 2],
        bps: [u64; 2],
        delay: Millis,
    ) -> Self {
        let ([a, b], [start, end, delay]) = (ends, [span.0, span.1, delay].map(|it| it / SECOND));
        self.0 += &format!("{start},{end},{a},{b},{},{},{delay}\n", bps[0], bps[1]);
        self
    }

    fn up(self, start: Millis, end: Millis) -> Self {
        self.row((start, end), ["archive-1", "lander-1"], [1_000_000, 0], LIGHT_TIME)
    }

    fn down(self, start: Millis, end: Millis) -> Self {
        self.row((start, end), ["lander-1", "archive-1"], [4_000_000, 0], LIGHT_TIME)
    }

    fn both(self, start: Millis, end: Millis) -> Self {
        self.up(start, end).down(start, end)
    }

    fn near(self, a: &str, b: &str) -> Self {
        self.row((0, 30 * DAY), [a, b], [20_000_000; 2], 0)
    }

    fn file(&self) -> String {
        format!("start,end,a,b,rate,rate_back,delay\n{}", self.0)
    }

    /// With a lander on Mars, and an archive on Earth.
    fn script(&self) -> Script {
        Script::new().landers(1).nodes("archive", 1, EARTH).file("contacts.csv", &self.file())
    }
}

fn ends(world: &Simulation) -> [NodeId; 2] {
    world.ids(["lander-1", "archive-1"])
}

fn has(world: &Simulation, node: NodeId, name: &str) -> bool {
    world.node(node).is_some_and(|node| node.locate(name).is_some())
}

fn tasks(prefix: &str, node: &str) -> String {
    format!(
        "[[tasks]]\nname = '{prefix}/{{i}}'\neach = {{ i = '1..10' }}\nkind = 'work'\n\
         nodes = ['{node}']\nruntime = '10s'\noutput_size = '200 kB'\ndeadline = '5d'\n"
    )
}

#[test]
fn one_minute_up_and_one_down_bring_a_plans_results_to_earth() -> Outcome {
    let sky = Sky::default().up(HOUR, HOUR + MINUTE).down(5 * HOUR, 5 * HOUR + MINUTE);
    let script = sky.near("rover-1", "lander-1").script().rovers(1, "64 GB");
    let mut world = script.submit("archive-1", &tasks("out", "rover-1")).start();
    world.run_until(5 * HOUR + LIGHT_TIME + 2 * MINUTE)?;
    let [_, earth] = ends(&world);
    assert!((1..=10).all(|task| has(&world, earth, &format!("out/{task}"))));
    audited(world);
    Ok(())
}

#[test]
fn a_plan_is_accepted_through_a_hostile_post() -> Outcome {
    let script = Sky::default().both(0, DAY).near("rover-1", "lander-1").script();
    let script = script.rovers(1, "64 GB").submit("archive-1", &tasks("out", "rover-1"));
    let mut world = script.start_with(Options { mishaps: HOSTILE, ..Options::default() });
    world.run_until(12 * HOUR)?;
    assert_eq!(audited(world).accepted, 10);
    Ok(())
}

#[test]
fn a_pass_with_no_way_back_is_filled_with_payload() -> Outcome {
    let mut world = Sky::default().down(HOUR, 2 * HOUR).script().start();
    let [mars, earth] = ends(&world);
    (0..100).try_for_each(|item| world.put_now(mars, &format!("raw/{item}"), 20 * MB))?;
    world.run_until(3 * HOUR)?;
    let arrived = (0..100).filter(|item| has(&world, earth, &format!("raw/{item}"))).count();
    assert!((88..90).contains(&arrived), "{arrived}, of 90 in packs of two if metadata were free");
    audited(world);
    Ok(())
}

#[test]
fn data_is_saved_for_its_sender_only_when_the_token_comes_back() -> Outcome {
    let mut world = Sky::default().down(0, HOUR).up(5 * HOUR, 6 * HOUR).script().start();
    let [mars, earth] = ends(&world);
    world.put_now(mars, "raw/0", MB)?;
    let keepers = |world: &Simulation| {
        let node = world.node(mars).unwrap();
        node.keepers(node.locate("raw/0").unwrap().1.pack).len()
    };
    world.run_until(5 * HOUR)?;
    assert_eq!((has(&world, earth, "raw/0"), keepers(&world)), (true, 1));
    world.run_until(6 * HOUR)?;
    assert_eq!(keepers(&world), 2);
    audited(world);
    Ok(())
}

#[test]
fn only_the_ranges_that_were_lost_are_sent_again() -> Outcome {
    let mishaps = Mishaps { lost: 0.2, ..Mishaps::default() };
    let script = Sky::default().both(0, DAY).script();
    let mut world = script.start_with(Options { mishaps, ..Options::default() });
    let [mars, earth] = ends(&world);
    world.put_now(mars, "raw/0", 500 * MB)?;
    world.run_until(DAY)?;
    assert!(has(&world, earth, "raw/0"));
    assert!(world.payload_bytes() < 680 * MB, "{} for an ideal 625 MB", world.payload_bytes());
    audited(world);
    Ok(())
}

#[test]
fn a_pack_outlasts_passes_and_restarts_of_both_ends() -> Outcome {
    let sky = (0..12).fold(Sky::default(), |sky, pass| {
        let start = pass * 4 * HOUR;
        sky.down(start, start + 5 * MINUTE).up(start + HOUR, start + HOUR + MINUTE)
    });
    for restarted in 0..2 {
        let mut world = sky.script().start();
        let [mars, earth] = ends(&world);
        world.put_now(mars, "raw/0", 400 * MB)?;
        world.run_until(6 * HOUR)?;
        world.inject([mars, earth][restarted], FaultKind::Crash { lasting: MINUTE });
        world.run_until(2 * DAY)?;
        assert!(has(&world, earth, "raw/0"));
        assert!(world.payload_bytes() < 560 * MB, "{}", world.payload_bytes());
        audited(world);
    }
    Ok(())
}

#[test]
fn a_reader_that_restarts_goes_on_reading_with_no_way_to_say_so() -> Outcome {
    let mut world = Sky::default().both(0, 2 * HOUR).up(3 * HOUR, 5 * HOUR).script().start();
    let [mars, earth] = ends(&world);
    world.run_until(3 * HOUR - MINUTE)?;
    world.inject(mars, FaultKind::Crash { lasting: SECOND });
    world.command(earth, Command::Pin { node: mars, names: vec!["map".into()], keep: true })?;
    world.run_until(4 * HOUR)?;
    let is_pin = |(key, _)| matches!(key, ShardKey::PinPage(..));
    assert!(world.node(mars).unwrap().ledger().shards().any(is_pin));
    assert!(!world.node(mars).unwrap().caught_up(), "no letter was written for this start");
    audited(world);
    Ok(())
}

#[test]
fn a_wiped_reader_hears_of_its_tokens_and_is_sent_the_data_again() -> Outcome {
    for seed in 0..20 {
        let script = Sky::default().both(0, 3 * DAY).script().seed(seed);
        let mut world = script.start_with(Options { mishaps: HOSTILE, ..Options::default() });
        let [mars, earth] = ends(&world);
        world.put_now(mars, "raw/0", 5 * MB)?;
        assert!(world.wait_for(DAY, |world| has(world, earth, "raw/0"))?, "seed {seed}");
        // Its token is in the post by then.
        world.run_for(5 * MINUTE)?;
        world.inject(earth, FaultKind::Wipe { lasting: MINUTE });
        assert!(world.wait_for(DAY, |world| has(world, earth, "raw/0"))?, "seed {seed}");
        audited(world);
    }
    Ok(())
}

#[test]
fn a_node_that_only_letters_reach_signs_sweeps() -> Outcome {
    let sky = Sky::default().both(5 * HOUR, DAY).near("lander-1", "lander-2");
    let script = Script::new().landers(2).nodes("archive", 1, EARTH);
    let script = script.with("[[release]]\nat = '1h'\nnode = 'lander-1'\nprefix = 'raw/'");
    let mut world = script.file("contacts.csv", &sky.file()).start();
    let [mars, _] = ends(&world);
    world.put_now(mars, "raw/0", MB)?;
    world.run_until(5 * HOUR)?;
    assert!(has(&world, mars, "raw/0"), "Earth may have pinned it");
    world.run_until(10 * HOUR)?;
    assert!(!has(&world, mars, "raw/0"));
    audited(world);
    Ok(())
}

#[test]
fn letters_do_not_overfill_a_small_disk() -> Outcome {
    let sky = Sky::default().both(0, DAY);
    let script = Script::new().landers(1).nodes("archive", 1, "storage = '300 MB'\nslots = 0");
    let script = script.file("contacts.csv", &sky.file());
    let mut world = script.start_with(Options { mishaps: HOSTILE, ..Options::default() });
    let [mars, earth] = ends(&world);
    (0..100).try_for_each(|item| world.put_now(mars, &format!("raw/{item}"), 20 * MB))?;
    assert!(!world.wait_for(DAY, |world| world.disk(earth).used_bytes() > 295 * MB)?);
    let stored: u64 = world.disk(earth).good_packs().iter().map(|it| it.size()).sum();
    assert!(stored >= 200 * MB, "{stored}");
    assert!(world.payload_bytes() < 600 * MB, "{}", world.payload_bytes());
    audited(world);
    Ok(())
}

#[test]
fn a_manifest_and_state_that_no_letter_can_hold_cross() -> Outcome {
    let plan = "[[tasks]]\nname = 'all'\nkind = 'work'\ninputs = ['raw/{1..40000}']\n\
                nodes = ['lander-1']\nruntime = '1s'\noutput_size = '1 kB'\ndeadline = '5d'";
    let script = Sky::default().both(0, DAY).script().submit("archive-1", plan);
    let mut world = script.start_exactly(Options { mishaps: HOSTILE, ..Options::default() });
    let [mars, earth] = ends(&world);
    (1..=40_000).try_for_each(|item| world.put_now(mars, &format!("raw/{item}"), 40))?;
    let noise = Vec::from_iter((0..93_750_u32).flat_map(|it| Hash::of(&it.to_le_bytes()).0));
    for file in noise.chunks(MB as usize) {
        world.command(earth, Command::Spread(FileKind::Program, file.into()))?;
    }
    let parts = |world: &Simulation, node| {
        let shards = world.node(node).unwrap().ledger().shards();
        shards.filter(|(key, _)| matches!(key, ShardKey::File(..))).count()
    };
    world.run_until(DAY)?;
    assert!(has(&world, earth, "all"));
    assert!(parts(&world, mars) > 40 && parts(&world, mars) == parts(&world, earth));
    audited(world);
    Ok(())
}

#[test]
fn two_weeks_without_earth_refuse_no_data_and_stop_no_work() -> Outcome {
    let mut sky = Sky::default().both(0, DAY).both(15 * DAY, 17 * DAY).near("lander-1", "lander-2");
    sky = sky.near("lander-2", "lander-3").near("rover-1", "lander-2").near("rover-2", "lander-3");
    let each = "each = { r = '1..2', i = '1..160' }";
    let plan = format!(
        "[[tasks]]\nname = 'out/{{r}}/{{i}}'\n{each}\nkind = 'work'\ninputs = ['raw/{{r}}/{{i}}']\n\
         runtime = '40s'\noutput_size = '1 MB'\ndeadline = '17d'"
    );
    // Each rover makes four times what its disk holds.
    let produce = format!(
        "[[produce]]\nnode = 'rover-{{r}}'\nname = 'raw/{{r}}/{{i}}'\n{each}\nsize = '50 MB'\n\
         from = '0s'\nto = '16d'"
    );
    let script =
        Script::new().lasting("17d").rovers(2, "2 GB").landers(3).nodes("archive", 1, EARTH);
    let script = script.file("contacts.csv", &sky.file()).with("forecast = 'contacts.csv'");
    let mut world =
        script.submit("archive-1", &plan).with(&produce).start_exactly(Options::default());
    world.run_until(15 * DAY)?;
    let outputs = |last| (1..=last).flat_map(|i| [1, 2].map(|r| format!("out/{r}/{i}")));
    assert!(outputs(145).all(|name| world.audit().was_accepted(&name)));
    let ([mars, earth], plan) = (ends(&world), world.plan_id(0).ok_or("no plan")?);
    assert_eq!(
        world.node(mars).unwrap().homes_of(plan),
        [earth],
        "the forecast explains its silence"
    );
    world.run_until(17 * DAY)?;
    assert!(outputs(160).all(|name| has(&world, earth, &name)));
    assert_eq!(audited(world).raw.refused, 0);
    Ok(())
}

#[test]
fn news_is_as_old_as_its_letter_also_to_a_node_that_it_is_passed_on_to() -> Outcome {
    let sky = Sky::default().down(0, HOUR).up(0, DAY).near("archive-1", "archive-2");
    let script = Script::new().landers(1).nodes("archive", 2, EARTH);
    let mut world = script.file("contacts.csv", &sky.file()).start();
    world.run_until(3 * HOUR)?;
    let [mars, _] = ends(&world);
    for node in world.ids(["archive-1", "archive-2"]) {
        let age = world.node(node).unwrap().inspect(3 * HOUR).heard(mars).ok_or("unheard")?;
        assert!((2 * HOUR - MINUTE..2 * HOUR + 16 * MINUTE).contains(&age), "{age}");
    }
    audited(world);
    Ok(())
}

#[test]
fn a_restart_does_not_make_news_by_letter_look_younger() -> Outcome {
    let mut world = Sky::default().down(0, HOUR).script().start();
    world.run_until(3 * HOUR)?;
    let [mars, earth] = ends(&world);
    let before = world.node(earth).ok_or("down")?.inspect(0).heard(mars).ok_or("unheard")?;
    world.inject(earth, FaultKind::Crash { lasting: MINUTE });
    world.run_for(2 * MINUTE)?;
    let after = world.node(earth).ok_or("down")?.inspect(0).heard(mars).ok_or("unheard")?;
    assert!(after >= before, "{before}, then {after}");
    Ok(())
}

#[test]
fn a_restart_does_not_forget_that_a_letter_has_just_come() -> Outcome {
    let mut world = Sky::default().down(0, HOUR).script().start();
    world.run_until(HOUR + LIGHT_TIME + 5 * MINUTE)?;
    let [mars, earth] = ends(&world);
    world.inject(earth, FaultKind::Crash { lasting: MINUTE });
    for (later, is_recent) in [(2 * MINUTE, true), (HOUR, false)] {
        world.run_for(later)?;
        let age = world.node(earth).ok_or("down")?.inspect(0).last_letter(mars).ok_or("none")?;
        assert_eq!(age < HOUR, is_recent, "{age}");
    }
    Ok(())
}

#[test]
fn the_letter_that_the_end_of_a_pass_cuts_off_is_repeated_in_the_next() -> Outcome {
    let sky = Sky::default().down(HOUR, HOUR + 61 * SECOND).down(2 * HOUR, 2 * HOUR + MINUTE);
    let mut world = sky.script().start();
    let [mars, earth] = ends(&world);
    world.put_now(mars, "raw/0", 45 * MB)?;
    world.run_until(3 * HOUR)?;
    assert!(has(&world, earth, "raw/0"));
    audited(world);
    Ok(())
}

/// What the audit finds when a letter from Earth crosses sooner than Earth's disk syncs.
fn violations_with_slow_syncs() -> Vec<String> {
    let sky = Sky::default().row((0, DAY), ["lander-1", "archive-1"], [4_000_000; 2], 3 * SECOND);
    let options = Options { fsync: 5 * MINUTE, ..Options::default() };
    let mut world = sky.script().start_with(options);
    let [mars, earth] = ends(&world);
    for item in 0..10 {
        world.put_now(mars, &format!("raw/{item}"), MB).unwrap();
        world.run_for(HOUR + item * 30 * SECOND).unwrap();
        world.put_now(mars, &format!("cut/{item}"), MB).unwrap();
        world.run_for(item * MINUTE).unwrap();
        world.inject(earth, FaultKind::Crash { lasting: MINUTE });
    }
    assert!(world.audit().was_saved("raw/9"));
    world.audit().violations().to_vec()
}

#[test]
fn no_letter_acknowledges_a_copy_before_its_sync() {
    assert_eq!(violations_with_slow_syncs(), [""; 0]);
}

#[cfg(debug_assertions)]
#[test]
fn posting_before_the_sync_is_caught() {
    corvid_core::planted::Bug::PostBeforeSync.plant();
    let found = violations_with_slow_syncs();
    assert!(found.iter().any(|it| it.contains("saved: ")), "{found:?}");
}

mod known_issues {
    use super::*;

    fn after_a_letter_from_a_lost_disk() -> Result<Simulation, Box<dyn std::error::Error>> {
        let sky = Sky::default().down(0, 10 * MINUTE).both(5 * HOUR, 9 * HOUR);
        let mut world = sky.script().start();
        let [mars, earth] = ends(&world);
        world.put_now(mars, "raw/0", MB)?;
        world.run_until(15 * MINUTE)?;
        world.inject(mars, FaultKind::Wipe { lasting: MINUTE });
        assert!(!has(&world, earth, "raw/0"));
        world.run_until(HOUR)?;
        assert!(has(&world, earth, "raw/0") && !has(&world, mars, "raw/0"));
        Ok(world)
    }

    #[test]
    #[should_panic(expected = "one disk has it")]
    fn a_letter_whose_writer_has_since_lost_its_disk_does_not_read_as_saved() {
        let world = after_a_letter_from_a_lost_disk().unwrap();
        assert!(!world.audit().was_saved("raw/0"), "one disk has it");
    }

    #[test]
    fn nor_does_one_that_comes_after_news_of_the_writers_next_start() -> Outcome {
        let sky = Sky::default().row(
            (0, 10 * MINUTE),
            ["lander-1", "archive-1"],
            [4_000_000, 0],
            20 * HOUR,
        );
        let sky = sky.down(HOUR, HOUR + 10 * MINUTE).both(30 * HOUR, 40 * HOUR);
        let lasting = MINUTE;
        for fault in [FaultKind::Wipe { lasting }, FaultKind::Crash { lasting }] {
            let mut world = sky.script().start();
            let [mars, earth] = ends(&world);
            world.put_now(mars, "raw/0", MB)?;
            world.run_until(15 * MINUTE)?;
            world.inject(mars, fault);
            world.run_until(22 * HOUR)?;
            assert!(has(&world, earth, "raw/0"));
            assert!(
                has(&world, mars, "raw/0") || !world.audit().was_saved("raw/0"),
                "one disk has it"
            );
            world.run_until(40 * HOUR)?;
            assert!(has(&world, mars, "raw/0") && world.audit().was_saved("raw/0"));
            audited(world);
        }
        Ok(())
    }

    #[test]
    fn nor_does_a_pack_of_which_only_the_last_letters_come_after_that_news() -> Outcome {
        let (way, rate) = (["lander-1", "archive-1"], [4_000_000, 0]);
        let sky = Sky::default().row((0, MINUTE), way, rate, MINUTE);
        let sky = sky.row((MINUTE, 10 * MINUTE), way, rate, 20 * HOUR);
        let sky = sky.down(HOUR, HOUR + 10 * MINUTE).both(30 * HOUR, 40 * HOUR);
        let lasting = MINUTE;
        for fault in [FaultKind::Wipe { lasting }, FaultKind::Crash { lasting }] {
            let mut world = sky.script().start();
            let [mars, earth] = ends(&world);
            world.put_now(mars, "raw/0", 40 * MB)?;
            world.run_until(15 * MINUTE)?;
            world.inject(mars, fault);
            world.run_until(10 * HOUR)?;
            // A writer that only restarted has sent the rest again.
            assert_eq!(has(&world, earth, "raw/0"), has(&world, mars, "raw/0"));
            world.run_until(22 * HOUR)?;
            assert!(has(&world, earth, "raw/0"));
            assert!(
                has(&world, mars, "raw/0") || !world.audit().was_saved("raw/0"),
                "one disk has it"
            );
            world.run_until(40 * HOUR)?;
            assert!(has(&world, mars, "raw/0") && world.audit().was_saved("raw/0"));
            audited(world);
        }
        Ok(())
    }

    #[test]
    fn a_pin_that_survives_only_in_a_letter_stops_a_release() {
        for restarts in [&[][..], &[10 * HOUR]] {
            pin_in_the_post(FaultKind::Wipe { lasting: MINUTE }, restarts);
            pin_in_the_post(FaultKind::Rollback { lasting: MINUTE, age: 4 * HOUR }, restarts);
        }
    }

    #[test]
    fn so_does_one_after_a_restore_that_no_other_node_can_tell_from_a_restart() {
        for restarts in [&[][..], &[10 * HOUR, 30 * HOUR, 50 * HOUR, 70 * HOUR]] {
            pin_in_the_post(FaultKind::Rollback { lasting: MINUTE, age: HOUR }, restarts);
        }
    }

    #[test]
    fn so_does_a_plan_after_such_a_restore() {
        hold_in_the_post(true, FaultKind::Rollback { lasting: MINUTE, age: HOUR }, &[], MINUTE);
    }

    #[test]
    fn so_does_a_plan_after_a_wipe() {
        hold_in_the_post(true, FaultKind::Wipe { lasting: MINUTE }, &[], MINUTE);
    }

    #[test]
    fn so_does_one_whose_wiped_writer_restarts_before_it_hears_from_anyone() {
        pin_in_the_post(FaultKind::Wipe { lasting: MINUTE }, &[320 * MINUTE, 400 * MINUTE]);
    }

    #[test]
    fn so_does_one_whose_restored_writer_restarts_before_it_hears_from_anyone() {
        let restore = FaultKind::Rollback { lasting: MINUTE, age: 4 * HOUR };
        pin_in_the_post(restore, &[320 * MINUTE, 400 * MINUTE]);
    }

    #[test]
    fn so_does_one_whose_writer_restarts_more_often_than_its_disk_lists() {
        let restarts = Vec::from_iter((0..140).map(|it| 305 * MINUTE + it * 45 * SECOND));
        let restore = FaultKind::Rollback { lasting: MINUTE, age: 4 * HOUR };
        hold_in_the_post(false, restore, &restarts, SECOND);
    }

    fn pin_in_the_post(loss: FaultKind, restarts: &[u64]) {
        hold_in_the_post(false, loss, restarts, MINUTE);
    }

    fn hold_in_the_post(is_plan: bool, loss: FaultKind, restarts: &[u64], lasting: u64) {
        let sky = Sky::default().near("lander-1", "lander-2").both(0, 3 * HOUR);
        let sky =
            sky.row((4 * HOUR, 5 * HOUR), ["archive-1", "lander-2"], [1_000_000, 0], 20 * HOUR);
        let script = Script::new().landers(2).nodes("archive", 1, EARTH);
        let script = script.with("[[release]]\nat = '6h'\nnode = 'lander-1'\nprefix = 'raw/'");
        let plan = "name = 'late'\nhome = 'lander-1'\n[[tasks]]\nname = 'out'\nkind = 'work'\n\
            inputs = ['raw/0', 'never']\nruntime = '1s'\noutput_size = '1 kB'\ndeadline = '9 sols'";
        let submit = "[[submit]]\nat = '241m'\nnode = 'archive-1'\nplan = 'late.toml'";
        let script = if is_plan { script.file("late.toml", plan).with(submit) } else { script };
        let mut world = script.file("contacts.csv", &sky.both(7 * HOUR, 4 * DAY).file()).start();
        let [mars, earth] = ends(&world);
        world.put_now(mars, "raw/0", MB).unwrap();
        world.run_until(HOUR).unwrap();
        world.put_now(mars, "raw/unpinned", MB).unwrap();
        world.keep_disk(earth);
        world.run_until(4 * HOUR).unwrap();
        if matches!(loss, FaultKind::Rollback { age: HOUR, .. }) {
            world.keep_disk(earth);
        }
        let pin = Command::Pin { node: mars, names: vec!["raw/0".into()], keep: true };
        if !is_plan {
            world.command(earth, pin).unwrap();
        }
        world.run_until(5 * HOUR).unwrap();
        world.inject(earth, loss);
        for &at in restarts {
            world.run_until(at).unwrap();
            world.inject(earth, FaultKind::Crash { lasting });
        }
        world.run_until(4 * DAY).unwrap();
        assert!(!has(&world, mars, "raw/unpinned"), "the sweeps never end");
        assert_eq!(world.node(mars).unwrap().ledger().pins(mars).count(), usize::from(!is_plan));
        assert!(has(&world, mars, "raw/0"), "the held data is gone");
    }

    #[test]
    fn a_writer_gets_back_what_survived_only_in_its_letter() -> Outcome {
        let mut world = after_a_letter_from_a_lost_disk()?;
        let [mars, _] = ends(&world);
        world.run_until(10 * HOUR)?;
        assert!(has(&world, mars, "raw/0"));
        Ok(())
    }
}
