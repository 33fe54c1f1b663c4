//! A withdrawal or a revision shows in every read and every count of what is derived from it.

use super::{JOIN, block, fleet};
use crate::support::Basin;

fn copy(name: &str, input: &str) -> String {
    block(name, "cp $2 $1", &format!("inputs = ['{input}']"))
}

fn say(name: &str, word: &str) -> String {
    block(name, &format!("echo {word} > $1"), "")
}

impl Basin {
    fn finish(&self, plan: &str, text: &str) {
        self.hand_out(plan, text);
        self.run("l1", &format!("wait {plan} --timeout 60s")).exits(0);
    }

    fn correct(&self, plan: &str, text: &str) -> crate::support::Ran {
        self.write(&format!("{plan}.toml"), format!("name = '{plan}'\n{text}"));
        let revised = self.run("l1", &format!("submit {plan}.toml --revises {plan}")).exits(0);
        self.run("l1", &format!("wait {plan} --latest --timeout 60s")).exits(0);
        revised
    }

    /// The name of a finished edition of `map`, which lacks an input.
    fn edition_of_map(&self, script: &str) -> String {
        self.hand_out("p", &block("map", script, "inputs = ['raw/{1..2}']\ngather = true"));
        self.put("l1", "raw/1", "one\n");
        let edition = self.run("l1", "edition map --json").exits(0).json();
        self.run("l1", "wait p@e1 --timeout 60s").exits(0);
        edition["name"].as_str().unwrap().into()
    }
}

#[test]
fn a_plan_that_is_built_on_a_withdrawn_result_counts_as_withdrawn() {
    let basin = Basin::with(&fleet(1, 2));
    basin.finish("survey", &say("map", "dusty"));
    basin.finish("paper", &(copy("figure", "map") + &copy("text", "figure") + &say("title", "t")));
    basin.run("l1", "withdraw survey --reason dust").exits(0);
    basin.run("l1", "status").says("3 accepted; 2 withdrawn");
    for words in ["status paper", "wait paper", "wait paper --latest"] {
        basin.run("l1", words).says("2  not to be used");
    }
    basin.run("l1", "get --plan paper -o out").exits(1).says("2 left out as withdrawn");
    basin
        .run("l1", "get --plan paper -o out --withdrawn")
        .exits(0)
        .says("2 written, but withdrawn");
}

#[test]
fn the_editions_of_a_withdrawn_plan_are_withdrawn_with_their_readers() {
    let basin = Basin::with(&fleet(1, 2));
    let edition = basin.edition_of_map(JOIN);
    basin.finish("q", &copy("figure", &edition));
    basin.run("l1", "withdraw p --reason skewed").exits(0);
    basin
        .run("l1", &format!("get {edition}"))
        .exits(1)
        .says("from map, which is withdrawn (skewed)");
    basin.run("l1", "get figure").exits(1).says("withdrawn (skewed)");
    basin.run("l1", "get --prefix map -o out").exits(1).says("1 left out as withdrawn");
    basin.run("l1", "status p@e1").says("1  not to be used").says("only the inputs that had come");
    basin.run("l1", "edition map").exits(0).says("is withdrawn");
    basin.run("l1", "wait p@e2 --timeout 60s").exits(0);
    basin.run("l1", "get --plan p@e2 -o out").exits(1).says("1 left out as withdrawn");
}

#[test]
fn an_edition_of_a_replaced_gather_is_outdated() {
    let basin = Basin::with(&fleet(1, 2));
    let edition = basin.edition_of_map(JOIN);
    basin.run("l1", &format!("get {edition}")).exits(0).says("only an edition of map");
    basin.correct("p", &say("map", "new"));
    basin.run("l1", &format!("get {edition}")).exits(0).says("map, which a revision has replaced");
    basin.run("l1", &format!("get {edition} --latest")).exits(1);
}

#[test]
fn a_revision_of_its_input_does_not_revive_a_withdrawn_task() {
    let basin = Basin::with(&fleet(1, 2));
    basin.finish("meshes", &say("mesh", "first"));
    basin.finish("routes", &(copy("route", "mesh") + &copy("slope", "mesh")));
    basin.run("l1", "withdraw routes route --reason steep").exits(0);
    basin.correct("meshes", &say("mesh", "second")).says("plan routes has withdrawn tasks");
    basin.run("l1", "get route --latest").exits(1).says("withdrawn (steep)");
    assert_eq!(basin.run("l1", "get slope --latest --timeout 60s").exits(0).out, "second\n");
    let rest = basin.run("l1", "get --plan routes --latest -o out").exits(1);
    rest.says("1 accepted result").says("1 left out as withdrawn");
    let file = copy("route", "mesh") + &copy("slope", "mesh");
    basin.correct("routes", &file);
    assert_eq!(basin.run("l1", "get route --latest").exits(0).out, "second\n");
    basin.run("l1", "withdraw routes@r1 --reason steep").exits(0);
    basin.correct("routes", &file).says("is withdrawn, and runs again with the same program");
}

