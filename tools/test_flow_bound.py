"""The flow bound of scenarios that are small enough to work out by hand. Set CORVID to the program."""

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
    { name = "maker", role = "rover", storage = "100 MB", slots = 1 },
    { name = "mule", role = "rover", storage = "50 MB", slots = 1 },
    { name = "lander", role = "lander", storage = "10 MB", slots = 1 },
]
"""
SCENARIO = """fleet = "fleet.toml"
contacts = "contacts.csv"
duration = "10h"
produce = [
    { node = "maker", name = "early/{1..100}", size = "1 MB", from = "1h", to = "1h" },
    { node = "maker", name = "late/{1..100}", size = "1 MB", from = "6h", to = "6h" },
]
"""


def refused(*contacts: tuple[int, str, int], more: str = "") -> int:
    """Each contact is its hour, its two nodes and the megabytes that it carries."""
    rows = [
        f"{hour * 3600},{hour * 3600 + 800},{pair},{megabytes * 10_000}\n"
        for hour, pair, megabytes in contacts
    ]
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "fleet.toml").write_text(FLEET)
        Path(folder, "s.toml").write_text(SCENARIO + more)
        Path(folder, "contacts.csv").write_text("start,end,a,b,rate\n" + "".join(rows))
        ceiling = [os.environ["CORVID"], "ceiling", f"{folder}/s.toml", "--workload"]
        workload = subprocess.check_output(ceiling)
    tool = [sys.executable, Path(__file__).with_name("flow_bound.py")]
    return json.loads(subprocess.check_output(tool, input=workload))["least_refused_mb"]


class FlowBound(unittest.TestCase):
    def test_a_lone_rover_refuses_what_its_disk_cannot_hold(self):
        self.assertEqual(refused(), 100)

    def test_a_contact_helps_only_between_the_data_and_the_full_disk(self):
        by_hour = [refused((hour, "maker,lander", 30)) for hour in (0, 3, 8)]
        self.assertEqual(by_hour, [100, 70, 100])

    def test_a_neighbour_takes_no_more_than_its_disk_holds(self):
        self.assertEqual(refused((2, "mule,maker", 500)), 50)

    def test_a_neighbour_that_meets_a_lander_is_filled_again(self):
        trips = (2, "maker,mule", 500), (3, "mule,lander", 40), (4, "maker,mule", 500)
        self.assertEqual(refused(*trips), 10)

    def test_nothing_is_made_on_a_rover_that_is_down(self):
        fault = 'fault = [{ at = "5h", node = "maker", kind = "destroy" }]'
        self.assertEqual(refused(more=fault), 0)


if __name__ == "__main__":
    unittest.main()
