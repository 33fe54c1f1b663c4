//! Standing plans, from a planner's shell.

use crate::support::Basin;

fn plan(repeat: &str, name: &str, deadline: &str) -> String {
    format!(
        "name = 'survey'\nrepeat = {{ {repeat} }}\n[[tasks]]\nname = '{name}'\nkind = 'copy'\n\
         inputs = ['raw/{{sol}}']\nruntime = '1s'\noutput_size = '1 kB'\ndeadline = '{deadline}'"
    )
}

#[test]
fn a_plan_repeats_and_its_repeats_are_amended_cancelled_and_moved() {
    let basin = Basin::of(4);
    basin.write("survey.toml", plan("every = '1m', first = 1, last = 60", "copy/{sol}", "1h"));
    for sol in 1..=2 {
        basin.put("r2", &format!("raw/{sol}"), &format!("frame {sol}"));
    }
    basin.run("r1", "submit survey.toml").exits(0).says("submitted survey-1");
    basin.run("r1", "submit survey.toml").exits(0).says("already submitted");
    basin.run("r1", "status survey").exits(2).says("is of a standing plan");
    basin.run("r1", "wait survey-2 --timeout 60s").exits(0).says("2 of survey");
    assert_eq!(basin.run("r1", "get copy/2").exits(0).out, "frame 2");

    basin.until("r3", "status survey-42", |ran| ran.code == 0);
    basin.run("r3", "amend survey-41.. copy/41 --priority 9").exits(0);
    basin.run("r3", "cancel survey-40").exits(0);
    basin.run("r3", "cancel survey-60").exits(0);
    basin.run("r3", "cancel survey-61").exits(2);
    basin.run("r3", "withdraw survey --reason wrong").exits(2).says("one repeat at a time");
    let task = |node, sol: u32, key: &str, wanted: serde_json::Value| {
        let words = format!("tasks survey-{sol} --json");
        basin.until(node, &words, |ran| ran.code == 0 && ran.json()["answer"][0][key] == wanted);
    };
    task("r1", 40, "state", "cancelled".into());
    task("r1", 40, "priority", 5.into());
    task("r1", 42, "priority", 9.into());

    basin.run("r1", "takeover survey-60").exits(2).says("name one repeat that has been made");
    basin.run("r4", "takeover survey").exits(0);
    let leads = |ran: &crate::support::Ran| ran.json()["answer"]["homes"][0]["node"] == "r4";
    basin.until("r1", "status survey-42 --json", leads);
    basin.run("r2", "cancel survey").exits(0);
    task("r4", 42, "state", "cancelled".into());
}

#[test]
fn the_first_repeat_can_begin_at_a_mission_time() {
    let basin = Basin::of(2);
    let repeat = "every = '1 sol', first = 900, start = 'sol 900 06:00'";
    basin.write("survey.toml", plan(repeat, "copy/{sol}", "18:00"));
    basin.run("r1", "submit survey.toml").exits(0);
    let status = basin.run("r1", "status survey-900 --json").json();
    let [begins, wait, due] = ["submitted_s", "begins_in_s", "due_in_s"]
        .map(|key| status["answer"][key].as_f64().unwrap() / 88_775.244);
    assert!((begins - 900.25).abs() < 0.01 && (due - wait - 0.5).abs() < 0.01, "{status}");
}

#[test]
fn a_standing_plan_that_could_not_repeat_is_refused() {
    let basin = Basin::of(2);
    for (repeat, name, deadline, cause) in [
        ("every = '1 sol'", "copy", "1h", "must hold {sol}"),
        ("every = '1s'", "copy/{sol}", "1h", "from a minute"),
        ("every = '1 sol', first = 3, last = 2", "copy/{sol}", "1h", "below `first`"),
        ("every = '1 sol', first = 1", "copy/{sol}{1..11}", "1h", "both make copy/111"),
        ("every = '1 sol'", "copy/{sol}", "18:00", "with a `start`"),
        ("every = '5h', start = '06:00'", "copy/{sol}", "1h", "whole sols or days"),
        ("every = '1 sol', start = '24:00'", "copy/{sol}", "1h", "from 00:00 to 23:59"),
        ("every = '1 sol', until = 3", "copy/{sol}", "1h", "until"),
    ] {
        basin.write("survey.toml", plan(repeat, name, deadline));
        basin.run("r1", "submit survey.toml").exits(2).says("survey.toml").says(cause);
    }
    assert!(basin.run("r1", "status --json").names().is_empty());
}

