"""Every measurement by name, and how it is taken."""

import json
import re
import subprocess
import sys
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import chain
from pathlib import Path

from .rows import Json

ROOT = Path(__file__).resolve().parents[2]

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
# The previous release refuses these keys of a fleet file.
NEW_KEYS = re.compile(r"^(basin|team|awake) = .*\n", re.MULTILINE)
POLICIES = ["ladder", "central", "local", "flood"]
POLICY_REGIMES = ["reference", "tactical"]
LARGE = {
    "1000-nodes": "--rovers 952 --sols 1",
    "30-sols": "--sols 30 --archives 2 --release-after 10",
    "year": "--regime year",
}
REJOIN_RATES = {"lots": "250 kbit/s", "stragglers": "250 kbit/s", "random": "2 Mbit/s"}
DRILLS = ["dead-rover", "storm"]
SPEED_PARTS = [
    "results",
    "bare",
    "dask",
    "items",
    "dtn7",
    "rows",
    "api",
    "heavy",
    "datagrams",
]
SWARM_SEEDS = 1000
# Seeds from here on draw every command, small limits and full landers.
FIRST_WIDE_SEED = 2_000_000_000


class Failed(Exception):
    """A command gave no figures."""


def call(
    *words: str | int | Path, given: str = "", allowed: tuple[int, ...] = (0,)
) -> Json:
    command = [str(word) for word in words]
    done = subprocess.run(
        command, input=given, capture_output=True, text=True, check=False
    )
    if done.returncode not in allowed:
        raise Failed(f"exit {done.returncode}: {done.stderr.strip()[-300:]}")
    return {"exit": done.returncode, "text": done.stdout}


def report_of(work: Path, *words: str | int | Path) -> Json:
    """A broken promise exits 1. Its report is kept, so that the page shows it."""
    path = work / "report.json"
    call(*words, "--report", path, allowed=(0, 1))
    report: Json = json.loads(path.read_text())
    report.pop("late_by_block", None)
    return report


@dataclass(frozen=True)
class Bench:
    """The programs to measure, and the settings that all measurements share."""

    corvid: Path
    before: Path | None
    drills: Path
    seeds: list[int]
    time_scale: int
    threads: int
    small: bool

    def catalogue(self) -> dict[str, Callable[[Path], Json]]:
        """Each measurement takes an empty folder to work in."""
        found: dict[str, Callable[[Path], Json]] = {}
        for seed in self.seeds:
            for regime in REGIMES:
                case = f"{regime}/{seed}"
                found[f"sim/{case}"] = partial(self.bounded, regime, seed)
                found[f"real/{case}"] = partial(self.real, regime, seed)
                if self.before and regime != "earth":
                    found[f"before/{case}"] = partial(
                        self.earlier, self.before, regime, seed
                    )
                for policy in POLICIES if regime in POLICY_REGIMES else []:
                    found[f"policy/{case}/{policy}"] = partial(
                        self.rival, policy, regime, seed
                    )
            for name, options in LARGE.items():
                found[f"large/{name}/{seed}"] = partial(self.large, options, seed)
            found[f"swarm/{seed}"] = partial(self.swarm, seed)
            found[f"history/{seed}"] = partial(self.history, seed)
        for pattern in REJOIN_RATES:
            for nodes in (63, 1000):
                found[f"rejoin/{pattern}/{nodes}"] = partial(
                    self.rejoin, pattern, nodes
                )
        found |= {f"drills/{name}": partial(self.drill, name) for name in DRILLS}
        found |= {f"speed/{part}": partial(self.speed, part) for part in SPEED_PARTS}
        return found

    def generate(self, options: str, seed: int, work: Path) -> Path:
        words = f"{options} --seed {seed} {TINY if self.small else ''}".split()
        values = dict(zip(words[::2], words[1::2], strict=True))
        call(self.corvid, "gen", work / "scenario", *chain(*values.items()))
        return work / "scenario" / "scenario.toml"

    def survey(self, regime: str, seed: int, work: Path) -> Path:
        size = SIZES.get(regime, "--sols 1")
        return self.generate(f"--regime {regime} {size}", seed, work)

    def simulate(self, program: Path, scenario: Path, *options: str) -> Json:
        jobs = ("--jobs", self.threads)
        return report_of(scenario.parent, program, "sim", scenario, *jobs, *options)

    def bounded(self, regime: str, seed: int, work: Path) -> Json:
        scenario = self.survey(regime, seed, work)
        report = self.simulate(self.corvid, scenario)
        if regime in WITHOUT_ROOFLINE:
            return report | {"bound": report["ceiling"]["on_time"]}
        if regime == "earth":
            report["bound_on_earth"] = self.roofline(
                scenario, "--delivered-to", "earth"
            )
        else:
            submit_at_final_homes(scenario, report)
        return report | {"bound": self.roofline(scenario)}

    def roofline(self, scenario: Path, *options: str) -> int:
        workload = call(self.corvid, "ceiling", scenario, "--workload", *options)
        bounds = call(
            sys.executable, ROOT / "tools/roofline.py", given=workload["text"]
        )
        return int(json.loads(bounds["text"])["on_time_roofline"])

    def rival(self, policy: str, regime: str, seed: int, work: Path) -> Json:
        return self.simulate(
            self.corvid, self.survey(regime, seed, work), "--policy", policy
        )

    def earlier(self, program: Path, regime: str, seed: int, work: Path) -> Json:
        scenario = self.survey(regime, seed, work)
        fleet = scenario.with_name("fleet.toml")
        fleet.write_text(NEW_KEYS.sub("", fleet.read_text()))
        version = call(program, "--version")["text"].split()[-1]
        return self.simulate(program, scenario) | {"version": version}

    def real(self, regime: str, seed: int, work: Path) -> Json:
        scenario = self.survey(regime, seed, work)
        options = ("--dir", work / "run", "--time-scale", self.time_scale)
        return report_of(work, self.corvid, "run", scenario, *options)

    def large(self, options: str, seed: int, work: Path) -> Json:
        return self.simulate(self.corvid, self.generate(options, seed, work))

    def swarm(self, seed: int, _: Path) -> Json:
        first = FIRST_WIDE_SEED + seed * SWARM_SEEDS
        count = 10 if self.small else SWARM_SEEDS
        words = ["swarm", "--seeds", f"{first}..{first + count - 1}"]
        done = call(self.corvid, *words, "--jobs", self.threads, allowed=(0, 1))
        return done | {"command": " ".join(words)}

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


def submit_at_final_homes(scenario: Path, report: Json) -> None:
    """A plan whose home is lost counts at the node that took over, so its bound must too."""
    text = scenario.read_text()
    for name, plan in report["by_plan"].items():
        if plan["home"]:
            submitter = rf'node = "[^"]*"(?=\nplan = "{re.escape(name)}\.toml")'
            text, count = re.subn(submitter, f'node = "{plan["home"]}"', text)
            if count != 1:
                raise Failed(f"the scenario does not submit {name} once")
    scenario.write_text(text)
