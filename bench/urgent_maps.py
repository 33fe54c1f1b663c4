"""How many hazard maps of the regime `drives` are on time, and why are the others late?

Each run ends after the last map is due. A map is left out if it has no frames or no path, or if its
driver meets nobody in its ten minutes, since it cannot then be saved. The last figure is the share
of the others that is on time.
"""

import argparse
import csv
import json
import re
import subprocess
import sys
import tempfile
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

END_S = 46_000
WAIT_S = 600
STEP_S = 30
TEAM = 5
LEFT_OUT = ("no_input", "no_path", "driver_alone")


@dataclass(frozen=True)
class Contact:
    start: float
    end: float
    nodes: frozenset[str]


def reach(node: str, contacts: list[Contact], at: float) -> set[str]:
    links = [it.nodes for it in contacts if it.start <= at < it.end]
    reached = {node}
    while (
        more := {other for link in links if link & reached for other in link} - reached
    ):
        reached |= more
    return reached


def cause_of(
    row: dict[str, str],
    team: set[str],
    driver: str,
    camera: str,
    contacts: list[Contact],
) -> str:
    late, due = row["late"], int(row["due_s"])
    if not late or late in LEFT_OUT:
        return late or "on_time"
    contacts = [it for it in contacts if it.start < due < it.end + WAIT_S]
    if not any(driver in it.nodes for it in contacts):
        return "driver_alone"
    groups = [reach(driver, contacts, at) for at in range(due - WAIT_S, due, STEP_S)]
    if late == "votes":
        return (
            "votes_of_three"
            if any(len(group & team) >= 3 for group in groups)
            else "votes_of_two"
        )
    return "scheduling" if all(camera in group for group in groups) else "links"


def play(corvid: Path, seed: int, bulk: bool) -> Counter[str]:
    with tempfile.TemporaryDirectory() as folder:
        scenario, journeys = (
            Path(folder, "basin", "scenario.toml"),
            Path(folder, "journeys.csv"),
        )
        shape = f"--regime drives --sols 1 --scripts --seed {seed}".split() + (
            [] if bulk else ["--groups", "1"]
        )
        subprocess.run(
            [corvid, "gen", scenario.parent, *shape], check=True, capture_output=True
        )
        text = re.sub(r"duration = .*", f'duration = "{END_S}s"', scenario.read_text())
        scenario.write_text(text)
        command: list[str | Path] = [
            corvid,
            "sim",
            scenario,
            "--json",
            "--journeys",
            journeys,
            "-j",
            "1",
        ]
        played = subprocess.run(command, capture_output=True, text=True, check=False)
        if not played.stdout:
            sys.exit(f"seed {seed}: {played.stderr}")
        rows = csv.DictReader(journeys.read_text().splitlines())
        maps = {
            row["task"]: row
            for row in rows
            if row["priority"] == "9" and row["task"].endswith("/hazard")
        }
        rows = csv.DictReader(
            scenario.with_name("contacts.csv").read_text().splitlines()
        )
        contacts = [
            Contact(float(it["start"]), float(it["end"]), frozenset((it["a"], it["b"])))
            for it in rows
        ]
    report, blocks = json.loads(played.stdout), tomllib.loads(text)
    if any(report["violations"].values()):
        sys.exit(f"seed {seed}: {report['violations']}")
    drivers = {
        it["plan"].split("-")[1]: it["node"]
        for it in blocks["submit"]
        if it["plan"].startswith("drive-")
    }
    cameras = {it["name"]: it["node"] for it in blocks["produce"]}
    causes: Counter[str] = Counter()
    for task, row in maps.items():
        _, sol, team, stop, _ = task.split("/")
        number = team.removeprefix("team-")
        rovers = {f"rover-{TEAM * int(number) + k + 1}" for k in range(TEAM)}
        causes[
            cause_of(
                row,
                rovers,
                drivers[number],
                cameras[f"nav/{sol}/{team}/{stop}/{{i}}"],
                contacts,
            )
        ] += 1
    print(
        f"seed {seed}: {summary(causes)}; {report['on_time']} tasks in all", flush=True
    )
    return causes


def summary(causes: Counter[str]) -> str:
    possible = causes.total() - sum(causes[cause] for cause in LEFT_OUT)
    on_time = causes["on_time"]
    return f"{dict(causes.most_common())}; {on_time} of {possible} maps on time: {on_time / possible:.1%}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corvid", type=Path)
    parser.add_argument("seeds", type=int, nargs="+")
    parser.add_argument(
        "--no-bulk", action="store_true", help="leave out almost all other work"
    )
    parser.add_argument(
        "--jobs", type=int, default=1, help="how many seeds to play at once"
    )
    args = parser.parse_args()
    with ThreadPoolExecutor(args.jobs) as pool:
        runs = list(
            pool.map(lambda seed: play(args.corvid, seed, not args.no_bulk), args.seeds)
        )
    print(f"all: {summary(sum(runs, Counter()))}")


if __name__ == "__main__":
    main()
