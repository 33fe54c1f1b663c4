#!/usr/bin/env python3
"""Shows that each check can fail: doctors a small sound record once for each, and exits 0 if all are caught."""

import hashlib
import sys
from collections.abc import Callable
from typing import Any

import check
from aliases import Json
from nodes import sha

NODES = ["lander-1", "rover-1"]
Events = dict[object, Json]
Forgery = Callable[[Events], object]


def event(op: str, at: float, node: str = "lander-1", **fields: Any) -> Json:
    return {"op": op, "t0": at, "t1": at + 0.1, "node": node, **fields}


def seen(digest: str, state: str = "accepted", flagged: bool = False) -> list[Any]:
    return ["h" + digest, state, digest, flagged, False, False]


def sound() -> Events:
    """Raw data, a task on it and a task on that, as two nodes see them at the end. Events go by a label."""
    tasks = [
        {"name": "a", "kind": "det", "inputs": ["raw/0"]},
        {"name": "b", "kind": "det", "inputs": ["a"]},
    ]
    e: Events = {
        "begin": event("begin", 0, nodes=NODES, scale=1, roomy=True, keys={}),
        "put": event("put", 1, name="raw/0", sha="R", got={}),
        "submit": event(
            "submit",
            2,
            plan={"name": "p", "tasks": tasks},
            got={"plan": "id", "name": "p"},
        ),
        "text R": event("text", 3, sha="R", text=""),
        "text A": event("text", 3, sha="A", text="a - R"),
        "text B": event("text", 3, sha="B", text="b - A"),
        "feed": event(
            "feed",
            4,
            missed=0,
            events=[
                ["a", "final", "hA", False, "id"],
                ["b", "final", "hB", False, "id"],
            ],
        ),
        "health": event("health", 4, got="start-1"),
        "end": event("end", 50, live=NODES, quiet=True, exited=[]),
    }
    for n, node in enumerate(NODES):
        plan = {
            "plan": "id",
            "name": "p",
            "counts": {"accepted": 2},
            "homes": [{"node": "lander-1"}],
        }
        e[f"plans{n}"] = event("plans", 51, node, got=[plan])
        e[f"tasks{n}"] = event(
            "tasks",
            51,
            node,
            plan="id",
            why="end",
            got={name: ["accepted", False, False, 5] for name in "ab"},
        )
        e[f"read{n}"] = event(
            "read",
            51,
            node,
            why="end",
            got={"raw/0": seen("R", "saved"), "a": seen("A"), "b": seen("B")},
        )
        e[f"rows{n}"] = event(
            "datasets",
            51,
            node,
            rows=[
                ["raw/0", "saved", False, False],
                ["a", "accepted", False, False],
                ["b", "accepted", False, False],
            ],
        )
    return e


def add(*events: Json) -> Forgery:
    return lambda e: e.update({id(each): each for each in events})


def end_as(e: Events, name: str, state: str, flagged: bool = False) -> Events:
    for n in range(2):
        e[f"tasks{n}"]["got"][name][:2] = state, flagged
    return e


def order(action: str | Json, at: float = 10) -> Json:
    return event("order", at, plan="id", action=action, names=["b"], got={})


def early_repeat(e: Events) -> None:
    plan = {
        "name": "s",
        "repeat": {"every": "60s", "last": 1},
        "tasks": [{"name": "s/{n}", "kind": "det", "inputs": []}],
    }
    add(
        event("submit", 5, plan=plan, got={"plan": "s0", "name": "s-0"}),
        event("tasks", 6, plan="s-1", why="watch", got={"s/1": ["local", False, False, 5]}),
    )(e)


def look(
    at: float,
    node: str,
    state: str = "waiting",
    epoch: int = 0,
    holder: str = "rover-1",
) -> Json:
    return event(
        "tokens",
        at,
        node,
        siege=1,
        got={"t": [state, [epoch], holder, 30, False, False, at]},
    )


def claim(at: float) -> Forgery:
    return add(
        look(10, "rover-1"),
        look(10, "lander-1"),
        look(at, "lander-1", epoch=1, holder="lander-1"),
        event("siege", 10, siege=1, side=["rover-1"], pairs=[]),
    )


