#!/usr/bin/env python3
"""A lower bound on the raw data that any scheduler must refuse, given a scenario's disks and links.

    corvid ceiling scenario.toml --workload | tools/flow_bound.py

The bound is a maximum flow over nodes and steps of time. Raw data is kept if it reaches a lander or
an archive, or is on a rover's disk at the end. There is only ever one copy of it.

The flow knows every contact ahead. Items can be split, and within a step they may cross any number
of contacts. Landers never fill, no disk is lost, and results take no room on disks or links.
Releases are left out, so a fleet can do better by deleting data that never left its rovers.
"""

import json
import sys
from collections import defaultdict
from dataclasses import dataclass

from roofline import (
    BAD_INPUT,
    MEGABYTE,
    MINUTE,
    Contact,
    Program,
    Row,
    directed,
    parser_with_step,
    volumes,
)


@dataclass(frozen=True)
class Disk:
    """See `Disk` in crates/audit/src/ceiling/workload.rs."""

    is_rover: bool
    storage_bytes: int
    arrivals: list[tuple[float, int]]


def least_refused(
    disks: list[Disk], contacts: list[Contact], steps: int, step_s: float
) -> float:
    """In megabytes. Each row says that no more comes to a rover in a step than leaves it."""
    program = Program()
    made: dict[Row, float] = defaultdict(float)
    for node, disk in enumerate(disks):
        if disk.is_rover:
            for at, size in disk.arrivals:
                made[node, int(at // step_s)] += size / MEGABYTE
            for step in range(steps):
                terms: dict[Row, float] = {(node, step): -1}
                if step + 1 < steps:
                    terms[node, step + 1] = 1
                program.add(terms, upper=disk.storage_bytes / MEGABYTE)
    for (sender, receiver, step), megabytes in volumes(contacts, step_s).items():
        if disks[sender].is_rover:
            terms = {(sender, step): -1}
            if disks[receiver].is_rover:
                terms[receiver, step] = 1
            program.add(terms, upper=megabytes)
    for row, megabytes in made.items():
        program.add({row: 1}, reward=1, upper=megabytes)
    return sum(made.values()) - program.solve() if made else 0


def main() -> None:
    parser = parser_with_step(__doc__, 60)
    args = parser.parse_args()
    if args.step < 1:
        parser.error("--step must be at least 1")
    step_s = args.step * MINUTE
    try:
        workload = json.load(sys.stdin)
        disks = [Disk(**disk) for disk in workload["disks"]]
        contacts = directed(workload["contacts"])
        steps = int(workload["end_s"] // step_s) + 1
    except (ValueError, KeyError, TypeError):
        parser.error(BAD_INPUT)
    raw = sum(size for disk in disks for _, size in disk.arrivals) / MEGABYTE
    refused = least_refused(disks, contacts, steps, step_s)
    print(json.dumps({"raw_mb": round(raw), "least_refused_mb": round(refused)}))


if __name__ == "__main__":
    main()
