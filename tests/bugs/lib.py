"""Shared code for the cases: a scratch folder, the simulator, and real nodes on loopback.

A case takes the binary from $CORVID and prints its figure last. It exits 0 if the behaviour is
right, 1 if it is wrong, and 2 if the case could not be set up.
"""

import atexit
import json
import os
import re
import resource
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NoReturn

Json = dict[str, Any]

SYNTHETIC = "[kind.k]\nsynthetic = true\n"
LOOPBACK_ADDRESS = re.compile(r"127\.0\.0\.1:\d+")

# Exit codes of corvid, and the one that `Result` has for a command that was given up on.
FAILED, BAD_INPUT, NOT_YET, UNREACHABLE, TIMED_OUT = 1, 2, 3, 4, 124


def verdict(right: bool, figure: str) -> NoReturn:
    """Prints the case's figure and ends it."""
    print(figure)
    sys.exit(0 if right else 1)


def broken(reason: str) -> NoReturn:
    """Ends a case that did not get as far as the behaviour in question."""
    print(f"set-up failed: {reason.strip()}")
    sys.exit(2)


def _crashed(*exception: Any) -> NoReturn:
    traceback.print_exception(*exception)
    broken("an error in the case itself")


sys.excepthook = _crashed
signal.signal(signal.SIGTERM, lambda *_: broken("terminated"))

CASE = Path(sys.argv[0]).resolve().parent
CORVID = os.path.abspath(shutil.which(os.environ.get("CORVID", "")) or broken("set CORVID to the binary"))
SCRATCH = Path(tempfile.mkdtemp(prefix="corvid-case-"))
atexit.register(shutil.rmtree, SCRATCH, ignore_errors=True)


def until(condition: Callable[[], object], seconds: float, every: float = 0.25) -> bool:
    """Polls until the condition holds, and says whether it did in time."""
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() >= end:
            return False
        time.sleep(every)
    return True


def write(path: Path, text: str) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    return path


def count_files(folder: Path) -> int:
    return sum(path.is_file() for path in folder.rglob("*"))


# Input files


def _toml(value: object) -> str:
    if isinstance(value, Mapping):
        return "{ " + ", ".join(f"{key} = {_toml(item)}" for key, item in value.items()) + " }"
    return json.dumps(value, ensure_ascii=False)


def block(table: str, **keys: object) -> str:
    """One `[[table]]` of a TOML file. `from_` stands for `from`."""
    return f"[[{table}]]\n" + "".join(f"{key.rstrip('_')} = {_toml(value)}\n" for key, value in keys.items())


def tasks(
    name: str,
    runtime: str,
    deadline: str = "1h",
    output_size: str = "1 kB",
    kind: str = "k",
    **more: object,
) -> str:
    return block(
        "tasks",
        name=name,
        kind=kind,
        runtime=runtime,
        deadline=deadline,
        output_size=output_size,
        **more,
    )


def plan(name: str, *blocks: str) -> str:
    return f'name = "{name}"\n' + "".join(blocks)


def contacts(rows: Iterable[tuple[int, int, str, str, int]]) -> str:
    """A trace of two-way links, from rows of start, end, two nodes and bit/s."""
    return "start,end,a,b,rate\n" + "".join(",".join(map(str, row)) + "\n" for row in rows)


def inputs(generated: Mapping[str, str] | None = None) -> Path:
    """A fresh folder with a copy of the case's files, and the generated ones."""
    folder = Path(tempfile.mkdtemp(dir=SCRATCH))
    for path in CASE.iterdir():
        if path.is_file():
            shutil.copyfile(path, folder / path.name)
    for name, text in (generated or {}).items():
        write(folder / name, text)
    return folder


# Commands


@dataclass(frozen=True)
class Result:
    code: int
    out: str
    err: str

    @property
    def text(self) -> str:
        return (self.out + self.err).strip()

    def json(self) -> Json:
        try:
            return json.loads(self.out)
        except ValueError:
            broken(f"exit {self.code} with no JSON: {self.text}")


def _soft_limit(which: int, value: int | None) -> Callable[[], None]:
    """What a child calls before it starts, to limit itself and to leave no core file."""

    def apply() -> None:
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        if value is not None:
            resource.setrlimit(which, (value, resource.getrlimit(which)[1]))

    return apply


def _environment() -> dict[str, str]:
    """The caller's environment, less whatever could point a command at some other node."""
    return {key: value for key, value in os.environ.items() if not key.startswith("CORVID_")}


