"""Shared steps of the cases about third copies and absences, on the nodes of custody_lib."""

import json
import shutil
import time

import lib
from custody_lib import CONTROL, Net, need  # noqa: F401

WHOLE = {"lacking_bytes": 0, "uncounted": [], "unsettled_packs": 0, "warning": None}


def net_of(names: str, storage: str = "1 GB", keys: dict[str, dict] | None = None, **options) -> Net:
    """`keys` has further keys of some nodes in the fleet file."""
    block = lib.block
    lib.block = lambda table, **given: block(table, **{**given, **(keys or {}).get(given["name"], {})})
    net = Net(dict.fromkeys(names.split(), storage), **options)
    lib.block = block
    net.boot()
    return net


def ask(net: Net, node: str, path: str, **query):
    """A view's answer, or None if the node refuses."""
    status, body = net.call(node, "GET", "/v1/" + path, **query)
    return json.loads(body)["answer"] if status == 200 else None


def post(net: Net, node: str, path: str, body=None, **query):
    status, answer = net.call(node, "POST", "/v1/" + path, body, **query)
    need(status == 200, f"{path} on {node}: {status} {answer[:300]!r}")
    return json.loads(answer)


def put(net: Net, node: str, name: str, data: bytes, **query) -> None:
    status, answer = net.call(node, "PUT", "/v1/data", data, name=name, **query)
    need(status == 200, f"put on {node}: {status} {answer[:300]!r}")
    post(net, node, "data/flush")


def thirds(net: Net, node: str):
    return (ask(net, node, "unsaved") or {}).get("third_copies")


def third_line(net: Net, node: str) -> str:
    return " ".join(line for line in net.cli(node, "status").text.splitlines() if "third" in line)


def wait(condition, what: str, seconds: float = 60) -> None:
    need(lib.until(condition, seconds, 0.2), what)


def wipe(net: Net, node: str) -> None:
    net.kill(node)
    while net.data(node).exists():
        shutil.rmtree(net.data(node), ignore_errors=True)
        time.sleep(0.05)
