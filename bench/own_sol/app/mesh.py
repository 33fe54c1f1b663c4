"""mesh.py FRAME: the ground's height in each of 32 cells of a stereo frame, in metres.

The frame is a PGM picture with the left and right views side by side.
"""

import sys
from math import dist

CELL, MOST_SHIFT = 8, 6
MAST_M, FOCAL_BASELINE = 2.0, 24.0

with open(sys.argv[1], "rb") as file:
    header, pixels = file.read().split(b"\n", 1)
width, height = map(int, header.split()[1:3])
view = width // 2

for top in range(0, height, CELL):
    rows = [pixels[y * width : (y + 1) * width] for y in range(top, top + CELL)]
    # Column by column, so that a cell at any shift is one slice.
    left = b"".join(map(bytes, zip(*(row[:view] for row in rows))))
    right = b"".join(map(bytes, zip(*(row[view:] for row in rows)))) * 2
    heights = []
    for first in range(0, view * CELL, CELL * CELL):
        cell = left[first : first + CELL * CELL]
        starts = range(first, first + (MOST_SHIFT + 1) * CELL, CELL)
        costs = [dist(cell, right[at : at + CELL * CELL]) for at in starts]
        best = min(range(1, MOST_SHIFT), key=costs.__getitem__)
        before, least, after = costs[best - 1 : best + 2]
        shift = best + (before - after) / (2 * (before + after - 2 * least) or 1)
        heights.append(MAST_M - FOCAL_BASELINE / (12 + shift))
    print(*(f"{it:.3f}" for it in heights))
