"""camera.py ROVER FOLDER: stands in for a stereo camera that looks down from a mast.

Each frame is a picture with the left and right views side by side, and a file that says
where it was taken. Both are named by the clock.
"""

import json
import sys
from pathlib import Path

import cv2  # type: ignore[import-not-found]
import numpy as np

FRAMES = 4
WIDTH, HEIGHT = 256, 192
CAMERA = {"mast_m": 2.0, "baseline_m": 0.2, "focal_px": 200.0}
METRES_A_PIXEL = CAMERA["mast_m"] / CAMERA["focal_px"]
# East and south of the site's corner, radius and height, all in metres.
ROCKS = [(1.4, 0.9, 0.3, 0.3), (3.0, 2.8, 0.35, 0.4), (5.2, 1.1, 0.2, 0.2)]

rover, folder = int(sys.argv[1]), Path(sys.argv[2])
folder.mkdir(parents=True, exist_ok=True)
rows, columns = np.mgrid[:HEIGHT, :WIDTH].astype(np.float32)
for frame in range(FRAMES):
    pose = {"east_m": 1.6 * frame, "south_m": 1.7 * (rover - 1)}
    east = pose["east_m"] + columns * METRES_A_PIXEL
    south = pose["south_m"] + rows * METRES_A_PIXEL
    ground = 0.04 * np.sin(east) * np.cos(south)
    for x, y, radius, height in ROCKS:
        ground += height * np.exp(-((east - x) ** 2 + (south - y) ** 2) / radius**2)
    shift = CAMERA["focal_px"] * CAMERA["baseline_m"] / (CAMERA["mast_m"] - ground)
    sand = np.random.default_rng([rover, frame]).integers(0, 256, (HEIGHT, WIDTH))
    right = cv2.GaussianBlur(sand.astype(np.uint8), (0, 0), 0.8)
    left = cv2.remap(right, (columns - shift).astype(np.float32), rows, cv2.INTER_CUBIC)
    name = folder / f"nav-10{7 * frame:02}00"
    name.with_suffix(".json").write_text(json.dumps(CAMERA | pose))
    cv2.imwrite(str(name.with_suffix(".png")), np.hstack([left, right]))
