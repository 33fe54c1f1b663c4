//! Whether a plan will come in, as `submit` and `status` tell it.

use serde_json::Value;

use crate::support::{Basin, Ran};

#[test]
fn too_much_work_reads_as_such_and_names_what_to_drop() {
    let basin = Basin::of(3);
    // Six slots have time for 21,600 of these.
    let block = |count, priority| {
        format!("each = {{ i = '1..{count}' }}\ninputs = ['raw/a']\npriority = {priority}")
    };
    let (high, low) = (block(5_000, 8), block(103_000, 2));
    let submitted = basin.submit("r1", "sol", &[("a/{i}", "copy", &high), ("b/{i}", "copy", &low)]);
    let submitted = submitted.exits(0).says("of 108000 tasks on time");
    let submitted = submitted.says("too few slots; drop or postpone").says("of priority 2");
    assert_eq!(submitted.out.lines().count(), 1);
    assert!(!submitted.mentions("of priority 8"), "{submitted:?}");
    let outlook = basin.run("r1", "status sol --json").exits(0).json()["answer"]["outlook"].take();
    assert!((15_000..22_000).contains(&outlook["total"]["on_time"].as_u64().unwrap()), "{outlook}");
    assert_eq!(outlook["limits"][0]["limit"], "slots");
    assert_eq!(outlook["by_block"][0]["first_task"], "b/1");

    basin.run("r1", "cancel sol --prefix b/").exits(0);
    let status = basin.run("r1", "status sol").says("103000 tasks: failed or cancelled");
    assert!(!status.mentions("too few slots"), "{status:?}");
}

#[test]
fn tasks_behind_a_failed_one_are_not_expected() {
    let basin = Basin::of(3);
    let after = "each = { i = '1..5' }\ninputs = ['lens']";
    basin.submit("r1", "sol", &[("lens", "broken", ""), ("map/{i}", "copy", after)]).exits(0);
    let status = basin.until("r1", "status sol", |ran| ran.mentions("1 task: failed"));
    status.says("0 of 6 tasks on time").says("5 tasks: missing inputs");
}

#[test]
fn nor_are_those_behind_one_whose_failure_awaits_votes() {
    let basin = Basin::of(3);
    for node in ["r2", "r3"] {
        basin.fleet.node(node).kill();
    }
    let after = "each = { i = '1..5' }\ninputs = ['lens']\nnodes = ['r1']";
    let blocks = [("lens", "broken", "nodes = ['r1']"), ("map/{i}", "copy", after)];
    basin.submit("r1", "sol", &blocks).exits(0);
    let status = basin.until("r1", "status sol --stale", |ran| ran.mentions("1 task: failed"));
    status.says("0 of 6 tasks on time").says("5 tasks: missing inputs");
}

fn on_time(outlook: &Value) -> u64 {
    outlook["total"]["on_time"].as_u64().unwrap()
}

#[test]
fn a_plan_or_an_order_is_asked_about_before_it_is_made() {
    let basin = Basin::of(3);
    // Six slots have time for 21,600 of these.
    let block = |count, priority| {
        format!("each = {{ i = '1..{count}' }}\ninputs = ['raw/a']\npriority = {priority}")
    };
    basin.submit("r1", "old", &[("a/{i}", "copy", &block(15_000, 2))]).exits(0);
    let new = basin.read("plan.toml").replace("old", "new").replace("a/{i}", "b/{i}");
    basin.write("new.toml", new.replace("priority = 2", "priority = 8"));
    basin.run("r1", "check new.toml").exits(0).says("now at r1").says("old would have");
    let checked = basin.run("r1", "check new.toml --json").json();
    assert!(on_time(&checked["outlook"]) > 14_000, "{checked}");
    assert!((-11_000..-7_500).contains(&checked["others"][0]["change"].as_i64().unwrap()));
    basin.run("r1", "status new").exits(2);
    basin.run("r1", "submit new.toml").exits(0);
    basin.run("r1", "check new.toml").exits(0).says("has this plan already");

    let preview =
        |words: &str| basin.run("r1", &format!("{words} --dry-run --json")).exits(0).json();
    let later = preview("amend old --deadline 3h")["answer"].take();
    assert!(on_time(&later["before"]) < 7_500 && on_time(&later["outlook"]) > 14_000, "{later}");
    let sooner = preview("amend old --priority 9")["answer"].take();
    assert!(on_time(&sooner["outlook"]) > 14_000, "{sooner}");
    assert!(sooner["others"][0]["change"].as_i64().unwrap() < -7_500, "{sooner}");
    let dropped = basin.run("r1", "cancel new --dry-run").exits(0);
    dropped.says("0 of 15000 tasks on time").says("more tasks on time");
    let status = basin.run("r1", "status old --json").json();
    assert!(on_time(&status["answer"]["outlook"]) < 7_500, "a dry run changed it: {status}");

    basin.fleet.node("r1").kill();
    basin.write("big.toml", new.replace("15000", "108000"));
    basin.run("r1", "check big.toml").exits(0).says("no node was asked").says("too few slots");
}

