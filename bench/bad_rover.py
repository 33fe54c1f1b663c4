"""One simulated sol at the brief's size, in which a rover computes wrongly. It takes two CPU minutes.

    python3 -m bench.bad_rover SEED [wrong-results|stuck-bit SHARE]

The last figure is the wrong results, with those built on them, that were accepted and never flagged.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

FIELDS = ("on_time", "slot_s", "check_slot_s", "flagged", "undetected")


def main(seed: str, kind: str | None = None, share: str = "1") -> None:
    corvid = os.environ.get("CORVID", "target/release/corvid")
    with tempfile.TemporaryDirectory() as scratch:
        scenario = Path(scratch, "sol", "scenario.toml")
        generate = [corvid, "gen", str(scenario.parent), "--seed", seed, "--sols", "1"]
        subprocess.run(generate, check=True, stdout=subprocess.DEVNULL)
        if kind:
            fault = (
                f"at = '0s'\nnode = 'rover-8'\nkind = '{kind}'\nshare = {float(share)}"
            )
            scenario.write_text(
                f"{scenario.read_text()}\n[[fault]]\n{fault}\nfor = '3 sol'\n"
            )
        report = json.loads(
            subprocess.check_output([corvid, "sim", str(scenario), "--json"])
        )
    print({field: report[field] for field in FIELDS})
    print(report["undetected"] - report["flagged_too_late"])


if __name__ == "__main__":
    main(*sys.argv[1:])
