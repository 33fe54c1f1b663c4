//! `corvid try`

use crate::support::Basin;

const FLEET: &str = "name = 'f'
max_drift_ppm = 200
[[node]]
name = 'r1'
role = 'rover'
storage = '1 GB'
slots = 1
[kind.tell]
version = '1'
bundle = ['./app']
command = ['{bundle}/app/main', '{output}', '{inputs}']";

fn plan(keys: &str) -> String {
    format!(
        "name = 'p'\n[[tasks]]\nname = 'told'\nkind = 'tell'\nruntime = '1s'\ndeadline = '1h'\n{keys}"
    )
}

#[test]
fn a_trial_shows_a_module_that_the_bundle_lacks_and_spends_no_name() {
    let basin = Basin::of(2);
    basin.write("fleet.toml", FLEET);
    basin.write("app/main", "#!/bin/sh -e\n. ${0%/*}/../lib/join\n");
    basin.write("lib/join", "out=$1; shift; mkdir $out; cat $@ > $out/all\n");
    basin.write("samples/raw/a/frame", "here\n");
    basin.put("r2", "raw/b", "there\n");
    let keys = "inputs = ['raw/a//frame', 'raw/b']\noutputs.all = { size = '1 kB' }";
    basin.write("p.toml", plan(keys));
    let trial = || basin.run("r1", "try p.toml told --inputs samples -o out");
    trial().exits(1).says("lib/join");

    basin.write("fleet.toml", FLEET.replace("'./app'", "'./app', './lib'"));
    trial().exits(0).says("estimated 1 kB");
    assert_eq!(basin.read("out/all"), "here\nthere\n");
    basin.run("r1", "why told").exits(2);

    basin.write("p.toml", plan(&format!("{keys}\noutputs.more = {{ size = '1 kB' }}")));
    trial().exits(1).says("wrote no {output}/more");
    basin.write("p.toml", plan(&keys.replace("'raw/b']", "'raw/b', 'raw/c']")));
    basin.run("r1", "try p.toml told --inputs samples --timeout 0s").exits(3).says("raw/c");
    basin.write("p.toml", basin.read("p.toml") + "\ngather = true");
    trial().exits(0).says("without raw/c");
    basin.write(
        "p.toml",
        basin.read("p.toml").replace("raw/c", "raw/a//rock") + "\noptional = true",
    );
    trial().exits(0).says("without raw/a//rock");
    basin.run("r1", "try p.toml untold").exits(2).says("no task");
}

#[test]
fn a_trial_first_makes_the_inputs_that_the_plan_makes() {
    let basin = Basin::of(1);
    let kinds = "[kind.split]\n\
        command = ['sh', '-ec', 'echo no gain >&2; mkdir $0; rev $1 > $0/a; date +%s > $0/b', '{output}', '{inputs}']\n\
        [kind.cat]\ncommand = ['cat', '{inputs}']";
    basin.write("fleet.toml", format!("{FLEET}\n{kinds}"));
    let block = |name: &str, kind: &str, keys: &str| {
        format!(
            "[[tasks]]\nname = '{name}'\nkind = '{kind}'\nruntime = '1s'\ndeadline = '1h'\n{keys}\n"
        )
    };
    let (each, size) = ("each.k = '1..9'", "output_size = '1 kB'");
    let outputs = "outputs = { a.size = '1 kB', b.size = '1 kB' }";
    let blocks = [
        block("s/{k}", "split", &format!("{each}\ninputs = ['raw/{{k}}']\n{outputs}")),
        block("c/{k}", "cat", &format!("{each}\ninputs = ['s/{{k}}/a']\n{size}")),
        block("all", "cat", &format!("inputs = ['c/{{1..9}}']\ngather = true\n{size}")),
    ];
    basin.write("p.toml", format!("name = 'p'\n{}", blocks.concat()));
    basin.write("samples/raw/1", "one\n");
    basin.put("r1", "raw/2", "two\n");
    basin.write("samples/c/3", "given\n");

    let ran = basin.run("r1", "try p.toml all --inputs samples -o out").exits(0);
    ran.says("without c/4, c/5, c/6, c/7, c/8 and 1 more")
        .says("no gain")
        .says("c/3 is at hand and is not made again")
        .says("run of s/2 gave other");
    assert_eq!(basin.read("out"), "eno\nowt\ngiven\n");
    basin.run("r1", "try p.toml c/4 --timeout 0s").exits(3).says("raw/4");
}

