//! Whether a plan will come in, as `submit` and `status` tell it.

use crate::support::Basin;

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
