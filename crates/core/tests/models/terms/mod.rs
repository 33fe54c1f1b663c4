//! The checks of acceptance: the settings in which the rules hold, and each weakened rule failing.

mod panel;

use self::panel::Made::{OnLoser, Sound};
use self::panel::{
    Action, FAILED_ACCEPTED, Flaw, Loss, Made, Origin, Panel, STUCK, TWO_ACCEPTED, UNFIT_ACCEPTED,
};
use crate::explore::{Model, bound, breaks, holds};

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
    rounds: 0,
    lean: true,
    heals: false,
    flaw: None,
};
const FOUR: Panel =
    Panel { nodes: 4, witnesses: 4, seatings: &[&[0, 1, 2, 3]], proposers: &[0], ..THREE };
const FIVE: Panel = Panel { nodes: 5, seatings: &[&[0, 1, 2, 3, 4]], ..FOUR };
/// A home with two seats, which needs one note from three deputies.
const WEIGHTED: Panel = Panel { seatings: &[&[0, 0, 1, 2, 3]], proposers: &[0, 1], ..FOUR };
/// The default: a home with two seats, and five deputies.
const SIX: Panel = Panel { nodes: 6, seatings: &[&[0, 0, 1, 2, 3, 4, 5]], ..FOUR };
/// The same with seven deputies.
const EIGHT: Panel = Panel { nodes: 8, seatings: &[&[0, 0, 1, 2, 3, 4, 5, 6, 7]], ..FOUR };
/// Three rovers of a team that are together, and two members that are away or outsiders.
const CONVOY: Panel = Panel { seatings: &[&[0, 0, 1, 1, 2, 2, 3, 4]], ..FIVE };
/// Two rovers of a team, a third that is away, and two outsiders.
const PAIR: Panel = Panel { seatings: &[&[0, 0, 0, 1, 1, 1, 2, 2, 3, 3, 4, 4]], ..FIVE };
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

/// Too large to search, so it is walked at random.
const LONG: Panel = Panel {
    nodes: 8,
    seatings: &[
        EIGHT.seatings[0],
        &[1, 1, 1, 2, 3, 4, 5, 6, 7],
        &[0, 0, 1, 2, 3, 4, 5],
        &[1, 2, 3, 4, 5],
        &[0, 1, 4, 5],
        &[0, 2, 5],
        &[1, 1, 2, 3, 5],
    ],
    proposers: &[0, 1, 2, 5],
    proposals: 12,
    restarts: 4,
    losses: 6,
    kinds_of_loss: &[Loss::Wipe, Loss::OldVotes, Loss::OldTerms, Loss::Destroy],
    ..FOUR
};

fn flawed(flaw: Flaw, panel: Panel) -> Panel {
    Panel { flaw: Some(flaw), ..panel }
}

/// For flaws that take too many steps to be searched for in seconds. The same steps must do no harm
/// under the real rules.
#[track_caller]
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
    holds(Panel { kinds_of_loss: EVERY_LOSS, proposers: bound(&[0], &[0, 1]), ..THREE });
    holds(Panel { kinds_of_loss: bound(&[Loss::Wipe], EVERY_LOSS), restarts: bound(0, 2), ..FOUR });
    holds(Panel { restarts: bound(0, 1), ..WEIGHTED });
    holds(Panel { restarts: bound(0, 1), ..bound(THREE, FIVE) });
    holds(Panel { restarts: 0, losses: bound(0, 1), ..bound(FIVE, SIX) });
}

#[test]
fn so_it_does_with_a_teams_uneven_seats() {
    for panel in [CONVOY, PAIR] {
        holds(Panel { restarts: bound(0, 1), proposers: bound(&[3], &[0, 3]), ..panel });
    }
    breaks(flawed(Flaw::LaterStartIsSure, Panel { restarts: 0, ..CONVOY }), TWO_ACCEPTED);
}

