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
    { name = "earth", role = "archive", storage = "1 GB" },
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
LINKED = "start,end,a,b,rate\n0,3600,rover,lander,100000000\n"
DOWNLINK = "0,3600,lander,earth,100000000\n"


def maps(keys: str = "") -> str:
    """Ten tasks for Earth that each read ten results of `PLAN`, and take no time to speak of."""
    block = """[[tasks]]
name = "map/{}"
kind = "k"
inputs = ["t/{{{}..{}}}"]
runtime = "1ms"
output_size = "1 MB"
deadline = "1h"
deliver = ["earth"]
{}
"""
    return "".join(block.format(k, 10 * k + 1, 10 * k + 10, keys) for k in range(10))


def bound(start: int, bit_s: int, *options: str, plan: str = PLAN) -> int:
    """For a link that is up from `start` until the deadline."""
    contacts = f"start,end,a,b,rate\n{start},3600,rover,lander,{bit_s}\n"
    return solve({"plan.toml": plan, "contacts.csv": contacts}, [], list(options))


def from_earth(passes: str, *asked: str) -> int:
    """For a plan of 1 MB outputs that Earth submits and wants, with the lander as its home."""
    head = "start,end,a,b,rate,rate_back,delay\n0,3600,rover,lander,100000000,,\n"
    plan = 'home = "lander"\n' + PLAN.replace("0 B", "1 MB") + 'deliver = ["earth"]'
    scenario = SCENARIO.replace('node = "lander"', 'node = "earth"')
    files = {"s.toml": scenario, "plan.toml": plan, "contacts.csv": head + passes}
    return solve(files, list(asked), [])


def solve(files: dict[str, str], asked: list[str], options: list[str]) -> int:
    files = {"fleet.toml": FLEET, "s.toml": SCENARIO} | files
    with tempfile.TemporaryDirectory() as folder:
        for name, text in files.items():
            Path(folder, name).write_text(text)
        ceiling = [os.environ["CORVID"], "ceiling", f"{folder}/s.toml", "--workload"]
        workload = subprocess.check_output(ceiling + asked)
    roofline = [sys.executable, Path(__file__).with_name("roofline.py"), *options]
    return json.loads(subprocess.check_output(roofline, input=workload))[
        "on_time_roofline"
    ]


class Roofline(unittest.TestCase):
    def test_three_slots_run_ten_tasks_each(self):
        self.assertEqual(bound(0, 10**8), 30)

    def test_a_second_run_takes_a_slot(self):
        def with_scripts(unsure: str, keys: str = "") -> int:
            files = {
                "fleet.toml": FLEET.replace("synthetic = true", 'command = ["job"]'),
                "s.toml": f"unsure = [{unsure}]\n{SCENARIO}",
                "plan.toml": PLAN + keys,
                "contacts.csv": LINKED,
            }
            return solve(files, [], [])

        self.assertEqual(with_scripts(""), 30)
        self.assertEqual(with_scripts('"lander"'), 20)
        self.assertEqual(with_scripts('"rover", "lander"'), 15)
        self.assertEqual(with_scripts("", "verify = true"), 15)

    def test_a_thin_link_feeds_the_lander_nine_frames(self):
        self.assertEqual(bound(0, 20_000), 19)

    def test_late_news_idles_the_rover_unless_the_plan_is_known(self):
        self.assertEqual(
            [bound(1800, 10**8), bound(1800, 10**8, "--standing")], [15, 20]
        )

    def test_work_begins_when_the_uplink_is_heard(self):
        self.assertEqual(from_earth("600,700,earth,lander,1000,0,1200"), 15)
        self.assertEqual(from_earth("600,700,lander,earth,1000,0,1200"), 0)

    def test_earth_gets_what_the_downlink_lands_by_the_deadline(self):
        passes = "0,10,earth,lander,1000,0,600\n2400,3600,lander,earth,80000,0,600"
        self.assertEqual(from_earth(passes), 25)
        self.assertEqual(from_earth(passes, "--delivered-to", "earth"), 6)

    def test_a_quick_reader_counts_only_after_its_slow_input(self):
        reader = PLAN.split("\n", 1)[1].replace('"t/', '"u/').replace("raw/", "t/")
        self.assertEqual(bound(0, 10**8, plan=PLAN + reader.replace("6m", "3m")), 40)

    def test_a_reader_of_many_needs_them_all_whatever_else_reads_their_frames(self):
        others = PLAN.split("\n", 1)[1].replace('"t/', '"o/').replace("1..100", "1..10")
        for keys in ("", "gather = true"):
            plan = PLAN + others + maps(keys)
            files = {"plan.toml": plan, "contacts.csv": LINKED + DOWNLINK}
            self.assertEqual(solve(files, ["--delivered-to", "earth"], []), 3)

    def test_a_reader_cannot_take_a_pass_before_its_inputs_are_made(self):
        scenario = SCENARIO.replace('"0s", to = "0s"', '"31m", to = "31m"')
        plan = PLAN.replace("6m", "1s") + maps()
        passes = "0,1700,lander,earth,100000000\n3000,3400,lander,earth,40000\n"
        files = {"s.toml": scenario, "plan.toml": plan, "contacts.csv": LINKED + passes}
        self.assertEqual(solve(files, ["--delivered-to", "earth"], []), 2)


if __name__ == "__main__":
    unittest.main()
