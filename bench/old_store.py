"""What a full store costs: a lander's start and searches, and a cut-off rover's memory.

    python3 bench/old_store.py CORVID FOLDER lander 200000 2000000
    python3 bench/old_store.py CORVID FOLDER rover 2900000

Real nodes take puts until they hold each number of datasets, and every answer is checked. The folder is
kept, so a later run, also by a newer program, goes on from there. A million datasets take 1 GB in it.
"""

import argparse
import http.client
import json
import os
import re
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any
from urllib.parse import quote

from ports import move_to_free_ports

ROVER, HOME, OTHER = "rover-1", "lander-1", "lander-2"
SOL = 100_000
BATCH = 2_000
BYTES = 20
# A lander's packs then have about nine items, as in a mission. A rover's items stand for 20 kB.
DATA_SCALE = {"lander": 100_000, "rover": 1_000}


class Fleet:
    def __init__(self, program: str, folder: Path, settings: str = "") -> None:
        """`settings` are added to those of each node of a new fleet."""
        self.program, self.folder = program, folder
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        if not folder.exists():
            self.make(settings)
        self.ports = ExitStack()
        move_to_free_ports(folder, self.ports)

    def make(self, settings: str) -> None:
        self.folder.mkdir(parents=True)
        node = '[[node]]\nname = "{}"\nrole = "{}"\nstorage = "400 TB"\nslots = 1\n'
        nodes = "".join(node.format(name, name[:-2]) for name in (HOME, OTHER, ROVER))
        (self.folder / "fleet.toml").write_text(
            f'name = "old"\nmax_drift_ppm = 200\n{nodes}[kind.k]\nsynthetic = true\n'
        )
        subprocess.run(
            [self.program, "init", "fleet.toml", "--dir", "."],
            cwd=self.folder,
            check=True,
            capture_output=True,
        )
        for name in (HOME, OTHER, ROVER):
            with (self.home(name) / "node.toml").open("a") as file:
                file.write(settings)

    def home(self, node: str) -> Path:
        return self.folder / "nodes" / node

    def call(
        self, node: str, path: str, body: bytes | None = None, method: str = "POST"
    ) -> bytes:
        address = re.findall(
            r'\[api\]\nlisten = "(.*?)"', (self.home(node) / "node.toml").read_text()
        )[0]
        link = http.client.HTTPConnection(address, timeout=900)
        key = (self.home(node) / "credential").read_text().strip()
        link.request(
            method if body else "GET",
            path,
            body,
            {"Authorization": f"Bearer {key}", "Content-Type": "application/json"},
        )
        reply = link.getresponse()
        if reply.status != 200:
            raise RuntimeError(f"{path}: {reply.read()[:300]!r}")
        return reply.read()

    def ask(self, node: str, query: str) -> Any:
        return json.loads(
            self.call(node, f"/v1/{quote(query, safe='?&=/')}&stale=true")
        )["answer"]

    def gauge(self, node: str, name: str) -> int:
        return int(
            float(
                re.findall(
                    rf"^corvid_{name}\S* (\S+)",
                    self.call(node, "/metrics").decode(),
                    re.MULTILINE,
                )[0]
            )
        )

    def start(self, node: str) -> None:
        with (self.folder / f"{node}.log").open("ab") as log:
            command = [self.program, "node", str(self.home(node) / "node.toml")]
            self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log)
        while self.processes[node].poll() is None:
            try:
                self.call(node, "/v1/health")
                return
            except ConnectionRefusedError:
                time.sleep(0.005)
        raise RuntimeError(f"{node} has ended")

    def stop(self, node: str, signal: int = 15) -> None:
        process = self.processes.pop(node)
        process.send_signal(signal)
        process.wait()

    def cpu_s(self, node: str) -> float:
        fields = (
            Path(f"/proc/{self.processes[node].pid}/stat")
            .read_text()
            .rsplit(")", 1)[1]
            .split()
        )
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def figure(self, node: str, file: str, name: str) -> int:
        return int(
            re.findall(
                rf"{name}:\s+(\d+)",
                Path(f"/proc/{self.processes[node].pid}/{file}").read_text(),
            )[0]
        )

    def peak_mb(self, node: str) -> int:
        return self.figure(node, "status", "VmHWM") * 1024 // 10**6

    def fill(self, datasets: int) -> None:
        count = self.folder / "count"
        for first in range(
            int(count.read_text()) if count.exists() else 0, datasets, BATCH
        ):
            self.call(
                ROVER,
                "/v1/data/batch",
                b"".join(map(frame, range(first, first + BATCH))),
            )
            count.write_text(str(first + BATCH))


