"""Every measurement by name, and how it is taken."""

import csv
import hashlib
import json
import re
import shutil
import subprocess
import sys
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from itertools import chain
from pathlib import Path
from statistics import median

from . import scenarios
from .rows import BEFORE, Failed, Json

ROOT = Path(__file__).resolve().parents[2]
# Each takes an empty folder to work in.
Measurements = dict[str, Callable[[Path], Json]]

REGIMES = {
    "reference": "An ordinary sol",
    "lander-lost": "A lander is destroyed, and a team is then cut off",
    "home-lost": "The plan's home is destroyed",
    "home-down": "The plan's home is down for 14 hours",
    "cut-off-teams": "Two teams have their own plan, and are cut off unforeseen",
    "tactical": "Tasks are due 4 hours after their frames",
    "overload": "Tasks take twice as long",
    "thin": "Links have a tenth of their rates",
    "dense": "Contacts come six times as often",
    "rich-chains": "The three busiest rovers have long chains of tasks",
    "orbiter-only": "Teams meet only a relay, for ten minutes every two hours",
    "earth": "The plan comes from Earth, by two orbiters that carry 3 GB a sol",
    "storm": "No link works for three sols of six, unforeseen",
    "nights-off": "Rovers are off for 40% of each sol",
    "drives": "Maps are due in ten minutes beside the bulk, on unequal rovers that reset",
}
# These regimes take several sols to show, so their fleets are smaller and their tasks longer.
SIZES = {
    "storm": "--sols 6 --rovers 20 --groups 20 --grain 10",
    "nights-off": "--sols 4 --rovers 20 --groups 20 --grain 10",
}
TINY = "--rovers 10 --groups 20 --grain 1 --sols 1"
# The first's linear program is too large to solve in minutes. The second's is untried.
WITHOUT_ROOFLINE = ("dense", "drives")
# The previous release lacks this regime and this fault.
NEW_CASES = ("drives", "stuck")
# Whether the tasks are scripts, and further options of `gen`.
VARIANTS = {"stand-ins": (False, ""), "unsure": (True, "--unsure all")}
POLICIES = ["ladder", "central", "local", "flood"]
COMPARED_REGIMES = ["reference", "tactical"]
LARGE = {
    "1000-nodes": "--rovers 952 --sols 1",
    "30-sols": "--sols 30 --archives 2 --release-after 10",
    "year": "--regime year",
}
BAD_ROVERS = {
    "3": ("wrong-results", 0.03),
    "20": ("wrong-results", 0.2),
    "100": ("wrong-results", 1.0),
    "stuck": ("stuck-bit", 0.2),
}
TWO_LANDERS = "--rovers 20 --groups 10 --grain 20 --sols 8 --destroy 0"
COSTS = {
    "runs": ["run_costs.py"],
    "trickle": ["byte_costs.py", "trickle"],
    "bulk": ["byte_costs.py", "bulk"],
}
REJOIN_RATES = {"lots": "250 kbit/s", "stragglers": "250 kbit/s", "random": "2 Mbit/s"}
DRILLS = ["dead-rover", "storm"]
SPEED_PARTS = [
    "results",
    "bare",
    "dask",
    "hq",
    "items",
    "dtn7",
    "rows",
    "api",
    "heavy",
    "datagrams",
]
SWARM_PIECE = 250


def call(
    *words: str | int | Path, given: str = "", allowed: tuple[int, ...] = (0,)
) -> Json:
    command = [str(word) for word in words]
    done = subprocess.run(
        command, input=given, capture_output=True, text=True, check=False
    )
    if done.returncode not in allowed:
        raise Failed(f"exit {done.returncode}: {done.stderr.strip()[-300:]}")
    return {"exit": done.returncode, "text": done.stdout, "errors": done.stderr}


def report_of(work: Path, *words: str | int | Path) -> Json:
    """A broken promise exits 1. Its report is kept, so that the page shows it."""
    path = work / "report.json"
    done = call(*words, "--report", path, allowed=(0, 1))
    if not path.exists():
        raise Failed(f"no report: {done['errors'].strip()[-300:]}")
    report: Json = json.loads(path.read_text())
    report.pop("late_by_block", None)
    return report


