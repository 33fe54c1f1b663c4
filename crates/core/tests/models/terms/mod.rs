//! The checks of acceptance: the settings in which the rules hold, and each weakened rule failing.

mod panel;

use self::panel::Made::{OnLoser, Sound};
use self::panel::{Action, Flaw, Loss, Made, Origin, Panel, STUCK, TWO_ACCEPTED, UNFIT_ACCEPTED};
use crate::explore::{Model, bound, breaks, holds, holds_on_walks};

const RIVALS: &[Made] = &[Sound('a'), Sound('b')];
const TWINS_AND_RIVAL: &[Made] = &[Sound('a'), Sound('b'), Sound('a')];
const LOSER_AND_RIVALS: &[Made] = &[OnLoser('a'), Sound('b'), Sound('c')];
/// Two plans can give one name the same bytes, and only one of them accept those.
const LOSER_WITH_SOUND_TWIN: &[Made] = &[OnLoser('a'), Sound('a'), Sound('b')];

const EVERY_LOSS: &[Loss] =
    &[Loss::Wipe, Loss::OldVotes, Loss::OldTerms, Loss::Destroy, Loss::Retire];

/// A home and one note: the smallest term in which one forgetful member can tip a majority.
const THREE: Panel = Panel {
    nodes: 3,
    witnesses: 3,
    origin: Origin::Open,
    seatings: &[&[0, 1, 2]],
    proposers: &[0, 1],
    proposals: 1,
    restarts: 1,
    losses: 1,
    kinds_of_loss: &[Loss::Wipe],
    runs: RIVALS,
    verify: false,
    lean: true,
    heals: false,
    flaw: None,
};
const FOUR: Panel =
    Panel { nodes: 4, witnesses: 4, seatings: &[&[0, 1, 2, 3]], proposers: &[0], ..THREE };
/// The default.
const FIVE: Panel = Panel { nodes: 5, seatings: &[&[0, 1, 2, 3, 4]], ..FOUR };
/// A home with two seats, which needs one note from three deputies.
const WEIGHTED: Panel = Panel { seatings: &[&[0, 0, 1, 2, 3]], proposers: &[0, 1], ..FOUR };
/// Two successors, with members that the first term did not have.
const MOVING: Panel = Panel {
    nodes: 4,
    seatings: &[&[0, 1, 2], &[1, 2, 3], &[0, 2, 3]],
    proposers: &[0, 1],
    proposals: 2,
    restarts: 0,
    losses: 0,
    ..THREE
};
/// Every vote that the rules allow, for every run.
const FREE: Panel = Panel { lean: false, restarts: 0, losses: 0, proposers: &[0], ..THREE };

fn flawed(flaw: Flaw, panel: Panel) -> Panel {
    Panel { flaw: Some(flaw), ..panel }
}

/// For flaws that take too many steps to be searched for in seconds. The same steps must do no harm
/// under the real rules.
#[track_caller]
#[expect(dead_code)]
fn breaks_by(flaw: Flaw, sound: Panel, script: &[Action]) {
    let outcome = |panel: Panel| {
        let mut steps = script.iter();
        let end = steps.try_fold(panel.initial(), |world, &action| panel.after(&world, action));
        end.map(|world| panel.check(&world))
    };
    assert_eq!(outcome(flawed(flaw, sound)), Some(Err(TWO_ACCEPTED)));
    assert!(matches!(outcome(sound), None | Some(Ok(()))));
}

#[test]
fn a_new_term_keeps_what_was_accepted_whichever_disk_is_lost() {
    holds(Panel { kinds_of_loss: EVERY_LOSS, ..THREE });
    holds(Panel { kinds_of_loss: bound(&[Loss::Wipe], EVERY_LOSS), restarts: bound(0, 2), ..FOUR });
    holds(Panel { restarts: bound(0, 1), ..WEIGHTED });
    holds(Panel { restarts: bound(0, 1), ..FIVE });
}

#[test]
fn of_two_rival_successors_the_higher_keeps_what_the_lower_accepted() {
    holds(Panel { losses: bound(0, 1), ..MOVING });
}

#[test]
fn the_first_term_keeps_what_stored_votes_accepted() {
    holds(Panel { origin: Origin::Upgraded, proposers: &[0, 3], ..FOUR });
}

