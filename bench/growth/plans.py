"""Costs that could grow faster than a plan, or than the orders, revisions and seals that it gets."""

import json
import random

from .rig import Case, Rig, check, until

HOME, OTHER, ROVER = "lander-1", "lander-2", "rover-1"


def begin(rig: Rig, slots: int = 1) -> None:
    rig.init({HOME: 0, OTHER: 0, ROVER: slots})
    rig.start()


def block(name: str, *inputs: str, **keys: object) -> dict[str, object]:
    estimates = {"runtime": "1ms", "output_size": "20 B", "deadline": "20h"}
    return {"name": name, "kind": "k", "inputs": inputs, **estimates, **keys}


def text(*blocks: object, name: str = "p") -> bytes:
    return json.dumps({"name": name, "tasks": blocks}).encode()


def submit(rig: Rig, *blocks: object, name: str = "p") -> None:
    rig.call(HOME, "POST", "plans", text(*blocks, name=name), file="p.json")


def reach(rig: Rig, plan: str = "p", every_s: float = 0.5, **counts: int) -> None:
    """Waits until every node has just these counts."""

    def has_them(node: str) -> bool:
        status, body = rig.send(node, "GET", "status", plan=plan, stale="true")
        found = json.loads(body)["answer"]["counts"] if status == 200 else {}
        return {state: count for state, count in found.items() if count} == counts

    for node in rig.processes:
        until(lambda: has_them(node), every_s)  # noqa: B023


def chain(rig: Rig, depth: int) -> None:
    """One chain, run to its end."""
    begin(rig)
    rig.put(ROVER, ["step/0"])
    rows = (f"step/{i + 1},k,step/{i},1ms,20 B,20h,{ROVER}\n" for i in range(depth))
    plan = "name,kind,inputs,runtime,output_size,deadline,near\n" + "".join(rows)
    with rig.timed("run"):
        rig.call(HOME, "POST", "plans", plan.encode(), file="p.csv")
        reach(rig, accepted=depth)


def rows(rig: Rig, count: int) -> None:
    """CSV rows, each with estimates and a deadline of its own, run to the end."""
    begin(rig, slots=4)
    draw = random.Random(count)
    lines = (
        f"r/{i},k,,{draw.randint(1, 3)}ms,{draw.randint(20, 999)} B,{70_000 + i % 9973}s\n"
        for i in range(count)
    )
    plan = "name,kind,inputs,runtime,output_size,deadline\n" + "".join(lines)
    with rig.timed("run"):
        rig.call(HOME, "POST", "plans", plan.encode(), file="p.csv")
        reach(rig, accepted=count)


def template(rig: Rig, count: int) -> None:
    """The same work as `rows`, in one block."""
    begin(rig, slots=4)
    with rig.timed("run"):
        submit(
            rig,
            block(
                "r/{i}", each={"i": f"1..{count}"}, runtime="2ms", output_size="500 B"
            ),
        )
        reach(rig, accepted=count)


def orders(rig: Rig, count: int) -> None:
    """Single orders, each for one of ten times as many waiting tasks."""
    begin(rig)
    tasks = 10 * count
    submit(rig, block("t/{i}", "raw/{i}", each={"i": f"1..{tasks}"}, near=ROVER))
    reach(rig, waiting=tasks)
    chosen = random.Random(count).sample(range(1, tasks + 1), count)
    with rig.timed("give"):
        for turn, task in enumerate(chosen):
            action = {"priority": turn % 10} if turn % 2 else "cancel"
            order = {"tasks": {"names": [f"t/{task}"]}, "action": action}
            rig.call(HOME, "POST", "orders", order, plan="p")
        cancelled = (count + 1) // 2
        reach(rig, waiting=tasks - cancelled, cancelled=cancelled)


def revisions(rig: Rig, count: int) -> None:
    """Revisions of one plan, each of which changes one task and so the gather too."""
    begin(rig)

    def blocks(turn: int) -> list[object]:
        return [
            block("t/{i}", "raw/{i}", each={"i": "1..1000"}, near=ROVER),
            block("tuned", "raw/0", args=[str(turn)]),
            block("sum", "tuned", "t/{1..10}"),
        ]

    submit(rig, *blocks(0))
    with rig.timed("revise"):
        for turn in range(1, count + 1):
            file = text(*blocks(turn))
            made = rig.call(HOME, "POST", "revisions", file, plan="p", file="p.json")
            check((made["kept"], made["to_run"]) == (1000, 2), made)
    with rig.timed("status of all"):
        plans = rig.ask(HOME, "plans", latest="true")
    check(len(plans) == count + 1, f"{len(plans)} plans")
    with rig.timed("status of one"):
        for _ in range(10):
            counts = rig.ask(HOME, "status", plan="p", latest="true")["counts"]
            check((counts["waiting"], counts["cancelled"]) == (1002, 0), counts)


def seals(rig: Rig, count: int) -> None:
    """Seals that each leave out half of 40 names which one waiting gather reads."""
    begin(rig)
    inputs = f"raw/{{1..{count}}}/{{1..40}}"
    submit(rig, block("all", inputs, gather=True, near=ROVER))
    reach(rig, waiting=1)
    with rig.timed("seal"):
        for folder in range(1, count + 1):
            rig.put(ROVER, (f"raw/{folder}/{i}" for i in range(1, 21)))
            rig.call(ROVER, "POST", "seals", {"prefix": f"raw/{folder}/", "count": 20})
        reach(rig, accepted=1)
    made = rig.ask(ROVER, "lineage", name="all")
    check(len(made["inputs"]) == 20 * count, len(made["inputs"]))


def shared(rig: Rig, count: int) -> None:
    """One seal that leaves out 95 of the 100 inputs which all gathers share."""
    begin(rig)
    each = {"i": f"1..{count}"}
    submit(
        rig,
        block("g/{i}", "raw/{i}", "lib/{1..100}", each=each, gather=True, near=ROVER),
    )
    reach(rig, waiting=count)
    rig.put(ROVER, (f"lib/{i}" for i in range(1, 6)))
    with rig.timed("seal"):
        rig.call(ROVER, "POST", "seals", {"prefix": "lib/", "count": 5})
    rig.stop(ROVER)
    with rig.timed("start"):
        rig.start(ROVER)
    rig.put(ROVER, ["raw/7"])
    reach(rig, waiting=count - 1, accepted=1)
    made = rig.ask(ROVER, "lineage", name="g/7")
    check(len(made["inputs"]) == 6, made)


CASES = {
    "chain": Case(chain, 5_000),
    "rows": Case(rows, 20_000),
    "template": Case(template, 20_000),
    "orders": Case(orders, 2_000),
    "revisions": Case(revisions, 30),
    "seals": Case(seals, 500),
    "shared": Case(shared, 20_000),
}
