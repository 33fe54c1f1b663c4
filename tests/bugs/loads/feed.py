#!/usr/bin/env python3
"""SEED FAULTS [SCALE [STORAGE]]: the feed on a small home and a small deliver node, or on an Earth with that storage."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import sys, time, random, threading, collections, subprocess
import lib, letters_kit as lk, operator_lib as op
from clients_lib import call, raw

seed = int(sys.argv[1])
F = sys.argv[2].split(",")
R = random.Random(seed)
SC = int(sys.argv[3]) if sys.argv[3:] else 200


def fate(d):
    x = random.random()
    return [] if x < 0.05 else [0.3, random.random() * 4] if x < 0.15 else [0.3 + random.random() * 0.2]


# The first of the nodes that must be told takes the plan.
if sys.argv[4:]:
    N, TOLD, KILLED = lk.MARS + ["orbiter", "earth"], ["earth"], ["lander-1", "orbiter", "rover-3"]
    HEAD, DELIVER = ('home="lander-1"\n', ["earth"]) if seed % 2 else ("", [])
    s = lk.mission(lk.mission_file(storage={"earth": sys.argv[4]}), time_scale=SC)
    s.boot()
    for w in s.ways.values():
        w.fate = fate
else:
    N = ["lander-1", "lander-2", "rover-1", "rover-2", "rover-3"]
    TOLD, KILLED, HEAD, DELIVER = ["rover-1", "rover-2"], ["lander-1", "lander-2", "rover-3"], "", ["rover-2"]
    nodes = (op.node(n, storage="40 MB" if n in TOLD else "1 GB", slots=2) for n in N)
    s = op.Site(op.fleet_file(*nodes, lib.SYNTHETIC), time_scale=SC)
    s.start()
t0 = time.time()


def say(*a):
    print(f"{time.time() - t0:5.1f}", *a)


stop = False
told = {n: set() for n in N}
cur = {n: set() for n in N}
missed = collections.Counter()
dups = collections.Counter()
bad = []


def reader(n):
    c = None
    later = collections.deque()

    def rd(e, t, when):
        st, h, b = raw(
            s,
            n,
            "GET",
            "data",
            {"name": e["name"], "stale": "true", **({"provisional": "true"} if e["kind"] == "delivered" else {})},
            timeout=5,
        )
        age = (time.time() - t) * SC
        if age < 560 and (
            st != 200 or h["corvid-hash"] != e["hash"] or e["kind"] == "final" and h["corvid-provisional"] == "true"
        ):
            bad.append(1)
            len(bad) < 12 and say(
                "UNREADABLE", n, e["kind"], e["name"], when, round(age), st, b[:160] if st != 200 else dict(h)
            )

    prev = time.time()
    while not stop:
        try:
            t = time.time()
            st, p = call(s, n, "GET", "feed", {**({"cursor": c} if c else {}), "wait_ms": 100}, timeout=5)
            if st != 200:
                continue
            if p["missed"]:
                missed[n] += 1
                later.clear()
            c = p["cursor"]
            for e in p["events"]:
                dups[n, c.split(".")[0], e["kind"], e["name"]] += 1
                if e["kind"] == "final":
                    told[n].add(e["name"])
                later.append((prev, e))
            p0, prev = prev, t
            for e in p["events"]:
                rd(e, p0, "now")
            while later and later[0][0] + 400 / SC < time.time():
                t, e = later.popleft()
                rd(e, t, "later")
        except Exception:
            time.sleep(0.1)
            later.clear()


for n in N:
    threading.Thread(target=reader, args=(n,), daemon=True).start()
A = 40
s.submit(
    TOLD[0],
    lib.plan(
        "p",
        HEAD,
        lib.tasks(
            "a/{i}",
            f"{R.choice([20, 200])}s",
            "1 sol",
            R.choice(["1 MB", "1500 kB"]),
            each={"i": f"1..{A}"},
            deliver=DELIVER,
            verify=R.random() < 0.3,
        ),
        lib.tasks(
            "b/{i}",
            "60s",
            "1 sol",
            R.choice(["2 kB", "500 kB"]),
            each={"i": f"1..{A}"},
            inputs=["a/{i}"],
            deliver=DELIVER,
            priority=R.choice([3, 5, 8]),
        ),
    ),
)
names = {f"{x}/{i}" for x in "ab" for i in range(1, A + 1)}
want = set(TOLD)
fol = (
    subprocess.Popen(
        [lib.CORVID, "get", "--plan", "p", "--follow", "-o", str(s.dir / "out"), "--node", str(s.home(TOLD[0]))],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    if "follow" in F
    else None
)
while time.time() < t0 + 25:
    time.sleep(R.random() * 400 / SC)
    f = "long" if "long" in F else R.choice(F)
    n = R.choice(N)
    if f == "cut":
        s.cut(n)
        time.sleep(R.random() * 5)
        s.heal()
    if f == "kill":
        n = R.choice(KILLED)
        s.kill(n)
        time.sleep(R.random() * 2)
        s.start(n, linked=False)
    if f == "killhome":
        n = R.choice(TOLD)
        s.kill(n)
        time.sleep(R.random() * 2)
        s.start(n, linked=False)
    if f == "get":
        n = R.choice(TOLD)
        s.cli(n, "get", R.choice(sorted(names)), "--timeout", "1s")
    if f == "fetch":
        n = R.choice(TOLD)
        call(s, n, "POST", "data/fetch", body={"names": R.sample(sorted(names), 5)})
    if f == "pin":
        n = R.choice(TOLD)
        x = R.choice(sorted(names))
        s.cli(n, "pin", x)
        time.sleep(R.random())
        s.cli(n, "unpin", x)
    if f == "wipe" and not globals().get("W"):
        W = 1
        s.kill(n)
        time.sleep(0.5)
        __import__("shutil").rmtree(s.home(n) / "data")
        s.start(n, linked=False)
        say("wiped", n)
    if f == "long":
        n = R.choice(TOLD)
        s.cut(n)
        say("cut", n, len(told[n]))
        time.sleep(60 * 3600 / SC)
        if "release" in F:
            s.cli("lander-1", "release", "--prefix", "a/", "--prefix", "b/")
            time.sleep(3)
        s.heal()
    if f == "take" and s.cli(n, "takeover", "p").code == 0:
        want.add(n)
    if f == "release":
        s.cli("lander-1", "release", "--prefix", "a/", "--prefix", "b/")
ok = lib.until(lambda: all(told[n] >= names for n in want) and (not fol or fol.poll() is not None), 90)
say(
    seed,
    F,
    "OK" if ok else "UNTOLD",
    {n: len(told[n]) for n in want},
    "missed",
    dict(missed),
    "unreadable",
    len(bad),
    "most repeats",
    max(dups.values()),
    s.counts("lander-1", "p"),
)
if fol:
    fol.poll() is None and fol.kill()
    say("follow", fol.wait(), fol.stdout.read()[:300], lib.count_files(s.dir / "out"))
for n in want:
    print(n, sorted(names - told[n])) if names - told[n] else 0
    for x in sorted(names - told[n])[:2]:
        for m in (n, "lander-1"):
            say(m, s.cli(m, "why", x).text, s.cli(m, "where", x).text)
    if names - told[n]:
        say(s.cli(n, "nodes").text)
stop = True
