#!/usr/bin/env python3
"""An upper bound on `on_time` for any scheduler, given a scenario's slots and link volumes.

    corvid ceiling scenario.toml --workload | tools/roofline.py

The bound is a linear program over nodes and steps of time. A task starts where its raw lead input
appears, may travel as that input, takes slot time on a node that has heard of its plan, and then
travels as its output. It counts if that is home by the deadline. With `--delivered-to NODE` after
`corvid ceiling`, only outputs that name that node under `deliver` count, once they are there.

The program knows every contact and fault ahead. Tasks can be split, and take their mean runtime.
A second run takes slot time on any node that could have made the first, and moves no bytes.
Within a step, data may cross any number of near contacts. Storage, votes, second copies, tasks'
needs and other raw inputs are free. The results that a task reads must have come to its node along
the contacts, but take none of their volume, since they may share the way with the copy that goes home.
"""

import argparse
import json
import math
import sys
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cache
from heapq import heappop, heappush
from typing import NamedTuple

import highspy

# These units keep the program's coefficients near 1.
MEGABYTE = 1e6
MINUTE = 60.0


class Contact(NamedTuple):
    """One direction of a link."""

    start: float
    end: float
    sender: int
    receiver: int
    bytes_s: float
    delay: float = 0.0


@dataclass(frozen=True)
class Machine:
    power: float
    radio_bytes_s: float | None
    down: list[list[float]]
    unsure: bool = False

    def slot_s(self, start: float, end: float) -> float:
        lost = sum(
            max(0.0, min(end, last) - max(start, first)) for first, last in self.down
        )
        return self.power * max(0.0, end - start - lost)


@dataclass(frozen=True)
class TaskClass:
    """See `Class` in crates/audit/src/ceiling/workload.rs."""

    home: int
    submitted_s: float
    due_s: float
    runtime_s: float
    output_bytes: int
    possible: int
    input_bytes: float
    arrivals: list[tuple[int, float, int]]
    unbound: int
    family: int
    needs: dict[str, float]
    told: Sequence[tuple[int, float]] = ()
    second_run: str = "never"

    def repeats_after(self, machine: Machine) -> bool:
        """Whether a first run on that machine must be followed by another."""
        is_unsure = self.second_run == "if_unsure" and machine.unsure
        return is_unsure or self.second_run == "always"


def directed(
    rows: list[tuple[float, float, int, int, float, float]],
    delays: Mapping[str, float] | None = None,
) -> list[Contact]:
    """Each direction of a workload's contacts that carries anything."""
    return [
        Contact(start, end, sender, receiver, rate, (delays or {}).get(str(k), 0.0))
        for k, (start, end, a, b, out, back) in enumerate(rows)
        for sender, receiver, rate in ((a, b, out), (b, a, back))
        if rate > 0
    ]


