"""Runs the script of the measurements at tiny sizes. Set CORVID to the program."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CORVID = str(Path(os.environ["CORVID"]).resolve())
SMALL = ["--small", "--seeds=1", f"--corvid={CORVID}", "--drills=absent"]


class Measure(unittest.TestCase):
    """Each test has a repository of its own, with a copy of the script."""

    def setUp(self) -> None:
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        shutil.copytree(ROOT / "bench/measure", self.root / "bench/measure")
        (self.root / "tools").symlink_to(ROOT / "tools")
        (self.root / "docs").mkdir()
        subprocess.run(["git", "init", "-q"], cwd=self.root, check=True)
        self.commit("README.md", "<!-- figures -->\n<!-- /figures -->\n")

    def commit(self, name: str, text: str) -> None:
        (self.root / name).parent.mkdir(parents=True, exist_ok=True)
        (self.root / name).write_text(text)
        git = ["git", "-c", "user.name=test", "-c", "user.email=test@example.org"]
        for words in (["add", name], ["commit", "-qm", name]):
            subprocess.run([*git, *words], cwd=self.root, check=True)

    def measure(self, *words: str) -> subprocess.CompletedProcess[str]:
        command = [sys.executable, "-B", "-m", "bench.measure", *words]
        return subprocess.run(
            command, cwd=self.root, capture_output=True, text=True, check=False
        )

    def written(self) -> tuple[str, str]:
        """The page and the README, each as one line."""
        done = self.measure("page", "rows")
        self.assertEqual(done.returncode, 0, done.stderr)
        page, readme = (
            " ".join((self.root / name).read_text().split())
            for name in ("docs/measurements.md", "README.md")
        )
        return page, readme

    def test_shares_cover_every_measurement_once(self) -> None:
        shares = (self.measure("list", "--share", f"{i}/3").stdout for i in range(3))
        names = "".join(shares).split()
        self.assertIn("sim/thin/31", names)
        self.assertCountEqual(names, self.measure("list").stdout.split())
        pieces = self.measure("list", "swarm/*", "--swarm=1..501,900..901").stdout
        self.assertEqual(pieces.split(), [f"swarm/{it}" for it in (1, 251, 501, 900)])

    def test_the_page_hides_no_failure(self) -> None:
        names = ["sim/home-lost/1", "drills/storm", "swarm/*", "--swarm=1..2"]
        taken = self.measure("run", "rows", *names, *SMALL)
        self.assertIn("1 of 3 measurements gave no figures", taken.stderr)

        [path] = self.root.glob("rows/sim*")
        row = json.loads(path.read_text())
        report = row["figures"]
        self.assertTrue(
            0 < report["on_time"] <= report["bound"] <= report["tasks"], report
        )
        report["violations"]["saved"] = 2
        path.write_text(json.dumps(row))
        page, _ = self.written()
        share = f"{report['on_time'] / report['bound']:.1%}"
        self.assertIn(f"| {share} (violations: **2 of `saved`**) |", page)
        self.assertNotIn("Every audit is clean", page)
        self.assertIn("`drills/storm` ended without figures", page)
        self.assertIn("Of 2 seeds, none failed", page)
        self.assertIn("not measured at this commit: a sol of real programs", page)

    def test_the_readme_says_what_went_wrong_in_the_sol_of_real_programs(self) -> None:
        outcome = {"nodes": 3, "tasks": 10, "on_time": 6, "accepted": 7, "exit": 1}
        outcome |= {"ceiling": {"on_time": 8}, "violations": {"agreement": 13}}
        outcome |= {"late_agreements": 0, "contacts_checked": 20}
        outcome |= {"rehearsal": {"time_scale": 88, "real_s": 1.5}}
        for compared, words in [
            ({}, "not compared with runs by hand"),
            ({"by_hand": {"fetched": 6, "equal": 6}}, "Only 6 of 7 results"),
        ]:
            (self.root / "outcome.json").write_text(json.dumps(outcome | compared))
            self.measure("run", "rows", "own/sol", "--own=.", *SMALL)
            for text in self.written():
                self.assertIn("75.0%", text)
                self.assertEqual(text.count("failed, with 13 late agreements"), 1)
                self.assertIn(words, text)

    def test_the_page_mixes_only_commits_that_build_the_same_program(self) -> None:
        for name in (
            "crates/a/src/lib.rs",
            "crates/a/README.md",
            "crates/a/tests/b.rs",
        ):
            self.commit(name, "")
            self.measure("run", "rows", "drills/storm", *SMALL)
        # Only the rows' commits matter here, so these are ones that fail at once.
        self.measure("run", "rows", "before/costs/runs", f"--before={CORVID}", *SMALL)
        self.assertIn("which build the same program", self.written()[0])

        self.commit("crates/a/src/lib.rs", "changed")
        self.measure("run", "rows", "drills/storm", *SMALL)
        self.assertIn("rows of one program", self.measure("page", "rows").stderr)


if __name__ == "__main__":
    unittest.main()
