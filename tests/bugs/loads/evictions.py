#!/usr/bin/env python3
"""SEED SECONDS [basins] [large] [grow] [ops] [loss]: many rovers evict at once, and promise 2 is checked at each deletion."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import re, sys, time, os, random, threading, json, collections, shutil, bisect, functools, subprocess
import lib
from deletions import Gate
from scale_kit import *

seed, secs, modes = int(sys.argv[1]), int(sys.argv[2]), set(sys.argv[3:])
R = random.Random(seed)
T0 = time.time()


def say(*a):
    print(f"{time.time() - T0:6.1f}", *a)


nodes, links = {}, []
if "basins" in modes:
    for b in (0, 1):
        for l in (1, 2):
            nodes[f"lander-{b}{l}"] = {"storage": "70 MB", "basin": f"b{b}"}
    for b in (0, 1):
        rs = [f"rover-{b}{i}" for i in range(4)]
        for r in rs:
            nodes[r] = {"storage": "24 MB", "basin": f"b{b}", "team": f"t{b}"}
        links += chain(*rs) + [
            (rs[0], rs[2]),
            (rs[0], f"lander-{b}1"),
            (rs[1], f"lander-{b}2"),
            (f"lander-{b}1", f"lander-{b}2"),
        ]
    nodes["relay-1"] = {"storage": "30 MB", "basin": "b0"}
    nodes["archive-1"] = {"storage": "90 MB", "basin": "e"}
    links += [
        ("lander-02", "lander-11"),
        ("rover-03", "rover-13"),
        ("lander-01", "relay-1"),
        ("lander-12", "relay-1"),
        ("relay-1", "archive-1"),
    ]
    spare = {
        "rover-n1": (
            {"storage": "24 MB", "basin": "b0", "team": "t0"},
            ["rover-01", "rover-03"],
        ),
        "lander-n2": (
            {"storage": "70 MB", "basin": "b1"},
            ["rover-12", "lander-11", "lander-12"],
        ),
        "archive-n3": ({"storage": "90 MB", "basin": "e"}, ["archive-1", "relay-1"]),
    }
else:
    Ls = [f"lander-{i}" for i in range(3)]
    nodes = dict.fromkeys(Ls, "90 MB")
    links = mesh(*Ls)
    for t in range(3):
        rs = [f"rover-{t}{i}" for i in range(4)]
        nodes |= dict.fromkeys(rs, "24 MB")
        links += mesh(*rs) + [
            (rs[0], Ls[t]),
            (rs[1], Ls[(t + 1) % 3]),
            (rs[3], f"rover-{(t + 1) % 3}2"),
        ]
    spare = {
        "rover-n1": ({"storage": "24 MB"}, ["rover-01", "rover-13"]),
        "lander-n2": ({"storage": "70 MB"}, ["rover-12", "lander-1", "lander-2"]),
        "archive-n3": ({"storage": "90 MB"}, ["lander-0", "lander-1"]),
    }
if "ops" in modes:
    links += [(n, p) for n, (_, ps) in spare.items() for p in ps]
if "large" in modes:
    nodes |= {
        k: ({"storage": v, "basin": "far"} if "basins" in modes else v)
        for k, v in idle_rovers(128 - len(nodes) + (0 if "grow" in modes else 2)).items()
    }
net = Web(nodes, links, time_scale=400)
lock = threading.RLock()
size = {}
maker = {}
released = set()
ever = collections.defaultdict(set)
ghosts = collections.defaultdict(set)
dead = set()
stats = collections.Counter()
bad = []
confirmed = set()
excused = set()
changed = set()
ids = {}
files = {}
held = {}


def rec(i, o):
    return b"CV%06d%08x" % (i, o)


TEMPLATE = b"".join(rec(0, o * 16) for o in range(95000))
RECORD = re.compile(rb"CV(\d{6})([0-9a-f]{8})")


def content(i, length):
    return TEMPLATE[:length].replace(b"CV000000", b"CV%06d" % i)


def stretches(blob):
    """Each part of a dataset that these bytes have: its name, and where the part begins and ends in it."""
    at = 0
    while m := RECORD.search(blob, at):
        d, begin = ids[int(m[1])], int(m[2], 16)
        rest = content(int(m[1]), size[d])[begin:]
        differs = lambda length: not blob.startswith(rest[:length], m.start())
        length = bisect.bisect(range(len(rest) + 1), False, key=differs) - 1 if differs(len(rest)) else len(rest)
        yield d, begin, begin + length
        at = m.start() + max(length - 15, 16)


def datasets_on(n):
    """Those of which the disk has every byte. A resumed transfer lies in several files, and may split a record."""
    parts, known = collections.defaultdict(list), files.get(n, {})
    files[n] = {}
    for entry in os.scandir(net.data(n) / "bytes") if (net.data(n) / "bytes").exists() else []:
        try:
            s = entry.stat()
            key = entry.name, s.st_size, s.st_mtime_ns, s.st_blocks
            files[n][key] = known[key] if key in known else list(stretches(Path(entry.path).read_bytes()))
        except FileNotFoundError:
            continue
        for d, begin, end in files[n][key]:
            parts[d].append((begin, end))
    reach = lambda spans: functools.reduce(lambda at, it: max(at, it[1]) if it[0] < at + 16 else at, sorted(spans), 0)
    return {d for d, spans in parts.items() if reach(spans) > size[d] - 16}


def holders(d):
    return {n for n in held if d in held[n]}


def look():
    """Judges what has left a disk since the last look, by what the others had both then and now."""
    before = dict(held)
    held.update({n: datasets_on(n) for n in list(net.names) if n not in dead})
    for n, had in before.items():
        for d in (had - held[n]) & confirmed:
            judge(d, n, {m for m in holders(d) if d in before.get(m, ())})
    for n, has in held.items():
        for d in has - before.get(n, set()):
            ever[d].add(n)


def judge(d, n, others):
    role = net.specs[n]["role"]
    if d in released:
        stats["del released " + role] += 1
        if n.startswith("rover") and n not in changed and len(ever[d] - {n}) < 2 and n == maker[d]:
            bad.append(("released, unacked", d, n, ever[d]))
            say(bad[-1])
        return
    stats["del " + role] += 1
    if len(others | ghosts[d] - {n}) >= 2:
        return
    if n != maker[d] and ever[d] <= {n, maker[d]}:
        stats["unsaved partial"] += 1
        say("unsaved partial", d, n, "killed at", killed.get(n))
    else:
        bad.append(("deleted", d, n, "left", others, "ever", set(ever[d])))
        say(bad[-1], "killed at", killed)


def launch(*names):
    for n in names:
        with open(net.dir / f"{n}.log", "a") as log:
            command = gate.command(lib.CORVID, "node", net.home(n))
            net.processes[n] = subprocess.Popen(
                command, cwd=net.dir, env=lib._environment(), stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )


killed = {}
gate = Gate(lib.SCRATCH, lock, look)
net.launch = launch
net.boot()


def live():
    return [n for n in net.names if n not in dead]


def burst(rnd):
    rs = [n for n in live() if n.startswith("rover") and R.random() < 0.9]
    k = R.randint(1, 4)
    bar = threading.Barrier(len(rs))

    def go(r):
        for i in range(k):
            d = f"raw/{rnd}/{r}/{i}"
            N = 70000 + random.randrange(25000)
            with lock:
                j = len(ids)
                ids[j] = d
            data = content(j, N * 16)
            with lock:
                size[d] = len(data)
                maker[d] = r
            bar.wait()
            st, _b = net.call(r, "PUT", "/v1/data", data, name=d, priority=random.choice([2, 5, 5, 9]))
            stats[f"put {st}"] += 1
            if st == 200:
                confirmed.add(d)
                net.call(r, "POST", "/v1/data/flush")

    ts = [threading.Thread(target=go, args=(r,)) for r in rs]
    [t.start() for t in ts]
    return ts


def usable():
    return [l for l in links if set(l) <= set(live())]


def census():
    with lock:
        look()
        h = collections.defaultdict(set)
        for d in confirmed - released:
            h[d] = holders(d)
    return h


def settle(why, t=40):
    net.only(usable(), wait=False)

    def short():
        h = census()
        return {d: h[d] for d in confirmed - released - excused if len(h[d]) < (2 if d in saved else 1)}

    def lies():
        h = census()
        out = []
        for n in live():
            st, b = net.call(n, "GET", "/v1/datasets", stale="true", limit=10000)
            if st != 200:
                out.append((n, st))
                continue
            for row in json.loads(b)["answer"]["rows"]:
                d = row["name"]
                if d in confirmed and d not in released:
                    ks = {k["node"] for k in row["keepers"]}
                    if len(ks) == 2:
                        saved.add(d)
                    if n in ks and not ks <= h[d]:
                        out.append((n, d, ks, h[d]))
        return out

    ok = lib.until(lambda: not lies() and not short(), t, 1)
    if not ok:
        s = short()
        l = lies()
        say("UNSETTLED", why, len(s), list(s.items())[:3], len(l), l[:3])
        stats["unsettled"] += 1
    else:
        ghosts.clear()
    return ok


saved = set()
rnd = 0
rel = 0
may_lose = True
while time.time() - T0 < secs:
    rnd += 1
    p = R.choice([0.3, 0.6, 0.9, 1])
    net.only([l for l in usable() if R.random() < p], wait=False)
    old = sorted(confirmed - released)
    for d in R.sample(old, min(len(old), 3)):
        for n in live():
            if R.random() < 0.8:
                st, _ = net.call(n, "POST", "/v1/data/fetch", {"names": [d]})
                stats[f"fetch {st}"] += 1
    time.sleep(R.uniform(0.5, 2))
    if R.random() < 0.6:
        net.only([l for l in usable() if R.random() < 0.4], wait=False)
    ts = burst(rnd)
    if R.random() < 0.3:
        time.sleep(R.random() * 0.2)
        vs = R.sample(live(), 3)
        net.kill(*vs)
        killed |= dict.fromkeys(vs, round(time.time() - T0, 1))
        net.boot(*vs)
    [t.join() for t in ts]
    time.sleep(R.uniform(0.2, 1.5))
    while len(confirmed - released) > R.choice([70, 110, 160]):
        rel += 1
        with lock:
            released |= {d for d in size if d.startswith(f"raw/{rel}/")}
    if rel:
        for n in R.sample(live(), 2):
            st, b = net.call(
                n,
                "POST",
                "/v1/releases",
                {"prefixes": [f"raw/{i}/" for i in range(1, rel + 1)]},
            )
            stats[f"rel {st}"] += 1
    if "ops" in modes and R.random() < 0.3:
        op = R.choice(["add", "storage", "role"])
        n = R.choice(live())
        if op == "add" and spare:
            n = R.choice(sorted(spare))
            r = net.sign({n: spare.pop(n)[0]})
            if r.code == 0:
                net.boot(n)
        elif op == "storage":
            r = net.sign({n: f"{R.choice([16, 24, 40, 80])} MB"})
        else:
            role = R.choice(["rover", "lander", "archive", "relay"])
            r = net.sign({n: {"role": role, "slots": int(role in ("rover", "lander"))}})
            if r.code == 0:
                changed.add(n)
        say(op, n, net.specs.get(n) if r.code == 0 else "refused " + r.text[:90])
        if r.code == 0:
            net.hand(R.choice(live()))
    if "loss" in modes and may_lose and R.random() < 0.15 and settle("before loss", 15):
        n = R.choice(live())
        retire = R.random() < 0.4 and not dead and n.startswith("rover")
        net.kill(n)
        time.sleep(0.3)
        with lock:
            for d, h in census().items():
                if n in h:
                    ghosts[d].add(n)
                    if d not in saved:
                        excused.add(d)
            del held[n]
            shutil.rmtree(net.data(n))
        say("retire" if retire else "wipe", n)
        if retire:
            dead.add(n)
            net.ok(R.choice(live()), "retire", n, "--linked")
        else:
            net.only([], wait=False)
            net.boot(n)
        may_lose = settle("after loss of " + n, 25)
settle("end")
for n in net.names:
    l = [x for x in net.log(n).splitlines() if "panic" in x or '"ERROR"' in x.upper()]
    if l:
        say(n, len(l), l[0][:300])
if not any(it.startswith("del") for it in stats):
    lib.broken("no deletion was seen")
say(rnd, "rounds", dict(stats))
lib.verdict(not bad and not stats["unsettled"], f"{len(bad)} violations")
