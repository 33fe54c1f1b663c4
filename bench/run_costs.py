"""What does a script's run cost its node, with inputs of real size and in real time?

One lander runs scripts with default settings, and another saves their results. The counts are of /proc,
for the first node and all below it. TMPDIR must be on a disk, since writes to memory are not counted.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

from ports import move_to_free_ports

FLEET = """name = "pair"
max_drift_ppm = 200
node = [{ name = "lander-{1..2}", role = "lander", storage = "8 GB", slots = 1 }]
kind.k.command = ["./job", "{args}"]
"""
JOB = '#!/bin/sh\nsleep "$1"\necho done\n'
PLAN = """name = "{name}"
[[tasks]]
name = "{name}/{{i}}"
each = {{ i = "1..{count}" }}
kind = "k"
nodes = ["lander-1"]
inputs = {inputs}
args = ["{sleep_s}"]
runtime = "1m"
output_size = "1 kB"
deadline = "1h"
"""
SIZES = {"frame": 4_100_000, "map": 150_000_000}
# The first runs lay the map out, and do not count.
FIRST_RUNS, RUNS = 3, 50
WATCH_S = 10


def threads(pid: int | str) -> Iterator[Path]:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        yield thread
        for child in (thread / "children").read_text().split():
            yield from threads(child)


def spent(pid: int) -> tuple[int, int]:
    """Bytes written and milliseconds of processor time, with those of children that have ended."""
    written = ticks = 0
    for process in {thread.parents[1] for thread in threads(pid)}:
        io = (process / "io").read_text()
        written += int(re.findall(r"(?m)^write_bytes: (\d+)", io)[0])
        stat = (process / "stat").read_text().rsplit(")", 1)[1].split()
        ticks += sum(map(int, stat[11:15]))
    return written, ticks * 1000 // os.sysconf("SC_CLK_TCK")


def busy_ms_a_second(pid: int) -> float:
    def sample() -> dict[Path, int]:
        return {
            it: int((it / "schedstat").read_text().split()[0]) for it in threads(pid)
        }

    before = sample()
    time.sleep(WATCH_S)
    return sum(ns - before.get(it, 0) for it, ns in sample().items()) / 1e6 / WATCH_S


def wait_until(condition: Callable[[], object]) -> None:
    end = time.monotonic() + 60
    while not condition():
        if time.monotonic() > end:
            sys.exit("the node did not start, or began no run")
        time.sleep(0.2)


def measure(corvid: Path, home: Path, pid: int) -> None:
    def ask(*words: str | Path, check: bool = True) -> int:
        command = [corvid, *words, "--node", home]
        return subprocess.run(command, capture_output=True, check=check).returncode

    def submit(name: str, count: int, sleep_s: int, inputs: list[str]) -> None:
        plan = PLAN.format(name=name, count=count, sleep_s=sleep_s, inputs=inputs)
        (home.parent / "plan.toml").write_text(plan)
        ask("submit", home.parent / "plan.toml")

    wait_until(lambda: ask("status", check=False) == 0)
    for name, size in SIZES.items():
        (home.parent / name).write_bytes(os.urandom(size))
        ask("put", name, home.parent / name)
    samples = []
    for name, count in (("first", FIRST_RUNS), ("later", RUNS)):
        submit(name, count, 0, list(SIZES))
        ask("wait", name, "--timeout", "10m")
        samples.append(spent(pid))
    written, ms = ((b - a) / RUNS for a, b in zip(*samples, strict=True))
    print(f"a task: {written / 1e6:.2f} MB written, {ms:.0f} CPU ms")

    idle = busy_ms_a_second(pid)
    submit("asleep", 1, 10 * WATCH_S, [])
    wait_until(
        lambda: any((it / "comm").read_text() == "sleep\n" for it in threads(pid))
    )
    time.sleep(3)
    print(f"watching: {busy_ms_a_second(pid) - idle:.1f} CPU ms a second")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corvid", type=lambda it: Path(it).resolve())
    corvid = parser.parse_args().corvid
    with tempfile.TemporaryDirectory() as scratch, ExitStack() as stack:
        root = Path(scratch)
        (root / "fleet.toml").write_text(FLEET)
        (root / "job").write_text(JOB)
        (root / "job").chmod(0o755)
        init = [corvid, "init", root / "fleet.toml", "--dir", root / "fleet"]
        subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
        move_to_free_ports(root / "fleet", stack)
        homes = sorted(root.glob("fleet/nodes/*"))
        nodes = [subprocess.Popen([corvid, "node", it, "--log=error"]) for it in homes]
        for node in nodes:
            stack.callback(stack.enter_context(node).terminate)
        measure(corvid, homes[0], nodes[0].pid)


if __name__ == "__main__":
    main()
