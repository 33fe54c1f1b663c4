"""Plays the main job with ordinary scripts on real files, and checks every result by hand."""

import argparse
import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path

from . import by_hand, survey

CORVID = os.environ.get("CORVID", "target/release/corvid")
PLAN = "basin-0-sol-0"


def fetch_results(home: Path, out: Path) -> None:
    """Starts the plan's home again, with no link, and asks it as a planner would."""
    settings = home / "node.toml"
    settings.write_text(re.sub(r"(?m)^radios = .*\n", "", settings.read_text()))
    (home / "api-address").unlink()
    status: list[str | Path] = [CORVID, "status", "--stale", "--node", home]
    with (
        open(home / "node.log", "ab") as log,
        subprocess.Popen([CORVID, "node", home], stderr=log) as node,
    ):
        try:
            while subprocess.run(status, capture_output=True, check=False).returncode:
                if node.poll() is not None:
                    sys.exit(f"the home did not start again; see {log.name}")
                time.sleep(0.2)
            get: list[str | Path] = [CORVID, "get", "--node", home, "--plan", PLAN]
            get += ["--stale", "-o", out, "--timeout", "1s"]
            # The count of its files is checked, so an open task is no error here.
            subprocess.run(get, check=False)
        finally:
            node.kill()


def main() -> int:
    parser = argparse.ArgumentParser("python3 -m bench.own_sol", description=__doc__)
    parser.add_argument("dir", type=Path, help="a new folder")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rovers", type=int, default=60, choices=range(2, 61))
    parser.add_argument("--groups", type=int, default=200, help="as for corvid gen")
    parser.add_argument("--grain", type=int, default=1, help="as for corvid gen")
    parser.add_argument("--time-scale", default="200")
    parser.add_argument("--lander", default="lander-2", help="the one that goes down")
    parser.add_argument("--brief", action="store_true", help="ten minutes, no cuts")
    parser.add_argument("--write-only", action="store_true", help="play nothing")
    args = parser.parse_args()
    if args.dir.exists():
        parser.error(f"{args.dir} exists")

    folder = args.dir.resolve()
    plan, report_path = folder / f"survey/{PLAN}.toml", folder / "report.json"
    shape = [f"--{key}={getattr(args, key)}" for key in ("seed", "rovers", "groups")]
    shape += [f"--grain={args.grain}", "--sols=1", "--destroy=0"]
    gen = [CORVID, "gen", plan.parent, *shape]
    subprocess.run(gen, check=True, stdout=subprocess.DEVNULL)
    scale = 1000 * args.grain
    survey.write_data(plan.parent / "data", args.seed, args.rovers, args.groups, scale)
    faults = survey.rewrite(plan, args.rovers, scale, args.lander, args.brief)
    print(f"faults      {faults}", flush=True)
    if args.write_only:
        return 0

    run = [CORVID, "run", plan.with_name("scenario.toml"), "--dir", folder / "fleet"]
    run += ["--report", report_path, "--time-scale", args.time_scale]
    code = subprocess.run(run, check=False).returncode
    if not report_path.exists():
        return code
    report = json.loads(report_path.read_text())
    fetch_results(folder / "fleet/nodes/lander-1", folder / "results")
    count, wrong = by_hand.differences(plan, folder / "results")
    for name in wrong[:10]:
        print(f"differs     {name}")

    on_time, ceiling = report["on_time"], report["ceiling"]["on_time"]
    broken = sum(report["violations"].values())
    print(
        f"{on_time} of {report['tasks']} tasks on time, "
        f"{100 * on_time / ceiling:.2f}% of the ceiling; "
        f"{report['slot_s'] / 3600:.0f} slot hours; "
        f"audit {f'{broken} violations' if broken else 'clean'}; "
        f"{report['accepted']} accepted, {count} fetched, "
        f"{count - len(wrong)} equal to a run by hand"
    )
    return int(code != 0 or bool(wrong) or count < max(report["accepted"], 1))


if __name__ == "__main__":
    sys.exit(main())
