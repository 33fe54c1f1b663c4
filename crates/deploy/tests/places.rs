//! Basins and teams, from the first signed file to the later ones.

use std::fs;

use corvid_core::fleet::{Escrow, Since};
use corvid_core::ids::NodeId;
use corvid_daemon::{Settings, Setup};
use corvid_deploy::{Request, Summary, init, node_dir};
use tempfile::TempDir;

struct Desk(TempDir);

fn block(name: &str, role: &str, keys: &str) -> String {
    format!("[[node]]\nname='{name}'\nrole='{role}'\nstorage='1 GB'\nslots=1\n{keys}\n")
}

/// Five landers, and two groups of three rovers with these keys.
fn fleet(first: &str, second: &str) -> String {
    let rovers = block("r{0..2}", "rover", first) + &block("r{3..5}", "rover", second);
    format!("name='f'\nmax_drift_ppm=200\n{rovers}{}", block("l{1..5}", "lander", ""))
}

impl Desk {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn init(&self, text: &str, is_foreseen: bool) -> Result<Summary, String> {
        let [file, forecast, dir] = ["f.toml", "f.csv", "out"].map(|it| self.0.path().join(it));
        let pairs =
            [(0, 1), (1, 2), (3, 4), (4, 5)].map(|(a, b)| format!("0,900,r{a},r{b},9000\n"));
        fs::write(&forecast, format!("start,end,a,b,rate\n{}", pairs.concat())).unwrap();
        fs::write(&file, text).unwrap();
        let request = Request { forecast: is_foreseen.then_some(forecast), ..Request::default() };
        init(&file, &dir, &request).map_err(|error| error.to_string())
    }

    fn settings(&self) -> Settings {
        Settings::load(&node_dir(&self.0.path().join("out"), "r0")).unwrap()
    }

    /// What a node has that starts now.
    fn escrow(&self) -> Result<Escrow, String> {
        let setup = Setup::read(self.settings()).map_err(|error| error.to_string())?;
        let held = self.settings().fleet.with_added_extension("held");
        fs::write(held, setup.charter.local_text()).unwrap();
        Ok(setup.fleet.escrow.clone())
    }
}

#[test]
fn teams_that_come_from_the_forecast_outlast_files_that_do_not_name_them() {
    let desk = Desk::new();
    let summary = desk.init(&fleet("", ""), true).unwrap();
    assert!(summary.grouping.unwrap().contains("teams 2") && summary.warnings.is_empty());
    let first = desk.escrow().unwrap();
    assert_eq!(first.since, Since::Founding);
    assert_eq!(first.places[&NodeId(5)].team.as_deref(), Some("team-of-r3"));
    assert!(!desk.init(&fleet("", ""), false).unwrap().amended);
    let grown = fleet("", "") + &block("r6", "rover", "");
    desk.init(&grown, false).unwrap();
    assert_eq!(desk.escrow().unwrap(), first);
    fs::write(desk.settings().fleet, grown).unwrap();
    for _ in 0..2 {
        assert_eq!(desk.escrow().unwrap(), first);
    }
}

#[test]
fn a_running_fleet_gains_its_teams_only_from_init_and_by_a_handover() {
    let (desk, teamed) = (Desk::new(), fleet("team='a'", "team='b'"));
    assert!(desk.init(&fleet("", ""), false).unwrap().warnings[0].contains("no teams"));
    desk.init(&fleet("", ""), true).unwrap();
    assert!(desk.escrow().unwrap().places.is_empty());
    fs::write(desk.settings().fleet, &teamed).unwrap();
    assert!(desk.escrow().unwrap_err().contains("only `corvid init`"));
    assert!(desk.init(&teamed, false).unwrap().grouping.is_some());
    assert!(!desk.init(&teamed, false).unwrap().amended);
    let escrow = desk.escrow().unwrap();
    assert_eq!((escrow.since, escrow.places.len()), (Since::Handover, 6));
}

#[test]
fn no_later_file_moves_a_node_or_changes_a_panel() {
    let (desk, first) = (Desk::new(), fleet("basin='x'\nteam='a'", "team='b'"));
    let first = first + &block("far{1..2}", "lander", "basin='x'");
    desk.init(&first, false).unwrap();
    desk.escrow().unwrap();
    for (text, cause) in [
        (first.replace("team='b'", "team='c'"), "r3 must keep no basin and team = \"b\""),
        (first.replace("'far{1..2}'\nrole='lander'", "'far{1..2}'\nrole='rover'"), "near far1"),
    ] {
        let refusal = desk.init(&text, false).unwrap_err();
        assert!(refusal.contains(cause), "{refusal}");
        fs::write(desk.settings().fleet, text).unwrap();
        assert!(desk.escrow().unwrap_err().contains(cause));
    }
    desk.init(&(first + &block("r6", "rover", "team='b'")), false).unwrap();
    assert_eq!(desk.escrow().unwrap().since, Since::Founding);
}

#[test]
fn only_a_fleet_that_begins_with_a_team_of_five_has_six_electors_and_it_keeps_them() {
    let small = fleet("team='a'", "team='b'");
    let large = small.clone() + &block("r{6..7}", "rover", "team='b'");
    for (first, since) in [(&small, Since::Founding), (&large, Since::FoundingBySix)] {
        let desk = Desk::new();
        for text in [first, &large] {
            desk.init(text, false).unwrap();
            assert_eq!(desk.escrow().unwrap().since, since);
        }
        fs::write(desk.settings().fleet, &large).unwrap();
        for _ in 0..2 {
            assert_eq!(desk.escrow().unwrap().since, since);
        }
    }
}

#[test]
fn a_misplaced_key_is_refused() {
    for (text, cause) in [
        (fleet("basin='x'\nteam='a'", "team='a'"), "the same `basin`"),
        (fleet("", "") + "team='a'", "only a rover"),
        (fleet("team=''", ""), "must be 1 to 63"),
    ] {
        let refusal = Desk::new().init(&text, false).unwrap_err();
        assert!(refusal.contains(cause), "{refusal}");
    }
}
