#!/usr/bin/env python3
"""Plays a brief cut of bench/own_sol. CORVID names the program."""

import json
import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from test_manual import ROOT

BRIEF = ["--brief", "--rovers=4", "--groups=2", "--time-scale=10"]


class OwnSol(unittest.TestCase):
    def test_every_result_equals_a_run_by_hand_and_a_changed_one_would_not(
        self,
    ) -> None:
        with tempfile.TemporaryDirectory() as scratch:
            folder = Path(scratch) / "sol"
            command = [sys.executable, "-B", "-m", "bench.own_sol", folder, *BRIEF]
            subprocess.run([*command, "--prepare"], cwd=ROOT, check=True)
            self.assertFalse((folder / "fleet").exists())
            run = subprocess.run(
                command, cwd=ROOT, capture_output=True, text=True, check=False
            )
            self.assertEqual(run.returncode, 0, run.stdout + run.stderr)
            results = folder / "results"
            kinds = sorted(it.name for it in results.iterdir())
            self.assertEqual(kinds, ["class", "hazard", "mesh"], run.stdout)
            outcome = json.loads((folder / "outcome.json").read_text())
            self.assertEqual(outcome["by_hand"]["equal"], outcome["accepted"])

            sys.path.append(str(ROOT))
            from bench.own_sol.by_hand import differences

            one, other = sorted(results.glob("hazard/*/*/*"))[:2]
            shutil.copy(other, one)
            hashes = json.loads((folder / "by-hand.json").read_text())["hashes"]
            _, wrong = differences(hashes, results)
            self.assertEqual(wrong, [str(one.relative_to(results))])


if __name__ == "__main__":
    unittest.main()