def contact(epoch: int) -> Forgery:
    return add(
        look(10, "rover-1", epoch=1),
        look(10, "lander-1"),
        look(71, "lander-1", epoch=epoch),
        event("siege", 10, siege=1, side=[], pairs=[NODES]),
    )


def probe(state: str) -> Forgery:
    return add(
        event(
            "probe",
            10,
            group=NODES,
            team=False,
            name="probe",
            states=[state],
            data=["saved"],
            why=[],
        )
    )


def gate(score: int) -> Forgery:
    return lambda e: (
        e["submit"]["plan"]["tasks"][1].update(when={"input": "raw/0"}),
        add(event("score", 1, name="raw/0", score=score))(e),
    )


def printed(kind: str, word: str) -> Forgery:
    def forge(e: Events) -> None:
        e["submit"]["plan"]["tasks"][0]["kind"] = kind
        e["text A"]["text"] = f"a {word} R"
        add(event("lineage", 51, name="a", version="2", inputs=[["raw/0", "hR"]]))(e)

    return forge


def edition(used: str) -> Forgery:
    listed = {
        "best": "b",
        "editions": [{"name": "b@1", "has": 1, "lacking": 0, "lacks": [], "state": "accepted"}],
    }
    return add(
        event("editions", 51, name="b", why="end", got=listed),
        event("text", 3, sha="E", text=f"b - {used}"),
        event("read", 9, why="edition", got={"b@1": seen("E")}),
    )


def revision(mark: str) -> Forgery:
    file = {"name": "a", "tasks": [{"name": "a", "inputs": ["raw/0"], "args": [mark]}]}
    return add(
        event("revise", 10, plan="id", file=file, got={}),
        event("latest", 51, name="a", got="a"),
    )


def intent(mark: str) -> Forgery:
    ran = event("tasks", 51, plan="s", why="end", got={"s/a": ["accepted", False, False, 5]})
    output = (
        event("text", 3, sha="I", text="s/a x1"),
        event("read", 9, why="watch", got={"s/a": seen("I")}),
    )
    return add(
        event(
            "plans",
            51,
            got=[{"plan": "s", "name": "s", "counts": {"accepted": 1}, "homes": []}],
        ),
        event("intending", 5, story="s"),
        event("intent", 8, story="s", wanted={"s/a": mark}, standing=False),
        ran,
        *output,
    )


def side(mark: str) -> list[Any]:
    return seen(hashlib.sha256(f"rival/s\n{mark}\nH\n".encode()).hexdigest())


def rivals(marks: str, answer: Any, kept: str) -> Forgery:
    """Each letter is a side. Both nodes give this answer for the name, and serve the kept sides by hash."""
    return add(
        event("put", 1, name=check.RIVALS_INPUT, sha="H", got={}),
        *(event("rival", 5, node, name="rival/s", mark=mark, got={}) for node, mark in zip(NODES, marks)),
        *(event("read", 51, node, why="end", got={"rival/s": answer}) for node in NODES if answer),
        *(
            event("read", 52, node, why="end", withdrawn=True, got={"rival/s": side(mark)})
            for node in NODES
            for mark in kept
        ),
    )


def restarts(new: str, listed_from: float, *times: float) -> Forgery:
    """A node is added, and lander-1, which lists it from some time on, restarts at these times."""
    return add(
        event("fault", 5, kind="add", nodes=[new]),
        *(event("heard", at + 0.5, got={new: 0} if at >= listed_from else {}) for at in range(5, 30)),
        *(event("health", at, got=f"start-{1 + sum(at >= each for each in times)}") for at in range(5, 30)),
    )


def aged(state: str) -> Forgery:
    stages = {"first": "accepted", "aged": state}
    return add(
        *(
            event("answers", 60, node, stage=stage, got={"task a": [said, False, False, None, False]})
            for stage, said in stages.items()
            for node in NODES
        )
    )


