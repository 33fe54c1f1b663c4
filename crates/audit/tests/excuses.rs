//! Each excuse is given evidence that it covers, and the nearest evidence that it does not.

mod support;

use corvid_audit::evidence::{Evidence, Run};
use corvid_audit::report::Violations;
use corvid_core::ids::{Hash, NodeId, PackId, PlanId, TaskId};
use corvid_core::io::Notice;
use corvid_core::pack::{Manifest, Origin, SharedManifest};
use corvid_core::time::{HOUR, MINUTE};
use corvid_formats::scenario::FaultKind;
use support::*;

const LANDERS: [u16; 2] = [3, 4];
const RELEASE: &str = "[[release]]\nat = '0s'\nnode = 'lander-1'\nprefix = 'old/'";
const SEAL: &str = "[[seal]]\nat = '5m'\nnode = 'rover-3'\nprefix = 'sol/'";

/// Three rovers and two landers. The first rover submits `old/t`, which reads `inputs`.
fn play(inputs: &str, entries: impl IntoIterator<Item = Entry>) -> Violations {
    let mut entries = Vec::from_iter(entries);
    entries.sort_by_key(|&(at, ..)| at);
    let landers = "[[node]]\nname = 'lander-{1..2}'\nrole = 'lander'\nstorage = '1 GB'\nslots = 1";
    let task = format!("name = 'old/t'\ninputs = {inputs}");
    audit_of(&Setting { blocks: RELEASE, nodes: landers, task: &task }, entries).violations
}

fn old_raw() -> SharedManifest {
    pack(0, "old/raw", "raw", Origin::Raw { attributes: [].into() })
}

/// The landers store the pack at this minute, and the first says that it is saved.
fn saved_at(minute: u64, pack: &SharedManifest) -> Vec<Entry> {
    let stored = LANDERS.map(|node| (minute * MINUTE, node, Evidence::Stored(pack.clone())));
    stored.into_iter().chain([told(minute * MINUTE, 3, Notice::Saved(pack.clone()))]).collect()
}

fn released_at(minute: u64) -> Vec<Entry> {
    let asked = Evidence::ReleaseAsked(vec!["old/".into()]);
    vec![(minute * MINUTE, 3, asked), (minute * MINUTE + 1, 3, Evidence::ReleaseAnswered)]
}

fn dropped_at(minute: u64, nodes: &[u16], pack: &SharedManifest) -> Vec<Entry> {
    nodes.iter().map(|&node| (minute * MINUTE, node, Evidence::Dropped(pack.id))).collect()
}

#[test]
fn a_release_excuses_only_what_was_stored_before_it_and_deleted_after_it() {
    let broken = |stored, released, dropped| {
        let pack = &old_raw();
        let story =
            [saved_at(stored, pack), released_at(released), dropped_at(dropped, &[3], pack)];
        play("[]", story.concat()).saved
    };
    assert_eq!([broken(1, 2, 3), broken(2, 1, 3), broken(1, 3, 2)], [0, 1, 1]);
}

#[test]
fn a_release_excuses_a_moved_item_only_if_it_is_the_put_that_was_stored_before() {
    let first = old_raw();
    let broken = |bytes: &str, born: Option<PackId>, puts: &[u64]| {
        let mut moved = Manifest::clone(&pack(0, "old/raw", bytes, first.items[0].origin.clone()));
        (moved.id.seq, moved.items[0].born) = (1, born);
        let put = Evidence::Produced { name: "old/raw".into(), hash: first.items[0].blob.hash };
        let puts = puts.iter().map(|minute| (minute * MINUTE, 0, put.clone())).collect();
        let moved = &moved.into();
        let later = [saved_at(4, moved), dropped_at(5, &[3], moved)].concat();
        play("[]", [puts, saved_at(1, &first), released_at(2), later].concat()).saved
    };
    let (born, elsewhere) = (Some(first.id), Some(PackId { seq: 7, ..first.id }));
    assert_eq!(broken("raw", born, &[0]), 0);
    assert_eq!(broken("raw", None, &[0]), 1);
    assert_eq!(broken("raw", elsewhere, &[0]), 1);
    assert_eq!(broken("other", born, &[0]), 1);
    assert_eq!(broken("raw", born, &[0, 3]), 1, "a put after the release is passed off as moved");
}

