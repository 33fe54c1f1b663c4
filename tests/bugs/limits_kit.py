"""Real nodes under heavy load, with a watch on each node's one core thread."""

import json
import os
import re
import threading
import time
from pathlib import Path

import lib
from custody_lib import Net, need, put_many

CONTROL = "--control" in lib.sys.argv[1:]
TICK = os.sysconf("SC_CLK_TCK")


def say(*words):
    print(*words, flush=True)


class Watched:
    """Asks each running node for its health ten times a second, and keeps the longest wait,
    with the processor time that the core thread used during it."""

    on_stall = None

    def engine(self, name):
        pid = self.processes[name].pid
        known = self.__dict__.setdefault("_engines", {})
        if pid not in known:
            for task in Path(f"/proc/{pid}/task").iterdir():
                if (task / "comm").read_text().strip() == "engine":
                    known[pid] = task
        return known[pid]

    def cpu(self, name, whole=False):
        """Processor seconds of the core thread, or of the whole node."""
        try:
            folder = Path(f"/proc/{self.processes[name].pid}") if whole else self.engine(name)
            fields = (folder / "stat").read_text().rsplit(")", 1)[1].split()
            return (int(fields[11]) + int(fields[12])) / TICK
        except (OSError, KeyError):
            return 0.0

    def memory(self, name, key="VmHWM"):
        try:
            status = Path(f"/proc/{self.processes[name].pid}/status").read_text()
            return int(re.search(key + r":\s*(\d+)", status)[1]) // 1024
        except (OSError, KeyError, TypeError):
            return 0

    def watch(self, *names, seconds=1500):
        self.asked, self.worst = getattr(self, "asked", {}), getattr(self, "worst", {})
        end = time.monotonic() + seconds

        def loop(name):
            while time.monotonic() < end:
                if name in self.processes:
                    self.asked[name] = began = (time.monotonic(), self.cpu(name))
                    try:
                        status = self.call(name, "GET", "/v1/health", timeout=600)[0]
                    except OSError:
                        return
                    self.asked[name] = None
                    if status == 200:
                        took = (self.cpu(name) - began[1], time.monotonic() - began[0])
                        self.worst[name] = max(self.worst.get(name, (0, 0)), took)
                time.sleep(0.1)

        for name in names or self.names:
            threading.Thread(target=loop, args=(name,), daemon=True).start()

    def stall(self, name):
        """The longest time without an answer, as processor seconds of the core thread and real seconds."""
        asked = self.asked.get(name)
        open_ = (self.cpu(name) - asked[1], time.monotonic() - asked[0]) if asked else (0, 0)
        return max(self.worst.get(name, (0, 0)), open_)

    def forget_stalls(self):
        self.worst.clear()

    def ask(self, name, path, **query):
        status, body = self.call(name, "GET", path, timeout=query.pop("timeout", 120), stale="true", **query)
        return json.loads(body)["answer"] if status == 200 else None

    def tally(self, name, plan, **query):
        answer = self.ask(name, "/v1/status", plan=plan, **query)
        return answer["counts"] if answer else {}

    def send_plan(self, name, text, file="plan.toml", timeout=300):
        return self.call(name, "POST", "/v1/plans", text.encode(), timeout=timeout, file=file)

    def give(self, name, text, file="plan.toml"):
        status, body = self.send_plan(name, text, file)
        need(status == 200, f"submit on {name}: {status} {body[:400]!r}")
        return json.loads(body)

    def put_names(self, name, names, data=None):
        put_many(self, name, [({"name": each}, data or each.encode()) for each in names])


class Plain(Watched, lib.Fleet):
    """`nodes` maps each name, which begins with the role, to its slots. All are linked directly."""

    def __init__(self, nodes, storage="8 GB", kinds=lib.SYNTHETIC, top="", time_scale=1, memory_cap=None):
        self.dir = Path(lib.tempfile.mkdtemp(dir=lib.SCRATCH))
        self.names, self.processes, self._memory_cap, self._ports = list(nodes), {}, memory_cap, {}
        lib.atexit.register(self.close)
        text = 'name = "case"\nmax_drift_ppm = 200\n' + top
        for name, slots in nodes.items():
            room = storage[name] if isinstance(storage, dict) else storage
            text += lib.block("node", name=name, role=name.split("-")[0], storage=room, slots=slots)
        lib.write(self.dir / "fleet.toml", text + kinds)
        made = lib.corvid("init", "fleet.toml", "--dir", "fleet", cwd=self.dir)
        need(made.code == 0, f"init: {made.text}")
        self.api_port = {}
        for name in nodes:
            more = f"\n[rehearsal]\ntime_scale = {float(time_scale)}\n" * (time_scale != 1)
            self.edit_settings(name, lambda text: lib.LOOPBACK_ADDRESS.sub(self._free_address, text) + more)
            settings = (self.home(name) / "node.toml").read_text()
            self.api_port[name] = int(re.findall(r'^listen = "127\.0\.0\.1:(\d+)"', settings, re.MULTILINE)[1])

    call, boot, link_count, data = Net.call, Net.boot, Net.link_count, Net.data


class Wired(Watched, Net):
    """The same, with links that can be cut."""
