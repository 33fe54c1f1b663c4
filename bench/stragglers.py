"""When does a plan with a lax deadline end, while the links are up, if some of its work is held up?

Each case changes the scenario of tail.py, and is read against a limit of its own.
"""

import argparse
import csv
import random
import re
import sys
import tempfile
import tomllib
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import tail
from tail import PLAN, Case, Report, edit

Journey = dict[str, str]

BLOCK = re.compile(r'\[\[tasks\]\]\nname = "class/.*?(?=\n\n|\n?\Z)', re.DOTALL)
SLOW = 0.1
HOT_SHARES = [1] * 6 + [2] * 3 + [3] * 2


@dataclass(frozen=True)
class Timed(Case):
    seconds: int | None = None

    @property
    def end_s(self) -> int:
        return self.start_s + self.seconds if self.seconds else super().end_s


@dataclass
class Stage:
    """A scenario that has been written, and can be changed."""

    case: Case
    folder: Path
    victim: str = "nobody"

    @property
    def scenario(self) -> Path:
        return self.folder / "scenario.toml"

    @property
    def plan(self) -> Path:
        return self.folder / PLAN

    def work_s(self) -> dict[str, float]:
        """The plan's estimates, added up by the rovers that each block is for."""
        work: dict[str, float] = {}
        for block in tomllib.loads(self.plan.read_text())["tasks"]:
            time, rovers = int(block["runtime"][:-2]) / 1000, block["each"]["r"]
            for span in block["each"].values():
                first, last = map(int, span.split(".."))
                time *= last - first + 1
            work[rovers] = work.get(rovers, 0) + time
        return work

    def even_s(self) -> float:
        return sum(self.work_s().values()) / self.case.slots

    def busiest(self) -> str:
        own = {it: s for it, s in self.work_s().items() if len({*it.split("..")}) == 1}
        return "rover-" + max(own, key=lambda it: own[it]).split("..")[0]

    def peak_s(self) -> float:
        """Queues are longest when the last frame appears."""
        frames = tomllib.loads(self.scenario.read_text())["produce"][0]
        return int(frames["to"][:-2]) / 1000

    def add(self, text: str) -> None:
        self.scenario.write_text(f"{self.scenario.read_text()}\n{text}\n")

    def strike(self, kind: str, lasts_s: float | None = None) -> None:
        self.victim = self.busiest()
        at = f'at = "{round(self.peak_s() * 1000) + 1}ms"'
        lasts = "" if lasts_s is None else f'for = "{round(lasts_s * 1000)}ms"'
        self.add(f'[[fault]]\nnode = "{self.victim}"\nkind = "{kind}"\n{at}\n{lasts}')

    def misjudge(self, factor: float) -> None:
        """Tasks take as long as before, which is now this many times their estimates."""
        shorter = r'runtime = "(\d+)ms"'
        edit(
            self.plan,
            (shorter, lambda it: f'runtime = "{round(int(it[1]) / factor)}ms"'),
        )
        edit(
            self.scenario,
            ("runtime_noise", f"runtime_factor = {factor}\nruntime_noise"),
        )


def plain(stage: Stage) -> None:
    """Nothing is changed."""


def killed(stage: Stage) -> None:
    """The busiest rover is destroyed at the peak."""
    stage.strike("destroy")


def frozen(stage: Stage) -> None:
    """It is paused until after the run."""
    stage.strike("pause", stage.case.end_s)


def restarted(stage: Stage) -> None:
    """Its power is cut for a quarter of the limit."""
    stage.strike("crash", stage.even_s() / 4)


def paused(stage: Stage) -> None:
    """It is paused for a quarter of the limit."""
    stage.strike("pause", stage.even_s() / 4)