/// The pack is saved and released. The first rover puts its item again at that minute, and the `others`
/// and it then delete their copies.
fn after_a_repeated_put(minute: u64, others: &[u16], then: Vec<Entry>) -> u64 {
    let pack = &old_raw();
    let put = Evidence::Produced { name: "old/raw".into(), hash: pack.items[0].blob.hash };
    let first = vec![stored(0, pack.clone()), (minute * MINUTE, 0, put)];
    let dropped = [dropped_at(5, others, pack), dropped_at(6, &[0], pack)].concat();
    play("[]", [first, saved_at(1, pack), released_at(3), dropped, then].concat()).saved
}

#[test]
fn a_release_excuses_no_deletion_of_what_was_put_again_after_it() {
    let broken = |minute, others| after_a_repeated_put(minute, others, Vec::new());
    assert_eq!([broken(2, &LANDERS), broken(4, &[])], [0, 0]);
    assert_eq!([broken(4, &LANDERS), broken(4, &[3])], [1, 1]);
}

#[test]
fn unless_that_put_had_a_copy_of_its_own_or_its_node_lost_data() {
    let mut copy = Manifest::clone(&old_raw());
    copy.id.seq = 1;
    let open = Evidence::HoldsOpen(copy.items[0].blob.hash);
    let broken = |node, it| after_a_repeated_put(4, &LANDERS, vec![(7 * MINUTE, node, it)]);
    assert_eq!(broken(0, Evidence::Stored(copy.into())), 0);
    for excuse in [open, Evidence::DiskReplaced(Vec::new())] {
        assert_eq!([broken(0, excuse.clone()), broken(1, excuse)], [0, 1]);
    }
}

#[test]
fn a_release_that_was_never_answered_covers_nothing_after_its_node_restarts() {
    let broken = |restart| {
        let asked = released_at(1).remove(0);
        let restart = (restart * MINUTE, 3, Evidence::Started(start(3)));
        let pack = &old_raw();
        play("[]", [vec![asked, restart], saved_at(3, pack), dropped_at(5, &[3], pack)].concat())
            .saved
    };
    assert_eq!([broken(4), broken(2)], [0, 1]);
}

#[test]
fn a_release_does_not_excuse_a_rover_that_two_others_never_relieved() {
    let broken = |others: &[u16]| {
        let stored = others.iter().chain(&[0]).map(|&node| stored(node, old_raw())).collect();
        let dropped = [dropped_at(2, others, &old_raw()), dropped_at(3, &[0], &old_raw())];
        play("[]", [stored, released_at(1), dropped.concat()].concat()).raw
    };
    assert_eq!([broken(&LANDERS), broken(&[3])], [0, 1]);
}

#[test]
fn a_keeper_that_lost_released_data_counts_for_a_rover_and_one_that_evicted_it_does_not() {
    let broken = |left_by| {
        let pack = &old_raw();
        let before = vec![
            stored(0, old_raw()),
            (2 * MINUTE, 4, left_by),
            (3 * MINUTE, 0, Evidence::Repaired),
        ];
        play(
            "[]",
            [before, saved_at(1, pack), released_at(4), dropped_at(5, &[3, 0], pack)].concat(),
        )
        .raw
    };
    let (wiped, evicted) = (Evidence::DiskReplaced(Vec::new()), Evidence::Dropped(old_raw().id));
    assert_eq!([broken(wiped), broken(evicted)], [0, 1]);
}

#[test]
fn a_release_does_not_excuse_deleting_a_result_that_is_not_accepted() {
    let broken = |accepted: bool| {
        let pack = &named_result(3, "old/t", "old/t");
        let accepted = accepted.then(|| is_final(MINUTE, 3, "old/t")).into_iter().collect();
        play(
            "[]",
            [saved_at(1, pack), accepted, released_at(2), dropped_at(3, &LANDERS, pack)].concat(),
        )
    };
    assert_eq!([broken(true), broken(false)], [CLEAN, Violations { saved: 1, ..CLEAN }]);
}

#[test]
fn a_lost_keeper_is_no_excuse_for_a_node_that_knows_it_is_retired() {
    let broken = |knower| {
        let keeps = |node| told(MINUTE, node, Notice::Keeps { pack: old_raw().id, number: 1 });
        let loss = vec![
            stored(0, old_raw()),
            keeps(3),
            keeps(4),
            (2 * MINUTE, 4, Evidence::DiskReplaced(Vec::new())),
            told(3 * MINUTE, knower, Notice::Retired(NodeId(4))),
        ];
        play("[]", [saved_at(1, &old_raw()), loss, dropped_at(4, &[0], &old_raw())].concat())
    };
    assert_eq!([broken(1), broken(0)], [CLEAN, Violations { saved: 1, raw: 1, ..CLEAN }]);
}

