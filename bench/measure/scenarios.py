"""Edits to a scenario that `corvid gen` has written."""

import re
from itertools import combinations
from pathlib import Path

from .rows import Failed, Json

SOL_S = 88_775


def add_fault(scenario: Path, **keys: str | float) -> None:
    lines = "".join(f"{key} = {value!r}\n" for key, value in keys.items())
    scenario.write_text(f"{scenario.read_text()}\n[[fault]]\n{lines}")


def spoil_a_rover(scenario: Path, kind: str, share: float) -> None:
    lasting = {"for": "3 sol"}
    add_fault(scenario, at="0s", node="rover-8", kind=kind, share=share, **lasting)


def lose_two_landers(scenario: Path, seed: int) -> None:
    """Leaves only the frames, so that each pack is one. The run ends a minute after the loss."""
    head, *blocks = re.split(r"(?m)^(?=\[\[)", scenario.read_text())
    frames = [it for it in blocks if it.startswith("[[produce]]") and '"raw/' in it]
    at = len(frames) * SOL_S
    head = re.sub(r"(?m)^duration = .*", f'duration = "{at + 60}s"', head)
    scenario.write_text("".join([head, *frames]))
    for lander in list(combinations((1, 2, 3), 2))[seed % 3]:
        add_fault(scenario, at=f"{at}s", node=f"lander-{lander}", kind="destroy")


def submit_at_final_homes(scenario: Path, report: Json) -> None:
    """A plan whose home is lost counts at the node that took over, so its bound must too."""
    text = scenario.read_text()
    for name, plan in report["by_plan"].items():
        if plan["home"]:
            submitter = rf'node = "[^"]*"(?=\nplan = "{re.escape(name)}\.toml")'
            text, count = re.subn(submitter, f'node = "{plan["home"]}"', text)
            if count != 1:
                raise Failed(f"the scenario does not submit {name} once")
    scenario.write_text(text)
