#!/usr/bin/env python3
"""SEED SECONDS: runs that differ or fail, under cuts, kills, wipes and restores. It writes its events to the working folder."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import lib, time, sys, random, json, threading, http.client, urllib.parse, signal
from votes_kit import *

seed = int(sys.argv[1])
DUR = int(sys.argv[2])
R = random.Random(seed)
SC = 2500
L = ["lander-1", "lander-2"]
T = ["rover-1", "rover-2", "rover-3"]
O = ["rover-4"]
N = L + T + O
JOB = """#!/bin/sh
p=$(grep /slot- /proc/self/mountinfo; pwd); p=${p#*/machines/}; n=${p%%/*}; mode=$1; who=$2; shift 2
case $mode in
 det) echo det;; odd) [ $n = $who ] && echo odd || echo det;; all) echo $n;;
 fail) exit 1;; only) [ $n = $who ] || exit 1; echo det;; not) [ $n = $who ] && exit 1; echo det;;
esac
cat "$@" /dev/null | cksum
"""
MULTI = """#!/bin/sh
p=$(grep /slot- /proc/self/mountinfo; pwd); p=${p#*/machines/}; n=${p%%/*}; o=$1; mode=$2; who=$3; shift 3; v=det; s=$(cat "$@" /dev/null | cksum)
case $mode in odd) [ $n = $who ] && v=odd;; all) v=$n;; fail) exit 1;; only) [ $n = $who ] || exit 1;; esac
mkdir -p $o; echo $v $s > $o/a; echo det $s > $o/b; [ $mode = not ] && [ $n = $who ] || echo $v $s > $o/c
"""
kinds = (
    '[kind.k]\ncommand=["./job","{args}","{inputs}"]\n[kind.m]\ncommand=["./multi","{output}","{args}","{inputs}"]\n'
)
site = Site(
    fleet_file(*map(node, L), *[node(n, team="t") for n in T], *map(node, O), kinds),
    {"job": JOB, "multi": MULTI},
    time_scale=SC,
)
site.start()
t0 = time.time()
ev = open(f"fuzz{seed}.ev", "w")


def log(*a):
    print(f"{time.time() - t0:6.1f}", *a, file=ev, flush=True)


seen = set()


def alarm(*a):
    if a[:3] not in seen:
        seen.add(a[:3])
        print(f"{time.time() - t0:6.1f} ALARM", *a, flush=True)


cred = {n: (site.home(n) / "credential").read_text().strip() for n in N}


def call(n, path, **q):
    try:
        c = http.client.HTTPConnection("127.0.0.1", site.ports[n][0].getsockname()[1], timeout=3)
        c.request(
            "GET",
            f"/v1/{path}?" + urllib.parse.urlencode(q),
            headers={"Authorization": "Bearer " + cred[n]},
        )
        r = c.getresponse()
        b = r.read()
        c.close()
        return r.status, r.headers, b
    except (OSError, http.client.HTTPException):
        return 0, {}, b""


plans = []
view = {n: {} for n in N}
gen = {n: 0 for n in N}
hashes = {}
failed = {}
accepted = {}
retried = set()
paused = set()
stop = False
spec = {}
gotten = set()
everw = set()
everf = set()


def rows(n, p):
    s, _, b = call(n, "tasks", plan=p, stale="true")
    if s != 200:
        return None
    a = json.loads(b)["answer"]
    return a if isinstance(a, list) else next(v for v in a.values() if isinstance(v, list))


def look(n):
    for p in plans:
        if n in paused or n not in site.processes:
            return
        g = gen[n]
        rs = rows(n, p)
        if rs is None or g != gen[n]:
            continue
        for r in rs:
            k = r["name"]
            old = view[n].get((g, k))
            view[n][g, k] = r
            if old:
                if old["state"] == "accepted" != r["state"]:
                    alarm("unaccepted", k, n, r["state"])
                for f in ("flagged", "withdrawn"):
                    if old[f] and not r[f]:
                        alarm("un" + f, k, n, old["state"], r["state"])
                if old["state"] == "failed" and r["state"] not in ("failed", "cancelled") and p not in retried:
                    alarm("unfailed", k, n, r["state"])
            if r["state"] == "failed":
                failed[k] = p
            if r["state"] == "accepted":
                accepted[k] = p
                if r["flagged"]:
                    everf.add(k)
                if r["here"] and (n, g, k) not in gotten:
                    s, h, b = call(n, "data", name=k, stale="true", withdrawn="true")
                    if s == 200 and h["corvid-provisional"] == "false":
                        gotten.add((n, g, k))
                        if hashes.setdefault(k, b) != b:
                            alarm("two", k, n, b, hashes[k])
                        sp = spec.get(k) or spec.get(k[:-2])
                        if sp["verify"] and not b.startswith(b"det"):
                            alarm("verify", k, n, b)
            if k in failed and k in accepted and p not in retried:
                alarm("failed+accepted", k, "")


def poll():
    while not stop:
        for n in N:
            look(n)
        time.sleep(0.4)


threading.Thread(target=poll, daemon=True).start()
up = lambda: [n for n in site.processes if n not in paused]
unput = []


def submit():
    p = f"p{len(plans)}"
    n = R.choice(up())
    nears = T if R.random() < 0.5 else T + O
    text = f'name = "{p}"\n'
    outs = []
    fr = []
    tame = R.random() < 0.25
    for i in range(R.randint(2, 4)):
        name = f"{p}/x/t{i}"
        near = R.choice(nears)
        multi = R.random() < 0.35
        mode = R.choice(["det"] * 5 + ["fail", "not"] if tame else ["det"] * 3 + ["odd", "odd", "all", "all", "not"])
        if outs and R.random() < 0.4:
            ins = [R.choice(outs)]
        else:
            ins = [f"raw/{p}/{i}"]
            fr.append((ins[0], near))
        v = R.random() < 0.35
        spec[name] = {"mode": mode, "verify": v, "ins": ins, "near": near, "who": R.choice([near] + N)}
        text += lib.block(
            "tasks",
            name=name,
            kind="m" if multi else "k",
            runtime="2m",
            deadline="30m",
            near=near,
            inputs=ins,
            verify=v,
            args=[mode, spec[name]["who"]],
        )
        text += (
            'outputs.a={size="1 kB",priority=9}\noutputs.b={size="2 kB"}\noutputs.c={size="3 kB"}\n'
            if multi
            else 'output_size="1 kB"\n'
        )
        outs += [name + "/a", name + "/c"] if multi else [name]
    if site.try_submit(n, text).code == 0:
        plans.append(p)
        unput.extend(fr)
        log("submit", p, n)
        for f in fr:
            if R.random() < 0.7:
                put(f)


def put(f):
    ns = [f[1]] if f[1] in up() and R.random() < 0.3 else R.sample(up(), 3)
    for n in ns:
        site.cli(n, "put", f[0], "-", stdin=f[0])
    log("put", f[0], ns)


def calm():
    site.heal()
    for n in list(paused):
        site.processes[n].send_signal(signal.SIGCONT)
        paused.discard(n)
    d = [n for n in N if n not in site.processes]
    if d:
        site.start(*d, linked=False)
    site.await_links()
    log("calm")


backs = set()
while time.time() - t0 < DUR:
    for n, pr in list(site.processes.items()):
        if pr.poll() is not None:
            alarm("died", n, pr.returncode, site.log(n)[-600:])
            del site.processes[n]
    x = R.random()
    n = R.choice(up())
    if x < 0.12 and len(plans) < 24:
        submit()
    elif x < 0.17 and unput:
        put(R.choice(unput))
    elif x < 0.32:
        g = R.choice([T, R.sample(N, 1), R.sample(N, 2), R.sample(N, 3)])
        site.split(g)
        log("split", g)
    elif x < 0.37:
        ps = [(a, b) for a in N for b in N if a < b and R.random() < 0.3]
        site.only(*ps)
        log("only", ps)
    elif x < 0.40:
        calm()
    elif x < 0.47:
        time.sleep(3)
    elif x < 0.57 and len(up()) > 3:
        site.stop(n, how=R.choice([signal.SIGKILL, signal.SIGTERM]))
        log("stop", n)
        (n in backs or R.random() < 0.5) or (site.backup(n), backs.add(n))
    elif x < 0.67:
        d = [m for m in N if m not in site.processes]
        if d:
            site.start(d[0], linked=False)
            log("start", d[0])
    elif x < 0.71 and len(up()) > 3:
        paused.add(n)
        site.processes[n].send_signal(signal.SIGSTOP)
        log("pause", n)
    elif x < 0.74:
        calm()
        time.sleep(2)
        site.kill(n)
        gen[n] += 1
        site.restore(n) if n in backs and R.random() < 0.6 else site.wipe(n)
        log("loss", n)
        site.split(R.sample(N, 2))
        site.start(n, linked=False)
        time.sleep(2)
        calm()
        time.sleep(3)
    elif x < 0.82 and plans:
        p = R.choice(plans)
        o = R.choice(["withdraw", "cancel", "retry", "retry", "takeover"])
        if o == "retry" and int(p[1:]) % 2:
            continue
        if o == "retry":
            retried.add(p)
        r = site.cli(
            n,
            o,
            p,
            *([f"{p}/x/t0"] if o in ("withdraw", "cancel") else []),
            *(["--reason", "x"] if o == "withdraw" else []),
        )
        log(o, p, n, r.code)
        if o == "withdraw" and r.code == 0:
            everw.add(p)
    time.sleep(R.random() * 1.2)
calm()
for f in unput:
    site.cli(R.choice(N), "put", f[0], "-", stdin=f[0])


def open_():
    return [p for p in plans if site.cli("lander-1", "wait", p, "--timeout", "0.2s").code not in (0, 1)]


lib.until(lambda: not open_(), 30, 2)
time.sleep(2)
stop = True
for p in open_():
    for r in rows("lander-1", p) or []:
        k = r["name"]
        if r["state"] not in ("accepted", "failed", "cancelled", "disputed"):
            alarm(
                "open",
                k,
                r["state"],
                spec.get(k) or spec.get(k[:-2]),
                site.cli("lander-1", "why", k).out.splitlines()[0],
            )
import collections
import functools
import operator

tot = collections.Counter()
for p in plans:
    vs = {n: [(r["name"], r["state"], r["flagged"], r["withdrawn"]) for r in rows(n, p) or []] for n in N}
    if len({str(v) for v in vs.values()}) > 1:
        alarm(
            "disagree",
            p,
            "",
            set(functools.reduce(operator.iadd, vs.values(), [])) - set.intersection(*map(set, vs.values())),
        )
    for k, s, f, w in vs[N[0]]:
        tot[s, f] += 1
        if k in accepted and s != "accepted":
            alarm("lostacc", k, s)
        if k in everf and not f:
            alarm("lostflag", k, s)
        if p in everw and "/t0" in k and not w:
            alarm("lostw", k, s)
        sp = spec.get(k) or spec.get(k[:-2])
        if s in ("failed", "disputed") and sp["mode"] in ("det", "not"):
            alarm("soundfailed", k, s, sp, site.cli(N[0], "why", k).out.splitlines()[0])
        if f and sp["mode"] in ("det", "not") and sp["ins"][0].startswith("raw"):
            alarm("falseflag", k, s, sp)
print(
    "done",
    seed,
    len(plans),
    dict(tot),
    "reads",
    len(gotten),
    "losses",
    sum(gen.values()),
    "panics",
    sum(site.log(n).count("panicked") for n in N),
)
