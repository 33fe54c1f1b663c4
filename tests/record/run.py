#!/usr/bin/env python3
"""Loads a fleet of real nodes, injects faults, and judges the record. See README.md."""

import argparse
import itertools
import random
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Mapping
from pathlib import Path

import check
import judge
from aliases import Json, Pair
from cluster import KINDS, Cluster
from families import STORIES
from hot import FAULTS
from views import Views

CHECKED = {"random": check.RANDOM, "all": tuple(KINDS), "none": ()}
ON_REQUEST = ("twin", "survey", "rulings")


def chosen(table: Mapping[str, float], text: str) -> dict[str, float]:
    names = (
        [name for name in table if name not in ON_REQUEST]
        if text == "all"
        else [name for name in text.split(",") if name != "none"]
    )
    return {name: table[name] for name in names}


def hours(text: str) -> int:
    return int(text.removesuffix("h"))


def fleet(args: argparse.Namespace) -> dict[str, Json]:
    nodes = {f"lander-{n + 1}": {"storage": args.lander_disk, "slots": 3} for n in range(args.landers)}
    nodes |= {f"archive-{n + 1}": {"storage": "1 GB"} for n in range(args.archives)}
    for n in range(args.rovers):
        keys = nodes[f"rover-{n + 1}"] = {"storage": args.rover_disk, "slots": 2}
        if n < 3 * args.teams:
            keys["team"] = f"team-{n // 3}"
        if n < args.sleepers:
            keys["awake"] = ["00:00-08:00, 11:00-20:00", "00:00-05:00, 10:00-22:00"][n % 2]
    return nodes


