"""The faults, and the probes of promises 4 and 5, which need the links to stay as they are for a while."""

# Each closure in a loop is called before the loop goes on.

import itertools
import random
import signal
import threading
import time
from collections.abc import Collection
from typing import Any

import tokens
from aliases import Action, Json
from cluster import NEWCOMERS
from crossings import Crossings
from load import some, task

FAULTS = {
    "split": 4,
    "long_split": 1,
    "mesh": 2,
    "ferry": 1.5,
    "snip": 1.5,
    "mute": 1,
    "stutter": 1,
    "kill": 3,
    "stop": 1.5,
    "pause": 1,
    "takeover_crash": 1,
    "throttle": 1,
    "roll_out": 1,
    "fill": 3,
    "siege": 2,
    "add": 1,
    "clock": 1,
    "leap": 4,
    "silent_rot": 1,
    "wipe": 1,
    "rollback": 1.5,
    "hidden_loss": 1.5,
    "rot": 1,
    "destroy": 0.4,
    "retire": 0.4,
    "vanish": 0.4,
}
LOSSES = ("wipe", "rollback", "hidden_loss", "rot", "silent_rot", "destroy", "retire", "vanish")
SOL = 88775


class Faults(Crossings):
    def __init__(self, *args: Any) -> None:
        super().__init__(*args)
        self.power = threading.Lock()
        self.filled: set[str] = set()

    def fault(self, kind: str, nodes: list[str], **more: Any) -> None:
        self.note("fault", kind=kind, nodes=nodes, **more)

    def split(self, side: Collection[str] = (), close: bool = True) -> None:
        """Cuts a side off from all other nodes. With none, it heals all links."""
        self.c.cut([(a, b) for a in side for b in self.c.names if b not in side], close)
        self.fault("split" if side else "heal", list(side))

    def side(self, r: random.Random) -> list[str]:
        return (
            r.choice(self.teams())
            if self.teams() and r.random() < 0.5
            else some(r, self.live, r.choice([0, 1, 1, 2, 3, 4]))
        )

    def halt(self, nodes: list[str], kind: str) -> None:
        self.fault(kind, nodes)
        for node in self.c.kill(*nodes, how=signal.SIGTERM if kind == "stop" else signal.SIGKILL):
            self.note("exited", node=node)
        self.fault("down", nodes)

    def restart(self, nodes: list[str], kind: str = "kill", between: Action = lambda: None) -> None:
        with self.power:
            self.halt(nodes, kind)
            between()
            self.fault("starting", nodes)
            self.c.start(*nodes)
            self.fault("started", nodes, after=kind)

    def sleeper(self, node: str) -> None:
        """Switches the node off and on at its stated hours."""
        r = random.Random(f"sleep{self.seed}{node}")
        spans = [[int(end[:2]) for end in span.strip().split("-")] for span in self.c.nodes[node]["awake"].split(",")]
        while node in self.live and (node in self.c.asleep or not self.stop.is_set()):
            time.sleep(0.1)
            with self.power:
                hour = self.c.mission_time() % SOL / SOL * 24
                awake = any(start <= hour < end for start, end in spans)
                if awake and node in self.c.asleep and node in self.live:
                    self.c.asleep.remove(node)
                    self.fault("starting", [node])
                    self.c.start(node)
                    self.fault("started", [node], after="sleep")
                elif not awake and node not in self.c.asleep:
                    self.c.asleep.add(node)
                    self.halt([node], r.choice(["stop", "stop", "kill"]))

    def empty(self) -> None:
        while self.filled:
            self.c.fill(node := self.filled.pop())
            self.fault("emptied", [node])

    def repaired(self, lost: str) -> None:
        """Waits with all links up until two nodes serve all that was saved. No further loss comes otherwise."""
        self.split()
        self.empty()
        began, wanted = (
            time.time(),
            {name for name in list(self.saved) if not name.startswith(tuple(self.releases))},
        )
        while time.time() < began + 45:
            time.sleep(6)
            copies = dict.fromkeys(wanted, 0)
            for node in list(self.live):
                for name in {row["name"] for row in self.quietly(lambda: self.c.rows(node, "datasets")) or []} & wanted:
                    copies[name] += 1
            wanted = {name for name, count in copies.items() if count < 2 and not name.startswith(tuple(self.releases))}
            if not wanted:
                return self.fault("repaired", [lost])
        self.may_lose = False
        self.fault("unrepaired", [lost], names=sorted(wanted)[:50])

    def nemesis(self) -> None:
        r = random.Random(f"faults{self.seed}")
        while self.faults and not self.stop.wait(r.uniform(0.5, 5) * self.pace):
            kind, node = (
                r.choices(list(self.faults), list(self.faults.values()))[0],
                r.choice(self.live),
            )
            if (kind not in LOSSES or self.may_lose) and (lost := getattr(self, "fault_" + kind)(r, node)):
                self.stop.wait(r.uniform(0, 5))
                self.repaired(lost)
        self.empty()

    # Each fault that is a loss gives the node that it hit.

    def fault_split(self, r: random.Random, node: str) -> None:
        self.split(self.side(r), close=r.random() < 0.5)
        self.stop.wait(r.uniform(0, 10))

    def fault_long_split(self, r: random.Random, node: str) -> None:
        self.split()
        self.stop.wait(r.uniform(4, 10))
        self.split(self.side(r) or [self.rover(r)])
        self.stop.wait(r.uniform(10, 25))

    def fault_mesh(self, r: random.Random, node: str) -> None:
        for _ in range(r.randint(2, 8)):
            pairs = [pair for pair in itertools.combinations(self.c.names, 2) if r.random() < 0.75]
            self.fault("mesh", [], cut=pairs)
            self.c.cut(pairs)
            self.stop.wait(r.uniform(0.2, 3))

    def fault_ferry(self, r: random.Random, node: str) -> None:
        """Only one or two links are up at a time, so all news is carried."""
        pairs = list(itertools.combinations(self.c.names, 2))
        for _ in range(r.randint(5, 15)):
            self.fault("mesh", [], cut=(cut := r.sample(pairs, len(pairs) - r.randint(1, 2))))
            self.c.cut(cut)
            self.stop.wait(r.uniform(0.3, 2))

    def fault_snip(self, r: random.Random, node: str) -> None:
        """For a while, each contact breaks off after a random number of bytes."""
        self.fault("snip", [])
        self.c.spoil(most=r.choice([8_000, 20_000, 100_000]))
        self.stop.wait(r.uniform(3, 15))
        self.split(self.side(r))

    def fault_mute(self, r: random.Random, node: str) -> None:
        """What one node sends is held back and then lost, while it still hears the others."""
        self.split()
        self.stop.wait(r.uniform(1, 3))
        self.fault("mute", [node])
        self.c.spoil(mute=node)
        self.stop.wait(r.uniform(1, 6))
        self.split([node])

    def fault_stutter(self, r: random.Random, node: str) -> None:
        """Kills one node again and again while it catches up."""
        for _ in range(r.randint(3, 8)):
            self.restart([node])
            time.sleep(r.uniform(0, 0.6))

    def fault_hidden_loss(self, r: random.Random, node: str) -> str | None:
        """A node loses its disk in a cut, and goes on among nodes that know too little to tell."""
        self.fault_split(r, node)
        if lost := r.choice([self.fault_wipe, self.fault_rollback])(r, node):
            for fault in r.sample([self.fault_ferry, self.fault_snip, self.fault_stutter, self.fault_split], 2):
                fault(r, lost)
        return lost

    def fault_kill(self, r: random.Random, node: str, kind: str = "kill") -> None:
        nodes = some(r, self.live, r.choice([1, 1, 1, 2, 3, len(self.live)]))

        def back_up() -> None:
            self.c.back_up(nodes[0])
            self.backups.add(nodes[0])
            time.sleep(r.choice([0, 0, 1, 6]))

        self.restart(nodes, kind, back_up)

    def fault_stop(self, r: random.Random, node: str) -> None:
        self.fault_kill(r, node, "stop")

    def fault_pause(self, r: random.Random, node: str) -> None:
        with self.power:
            self.fault("pause", [node])
            self.c.pause(node)
            time.sleep(r.uniform(1, 8))
            self.c.pause(node, False)

    def fault_takeover_crash(self, r: random.Random, node: str) -> None:
        for plan in r.sample(self.plans[-20:], min(3, len(self.plans))):
            self.call(
                "takeover",
                node,
                lambda: self.c.post(node, "takeovers", plan=plan),
                plan=plan,
            )
        time.sleep(r.uniform(0, 0.3))
        self.restart([node])

    def fault_throttle(self, r: random.Random, node: str) -> None:
        for each in some(r, [name for name in self.live if "slots" in self.c.nodes[name]], 3):
            self.fault("throttle", [each])
            self.quietly(
                lambda: self.c.post(
                    each,
                    "throttle",
                    {
                        "slots": r.randint(0, 1),
                        "lasting_s": r.randint(1, 8) * self.c.scale,
                    },
                )
            )

    def fault_roll_out(self, r: random.Random, node: str) -> None:
        # Eight versions stay in the signed file. The links are healed so that no loss takes a bundle's only copy.
        if self.c.version < 8 and node not in self.filled | self.c.asleep:
            self.fault("roll_out", [node])
            self.c.roll_out(node)
            self.stop.wait(r.uniform(0, 5))
            self.split()
            for _ in range(40):
                kinds = (self.quietly(lambda: self.c.get(node, "kinds")) or {"answer": []})["answer"]
                if any(each["version"] == str(self.c.version) and len(each["ready"]) > 2 for each in kinds):
                    break
                time.sleep(1)

    def fault_add(self, r: random.Random, node: str) -> None:
        for new in [name for name in NEWCOMERS if name not in self.c.names][:1]:
            self.fault("add", [new])
            self.c.add(new)
            self.live.append(new)
            self.spawn(self.watch, new)
            self.spawn(self.follow, new)

    def fault_clock(self, r: random.Random, node: str) -> None:
        offset = r.choice([-30 * SOL, -SOL, -3600, 0, 3600, SOL, 30 * SOL])
        # A rehearsing node does not answer before the mission's epoch.
        offset = max(offset, -int(self.c.mission_time()))
        self.fault("clock", [node], offset=offset)
        self.restart(
            [node],
            "stop",
            lambda: self.c.set_clock(node, r.choice([-200, 200]), offset),
        )

    def rescale(self, scale: int) -> None:
        self.c.rescale(scale, self.note("scale", scale=scale)["t0"])

    def fault_leap(self, r: random.Random, node: str) -> None:
        """Sols pass, in a cut or not, so that stories go on with filed plans, stowed packs and nodes that count as gone."""
        scale, fast = self.c.scale, 20_000
        self.split(r.choice([[], self.side(r)]))
        self.stop.wait(4)
        self.fault("leap", [])
        self.restart(list(self.live), "stop", lambda: self.rescale(fast))
        time.sleep(r.uniform(2, 4) * SOL / fast)
        self.restart(list(self.live), "stop", lambda: self.rescale(scale))
        self.leaps += 1

    def fault_fill(self, r: random.Random, node: str) -> None:
        self.empty()
        if self.c.mounted:
            node = r.choice([node, self.rover(r), self.planner(r)])
            self.fault("fill", [node])
            self.filled.add(node)
            self.c.fill(node, r.choice([0, 0, 100_000, 3_000_000]))
            self.stop.wait(r.uniform(0, 10))

    def fault_wipe(self, r: random.Random, node: str) -> str | None:
        self.restart([node], "wipe", lambda: self.c.wipe(node))
        return node

    def fault_rollback(self, r: random.Random, node: str) -> str | None:
        if choices := sorted(self.backups & set(self.live) - self.filled):
            node = r.choice(choices)
            self.restart([node], "rollback", lambda: self.c.restore(node))
            return node
        return None

    def fault_rot(self, r: random.Random, node: str) -> str | None:
        with self.power:
            if node not in self.c.asleep:
                self.fault("rot", [node])
                self.c.rot(node, r, 10)
                self.read(
                    node,
                    [row["name"] for row in self.quietly(lambda: self.c.rows(node, "datasets", stale=True)) or []],
                    "scrub",
                    stale=True,
                    withdrawn=True,
                )
                return node
        return None

    def fault_silent_rot(self, r: random.Random, node: str) -> str | None:
        """Leaves rot for the scrub to find, and reads everything only after two of its passes."""
        if (seconds := self.c.scrub / self.c.scale) > 30 or "awake" in self.c.nodes[node]:
            return None
        self.fault("rot", [node])
        self.c.rot(node, r, 10)
        time.sleep(2 * seconds + 5)
        self.read(
            node,
            [row["name"] for row in self.quietly(lambda: self.c.rows(node, "datasets", stale=True)) or []],
            "scrubbed",
            stale=True,
            withdrawn=True,
        )
        return node

    def fault_destroy(self, r: random.Random, node: str, alive: float = 0) -> str | None:
        if len(self.live) == len(self.c.names):
            other = r.choice([name for name in self.live if name != node])

            def retire() -> Any:
                return self.insist(
                    "retire",
                    other,
                    lambda: self.c.post(other, "retirements", {"node": node, "linked": True}),
                    lost=node,
                )

            if alive:
                self.fault("retire", [node])
                retire()
                time.sleep(alive)
            with self.power:
                self.live.remove(node)
                self.halt([node], "destroy")
            retire()
            return node
        return None

    def fault_retire(self, r: random.Random, node: str) -> str | None:
        """Retires a node that goes on taking requests for a while."""
        return self.fault_destroy(r, node, alive=r.uniform(5, 20))

    def fault_vanish(self, r: random.Random, node: str) -> None:
        """Destroys a node that nobody retires. The fleet takes up to two days to give up on it, so this needs a fast clock."""
        if len(self.live) == len(self.c.names) and self.c.scale >= 1000:
            with self.power:
                self.live.remove(node)
                self.halt([node], "destroy")
            self.not_before = time.time() + 200_000 / self.c.scale
            self.may_lose = False

    # Promises 4 and 5

    def look(self, node: str, siege: int) -> Any:
        """Records each token that the node lists, with the soonest real time at which its lease can end."""

        def action() -> Json:
            found = {}
            for plan in self.c.get(node, "plans")["answer"]:
                asked = time.time()
                for row in self.c.rows(node, "tasks", plan=plan["plan"]):
                    ends = row["lease_left_s"] and asked + row["lease_left_s"] / self.c.scale
                    found[f"{row['name']} of {plan['plan']}"] = [
                        row["state"],
                        row["revision"],
                        row["holder"] and row["holder"]["node"],
                        ends,
                        row["flagged"],
                        row["withdrawn"],
                        time.time(),
                    ]
            for pack in (pack for row in self.c.rows(node, "datasets") for pack in row["packs"]):
                found[f"pack {pack['pack']}"] = [
                    "released" if pack["released"] else "pack",
                    [token["number"] for token in pack["tokens"]],
                    None,
                ]
            return found

        return self.call("tokens", node, action, siege=siege).get("got")

    def probe(self, r: random.Random, group: list[str], s: str) -> None:
        """Gives a group new data and new tasks, and records how far they have come within a minute."""
        sources, home = r.sample(group, 2), r.choice(group)
        raw = [f"raw/{node}/{s}" for node in sources]
        tasks = [task(f"{s}/a/{i}", [raw[i]], near=sources[i]) for i in range(2)] + [
            task(f"{s}/sum", [f"{s}/a/0", f"{s}/a/1"])
        ]
        if all(self.put(node, name) for node, name in zip(sources, raw)) and (plan := self.submit(home, s, tasks)):
            t0, team = time.time(), sorted(group) in self.teams() and len(group) == 3
            while True:
                states = [row[0] for row in (self.tasks(home, plan, "probe") or {"": ["unanswered"]}).values()]
                data = [
                    (self.read(node, [name], "probe") or {}).get(name, [0, "saved"])[1]
                    for node, name in zip(sources, raw)
                ]
                if time.time() > t0 + 60 or (
                    set(states) <= ({"accepted"} if team else {"saved", "accepted"}) and "local" not in data
                ):
                    break
                time.sleep(1)
            why = [
                (self.quietly(lambda: self.c.get(home, "why", name=each["name"])["answer"]["sentence"]))
                for each in tasks
            ]
            self.note(
                "probe",
                node=home,
                t0=t0,
                group=group,
                team=team,
                name=s,
                states=states,
                data=data,
                why=why,
            )

    def fault_siege(self, r: random.Random, node: str) -> None:
        """One steady cut, with no other fault. Sessions that were down come up, so their ends have much to tell."""
        if any("awake" in keys for keys in self.c.nodes.values()):
            return
        self.empty()
        side = self.side(r) or [node]
        self.split(side)
        time.sleep(1)
        t0 = known = time.time()
        number = r.getrandbits(24)
        first: Json = {}
        last: Json = {}
        groups = [side, [name for name in self.live if name not in side]]
        pairs = [pair for group in groups for pair in itertools.permutations(group, 2) if set(pair) in self.c.sessions]
        reach = {name: frozenset([name]) for name in self.live}
        for a, b in pairs:
            reach |= dict.fromkeys(reach[a] | reach[b], reach[a] | reach[b])
        probes = [
            self.spawn(
                self.probe,
                random.Random(r.random()),
                sorted(group),
                f"probe{number}x{n}",
            )
            for n, group in enumerate(set(reach.values()))
            if len(group) > 1
        ]
        while True:
            late = bool(first) and time.time() > known + 60
            for thread in [
                self.spawn(lambda name: last.update({name: self.look(name, number)}), name) for name in self.live
            ]:
                thread.join()
            if not first:
                first, known = dict(last), time.time()
            level = not any(
                first[a] and first[b] and tokens.behind(first[a], first[b], last[a] or {}) for a, b in pairs
            )
            if late or (level and time.time() > t0 + 12 and not any(thread.is_alive() for thread in probes)):
                break
            time.sleep(1.5)
        for thread in probes:
            thread.join()
        self.note("siege", t0=t0, siege=number, side=side, pairs=pairs)
