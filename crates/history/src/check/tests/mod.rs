//! Every checker passes a sound record, and fails one that was doctored to break its promise.

mod story;

use corvid_api::{Code, State, TaskState};

use super::{Verdict, check};
use crate::record::*;
use story::*;

type Doctor = fn(&mut Story);

/// The promise that must object, and what is done to the record.
const DOCTORED: &[(&str, &str, Doctor)] = &[
    ("saved", "said before a second copy", |s| s.call(2, 10, Exchange::Saved(raw()))),
    ("saved", "a task, with no copy", |s| s.task(&[0], 17, "noise", token(TaskState::Saved))),
    ("saved", "one copy for a while", |s| {
        s.lose(&[1], 40, joined());
        s.copy(&[1], 45, joined(), State::Accepted);
    }),
    ("saved", "one wipe took both copies", |s| {
        s.fault(FaultKind::Wipe, 1, 80, 81);
        s.lose(&[0, 1], 80, raw());
    }),
    ("saved", "a second copy is missing just before a release", |s| s.release_soon(false)),
    ("saved", "made during the last reads, and then listed by one", |s| s.save_at_the_end(&[0])),
    ("saved", "made during the last reads, and never listed", |s| s.save_at_the_end(&[])),
    ("survives", "one copy in the end", |s| s.lose(&[1], 99, raw())),
    ("survives", "first called saved by a last read, and read from one node", |s| {
        let reading = Reading { state: State::Saved, ..reading(&Item::of("last", b"")) };
        s.call(0, END, read_by_hash(reading));
    }),
    ("raw", "released, and deleted by a rover that is alone", |s| {
        let item = Item::of("lost", b"");
        s.call(3, 40, Exchange::Put { item, size: 0, outcome: Outcome::Done(()) });
        s.call(3, 40, order(Order::Release, "lost"));
    }),
    ("raw", "evicted with one other copy", |s| {
        s.lose(&[1], 0, raw());
        s.copy(&[1], 40, raw(), State::Saved);
    }),
    ("raw", "acknowledged, and gone after a crash", |s| {
        s.call(
            3,
            40,
            Exchange::Put { item: Item::of("lost", b""), size: 0, outcome: Outcome::Done(()) },
        );
        s.fault(FaultKind::Crash, 3, 40, 41);
    }),
    ("accepted", "two hashes", |s| s.copy(&[1], 30, roll(1), State::Accepted)),
    ("final", "back to saved", |s| s.task(&[0, 1], 60, "join", token(TaskState::Saved))),
    ("final", "no longer listed", |s| s.edit(&[1], 60, |view| drop(view.tokens.remove("join")))),
    ("drains", "a rover is still a keeper", |s| {
        s.kept_by(&[0, 1], 60, raw(), State::Saved, [0, 2])
    }),
    ("flagged", "a false alarm on a task and its input", |s| {
        s.edit(&[1], 30, |view| view.flags.extend([("join".into(), ()), ("raw".into(), ())]))
    }),
    ("flagged", "a mismatch is not listed", |s| s.edit(&[0], 0, |view| view.flags.clear())),
    ("flagged", "two results of equal inputs", |s| {
        s.copy(&[0, 1], 30, Item::of("join", b"other"), State::Saved)
    }),
    ("flagged", "a false alarm", |s| {
        s.edit(&[1], 30, |view| view.flags.extend([("join".into(), ())]))
    }),
    ("verify", "noise accepted", |s| s.call(0, 30, Exchange::Final(Item::of("noise", b"any")))),
    ("answers", "bytes with another hash", |s| {
        s.call(
            0,
            END,
            read_by_hash(Reading { received: Item::of("raw", b"rot"), ..reading(&raw()) }),
        )
    }),
    ("answers", "a wrong result", |s| s.copy(&[0], 30, Item::of("join", b"wrong"), State::Local)),
    ("answers", "built on a refused input", |s| s.copy(&[0, 1], 30, on_roll(1), State::Accepted)),
    ("labels", "what was built on a flagged result is read as any other", |s| {
        s.call(0, 90, read_by_hash(reading(&on_roll(0))))
    }),
    ("labels", "a flagged result is read as any other", |s| {
        s.call(0, 30, plain_read(roll(0), None))
    }),
    ("labels", "so is a side of a clash", |s| {
        s.call(0, 50, read_by_hash(reading(&bytes("twin", 0))))
    }),
    ("labels", "a false alarm", |s| {
        s.call(0, 30, read_by_hash(Reading { flagged: true, ..reading(&joined()) }))
    }),
    ("labels", "silent on a withdrawal", |s| {
        s.call(0, 90, read_by_hash(Reading { flagged: true, ..reading(&roll(0)) }))
    }),
    ("labels", "not accepted, nor provisional", |s| {
        s.call(0, 30, read_by_hash(Reading { provisional: false, ..reading(&joined()) }))
    }),
    ("group", "a put waits for the heal", |s| {
        s.lose(&[0, 1], 0, raw());
        s.copy(&[2], 16, raw(), State::Local);
        s.copy(&[0, 1], 72, raw(), State::Saved);
    }),
    ("group", "a task waits for the heal", |s| {
        s.task(&[0, 1], 20, "join", token(TaskState::Waiting));
        s.task(&[0, 1], 72, "join", token(TaskState::Accepted));
    }),
    ("lease", "an early claim", |s| s.task(&[0, 1, 2], 48, "late", held("lander-1", [1, 0]))),
    ("agreement", "a run token", |s| s.task(&[3], 70, "late", held("rover-2", [0, 0]))),
    ("agreement", "a copy token", |s| s.pack(&[1], 40, [(2, 4), (1, 3)])),
    ("agreement", "a run token that keeps changing comes 80 s late", |s| s.hand_on(8)),
    ("agreement", "copy tokens that keep changing come 80 s late", |s| s.pass_duty(8)),
    ("agreement", "a retraction comes 80 s late", |s| {
        for (node, from) in [(0, 40), (1, 48)] {
            s.edit(&[node], from, |view| {
                view.packs.get_mut("pack").unwrap().tokens[0].retracted = true
            });
        }
    }),
    ("durable", "a withdrawal is forgotten", |s| {
        s.edit(&[0], 95, |view| view.tokens.get_mut("roll").unwrap().withdrawn = false);
    }),
    ("durable", "a plan is forgotten", |s| {
        s.edit(&[0], 90, |view| drop(view.tokens.remove("noise")))
    }),
    ("durable", "a cancel is forgotten", |s| {
        s.task(&[0], 90, "dropped", token(TaskState::Waiting))
    }),
    ("durable", "a lander's put is forgotten", |s| {
        s.call(
            0,
            40,
            Exchange::Put { item: Item::of("lost", b""), size: 0, outcome: Outcome::Done(()) },
        );
    }),
    ("names", "bound again", |s| {
        s.call(
            2,
            16,
            Exchange::Rebind { item: Item::of("raw", b"other"), outcome: Outcome::Done(()) },
        );
    }),
    ("clash", "a side is served", |s| s.call(0, 50, plain_read(bytes("twin", 0), None))),
    ("clash", "no flag", |s| s.edit(&[1], 50, |view| view.flags.retain(|name, ()| name != "twin"))),
    ("clash", "a rover never hears", |s| s.edit(&[3], 0, |view| view.flags.clear())),
    ("clash", "a rover serves its one side", |s| s.call(2, 50, plain_read(bytes("twin", 0), None))),
    ("clash", "a false alarm", |s| {
        s.edit(&[1], 50, |view| view.flags.extend([("raw".into(), ())]))
    }),
    ("saved", "one side of a clash displaces the other", |s| s.lose(&[1], 50, bytes("twin", 0))),
    ("retry", "the older cancel wins", |s| {
        s.task(&[0, 1], 50, "again", Token { priority: 2, ..token(TaskState::Cancelled) })
    }),
    ("agreement", "a retry does not spread", |s| {
        s.task(&[0], 45, "again", Token { priority: 2, ..token(TaskState::Cancelled) })
    }),
    ("finishes", "a retried task never runs", |s| {
        s.call(0, 75, order(Order::Retry, "dropped"));
        s.task(&[0, 1, 2, 3], 75, "dropped", waiting(0));
    }),
    ("amended", "the older priority wins", |s| s.task(&[0, 1], 50, "again", waiting(9))),
    ("agreement", "an amendment does not spread", |s| s.task(&[0], 45, "again", waiting(9))),
    ("redo", "another task too", |s| s.task(&[0], 45, "redo/broken", waiting(0))),
    ("durable", "a redo lacks its task", |s| {
        s.edit(&[0], 0, |view| drop(view.tokens.remove("redo/again")))
    }),
    ("failed", "it waits for ever", |s| s.task(&[0], 30, "broken", waiting(0))),
    ("stays-failed", "it is accepted with no retry", |s| {
        s.task(&[0], 15, "join", token(TaskState::Failed));
        s.task(&[0], 18, "join", token(TaskState::Accepted));
    }),
    ("failed", "it has a result", |s| s.copy(&[0], 30, Item::of("broken", b""), State::Local)),
    ("resumes", "it stays saved while one rover is away", |s| {
        s.task(&[0, 1], 20, "join", token(TaskState::Saved));
        s.task(&[0, 1], 75, "join", token(TaskState::Accepted));
    }),
    ("inherited", "nobody takes over from a destroyed home", |s| s.destroy_a_home(false)),
    ("takeover", "two nodes take over", |s| {
        s.epilogue().call(2, 60, Exchange::Final(Item::of("orphan", b"")))
    }),
    ("takeover", "a result is not announced", |s| {
        s.epilogue().call(1, 1, submit(vec![task("forgotten", crate::work::Kind::Join, &["raw"])]))
    }),
    ("retired", "it is still a keeper", |s| s.epilogue().copy(&[0, 2], 20, raw(), State::Saved)),
    ("retired", "its copy is not made again", |s| s.epilogue().lose(&[2], 0, raw())),
    ("retired", "its copy is called released instead", |s| {
        s.epilogue().lose(&[2], 0, raw());
        let pack = Pack { tokens: Vec::new(), released: true };
        s.epilogue().edit(&[0], 0, |view| view.packs.extend([(raw().1, pack.clone())]));
    }),
    ("survives", "deleted under a release that was refused", |s| {
        s.lose(&[0, 1], 28, raw());
        let outcome = Outcome::Refused(Code::Invalid);
        s.call(0, 26, Exchange::Order { order: Order::Release, name: "raw".into(), outcome });
    }),
    ("survives", "deleted under a release that came before its put", |s| {
        s.call(0, 78, order(Order::Release, "late"));
        s.call(0, 80, put("late", 1));
        s.copy(&[0, 1], 80, bytes("late", 1), State::Saved);
        s.lose(&[0, 1], 85, bytes("late", 1));
    }),
    ("room", "refused by a rover that is alone with no cache, and has ample room", |s| {
        s.refuse_alone(401)
    }),
    ("retired", "it is still talked to", |s| s.epilogue().task(&[1], 30, "after", waiting(0))),
    ("retired", "it is given a task", |s| {
        s.epilogue().task(&[2], 20, "after", held("lander-2", [0, 0]));
    }),
    ("retired", "its task is claimed early", |s| {
        s.epilogue().task(&[0], 40, "before", held("lander-1", [1, 0]))
    }),
    ("retired", "its task is never claimed", |s| {
        s.epilogue().task(&[0], 55, "before", held("lander-2", [0, 0]))
    }),
    ("cancel", "it ran before its retry", |s| {
        s.copy(&[0], 30, Item::of("dropped", b""), State::Local);
        s.call(0, 75, order(Order::Retry, "dropped"));
    }),
    ("cancel", "it ran", |s| s.copy(&[0], 30, Item::of("dropped", b""), State::Local)),
    ("withdrawn", "served", |s| s.call(1, 90, plain_read(roll(0), None))),
    ("withdrawn", "what is built on it is served", |s| s.call(1, 90, plain_read(on_roll(0), None))),
    ("pinned", "evicted from a disk with room", |s| s.drop_the_pin(0.8)),
    ("pinned", "evicted from a full disk, while a result is kept", |s| {
        s.drop_the_pin(1.0);
        s.copy(&[2], 20, joined(), State::Accepted);
    }),
    ("pinned", "evicted for new data, while cache is kept", |s| {
        s.crowd_out_the_pin();
        s.add_cache();
    }),
    ("pinned", "never fetched", |s| s.call(0, 40, order(Order::PinOn(3), "twin"))),
    ("room", "a lander is full", |s| s.call(0, 40, refused_put("new"))),
    ("room", "refused, while cache is kept", |s| {
        s.add_cache();
        s.call(2, 40, refused_put("new"));
    }),
    ("room", "refused, though it would just fit without cache", |s| s.refuse_a_byte(2, 1)),
    ("room", "refused, and only another node is full", |s| s.refuse_a_byte(3, 0)),
    ("room", "refused, and only another put did not fit", |s| {
        s.refuse_a_byte(2, 0);
        s.call(2, 50, refused_put("newer"));
    }),
    ("room", "refused, for a result just announced", |s| {
        s.drop_a_result(90);
        s.call(2, 31, refused_put("new"));
    }),
    ("sealed", "a short list", |s| s.call(2, 17, list("raw", &[]))),
    ("sealed", "a short list, after a wipe", |s| {
        s.lose_a_frame();
        s.call(2, 87, list("frames/", &[]));
    }),
    ("sealed", "a put after the seal", |s| s.call(2, 75, put("raw-late", 1))),
    ("sealed", "a wiped node waits for ever", |s| {
        s.fault(FaultKind::Wipe, 2, 35, 36);
        s.call(2, 89, put("rare", 1));
        let outcome = Outcome::Refused(Code::Incomplete);
        s.call(2, 90, Exchange::Order { order: Order::Seal, name: "ra".into(), outcome });
    }),
    ("sealed", "refused for no reason", |s| {
        let outcome = Outcome::Refused(Code::Invalid);
        s.call(2, 20, Exchange::Order { order: Order::Seal, name: "ra".into(), outcome });
    }),
    ("sealed", "a void input is waited for", |s| {
        s.task(&[0], 16, "void", token(TaskState::Waiting))
    }),
    ("sealed", "skipped with its input", |s| s.task(&[2], 30, "join", token(TaskState::Skipped))),
    ("catch-up", "a result is served", |s| s.call(3, 65, plain_read(joined(), None))),
    ("catch-up", "caught up with nobody", |s| s.edit(&[3], 65, |view| view.catching_up = false)),
    ("finishes", "gone when it is announced, and read later", |s| {
        s.call(0, 30, Exchange::Final(joined()));
        s.call(0, 30, plain_read(joined(), Some(Code::NotHere)));
    }),
    ("finishes", "gone from a rover that took no put", |s| s.announce_in_vain(2)),
    ("finishes", "gone, for a put from before its event", |s| s.crowd_out_a_result(2, 37)),
    ("finishes", "gone from a lander, for a put", |s| s.crowd_out_a_result(0, 39)),
    ("finishes", "gone for a put, while cache is kept", |s| {
        s.crowd_out_a_result(2, 39);
        s.add_cache();
    }),
    ("finishes", "gone for a put, and never fetched", |s| {
        s.crowd_out_a_result(2, 39);
        s.entries.retain(|entry| {
            !matches!(
                entry,
                Entry::Call(Call { sent: 45_000, exchange: Exchange::Read { .. }, .. })
            )
        });
    }),
    ("finishes", "not delivered", |s| {
        s.entries.retain(|entry| {
            !matches!(entry, Entry::Call(Call { node, exchange: Exchange::Final(_), .. }) if node == "lander-2")
        });
    }),
    ("finishes", "never accepted", |s| s.task(&[0, 1], 20, "join", token(TaskState::Saved))),
    ("finishes", "never announced", |s| {
        s.entries.retain(|entry| {
            !matches!(entry, Entry::Call(Call { exchange: Exchange::Final(_), .. }))
        });
    }),
    ("readable", "gone after 9 minutes", |s| s.drop_a_result(84)),
    ("readable", "gone for a put, while cache is kept", |s| {
        s.drop_a_result_for_a_put();
        s.add_cache();
    }),
    ("stays-up", "a restart", |s| s.edit(&[1], 50, |view| view.start = "again")),
    ("stays-up", "an exit", |s| {
        s.entries.push(Entry::Exited { node: "rover-1".into(), at: 0, status: "abort".into() })
    }),
];

