//! A team whose links out carry less than its instruments make, for days.

use std::ops::Range;

use corvid_core::ids::NodeId;
use corvid_core::node::inspect::{NodeReport, Wait};
use corvid_core::policy::Limit;
use corvid_core::time::{HOUR, MINUTE, SECOND};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

/// Two rovers of 1 GB. In each round of two hours, each takes 20 MB.
struct Team {
    world: Simulation,
    rovers: [NodeId; 2],
    lander: NodeId,
    round: u32,
    refused: usize,
}

impl Team {
    fn new(script: Script) -> Self {
        Self::beside(script.landers(2))
    }

    /// The script has two landers.
    fn beside(script: Script) -> Self {
        let rover = "storage = '1 GB'\nslots = 1\nproduces = '150 MB'";
        let mut world = script.nodes("rover", 2, rover).start();
        let [one, other, lander, far] = world.ids(["rover-1", "rover-2", "lander-1", "lander-2"]);
        world.connect(one, other, FAST);
        world.connect(lander, far, FAST);
        Self { world, rovers: [one, other], lander, round: 0, refused: 0 }
    }

    /// Each rover's contact with the lander carries about so many megabytes in each round.
    fn play(&mut self, rounds: u32, megabytes: [u64; 2]) -> Outcome {
        for _ in 0..rounds {
            for (side, rover) in self.rovers.into_iter().enumerate() {
                for k in 0..4 {
                    let name = format!("raw/{}/{side}/{k}", self.round);
                    self.refused += usize::from(self.world.put_now(rover, &name, 5 * MB).is_err());
                    self.world.run_for(14 * MINUTE)?;
                }
                if megabytes[side] > 0 {
                    self.world.connect(rover, self.lander, 1_000_000);
                    self.world.run_for((8 * megabytes[side] + 4) * SECOND)?;
                    self.world.cut(rover, self.lander);
                }
            }
            self.round += 1;
        }
        Ok(())
    }

    fn report(&self, at: NodeId) -> NodeReport {
        self.world.node(at).unwrap().inspect(0).report(self.rovers[0])
    }

    /// Each frame has a pack to itself.
    fn kept_bytes(&self, rover: NodeId) -> u64 {
        let (ledger, packs) =
            (self.world.node(rover).unwrap().ledger(), self.world.disk(rover).pack_ids());
        let cells = packs.into_iter().filter_map(|pack| ledger.pack(pack));
        cells.filter(|cell| cell.kept_by(rover)).count() as u64 * 5 * MB
    }

    fn unsaved(&self, rounds: Range<u32>) -> usize {
        let names =
            rounds.flat_map(|n| (0..8).map(move |k| format!("raw/{n}/{}/{}", k / 4, k % 4)));
        names.filter(|name| !self.world.audit().was_saved(name)).count()
    }

    /// Gives each rover a good link for half a day.
    fn recover(&mut self) -> Outcome {
        for &rover in &self.rovers {
            self.world.connect(rover, self.lander, FAST);
        }
        Ok(self.world.run_for(12 * HOUR)?)
    }
}

/// A task for each frame of these rounds, with a result of two fifths its size.
fn tasks(name: &str, rounds: &str, more: &str) -> String {
    format!(
        "[[tasks]]\nname = '{name}/{{n}}/{{side}}/{{k}}'\nkind = 'work'\n\
         each = {{ n = '{rounds}', side = '0..1', k = '0..3' }}\n\
         inputs = ['raw/{{n}}/{{side}}/{{k}}']\nruntime = '10s'\noutput_size = '2 MB'\n\
         deadline = '20d'\nnear = 'rover-1'\n{more}\n"
    )
}

/// One copy of the backlog comes to 1.5 GB, and all the results would come to 2.4 GB.
#[test]
fn results_give_way_to_raw_data_and_are_made_once_there_is_room() -> Outcome {
    let mut team = Team::new(Script::new().submit("lander-1", &tasks("mesh", "0..149", "")));
    team.play(150, [17, 17])?;
    assert_eq!(team.refused, 0);
    team.recover()?;
    assert!(!team.report(team.lander).is_short_of_links);
    let report = audited(team.world);
    assert_eq!((report.raw.saved, report.accepted), (1200, 1200));
    Ok(())
}

