//! Each check catches a bug planted against it, on one of the seeds that pass without the bug.

use corvid_core::planted::Bug;
use corvid_sim::swarm::{Case, FIRST_WIDE_SEED, Failure};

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

#[test]
fn voting_twice_is_caught() {
    is_caught(Bug::VoteTwice, "accepted");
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