def urgent_maps(journeys: Path) -> Json:
    """What became of the drives' hazard maps. An empty cause stands for on time."""
    with open(journeys) as file:
        runs = (row for row in csv.DictReader(file) if row["priority"] == "9")
        maps = {row["task"]: row for row in runs if row["task"].endswith("/hazard")}
    timely = [row for row in maps.values() if not row["late"]]
    waits = [int(row["accepted_s"]) - int(row["ready_s"]) for row in timely]
    causes = Counter(row["late"] or "on_time" for row in maps.values())
    return {"causes": dict(causes), "wait_s": median(waits or [0])}


@dataclass(frozen=True)
class Bench:
    """The programs to measure, and the settings that all measurements share."""

    corvid: Path
    before: Path | None
    drills: Path
    own: Path | None
    bounds: Path
    seeds: list[int]
    swarm_seeds: list[range]
    time_scale: int
    threads: int
    small: bool
    scripts: bool = True

    def catalogue(self) -> Measurements:
        found = self.comparable()
        if self.before:
            # The release's `gen` writes the same sols, but only with stand-ins.
            old = replace(self, corvid=self.before, scripts=False).comparable()
            found |= {
                BEFORE + name: take
                for name, take in old.items()
                if name.split("/")[1] not in NEW_CASES
            }
        for seed in self.seeds:
            for regime in REGIMES:
                found[f"sim/{regime}/{seed}"] = partial(self.bounded, regime, seed)
                found[f"real/{regime}/{seed}"] = partial(self.real, regime, seed)
            for regime in COMPARED_REGIMES:
                for name in POLICIES:
                    take = partial(self.rival, name, regime, seed)
                    found[f"policy/{regime}/{seed}/{name}"] = take
                for name in VARIANTS:
                    take = partial(self.variant, name, regime, seed)
                    found[f"variant/{regime}/{seed}/{name}"] = take
            found[f"history/{seed}"] = partial(self.history, seed)
        for seeds in self.swarm_seeds:
            for at in range(0, len(seeds), SWARM_PIECE):
                piece = seeds[at : at + SWARM_PIECE]
                found[f"swarm/{piece[0]}"] = partial(self.swarm, piece)
        for pattern in REJOIN_RATES:
            for nodes in (63, 1000):
                take = partial(self.rejoin, pattern, nodes)
                found[f"rejoin/{pattern}/{nodes}"] = take
        if self.own:
            path = self.own / "outcome.json"
            found["own/sol"] = lambda _: json.loads(path.read_text())
        found |= {f"drills/{name}": partial(self.drill, name) for name in DRILLS}
        found |= {f"speed/{part}": partial(self.speed, part) for part in SPEED_PARTS}
        return found

    def comparable(self) -> Measurements:
        """Those that can be taken of the previous release too."""
        found: Measurements = {f"costs/{it}": partial(self.costs, it) for it in COSTS}
        for seed in self.seeds:
            for regime in REGIMES:
                found[f"sim/{regime}/{seed}"] = partial(self.sol, regime, seed)
            for name, options in LARGE.items():
                found[f"large/{name}/{seed}"] = partial(self.large, options, seed)
            for name in BAD_ROVERS:
                found[f"bad-rover/{name}/{seed}"] = partial(self.bad_rover, name, seed)
            found[f"two-landers/{seed}"] = partial(self.two_landers, seed)
        return found

    def generate(self, options: str, seed: int, work: Path, *more: str) -> Path:
        words = f"{options} --seed {seed} {TINY if self.small else ''}".split()
        values = dict(zip(words[::2], words[1::2], strict=True))
        given = [*chain(*values.items()), *more, *["--scripts"] * self.scripts]
        call(self.corvid, "gen", work / "scenario", *given)
        return work / "scenario" / "scenario.toml"

    def survey(self, regime: str, seed: int, work: Path, *more: str) -> Path:
        size = SIZES.get(regime, "--sols 1")
        return self.generate(f"--regime {regime} {size}", seed, work, *more)

    def simulate(self, scenario: Path, *options: str | Path) -> Json:
        options += ("--jobs", str(self.threads))
        return report_of(scenario.parent, self.corvid, "sim", scenario, *options)

    def sol(self, regime: str, seed: int, work: Path) -> Json:
        return self.simulate(self.survey(regime, seed, work))

    def bounded(self, regime: str, seed: int, work: Path) -> Json:
        scenario, journeys = self.survey(regime, seed, work), work / "journeys.csv"
        if regime == "drives":
            report = self.simulate(scenario, "--journeys", journeys)
            report["maps"] = urgent_maps(journeys)
        else:
            report = self.simulate(scenario)
        if regime in WITHOUT_ROOFLINE:
            return report | {"bound": report["ceiling"]["on_time"]}
        if regime == "earth":
            report["bound_on_earth"] = self.roofline(
                scenario, "--delivered-to", "earth"
            )
        else:
            scenarios.submit_at_final_homes(scenario, report)
        return report | {"bound": self.roofline(scenario)}

    def roofline(self, scenario: Path, *options: str) -> int:
        """It takes minutes and depends on no scheduler, so it is kept under a hash of all that it reads."""
        workload = call(self.corvid, "ceiling", scenario, "--workload", *options)[
            "text"
        ]
        solver = ROOT / "tools/roofline.py"
        key = hashlib.sha256(solver.read_bytes() + workload.encode()).hexdigest()
        path = self.bounds / f"{key}.json"
        if not path.exists():
            draft = scenario.with_name("bound.json")
            draft.write_text(call(sys.executable, solver, given=workload)["text"])
            self.bounds.mkdir(parents=True, exist_ok=True)
            shutil.move(draft, path)
        return int(json.loads(path.read_text())["on_time_roofline"])

    def rival(self, policy: str, regime: str, seed: int, work: Path) -> Json:
        return self.simulate(self.survey(regime, seed, work), "--policy", policy)

    def variant(self, name: str, regime: str, seed: int, work: Path) -> Json:
        scripts, options = VARIANTS[name]
        bench = replace(self, scripts=scripts)
        return self.simulate(bench.survey(regime, seed, work, *options.split()))

    def real(self, regime: str, seed: int, work: Path) -> Json:
        scenario = replace(self, scripts=False).survey(regime, seed, work)
        options = ("--dir", work / "run", "--time-scale", self.time_scale)
        return report_of(work, self.corvid, "run", scenario, *options)

    def large(self, options: str, seed: int, work: Path) -> Json:
        return self.simulate(self.generate(options, seed, work))

    def bad_rover(self, name: str, seed: int, work: Path) -> Json:
        scenario = self.survey("reference", seed, work)
        scenarios.spoil_a_rover(scenario, *BAD_ROVERS[name])
        return self.simulate(scenario)

    def two_landers(self, seed: int, work: Path) -> Json:
        scenario = self.generate(TWO_LANDERS, seed, work)
        scenarios.lose_two_landers(scenario, seed)
        return self.simulate(scenario)

    def costs(self, name: str, _: Path) -> Json:
        script, *case = COSTS[name]
        return call(sys.executable, ROOT / "bench" / script, self.corvid, *case)

    def swarm(self, seeds: range, _: Path) -> Json:
        seeds = seeds[:2] if self.small else seeds
        words = ("--seeds", f"{seeds[0]}..{seeds[-1]}", "--jobs", self.threads)
        done = call(self.corvid, "swarm", *words, allowed=(0, 1))
        failed = re.findall(r"(?m)^seed (\d+): ", done["errors"])
        if done["text"] != f"{len(seeds)} seeds, {len(failed)} failed\n":
            raise Failed(f"no verdict: {done['text']} {done['errors'][-300:]}")
        return done | {"first": seeds[0], "last": seeds[-1], "failed": failed}

    def history(self, seed: int, work: Path) -> Json:
        size = "--nodes 6 --seconds 15" if self.small else ""
        words = f"check-history run --seed {seed} {size}".split()
        files = ("--dir", work / "run", "--record", work / "record.jsonl")
        return call(self.corvid, *words, *files, allowed=(0, 1)) | {
            "command": " ".join(words)
        }

    def rejoin(self, pattern: str, nodes: int, work: Path) -> Json:
        size = ("--changed", 20_000 if self.small else 5_000_000, "--nodes", nodes)
        case = ("--pattern", pattern, "--rate", REJOIN_RATES[pattern])
        return report_of(work, self.corvid, "bench", "rejoin", *size, *case)

    def drill(self, name: str, _: Path) -> Json:
        seeds = ",".join(map(str, self.seeds))
        words = [name, "--seeds", seeds, *(["--rovers", "12"] if self.small else [])]
        return call(self.drills, *words) | {"command": " ".join(words)}

    def speed(self, part: str, _: Path) -> Json:
        return call(ROOT / "bench/run", part)
