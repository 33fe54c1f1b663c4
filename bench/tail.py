"""When does a plan with a lax deadline end, while the links are up?

The fleet and the uneven plan are those of `corvid gen`. The rovers' links to the landers were down
from hour 1 to hour 4, and the plan comes at hour 5. Its tasks have a thousandth of the usual
runtimes and sizes. The last figure is the plan's time over its limit, which is the time of all runs
shared among all slots.
"""

import argparse
import json
import random
import re
import resource
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import combinations, pairwise
from pathlib import Path
from typing import Any

Report = dict[str, Any]
Rule = tuple[str, str | Callable[[re.Match[str]], str]]

PLAN = "basin-0-sol-0.toml"
BYTES = {"kB": 1e3, "MB": 1e6, "GB": 1e9}
CUT_S = (3600, 14_400)
AFTER_CUT_S = 18_000
TEAM, LANDERS = 5, 3
ROVER_SLOTS, LANDER_SLOTS = 2, 4
ROVER_RATE, LANDER_RATE = 40_000_000, 100_000_000
TOPOLOGIES = {
    "teams": "a team's rovers are linked to each other, and to one lander",
    "star": "each rover has one link, to a lander",
    "line": "a team's rovers form a line, of which only the first meets a lander",
}
# A flapping link is up and down for times between these, in a plan of the usual runtimes.
FLAP_UP_S, FLAP_DOWN_S = (120, 600), (20, 120)


@dataclass(frozen=True)
class Case:
    seed: int
    cut: bool = True
    ordinary: bool = False
    rovers: int = 60
    topology: str = "teams"
    flapping: bool = False
    groups: int | None = None

    @property
    def start_s(self) -> int:
        return AFTER_CUT_S if self.cut else 0

    @property
    def end_s(self) -> int:
        return self.start_s + (9000 if self.ordinary else 700)

    @property
    def slots(self) -> int:
        return self.rovers * ROVER_SLOTS + LANDERS * LANDER_SLOTS


def edit(path: Path, *rules: Rule) -> None:
    text = path.read_text()
    for pattern, new in rules:
        text = re.sub(pattern, new, text)
    path.write_text(text)


