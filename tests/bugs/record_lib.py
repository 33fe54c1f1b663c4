"""A small fleet on the record's nodes, for the cases that the record found."""

import atexit
import itertools
import json
import re
import shutil
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "record"))
from nodes import PLAIN_KINDS, Nodes, Refused, sha  # noqa: F401


class Cluster(Nodes):
    def __init__(self, corvid, folder, storage, scale=1, silence="48h", kinds=PLAIN_KINDS, slots=2):
        """`storage` maps each node's name, which starts with its role, to its disk."""
        super().__init__(corvid, Path(folder), "fleet/nodes")
        self.names, self.scale = list(storage), scale
        self.dir.mkdir(parents=True, exist_ok=True)
        text = f'name = "record"\nmax_drift_ppm = 200\nsilence = "{silence}"\n'
        for name, size in storage.items():
            role = name.split("-")[0]
            text += f'[[node]]\nname = "{name}"\nrole = "{role}"\nstorage = "{size}"\n' + (
                "" if role == "archive" else f"slots = {slots}\n"
            )
        for kind, script in kinds.items():
            text += (
                f"[kind.{kind}]\ncommand = {json.dumps(['sh', '-c', script, 'sh', '{inputs}'])}\n"
                + 'limits = { time = "30d" }\n'
            )
        (self.dir / "fleet.toml").write_text(text)
        subprocess.run(
            [self.corvid, "init", "fleet.toml", "--dir", "fleet"],
            cwd=self.dir,
            check=True,
            capture_output=True,
        )
        self.api = {name: self._port() for name in self.names}
        listen = {name: self._port() for name in self.names}
        routes = [[a, b, listen[b]] for a, b in itertools.permutations(self.names, 2)]
        ports = json.loads(self._tell(routes))
        for name in self.names:
            path = self.home(name) / "node.toml"
            head = re.split(r"(?m)^listen = ", path.read_text())[0]
            head += f'listen = "127.0.0.1:{listen[name]}"\n[api]\nlisten = "127.0.0.1:{self.api[name]}"\ncredential = "credential"\n[peers]\n'
            head += "".join(f'{b} = "127.0.0.1:{port}"\n' for (a, b, _), port in zip(routes, ports) if a == name)
            path.write_text(head + (f"[rehearsal]\ntime_scale = {scale}\n" if scale != 1 else ""))
            self.credential[name] = (self.home(name) / "credential").read_text().strip()

    def cut(self, pairs, close=True):
        self._tell({"cut": [list(pair) for pair in pairs], "close": close})

    def split(self, *sides, close=True):
        """Cuts each side off from all other nodes. With no sides it heals all links."""
        self.cut(
            [(a, b) for side in sides for a in side for b in self.names if b not in side],
            close,
        )

    def kill(self, *names):
        for process in [self.processes.pop(name) for name in names]:
            process.kill()
            process.wait()

    def wipe(self, name):
        shutil.rmtree(self.home(name) / "data")

    def close(self):
        self.kill(*self.processes)
        self._relay.kill()
        self._relay.wait()


def fleet(names, storage="1 GB", **options):
    """A running cluster of these nodes, which ends with the script."""
    import lib

    cluster = Cluster(
        lib.CORVID,
        lib.SCRATCH / "cluster",
        names if isinstance(names, dict) else dict.fromkeys(names.split(), storage),
        **options,
    )
    atexit.register(cluster.close)
    cluster.start(*cluster.names)
    if not lib.until(
        lambda: all(links(cluster, name) == len(cluster.names) - 1 for name in cluster.names),
        40,
    ):
        lib.broken("the nodes did not link")
    return cluster


def links(cluster, node):
    try:
        return cluster.get(node, "nodes")["as_of"]["links"]
    except Refused:
        return None


def task(name, inputs=(), kind="det", deadline="1h", **more):
    return {
        "name": name,
        "kind": kind,
        "inputs": list(inputs),
        "runtime": "5s",
        "output_size": "1 kB",
        "deadline": deadline,
        **more,
    }


def states(cluster, node, plan):
    try:
        return {row["name"]: row["state"] for row in cluster.rows(node, "tasks", plan=plan)}
    except Refused:
        return {}


def read(cluster, node, name, **options):
    """The bytes that the node serves, or the code of its refusal."""
    try:
        return cluster.send(node, "GET", "data", name=name, **options)[0]
    except Refused as refusal:
        return refusal.code


def holders(cluster, name):
    return [node for node in cluster.processes if isinstance(read(cluster, node, name, stale=True), bytes)]


def why(cluster, node, name):
    try:
        return cluster.get(node, "why", name=name)["answer"]["sentence"]
    except Refused as refusal:
        return refusal.message
