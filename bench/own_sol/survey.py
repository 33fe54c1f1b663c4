"""Turns a scenario of `corvid gen` into one with scripts, files and the main job's faults."""

import random
import re
import shutil
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from .by_hand import tasks_of

SOL_S = 88_775
PEAK_S, DOWN_S = round(0.3 * SOL_S), 14 * 3600
VIEW, HEIGHT, CELL = 64, 32, 8
LIBRARIES, LIBRARY_BYTES, MAP_BYTES = 12, 60_000_000, 150_000_000

KINDS = """
[kind.stereo]
version = "1"
bundle = ["./app"]
command = ["python3", "{bundle}/app/mesh.py", "{inputs}"]

[kind.classify]
version = "1"
bundle = ["./app"]
command = ["python3", "{bundle}/app/classify.py", "{args}", "{inputs}"]

[kind.hazard]
version = "1"
bundle = ["./app"]
command = ["python3", "{bundle}/app/hazard.py", "{output}", "{inputs}"]
"""

SCENARIO = """
[[produce]]
node = "rover-{{r}}"
name = "raw/rover-{{r}}/"
each = {{ r = "1..{rovers}" }}
files = "data/raw/rover-{{r}}"
scale = {scale}
from = "0s"
to = "{dusk}s"

[[produce]]
node = "lander-1"
name = "{{shared}}/"
each = {{ shared = ["maps", "libs"] }}
files = "data/{{shared}}"
scale = {scale}
from = "0s"
to = "0s"

[[submit]]
at = "0s"
node = "lander-1"
plan = "{plan}"

[[fault]]
at = "{peak}s"
node = "{rover}"
kind = "destroy"

[[fault]]
at = "{peak}s"
node = "{lander}"
kind = "crash"
for = "{down}s"
"""


def frame(rng: random.Random) -> bytes:
    """Sand, of which the left view sees each cell shifted by its height."""
    picture = bytearray(f"P5 {2 * VIEW} {HEIGHT} 255\n".encode())
    for _ in range(HEIGHT // CELL):
        starts = [at + rng.randint(2, 4) for at in range(0, VIEW, CELL)]
        for _ in range(CELL):
            right = rng.randbytes(VIEW)
            picture += b"".join((right * 2)[at : at + CELL] for at in starts) + right
    return bytes(picture)


def write_frames(data: Path, seed: int, groups: int, rover: int) -> None:
    rng = random.Random(f"{seed} {rover}")
    for group in range(groups):
        folder = data / f"raw/rover-{rover}/sol-0/{group}"
        folder.mkdir(parents=True)
        for number in range(10):
            (folder / str(number)).write_bytes(frame(rng))


def write_data(data: Path, seed: int, rovers: int, groups: int, scale: int) -> None:
    with ProcessPoolExecutor() as pool:
        list(pool.map(partial(write_frames, data, seed, groups), range(1, rovers + 1)))
    shared = {f"libs/basin-0/{k + 1}": LIBRARY_BYTES for k in range(LIBRARIES)}
    for name, size in (shared | {"maps/basin-0/dem": MAP_BYTES}).items():
        (data / name).parent.mkdir(parents=True, exist_ok=True)
        rng = random.Random(f"{seed} {name}")
        (data / name).write_bytes(rng.randbytes(size // scale))


def busiest_rover(plan: Path) -> str:
    names = (task.name.split("/")[2] for task in tasks_of(plan))
    return Counter(names).most_common(1)[0][0]


def rewrite(plan: Path, rovers: int, scale: int, lander: str, brief: bool) -> str:
    """Rewrites the files beside the plan, and says what the faults are."""
    folder, rover = plan.parent, busiest_rover(plan)
    shutil.copytree(Path(__file__).with_name("app"), folder / "app")
    fleet = folder / "fleet.toml"
    fleet.write_text(fleet.read_text().split("\n[kind.")[0] + KINDS)

    scenario = folder / "scenario.toml"
    head = scenario.read_text().split("\n[[")[0]
    head = re.sub(r"data_scale = \d+", f"data_scale = {scale}", head)
    dusk, peak, down = SOL_S // 2, PEAK_S, DOWN_S
    if brief:
        dusk, peak, down = 240, 180, 120
        head = re.sub(r'duration = ".*"', 'duration = "10m"', head)
        head = re.sub(r"forecast = .*\n", "", head)
        nodes = [f"lander-{k}" for k in (1, 2, 3)]
        nodes += [f"rover-{k + 1}" for k in range(rovers)]
        rows = [f"0,600,{a},{b},8000000\n" for a in nodes[:3] for b in nodes if a < b]
        (folder / "contacts.csv").write_text("start,end,a,b,rate\n" + "".join(rows))
    times = {"dusk": dusk, "peak": peak, "down": down}
    names = {"plan": plan.name, "rover": rover, "lander": lander}
    scenario.write_text(
        head + SCENARIO.format(rovers=rovers, scale=scale, **times, **names)
    )
    return f"at {peak} s {rover} is destroyed, and {lander} goes down for {down} s"