def links(case: Case) -> Iterator[tuple[str, str]]:
    """Each rover's links. A lander comes second."""
    teams = -(-case.rovers // TEAM)
    for team in range(teams):
        numbers = range(TEAM * team + 1, min(TEAM * team + TEAM, case.rovers) + 1)
        rovers = [f"rover-{it}" for it in numbers]
        lander = f"lander-{team * LANDERS // teams + 1}"
        is_line = case.topology == "line"
        yield from ((it, lander) for it in (rovers[:1] if is_line else rovers))
        if case.topology != "star":
            yield from pairwise(rovers) if is_line else combinations(rovers, 2)


def flaps(case: Case, start: int, draw: random.Random) -> Iterator[tuple[int, int]]:
    """Short plans meet flaps that are a tenth as long."""
    shrink = 1 if case.ordinary else 10
    while start <= case.end_s:
        end = start + draw.randint(*FLAP_UP_S) // shrink
        yield start, end
        start = end + draw.randint(*FLAP_DOWN_S) // shrink


def contacts(case: Case) -> str:
    draw, end = random.Random(case.seed), case.end_s + 1
    rows = []
    for a, b in links(case):
        is_uplink = b.startswith("lander")
        spans = (
            [(0, CUT_S[0]), (CUT_S[1], end)] if is_uplink and case.cut else [(0, end)]
        )
        if is_uplink and case.flapping:
            spans[-1:] = flaps(case, spans[-1][0], draw)
        rows += [(*span, a, b, ROVER_RATE) for span in spans]
    for a, b in combinations([f"lander-{it + 1}" for it in range(LANDERS)], 2):
        rows.append((0, end, a, b, LANDER_RATE))
    lines = [",".join(map(str, row)) for row in sorted(rows, key=lambda row: row[0])]
    return "\n".join(["start,end,a,b,rate", *lines, ""])


def write(corvid: Path, folder: Path, case: Case, *options: str) -> Path:
    """Writes the case, and gives its scenario. The options are for `corvid gen`."""
    shrink = 1 if case.ordinary else 1000
    groups = case.groups or (4 if case.ordinary else 200)
    shape = f"--sols 1 --seed {case.seed} --destroy 0 --forecast none"
    shape += f" --groups {groups} --rovers {case.rovers}"
    command: list[str | Path] = [corvid, "gen", folder, *shape.split(), *options]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def moment(it: re.Match[str]) -> str:
        ms = case.start_s * 1000 + round(int(it[2]) * 5 * groups / shrink)
        return f'{it[1]} = "{ms}ms"'

    sizes: Rule = (
        r'size = "([\d.]+) (kB|MB|GB)"',
        lambda it: f'size = "{round(float(it[1]) * BYTES[it[2]] / shrink)} B"',
    )
    runtimes: Rule = (
        r'runtime = "(\d+)s"',
        lambda it: f'runtime = "{int(it[1]) * 1000 // shrink}ms"',
    )
    edit(
        folder / "scenario.toml",
        sizes,
        (r'(from|to|at) = "(\d+)s"', moment),
        (r"duration = .*", f'duration = "{case.end_s}s"'),
        (r"(time_scale|data_scale) = .*", r"\1 = 1"),
    )
    edit(folder / PLAN, sizes, runtimes, (r"deadline = .*", 'deadline = "88775s"'))
    (folder / "contacts.csv").write_text(contacts(case))
    return folder / "scenario.toml"


def simulate(corvid: Path, scenario: Path, *options: str | Path) -> Report:
    """The options are for `corvid sim`."""
    command = [corvid, "sim", scenario, "--json", "-j", "1", *options]
    played = subprocess.run(command, capture_output=True, check=False, text=True)
    if not played.stdout:
        sys.exit(played.stderr)
    report: Report = json.loads(played.stdout)
    return report


def show(report: Report, start_s: float, limit_s: float) -> None:
    """Prints the figures, or exits with an error unless all is accepted and the audit is clean."""
    if report["accepted"] < report["tasks"] or any(report["violations"].values()):
        done = f"{report['accepted']} of {report['tasks']} accepted"
        sys.exit(f"{done}; violations: {report['violations']}")
    times = report["timing"]["tasks_s"]
    half, most, last = (times[it] - start_s for it in ("p50", "p90", "last"))
    idle = report["timing"]["slots"].get("work_in_reach", 0)
    payload, metadata = (report[f"{it}_bytes"] / 1e6 for it in ("payload", "metadata"))
    print(
        f"half {half:.0f} s, 90% {most:.0f} s, all {last:.1f} s; limit {limit_s:.1f} s"
    )
    print(f"{idle:.0%} of slot time idle with work in reach")
    print(f"{payload:.0f} MB of payload, {metadata:.0f} MB of metadata")
    print(f"times the limit: {last / limit_s:.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("corvid", type=lambda it: Path(it).resolve())
    add("seed", type=int)
    add("--no-cut", action="store_true", help="no cut, and the plan comes at once")
    add("--ordinary", action="store_true", help="4,000 tasks of the usual runtimes")
    add("--rovers", type=int, default=60)
    add("--groups", type=int, help="as for `corvid gen`: 200 give 200,010 tasks")
    shapes = "; ".join(f"{name}: {text}" for name, text in TOPOLOGIES.items())
    add("--topology", choices=TOPOLOGIES, default="teams", help=shapes)
    add("--flapping", action="store_true", help="links to landers come and go")
    add("--write", type=Path, metavar="DIR", help="only write the scenario")
    add("--report", type=Path, metavar="FILE", help="only read a real run's report")
    it = parser.parse_args()
    case = Case(
        it.seed,
        not it.no_cut,
        it.ordinary,
        it.rovers,
        it.topology,
        it.flapping,
        it.groups,
    )
    if it.write:
        print(write(it.corvid, it.write, case))
        return
    if it.report:
        report = json.loads(it.report.read_text())
    else:
        with tempfile.TemporaryDirectory() as folder:
            report = simulate(it.corvid, write(it.corvid, Path(folder, "basin"), case))
        used = resource.getrusage(resource.RUSAGE_CHILDREN)
        print(f"simulated in {used.ru_utime + used.ru_stime:.0f} CPU s")
    show(report, case.start_s, report["slot_s"] / case.slots)


if __name__ == "__main__":
    main()