def unequal(stage: Stage) -> None:
    """Half of the rovers, and the busiest among them, are ten times slower."""
    fleet, draw = stage.folder / "fleet.toml", random.Random(stage.case.seed)
    rovers = [f"rover-{it + 1}" for it in range(stage.case.rovers)]
    rovers.remove(stage.busiest())
    slow = {stage.busiest(), *draw.sample(rovers, len(rovers) // 2)}

    def each(it: re.Match[str]) -> str:
        names = [f"rover-{number}" for number in range(int(it[1]), int(it[2]) + 1)]
        speeds = [SLOW if name in slow else 1 for name in names]
        node = '[[node]]\nname = "{}"\nspeed = {}\n' + it[3]
        return "".join(node.format(*pair) for pair in zip(names, speeds))

    edit(
        fleet, (r'(?s)\[\[node\]\]\nname = "rover-\{(\d+)\.\.(\d+)\}"\n(.*?\n\n)', each)
    )


def too_high(stage: Stage) -> None:
    """Estimates are ten times too high."""
    stage.misjudge(0.1)


def too_low(stage: Stage) -> None:
    """Estimates are ten times too low."""
    stage.misjudge(10)


def outliers(stage: Stage) -> None:
    """One task in ninety takes over ten times its estimate, and the others mostly less."""
    edit(stage.scenario, (r"runtime_noise = .*", "runtime_noise = 1.5"))


def chains(stage: Stage) -> None:
    """Each classification also reads the one before it, in chains of ten."""

    def steps(it: re.Match[str]) -> str:
        def step(i: int) -> str:
            block = it[0].replace('i = "0..9"', f'i = "{i}..{i}"')
            before = f'"class/sol-0/rover-{{r}}/{{g}}/{i - 1}/{{p}}", "libs/'
            return block.replace('"libs/', before) if i else block

        return "\n\n".join(map(step, range(10)))

    stage.plan.write_text(BLOCK.sub(steps, stage.plan.read_text()))


def hot(stage: Stage) -> None:
    """All classifications read one of three datasets of 150 MB, which appear on three rovers."""
    draw, size = (
        random.Random(stage.case.seed),
        150_000 * (1000 if stage.case.ordinary else 1),
    )
    rovers = draw.sample(range(1, stage.case.rovers + 1), 3)

    def reread(it: re.Match[str]) -> str:
        rover = f"rover-{rovers[draw.choice(HOT_SHARES) - 1]}"
        block = re.sub(r"inputs = .*", f'inputs = ["hot/{rover}"]', it[0])
        return re.sub(r"near = .*", f'near = "{rover}"', block)

    stage.plan.write_text(BLOCK.sub(reread, stage.plan.read_text()))
    times = f'from = "{stage.case.start_s}s"\nto = "{stage.case.start_s}s"'
    for rover in (f"rover-{it}" for it in rovers):
        stage.add(
            f'[[produce]]\nnode = "{rover}"\nname = "hot/{rover}"\nsize = "{size} B"\n{times}'
        )


CASES: dict[str, Callable[[Stage], None]] = {
    it.__name__.replace("_", "-"): it
    for it in (
        plain,
        killed,
        frozen,
        restarted,
        paused,
        unequal,
        too_high,
        too_low,
        outliers,
        chains,
        hot,
    )
}


def write(corvid: Path, folder: Path, case: Case, name: str) -> tuple[Stage, float]:
    """Gives the stage, and the seconds that the plan's tasks take at speed 1, on average."""
    stage = Stage(case, tail.write(corvid, folder, case).parent)
    work_s = sum(stage.work_s().values())
    CASES[name](stage)
    return stage, work_s


def speeds(stage: Stage) -> dict[str, tuple[int, float]]:
    """Each node's slots and speed."""
    nodes = {}
    for node in tomllib.loads((stage.folder / "fleet.toml").read_text())["node"]:
        first, last = ([*map(int, re.findall(r"\d+", node["name"]))] * 2)[:2]
        for number in range(first, last + 1):
            nodes[f"{node['role']}-{number}"] = node["slots"], node.get("speed", 1)
    return nodes


def limit_s(stage: Stage, work_s: float, journeys: list[Journey]) -> float:
    """The work that was done, shared among all slots, or else the end of the longest run if it had
    begun at speed 1 as soon as its raw data existed. Journeys are rounded to seconds."""
    nodes, done = speeds(stage), [it for it in journeys if it["accepted_s"]]
    rate = sum(slots * speed for slots, speed in nodes.values())

    def end_s(it: Journey) -> float:
        ran = max(int(it["ended_s"]) - int(it["began_s"]) - 1, 0)
        return int(it["ready_s"]) + ran * nodes[it["node"]][1] - stage.case.start_s

    return max(work_s * len(done) / len(journeys) / rate, *map(end_s, done))


def left_undone(
    victim: str, report: Report, journeys: list[Journey]
) -> tuple[int, int]:
    """How many tasks have no result: those that read one of the victim's last frames, which never
    got a second copy, and the others."""
    unsaved = report["raw"]["items"] - report["raw"]["saved"]
    pattern = re.compile(rf"\w+/sol-0/{victim}/(\d+)(?:/(\d+))?")

    def last_frame(it: Journey) -> int:
        name = pattern.match(it["task"])
        return 10 * int(name[1]) + int(name[2] or 9) if name else -1

    first_lost = max(map(last_frame, journeys)) + 1 - unsaved
    undone = [last_frame(it) for it in journeys if not it["accepted_s"]]
    lost = sum(frame >= first_lost for frame in undone)
    return lost, len(undone) - lost


def play(corvid: Path, folder: Path, case: Case, name: str) -> bool:
    """Prints the figures, and tells whether the audit is clean and all is done that could be."""
    stage, work_s = write(corvid, folder, case, name)
    table, whole = folder / "journeys.csv", folder / "report.json"
    report = tail.simulate(
        corvid, stage.scenario, "--journeys", table, "--report", whole
    )
    journeys = list(csv.DictReader(table.read_text().splitlines()))
    times = report["timing"]["tasks_s"]
    half, most, last = (times[it] - case.start_s for it in ("p50", "p90", "last"))
    limit = limit_s(stage, work_s, journeys)
    lost, waiting = left_undone(stage.victim, report, journeys)
    broken = sum(report["violations"].values())
    ratio = (case.end_s - case.start_s if waiting else last) / limit
    print(
        f"{name:10} {'over ' if waiting else ''}{ratio:.2f} times the limit of {limit:.0f} s;",
        f"half {half:.0f} s, 90% {most:.0f} s, last {last:.0f} s;",
        f"{waiting} still wait, {lost} lost their input, {report['leases']['claimed']} claimed;",
        f"{report['duplicate_share']:.2%} repeated; {broken} violations",
        flush=True,
    )
    return not waiting and not broken


def main() -> None:
    cases = "\n".join(f"{name:10} {it.__doc__}" for name, it in CASES.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=cases, formatter_class=argparse.RawTextHelpFormatter
    )
    add = parser.add_argument
    add("corvid", type=lambda it: Path(it).resolve())
    add("seed", type=int)
    add("names", nargs="+", choices=CASES, metavar="CASE")
    add("--no-cut", action="store_true", help="no cut, and the plan comes at once")
    add("--ordinary", action="store_true", help="4,000 tasks of the usual runtimes")
    add("--groups", type=int, help="as for `corvid gen`: 200 give 200,010 tasks")
    add("--seconds", type=int, help="how long to play after the plan has come")
    add(
        "--keep", type=Path, metavar="DIR", help="leave the scenarios and reports there"
    )
    it = parser.parse_args()
    case = Timed(
        it.seed, not it.no_cut, it.ordinary, groups=it.groups, seconds=it.seconds
    )
    with tempfile.TemporaryDirectory() as scratch:
        folder = it.keep or Path(scratch)
        is_done = [play(it.corvid, folder / name, case, name) for name in it.names]
    sys.exit(not all(is_done))


if __name__ == "__main__":
    main()