#[test]
fn a_sound_record_puts_every_promise_to_the_test_and_passes() {
    let mut story = Story::sound();
    story.destroy_a_home(true);
    let report = check(&story.record()).unwrap();
    assert!(
        report.is_clean() && report.verdicts.iter().all(|verdict| verdict.cases > 0),
        "{report}"
    );
}

#[test]
fn every_checker_fails_a_doctored_record() {
    for Verdict { promise, .. } in check(&Story::sound().record()).unwrap().verdicts {
        assert!(
            DOCTORED.iter().any(|(doctored, ..)| *doctored == promise),
            "{promise} has no case"
        );
    }
    for (promise, what, doctor) in DOCTORED {
        let mut story = Story::sound();
        doctor(&mut story);
        let report = check(&story.record()).unwrap();
        let verdict = report.verdicts.iter().find(|verdict| verdict.promise == *promise).unwrap();
        assert!(!verdict.violations.is_empty(), "{promise} missed: {what}\n{report}");
    }
}

#[test]
fn one_copy_is_excused_only_until_a_wipe_is_repaired() {
    let mut story = Story::sound();
    story.fault(FaultKind::Wipe, 1, 75, 76);
    story.lose(&[1], 75, raw());
    story.copy(&[1], 80, raw(), State::Saved);
    let report = check(&story.clone().record()).unwrap();
    assert!(report.is_clean(), "{report}");

    story.lose(&[1], 85, raw());
    story.copy(&[1], 90, raw(), State::Saved);
    assert!(!check(&story.record()).unwrap().is_clean());
}