def links(args: argparse.Namespace, names: list[str]) -> tuple[list[Pair], list[Pair]]:
    """The pairs that write letters, and those that never meet."""
    r, pairs = random.Random(args.seed), list(itertools.combinations(names, 2))
    if args.letters in ("earth", "team"):
        far = {"archive-1"} if args.letters == "earth" else {"rover-1", "rover-2", "rover-3"}
        across = [pair for pair in pairs if len(far & set(pair)) == 1]
        letters = [pair for pair in across if pair[0].startswith("lander")]
        return letters, [pair for pair in across if pair not in letters]
    order = r.sample(names, len(names))
    tree = [{order[n], r.choice(order[max(0, n - 2) : n])} for n in range(1, len(order))]
    unlinked = [pair for pair in pairs if args.tree and set(pair) not in tree]
    return [
        pair for pair in pairs if pair not in unlinked and r.random() < {"none": 0, "half": 0.5, "all": 1}[args.letters]
    ], unlinked


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--corvid", required=True, type=lambda path: Path(path).resolve())
    parser.add_argument(
        "--dir",
        type=Path,
        help="a new folder in which to keep the fleet and the record",
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=120, help="of load and faults")
    parser.add_argument(
        "--calm",
        type=float,
        default=25,
        help="real seconds without a change that end the run",
    )
    parser.add_argument("--scale", type=int, default=20, help="the nodes' time_scale")
    parser.add_argument("--silence", type=hours, default="48h", help="in whole hours")
    parser.add_argument("--rate", type=float, default=1.5, help="stories begun in a second")
    parser.add_argument("--pace", type=float, default=1, help="a factor on the time between faults")
    parser.add_argument(
        "--gaze",
        type=float,
        default=0.4,
        help="seconds between looks at each node; reads keep data from being stowed",
    )
    parser.add_argument("--lander-disk", default="1 GB")
    parser.add_argument("--landers", type=int, default=2)
    parser.add_argument("--archives", type=int, default=1)
    parser.add_argument("--rovers", type=int, default=4)
    parser.add_argument("--rover-disk", default="1 GB", help='"24 MB" fills the rovers')
    parser.add_argument("--teams", type=int, default=0, help="of three rovers each")
    parser.add_argument(
        "--sleepers",
        type=int,
        default=0,
        help="rovers that are off twice a sol; use --scale 1000",
    )
    parser.add_argument(
        "--letters",
        default="none",
        choices=["none", "earth", "team", "half", "all"],
        help="which links carry letters",
    )
    parser.add_argument(
        "--tree",
        action="store_true",
        help="links the nodes in a random tree, so that most are several hops apart",
    )
    parser.add_argument(
        "--link-rate",
        type=float,
        default=0,
        help="bit/s of each session; promise 5 needs 250000",
    )
    parser.add_argument(
        "--delay",
        type=float,
        default=0,
        help="mission seconds one way in each session; promise 5 allows 2",
    )
    parser.add_argument(
        "--scrub",
        type=int,
        default=621425,
        help="in mission seconds; the fault `silent_rot` needs under 30 real seconds",
    )
    parser.add_argument(
        "--previous",
        type=lambda path: Path(path).resolve(),
        help="the program of an earlier release, from which the fleet is upgraded after a third of the load",
    )
    parser.add_argument(
        "--bad-rover", choices=["wavers", "stuck"], help="how rover-2 spoils results of the story `survey`"
    )
    parser.add_argument("--spoils", type=float, default=0.3, help="the share of them that it spoils")
    ending = parser.add_mutually_exclusive_group()
    ending.add_argument("--two-losses", action="store_true", help="at the end, wipes two landers or archives at once")
    ending.add_argument(
        "--age",
        type=float,
        default=0,
        help="sols that pass at the end, after which all is asked again",
    )
    parser.add_argument(
        "--mounts",
        action="store_true",
        help="gives each node a small tmpfs for the fault `fill`; takes root",
    )
    parser.add_argument(
        "--checks-writes",
        default="none",
        choices=list(CHECKED),
        help="the kinds that have checks_writes; on unsure nodes, a kind with random bytes is seldom accepted otherwise",
    )
    parser.add_argument(
        "--ghosts", type=int, default=0, help="retired rovers that never run; 124 make the fleet a large one"
    )
    parser.add_argument(
        "--unsure", type=lambda text: text.split(","), default=[], help="nodes without a sandbox, as a,b"
    )
    parser.add_argument("--stories", default="all", help=",".join(STORIES))
    parser.add_argument("--faults", default="all", help="none, or some of " + ",".join(FAULTS))
    parser.add_argument(
        "--linger",
        type=float,
        default=0,
        help="seconds for which the nodes stay up after the verdict",
    )
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder = args.dir or Path(tempfile.mkdtemp(prefix="corvid-record-"))
    nodes = fleet(args)
    cluster = Cluster(
        args.corvid,
        folder,
        nodes,
        args.scale,
        args.silence,
        *links(args, list(nodes)),
        mounts=args.mounts,
        rate=args.link_rate,
        delay=args.delay / args.scale,
        scrub=args.scrub,
        checked=CHECKED[args.checks_writes],
        previous=args.previous,
        bad={"rover-2": f"{round(args.spoils * 256)} {args.bad_rover}"} if args.bad_rover else {},
        ghosts=args.ghosts,
        unsure=args.unsure,
    )
    try:
        work = Views(
            cluster,
            folder / "record.jsonl",
            args.seed,
            chosen(STORIES, args.stories),
            chosen(FAULTS, args.faults),
            args.rate,
            args.pace,
            args.gaze,
        )
        work.upgrade_after = args.seconds / 3
        work.run(args.seconds, args.calm)
        if args.age:
            work.age(args.age, args.calm)
        elif args.two_losses:
            work.lose_two(args.calm)
        print("recorded", flush=True)
        try:
            return judge.report(folder / "record.jsonl")
        finally:
            sys.stdout.flush()
            time.sleep(args.linger)
    finally:
        cluster.close()
        if not args.dir:
            shutil.rmtree(folder, ignore_errors=True)


if __name__ == "__main__":
    sys.exit(main())
