"""Killed steps of scripts, a rover that computes wrongly, an upgrade under load, and two losses at once."""

# Each closure in a loop is called before the loop goes on.

import contextlib
import itertools
import os
import random
import signal
import time
from pathlib import Path

import crossings
import faults
from ageing import Ageing
from aliases import Json
from load import task
from nodes import Refused, sha

STORIES = crossings.STORIES | {"piped": 3, "once": 1, "survey": 3}
FAULTS = faults.FAULTS | {"shoot": 3}
SURVEYED = 40


class Ordeals(Ageing):
    upgrade_after = 0.0

    def is_sure(self, node: str) -> bool:
        """Whether the node says that one run of a script is enough there."""
        rows = self.quietly(lambda: self.c.get(node, "nodes", stale=True)["answer"]) or []
        return any(row["node"] == node and row.get("unsure") is False for row in rows)

    def story_piped(self, r: random.Random, s: str) -> None:
        self.pipeline(r, s, "piped")

    def story_once(self, r: random.Random, s: str) -> None:
        """No two runs of this script agree, and only one node may run it. So it is accepted only if one run is enough."""
        node, t0 = self.rover(r), time.time()
        if (
            self.is_sure(node)
            and self.put(node, raw := f"raw/{node}/{s}/0")
            and self.submit(node, s, [task(f"{s}/a", [raw], "noise", nodes=[node])])
        ):
            self.note("once", t0=t0, node=node, name=f"{s}/a")

    def story_survey(self, r: random.Random, s: str) -> None:
        """Many small tasks on each rover's own data, and some that are built on them."""
        tasks = []
        for node in [name for name in self.live if name.startswith("rover")]:
            self.put(node, raw := f"raw/{node}/{s}/0")
            names = [f"{s}/{node}/{n}" for n in range(SURVEYED)]
            tasks += [task(name, [raw], "tally", "6h", near=node, runtime="2s") for name in names]
            tasks.append(task(f"{s}/{node}/sum", r.sample(names, 3), deadline="6h"))
        self.submit(self.planner(r), s, tasks)

    def fault_shoot(self, r: random.Random, node: str) -> None:
        """Kills the step of a running script whose failure that script hides."""
        end, nodes = time.time() + 5, list(filter(self.is_sure, self.live))
        while time.time() < end:
            for each in r.sample(nodes, len(nodes)):
                for pid in self.c.descendants(each):
                    with contextlib.suppress(OSError):
                        if Path(f"/proc/{pid}/cmdline").read_bytes() == b"sleep\x001.5\x00":
                            os.kill(pid, r.choice([signal.SIGKILL, signal.SIGTERM]))
                            return self.fault("shoot", [each])
            time.sleep(0.2)

    def stored(self, node: str) -> Json:
        """The plans, accepted results and bytes that the node itself has."""
        found: Json = {}
        for plan in self.c.get(node, "plans", stale=True)["answer"]:
            found[f"plan {plan['plan']}"] = [plan["name"], plan["tasks"]]
            for row in self.c.rows(node, "tasks", plan=plan["plan"], stale=True):
                for key in ("flagged", "withdrawn"):
                    found |= {f"{key} {row['name']} {plan['plan']}": True} if row[key] else {}
                if row["state"] == "accepted":
                    found[f"accepted {row['name']} {plan['plan']}"] = True
        for row in self.c.rows(node, "datasets", stale=True):
            if row["origin"] != "log" and row["state"] != "local" or row["origin"] == "raw":
                with contextlib.suppress(Refused):
                    query = {"name": row["name"], "hash": row["hash"], "withdrawn": True, "provisional": True}
                    data = self.c.send(node, "GET", "data", stale=True, **query)[0]
                    found[f"data {row['name']} {row['hash'][:16]}"] = sha(data)
        return found

    def known_files(self, node: str, files: list[Json]) -> Json:
        """The files that would be the same plan again if they were submitted here."""
        answers = {
            each["name"]: self.quietly(lambda: self.c.post(node, "plans/check", each, file="plan.json"))
            for each in files
        }
        return {f"file {name}": True for name, got in answers.items() if got and got["known_before"]}

    def upgrade(self, r: random.Random) -> None:
        """Each node is cut off around its turn, so that no peer can make up for what it has lost."""
        for node in r.sample(self.live, len(self.live)):
            self.split([node])
            self.insist("stored", node, lambda: self.stored(node), stage="before")
            self.restart([node], r.choice(["stop", "kill"]), lambda: self.c.upgrade(node, r.choice([0, 2, 4]), r))
            self.insist("stored", node, lambda: self.stored(node), stage="after")
            self.split()
            time.sleep(r.uniform(1, 4))
        self.c.programs.clear()
        self.fault("upgraded", [])

    def nemesis(self, until: float = float("inf")) -> None:
        if self.c.programs:
            r, turn = random.Random(f"upgrade{self.seed}"), time.time() + self.upgrade_after
            super().nemesis(turn)
            self.split()
            time.sleep(max(3, turn - time.time()))
            node, files = self.live[0], r.sample(self.files, min(30, len(self.files)))
            self.call("files", node, lambda: self.known_files(node, files), stage="before")
            self.upgrade(r)
            self.call("files", node, lambda: self.known_files(node, files), stage="after")
        super().nemesis(until)

    def lose_two(self, calm: float) -> None:
        """Deletes the folders of two landers or archives, once one node says that all data has a third copy."""
        r, end = random.Random(f"two{self.seed}"), time.time() + 120
        stations = [name for name in self.live if not name.startswith("rover")]
        lost, asked = r.sample(stations, 2), r.choice(self.live)

        def exposure() -> Json:
            return dict(self.c.get(asked, "unsaved")["answer"]["third_copies"])

        whole = {"lacking_bytes": 0, "uncounted": [], "unsettled_packs": 0, "warning": None}
        self.ask_all("first")
        before = {node: self.stored(node) for node in stations}
        while (said := self.quietly(exposure)) != whole and time.time() < end:
            time.sleep(1)
        self.c.cut(itertools.combinations(self.c.names, 2))
        self.c.kill(*lost)
        for node in lost:
            self.c.wipe(node)
        # Rovers' caches do not count, since they may go at any time.
        left = {node: self.stored(node) for node in stations if node not in lost}
        self.note("two_losses", node=asked, nodes=lost, said=said, whole=said == whole, before=before, left=left)
        self.c.start(*lost)
        self.c.cut([])
        time.sleep(calm)
        self.ask_all("two are wiped")
        self.flush()
