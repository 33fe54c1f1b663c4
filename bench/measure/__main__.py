"""Takes named measurements, and writes docs/measurements.md from them.

python3 -m bench.measure list
python3 -m bench.measure run rows 'sim/*' 'rejoin/*'
python3 -m bench.measure page rows
"""

import argparse
import re
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch
from pathlib import Path

from . import page, rows
from .catalogue import ROOT, Bench, Failed, call


def numbers(text: str) -> list[int]:
    return [int(number) for number in text.split(",")]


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
        help="patterns of names, such as 'sim/thin/*'",
    )
    add("--seeds", type=numbers, default="31,32,33,34,35", help="default: %(default)s")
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
    listing.set_defaults(step=lambda args: print(*chosen(args), sep="\n"))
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


def chosen(args: argparse.Namespace) -> dict[str, Callable[[Path], rows.Json]]:
    before = args.before and args.before.resolve()
    programs = (args.corvid.resolve(), before, args.drills.resolve())
    bench = Bench(*programs, args.seeds, args.time_scale, args.threads, args.small)
    catalogue = bench.catalogue()
    for pattern in args.names:
        if not any(fnmatch(name, pattern) for name in catalogue):
            raise Failed(f"no measurement is named {pattern}")
    names = sorted(
        name for name in catalogue if any(fnmatch(name, p) for p in args.names)
    )
    return {name: catalogue[name] for name in names[args.share]}


def checked_out_commit() -> str:
    if call("git", "-C", ROOT, "status", "--porcelain", "--untracked-files=no")["text"]:
        raise Failed("the checkout has changes; commit them, or give --commit")
    return str(call("git", "-C", ROOT, "rev-parse", "--short", "HEAD")["text"]).strip()


def run(args: argparse.Namespace) -> None:
    measurements = chosen(args)
    sharing = f" (with {args.jobs} runs at a time)" if args.jobs > 1 else ""
    about = (
        args.commit or checked_out_commit(),
        args.small,
        rows.this_machine() + sharing,
    )

    def take(name: str) -> bool:
        with tempfile.TemporaryDirectory(prefix="corvid-measure-") as work:
            try:
                row = rows.Row(name, *about, measurements[name](Path(work)))
            except (Failed, OSError) as error:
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
    builds = {(row.commit, row.small) for row in found}
    if len(builds) != 1:
        raise Failed(
            f"the page needs rows of one commit and size, and these have {sorted(builds)}"
        )
    figures = page.Figures(found)
    if args.print:
        print(figures.page(), end="")
        return
    (ROOT / "docs/measurements.md").write_text(figures.page())
    readme = ROOT / "README.md"
    between = r"(?s)(?<=<!-- figures -->\n).*(?=<!-- /figures -->)"
    readme.write_text(
        re.sub(between, lambda _: figures.headlines(), readme.read_text())
    )


if __name__ == "__main__":
    parsed = arguments()
    try:
        parsed.step(parsed)
    except Failed as failure:
        sys.exit(f"error: {failure}")
