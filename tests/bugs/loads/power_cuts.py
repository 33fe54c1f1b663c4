#!/usr/bin/env python3
"""SEED SECONDS ext4|xfs|btrfs: nodes on loop devices, with power cuts and full disks. It needs root."""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import programs_lib

programs_lib.enter_mount_namespace()
import json, os, sys, time, lib, random, threading, hashlib, operator_lib as op
from post_kit import *

seed, secs, kind = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
opts = sys.argv[4] if len(sys.argv) > 4 else ""
R = random.Random(seed)
N = ["lander-1", "lander-2", "rover-1"]
K = '[kind.sum]\ncommand = ["./job", "{inputs}"]\nversion="%d"\n'
JOB = '#!/bin/sh\n# %d\nset -e\nsha256sum < "$1"\n'
ver = [1]
ff = lambda: op.fleet_file(
    *(op.node(n, storage="1 GB", slots=1 + ver[0] // 2 % 2) for n in N),
    K % 1,
    f'[kind.c{ver[0]}]\ncommand=["cat","{{inputs}}"]\n',
)
s = Base(ff(), [], [N], time_scale=50, programs={"job": JOB % 1})
mb = {"ext4": 160, "xfs": 320, "btrfs": 200}[kind]
D = {n: Disk(s.home(n), mb, kind, opts) for n in N}
s.boot()
acked, saved, released, plans = {}, set(), set(), {}
data = lambda name, size: random.Random(name).randbytes(size)
stop = False
gen = [0]


def load(k):
    r = random.Random(seed * 100 + k)
    i = 0
    while not stop:
        n = r.choice(N)
        i += 1
        name = f"raw/g{gen[0]}/{n}/{k}-{i}"
        size = r.choice([0, 10, 3000, 3000, 50000, 50000, 200000, 300000, 1100000])
        st, b = s.call(n, "PUT", "/v1/data", data(name, size), name=name)
        if st == 200:
            acked[name] = (n, size)
        elif st not in (0, 503, 507):
            print("ODD put", st, b[:200])
        if r.random() < 0.3:
            s.call(n, "POST", "/v1/data/flush")
        if st == 200 and r.random() < 0.15:
            p = f"p{k}-{i}"
            st, b = s.call(
                n,
                "POST",
                "/v1/plans",
                lib.plan(
                    p,
                    lib.tasks("out/" + p, "1s", kind="sum", inputs=[name], deadline="1 sol"),
                ).encode(),
                file="p.toml",
            )
            if st == 200:
                plans[p] = (n, name)
        time.sleep(0.12)


th = [threading.Thread(target=load, args=(k,), daemon=True) for k in range(2)]
[t.start() for t in th]
has = lambda n, name: s.call(n, "GET", "/v1/data", name=name, stale="true") == (200, data(name, acked[name][1]))


def up(*ns):
    s.launch(*ns)
    for n in ns:
        if (
            not lib.until(
                lambda: s.call(n, "GET", "/v1/health", timeout=3)[0] == 200 or s.processes[n].poll() is not None,
                25,
                0.05,
            )
            or s.processes[n].poll() is not None
        ):
            print(
                "BAD no start",
                n,
                s.processes[n].poll(),
                state[n],
                D[n].free(),
                s.log(n)[-600:],
            )
            os.system(f"ls -la {s.home(n)}/data")
            D[n].clear()
            state[n] = set()
            if s.processes[n].poll() is not None:
                s.launch(n)
            lib.until(lambda: s.call(n, "GET", "/v1/health")[0] == 200, 20)


state = {n: set() for n in N}
end = time.time() + secs
counts = {}
filled = set()
while time.time() < end:
    time.sleep(R.random() * 2)
    a = R.choice(
        [
            "fill",
            "fill",
            "inodes",
            "clear",
            "clear",
            "clear",
            "clear",
            "cut",
            "cutall",
            "cutall",
            "kill",
            "term",
            "fleet",
            "release",
        ]
    )
    n = R.choice(N)
    counts[a] = counts.get(a, 0) + 1
    for x in N:
        if s.processes[x].poll() is not None:
            print("BAD exit", x, state[x], s.log(x)[-500:])
            up(x)
    if a == "fill" or a == "inodes" and kind == "ext4":
        filled.add(n)
    try:
        if a == "fill":
            state[n].add(a)
            D[n].fill(R.choice([0, 0, 0, 200000, 1500000, 3000000]))
        elif a == "inodes" and kind == "ext4":
            state[n].add(a)
            D[n].take_inodes()
        elif a == "clear":
            D[n].clear()
            state[n] = set()
    except OSError:
        pass
    if a in ("kill", "term"):
        s.stop(n, how=signal.SIGKILL if a == "kill" else signal.SIGTERM)
        try:
            if "fill" in state[n]:
                D[n].fill()
            if "inodes" in state[n]:
                D[n].take_inodes()
        except OSError:
            pass
        up(n)
    elif a in ("cut", "cutall"):
        ns = N if a == "cutall" else [n]
        for x in N:
            saved |= {k for k, r in s.rows(x, prefix="raw/").items() if r["state"] == "saved" and k in acked}
        for x in ns:
            s.processes[x].send_signal(signal.SIGSTOP)
        time.sleep(0.02)
        for x in ns:
            D[x].snapshot()
        was, wasp = dict(acked), dict(plans)
        s.kill(*ns)
        for x in ns:
            D[x].go_back()
        if a == "cutall":
            s.regroup()
        up(*ns)
        if a == "cutall":
            rows = {x: s.rows(x) for x in N}
            for name, before in was.items():
                if name.split("/")[1] in released:
                    continue
                c = [x for x in N if name in rows[x] and has(x, name)]
                if len(c) < (2 if name in saved else 1):
                    print("BAD copies", name, c, name in saved, before, state)
            for p, (x, _) in list(wasp.items())[-5:]:
                if s.call(x, "GET", "/v1/status", plan=p, stale="true")[0] != 200:
                    print("BAD plan", p, x)
            s.heal()
    elif a == "fleet":
        ver[0] += 1
        r = s.init(ff())
        assert r.code == 0, r.text
        try:
            s.copy_over(n)
        except OSError:
            pass
    elif a == "release":
        gen[0] += 1
        if gen[0] > 1:
            released.add(f"g{gen[0] - 2}")
            s.cli(n, "release", "--prefix", f"raw/g{gen[0] - 2}/")
stop = True
[t.join() for t in th]
for n in N:
    D[n].clear()
s.copy_over("lander-1")
time.sleep(15)


def undone(fetching=filled):
    """Only a home that had no room may have deleted its copies of results that two others keep, and must fetch them."""
    for n in fetching:
        s.call(
            n, "POST", "/v1/data/fetch", json.dumps({"names": ["out/" + p for p in plans if plans[p][0] == n]}).encode()
        )
    return [p for p, (x, name) in plans.items() if s.call(x, "GET", "/v1/data", name="out/" + p)[0] != 200]


print("not at home before a fetch", len(undone(())), "with homes that were full:", sorted(filled))
lib.until(lambda: not undone(), 40, 3)
for p, (x, name) in plans.items():
    st, b = s.call(x, "GET", "/v1/data", name="out/" + p)
    if st == 200 and b[:64].decode() != hashlib.sha256(data(name, acked[name][1])).hexdigest():
        print("BAD result", p, b)
u = undone()
print("undone", len(u), "of", len(plans))
for p in u[:3]:
    s.show(plans[p][0], "why", "out/" + p)
s.show("rover-1", "kinds")
print(
    counts,
    len(acked),
    len(saved),
    {n: D[n].free() for n in N},
    [s.store(n, "last/" + n, b"x" * 400000) for n in N],
)
s.stop(*N)
for n in N:
    print(s.run(s.binary, "fsck", str(s.home(n))).text[-300:])
    print(*[c for c in s.complaints(n) if "sent.copy had" not in c][:15], sep="\n")
