"""The workload and the observers. All that clients ask and are told goes into the record."""

# Each closure in a loop is called before the loop goes on.

import itertools
import json
import random
import threading
import time
import traceback
from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

from aliases import Action, Json
from cluster import NEWCOMERS, Cluster
from nodes import NO_ANSWER, Refused, sha

STORIES = {
    "chain": 5,
    "noisy": 2,
    "orders": 2,
    "withdraw": 1.5,
    "seal": 2,
    "release": 3,
    "clash": 1,
    "standing": 0.25,
    "tiny": 1,
    "broken": 1,
    "old": 2,
    "twin": 3,
    "bulk": 1,
    "cross": 2,
}
SETTLED = ("accepted", "skipped", "failed", "cancelled")


def task(name: str, inputs: list[str], kind: str = "det", deadline: str = "10m", **more: Any) -> Json:
    size = "300 kB" if kind == "big" else "1 kB"
    return {
        "name": name,
        "kind": kind,
        "inputs": inputs,
        "runtime": "20s",
        "output_size": size,
        "deadline": deadline,
        **more,
    }


def some(r: random.Random, items: list[str], count: int) -> list[str]:
    return r.sample(items, min(count, len(items)))


class Load(ABC):
    def __init__(
        self,
        cluster: Cluster,
        path: Path,
        seed: int,
        stories: Mapping[str, float],
        faults: Mapping[str, float],
        rate: float,
        pace: float = 1.0,
        gaze: float = 0.4,
    ) -> None:
        self.c, self.seed, self.stories, self.faults, self.rate = (
            cluster,
            seed,
            stories,
            faults,
            rate,
        )
        self._file, self._lock = path.open("w"), threading.Lock()
        self.live = list(cluster.names)
        self.stop, self.healed, self.done = (
            threading.Event(),
            threading.Event(),
            threading.Event(),
        )
        self.plans: list[str] = []
        self.files: list[Json] = []
        self.names: list[str] = []
        self.public: list[str] = []
        self.hot: list[str] = []
        self.releases: list[str] = []
        self.saved: set[str] = set()
        self._texts: set[str] = set()
        self.backups: set[str] = set()
        self.may_lose, self.not_before, self.pace, self.gaze = True, 0.0, pace, gaze

    # Recorded calls

    def note(self, op: str, **fields: Any) -> Json:
        event = {"op": op, "t0": time.time(), **fields, "t1": time.time()}
        line = json.dumps(event, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")
        return event

    def call(self, op: str, node: str, action: Action, /, **asked: Any) -> Json:
        t0 = time.time()
        try:
            asked["got"] = action()
        except Refused as refusal:
            asked.update(error=refusal.code, message=refusal.message)
        return self.note(op, node=node, t0=t0, **asked)

    def await_newcomers(self, node: str, asked: Json) -> None:
        """A node rightly refuses a call that names an added node, until it has the new fleet file."""
        named = {name for name in NEWCOMERS if f'"{name}"' in json.dumps(asked)}
        for _ in range(60 if named else 0):
            if named <= {row["node"] for row in self.quietly(lambda: self.c.get(node, "nodes")["answer"]) or []}:
                break
            time.sleep(1)

    def insist(
        self,
        op: str,
        node: str,
        action: Action,
        /,
        again: tuple[str, ...] = (
            NO_ANSWER,
            "unavailable",
            "catching_up",
            "incomplete",
            "unknown",
        ),
        **asked: Any,
    ) -> Any:
        """Repeats a call that is safe to repeat. Gives its answer, or None."""
        self.await_newcomers(node, asked)
        for _ in range(60):
            event = self.call(op, node, action, **asked)
            if event.get("error") not in again or node not in self.live:
                break
            time.sleep(1)
        return event.get("got")

    def put(
        self,
        node: str,
        name: str,
        size: int = 100,
        side: str = "",
        flush: bool = True,
        data: bytes | None = None,
    ) -> Any:
        data = data or random.Random(name + side).randbytes(size)
        self.names.append(name)
        got = self.insist("put", node, lambda: self.c.put(node, name, data), name=name, sha=sha(data))
        if flush:
            self.quietly(lambda: self.c.post(node, "data/flush"))
        return got

    def submit(self, node: str, name: str, tasks: list[Json], **more: Any) -> str:
        """Gives the plan's id, which is empty if the node did not confirm it."""
        plan = {"name": name, "tasks": tasks, **more}
        got = self.insist("submit", node, lambda: self.c.submit(node, plan), plan=plan)
        if got and "repeat" not in more:
            self.plans.append(got["plan"])
            self.files.append(plan)
            self.names += [each["name"] for each in tasks]
        return str(got["plan"]) if got else ""

    def order(self, node: str, plan: str, action: object, names: list[str] | None) -> Any:
        body = {"action": action, "tasks": {"names": names} if names else "all"}
        return self.insist(
            "order",
            node,
            lambda: self.c.post(node, "orders", body, plan=plan),
            plan=plan,
            action=action,
            names=names,
        )

    def release(self, node: str, **body: Any) -> Any:
        self.releases += body.get("names", []) + body.get("prefixes", [])
        return self.insist("release", node, lambda: self.c.post(node, "releases", body), **body)

    def describe(self, header: Json, data: bytes) -> list[Any]:
        digest = "empty" if header.get("empty") else sha(data)
        if data.startswith(b'{"score": ') and b"words" in data:
            data = json.loads(data)["words"].encode()
        if digest not in self._texts:
            self._texts.add(digest)
            self.note(
                "text",
                sha=digest,
                text=data[:4000].split(b"pad\n")[0].decode("ascii", "replace") if data[:4].isascii() else "",
            )
        return [
            header["hash"][:16],
            header["state"],
            digest,
            header.get("flagged", False),
            header["withdrawn"],
            header["provisional"],
        ]

    def read(self, node: str, names: list[str], why: str, **options: Any) -> Any:
        """A name maps to [hash, state, SHA-256, flagged, withdrawn, provisional], or to a refusal's code."""

        def action() -> Json:
            found = {}
            for at in range(0, len(names), 20):
                for name, (header, data) in self.c.read(node, names[at : at + 20], **options).items():
                    found[name] = self.describe(header["read"], data) if "read" in header else header["refused"]["code"]
            self.saved.update(name for name, seen in found.items() if isinstance(seen, list) and seen[1] != "local")
            return {name: seen for name, seen in found.items() if seen != "not_here" or why == "feed"}

        return self.call("read", node, action, why=why, **options).get("got")

    def read_side(self, node: str, name: str, digest: str, why: str) -> None:
        def action() -> Json:
            data, headers = self.c.send(node, "GET", "data", name=name, hash=digest, withdrawn=True)
            header = {
                key: headers.get(f"corvid-{key}") == "true" for key in ("flagged", "withdrawn", "provisional", "empty")
            }
            return {
                name: self.describe(
                    {
                        **header,
                        "hash": headers["corvid-hash"],
                        "state": headers["corvid-state"],
                    },
                    data,
                )
            }

        self.call("read", node, action, why=why, hash=digest[:16], withdrawn=True, name=name)

    def tasks(self, node: str, plan: str, why: str, **query: Any) -> Any:
        def action() -> Json:
            return {
                row["name"]: [
                    row["state"],
                    row["flagged"],
                    row["withdrawn"],
                    row["priority"],
                ]
                for row in self.c.rows(node, "tasks", plan=plan, **query)
            }

        return self.call("tasks", node, action, plan=plan, why=why).get("got")

    def quietly(self, action: Action) -> Any:
        try:
            return action()
        except Refused:
            return None

    def await_plan(self, node: str, plan: str, seconds: float, states: tuple[str, ...] = SETTLED) -> bool:
        end = time.time() + seconds
        while time.time() < end and not self.stop.is_set():
            rows = self.tasks(node, plan, "wait")
            if rows and all(row[0] in states for row in rows.values()):
                return True
            time.sleep(1.5)
        return False

    # Stories: each has names of its own, and shares the hot ones

    def rover(self, r: random.Random) -> str:
        rovers = [name for name in self.live if name.startswith("rover")]
        return rovers[min(int(r.expovariate(0.5)), len(rovers) - 1)]

    def anyone(self, r: random.Random) -> str:
        return r.choice(self.live)

    def planner(self, r: random.Random) -> str:
        return (
            r.choice([name for name in self.live if name.startswith("lander")] or self.live)
            if r.random() < 0.6
            else self.anyone(r)
        )

    def pipeline(
        self,
        r: random.Random,
        s: str,
        first: str = "det",
        shared: bool = True,
        **more: Any,
    ) -> tuple[str, str, list[Json], list[str]]:
        """Raw data, a result of each, a second layer and a sum. Gives the home, the plan's id, its tasks and the raw names."""
        source, home, count = self.rover(r), self.planner(r), r.randint(1, 4)
        raw = [f"raw/{source}/{s}/{i}" for i in range(count)]
        deadline = r.choice(["3m", "10m", "10m", "1h"])

        def extra() -> Json:
            return {"deliver": [self.anyone(r)]} if r.random() < 0.2 else {}

        tasks = [
            task(
                f"{s}/a/{i}",
                [raw[i]],
                first,
                deadline,
                near=r.choice([source, source, self.rover(r)]),
                **extra(),
                **more,
            )
            for i in range(count)
        ]
        for i in range(count):
            others = (
                r.sample(self.hot, min(1, len(self.hot)))
                + r.sample(self.public[-30:], min(r.randint(0, 1), len(self.public)))
                if shared
                else []
            )
            tasks.append(
                task(
                    f"{s}/b/{i}",
                    [f"{s}/a/{i}"] + others,
                    r.choice(["det"] * 6 + ["slow", "slow", "steps", "bundled"]),
                    deadline,
                    verify=r.random() < 0.1,
                    **extra(),
                )
            )
        tasks.append(
            task(
                f"{s}/sum",
                [f"{s}/b/{i}" for i in range(count)],
                "det",
                deadline,
                **extra(),
            )
        )
        early = r.randint(0, count)
        for name in raw[:early]:
            self.put(source, name, r.choice([50, 5000, 100000]))
        plan = self.submit(home, s, tasks)
        for name in raw[early:]:
            self.put(source, name, r.choice([50, 5000, 100000]))
        return home, plan, tasks, raw

    def story_chain(self, r: random.Random, s: str) -> None:
        home, plan, tasks, raw = self.pipeline(r, s, r.choice(["det", "slow", "big", "steps", "long", "bundled"]))
        if not plan:
            return
        if r.random() < 0.4 and self.await_plan(home, plan, 20):
            self.public.append(f"{s}/sum")
        if r.random() < 0.2:
            node = self.anyone(r)
            self.insist(
                "takeover",
                node,
                lambda: self.c.post(node, "takeovers", plan=plan),
                plan=plan,
            )
        if r.random() < 0.15 and all(each["kind"] != "bundled" for each in tasks):
            self.submit(self.planner(r), s, tasks)
        if r.random() < 0.3:
            node, body = (
                self.anyone(r),
                {
                    "keep": True,
                    "names": [r.choice(raw), f"{s}/sum"],
                    "node": self.anyone(r),
                },
            )
            self.insist("pin", node, lambda: self.c.post(node, "pins", body), pin=body)

    def story_noisy(self, r: random.Random, s: str) -> None:
        _home, plan, _tasks, _ = self.pipeline(r, s, r.choice(["noise", "coin"]), verify=r.random() < 0.3)
        if plan:
            time.sleep(r.uniform(0, 10))
            self.submit(
                self.planner(r),
                f"{s}-up",
                [
                    task(f"{s}/up/0", [f"{s}/sum"]),
                    task(f"{s}/up/1", [f"{s}/up/0", f"{s}/a/0"]),
                ],
            )

    def story_broken(self, r: random.Random, s: str) -> None:
        home, plan, _, _ = self.pipeline(r, s, r.choice(["fail", "flaky", "flaky"]))
        for _ in range(r.randint(0, 3) if plan else 0):
            time.sleep(r.uniform(0, 10))
            self.order(home, plan, "retry", None)

    def story_orders(self, r: random.Random, s: str) -> None:
        home, plan, tasks, _ = self.pipeline(r, s, "slow")
        node = r.choice([home, self.anyone(r)])
        for _ in range(r.randint(1, 5) if plan else 0):
            names = [each["name"] for each in r.sample(tasks, r.randint(1, len(tasks)))]
            self.order(
                node,
                plan,
                r.choice(["cancel", "cancel", "retry", {"priority": r.randint(0, 9)}]),
                names,
            )
            time.sleep(r.uniform(0, 4))
        if plan and r.random() < 0.7:
            self.order(node, plan, "retry", None)

    def story_cross(self, r: random.Random, s: str) -> None:
        """Orders cross on three nodes before the input exists. Then each retries, so every cancel is undone by its own node."""
        source, names = self.rover(r), [f"{s}/a", f"{s}/b"]
        raw = f"raw/{source}/{s}/0"
        plan = self.submit(
            self.planner(r),
            s,
            [task(names[0], [raw], near=source), task(names[1], names[:1])],
        )

        def give(node: str, priority: int, retry: bool) -> None:
            for action in ["cancel", {"priority": priority}] + ["retry"] * retry:
                self.order(node, plan, action, names)

        if plan:
            retry = r.random() < 0.7
            for thread in [self.spawn(give, node, r.randint(0, 9), retry) for node in some(r, self.live, 3)]:
                thread.join()
            self.put(source, raw)

    def story_withdraw(self, r: random.Random, s: str) -> None:
        home, plan, tasks, _ = self.pipeline(r, s)
        if not plan:
            return
        self.submit(self.planner(r), f"{s}-up", [task(f"{s}/up/0", [f"{s}/sum"])])
        self.await_plan(home, plan, r.choice([2, 20]))
        node, name = r.choice([home, self.anyone(r)]), r.choice(tasks)["name"]
        if self.order(node, plan, {"withdraw": {"reason": "wrong"}}, [name]):
            self.read(node, [each["name"] for each in tasks], "withdrawn")
            body = {"name": f"{s}-redo", "tasks": {"names": [name]}}
            if got := self.insist(
                "redo",
                node,
                lambda: self.c.post(node, "redo", body, plan=plan),
                plan=plan,
                redo=body,
            ):
                self.plans.append(got["plan"])
                self.names += [f"{s}-redo/{each['name']}" for each in tasks]

    def story_seal(self, r: random.Random, s: str) -> None:
        source, home = self.rover(r), self.planner(r)
        prefix = f"raw/{source}/{s}/"
        tasks = [task(f"{s}/a/{i}", [f"{prefix}{i}"], near=source) for i in range(5)]
        tasks += [
            task(f"{s}/all", [f"{prefix}{i}" for i in range(5)], gather=True),
            task(f"{s}/sum", [f"{s}/a/{i}" for i in range(5)], gather=True),
        ]
        first = r.random() < 0.5
        if first:
            self.submit(home, s, tasks)
        for i in r.sample(range(5), r.randint(0, 4)):
            self.put(source, f"{prefix}{i}", 2000, flush=r.random() < 0.5)
            time.sleep(r.uniform(0, 2))
        if self.insist(
            "seal",
            source,
            lambda: self.c.post(source, "seals", {"prefix": prefix, "empty": True}),
            prefix=prefix,
        ):
            self.names.append(prefix + ".sealed")
            self.put(source, f"{prefix}late")
        if not first:
            self.submit(home, s, tasks)
        self.submit(
            self.planner(r),
            f"{s}-up",
            [
                task(f"{s}/up/0", [f"{s}/sum"]),
                task(f"{s}/up/1", [f"{s}/a/0", f"{s}/a/1"], gather=True),
            ],
        )

    def story_release(self, r: random.Random, s: str) -> None:
        home, plan, _tasks, raw = self.pipeline(r, s, r.choice(["det", "slow", "big"]))
        if not plan:
            return
        up = r.random() < 0.5 and self.submit(
            self.planner(r),
            f"{s}-up",
            [task(f"up/{s}", [f"{s}/a/0", raw[0], f"late/{s}"])],
        )
        pinned = r.random() < 0.3 and {
            "keep": True,
            "names": [raw[-1]],
            "node": self.anyone(r),
        }
        node = self.anyone(r)
        if pinned:
            self.insist("pin", node, lambda: self.c.post(node, "pins", pinned), pin=pinned)
        # A keeper that needs room does not wait to hear of plans, so on tight disks all nodes must know them first.
        for other, each in itertools.product([] if self.c.roomy else list(self.live), [plan, up] if up else [plan]):
            if not self.await_plan(other, each, 60, SETTLED + ("waiting", "local", "saved")):
                return
        if r.random() < 0.5:
            self.await_plan(home, plan, 30)
        prefix = raw[0].rsplit("/", 1)[0] + "/"
        self.release(
            node,
            **r.choice(
                [
                    {"prefixes": [prefix, f"{s}/"]},
                    {"prefixes": [prefix]},
                    {"names": raw + [f"{s}/a/0"]},
                ]
            ),
        )
        time.sleep(r.uniform(0, 10))
        self.put(self.rover(r), prefix + "later")
        self.submit(self.planner(r), f"{s}-later", [task(f"{s}/later", [prefix + "later"])])
        if up:
            self.put(self.rover(r), f"late/{s}")

    def story_clash(self, r: random.Random, s: str) -> None:
        name, same = f"hot/{s}", r.random() < 0.4
        self.submit(self.planner(r), s, [task(f"{s}/a", [name]), task(f"{s}/b", [f"{s}/a"])])
        for node in r.sample(self.live, 2):
            self.put(node, name, side="" if same else node)
            time.sleep(r.choice([0, 0, 3]))
        self.submit(self.planner(r), f"{s}-up", [task(f"{s}/up", [f"{s}/b"])])

    def story_standing(self, r: random.Random, s: str) -> None:
        home, period = self.planner(r), max(60, int(8 * self.c.usual_scale))
        tasks = [
            task(f"{s}/{{n}}/a", self.hot[:1]),
            task(f"{s}/{{n}}/b", [f"{s}/{{n}}/a"]),
        ]
        if not self.submit(
            home,
            s,
            tasks,
            repeat={"every": f"{period}s", "variable": "n", "first": 0, "last": 5},
        ):
            return
        self.names += [f"{s}/{n}/{part}" for n in range(6) for part in "ab"]
        self.plans += [f"{s}-{n}" for n in range(6)]
        node = r.choice([home, self.anyone(r)])
        self.order(node, f"{s}-3..4", "cancel", None)
        if r.random() < 0.5:
            self.order(node, f"{s}-4", "retry", None)
        if r.random() < 0.4:
            other = self.anyone(r)
            self.insist(
                "takeover",
                other,
                lambda: self.c.post(other, "takeovers", plan=s),
                plan=s,
            )

    def story_old(self, r: random.Random, s: str) -> None:
        """Comes back to the oldest results: builds on one, fetches it, pins it or moves its plan."""
        if not self.public:
            return
        name, node = r.choice(self.public[: 1 + len(self.public) // 3]), self.anyone(r)
        story, act = (
            name.split("/")[0],
            r.choice(["build", "build", "fetch", "takeover", "pin"]),
        )
        if act == "build":
            self.submit(
                node,
                s,
                [task(f"{s}/a", [name, f"{story}/a/0"], deliver=[self.anyone(r)])],
            )
        elif act == "fetch":
            names = [name, f"{story}/a/0"]
            self.insist(
                "fetch",
                node,
                lambda: self.c.post(node, "data/fetch", {"names": names}),
                names=names,
            )
        elif act == "takeover":
            self.insist(
                "takeover",
                node,
                lambda: self.c.post(node, "takeovers", plan=story),
                plan=story,
            )
        else:
            body = {
                "keep": True,
                "names": [name, f"{story}/b/0"],
                "node": self.anyone(r),
            }
            self.insist("pin", node, lambda: self.c.post(node, "pins", body), pin=body)

    def story_twin(self, r: random.Random, s: str) -> None:
        """One file is given to two nodes at once with different witnesses, so that it may become two plans."""
        source = self.rover(r)
        raw = f"raw/{source}/{s}/0"
        tasks = [
            task(f"{s}/a", [raw], "slow", near=source, deliver=[self.anyone(r)]),
            task(f"{s}/b", [f"{s}/a"]),
        ]

        def submit(node: str, witnesses: list[str]) -> str:
            return self.submit(node, s, tasks, witnesses=witnesses)

        for thread in [self.spawn(submit, node, r.sample(self.c.names, 4)) for node in r.sample(self.live, 2)]:
            thread.join()
        self.put(source, raw)
        self.submit(self.planner(r), f"{s}-up", [task(f"{s}/up", [f"{s}/a", f"{s}/b"])])

    def story_tiny(self, r: random.Random, s: str) -> None:
        home = self.planner(r)
        for i in range(8):
            self.submit(
                home,
                f"{s}-{i}",
                [task(f"{s}/t/{i}", r.sample(self.hot, min(1, len(self.hot))))],
            )

    def story_bulk(self, r: random.Random, s: str) -> None:
        source = self.rover(r)
        for i in range(4):
            self.put(source, f"raw/{source}/{s}/{i}", 400000)

    def spawn(self, target: Callable[..., object], *args: Any) -> threading.Thread:
        def run() -> None:
            try:
                target(*args)
            except Exception:  # noqa: BLE001 (`load_ran_whole` reports it)
                self.note("crash", text=traceback.format_exc())

        thread = threading.Thread(target=run, daemon=True)
        thread.start()
        return thread

    # Observers

    def watch(self, node: str) -> None:
        r = random.Random(f"{self.seed}{node}")

        def pick(items: list[str], recent: int, count: int) -> list[str]:
            return list(set(r.choices(items[-recent:], k=count) + r.choices(items, k=count))) if items else []

        while not self.done.wait(self.gaze) and node in self.live:
            self.call("health", node, lambda: self.c.get(node, "health")["start"])
            self.read(node, pick(self.names, 300, 20), "watch")
            for plan in pick(self.plans, 30, 2):
                self.tasks(node, plan, "watch", limit=r.choice([3, 5000]))

    def census(self) -> None:
        """Lists what has under two copies. A copy can move while the nodes are asked, so all are asked three times."""
        while not self.done.wait(8):
            t0, nodes, where = (
                time.time(),
                list(self.live),
                {name: set[str]() for name in list(self.saved)},
            )
            try:
                for node in nodes * 3:
                    if any(
                        len(found) < 2 and not name.startswith(tuple(self.releases)) for name, found in where.items()
                    ):
                        for row in self.c.rows(node, "datasets", stale=True):
                            where.get(row["name"], set()).add(node)
            except Refused:
                continue
            self.note(
                "census",
                t0=t0,
                names=len(where),
                short={
                    name: sorted(found)
                    for name, found in where.items()
                    if len(found) < 2 and not name.startswith(tuple(self.releases))
                },
            )

    def follow(self, node: str) -> None:
        cursor = None
        while not self.done.is_set() and node in self.live:
            t0 = time.time()
            feed = self.quietly(lambda: self.c.get(node, "feed", cursor=cursor, wait_ms=2000))
            if feed:
                cursor, events = feed["cursor"], feed["events"]
                if events or feed["missed"]:
                    self.note(
                        "feed",
                        node=node,
                        t0=t0,
                        missed=feed["missed"],
                        events=[
                            [
                                e["name"],
                                e["kind"],
                                e["hash"][:16],
                                e["flagged"],
                                e["plan"],
                            ]
                            for e in events
                        ],
                    )
                    self.read(
                        node,
                        list({e["name"] for e in events if not e["flagged"]}),
                        "feed",
                        withdrawn=True,
                    )
                    for event in events:
                        if event["flagged"]:
                            self.read_side(node, event["name"], event["hash"], "feed")
            time.sleep(0.2)

    # The whole run

    @abstractmethod
    def nemesis(self) -> None: ...

    @abstractmethod
    def sleeper(self, node: str) -> None: ...

    @abstractmethod
    def split(self) -> None: ...

    def sweep(self, node: str) -> None:
        plans = self.call("plans", node, lambda: self.c.get(node, "plans")["answer"]).get("got") or []
        for plan in plans:
            for name, row in (self.tasks(node, plan["plan"], "end") or {}).items():
                if row[0] not in SETTLED:
                    self.call(
                        "why",
                        node,
                        lambda: self.c.get(node, "why", name=name)["answer"]["sentence"],
                        name=name,
                    )
        keep = ("name", "state", "flagged", "refused", "origin")
        rows = self.quietly(lambda: self.c.rows(node, "datasets", limit=333)) or []
        names = sorted(set(self.names) | {row["name"] for row in rows if row["origin"] != "log"})
        self.read(node, names, "end")
        self.read(
            node,
            [row["name"] for row in rows if row.get("withdrawn")],
            "end",
            withdrawn=True,
        )
        for row in rows:
            if row["flagged"] or row["refused"]:
                self.read_side(node, row["name"], row["hash"], "end")
        # Cache can go at any time, so only what is listed before and after the reads counts.
        still = {row["name"] for row in self.quietly(lambda: self.c.rows(node, "datasets")) or []}
        self.note(
            "datasets",
            node=node,
            rows=[[row[key] for key in keep] + [row["hash"][:16]] for row in rows if row["name"] in still],
        )
        self.call(
            "usage",
            node,
            lambda: {**self.c.get(node, "usage")["answer"], "folders": None},
        )
        self.call("trust", node, lambda: {row["node"]: row.get("trust") for row in self.c.get(node, "nodes")["answer"]})
        self.call("flags", node, lambda: self.c.rows(node, "flags", limit=7))

    def run(self, seconds: float, calm: float) -> None:
        r = random.Random(self.seed)
        self.note(
            "begin",
            nodes=self.c.names,
            scale=self.c.scale,
            roomy=self.c.roomy,
            keys=self.c.nodes,
            bad=list(self.c.bad),
            letters=list(map(sorted, self.c.letters)),
            sessions=list(map(sorted, self.c.sessions)),
        )
        self.c.start(*self.c.names)
        time.sleep(2)
        for i in range(3):
            self.put(self.rover(r), f"hot/map-{i}", 20000)
            self.hot.append(f"hot/map-{i}")
        time.sleep(2)
        for node in self.live:
            self.spawn(self.watch, node)
            self.spawn(self.follow, node)
        threads, end = [self.spawn(self.nemesis)], time.time() + seconds
        threads += [self.spawn(self.sleeper, node) for node, keys in self.c.nodes.items() if "awake" in keys]
        self.spawn(self.census)
        for number in itertools.count():
            if time.time() > end:
                break
            story = r.choices(list(self.stories), list(self.stories.values()))[0]
            threads.append(
                self.spawn(
                    getattr(self, "story_" + story),
                    random.Random(r.random()),
                    f"{story}{number}",
                )
            )
            time.sleep(r.expovariate(self.rate))
        self.stop.set()
        threads[0].join()
        self.split()
        self.healed.set()
        end = time.time() + 70
        for thread in threads:
            thread.join(max(0, end - time.time()))
        time.sleep(max(0, self.not_before - time.time()))
        self.note("calm")
        last, since, end = None, time.time(), time.time() + 4 * calm
        while time.time() < min(end, since + calm):
            time.sleep(3)
            now = [
                [
                    [plan["counts"], plan["flagged"], plan["in_doubt"]]
                    for plan in (self.quietly(lambda: self.c.get(node, "plans")) or {"answer": []})["answer"]
                ]
                for node in self.live
            ]
            if now != last:
                last, since = now, time.time()
        self.note(
            "end",
            live=self.live,
            quiet=time.time() >= since + calm,
            exited=[name for name, p in self.c.processes.items() if p.poll() is not None],
        )
        for thread in [self.spawn(self.sweep, node) for node in self.live]:
            thread.join(120)
        self.done.set()
        time.sleep(2.5)
        self.flush()

    def flush(self) -> None:
        with self._lock:
            self._file.flush()
