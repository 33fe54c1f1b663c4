//! A kind with any file that the authority has not signed runs only as the version that was vouched for.

use std::fs;

use super::Deployed;
use crate::support::Basin;

/// A fleet, and the keys of its kind `tell`, which prints an installed table.
struct Mixed(Deployed, &'static str);

impl Mixed {
    fn sign(&self, version: u32) {
        let Self(fleet, keys) = self;
        let keys = keys.replace("TABLE", &fleet.0.path("opt/table").to_string_lossy());
        fleet.init("desk", 2, &format!("[kind.tell]\nversion = '{version}'\n{keys}\n"));
        for file in ["desk/app", "desk/bundles", "desk/fleet.toml"] {
            if fleet.0.path(file).exists() {
                fleet.copy(file, "r1");
            }
        }
        fleet.until_it_has("r1", "desk");
    }

    fn check(keys: &'static str) {
        let mixed = Self(Deployed::of(2, 2), keys);
        let fleet = &mixed.0;
        fleet.0.write("app/main", "#!/bin/sh\nexec cat \"$1\"\n");
        fleet.0.write("opt/table", "one");
        mixed.sign(1);
        fleet.submit_on_r1("first");
        assert_eq!(fleet.until("r1", "get first", |_| true).out, "one");

        mixed.sign(2);
        fleet.submit_on_r1("second");
        fleet.until("r1", "nodes --stale", |_| {
            assert_ne!(fleet.0.run("r1", "get second --timeout 1s").out, "one");
            fleet.file_of("r1", "node.log").contains("corvid installed tell 2")
        });
        fleet.0.write("opt/table", "two");
        fleet.0.run("r1", "installed tell 2").exits(0).says("opt/table");
        assert_eq!(fleet.until("r1", "get second", |_| true).out, "two");

        fleet.0.submit("r1", "third", &[("third", "tell", "nodes = ['r2']")]).exits(0);
        fleet.until("r1", "why third", |ran| ran.mentions("`corvid installed tell 2` there"));
    }
}

impl Deployed {
    fn submit_on_r1(&self, name: &str) {
        self.until("r1", "status", |_| true);
        self.0.submit("r1", name, &[(name, "tell", "nodes = ['r1']")]).exits(0);
    }
}

#[test]
fn a_copied_program_does_not_vouch_for_an_installed_file() {
    Mixed::check("command = ['./app/main', 'TABLE']");
}

#[test]
fn a_bundle_does_not_vouch_for_an_installed_file() {
    Mixed::check("bundle = ['./app']\ncommand = ['{bundle}/app/main', 'TABLE']");
}

#[test]
fn a_run_gives_no_result_if_another_version_was_vouched_for_meanwhile() {
    let fleet = Deployed::of(2, 2);
    let lib = fleet.0.path("lib").display().to_string();
    fleet.0.write("lib/word", "one");
    let wait = |file| format!("touch {file}; until [ -e {lib}/{file} ]; do sleep 0.1; done");
    let script = format!("{}; cat {lib}/word; {}", wait("read"), wait("end"));
    let keys = format!("command = ['sh', '-ec', '{script}']\nreadable = ['{lib}']");
    fleet.init("desk", 2, &format!("[kind.tell]\nversion = '1'\nchecks_writes = true\n{keys}\n"));
    fleet.copy("desk/fleet.toml", "r1");
    fleet.until_it_has("r1", "desk");
    fleet.submit_on_r1("out");
    for (step, word, version) in [("read", "two", 2), ("end", "one", 1)] {
        fleet.until("r1", "nodes --stale", |_| fleet.0.working_file("r1", step).is_some());
        fleet.0.write("lib/word", word);
        fleet.0.run("r1", &format!("installed tell {version}")).exits(0);
        fleet.0.write(&format!("lib/{step}"), "");
    }
    assert_eq!(fleet.until("r1", "get out", |_| true).out, "one");
}

/// Starts a task that prints the files in `calibration`, and requires that it waits for them.
fn waits_for_its_folder(basin: &Basin, task: &str, flaw: &str) {
    let folder = basin.path("calibration").display().to_string();
    basin.until("r1", "kinds --json --stale", |ran| {
        let all = ran.json()["answer"].as_array().cloned().unwrap_or_default();
        all.iter().any(|it| it["kind"] == "tell" && it["lacking"][0] == "r1")
    });
    basin.submit("r1", task, &[(task, "tell", "")]).exits(0);
    basin.until("r1", &format!("why {task}"), |ran| ran.mentions(&format!("{folder} {flaw}")));
    basin.write("calibration/offset", "7");
    assert_eq!(basin.until("r1", &format!("get {task}"), |ran| ran.code == 0).out, "7");
}

#[test]
fn a_kind_does_not_run_without_its_readable_folders_or_the_nodes() {
    for is_the_nodes in [false, true] {
        let basin = Basin::of(2);
        let folder = basin.path("calibration");
        let readable = format!("readable = [{folder:?}]\n");
        let [own, kinds] = if is_the_nodes { [&*readable, ""] } else { ["", &*readable] };
        let command = format!("['sh', '-c', 'cat {}/*; true']", folder.display());
        let kind = format!("[kind.tell]\nnodes = ['r1']\ncommand = {command}\n{kinds}");
        for node in ["r1", "r2"] {
            basin.edit_fleet(node, |fleet| format!("{fleet}\n{kind}"));
            let file = basin.fleet.node(node).dir().join("node.toml");
            fs::write(&file, own.to_owned() + &fs::read_to_string(&file).unwrap()).unwrap();
            basin.restart(node);
        }
        waits_for_its_folder(&basin, "never-there", "is missing");
        fs::remove_file(folder.join("offset")).unwrap();
        waits_for_its_folder(&basin, "unmounted", "is empty");
    }
}
