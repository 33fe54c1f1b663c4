"""Tiny tasks on four one-slot nodes with default settings: their rate, and the processor time of each.

The builds take turns. Every result is read back and compared once the clock has stopped.
"""

import argparse
import http.client
import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from ports import move_to_free_ports

NODES = 4
SOURCE = Path(__file__).parents[1] / "crates/runner/examples/tiny.c"
FLEET = f"""name = "tiny"
max_drift_ppm = 200
node = [{{ name = "rover-{{1..{NODES}}}", role = "rover", storage = "8 GB", slots = 1 }}]
[kind.k]
"""
PLAN = """name = "{name}"
[[tasks]]
name = "{name}/{{i}}"
each = {{ i = "1..{count}" }}
kind = "k"
inputs = {inputs}
args = ["{{i}}"]
runtime = "{runtime}"
output_size = "100 B"
deadline = "1h"
"""
SCRIPTS = {
    "job.sh": '#!/bin/sh\nread -r word < "$2"\necho "$1 $word"\n',
    "job.py": "import sys\nprint(sys.argv[1], open(sys.argv[2]).readline(), end='')\n",
}
INPUTS = ["raw/a", "raw/b", "raw/c"]
SHORT_PLANS, SHORT_PLAN_GAP_S = 20, 0.3


@dataclass
class Case:
    kind: str
    inputs: list[str]
    tasks: int
    runtime: str
    answer: Callable[[int], str]


TINY = 'command = ["{root}/tiny", "{{output}}", "{{args}}"]'
BUNDLED = 'bundle = ["app"]\ncommand = [{},"{{{{args}}}}", "{{{{inputs}}}}"]'
SHELL = BUNDLED.format('"sh", "{{bundle}}/app/job.sh"')
PYTHON = BUNDLED.format('"python3", "{{bundle}}/app/job.py"')
CASES = {
    "plain": Case(TINY, [], 20_000, "0.001s", lambda it: f"{it:\0<100}"),
    "inputs": Case(TINY, INPUTS, 15_000, "0.001s", lambda it: f"{it:\0<100}"),
    "shell": Case(SHELL, INPUTS[:1], 8_000, "0.002s", lambda it: f"{it} raw/a\n"),
    "python": Case(PYTHON, INPUTS[:1], 1_500, "0.01s", lambda it: f"{it} raw/a\n"),
}


class Planner:
    def __init__(self, home: Path) -> None:
        api = tomllib.loads((home / "node.toml").read_text())["api"]
        self.link = http.client.HTTPConnection(api["listen"], timeout=120)
        credential = (home / "credential").read_text().strip()
        self.headers = {"Authorization": f"Bearer {credential}"}
        self.cursor: dict[str, str] = {}

    def call(self, method: str, path: str, body: str = "", **query: object) -> bytes:
        form = {"Content-Type": "application/json"} if body.startswith("{") else {}
        url = f"/v1/{path}?{urlencode(query)}"
        self.link.request(method, url, body, self.headers | form)
        reply = self.link.getresponse()
        answer = reply.read()
        if reply.status >= 300:
            raise ConnectionError(f"{path}: {answer!r}")
        return answer

    def ask(self, path: str, **query: Any) -> Any:
        return json.loads(self.call("GET", path, **query))

    def await_fleet(self) -> None:
        for _ in range(600):
            with suppress(OSError):
                state = self.ask("contacts", stale="true")["as_of"]
                if state["links"] == NODES - 1 and state["caught_up"]:
                    return
            self.link.close()
            time.sleep(0.1)
        sys.exit("the nodes did not meet")

    def run(self, name: str, case: Case, count: int, runtime: str) -> float:
        """Seconds from the submit until every result is accepted and here."""
        plan = PLAN.format(name=name, count=count, inputs=case.inputs, runtime=runtime)
        began = time.monotonic()
        self.call("POST", "plans", plan, file="plan.toml")
        while count > 0:
            feed = self.ask("feed", wait_ms=60_000, **self.cursor)
            if not feed["events"]:
                sys.exit(f"{count} results of {name} did not come")
            self.cursor = {"cursor": feed["cursor"]}
            count -= sum(it["kind"] == "final" for it in feed["events"])
            count -= feed["missed"]
        return time.monotonic() - began

    def check(self, name: str, case: Case, count: int) -> None:
        for first in range(1, count + 1, 1000):
            numbers = range(first, min(first + 1000, count + 1))
            names = json.dumps({"names": [f"{name}/{it}" for it in numbers]})
            frames = self.call("POST", "data/read", names)
            for number in numbers:
                head, frames = frames.split(b"\n", 1)
                length = int(head.split()[0])
                result, frames = frames[:length], frames[length:]
                if b'"accepted"' not in head or result.decode() != case.answer(number):
                    sys.exit(f"{name}/{number} is wrong: {head!r} {result!r}")


