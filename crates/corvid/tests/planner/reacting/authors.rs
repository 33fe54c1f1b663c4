//! Who submitted a plan, and who gave each order.

use super::{block, fleet};
use crate::support::Basin;

#[test]
fn every_node_can_tell_who_cancelled_a_task_also_after_a_restart() {
    let basin = Basin::with(&fleet(1, 2));
    basin.write(
        "p.toml",
        format!("name = 'p'\n{}", block("t/{1..3}", "true", "inputs = ['raw/none']")),
    );
    basin.run("l1", "submit p.toml --author Zoë").exits(0);
    basin.run("l1", "submit p.toml --author again").exits(0);
    basin.until("r1", "cancel p t/1 --author geology", |ran| ran.code == 0);
    basin.run("l1", "cancel p t/2 --author weather").exits(0);
    basin.until("r2", "status p", |ran| ran.mentions("geology") && ran.mentions("weather"));
    basin.isolate("r2");
    basin.restart("r2");
    let status = basin.until("r2", "status p --stale", |ran| ran.code == 0);
    assert!(!status.says("submitted by Zoë on l1").mentions("again"));
    basin.run("r2", "why t/1 --stale").says("it was cancelled by geology on r1");
    basin.run("r2", "why t/2 --stale").says("it was cancelled by weather on l1");
    basin
        .run("l1", &format!("retry p --author {}", "x".repeat(65)))
        .exits(2)
        .says("at most 64 bytes");
}

#[test]
fn a_repeat_has_its_standing_plans_author_and_the_orders_that_name_it() {
    let basin = Basin::with(&fleet(1, 2));
    let tasks = block("t/{sol}", "true", "inputs = ['raw/none']");
    basin
        .write("p.toml", format!("name = 'p'\nrepeat = {{ every = '1 sol', first = 1 }}\n{tasks}"));
    basin.run("l1", "submit p.toml --author geology").exits(0);
    basin.run("l1", "amend p-2.. --priority 8 --author weather").exits(0);
    basin
        .run("l1", "status p-2")
        .says("submitted by geology")
        .says("1 task given priority 8 by weather");
    assert!(!basin.run("l1", "status p-1").says("submitted by geology").mentions("weather"));
}

#[test]
fn an_order_is_recorded_only_for_the_tasks_that_it_changed() {
    let basin = Basin::with(&fleet(1, 2));
    basin.hand_out(
        "p",
        &(block("done", "echo > $1", "") + &block("t", "true", "inputs = ['none']")),
    );
    basin.until("l1", "why done", |ran| ran.mentions("is accepted"));
    basin.run("l1", "cancel p done --author late").exits(0);
    basin.run("l1", "cancel p --author geology").exits(0);
    basin.run("l1", "cancel p t --author late").exits(0);
    let status = basin.run("l1", "status p").says("1 of 2 tasks cancelled by geology");
    assert!(!status.mentions("by late"), "{status:?}");
    basin.run("l1", "why t").says("cancelled by geology");
}

#[test]
fn an_order_for_scattered_tasks_is_not_blamed_for_those_between_them() {
    let basin = Basin::with(&fleet(1, 2));
    basin.hand_out("p", &block("t/{1..20}", "true", "inputs = ['none']"));
    basin.run("l1", "cancel p t/2 --author geology").exits(0);
    basin.run("l1", "cancel p t/{1,3,5,7,9,11,13,15,17} --author weather").exits(0);
    assert!(!basin.run("l1", "why t/2").says("cancelled").mentions("weather"));
}

#[test]
fn a_task_names_the_cancel_that_stopped_it_and_not_a_wider_one_after_that() {
    let basin = Basin::with(&fleet(1, 2));
    basin.hand_out("p", &block("t/{1..3}", "true", "inputs = ['none']"));
    basin.run("l1", "cancel p t/1 t/2 --author weather").exits(0);
    basin.run("l1", "retry p t/2").exits(0);
    basin.run("l1", "cancel p --author geology").exits(0);
    for (task, author) in [(1, "weather"), (2, "geology"), (3, "geology")] {
        basin.run("l1", &format!("why t/{task}")).says(&format!("cancelled by {author}"));
    }
}

#[test]
fn an_orders_deadline_is_spelt_as_other_spans_are() {
    let basin = Basin::with(&fleet(1, 2));
    basin.hand_out("p", &block("t", "true", "inputs = ['none']"));
    basin.run("l1", "amend p --deadline 30m --author geology").exits(0);
    basin.run("l1", "status p").says("given the deadline 30m by geology");
}
