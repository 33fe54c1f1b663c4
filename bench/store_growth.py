"""What a node's store costs at one size and at another, on real nodes in real time.

    python3 bench/store_growth.py CORVID FOLDER CASE 200000 2000000

Each step prints the node's processor time, the longest that it left a call unanswered, and its peak memory.
"""

import argparse
import json
import os
import random
import shutil
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from old_store import BATCH, BYTES, HOME, OTHER, ROVER, Fleet, frame, holds

SEALED = 20_000
CROWD = 50_000
ITEMS_A_SECOND = 10_000
PATIENCE_S = 150


def require(is_right: bool, what: object) -> None:
    if not is_right:
        raise RuntimeError(f"a wrong answer: {what}")


@contextmanager
def timed(fleet: Fleet, node: str, label: str) -> Iterator[None]:
    over, stalls = threading.Event(), [0.0]

    def watch() -> None:
        while not over.is_set():
            asked = time.monotonic()
            fleet.call(node, "/v1/health")
            stalls.append(time.monotonic() - asked)
            over.wait(0.05)

    watcher = threading.Thread(target=watch)
    began, used = time.monotonic(), fleet.cpu_s(node)
    watcher.start()
    try:
        yield
    finally:
        over.set()
        watcher.join()
    print(
        f"  {label}: {time.monotonic() - began:.1f} s, {fleet.cpu_s(node) - used:.2f} CPU s,"
        f" stall {max(stalls):.2f} s, {fleet.peak_mb(node)} MB",
        flush=True,
    )


def post(fleet: Fleet, node: str, path: str, **fields: object) -> bytes:
    return fleet.call(node, path, json.dumps(fields).encode())


def put(
    fleet: Fleet, count: int, spell: Callable[[int], bytes] = frame, gap_s: float = 0
) -> None:
    began = time.monotonic()
    for first in range(0, count, BATCH):
        time.sleep(max(0, began + first * gap_s - time.monotonic()))
        frames = b"".join(map(spell, range(first, min(first + BATCH, count))))
        answer = fleet.call(ROVER, "/v1/data/batch", frames)
        require(b'"refused"' not in answer, answer[:300])


def wait_for(is_done: Callable[[], bool], seconds: float = 3600) -> None:
    end = time.monotonic() + seconds
    while not is_done() and time.monotonic() < end:
        time.sleep(2)


def deliver(fleet: Fleet, count: int, gap_s: float = 0) -> None:
    put(fleet, count, gap_s=gap_s)
    wait_until_landed(fleet, count)


def wait_until_landed(fleet: Fleet, count: int) -> None:
    wait_for(lambda: fleet.gauge(ROVER, "unsaved_datasets") == 0)
    wait_for(lambda: holds(fleet, HOME) == holds(fleet, OTHER) == count)