#[test]
fn an_amendment_is_foreseen_to_pass_to_the_tasks_that_it_needs() {
    let basin = Basin::of(3);
    let each = |count, rest| format!("each = {{ i = '1..{count}' }}\n{rest}");
    let blocks = [
        ("mesh/{i}", "copy", &*each(5_000, "inputs = ['raw/a']\npriority = 1")),
        ("map/{i}", "copy", &each(5_000, "inputs = ['mesh/{i}']\npriority = 1")),
        ("bulk/{i}", "copy", &each(50_000, "inputs = ['raw/a']")),
    ];
    basin.submit("r1", "sol", &blocks).exits(0);
    let of_priority_one = |outlook: &Value| {
        let last = outlook["by_priority"].as_array().unwrap().last().unwrap();
        last["expected"]["on_time"].as_u64().unwrap()
    };
    let raised = basin.run("r1", "amend sol --prefix map/ --priority 9 --dry-run --json").json();
    assert_eq!(of_priority_one(&raised["answer"]["before"]), 0);
    assert!(of_priority_one(&raised["answer"]["outlook"]) > 4_500, "{raised}");
    basin.run("r1", "cancel sol --prefix mesh/ --dry-run").says("5000 tasks: missing inputs");
}

#[test]
fn a_finished_plan_shows_its_late_tasks_and_what_was_measured() {
    let basin = Basin::of(3);
    basin.put("r2", "raw/a", &"x".repeat(30_000));
    let blocks =
        [("a/{i}", "copy", "each = { i = '1..300' }\ninputs = ['raw/a']"), ("z", "nap", "")];
    basin.submit("r1", "sol", &blocks).exits(0);
    basin.run("r1", "wait sol").exits(0);
    let status = basin.until("r1", "status sol", |ran| {
        ran.mentions("150 of 300 results") && ran.mentions("1 of 1 results")
    });
    status.says("0  accepted after their deadline").says("30 kB at most; estimated 1 kB");
    basin.restart("r1");
    let status = basin.until("r1", "status sol --json", |ran| ran.code == 0).json();
    let runtime = &status["answer"]["measured"][1]["runtime_s"];
    // Half a second, with clocks that run ten times as fast.
    assert!(runtime["estimated"] == 1.0 && runtime["mean"].as_f64().unwrap() > 4.9, "{status}");
}

#[test]
fn a_silent_holder_is_listed_first() {
    let basin = Basin::of(7);
    let busy = "each = { r = '1..6', i = '1..9' }\ninputs = ['raw/r{r}/a']";
    let blocks = [("a/{r}/{i}", "copy", busy), ("b", "copy", "inputs = ['raw/r7/a']")];
    basin.submit("r1", "sol", &blocks).exits(0);
    basin.fleet.node("r7").kill();
    let first = |ran: &Ran| ran.out.lines().find(|it| it.starts_with("held by")).map(String::from);
    basin.until("r1", "status sol", |ran| first(ran).is_some_and(|line| line.contains("r7")));
}