#[test]
fn a_member_on_its_spare_store_undoes_no_acceptance_though_another_loses_its_disk() {
    let kinds_of_loss = &[Loss::Hide, Loss::Wipe];
    let three = Panel { kinds_of_loss, losses: 2, proposers: bound(&[0], &[0, 1]), ..THREE };
    holds(three);
    breaks(flawed(Flaw::HiddenAnswers, three), TWO_ACCEPTED);
}

#[test]
fn no_retirement_undoes_an_acceptance_though_another_member_loses_its_disk() {
    let kinds_of_loss = &[Loss::Retire, Loss::Wipe];
    let three = Panel { kinds_of_loss, losses: 2, restarts: bound(0, 1), ..THREE };
    holds(three);
    breaks(flawed(Flaw::RetirementIsDestruction, three), TWO_ACCEPTED);
}

#[test]
fn of_two_rival_successors_the_higher_keeps_what_the_lower_accepted() {
    holds(Panel { seatings: bound(&[&[0, 1, 2]], MOVING.seatings), nodes: bound(3, 4), ..MOVING });
    holds(Panel {
        seatings: &MOVING.seatings[..2],
        proposers: bound(&[1], &[0, 1]),
        losses: bound(0, 1),
        ..MOVING
    });
}

#[test]
fn the_first_term_keeps_what_stored_votes_accepted() {
    holds(Panel { origin: Origin::Upgraded, proposers: &[0, 3], ..FOUR });
}

#[test]
fn two_nodes_may_found_a_panel_at_once() {
    let rivals = Panel { origin: Origin::Unfounded, proposals: 2, restarts: 0, ..THREE };
    holds(Panel { losses: bound(0, 1), ..rivals });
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
        holds(Panel { runs, proposals: 0, losses: 1, ..FREE });
        holds(Panel { runs, proposals: bound(0, 1), ..FREE });
    }
    holds(Panel { runs: LOSER_WITH_SOUND_TWIN, ..FREE });
    holds(Panel { losses: bound(0, 1), ..FREE });
}

#[test]
fn a_verify_task_accepts_only_what_two_nodes_produced() {
    let verify = Panel { runs: TWINS_AND_RIVAL, verify: true, losses: bound(0, 1), ..FREE };
    holds(verify);
    breaks(flawed(Flaw::VerifyIgnored, verify), UNFIT_ACCEPTED);
}

/// One sound run, and members that may give up on the task instead.
const FAILING: Panel = Panel { runs: &[Sound('a')], rounds: 1, ..FREE };

#[test]
fn no_acceptance_follows_a_failure_without_a_retry_nor_a_failure_an_acceptance() {
    holds(Panel { losses: 1, kinds_of_loss: bound(&[Loss::Wipe], EVERY_LOSS), ..FAILING });
    holds(Panel { runs: &LOSER_AND_RIVALS[..2], proposals: bound(0, 1), ..FAILING });
    for flaw in [Flaw::GivingUpBindsNobody, Flaw::GivingUpUntold, Flaw::GivesUpDespiteBase] {
        breaks(flawed(flaw, FAILING), FAILED_ACCEPTED);
    }
}

#[test]
fn a_retry_frees_only_the_votes_for_giving_up() {
    holds(Panel { runs: RIVALS, rounds: 2, proposals: 0, losses: 1, ..FAILING });
    holds(Panel { runs: bound(FAILING.runs, RIVALS), rounds: 2, ..FAILING });
}

#[test]
fn long_chains_of_terms_and_losses_keep_a_failure() {
    for rounds in [1, 2] {
        for seed in 0..bound(40, 4_000) {
            let (path, outcome) = Panel { lean: false, rounds, ..LONG }.walk(seed);
            assert_eq!(outcome, Ok(()), "after {path:?}");
        }
    }
}