def corvid(
    *args: str,
    cwd: Path,
    stdin: str = "",
    timeout: float = 100,
    cpu_s: int | None = None,
) -> Result:
    """Runs one command, for at most `timeout` real seconds and `cpu_s` of processor time."""
    try:
        done = subprocess.run(
            [CORVID, *args],
            check=False,
            cwd=cwd,
            env=_environment(),
            input=stdin,
            capture_output=True,
            text=True,
            errors="replace",
            timeout=timeout,
            preexec_fn=_soft_limit(resource.RLIMIT_CPU, cpu_s),
        )
    except subprocess.TimeoutExpired:
        return Result(TIMED_OUT, "", f"no answer in {timeout:g} s")
    return Result(done.returncode, done.stdout, done.stderr)


# The simulator


def try_sim(scenario: str = "scenario.toml", generated: Mapping[str, str] | None = None) -> Result:
    """Simulates one of the case's scenarios, which may be refused."""
    return corvid("sim", scenario, "--jobs", "1", "--json", cwd=inputs(generated))


def report_of(result: Result) -> Json:
    """The report of a simulation. A broken promise fails the case."""
    if result.code == FAILED:
        verdict(False, f"the audit found violations: {result.json()['violations']}")
    if result.code != 0:
        broken(f"sim exited {result.code}: {result.text}")
    return result.json()


def sim(scenario: str = "scenario.toml", generated: Mapping[str, str] | None = None) -> Json:
    return report_of(try_sim(scenario, generated))


def expect_on_time(plan_name: str, at_least: int) -> NoReturn:
    """A whole case: in scenario.toml, this many tasks of the plan must be on time."""
    report = sim()
    counts = report["by_plan"][plan_name]
    print(f"late: {report['late']}; most runs of a task: {report['most_runs']}")
    verdict(
        counts["on_time"] >= at_least,
        f"{counts['on_time']} of {counts['tasks']} tasks of plan {plan_name} on time",
    )


def _sim_cpu_s(generated: Mapping[str, str], limit_s: int) -> tuple[float, bool]:
    """The processor time of a simulation, and whether it ended before it was stopped."""
    folder = inputs(generated)
    before = os.times()
    result = corvid(
        "sim",
        "scenario.toml",
        "--jobs",
        "1",
        "--json",
        cwd=folder,
        timeout=90,
        cpu_s=limit_s,
    )
    after = os.times()
    used = after.children_user + after.children_system - before.children_user - before.children_system
    if result.code in (-signal.SIGXCPU, TIMED_OUT):
        return used, False
    report = report_of(result)
    if report["accepted"] != report["tasks"]:
        verdict(False, f"only {report['accepted']} of {report['tasks']} tasks accepted")
    return used, True


def expect_linear_cost(files_for: Callable[[int], Mapping[str, str]], size: int, unit: str) -> NoReturn:
    """A whole case: ten times the size may cost at most twenty times the processor time."""
    small = sorted(_sim_cpu_s(files_for(size), 10)[0] for _ in range(3))[1]
    small = max(small, 0.05)  # anything less is mostly noise
    large, ended = _sim_cpu_s(files_for(10 * size), int(25 * small) + 1)
    if not ended and large <= 20 * small:
        broken("the host was too slow to measure the larger size")
    over = "" if ended else "over "
    verdict(
        large <= 20 * small,
        f"10x the {unit} cost {over}{large / small:.0f}x the CPU time ({small:.2f} s for {size}, {over}{large:.1f} s for {10 * size})",
    )


# Real nodes