#[test]
fn a_link_that_cannot_carry_the_results_is_named() {
    let basin = Basin::of(3);
    let block = "name = 'm/{1..100}'\nkind = 'copy'\ninputs = ['raw/r2/a']\nruntime = '1s'";
    basin.write(
        "p.toml",
        format!("name = 'p'\n[[tasks]]\n{block}\noutput_size = '1 MB'\ndeadline = '1h'"),
    );
    // An hour of this carries 45 MB.
    basin
        .write("forecast.csv", "start,end,a,b,rate\n0,99999,r1,r2,100000\n0,99999,r1,r3,9000000\n");
    let checked =
        basin.run("r1", "check p.toml --forecast forecast.csv --from r1 --json").exits(0).json();
    assert!((30..=45).contains(&on_time(&checked["outlook"])), "{checked}");
    basin.run("r1", "check p.toml").says("100 of 100 tasks on time");
    basin.run("r1", "forecast --publish forecast.csv").exits(0);
    basin.run("r1", "check p.toml").says("the links cannot carry the inputs or results of r2");
}

#[test]
fn slots_count_only_once_a_repeat_has_begun_and_not_while_they_are_throttled() {
    let basin = Basin::of(3);
    let block = "name = 'm/{sol}/{1..40000}'\nkind = 'copy'\ninputs = ['raw/a']\nruntime = '1s'";
    let plan = format!("[[tasks]]\n{block}\noutput_size = '1 B'\ndeadline = '1h'");
    basin.write("p.toml", format!("name = 'p'\nrepeat = {{ every = '2h', last = 1 }}\n{plan}"));
    basin.run("r1", "submit p.toml").exits(0);
    let expected = |plan| {
        on_time(&basin.run("r1", &format!("status {plan} --json")).json()["answer"]["outlook"])
    };
    // Six slots have time for 21,600 of these.
    assert!((18_000..21_600).contains(&expected("p-1")), "{}", expected("p-1"));
    basin.run("r1", "throttle 0 --on r2 --after 90m --for 2h").exits(0);
    assert!((12_000..14_400).contains(&expected("p-1")), "{}", expected("p-1"));
    assert!(expected("p-0") > 18_000);
}

#[test]
fn a_dead_holder_is_named_and_so_is_one_that_never_heard_of_the_plan() {
    let basin = Basin::of(4);
    let plan = |name| {
        let block = format!("name = '{name}/{{1..10}}'\nkind = 'copy'\ninputs = ['raw/r4/a']");
        let estimates = "runtime = '1s'\noutput_size = '1 B'\ndeadline = '4m'";
        basin.write("p.toml", format!("name = '{name}'\n[[tasks]]\n{block}\n{estimates}"));
    };
    plan("old");
    basin.run("r1", "submit p.toml").exits(0);
    // Home must have heard from it since then.
    basin.until("r4", "status old --json", |ran| {
        ran.code == 0 && ran.json()["answer"]["due_in_s"].as_f64() < Some(210.0)
    });
    basin.fleet.node("r4").kill();
    basin.until("r1", "status old", |ran| ran.mentions("10 tasks: silent holders: r4"));
    plan("new");
    let named = "10 tasks: holders that may not have heard of the plan: r4";
    basin.until("r1", "check p.toml", |ran| ran.mentions(named));
}

#[test]
fn check_says_what_an_earlier_submission_would_gain() {
    let basin = Basin::of(2);
    let block = "name = 't/{1..100}'\nkind = 'copy'\ninputs = ['raw/r2/a']\nnear = 'r2'";
    let estimates = "runtime = '3m'\noutput_size = '1 B'\ndeadline = '4h'";
    basin.write("now.toml", format!("name = 'p'\n[[tasks]]\n{block}\n{estimates}"));
    let check = |contact: &str| {
        basin.write("f.csv", format!("start,end,a,b,rate\n{contact},r1,r2,10000000\n"));
        basin.run("r1", "check now.toml --forecast f.csv --from r1").exits(0)
    };
    // The holder hears of the plan with ten minutes left.
    check("13800,14400").says("hear of the plan too late for about").says("this count leaves out");
    assert!(!check("0,14400").mentions("if ahead"));
}

