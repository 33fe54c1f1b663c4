"""Takes named measurements, and writes docs/measurements.md from them.

python3 -m bench.measure list
python3 -m bench.measure run rows 'sim/*' 'rejoin/*'
python3 -m bench.measure page rows
"""

import argparse
import re
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch
from pathlib import Path

from . import page, rows
from .catalogue import ROOT, Bench, Measurements, call
from .rows import BEFORE, Failed

# What the program is built from, as git's pathspecs.
BUILT = ["crates", ".cargo", "Cargo.toml", "Cargo.lock"]
BUILT += [":!*.md", ":!*/tests/*", ":!*/tests.rs"]


def numbers(text: str) -> list[int]:
    return [int(number) for number in text.split(",")]


def ranges(text: str) -> list[range]:
    ends = (map(int, part.split("..")) for part in text.split(","))
    return [range(first, last + 1) for first, last in ends]


def share(text: str) -> slice:
    index, count = map(int, text.split("/"))
    if not 0 <= index < count:
        raise ValueError(text)
    return slice(index, None, count)


def add_choices(parser: argparse.ArgumentParser) -> None:
    release = ROOT / "target/release"
    add = parser.add_argument
    add(
        "names",
        nargs="*",
        default=["*"],
        help="patterns of names, such as 'sim/thin/*', in the order to take them",
    )
    add("--seeds", type=numbers, default="31,32,33,34,35", help="default: %(default)s")
    add(
        "--swarm",
        type=ranges,
        default="2000000000..2000000999",
        metavar="A..B,C..D",
        help="the seeds of swarm/*; default: %(default)s",
    )
    add(
        "--share",
        type=share,
        default="0/1",
        metavar="I/N",
        help="only every Nth, from the Ith",
    )
    add(
        "--corvid", type=Path, default=release / "corvid", help="the program to measure"
    )
    add("--before", type=Path, help="the previous release's program, for before/*")
    add("--own", type=Path, help="a folder that bench.own_sol played in, for own/sol")
    add(
        "--drills",
        type=Path,
        default=release / "examples/drills",
        help="the drills example",
    )
    add("--time-scale", type=int, default=200, help="for real/*; default: %(default)s")
    add(
        "--threads",
        type=int,
        default=2,
        help="of each simulation; default: %(default)s",
    )
    add("--small", action="store_true", help="use tiny sizes, to try the script")


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python3 -m bench.measure",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    steps = parser.add_subparsers(required=True)
    listing = steps.add_parser("list", help="print the names of measurements")
    listing.set_defaults(step=lambda args: print(*chosen(args), sep="\n"), folder=ROOT)
    add_choices(listing)

    running = steps.add_parser(
        "run", help="take measurements, and add their rows to a folder"
    )
    running.set_defaults(step=run)
    running.add_argument("folder", type=Path)
    add_choices(running)
    running.add_argument(
        "--jobs", type=int, default=1, help="how many to take at a time"
    )
    running.add_argument("--commit", help="the commit that the program was built from")

    writing = steps.add_parser("page", help="write the page, and the README's figures")
    writing.set_defaults(step=write)
    writing.add_argument("folders", type=Path, nargs="+")
    writing.add_argument(
        "--print", action="store_true", help="print the page, and write nothing"
    )
    return parser.parse_args()


def chosen(args: argparse.Namespace) -> Measurements:
    before = args.before and args.before.resolve()
    programs = (args.corvid.resolve(), before, args.drills.resolve())
    folders = (args.own, args.folder / "bounds")
    sizes = (args.seeds, args.swarm, args.time_scale, args.threads, args.small)
    catalogue = Bench(*programs, *folders, *sizes).catalogue()
    for pattern in args.names:
        if not any(fnmatch(name, pattern) for name in catalogue):
            raise Failed(f"no measurement is named {pattern}")
    names = list(
        dict.fromkeys(it for p in args.names for it in catalogue if fnmatch(it, p))
    )
    return {name: catalogue[name] for name in names[args.share]}


def checked_out_commit() -> str:
    if call("git", "-C", ROOT, "status", "--porcelain", "--", *BUILT)["text"]:
        raise Failed("the program's source has changes; commit them, or give --commit")
    return str(call("git", "-C", ROOT, "rev-parse", "--short", "HEAD")["text"]).strip()


def is_same_program(one: str, other: str) -> bool:
    compare = ("git", "-C", str(ROOT), "diff", "--quiet", one, other, "--", *BUILT)
    return one == other or not call(*compare, allowed=(0, 1, 128, 129))["exit"]


def run(args: argparse.Namespace) -> None:
    measurements = chosen(args)
    sharing = f" (with {args.jobs} runs at a time)" if args.jobs > 1 else ""
    commit = args.commit or checked_out_commit()
    release = (
        args.before and call(args.before.resolve(), "--version")["text"].split()[-1]
    )

    def take(name: str) -> bool:
        build = release if name.startswith(BEFORE) else commit
        about = (build, args.small, rows.this_machine() + sharing)
        with tempfile.TemporaryDirectory(prefix="corvid-measure-") as work:
            try:
                row = rows.Row(name, *about, measurements[name](Path(work)))
            except (Failed, OSError, ValueError, KeyError) as error:
                row = rows.Row(name, *about, {}, str(error))
        row.add_to(args.folder)
        print(f"{name}: {row.error or 'done'}", flush=True)
        return row.error is None

    with ThreadPoolExecutor(args.jobs) as pool:
        failures = list(pool.map(take, measurements)).count(False)
    if failures:
        raise Failed(f"{failures} of {len(measurements)} measurements gave no figures")


def write(args: argparse.Namespace) -> None:
    found = rows.read(args.folders)
    commits = sorted({row.commit for row in found if not row.name.startswith(BEFORE)})
    if not commits or not all(is_same_program(commits[0], it) for it in commits):
        raise Failed(f"the page needs rows of one program, and these are of {commits}")
    if len({row.small for row in found}) > 1:
        raise Failed("some rows were taken with --small, and some without")
    figures = page.Figures(found, commits)
    if args.print:
        print(figures.page(), end="")
        return
    readme = ROOT / "README.md"
    between = r"(?s)(?<=<!-- figures -->\n).*(?=<!-- /figures -->)"
    text, count = re.subn(between, lambda _: figures.headlines(), readme.read_text())
    if not count:
        raise Failed("README.md lacks the lines <!-- figures --> and <!-- /figures -->")
    (ROOT / "docs/measurements.md").write_text(figures.page())
    readme.write_text(text)


if __name__ == "__main__":
    parsed = arguments()
    try:
        parsed.step(parsed)
    except Failed as failure:
        sys.exit(f"error: {failure}")
