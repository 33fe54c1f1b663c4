"""Doctored records for the checks of views, hot stories and crowds. doctor.py runs them."""

import copy
from collections.abc import Callable
from typing import Any

from aliases import Json
from check_crowd import PER_FOLDER
from check_views import ALL_HAVE_THREE
from forgery import NODES, Events, Forgery, add, event, seen
from hot import FEEDER_REPEATS, WITHDRAW

LANDERS = ["lander-1", "lander-2", "lander-3"]
X = "H/s/x"
Pairs = dict[tuple[str, str], list[Forgery]]


def row(state: str = "accepted", **marks: Any) -> Json:
    keys = ("flagged", "withdrawn", "replaced", "outdated", "cancelled", "overridden", "in_doubt", "empty", "here")
    return dict.fromkeys(keys, False) | {"state": state, "final": state == "accepted"} | marks


def view(rows: Json, node: str = "lander-1", at: float = 52, plan: str = "h", **changes: Any) -> Json:
    """A view in which each accepted task is served without marks. A content's SHA-256 is its name."""
    reads = {
        name: ["h", "accepted", [], name] if it["state"] == "accepted" else "not_here" for name, it in rows.items()
    }
    keyed, counts = {f"{name} {plan}": it for name, it in rows.items()}, {"accepted": len(rows)}
    status = {"name": "Hs", "counts": counts, "edition_of": None} | dict.fromkeys(row(), 0)
    got: Json = dict.fromkeys(("batch", "batch_after", "lenient", "single"), reads)
    for prefix in ("", "latest_"):
        got |= {f"{prefix}rows": keyed, f"{prefix}status": status, f"{prefix}selection": counts}
    got |= {"listed": {name: [] for name in rows}, "inputs": {}, "why": {}, "still": True}
    return event("view", at, node, plan=plan, why="end", got=copy.deepcopy(got | changes))


def ending(rows: Json, *more: Json, words: Json | None = None, **changes: Any) -> Forgery:
    """Both nodes end with these rows."""
    texts = [
        event("view_text", 3, sha=name, text=f"{name} {text}")
        for name, text in (dict.fromkeys(rows, "") | (words or {})).items()
    ]
    return add(*(view(rows, node, **changes) for node in NODES), *texts, *more)


def audit(what: str, got: Any, node: str = "lander-1", **about: Any) -> Json:
    return event(f"audit_{what}", 52, node, why="end", got=got, **about)


def call(op: str, at: float = 5, **asked: Any) -> Json:
    answer: Json = {} if "error" in asked else {"got": {}}
    return event(op, at, story="s", **answer | asked)


def refusal(op: str, code: str, at: float = 6, **asked: Any) -> Json:
    return call(op, at, error=code, message=code, **asked)


def held(*nodes: str, name: str = X) -> list[Json]:
    return [audit("data", [{"name": name, "hash": "h", "counts": True, "kept": True}], node) for node in nodes]


def both(forge: Callable[[Any], Forgery], sound: Any, broken: Any) -> list[Forgery]:
    return [forge(sound), forge(broken)]


def marked(**marks: Any) -> list[Forgery]:
    return [ending({X: row()}), ending({X: row(**marks)})]


def built_on(given: Json, made: Json) -> Forgery:
    return ending({"H/s/i": row(**given), X: row(**made)}, inputs={X: ["H/s/i"]})


def thirds(copies: int, lacking: int, roomy: bool = True) -> Forgery:
    def forge(e: Events) -> None:
        e["end"]["live"], e["begin"]["roomy"] = LANDERS, roomy
        unsaved = {"third_copies": ALL_HAVE_THREE | {"lacking_bytes": lacking}, "datasets": 0, "keepers": []}
        add(view({}), *held(*LANDERS[:copies]), audit("unsaved", unsaved))(e)

    return forge


def metrics(line: str) -> Forgery:
    plan = {"counts": {"accepted": 2}, "flagged": 0, "withdrawn": 0, "outdated": 0, "late": 0}
    return add(audit("metrics", ['corvid_tasks{plan="p",state="accepted"} 2', line]), audit("plans", [plan]))


def started_alone(answer: Any) -> Forgery:
    steps = [
        event("fault", at, kind=kind, nodes=["lander-1"]) for at, kind in ((5, "split"), (6, "starting"), (9, "heal"))
    ]
    return add(*steps, event("read", 7, why="watch", got={"a": answer}))


