"""Runs the script of the measurements at tiny sizes. Set CORVID to the program."""

import json
import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def measure(*words: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-B", "-m", "bench.measure", *words]
    return subprocess.run(
        command, cwd=ROOT, capture_output=True, text=True, check=False
    )


class Measure(unittest.TestCase):
    def test_shares_cover_every_measurement_once(self) -> None:
        shares = [measure("list", "--share", f"{i}/3").stdout.split() for i in range(3)]
        names = [name for share in shares for name in share]
        self.assertIn("sim/thin/31", names)
        self.assertEqual(sorted(names), measure("list").stdout.split())

    def test_the_page_hides_no_failure_and_mixes_no_commits(self) -> None:
        folder = self.enterContext(tempfile.TemporaryDirectory())
        corvid = str(Path(os.environ["CORVID"]).resolve())
        run = [
            "--small",
            "--seeds",
            "1",
            "--corvid",
            corvid,
            "--drills",
            "absent",
            "--commit",
        ]
        taken = measure("run", folder, "sim/home-lost/1", "drills/storm", *run, "aaa")
        self.assertIn("1 of 2 measurements gave no figures", taken.stderr)

        [path] = Path(folder).glob("sim*")
        row = json.loads(path.read_text())
        report = row["figures"]
        self.assertTrue(
            0 < report["on_time"] <= report["bound"] <= report["tasks"], report
        )
        report["violations"]["saved"] = 2
        path.write_text(json.dumps(row))
        page = measure("page", folder, "--print").stdout
        self.assertIn(f"| {report['on_time'] / report['bound']:.1%} |", page)
        self.assertIn("**2 of `saved`**", page)
        self.assertIn("`drills/storm` ended without figures", page)

        measure("run", folder, "drills/storm", *run, "bbb")
        self.assertIn("rows of one commit", measure("page", folder, "--print").stderr)


if __name__ == "__main__":
    unittest.main()