def emptiness(later: bool | None, is_served: bool) -> Forgery:
    def answers(stage: str, empty: bool | None, more: Json) -> Json:
        return event("answers", 60, stage=stage, got={"task a id": ["accepted", False, False, empty, False], **more})

    return add(
        answers("first", False, {"read a": seen("A")}),
        answers("aged", later, {"read a": seen("A")} if is_served else {}),
    )


def replaced(*successors: str, last: str = "retry", is_revised: bool = True) -> Forgery:
    """Two nodes give one last order for a task that ends cancelled, and whose successors end in these states."""
    ends = {"s/a": "cancelled"} | {f"s/a@r{n}": state for n, state in enumerate(successors, 1)}
    return add(
        *(event("order", 10, node, plan="s", action=last, names=["s/a"], got={}) for node in NODES),
        *[event("revise", 9, plan="s", file={"name": "s"}, got={})] * is_revised,
        event("plans", 51, got=[{"plan": "s", "name": "s", "counts": {}, "homes": []}]),
        event("tasks", 51, plan="s", why="end", got={name: [state, False, False, 5] for name, state in ends.items()}),
    )


def leap(scale: int) -> Forgery:
    """Half a second at this speed lies between a standing plan and the run of a repeat that begins 60 s later."""
    return lambda e: (early_repeat(e), add(event("scale", 5.2, scale=scale), event("scale", 5.7, scale=1))(e))


def tallied(wrong: bool, flagged: bool) -> Forgery:
    def forge(e: Events) -> None:
        digest = "A" if wrong else sha(f"a\n{sha(b'')}\nR\n".encode())
        e["begin"]["bad"], e["submit"]["plan"]["tasks"][0]["kind"], e["text A"]["sha"] = ["rover-1"], "tally", digest
        for n in range(2):
            e[f"read{n}"]["got"]["a"] = seen(digest)
        end_as(e, "a", "accepted", flagged)

    return forge


def blames(node: str) -> Forgery:
    return lambda e: (e["begin"].update(bad=["rover-1"]), add(event("trust", 51, got={node: {"faulty": True}}))(e))


def upgraded(op: str, before: Json, after: Json) -> Forgery:
    return add(event(op, 5, stage="before", got=before), event(op, 6, stage="after", got=after))


def two_losses(digest: str, whole: bool = True) -> Forgery:
    before, left = {"lander-2": {"data raw/0 hR": "R"}}, {"lander-1": {"data raw/0 hR": digest}}
    return add(event("two_losses", 60, nodes=["lander-2", "lander-3"], said={}, whole=whole, before=before, left=left))


def once(state: str) -> Forgery:
    return lambda e: add(event("once", 5, name="b"))(end_as(e, "b", state))


