"""Runs a plan's tasks as plain commands, and compares. It uses no code of Corvid's."""

import hashlib
import itertools
import os
import re
import shutil
import subprocess
import tomllib
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

RANGE = re.compile(r"\{(\d+)\.\.(\d+)\}")
# Where a task finds its `python3`.
PATH = "/usr/local/bin:/usr/bin:/bin"


class Task(NamedTuple):
    name: str
    kind: str
    args: list[str]
    inputs: list[str]


def fill(text: str, values: dict[str, int]) -> list[str]:
    """Each name that a text such as `mesh/{g}/{0..9}` stands for."""
    if not (found := RANGE.search(text)):
        return [text.format(**values)]
    numbers = range(int(found[1]), int(found[2]) + 1)
    return [it for k in numbers for it in fill(RANGE.sub(str(k), text, 1), values)]


def tasks_of(plan: Path) -> Iterator[Task]:
    for block in tomllib.loads(plan.read_text())["tasks"]:
        ends = (map(int, text.split("..")) for text in block["each"].values())
        for numbers in itertools.product(*(range(a, b + 1) for a, b in ends)):
            values = dict(zip(block["each"], numbers))
            args, inputs = (
                [word for text in block.get(key, []) for word in fill(text, values)]
                for key in ("args", "inputs")
            )
            yield Task(block["name"].format(**values), block["kind"], args, inputs)


def digest(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


def run(survey: Path, task: Task) -> str:
    """Leaves the result in the survey's `data`, beside its inputs, and returns its hash."""
    out = survey / "data" / task.name
    out.parent.mkdir(parents=True, exist_ok=True)
    script = {"stereo": "mesh"}.get(task.kind, task.kind)
    words = [str(out)] if task.kind == "hazard" else task.args
    command = ["python3", f"../app/{script}.py", *words, *task.inputs]
    with open(os.devnull if task.kind == "hazard" else out, "wb") as stdout:
        subprocess.run(
            command, cwd=survey / "data", env={"PATH": PATH}, stdout=stdout, check=True
        )
    return digest(out)


def answers(plan: Path) -> dict[str, str]:
    """The hash of every task's result, made on all cores."""
    tasks, hashes = list(tasks_of(plan)), dict[str, str]()
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for kinds in (("stereo", "classify"), ("hazard",)):
            wave = [task for task in tasks if task.kind in kinds]
            made = pool.map(partial(run, plan.parent), wave, chunksize=20)
            for task, answer in zip(wave, made, strict=True):
                hashes[task.name] = answer
                if len(hashes) % 10_000 == 0:
                    print(f"by hand     {len(hashes)} of {len(tasks)}", flush=True)
    for folder in {name.split("/")[0] for name in hashes}:
        shutil.rmtree(plan.parent / "data" / folder)
    return hashes


def differences(hashes: dict[str, str], results: Path) -> tuple[int, list[str]]:
    """How many files `results` has, and those that a run by hand does not give."""
    files = (path for path in results.rglob("*") if path.is_file())
    got = {str(path.relative_to(results)): digest(path) for path in files}
    return len(got), sorted(name for name in got if got[name] != hashes.get(name))
