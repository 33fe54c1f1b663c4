"""The outcome of one measurement, as it is kept in a folder."""

import json
import os
import platform
import re
import uuid
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]
# Rows with such names are of the previous release, and have its version for a commit.
BEFORE = "before/"


class Failed(Exception):
    """A command gave no figures."""


@dataclass(frozen=True)
class Row:
    name: str
    commit: str
    small: bool
    machine: str
    figures: Json
    error: str | None = None

    def part(self, index: int) -> str:
        return self.name.removeprefix(BEFORE).split("/")[index]

    def add_to(self, folder: Path) -> None:
        """Each row has a file of its own, so the folders of several machines merge by copying."""
        folder.mkdir(parents=True, exist_ok=True)
        path = folder / f"{self.name.replace('/', '_')}.{uuid.uuid4().hex[:8]}.part"
        path.write_text(json.dumps(asdict(self)) + "\n")
        path.rename(path.with_suffix(".row"))


def read(folders: list[Path]) -> list[Row]:
    """Every row under the folders. One that was copied into several counts once."""
    paths = {path.name: path for folder in folders for path in folder.rglob("*.row")}
    return [Row(**json.loads(paths[name].read_text())) for name in sorted(paths)]


def this_machine() -> str:
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    processor = model[1] if model else platform.machine()
    return f"{len(os.sched_getaffinity(0))} cores of {processor}"
