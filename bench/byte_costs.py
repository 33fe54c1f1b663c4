"""What do raw items cost the disks and processors of three real nodes?

A rover takes items through its API, and both landers get each. Every node has its own ext4 in a loop
device, so the devices' counts include the journal and nothing else. It needs root.
"""

import argparse
import random
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, suppress
from http.client import HTTPConnection
from pathlib import Path

from ports import move_to_free_ports

FLEET = """name = "trio"
max_drift_ppm = 200
node = [{ name = "rover", role = "rover", storage = "64 GB", slots = 1 },
        { name = "lander-{1..2}", role = "lander", storage = "8 TB", slots = 1 }]
"""
NAMES = ("rover", "lander-1", "lander-2")
# The size of an item, the seconds between two, and how many there are. A case's first row does not count.
# This one gives the database some depth, and its log its full length.
WARM_UP = (1_000, 0.05, 400)
CASES = {
    "trickle": (WARM_UP, (100_000, 1.0, 60)),
    "tiny": (WARM_UP, (1_000, 0.2, 200)),
    "bulk": ((4_100_000, 0.0, 10), (4_100_000, 0.0, 200)),
}
SECTOR_BYTES = 512


class Node:
    def __init__(
        self, corvid: Path, folder: Path, image_bytes: int, stack: ExitStack
    ) -> None:
        self.name, image, disk = (
            folder.name,
            folder.with_suffix(".image"),
            folder.with_suffix(".disk"),
        )
        disk.mkdir()
        run("truncate", "-s", str(image_bytes), image)
        run(
            "mkfs.ext4",
            "-q",
            "-b4096",
            "-Elazy_itable_init=0,lazy_journal_init=0",
            image,
        )
        run("mount", "-o", "loop", image, disk)
        stack.callback(run, "umount", "--lazy", disk)
        run("cp", "-aL", folder, disk)
        self.folder = disk / self.name
        self.device = Path(run("findmnt", "-no", "SOURCE", disk).strip()).name
        self.process = subprocess.Popen([corvid, "node", self.folder, "--log", "error"])
        stack.callback(stack.enter_context(self.process).kill)
        self.address = re.findall(
            r'\[api\][^[]*?listen = "(.*?)"', (folder / "node.toml").read_text()
        )[0]

    def call(self, method: str, path: str, body: bytes | None = None) -> str:
        api, secret = (
            HTTPConnection(self.address),
            (self.folder / "credential").read_text().strip(),
        )
        api.request(method, path, body, {"Authorization": f"Bearer {secret}"})
        answer = api.getresponse()
        if answer.status != 200:
            raise ConnectionError(answer.read().decode())
        return answer.read().decode()

    def metric(self, name: str) -> int:
        return int(
            re.findall(
                rf"^corvid_{name}\S* (\d+)", self.call("GET", "/metrics"), re.MULTILINE
            )[0]
        )

    def wait_for(self, metric: str, value: int) -> None:
        for _ in range(120):
            with suppress(ConnectionError):
                if self.metric(metric) >= value:
                    return
            if self.process.poll() is not None:
                break
            time.sleep(1)
        sys.exit(f"{metric} of {self.name} did not reach {value}")

    def costs(self) -> Counter[str]:
        run("sync", "-f", self.folder)
        disk = Path(f"/sys/block/{self.device}/stat").read_text().split()
        times = (
            Path(f"/proc/{self.process.pid}/stat").read_text().rsplit(")", 1)[1].split()
        )
        return Counter(
            bytes=int(disk[6]) * SECTOR_BYTES,
            flushes=int(disk[15]),
            ticks=int(times[11]) + int(times[12]),
            commits=self.metric("commits"),
        )


def run(*words: str | Path) -> str:
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout


def measure(args: argparse.Namespace, root: Path, stack: ExitStack) -> None:
    (root / "fleet.toml").write_text(FLEET)
    run(args.corvid, "init", root / "fleet.toml", "--dir", root / "fleet")
    move_to_free_ports(root / "fleet", stack)
    rover, *landers = nodes = [
        Node(args.corvid, root / "fleet/nodes" / it, 8 << 30, stack) for it in NAMES
    ]
    for node in nodes:
        node.wait_for("links", len(landers))
    total, samples = 0, list[list[Counter[str]]]()
    for size, gap, count in CASES[args.case]:
        filler, began = random.randbytes(size - 8), time.monotonic()
        for number in range(count):
            rover.call(
                "PUT",
                f"/v1/data?name=raw/{len(samples)}/{number}",
                b"%8d" % number + filler,
            )
            time.sleep(max(0, began + gap * (number + 1) - time.monotonic()))
        rover.call("POST", "/v1/data/flush")
        total += count * size
        for lander in landers:
            lander.wait_for("payload_bytes_received", total)
        time.sleep(2)
        samples.append([node.costs() for node in nodes])
    for node, before, after in zip(nodes, *samples, strict=True):
        spent = after - before
        print(
            f"{node.name}: {spent['bytes'] / (count * size):.2f} device bytes a byte; "
            f"{spent['flushes'] / count:.1f} flushes and {spent['commits'] / count:.1f} commits an item; "
            f"{spent['ticks'] / 100 / (count * size / 1e9):.2f} CPU s a GB"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corvid", type=lambda it: Path(it).resolve())
    parser.add_argument("case", choices=CASES)
    with tempfile.TemporaryDirectory() as root, ExitStack() as stack:
        measure(parser.parse_args(), Path(root), stack)


if __name__ == "__main__":
    main()
