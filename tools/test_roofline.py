"""The roofline of scenarios that are small enough to work out by hand. Set CORVID to the program."""

import json
import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

FLEET = """name = "f"
max_drift_ppm = 1
node = [
    { name = "rover", role = "rover", storage = "1 GB", slots = 1 },
    { name = "lander", role = "lander", storage = "1 GB", slots = 2 },
]
kind.k.synthetic = true
"""
SCENARIO = """fleet = "fleet.toml"
contacts = "contacts.csv"
duration = "3h"
produce = [{ node = "rover", name = "raw/{1..100}", size = "1 MB", from = "0s", to = "0s" }]
submit = [{ at = "0s", node = "lander", plan = "plan.toml" }]
"""
PLAN = """name = "p"
[[tasks]]
name = "t/{i}"
each = { i = "1..100" }
kind = "k"
inputs = ["raw/{i}"]
runtime = "6m"
output_size = "0 B"
deadline = "1h"
"""


def bound(start: int, bit_s: int, *options: str, plan: str = PLAN) -> int:
    """For a link that is up from `start` until the deadline."""
    contacts = f"start,end,a,b,rate\n{start},3600,rover,lander,{bit_s}\n"
    files = {
        "fleet.toml": FLEET,
        "s.toml": SCENARIO,
        "plan.toml": plan,
        "contacts.csv": contacts,
    }
    with tempfile.TemporaryDirectory() as folder:
        for name, text in files.items():
            Path(folder, name).write_text(text)
        ceiling = [os.environ["CORVID"], "ceiling", f"{folder}/s.toml", "--workload"]
        workload = subprocess.check_output(ceiling)
    roofline = [sys.executable, Path(__file__).with_name("roofline.py"), *options]
    return json.loads(subprocess.check_output(roofline, input=workload))[
        "on_time_roofline"
    ]


class Roofline(unittest.TestCase):
    def test_three_slots_run_ten_tasks_each(self):
        self.assertEqual(bound(0, 10**8), 30)

    def test_a_thin_link_feeds_the_lander_nine_frames(self):
        self.assertEqual(bound(0, 20_000), 19)

    def test_late_news_idles_the_rover_unless_the_plan_is_known(self):
        self.assertEqual(
            [bound(1800, 10**8), bound(1800, 10**8, "--standing")], [15, 20]
        )

    def test_a_quick_reader_counts_only_after_its_slow_input(self):
        reader = PLAN.split("\n", 1)[1].replace('"t/', '"u/').replace("raw/", "t/")
        self.assertEqual(bound(0, 10**8, plan=PLAN + reader.replace("6m", "3m")), 40)


if __name__ == "__main__":
    unittest.main()