/// Violations if the second rover stores a result, and says that it is readable after these events.
fn readable_after(events: Vec<Evidence>) -> u64 {
    let events = events.into_iter().map(|event| (MINUTE, 1, event));
    let stored = [0, 1, 2].map(|node| stored(node, named_result(1, "old/t", "old/t")));
    play("[]", stored.into_iter().chain(events).chain([is_final(2 * MINUTE, 1, "old/t")])).accepted
}

#[test]
fn only_rot_that_a_node_has_yet_to_find_excuses_its_word_that_a_result_is_readable() {
    let pack = named_result(1, "old/t", "old/t").id;
    assert_eq!(readable_after(vec![Evidence::Rotted(pack)]), 0);
    assert_eq!(readable_after(vec![Evidence::Rotted(pack), Evidence::Dropped(pack)]), 1);
    assert_eq!(readable_after(vec![Evidence::DiskReplaced(Vec::new())]), 1);
    let restored = vec![Evidence::DiskReplaced(Vec::new()), Evidence::RottenAlready(pack)];
    assert_eq!(readable_after(restored.clone()), 0);
    assert_eq!(readable_after([restored, vec![Evidence::Dropped(pack)]].concat()), 1);
}

#[test]
fn having_run_a_task_excuses_that_word_only_while_the_output_is_in_an_open_pack() {
    let ran =
        Evidence::Ran(Run { name: "old/t".into(), began: 0, output: Some(Hash::of(b"old/t")) });
    let dropped = Evidence::Dropped(named_result(1, "old/t", "old/t").id);
    assert_eq!(readable_after(vec![ran.clone(), dropped.clone(), ran.clone()]), 0);
    assert_eq!(readable_after(vec![ran, dropped]), 1);
}

#[test]
fn a_salvaged_result_is_readable_only_where_and_when_its_own_bytes_were_seen() {
    let broken = |minute: u64, node, bytes: &str| {
        let pack = named_result(0, "old/t", "old/t");
        let rot = [Evidence::Rotted(pack.id), Evidence::Dropped(pack.id)].map(|it| (MINUTE, 1, it));
        let seen = (minute * MINUTE, node, Evidence::HoldsOpen(Hash::of(bytes.as_bytes())));
        let stored = [0, 1, 2].map(|node| stored(node, pack.clone()));
        let story = stored.into_iter().chain(rot).chain([seen, is_final(3 * MINUTE, 1, "old/t")]);
        play("[]", story).accepted
    };
    let stories = [(3, 1, "old/t"), (2, 1, "old/t"), (3, 2, "old/t"), (3, 1, "other")];
    assert_eq!(stories.map(|(minute, node, bytes)| broken(minute, node, bytes)), [0, 1, 1, 1]);
}

#[test]
fn only_its_own_late_copy_excuses_a_home_for_not_flagging_a_mismatch() {
    let broken = |late_node| {
        let [right, wrong] =
            [(0, "old/t"), (1, "other")].map(|(by, it)| named_result(by, "old/t", it));
        let late = (24 * HOUR - MINUTE, late_node, Evidence::Stored(wrong.clone()));
        play("[]", [stored(0, right), stored(1 - late_node, wrong), late]).accepted
    };
    assert_eq!([broken(0), broken(1)], [0, 1]);
}

#[test]
fn a_result_whose_input_never_existed_is_a_wrong_answer() {
    let broken = |input: Vec<Entry>| {
        let result = vec![stored(0, named_result(1, "old/t", "old/t+")), is_final(0, 0, "old/t+")];
        play("['old/raw']", [input, result].concat()).wrong_answer
    };
    assert_eq!([broken(vec![stored(0, old_raw())]), broken(Vec::new())], [0, 1]);
}

#[test]
fn of_rival_leases_one_must_have_ended_and_so_must_the_claimant_s_own() {
    let broken = |claimant, at_s| {
        let rivals = [leased(600, 1, 1, 1_000), leased(600, 2, 1, 2_000)];
        let claim = leased(at_s, claimant, 2, 600);
        play("[]", [leased(0, 0, 0, 600)].into_iter().chain(rivals).chain([claim])).lease
    };
    assert_eq!([broken(0, 1_600), broken(0, 1_599), broken(2, 1_600)], [0, 1, 1]);
}