#[test]
fn a_rover_that_is_short_of_links_says_so_and_runs_only_the_highest_priority() -> Outcome {
    let on_rovers = |priority| format!("priority = {priority}\nnodes = ['rover-1', 'rover-2']");
    let plan = tasks("alert", "80..80", &on_rovers(9)) + &tasks("mesh", "80..80", &on_rovers(8));
    let mut team = Team::new(Script::new().submit("lander-1", &plan));
    team.play(30, [13, 13])?;
    assert_eq!(team.report(team.lander).runway, None);
    team.play(55, [13, 13])?;

    // The backlog has grown by 7 MB a round, and there is room for about 55 more of those.
    let [far] = team.world.ids(["lander-2"]);
    for at in [team.rovers[0], team.lander, far] {
        let hours = team.report(at).runway.ok_or("no runway")? / HOUR;
        assert!((90..135).contains(&hours), "{hours} h");
    }
    assert!(team.report(far).is_short_of_links);
    assert!(team.world.audit().is_final("alert/80/0/0"));
    for at in [team.rovers[0], team.rovers[1], team.lander] {
        let view = team.world.node(at).unwrap().inspect(0);
        let wait = view.wait(view.producer("mesh/80/0/0").unwrap());
        assert!(team.rovers.map(Wait::Runway).contains(&wait), "{wait:?}");
    }
    let home = team.world.node(team.lander).unwrap().inspect(0);
    let outlook = home.outlook(team.world.plan_id(0).unwrap()).unwrap();
    assert!(outlook.by_priority[&8].on_time < 0.5, "{outlook:?}");
    assert!(outlook.by_priority[&8].losses[&Limit::Runway] > 7.5, "{outlook:?}");
    assert!(outlook.by_priority[&9].on_time > 7.5, "{outlook:?}");
    team.recover()?;
    assert!(team.world.audit().is_final("mesh/80/0/0"));
    audited(team.world);
    Ok(())
}

#[test]
fn a_rover_with_good_links_carries_for_one_with_none() -> Outcome {
    let mut team = Team::new(Script::new());
    team.play(170, [30, 0])?;
    assert_eq!(team.refused, 0);
    audited(team.world);
    Ok(())
}

#[test]
fn a_cut_of_any_length_puts_no_work_off() -> Outcome {
    for rounds in [15, 50] {
        let mut team = Team::new(Script::new());
        team.play(10, [40, 40])?;
        for megabytes in [0, 40] {
            for _ in 0..rounds {
                team.play(1, [megabytes; 2])?;
                assert_eq!(team.report(team.rovers[0]).runway, None, "in round {}", team.round);
            }
        }
        audited(team.world);
    }
    Ok(())
}

#[test]
fn neither_do_landers_that_are_full() -> Outcome {
    work_goes_on_beside_full_landers(Script::new().silence("12h"), 40, false)
}

#[test]
fn nor_do_they_after_six_days() -> Outcome {
    work_goes_on_beside_full_landers(Script::new(), 75, false)
}

#[test]
fn nor_do_they_if_a_plan_begins_late() -> Outcome {
    work_goes_on_beside_full_landers(Script::new(), 75, true)
}

/// The rovers have no room for frames from round 40 on.
fn work_goes_on_beside_full_landers(script: Script, rounds: u32, has_late_plan: bool) -> Outcome {
    let plan = tasks("mesh", "38..38", "nodes = ['rover-1', 'rover-2']");
    let script = script.nodes("lander", 2, "storage = '300 MB'\nslots = 0");
    let late = format!("start = 'sol 2 20:00'\n{}", plan.replace("mesh", "late"));
    let script = script.submit("lander-1", &plan);
    let mut team =
        Team::beside(if has_late_plan { script.submit("lander-1", &late) } else { script });
    for round in 0..rounds {
        team.play(1, [40, 40])?;
        assert_eq!(team.report(team.rovers[0]).runway, None, "work is put off in round {round}");
        assert!(round < 39 || team.world.audit().was_saved("mesh/38/0/0"));
    }
    // The two plans' results are twice what the landers keep room for, so not all can be saved.
    assert_eq!(team.world.audit().runners("late/38/0/0").len(), usize::from(has_late_plan));
    audited(team.world);
    Ok(())
}

/// One copy of the backlog fills both disks in 200 rounds. Each by itself, one refused from the 181st.
#[test]
fn rovers_with_unequal_links_fill_up_together() -> Outcome {
    let mut team = Team::new(Script::new());
    team.play(195, [22, 8])?;
    assert_eq!(team.refused, 0);
    audited(team.world);
    Ok(())
}