def check_samples(fleet: Fleet, node: str, count: int) -> None:
    for number in range(0, count, count // 200 + 1):
        header, data = frame(number).split(b" ", 1)[1].split(b"\n")
        path = f"/v1/data?name={json.loads(header)['name']}"
        require(fleet.call(node, path) == data, path)


def restart(fleet: Fleet, node: str) -> None:
    fleet.stop(node, 9)
    began = time.monotonic()
    fleet.start(node)
    print(f"  start: {time.monotonic() - began:.1f} s, {fleet.cpu_s(node):.2f} CPU s")
    with timed(fleet, node, "after the start"):
        time.sleep(15)


def in_memory(fleet: Fleet) -> int:
    return fleet.gauge(HOME, "datasets_in_memory")


def intake(fleet: Fleet, count: int) -> None:
    """A lander takes items at a steady pace, stows them, and is killed."""
    for node in (HOME, OTHER):
        fleet.start(node)
    with timed(fleet, HOME, "intake"):
        deliver(fleet, count, 1 / ITEMS_A_SECOND)
    print(f"  {in_memory(fleet):,} in memory")
    with timed(fleet, HOME, "stowing"):
        wait_for(lambda: in_memory(fleet) <= CROWD, PATIENCE_S)
    print(f"  {in_memory(fleet):,} in memory")
    restart(fleet, HOME)
    require(holds(fleet, HOME) == count, "the lander's count")
    check_samples(fleet, HOME, count)


def release(fleet: Fleet, count: int) -> None:
    """A burst is released, and the lander is killed when half of it has gone."""
    for node in (HOME, OTHER):
        fleet.start(node)
    with timed(fleet, HOME, "intake"):
        deliver(fleet, count)
    print(f"  {in_memory(fleet):,} in memory")
    with timed(fleet, HOME, "release"):
        post(fleet, HOME, "/v1/releases", prefixes=["raw/"])
        wait_for(lambda: holds(fleet, HOME) < count // 2, PATIENCE_S)
    print(f"  {in_memory(fleet):,} in memory, of {holds(fleet, HOME):,}")
    restart(fleet, HOME)
    with timed(fleet, HOME, "the rest"):
        wait_for(lambda: holds(fleet, HOME) == 0, PATIENCE_S)
    print(f"  {holds(fleet, HOME):,} are left")


def seal(fleet: Fleet, count: int) -> None:
    """A cut-off rover takes items, and is asked to seal more than a seal can list."""
    with timed(fleet, ROVER, "puts"):
        put(fleet, count)
    with timed(fleet, ROVER, "refused seal"):
        try:
            require(
                False,
                post(fleet, ROVER, "/v1/seals", prefix="raw/", partial=True)[:300],
            )
        except RuntimeError as refusal:
            require(f"more than {SEALED}" in str(refusal), refusal)
    check_samples(fleet, ROVER, count)


def again(fleet: Fleet, count: int) -> None:
    """A rover is given again what it has passed on, and mostly deleted."""
    for node in (HOME, OTHER):
        fleet.start(node)
    with timed(fleet, ROVER, "first"):
        deliver(fleet, count)
    wait_for(lambda: holds(fleet, ROVER) <= CROWD)
    with timed(fleet, ROVER, "again"):
        put(fleet, count)
    wait_for(lambda: holds(fleet, ROVER) <= CROWD)
    some = random.Random(count).sample(range(count), count // 10)
    with timed(fleet, ROVER, "a tenth again, in random order"):
        put(fleet, len(some), lambda number: frame(some[number]))
    require(holds(fleet, HOME) == count, "the lander's count")
    check_samples(fleet, HOME, count)


def sealed_frame(number: int) -> bytes:
    header = json.dumps({"name": f"raw/{number // SEALED}/{number % SEALED}"})
    return f"{BYTES} {header}\n{number:0{BYTES}}".encode()


def unread(fleet: Fleet, count: int) -> None:
    """A plan reads a tenth of each sealed folder, and `status` asks what it leaves out."""
    put(fleet, count, sealed_frame)
    folders = count // SEALED
    with timed(fleet, ROVER, f"{folders} seals"):
        for folder in range(folders):
            post(fleet, ROVER, "/v1/seals", prefix=f"raw/{folder}/", count=SEALED)
    plan = (
        "name = 'survey'\n[[tasks]]\nname = 'out/{f}/{i}'\nkind = 'k'\n"
        f"each = {{ f = '0..{folders - 1}', i = '0..{SEALED // 10 - 1}' }}\n"
        "inputs = ['raw/{f}/{i}', 'late']\nruntime = '60s'\n"
        "output_size = '1 kB'\ndeadline = '10h'\n"
    )
    with timed(fleet, ROVER, "submit"):
        fleet.call(ROVER, "/v1/plans?file=plan.toml", plan.encode())
    for path in ("status", "unread"):
        with timed(fleet, ROVER, path):
            answer = fleet.ask(ROVER, f"{path}?plan=survey")
    require(str(count - count // 10) in json.dumps(answer), answer)


def sizes(fleet: Fleet, count: int) -> None:
    """Items of 1 kB in batches, a tenth as many singly, and a thousandth as many of 4 MB."""
    for node in (HOME, OTHER):
        fleet.start(node)
    total = 0
    for number, size, batch in (
        (count, 1_000, 500),
        (count // 10, 1_000, 1),
        (count // 1_000, 4_000_000, 1),
    ):
        label = f"{number:,} of {size:,} B, {batch} a call"

        def item(k: int, size: int = size) -> bytes:
            return random.Random(k).randbytes(size)

        def send(first: int, batch: int = batch) -> None:
            if batch == 1:
                fleet.call(ROVER, f"/v1/data?name=raw/{first}", item(first), "PUT")
                return
            frames = (
                b'%d {"name": "raw/%d"}\n%s' % (len(data), k, data)
                for k in range(first, first + batch)
                for data in [item(k)]
            )
            fleet.call(ROVER, "/v1/data/batch", b"".join(frames))

        numbers = range(total, total + number)
        total += number
        with (
            timed(fleet, HOME, f"{label}, lander"),
            timed(fleet, ROVER, f"{label}, rover"),
        ):
            with ThreadPoolExecutor(4 if size * batch > 1_000 else 16) as clients:
                list(clients.map(send, numbers[::batch]))
            wait_until_landed(fleet, total)
        for k in numbers[:: number // 50 + 1]:
            require(fleet.call(OTHER, f"/v1/data?name=raw/{k}") == item(k), k)


CASES = {it.__name__: it for it in (intake, release, seal, again, unread, sizes)}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("program", type=os.path.abspath)
    parser.add_argument("folder", type=Path, help="where each fleet lives for a while")
    parser.add_argument("case", choices=CASES)
    parser.add_argument("datasets", type=int, nargs="+")
    args = parser.parse_args()
    for count in args.datasets:
        print(f"{args.case}, {count:,} datasets:", flush=True)
        scratch = Path(tempfile.mkdtemp(dir=args.folder))
        fleet = Fleet(args.program, scratch / "fleet")
        try:
            fleet.start(ROVER)
            CASES[args.case](fleet, count)
        finally:
            for node in list(fleet.processes):
                fleet.stop(node, 9)
            shutil.rmtree(scratch)


if __name__ == "__main__":
    main()
