#!/usr/bin/env python3
"""Over 50,000 small items, so that rovers and landers stow, under kills, cuts and one loss. check_crowd.py judges them."""

# Each closure in a loop is called before the loop goes on.

import argparse
import json
import random
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

import judge
from aliases import Json
from check_crowd import PER_FOLDER, names_in
from cluster import Cluster
from faults import Faults
from load import task

LANDERS, ROVERS = ["lander-1", "lander-2", "lander-3"], ["rover-1", "rover-2"]
FIRST_FOLDERS, PER_PLAN = 32, 3
ACTS = {
    "new": 1,
    "again": 3,
    "raise": 0.5,
    "rebind": 2,
    "release": 1.5,
    "seal": 1,
    "plan": 2,
    "pin": 1,
    "list": 2,
    "clash": 0.5,
}


def content(name: str, side: str = "") -> bytes:
    return (name + side).encode() * 2


class Crowd(Faults):
    def __init__(self, cluster: Cluster, path: Path, seed: int) -> None:
        super().__init__(cluster, path, seed, {}, {}, 0)
        self.folders: list[tuple[str, str]] = []  # Each prefix, and its rover.
        self.submitted: list[tuple[str, str]] = []  # Each plan, and its home.

    def batch(self, node: str, names: list[str], side: str = "", **header: Any) -> Json:
        """Counts the items by their outcome."""
        frames = b"".join(
            b"%d %s\n%s" % (len(data := content(name, side)), json.dumps({"name": name, **header}).encode(), data)
            for name in names
        )
        outcomes = json.loads(self.c.send(node, "POST", "data/batch", frames, timeout=60)[0])
        return Counter("stored" if "stored" in each else each["refused"]["code"] for each in outcomes)

    def put_part(self, folder: str, node: str, first: int = 0, count: int = PER_FOLDER, **header: Any) -> None:
        names = names_in(folder, first, count)
        self.insist("crowd_put", node, lambda: self.batch(node, names, **header), folder=folder, part=[first, count])

    def add_folder(self, rover: str) -> None:
        self.folders.append((f"raw/{rover}/{len(self.folders)}/", rover))
        self.put_part(*self.folders[-1])

    def listing(self, node: str, prefix: str | None = None) -> list[Json]:
        return self.c.rows(node, "datasets", limit=10000, prefix=prefix, stale=True, timeout=60)

    def act(self, r: random.Random, act: str) -> None:
        oldest = self.folders[min(int(r.expovariate(0.25)), len(self.folders) - 1)]
        folder, rover = oldest if r.random() < 0.7 else r.choice(self.folders)
        first, node = r.randrange(PER_FOLDER - 50), r.choice(self.live)

        def post(node: str, path: str, body: Json, **asked: Any) -> None:
            self.call(f"crowd_{act}", node, lambda: self.c.post(node, path, body, timeout=60), folder=folder, **asked)

        if act == "new":
            self.add_folder(r.choice(ROVERS))
        elif act == "again":
            self.put_part(folder, rover, *r.choice([(0, PER_FOLDER), (first, 5), (0, 5)]))
        elif act == "raise":
            self.put_part(folder, rover, 0, 5, priority=9)
        elif act == "rebind":
            self.call(
                "crowd_rebind", rover, lambda: self.batch(rover, names_in(folder, first, 20), "other"), folder=folder
            )
        elif act == "release":
            post(r.choice([rover, *LANDERS]), "releases", {"prefixes": [folder]})
        elif act == "seal":
            post(rover, "seals", {"prefix": folder} | r.choice([{"count": PER_FOLDER}, {}]))
        elif act == "plan":
            name, inputs = f"p{len(self.submitted)}", names_in(folder, first, PER_PLAN)
            plan = {
                "name": name,
                "tasks": [task(f"{name}/{n}", [each], deadline="1h") for n, each in enumerate(inputs)],
            }
            self.submitted.append((name, node))
            self.call("crowd_plan", node, lambda: self.c.submit(node, plan), folder=folder, name=name, inputs=inputs)
        elif act == "pin":
            name, on = f"{folder}{first}", r.choice(self.live)
            post(node, "pins", {"keep": True, "names": [name], "node": on}, name=name, on=on)
        elif act == "clash":
            other, name = ROVERS[rover == ROVERS[0]], f"{folder}{PER_FOLDER - 1}"
            self.call("crowd_clash", other, lambda: self.batch(other, [name], "other"), folder=folder, name=name)
        else:
            self.call("crowd_list", node, lambda: self.listed_twice(node, folder), folder=folder)

    def listed_twice(self, node: str, folder: str) -> list[str]:
        return [name for name, count in Counter(row["name"] for row in self.listing(node, folder)).items() if count > 1]

    def harass(self, loss_after: float) -> None:
        r = random.Random(self.seed + 1)
        while not self.stop.wait(r.uniform(2, 6)):
            kind = r.choice(["kill", "kill", "split", "split", "heal"] + ["wipe"] * 4 * (time.time() > loss_after))
            if kind == "kill":
                self.restart(
                    [r.choice(["rover-1", "rover-1", *self.live])], "kill", lambda: time.sleep(r.choice([0, 2]))
                )
            elif kind == "wipe":
                loss_after = float("inf")
                self.fault_wipe(r, r.choice(LANDERS))
            else:
                sides = [["rover-1"], ROVERS, [r.choice(LANDERS)], ["rover-1", r.choice(LANDERS)]]
                self.split(r.choice(sides) if kind == "split" else [], r.random() < 0.5)

    def comes_to_rest(self, calm: float) -> bool:
        def holdings(node: str) -> list[Any]:
            usage = self.c.get(node, "usage", timeout=60)["answer"]
            return [usage["datasets"], self.c.get(node, "unsaved")["answer"]["third_copies"]]

        last, since, end = None, time.time(), time.time() + 6 * calm
        while time.time() < min(end, since + calm):
            time.sleep(4)
            if (now := [self.quietly(lambda: holdings(node)) for node in LANDERS]) != last:
                last, since = now, time.time()
        return time.time() >= since + calm

    def inventory(self, node: str) -> Json:
        """All that the node lists, and each item that it does not serve with the bytes that were put."""
        rows = self.listing(node)
        names = [row["name"] for row in rows if row["name"].startswith("raw/") and not row["name"].endswith(".sealed")]
        odd = {}
        for at in range(0, len(names), 5000):
            for name, (header, data) in self.c.read(node, names[at : at + 5000]).items():
                if "refused" in header:
                    odd[name] = header["refused"]["code"]
                elif data != content(name):
                    odd[name] = "other" if data == content(name, "other") else "wrong"
        return {"rows": [[row["name"], row["state"], row["flagged"]] for row in rows], "odd": odd}

    def play(self, seconds: float, calm: float, loses: bool) -> None:
        r = random.Random(self.seed)
        self.note("begin", nodes=self.c.names, scale=self.c.scale, roomy=True, keys=self.c.nodes)
        self.c.start(*self.live)
        time.sleep(2)
        self.split(["rover-1"])
        for _ in range(FIRST_FOLDERS):
            self.add_folder("rover-1")
        time.sleep(4)
        end = time.time() + seconds
        faults = self.spawn(self.harass, end - 0.4 * seconds if loses else float("inf"))
        while time.time() < end:
            time.sleep(r.uniform(0, 0.8))
            self.act(r, r.choices(list(ACTS), list(ACTS.values()))[0])
        self.stop.set()
        faults.join()
        self.split()
        quiet = self.comes_to_rest(calm)
        exited = [name for name, process in self.c.processes.items() if process.poll() is not None]
        self.note("end", live=self.live, quiet=quiet, exited=exited)
        for node in self.live:
            self.call("crowd_inventory", node, lambda: self.inventory(node))
        for name, home in self.submitted:
            self.call(
                "crowd_counts", home, lambda: self.c.get(home, "status", plan=name)["answer"]["counts"], name=name
            )
        self.flush()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--corvid", required=True, type=lambda path: Path(path).resolve())
    parser.add_argument("--dir", type=Path, help="a new folder in which to keep the fleet and the record")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=100, help="of load and faults")
    parser.add_argument("--calm", type=float, default=25, help="real seconds without a change that end the run")
    parser.add_argument("--scale", type=int, default=100, help="the nodes' time_scale")
    parser.add_argument("--loss", action="store_true", help="wipes one lander late in the run")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder = args.dir or Path(tempfile.mkdtemp(prefix="corvid-crowd-"))
    cluster = Cluster(
        args.corvid, folder, {name: {"storage": "1 GB", "slots": 1} for name in LANDERS + ROVERS}, args.scale
    )
    try:
        Crowd(cluster, folder / "record.jsonl", args.seed).play(args.seconds, args.calm, args.loss)
        return judge.report(folder / "record.jsonl")
    finally:
        cluster.close()
        if not args.dir:
            shutil.rmtree(folder, ignore_errors=True)


if __name__ == "__main__":
    sys.exit(main())