/// For ten hours, the first rover makes four times what its link carries.
fn outrun_a_steady_link(world: &mut Simulation) -> Outcome {
    let [rover, near, far] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect(rover, near, 30_000);
    world.connect(near, far, FAST);
    for k in 0..600 {
        world.put_now(rover, &format!("raw/{k}"), MB)?;
        world.run_for(MINUTE)?;
    }
    Ok(())
}

#[test]
fn a_neighbour_makes_a_third_copy_at_once_to_free_a_rover_that_is_short() -> Outcome {
    let mut world = Script::new().silence("4h").rovers(3, "1 GB").landers(2).start();
    let [short, near, third] = world.ids(["rover-1", "rover-2", "rover-3"]);
    outrun_a_steady_link(&mut world)?;
    // A rover sizes a peer up only when it has some pack that the peer does not keep.
    world.put_now(near, "own", MB)?;
    world.connect(short, near, 1_000_000);
    world.run_for(5 * MINUTE)?;
    world.cut(short, near);
    world.connect(near, third, FAST);
    world.run_for(2 * MINUTE)?;
    let taken = world.node(third).unwrap().inspect(0).report(third).used_bytes;
    assert!(taken > Some(20 * MB), "{taken:?}");
    audited(world);
    Ok(())
}

#[test]
fn a_steady_link_that_is_too_slow_gives_a_runway_though_the_backlog_never_falls() -> Outcome {
    let mut world = Script::new().silence("4h").rovers(1, "1 GB").landers(2).start();
    let [rover] = world.ids(["rover-1"]);
    outrun_a_steady_link(&mut world)?;
    assert!(world.node(rover).unwrap().inspect(0).report(rover).is_short_of_links);
    audited(world);
    Ok(())
}

#[test]
fn it_still_runs_what_no_other_node_may() -> Outcome {
    let plan = tasks("mesh", "80..80", "nodes = ['rover-1']")
        + &tasks("twice", "80..80", "nodes = ['rover-1', 'rover-2']\nverify = true")
        + &tasks("other", "80..80", "nodes = ['rover-1', 'rover-2']");
    let mut team = Team::new(Script::new().submit("lander-1", &plan));
    team.play(90, [13, 13])?;
    assert!(team.report(team.lander).is_short_of_links);
    assert!(team.world.audit().was_saved("mesh/80/0/0"));
    assert!(team.world.audit().was_saved("twice/80/0/0"));
    assert!(!team.world.audit().was_saved("other/80/0/0"));
    team.recover()?;
    audited(team.world);
    Ok(())
}

/// The link carries 110 MB a day, and the instrument makes 24 MB.
#[test]
fn a_burst_that_takes_a_week_to_drain_is_no_shortage() -> Outcome {
    let mut world = Script::new().rovers(1, "1 GB").landers(2).start();
    let [rover, near, far] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect(near, far, FAST);
    world.run_for(HOUR)?;
    for k in 0..150 {
        world.put_now(rover, &format!("burst/{k}"), 5 * MB)?;
        world.run_for(MINUTE)?;
    }
    for hour in 0..240 {
        world.put_now(rover, &format!("raw/{hour}"), MB)?;
        world.connect(rover, near, 1_000_000);
        world.run_for(39 * SECOND)?;
        world.cut(rover, near);
        world.run_for(HOUR)?;
        let report = world.node(rover).unwrap().inspect(0).report(rover);
        assert!(!report.is_short_of_links, "after {hour} h");
    }
    assert!(world.audit().was_saved("burst/149"));
    audited(world);
    Ok(())
}

#[test]
fn neither_is_a_small_disk_that_each_contact_empties() -> Outcome {
    let mut world = Script::new().rovers(1, "100 MB").landers(2).start();
    let [rover, near, far] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect(near, far, FAST);
    for hour in 0..360 {
        world.put_now(rover, &format!("raw/{hour}"), 3 * MB)?;
        if hour % 24 == 23 {
            world.connect(rover, near, FAST);
            world.run_for(10 * MINUTE)?;
            world.cut(rover, near);
        }
        world.run_for(HOUR)?;
        let report = world.node(rover).unwrap().inspect(0).report(rover);
        assert!(!report.is_short_of_links, "after {hour} h");
    }
    audited(world);
    Ok(())
}

#[test]
fn a_rover_that_is_off_every_night_remembers_its_runway() -> Outcome {
    let mut team = Team::new(Script::new());
    for day in 0..10 {
        team.play(6, [6, 6])?;
        for rover in team.rovers {
            team.world.inject(rover, FaultKind::Crash { lasting: 12 * HOUR });
        }
        team.world.run_for(12 * HOUR + MINUTE)?;
        assert!(day < 4 || team.report(team.rovers[0]).is_short_of_links, "on day {day}");
    }
    team.recover()?;
    assert_eq!(team.report(team.rovers[0]).runway, None);
    audited(team.world);
    Ok(())
}

