#!/usr/bin/env python3
"""Judges a record by all checks: judge.py RECORD [LINES]. README.md maps the checks to promises."""

import json
import sys
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

import check
import check_crowd
import check_hot
import check_views
from aliases import Json
from check import Record

CHECKS = check.CHECKS + check_views.CHECKS + check_hot.CHECKS + check_crowd.CHECKS


def load(path: str | Path) -> list[Json]:
    with open(path) as file:
        return [json.loads(line) for line in file if line.endswith("\n")]


def judge(events: Iterable[Json]) -> tuple[dict[str, list[str]], Record]:
    events = list(events)
    whole, cold = Record(events), Record(check_hot.without_hot(events))
    cold.cases = whole.cases
    return {each.__name__: list(dict.fromkeys(each(cold if each in check.CHECKS else whole))) for each in CHECKS}, whole


def report(path: str | Path, most: int = 5) -> int:
    found, r = judge(load(path))
    print({op: len(events) for op, events in r.ops.items() if events}, f"quiet at the end: {r.end['quiet']}")
    print("faults:", dict(Counter(event["kind"] for event in r.ops["fault"])))
    print("cases:", dict(r.cases))
    print("losses:", [(round(at - r.begin["t0"]), node, kind) for at, node, kind in r.losses])
    for name, lines in found.items():
        if lines:
            print(f"{name}: {len(lines)}", *lines[:most], sep="\n    ")
    print("VIOLATIONS" if any(found.values()) else "CLEAN")
    return int(any(found.values()))


if __name__ == "__main__":
    sys.exit(report(sys.argv[1], *map(int, sys.argv[2:])))
