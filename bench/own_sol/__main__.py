"""Plays the main job with ordinary scripts on real files, and checks every result by hand.

It makes the runs by hand, plays the sol, and compares. Given the same folder and options again,
it skips those of the first two steps that are done.
"""

import argparse
import json
import os
import re
import shutil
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
    (home / "api-address").unlink(missing_ok=True)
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


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python3 -m bench.own_sol", description=__doc__)
    parser.add_argument("dir", type=lambda it: Path(it).resolve())
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rovers", type=int, default=60, choices=range(2, 61))
    parser.add_argument("--groups", type=int, default=200, help="as for corvid gen")
    parser.add_argument("--grain", type=int, default=1, help="as for corvid gen")
    parser.add_argument("--time-scale", default="200")
    parser.add_argument("--lander", default="lander-2", help="the one that goes down")
    parser.add_argument("--brief", action="store_true", help="ten minutes, no cuts")
    parser.add_argument(
        "--prepare", action="store_true", help="stop after the runs by hand"
    )
    return parser.parse_args()


def prepare(args: argparse.Namespace) -> dict[str, str]:
    """Writes the survey, and returns the hashes of its runs by hand."""
    plan, kept = args.dir / f"survey/{PLAN}.toml", args.dir / "by-hand.json"
    shape = [f"--{it}={getattr(args, it)}" for it in ("seed", "rovers", "groups")]
    shape += [f"--grain={args.grain}", "--sols=1", "--destroy=0"]
    options = [*shape, args.lander, args.brief]
    if args.dir.exists():
        earlier = json.loads(kept.read_text()) if kept.exists() else {}
        if earlier.get("options") != options:
            sys.exit(f"{args.dir} exists, and was not prepared with these options")
        return dict(earlier["hashes"])

    gen = [CORVID, "gen", plan.parent, *shape]
    subprocess.run(gen, check=True, stdout=subprocess.DEVNULL)
    scale = 1000 * args.grain
    survey.write_data(plan.parent / "data", args.seed, args.rovers, args.groups, scale)
    faults = survey.rewrite(plan, args.rovers, scale, args.lander, args.brief)
    print(f"faults      {faults}", flush=True)
    hashes = by_hand.answers(plan)
    kept.write_text(json.dumps({"options": options, "hashes": hashes}))
    return hashes


def main() -> int:
    args = arguments()
    hashes = prepare(args)
    if args.prepare:
        return 0

    folder: Path = args.dir
    outcome_path = folder / "outcome.json"
    if not outcome_path.exists():
        report_path = folder / "report.json"
        report_path.unlink(missing_ok=True)
        run: list[str | Path] = [CORVID, "run", folder / "survey/scenario.toml"]
        run += ["--report", report_path]
        run += ["--dir", folder / "fleet", "--time-scale", args.time_scale]
        code = subprocess.run(run, check=False).returncode
        if not report_path.exists():
            return code
        played = json.loads(report_path.read_text()) | {"exit": code}
        outcome_path.write_text(json.dumps(played))
    outcome = json.loads(outcome_path.read_text())
    on_time, broken = outcome["on_time"], sum(outcome["violations"].values())
    print(
        f"{on_time} of {outcome['tasks']} tasks on time, "
        f"{100 * on_time / outcome['ceiling']['on_time']:.2f}% of the ceiling; "
        f"{outcome['slot_s'] / 3600:.0f} slot hours; "
        f"audit {f'{broken} violations' if broken else 'clean'}\n"
        f"Wrote {outcome_path}. Fetching {outcome['accepted']} accepted results",
        flush=True,
    )

    results = folder / "results"
    shutil.rmtree(results, ignore_errors=True)
    fetch_results(folder / "fleet/nodes/lander-1", results)
    count, wrong = by_hand.differences(hashes, results)
    outcome["by_hand"] = {"fetched": count, "equal": count - len(wrong)}
    outcome_path.write_text(json.dumps(outcome))
    for name in wrong[:10]:
        print(f"differs     {name}")
    print(f"{count} fetched, {count - len(wrong)} equal to a run by hand")
    is_short = count < max(outcome["accepted"], 1)
    return int(outcome["exit"] != 0 or bool(wrong) or is_short)


if __name__ == "__main__":
    sys.exit(main())