#[test]
fn a_rover_that_was_cut_off_before_a_repeat_began_runs_it() {
    let basin = Basin::of(4);
    let plan = plan("every = '2m', last = 1", "copy/{sol}", "1h");
    basin.write("survey.toml", format!("{plan}\nnear = 'r4'"));
    basin.run("r1", "submit survey.toml").exits(0);
    basin.until("r4", "tasks survey-1", |ran| ran.mentions("copy/1"));
    basin.isolate("r4");
    let status = basin.run("r4", "status survey-1 --json").json();
    let begins_s = status["answer"]["submitted_s"].as_f64();
    assert!(status["as_of"]["mission_s"].as_f64() < begins_s, "it has begun already: {status}");
    basin.put("r4", "raw/1", "frame 1");
    basin.until("r4", "get copy/1 --timeout 0s", |ran| ran.out == "frame 1");
}

#[test]
fn a_name_for_two_unmade_repeats_is_not_explained_by_ids_that_cover_earlier_ones() {
    let basin = Basin::of(2);
    let ids = ["a/{sol}", "b/{sol}"].map(|name| {
        basin.write("survey.toml", plan("every = '1 sol'", name, "1h"));
        let id = basin.run("r1", "submit survey.toml --json").exits(0).json()["plan"].clone();
        id.as_str().unwrap().to_owned()
    });
    let refusal = basin.run("r1", "cancel survey-9").exits(2);
    assert!(ids.iter().all(|id| refusal.mentions(id) && !refusal.mentions(&format!("{id}.."))));
}

#[test]
fn an_order_goes_to_the_standing_plan_that_is_going_or_is_refused() {
    let basin = Basin::of(2);
    let submit = |first: u32, start: &str| {
        let repeat = format!("every = '1 sol', first = {first}, start = '{start}'");
        basin.write("survey.toml", plan(&repeat, &format!("copy-{first}/{{sol}}"), "1h"));
        let id = basin.run("r1", "submit survey.toml --json").exits(0).json()["plan"].clone();
        id.as_str().unwrap().to_owned()
    };
    let state = |id: &str| {
        basin.run("r1", &format!("tasks {id} --json")).json()["answer"][0]["state"].clone()
    };
    let old = submit(12, "06:00");
    basin.run("r1", "cancel survey").exits(0);
    let new = submit(20, "05:00");
    basin.run("r1", "cancel survey-15..").exits(0);
    assert_eq!(state(&new), "cancelled");
    basin.run("r1", "retry survey").exits(2).says(&format!("{old}..")).says(&format!("{new}.."));
    basin.run("r1", &format!("retry {new}..")).exits(0);
    assert_eq!([state(&old), state(&new)], ["cancelled", "waiting"]);

    basin.write(
        "once.toml",
        plan("", "once", "1h").replace("repeat = {  }", "").replace("{sol}", "0"),
    );
    basin.run("r1", "submit once.toml").exits(0);
    basin.run("r1", "cancel survey").exits(2).says(&format!("{new}.."));
    assert_eq!(state(&new), "waiting");
}

#[test]
fn a_plan_waits_for_its_start_and_warns_of_one_that_is_long_past() {
    let basin = Basin::of(4);
    basin.put("r2", "raw/1", "frame 1");
    let sheet = |name: &str, start: &str, other: &str, deadline: &str| {
        let text = format!(
            "name,kind,inputs,runtime,output_size,deadline,start\n\
             {name}/1,copy,raw/1,1s,1 kB,{deadline},{start}\n\
             {name}/2,copy,raw/1,1s,1 kB,{deadline},{other}\n"
        );
        basin.write(&format!("{name}.csv"), text);
        basin.run("r1", &format!("submit {name}.csv"))
    };
    sheet("later", "sol 12 06:00", "sol 13", "18:00").exits(2).says("a plan has one");
    sheet("later", "1h", "", "1h").exits(2).says("is not a mission time");
    sheet("later", "", "", "sol 12").exits(2).says("has a `start`");
    sheet("later", "sol 12", "", "sol 11 18:00").exits(2).says("is not after");
    sheet("later", "sol 12 06:00", "", "18:00").exits(0);
    sheet("past", "sol 0", "sol 0", "1ms").exits(0).says("a deadline has passed already");
    basin.run("r1", "wait past --timeout 60s").exits(0);
    basin.run("r1", "status later").exits(0).says("begins");
    assert_eq!(basin.run("r1", "status later --json").json()["answer"]["counts"]["waiting"], 2);
    basin.run("r1", "why later/1").says("waits for its plan to begin in 12d");
}

