"""What share of one contact of datagrams carries payload, between two real nodes?

A rover holds more raw data than the contact can carry. The wire between it and a lander is this
script: it has a rate, a short queue and a delay, and really drops datagrams. It counts the headers
of UDP, IPv4 and Ethernet against the rate. The nodes know the contact from their forecast.
"""

import argparse
import asyncio
import datetime
import json
import random
import re
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

FLEET = """name = "pair"
max_drift_ppm = 200
node = [{ name = "lander", role = "lander", storage = "4 GB", slots = 1 },
        { name = "rover", role = "rover", storage = "4 GB", slots = 1 }]
"""
HOST = "127.0.0.1"
ITEM_BYTES = 100_000
FRAMING_BYTES = 8 + 20 + 14
QUEUE_S = 0.5
LEAD_S = 20


def free_port(kind: socket.SocketKind) -> int:
    with socket.socket(socket.AF_INET, kind) as held:
        held.bind((HOST, 0))
        return int(held.getsockname()[1])


class Wire(asyncio.DatagramProtocol):
    """One direction."""

    def __init__(self, link: argparse.Namespace, opens_at: float, port: int) -> None:
        self.link, self.opens_at, self.port = link, opens_at, port
        self.idle_at = 0.0
        self.random = random.Random(link.seed)

    def connection_made(self, transport: Any) -> None:
        self.transport = transport

    def datagram_received(self, data: bytes, _: Any) -> None:
        now = time.time()
        airtime = 8 * (len(data) + FRAMING_BYTES) / self.link.rate
        leaves_at = max(self.idle_at, now) + airtime
        closes_at = self.opens_at + self.link.seconds
        if now < self.opens_at or leaves_at > min(closes_at, now + QUEUE_S + airtime):
            return
        self.idle_at = leaves_at
        if self.random.random() >= self.link.loss:
            wait = leaves_at - now + self.link.delay
            send, loop = self.transport.sendto, asyncio.get_running_loop()
            loop.call_later(wait, send, data, (HOST, self.port))


def metric(node: Path, port: int, name: str) -> int:
    api, secret = HTTPConnection(HOST, port), (node / "credential").read_text().strip()
    api.request("GET", "/metrics", headers={"Authorization": f"Bearer {secret}"})
    text = api.getresponse().read().decode()
    return int(re.findall(rf"^corvid_{name}\S* (\d+)", text, re.MULTILINE)[0])


async def measure(link: argparse.Namespace, root: Path, stack: ExitStack) -> None:
    def corvid(*words: str) -> "subprocess.CompletedProcess[bytes]":
        command = [link.corvid.resolve(), *words]
        return subprocess.run(command, cwd=root, capture_output=True, check=False)

    capacity = link.rate * link.seconds / 8
    items = {
        f"raw/{number}": random.randbytes(ITEM_BYTES)
        for number in range(int(1.1 * capacity / ITEM_BYTES) + 2)
    }
    (root / "raw").mkdir()
    for name, item in items.items():
        (root / name).write_bytes(item)
    (root / "fleet.toml").write_text(FLEET)
    (root / "forecast.csv").write_text(
        f"start,end,a,b,rate,delay,loss\n{LEAD_S},{LEAD_S + link.seconds},"
        f"rover,lander,{link.rate},{link.delay},{link.loss}\n"
    )
    epoch = datetime.datetime.now(datetime.UTC)
    opens_at = epoch.timestamp() + LEAD_S
    options = f"--dir f --forecast forecast.csv --epoch {epoch:%FT%T.%fZ}"
    corvid("init", "fleet.toml", *options.split()).check_returncode()

    listen = {name: free_port(socket.SOCK_DGRAM) for name in ("rover", "lander")}
    api = {name: free_port(socket.SOCK_STREAM) for name in listen}
    for name, peer in (("rover", "lander"), ("lander", "rover")):
        wire, _ = await asyncio.get_running_loop().create_datagram_endpoint(
            lambda: Wire(link, opens_at, listen[peer]),  # noqa: B023
            local_addr=(HOST, 0),
        )
        settings = root / "f/nodes" / name / "node.toml"
        text = re.sub(r"^listen = .*\n", "", settings.read_text(), flags=re.MULTILINE)
        settings.write_text(
            text.replace("[api]", f'[api]\nlisten = "{HOST}:{api[name]}"')
            + f'[mail]\nlisten = "{HOST}:{listen[name]}"\n[mail.peers.{peer}]\n'
            + f'address = "{HOST}:{wire.get_extra_info("sockname")[1]}"\n'
        )
        start(stack, [link.corvid.resolve(), "node", settings, "--log", "error"])

    put = ["put", "raw", "raw", "--each", "--node", "f/nodes/rover"]
    while corvid(*put).returncode and time.time() < opens_at:
        await asyncio.sleep(0.2)
    if time.time() > opens_at:
        sys.exit("the contact began before the data was there")
    await asyncio.sleep(opens_at + link.seconds + link.delay + 2 - time.time())

    arrived = metric(root / "f/nodes/lander", api["lander"], "payload_bytes_received")
    readable = 0
    for name, item in items.items():
        got = corvid("get", name, "--stale", "--timeout=0s", "--node", "f/nodes/lander")
        if got.returncode == 0 and got.stdout != item:
            sys.exit(f"{name} arrived with wrong bytes")
        readable += len(got.stdout)
    shares = {"arrived": arrived / capacity, "readable": readable / capacity}
    print(json.dumps({name: round(share, 3) for name, share in shares.items()}))


def start(stack: ExitStack, command: list[str | Path]) -> None:
    stack.callback(stack.enter_context(subprocess.Popen(command)).kill)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corvid", type=Path)
    parser.add_argument("--rate", type=int, default=2_000_000, help="in bit/s")
    parser.add_argument("--seconds", type=int, default=90)
    parser.add_argument("--delay", type=float, default=2, help="one way, in seconds")
    parser.add_argument("--loss", type=float, default=0.1)
    parser.add_argument("--seed", type=int, default=1)
    with tempfile.TemporaryDirectory() as root, ExitStack() as stack:
        asyncio.run(measure(parser.parse_args(), Path(root), stack))


if __name__ == "__main__":
    main()