# For these checks, a sound addition to the record and one that differs from it in one value.
PAIRS = {
    "two_copies_throughout": [add(event("census", 10, names=3, short=short)) for short in ({}, {"raw/0": ["rover-1"]})],
    "leases_hold": [claim(31), claim(29)],
    "group_goes_on": [probe("saved"), probe("waiting")],
    "agree_in_a_minute": [contact(1), contact(0)],
    "gates_hold": [gate(1), gate(0)],
    "resumes_right": [printed("steps", "012345"), printed("steps", "0122345")],
    "right_program": [printed("bundled", "v2-2"), printed("bundled", "v2-1")],
    "editions_true": [edition("A"), edition("X")],
    "latest_is_last_file": [revision("-"), revision("new")],
    "sweeps_end": [add(event("usage", 51, got={"reclaimable_bytes": size, "awaited": []})) for size in (0, 1)],
    "intent_holds": [intent("x1"), intent("x2")],
    "rivals_settle": [rivals("xy", "ambiguous", "xy"), rivals("xy", side("x"), "xy")],
    "ages_are_true": [
        add(
            event("fault", 5, kind="down", nodes=["rover-1"]),
            event("heard", 45, got={"rover-1": age}),
        )
        for age in (40, 1)
    ],
    "keepers_have_it": [add(event("keepers", 51, got={name: NODES})) for name in ("raw/0", "raw/1")],
    "repairs_end": [
        add(event("fault", 45, kind=kind, nodes=["rover-1"], names=["raw/0"])) for kind in ("repaired", "unrepaired")
    ],
    "scrub_finds_rot": [add(event("read", 9, why="scrubbed", got={"a": answer})) for answer in (seen("A"), "damaged")],
    "answers_last": [aged("accepted"), aged("waiting")],
    "empty_is_true": [emptiness(None, False), emptiness(None, True)],
    "later_put_kept": [
        add(event("release", at, names=["raw/1"], got={}), event("put", 6, name="raw/1", sha="S", got={}))
        for at in (7, 5)
    ],
    "earlier_use_met": [add(event("owed", 5, nodes=NODES, data=[name])) for name in ("raw/0", "raw/1")],
    "one_run_suffices": [once("accepted"), once("saved")],
    "wrong_results_flagged": [tallied(True, True), tallied(True, False)],
    "right_node_blamed": [blames("rover-1"), blames("lander-1")],
    "upgrade_keeps_all": [upgraded("stored", {"data raw/0 hR": "R"}, {"data raw/0 hR": digest}) for digest in "RX"],
    "third_copies_survive": [two_losses("R"), two_losses("X")],
    "load_ran_whole": [add(), add(event("crash", 5, text="KeyError"))],
}
# More such pairs, for checks that have several rules.
RULES = {
    ("wrong_results_flagged", "a right one"): [tallied(False, False), tallied(False, True)],
    ("upgrade_keeps_all", "a plan's id"): [upgraded("files", {"file p": True}, it) for it in ({"file p": True}, {})],
    ("upgrade_keeps_all", "no cache"): [
        upgraded("stored", {"data a hA": "A", "cached": cached}, {}) for cached in (["data a hA"], [])
    ],
    ("third_copies_survive", "none are made"): [two_losses("R"), two_losses("R", whole=False)],
    ("empty_is_true", "it flips"): [emptiness(False, False), emptiness(True, False)],
    ("crossed_orders_settle", "no version lives"): [replaced("accepted"), replaced("cancelled")],
    ("crossed_orders_settle", "two live"): [replaced("cancelled", "accepted"), replaced("accepted", "accepted")],
    ("crossed_orders_settle", "no revision"): [replaced("accepted"), replaced("accepted", is_revised=False)],
    ("crossed_orders_settle", "a cancel is lost"): [replaced(it, last="cancel") for it in ("cancelled", "waiting")],
    ("repeats_wait", "a short leap"): [leap(120), leap(110)],
    ("earlier_use_met", "no event"): [add(event("owed", 5, nodes=NODES, events=[name])) for name in "ac"],
    ("earlier_use_met", "no plan"): [add(event("owed", 5, nodes=NODES, plans=[name])) for name in "pq"],
    ("rivals_settle", "both sides vanish"): [rivals("xy", "ambiguous", "xy"), rivals("xy", None, "")],
    ("rivals_settle", "one side vanishes"): [rivals("xy", "ambiguous", "xy"), rivals("xy", "ambiguous", "x")],
    ("rivals_settle", "no refusal"): [rivals("xy", "ambiguous", "xy"), rivals("xy", None, "xy")],
    ("rivals_settle", "wrong bytes"): [rivals("xx", side("x"), ""), rivals("xx", side("z"), "")],
    ("nodes_stay_up", "a second restart"): [restarts("rover-90", 9, 9), restarts("rover-90", 9, 9, 10)],
    ("nodes_stay_up", "a late restart"): [restarts("rover-90", 9, 9), restarts("rover-90", 9, 20)],
    ("nodes_stay_up", "an early restart"): [restarts("rover-90", 9, 9), restarts("rover-90", 20, 9)],
    ("nodes_stay_up", "the newcomer restarts"): [restarts("rover-90", 9, 9), restarts("lander-1", 9, 9)],
}
FORGERIES: dict[str, Forgery] = {
    **{name: pair[1] for name, pair in PAIRS.items()},
    "comes_to_rest": lambda e: e["end"].update(quiet=False),
    "right_bytes": lambda e: e["text A"].update(text="a - X"),
    "one_accepted": lambda e: e["feed"]["events"].append(["a", "final", "hX", False, "id"]),
    "never_taken_back": add(
        event(
            "tasks",
            60,
            plan="id",
            why="watch",
            got={"a": ["saved", False, False, 5], "b": ["accepted", False, False, 5]},
        )
    ),
    "built_on_accepted": lambda e: e["text B"].update(text="b - X"),
    "saved_survives": lambda e: e["rows1"]["rows"].pop(),
    "confirmed_survives": add(event("put", 5, name="raw/1", sha="S", got={})),
    "listed_is_readable": lambda e: e["read1"]["got"].pop("a"),
    "pins_hold": lambda e: (
        e["rows1"]["rows"].pop(),
        add(event("pin", 5, pin={"node": "rover-1", "names": ["b"]}, got={}))(e),
    ),
    "fetches_arrive": lambda e: (
        e["rows1"]["rows"].pop(),
        e["read1"]["got"].pop("b"),
        add(event("fetch", 5, "rover-1", names=["b"], got={}))(e),
    ),
    "all_finish": lambda e: end_as(e, "b", "waiting"),
    "never_accepted": lambda e: e["submit"]["plan"]["tasks"][0].update(kind="noise", verify=True),
    "stays_failed": add(
        event(
            "tasks",
            9,
            plan="id",
            why="watch",
            got={"a": ["failed", False, False, 5], "b": ["waiting", False, False, 5]},
        )
    ),
    "no_false_flag": lambda e: end_as(e, "b", "accepted", True),
    "mismatch_flagged": add(
        event("put", 1, "rover-1", name="raw/0", sha="S", got={}),
        event("read", 5, "rover-1", why="watch", got={"raw/0": seen("S", "saved")}),
    ),
    "flags_spread": lambda e: end_as(e, "a", "accepted", True),
    "names_stay_bound": add(
        event("read", 5, why="watch", got={"raw/0": seen("R", "saved")}),
        event("put", 6, name="raw/0", sha="S", got={}),
    ),
    "withdrawn_refused": add(order({"withdraw": {"reason": "wrong"}})),
    "last_order_holds": lambda e: (
        end_as(e, "b", "cancelled"),
        add(order("cancel"), order("retry", 11))(e),
    ),
    "crossed_orders_settle": lambda e: (
        end_as(e, "b", "cancelled"),
        add(
            order("cancel"),
            order("retry", 11),
            {**order("retry", 11), "node": "rover-1"},
        )(e),
    ),
    "seals_hold": add(event("seal", 5, prefix="raw/", got={"datasets": 0})),
    "repeats_wait": early_repeat,
    "announced_is_readable": add(event("read", 5, why="feed", got={"a": "not_here"})),
    "all_announced": lambda e: e["feed"]["events"].pop(),
    "nodes_agree": lambda e: e["plans1"]["got"][0].update(counts={"accepted": 1, "saved": 1}),
    "listings_whole": lambda e: e["tasks1"]["got"].pop("b"),
    "nodes_stay_up": add(event("health", 9, got="start-2")),
    "sound_refusals": add(event("read", 5, why="watch", got={"a": "damaged"})),
}


def violations(name: str, forgery: Forgery) -> list[str]:
    forgery(events := sound())
    return check.judge(events.values())[0][name]


def main() -> int:
    alarms = {name: lines for name, lines in check.judge(sound().values())[0].items() if lines}
    for name, (addition, _) in [*PAIRS.items(), *((name, pair) for (name, _), pair in RULES.items())]:
        if lines := violations(name, addition):
            alarms[name] = lines
    print("the sound records:", alarms or "clean")
    found = {each.__name__: violations(each.__name__, FORGERIES[each.__name__]) for each in check.CHECKS}
    found |= {f"{name}, {rule}": violations(name, pair[1]) for (name, rule), pair in RULES.items()}
    missed = 0
    for label, lines in found.items():
        missed += not lines
        print(f"{label}: {lines[0] if lines else 'MISSED'}")
    return int(bool(alarms or missed))


if __name__ == "__main__":
    sys.exit(main())