#[test]
fn an_order_for_repeats_does_not_count_the_tasks_that_it_changes_in_none() {
    let basin = Basin::of(2);
    basin.write("survey.toml", plan("every = '1h'", "copy/{sol}", "1h"));
    basin.run("r1", "submit survey.toml").exits(0);
    basin.until("r1", "status survey-3", |ran| ran.code == 0);
    basin.run("r1", "cancel survey-1..2").exits(0).says("1 task of");
    basin.run("r1", "cancel survey-1..2").exits(0).says("0 tasks of");
    basin.run("r1", "cancel survey-1..3").exits(0).says("1 task of");
    basin.run("r1", "cancel survey-900..901").exits(0).says("1 task of");
}

fn with_a_task_that_a_revision_added() -> Basin {
    let basin = Basin::of(3);
    let file = |name| plan("every = '100h', first = 1, last = 3", name, "1h");
    basin.write("survey.toml", file("copy/{sol}"));
    basin.run("r1", "submit survey.toml").exits(0);
    let extra = file("extra/{sol}");
    let extra = &extra[extra.find("\n[[tasks]]").unwrap()..];
    basin.write("survey.toml", file("copy/{sol}") + extra);
    basin.run("r1", "submit survey.toml --revises survey-1").exits(0);
    basin
}

#[test]
fn an_order_for_a_standing_plan_can_name_a_task_that_a_revision_added() {
    let basin = with_a_task_that_a_revision_added();
    let is_cancelled = |name: &str| basin.run("r1", &format!("why {name}")).mentions("cancelled");
    basin.run("r1", "cancel survey extra/1").exits(0).says("1 task");
    assert_eq!(["extra/1", "copy/1"].map(is_cancelled), [true, false]);
    basin.run("r1", "retry survey --prefix extra/").exits(0).says("1 task");
    assert!(!is_cancelled("extra/1"));
    basin.run("r1", "cancel survey extra/1 extra/2").exits(2).says("extra/2");
    basin.run("r1", "cancel survey extra/1 copy/1").exits(0);
    assert_eq!(["extra/1", "copy/1"].map(is_cancelled), [true, true]);
}

#[test]
fn a_dry_run_ends_as_its_order_does_for_a_task_that_a_revision_added() {
    let basin = with_a_task_that_a_revision_added();
    let dry = basin.run("r1", "cancel survey extra/1 --dry-run");
    basin.run("r1", "cancel survey-1 extra/1 --dry-run").exits(0).says("1 task");
    basin.run("r1", "cancel survey copy/1 --dry-run").exits(0).says("1 task");
    basin.run("r1", "cancel survey extra/1").exits(dry.code);
}

#[test]
fn the_old_id_of_a_repeat_that_is_made_again_means_the_new_one() {
    let basin = Basin::of(2);
    let keys = "kind = 'copy'\nruntime = '1s'\noutput_size = '1 kB'\ndeadline = '1h'";
    let table = |input: &str| {
        basin.put("r1", input, input);
        let text = format!("name = 't'\n[[tasks]]\nname = 'table'\ninputs = ['{input}']\n{keys}");
        basin.write("t.toml", text);
    };
    table("wrong");
    basin.run("r1", "submit t.toml").exits(0);
    let maps = "name = 'map/{sol}/{i}'\neach = { i = '1..2' }\ninputs = ['table']";
    let repeat = "repeat = { every = '1 sol', first = 1 }";
    basin.write("d.toml", format!("name = 'd'\n{repeat}\n[[tasks]]\n{maps}\n{keys}"));
    basin.run("r1", "submit d.toml").exits(0);
    let id = |ran: &crate::support::Ran| ran.json()["answer"]["plan"].as_str().unwrap().to_owned();
    let old = id(&basin.until("r1", "status d-2 --json", |ran| ran.code == 0));
    table("right");
    basin.run("r1", "submit t.toml --revises t").exits(0);
    let new = id(&basin.until("r1", "status d-2 --json", |ran| ran.code == 0 && id(ran) != old));

    basin.run("r1", &format!("wait {old} --timeout 1s")).exits(3).says(&new);
    let state = || basin.run("r1", "tasks d-2 --json").json()["answer"][0]["state"].clone();
    basin.run("r1", &format!("cancel {old} map/2/1")).exits(0).says("cancelled 1 task");
    assert_eq!(state(), "cancelled");
    basin.run("r1", &format!("retry {old} map/2/1")).exits(0).says("retrying 1 task");
    assert_eq!(state(), "waiting");
}