#[test]
fn a_task_whose_hosts_are_all_short_runs_once_it_is_long_overdue() -> Outcome {
    let plan = tasks("mesh", "80..80", "nodes = ['rover-1', 'rover-2']").replace("20d", "1d");
    let mut team = Team::new(Script::new().submit("lander-1", &plan));
    team.play(130, [13, 13])?;
    assert!(!team.world.audit().was_saved("mesh/80/0/0"));
    team.play(15, [13, 13])?;
    assert!(team.report(team.lander).is_short_of_links);
    assert!(team.world.audit().was_saved("mesh/80/0/0"));
    team.recover()?;
    audited(team.world);
    Ok(())
}

#[test]
fn it_still_runs_tasks_whose_results_are_slight() -> Outcome {
    let plan = tasks("class", "80..80", "nodes = ['rover-1', 'rover-2']").replace("2 MB", "2 kB");
    let mut team = Team::new(Script::new().submit("lander-1", &plan));
    team.play(90, [13, 13])?;
    assert!(team.report(team.lander).is_short_of_links);
    assert!(team.world.audit().was_saved("class/80/0/0"));
    team.recover()?;
    audited(team.world);
    Ok(())
}

/// The instrument makes 17 kB for each second of the slot.
#[test]
fn results_are_slight_if_they_add_little_to_the_raw_data() -> Outcome {
    let task = |name: &str, size: &str| {
        format!(
            "[[tasks]]\nname = '{name}'\nkind = 'work'\ninputs = ['raw/599']\nruntime = '20s'\n\
             output_size = '{size}'\ndeadline = '20h'\nnear = 'rover-1'\nnodes = ['rover-1', 'rover-2']\n"
        )
    };
    let rover = "storage = '1 GB'\nslots = 1\nproduces = '1.5 GB'";
    let script = Script::new().silence("4h").nodes("rover", 2, rover).landers(2);
    let plan = task("mesh", "50 kB") + &task("bulky", "400 kB");
    let mut world = script.submit("lander-1", &plan).start();
    outrun_a_steady_link(&mut world)?;
    world.run_for(HOUR)?;
    assert_eq!(["mesh", "bulky"].map(|name| world.audit().was_saved(name)), [true, false]);
    audited(world);
    Ok(())
}

#[test]
fn timely_results_go_to_a_relay_ahead_of_double_copies() -> Outcome {
    let plan = tasks("class", "80..80", "nodes = ['rover-1', 'rover-2']").replace("2 MB", "2 kB");
    let mut team = Team::new(Script::new().submit("lander-2", &plan));
    team.play(82, [13, 13])?;
    assert!(team.world.disk(team.lander).has_item("class/80/0/0"));
    audited(team.world);
    Ok(())
}

/// Both rovers are nearly full. Each keeps so many of the first one's frames, and the rest are its own.
fn pressed_team(doubles: u32) -> Result<Team, Box<dyn std::error::Error>> {
    let mut team = Team::new(Script::new());
    let [one, other] = team.rovers;
    for k in 0..130 {
        team.world.put_now(one, &format!("raw/{k}"), 5 * MB)?;
        if k >= doubles {
            team.world.cut(one, other);
            team.world.put_now(other, &format!("other/{k}"), 5 * MB)?;
        }
        team.world.run_for(2 * MINUTE)?;
    }
    meet(&mut team.world, one, other, 10)?;
    Ok(team)
}

/// A contact that carries about so many megabytes.
fn meet(world: &mut Simulation, rover: NodeId, peer: NodeId, megabytes: u64) -> Outcome {
    world.connect(rover, peer, 1_000_000);
    world.run_for((8 * megabytes + 4) * SECOND)?;
    world.cut(rover, peer);
    Ok(world.run_for(MINUTE)?)
}

#[test]
fn a_pack_that_one_keeper_began_to_send_is_finished_by_the_other() -> Outcome {
    let Team { mut world, rovers, lander, .. } = pressed_team(120)?;
    meet(&mut world, rovers[0], lander, 3)?;
    let [begun] = world.disk(lander).pack_ids()[..] else { panic!("one pack is begun") };
    assert!(!world.disk(lander).has_whole(begun));
    meet(&mut world, rovers[1], lander, 18)?;
    assert!(world.disk(lander).has_whole(begun));
    audited(world);
    Ok(())
}

