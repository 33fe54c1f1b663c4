"""Stories in which many clients act on a few names at once. The names of their data and plans begin with H."""

# Each closure in a loop is called before the loop goes on.

import json
import random
import time
from typing import Any, TypeVar

import ordeals
from aliases import Action, Json
from load import some, task
from nodes import Refused
from ordeals import Ordeals

STORIES = ordeals.STORIES | {"hotraw": 2, "counted": 2, "feeder": 1, "daily": 2, "twinver": 2, "rulings": 0.3}
FAULTS = ordeals.FAULTS | {"split_roll": 3, "pair_split": 4}
WITHDRAW = {"withdraw": {"reason": "wrong"}}
FEEDER_REPEATS = 6
DAILY_REPEATS = 5
T = TypeVar("T")


def zipf(r: random.Random, items: list[T]) -> T:
    """Mostly one of the first."""
    return items[min(int(r.expovariate(0.9)), len(items) - 1)]


class Hot(Ordeals):
    def __init__(self, *args: Any) -> None:
        super().__init__(*args)
        self.hot_raw: list[str] = []
        self.hot_plans: list[str] = []
        self.counted: list[tuple[str, str, str]] = []  # Each sealed story, its plan and its prefix.

    def once(self, op: str, node: str, action: Action, /, **asked: Any) -> Any:
        return self.call(op, node, action, **asked).get("got")

    def flush_data(self, node: str) -> None:
        self.quietly(lambda: self.c.post(node, "data/flush"))

    def release_story(self, node: str, s: str, prefix: str) -> None:
        self.releases.append(prefix)
        self.once("story_release", node, lambda: self.c.post(node, "releases", {"prefixes": [prefix]}), story=s)

    def post_order(self, node: str, plan: str, action: object, names: list[str] | None = None) -> Any:
        body = {"action": action, "tasks": {"names": names} if names else "all"}
        return self.c.post(node, "orders", body, plan=plan)

    def post_revision(self, node: str, plan: str, file: Json) -> Any:
        return self.c.post(node, "revisions", file, plan=plan, file="plan.json")

    def put_batch(self, node: str, data: dict[str, bytes]) -> None:
        frames = b"".join(b'%d {"name":"%s"}\n%s' % (len(each), name.encode(), each) for name, each in data.items())
        t0 = time.time()
        try:
            outcomes = json.loads(self.c.send(node, "POST", "data/batch", frames)[0])
        except Refused as refusal:
            outcomes = [{"refused": {"code": refusal.code, "message": refusal.message}}] * len(data)
        for name, outcome in zip(data, outcomes):
            refused = outcome.get("refused")
            answer = (
                {"error": refused["code"], "message": refused["message"]} if refused else {"got": outcome["stored"]}
            )
            self.note("hot_put", node=node, t0=t0, name=name, priority=None, story=name.split("/")[1], **answer)

    def story_hotraw(self, r: random.Random, s: str) -> None:
        """Two clients put, release, pin and fetch three raw names on several nodes at once."""
        prefix = f"H/{s}/"
        names = [f"{prefix}{i}" for i in range(3)]
        data = {name: random.Random(name).randbytes(r.choice([80, 3000, 60000])) for name in names}
        self.hot_raw += names
        self.releases.append(prefix)
        nodes, end = [self.rover(r), *(self.anyone(r) for _ in range(3))], time.time() + r.uniform(15, 50)
        acts = {"put": 8, "batch": 2, "release": 1.2, "pin": 0.6, "unpin": 0.8, "fetch": 0.6, "flush": 2}

        def client(r: random.Random) -> None:
            while time.time() < end and not self.stop.is_set():
                name, act = zipf(r, names), r.choices(list(acts), list(acts.values()))[0]
                node = self.anyone(r) if act in ("release", "fetch") else zipf(r, nodes)

                def post(op: str, path: str, body: Json, **asked: Any) -> None:
                    self.call(op, node, lambda: self.c.post(node, path, body), story=s, **asked)

                if act == "put":
                    priority = r.choice([None] * 6 + [5, 6, 9])
                    asked = {"name": name, "priority": priority, "story": s}
                    self.call("hot_put", node, lambda: self.c.put(node, name, data[name], priority=priority), **asked)
                elif act == "batch":
                    self.put_batch(node, data)
                elif act == "release":
                    body = r.choice([{"names": [name]}, {"names": [name]}, {"prefixes": [prefix]}])
                    post("hot_release", "releases", body, names=body.get("names", names))
                elif act in ("pin", "unpin"):
                    keep, on = act == "pin", zipf(r, nodes[::-1])
                    post("hot_pin", "pins", {"keep": keep, "names": [name], "node": on}, name=name, keep=keep, on=on)
                elif act == "fetch":
                    post("hot_fetch", "data/fetch", {"names": [name]}, name=name)
                else:
                    self.flush_data(node)
                time.sleep(r.choice([0, 0.02, 0.3, 1, 3]) * r.uniform(0.5, 1.5))

        for thread in [self.spawn(client, random.Random(r.random())) for _ in range(2)]:
            thread.join()

    def hot_census(self) -> None:
        """Who has the newest hot raw names, and what each node says of them. Copies move, so all are asked thrice."""
        while not self.done.wait(1.0):
            names, t0 = self.hot_raw[-30:], time.time()
            has: dict[str, set[str]] = {name: set() for name in names}
            said: dict[str, Json] = {name: {} for name in names}
            silent: list[str] = []
            for turn in range(3 if names else 0):
                for node in list(self.live):
                    body = {"names": names, "stale": True}
                    got = self.quietly(lambda: self.c.post(node, "datasets/lookup", body, timeout=2))
                    silent += [] if got else [node]
                    for row in got["answer"] if got else []:
                        if row["datasets"]:
                            has[row["name"]].add(node)
                            dataset = row["datasets"][0]
                            if turn == 0:
                                released = all(pack["released"] for pack in dataset["packs"])
                                said[row["name"]][node] = [dataset["state"], released]
                        elif turn == 0 and (row.get("elsewhere") or {}).get("saved"):
                            said[row["name"]][node] = ["away", False]
                if silent:
                    break
            if names:
                self.note("hot_census", t0=t0, silent=silent, has={n: sorted(has[n]) for n in names}, said=said)

    def story_counted(self, r: random.Random, s: str) -> None:
        """A seal with a count, first a wrong one, over data that is put again and released meanwhile."""
        source, home, count, reads = self.rover(r), self.planner(r), r.randint(2, 6), r.randint(2, 6)
        prefix, readers = f"H/{s}/raw/", [f"H/{s}/a/{i}" for i in range(reads)]
        tasks = [task(name, [f"{prefix}{i}"], near=source) for i, name in enumerate(readers)]
        file = {"name": f"H{s}", "tasks": [*tasks, task(f"H/{s}/all", readers, gather=True)]}
        if not (got := self.insist("counted_submit", home, lambda: self.c.submit(home, file), story=s)):
            return
        self.hot_plans.append(got["plan"])

        def put(i: int) -> Any:
            name = f"{prefix}{i}"
            data = random.Random(name).randbytes(500)
            stored = self.insist("counted_put", source, lambda: self.c.put(source, name, data), name=name, story=s)
            if r.random() < 0.6:
                self.flush_data(source)
            return stored

        def seal(claimed: int) -> Any:
            body, asked = {"prefix": prefix, "count": claimed}, {"count": claimed, "real": count, "story": s}
            return self.once("counted_seal", source, lambda: self.c.post(source, "seals", body), **asked)

        for i in range(count):
            if not put(i):
                return
            if r.random() < 0.2:
                put(r.randint(0, i))
            if r.random() < 0.15:
                self.release_story(self.anyone(r), s, prefix)
            self.dawdle(r)
        seal(count + 1)
        for turn in range(70):
            if (sealed := seal(count)) or source not in self.live:
                break
            for i in range(count if turn % 10 == 9 else 0):
                put(i)
            time.sleep(1)
        if sealed:
            self.dawdle(r)
            seal(count)
            self.note("counted_final", story=s, count=count, reads=reads, node=source, home=home)
            self.counted.append((s, got["plan"], prefix))

    def story_feeder(self, r: random.Random, s: str) -> None:
        """A standing plan reads a result that is revised, and its last repeat may be cancelled."""
        h, home, other, last = f"H/{s}", self.planner(r), self.anyone(r), FEEDER_REPEATS - 1

        def table(mark: str) -> Json:
            return {"name": f"H{s}p", "tasks": [task(f"{h}/cal", ["hot/map-0"], "arg", args=[mark])]}

        standing = {
            "name": f"H{s}s",
            "repeat": {"every": f"{7 * self.c.usual_scale}s", "variable": "n", "first": 0, "last": last},
            "tasks": [
                task(f"{h}/{{n}}/a", [f"{h}/cal"], "arg", args=["s"]),
                task(f"{h}/{{n}}/b", [f"{h}/{{n}}/a"], "arg", args=["s"]),
            ],
        }
        got = self.insist("feeder_submit", other, lambda: self.c.submit(other, table("x0")), story=s)
        if not (got and self.insist("feeder_standing", home, lambda: self.c.submit(home, standing), story=s)):
            return
        self.hot_plans += [got["plan"]] + [f"H{s}s-{n}" for n in range(FEEDER_REPEATS)]
        cancels = r.random() < 0.6
        for step in range(1, r.randint(2, 4)):
            time.sleep(r.uniform(0, 6))
            node = r.choice([other, other, home])
            self.insist(
                "feeder_revise", node, lambda: self.post_revision(node, got["plan"], table(f"x{step}")), story=s
            )
            if cancels and step == 1:
                node = self.anyone(r)
                self.insist("feeder_cancel", node, lambda: self.post_order(node, f"H{s}s-{last}", "cancel"), story=s)

    def story_daily(self, r: random.Random, s: str) -> None:
        """A standing plan near a rover reads a revised table. Its repeats get readers, orders and new homes."""
        h, home, near, soon = f"H/{s}", self.planner(r), self.rover(r), f"{3 * self.c.usual_scale}s"
        kind = r.choice(["arg", "arg", "bundled"]) if "split_roll" in self.faults else "arg"
        repeat = {"every": f"{6 * self.c.usual_scale}s", "variable": "n", "first": 0, "last": DAILY_REPEATS - 1}

        def table(mark: str) -> Json:
            return {"name": f"H{s}p", "tasks": [task(f"{h}/cal", ["hot/map-0"], "arg", args=[mark], deliver=[near])]}

        def reader(n: object) -> Json:
            return task(f"{h}/u{n}/c", [f"{h}/{n}/b"], "arg", soon, args=["u"], near=self.rover(r))

        second = self.anyone(r) if r.random() < 0.3 and "archive-1" not in self.live else near
        tasks = [
            task(f"{h}/{{n}}/a", [f"{h}/cal"], kind, soon, near=near) | ({"args": ["s"]} if kind == "arg" else {}),
            task(f"{h}/{{n}}/b", [f"{h}/{{n}}/a"], "arg", soon, args=["s"], near=second),
        ]
        standing = {"name": f"H{s}s", "repeat": repeat, "tasks": tasks}
        got = self.insist("daily_submit", home, lambda: self.c.submit(home, table("x0")), story=s)
        asked: Json = {"story": s, "count": DAILY_REPEATS}
        if not (got and self.insist("daily_standing", home, lambda: self.c.submit(home, standing), **asked)):
            return
        if r.random() < 0.3:
            node = self.anyone(r)
            self.call("daily_again", node, lambda: self.c.submit(node, standing), story=s)
        self.hot_plans += [got["plan"]] + [f"H{s}s-{n}" for n in range(DAILY_REPEATS)]
        node, readers = self.anyone(r), {"name": f"H{s}u", "repeat": repeat, "tasks": [reader("{n}")]}
        if r.random() < 0.5:
            readers = {"name": f"H{s}u", "tasks": list(map(reader, range(DAILY_REPEATS)))}
        self.insist("daily_reader", node, lambda: self.c.submit(node, readers), story=s)

        def order(node: str, n: int, action: object) -> Any:
            asked = {"story": s, "n": n, "action": action}
            return self.once("daily_order", node, lambda: self.post_order(node, f"H{s}s-{n}", action), **asked)

        acts = ["revise", *r.choices(["takeover", "cancel", "withdraw", "release", "amend", "rest"], k=r.randint(0, 3))]
        for act in r.sample(acts, len(acts)):
            time.sleep(r.uniform(0, 7))
            node, n = r.choice([home, self.anyone(r), near]), r.randrange(1, DAILY_REPEATS)
            if act == "revise":
                node = r.choice([home, home, node])
                self.insist("daily_revise", node, lambda: self.post_revision(node, got["plan"], table("x1")), story=s)
            elif act == "takeover":
                self.call("daily_takeover", node, lambda: self.c.post(node, "takeovers", plan=f"H{s}s"), story=s)
            elif act == "cancel" and order(node, n, "cancel") is not None and r.random() < 0.6:
                time.sleep(r.uniform(0, 4))
                order(node, n, "retry")
            elif act in ("withdraw", "amend"):
                order(node, n, WITHDRAW if act == "withdraw" else {"priority": 8})
            elif act == "release":
                self.release_story(node, s, f"{h}/")

    def story_twinver(self, r: random.Random, s: str) -> None:
        """One file is given to several nodes, which may have different versions of its program."""
        h, source, soon = f"H/{s}", self.rover(r), f"{4 * self.c.usual_scale}s"
        firsts, raw = [f"{h}/a0", f"{h}/a1"], f"{h}raw"
        tasks = [task(name, [raw], "bundled", soon) for name in firsts] + [
            task(f"{h}/b", firsts, "arg", soon, args=["s"])
        ]
        for node in some(r, self.live, 3):
            file = {"name": f"H{s}", "tasks": tasks}
            if got := self.once("twinver_submit", node, lambda: self.c.submit(node, file), story=s):
                self.hot_plans.append(got["plan"])
            if r.random() < 0.7:
                self.once("twinver_put", node, lambda: self.c.put(node, raw, b"raw"), story=s)
            if got and r.random() < 0.15:
                self.once(
                    "twinver_withdraw", node, lambda: self.post_order(node, got["plan"], WITHDRAW, firsts[:1]), story=s
                )
            time.sleep(r.uniform(0, 2))
        self.insist("twinver_put", source, lambda: self.c.put(source, raw, b"raw"), story=s)
        node, reader = self.anyone(r), {"name": f"H{s}u", "tasks": [task(f"{h}/c", [f"{h}/b"], "arg", args=["u"])]}
        self.insist("twinver_reader", node, lambda: self.c.submit(node, reader), story=s)

    def story_rulings(self, r: random.Random, s: str) -> None:
        """Several nodes trust and distrust one rover, and at last leave it to the checks."""
        about = self.rover(r)
        for ruling in [*r.choices(["never", "always", "by_checks"], k=r.randint(0, 2)), "by_checks"]:
            node, body = self.anyone(r), {"node": about, "trust": ruling}
            self.insist("ruling", node, lambda: self.c.post(node, "trust", body), about=about, ruling=ruling)
            self.dawdle(r)

    def fault_pair_split(self, r: random.Random, node: str) -> None:
        """Two or three nodes stay cut off together for long, so that they save results and vote."""
        self.split()
        self.stop.wait(r.uniform(3, 6))
        rovers = [name for name in self.live if name.startswith("rover")][:2] + [node] * (r.random() < 0.3)
        self.split(rovers if r.random() < 0.6 else some(r, self.live, r.choice([2, 3])))
        self.stop.wait(r.uniform(8, 20))
        self.split()

    def fault_split_roll(self, r: random.Random, node: str) -> None:
        """A new version of the bundle reaches only one side of a cut."""
        self.split(sorted({node, *some(r, self.live, r.choice([1, 2]))}))
        if self.c.version < 8:
            self.fault("roll_out", [node])
            self.c.roll_out(node)
        self.stop.wait(r.uniform(8, 18))
        self.split()
        self.stop.wait(r.uniform(2, 5))
