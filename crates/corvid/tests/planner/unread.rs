//! Data that lies outside a plan's ranges.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use serde_json::json;

use crate::support::Basin;

fn put_and_seal(basin: &Basin, prefix: &str, names: &str) {
    for name in names.split(' ') {
        basin.put("r1", &format!("{prefix}{name}"), name);
    }
    basin.run("r1", &format!("seal {prefix}")).exits(0);
}

#[test]
fn sealed_names_before_in_and_past_a_range_fail_the_wait_until_some_plan_reads_them() {
    let basin = Basin::of(2);
    put_and_seal(&basin, "raw/sol-1/", "0 1 2 3 4 10 notes 5.txt thumb-6 7/8");
    put_and_seal(&basin, "raw/sol-2/", "9");
    let frames = |values| format!("each = {{ f = {values} }}\ninputs = ['raw/sol-1/{{f}}']");
    basin.submit("r1", "p", &[("frame/{f}", "copy", &frames("[1, 2, 4, 5]"))]).exits(0);
    let told = "no task reads 3 sealed names outside the plan's ranges, such as raw/sol-1/0, \
                raw/sol-1/3 and raw/sol-1/10";
    basin.run("r1", "wait p --timeout 60s").exits(1).says(told);
    basin.run("r1", "wait p --allow-unread").exits(0);
    basin.run("r1", "status p").exits(0).says(told);
    basin.until("r1", "status", |it| it.mentions("3 unread")).exits(0);
    let status = basin.until("r2", "status p --json", |it| it.mentions("raw/sol-1/10")).json();
    assert_eq!(status["answer"]["unread"]["sealed"], 3);

    basin.submit("r1", "rest", &[("frame/{f}", "copy", &frames("[0, 3]"))]).exits(0);
    basin.run("r1", "wait p").exits(1).says("1 sealed name outside");
    basin.submit("r1", "last", &[("frame/10", "copy", "inputs = ['raw/sol-1/10']")]).exits(0);
    for plan in ["p", "rest", "last"] {
        basin.run("r1", &format!("wait {plan} --timeout 60s")).exits(0);
    }
}

#[test]
fn rows_have_ranges_too_and_a_revision_that_widens_them_ends_the_alarm() {
    let basin = Basin::of(2);
    put_and_seal(&basin, "raw/", "cam-1/08 cam-1/09 cam-1/10 cam-1/11 cam-2/08");
    let rows = |last: u32| {
        let row = |f| format!("out/{f},copy,raw/cam-1/{f:02},1s,1 kB,1h\n");
        let rows = String::from_iter((8..=last).map(row));
        basin.write("p.csv", format!("name,kind,inputs,runtime,output_size,deadline\n{rows}"));
    };
    rows(9);
    basin.run("r1", "submit p.csv").exits(0);
    basin.run("r1", "wait p --timeout 60s").exits(1).says("2 sealed names");
    for (last, code) in [(10, 1), (11, 0)] {
        rows(last);
        basin.run("r1", "submit p.csv --revises p").exits(0);
        basin.run("r1", "wait p --latest --timeout 60s").exits(code);
    }
}

#[test]
fn the_files_of_a_folder_past_a_range_fail_the_wait() {
    let basin = Basin::of(2);
    for file in ["0.txt", "1.txt", "2.txt", "3.txt", "4.png", "index.txt", "old/5.txt"] {
        basin.write(&format!("rocks/{file}"), file.repeat(300));
    }
    basin.run("r2", "put raw/rocks rocks").exits(0);
    let rocks = |range| {
        format!("each = {{ k = '{range}' }}\noptional = true\ninputs = ['rocks//{{k}}.txt']")
    };
    let found = ("rocks", "copy", "inputs = ['raw/rocks']");
    basin.submit("r1", "p", &[found, ("rock/{k}", "copy", &rocks("0..1"))]).exits(0);
    basin.run("r1", "wait p --timeout 60s").exits(1).says("no task reads 2 files");
    let unread = &basin.run("r1", "status p --json").json()["answer"]["unread"];
    assert_eq!(unread["examples"], json!(["rocks//2.txt", "rocks//3.txt"]));
    basin.submit("r1", "rest", &[("rock/{k}", "copy", &rocks("2..7"))]).exits(0);
    for plan in ["p", "rest"] {
        basin.run("r1", &format!("wait {plan} --timeout 60s")).exits(0);
    }

    let far = "each = { k = '0..1' }\ninputs = ['raw/far//{k}.txt']";
    basin.submit("r1", "far", &[("far/{k}", "copy", far)]).exits(0);
    basin.run("r1", "status far").exits(0).says("lacks 1 input folder");
}