def processor_seconds(pid: int, is_node: bool = True) -> Counter[tuple[str, str]]:
    """By who spent them, in user space or in the kernel."""
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    spenders = ["node" if is_node else "warden", "task"]
    keys = [(who, mode) for who in spenders for mode in ("user", "kernel")]
    spent = Counter(dict(zip(keys, map(int, fields[11:15]), strict=True)))
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            for child in (thread / "children").read_text().split():
                spent += processor_seconds(int(child), False)
    return spent


@contextmanager
def fleet(
    build: Path, case: Case, user: str | None
) -> Iterator[tuple[Planner, list[int]]]:
    with tempfile.TemporaryDirectory() as scratch, ExitStack() as stack:
        root = Path(scratch)
        corvid = shutil.copy(build, root / "corvid")
        cc = ["cc", "-O2", "-static", "-nostdlib", "-o", root / "tiny", SOURCE]
        subprocess.run([str(it) for it in cc], check=True)
        (root / "app").mkdir()
        for name, text in SCRIPTS.items():
            (root / "app" / name).write_text(text)
        (root / "fleet.toml").write_text(FLEET + case.kind.format(root=root))
        init = [corvid, "init", root / "fleet.toml", "--dir", root / "fleet"]
        subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
        move_to_free_ports(root / "fleet", stack)
        if user:
            subprocess.run(["chown", "-R", user, root], check=True)
        homes, pids = sorted(root.glob("fleet/nodes/*")), []
        for home in homes:
            node = subprocess.Popen([corvid, "node", home, "--log=error"], user=user)
            stack.callback(stack.enter_context(node).terminate)
            pids.append(node.pid)
        planner = stack.enter_context(closing_planner(homes[0]))
        for name in case.inputs:
            planner.call("PUT", "data", f"{name}\n".ljust(1000), name=name)
        # Until the program's folders are some seconds old, their times vouch for nothing.
        planner.run("warm", case, case.tasks // 20, case.runtime)
        time.sleep(4)
        yield planner, pids


@contextmanager
def closing_planner(home: Path) -> Iterator[Planner]:
    planner = Planner(home)
    planner.await_fleet()
    yield planner
    planner.link.close()


def many(
    planner: Planner, pids: list[int], case: Case, options: Any
) -> tuple[float, str]:
    count = int(case.tasks * options.share)
    spent = Counter[tuple[str, str]]()
    with ExitStack() as stack:
        if options.profile:
            record = [
                "perf",
                "record",
                "-q",
                "-g",
                "-F",
                "15000",
                "-o",
                options.profile,
            ]
            perf = subprocess.Popen([*record, "-p", ",".join(map(str, below(pids)))])
            stack.callback(stack.enter_context(perf).send_signal, signal.SIGINT)
            time.sleep(1)
        for pid in pids:
            spent.subtract(processor_seconds(pid))
        took = planner.run("many", case, count, case.runtime)
        for pid in pids:
            spent.update(processor_seconds(pid))
    planner.check("many", case, count)
    scale = 1e6 / os.sysconf("SC_CLK_TCK") / count
    parts = ", ".join(
        f"{who} {spent[who, 'user'] * scale:.0f}+{spent[who, 'kernel'] * scale:.0f}"
        for who in ("node", "warden", "task")
    )
    return (
        count / took,
        f"/s, {spent.total() * scale:.0f} µs each (user+kernel: {parts})",
    )


def below(pids: list[int]) -> Iterator[int]:
    for pid in pids:
        yield pid
        for thread in Path(f"/proc/{pid}/task").iterdir():
            yield from below([*map(int, (thread / "children").read_text().split())])


def few(planner: Planner, case: Case) -> tuple[float, str]:
    times = []
    for number in range(SHORT_PLANS):
        times.append(planner.run(f"few-{number}", case, 10, "1s") * 1000)
        planner.check(f"few-{number}", case, 10)
        time.sleep(SHORT_PLAN_GAP_S)
    return statistics.median(times), f" ms for a plan of 10, worst {max(times):.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", nargs="+", type=Path, metavar="CORVID")
    parser.add_argument(
        "--cases", nargs="+", choices=[*CASES, "few"], default=[*CASES, "few"]
    )
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--share", type=float, default=1, help="of each case's tasks")
    parser.add_argument("--user", help="run the nodes as this user; needs root")
    parser.add_argument("--profile", metavar="FILE", help="for `perf report`")
    options = parser.parse_args()
    for name in options.cases:
        case = CASES.get(name, CASES["plain"])
        for _ in range(options.rounds):
            for build in options.builds:
                with fleet(build, case, options.user) as (planner, pids):
                    figure, rest = (
                        few(planner, case)
                        if name == "few"
                        else many(planner, pids, case, options)
                    )
                print(f"{name}, {build}: {figure:.0f}{rest}", flush=True)


if __name__ == "__main__":
    main()