#[test]
fn one_slow_last_poll_does_not_make_the_other_nodes_look_dead() {
    let mut entries = Story::sound().record();
    let polls = entries.iter_mut().filter_map(|entry| match entry {
        Entry::Call(Call { exchange: Exchange::Poll(_), got, .. }) => Some(got),
        _ => None,
    });
    *polls.last().unwrap() += 30_000;
    let report = check(&entries).unwrap();
    assert!(report.is_clean(), "{report}");
}

#[test]
fn a_lag_of_under_a_minute_is_no_violation() {
    let mut story = Story::sound();
    story.hand_on(5);
    story.pass_duty(5);
    let report = check(&story.record()).unwrap();
    assert!(report.is_clean(), "{report}");
}

#[test]
fn released_data_need_not_be_kept() {
    let mut story = Story::sound();
    story.lose(&[0, 1], 28, raw());
    assert!(!check(&story.clone().record()).unwrap().is_clean());
    story.call(0, 26, order(Order::Release, "raw"));
    let report = check(&story.record()).unwrap();
    assert!(report.is_clean(), "{report}");
}

#[test]
fn what_the_manual_allows_is_no_violation() {
    let allowed: [(&str, Doctor); 12] = [
        ("what tasks read may hold the rest of the room", |s| s.refuse_alone(400)),
        ("made during the last reads, and then listed by two", |s| s.save_at_the_end(&[0, 1])),
        ("cache stays if a put would not fit without it", |s| s.refuse_a_byte(2, 0)),
        ("a result goes after 10 minutes", |s| s.drop_a_result(90)),
        ("or sooner, for a put", Story::drop_a_result_for_a_put),
        ("a lander on a full file system refuses data", |s| {
            s.fault(FaultKind::FullDisk, 0, 79, 81);
            s.call(0, 80, refused_put("new"));
        }),
        ("a pinned copy gives way to records", |s| s.drop_the_pin(1.0)),
        ("only the input is flagged, if it made two results differ", |s| {
            s.copy(&[0, 1], 30, on_roll(1), State::Saved)
        }),
        ("an announced result gives way to a put, and is fetched", |s| s.crowd_out_a_result(2, 39)),
        ("copies that no poll saw, before a release", |s| s.release_soon(true)),
        ("a pinned copy gives way when no cache is left", Story::crowd_out_the_pin),
        ("a wiped node refuses to seal", |s| {
            s.lose_a_frame();
            let outcome = Outcome::Refused(Code::Incomplete);
            s.call(2, 87, Exchange::Order { order: Order::Seal, name: "frames/".into(), outcome });
        }),
    ];
    for (what, doctor) in allowed {
        let mut story = Story::sound();
        doctor(&mut story);
        let report = check(&story.record()).unwrap();
        assert!(report.is_clean(), "{what}\n{report}");
    }
}

