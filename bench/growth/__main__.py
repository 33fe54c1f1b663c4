"""Times jobs on real nodes at a size and at ten times that, in processor seconds of the busiest node.

Each module of this package may list cases in `CASES`. It exits 1 if a cost grows over twelvefold.
"""

import argparse
import pkgutil
import signal
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from functools import partial
from importlib import import_module
from pathlib import Path

from .rig import Case, Cost, Rig

TARGET = 12


def all_cases() -> dict[str, Case]:
    names = (it.name for it in pkgutil.iter_modules([str(Path(__file__).parent)]))
    modules = (import_module(f".{it}", __package__) for it in names if it[0] != "_")
    return {k: v for it in modules for k, v in getattr(it, "CASES", {}).items()}


def profile(rig: Rig, stem: Path, label: str, stack: ExitStack) -> None:
    pids = ",".join(str(it.pid) for it in rig.processes.values())
    file = f"{stem}-{label.replace(' ', '-')}.perf"
    command = ["perf", "record", "-q", "-F", "49", "--call-graph", "dwarf,16384"]
    if pids:
        perf = subprocess.Popen([*command, "-p", pids, "-o", file])
        stack.enter_context(perf)
        stack.callback(perf.send_signal, signal.SIGINT)


def play(args: argparse.Namespace, name: str, case: Case, size: int) -> dict[str, Cost]:
    with tempfile.TemporaryDirectory() as top, Rig(args.program, Path(top)) as rig:
        if args.perf:
            rig.beside = partial(profile, rig, args.perf / name)
        case.play(rig, size)
        return rig.costs


def main() -> None:
    cases = all_cases()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=lambda it: Path(it).resolve())
    parser.add_argument("cases", nargs="*", help=f"of: {', '.join(cases)}")
    parser.add_argument("--scale", type=float, default=1, help="multiplies all sizes")
    parser.add_argument(
        "--perf", type=Path, help="a folder for the last size's profiles"
    )
    args = parser.parse_args()
    if unknown := set(args.cases) - set(cases):
        parser.error(f"no such case: {', '.join(unknown)}")
    # So that the nodes are stopped too.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    worst = 0.0
    print("| case | part | size | CPU s | at ten times | growth | peak MB |")
    print("| --- | --- | --: | --: | --: | --: | --: |")
    for name in args.cases or cases:
        size = max(1, round(cases[name].size * args.scale))
        small, large = (play(args, name, cases[name], it) for it in (size, 10 * size))
        for label, cost in large.items():
            growth = cost.cpu_s / small[label].cpu_s
            worst = max(worst, growth)
            figures = f"{small[label].cpu_s:.2f} | {cost.cpu_s:.2f} | {growth:.1f}"
            row = f"| {name} | {label} | {size:,} | {figures} | {cost.peak_mb} |"
            print(row, flush=True)
    sys.exit(worst > TARGET)


if __name__ == "__main__":
    main()
