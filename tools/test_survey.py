#!/usr/bin/env python3
"""Types the commands of examples/survey, and checks the map that they fetch.

CORVID names the program. WHEELS names a folder into which `pip download` has put the example's requirements.
"""

import json
import math
import os
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from test_manual import ROOT, follow

EXAMPLE = ROOT / "examples" / "survey"
BY_HAND = """
for frame in frames/[12]/*.png; do
  /usr/bin/python3 app/slopes.py $frame ${frame%png}json ${frame%png}npz
done
/usr/bin/python3 app/hazards.py by-hand.png frames/[12]/*.npz
"""
# The middle of each red patch, in metres to the east and south.
ROCKS = """
import cv2
red = cv2.inRange(cv2.imread("hazards.png"), (50, 50, 220), (50, 50, 220))
middles = cv2.connectedComponentsWithStats(red)[3][1:]
print(sorted((middles / 100).tolist()))
"""


class Survey(unittest.TestCase):
    def test_the_map_shows_the_rocks_and_is_that_of_a_run_by_hand(self) -> None:
        wheels = str(Path(os.environ["WHEELS"]).resolve())
        with tempfile.TemporaryDirectory() as scratch:
            folder = Path(scratch) / "survey"
            left_over = shutil.ignore_patterns("libs", "basin", "frames", "*.list")
            shutil.copytree(EXAMPLE, folder, ignore=left_over)
            first = folder / "first.md"
            offline = f"export PIP_NO_INDEX=1 PIP_FIND_LINKS='{wheels}'"
            first.write_text(f"```sh\ncd '{folder}'\n{offline}\n```\n")
            follow(str(first), str(EXAMPLE / "README.md"))

            def run(*words: str) -> str:
                environment = {"PYTHONPATH": "libs"}
                return subprocess.check_output(
                    words, cwd=folder, env=environment, text=True
                )

            run("/bin/sh", "-ec", BY_HAND)
            fetched, by_hand = folder / "hazards.png", folder / "by-hand.png"
            self.assertEqual(fetched.read_bytes(), by_hand.read_bytes())
            found = json.loads(run("/usr/bin/python3", "-c", ROCKS))
            placed = [(1.4, 0.9), (3.0, 2.8), (5.2, 1.1)]
            for middle, rock in zip(found, placed, strict=True):
                self.assertLess(math.dist(middle, rock), 0.15)


if __name__ == "__main__":
    unittest.main()