#[test]
fn a_copy_is_spare_until_the_fleet_has_surely_missed_a_keeper_for_the_whole_silence() {
    use FaultKind::*;
    // The landers keep rover-1's cache, and it refuses a put at 97 s. The silence is 90 s, and
    // each end of a fault is in doubt for 100 ms.
    let violations = |kind, node: usize, from, to, more: Doctor| {
        let mut story = Story::sound();
        story.add_cache();
        story.call(2, 97, refused_put("new"));
        let nodes = [NODES[node].into()].into();
        story.entries.push(Entry::Fault(Fault { kind, nodes, from, to, doubt_ms: 100 }));
        more(&mut story);
        let verdicts = check(&story.record()).unwrap().verdicts;
        verdicts.iter().find(|verdict| verdict.promise == "room").unwrap().violations.len()
    };
    for (what, kind, node, from, to, expected) in [
        ("the rover itself is alone", Cut, 2, 1_000, NEVER, 1),
        ("a keeper is cut off for just over the silence", Cut, 1, 6_899, NEVER, 0),
        ("and for no longer than the silence", Cut, 1, 6_900, NEVER, 1),
        ("the cut ends just after the refusal", Cut, 1, 1_000, 97_101, 0),
        ("the cut may have ended", Cut, 1, 1_000, 97_100, 1),
        ("one keeper was destroyed", Destroy, 1, 6_899, NEVER, 0),
        ("one keeper was destroyed too lately", Destroy, 1, 6_900, NEVER, 1),
        ("the absent node is no keeper", Cut, 3, 1_000, NEVER, 1),
        ("a keeper's fault does not hide it", FullDisk, 1, 1_000, NEVER, 1),
    ] {
        assert_eq!(violations(kind, node, from, to, |_| {}), expected, "{what}");
    }
    let other_cache: Doctor = |s| {
        s.call(0, 80, put("other", 1));
        s.kept_by(&[0, 2, 3], 80, bytes("other", 1), State::Saved, [0, 3]);
    };
    assert_eq!(violations(Cut, 1, 1_000, NEVER, other_cache), 1, "another copy is still spare");
    let second_cut: Doctor = |s| s.fault(Cut, 1, 51, END);
    assert_eq!(violations(Cut, 1, 1_000, 50_000, second_cut), 1, "a contact between two cuts");
}

#[test]
fn an_unfinished_record_is_refused() {
    let mut record = Story::sound().record();
    record.retain(|entry| !matches!(entry, Entry::Settled(_)));
    assert!(check(&record).is_err());
}