#[test]
fn a_task_that_is_cancelled_or_replaced_reads_nothing() {
    let basin = Basin::of(2);
    put_and_seal(&basin, "raw/", "0 1 2 3");
    let frames = |range, more| format!("each = {{ f = '{range}' }}\ninputs = ['raw/{{f}}'{more}]");
    basin.submit("r1", "p", &[("frame/{f}", "copy", &frames("0..1", ""))]).exits(0);
    basin.submit("r1", "rest", &[("frame/{f}", "copy", &frames("2..3", ", 'never'"))]).exits(0);
    basin.run("r1", "wait p --timeout 60s").exits(0);
    basin.run("r1", "cancel rest frame/3").exits(0);
    basin.run("r1", "wait p").exits(1).says("1 sealed name outside");

    put_and_seal(&basin, "cam/", "0 1 2 3");
    revise_gather(&basin, "cam/{0..3}", "");
    basin.run("r1", "wait g --timeout 60s").exits(0);
    revise_gather(&basin, "cam/{0..1}", "--revises g");
    basin.run("r1", "wait g --latest --timeout 60s").exits(1).says("such as cam/2 and cam/3");
    basin.run("r1", "wait g").exits(0);
}

fn revise_gather(basin: &Basin, input: &str, options: &str) {
    let keys = "kind = 'sort'\nruntime = '1s'\noutput_size = '1 kB'\ndeadline = '1h'";
    let text = format!("name = 'g'\n[[tasks]]\nname = 'all'\ninputs = ['{input}']\n{keys}");
    basin.write("g.toml", text);
    basin.run("r1", format!("submit g.toml {options}").trim()).exits(0);
}

#[test]
fn a_revision_has_the_ranges_of_its_whole_file() {
    let basin = Basin::of(2);
    put_and_seal(&basin, "raw/", "0 1 2 3");
    for (last, options) in [(1, ""), (2, " --revises p")] {
        let rows = (0..=last).map(|f| format!("out/{f},copy,raw/{f},1s,1 kB,1h\n"));
        let rows = String::from_iter(rows);
        basin.write("p.csv", format!("name,kind,inputs,runtime,output_size,deadline\n{rows}"));
        basin.run("r1", &format!("submit p.csv{options}")).exits(0);
    }
    basin.run("r1", "wait p@r1 --timeout 60s").exits(1).says("such as raw/3");
}

#[test]
fn the_list_of_plans_does_not_wait_for_a_long_search() {
    let basin = Basin::of(2);
    basin.submit("r1", "p", &[("nap", "nap", "")]).exits(0);
    let node = basin.fleet.node("r1").settings();
    let relay = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, far) = (relay.local_addr().unwrap(), node.api_address().unwrap());
    let pass_on = move |mut near: TcpStream| {
        let mut far = TcpStream::connect(far)?;
        let (mut from, mut to) = (far.try_clone()?, near.try_clone()?);
        std::thread::spawn(move || std::io::copy(&mut from, &mut to));
        let mut bytes = [0; 4_096];
        while let length @ 1.. = near.read(&mut bytes)? {
            if !bytes.starts_with(b"GET /v1/unread") {
                far.write_all(&bytes[..length])?;
            }
        }
        std::io::Result::Ok(())
    };
    std::thread::spawn(move || {
        for near in relay.incoming().flatten() {
            std::thread::spawn(move || pass_on(near));
        }
    });
    let words = format!("status --api {address} --credential {}", node.api.credential.display());
    basin.run("r1", &words).exits(0).says("PROGRESS").says("not counted for p and");
}

#[test]
fn a_number_varies_between_rows_that_also_have_a_list_and_json_tells_of_it() {
    let basin = Basin::of(2);
    put_and_seal(&basin, "raw/", "0/left 0/right 1/left 1/right 2/left 2/right");
    let rows =
        [0, 1].map(|k| (format!("mesh/{k}"), format!("inputs = ['raw/{k}/{{left,right}}']")));
    basin
        .submit("r1", "p", &rows.each_ref().map(|(name, keys)| (&**name, "sort", &**keys)))
        .exits(0);
    let ended = basin.run("r1", "wait p --timeout 60s --json").exits(1);
    assert_eq!(ended.json()["answer"]["unread"]["sealed"], 2);
    assert!(ended.err.contains("raw/2/left"), "{}", ended.err);
}