#[test]
fn long_chains_of_terms_and_losses_accept_one_result() {
    let (mut steps, mut openings, mut repairs) = (0, 0, 0);
    for (runs, lean) in [(RIVALS, true), (TWINS_AND_RIVAL, false), (LOSER_AND_RIVALS, false)] {
        for origin in [Origin::Open, Origin::Upgraded] {
            for seed in 0..bound(40, 4_000) {
                let (path, outcome) = Panel { runs, lean, origin, ..LONG }.walk(seed);
                assert_eq!(outcome, Ok(()), "after {path:?}");
                steps += path.len();
                openings += path.iter().filter(|it| matches!(it, Action::Open { .. })).count();
                repairs += path.iter().filter(|it| matches!(it, Action::Repair { .. })).count();
            }
        }
    }
    println!("{steps} steps, with {openings} terms opened and {repairs} losses repaired");
    assert!(openings > 100 && repairs > 10, "the walks are too tame");
}

#[test]
fn two_notes_go_on_when_one_member_is_destroyed_and_others_restart_but_one_note_does_not() {
    let ailing = |panel| Panel {
        heals: true,
        kinds_of_loss: &[Loss::Destroy],
        restarts: bound(1, 2),
        runs: &RIVALS[..1],
        proposals: bound(0, 1),
        ..panel
    };
    holds(ailing(FOUR));
    holds(ailing(FIVE));
    holds(Panel { proposals: 0, ..ailing(CONVOY) });
    holds(Panel { proposals: 0, ..ailing(PAIR) });
    holds(Panel { proposals: 0, ..ailing(SIX) });
    holds(Panel { proposals: 0, ..ailing(EIGHT) });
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
        ClosedUntold, LaterStartIsSure, NoSuspects, SilenceIsAnAnswer, SilenceIsDestruction,
    };
    for flaw in
        [LaterStartIsSure, SilenceIsAnAnswer, SilenceIsDestruction, NoSuspects, ClosedUntold]
    {
        breaks(flawed(flaw, THREE), TWO_ACCEPTED);
    }
    breaks(flawed(NoSuspects, Panel { origin: Origin::Upgraded, ..FOUR }), TWO_ACCEPTED);
}

/// The stage of the scripts. In each, the terms written are numbered from the open one, which is 0.
const STAGE: Panel = Panel {
    nodes: 5,
    seatings: &[&[0, 1, 2], &[2, 3, 4], &[1, 2, 3]],
    proposals: 3,
    losses: 3,
    ..THREE
};

fn propose(by: usize, after: Option<usize>, seating: usize) -> Action {
    Action::Propose { by, after, seating }
}

fn answer(by: usize, to: usize) -> Action {
    Action::Answer { by, to }
}

fn open(by: usize) -> Action {
    Action::Open { by, after: None }
}

fn vote(by: usize, after: usize) -> Action {
    Action::Vote { by, after, run: 0 }
}

fn wipe(node: usize) -> Action {
    Action::Lose(node, Loss::Wipe)
}

#[test]
fn a_term_that_is_not_known_to_have_opened_must_be_settled_too() {
    let accepted = [propose(2, None, 1), answer(1, 1), open(2), vote(3, 2), vote(4, 2)];
    let overtaken = [propose(0, Some(1), 0), answer(1, 3), open(0)];
    breaks_by(Flaw::UnopenedSkipped, STAGE, &[&accepted[..], &overtaken].concat());
}

#[test]
fn an_answer_must_include_its_base() {
    let accepted = [vote(0, 0), vote(1, 0), propose(2, None, 1), answer(1, 1), open(2)];
    let forgotten = [wipe(0), Action::Repair { with: 2 }, wipe(1), propose(3, Some(1), 1)];
    let answered = [answer(0, 3), answer(1, 3), answer(2, 3), open(3)];
    breaks_by(Flaw::BaseUntold, STAGE, &[&accepted[..], &forgotten, &answered].concat());
}

/// Otherwise two forgetful answers can lie on either side of a repair.
#[test]
fn only_a_start_that_was_asked_may_answer() {
    let accepted = [vote(0, 0), vote(1, 0), propose(1, None, 2), answer(2, 1), open(1)];
    let first = [propose(3, Some(1), 1), wipe(0), answer(0, 3), Action::Repair { with: 2 }];
    let second = [wipe(1), answer(1, 3), answer(2, 3), open(3)];
    breaks_by(Flaw::UnaskedStartCounts, STAGE, &[&accepted[..], &first, &second].concat());
}

