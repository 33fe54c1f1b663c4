"""Real nodes on loopback, all linked, and the processor time that they use."""

import json
import re
import socket
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from http.client import HTTPConnection
from itertools import islice
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlencode

PATIENCE_S = 900
# A node that uses a smaller share of a core than this has done what it was given.
IDLE_SHARE = 0.03


class Cost(NamedTuple):
    """Of the node that used the most."""

    cpu_s: float
    peak_mb: int


def check(holds: object, otherwise: object) -> None:
    if not holds:
        raise RuntimeError(f"wrong answer: {otherwise}")


def until(holds: Callable[[], object], every_s: float = 0.2) -> None:
    end = time.monotonic() + PATIENCE_S
    while not holds():
        check(time.monotonic() < end, f"none in {PATIENCE_S} s")
        time.sleep(every_s)


class Rig(ExitStack):
    def __init__(self, program: Path, folder: Path) -> None:
        super().__init__()
        self.program, self.folder = program, folder
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.addresses: dict[str, str] = {}
        self.costs: dict[str, Cost] = {}
        # Entered for each timed part, with its label.
        self.beside: Callable[[str, ExitStack], None] = lambda label, stack: None

    def init(self, slots: Mapping[str, int], settings: str = "") -> None:
        """Makes a fleet with the synthetic kind `k`. A node's name begins with its role."""
        text = 'name = "growth"\nmax_drift_ppm = 200\n'
        for name, count in slots.items():
            text += f'[[node]]\nname = "{name}"\nrole = "{name.split("-")[0]}"\n'
            text += f'storage = "100 GB"\nslots = {count}\n'
        (self.folder / "fleet.toml").write_text(text + "[kind.k]\nsynthetic = true\n")
        command = [str(self.program), "init", "fleet.toml", "--dir", "."]
        subprocess.run(command, cwd=self.folder, check=True, capture_output=True)
        moved = defaultdict[str, str](self._reserve_port)
        for name in slots:
            file = self.home(name) / "node.toml"
            text = re.sub(
                r"127\.0\.0\.1:\d+", lambda it: moved[it[0]], file.read_text()
            )
            file.write_text(f"{text}\n{settings}")
            self.addresses[name] = re.findall(r'\[api\]\nlisten = "(.*?)"', text)[0]
        self.callback(lambda: self.stop(*self.processes, signal=9))

    def _reserve_port(self) -> str:
        holder = self.enter_context(socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{holder.getsockname()[1]}"

    def home(self, node: str) -> Path:
        return self.folder / "nodes" / node

    def start(self, *nodes: str) -> None:
        """Starts these nodes, or all, and waits until they answer and are linked."""
        nodes = nodes or tuple(self.addresses)
        for node in nodes:
            with (self.folder / f"{node}.log").open("ab") as log:
                command = [str(self.program), "node", str(self.home(node))]
                self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log)
        until(lambda: all(map(self._is_linked, nodes)), 0.05)

    def _is_linked(self, node: str) -> bool:
        check(self.processes[node].poll() is None, f"{node} has ended")
        try:
            as_of = self.call(node, "GET", "nodes", stale="true")["as_of"]
        except ConnectionError:
            return False
        peers = len(self.processes) - 1
        return not peers or bool(as_of["caught_up"] and as_of["links"] > 0)

    def stop(self, *nodes: str, signal: int = 15) -> None:
        for node in nodes:
            process = self.processes.pop(node)
            process.send_signal(signal)
            process.wait()

    def send(
        self, node: str, method: str, path: str, body: object = None, **query: object
    ) -> tuple[int, bytes]:
        """A body that is not bytes goes as JSON."""
        key = (self.home(node) / "credential").read_text().strip()
        headers = {"Authorization": f"Bearer {key}"}
        if not isinstance(body, bytes | None):
            body = json.dumps(body).encode()
            headers["Content-Type"] = "application/json"
        link = HTTPConnection(self.addresses[node], timeout=PATIENCE_S)
        try:
            link.request(method, f"/v1/{path}?{urlencode(query)}", body, headers)
            reply = link.getresponse()
            return reply.status, reply.read()
        finally:
            link.close()

    def call(
        self, node: str, method: str, path: str, body: object = None, **query: object
    ) -> Any:
        status, answer = self.send(node, method, path, body, **query)
        check(status == 200, f"{path} on {node}: {answer[:500]!r}")
        return json.loads(answer) if answer else None

    def ask(self, node: str, path: str, **query: object) -> Any:
        return self.call(node, "GET", path, stale="true", **query)["answer"]

    def put(self, node: str, names: Iterable[str]) -> None:
        """Each item's bytes are its name."""
        frames = (f"{len(it)} {json.dumps({'name': it})}\n{it}" for it in names)
        while batch := "".join(islice(frames, 2_000)):
            outcomes = self.call(node, "POST", "data/batch", batch.encode())
            check('"refused"' not in json.dumps(outcomes), outcomes)

    def cpu_s(self, node: str) -> float:
        """Of all its threads, by the clock that `clock_getcpuclockid` names."""
        return time.clock_gettime(~self.processes[node].pid << 3 | 2)

    def peak_mb(self, node: str) -> int:
        status = Path(f"/proc/{self.processes[node].pid}/status").read_text()
        return int(re.findall(r"VmHWM:\s+(\d+)", status)[0]) * 1024 // 10**6

    def settle(self, most_s: float = 60) -> None:
        """Waits until all nodes are idle, or for so long."""
        end, nodes = time.monotonic() + most_s, list(self.processes)
        while time.monotonic() < end:
            before = list(map(self.cpu_s, nodes))
            time.sleep(0.5)
            used = (self.cpu_s(it) - then for it, then in zip(nodes, before))
            if max(used, default=0) < 0.5 * IDLE_SHARE:
                return

    @contextmanager
    def timed(self, label: str, settles: bool = True) -> Iterator[None]:
        """Records what the block costs, with the work that it leaves the nodes to do."""
        if settles:
            self.settle()
        before = {it.pid: self.cpu_s(node) for node, it in self.processes.items()}
        with ExitStack() as stack:
            self.beside(label, stack)
            yield
            if settles:
                self.settle()
            running = self.processes.items()
            used = [self.cpu_s(node) - before.get(it.pid, 0) for node, it in running]
        self.costs[label] = Cost(max(used), max(map(self.peak_mb, self.processes)))


class Case(NamedTuple):
    """`play` sets a fleet up, times parts of a job of the given size, and checks the answers."""

    play: Callable[[Rig, int], None]
    size: int
