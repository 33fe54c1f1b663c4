"""slopes.py FRAME.png FRAME.json OUT.npz: how steep the ground is in one stereo frame."""

import json
import sys
from pathlib import Path

import cv2  # type: ignore[import-not-found]
import numpy as np

# The left view's first columns have no match in the right one.
DISPARITIES = 32

picture, label, out = sys.argv[1:]
camera = json.loads(Path(label).read_text())
left, right = np.hsplit(cv2.imread(picture, cv2.IMREAD_GRAYSCALE), 2)

matcher = cv2.StereoSGBM.create(0, DISPARITIES, blockSize=7, P1=400, P2=1600)
shift = matcher.compute(left, right)[:, DISPARITIES:].astype(np.float32) / 16
shift = cv2.GaussianBlur(np.where(shift > 0, shift, np.median(shift)), (0, 0), 8)
depth = camera["focal_px"] * camera["baseline_m"] / shift

pixel_m = camera["mast_m"] / camera["focal_px"]
degrees = np.degrees(np.arctan(np.hypot(*np.gradient(depth, pixel_m))))
top = round(camera["south_m"] / pixel_m)
first = round(camera["east_m"] / pixel_m) + DISPARITIES
np.savez_compressed(out, degrees=degrees.astype(np.uint8), corner=[top, first])