def unconfirmable(*events: Json) -> Forgery:
    plan = {"name": "n", "tasks": [{"name": "n", "kind": "noise", "verify": True, "inputs": []}]}
    return add(
        event("submit", 2, plan=plan, got={"plan": "n", "name": "n"}), event("text", 3, sha="N", text="n -"), *events
    )


def census(holders: list[str], state: str = "local", released: bool = False) -> Forgery:
    listing = event("hot_census", 9, silent=[], has={X: holders}, said={X: {"lander-1": [state, released]}})
    return add(call("hot_put", name=X, priority=None), listing, *held(*NODES))


def family(first: Json, text: str = "x1 R", finding: str = "1", **changes: Any) -> Forgery:
    """The last file has a finding, and a task that it gates."""
    name = "H/s/k"
    tasks = [{"name": name, "kind": "arg", "args": ["x1"], "inputs": ["H/raw"]}]
    tasks.append({"name": "H/s/s", "kind": "score", "args": [finding]})
    return ending(
        {name: first},
        call("family", varies=False, sealed=False),
        call("family_put", name="H/raw", sha="R"),
        call("family_final", confirmed=True, files=[{"tasks": tasks}]),
        audit("latest", name, name=name),
        words={name: text},
        **changes,
    )


def counted(second: str = "skipped", unread: int = 0, listed: str = "0") -> Forgery:
    return ending(
        {"H/s/a/0": row(), "H/s/a/1": row(second), "H/s/all": row()},
        call("counted_submit"),
        call("counted_final", count=1, reads=2, home="lander-1"),
        audit("unread", {"sealed": unread}, story="s"),
        audit("seal", listed, story="s"),
    )


def feeder(last: str, *more: Json) -> Forgery:
    rows = {f"H/s/{n}/{part}": row() for n in range(FEEDER_REPEATS) for part in "ab"}
    return ending(rows | {f"H/s/{FEEDER_REPEATS - 1}/b": row(last)}, call("feeder_standing"), *more)


def daily(first: Json, *more: Json, used: str = "H/s/0/a") -> Forgery:
    words = {"H/s/0/b": f"s {used}", "loser": ""}
    return ending({"H/s/0/a": first, "H/s/0/b": row()}, call("daily_standing", count=1), *more, words=words)


def one_file(last: Json, *more: Json, **marks: Any) -> Forgery:
    rows = {f"H/s/{key}": row(**marks) for key in ("a0", "a1", "b")}
    return ending(rows | {"H/s/c": last}, call("twinver_submit", got={"plan": "h"}), *more)


def crowd(
    *more: Json, on: list[str] = NODES, state: str = "saved", flagged: bool = False, odd: Json | None = None
) -> Forgery:
    got = {"rows": [["f/0", state, flagged]], "odd": odd or {}}
    return add(*(event("crowd_inventory", 51, node, got=got) for node in on), *more)


def crowded(op: str, got: Any, at: float = 5, **asked: Any) -> Json:
    return event(f"crowd_{op}", at, folder="f/", got=got, **asked)