#[test]
fn a_home_that_cannot_tell_says_so_and_why() {
    let node = |name, role, slots| {
        format!("[[node]]\nname = '{name}'\nrole = '{role}'\nstorage = '1 GB'\nslots = {slots}\n")
    };
    let basin = Basin::with(&(node("desk", "lander", 0) + &node("r{1..3}", "rover", 1)));
    basin.isolate("desk");
    let submitted = basin.submit("desk", "sol", &[("a/{1..3}", "nap", "")]).exits(0);
    let submitted = submitted.says("0 of 3 tasks on time (between 0 and 3); cannot tell of 3");
    assert!(!submitted.says("cannot tell: 3 tasks: the forecast").mentions("will miss"));
    let status = basin.run("desk", "status sol --json").json();
    assert_eq!(status["answer"]["outlook"]["doubts"][0]["limit"], "beyond_forecast");
    basin.fleet.rejoin("desk");
    let status = basin.until("desk", "status sol", |ran| ran.mentions("3 of 3 tasks on time"));
    assert!(!status.mentions("cannot tell"));
}

#[test]
fn an_input_that_misspells_an_output_is_warned_of_and_not_expected() {
    let basin = Basin::of(2);
    let estimates = "kind = 'copy'\nruntime = '1s'\ndeadline = '1h'";
    let meshes = format!(
        "[[tasks]]\nname = 'mesh/{{i}}'\neach = {{ i = '1..4' }}\n{estimates}\ninputs = ['meshy/{{i}}/fine']\n\
         [tasks.outputs]\ncoarse = {{ size = '1 kB' }}\nfine = {{ size = '1 kB' }}\n"
    );
    let map = |input| {
        format!(
            "[[tasks]]\nname = 'map'\n{estimates}\noutput_size = '1 kB'\ngather = true\ninputs = ['{input}']\n"
        )
    };
    let nodes = "[[node]]\nname = 'r{1..4}'\nrole = 'rover'\nstorage = '1 GB'\nslots = 1";
    let kind = "[kind.copy]\ncommand = ['cp']";
    basin.write("idle.toml", format!("name = 'idle'\nmax_drift_ppm = 200\n{nodes}\n{kind}"));
    for (input, told) in [
        ("mesh/{1..4}/corse", r#""mesh/1/corse", though one makes "mesh/1/coarse""#),
        ("mesh/{1..4}/preview", r#"no task makes the input "mesh/1/preview""#),
        ("mseh/{1..4}/fine", r#""mseh/1/fine", though one makes "mesh/1/fine""#),
        ("mesh/{1..5}/fine", r#""mesh/5/fine", though one makes "mesh/4/fine""#),
        ("mesh/{01..04}/fine", r#"no task makes the input "mesh/01/fine""#),
    ] {
        basin.write("p.toml", format!("name = 'p'\n{meshes}{}", map(input)));
        basin.run("r1", "check p.toml").exits(0).says(told).says("1 task: missing inputs");
        let idle = basin.run("r1", "check p.toml --fleet idle.toml");
        idle.exits(0).says("no node was asked").says(told).says("1 task: missing inputs");
    }
    for input in ["mesh/{1..4}/fine", "raw/{1..9}"] {
        basin.write("p.toml", format!("name = 'p'\n{meshes}{}", map(input)));
        assert!(!basin.run("r1", "check p.toml").exits(0).mentions("no task makes"));
    }
    basin.write("p.toml", format!("name = 'p'\n{meshes}{}", map("mesh/{1..4}/corse")));
    basin.run("r1", "submit p.toml").exits(0).says("no task makes the input");
    basin.run("r1", "status p").says("1 task: missing inputs");

    let other = [("summary", "copy", "inputs = ['mesh/2/fin']")];
    basin.submit("r1", "q", &other).exits(0).says(r#"though one makes "mesh/2/fine""#);
    basin.put("r1", "mesh/3/fin", "data");
    let other = [("remark", "copy", "inputs = ['mesh/3/fin']")];
    assert!(!basin.submit("r1", "r", &other).exits(0).mentions("no task makes"));
}