#[test]
fn two_nodes_may_found_a_panel_at_once() {
    let rivals = Panel { origin: Origin::Unfounded, proposals: 2, restarts: 0, ..THREE };
    holds(rivals);
    holds(Panel {
        origin: Origin::Unfounded,
        proposals: 2,
        restarts: 0,
        proposers: &[0, 1],
        losses: bound(0, 1),
        ..FOUR
    });
}

#[test]
fn twins_count_together_and_work_built_on_a_loser_frees_its_votes() {
    for runs in [RIVALS, TWINS_AND_RIVAL, LOSER_AND_RIVALS, LOSER_WITH_SOUND_TWIN] {
        holds(Panel { runs, losses: bound(0, 1), ..FREE });
    }
}

#[test]
fn a_verify_task_accepts_only_what_two_nodes_produced() {
    let verify = Panel { runs: TWINS_AND_RIVAL, verify: true, losses: 1, ..FREE };
    holds(verify);
    breaks(flawed(Flaw::VerifyIgnored, verify), UNFIT_ACCEPTED);
}

#[test]
fn long_chains_of_terms_and_losses_accept_one_result() {
    let seatings: &[&[usize]] =
        &[&[0, 1, 2, 3, 4], &[1, 2, 3, 4, 5], &[0, 1, 4, 5], &[0, 2, 5], &[1, 1, 2, 3, 5]];
    let long = Panel { nodes: 6, seatings, proposers: &[0, 1, 2, 5], proposals: 8, ..FIVE };
    for (runs, lean) in [(RIVALS, true), (TWINS_AND_RIVAL, false), (LOSER_AND_RIVALS, false)] {
        for origin in [Origin::Open, Origin::Upgraded] {
            let faults = Panel { restarts: 3, losses: 4, kinds_of_loss: EVERY_LOSS, ..long };
            holds_on_walks(Panel { runs, lean, origin, ..faults }, bound(20, 20_000));
        }
    }
}

#[test]
fn four_or_five_members_go_on_when_one_is_destroyed_and_others_restart_but_three_do_not() {
    let ailing = |panel| Panel {
        heals: true,
        kinds_of_loss: &[Loss::Destroy],
        restarts: 2,
        runs: &RIVALS[..1],
        proposals: bound(0, 1),
        ..panel
    };
    holds(ailing(FOUR));
    holds(ailing(FIVE));
    breaks(ailing(THREE), STUCK);
    breaks(ailing(WEIGHTED), STUCK);
}

#[test]
fn each_weakened_rule_for_voting_fails() {
    breaks(flawed(Flaw::VotesTwice, FREE), TWO_ACCEPTED);
    breaks(
        flawed(Flaw::GroundingIgnored, Panel { runs: LOSER_AND_RIVALS, ..FREE }),
        UNFIT_ACCEPTED,
    );
    for flaw in [Flaw::LaterStartVotes, Flaw::NoPromise, Flaw::CountsBeforeOpening] {
        breaks(flawed(flaw, THREE), TWO_ACCEPTED);
    }
}

#[test]
fn each_weakened_rule_for_opening_fails() {
    use Flaw::{
        ClosedUntold, LaterStartIsSure, NoSuspects, SilenceIsAnAnswer, SilenceIsRetirement,
    };
    for flaw in [LaterStartIsSure, SilenceIsAnAnswer, SilenceIsRetirement, NoSuspects, ClosedUntold]
    {
        breaks(flawed(flaw, THREE), TWO_ACCEPTED);
    }
    breaks(flawed(NoSuspects, Panel { origin: Origin::Upgraded, ..FOUR }), TWO_ACCEPTED);
    breaks(flawed(Flaw::UnopenedSkipped, MOVING), TWO_ACCEPTED);
}

/// The limits of the promise.
#[test]
fn a_second_loss_before_the_first_is_repaired_can_undo_an_acceptance() {
    for flaw in [Flaw::LossesOverlap, Flaw::RepairedByAnyBase] {
        breaks(flawed(flaw, Panel { losses: 2, restarts: 0, ..THREE }), TWO_ACCEPTED);
    }
}
