"""hazards.py OUT.png SLOPES...: one map of all frames, in which red is too steep to drive."""

import sys

import cv2  # type: ignore[import-not-found]
import numpy as np

# From so many degrees on, a colour as blue, green and red. What no frame shows is black.
COLOURS = {0: (90, 170, 90), 15: (60, 200, 240), 25: (50, 50, 220)}

out, *paths = sys.argv[1:]
tiles = [(tile["corner"], tile["degrees"]) for tile in map(np.load, paths)]
size = np.max([corner + degrees.shape for corner, degrees in tiles], axis=0)
steepest = np.full(size, -1)
for (top, first), degrees in tiles:
    part = steepest[top : top + degrees.shape[0], first : first + degrees.shape[1]]
    np.maximum(part, degrees, out=part)

picture = np.zeros((*size, 3), np.uint8)
for least, colour in COLOURS.items():
    picture[steepest >= least] = colour
cv2.imwrite(out, picture)
