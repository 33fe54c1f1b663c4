"""Costs that could grow faster than a plan, or than the orders, revisions and seals that it gets."""

import json
import random
import time

from .rig import PATIENCE_S, Case, Rig, check, until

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


def reach(rig: Rig, **counts: int) -> None:
    """Waits until every node has just these counts. It asks ever less often, since that costs too."""
    began = time.monotonic()
    for node in rig.processes:
        while True:
            status, body = rig.send(node, "GET", "status", plan="p", stale="true")
            found = json.loads(body)["answer"]["counts"] if status == 200 else {}
            if {state: count for state, count in found.items() if count} == counts:
                break
            waited = time.monotonic() - began
            check(waited < PATIENCE_S, found)
            time.sleep(max(0.2, waited / 10))


def chain(rig: Rig, depth: int) -> None:
    """One chain, run to its end. Each step has its first input, and so is short of the other."""
    begin(rig)
    rig.put(ROVER, ["map", "s/0"])
    rows = (f"s/{i + 1},k,map s/{i},1ms,20 B,20h,{ROVER}\n" for i in range(depth))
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


def give_orders(rig: Rig, tasks: int, count: int) -> None:
    """Each is for one task. Every other one cancels it."""
    for turn, task in enumerate(
        random.Random(count).sample(range(1, tasks + 1), count)
    ):
        action = {"priority": turn % 10} if turn % 2 else "cancel"
        order = {"tasks": {"names": [f"t/{task}"]}, "action": action}
        check(rig.call(HOME, "POST", "orders", order, plan="p")["tasks"] == 1, order)


def orders(rig: Rig, count: int) -> None:
    """Single orders for a fifth of the waiting tasks, which lend their urgency to as many others."""
    begin(rig)
    tasks = 5 * count
    each = {"i": f"1..{tasks}"}
    first = block("a/{i}", "raw/{i}", each=each, near=ROVER)
    submit(rig, first, block("t/{i}", "a/{i}", each=each, near=ROVER))
    reach(rig, waiting=2 * tasks)
    with rig.timed("give"):
        give_orders(rig, tasks, count)
        cancelled = (count + 1) // 2
        reach(rig, waiting=2 * tasks - cancelled, cancelled=cancelled)


def revised_orders(rig: Rig, count: int) -> None:
    """Single orders for a revised plan of 500 times as many tasks."""
    begin(rig)
    tasks = 500 * count
    many = block("t/{i}", "raw/{i}", each={"i": f"1..{tasks}"}, near=ROVER)
    submit(rig, many, block("tuned", "raw/0", args=["0"]))
    file = text(many, block("tuned", "raw/0", args=["1"]))
    rig.call(HOME, "POST", "revisions", file, plan="p", file="p.json")
    with rig.timed("give"):
        give_orders(rig, tasks, count)
        cancelled = (count + 1) // 2
        reach(rig, waiting=tasks - cancelled, cancelled=cancelled + 1)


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


def sealed_rows(rig: Rig, count: int) -> None:
    """Seals that each leave out the inputs of 100 CSV rows."""
    begin(rig)
    lines = (
        f"r/{i},k,raw/{i // 100}/{i},40s,20 B,20h,{ROVER}\n"
        for i in range(100 * count + 1)
    )
    plan = "name,kind,inputs,runtime,output_size,deadline,near\n" + "".join(lines)
    rig.call(HOME, "POST", "plans", plan.encode(), file="p.csv")
    reach(rig, waiting=100 * count + 1)
    with rig.timed("seal"):
        for folder in range(count):
            rig.call(
                ROVER,
                "POST",
                "seals",
                {"prefix": f"raw/{folder}/", "empty": True, "count": 0},
            )
        reach(rig, waiting=1, skipped=100 * count)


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


def doubts(rig: Rig, count: int) -> None:
    """The only node with slots is distrusted, so each of its results comes to be in doubt."""
    begin(rig, slots=4)
    rig.call(HOME, "POST", "trust", {"node": ROVER, "trust": "never"})
    with rig.timed("run"):
        submit(rig, block("r/{i}", each={"i": f"1..{count}"}, near=ROVER))
        reach(rig, accepted=count)
        until(lambda: rig.ask(HOME, "status", plan="p")["in_doubt"] == count, 1)


CASES = {
    "doubts": Case(doubts, 3_000),
    "chain": Case(chain, 5_000),
    "rows": Case(rows, 20_000),
    "template": Case(template, 20_000),
    "orders": Case(orders, 2_000),
    "revised-orders": Case(revised_orders, 40),
    "revisions": Case(revisions, 30),
    "seals": Case(seals, 500),
    "sealed-rows": Case(sealed_rows, 200),
    "shared": Case(shared, 20_000),
}