#[test]
fn a_pack_that_is_begun_on_one_link_out_is_not_begun_again_on_another() -> Outcome {
    let Team { mut world, rovers: [rover, _], lander, .. } = pressed_team(1)?;
    let [other] = world.ids(["lander-2"]);
    meet(&mut world, rover, lander, 3)?;
    meet(&mut world, rover, other, 12)?;
    assert!(!world.disk(other).has_item("raw/0"));
    meet(&mut world, rover, lander, 3)?;
    assert!(world.disk(lander).has_item("raw/0"));
    audited(world);
    Ok(())
}

#[test]
fn a_team_with_a_runway_saves_until_room_gets_scarce_and_the_rest_later() -> Outcome {
    let mut team = Team::new(Script::new());
    team.play(55, [16, 16])?;
    assert!(team.report(team.rovers[0]).runway.is_some());
    assert_eq!(team.unsaved(0..54), 0);
    while team.unsaved(0..team.round - 1) <= 8 {
        team.play(1, [16, 16])?;
        // Guests may have 645 MB, so only the runway stops the second copies.
        assert!(team.kept_bytes(team.rovers[0]) < 600 * MB && team.round < 200);
    }
    assert!(team.kept_bytes(team.rovers[0]) > 500 * MB);
    team.recover()?;
    assert_eq!(team.unsaved(0..team.round), 0);
    audited(team.world);
    Ok(())
}

#[test]
fn a_backlog_uses_idle_links_before_there_is_a_runway() -> Outcome {
    let mut world = Script::new().rovers(3, "1 GB").landers(2).start();
    let [maker, mate, light, lander] = world.ids(["rover-1", "rover-2", "rover-3", "lander-1"]);
    world.connect(light, lander, FAST);
    world.connect(maker, mate, FAST);
    for k in 0..30 {
        world.put_now(maker, &format!("raw/{k}"), 5 * MB)?;
        world.run_for(2 * MINUTE)?;
    }
    world.run_for(HOUR)?;
    world.connect(maker, light, FAST);
    world.run_for(10 * MINUTE)?;
    let taken = world.node(light).unwrap().inspect(0).report(light).used_bytes;
    assert!(taken > Some(50 * MB), "{taken:?}");
    audited(world);
    Ok(())
}

#[test]
fn a_day_shows_a_shortage_that_follows_the_loss_of_a_lander() -> Outcome {
    for is_lost in [false, true] {
        let mut team = Team::beside(Script::new().landers(3));
        let [third] = team.world.ids(["lander-3"]);
        team.world.connect(team.lander, third, FAST);
        // The backlog grows slowly for days, which is no guide to what follows.
        team.play(90, [19, 19])?;
        if is_lost {
            team.world.inject(third, FaultKind::Crash { lasting: 40 * HOUR });
        }
        team.play(17, [6, 6])?;
        // The shortage is the same in both cases, with about 100 hours left. Only the loss shows all of it.
        let report = team.report(team.rovers[0]);
        let hours = report.runway.ok_or("no runway")? / HOUR;
        assert!(if is_lost { 85..120 } else { 300..370 }.contains(&hours), "{hours} h");
        assert!(report.is_short_of_links || !is_lost);
        team.recover()?;
        audited(team.world);
    }
    Ok(())
}

#[test]
fn of_two_rovers_that_are_equally_behind_the_one_with_contacts_ahead_takes_more() -> Outcome {
    let forecast = "start,end,a,b,rate\n72000,75600,rover-2,lander-1,10000000\n";
    let script = Script::new().with("forecast = 'forecast.csv'\n").file("forecast.csv", forecast);
    let mut world = script.silence("4h").rovers(2, "1 GB").landers(2).start();
    let [poor, rich, near, far] = world.ids(["rover-1", "rover-2", "lander-1", "lander-2"]);
    world.connect(near, far, FAST);
    world.connect(poor, near, 30_000);
    world.connect(rich, near, 30_000);
    for k in 0..600 {
        world.put_now(poor, &format!("poor/{k}"), MB)?;
        world.put_now(rich, &format!("rich/{k}"), MB)?;
        world.run_for(MINUTE)?;
    }
    world.connect(poor, rich, FAST);
    world.run_for(10 * MINUTE)?;
    let saved = |by| (0..600).filter(|k| world.audit().was_saved(&format!("{by}/{k}"))).count();
    assert!(saved("poor") > saved("rich") + 100, "{} {}", saved("poor"), saved("rich"));
    audited(world);
    Ok(())
}
