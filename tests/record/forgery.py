"""What doctored records are made of."""

from collections.abc import Callable
from typing import Any

from aliases import Json

NODES = ["lander-1", "rover-1"]
Events = dict[object, Json]
Forgery = Callable[[Events], object]


def event(op: str, at: float, node: str = "lander-1", **fields: Any) -> Json:
    return {"op": op, "t0": at, "t1": at + 0.1, "node": node, **fields}


def seen(digest: str, state: str = "accepted", flagged: bool = False) -> list[Any]:
    return ["h" + digest, state, digest, flagged, False, False]


def add(*events: Json) -> Forgery:
    return lambda e: e.update({id(each): each for each in events})
