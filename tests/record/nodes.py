"""What the record and the bugs' scripts share: nodes' processes behind relays, and a client for their HTTP API."""

import hashlib
import http.client
import json
import socket
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from aliases import Json

# Every program prints its task's name and the SHA-256 of each input, so that a result shows what it was built on.
BASE = 'echo "$CORVID_TASK"; sha256sum /dev/null "$@" | cut -c1-64'
PLAIN_KINDS = {
    "det": BASE,
    "slow": "sleep 1; " + BASE,
    "big": BASE + "; echo pad; head -c 300000 /dev/zero",
    "noise": "sleep 1; " + BASE + "; echo pad; od -An -N12 -tx1 /dev/urandom",
    "coin": "sleep 1; " + BASE + "; echo pad; echo $(( $(od -An -N1 -tu1 /dev/urandom) % 2 ))",
    "fail": "exit 7",
    "flaky": "[ $(od -An -N1 -tu1 /dev/urandom) -lt 140 ] && exit 7; " + BASE,
}
NO_ANSWER = "no_answer"


class Refused(Exception):
    """A refusal's code and message. The code is NO_ANSWER if the outcome is unknown."""

    def __init__(self, code: str, message: str = "") -> None:
        super().__init__(code, message)
        self.code, self.message = code, message


def sha(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


class Nodes:
    def __init__(self, corvid: Path, folder: Path, homes: str, rate: float = 0, delay: float = 0) -> None:
        """The nodes' own folders are in `homes`, under `folder`. `rate` and `delay` are those of every link."""
        self.corvid, self.dir, self._homes = str(corvid), folder, folder / homes
        self.api: dict[str, int] = {}
        self.credential: dict[str, str] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._holders: list[socket.socket] = []
        self._idle: dict[str, list[tuple[object, float, http.client.HTTPConnection]]] = defaultdict(list)
        command = [sys.executable, str(Path(__file__).with_name("relay.py")), str(rate), str(delay)]
        self._relay = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def _port(self) -> int:
        # Bound and never listening: the node can take the port, and nobody else is given it.
        holder = socket.socket()
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        self._holders.append(holder)
        return int(holder.getsockname()[1])

    def _tell(self, value: Any) -> str:
        assert self._relay.stdout
        print(json.dumps(value), file=self._relay.stdin, flush=True)
        return self._relay.stdout.readline()

    def home(self, name: str) -> Path:
        return self._homes / name

    def start(self, *names: str) -> None:
        for name in names:
            with open(self.dir / f"{name}.log", "ab") as log:
                self.processes[name] = subprocess.Popen(
                    [self.corvid, "node", self.home(name)],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                )
        for name in names:
            for _ in range(600):
                try:
                    self.get(name, "health")
                    break
                except Refused:
                    time.sleep(0.05)

    # The API

    def send(
        self,
        node: str,
        method: str,
        path: str,
        body: Any = None,
        timeout: float = 20,
        **query: Any,
    ) -> tuple[bytes, http.client.HTTPMessage]:
        query = {
            key: str(value).lower() if isinstance(value, bool) else value
            for key, value in query.items()
            if value is not None
        }
        process = self.processes.get(node)
        connection = None
        while connection is None:
            try:
                owner, since, connection = self._idle[node].pop()
                if owner is not process or time.time() - since > 2:
                    connection.close()
                    connection = None
            except IndexError:
                connection = http.client.HTTPConnection("127.0.0.1", self.api[node], timeout=timeout)
        try:
            headers = {
                "Authorization": f"Bearer {self.credential[node]}",
                "Content-Type": "application/json",
            }
            connection.request(method, f"/v1/{path}?{urlencode(query)}", body, headers)
            response = connection.getresponse()
            answer = response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            raise Refused(NO_ANSWER, repr(error)) from None
        self._idle[node].append((process, time.time(), connection))
        if response.status != 200:
            raise Refused(**json.loads(answer))
        return answer, response.headers

    def get(self, node: str, path: str, **query: Any) -> Any:
        return json.loads(self.send(node, "GET", path, **query)[0])

    def post(self, node: str, path: str, body: Any = None, **query: Any) -> Any:
        return json.loads(
            self.send(
                node,
                "POST",
                path,
                None if body is None else json.dumps(body).encode(),
                **query,
            )[0]
        )

    def put(self, node: str, name: str, data: bytes, **query: Any) -> Any:
        return json.loads(self.send(node, "PUT", "data", data, name=name, **query)[0])

    def submit(self, node: str, plan: Json) -> Any:
        return self.post(node, "plans", plan, file="plan.json")

    def rows(self, node: str, path: str, limit: int = 5000, **query: Any) -> list[Json]:
        rows = []
        while True:
            page = self.get(node, path, limit=limit, **query)["answer"]
            rows += page["rows"]
            if page.get("next") is None:
                return rows
            query["after"] = page["next"]

    def read(self, node: str, names: list[str], **options: Any) -> dict[str, tuple[Json, bytes]]:
        """Gives each name's header and bytes."""
        batch = self.send(node, "POST", "data/read", json.dumps({"names": names, **options}).encode())[0]
        at, frames = 0, {}
        for name in names:
            start = batch.index(b"\n", at) + 1
            size, header = batch[at:start].split(b" ", 1)
            at = start + int(size)
            frames[name] = json.loads(header), batch[start:at]
        return frames