def crossings(
    contacts: Iterable[Contact], step_s: float
) -> dict[tuple[int, int, int, int], float]:
    """The megabytes that can cross, by sender, receiver, and the steps of leaving and landing."""
    carried: dict[tuple[int, int, int, int], float] = defaultdict(float)
    for start, end, sender, receiver, bytes_s, delay in contacts:
        for step in range(int(start // step_s), int(end // step_s) + 1):
            soonest = step + int(delay // step_s)
            for lands in (soonest, soonest + 1):
                first = max(start, step * step_s, lands * step_s - delay)
                last = min(end, (step + 1) * step_s, (lands + 1) * step_s - delay)
                if last > first:
                    megabytes = (last - first) * bytes_s / MEGABYTE
                    carried[sender, receiver, step, lands] += megabytes
    return carried


def volumes(
    contacts: Iterable[Contact], step_s: float
) -> dict[tuple[int, int, int], float]:
    """The megabytes that can leave, by sender, receiver and step."""
    at_once = crossings((it._replace(delay=0.0) for it in contacts), step_s)
    return {key[:3]: megabytes for key, megabytes in at_once.items()}


def earliest(contacts: Iterable[Contact], starts: dict[int, float]) -> dict[int, float]:
    """When each node can first have word from any of the starts."""
    leaving: dict[int, list[Contact]] = defaultdict(list)
    for contact in contacts:
        leaving[contact.sender].append(contact)
    reached: dict[int, float] = {}
    queue = sorted((at, node) for node, at in starts.items())
    while queue:
        at, node = heappop(queue)
        if node not in reached:
            reached[node] = at
            for contact in leaving[node]:
                if at <= contact.end and contact.receiver not in reached:
                    lands = max(at, contact.start) + contact.delay
                    heappush(queue, (lands, contact.receiver))
    return reached


Row = tuple[object, ...]


class Program:
    """Maximises a sum of variables, under rows that each have an upper limit, at first 0."""

    def __init__(self) -> None:
        self.numbers: dict[Row, int] = {}
        self.limits: dict[Row, float] = defaultdict(float)
        self.rewards: list[float] = []
        self.uppers: list[float] = []
        self.starts: list[int] = []
        self.rows: list[int] = []
        self.values: list[float] = []

    def add(
        self, terms: dict[Row, float], reward: float = 0, upper: float = math.inf
    ) -> None:
        self.rewards.append(reward)
        self.uppers.append(upper)
        self.starts.append(len(self.rows))
        for row, value in terms.items():
            self.rows.append(self.numbers.setdefault(row, len(self.numbers)))
            self.values.append(value)

    def solve(self) -> float:
        if not self.rewards:
            return 0.0
        model = highspy.HighsLp()
        model.num_col_, model.num_row_ = len(self.rewards), len(self.numbers)
        model.col_cost_ = [-reward for reward in self.rewards]
        model.col_lower_, model.col_upper_ = [0.0] * len(self.rewards), self.uppers
        model.row_lower_ = [-math.inf] * len(self.numbers)
        model.row_upper_ = [self.limits[row] for row in self.numbers]
        model.a_matrix_.start_ = [*self.starts, len(self.rows)]
        model.a_matrix_.index_, model.a_matrix_.value_ = self.rows, self.values
        solver = highspy.Highs()  # type: ignore[no-untyped-call]
        solver.setOptionValue("output_flag", False)
        solver.setOptionValue("solver", "ipm")
        solver.setOptionValue("run_crossover", "off")
        solver.passModel(model)
        solver.run()
        if solver.getModelStatus() != highspy.HighsModelStatus.kOptimal:
            sys.exit(f"the solver found no optimum: {solver.getModelStatus()}")
        return -float(solver.getObjectiveValue())


class Roofline:
    def __init__(self, text: str, step_s: float, standing: bool) -> None:
        workload = json.loads(text)
        self.machines = [Machine(**node) for node in workload["nodes"]]
        self.classes = [TaskClass(**each) for each in workload["classes"]]
        self.contacts = directed(workload["contacts"], workload["delays_s"])
        self.step_s, self.standing = step_s, standing
        self.program = Program()
        self.links: dict[int, set[tuple[int, int, int]]] = defaultdict(set)
        self.heard = cache(lambda told: earliest(self.contacts, dict(reversed(told))))
        self.last_call = cache(self.find_last_call)
        self.readers: dict[int, list[int]] = defaultdict(list)
        for number, reader in enumerate(self.classes):
            for family in reader.needs:
                self.readers[int(family)].append(number)
        # When each node can first have a result of each family.
        self.made: dict[int, dict[int, float]] = defaultdict(dict)

    def step(self, at: float) -> int:
        return int(at // self.step_s)

    def find_last_call(self, home: int, due: float) -> dict[int, float]:
        """When something must leave each node to be home in time: the same search, backwards."""
        mirrored = (
            Contact(
                -c.end - c.delay, -c.start - c.delay, c.receiver, c.sender, 0, c.delay
            )
            for c in self.contacts
        )
        return {node: -at for node, at in earliest(mirrored, {home: -due}).items()}

    def useful_until(self, number: int) -> dict[int, float]:
        """Until when a run on each node can serve its own deadline, or that of a reader."""
        own = self.classes[number]
        until = dict(self.last_call(own.home, own.due_s))
        for reader in (self.classes[it] for it in self.readers[own.family]):
            # The reader may be late itself, and serve a third.
            served = self.classes if self.readers[reader.family] else [reader]
            due = max(it.due_s for it in served)
            for home in {it.home for it in served}:
                for node, at in self.last_call(home, due).items():
                    until[node] = max(at, until.get(node, at))
        return until

    def limit_links(self) -> None:
        carried = crossings(self.contacts, self.step_s)
        for (sender, receiver, step, lands), megabytes in carried.items():
            self.links[step].add((sender, receiver, lands))
            self.program.limits["link", sender, receiver, step, lands] = megabytes

    def add_travel(
        self, cargo: Row, size: float, first: dict[int, float], last: dict[int, float]
    ) -> None:
        """Lets units of so many bytes wait and move, on each node between two times."""
        windows = {
            node: range(self.step(at), self.step(last[node]) + 1)
            for node, at in first.items()
            if node in last and at <= last[node]
        }
        for node, window in windows.items():
            for step in window[:-1]:
                self.program.add({(cargo, node, step): 1, (cargo, node, step + 1): -1})
        for step, pairs in self.links.items():
            for sender, receiver, lands in sorted(pairs):
                if lands > step and lands * self.step_s >= last.get(receiver, 0):
                    continue
                if step in windows.get(sender, ()) and lands in windows.get(
                    receiver, ()
                ):
                    terms: dict[Row, float] = {
                        ("link", sender, receiver, step, lands): size / MEGABYTE
                    }
                    ends = (("sent", sender, step), ("received", receiver, lands))
                    for way, node, at in ends:
                        if radio := self.machines[node].radio_bytes_s:
                            self.program.limits[way, node, at] = (
                                radio * self.step_s / MEGABYTE
                            )
                            terms[way, node, at] = size / MEGABYTE
                    self.program.add(
                        terms | {(cargo, sender, step): 1, (cargo, receiver, lands): -1}
                    )

    def add_class(self, number: int, tasks: TaskClass) -> None:
        program, everywhere = (
            self.program,
            dict.fromkeys(range(len(self.machines)), 0.0),
        )
        inputs, outputs = ("inputs", number), ("outputs", number)
        until, last_call = (
            self.useful_until(number),
            self.last_call(tasks.home, tasks.due_s),
        )
        origins: dict[int, float] = {}
        for node, at, count in tasks.arrivals:
            origins.setdefault(node, at)
            if at <= until.get(node, -1):
                program.limits[inputs, node, self.step(at)] += count
        program.limits["unbound", number] = tasks.unbound
        fed = earliest(self.contacts, origins)
        self.add_travel(inputs, tasks.input_bytes, fed, until)

        told = tuple(map(tuple, tasks.told)) or ((tasks.home, tasks.submitted_s),)
        begun = {
            node: max(at, tasks.submitted_s) for node, at in self.heard(told).items()
        }
        heard = everywhere if self.standing else begun
        ready = {
            node: max(at, 0 if tasks.unbound else fed.get(node, math.inf))
            for node, at in heard.items()
        }
        ready = {node: at for node, at in ready.items() if at < until.get(node, 0)}
        repeats = any(tasks.repeats_after(self.machines[node]) for node in ready)
        for node, first in ready.items():
            machine = self.machines[node]
            for step in range(self.step(first), self.step(until[node]) + 1):
                start, end = step * self.step_s, (step + 1) * self.step_s
                program.limits["slots", node, step] = (
                    machine.slot_s(start, end) / MINUTE
                )
                slot_s = machine.slot_s(max(start, first), min(end, until[node]))
                run: dict[Row, float] = {
                    ("slots", node, step): tasks.runtime_s / MINUTE,
                    (outputs, node, step): -1,
                }
                for reader in self.readers[tasks.family]:
                    run[("read", tasks.family, reader), node, step] = -1
                for family, runs in tasks.needs.items():
                    if int(family) != tasks.family:
                        run[("read", int(family), number), node, step] = runs
                most = slot_s / tasks.runtime_s if tasks.runtime_s else math.inf
                if tasks.repeats_after(machine):
                    run["second runs", number] = 1
                if repeats:
                    second: dict[Row, float] = {
                        ("slots", node, step): tasks.runtime_s / MINUTE,
                        ("second runs", number): -1,
                    }
                    program.add(second, upper=most)
                if tasks.arrivals:
                    program.add(run | {(inputs, node, step): 1}, upper=most)
                if tasks.unbound:
                    program.add(run | {("unbound", number): 1}, upper=most)
        reached, made = earliest(self.contacts, ready), self.made[tasks.family]
        made |= {node: min(at, made.get(node, at)) for node, at in reached.items()}
        self.add_travel(outputs, tasks.output_bytes, reached, last_call)
        program.add(
            {(outputs, tasks.home, self.step(tasks.due_s)): 1}, 1, tasks.possible
        )

    def bound(self) -> int:
        self.limit_links()
        for number, tasks in enumerate(self.classes):
            if tasks.possible or self.readers[tasks.family]:
                self.add_class(number, tasks)
        for family, first in self.made.items():
            for reader in self.readers[family]:
                last = self.useful_until(reader)
                self.add_travel(("read", family, reader), 0, first, last)
        # The solver stops within a tolerance, on either side of the optimum.
        return (
            math.floor(self.program.solve() * (1 + 1e-6) + 1e-3) if self.classes else 0
        )


BAD_INPUT = "expected the output of `corvid ceiling SCENARIO --workload` as input"


def parser_with_step(description: str | None, minutes: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--step",
        type=int,
        default=minutes,
        metavar="MINUTES",
        help="shorter is tighter, and slower",
    )
    return parser


def main() -> None:
    parser = parser_with_step(__doc__, 30)
    parser.add_argument(
        "--standing", action="store_true", help="every node knows every plan"
    )
    args = parser.parse_args()
    if args.step < 1:
        parser.error("--step must be at least 1")
    try:
        roofline = Roofline(sys.stdin.read(), args.step * MINUTE, args.standing)
    except (ValueError, KeyError, TypeError):
        parser.error(BAD_INPUT)
    ceiling = sum(tasks.possible for tasks in roofline.classes)
    bound = min(roofline.bound(), ceiling)
    print(json.dumps({"on_time_ceiling": ceiling, "on_time_roofline": bound}))


if __name__ == "__main__":
    main()