PUT = crowded("put", {"stored": 1}, part=[0, 1])
CLASH = crowded("clash", {"stored": 1}, name="f/0")
STALE: Json = {"replaced": True}
WITHDRAWN: Json = {"withdrawn": True}
# For each rule of each check, a sound addition to the record and one that breaks the rule.
RULES: Pairs = {
    ("batch_is_single", "a refusal"): both(
        lambda it: ending({X: row("waiting")}, single={X: it}), "not_here", "withdrawn"
    ),
    ("marks_agree", "withdrawn and served"): marked(withdrawn=True),
    ("marks_agree", "a flag"): marked(flagged=True),
    ("marks_agree", "final"): marked(final=False),
    ("marks_agree", "a lookup"): both(
        lambda it: ending({X: row()}, listed={X: [row(hash="h", outdated=it)]}), False, True
    ),
    ("marks_agree", "here"): both(lambda it: ending({X: row("saved", here=it)}), False, True),
    ("counts_agree", "a state"): marked(state="saved"),
    ("counts_agree", "a mark"): marked(overridden=True),
    ("counts_agree", "the selection"): both(lambda it: ending({X: row()}, latest_selection={"accepted": it}), 1, 2),
    ("counts_agree", "stuck"): both(
        lambda it: ending({X: row()}, stuck={"stuck": it, "local": 0, "saved": 0}, stuck_rows={}), 0, 1
    ),
    ("marks_stay", "a withdrawal"): both(
        lambda it: ending({X: row(**it)}, view({X: row(**WITHDRAWN)}, at=9)), WITHDRAWN, {}
    ),
    ("rows_agree", "a mark"): both(lambda it: add(view({X: row()}), view({X: row(**it)}, "rover-1")), {}, STALE),
    ("rows_agree", "a missing row"): [ending({X: row()}), add(view({X: row()}))],
    ("rows_agree", "the latest"): both(
        lambda it: ending({}, audit("latest", X, name=X), audit("latest", it, "rover-1", name=X)), X, "y"
    ),
    ("rows_agree", "rulings"): both(
        lambda it: ending(
            {}, audit("nodes", [{"node": "r"}]), audit("nodes", [{"node": "r", "trust": {"ruling": it}}], "rover-1")
        ),
        "by_checks",
        "never",
    ),
    ("marks_spread", "withdrawn"): [built_on(WITHDRAWN, WITHDRAWN), built_on(WITHDRAWN, {})],
    ("marks_spread", "outdated"): [built_on(STALE, {"outdated": True}), built_on(STALE, {})],
    ("marks_spread", "no cause"): [built_on({}, {}), built_on({}, {"outdated": True})],
    ("feed_marks", "revised"): both(lambda it: ending({X: row()}, audit("feed", [[X, "h", it]])), [], ["revised"]),
    ("metrics_agree", "late"): both(metrics, 'corvid_late_tasks{plan="p"} 0', 'corvid_late_tasks{plan="p"} 1'),
    ("third_copies_are_told", "a false all-clear"): [thirds(2, 1, roomy=False), thirds(2, 0, roomy=False)],
    ("third_copies_are_told", "none is made"): [thirds(3, 0), thirds(2, 1)],
    ("third_copies_are_told", "a false warning"): [thirds(3, 0), thirds(3, 1)],
    ("nothing_stays_unsaved", "a dataset"): both(
        lambda it: add(audit("unsaved", {"datasets": it, "keepers": []})), 0, 1
    ),
    ("unsynced_serves_nothing", "a result"): both(started_alone, "catching_up", seen("A")),
    ("unconfirmed_not_announced", "an event"): [
        unconfirmable(),
        unconfirmable(event("feed", 5, missed=0, events=[["n", "delivered", "hN"]])),
    ],
    ("unconfirmed_not_announced", "a read"): both(
        lambda it: unconfirmable(event("read", 5, why="watch", provisional=it, got={"n": seen("N", "saved")})),
        True,
        False,
    ),
    ("hot_puts_outlive_releases", "no copy"): [census(["lander-1"]), census([])],
    ("hot_puts_outlive_releases", "one copy"): [census(NODES, "saved"), census(["lander-1"], "saved")],
    ("hot_puts_outlive_releases", "it reads released"): [census(NODES), census(NODES, released=True)],
    ("hot_puts_outlive_releases", "the end"): both(
        lambda at: add(call("hot_put", name=X, priority=None), call("hot_release", at, names=[X])), 6, 4
    ),
    ("hot_pins_hold", "no copy"): both(
        lambda it: add(call("hot_pin", name=X, keep=True, on="rover-1"), *held(it)), "rover-1", "lander-1"
    ),
    ("hot_refusals_are_sound", "a put"): both(
        lambda it: add(call("hot_put", name=X, priority=it), refusal("hot_put", "invalid", name=X, priority=6)), 9, 6
    ),
    ("hot_refusals_are_sound", "a fetch"): both(lambda it: add(refusal("hot_fetch", it)), "unavailable", "invalid"),
    ("hot_one_accepted", "an event"): both(
        lambda it: ending({X: row()}, event("feed", 5, missed=0, events=[[X, "final", it]])), "h", "g"
    ),
    ("hot_no_false_flag", "nothing varies"): both(
        lambda it: ending({X: row(flagged=True)}, call("family", varies=it)), True, False
    ),
    ("hot_withdrawals_hold", "it is lost"): both(
        lambda it: ending({X: row(**it)}, call("family_order", action=WITHDRAW, names=[X])), WITHDRAWN, {}
    ),
    ("families_end_right", "an outdated result"): [family(row()), family(row(outdated=True))],
    ("families_end_right", "old arguments"): [family(row()), family(row(), "x0 R")],
    ("families_end_right", "other inputs"): [family(row()), family(row(), "x1 S")],
    ("families_end_right", "a shut gate"): [family(row()), family(row(), finding="0")],
    ("families_end_right", "no bytes"): [family(row()), family(row(), lenient={"H/s/k": "not_here"})],
    ("families_end_right", "a refusal"): both(
        lambda it: add(call("family_final", confirmed=False), refusal("family_revise", it, why="last")),
        "only leaves tasks out",
        "invalid",
    ),
    ("counted_seals_hold", "a wrong count"): both(
        lambda it: add(call("counted_seal", count=it, real=2, got={"datasets": 2})), 2, 3
    ),
    ("counted_seals_hold", "a refusal"): both(
        lambda it: add(call("counted_put"), refusal("counted_seal", "invalid", count=it, real=2)), 3, 2
    ),
    ("counted_seals_hold", "a reader waits"): [counted(), counted("waiting")],
    ("counted_seals_hold", "unread"): [counted(), counted(unread=1)],
    ("counted_seals_hold", "the list"): [counted(), counted(listed="0 1")],
    ("feeders_repeat", "one is left out"): both(feeder, "accepted", "cancelled"),
    ("feeders_repeat", "a cancel is lost"): both(lambda it: feeder(it, call("feeder_cancel")), "cancelled", "waiting"),
    ("dailies_end_right", "one waits"): [daily(row()), daily(row("waiting"))],
    ("dailies_end_right", "two plans"): both(
        lambda it: daily(row(), view({"H/s/0/a": row(it)}, plan="twin")), "cancelled", "accepted"
    ),
    ("dailies_end_right", "a losing input"): [daily(row()), daily(row(), used="loser")],
    ("dailies_end_right", "a withdrawal is lost"): both(
        lambda it: daily(row(**it), call("daily_order", n=0, action=WITHDRAW)), WITHDRAWN, {}
    ),
    ("one_file_is_accepted_once", "two plans"): both(
        lambda it: one_file(row(), view({"H/s/b": row(it)}, plan="twin")), "cancelled", "accepted"
    ),
    ("one_file_is_accepted_once", "a reader waits"): [one_file(row()), one_file(row("waiting"))],
    ("one_file_is_accepted_once", "a withdrawal stops short"): both(
        lambda it: one_file(row(**it), call("twinver_withdraw"), **WITHDRAWN), WITHDRAWN, {}
    ),
    ("crowd_has_its_copies", "a lander lacks one"): [crowd(PUT), crowd(PUT, on=["rover-1"])],
    ("crowd_has_its_copies", "an earlier release"): both(
        lambda at: crowd(PUT, crowded("release", {}, at), on=[]), 6, 4
    ),
    ("crowd_has_its_copies", "unsaved"): [crowd(), crowd(state="local")],
    ("crowd_has_right_bytes", "wrong"): both(lambda it: crowd(CLASH, odd={"f/0": it}), "other", "wrong"),
    ("crowd_has_right_bytes", "no clash"): [crowd(CLASH, odd={"f/0": "ambiguous"}), crowd(odd={"f/0": "ambiguous"})],
    ("crowd_names_stay_bound", "a refusal"): [crowd(PUT), crowd(crowded("put", {"name_taken": 1}, part=[0, 1]))],
    ("crowd_names_stay_bound", "other bytes"): both(
        lambda it: crowd(crowded("rebind", {it: 1})), "name_taken", "stored"
    ),
    ("crowd_names_stay_bound", "listed twice"): both(lambda it: crowd(crowded("list", it)), [], ["f/0"]),
    ("crowd_names_stay_bound", "no flag"): [crowd(CLASH, flagged=True), crowd(CLASH)],
    ("crowd_seals_count_all", "short"): both(
        lambda it: crowd(crowded("seal", {"datasets": it})), PER_FOLDER, PER_FOLDER - 1
    ),
    ("crowd_uses_are_met", "a plan"): both(
        lambda it: crowd(crowded("plan", {}, name="p", inputs=["f/0"]), crowded("counts", {it: 1}, name="p")),
        "accepted",
        "waiting",
    ),
    ("crowd_uses_are_met", "a pin"): both(
        lambda it: crowd(crowded("pin", {}, name="f/0", on="rover-1"), on=it), NODES, NODES[:1]
    ),
}