def frame(number: int) -> bytes:
    name = f"raw/sol-{number // SOL}/{number % SOL // 100}/{number % 100}"
    header = json.dumps({"name": name, "attributes": {"site": f"s{number // 1000}"}})
    return f"{BYTES} {header}\n{number:0{BYTES}}".encode()


def time_start(fleet: Fleet, node: str) -> None:
    for label, signal in (("a stop", 15), ("a kill", 9)):
        fleet.stop(node, signal)
        began = time.monotonic()
        fleet.start(node)
        took = f"{time.monotonic() - began:.2f} s, {fleet.cpu_s(node):.2f} CPU s"
        print(f"  start after {label}: {took}, {fleet.peak_mb(node)} MB")


def time_searches(fleet: Fleet, node: str, datasets: int) -> None:
    for query, right in {
        "usage?prefix=": datasets,
        "usage?prefix=raw/": datasets,
        "datasets?since_s=900000000": 0,
        'datasets?attributes={"site":"ridge"}': 0,
        'datasets?attributes={"site":"s199"}&limit=1000': 1000,
    }.items():
        times = []
        for _ in range(3):
            began = time.monotonic()
            answer = fleet.ask(node, query)
            times.append(time.monotonic() - began)
            found = answer["datasets"] if "usage" in query else len(answer["rows"])
            if (
                found != right
                or "usage" in query
                and answer["bytes"] != datasets * BYTES
            ):
                raise RuntimeError(f"{query}: {found} datasets, and not {right}")
        print(f"  {query}: {min(times):.3f} to {max(times):.3f} s")


def drain(fleet: Fleet, datasets: int) -> None:
    for node in (HOME, OTHER):
        while (
            fleet.gauge(node, "datasets_in_memory") > 0
            or holds(fleet, node) != datasets
        ):
            time.sleep(2)


def holds(fleet: Fleet, node: str) -> int:
    return int(fleet.ask(node, "usage?prefix=")["datasets"])


def lander(fleet: Fleet, datasets: int) -> None:
    for node in (HOME, OTHER, ROVER):
        fleet.start(node)
    fleet.fill(datasets)
    drain(fleet, datasets)
    size = (fleet.home(HOME) / "data/records.db").stat().st_size // 10**6
    print(
        f"  database: {size} MB; written in this run: {fleet.figure(HOME, 'io', 'wchar') // 10**6} MB"
    )
    time_searches(fleet, HOME, datasets)
    time_start(fleet, HOME)


def rover(fleet: Fleet, datasets: int) -> None:
    fleet.start(ROVER)
    fleet.fill(datasets)
    print(f"  cut off: {fleet.peak_mb(ROVER)} MB, {fleet.cpu_s(ROVER):.0f} CPU s")
    time_searches(fleet, ROVER, datasets)
    time_start(fleet, ROVER)
    began = time.monotonic()
    fleet.start(HOME)
    fleet.start(OTHER)
    drain(fleet, datasets)
    print(
        f"  drained in {time.monotonic() - began:.0f} s: {fleet.peak_mb(ROVER)} MB, {fleet.cpu_s(ROVER):.0f} CPU s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("program", type=os.path.abspath)
    parser.add_argument("folder", type=Path)
    parser.add_argument("role", choices=DATA_SCALE)
    parser.add_argument(
        "datasets", type=int, nargs="+", help="each a multiple of 2,000, from 200,000"
    )
    args = parser.parse_args()
    scales = f"time_scale = 500.0\ndata_scale = {DATA_SCALE[args.role]}\n"
    fleet = Fleet(args.program, args.folder, f"\n[rehearsal]\n{scales}")
    for datasets in args.datasets:
        print(f"{datasets:,} datasets:")
        try:
            (lander if args.role == "lander" else rover)(fleet, datasets)
        finally:
            for node in list(fleet.processes):
                fleet.stop(node)


if __name__ == "__main__":
    main()