/// Otherwise a start can answer for a term in which a later start of its node votes.
#[test]
fn an_answer_counts_only_for_terms_that_the_proposer_knew() {
    let answered = [propose(2, None, 0), propose(2, None, 0), answer(3, 2), answer(4, 2)];
    let forgotten = [wipe(3), Action::Repair { with: 0 }, wipe(4), Action::Repair { with: 0 }];
    let accepted = [propose(0, None, 1), answer(1, 3), open(0), vote(3, 4), vote(4, 4)];
    let opened = [Action::Open { by: 2, after: Some(4) }];
    let script = [&answered[..], &forgotten, &accepted, &opened].concat();
    breaks_by(Flaw::UnnamedTermCounts, STAGE, &script);
}

/// How many groups with node 0 can open a first term, and whether two results can then be accepted.
/// After that group's, any node loses its disk, and the last node proposes with any other group.
fn rival_foundings(panel: Panel) -> (usize, bool) {
    let last = panel.nodes - 1;
    let answers = |group: usize, to| {
        (0..=last).filter(move |node| group >> node & 1 == 1).map(move |by| answer(by, to))
    };
    let play = |world, script: Vec<Action>| {
        script.into_iter().try_fold(world, |world, action| panel.after(&world, action))
    };
    let founded = Vec::from_iter((0..1 << last).filter_map(|group| {
        let asked = [propose(0, None, 0)].into_iter().chain(answers(group << 1, 0));
        play(panel.initial(), asked.chain([open(0), vote(0, 1)]).collect())
    }));
    let rivals = (0..1 << last).flat_map(|group| (0..=last).map(move |lost| (group, lost)));
    let mut ends = rivals.flat_map(|(group, lost)| {
        // The second proposal makes its term the higher.
        let asked = [wipe(lost), propose(last, None, 1), propose(last, None, 1)].into_iter();
        let script = Vec::from_iter(asked.chain(answers(group, 3)).chain([open(last)]));
        founded.iter().filter_map(move |world| play(world.clone(), script.clone()))
    });
    (founded.len(), ends.any(|world| panel.check(&world) == Err(TWO_ACCEPTED)))
}

#[test]
fn any_four_of_six_electors_may_open_the_first_term_but_no_three() {
    let seatings: &[&[usize]] = &[&[0], &[4]];
    let five = Panel { witnesses: 5, origin: Origin::Unfounded, seatings, proposals: 3, ..FIVE };
    let six = Panel { nodes: 6, witnesses: 6, ..five };
    assert_eq!([five, six].map(rival_foundings), [(5, false), (16, false)]);
    assert!(rival_foundings(flawed(Flaw::FirstStartIsSure, five)).1);
    assert!(rival_foundings(flawed(Flaw::ElectorsDiffer, six)).1);
}

#[test]
fn long_chains_of_a_teams_terms_accept_one_result() {
    const SEATINGS: &[&[usize]] =
        &[CONVOY.seatings[0], PAIR.seatings[0], &[2, 2, 3, 3, 4, 4, 0, 5], &[1, 2, 3, 4]];
    let team =
        Panel { nodes: 6, witnesses: 6, origin: Origin::Unfounded, seatings: SEATINGS, ..LONG };
    let mut openings = 0;
    for seed in 0..bound(60, 6_000) {
        let (path, outcome) = team.walk(seed);
        assert_eq!(outcome, Ok(()), "after {path:?}");
        openings += path.iter().filter(|it| matches!(it, Action::Open { .. })).count();
    }
    assert!(openings > 30, "the walks are too tame");
}

/// The limits of the promise.
#[test]
fn a_second_loss_before_the_first_is_repaired_can_undo_an_acceptance() {
    for flaw in [Flaw::LossesOverlap, Flaw::RepairedByAnyBase] {
        breaks(flawed(flaw, Panel { losses: 2, restarts: 0, ..THREE }), TWO_ACCEPTED);
    }
}