#[test]
fn a_gather_may_lack_only_an_input_that_its_node_forgot_before_sealing() {
    let broken = |loser: u16, lost_at| {
        let put = |node, name: &str| {
            let (name, hash) = (name.into(), Hash::of(name.as_bytes()));
            (2 * MINUTE, node, Evidence::Produced { name, hash })
        };
        let mut story = [
            put(2, "sol/0"),
            put(0, "map"),
            (lost_at * MINUTE, loser, Evidence::DiskReplaced(Vec::new())),
            (9 * MINUTE, 0, Evidence::Stored(named_result(0, "t", "t+"))),
            is_final(9 * MINUTE, 0, "t+"),
        ];
        story.sort_by_key(|&(at, ..)| at);
        let task = "name = 't'\ninputs = ['sol/0', 'map']\ngather = true";
        audit_of(&Setting { blocks: SEAL, nodes: "", task }, story).violations.wrong_answer
    };
    assert_eq!([broken(2, 3), broken(2, 1), broken(1, 3)], [0, 1, 1]);
}

#[test]
fn a_gather_may_lack_only_an_input_whose_one_copy_rotted() {
    let frame = pack(2, "sol/0", "sol/0", old_raw().items[0].origin.clone());
    let broken = |holders: &[u16], rot: &[Evidence]| {
        let put = |node, name: &str| {
            let (name, hash) = (name.into(), Hash::of(name.as_bytes()));
            (MINUTE, node, Evidence::Produced { name, hash })
        };
        let mut story = vec![put(2, "sol/0"), put(0, "map")];
        story.extend(holders.iter().map(|&it| (2 * MINUTE, it, Evidence::Stored(frame.clone()))));
        story.extend(rot.iter().map(|it| (3 * MINUTE, 2, it.clone())));
        story.push((9 * MINUTE, 0, Evidence::Stored(named_result(0, "t", "t+"))));
        story.push(is_final(9 * MINUTE, 0, "t+"));
        let task = "name = 't'\ninputs = ['sol/0', 'map']\ngather = true";
        audit_of(&Setting { blocks: SEAL, nodes: "", task }, story).violations.wrong_answer
    };
    let rot = [Evidence::Fault(FaultKind::Rot { share: 0.5 }), Evidence::Rotted(frame.id)];
    assert_eq!(broken(&[2], &rot), 0);
    assert_eq!(broken(&[2], &rot[..1]), 1, "the rot spared it");
    assert_eq!(broken(&[2, 1], &rot), 1, "another disk had it");
}

/// The second rover runs `new/t` and perhaps stores its result, before the audit is shown that plan.
fn after_an_early_run(bytes: &str, is_stored: bool, then: Vec<Entry>) -> Violations {
    let task = TaskId { plan: PlanId([8; 8]), index: 0 };
    let other = scenario_of(&Setting { blocks: "", nodes: "", task: "name = 'new/t'" });
    let plan = other.submissions[0].plan.to_bytes();
    let mut result = Manifest::clone(&named_result(1, "new/t", bytes));
    let Origin::Result(lineage) = &mut result.items[0].origin else { unreachable!() };
    lineage.task = task;
    let hash = Hash::of(bytes.as_bytes());
    let run = Run { name: "new/t".into(), began: 0, output: Some(hash) };
    let story = [
        (1, 1, Evidence::Ran(run)),
        (if is_stored { 2 } else { 4 }, 1, Evidence::Stored(result.into())),
        (3, 1, Evidence::Derived { plan: task.plan, bytes: plan, heard: Default::default() }),
        told(MINUTE, 1, Notice::Final { task, hash }),
    ];
    play("[]", story.into_iter().chain(then))
}

#[test]
fn a_fault_explains_a_run_that_ended_before_its_plan_was_shown_only_on_its_own_node_and_time() {
    let broken = |at, node| {
        let fault = (at, node, Evidence::WrongResults { lasting: MINUTE });
        after_an_early_run("wrong", false, vec![fault]).wrong_answer
    };
    assert_eq!([broken(0, 1), broken(0, 2), broken(2, 1)], [0, 1, 1]);
}

#[test]
fn the_result_of_such_a_run_is_readable_only_until_it_is_deleted() {
    for is_stored in [false, true] {
        let dropped = (5, 1, Evidence::Dropped(named_result(1, "new/t", "new/t").id));
        assert_eq!(after_an_early_run("new/t", is_stored, Vec::new()), CLEAN);
        assert_eq!(after_an_early_run("new/t", is_stored, vec![dropped]).accepted, 1);
    }
}