#[test]
fn every_read_and_count_tells_of_a_replaced_result_at_any_depth_and_by_any_name() {
    let basin = Basin::with(&fleet(1, 2));
    basin.finish("p", &say("a", "first"));
    basin.correct("p", &say("a", "second"));
    let second = basin.run("l1", "tasks p@r1 --json").names().remove(0);
    basin.finish("plain", &(copy("plain/b", "a") + &copy("plain/c", "plain/b")));
    basin.finish("named", &(copy("named/b", &second) + &copy("named/c", "named/b")));
    assert!(!basin.run("l1", "get named/c").exits(0).mentions("revision"));
    basin.finish("late", &copy("late", "named/c"));
    basin.run("l1", "get --plan plain -o plain").exits(0).says("2 written, but built on a result");
    basin.correct("p", &say("a", "third"));

    let sign = format!("built on {second}, which a revision has replaced");
    for words in ["get named/c", "get named/c --latest", "get late --best", "why late"] {
        basin.run("l1", words).exits(0).says(&sign);
    }
    assert_eq!(basin.run("l1", "get late -o late --json").exits(0).json()["outdated"], true);
    assert_eq!(basin.run("l1", "get a -o a --json").exits(0).json()["revised"], true);
    for choice in
        ["--prefix named/", "--plan named", "--plan named --latest", "--plan named --follow"]
    {
        let report = basin.run("l1", &format!("get {choice} -o out --json")).exits(0).json();
        assert_eq!((&report["accepted"], &report["outdated"]), (&2.into(), &2.into()), "{choice}");
    }
    basin.run("l1", "get --prefix a -o old").exits(0).says("2 written, but replaced by a revision");
    for words in ["status named", "wait named", "wait named --latest"] {
        basin.run("l1", words).exits(0).says("2  built on a result that a revision has replaced");
    }
    for words in ["status", "tasks late", "ls late"] {
        basin.run("l1", words).says("outdated");
    }
}

#[test]
fn metrics_count_the_withdrawn_and_the_outdated_of_each_plan() {
    let basin = Basin::with(&fleet(1, 2));
    basin.finish("p", &(say("a", "first") + &say("b", "dusty")));
    basin.correct("p", &(say("a", "second") + &say("b", "dusty")));
    basin.finish("q", &(copy("c", "a") + &copy("d", "b") + &copy("e", "d")));
    basin.until("r1", "status", |ran| ran.mentions("1 outdated"));
    basin.run("r1", "withdraw p b --reason dust").exits(0);
    let metrics = basin.runtime.block_on(basin.client().metrics()).unwrap();
    let count = |gauge: &str, plan: &str| {
        let mut lines =
            metrics.lines().filter(|it| it.starts_with(&format!("corvid_{gauge}_tasks")));
        lines.find_map(|it| Some(it.split_once(&format!("name=\"{plan}\"}} "))?.1))
    };
    let counts =
        ["p", "q"].map(|plan| ["withdrawn", "outdated"].map(|it| count(it, plan).unwrap()));
    assert_eq!(counts, [["1", "0"], ["2", "1"]], "{metrics}");
}

#[test]
fn the_status_of_a_revised_plan_has_the_record_of_its_revision() {
    let basin = Basin::with(&fleet(1, 2));
    basin.finish("p", &say("a", "first"));
    basin.correct("p", &say("a", "second"));
    basin.run("l1", "withdraw p@r1 --reason worse").exits(0);
    basin.run("l1", "status p").says("revised as p@r1").says("1 task of p@r1 withdrawn");
    assert_eq!(basin.run("l1", "status p --json").json()["answer"]["revisions"]["withdrawn"], 1);
}

#[test]
fn the_list_of_plans_has_a_repeat_once_though_it_is_made_again_for_a_revised_input() {
    let basin = Basin::with(&fleet(1, 2));
    basin.finish("p", &say("a", "first"));
    let daily = copy("b/{sol}", "a");
    basin.write("daily.toml", format!("name = 'daily'\nrepeat = {{ every = '10h' }}\n{daily}"));
    basin.run("l1", "submit daily.toml").exits(0);
    basin.correct("p", &say("a", "second"));
    basin.until("l1", "status --json", |ran| ran.out.matches("\"daily-2\"").count() == 2);
    assert_eq!(basin.run("l1", "status").out.matches("daily-2 ").count(), 1);
}