#[test]
fn a_trial_cannot_read_what_a_node_would_hide() {
    let basin = Basin::of(1);
    basin.write("fleet.toml", FLEET);
    basin.write("notes", "on this desk only");
    basin.write("app/main", format!("#!/bin/sh\ncat {} > $1\n", basin.path("notes").display()));
    basin.write("p.toml", plan("output_size = '1 kB'"));
    basin.run("r1", "try p.toml told").exits(1).says("notes");
}

#[test]
fn a_trial_names_what_differs_between_two_runs_and_what_was_refused() {
    let basin = Basin::of(1);
    basin.write("fleet.toml", FLEET);
    basin.write("p.toml", plan("output_size = '1 kB'"));
    let trial = |script: &str| {
        basin.write("app/main", format!("#!/bin/sh\n{script}\n"));
        basin.run("r1", "try p.toml told").exits(0)
    };
    let stamp = "(printf head; date +%s | rev)";
    trial(&format!("{stamp} > $1")).says("the output differs at byte 4");
    let files = format!("mkdir -p $1/d; echo 1 > $1/same; {stamp} > $1/d/a; touch $1/t$(date +%s)");
    let ran = trial(&files).says("d/a differs at byte 4").says("is only in the second");
    assert!(!ran.err.contains("same"), "{}", ran.err);
    let ran = trial("ls /var/tmp; echo 1 > $1").says("the sandbox refused it /var/tmp;");
    assert!(!ran.err.contains("other bytes"), "{}", ran.err);
}

/// Writes `p.toml`, whose blocks each sort their inputs, and a fleet file for it.
fn write_sorts(basin: &Basin, blocks: &[(&str, &str, &str)]) {
    let kind = "[kind.sort]\ncommand = ['sort', '-o', '{output}', '/dev/null', '{inputs}']";
    basin.write("fleet.toml", format!("{FLEET}\n{kind}"));
    let estimates = "runtime = '1s'\noutput_size = '1 kB'\ndeadline = '1h'";
    let blocks = blocks.iter().map(|(name, kind, keys)| {
        format!("[[tasks]]\nname = '{name}'\nkind = '{kind}'\n{estimates}\n{keys}\n")
    });
    basin.write("p.toml", format!("name = 'p'\n{}", String::from_iter(blocks)));
}

#[test]
fn a_trial_gives_what_the_fleet_gives_behind_a_gate() {
    let basin = Basin::of(2);
    for k in 0..2 {
        basin.put("r1", &format!("score/{k}"), &format!("{{\"s\":{k}}}"));
        basin.put("r1", &format!("raw/{k}"), &format!("frame {k}\n"));
    }
    let gated = "each.k = '0..1'\ninputs = ['raw/{k}']\n\
                 when = { input = 'score/{k}', field = 's', above = 0 }";
    let blocks = [
        ("mesh/{k}", "sort", gated),
        ("map", "sort", "inputs = ['mesh/{0..1}']\ngather = true"),
        ("none", "sort", "inputs = ['mesh/0']\ngather = true"),
    ];
    write_sorts(&basin, &blocks);
    let try_all = || {
        basin.run("r1", "try p.toml map -o out --json").exits(0).says("without mesh/0");
        assert_eq!(basin.read("out"), "frame 1\n");
        assert_eq!(basin.run("r1", "try p.toml none --json").exits(0).json()["empty"], true);
        basin.run("r1", "try p.toml none -o out").exits(1).says("out is not its output");
    };
    try_all();
    basin.submit("r1", "p", &blocks).exits(0);
    assert_eq!(basin.run("r1", "get map --timeout 60s").exits(0).out, "frame 1\n");
    basin.until("r1", "where mesh/0", |it| it.mentions("empty"));
    try_all();
}

#[test]
fn a_trial_waits_for_an_input_that_a_gather_has_done_without() {
    let basin = Basin::of(1);
    basin.put("r1", "raw/0", "frame\n");
    for needed in ["raw/1", "copy"] {
        let keys = format!("inputs = ['mosaic', '{needed}']");
        write_sorts(
            &basin,
            &[
                ("copy", "sort", "inputs = ['raw/1']"),
                ("mosaic", "sort", "inputs = ['raw/0', 'raw/1', 'copy']\ngather = true"),
                ("map", "sort", &keys),
            ],
        );
        basin.run("r1", "try p.toml map --timeout 0s").exits(3).says("the input raw/1");
    }
    basin.run("r1", "try p.toml mosaic --node mistyped").exits(2);
}