class Fleet:
    """Real nodes on loopback, named lander-N and rover-N. They are killed when the case ends."""

    def __init__(
        self,
        kinds: str,
        *,
        rovers: int,
        landers: int = 0,
        programs: Mapping[str, str] | None = None,
        storage: str = "4 GB",
        memory_cap: int | None = None,
    ) -> None:
        self.dir = Path(tempfile.mkdtemp(dir=SCRATCH))
        self.names: list[str] = []
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._memory_cap = memory_cap
        self._ports: dict[str, socket.socket] = {}
        atexit.register(self.close)

        for name, source in (programs or {}).items():
            write(self.dir / name, source).chmod(0o755)
        text = 'name = "case"\nmax_drift_ppm = 200\n'
        for role, count in (("lander", landers), ("rover", rovers)):
            for number in range(1, count + 1):
                self.names.append(f"{role}-{number}")
                text += block("node", name=self.names[-1], role=role, storage=storage, slots=1)
        write(self.dir / "fleet.toml", text + kinds)
        made = corvid("init", "fleet.toml", "--dir", "fleet", cwd=self.dir)
        if made.code != 0:
            broken(f"init: {made.text}")
        for name in self.names:
            self.edit_settings(
                name,
                lambda settings: LOOPBACK_ADDRESS.sub(self._free_address, settings),
            )

    def _free_address(self, default: re.Match[str]) -> str:
        # The socket stays bound but never listens. The node can then listen on the port, and the
        # kernel gives it to nobody else, even while the node is down.
        if default[0] not in self._ports:
            holder = self._ports[default[0]] = socket.socket()
            holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            holder.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{self._ports[default[0]].getsockname()[1]}"

    def home(self, name: str) -> Path:
        return self.dir / "fleet" / "nodes" / name

    def edit_settings(self, name: str, change: Callable[[str], str]) -> None:
        path = self.home(name) / "node.toml"
        write(path, change(path.read_text()))

    def log(self, name: str) -> str:
        return (self.dir / f"{name}.log").read_text(errors="replace")

    def launch(self, *names: str) -> None:
        """Starts the nodes' processes, without waiting for them."""
        for name in names:
            with open(self.dir / f"{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(
                    [CORVID, "node", self.home(name)],
                    cwd=self.dir,
                    env=_environment(),
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    preexec_fn=_soft_limit(resource.RLIMIT_DATA, self._memory_cap),
                )

    def start(self, *names: str) -> None:
        """Starts these nodes, or all, and waits until each is linked to all that are up."""
        names = names or tuple(self.names)
        self.launch(*names)
        for name in names:
            if not until(lambda: self._is_ready(name), 30, every=0.1):
                broken(f"{name} did not come up: {self.log(name)[-500:]}")

    def _is_ready(self, name: str) -> bool:
        peers = len(self.processes) - 1
        return self.links(name) == peers and (peers == 0 or self.cli(name, "nodes").code == 0)

    def kill(self, *names: str) -> None:
        for name in names:
            process = self.processes.pop(name)
            process.kill()
            process.wait()

    def close(self) -> None:
        if self.processes:
            self.kill(*self.processes)
            time.sleep(0.5)  # each node's tasks end a moment after it

    def cli(self, name: str, *args: str, stdin: str = "", timeout: float = 30) -> Result:
        return corvid(
            *args,
            "--node",
            str(self.home(name)),
            cwd=self.dir,
            stdin=stdin,
            timeout=timeout,
        )

    def ok(self, name: str, *args: str, stdin: str = "") -> Result:
        """Runs a command that is part of the set-up, and so must succeed."""
        result = self.cli(name, *args, stdin=stdin)
        if result.code != 0:
            broken(f"{args[0]} on {name} exited {result.code}: {result.text}")
        return result

    def links(self, name: str) -> int | None:
        """How many peers the node is linked to, if it answers."""
        result = self.cli(name, "nodes", "--stale", "--json", timeout=10)
        return result.json()["as_of"]["links"] if result.code == 0 else None

    def put_numbers(self, name: str, count: int) -> None:
        """Puts small items raw/0, raw/1 and so on."""
        for number in range(count):
            write(self.dir / "raw" / str(number), str(number))
        self.ok(name, "put", "raw", "raw", "--each")

    def try_submit(self, name: str, text: str) -> Result:
        """Submits a plan, which may be refused."""
        write(self.dir / "plan.toml", text)
        return self.cli(name, "submit", "plan.toml", timeout=20)

    def submit(self, name: str, text: str) -> None:
        result = self.try_submit(name, text)
        if result.code != 0:
            broken(f"submit on {name} exited {result.code}: {result.text}")

    def wait(self, name: str, plan_name: str, seconds: int) -> bool:
        """Says whether the whole plan was accepted in time, though its ranges may leave data unread."""
        ended = self.cli(name, "wait", plan_name, "--timeout", f"{seconds}s", timeout=seconds + 5)
        return ended.code == 0 or "The plan is finished, but no task reads" in ended.text

    def counts(self, name: str, plan_name: str) -> dict[str, int]:
        """How many of the plan's tasks are in each state."""
        return self.ok(name, "status", plan_name, "--stale", "--json").json()["answer"]["counts"]

    def peak_memory(self, name: str) -> int:
        """The most bytes that the node has had resident, or 0 if it has ended."""
        process = self.processes[name]
        status = Path(f"/proc/{process.pid}/status").read_text() if process.poll() is None else ""
        peak = re.search(r"VmHWM:\s*(\d+)", status)
        return int(peak[1]) * 1024 if peak else 0


def run_as_task(program: str, *args: str, memory: str | None = None) -> Result:
    """Runs a program as the one task of three real nodes. Gives its output, or else why it failed."""
    limits = f'limits = {{ memory = "{memory}" }}\n' if memory else ""
    fleet = Fleet(
        '[kind.k]\ncommand = ["./job", "{args}"]\n' + limits,
        rovers=3,
        programs={"job": program},
    )
    fleet.start()
    fleet.submit("rover-1", plan("p", tasks("out", "2s", args=list(args))))
    if fleet.wait("rover-1", "p", 60):
        return fleet.ok("rover-1", "get", "out")
    until(lambda: len(fleet.cli("rover-1", "logs", "out").out.splitlines()) > 6, 5)  # logs travel after the failure
    return Result(FAILED, "", fleet.cli("rover-1", "logs", "out").text)
