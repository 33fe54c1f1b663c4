//! Each check catches a bug planted against it, in a case that passes without the bug.

use corvid_audit::Report;
use corvid_core::planted::Bug;
use corvid_core::time::{MINUTE, SOL};
use corvid_formats::scenario::FaultKind;
use corvid_sim::swarm::{Case, FIRST_BALLASTED_SEED, FIRST_WIDE_SEED, Failure};
use corvid_sim::{Script, Simulation};

use crate::FAST;
use crate::swarm::quickest;

fn some_case_fails(bug: Bug, cases: &[Case], shows_it: impl Fn(Failure) -> bool) {
    bug.plant();
    let caught = cases.iter().any(|case| case.run().is_err_and(&shows_it));
    assert!(caught, "the swarm ran with {bug:?}, and its check found nothing");
}

fn breaks(matches: impl Fn(&str) -> bool) -> impl Fn(Failure) -> bool {
    move |it| matches!(it, Failure::Violations(found) if found.iter().any(|words| matches(words)))
}

fn is_caught(bug: Bug, promise: &str) {
    some_case_fails(bug, &quickest(..), breaks(|words| words.starts_with(promise)));
}

/// A release must take the last copy of something that the `holder` needs.
fn loses_held_data(bug: Bug, holder: &str) {
    let is_loss = |words: &str| words.contains("the last copy of") && words.contains(holder);
    some_case_fails(bug, &quickest(FIRST_WIDE_SEED..), breaks(is_loss));
}

#[test]
fn acknowledging_before_the_sync_is_caught() {
    is_caught(Bug::AcknowledgeBeforeSync, "saved");
}

#[test]
fn evicting_on_a_stale_count_is_caught() {
    is_caught(Bug::EvictOnStaleCount, "raw");
}

/// A rover gives one wrong result, and another after a restore. Each reaches a witness of its own, and then
/// the third, which never hears of the first acceptance.
fn two_results_for_one_witness() -> Report {
    let plan = "witnesses = ['archive-{1..3}']\n[[tasks]]\nname = 't'\nkind = 'work'\ninputs = ['raw']\n\
                runtime = '1m'\noutput_size = '1 kB'\ndeadline = '1d'\nnear = 'rover-1'";
    let script = Script::new().rovers(1, "1 GB").nodes("archive", 3, "storage = '1 GB'\nslots = 0");
    let mut world = script.submit("rover-1", plan).start();
    let all @ [rover, first, shared, second] =
        world.ids(["rover-1", "archive-1", "archive-2", "archive-3"]);
    world.inject(rover, FaultKind::WrongResults { share: 1.0, lasting: SOL });
    world.connect_all(&all[1..], FAST);
    let meet = |world: &mut Simulation, witness| {
        world.connect(rover, witness, FAST);
        world.run_for(10 * MINUTE).unwrap();
        world.cut(rover, witness);
    };
    meet(&mut world, first);
    world.cut_all(&all);
    world.keep_disk(rover);
    let kept = world.now();
    for witnesses in [[shared, first], [second, shared]] {
        world.put_now(rover, "raw", 1).unwrap();
        for witness in witnesses {
            meet(&mut world, witness);
        }
        world.inject(rover, FaultKind::Rollback { lasting: MINUTE, age: world.now() - kept });
        world.run_for(2 * MINUTE).unwrap();
    }
    world.stop()
}

/// Random cases seldom let a second vote decide anything, so this one is written by hand.
#[test]
fn voting_twice_is_caught() {
    let sound = two_results_for_one_witness();
    assert!(sound.is_clean() && sound.accepted == 1, "{sound}");
    Bug::VoteTwice.plant();
    let planted = two_results_for_one_witness();
    assert!(planted.violations.accepted > 0, "{planted}");
}

#[test]
fn claiming_early_is_caught() {
    is_caught(Bug::ClaimEarly, "lease");
}

#[test]
fn skipping_a_batch_is_caught() {
    is_caught(Bug::SkipBatch, "agreement");
}

#[test]
fn deleting_before_the_sweeps_are_complete_is_caught() {
    loses_held_data(Bug::DeleteUnswept, "held it");
}

#[test]
fn deleting_pinned_data_is_caught() {
    loses_held_data(Bug::IgnorePins, "a pin");
}

#[test]
fn deleting_the_inputs_of_open_tasks_is_caught() {
    loses_held_data(Bug::IgnoreInputs, "the task");
}

#[test]
fn forgetting_deleted_names_is_caught() {
    let is_clash = |failure| matches!(failure, Failure::Unflagged(_));
    some_case_fails(Bug::ForgetNames, &quickest(FIRST_WIDE_SEED..), is_clash);
}

fn ballasted() -> Vec<Case> {
    quickest(FIRST_BALLASTED_SEED..FIRST_BALLASTED_SEED + 1_000_000)
}

#[test]
fn ballast_that_holds_up_other_work_is_caught() {
    let is_held_up = |it| matches!(it, Failure::Stuck(words) if words.contains("beside ballast"));
    some_case_fails(Bug::AskByRankAlone, &ballasted(), is_held_up);
}

#[test]
fn deleting_pinned_copies_before_idle_ones_is_caught() {
    some_case_fails(Bug::EvictPinsEarly, &ballasted(), |it| matches!(it, Failure::Ladder(_)));
}
